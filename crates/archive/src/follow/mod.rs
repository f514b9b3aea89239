//! Driving the follower: validators' logs in, batches to the writer, and acknowledgements and stuck payments out.
//!
//! What a validator has pruned, or cannot be asked for, the follower gets from the other archives. If nobody has part of a
//! log, that log waits and the others go on, until the operator says to skip it.
//!
//! This runs on a thread of its own. When the writer is behind, the thread blocks, and so the links back up.

mod hunt;
mod offers;
mod skipping;
mod stalls;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::{Duration, Instant};

use tallyline_protocol::wire::ToValidator;
use tallyline_protocol::{MAX_ISSUED_AHEAD, Seal, SecretKey, Sequence, Timestamp, ValidatorSet};
use tallyline_reader::{Begin, Followed, Follower, Links, Options, Progress};
use tallyline_service::{Clock, SystemClock};
use tokio::sync::mpsc;
use tokio::task::JoinHandle;

pub(crate) use self::skipping::Leave;
use self::skipping::Skipping;
use self::stalls::Stalls;
use crate::completeness::{LogReport, logs_that_see_all};
use crate::endings::Transmit;
use crate::error::Result;
use crate::metrics::{Contact, Metrics};
use crate::store::Store;
use crate::unheard::Recall;
use crate::writer::{Input, Stall};

/// The bodies of over a million payments, which is what validators log for one archive after an outage.
const OUTAGE_BYTES: u64 = 384 << 20;
const UPKEEP: Duration = Duration::from_millis(50);
/// A log that has brought no record for this long has stopped.
const SILENCE: Duration = Duration::from_secs(2);
const SYNC_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Following {
    store: Arc<Store>,
    metrics: Arc<Metrics>,
    writer: SyncSender<Input>,
    transmits: mpsc::Receiver<Transmit>,
    links: Links,
    follower: Follower,
    stalls: Stalls,
    skipping: Skipping,
    contacts: Vec<Contact>,
    began: Instant,
    /// When that was, by the clock as it now reads. It may have been corrected since.
    started: Timestamp,
    /// For each log, a point beyond all that its validator had when it was first reached, once that has been taken,
    /// and the log's time there.
    level_at: Vec<Option<(Sequence, Timestamp)>>,
    /// Gives each log's first sequence number that was not yet written when the sync began.
    syncing: Option<JoinHandle<Result<Vec<Sequence>>>>,
}

impl Following {
    /// Needs a Tokio runtime.
    pub fn start(
        store: Arc<Store>,
        metrics: Arc<Metrics>,
        identity: &SecretKey,
        leave: Option<Leave>,
        stalls: Vec<Stall>,
        (writer, transmits): (SyncSender<Input>, mpsc::Receiver<Transmit>),
    ) -> Self {
        let network = store.network.clone();
        let begin = Begin::After(store.summary.read().heads());
        let options = Options {
            begin,
            outage_bytes: OUTAGE_BYTES,
            gathering: Follower::TICK / 2,
            identity: Some(identity.clone()),
            ..Options::default()
        };
        let mut links = Links::start(&network, &options);
        links.follow_listing(store.listing.subscribe());
        Self {
            follower: Follower::new(network.clone(), &options, links.now()),
            stalls: Stalls::new(stalls, links.now()),
            skipping: Skipping::new(network.clone(), identity.clone(), leave, links.now()),
            contacts: vec![Contact::default(); network.quorum().validators()],
            began: Instant::now(),
            started: links.now(),
            level_at: vec![None; network.quorum().validators()],
            syncing: None,
            store,
            metrics,
            writer,
            transmits,
            links,
        }
    }

    /// Runs until the writer stops, the disk fails, or a damaged journal has more to give.
    pub async fn run(mut self) -> Result<()> {
        let (mut upkept, mut synced) = (Instant::now(), Instant::now());
        loop {
            let now = self.links.turn(&mut self.follower).await;
            self.follower.handle_timeout(now);
            let batch = self.drain(now)?;
            self.transmit();
            if upkept.elapsed() >= UPKEEP {
                upkept = Instant::now();
                self.find_bodies(now)?;
                self.note_level_logs(SystemClock.now())?;
                self.report();
                if self.stalls.is_pass_due(&self.store, now)? {
                    return Ok(());
                }
                if self.skipping.skip(&mut self.follower, &self.store, &self.stalls, now).await {
                    return Ok(());
                }
            }
            if synced.elapsed() >= SYNC_INTERVAL {
                synced = Instant::now();
                self.acknowledge().await?;
            }
            if !batch.is_empty() && self.writer.send(Input::Followed(batch)).is_err() {
                return Ok(());
            }
        }
    }

    fn drain(&mut self, now: Timestamp) -> Result<Vec<Followed>> {
        let (mut batch, arrived) = (Vec::new(), Instant::now());
        // The follower finds these on the disk, as it does any body that is overdue.
        batch.extend(self.skipping.found.drain(..).map(|bundle| Followed::Bundle(Arc::new(bundle))));
        while let Some(followed) = self.follower.poll_followed() {
            match &followed {
                Followed::Heads(seals) => {
                    self.skipping.handle_heads(seals);
                    self.compare_seals(seals, &mut batch)?;
                }
                &Followed::Pruned(validator, first) => self.skipping.handle_pruned(validator, first),
                Followed::Record(record) => {
                    let ahead = record.header().timestamp.0.wrapping_sub(now.0).cast_signed();
                    self.contacts[record.header().validator.as_usize()].last = Some((arrived, ahead));
                }
                _ => {}
            }
            batch.push(followed);
        }
        Ok(batch)
    }

    /// A body that is slow to come may be on our own disk, from before a restart.
    fn find_bodies(&mut self, now: Timestamp) -> Result<()> {
        for (stamper, root) in self.stalls.bodies() {
            self.follower.fetch(stamper.validator, stamper.sequence, root, now);
        }
        for root in self.follower.overdue() {
            if self.store.index.bundle(&root)?.is_some() {
                self.follower.hold(root);
            }
        }
        Ok(())
    }

    /// Finds a fork whose other side went to another archive.
    fn compare_seals(&self, seals: &[Seal], batch: &mut Vec<Followed>) -> Result<()> {
        for &theirs in seals {
            batch.extend(self.store.fork_with(theirs)?.map(|fork| Followed::Evidence(Box::new(fork))));
        }
        Ok(())
    }

    fn transmit(&mut self) {
        while let Ok(Transmit { to, message }) = self.transmits.try_recv() {
            match &message {
                ToValidator::Submit(_, body) => _ = self.metrics.resent.inc_by(body.claimed_count() as u64),
                ToValidator::Propose(it) => {
                    _ = self.metrics.proposed.inc_by(it.yes.iter().chain(it.no.iter()).count() as u64)
                }
                _ => {}
            }
            self.links.broadcast(to, &message);
        }
    }

    fn note_level_points(&mut self) {
        let point = |Seal { header, .. }| (header.sequence.next(), header.timestamp);
        for ((validator, _), level_at) in self.store.network.validators().zip(&mut self.level_at) {
            if let Progress { behind: false, taken, .. } = self.follower.progress(validator) {
                level_at.get_or_insert(taken.map_or((Sequence(0), Timestamp::ZERO), point));
            }
        }
    }

    /// The start by the validators' word, once a quorum of the logs is level. A quorum includes more than β honest voters of
    /// every confirmed payment, so liars and stopped logs cannot put the start before any of those. The clock may be as old as
    /// the disk, so it can only make this later.
    fn latest_start(&self) -> Timestamp {
        let mut times: Vec<_> = self.level_at.iter().flatten().map(|&(_, time)| time).collect();
        times.sort_unstable();
        self.started.max(times[times.len() - 1 - self.store.network.quorum().byzantine()])
    }

    /// Tells [`crate::recall`] which logs are level.
    ///
    /// Only its validator can say where a log ends. A timestamp cannot, since a clock that once leapt forward has dated old
    /// records after the start. Nor can another archive, whose copy may be as old as this one.
    fn note_level_logs(&mut self, clock: Timestamp) -> Result<()> {
        self.note_level_points();
        let had_quorum = self.store.recall.read().has_quorum;
        if !had_quorum {
            self.started = clock - self.began.elapsed();
        }
        let (network, summary) = (&self.store.network, self.store.summary.read());
        let (mut unheard, mut arriving) = (ValidatorSet::default(), ValidatorSet::default());
        for (((validator, _), log), level_at) in
            network.validators().zip(&summary.validators).zip(&self.level_at)
        {
            if level_at.is_none_or(|(next, _)| log.next() < next) {
                unheard.insert(validator);
                if self.follower.progress(validator).connected {
                    arriving.insert(validator);
                }
            }
        }
        let quorum = network.quorum();
        let has_quorum = quorum.validators() - unheard.len() >= quorum.size()
            && summary.caught_up_to(quorum) >= self.started
            && !self.follower.is_catching_up()
            && self.stalls.len() == 0;
        drop(summary);
        let mut recall = self.store.recall.write();
        (recall.unheard.logs, recall.arriving) = (unheard, arriving);
        recall.sees_all = quorum.validators() - unheard.len() >= logs_that_see_all(quorum);
        // Stop updating this once a quorum is level. A validator that is first reached much later says nothing of when the
        // archive started.
        if !had_quorum {
            recall.has_quorum = has_quorum;
            recall.unheard.issued_by =
                if has_quorum { self.latest_start() + MAX_ISSUED_AHEAD } else { Timestamp(u64::MAX) };
        }
        Ok(())
    }

    fn report(&mut self) {
        let mut live = ValidatorSet::default();
        for ((validator, _), contact) in self.store.network.validators().zip(&mut self.contacts) {
            let Progress { connected, behind, .. } = self.follower.progress(validator);
            contact.connected = connected;
            if connected && !behind && contact.last.is_some_and(|(at, _)| at.elapsed() < SILENCE) {
                live.insert(validator);
            }
        }
        *self.metrics.live.lock() = live;
        self.metrics.contacts.lock().clone_from(&self.contacts);
        self.metrics.stuck_logs.set(self.skipping.stuck_logs() as i64);
        self.report_logs();
    }

    fn report_logs(&self) {
        let (heads, now) = (self.store.summary.read().heads(), Instant::now());
        let logs = self.store.network.validators().zip(heads).map(|((validator, _), head)| LogReport {
            head: head.map(|seal| seal.header),
            end: self.follower.progress(validator).welcomed_at,
        });
        let completeness = &self.metrics.completeness;
        completeness.handle_logs(&Vec::from_iter(logs), now);
        completeness.handle_start(self.check_start());
        completeness.publish(self.store.why_not_whole().as_deref(), now);
    }

    /// Whether it holds all that it may have held before the start, or else what it waits for.
    fn check_start(&self) -> std::result::Result<(), String> {
        let Recall { may_answer, has_quorum, .. } = *self.store.recall.read();
        if let Some(awaited) = self.skipping.waits_for.as_ref().filter(|_| !may_answer) {
            Err(format!("catching up: {awaited}"))
        } else if let stalled @ 1.. = self.stalls.len() {
            // The archive is not ready until it has those logs again, since it once answered from them and must take nothing
            // back.
            Err(format!(
                "salvaging a damaged journal: {stalled} logs lack something that must come from a validator or \
                 another archive (if none has it, see `skip_lost_history`)"
            ))
        } else if may_answer {
            Ok(())
        } else if has_quorum {
            Err("catching up: reading the last logs, and asking the other archives".to_owned())
        } else if let Some(ahead) = self.start_ahead_of_logs() {
            Err(format!(
                "catching up: a quorum of the logs has been read, and ends {} s before the start; if the validators are \
                 sealing, check this archive's clock",
                ahead.as_secs()
            ))
        } else {
            let connected = self.contacts.iter().filter(|contact| contact.connected).count();
            let network = &self.store.network;
            let pruned = network.validators().filter(|&(it, _)| self.follower.progress(it).pruned).count();
            let needed = network.quorum().size();
            Err(format!(
                "catching up: {connected} validators are connected and {needed} are needed; \
                 {pruned} logs are pruned and must come from another archive (if none has them, see `skip_lost_history`)"
            ))
        }
    }

    /// How far the start lies beyond the logs, if a quorum of them is level and has not reached it.
    fn start_ahead_of_logs(&self) -> Option<Duration> {
        let quorum = self.store.network.quorum();
        let level = quorum.validators() - self.store.recall.read().unheard.logs.len();
        let caught_up_to = self.store.summary.read().caught_up_to(quorum);
        (level >= quorum.size() && caught_up_to < self.started).then(|| self.started.since(caught_up_to))
    }

    /// Tells the validators what the last sync made durable, and starts the next.
    async fn acknowledge(&mut self) -> Result<()> {
        if let Some(finished) = self.syncing.take_if(|syncing| syncing.is_finished()) {
            let durable = finished.await.expect("a sync does not panic")?;
            self.metrics.completeness.handle_synced(Instant::now());
            for ((validator, _), next) in self.store.network.validators().zip(durable) {
                self.follower.send(validator, ToValidator::Archived(next));
            }
        }
        let store = self.store.clone();
        self.syncing.get_or_insert_with(|| {
            tokio::task::spawn_blocking(move || {
                let written = store.summary.read().validators.iter().map(|log| log.next()).collect();
                store.journal.sync().map(|()| store.lower_to_undamaged(written))
            })
        });
        Ok(())
    }
}

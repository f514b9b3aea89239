//! The running validator's loop: it feeds the rules what has happened, and does what they ask.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashMap;
use prometheus_client::metrics::histogram::Histogram;
use tallyline_chain::{Entry, FromWitness, Salt, ToWitness, WitnessStatus};
use tallyline_protocol::wire::FromValidator;
use tallyline_protocol::{BundleRoot, KnownValid, ProposalError, PublicKey, Sequence};
use tallyline_service::Pulse;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use super::acceptor::Acceptor;
use super::amendments::Witnessed;
use super::asking::Asking;
use super::disk::Writer;
use super::event::{Answers, Event};
use super::metrics::Metrics;
use super::pruning::{Pruned, Pruning};
use super::repairing::repair;
use super::served_log::ServedLog;
use super::witness::{WitnessDialer, WitnessLink};
use super::{Clocks, Error, vouching};
use crate::config::Tuning;
use crate::rules::{
    Checked, Client, Continuity, Intake, Phase, Publication, ReconcileError, Sender, Stamper, Submission,
    check_batch,
};

/// How often the log is pruned and scrubbed, and the gauges are set.
pub(super) const HOUSEKEEPING: Duration = Duration::from_millis(500);

/// A copy of a payment that comes within this many ticks of housekeeping has no signature checked, however high the load.
const KNOWN_FOR_TICKS: u64 = 4;
/// A payment from an archive is remembered this many times as long. It comes again in a proposal, but only once the other
/// archives have had their turns.
const ARCHIVES_WEIGHT: u64 = 4;

/// What the loop's own background work comes back with.
enum Finished {
    Checked(Vec<Submission>, Vec<Result<Checked, ProposalError>>),
    Reconciled(Result<Box<WitnessLink>, ReconcileError>),
    Pruned(Result<Pruned, Error>),
    Repaired(Result<bool, tallyline_chain::Error>),
    /// The entries that the witness asked for, and a run of them from the first that can be read.
    Copied(Range<Sequence>, Result<Vec<Entry>, tallyline_chain::Error>),
}

/// What start-up hands over.
pub(super) struct Parts {
    pub(super) amendments: Witnessed,
    pub(super) intake: Intake,
    pub(super) stamper: Stamper,
    pub(super) tuning: Tuning,
    pub(super) metrics: Metrics,
    pub(super) clocks: Clocks,
    pub(super) writer: Writer,
    pub(super) dialer: WitnessDialer,
    pub(super) served_log: Arc<ServedLog>,
    pub(super) pruning: Arc<Pruning>,
    pub(super) acceptor: Acceptor,
    pub(super) asking: Asking,
    pub(super) pulse: Pulse,
    pub(super) data: PathBuf,
}

pub(super) struct Node {
    parts: Parts,
    inbox: mpsc::Receiver<Event>,
    witness: Option<WitnessLink>,
    continuity: Continuity,
    /// What the witness has just acknowledged. It is weighed once it is known whether the process has stood still.
    witnessed: Option<(Sequence, WitnessStatus)>,
    /// Which archives are to be excused by their latest answers. That too waits until the memory is known to be the newest.
    excused: Option<Vec<PublicKey>>,
    work: JoinSet<Finished>,
    checking: usize,
    verify_threads: usize,
    known: Arc<KnownValid>,
    /// How many payments had been stamped at the last housekeeping.
    payments_before: u64,
    /// How many payments archives have sent since the last housekeeping.
    from_archives: u64,
    salt: Salt,
    /// See [`Witnessed::may_vote`].
    may_vote: bool,
    is_pruning: bool,
    clients: HashMap<Client, (Answers, bool)>,
    short_of_room: bool,
    witness_short_of_room: bool,
    /// When each unpublished entry was made, for the metrics.
    made_at: VecDeque<(Sequence, Instant)>,
    /// When each unanswered bundle was read, for the same.
    read_at: HashMap<(Client, BundleRoot), Instant>,
}

impl Node {
    pub(super) const INBOX: usize = 1024;

    pub(super) fn new(parts: Parts, witness: WitnessLink, inbox: mpsc::Receiver<Event>) -> Self {
        Self {
            salt: parts.served_log.identity.salt,
            verify_threads: parts.tuning.checking_threads(),
            may_vote: parts.amendments.may_vote(),
            parts,
            inbox,
            witness_short_of_room: witness.status.short_of_room,
            witness: Some(witness),
            continuity: Continuity::default(),
            witnessed: None,
            excused: None,
            work: JoinSet::new(),
            checking: 0,
            known: Arc::default(),
            payments_before: 0,
            from_archives: 0,
            is_pruning: false,
            clients: HashMap::default(),
            short_of_room: false,
            made_at: VecDeque::new(),
            read_at: HashMap::default(),
        }
    }

    pub(super) async fn run(mut self) -> Result<Infallible, Error> {
        // A forgotten seal shown during start-up must stop the validator before it signs anything.
        self.take_events()?;
        self.parts.asking.check()?;
        self.short_of_room = self.parts.pruning.is_short_of_room()?;
        self.parts.acceptor.welcome();
        let mut housekeeping = tokio::time::interval(HOUSEKEEPING);
        housekeeping.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            if self.parts.served_log.identity.has_left() {
                return Err(Error::IsLeaving);
            }
            self.check_pulse(self.parts.stamper.memory().next());
            if let Some((next, status)) = self.witnessed.take() {
                self.continuity.handle_witnessed(next, status);
            }
            if self.continuity.needs_archives() {
                self.ask_archives().await?;
            }
            if let Some(excused) = self.excused.take_if(|_| self.continuity.is_proved()) {
                self.excuse(excused);
            }
            self.act();
            let wake_at = self.parts.clocks.started + self.deadline();
            tokio::select! {
                Some(event) = self.inbox.recv() => self.handle_event(event)?,
                Some(finished) = self.work.join_next() => self.handle_finished(finished.expect("workers do not panic"))?,
                synced = self.parts.writer.synced() => self.handle_synced(synced?),
                reply = reply_from(&mut self.witness) => self.handle_witness(reply)?,
                excused = self.parts.asking.excused() => self.excused = Some(excused?),
                _ = housekeeping.tick() => self.keep_house(),
                () = tokio::time::sleep_until(wake_at.into()) => {}
            }
            self.take_events()?;
        }
    }

    /// `next` is the first entry that was not made before the last call, and the witness has not been sent it.
    fn check_pulse(&mut self, next: Sequence) {
        if self.parts.pulse.take().1 {
            self.continuity.handle_interruption(next, self.parts.clocks.now().wall);
        }
    }

    /// The loop stands still meanwhile, so nothing is signed.
    async fn ask_archives(&mut self) -> Result<(), Error> {
        let Parts { asking, stamper, dialer, metrics, data, .. } = &mut self.parts;
        dialer.health.set_can_sign(false);
        // A word that was given before the interruption would be in the snapshot too.
        vouching::use_up(data)?;
        asking.start_again().await?;
        asking.listen().await?;
        asking.wait_for_proof(stamper.excused(), data, &metrics.monitor).await?;
        vouching::use_up(data)?;
        (self.continuity, self.excused) = (Continuity::default(), None);
        self.report_readiness();
        self.take_events()
    }

    fn excuse(&mut self, excused: Vec<PublicKey>) {
        if excused != self.parts.stamper.excused() {
            let network = self.parts.amendments.in_effect.network();
            let away = network.file().archives.iter().filter(|it| excused.contains(&it.link_key));
            tracing::info!(archives = ?Vec::from_iter(away.map(|it| &it.name)), "these archives are excused from now on");
        }
        self.parts.metrics.excused_archives.set(excused.len() as i64);
        self.parts.stamper.handle_excused(excused);
    }

    fn act(&mut self) {
        while let Some(publication) = self.parts.stamper.poll_publication() {
            self.publish(publication);
        }
        let now = self.parts.clocks.now();
        self.parts.stamper.handle_room(self.has_room());
        if let Some(entry) = self.parts.stamper.poll_entry(now) {
            self.check_pulse(entry.sequence());
            self.made_at.push_back((entry.sequence(), Instant::now()));
            self.parts.writer.append(entry);
        }
        while let Some(witness) = &self.witness
            && let Some(entry) = self.parts.stamper.poll_witness()
        {
            witness.send(ToWitness::Append(vec![entry]));
        }
        while self.can_check()
            && let Some(batch) = self.parts.intake.poll_batch(now.uptime)
        {
            self.check(batch);
        }
    }

    fn deadline(&self) -> Duration {
        let batch = self.parts.intake.deadline().filter(|_| self.can_check());
        let next = batch.into_iter().chain(self.parts.stamper.deadline()).min();
        next.unwrap_or_else(|| self.parts.clocks.uptime() + HOUSEKEEPING)
    }

    fn can_check(&self) -> bool {
        self.checking < self.verify_threads
            && self.takes_payments()
            && self.parts.intake.may_check(self.parts.stamper.waiting_payments())
    }

    /// Whether it stamps what comes. Any other time is declared as a gap.
    fn takes_payments(&self) -> bool {
        self.has_room() && self.may_vote
    }

    fn has_room(&self) -> bool {
        !self.short_of_room && !self.witness_short_of_room
    }

    fn check(&mut self, batch: Vec<Submission>) {
        let (network, seconds) =
            (self.parts.amendments.to_vote_by(), self.parts.metrics.verify_seconds.clone());
        let (known, me) = (self.known.clone(), self.parts.served_log.identity.index);
        let salt = self.salt;
        let from_archives = batch.iter().filter(|sent| matches!(sent.sender, Sender::Archive(_)));
        self.from_archives += from_archives.map(|sent| sent.body.cost() as u64).sum::<u64>();
        for read_at in batch.iter().filter_map(|sent| self.read_at.get(&(sent.client, sent.root))) {
            self.parts.metrics.queue_seconds.observe(read_at.elapsed().as_secs_f64());
        }
        self.checking += 1;
        self.parts.intake.handle_threads(self.checking, self.verify_threads);
        self.work.spawn_blocking(move || {
            super::threads::give_way();
            let started = Instant::now();
            let verdicts = check_batch(&network, me, &known, &batch);
            verdicts.iter().flatten().for_each(|checked| checked.prepare(&salt));
            seconds.observe(started.elapsed().as_secs_f64());
            Finished::Checked(batch, verdicts)
        });
    }

    fn publish(&mut self, Publication { entry, record, answers, voted }: Publication) {
        let metrics = &self.parts.metrics;
        let bundles = answers.iter().map(|(client, it)| (*client, it.bundle));
        for bundle in bundles.chain(voted.iter().map(|(client, _, it)| (*client, it.bundle))) {
            self.read_at
                .remove(&bundle)
                .inspect(|at| metrics.answer_seconds.observe(at.elapsed().as_secs_f64()));
        }
        metrics.payments.inc_by(entry.head.payments.into());
        metrics.stamps.inc_by(record.stamps.len() as u64);
        metrics.seals.inc();
        metrics.gaps.inc_by(u64::from(record.seal.header.gap.is_some()));
        self.made_at.pop_front();
        self.parts.served_log.publish(entry, record);
        for (client, answer) in answers {
            metrics.refusals.inc_by(answer.refusals.len() as u64);
            metrics
                .noes
                .inc_by(answer.vote.as_ref().map_or(0, |vote| vote.ballot.noes().iter().count() as u64));
            self.parts.intake.handle_answer(client, answer.bundle, answer.vote.as_ref());
            self.send(client, FromValidator::Answer(Box::new(answer)));
        }
        for (client, round, answer) in voted {
            metrics.proposals.inc();
            metrics.refusals.inc_by(answer.refusals.len() as u64);
            self.send(client, FromValidator::Voted(round, Box::new(answer)));
        }
    }

    /// A client that has left loses the answer, and gets the same votes when it retries.
    fn send(&self, client: Client, answer: FromValidator) {
        if let Some((answers, _)) = self.clients.get(&client) {
            let _ = answers.send(answer);
        }
    }

    fn take_events(&mut self) -> Result<(), Error> {
        for _ in 0..Self::INBOX {
            let Ok(event) = self.inbox.try_recv() else { break };
            self.handle_event(event)?;
        }
        Ok(())
    }

    fn handle_event(&mut self, event: Event) -> Result<(), Error> {
        if matches!(event, Event::Submitted(..) | Event::StillHere | Event::Joined { submits: true, .. }) {
            self.parts.stamper.handle_heard(self.parts.clocks.uptime());
        }
        match event {
            Event::StillHere => return Ok(()),
            Event::Submitted(submission, read_at) => {
                self.read_at.insert((submission.client, submission.root), read_at);
                self.parts.intake.handle_submission(submission);
                return Ok(());
            }
            Event::Joined { client, answers, submits } => {
                drop(self.clients.insert(client, (answers, submits)))
            }
            Event::Left(client, sender) => {
                self.clients.remove(&client);
                self.read_at.retain(|&(sender, _), _| sender != client);
                self.parts.intake.handle_left(client, sender);
            }
            Event::Failed(failure) => return Err(failure),
        }
        self.note_receiving();
        Ok(())
    }

    fn handle_finished(&mut self, finished: Finished) -> Result<(), Error> {
        match finished {
            Finished::Checked(batch, verdicts) => self.handle_verdicts(&batch, verdicts),
            Finished::Reconciled(link) => {
                let link = *link?;
                tracing::info!(next = link.next.0, "the witness is in step again");
                self.witnessed = Some((link.next, link.status));
                self.parts.stamper.handle_witnessed(link.next, link.status, self.parts.clocks.uptime());
                self.witness_short_of_room = link.status.short_of_room;
                self.witness = Some(link);
                self.report_readiness();
            }
            Finished::Pruned(pruned) => {
                let pruned @ Pruned { before, short_of_room, .. } = pruned?;
                (self.is_pruning, self.short_of_room) = (false, short_of_room);
                self.parts.stamper.handle_pruned(self.parts.served_log.first());
                self.parts.metrics.show_pruned(&pruned, self.parts.served_log.first());
                if let Some(witness) = &self.witness {
                    witness.send(ToWitness::Prune(before));
                    if let Some(entries) = self.parts.served_log.scrubber.poll_damaged() {
                        witness.send(ToWitness::Copy(entries));
                    }
                }
            }
            Finished::Repaired(outcome) => drop(outcome?),
            Finished::Copied(asked, copies) => {
                let copies = copies?;
                let Some(witness) = &self.witness else { return Ok(()) };
                let lacked = asked.start..copies.first().map_or(asked.end, Entry::sequence);
                if !lacked.is_empty() {
                    witness.send(ToWitness::Lacks(lacked));
                }
                if !copies.is_empty() {
                    witness.send(ToWitness::Repair(copies));
                }
            }
        }
        Ok(())
    }

    fn handle_verdicts(&mut self, batch: &[Submission], verdicts: Vec<Result<Checked, ProposalError>>) {
        self.checking -= 1;
        self.parts.intake.handle_threads(self.checking, self.verify_threads);
        for (sent, verdict) in batch.iter().zip(verdicts) {
            match verdict {
                Ok(bundle) => self.parts.stamper.handle_bundle(sent.client, bundle),
                Err(error) => {
                    tracing::debug!(sender = ?sent.sender, %error, "refused a bundle");
                    self.parts.metrics.bad_bundles.inc();
                    self.read_at.remove(&(sent.client, sent.root));
                    self.parts.intake.handle_bad_bundle(sent.sender, batch, self.parts.clocks.uptime());
                    self.parts.intake.handle_answer(sent.client, sent.root, None);
                    self.send(sent.client, sent.rejection(error));
                }
            }
        }
    }

    fn handle_synced(&mut self, next: Sequence) {
        self.observe(&self.parts.metrics.sync_seconds, next);
        self.parts.stamper.handle_synced(next);
    }

    fn handle_witness(&mut self, reply: tallyline_link::Result<FromWitness>) -> Result<(), Error> {
        match reply {
            Ok(FromWitness::Saved { through, status }) => {
                self.witness_short_of_room = status.short_of_room;
                if let Some(next) = through {
                    self.observe(&self.parts.metrics.witness_seconds, next);
                    self.witnessed = Some((next, status));
                    self.parts.stamper.handle_witnessed(next, status, self.parts.clocks.uptime());
                }
            }
            Ok(FromWitness::Copy(asked, copies)) => {
                let scrubber = self.parts.served_log.scrubber.clone();
                self.work.spawn_blocking(move || Finished::Repaired(repair(&scrubber, asked, &copies)));
            }
            Ok(FromWitness::Damaged(entries)) => {
                let history = self.parts.served_log.history.clone();
                // The witness may be ahead of the local disk, and must not be told that an entry on its way there is lost.
                let entries = entries.start..entries.end.min(history.next()).max(entries.start);
                self.work.spawn_blocking(move || Finished::Copied(entries.clone(), history.copies(entries)));
            }
            Ok(FromWitness::Rejected(sequence)) => return Err(ReconcileError::Fenced(sequence).into()),
            lost => {
                tracing::warn!(reason = ?lost.err(), "lost the witness; nothing is signed until it is back");
                self.witness = None;
                self.parts.stamper.handle_witness_lost();
                let dialer = self.parts.dialer.clone();
                self.work.spawn(async move {
                    Finished::Reconciled(dialer.reconcile(Phase::Running).await.map(Box::new))
                });
            }
        }
        Ok(())
    }

    fn observe(&self, seconds: &Histogram, next: Sequence) {
        if let Some((_, made_at)) = self.made_at.iter().find(|(sequence, _)| sequence.next() == next) {
            seconds.observe(made_at.elapsed().as_secs_f64());
        }
    }

    fn note_receiving(&mut self) {
        let receiving = self.takes_payments() && self.clients.values().any(|(_, submits)| *submits);
        self.parts.stamper.handle_receiving(receiving);
    }

    fn keep_house(&mut self) {
        self.may_vote = self.parts.amendments.may_vote();
        self.verify_threads = self.parts.tuning.checking_threads();
        self.parts.metrics.verify_threads.set(self.verify_threads as i64);
        self.parts.metrics.waiting_payments.set(self.parts.intake.waiting() as i64);
        self.note_receiving();
        self.report_readiness();
        self.parts.metrics.show_outflows(&self.parts.stamper, &self.parts.amendments.to_vote_by());
        let Parts { metrics, stamper, served_log, pruning, .. } = &self.parts;
        metrics.show(stamper);
        let payments_before = std::mem::replace(&mut self.payments_before, metrics.payments.get());
        let lately = self.payments_before - payments_before
            + ARCHIVES_WEIGHT * std::mem::take(&mut self.from_archives);
        self.known.make_room_for((KNOWN_FOR_TICKS * lately) as usize);
        metrics.first_sequence.set(served_log.first().0 as i64);
        metrics.clients.set(self.clients.len() as i64);
        metrics.witness_connected.set(i64::from(self.witness.is_some()));
        if !std::mem::replace(&mut self.is_pruning, true) {
            let (pruning, published) = (pruning.clone(), stamper.published());
            let short_of_room = !self.has_room() || self.parts.dialer.shortage.borrow().is_some();
            let uptime = self.parts.clocks.uptime();
            self.work.spawn_blocking(move || Finished::Pruned(pruning.run(published, uptime, short_of_room)));
        }
    }

    /// While the witness is away, its dialer gives the reason.
    fn report_readiness(&self) {
        let monitor = &self.parts.metrics.monitor;
        let unsaved_for = self.made_at.front().map_or(Duration::ZERO, |(_, made_at)| made_at.elapsed());
        let stalled = unsaved_for > 2 * HOUSEKEEPING;
        // Gateways stop counting on a validator that cannot sign, so one that is merely slow gets twice as long.
        let can_sign = self.witness.is_some() && self.takes_payments() && unsaved_for <= 4 * HOUSEKEEPING;
        self.parts.dialer.health.set_can_sign(can_sign);
        match &self.witness {
            None => {}
            _ if !self.has_room() => monitor.set_not_ready(self.parts.pruning.why_no_room(self.short_of_room)),
            _ if self.parts.stamper.is_ahead_of_clock() => monitor.set_not_ready(
                "its log is ahead of the clock, so it takes payments for expired; correct the clock if that is wrong, or else count it as out until the time has come",
            ),
            _ if self.parts.stamper.clock_alarm() => monitor.set_not_ready(
                "the clock has leapt or drifted away from the witness's; correct whichever is wrong",
            ),
            _ if self.parts.served_log.identity.is_replaced() => {
                monitor.set_not_ready("its new key is in effect, so nobody can open a link to it; restart it")
            }
            _ if !self.may_vote => monitor.set_not_ready("the amendments are not yet on both disks"),
            _ if stalled => monitor.set_not_ready("the disk or the witness has not saved the last seal"),
            _ if !self.parts.served_log.scrubber.is_checked() => monitor
                .set_not_ready("signing, while it checks its log and copies what is damaged or missing from the witness"),
            _ => monitor.set_ready(),
        }
    }
}

async fn reply_from(witness: &mut Option<WitnessLink>) -> tallyline_link::Result<FromWitness> {
    match witness {
        Some(link) => link.reply().await,
        None => std::future::pending().await,
    }
}

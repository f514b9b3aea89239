//! The writer's thread, and how it shares its time between new records and the review queue.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use tallyline_protocol::{
    Endorsement, Evidence, Payment, Receipt, Release, ReleaseProof, Tally, VerifiedRecord,
};
use tallyline_reader::Followed;
use tallyline_service::Shutdown;
use tokio::sync::{mpsc, oneshot};

use super::Writer;
use super::reviewing::Due;
use super::searches::Found;
use crate::address::{Address, Location};
use crate::disk::{Entry, Index};
use crate::endings::Transmit;
use crate::error::Result;
use crate::metrics::Metrics;
use crate::tally::BundleTally;

const IDLE_TICK: Duration = Duration::from_millis(20);
/// How long index rows gather under load. A question that comes meanwhile makes them itself.
const BUSY_TICK: Duration = Duration::from_millis(3);
/// How long reviewing goes on before new records are looked at again.
const SLICE: Duration = Duration::from_millis(5);

/// Work for the writer.
pub(crate) enum Input {
    Followed(Vec<Followed>),
    /// A verified receipt. The reply says that it has been written.
    Receipt(Box<Receipt>, oneshot::Sender<()>),
    /// The same, from another archive.
    CopiedReceipt(Box<Receipt>, oneshot::Sender<()>),
    /// A proof, and the release that it gives. The reply says that it has been written.
    Release(Box<(ReleaseProof, Release)>, oneshot::Sender<()>),
    /// A valid payment with no yes that somebody has asked about, and the votes against it.
    Lookup(Box<(Payment, Tally)>),
    /// Verified votes and evidence from another archive. The reply says that they have been written.
    Findings(Vec<Endorsement>, Vec<Evidence>, oneshot::Sender<()>),
    /// Records of a forker's other branches. The reply says that they have been written.
    Branch(Vec<VerifiedRecord>, oneshot::Sender<()>),
    /// Another archive's name, and how far its imported receipts have been copied.
    Copied(String, String),
    /// Asks where the journal ends, and which bundles are in the review queue.
    OpenBundles(oneshot::Sender<(Address, Vec<Address>)>),
    /// Bundles to review out of turn. The reply says that what was found has been written, and which payments are left.
    Review(Vec<Address>, oneshot::Sender<Vec<Location>>),
    /// Such payments, with what is in their way. The reply says that they have been reviewed.
    Found(Vec<Found>, oneshot::Sender<()>),
}

/// Does `work` while other threads make the index rows that it defers.
pub(super) fn while_settling(index: &Index, work: impl FnOnce() -> Result<()>) -> Result<()> {
    let is_done = &AtomicBool::new(false);
    std::thread::scope(|scope| {
        let mut threads = Vec::new();
        let started = Index::SETTLERS.into_iter().try_for_each(|settle| {
            let keep_settling = move || {
                while !is_done.load(Ordering::Acquire) {
                    std::thread::park_timeout(if settle(index) { BUSY_TICK } else { IDLE_TICK });
                }
            };
            threads
                .push(std::thread::Builder::new().name("index".into()).spawn_scoped(scope, keep_settling)?);
            Ok(())
        });
        let _even_after_a_panic = OnDrop(|| {
            is_done.store(true, Ordering::Release);
            threads.iter().for_each(|thread| thread.thread().unpark());
        });
        started.and_then(|()| work())
    })
}

struct OnDrop<F: Fn()>(F);

impl<F: Fn()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

impl Writer {
    /// Works until `shutdown`, and then checkpoints.
    pub fn run(
        mut self,
        inputs: &Receiver<Input>,
        transmits: &mpsc::Sender<Transmit>,
        metrics: &Metrics,
        shutdown: &Shutdown,
    ) -> Result<()> {
        let (store, searches, stop) = (self.store.clone(), self.searches.clone(), shutdown.child());
        let search = || {
            while !stop.is_triggered() {
                if !searches.take_turn(&store) {
                    std::thread::sleep(IDLE_TICK);
                }
            }
        };
        std::thread::scope(|scope| {
            std::thread::Builder::new().name("search".into()).spawn_scoped(scope, search)?;
            let worked = while_settling(&store.index, || self.work(inputs, transmits, metrics, shutdown));
            stop.trigger();
            worked
        })?;
        self.close()
    }

    fn work(
        &mut self,
        inputs: &Receiver<Input>,
        transmits: &mpsc::Sender<Transmit>,
        metrics: &Metrics,
        shutdown: &Shutdown,
    ) -> Result<()> {
        let (started, mut rest_until) = (Instant::now(), Instant::now());
        let (mut has_more, mut upkeep_at) = (false, started);
        while !shutdown.is_triggered() {
            if upkeep_at <= Instant::now() {
                upkeep_at = Instant::now() + IDLE_TICK;
                self.handle_live(*metrics.live.lock());
                self.vouch()?;
            }
            let input = inputs.recv_timeout(if has_more { Duration::ZERO } else { IDLE_TICK });
            let received = Instant::now();
            match input {
                Ok(Input::Followed(batch)) => self.take(&batch, started.elapsed())?,
                Ok(Input::Receipt(receipt, reply)) => _ = reply.send(self.import(&receipt)?),
                Ok(Input::CopiedReceipt(receipt, reply)) => _ = reply.send(self.import_copy(&receipt)?),
                Ok(Input::Release(release, reply)) => {
                    _ = reply.send(self.import_release(&release.0, &release.1)?)
                }
                Ok(Input::Lookup(asked)) => self.proposer.hand_in(asked.0, &asked.1, started.elapsed()),
                Ok(Input::Findings(awaited, evidence, reply)) => {
                    awaited.iter().try_for_each(|votes| self.compare_or_keep(votes))?;
                    evidence.iter().try_for_each(|evidence| self.accuse(evidence))?;
                    _ = reply.send(());
                }
                Ok(Input::Branch(records, reply)) => {
                    records.iter().try_for_each(|record| self.take_branch(record))?;
                    _ = reply.send(());
                }
                Ok(Input::Copied(archive, cursor)) => self.commit(&[Entry::Copied { archive, cursor }])?,
                Ok(Input::OpenBundles(reply)) => {
                    _ = reply.send((self.appender.end(), self.indexer.review_queue.bundles()));
                }
                Ok(Input::Review(bundles, reply)) => {
                    let mut left = Vec::new();
                    for bundle in bundles {
                        if self.store.index.tally(bundle, BundleTally::needs_review)? {
                            left.extend(
                                self.review(Due::whole(bundle))?.iter().map(|it| bundle.location(it)),
                            );
                        }
                    }
                    _ = reply.send(left);
                }
                Ok(Input::Found(found, reply)) => {
                    found.into_iter().try_for_each(|found| self.handle_found(found))?;
                    _ = reply.send(());
                }
                Err(RecvTimeoutError::Timeout) => rest_until = started,
                Err(RecvTimeoutError::Disconnected) => break,
            }
            // While there is other work, reviewing gets at most half the time, so that no flood of stuck payments holds up the others.
            // It gets as long as that work took, so that no flood of the others holds up the stuck.
            let began = Instant::now();
            if began >= rest_until || self.indexer.review_queue.is_full() {
                has_more = self.review_for(SLICE.max(began - received), started, metrics)?;
                self.announce_lots()?;
                rest_until = Instant::now() + began.elapsed();
            }
            while let Some(transmit) = self.proposer.poll_transmit(started.elapsed()) {
                // If the follower is held up, these payments go when they are next due.
                _ = transmits.try_send(transmit);
            }
            while let Some(id) = self.proposer.poll_stranded() {
                tracing::warn!(%id, "a payment is stranded: its bank has raised the floor past it before it ended");
                metrics.stranded.inc();
            }
            metrics.open_bundles.set(self.indexer.review_queue.len() as i64);
            metrics.long_searches.set(self.searches.len() as i64);
            metrics.bundles_in_doubt.set(self.indexer.doubts.len() as i64);
            metrics.review_lag_ms.set(self.indexer.review_queue.lag(started.elapsed()).as_millis() as i64);
            self.checkpoint_if_due()?;
        }
        Ok(())
    }

    /// Reviews for about a `slice` of time, and says whether there may be more to do. A long search's result can have a thousand
    /// payments of one account, so after each the other reviews get as long as it took.
    fn review_for(&mut self, slice: Duration, started: Instant, metrics: &Metrics) -> Result<bool> {
        let (until, mut others_until) = (Instant::now() + slice, started);
        while Instant::now() < until.max(others_until) || self.indexer.review_queue.is_full() {
            let began = Instant::now();
            let is_results_turn = began >= others_until;
            if is_results_turn && let Some(found) = self.searches.poll_found()? {
                self.review_found(found, true)?;
                others_until = Instant::now() + began.elapsed();
            } else if !self.review_next(started.elapsed())? {
                return Ok(!is_results_turn);
            }
            metrics.reviews.inc();
        }
        Ok(true)
    }
}

//! Handing out jobs, no more of each kind than there are workers for it, and taking their results.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tallyline_protocol::{Body, Bundle, BundleRoot, Timestamp, ValidatorIndex};

use super::Dispatcher;
use crate::flight::{Ballot, OWN};
use crate::intake::Standing;
use crate::job::{Done, Job, Kind, Outcome, Packed, SourceId, Work};
use crate::measure::{Measure, Stage};

/// Work that awaits a worker. A source is queued once at a time, and a body only if it was asked for.
#[derive(Debug, Default)]
pub(super) struct Jobs {
    /// By [`Kind`].
    running: [usize; 4],
    /// The payments in running jobs.
    pub packing: usize,
    fresh_checks: VecDeque<SourceId>,
    earlier_checks: VecDeque<SourceId>,
    bodies: BTreeMap<BundleRoot, Vec<(ValidatorIndex, Body)>>,
}

impl Jobs {
    pub fn queue_check(&mut self, id: SourceId) {
        if id.source == OWN { &mut self.fresh_checks } else { &mut self.earlier_checks }.push_back(id);
    }

    pub fn queue_decode(&mut self, from: ValidatorIndex, root: BundleRoot, body: Body) {
        self.bodies.entry(root).or_default().push((from, body));
    }

    pub fn is_decoding(&self, root: &BundleRoot) -> bool {
        self.bodies.contains_key(root)
    }
}

impl Dispatcher {
    /// The next job to start.
    pub fn poll_job(&mut self, now: Timestamp) -> Option<Job> {
        self.polled_at = now;
        [Kind::FreshVotes, Kind::Payments, Kind::Recovery, Kind::SuspectPayments].into_iter().find_map(
            |kind| {
                let workers = if kind == Kind::SuspectPayments { 1 } else { self.options.workers };
                if self.jobs.running[kind as usize] == workers {
                    return None;
                }
                let work = match kind {
                    Kind::FreshVotes => self.next_check(|jobs| jobs.fresh_checks.pop_front()),
                    Kind::Payments => self.next_pack(now, Standing::Good),
                    Kind::Recovery => {
                        self.next_check(|jobs| jobs.earlier_checks.pop_front()).or_else(|| self.next_decode())
                    }
                    Kind::SuspectPayments => self.next_pack(now, Standing::Suspect),
                }?;
                self.jobs.running[kind as usize] += 1;
                Some(Job { kind, work })
            },
        )
    }

    /// Takes the result of a job.
    pub fn handle_done(&mut self, now: Timestamp, done: Done) {
        self.jobs.running[done.kind as usize] -= 1;
        match done.outcome {
            Outcome::Packed(packed) => self.take_packed(now, packed),
            Outcome::Checked { id, root, good, liars } => {
                liars.into_iter().for_each(|liar| self.distrust(now, liar));
                self.shelf.note_checked(&root, good.iter().map(|ballot| &ballot.vote));
                self.take_checked(now, id, good);
            }
            Outcome::Decoded { from, bundle } => self.take_decoded(now, from, bundle),
        }
    }

    fn next_pack(&mut self, now: Timestamp, standing: Standing) -> Option<Work> {
        self.intake.due(standing).filter(|&due| due <= now)?;
        let is_worth_cutting = match self.window.is_rationed(now) {
            true => self.intake.is_worth_a_ration(now, standing),
            false => {
                self.intake.is_worth_queueing(now, standing)
                    || !self.window.wants_fuller(now, self.oldest(), self.flights.len())
            }
        };
        if !is_worth_cutting {
            return None;
        }
        let room = Some(self.room(now)).filter(|&room| room > 0)?;
        let batch = self.intake.cut(now, standing, room);
        self.jobs.packing += batch.len();
        Some(Work::Pack { batch, cut_at: now })
    }

    fn next_check(&mut self, next: impl Fn(&mut Jobs) -> Option<SourceId>) -> Option<Work> {
        let id =
            std::iter::from_fn(|| next(&mut self.jobs)).find(|id| self.flights.contains_key(&id.flight))?;
        let (root, ballots) = self.flights.get_mut(&id.flight)?.begin_check(id.source);
        let (known_good, unknown): (Vec<_>, Vec<_>) =
            ballots.into_iter().partition(|ballot| self.shelf.has_checked(&root, &ballot.vote));
        self.measure(Measure::CheckedVotes(unknown.len()));
        Some(Work::Check { id, root, known_good, unknown })
    }

    fn next_decode(&mut self) -> Option<Work> {
        let mut copies = self.jobs.bodies.first_entry()?;
        let (root, (from, body)) = (*copies.key(), copies.get_mut().pop()?);
        if copies.get().is_empty() {
            copies.remove();
        }
        Some(Work::Decode { from, root, body })
    }

    fn take_packed(&mut self, now: Timestamp, packed: Packed) {
        self.jobs.packing -=
            packed.failed.len() + packed.bundle.as_ref().map_or(0, |(bundle, _)| bundle.ids().len());
        for (origin, (valid, forged)) in packed.conduct {
            self.intake.judge(now, origin, valid, forged);
        }
        if let Some((bundle, frame)) = packed.bundle {
            self.launch(now, bundle, frame, packed.oldest);
            self.measure(Measure::Took(Stage::Wait, packed.cut_at.since(packed.oldest)));
            self.measure(Measure::Took(Stage::Pack, now.since(packed.cut_at)));
        }
        self.fail(packed.failed);
    }

    fn take_checked(&mut self, now: Timestamp, id: SourceId, good: Vec<Ballot>) {
        let Some(flight) = self.flights.get_mut(&id.flight) else { return };
        let first_receipts = flight.answered_at.filter(|_| flight.open().len() == flight.len());
        let confirmed = flight.end_check(id.source, good);
        if !confirmed.is_empty() {
            self.window.record(now, flight.sent_at, confirmed.len());
            self.confirm(id.flight, confirmed);
            if let Some(answered_at) = first_receipts {
                self.measure(Measure::Took(Stage::Check, now.since(answered_at)));
            }
        }
        self.advance(now, id.flight);
    }

    fn take_decoded(&mut self, now: Timestamp, from: ValidatorIndex, bundle: Option<Arc<Bundle>>) {
        self.fetches.judge(from, bundle.is_some());
        let Some(bundle) = bundle else { return self.distrust(now, from) };
        self.jobs.bodies.remove(&bundle.root());
        self.shelve(now, bundle);
    }

    fn distrust(&mut self, now: Timestamp, liar: ValidatorIndex) {
        self.peers[liar.as_usize()].distrust(now);
        self.flights.values_mut().for_each(|flight| flight.disregard(liar));
        self.measure(Measure::Distrusted(liar));
    }
}

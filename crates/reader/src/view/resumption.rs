//! Keeping every past-perfect time one that a reader can be started again from.
//!
//! Such a reader goes back only 30 s, and never meets a payment whose votes are all older. That is a loss if the payment is final, and this
//! reader has it as pending because it has not been shown, or has forgotten, some of those votes. So from time to time the reader
//! **sweeps**: it asks the archives about every such payment. Until they have answered, the past-perfect time stays within 30 s of
//! the sweep before.

use std::time::Duration;

use tallyline_protocol::{MAX_ISSUED_AHEAD, PaymentId, Timestamp};

use super::counter::Counter;
use super::index::Key;
use super::past::Queue;
use super::store::Store;
use crate::options::{Begin, Options};

/// A sweep leaves out the payments of so long before the past-perfect time, which are mostly still gathering their votes.
const GATHERING: Duration = Duration::from_secs(5);
/// With that, the archives have half of the 30 s to answer before anything is held up.
const SWEEP_EVERY: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct Resumption {
    /// A reader that goes on from seals needs no such time, and one that skips holes has chosen to lose votes rather than wait.
    is_wanted: bool,
    /// A payment that had its quorum by this time has been reported as final, or denied by the archives.
    swept: Timestamp,
    /// What that time becomes once so many questions of [`Queue::Once`] have been answered.
    sweep: Option<(Timestamp, u64)>,
    answered: u64,
    /// The past-perfect time, whether or not it may be reported.
    point: Timestamp,
}

impl Resumption {
    pub(super) fn new(options: &Options) -> Self {
        let is_wanted = !options.skip_holes && !matches!(options.begin, Begin::After(_));
        Self { is_wanted, swept: Timestamp::ZERO, sweep: None, answered: 0, point: Timestamp::ZERO }
    }

    /// How much of the past-perfect time `point` may be reported.
    pub(super) fn allow(&mut self, counter: &mut Counter, point: Timestamp) -> Timestamp {
        if !self.is_wanted {
            return point;
        }
        self.point = self.point.max(point);
        self.swept = self.swept.max(counter.coverage.heads.start().unwrap_or_default());
        loop {
            if let Some((time, _)) = self.sweep.take_if(|(_, questions)| *questions <= self.answered) {
                self.swept = time;
            }
            if self.sweep.is_some() && self.swept == Timestamp::ZERO {
                return Timestamp::ZERO;
            }
            if self.sweep.is_some() || point.since(self.swept) < SWEEP_EVERY + GATHERING {
                return point.min(self.swept + MAX_ISSUED_AHEAD);
            }
            let (time, store) = (point - GATHERING, &counter.store);
            let mut waiting =
                Vec::from_iter(store.all_waiting().filter(|&key| store.entry(key).listed_at <= time));
            waiting.sort_unstable();
            waiting.into_iter().for_each(|key| Self::ask_if_missed(counter, key, time));
            self.sweep = Some((time, counter.store.past.queued(Queue::Once).end));
        }
    }

    /// No sweep so far speaks of a later time. An archive must have got this far to answer one.
    pub(super) fn time_in_question(&self) -> Timestamp {
        self.point - GATHERING
    }

    pub(super) fn is_sweeping(&self) -> bool {
        self.sweep.is_some()
    }

    /// Has the archives asked about a waiting payment, if votes up to `time` that the reader lacks could have made it final.
    pub(super) fn ask_if_missed(counter: &mut Counter, key: Key, time: Timestamp) {
        if counter.coverage.may_have_missed_quorum(&counter.store, key, time) {
            counter.store.push_question(Queue::Once, key);
        }
    }

    /// Up to `most` payments to ask about, now that all before them have been answered.
    pub(super) fn poll(&mut self, store: &mut Store, most: usize) -> Vec<PaymentId> {
        self.answered = store.past.queued(Queue::Once).start;
        let questions = store.past.pop_questions(Queue::Once, most).into_iter();
        questions.filter(|question| !store.is_decided(question)).map(|question| question.id).collect()
    }
}

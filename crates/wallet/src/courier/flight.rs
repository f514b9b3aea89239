//! One payment that a courier has not finished with.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{BatchPlace, Network, Payment, PaymentId, Timestamp, VerifiedBatch};

use super::usual::EARLIEST_OVERDUE;
use super::{Confirmed, Outcome};

const SHORTEST_PAUSE: Duration = Duration::from_millis(25);
const LONGEST_PAUSE: Duration = Duration::from_millis(1600);

/// A copy of the payment that a route has not answered yet.
#[derive(Clone, Copy, Debug)]
pub(super) struct Attempt {
    pub route: usize,
    pub sent: Timestamp,
    pub is_retry: bool,
}

/// What a flight is waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Wait {
    /// An answer to its attempts if it has any, and otherwise the end of a pause.
    Until(Timestamp),
    /// A route with room for a retry.
    ForRoute,
}

#[derive(Debug)]
pub(super) struct Flight {
    pub payment: Arc<Payment>,
    pub tag: u64,
    /// The tags of further submissions of the same payment.
    pub more_tags: Vec<u64>,
    pub submitted: Timestamp,
    /// The first copy and its hedge.
    pub attempts: [Option<Attempt>; 2],
    pub wait: Wait,
    pub failures: u8,
    pub failed_on: Option<usize>,
    /// Whether a copy has ended in some other way than by being shed.
    pub may_have_votes: bool,
    /// A route that has said "overlaps". One gateway's word is not enough while there is another to ask.
    pub overlaps_on: Option<usize>,
}

impl Flight {
    pub fn new(now: Timestamp, payment: Payment, tag: u64) -> Self {
        Self {
            payment: Arc::new(payment),
            tag,
            more_tags: Vec::new(),
            submitted: now,
            attempts: [None; 2],
            wait: Wait::ForRoute,
            failures: 0,
            failed_on: None,
            may_have_votes: false,
            overlaps_on: None,
        }
    }

    pub fn attempts(&self) -> impl DoubleEndedIterator<Item = Attempt> + use<> {
        self.attempts.into_iter().flatten()
    }

    pub fn attempt_on(&self, route: usize) -> Option<Attempt> {
        self.attempts().find(|attempt| attempt.route == route)
    }

    /// Whether its one unanswered copy is this one.
    pub fn is_only_on(&self, route: usize, sent: Timestamp) -> bool {
        self.attempts().map(|attempt| (attempt.route, attempt.sent)).eq([(route, sent)])
    }

    /// Whether a copy is unanswered that left once the one `sent` then was overdue, and not along with it.
    pub fn was_hedged_after(&self, sent: Timestamp) -> bool {
        self.attempts().any(|attempt| attempt.sent >= sent + EARLIEST_OVERDUE)
    }

    pub fn take_attempt_on(&mut self, route: usize) -> Option<Attempt> {
        self.attempts.iter_mut().find_map(|slot| slot.take_if(|attempt| attempt.route == route))
    }

    /// Whether a copy may go by `route` as well.
    pub fn has_room_for(&self, route: usize) -> bool {
        self.attempts().count() < self.attempts.len() && self.attempt_on(route).is_none()
    }

    /// What a receipt for its id amounts to. The id leaves out the signature, so this may be a forged copy of the
    /// payment that is final.
    pub fn outcome_of(&self, network: &Network, batch: &Arc<VerifiedBatch>, entry: usize) -> Outcome {
        let is_the_copy = |placed: &BatchPlace| placed.place.signature == self.payment.signature;
        if !batch.entries[entry].places.iter().all(is_the_copy)
            && let Err(reason) = self.payment.verify(network)
        {
            return Outcome::Invalid(reason);
        }
        Outcome::Confirmed(Confirmed { payment: self.payment.clone(), batch: batch.clone(), entry })
    }

    /// Counts a failure and says how long to pause. The first is usually one gateway's trouble, so it costs
    /// no pause. The id is the jitter, which keeps the decision repeatable.
    pub fn fail(&mut self, id: &PaymentId, route: usize) -> Duration {
        self.failed_on = Some(route);
        self.failures = self.failures.saturating_add(1);
        let Some(doublings) = self.failures.checked_sub(2) else { return Duration::ZERO };
        let ceiling = LONGEST_PAUSE.min(SHORTEST_PAUSE * (1 << doublings.min(8)));
        ceiling * (256 + u32::from(id.0[usize::from(doublings) % id.0.len()])) / 512
    }
}

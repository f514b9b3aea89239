//! The payments that wait for a route, and whose turn is next.
//!
//! A payment that may have reached the validators goes first, oldest first: they will forget its votes, and then only
//! an archive has its receipt. There are never more of those than gateways had in flight.
//!
//! The rest were shed or never sent, and lose nothing but time. They go newest first, so that payers who are still
//! at the till do not queue behind an outage's backlog.
//!
//! A retry shuns the route that it failed on, so the next in line may find room where the first found none. Those
//! that shun the same route queue together, and any number of them are passed over at once.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_protocol::PaymentId;

use super::flight::Flight;

/// All that decides which routes a retry may take: the one that it failed on, and whether it may have votes.
pub(super) type Class = (Option<usize>, bool);

/// The lowest goes first.
type Turn = (bool, u64, PaymentId);

/// An entry counts only while its flight is still waiting for a route. No queue is empty.
#[derive(Debug, Default)]
pub(super) struct Retries(BTreeMap<Class, BTreeSet<Turn>>);

impl Retries {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn push(&mut self, id: PaymentId, flight: &Flight) -> Class {
        let (class, submitted) = ((flight.failed_on, flight.may_have_votes), flight.submitted.0);
        let turn =
            if flight.may_have_votes { (false, submitted, id) } else { (true, u64::MAX - submitted, id) };
        self.0.entry(class).or_default().insert(turn);
        class
    }

    /// The next whose class is not `passed_over`.
    pub fn pop(&mut self, passed_over: &BTreeSet<Class>) -> Option<PaymentId> {
        let queues = self.0.iter_mut().filter(|(class, _)| !passed_over.contains(class));
        let (&class, queue) = queues.min_by_key(|(_, queue)| queue.first().copied())?;
        let (.., id) = queue.pop_first()?;
        if queue.is_empty() {
            self.0.remove(&class);
        }
        Some(id)
    }
}

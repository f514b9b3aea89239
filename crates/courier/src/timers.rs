//! When each payment is next due. After an outage there may be millions, so they are kept by the millisecond.

use std::collections::BTreeMap;

use tallyline_protocol::{PaymentId, Timestamp};

#[derive(Debug, Default)]
pub(crate) struct Timers(BTreeMap<Timestamp, Vec<PaymentId>>);

impl Timers {
    /// Returns the time at which it will really be due.
    pub fn insert(&mut self, due: Timestamp, id: PaymentId) -> Timestamp {
        let due = Timestamp(due.0.next_multiple_of(1000));
        self.0.entry(due).or_default().push(id);
        due
    }

    pub fn next(&self) -> Option<Timestamp> {
        self.0.first_key_value().map(|(&due, _)| due)
    }

    pub fn pop(&mut self, now: Timestamp) -> Option<(Timestamp, PaymentId)> {
        let mut first = self.0.first_entry().filter(|first| *first.key() <= now)?;
        let popped = (*first.key(), first.get_mut().pop()?);
        if first.get().is_empty() {
            first.remove();
        }
        Some(popped)
    }
}

/// The timers of one part of the backlog.
#[derive(Debug, Default)]
pub(crate) struct BacklogTimers {
    waiting: Timers,
    /// A rest may end early, while `wakes` is true.
    resting: Timers,
}

impl BacklogTimers {
    pub fn insert(&mut self, due: Timestamp, id: PaymentId, rests: bool) -> Timestamp {
        if rests { &mut self.resting } else { &mut self.waiting }.insert(due, id)
    }

    pub fn next(&self, wakes: bool) -> Option<Timestamp> {
        let resting = self.resting.next().map(|due| if wakes { Timestamp::ZERO } else { due });
        self.waiting.next().into_iter().chain(resting).min()
    }

    pub fn pop(&mut self, now: Timestamp, wakes: bool) -> Option<(Timestamp, PaymentId)> {
        self.waiting.pop(now).or_else(|| self.resting.pop(if wakes { Timestamp(u64::MAX) } else { now }))
    }
}

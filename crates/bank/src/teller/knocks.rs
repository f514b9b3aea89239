//! How a process takes over from one that is never idle.
//!
//! Its first payment must follow the treasury's last, and by the time that it hears of that, a busy process has signed another.
//! So it *knocks*, with a revoking cancel on the treasury's line, and the other pauses. A knock revokes nothing, and is no run's
//! rival. It only makes a pause, so no answer depends on it.

use std::time::Duration;

use tallyline_payer::Now;
use tallyline_protocol::REVOKING_FROM;

use super::{Phase, Teller};
use crate::books::{Entry, Rows, Standing};

/// A starting process knocks with its run of this number, and again each time that the count doubles. So one that can never start
/// costs the other few pauses.
const FIRST_KNOCK: u32 = 4;
/// Longer than the knocker waits between two runs, and well within a request's [`PATIENCE`](super::PATIENCE).
const MAKING_WAY: Duration = Duration::from_secs(3);
/// An older knock is history.
const FRESH_FOR: Duration = Duration::from_secs(10);

impl<R: Rows> Teller<R> {
    /// The treasury has just signed a run.
    pub(super) fn knock_if_shut_out(&mut self, now: Now) {
        let tries = self.treasury.spender.tries();
        if self.phase() == Phase::Starting && tries >= FIRST_KNOCK && tries.is_power_of_two() {
            let point = self.outbox.fresh_point(None);
            let knock = self.outbox.revoke(now, self.books.treasury(), &Standing::default(), point);
            self.treasury.knock.replace(knock).and_then(|last| self.outbox.withdraw(last));
        }
    }

    /// Pauses the treasury if a payment that is new to the books is another process's knock.
    pub(super) fn make_way_for(&mut self, now: Now, entry: &Entry) {
        if entry.payer == self.books.treasury()
            && entry.range.start >= REVOKING_FROM
            && self.phase() == Phase::Started
            && self.treasury.knock != Some(entry.id)
            && self.calendar().date(now).since(entry.timestamp) < FRESH_FOR
        {
            self.treasury.spender.pause_until(now.steady + MAKING_WAY);
        }
    }
}

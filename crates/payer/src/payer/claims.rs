//! The one way to the first free point, which another device may keep taking. See [`crate::turns`].

use std::time::Duration;

use tallyline_protocol::{Offset, Range, Terms};

use super::Payer;
use crate::turns::Knock;
use crate::{Entry, Now};

impl Payer {
    /// Whether to claim the points from `known` to `end` now. If too many claims have lost, it knocks instead.
    pub(super) fn take_turn(&mut self, now: Now, end: Offset) -> bool {
        let room = self.line.limit().0.saturating_sub(end.0);
        let knock = self.turns.handle_claim(now.steady, self.line.known(), self.line.spent(), room);
        knock.map(|knock| self.knock(now, knock)).is_none()
    }

    /// Some task waits for its turn.
    pub(super) fn await_turn(&mut self, now: Now) {
        self.turns.handle_want(now.steady);
        if let Some(knock) = self.turns.poll_nearer(self.line.known()) {
            self.knock(now, knock);
        }
    }

    /// A gateway or an archive has shown this payment of the account's.
    pub(super) fn handle_seen(&mut self, now: Now, terms: &Terms) {
        let idle = self.clock.date(now).since(terms.issued_at.max(self.line.paid_at));
        self.turns.handle_seen(now.steady, terms, idle);
    }

    /// The next claim waits until every point below the knock is settled.
    fn knock(&mut self, now: Now, Knock { point, reference }: Knock) {
        let range = Some(Range { start: point, end: Offset(point.0 + 1) });
        let free = range.filter(|it| !self.line.settled.overlaps(it));
        let Some(plain) = free.and_then(|it| self.sign_cancel(now, it)) else { return };
        let knock = Terms { reference, ..plain.terms }.sign(&self.network, &self.signer.key);
        self.record(Entry::Signed(Box::new(knock)), None);
        self.pursue(now, knock.id(&self.network), Duration::ZERO);
        self.handle_doubt();
    }
}

//! Finding a gateway that works, when the one in use takes payments and gives no receipts.
//!
//! That gateway may be lying, and so may the next few in the list. Or the validators have stalled, and a copy of every payment to
//! every gateway would multiply the load. So only one payment, the scout, goes to all the others. If one of those confirms it at
//! once, the validators are well, and the rest follow. Their own times for copies stay as they were, so a false scout delays nothing.

use std::time::Duration;

use tallyline_protocol::{PaymentId, Timestamp};

/// Longer than a crowded gateway takes, and it leaves time for the scout and then for the rest.
const PATIENCE: Duration = Duration::from_millis(400);
/// A route is looked past only if it has taken this many payments since its last receipt, and at least one for each route. So a scout never costs
/// more copies than the retry rule is about to send.
const FEWEST_KEPT: usize = 16;
/// A scout that takes longer shows a slow network, and not a better route.
const PROMPT: Duration = Duration::from_millis(300);

/// The first attempts that a route has taken since its last receipt.
#[derive(Clone, Copy, Debug)]
struct Kept {
    since: Timestamp,
    payments: usize,
}

#[derive(Clone, Copy, Debug)]
struct Scout {
    id: PaymentId,
    left_at: Timestamp,
    /// The route that it looks past.
    from: usize,
}

#[derive(Debug)]
pub(super) struct Scouting {
    /// By route.
    kept: Vec<Option<Kept>>,
    scout: Option<Scout>,
}

impl Scouting {
    pub fn new(routes: usize) -> Self {
        Self { kept: vec![None; routes], scout: None }
    }

    /// A first attempt leaves. Returns whether it is to be the scout.
    pub fn handle_sent(&mut self, now: Timestamp, route: usize, id: PaymentId) -> bool {
        let fewest = FEWEST_KEPT.max(self.kept.len());
        let kept = self.kept[route].get_or_insert(Kept { since: now, payments: 0 });
        kept.payments += 1;
        let is_scout = kept.payments > fewest
            && now >= kept.since + PATIENCE
            && self.scout.is_none_or(|last| now > last.left_at + PROMPT);
        if is_scout {
            kept.payments = 0;
            self.scout = Some(Scout { id, left_at: now, from: route });
        }
        is_scout
    }

    /// A payment has its receipt by `route`. Returns the route that this shows to be at fault, if any.
    pub fn handle_proof(&mut self, now: Timestamp, route: usize, id: PaymentId) -> Option<usize> {
        *self.kept.get_mut(route)? = None;
        let Scout { left_at, from, .. } = self.scout.take_if(|scout| scout.id == id)?;
        let has_none_still = self.kept[from].is_some_and(|kept| kept.since < left_at);
        (has_none_still && now <= left_at + PROMPT).then_some(from)
    }
}

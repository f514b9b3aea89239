//! How long new payments waited once an outage was over. Payments from the outage itself are backlog, and are left out.

use serde::Serialize;
use tallyline_protocol::Timestamp;

use super::{Latencies, Paid, Quantiles, Sold};
use crate::clock::second_of;

/// The payments that were due in the second in which the quorum returned, or later.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Recovery {
    /// That second, from the start.
    pub at_s: u64,
    pub due: u64,
    pub payer: Quantiles,
    /// If any till never heard of a payment, from whatever time, that counts as infinitely slow here.
    pub till: Option<Quantiles>,
}

impl Recovery {
    pub(super) fn of(fleets: &[&Paid], shards: &[&Sold], start: Timestamp, returned: Timestamp) -> Self {
        let since = second_of(returned)..;
        let seconds = || fleets.iter().flat_map(|fleet| fleet.seconds.range(since.clone())).map(|(_, it)| it);
        let due = seconds().map(|second| second.due).sum();
        let heard = shards.iter().flat_map(|sold| sold.heard.waits.range(since.clone()));
        let heard = Latencies::sum(heard.map(|(_, waits)| waits));
        let unheard =
            |sold: &&Sold| sold.due.saturating_sub(Latencies::sum(sold.heard.waits.values()).count());
        let unheard: u64 = shards.iter().map(unheard).sum();
        Self {
            at_s: since.start.saturating_sub(second_of(start)),
            due,
            payer: Quantiles::of_all(seconds().map(|second| &second.waits), due),
            till: (!shards.is_empty()).then(|| Quantiles::of(&heard, heard.count() + unheard)),
        }
    }
}

//! Which of the other nodes are late with a parcel. Nothing here does I/O or reads a clock.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tallyline_protocol::PaymentId;
use tallyline_service::api::delivery::RecentIds;

/// At least so many of a node's parcels are remembered, which is several seconds of the peak.
const REMEMBERED: usize = 7000;
/// A parcel is hedged for at most one in so many of the others. When all are late, each must not double the others' work.
const ONE_IN: usize = 3;
/// A node that is short of time hedges only for one that has been silent for so many times its own lag.
const SILENT_LAGS: u32 = 4;

/// The other nodes, by their places in the network file.
pub(super) struct Peers(BTreeMap<usize, Peer>);

struct Peer {
    /// A parcel is known by its first payment.
    parcels: RecentIds<REMEMBERED>,
    reported_at: Instant,
}

impl Peers {
    pub fn new(places: impl Iterator<Item = usize>, now: Instant) -> Self {
        Self(places.map(|place| (place, Peer { parcels: RecentIds::default(), reported_at: now })).collect())
    }

    pub fn handle_report(&mut self, place: usize, parcels: Vec<PaymentId>, now: Instant) {
        let peer = self.0.get_mut(&place).expect("only the other nodes are followed");
        for parcel in parcels {
            peer.parcels.insert(parcel);
            peer.reported_at = now;
        }
    }

    /// The nodes to hedge this parcel for, given this node's own `lag`. Those that have been silent for longest come first.
    pub fn late_with(&self, parcel: &PaymentId, lag: Duration, now: Instant) -> Vec<usize> {
        let is_late =
            |peer: &Peer| !peer.parcels.contains(parcel) && now - peer.reported_at >= SILENT_LAGS * lag;
        let mut late = Vec::from_iter(self.0.keys().copied().filter(|place| is_late(&self.0[place])));
        late.sort_by_key(|place| self.0[place].reported_at);
        late.truncate(self.0.len().div_ceil(ONE_IN));
        late
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hedges_go_to_the_longest_silent_and_to_fewer_when_time_is_short() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let (mut peers, [old, new]) = (Peers::new(1..8, start), [1, 2].map(|it| PaymentId([it; 32])));
        for place in [1, 2, 3, 4, 6, 7] {
            peers.handle_report(place, vec![old], start + ms(1000 - place as u64));
        }
        peers.handle_report(5, Vec::new(), start + ms(1000));
        let late = |parcel, lag| peers.late_with(parcel, ms(lag), start + ms(1000));
        assert_eq!([late(&old, 0), late(&new, 0), late(&new, 50)], [vec![5], vec![5, 7, 6], vec![5]]);
    }
}

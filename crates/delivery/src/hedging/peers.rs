//! Which of the other nodes are late with a parcel. Nothing here does I/O or reads a clock.

use std::collections::BTreeMap;

use tallyline_protocol::PaymentId;
use tallyline_service::api::delivery::RecentIds;

/// At least so many of a node's parcels are remembered, which is several seconds of the peak.
const REMEMBERED: usize = 7000;
/// A parcel is hedged for at most one in so many of the others. When all are late, each must not double the others' work.
const ONE_IN: usize = 3;
/// The weight of each parcel in a node's record.
const WEIGHT: f64 = 1.0 / 32.0;

/// The other nodes, by their places in the network file.
pub(super) struct Peers(BTreeMap<usize, Peer>);

#[derive(Default)]
struct Peer {
    /// A parcel is known by its first payment.
    parcels: RecentIds<REMEMBERED>,
    /// The share of the last few dozen parcels with which it was late.
    late_share: f64,
}

impl Peers {
    pub fn new(places: impl Iterator<Item = usize>) -> Self {
        Self(places.map(|place| (place, Peer::default())).collect())
    }

    pub fn handle_report(&mut self, place: usize, parcels: Vec<PaymentId>) {
        let peer = self.0.get_mut(&place).expect("only the other nodes are followed");
        parcels.into_iter().for_each(|parcel| _ = peer.parcels.insert(parcel));
    }

    /// The others have had their time for this parcel. Returns those to hedge it for, of which the most often late come first.
    pub fn handle_due(&mut self, parcel: &PaymentId) -> Vec<usize> {
        let mut late = Vec::new();
        for (&place, peer) in &mut self.0 {
            let is_late = !peer.parcels.contains(parcel);
            peer.late_share += WEIGHT * (f64::from(is_late) - peer.late_share);
            late.extend(is_late.then_some(place));
        }
        late.sort_by(|one, other| self.0[other].late_share.total_cmp(&self.0[one].late_share));
        late.truncate(self.0.len().div_ceil(ONE_IN));
        late
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_is_far_behind_is_hedged_for_though_all_are_late_and_it_reported_last() {
        let (mut peers, parcel) = (Peers::new(1..8), |number| PaymentId([number; 32]));
        for number in 10..20 {
            (1..7).for_each(|place| peers.handle_report(place, vec![parcel(number)]));
            peers.handle_report(7, vec![parcel(number - 10)]);
            assert_eq!(peers.handle_due(&parcel(number)), [7]);
        }
        assert_eq!(peers.handle_due(&parcel(20)), [7, 1, 2]);
    }
}

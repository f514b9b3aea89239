//! When a receipt's votes were cast, by the validators' clocks.

use std::time::Duration;

use tallyline_protocol::{Network, Timestamp};

use crate::Paid;

/// How much later than the others a vote may be, and still be believed.
const STRAGGLING: Duration = Duration::from_secs(2);

/// The times of one receipt. Another receipt for the same payment may have others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct VoteTimes {
    /// When it had all its votes. An archive that has caught up beyond that lists the payment.
    pub held_at: Timestamp,
}

impl VoteTimes {
    pub(super) fn of(network: &Network, paid: &Paid) -> Self {
        let votes = paid.receipt.0.parts.iter().flat_map(|part| &part.votes);
        let mut times = Vec::from_iter(votes.map(|vote| vote.timestamp));
        times.sort_unstable_by(|a, b| b.cmp(a));
        Self::at(times[0].min(times[network.quorum().byzantine()] + STRAGGLING))
    }

    /// Of a receipt whose votes all have this time.
    pub fn at(time: Timestamp) -> Self {
        Self { held_at: time }
    }
}

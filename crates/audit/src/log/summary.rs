//! What the votes for one payment come to: how many they are, and what they say about time.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Quorum, Sway, Timestamp};

/// What a payment's votes come to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct VoteSummary {
    pub votes: u16,
    pub timestamp: Option<Timestamp>,
    pub sway: Sway,
}

impl VoteSummary {
    pub fn of(quorum: Quorum, votes: &[Option<Timestamp>], heads: &[Timestamp]) -> Self {
        let count = votes.iter().flatten().count() as u16;
        Self { votes: count, timestamp: quorum.confirmed(votes), sway: quorum.sway(votes, heads) }
    }
}

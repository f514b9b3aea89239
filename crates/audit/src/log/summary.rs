//! What the votes for one payment come to: how many they are, and what they say about time.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Quorum, Sway, Timestamp, ValidatorSet};

/// What a payment's votes come to.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct VoteSummary {
    pub votes: u16,
    pub timestamp: Option<Timestamp>,
    pub sway: Sway,
}

impl VoteSummary {
    /// The range rests on all the `first_yeses`, and the timestamp on those of the `deciding` round's voters.
    pub fn of(
        quorum: Quorum,
        mut first_yeses: Vec<Option<Timestamp>>,
        deciding: ValidatorSet,
        heads: &[Timestamp],
    ) -> Self {
        let (votes, sway) = (first_yeses.iter().flatten().count() as u16, quorum.sway(&first_yeses, heads));
        (ValidatorSet::all(quorum) - deciding).iter().for_each(|other| first_yeses[other.as_usize()] = None);
        Self { votes, timestamp: quorum.confirmed(&first_yeses), sway }
    }
}

//! Whether a reader that has not confirmed a double spend may be shown its receipt.
//!
//! Showing it covers for whatever the reader did wrong, so the reader must first be seen to have done all that it
//! could. At the peak it forgets a payment within seconds, and is then judged by what it held while it remembered.

use std::collections::BTreeSet;
use std::sync::Arc;

use tallyline_protocol::{Choice, Receipt, Tally, Timestamp, Vote};

/// What a reader held of one payment at one moment.
pub struct Holding {
    /// The votes that the reader had.
    pub voted: Tally,
    /// For each validator, the time before which a vote should have reached the reader.
    pub due_before: Arc<[Timestamp]>,
}

impl Holding {
    /// Whether it lacked some of the receipt's votes, and none that an honest validator's log had brought it.
    pub fn lacks_only_hidden_votes(&self, receipt: &Receipt, liars: &BTreeSet<u16>) -> bool {
        let mut lacking = receipt
            .0
            .votes()
            .filter(|vote| !self.voted.voters(vote.round(), Choice::Yes).contains(vote.validator))
            .peekable();
        let is_hidden = |vote: &Vote| {
            liars.contains(&vote.validator.0) || vote.timestamp >= self.due_before[vote.validator.as_usize()]
        };
        lacking.peek().is_some() && lacking.all(is_hidden)
    }
}

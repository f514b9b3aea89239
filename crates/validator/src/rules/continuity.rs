//! Whether a running validator can still trust what it remembers.
//!
//! One that has stood still may have been put back from a snapshot of its memory. A witness that has run without a break would refuse
//! its next entry. Any other may have gone back too, and then only the archives can tell.

use tallyline_chain::WitnessStatus;
use tallyline_protocol::Sequence;

/// What has happened since the validator's memory was last known to be the newest.
#[derive(Debug, Default)]
pub struct Continuity {
    /// The first entry that may have been made after an interruption. Acknowledgements of earlier ones may be as old as the snapshot.
    unproven: Option<Sequence>,
    needs_archives: bool,
}

impl Continuity {
    /// The process has stood still, at some time after it made the entry before `next`.
    pub fn handle_interruption(&mut self, next: Sequence) {
        self.unproven = Some(next);
    }

    /// The witness holds all entries before `next`.
    pub fn handle_witnessed(&mut self, next: Sequence, witness: WitnessStatus) {
        self.needs_archives |= self.unproven.is_some() && !witness.is_current;
        self.unproven.take_if(|&mut first| first < next);
    }

    /// Whether nothing may be signed until every archive has answered.
    pub fn needs_archives(&self) -> bool {
        self.needs_archives
    }
}

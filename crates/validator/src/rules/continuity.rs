//! Whether a running validator can still trust what it remembers.
//!
//! One that has stood still may have been put back from a snapshot of its memory. A witness that has run without a break would refuse
//! its next entry. Any other may have gone back too, and then only the archives can tell.

use tallyline_chain::WitnessStatus;
use tallyline_protocol::{Sequence, Timestamp};

use super::is_vouched_for;

/// What has happened since the validator's memory was last known to be the newest.
#[derive(Debug, Default)]
pub struct Continuity {
    /// The first entries that may have been made after the earliest interruption, and after the latest. Acknowledgements of earlier ones
    /// may be as old as the snapshot, so neither they nor their clocks prove anything.
    unproven: Option<(Sequence, Sequence)>,
    needs_archives: bool,
}

impl Continuity {
    /// The process has stood still, at some time after it made the entry before `next`.
    pub fn handle_interruption(&mut self, next: Sequence) {
        self.unproven.get_or_insert((next, next)).1 = next;
    }

    /// The witness holds all entries before `next`.
    pub fn handle_witnessed(&mut self, next: Sequence, witness: WitnessStatus, now: Timestamp) {
        let Some((earliest, latest)) = self.unproven else { return };
        let is_trusted = if earliest < next { is_vouched_for(witness, now) } else { witness.is_current };
        self.needs_archives |= !is_trusted;
        self.unproven.take_if(|_| latest < next);
    }

    /// Whether nothing may be signed until every archive has answered.
    pub fn needs_archives(&self) -> bool {
        self.needs_archives
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_witness_whose_clock_lags_after_an_interruption_vouches_for_nothing() {
        let needs_archives = |acknowledgements: &[(u64, u64)]| {
            let mut continuity = Continuity::default();
            continuity.handle_interruption(Sequence(7));
            for &(next, lag) in acknowledgements {
                let status = WitnessStatus { clock: Timestamp::ZERO, short_of_room: false, is_current: true };
                continuity.handle_witnessed(Sequence(next), status, status.clock + Duration::from_secs(lag));
            }
            continuity.needs_archives()
        };
        assert!(needs_archives(&[(8, 60)]));
        assert!(needs_archives(&[(7, 0), (8, 60)]));
        // The first has only waited in the socket of a paused validator.
        assert!(!needs_archives(&[(7, 60), (8, 0), (9, 60)]));
    }
}

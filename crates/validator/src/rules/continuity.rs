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
    /// For each interruption, the first entry that may have been made after it, and when it was noticed. Acknowledgements of earlier
    /// entries may be as old as the snapshot, so neither they nor their clocks prove anything.
    unproven: Vec<(Sequence, Timestamp)>,
    needs_archives: bool,
}

impl Continuity {
    /// The process has stood still, at some time after it made the entry before `next`.
    pub fn handle_interruption(&mut self, next: Sequence, now: Timestamp) {
        self.unproven.push((next, now));
    }

    /// The witness holds all entries before `next`. Its word may have waited in the socket since, so its clock is not compared with the present.
    pub fn handle_witnessed(&mut self, next: Sequence, witness: WitnessStatus) {
        self.needs_archives |= !self.unproven.is_empty() && !witness.is_current;
        for (_, noticed_at) in self.unproven.extract_if(.., |(first, _)| *first < next) {
            self.needs_archives |= !is_vouched_for(witness, noticed_at);
        }
    }

    /// Whether the memory is known to be the newest. Until it is, the archives that are excused must stay as they were, since
    /// links that a snapshot has broken say nothing about them.
    pub fn is_proved(&self) -> bool {
        self.unproven.is_empty() && !self.needs_archives
    }

    /// Whether nothing may be signed until the archives have answered.
    pub fn needs_archives(&self) -> bool {
        self.needs_archives
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    /// Each pair is an entry's number, and a time in seconds.
    fn needs_archives(interruptions: &[(u64, u64)], acknowledgements: &[(u64, u64)]) -> bool {
        let (mut continuity, at) = (Continuity::default(), |it| Timestamp::ZERO + Duration::from_secs(it));
        for &(next, time) in interruptions {
            continuity.handle_interruption(Sequence(next), at(time));
        }
        for &(next, time) in acknowledgements {
            let status = WitnessStatus { clock: at(time), short_of_room: false, is_current: true };
            continuity.handle_witnessed(Sequence(next), status);
        }
        continuity.needs_archives()
    }

    #[test]
    fn a_witness_whose_clock_lags_after_an_interruption_vouches_for_nothing() {
        assert!(needs_archives(&[(7, 60)], &[(8, 0)]));
        assert!(needs_archives(&[(7, 60)], &[(7, 60), (8, 0)]));
        // The first has only waited in the socket of a paused validator.
        assert!(!needs_archives(&[(7, 60)], &[(7, 0), (8, 60), (9, 0)]));
    }

    #[test]
    fn an_acknowledgement_that_waits_through_a_second_pause_is_no_lagging_clock() {
        assert!(!needs_archives(&[(7, 3), (8, 9)], &[(8, 3), (9, 9)]));
        assert!(needs_archives(&[(7, 3), (8, 9)], &[(8, 3), (9, 3)]));
    }
}

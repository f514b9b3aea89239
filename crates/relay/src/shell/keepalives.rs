//! Finding the validators that have fallen silent. A paused one keeps its link open, so a gateway asks each that has been quiet.
//!
//! An edge's links are always quiet, and there are gateways times validators of them. So an edge asks only a few in each
//! [`PROBE`](crate::PROBE), in turn, and everyone once it has reason to doubt its quorum.

use tallyline_protocol::{Quorum, ValidatorIndex};

/// A validator is asked for a sign of life once it has been quiet for this many intervals.
const ASKED_IN_INTERVAL: u8 = 2;
/// A validator that has said nothing for more intervals than this is silent.
const SILENT_AFTER_INTERVALS: u8 = 4;
const ASKED_BY_AN_EDGE: usize = 10;

pub(super) struct Keepalives {
    quorum: Quorum,
    /// By validator: how many intervals have begun since it was last heard, not counting those in which it awaited its turn.
    quiet_for: Vec<u8>,
    turn: usize,
    turns: usize,
}

impl Keepalives {
    pub fn new(quorum: Quorum, is_edge: bool) -> Self {
        let turns = if is_edge { quorum.validators().div_ceil(ASKED_BY_AN_EDGE) } else { 1 };
        Self { quorum, quiet_for: vec![0; quorum.validators()], turn: 0, turns }
    }

    /// Returns whether it had been silent.
    pub fn handle_heard(&mut self, validator: ValidatorIndex) -> bool {
        std::mem::take(&mut self.quiet_for[validator.as_usize()]) > SILENT_AFTER_INTERVALS
    }

    /// Begins an interval, and returns those who are to be asked in it.
    pub fn handle_interval(&mut self) -> Vec<ValidatorIndex> {
        let unanswered = self.quiet_for.iter().filter(|&&it| it >= ASKED_IN_INTERVAL).count();
        let spare = self.quorum.validators() - self.quorum.size();
        let has_doubts = self.quiet_for.contains(&ASKED_IN_INTERVAL) || 2 * unanswered > spare;
        self.turn = (self.turn + 1) % self.turns;
        let mut asked = Vec::new();
        for (index, quiet_for) in self.quiet_for.iter_mut().enumerate() {
            if *quiet_for != ASKED_IN_INTERVAL - 1 || has_doubts || index % self.turns == self.turn {
                *quiet_for = quiet_for.saturating_add(1);
                asked.extend((*quiet_for == ASKED_IN_INTERVAL).then_some(ValidatorIndex(index as u16)));
            }
        }
        asked
    }

    pub fn is_silent(&self, validator: ValidatorIndex) -> bool {
        self.quiet_for[validator.as_usize()] > SILENT_AFTER_INTERVALS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many questions so many intervals bring, and how many validators are silent afterwards.
    fn run(keepalives: &mut Keepalives, intervals: usize, paused: u16) -> (usize, usize) {
        let mut questions = 0;
        for _ in 0..intervals {
            let asked = keepalives.handle_interval();
            questions += asked.len();
            asked.into_iter().filter(|it| it.0 >= paused).for_each(|it| _ = keepalives.handle_heard(it));
        }
        (questions, (0..150).filter(|&it| keepalives.is_silent(ValidatorIndex(it))).count())
    }

    #[test]
    fn an_edge_asks_few_validators_and_yet_soon_finds_that_its_quorum_is_gone() {
        let mut keepalives = Keepalives::new(Quorum::most_tolerant(150).unwrap(), true);
        assert_eq!(run(&mut keepalives, 31, 0), (300, 0));
        assert_eq!(run(&mut keepalives, 30, 1).1, 1);
        assert_eq!(run(&mut keepalives, 30, 1), (298, 1));
        assert_eq!(run(&mut keepalives, 6, 31).1, 31);
    }

    #[test]
    fn a_bundler_asks_every_quiet_validator() {
        let mut keepalives = Keepalives::new(Quorum::most_tolerant(150).unwrap(), false);
        assert_eq!(run(&mut keepalives, 4, 0), (300, 0));
        assert_eq!(run(&mut keepalives, 5, 1).1, 1);
    }
}

//! How many validators say yes and no to each payment of a bundle in round 0. [`Standing::of`] says what that comes to.
//!
//! It counts the voters, and for each payment those of them who leave it out. The usual vote says the same of every payment,
//! and so costs the same whatever the bundle's size. A validator counts once for a payment however many of its votes cover it.

use tallyline_protocol::{Choice, Count, Fate, Kind, Quorum, Round, Standing, ValidatorIndex};

use super::positions::Positions;
use super::source::HeldVote;

#[derive(Debug)]
pub(super) struct Tally {
    quorum: Quorum,
    all: Positions,
    /// By [`Choice`].
    sides: [Side; 2],
}

/// The votes for one choice. Its lists are empty until there is one.
#[derive(Debug, Default)]
struct Side {
    /// What each validator's votes cover, if it has any.
    covered: Vec<Option<Positions>>,
    voters: usize,
    /// For each payment, how many voters leave it out.
    absent: Vec<u16>,
}

/// The payments that have a proof.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Ended {
    pub confirmed: Positions,
    pub dead: Positions,
}

/// The fate of a payment with so many votes of round 0. A cancel ends as a transfer does.
pub(super) fn fate(quorum: Quorum, yes: usize, no: usize) -> Fate {
    Standing::of(quorum, Kind::Transfer, [Count { round: Round::FIRST, yes, no }]).fate
}

impl Ended {
    pub fn all(&self) -> Positions {
        self.confirmed | self.dead
    }
}

impl Tally {
    pub fn new(quorum: Quorum, payments: usize) -> Self {
        Self { quorum, all: Positions::all(payments), sides: Default::default() }
    }

    pub fn add(&mut self, held: &HeldVote) {
        for choice in [Choice::Yes, Choice::No] {
            let (side, covers) = (&mut self.sides[choice as usize], held.says(choice));
            if covers.is_empty() {
                continue;
            }
            if side.covered.is_empty() {
                (side.covered, side.absent) = (vec![None; self.quorum.validators()], vec![0; self.all.len()]);
            }
            match &mut side.covered[held.vote.validator.as_usize()] {
                Some(covered) => {
                    (covers - *covered).iter().for_each(|position| side.absent[position] -= 1);
                    *covered = *covered | covers;
                }
                first => {
                    (self.all - covers).iter().for_each(|position| side.absent[position] += 1);
                    side.voters += 1;
                    *first = Some(covers);
                }
            }
        }
    }

    pub fn remove(&mut self, validator: ValidatorIndex) {
        for side in &mut self.sides {
            if let Some(covered) = side.covered.get_mut(validator.as_usize()).and_then(Option::take) {
                (self.all - covered).iter().for_each(|position| side.absent[position] -= 1);
                side.voters -= 1;
            }
        }
    }

    /// How many validators say so of one payment.
    pub fn count(&self, choice: Choice, position: usize) -> usize {
        let side = &self.sides[choice as usize];
        side.absent.get(position).map_or(0, |&absent| side.voters - usize::from(absent))
    }

    /// The payments to which a validator says no.
    pub fn noes_of(&self, validator: ValidatorIndex) -> Positions {
        self.sides[Choice::No as usize]
            .covered
            .get(validator.as_usize())
            .copied()
            .flatten()
            .unwrap_or_default()
    }

    /// Those of `among` that these votes end.
    pub fn ended(&self, among: Positions) -> Ended {
        let voters = |choice| self.sides[choice as usize].voters;
        let with_fate = |best: Fate| {
            let fate_at = |at| fate(self.quorum, self.count(Choice::Yes, at), self.count(Choice::No, at));
            if best.is_final() {
                among.iter().filter(|&at| fate_at(at) == best).collect()
            } else {
                Positions::default()
            }
        };
        Ended {
            confirmed: with_fate(fate(self.quorum, voters(Choice::Yes), 0)),
            dead: with_fate(fate(self.quorum, 0, voters(Choice::No))),
        }
    }
}

//! How many validators vote for each payment of a bundle.
//!
//! It counts the voters, and for each payment those of them who leave it out. The usual vote leaves out
//! nothing, and so costs the same whatever the bundle's size. A validator counts once for a payment however
//! many of its votes cover it.

use tallyline_protocol::ValidatorIndex;

use super::positions::Positions;

#[derive(Debug)]
pub(super) struct Tally {
    all: Positions,
    /// What each validator's votes cover, if it has any.
    covered: Vec<Option<Positions>>,
    voters: usize,
    /// For each payment, how many voters leave it out.
    absent: Vec<u16>,
}

impl Tally {
    pub fn new(validators: usize, payments: usize) -> Self {
        Self {
            all: Positions::all(payments),
            covered: vec![None; validators],
            voters: 0,
            absent: vec![0; payments],
        }
    }

    pub fn add(&mut self, validator: ValidatorIndex, covers: Positions) {
        match &mut self.covered[validator.as_usize()] {
            Some(covered) => {
                (covers - *covered).iter().for_each(|position| self.absent[position] -= 1);
                *covered = *covered | covers;
            }
            first => {
                (self.all - covers).iter().for_each(|position| self.absent[position] += 1);
                self.voters += 1;
                *first = Some(covers);
            }
        }
    }

    pub fn remove(&mut self, validator: ValidatorIndex) {
        if let Some(covered) = self.covered[validator.as_usize()].take() {
            (self.all - covered).iter().for_each(|position| self.absent[position] -= 1);
            self.voters -= 1;
        }
    }

    /// Those of `among` that have at least `votes`.
    pub fn reaching(&self, votes: usize, among: Positions) -> Positions {
        let Some(spare) = self.voters.checked_sub(votes) else { return Positions::default() };
        among.iter().filter(|&position| usize::from(self.absent[position]) <= spare).collect()
    }
}

//! One bundle's stamps, without those that a liar piles on it.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{BundleRoot, Choice, MAX_BUNDLE_PAYMENTS, Positions, Round, Timestamp};

use super::stamps::Cast;
use crate::error::Error;
use crate::scratch::Merge;
use crate::source::Wanted;

/// So many stamps of one validator on one bundle are kept unread.
const USUAL_STAMPS: usize = 8;
/// Rounds below this are always counted.
pub(crate) const USUAL_ROUNDS: Round = Round(16);
const MAX_ROUNDS: usize = 64;

/// Whether a vote in `round` is counted for a validator that has voted in so many others. A liar can name any round, but an
/// honest validator votes in one only after all the earlier ones have had support. A yes that is not counted still dates its
/// payment, and a payment that ends in so late a round is settled by its receipt.
pub(crate) fn has_room_for(round: Round, other_rounds: usize) -> bool {
    round < USUAL_ROUNDS || other_rounds < MAX_ROUNDS
}

/// A bundle and its stamps, by validator and then by place in the log. There is at least one.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Stamped {
    pub bundle: BundleRoot,
    pub casts: Vec<Cast>,
}

/// What one validator has said of the payments at some indexes.
struct Said {
    indexes: Range<u16>,
    /// By round and choice.
    votes: BTreeMap<Round, [Positions; 2]>,
    first_yeses: Vec<Option<Timestamp>>,
    /// Where it has voted yes twice in round 0, and where it has given two dates.
    doubled: Positions,
    redated: Positions,
}

impl Stamped {
    /// The next bundle of a shard.
    ///
    /// A liar can stamp one bundle without end. So a stamp is dropped if it has no vote that counts, and none that convicts.
    pub fn next(shard: &mut Merge<(BundleRoot, Cast)>) -> Result<Option<Self>, Error> {
        let Some((bundle, first)) = shard.next().transpose()? else { return Ok(None) };
        let (mut casts, mut own_from, mut said) = (vec![first], 0, None);
        while let Some((_, cast)) = shard.next_if(|(root, _)| *root == bundle)? {
            if casts[own_from].validator != cast.validator {
                (own_from, said) = (casts.len(), None);
            }
            let own = &casts[own_from..];
            let mut in_seal = own.iter().rev().take_while(|other| other.sequence == cast.sequence);
            let recall = || {
                let mut said = Said::of(0..MAX_BUNDLE_PAYMENTS as u16);
                own.iter().for_each(|cast| _ = said.add(cast));
                said
            };
            if !in_seal.any(|other| other.ballot == cast.ballot)
                && (own.len() < USUAL_STAMPS || said.get_or_insert_with(recall).add(&cast))
            {
                casts.push(cast);
            }
        }
        Ok(Some(Self { bundle, casts }))
    }

    /// The time of each validator's first yes for the payment at `index`.
    pub fn first_yeses(&self, validators: usize, index: u16) -> Vec<Option<Timestamp>> {
        let mut votes = vec![None; validators];
        for cast in self.casts.iter().filter(|cast| cast.covers(index)) {
            votes[cast.validator.as_usize()].get_or_insert(cast.first_yes(index));
        }
        votes
    }

    /// Whether a liar has cast its votes a few at a time, so that most stamps say nothing of any one payment.
    pub fn is_piecemeal(&self) -> bool {
        self.casts.len() > USUAL_STAMPS * self.casts.chunk_by(|a, b| a.validator == b.validator).count()
    }

    /// Only the stamps that count or convict by their votes on the payment at `index`.
    pub fn about(&self, index: u16) -> Self {
        let casts = self.casts.chunk_by(|a, b| a.validator == b.validator).flat_map(|own| {
            let (mut said, mut round) = (Said::of(index..index + 1), None);
            // Most stamps have no vote on this payment. Of those, only a round's first is kept, so that the round is counted.
            own.iter().filter(move |cast| {
                let is_same_round = round.replace(cast.ballot.round()) == Some(cast.ballot.round());
                (!is_same_round || cast.ballot.choice(index.into()).is_some()) && said.add(cast)
            })
        });
        Self { bundle: self.bundle, casts: casts.cloned().collect() }
    }

    /// Whether each validator has one stamp at most, and all are of round 0.
    pub fn is_one_first_round(&self) -> bool {
        self.casts.is_sorted_by(|a, b| a.validator < b.validator)
            && self.casts.iter().all(|cast| cast.ballot.round() == Round::FIRST)
    }

    /// Whether all its payments have the same votes, which are yeses of round 0.
    pub fn is_whole(&self) -> bool {
        self.casts.iter().all(|cast| cast.ballot.is_plain() && cast.ballot.exclusions().is_empty())
    }

    pub fn wanted(&self, cast: &Cast) -> Wanted {
        Wanted { validator: cast.validator, sequence: cast.sequence, bundle: self.bundle }
    }
}

impl Said {
    fn of(indexes: Range<u16>) -> Self {
        let (votes, doubled, redated) = Default::default();
        Self { first_yeses: vec![None; indexes.len()], indexes, votes, doubled, redated }
    }

    /// Says whether the stamp adds anything.
    fn add(&mut self, cast: &Cast) -> bool {
        let (round, mut is_news) = (cast.ballot.round(), false);
        if has_room_for(round, self.votes.len()) {
            self.votes.entry(round).or_default();
        }
        let mut votes = self.votes.get_mut(&round);
        for (index, first_yes) in self.indexes.clone().zip(&mut self.first_yeses) {
            let Some(choice) = cast.ballot.choice(index.into()) else { continue };
            let mut insert = |into: &mut Positions| {
                let is_new = !into.contains(index.into());
                into.insert(index.into());
                is_news |= is_new;
                is_new
            };
            let is_repeat = votes.as_mut().is_some_and(|votes| !insert(&mut votes[choice as usize]));
            if choice == Choice::Yes {
                if is_repeat && round == Round::FIRST {
                    insert(&mut self.doubled);
                }
                if *first_yes.get_or_insert(cast.first_yes(index)) != cast.first_yes(index)
                    && round != Round::FIRST
                {
                    insert(&mut self.redated);
                }
            }
        }
        is_news
    }
}

//! The noes on one bundle, and its votes of later rounds. Nearly every bundle has none.
//!
//! Honest validators answer a proposal alike, so the stamps of a round fall into a few groups, and counting a payment's votes
//! takes one look at each group.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use tallyline_protocol::{CastVote, Choice, Positions, Quorum, Round, Tally, ValidatorIndex, ValidatorSet};

use super::cast::{Cast, Yes};

/// Liars can name any round. This many of a validator's stamps are kept in rounds that may have only liars in them.
const MAX_UNVOUCHED_STAMPS: usize = 16;
/// And this many in each other round, in which several archives may each have proposed parts of the bundle.
const MAX_STAMPS_IN_A_ROUND: usize = 32;

#[derive(Debug, Default)]
pub(super) struct Rounds {
    rounds: BTreeMap<Round, InRound>,
    /// The indexes that have any vote here, and those that have a yes.
    voted: Positions,
    backed: Positions,
    /// The validators that have a yes here.
    backers: ValidatorSet,
}

#[derive(Debug, Default)]
struct InRound {
    /// By validator. A proof of death that is yet to be made shares it.
    casts: Arc<Vec<Cast>>,
    stampers: ValidatorSet,
    /// A stamp, and all the validators that made the same choices.
    groups: Vec<(Cast, ValidatorSet)>,
}

/// What became of a stamp.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Filing {
    Kept,
    /// It says nothing that its validator had not said.
    Repeat,
    /// Its votes are not counted.
    NoRoom,
}

impl Rounds {
    /// Files a stamp's noes, and its yeses if it is of a later round. The reader has the payments at `indexes`.
    pub(super) fn add(&mut self, quorum: Quorum, cast: &Cast, indexes: Range<usize>) -> Filing {
        let (validator, ballot, round) = (cast.validator, cast.ballot(), cast.ballot().round());
        let choice = |index| ballot.choice(index).filter(|&it| it == Choice::No || round != Round::FIRST);
        let held = self.rounds.get(&round).map_or(&[][..], |it| it.casts_of(validator));
        let says_the_same = |other: &Cast, index, choice| {
            other.ballot().choice(index) == Some(choice)
                && (choice == Choice::No || Yes(other, index).timestamp() == Yes(cast, index).timestamp())
        };
        let mut votes = indexes.clone().filter_map(|index| Some((index, choice(index)?)));
        if votes.all(|(index, choice)| held.iter().any(|other| says_the_same(other, index, choice))) {
            return Filing::Repeat;
        }
        if !cast.is_from_a_receipt() && !self.has_room(quorum, validator, round) {
            return Filing::NoRoom;
        }

        let InRound { casts, stampers, groups } = self.rounds.entry(round).or_default();
        let at = casts.partition_point(|other| other.validator <= validator);
        Arc::make_mut(casts).insert(at, cast.clone());
        stampers.insert(validator);
        let choices = (ballot.exclusions(), ballot.noes());
        if let Some(group) =
            groups.iter_mut().find(|(it, _)| (it.ballot().exclusions(), it.ballot().noes()) == choices)
        {
            group.1.insert(validator);
        } else {
            groups.push((cast.clone(), ValidatorSet::from_iter([validator])));
            self.voted.unite(&indexes.clone().filter(|&index| choice(index).is_some()).collect());
            self.backed.unite(&indexes.clone().filter(|&index| choice(index) == Some(Choice::Yes)).collect());
        }
        if indexes.into_iter().any(|index| choice(index) == Some(Choice::Yes)) {
            self.backers.insert(validator);
        }
        Filing::Kept
    }

    fn has_room(&self, quorum: Quorum, validator: ValidatorIndex, round: Round) -> bool {
        let is_vouched = |it: &&InRound| it.stampers.len() > quorum.byzantine();
        let count = |it: &InRound| it.casts_of(validator).len();
        match self.rounds.get(&round).filter(is_vouched) {
            Some(vouched) => count(vouched) < MAX_STAMPS_IN_A_ROUND,
            None => {
                self.rounds.values().filter(|it| !is_vouched(it)).map(count).sum::<usize>()
                    < MAX_UNVOUCHED_STAMPS
            }
        }
    }

    pub(super) fn has_a_vote(&self, index: usize) -> bool {
        self.voted.contains(index)
    }

    /// At least the number of validators with a yes here for the payment at `index`, and zero only if there is none.
    pub(super) fn backers_at_most(&self, index: usize) -> usize {
        if self.backed.contains(index) { self.backers.len() } else { 0 }
    }

    /// Adds the votes on the payment at `index`.
    pub(super) fn count(&self, index: usize, tally: &mut Tally) {
        for (&round, InRound { groups, .. }) in self.rounds.iter().filter(|_| self.has_a_vote(index)) {
            for (cast, voters) in groups {
                cast.ballot().choice(index).into_iter().for_each(|choice| tally.add(round, choice, *voters));
            }
        }
    }

    /// Every stamp of a round.
    pub(super) fn casts_in(&self, round: Round) -> Option<&Arc<Vec<Cast>>> {
        self.rounds.get(&round).map(|it| &it.casts)
    }

    /// A stamp in which `validator` votes so.
    pub(super) fn find(
        &self,
        index: usize,
        validator: ValidatorIndex,
        round: Round,
        choice: Choice,
    ) -> Option<&Cast> {
        self.rounds
            .get(&round)?
            .casts_of(validator)
            .iter()
            .find(|it| it.ballot().choice(index) == Some(choice))
    }

    /// Every yes of a later round for the payment at `index`.
    pub(super) fn yeses(&self, index: usize) -> impl Iterator<Item = Yes<'_>> {
        let later = self.rounds.range(Round::FIRST.next()..).filter(move |_| self.backed.contains(index));
        let casts = later.flat_map(|(_, it)| it.casts.iter());
        casts.filter(move |cast| cast.covers(index)).map(move |cast| Yes(cast, index))
    }
}

impl InRound {
    fn casts_of(&self, validator: ValidatorIndex) -> &[Cast] {
        let rest = &self.casts[self.casts.partition_point(|it| it.validator < validator)..];
        &rest[..rest.partition_point(|it| it.validator == validator)]
    }
}

//! One bundle and the stamps on it. Taking a stamp costs the same whatever the bundle's size, which is how 18 million
//! votes a second become 280,000 pieces of work.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyline_protocol::{Bundle, Choice, Place, Quorum, Round, Tally, ValidatorIndex, ValidatorSet};

use super::cast::{Cast, Yes};
use super::rounds::{Filing, Rounds};

/// Unless it says otherwise, a vote here is a yes of round 0.
#[derive(Debug)]
pub(super) struct Stamps {
    pub(super) bundle: Arc<Bundle>,
    /// A receipt may show a place in a bundle that the reader does not have. `bundle` then has only that payment.
    shown_place: Option<Place>,
    /// Each validator's first stamp of round 0.
    first: Box<[Option<Cast>]>,
    /// By position, the votes of validators that came back for a payment which they had left out.
    later: BTreeMap<(usize, ValidatorIndex), Cast>,
    /// How many have a stamp in `first`.
    first_stampers: usize,
    /// One bit for each of them.
    stamped: Vec<u64>,
    /// By position, a row like `stamped` of those that have no vote for it. Empty while no stamp leaves out any.
    left_out_by: Vec<u64>,
    /// How many bits each of those rows has.
    left_out: Vec<u16>,
    has_receipt_votes: bool,
    /// All other votes, and the validators that have stamped the bundle in a later round.
    rounds: Option<Box<(Rounds, ValidatorSet)>>,
}

impl Stamps {
    pub(super) fn new(bundle: Arc<Bundle>, shown_place: Option<Place>, validators: usize) -> Self {
        Self {
            bundle,
            shown_place,
            first: vec![None; validators].into(),
            later: BTreeMap::new(),
            first_stampers: 0,
            rounds: None,
            stamped: vec![0; validators.div_ceil(64)],
            left_out_by: Vec::new(),
            left_out: Vec::new(),
            has_receipt_votes: false,
        }
    }

    /// Counts a stamp's noes, and its yeses if it is of a later round.
    pub(super) fn add_to_rounds(&mut self, quorum: Quorum, cast: &Cast) -> Filing {
        let indexes = self.index(0)..self.index(0) + self.bundle.ids().len();
        let (rounds, stampers) = &mut **self.rounds.get_or_insert_default();
        stampers.insert(cast.validator);
        rounds.add(quorum, cast, indexes)
    }

    /// Counts a stamp's yeses of round 0. If one is the second for a payment, returns that payment's position and the other vote.
    pub(super) fn add(&mut self, cast: &Cast) -> Option<(usize, Cast)> {
        self.has_receipt_votes |= cast.is_from_a_receipt();
        if !cast.plain && cast.ballot().round() != Round::FIRST {
            return None;
        }
        let validator = cast.validator;
        let (words, word, bit) = (self.stamped.len(), validator.as_usize() / 64, 1 << (validator.0 % 64));
        let size = self.bundle.ids().len();
        let Some(first) = &self.first[validator.as_usize()] else {
            (self.stamped[word], self.first_stampers) = (self.stamped[word] | bit, self.first_stampers + 1);
            if !cast.whole {
                self.left_out.resize(size, 0);
                self.left_out_by.resize(size * words, 0);
                for position in cast.ballot().exclusions().iter().take_while(|&position| position < size) {
                    self.left_out[position] += 1;
                    self.left_out_by[position * words + word] |= bit;
                }
            }
            self.first[validator.as_usize()] = Some(cast.clone());
            return None;
        };
        if cast.repeats(first) {
            return None;
        }
        let mut covered = (0..size).filter(|&position| cast.covers(position));
        if first.whole && !cast.precedes(first) {
            return covered.next().map(|position| (position, first.clone()));
        }
        let mut second = None;
        for position in covered {
            let held = self.cast(position, validator);
            second = second.or_else(|| Some((position, held.filter(|held| !cast.repeats(held))?.clone())));
            match held {
                // A receipt can show a vote before the log does, so the first held need not be the first made.
                Some(held) if !cast.precedes(held) => continue,
                Some(_) => {}
                None => {
                    self.left_out[position] -= 1;
                    self.left_out_by[position * words + word] &= !bit;
                }
            }
            self.later.insert((position, validator), cast.clone());
        }
        second
    }

    /// `validator`'s first vote for the payment at `position`.
    pub(super) fn cast(&self, position: usize, validator: ValidatorIndex) -> Option<&Cast> {
        let first = self.first[validator.as_usize()].as_ref()?;
        self.later.get(&(position, validator)).or(first.covers(position).then_some(first))
    }

    /// Each validator's first vote for the payment at `position`.
    pub(super) fn casts(&self, position: usize) -> impl Iterator<Item = &Cast> {
        self.voters(position).iter().filter_map(move |voter| self.cast(position, voter))
    }

    pub(super) fn first_stamps(&self) -> &[Option<Cast>] {
        &self.first
    }

    /// How many votes are not in [`Self::first_stamps`].
    pub(super) fn later_votes(&self) -> usize {
        self.later.len()
    }

    pub(super) fn has_receipt_votes(&self) -> bool {
        self.has_receipt_votes
    }

    /// How many validators have a stamp of any round.
    pub(super) fn stampers(&self) -> usize {
        if self.rounds.is_some() { self.stamped_by().len() } else { self.first_stampers }
    }

    pub(super) fn stamped_by(&self) -> ValidatorSet {
        let later = self.rounds.as_ref().map(|it| it.1).unwrap_or_default();
        ValidatorSet::from_words(self.stamped.iter().copied()) | later
    }

    pub(super) fn rounds(&self) -> Option<&Rounds> {
        self.rounds.as_ref().map(|it| &it.0)
    }

    /// Whether the payment at `position` has a no, or a vote of a later round.
    pub(super) fn is_disputed(&self, position: usize) -> bool {
        self.rounds().is_some_and(|it| it.has_a_vote(self.index(position)))
    }

    /// See [`Rounds::backers_at_most`].
    pub(super) fn later_backers_at_most(&self, position: usize) -> usize {
        self.rounds().map_or(0, |it| it.backers_at_most(self.index(position)))
    }

    /// Adds the votes of every round on the payment at `position`.
    pub(super) fn count(&self, position: usize, tally: &mut Tally) {
        tally.add(Round::FIRST, Choice::Yes, self.voters(position));
        self.rounds().into_iter().for_each(|it| it.count(self.index(position), tally));
    }

    /// The yeses of every round for the payment at `position`.
    pub(super) fn yeses(&self, position: usize) -> impl Iterator<Item = Yes<'_>> {
        let index = self.index(position);
        let later = self.rounds().into_iter().flat_map(move |it| it.yeses(index));
        self.casts(position).map(move |cast| Yes(cast, index)).chain(later)
    }

    /// A stamp in which `validator` votes so on the payment at `position`.
    pub(super) fn find(
        &self,
        position: usize,
        validator: ValidatorIndex,
        round: Round,
        choice: Choice,
    ) -> Option<&Cast> {
        if (round, choice) == (Round::FIRST, Choice::Yes) {
            return self.cast(position, validator);
        }
        self.rounds()?.find(self.index(position), validator, round, choice)
    }

    /// The index of the payment at `position` in the bundle that was voted on.
    fn index(&self, position: usize) -> usize {
        self.shown_place.as_ref().map_or(position, Place::index)
    }

    pub(super) fn votes_for(&self, position: usize) -> usize {
        self.first_stampers - self.left_out.get(position).map_or(0, |&count| usize::from(count))
    }

    pub(super) fn voters(&self, position: usize) -> ValidatorSet {
        ValidatorSet::from_words(self.voter_words(position))
    }

    pub(super) fn voter_words(&self, position: usize) -> impl Iterator<Item = u64> {
        let row = position * self.stamped.len();
        (row..).zip(&self.stamped).map(|(at, stamped)| stamped & !self.left_out_by.get(at).unwrap_or(&0))
    }

    /// Where the payment at `position` sits in the bundle that was voted on.
    pub(super) fn place(&self, position: usize) -> Place {
        self.shown_place.clone().unwrap_or_else(|| self.bundle.place(position))
    }
}

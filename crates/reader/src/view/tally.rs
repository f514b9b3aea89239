//! One bundle and the stamps on it. Taking a stamp costs the same whatever the bundle's size, which is how 18 million
//! votes a second become 280,000 pieces of work.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyline_protocol::{
    Bundle, CastVote, Exclusions, Place, Sequence, Stamp, Timestamp, ValidatorIndex, ValidatorSet,
    VerifiedRecord, Vote,
};

use super::records::Kept;

/// A stamp, with what it takes to prove it.
#[derive(Clone, Debug)]
pub(super) struct Cast {
    origin: Origin,
    /// Copies, so that the common case never follows the pointer.
    pub(super) timestamp: Timestamp,
    pub(super) whole: bool,
}

#[derive(Clone, Debug)]
enum Origin {
    Log(Arc<Kept>, u16),
    /// From the log too, but without its record.
    Copy(Arc<Vote>),
    Receipt(Arc<Vote>),
}

#[derive(Debug)]
pub(super) struct Tally {
    pub(super) bundle: Arc<Bundle>,
    /// A receipt may show a place in a bundle that the reader does not have. `bundle` then has only that payment.
    shown_place: Option<Place>,
    /// Each validator's first stamp.
    first: Box<[Option<Cast>]>,
    /// By position, the votes of validators that came back for a payment which they had left out.
    later: BTreeMap<(usize, ValidatorIndex), Cast>,
    stampers: usize,
    /// One bit for each validator that has a stamp.
    stamped: Vec<u64>,
    /// By position, a row like `stamped` of those that have no vote for it. Empty while no stamp leaves out any.
    left_out_by: Vec<u64>,
    /// How many bits each of those rows has.
    left_out: Vec<u16>,
    has_receipt_votes: bool,
}

impl Cast {
    /// About what a vote from a receipt takes, with its Merkle path.
    pub(super) const SHOWN_BYTES: usize = size_of::<Vote>() + 160;

    pub(super) fn logged(record: &Arc<Kept>, stamp: usize) -> Self {
        let (timestamp, whole) =
            (record.header().timestamp, record.stamps[stamp].ballot.exclusions().is_empty());
        Self { origin: Origin::Log(record.clone(), stamp as u16), timestamp, whole }
    }

    pub(super) fn copied(vote: Vote) -> Self {
        let (timestamp, whole) = (vote.timestamp, vote.ballot.exclusions().is_empty());
        Self { origin: Origin::Copy(Arc::new(vote)), timestamp, whole }
    }

    /// About what a vote from a log takes: its part of the record, or its copy with the longest Merkle path.
    pub(super) fn logged_bytes(&self) -> usize {
        let fixed = match &self.origin {
            Origin::Log(record, _) => size_of::<Stamp>() + size_of::<VerifiedRecord>() / record.stamps.len(),
            Origin::Copy(_) => size_of::<Vote>() + 320,
            Origin::Receipt(_) => return 0,
        };
        fixed + self.exclusions().bytes()
    }

    /// A vote from a receipt, for a tally of its whole bundle or of the receipt's payment `alone`.
    pub(super) fn shown(vote: &Vote, alone: bool) -> Self {
        let (timestamp, whole) = (vote.timestamp, alone || vote.ballot.exclusions().is_empty());
        Self { origin: Origin::Receipt(Arc::new(vote.clone())), timestamp, whole }
    }

    pub(super) fn covers(&self, position: usize) -> bool {
        self.whole || !self.exclusions().contains(position)
    }

    pub(super) fn vote(&self) -> Vote {
        match &self.origin {
            Origin::Log(record, stamp) => record.vote(usize::from(*stamp)),
            Origin::Copy(vote) | Origin::Receipt(vote) => Vote::clone(vote),
        }
    }

    pub(super) fn exclusions(&self) -> &Exclusions {
        match &self.origin {
            Origin::Log(record, stamp) => record.stamps[usize::from(*stamp)].ballot.exclusions(),
            Origin::Copy(vote) | Origin::Receipt(vote) => vote.ballot.exclusions(),
        }
    }

    /// Whether two stamps on one bundle say the same. One vote often comes both in a receipt and in the log.
    pub(super) fn repeats(&self, other: &Self) -> bool {
        (self.sequence(), self.timestamp, self.exclusions())
            == (other.sequence(), other.timestamp, other.exclusions())
    }

    pub(super) fn sequence(&self) -> Sequence {
        match &self.origin {
            Origin::Log(record, _) => record.header().sequence,
            Origin::Copy(vote) | Origin::Receipt(vote) => vote.sequence,
        }
    }
}

impl CastVote for &Cast {
    fn validator(&self) -> ValidatorIndex {
        match &self.origin {
            Origin::Log(record, _) => record.header().validator,
            Origin::Copy(vote) | Origin::Receipt(vote) => vote.validator,
        }
    }

    fn position(&self) -> impl Ord {
        self.sequence()
    }

    fn timestamp(&self) -> Timestamp {
        self.timestamp
    }
}

impl Tally {
    pub(super) fn new(bundle: Arc<Bundle>, shown_place: Option<Place>, validators: usize) -> Self {
        Self {
            bundle,
            shown_place,
            first: vec![None; validators].into(),
            later: BTreeMap::new(),
            stampers: 0,
            stamped: vec![0; validators.div_ceil(64)],
            left_out_by: Vec::new(),
            left_out: Vec::new(),
            has_receipt_votes: false,
        }
    }

    /// Counts a stamp. If it is a second vote for a payment, returns that payment's position and the other vote.
    pub(super) fn add(&mut self, validator: ValidatorIndex, cast: &Cast) -> Option<(usize, Cast)> {
        self.has_receipt_votes |= matches!(cast.origin, Origin::Receipt(_));
        let (words, word, bit) = (self.stamped.len(), validator.as_usize() / 64, 1 << (validator.0 % 64));
        let size = self.bundle.ids().len();
        let Some(first) = &self.first[validator.as_usize()] else {
            (self.stamped[word], self.stampers) = (self.stamped[word] | bit, self.stampers + 1);
            if !cast.whole {
                self.left_out.resize(size, 0);
                self.left_out_by.resize(size * words, 0);
                for position in cast.exclusions().iter().take_while(|&position| position < size) {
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
        if first.whole && !cast.displaces(&first) {
            return covered.next().map(|position| (position, first.clone()));
        }
        let mut second = None;
        for position in covered {
            let held = self.cast(position, validator);
            second = second.or_else(|| Some((position, held.filter(|held| !cast.repeats(held))?.clone())));
            match held {
                // A receipt can show a vote before the log does, so the first held need not be the first made.
                Some(held) if !cast.displaces(&held) => continue,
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

    pub(super) fn stampers(&self) -> usize {
        self.stampers
    }

    pub(super) fn stamped_by(&self) -> ValidatorSet {
        ValidatorSet::from_words(self.stamped.iter().copied())
    }

    pub(super) fn votes_for(&self, position: usize) -> usize {
        self.stampers - self.left_out.get(position).map_or(0, |&count| usize::from(count))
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

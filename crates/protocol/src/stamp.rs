//! Stamps: what a validator says, in one round, of each payment of a bundle.

use serde::de::{Error as _, SeqAccess};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::bundle::MAX_BUNDLE_PAYMENTS;
use crate::encoding::{Fields, at_most, field, fields};
use crate::hash::{BundleRoot, Digest, Domain};
use crate::positions::Positions;
use crate::units::{Round, Timestamp};

/// A ballot changes the date of its yeses at most this often. Every receipt of its bundle holds it, and must fit a frame.
pub const MAX_BALLOT_DATES: usize = 128;

/// No bitmap ends in zero, so this one announces a ballot that is not plain.
const LONG_FORM: &[u8] = &[0];

/// One bundle's entry in a validator's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    /// The bundle.
    pub bundle: BundleRoot,
    /// What each payment in it gets.
    pub ballot: Ballot,
}

/// What a validator can say of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Choice {
    /// A quorum of these in one round is a proof of death.
    No,
    /// A quorum of these in one round is a receipt.
    Yes,
}

/// A round, and for each position of a bundle a yes, a no or nothing. Each is a yes until it is set otherwise.
///
/// Nearly every ballot is *plain*: of round 0, with no noes. That is encoded as its exclusions alone.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Ballot {
    exclusions: Positions,
    /// `None` exactly if it is plain.
    rest: Option<Box<Rest>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Rest {
    round: Round,
    noes: Positions,
    /// Each time holds from its position up to the next one's.
    first_yes: Vec<(u16, Timestamp)>,
}

/// A ballot in text, or in bytes if it is not plain.
#[derive(Serialize, Deserialize)]
struct LongForm {
    round: Round,
    exclusions: Positions,
    noes: Positions,
    #[serde(deserialize_with = "at_most::<MAX_BALLOT_DATES, _, _>")]
    first_yes: Vec<(u16, Timestamp)>,
}

impl Stamp {
    /// A yes in round 0 for every payment of the bundle.
    pub fn all(bundle: BundleRoot) -> Self {
        Self { bundle, ballot: Ballot::default() }
    }

    /// The stamp's leaf in its seal's Merkle tree.
    pub fn leaf(&self) -> Digest {
        self.ballot.stamp_leaf(&self.bundle)
    }
}

impl Ballot {
    /// A yes in `round` for every position.
    pub fn new(round: Round) -> Self {
        let rest = (round != Round::FIRST).then(|| Box::new(Rest { round, ..Rest::default() }));
        Self { exclusions: Positions::NONE, rest }
    }

    /// Gives the payment at `index` no vote.
    pub fn abstain(&mut self, index: usize) {
        self.exclusions.insert(index);
    }

    /// Gives the payment at `index` a no.
    pub fn say_no(&mut self, index: usize) {
        self.exclusions.insert(index);
        self.rest.get_or_insert_default().noes.insert(index);
    }

    /// Whether it has no room for another date. The remaining payments must then wait for another stamp.
    pub fn is_full(&self) -> bool {
        self.dates().len() == MAX_BALLOT_DATES
    }

    /// Says when the validator first voted yes for the payment at `index`. Call it for every yes of a later round, in order.
    pub fn date_yes(&mut self, index: usize, first_yes: Timestamp) {
        assert!(self.round() != Round::FIRST, "a yes in round 0 has its seal's time");
        assert!(index < MAX_BUNDLE_PAYMENTS, "no bundle is that large");
        let dates = &mut self.rest.get_or_insert_default().first_yes;
        assert!(dates.last().is_none_or(|&(last, _)| usize::from(last) < index), "yeses are dated in order");
        if dates.last().is_none_or(|&(_, time)| time != first_yes) {
            assert!(dates.len() < MAX_BALLOT_DATES, "callers stop once a ballot is full");
            dates.push((index as u16, first_yes));
        }
    }

    /// Whether it is of round 0, and has no noes.
    #[inline]
    pub fn is_plain(&self) -> bool {
        self.rest.is_none()
    }

    /// The round.
    #[inline]
    pub fn round(&self) -> Round {
        self.rest.as_ref().map_or(Round::FIRST, |rest| rest.round)
    }

    /// The positions that get no yes, noes included.
    #[inline]
    pub fn exclusions(&self) -> &Positions {
        &self.exclusions
    }

    /// The positions that get a no.
    #[inline]
    pub fn noes(&self) -> &Positions {
        static NONE: Positions = Positions::NONE;
        self.rest.as_ref().map_or(&NONE, |rest| &rest.noes)
    }

    /// What the payment at `index` gets.
    #[inline]
    pub fn choice(&self, index: usize) -> Option<Choice> {
        if self.exclusions.contains(index) {
            self.noes().contains(index).then_some(Choice::No)
        } else {
            Some(Choice::Yes)
        }
    }

    /// When the validator first voted yes for the payment at `index`, if this ballot gives it one and was sealed at `sealed_at`.
    #[inline]
    pub fn first_yes(&self, index: usize, sealed_at: Timestamp) -> Timestamp {
        let dates = self.dates();
        dates[..dates.partition_point(|&(from, _)| usize::from(from) <= index)]
            .last()
            .map_or(sealed_at, |&(_, time)| time)
    }

    /// At most how many bytes its encoding has beyond the first two.
    pub fn bytes(&self) -> usize {
        let rest = self.rest.as_ref().map_or(0, |rest| 11 + rest.noes.bytes() + 12 * rest.first_yes.len());
        self.exclusions.bytes() + rest
    }

    #[inline]
    fn dates(&self) -> &[(u16, Timestamp)] {
        self.rest.as_ref().map_or(&[], |rest| &rest.first_yes)
    }

    pub(crate) fn stamp_leaf(&self, bundle: &BundleRoot) -> Digest {
        if !self.is_plain() {
            return Domain::StampLeaf.hash(&(bundle, self));
        }
        // The encoding of a `Stamp`, spelled out because a full reader hashes 400,000 of them a second.
        let bitmap = self.exclusions.bitmap();
        let prefix: &[u8] = if bitmap.len() < 128 { &[bitmap.len() as u8] } else { &[0x80, 0x01] };
        Domain::StampLeaf.hash_bytes(&[&bundle.0, prefix, bitmap])
    }

    fn long_form(&self) -> LongForm {
        let (exclusions, noes) = (self.exclusions.clone(), self.noes().clone());
        LongForm { round: self.round(), exclusions, noes, first_yes: self.dates().to_vec() }
    }
}

impl LongForm {
    fn checked(self) -> Result<Ballot, &'static str> {
        let Self { round, exclusions, noes, first_yes } = self;
        if !noes.is_subset(&exclusions) {
            return Err("a position has both a yes and a no");
        }
        let may_date =
            |&(last, _): &(u16, _)| round != Round::FIRST && usize::from(last) < MAX_BUNDLE_PAYMENTS;
        if !first_yes.is_sorted_by(|lower, higher| lower.0 < higher.0)
            || !first_yes.last().is_none_or(may_date)
        {
            return Err("only a later round dates its yeses, at ascending positions of a bundle");
        }
        let is_plain = round == Round::FIRST && noes.is_empty();
        Ok(Ballot { exclusions, rest: (!is_plain).then(|| Box::new(Rest { round, noes, first_yes })) })
    }
}

/// The plain ballot with these exclusions.
impl From<Positions> for Ballot {
    fn from(exclusions: Positions) -> Self {
        Self { exclusions, rest: None }
    }
}

/// The plain ballot that excludes these positions.
impl FromIterator<usize> for Ballot {
    fn from_iter<I: IntoIterator<Item = usize>>(exclusions: I) -> Self {
        Positions::from_iter(exclusions).into()
    }
}

impl Serialize for Ballot {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() {
            self.long_form().serialize(out)
        } else if self.is_plain() {
            self.exclusions.serialize(out)
        } else {
            (LONG_FORM, self.long_form()).serialize(out)
        }
    }
}

impl<'de> Deserialize<'de> for Ballot {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() {
            LongForm::deserialize(input)?.checked().map_err(D::Error::custom)
        } else {
            fields(input)
        }
    }
}

impl<'de> Fields<'de> for Ballot {
    #[inline]
    fn read<A: SeqAccess<'de>>(input: &mut A) -> Result<Self, A::Error> {
        let bitmap: Vec<u8> = field(input)?;
        if bitmap != LONG_FORM {
            return Positions::try_from(bitmap).map(Self::from).map_err(A::Error::custom);
        }
        let ballot = field::<LongForm, _>(input)?.checked().map_err(A::Error::custom)?;
        if ballot.is_plain() {
            Err(A::Error::custom("a plain ballot has the short form"))
        } else {
            Ok(ballot)
        }
    }
}

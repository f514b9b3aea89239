//! What the journal is made of. Variants are only ever added at the end.

use std::borrow::Cow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Body, Endorsement, Evidence, LossNotice, MAX_BANKS, NetworkId, Payment, PaymentId, Range, Receipt,
    Record, ReleaseProof, Term, wire,
};

use crate::address::{Address, Bitmap, Location};

/// No variant has so high a number. A first byte above it starts a [`Entry::Record`], and the excess is its seal's term.
const TERMS_FROM: u8 = 64;

/// One thing that the archive learnt. It was checked before it was written.
#[derive(Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "entries are not kept in memory")]
pub(crate) enum Entry<'a> {
    /// The archive started, and drew this number to tell its cursors from those of any other run.
    Opened {
        network: NetworkId,
        run: u64,
    },
    /// A bundle. It comes before the first record that stamps it.
    Bundle(Body),
    /// The next record of a validator's log.
    Record(Cow<'a, Record>),
    /// A receipt with votes that the logs had not shown. It is treated as a bundle of one payment.
    Receipt(Cow<'a, Receipt>),
    Outcome(Cow<'a, Outcome>),
    Evidence(Box<Evidence>),
    Void(VoidReport),
    /// Votes from a receipt that lie beyond the heads of their logs, kept to be compared with those later. No validator
    /// has two for one payment and round.
    Awaited(Box<Endorsement>),
    /// It comes before its record, in place of a bundle. If that comes after all, the stamp is counted then.
    Lost(Cow<'a, LossNotice>),
    /// All that another archive had imported before its `cursor` is confirmed here. Or, if its name is followed by a slash and
    /// a validator, that validator's votes are counted here.
    Copied {
        archive: String,
        cursor: String,
    },
    /// These confirmed payments of a bundle or a receipt have a quorum in logs that never forked, or nobody is left to vote
    /// for them.
    Logged(Address, Bitmap),
    /// These payments of a bundle are dead, contested, without a yes or of format 1. No review and no search by reference meets them again, unless they gain a vote.
    RuledOut(Address, Bitmap),
    /// A random number, written before a checkpoint, by which an index knows its own journal from any other.
    Tag(u64),
    /// A release that the logs had not shown, and the points that it releases.
    Release(Cow<'a, ReleaseProof>, Vec<Range>),
    /// A record from another branch of a forker's log than the one that is held. Its stamps on earlier bundles count.
    Branch(Cow<'a, Record>),
    /// These transfers have a yes and a quorum of noes in this bundle, and no other copy or rival. It stands for a first
    /// [`Self::Void`] of each, and for [`Self::RuledOut`].
    Dead(Address, Bitmap),
}

impl Entry<'static> {
    /// Reads an entry that any format wrote.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        if let Some(term @ 1..) = bytes.first()?.checked_sub(TERMS_FROM) {
            let mut record: Record = wire::decode(&bytes[1..]).ok()?;
            record.seal.header.term = Term(term.into());
            return Some(Self::Record(Cow::Owned(record)));
        }
        wire::decode(bytes).ok().or_else(|| {
            // An outcome of format 1 ends before `examined`.
            let whole = [bytes, &wire::encode(&Bitmap::default())].concat();
            wire::decode(&whole).ok().filter(|entry| matches!(entry, Self::Outcome(_)))
        })
    }
}

impl Entry<'_> {
    /// A damaged record is replaced in its place, by a copy that another of its validator's keys may have signed. So a record
    /// has the same length in every term that fits in its first byte.
    pub fn encode(&self) -> Bytes {
        if let Self::Record(record) = self
            && let Term(term @ 1..) = record.seal.header.term
            && let Ok(first) = u8::try_from(term.saturating_add(TERMS_FROM.into()))
        {
            let mut record = Record::clone(record);
            record.seal.header.term = Term::FIRST;
            return wire::encode(&(first, record));
        }
        wire::encode(self)
    }

    /// What it reports at this location of its own, if it is about void payments.
    pub fn void_report(self, at: Location) -> Option<VoidReport> {
        match self {
            Self::Void(report) => Some(report),
            Self::Dead(bundle, _) => Some(VoidReport {
                copy: bundle.location(at.index()),
                unused: 0,
                rivals: Vec::new(),
                is_first: true,
            }),
            _ => None,
        }
    }
}

/// A dead payment, or a cancel without a quorum, has votes that its bank should add up.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct VoidReport {
    pub copy: Location,
    /// Format 1 kept a count of votes here.
    pub unused: u16,
    /// If it is dead, the rivals that its proof needs. Whoever asks later gets these, with no search.
    pub rivals: Vec<PaymentId>,
    /// Whether this is the first news of its death.
    pub is_first: bool,
}

/// Which of a bundle's payments are confirmed, or invalid. Outcomes are what feeds and streams announce, in journal order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Outcome {
    pub bundle: Address,
    pub confirmed: Bitmap,
    /// Those of the confirmed whose votes are in so many bundles that they go to their banks as exceptions.
    pub scattered: Bitmap,
    pub invalid: Bitmap,
    /// If every signature in the bundle has just been checked, the payments that failed, with or without a vote.
    pub forged: Option<Bitmap>,
    /// Copies, in any bundle, of payments that this outcome or an earlier one announces.
    pub copies: Vec<Location>,
    /// Copies, in any bundle, that have only votes which their validators had already cast in others. They are set aside.
    pub repeats: Vec<(PaymentId, Vec<Location>)>,
    /// The suspect payments whose evidence has been taken.
    pub examined: Bitmap,
}

impl Outcome {
    pub fn of(bundle: Address) -> Self {
        Self { bundle, ..Self::default() }
    }

    /// Whether all that it announces is among its bundle's `payments`, and between banks that can exist.
    pub fn fits(&self, payments: &[Payment]) -> bool {
        let is_known = |payment: &Payment| {
            [payment.terms.payer, payment.terms.payee]
                .iter()
                .all(|account| account.bank.as_usize() < MAX_BANKS)
        };
        self.confirmed
            .iter()
            .chain(self.scattered.iter())
            .all(|index| payments.get(index).is_some_and(is_known))
            && self.forged.iter().flat_map(Bitmap::iter).all(|index| index < payments.len())
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::of(self.bundle)
    }
}

//! A client's link to an archive. Requests are answered in order, so a client may send several at once.

use serde::{Deserialize, Serialize};

use crate::batch::DeathBatch;
use crate::bundle::Body;
use crate::death::DeathProof;
use crate::encoding::at_most;
use crate::evidence::Evidence;
use crate::file::ProofFile;
use crate::hash::{BundleRoot, PaymentId};
use crate::lost::LossNotice;
use crate::parcel::Parcel;
use crate::receipt::{Endorsement, Receipt};
use crate::seal::{Record, Seal};
use crate::units::{Sequence, Timestamp, ValidatorIndex};
use crate::validator_set::MAX_VALIDATORS;
use crate::veiled_receipt::VeiledReceipt;
use crate::vote::Vote;

/// The most payments that one [`ToArchive::Receipts`] may name.
pub const MAX_RECEIPT_REQUESTS: usize = 1024;

/// The most items of each kind in one [`FromArchive::Imported`].
pub const MAX_IMPORTED: usize = 16;

/// No frame holds more bundles, even of one payment each.
const MAX_BODIES: usize = 8192;

/// From a starting validator, a reader, an auditor, a delivery node or another archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToArchive {
    /// Asks for the newest seal that the archive holds of this validator, or is a [`Self::newest_vote`].
    NewestSeal(ValidatorIndex),
    /// Asks for the newest seal of every validator.
    Heads,
    /// Asks for a validator's records from this sequence number on, as many as fit in one frame.
    Records(ValidatorIndex, Sequence),
    /// Asks for one [`FromArchive::Body`] for each of at most [`super::MAX_BODY_REQUESTS`] bundles.
    Bodies(Vec<BundleRoot>),
    /// Like [`Self::Records`], from the last one made before this time, or the first of the log if there is none.
    RecordsSince(ValidatorIndex, Timestamp),
    /// Asks for one [`FromArchive::Receipts`], about at most [`MAX_RECEIPT_REQUESTS`] payments.
    Receipts(Vec<PaymentId>),
    /// Asks for the next page of what the archive holds and no log may show. An empty cursor is the start.
    Imported(String),
    /// Asks, for each validator in turn, which is the first record that the archive holds from this sequence number on.
    FirstHeld(Vec<Sequence>),
    /// Asks for one [`FromArchive::Deaths`], about at most [`MAX_RECEIPT_REQUESTS`] payments.
    Deaths(Vec<PaymentId>),
    /// Asks for one [`FromArchive::Confirmed`].
    Confirmed {
        /// The cursor of the last answer.
        cursor: String,
        /// If the cursor is empty, the list starts with the payments that were issued at about this time.
        since: Timestamp,
    },
    /// Asks for one [`FromArchive::Parcels`], about at most [`MAX_RECEIPT_REQUESTS`] payments.
    Parcels(Vec<PaymentId>),
    /// Asks for the next page of this validator's records, of whatever branch of its log. An empty cursor is the start.
    Branches(ValidatorIndex, String),
    /// Asks for one [`FromArchive::End`].
    End,
}

/// No validator's index has this bit.
const ASKS_FOR_VOTE: u16 = 1 << 15;

impl ToArchive {
    /// Asks for one [`FromArchive::NewestVote`]. It is spelled as a question about an unknown validator's seal, since an archive of an earlier
    /// release answers that. A new kind of question would make it hang up, which cannot be told from a failure.
    pub fn newest_vote(validator: ValidatorIndex) -> Self {
        Self::NewestSeal(ValidatorIndex(validator.0 | ASKS_FOR_VOTE))
    }

    /// Whose vote it asks for, if this is a [`Self::newest_vote`].
    pub fn asks_for_vote_of(&self) -> Option<ValidatorIndex> {
        match self {
            Self::NewestSeal(index) => index.0.checked_sub(ASKS_FOR_VOTE).map(ValidatorIndex),
            _ => None,
        }
    }
}

/// From an archive, which may lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromArchive {
    /// The answer to [`ToArchive::NewestSeal`].
    NewestSeal(Option<Box<Seal>>),
    /// One entry for each validator. The archive holds the records up to each, with their bodies.
    Heads(#[serde(deserialize_with = "at_most::<MAX_VALIDATORS, _, _>")] Vec<Option<Seal>>),
    /// Consecutive records from the one asked for. Empty if the archive does not hold that one.
    Records(Vec<Record>),
    /// A bundle's body, if the archive holds it.
    Body(BundleRoot, Option<Body>),
    /// Receipts for some of the payments asked for, and for at least one if any is confirmed; and the bundles that their
    /// votes are on, as far as they fit. A payment in one of those bundles gets no receipt of its own.
    Receipts(Vec<Receipt>, #[serde(deserialize_with = "at_most::<MAX_BODIES, _, _>")] Vec<Body>),
    /// A notice about a bundle that was asked for and that the archive lacks. Any others, and an empty [`Self::Body`], follow.
    Lost(Box<LossNotice>),
    /// The answer to [`ToArchive::Imported`].
    Imported {
        /// Receipts that it took as votes, and one for each payment in `awaited`.
        #[serde(deserialize_with = "at_most::<MAX_IMPORTED, _, _>")]
        receipts: Vec<Receipt>,
        /// Votes from receipts that it keeps until their validators' logs bear them out or contradict them.
        #[serde(deserialize_with = "at_most::<MAX_IMPORTED, _, _>")]
        awaited: Vec<Endorsement>,
        /// Evidence against validators.
        #[serde(deserialize_with = "at_most::<MAX_IMPORTED, _, _>")]
        evidence: Vec<Evidence>,
        /// Releases that it took as votes.
        #[serde(deserialize_with = "at_most::<MAX_IMPORTED, _, _>")]
        proofs: Vec<ProofFile>,
        /// Where the next page starts. At the end it is the one that was asked with.
        cursor: String,
    },
    /// The answer to [`ToArchive::FirstHeld`].
    FirstHeld(Vec<Option<Sequence>>),
    /// Proofs of death for some of the payments asked for: by the bundle where noes suffice, and singly where rivals are needed.
    Deaths(DeathBatch, Vec<DeathProof>),
    /// The next payments that the archive has confirmed, in its own order.
    Confirmed {
        /// Their ids.
        ids: Vec<PaymentId>,
        /// The median of their times of issue.
        issued_at: Timestamp,
        /// Where the next list starts.
        cursor: String,
        /// Whether the next list is ready now.
        more: bool,
    },
    /// Receipts for the first few of the payments asked for that are confirmed. This frame may take 4 MiB.
    Parcels(Vec<Parcel>),
    /// What a closed network gives a stranger in place of [`Self::Receipts`].
    VeiledReceipts(Vec<VeiledReceipt>, #[serde(deserialize_with = "at_most::<MAX_BODIES, _, _>")] Vec<Body>),
    /// The answer to [`ToArchive::Branches`].
    Branches {
        /// In the order in which the archive took them.
        records: Vec<Record>,
        /// Where the next page starts.
        cursor: String,
        /// Whether the next page is ready now.
        more: bool,
    },
    /// The cursor at which its journal ends now. Pages of [`Self::Imported`] that reach it have given all that the archive holds now.
    End(String),
    /// The newest of a validator's votes that came in a receipt and that the archive's copy of its log has yet to reach, with its bundle.
    NewestVote(Option<Box<(BundleRoot, Vote)>>),
}

//! A client's link to a validator. The client greets first; after that either side speaks at any time.

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::amendment::{BankRefusal, SignedAmendment};
use crate::bundle::MAX_BUNDLE_PAYMENTS;
use crate::bundle::{Body, Bundle, BundleError, Place};
use crate::consent::Consent;
use crate::encoding::at_most;
use crate::hash::{BundleRoot, NetworkId, PaymentId};
use crate::lost::LossNotice;
use crate::proposal::{Proposal, ProposalError};
use crate::range::Range;
use crate::seal::{Record, Seal};
use crate::stamp::Stamp;
use crate::topic::Topic;
use crate::units::{Round, Sequence, Timestamp};
use crate::vote::Vote;

/// The most bodies that one [`ToValidator::GetBodies`] may name.
pub const MAX_BODY_REQUESTS: usize = 1024;

/// So many fit in a frame, even with 1,024 signatures each.
pub const MAX_GIVEN_AMENDMENTS: usize = 12;

/// How much may be unanswered on the link of a gateway or archive of the network file, by [`Body::cost`]. A validator
/// answers every bundle that it reads, and stops reading a link that goes beyond its allotment.
pub const LISTED_ALLOTMENT: usize = 16_384;
/// The same for any other link.
pub const STRANGER_ALLOTMENT: usize = 2048;

/// A client's first message.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greeting {
    /// The network that the client means.
    pub network: NetworkId,
    /// The newest seal of this validator that the client holds. A validator that has forgotten it stops.
    pub newest_seal: Option<Seal>,
    /// The same for a client that holds only votes.
    pub newest_vote: Option<(BundleRoot, Vote)>,
    /// Whether the client relays payments. While no such client is connected, or none is heard, the validator declares a gap.
    pub submits: bool,
}

impl Greeting {
    /// The greeting of a client that only reads, and has nothing of this validator's to show.
    pub fn to_read(network: NetworkId) -> Self {
        Self { network, newest_seal: None, newest_vote: None, submits: false }
    }
}

/// Where in a log to start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Start {
    /// At this seal.
    At(Sequence),
    /// At the last seal made before this time, or the oldest one retained if there is none.
    Before(Timestamp),
    /// At the newest seal.
    Newest,
}

/// From a gateway, a wallet or a reader.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToValidator {
    /// Answered by [`FromValidator::Welcome`], once the validator is fit to vote.
    Greeting(Box<Greeting>),
    /// Asks for a stamp. Answered by [`FromValidator::Answer`] or [`FromValidator::Rejected`], in any order.
    Submit(BundleRoot, Body),
    /// Asks for [`FromValidator::Record`]s, in sequence and for ever. It replaces any earlier `Follow`.
    Follow(Start),
    /// Asks for one [`FromValidator::Body`] for each bundle, named with the seal that stamped it.
    GetBodies(Vec<(Sequence, BundleRoot)>),
    /// An archive's word that it durably holds every record below this, with bodies. It counts only from
    /// a link key that the validator is configured to wait for before pruning.
    Archived(Sequence),
    /// Asks for a bare [`Description`]. It is allowed only once, before the greeting, and is answered at once.
    Describe,
    /// Brings an amendment, in place of `Describe`. The answer is a bare `Result<u32, String>`: the bank's newest
    /// version, once that is on the validator's disk and its witness's, or else why not.
    Amend(Box<SignedAmendment>),
    /// Answered by one [`FromValidator::Places`].
    GetPlaces(Box<PlacesWanted>),
    /// An archive asks for votes in a later round. Answered by [`FromValidator::Voted`] or [`FromValidator::Declined`].
    Propose(Box<Proposal>),
    /// Asks for amendments that are newer than these versions, in place of `Describe`. The answer is a bare list of the first
    /// [`MAX_GIVEN_AMENDMENTS`], in an order in which they can be checked.
    GetAmendments(Vec<(Topic, u32)>),
    /// Shows operators' consents to a draft, in place of `Describe`. The answer is a bare `Result<Vec<ValidatorSignature>, String>`: the
    /// validator's signature, or a quorum's if the amendment is in effect, or else why not.
    Ratify(Box<SignedAmendment>, Vec<Consent>),
    /// Before any greeting: asks for a draft that the validator has signed, and that has neither taken effect nor lapsed. The answer
    /// is a bare `Option` of what [`Self::Ratify`] carries.
    GetUnfinished,
}

impl ToValidator {
    /// Asks for nothing and gets no answer. It shows the validator that a bundle would have reached it.
    pub const STILL_HERE: Self = Self::GetBodies(Vec::new());
}

/// Asks where the payments of a submitted bundle sit in the earlier bundles that its [`Answer`] cites. That takes a few
/// hundred bytes a payment, however those bundles were padded.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlacesWanted {
    /// The bundle that was submitted. It only names the answer.
    pub bundle: BundleRoot,
    /// Its payments.
    #[serde(deserialize_with = "at_most::<MAX_BUNDLE_PAYMENTS, _, _>")]
    pub ids: Vec<PaymentId>,
    /// The earlier stamps, each with its seal.
    #[serde(deserialize_with = "at_most::<MAX_BUNDLE_PAYMENTS, _, _>")]
    pub stamps: Vec<(Sequence, Stamp)>,
}

/// The answer to a [`PlacesWanted`], as it is put together. It has one place for each payment at most.
#[derive(Debug)]
pub struct PlacesFound {
    bundle: BundleRoot,
    missing: HashMap<PaymentId, u16>,
    places: Vec<(u16, Place)>,
}

impl PlacesFound {
    /// With nothing found yet.
    pub fn new(wanted: &PlacesWanted) -> Self {
        Self {
            bundle: wanted.bundle,
            missing: wanted.ids.iter().copied().zip(0..).collect(),
            places: Vec::new(),
        }
    }

    /// Adds the wanted payments that `stamp` votes for in its `bundle`.
    pub fn search(&mut self, stamp: &Stamp, bundle: &Bundle) {
        let stamped =
            bundle.ids().iter().enumerate().filter(|&(index, _)| !stamp.ballot.exclusions().contains(index));
        self.places
            .extend(stamped.filter_map(|(index, id)| Some((self.missing.remove(id)?, bundle.place(index)))));
    }

    /// The message.
    pub fn finish(self) -> FromValidator {
        FromValidator::Places(self.bundle, self.places)
    }
}

/// What a validator says of itself, for operators. Nothing in it is signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Description {
    /// The version of its program.
    pub version: String,
    /// Whether it is stamping payments.
    pub ready: bool,
    /// The version of its witness's program, while the witness is connected.
    pub witness: Option<String>,
}

/// From a validator, which may lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromValidator {
    /// The validator has caught up with its witness and takes requests.
    Welcome {
        /// The oldest seal that it retains.
        first: Sequence,
        /// The seal that it will release next.
        next: Sequence,
    },
    /// What became of each payment of a submitted bundle.
    Answer(Box<Answer>),
    /// A submitted bundle was refused whole.
    Rejected(BundleRoot, BundleError),
    /// The next record of the log.
    Record(Box<Record>),
    /// The record that the follower needs next is gone; the oldest retained is this. The stream has ended.
    Pruned(Sequence),
    /// A bundle's body, if that seal is retained and stamps it.
    Body(BundleRoot, Option<Body>),
    /// The seal stamps the bundle that was asked for, but the validator has lost the body. An empty [`Self::Body`] follows.
    Lost(Box<LossNotice>),
    /// Where payments of that submitted bundle, named by their positions, sit in the earlier ones.
    Places(BundleRoot, #[serde(deserialize_with = "at_most::<MAX_BUNDLE_PAYMENTS, _, _>")] Vec<(u16, Place)>),
    /// What became of each payment that a proposal for this round asked about.
    Voted(Round, Box<Answer>),
    /// A proposal was refused whole.
    Declined(BundleRoot, Round, ProposalError),
}

/// A validator's answer to a valid bundle. Only the votes are signed; the refusals are hints.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// The bundle.
    pub bundle: BundleRoot,
    /// The new stamp, unless it would have had neither a yes nor a no. With only noes it may be unlogged.
    pub vote: Option<Vote>,
    /// Earlier stamps that already voted for payments left out of the new one. They may be on this very
    /// bundle. [`ToValidator::GetBodies`] or [`ToValidator::GetPlaces`] tells what is in the others.
    pub earlier: Vec<(BundleRoot, Vote)>,
    /// The payments that have neither a new vote nor a recent one, by position.
    #[serde(deserialize_with = "at_most::<MAX_BUNDLE_PAYMENTS, _, _>")]
    pub refusals: Vec<(u16, Refusal)>,
}

/// The most holes that a [`Refusal`] may name.
pub const MAX_NAMED_HOLES: usize = 16;

/// Why a validator gives a valid payment neither a yes nor a no.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Refusal {
    #[error("its range is taken, by a rival, by a floor, or by this same payment long ago; ask an archive")]
    Overlaps,
    #[error("it is dated more than 30 s ahead; retry later")]
    Early,
    #[error("the account has too many holes; cancel them, then retry")]
    TooManyHoles(#[serde(deserialize_with = "at_most::<MAX_NAMED_HOLES, _, _>")] Vec<Range>),
    #[error("{0}")]
    Bank(BankRefusal),
    #[error("it starts below the account's floor, or its signer knew less than that; ask an archive")]
    BelowFloor,
    #[error("this round is another archive's for now; retry later")]
    OutOfTurn,
    #[error("its range is taken, so the proposal must show the validator its own yes there")]
    OwnYesNeeded,
    #[error("the validator remembers as many later votes as it allows this archive, bank or account")]
    ProposalQuota,
    #[error("the stamp has no room for the date of another yes; propose it again")]
    BallotFull,
}

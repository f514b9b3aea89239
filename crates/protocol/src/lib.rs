//! Tallyline's formats, signatures, bounds and proofs. Nothing here does I/O or reads a clock.
//!
//! The modules follow one payment:
//!
//! 1. A payer signs a [`Payment`] that claims a [`Range`] of its account, under an [`Allowance`].
//! 2. A gateway packs payments into a [`Bundle`] and sends it to every validator of the [`Network`].
//! 3. Each validator logs a [`Stamp`] for the bundle, closes it under a [`Seal`], and answers with a [`Vote`].
//! 4. A [`Quorum`] of yeses of one [`Round`] makes a [`Receipt`], which anyone turns into a [`Confirmation`] alone.
//! 5. A quorum of noes makes a [`DeathProof`]. If the vote splits, an archive's [`Proposal`] starts another round.
//! 6. Yeses for cancels and dead payments make a [`ReleaseProof`], on which the bank gives the money back.
//! 7. Votes that contradict each other make [`Evidence`].
//!
//! [`Standing::of`] says what a payment has come to, from the votes that a reader holds. An [`Amendment`] adds a bank to the
//! network, or suspends one.
//!
//! Types that arrive from a peer are plain data and promise nothing. Verification returns a different
//! type, which only verification can make.

mod account;
mod allowance;
mod amendment;
mod batch;
mod bounds;
mod bundle;
mod by_round;
mod clearance;
mod compact;
mod consent;
mod currency;
mod death;
mod drafts;
mod encoding;
mod evidence;
mod expiry;
mod extract;
mod fate;
mod file;
mod fixed;
mod hash;
mod invalid;
mod known;
mod lost;
pub mod merkle;
mod network;
mod outage;
mod outflow;
mod packed;
mod parcel;
mod pass;
pub mod pasted;
mod payback;
mod payment;
mod positions;
mod proof_error;
mod proposal;
pub mod random;
mod range;
mod receipt;
mod reference;
mod reference_text;
mod release;
mod request;
mod rivals;
pub mod sample;
mod seal;
mod shorthand;
mod sight;
mod signature;
mod stamp;
mod timing;
mod topic;
mod units;
mod validator_set;
mod veil;
mod veiled_receipt;
mod vote;
pub mod wire;

pub use account::{Account, AddressError};
pub use allowance::{Allowance, Grant, REVOKING_FROM, highest_floor, limit};
pub use amendment::{
    Amendment, AmendmentError, BankRefusal, NodeRole, SignedAmendment, Subject, ValidatorSignature,
};
pub use batch::{BatchEntry, BatchPlace, Certificate, DeathBatch, ReceiptBatch, SharedVotes, VerifiedBatch};
pub use bounds::{Order, Quorum, QuorumError, Sway};
pub use bundle::{
    Body, Bundle, BundleError, LEAST_COST, LONE_BYTES_PER_S, MAX_BODY_BYTES, MAX_BUNDLE_PAYMENTS, Place,
    ValidBundle,
};
pub use consent::{Consent, NotAgreed, SignedDraft};
pub use currency::Currency;
pub use death::{Death, DeathProof};
pub use drafts::{DraftError, Drafts};
pub use evidence::{Conviction, Evidence, PaymentVote, SealOrVote};
pub use expiry::{Expired, Expiry, ExpiryError, SignedExpiry, majority};
pub use extract::Extract;
pub use fate::{CastVote, Count, Fate, FirstVotes, Standing, Tally};
pub use file::{FileError, ProofFile, Verdict};
pub use hash::{BundleRoot, Digest, Domain, Hasher, NetworkId, PaymentId, SealHash};
pub use invalid::Invalid;
pub use known::KnownValid;
pub use lost::{LossNotice, LostBody};
pub use network::{
    AuditorInfo, BankInfo, DeliveryInfo, MAX_BANKS, Network, NetworkError, NetworkFile, ServiceInfo, Tenure,
    ValidatorInfo, explain_toml,
};
pub use outage::{Outage, OutageNotice, SignedOutage};
pub use outflow::{BankOutflow, Bucket, Outflow};
pub use packed::{PackedReceipt, PackedVote};
pub use parcel::{KnownCertificates, OpenParcel, Parcel, ParcelError, VerifiedCertificates, VerifiedParcel};
pub use pass::{Applicant, Application, Holder, Pass, PassError, Viewer};
pub use payback::PayBack;
pub use payment::{Format, MAX_ISSUED_AHEAD, MAX_PAYMENT_BYTES, Payment, Salt, SignatureHash, Terms};
pub use positions::Positions;
pub use proof_error::ProofError;
pub use proposal::{Motion, OwnYes, Proposal, ProposalBuilder, ProposalError};
pub use range::{Range, RangeSet};
pub use receipt::{Confirmation, Endorsement, Part, Receipt};
pub use reference::Reference;
pub use reference_text::appearance;
pub use release::{MAX_RELEASE_PAYMENTS, Release, ReleaseProof, Void, VoidVotes, released};
pub use request::{Fit, GiveUpStep, PaymentRequest, RequestError, RequestReference};
pub use rivals::{Claim, Kind, MAX_RUN_BILLS, Run};
pub use seal::{Gap, MAX_SEAL_STAMPS, Record, Seal, SealHeader, VerifiedRecord};
pub use shorthand::Shorthand;
pub use sight::Sight;
pub use signature::{BatchLibrary, PublicKey, SecretKey, Signature, SignatureCheck};
pub use stamp::{Ballot, Choice, MAX_BALLOT_DATES, Stamp};
pub use timing::{
    FLOOR_AGE, HEARTBEAT, MAX_LIFETIME, PROMISED, PROPOSE_AFTER, QUORUM_SILENCE, STILL_HERE, TURN, Times,
};
pub use topic::{NotATopic, Topic};
pub use units::{Amount, BankIndex, Generation, Offset, Round, Sequence, Term, Timestamp, ValidatorIndex};
pub use validator_set::ValidatorSet;
pub use veil::Veil;
pub use veiled_receipt::VeiledReceipt;
pub use vote::{MAX_PROOF_BYTES_PER_VOTE, Vote, VoteProof};

/// Whether sending the same bytes again can ever give another answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retry {
    /// The answer is final.
    No,
    /// The obstacle may pass. Send the same bytes again after a pause.
    Later,
}

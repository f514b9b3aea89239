//! Evidence: signed statements that no honest validator makes together.
//!
//! An honest validator has one log, whose timestamps never go back, and it stamps only valid payments whose
//! ranges it has not stamped before. Each kind below contradicts one of those facts using nothing but what
//! the validator signed, so no arrangement of honest output verifies.

use serde::{Deserialize, Serialize};

use crate::amendment::SignedAmendment;
use crate::bundle::Place;
use crate::hash::{BundleRoot, PaymentId};
use crate::network::Network;
use crate::payment::Payment;
use crate::proof_error::ProofError;
use crate::seal::{Record, Seal};
use crate::signature::SignatureCheck;
use crate::units::{Sequence, Timestamp, ValidatorIndex};
use crate::vote::{Vote, VoteProof};

/// Anything signed that says when a seal was made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SealOrVote {
    /// The seal itself.
    Seal(Seal),
    /// A vote from it, on this bundle.
    Vote(BundleRoot, Vote),
}

/// One validator's vote for one payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentVote {
    /// The payment, with the signature that it has in the bundle.
    pub payment: Payment,
    /// Where it sits in the bundle.
    pub path: crate::merkle::Path,
    /// The vote on the bundle.
    pub vote: Vote,
}

/// A self-contained accusation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Evidence {
    /// Two different seals with one sequence number.
    Fork(SealOrVote, SealOrVote),
    /// A seal, and a next one that does not name it.
    BrokenLink(Seal, Seal),
    /// A seal, and a later one with an earlier timestamp.
    TimeReversed(SealOrVote, SealOrVote),
    /// Two votes for one payment.
    DoubleVote(PaymentVote, PaymentVote),
    /// Votes for two payments that claim the same money.
    OverlappingVotes(PaymentVote, PaymentVote),
    /// A vote for an invalid payment.
    InvalidVote(PaymentVote),
    /// A whole seal, and a vote on this bundle that claims to be in it and is not.
    UnloggedVote(Record, BundleRoot, Vote),
    /// A vote for a payment whose allowance is forged, and an amendment that gives the key of the payer's bank.
    ForgedAllowance(PaymentVote, SignedAmendment),
}

/// The knowledge that a validator broke the rules. Only verification makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Conviction(ValidatorIndex);

impl Conviction {
    /// Who did.
    pub fn validator(&self) -> ValidatorIndex {
        self.0
    }
}

impl Evidence {
    /// Who is accused. Believe nothing before [`Self::verify`].
    pub fn accused(&self) -> ValidatorIndex {
        match self {
            Self::Fork(first, _) | Self::TimeReversed(first, _) => first.position().0,
            Self::BrokenLink(first, _) => first.header.validator,
            Self::DoubleVote(first, _)
            | Self::OverlappingVotes(first, _)
            | Self::InvalidVote(first)
            | Self::ForgedAllowance(first, _) => first.vote.validator,
            Self::UnloggedVote(record, ..) => record.seal.header.validator,
        }
    }

    /// A stable name for the kind of offence.
    pub fn kind(&self) -> &'static str {
        match self {
            Self::Fork(..) => "fork",
            Self::BrokenLink(..) => "broken_link",
            Self::TimeReversed(..) => "time_reversed",
            Self::DoubleVote(..) => "double_vote",
            Self::OverlappingVotes(..) => "overlapping_votes",
            Self::InvalidVote(..) => "invalid_vote",
            Self::UnloggedVote(..) => "unlogged_vote",
            Self::ForgedAllowance(..) => "forged_allowance",
        }
    }

    /// Checks that the accused signed all of it, and that it is a contradiction.
    pub fn verify(&self, network: &Network) -> Result<Conviction, ProofError> {
        let court = Court { network, accused: self.accused() };
        let guilty = match self {
            Self::Fork(first, second) => court.fork(first, second),
            Self::BrokenLink(first, second) => court.broken_link(first, second),
            Self::TimeReversed(first, second) => court.time_reversed(first, second),
            Self::DoubleVote(first, second) => court.double_vote(first, second),
            Self::OverlappingVotes(first, second) => court.overlapping_votes(first, second),
            Self::InvalidVote(only) => court.vote_for(only).map(|_| only.payment.verify(network).is_err()),
            Self::UnloggedVote(record, bundle, vote) => court.unlogged_vote(record, bundle, vote),
            Self::ForgedAllowance(cast, signed) => court.forged_allowance(cast, signed),
        };
        guilty?.then_some(Conviction(court.accused)).ok_or(ProofError::NoContradiction)
    }
}

impl SealOrVote {
    fn position(&self) -> (ValidatorIndex, Sequence, Timestamp) {
        match self {
            Self::Seal(Seal { header, .. }) => (header.validator, header.sequence, header.timestamp),
            Self::Vote(_, vote) => (vote.validator, vote.sequence, vote.timestamp),
        }
    }

    fn is_signed_as_a_seal(&self) -> bool {
        !matches!(self, Self::Vote(_, Vote { proof: VoteProof::Signed(_), .. }))
    }
}

struct Court<'a> {
    network: &'a Network,
    accused: ValidatorIndex,
}

impl Court<'_> {
    fn fork(&self, first: &SealOrVote, second: &SealOrVote) -> Result<bool, ProofError> {
        let different_digests = self.verified(first)?.digest != self.verified(second)?.digest;
        let different_seals =
            first.is_signed_as_a_seal() && second.is_signed_as_a_seal() && different_digests;
        let ((_, sequence, timestamp), (_, other_sequence, other_timestamp)) =
            (first.position(), second.position());
        Ok(sequence == other_sequence && (timestamp != other_timestamp || different_seals))
    }

    fn broken_link(&self, first: &Seal, second: &Seal) -> Result<bool, ProofError> {
        let hash = self.verified(&SealOrVote::Seal(*first))?.digest;
        self.verified(&SealOrVote::Seal(*second))?;
        let consecutive = first.header.sequence.0.checked_add(1) == Some(second.header.sequence.0);
        Ok(consecutive && second.header.previous.0 != hash.0)
    }

    fn time_reversed(&self, first: &SealOrVote, second: &SealOrVote) -> Result<bool, ProofError> {
        self.verified(first)?;
        self.verified(second)?;
        let ((_, sequence, timestamp), (_, later_sequence, later_timestamp)) =
            (first.position(), second.position());
        Ok(sequence < later_sequence && timestamp > later_timestamp)
    }

    fn double_vote(&self, first: &PaymentVote, second: &PaymentVote) -> Result<bool, ProofError> {
        let ((id, bundle), (other_id, other_bundle)) = (self.vote_for(first)?, self.vote_for(second)?);
        // The form of the proof is left out: one stamp can be shown both signed and sealed.
        let content = |cast: &PaymentVote| (cast.vote.sequence, cast.vote.timestamp, cast.path.index);
        let same_stamp = bundle == other_bundle && first.vote.exclusions == second.vote.exclusions;
        Ok(id == other_id && !(same_stamp && content(first) == content(second)))
    }

    fn overlapping_votes(&self, first: &PaymentVote, second: &PaymentVote) -> Result<bool, ProofError> {
        let different = self.vote_for(first)?.0 != self.vote_for(second)?.0;
        Ok(different && first.payment.terms.overlaps(&second.payment.terms))
    }

    fn unlogged_vote(&self, record: &Record, bundle: &BundleRoot, vote: &Vote) -> Result<bool, ProofError> {
        let record = record.clone().verify(self.network)?;
        self.signed(vote.validator, vote.signature_check(self.network, bundle)?)?;
        let logged =
            record.stamps.iter().any(|stamp| stamp.bundle == *bundle && stamp.exclusions == vote.exclusions);
        Ok(record.header().sequence == vote.sequence && !logged)
    }

    /// An index has one key for ever, and an honest validator checks the allowance against it before it votes.
    fn forged_allowance(&self, cast: &PaymentVote, signed: &SignedAmendment) -> Result<bool, ProofError> {
        self.vote_for(cast)?;
        let (mut network, terms) = (self.network.clone(), &cast.payment.terms);
        let gives_key = signed.amendment.bank == terms.payer.bank && network.amend(signed).is_ok();
        Ok(gives_key
            && terms.allowance.signature_check(&network, &terms.payer).is_ok_and(|check| !check.holds()))
    }

    fn vote_for(&self, cast: &PaymentVote) -> Result<(PaymentId, BundleRoot), ProofError> {
        let id = cast.payment.id(self.network);
        let place = Place { signature: cast.payment.signature, path: cast.path.clone() };
        let bundle = place.bundle(&id)?;
        self.signed(cast.vote.validator, cast.vote.signature_check(self.network, &bundle)?)?;
        cast.vote.covers(place.index()).then_some((id, bundle)).ok_or(ProofError::Excluded(self.accused))
    }

    fn verified(&self, shown: &SealOrVote) -> Result<SignatureCheck, ProofError> {
        let check = match shown {
            SealOrVote::Seal(seal) => seal.signature_check(self.network),
            SealOrVote::Vote(bundle, vote) => vote.signature_check(self.network, bundle),
        };
        self.signed(shown.position().0, check?)
    }

    fn signed(&self, signer: ValidatorIndex, check: SignatureCheck) -> Result<SignatureCheck, ProofError> {
        if signer != self.accused {
            return Err(ProofError::NoContradiction);
        }
        check.holds().then_some(check).ok_or(ProofError::BadSignature(signer))
    }
}

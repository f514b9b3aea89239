//! Evidence: signed statements that no honest validator makes together.
//!
//! An honest validator has one log, whose timestamps never go back. It votes yes only for valid payments, makes one choice
//! for a payment in each round, says yes to at most one of two rivals in each round, and dates a payment once. Each kind below
//! contradicts one of those facts using nothing but what the validator signed, so no arrangement of honest output verifies.

use serde::de::SeqAccess;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::amendment::SignedAmendment;
use crate::bundle::Place;
use crate::encoding::{Fields, field, fields};
use crate::hash::{BundleRoot, PaymentId};
use crate::network::{Network, ValidatorInfo};
use crate::payment::{Format, Payment};
use crate::proof_error::ProofError;
use crate::seal::{Record, Seal};
use crate::signature::SignatureCheck;
use crate::stamp::Choice;
use crate::units::{Round, Sequence, Term, Timestamp, ValidatorIndex};
use crate::vote::{Vote, VoteProof};

/// Anything signed that says when a seal was made.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SealOrVote {
    /// The seal itself.
    Seal(Seal),
    /// A vote from it, on this bundle.
    Vote(BundleRoot, Vote),
}

/// One validator's vote on one payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct PaymentVote {
    /// The payment.
    pub payment: Payment,
    /// Where it sits in the bundle, perhaps with another signature. For a payment of format 1, only the path is encoded.
    pub place: Place,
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
    /// Two yeses of round 0 for one payment.
    DoubleVote(PaymentVote, PaymentVote),
    /// Yeses of one round for two rivals.
    OverlappingVotes(PaymentVote, PaymentVote),
    /// A yes for an invalid payment.
    InvalidVote(PaymentVote),
    /// A whole seal, and a vote on this bundle that claims to be in it and is not.
    UnloggedVote(Record, BundleRoot, Vote),
    /// A yes for a payment whose allowance is forged, and an amendment that gives the key of the payer's bank.
    ForgedAllowance(PaymentVote, SignedAmendment),
    /// A yes, and a no of the same round to the same payment.
    YesAndNo(PaymentVote, PaymentVote),
    /// Two yeses for one payment that differ on when the first was.
    TwoFirstYeses(PaymentVote, PaymentVote),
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

impl Serialize for PaymentVote {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() || self.payment.terms.format == Format::Two {
            return Self::serialize(self, out);
        }
        (self.payment.terms, &self.place, &self.vote).serialize(out)
    }
}

impl<'de> Deserialize<'de> for PaymentVote {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() { Self::deserialize(input) } else { fields(input) }
    }
}

impl<'de> Fields<'de> for PaymentVote {
    fn read<A: SeqAccess<'de>>(input: &mut A) -> Result<Self, A::Error> {
        let payment: Payment = field(input)?;
        let place = match payment.terms.format {
            Format::One => Place { signature_hash: payment.signature_hash(), path: field(input)? },
            Format::Two => field(input)?,
        };
        Ok(Self { payment, place, vote: field(input)? })
    }
}

impl PaymentVote {
    /// What the vote says of the payment.
    pub fn choice(&self) -> Option<Choice> {
        self.vote.choice(self.place.index())
    }

    fn first_yes(&self) -> Timestamp {
        self.vote.first_yes(self.place.index())
    }
}

impl Evidence {
    /// The evidence that two votes make, if they hold and contradict each other.
    pub fn between(first: PaymentVote, second: PaymentVote, network: &Network) -> Option<Self> {
        let in_round_0 = first.vote.round().max(second.vote.round()) == Round::FIRST;
        let evidence = match (first.choice()?, second.choice()?) {
            (Choice::No, Choice::No) => return None,
            (Choice::Yes, Choice::No) => Self::YesAndNo(first, second),
            (Choice::No, Choice::Yes) => Self::YesAndNo(second, first),
            _ if first.payment.terms != second.payment.terms => Self::OverlappingVotes(first, second),
            _ if in_round_0 => Self::DoubleVote(first, second),
            _ => Self::TwoFirstYeses(first, second),
        };
        evidence.verify(network).is_ok().then_some(evidence)
    }

    /// Who is accused. Believe nothing before [`Self::verify`].
    pub fn accused(&self) -> ValidatorIndex {
        match self {
            Self::Fork(first, _) | Self::TimeReversed(first, _) => first.position().0,
            Self::BrokenLink(first, _) => first.header.validator,
            Self::DoubleVote(first, _)
            | Self::OverlappingVotes(first, _)
            | Self::YesAndNo(first, _)
            | Self::TwoFirstYeses(first, _)
            | Self::InvalidVote(first)
            | Self::ForgedAllowance(first, _) => first.vote.validator,
            Self::UnloggedVote(record, ..) => record.seal.header.validator,
        }
    }

    /// The oldest of the accused's keys that the evidence rests on. Whoever holds that key could have made the evidence alone, by
    /// contradicting what later keys have honestly signed. So it proves nothing against the later keys.
    pub fn term(&self) -> Term {
        // A validator copies a later yes's date from its own first yes, which a proposal may show it under any of its keys.
        // So even the holder of its first key could have caused the contradiction.
        let [first, second] = self.signing_terms();
        if let Self::TwoFirstYeses(..) = self { Term::FIRST } else { first.min(second) }
    }

    /// The operator who is to blame, or `None` if either of two holders of the seat may be.
    ///
    /// Of two holders, each could contradict what the other has honestly signed. A newcomer also dates and repeats its votes of
    /// later rounds by a table that it has inherited, which may be false.
    pub fn holder<'a>(&self, network: &'a Network) -> Option<&'a ValidatorInfo> {
        let is_inheritable =
            matches!(self, Self::OverlappingVotes(first, _) if first.vote.round() != Round::FIRST);
        let oldest = if is_inheritable { Term::FIRST } else { self.term() };
        let [first, second] = self.signing_terms();
        let tenure = network.tenure(self.accused(), first.max(second))?;
        (tenure.first_term <= oldest).then_some(tenure.first)
    }

    fn signing_terms(&self) -> [Term; 2] {
        match self {
            Self::Fork(first, second) | Self::TimeReversed(first, second) => [first.term(), second.term()],
            Self::BrokenLink(first, second) => [first.header.term, second.header.term],
            Self::DoubleVote(first, second)
            | Self::OverlappingVotes(first, second)
            | Self::YesAndNo(first, second)
            | Self::TwoFirstYeses(first, second) => [first.vote.term, second.vote.term],
            Self::InvalidVote(only) | Self::ForgedAllowance(only, _) => [only.vote.term; 2],
            Self::UnloggedVote(record, _, vote) => [record.seal.header.term, vote.term],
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
            Self::YesAndNo(..) => "yes_and_no",
            Self::TwoFirstYeses(..) => "two_first_yeses",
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
            Self::InvalidVote(only) => court.invalid_vote(only),
            Self::UnloggedVote(record, bundle, vote) => court.unlogged_vote(record, bundle, vote),
            Self::ForgedAllowance(cast, signed) => court.forged_allowance(cast, signed),
            Self::YesAndNo(yes, no) => court.yes_and_no(yes, no),
            Self::TwoFirstYeses(first, second) => court.two_first_yeses(first, second),
        };
        guilty?.then_some(Conviction(court.accused)).ok_or(ProofError::NoContradiction)
    }
}

impl SealOrVote {
    /// Which of its validator's keys signed it.
    pub fn term(&self) -> Term {
        match self {
            Self::Seal(seal) => seal.header.term,
            Self::Vote(_, vote) => vote.term,
        }
    }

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
        let content = |cast: &PaymentVote| (cast.vote.sequence, cast.vote.timestamp, cast.place.index());
        let same_stamp = bundle == other_bundle && first.vote.ballot == second.vote.ballot;
        let in_round_0 = first.vote.round().max(second.vote.round()) == Round::FIRST;
        Ok(id == other_id && in_round_0 && !(same_stamp && content(first) == content(second)))
    }

    fn overlapping_votes(&self, first: &PaymentVote, second: &PaymentVote) -> Result<bool, ProofError> {
        let different = self.vote_for(first)?.0 != self.vote_for(second)?.0;
        let in_one_round = first.vote.round() == second.vote.round();
        Ok(different && in_one_round && first.payment.terms.is_rival(&second.payment.terms))
    }

    /// Whether this is a yes for an invalid payment. Anyone can put a false signature on a valid payment's terms, so the
    /// signature shown must be the one in the bundle.
    fn invalid_vote(&self, cast: &PaymentVote) -> Result<bool, ProofError> {
        self.vote_for(cast)?;
        let is_as_voted = cast.place.signature_hash == cast.payment.signature_hash();
        Ok(is_as_voted && cast.payment.verify(self.network).is_err())
    }

    fn yes_and_no(&self, yes: &PaymentVote, no: &PaymentVote) -> Result<bool, ProofError> {
        let same = self.vote_for(yes)?.0 == self.vote_on(no)?.0;
        if no.choice() != Some(Choice::No) {
            return Err(ProofError::NotANo(self.accused));
        }
        Ok(same && yes.vote.round() == no.vote.round())
    }

    fn two_first_yeses(&self, first: &PaymentVote, second: &PaymentVote) -> Result<bool, ProofError> {
        Ok(self.vote_for(first)?.0 == self.vote_for(second)?.0 && first.first_yes() != second.first_yes())
    }

    fn unlogged_vote(&self, record: &Record, bundle: &BundleRoot, vote: &Vote) -> Result<bool, ProofError> {
        let record = record.clone().verify(self.network)?;
        self.signed(vote.validator, vote.signature_check(self.network, bundle)?)?;
        let logged = record.stamps.iter().any(|stamp| stamp.bundle == *bundle && stamp.ballot == vote.ballot);
        Ok(vote.is_logged() && record.header().sequence == vote.sequence && !logged)
    }

    /// An index has one first key for ever, and an honest validator checks the allowance against it before it votes.
    fn forged_allowance(&self, cast: &PaymentVote, signed: &SignedAmendment) -> Result<bool, ProofError> {
        self.vote_for(cast)?;
        let (mut network, terms) = (self.network.clone(), &cast.payment.terms);
        let gives_key = signed.amendment.bank() == Some(terms.payer.bank) && network.amend(signed).is_ok();
        Ok(gives_key
            && terms.allowance.term.is_first()
            && terms.allowance_check(&network).is_ok_and(|check| !check.holds()))
    }

    fn vote_for(&self, cast: &PaymentVote) -> Result<(PaymentId, BundleRoot), ProofError> {
        let voted = self.vote_on(cast)?;
        (cast.choice() == Some(Choice::Yes)).then_some(voted).ok_or(ProofError::Excluded(self.accused))
    }

    fn vote_on(&self, cast: &PaymentVote) -> Result<(PaymentId, BundleRoot), ProofError> {
        let id = cast.payment.id(self.network);
        let bundle = cast.place.bundle(&id)?;
        self.signed(cast.vote.validator, cast.vote.signature_check(self.network, &bundle)?)?;
        Ok((id, bundle))
    }

    fn verified(&self, shown: &SealOrVote) -> Result<SignatureCheck, ProofError> {
        let check = match shown {
            SealOrVote::Seal(seal) => seal.signature_check(self.network),
            // An unlogged vote names no seal, so it can contradict none.
            SealOrVote::Vote(_, vote) if !vote.is_logged() => Err(ProofError::NoContradiction),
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

//! Proofs that a payment can never be confirmed: a quorum of noes of one round, where a yes for a rival counts as a no.
//!
//! They leave fewer yeses in that round than make support, liars' included. So no proposal of a yes holds in the next round,
//! nor in any after. One vote of each validator is all that this takes, so no proof has more than n, however many rivals
//! the payer has made.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use serde::de::SeqAccess;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::{Fields, field, fields};
use crate::hash::PaymentId;
use crate::network::Network;
use crate::payment::{Format, Payment};
use crate::proof_error::ProofError;
use crate::receipt::{Endorsement, Part};
use crate::stamp::Choice;
use crate::units::{Round, Timestamp};
use crate::validator_set::ValidatorSet;
use crate::vote::Vote;

/// A payment, and at most n votes of one round against it. A validator that has several counts once.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct DeathProof {
    /// The payment that is said to be dead.
    pub payment: Payment,
    /// Yeses for its rivals.
    pub rivals: Vec<Endorsement>,
    /// Noes to the payment itself. Format 1 had none, so for its payments the list is not encoded.
    pub noes: Vec<Part>,
}

/// The knowledge that a payment will never be confirmed. Only verification makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Death {
    pub(crate) id: PaymentId,
    round: Round,
    timestamp: Timestamp,
    has_rivals: bool,
}

impl DeathProof {
    /// [`Self::with_noes`] from yeses for rivals alone.
    pub fn new(payment: Payment, rivals: Vec<Endorsement>) -> Self {
        Self::with_noes(payment, Vec::new(), rivals)
    }

    /// The proof that keeps one of these checked votes for each validator, from the round in which most have voted.
    /// Noes are kept first. Then the rival with the most votes keeps all that it can, so a receipt alone stays whole.
    pub fn with_noes(payment: Payment, noes: Vec<Part>, mut rivals: Vec<Endorsement>) -> Self {
        rivals.sort_by_cached_key(|rival| Reverse(rival.votes().count()));
        let mut proof = Self { payment, rivals, noes };
        let mut voters = BTreeMap::<_, ValidatorSet>::new();
        proof.votes().for_each(|vote| _ = voters.entry(vote.round()).or_default().insert(vote.validator));
        let best = voters.iter().min_by_key(|(_, voters)| Reverse(voters.len())).map(|(&round, _)| round);
        let mut counted = ValidatorSet::default();
        let mut counts = |vote: &Vote| Some(vote.round()) == best && counted.insert(vote.validator);
        Part::retain(&mut proof.noes, &mut counts);
        proof.rivals.iter_mut().for_each(|rival| Part::retain(&mut rival.parts, &mut counts));
        proof.rivals.retain(|rival| !rival.parts.is_empty());
        proof
    }

    /// Every vote: the noes, and then the yeses for rivals.
    pub fn votes(&self) -> impl Iterator<Item = &Vote> {
        votes(&self.noes, &self.rivals)
    }

    /// Checks that a quorum voted against the payment in one round.
    pub fn verify(&self, network: &Network) -> Result<Death, ProofError> {
        Death::verify(network, &self.payment, &self.noes, &self.rivals)
    }
}

fn votes<'a>(noes: &'a [Part], rivals: &'a [Endorsement]) -> impl Iterator<Item = &'a Vote> {
    noes.iter().flat_map(|part| &part.votes).chain(rivals.iter().flat_map(Endorsement::votes))
}

impl Death {
    pub(crate) fn verify(
        network: &Network,
        payment: &Payment,
        noes: &[Part],
        rivals: &[Endorsement],
    ) -> Result<Self, ProofError> {
        let quorum = network.quorum();
        if votes(noes, rivals).count() > quorum.validators() {
            return Err(ProofError::TooManyVotes);
        }
        let id = payment.verify(network)?;
        Part::verify_all(network, &id, noes, Choice::No)?;
        for rival in rivals {
            if rival.parts.is_empty() {
                return Err(ProofError::NoVotes);
            }
            if rival.verify(network)?.0 == id || !rival.payment.terms.is_rival(&payment.terms) {
                return Err(ProofError::NotARival);
            }
        }
        let round = votes(noes, rivals).next().map_or(Round::FIRST, Vote::round);
        let mut timestamps = vec![None; quorum.validators()];
        for vote in votes(noes, rivals) {
            if vote.round() != round {
                return Err(ProofError::WrongRound);
            }
            timestamps[vote.validator.as_usize()].get_or_insert(vote.timestamp);
        }
        let (held, needed) = (timestamps.iter().flatten().count(), payment.terms.kind().deadly_noes(quorum));
        if held < needed {
            return Err(ProofError::TooFewVotes { held, needed });
        }
        Ok(Self::from_checked_votes(id, round, &timestamps, !rivals.is_empty()))
    }

    pub(crate) fn from_checked_votes(
        id: PaymentId,
        round: Round,
        votes: &[Option<Timestamp>],
        has_rivals: bool,
    ) -> Self {
        let mut times: Vec<_> = votes.iter().flatten().copied().collect();
        times.sort_unstable();
        Self { id, round, timestamp: times[times.len() / 2], has_rivals }
    }

    /// The payment that is dead.
    pub fn id(&self) -> PaymentId {
        self.id
    }

    /// The round of the votes.
    pub fn round(&self) -> Round {
        self.round
    }

    /// The median of the votes' times. A wallet whose clock is slow learns the time from it.
    pub fn timestamp(&self) -> Timestamp {
        self.timestamp
    }

    /// Whether validators may have given points of the line to this payment or a rival: the proof has a rival, or is of a
    /// later round.
    pub fn shows_a_yes(&self) -> bool {
        self.has_rivals || self.round != Round::FIRST
    }
}

impl Serialize for DeathProof {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() || self.payment.terms.format == Format::Two {
            Self::serialize(self, out)
        } else {
            (&self.payment, &self.rivals).serialize(out)
        }
    }
}

impl<'de> Deserialize<'de> for DeathProof {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() { Self::deserialize(input) } else { fields(input) }
    }
}

impl<'de> Fields<'de> for DeathProof {
    fn read<A: SeqAccess<'de>>(input: &mut A) -> Result<Self, A::Error> {
        let (payment, rivals) = field(input)?;
        Ok(Self { noes: read_noes(&payment, input)?, payment, rivals })
    }
}

pub(crate) fn read_noes<'de, A: SeqAccess<'de>>(
    payment: &Payment,
    input: &mut A,
) -> Result<Vec<Part>, A::Error> {
    if payment.terms.format == Format::One { Ok(Vec::new()) } else { field(input) }
}

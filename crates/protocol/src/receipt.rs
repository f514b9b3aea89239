//! Receipts: a payment and a quorum of yeses of one round, checked with the network file alone.

use serde::{Deserialize, Serialize};

use crate::bounds::{Quorum, Sway};
use crate::bundle::Place;
use crate::hash::PaymentId;
use crate::network::Network;
use crate::payment::Payment;
use crate::proof_error::ProofError;
use crate::stamp::Choice;
use crate::units::{Round, Timestamp};
use crate::vote::Vote;

/// The votes that a payment got in one bundle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Where it sits.
    pub place: Place,
    /// Votes on that bundle that all say the same of it.
    pub votes: Vec<Vote>,
}

/// A payment and any number of yeses of one round for it, one for each validator at most.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endorsement {
    /// The payment.
    pub payment: Payment,
    /// Its votes, by bundle. Retries and hedges can spread them over several.
    pub parts: Vec<Part>,
}

/// An endorsement that is said to have a quorum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Receipt(pub Endorsement);

/// The knowledge that a payment is final. Only verification makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Confirmation {
    pub(crate) id: PaymentId,
    round: Round,
    timestamp: Timestamp,
    sway: Sway,
}

impl Part {
    /// Keeps some of the votes, and the parts that still have any.
    pub(crate) fn retain(parts: &mut Vec<Self>, mut keep: impl FnMut(&Vote) -> bool) {
        parts.iter_mut().for_each(|part| part.votes.retain(&mut keep));
        parts.retain(|part| !part.votes.is_empty());
    }

    /// Checks that the votes are of different validators and one round, and that each says `choice` of the payment `id`.
    /// Returns the time by which each validator dates the payment.
    pub(crate) fn verify_all(
        network: &Network,
        id: &PaymentId,
        parts: &[Self],
        choice: Choice,
    ) -> Result<Vec<Option<Timestamp>>, ProofError> {
        let mut timestamps = vec![None; network.quorum().validators()];
        let (mut votes, mut round) = (Vec::new(), None);
        for part in parts {
            // No signature would cover such a part, so it could be changed unnoticed.
            if part.votes.is_empty() {
                return Err(ProofError::NoVotes);
            }
            let (bundle, index) = (part.place.bundle(id)?, part.place.index());
            for vote in &part.votes {
                let slot = timestamps.get_mut(vote.validator.as_usize());
                let slot = slot.ok_or(ProofError::UnknownValidator(vote.validator))?;
                if slot.replace(vote.first_yes(index)).is_some() {
                    return Err(ProofError::RepeatedValidator(vote.validator));
                }
                if vote.choice(index) != Some(choice) {
                    return Err(match choice {
                        Choice::Yes => ProofError::Excluded(vote.validator),
                        Choice::No => ProofError::NotANo(vote.validator),
                    });
                }
                if *round.get_or_insert(vote.round()) != vote.round() {
                    return Err(ProofError::WrongRound);
                }
                votes.push((bundle, vote));
            }
        }
        Vote::verify_all(network, votes.into_iter())?;
        Ok(timestamps)
    }
}

impl Endorsement {
    /// Every vote.
    pub fn votes(&self) -> impl Iterator<Item = &Vote> {
        self.parts.iter().flat_map(|part| &part.votes)
    }

    /// The round of its votes. Believe nothing before [`Self::verify`].
    pub fn round(&self) -> Round {
        self.votes().next().map_or(Round::FIRST, Vote::round)
    }

    /// Checks the payment and every vote, and returns its id and the time of each validator's first yes.
    pub fn verify(&self, network: &Network) -> Result<(PaymentId, Vec<Option<Timestamp>>), ProofError> {
        let id = self.payment.verify(network)?;
        Ok((id, Part::verify_all(network, &id, &self.parts, Choice::Yes)?))
    }
}

impl Receipt {
    /// The payment that it is for. Believe nothing about it before [`Self::verify`].
    pub fn payment(&self) -> &Payment {
        &self.0.payment
    }

    /// Checks that the payment is valid and has a quorum.
    pub fn verify(&self, network: &Network) -> Result<Confirmation, ProofError> {
        let (id, timestamps) = self.0.verify(network)?;
        network.check_retirements(self.payment().terms.issued_at, self.0.votes().map(Vote::signer))?;
        Confirmation::from_checked_votes(network.quorum(), id, self.0.round(), &timestamps)
    }
}

impl Confirmation {
    pub(crate) fn from_checked_votes(
        quorum: Quorum,
        id: PaymentId,
        round: Round,
        votes: &[Option<Timestamp>],
    ) -> Result<Self, ProofError> {
        let too_few =
            || ProofError::TooFewVotes { held: votes.iter().flatten().count(), needed: quorum.size() };
        let timestamp = quorum.confirmed(votes).ok_or_else(too_few)?;
        Ok(Self { id, round, timestamp, sway: quorum.sway_of_votes_alone(votes) })
    }

    /// The payment that is final.
    pub fn id(&self) -> PaymentId {
        self.id
    }

    /// The round of these votes.
    pub fn round(&self) -> Round {
        self.round
    }

    /// The median of these validators' first yeses. Other readers may hold other votes; only [`Self::sway`] binds.
    pub fn timestamp(&self) -> Timestamp {
        self.timestamp
    }

    /// Where every honest reader's timestamp for the payment lies.
    pub fn sway(&self) -> Sway {
        self.sway
    }
}

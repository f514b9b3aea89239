//! Receipts: a payment and a quorum of votes for it, checked with the network file alone.

use serde::{Deserialize, Serialize};

use crate::bounds::{Quorum, Sway};
use crate::bundle::Place;
use crate::hash::PaymentId;
use crate::network::Network;
use crate::payment::Payment;
use crate::proof_error::ProofError;
use crate::units::Timestamp;
use crate::vote::Vote;

/// The votes that a payment got in one bundle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Part {
    /// Where it sits.
    pub place: Place,
    /// Votes on that bundle that do not leave it out.
    pub votes: Vec<Vote>,
}

/// A payment and any number of votes for it, one for each validator at most.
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
    timestamp: Timestamp,
    sway: Sway,
}

impl Endorsement {
    /// Every vote.
    pub fn votes(&self) -> impl Iterator<Item = &Vote> {
        self.parts.iter().flat_map(|part| &part.votes)
    }

    pub(crate) fn retain(&mut self, mut keep: impl FnMut(&Vote) -> bool) {
        self.parts.iter_mut().for_each(|part| part.votes.retain(&mut keep));
        self.parts.retain(|part| !part.votes.is_empty());
    }

    /// Checks the payment and every vote, and returns its id and each validator's timestamp.
    pub fn verify(&self, network: &Network) -> Result<(PaymentId, Vec<Option<Timestamp>>), ProofError> {
        let id = self.payment.verify(network)?;
        let mut timestamps = vec![None; network.quorum().validators()];
        let mut votes = Vec::new();
        for part in &self.parts {
            // No signature would cover such a part, so it could be changed unnoticed.
            if part.votes.is_empty() {
                return Err(ProofError::NoVotes);
            }
            let bundle = part.place.bundle(&id)?;
            for vote in &part.votes {
                let slot = timestamps.get_mut(vote.validator.as_usize());
                if slot.ok_or(ProofError::UnknownValidator(vote.validator))?.replace(vote.timestamp).is_some()
                {
                    return Err(ProofError::RepeatedValidator(vote.validator));
                }
                if !vote.covers(part.place.index()) {
                    return Err(ProofError::Excluded(vote.validator));
                }
                votes.push((bundle, vote));
            }
        }
        Vote::verify_all(network, votes.into_iter())?;
        Ok((id, timestamps))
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
        Confirmation::from_checked_votes(network.quorum(), id, &timestamps)
    }
}

impl Confirmation {
    pub(crate) fn from_checked_votes(
        quorum: Quorum,
        id: PaymentId,
        votes: &[Option<Timestamp>],
    ) -> Result<Self, ProofError> {
        let too_few =
            || ProofError::TooFewVotes { held: votes.iter().flatten().count(), needed: quorum.size() };
        let timestamp = quorum.confirmed(votes).ok_or_else(too_few)?;
        Ok(Self { id, timestamp, sway: quorum.sway_of_votes_alone(votes) })
    }

    /// The payment that is final.
    pub fn id(&self) -> PaymentId {
        self.id
    }

    /// The median of these votes. Other readers may hold other votes; only [`Self::sway`] binds.
    pub fn timestamp(&self) -> Timestamp {
        self.timestamp
    }

    /// Where every honest reader's timestamp for the payment lies.
    pub fn sway(&self) -> Sway {
        self.sway
    }
}

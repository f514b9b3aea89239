//! Receipts: a payment and a quorum of votes for it, checked with the network file alone.

use serde::{Deserialize, Serialize};

use crate::bounds::{Quorum, Sway};
use crate::bundle::payment_leaf;
use crate::hash::{BundleRoot, PaymentId};
use crate::merkle::Path;
use crate::network::Network;
use crate::payment::{Invalid, Payment};
use crate::signature::Signature;
use crate::units::{Timestamp, ValidatorIndex};
use crate::vote::Vote;

/// Where a payment sits in one bundle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// The payer's signature in that bundle. A payer can sign the same terms in many ways.
    pub signature: Signature,
    /// From the payment to the bundle's root.
    pub path: Path,
}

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

/// Why a proof proves nothing. Checking it again cannot help; fetching it from someone else may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ProofError {
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error("validator {0} is not in the network")]
    UnknownValidator(ValidatorIndex),
    #[error("validator {0} is counted more than once")]
    RepeatedValidator(ValidatorIndex),
    #[error("the signature of validator {0} does not hold")]
    BadSignature(ValidatorIndex),
    #[error("the stamps are not the ones that validator {0} sealed")]
    WrongStamps(ValidatorIndex),
    #[error("the vote of validator {0} leaves the payment out")]
    Excluded(ValidatorIndex),
    #[error("a Merkle path does not lead to its root")]
    BadPath,
    #[error("the receipt is not packed as it must be")]
    BadPacking,
    #[error("this proof is not a receipt")]
    NotAReceipt,
    #[error("a payment or bundle is listed with no votes")]
    NoVotes,
    #[error("{held} votes are too few: {needed} are needed")]
    TooFewVotes { held: usize, needed: usize },
    #[error("a payment offered as a rival does not compete for the same money")]
    NotARival,
    #[error("an honest validator could have signed all of this")]
    NoContradiction,
    #[error("the proof has more votes than any proof needs")]
    TooManyVotes,
    #[error("these votes show no point to be releasable")]
    NothingToRelease,
}

impl Place {
    /// The root of the bundle that has the payment `id` at this place.
    pub fn bundle(&self, id: &PaymentId) -> Result<BundleRoot, ProofError> {
        let root = self.path.root(payment_leaf(id, &self.signature)).ok_or(ProofError::BadPath)?;
        Ok(BundleRoot(root.0))
    }

    /// The payment's position in that bundle.
    pub fn index(&self) -> usize {
        usize::from(self.path.index)
    }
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

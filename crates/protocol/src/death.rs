//! Proofs that a payment can never be confirmed.
//!
//! An honest validator that stamped a rival never stamps the payment. If more than n − α + β validators
//! stamped rivals, then more than n − α of them are honest, and no quorum is left. One vote of each validator
//! is all that this takes, so no proof has more than n, however many rivals the payer has made.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::hash::PaymentId;
use crate::network::Network;
use crate::payment::Payment;
use crate::proof_error::ProofError;
use crate::receipt::Endorsement;
use crate::validator_set::ValidatorSet;

/// A payment, and votes for different payments that overlap it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeathProof {
    /// The payment that is said to be dead.
    pub payment: Payment,
    /// Its rivals, with at most n votes between them. A validator that voted for several counts once.
    pub rivals: Vec<Endorsement>,
}

/// The knowledge that a payment will never be confirmed. Only verification makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Death(PaymentId);

impl DeathProof {
    /// The proof that keeps one vote of each validator. The rival with the most keeps all of its own, so a receipt
    /// among them stays whole.
    pub fn new(payment: Payment, mut rivals: Vec<Endorsement>) -> Self {
        rivals.sort_by_cached_key(|rival| Reverse(rival.votes().count()));
        let mut counted = ValidatorSet::default();
        rivals.iter_mut().for_each(|rival| rival.retain(|vote| counted.insert(vote.validator)));
        rivals.retain(|rival| !rival.parts.is_empty());
        Self { payment, rivals }
    }

    /// Checks that enough validators stamped rivals.
    pub fn verify(&self, network: &Network) -> Result<Death, ProofError> {
        if self.rivals.iter().flat_map(Endorsement::votes).count() > network.quorum().validators() {
            return Err(ProofError::TooManyVotes);
        }
        let id = self.payment.verify(network)?;
        let mut against = vec![false; network.quorum().validators()];
        for rival in &self.rivals {
            if rival.parts.is_empty() {
                return Err(ProofError::NoVotes);
            }
            let (rival_id, votes) = rival.verify(network)?;
            if rival_id == id || !rival.payment.terms.overlaps(&self.payment.terms) {
                return Err(ProofError::NotARival);
            }
            against.iter_mut().zip(votes).for_each(|(against, vote)| *against |= vote.is_some());
        }
        let (held, needed) = (against.iter().filter(|&&against| against).count(), network.quorum().fatal());
        if held >= needed { Ok(Death(id)) } else { Err(ProofError::TooFewVotes { held, needed }) }
    }
}

impl Death {
    /// The payment that is dead.
    pub fn id(&self) -> PaymentId {
        self.0
    }
}

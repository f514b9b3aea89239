//! Proofs that a payment can never be confirmed.
//!
//! An honest validator that stamped a rival never stamps the payment. If more than n − α + β validators
//! stamped rivals, then more than n − α of them are honest, and no quorum is left.

use serde::{Deserialize, Serialize};

use crate::hash::PaymentId;
use crate::network::Network;
use crate::payment::Payment;
use crate::receipt::{Endorsement, ProofError};

/// A payment, and votes for different payments that overlap it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeathProof {
    /// The payment that is said to be dead.
    pub payment: Payment,
    /// Its rivals. A validator that voted for several counts once.
    pub rivals: Vec<Endorsement>,
}

/// The knowledge that a payment will never be confirmed. Only verification makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Death(PaymentId);

impl DeathProof {
    /// Checks that enough validators stamped rivals.
    pub fn verify(&self, network: &Network) -> Result<Death, ProofError> {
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

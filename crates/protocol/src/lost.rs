//! What a validator says of a stamp whose bundle it has lost.
//!
//! A witness keeps each stamped payment's id and range, and not the payment. So after losing its disk a validator may have
//! a stamp in its log whose body nobody holds, and no reader may pass a stamp without knowing what it voted for. A notice
//! tells it. The reader lists those payments as pending, and never takes the validator's head for more than the stamp's
//! time where they are concerned. The bounds and the past-perfect point then hold just as if it had the body.
//!
//! A notice is not a vote: it confirms nothing. A liar gains nothing by one, since it could as well have left the stamp
//! out of its log.

use serde::{Deserialize, Serialize};

use crate::bundle::MAX_BUNDLE_PAYMENTS;
use crate::encoding::starts_with_signer;
use crate::hash::{BundleRoot, Digest, Domain, PaymentId};
use crate::network::Network;
use crate::proof_error::ProofError;
use crate::signature::{SecretKey, Signature, SignatureCheck};
use crate::units::{Sequence, Term, Timestamp, ValidatorIndex};

/// A stamp whose body its validator no longer has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct LostBody {
    /// Whose stamp.
    pub validator: ValidatorIndex,
    /// Which of its keys signs.
    #[serde(default, skip_serializing_if = "Term::is_first")]
    pub term: Term,
    /// The seal that it is under.
    pub sequence: Sequence,
    /// That seal's time.
    pub timestamp: Timestamp,
    /// The bundle.
    pub bundle: BundleRoot,
    /// Every payment of the bundle that the seal voted yes for.
    pub ids: Vec<PaymentId>,
}

starts_with_signer!(LostBody { sequence, timestamp, bundle, ids });

/// A validator's word for a [`LostBody`]. The signature may be false.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LossNotice {
    /// What was signed.
    pub lost: LostBody,
    /// The validator's signature over its hash.
    pub signature: Signature,
}

impl LostBody {
    /// The hash that is signed.
    pub fn hash(&self, network: &Network) -> Digest {
        Domain::Loss.hash(&(network.id(), self))
    }

    /// Signs it, in the term of this key.
    pub fn sign(mut self, network: &Network, validator: &SecretKey) -> LossNotice {
        self.term = network.term_of(self.validator, &validator.public()).unwrap_or(self.term);
        LossNotice { signature: validator.sign(Domain::Loss, &self.hash(network)), lost: self }
    }
}

impl LossNotice {
    /// Checks the signature, and that one bundle could hold the payments.
    pub fn verify(&self, network: &Network) -> Result<&LostBody, ProofError> {
        let (lost, validator) = (&self.lost, self.lost.validator);
        let key = network.validator_key(validator, lost.term)?;
        let check = || SignatureCheck {
            key,
            domain: Domain::Loss,
            digest: lost.hash(network),
            signature: self.signature,
        };
        let holds = lost.ids.len() <= MAX_BUNDLE_PAYMENTS && check().holds();
        holds.then_some(lost).ok_or(ProofError::BadSignature(validator))
    }
}

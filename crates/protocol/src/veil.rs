//! Veils: what a closed network shows a stranger in place of a payment.
//!
//! A veil gives the payment's id and its leaf, so a veiled bundle has the same root as the whole one, and every vote counts
//! as it did. The salt keeps anyone from finding the terms by guessing.

use serde::{Deserialize, Serialize};

use crate::hash::{Digest, PaymentId};
use crate::network::Network;
use crate::payment::{Payment, SignatureHash};
use crate::units::Timestamp;

/// A payment's date, and two hashes that stand for the rest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Veil {
    /// When the payer made it.
    pub issued_at: Timestamp,
    /// The hash of its terms.
    pub terms: Digest,
    /// The hash of its signature.
    pub signature: Digest,
}

impl Veil {
    /// A payment of format 1 has none. It has no salt, and its leaf holds its signature, which gives away its payer.
    pub fn of(network: &Network, payment: &Payment) -> Option<Self> {
        let (terms, signature) = (&payment.terms, Digest(*payment.signature_hash().0.first_chunk()?));
        terms.check_current().ok()?;
        Some(Self { issued_at: terms.issued_at, terms: terms.hash(network), signature })
    }

    /// The payment's id.
    pub fn id(&self) -> PaymentId {
        PaymentId::of(self.issued_at, &self.terms)
    }

    pub(crate) fn signature_hash(&self) -> SignatureHash {
        self.signature.into()
    }
}

//! SHA-256 under named domains, so that no hash or signature can stand in for another kind.

use serde::Serialize;
use sha2::{Digest as _, Sha256};

use crate::encoding;
use crate::fixed::fixed_bytes;

fixed_bytes! {
    /// A SHA-256 hash.
    Digest[32]
}
fixed_bytes! {
    /// The hash of a network's membership. Every signature is bound to it.
    NetworkId[32]
}
fixed_bytes! {
    /// The hash of a payment's terms. It leaves out the payer's signature, so it says nothing of validity.
    PaymentId[32]
}
fixed_bytes! {
    /// The Merkle root of a bundle's payments, signatures included.
    BundleRoot[32]
}
fixed_bytes! {
    /// The hash of a seal's header, which the next seal names.
    SealHash[32]
}

impl SealHash {
    /// What the first seal of a log names as its predecessor.
    pub const GENESIS: Self = Self([0; 32]);
}

/// What a hash or a signature is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant is named after what it hashes")]
pub enum Domain {
    Network,
    Account,
    Allowance,
    Payment,
    PaymentLeaf,
    StampLeaf,
    Node,
    Root,
    Seal,
    Vote,
    Audit,
    Statement,
    Loss,
    Amendment,
    Terms,
    Signature,
    Run,
    No,
    Nonce,
    Expiry,
    Pass,
    Warrant,
    Application,
    Consent,
    Outage,
}

impl Domain {
    /// At most 14 bytes, so that a signature's challenge fits one SHA-512 block.
    pub const fn label(self) -> &'static [u8] {
        match self {
            Self::Network => b"tl/network",
            Self::Account => b"tl/account",
            Self::Allowance => b"tl/allowance",
            Self::Payment => b"tl/payment",
            Self::PaymentLeaf => b"tl/leaf/pay",
            Self::StampLeaf => b"tl/leaf/stamp",
            Self::Node => b"tl/node",
            Self::Root => b"tl/root",
            Self::Seal => b"tl/seal",
            Self::Vote => b"tl/vote",
            Self::Audit => b"tl/audit",
            Self::Statement => b"tl/statement",
            Self::Loss => b"tl/loss",
            Self::Amendment => b"tl/amendment",
            Self::Terms => b"tl/terms",
            Self::Signature => b"tl/signature",
            Self::Run => b"tl/run",
            Self::No => b"tl/no",
            Self::Nonce => b"tl/nonce",
            Self::Expiry => b"tl/expiry",
            Self::Pass => b"tl/pass",
            Self::Warrant => b"tl/warrant",
            Self::Application => b"tl/apply",
            Self::Consent => b"tl/consent",
            Self::Outage => b"tl/outage",
        }
    }

    /// SHA-256 of the label's length, the label, and the parts in order.
    #[inline]
    pub fn hash_bytes(self, parts: &[&[u8]]) -> Digest {
        let mut hasher = self.hasher();
        parts.iter().for_each(|part| hasher.update(part));
        hasher.finish()
    }

    /// [`Self::hash_bytes`] a part at a time, for more than fits in memory.
    #[inline]
    pub fn hasher(self) -> Hasher {
        let (label, mut hasher) = (self.label(), Hasher(Sha256::new()));
        hasher.update(&[label.len() as u8]);
        hasher.update(label);
        hasher
    }

    /// [`Self::hash_bytes`] of a value's wire encoding.
    #[inline]
    pub fn hash<T: Serialize>(self, value: &T) -> Digest {
        // Everything hashed once for each payment or vote fits on the stack.
        match postcard::to_slice(value, &mut [0; 416]) {
            Ok(bytes) => self.hash_bytes(&[bytes]),
            Err(_) => self.hash_bytes(&[&encoding::encode(value)]),
        }
    }
}

/// A hash under a domain, in the making.
pub struct Hasher(Sha256);

impl Hasher {
    /// Adds the next bytes.
    #[inline]
    pub fn update(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    /// The hash of all that was added.
    #[inline]
    pub fn finish(self) -> Digest {
        Digest(self.0.finalize().into())
    }
}

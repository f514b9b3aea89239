//! Ed25519 with ZIP-215 verdicts, under which checking alone and checking in a batch always agree.
//!
//! Without that, a crafted signature could be valid for one validator and forged for another. Keys of
//! small order are refused on top, since anyone can sign for them. Every signature in Tallyline is over a
//! 32-byte hash, namespaced by that hash's [`Domain`].

use commonware_codec::DecodeExt as _;
use commonware_cryptography::{BatchEntry, BatchVerifier as _};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;

use crate::fixed::fixed_bytes;
use crate::hash::{Digest, Domain};

fixed_bytes! {
    /// An Ed25519 public key.
    PublicKey[32]
}
fixed_bytes! {
    /// An Ed25519 signature.
    Signature[64]
}

/// Every y coordinate that encodes a point of order 1, 2, 4 or 8, unreduced ones included.
const SMALL_ORDER_Y: [[u8; 32]; 7] = [
    near_zero(0),
    near_zero(1),
    near_modulus(0xec),
    near_modulus(0xed),
    near_modulus(0xee),
    *b"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05",
    *b"\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a",
];

const fn near_zero(low: u8) -> [u8; 32] {
    let mut y = [0; 32];
    y[0] = low;
    y
}

const fn near_modulus(low: u8) -> [u8; 32] {
    let mut y = [0xff; 32];
    (y[0], y[31]) = (low, 0x7f);
    y
}

impl PublicKey {
    /// Whether this is one of the few keys that anyone can sign for.
    pub fn has_small_order(&self) -> bool {
        let mut y = self.0;
        y[31] &= 0x7f;
        SMALL_ORDER_Y.contains(&y)
    }
}

/// An Ed25519 secret key. It has no `Serialize`, and its `Debug` shows only the public half.
#[derive(Clone)]
pub struct SecretKey {
    inner: signing::SigningKey,
    public: PublicKey,
}

impl SecretKey {
    /// The key that RFC 8032 derives from `seed`.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let inner = signing::SigningKey::decode(bytes::Bytes::copy_from_slice(&seed))
            .expect("any 32 bytes are a seed");
        let public = PublicKey(inner.verifying_key().as_ref().try_into().expect("keys have 32 bytes"));
        Self { inner, public }
    }

    /// A new random key.
    pub fn generate() -> Self {
        Self::from_seed(crate::random::value())
    }

    /// The secret itself, for key files.
    pub fn seed(&self) -> [u8; 32] {
        commonware_codec::Encode::encode(&self.inner).as_ref().try_into().expect("seeds have 32 bytes")
    }

    /// The public half.
    pub fn public(&self) -> PublicKey {
        self.public
    }

    /// Signs a hash. The same hash always gives the same signature.
    pub fn sign(&self, domain: Domain, digest: &Digest) -> Signature {
        Signature(
            self.inner.sign(domain.label(), &digest.0).as_ref().try_into().expect("signatures have 64 bytes"),
        )
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "SecretKey(for {:?})", self.public)
    }
}

/// What checks a batch. Both follow ZIP-215, so the choice changes the cost and never the verdict.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchLibrary {
    /// Uses AVX-512 IFMA or NEON, and otherwise no vector instructions.
    Commonware,
    /// Uses AVX2.
    Zebra,
}

impl BatchLibrary {
    /// The faster one on this CPU.
    pub fn fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if is_x86_feature_detected!("avx2") && !is_x86_feature_detected!("avx512ifma") {
            return Self::Zebra;
        }
        Self::Commonware
    }
}

#[cfg(test)]
thread_local! {
    /// The size of each batch that this thread has checked.
    pub(crate) static BATCHES: std::cell::RefCell<Vec<usize>> = const { std::cell::RefCell::new(Vec::new()) };
}

/// "This key signed this hash", not yet checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignatureCheck {
    /// Who is said to have signed.
    pub key: PublicKey,
    /// What kind of thing was signed.
    pub domain: Domain,
    /// Its hash.
    pub digest: Digest,
    /// The signature.
    pub signature: Signature,
}

impl SignatureCheck {
    /// Checks one signature.
    #[must_use]
    pub fn holds(&self) -> bool {
        let (key, signature) = self.decode();
        !self.key.has_small_order() && key.verify(self.domain.label(), &self.digest.0, &signature)
    }

    /// Checks many signatures at once, several times faster than one by one, and faster still where keys
    /// repeat. The batch's random weights never show in the verdict.
    #[must_use]
    pub fn all_hold(checks: &[Self]) -> bool {
        #[cfg(test)]
        BATCHES.with_borrow_mut(|sizes| sizes.extend((!checks.is_empty()).then_some(checks.len())));
        Self::all_hold_with(BatchLibrary::fastest(), checks)
    }

    /// [`Self::all_hold`] with the library named, so that the two can be compared on any CPU.
    #[must_use]
    pub fn all_hold_with(library: BatchLibrary, checks: &[Self]) -> bool {
        if checks.len() < 3 {
            return checks.iter().all(Self::holds);
        }
        if checks.iter().any(|check| check.key.has_small_order()) {
            return false;
        }
        match library {
            BatchLibrary::Commonware => Self::batch_with_commonware(checks),
            BatchLibrary::Zebra => Self::batch_with_zebra(checks),
        }
    }

    /// The positions of the signatures that do not hold, ascending.
    pub fn failures(checks: &[Self]) -> Vec<usize> {
        // Halving finds a few bad signatures cheaply, but costs a logarithm more than plain checking when most
        // are bad, and a forger chooses which. Two levels bound the cost in both cases.
        const GROUP: usize = 16;
        if Self::all_hold(checks) {
            return Vec::new();
        }
        let suspect = |group: &[Self]| group.len() == checks.len() || !Self::all_hold(group);
        (checks.chunks(GROUP).enumerate())
            .filter(|(_, group)| suspect(group))
            .flat_map(|(number, group)| (number * GROUP..).zip(group))
            .filter_map(|(position, check)| (!check.holds()).then_some(position))
            .collect()
    }

    fn batch_with_commonware(checks: &[Self]) -> bool {
        let decoded: Vec<_> = checks.iter().map(|check| (check, check.decode())).collect();
        signing::VerifyingKey::verify_batch(
            &mut crate::random::generator(),
            &decoded,
            |_, (check, (public_key, signature))| BatchEntry {
                namespace: check.domain.label(),
                message: &check.digest.0,
                public_key,
                signature,
            },
            &Sequential,
        )
    }

    fn batch_with_zebra(checks: &[Self]) -> bool {
        let mut batch = ed25519_zebra::batch::Verifier::new();
        let mut message = Vec::new();
        for check in checks {
            // The other library frames the namespace itself. A label is short, so its length takes one byte.
            let label = check.domain.label();
            message.clear();
            message.push(label.len() as u8);
            message.extend_from_slice(label);
            message.extend_from_slice(&check.digest.0);
            let key = ed25519_zebra::VerificationKeyBytes::from(check.key.0);
            batch.queue((key, ed25519_zebra::Signature::from_bytes(&check.signature.0), &message));
        }
        batch.verify(crate::random::generator()).is_ok()
    }

    fn decode(&self) -> (signing::VerifyingKey, signing::Signature) {
        let key = signing::VerifyingKey::decode(commonware_codec::Copying(&self.key.0));
        let signature = signing::Signature::decode(commonware_codec::Copying(&self.signature.0));
        (key.expect("any 32 bytes decode"), signature.expect("any 64 bytes decode"))
    }
}

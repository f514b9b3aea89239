//! Veils: what a closed network shows a stranger in place of a payment.
//!
//! A veil gives the payment's id and its leaf, so a veiled bundle has the same root as the whole one, and every vote counts
//! as it did. The salt keeps anyone from finding the terms by guessing.

use serde::{Deserialize, Serialize};

use crate::bundle::{Body, Bundle, BundleError, MAX_BUNDLE_PAYMENTS};
use crate::encoding::{self, at_most};
use crate::hash::{BundleRoot, Digest, PaymentId};
use crate::network::Network;
use crate::payment::{Payment, SignatureHash};
use crate::proof_error::ProofError;
use crate::receipt::{Confirmation, Part, Receipt};
use crate::stamp::Choice;
use crate::units::{Round, Timestamp};
use crate::vote::Vote;

/// Starts a veiled body. As a compact body it would have no payments, so nothing that needs payments takes it for one.
const TAG: [u8; 2] = [0, 0];

/// How much of each payment someone is shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sight {
    /// All of it.
    #[default]
    Whole,
    /// Only its [`Veil`].
    Veiled,
}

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

#[derive(Deserialize)]
struct Veils(#[serde(deserialize_with = "at_most::<MAX_BUNDLE_PAYMENTS, _, _>")] Vec<Veil>);

/// A receipt with a veil in place of its payment. A quorum has honest voters, who have checked the payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VeiledReceipt {
    /// What it is for.
    pub veil: Veil,
    /// Its votes, by bundle.
    pub parts: Vec<Part>,
}

impl Sight {
    /// Whether payments are shown.
    pub fn is_whole(&self) -> bool {
        *self == Self::Whole
    }

    /// Decodes a body into a bundle of just this sight. So nobody can pass a veiled body off on someone who needs the whole one.
    pub fn decode(self, network: &Network, body: Body) -> Result<Bundle, BundleError> {
        match self {
            Self::Whole => Bundle::decode(network, body),
            Self::Veiled => body.veils(network).map(Bundle::veiled).ok_or(BundleError::Malformed),
        }
    }

    /// The same, for a body that is said to have `root`.
    pub fn decode_as(self, network: &Network, root: BundleRoot, body: Body) -> Result<Bundle, BundleError> {
        Some(self.decode(network, body)?).filter(|bundle| bundle.root() == root).ok_or(BundleError::WrongRoot)
    }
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

impl Body {
    /// What a stranger gets in its place, unless it is malformed or of format 1.
    pub fn veiled(&self, network: &Network) -> Option<Self> {
        self.veils(network).as_deref().map(Self::of_veils)
    }

    pub(crate) fn of_veils(veils: &[Veil]) -> Self {
        Self(encoding::encode(&(TAG, veils)))
    }

    fn veils(&self, network: &Network) -> Option<Vec<Veil>> {
        match self.0.strip_prefix(&TAG) {
            Some(list) => Some(encoding::decode::<Veils>(list).ok()?.0).filter(|veils| !veils.is_empty()),
            None => self.payments().ok()?.iter().map(|payment| Veil::of(network, payment)).collect(),
        }
    }
}

impl Receipt {
    /// What a stranger gets in its place, unless it is of format 1.
    pub fn veiled(&self, network: &Network) -> Option<VeiledReceipt> {
        Some(VeiledReceipt { veil: Veil::of(network, self.payment())?, parts: self.0.parts.clone() })
    }
}

impl VeiledReceipt {
    /// Checks that the payment has a quorum.
    pub fn verify(&self, network: &Network) -> Result<Confirmation, ProofError> {
        let id = self.veil.id();
        let votes = || self.parts.iter().flat_map(|part| &part.votes);
        let round = votes().next().map_or(Round::FIRST, Vote::round);
        let timestamps = Part::verify_all(network, &id, &self.parts, Choice::Yes)?;
        network.check_retirements(self.veil.issued_at, votes().map(Vote::signer))?;
        Confirmation::from_checked_votes(network.quorum(), id, round, &timestamps)
    }
}

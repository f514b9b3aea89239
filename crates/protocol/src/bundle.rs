//! Bundles: payments that travel and are voted on together. A bundle orders nothing.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use crate::amendment::BankRefusal;
use crate::clearance::Clearance;
use crate::compact;
use crate::encoding::{self, at_most};
use crate::hash::{BundleRoot, Digest, Domain, PaymentId};
use crate::invalid::Invalid;
use crate::known::Known;
use crate::merkle::{Path, Tree};
use crate::network::Network;
use crate::payment::{MAX_PAYMENT_BYTES, Payment, SignatureHash};
use crate::proof_error::ProofError;
use crate::sight::Sight;
use crate::signature::SignatureCheck;
use crate::units::Timestamp;
use crate::veil::Veil;

/// No bundle has more payments than this.
pub const MAX_BUNDLE_PAYMENTS: usize = 1024;

/// No bundle's body is longer than this.
pub const MAX_BODY_BYTES: usize = 2 + MAX_BUNDLE_PAYMENTS * MAX_PAYMENT_BYTES;

/// Every bundle costs every reader a stamp, so it counts as at least this many payments.
pub const LEAST_COST: usize = 16;

/// The bytes a second that every reader and archive fetches for one log, of *lone* bundles: those that no more than β
/// validators have stamped. Liars can invent any number of those.
pub const LONE_BYTES_PER_S: u64 = 256 << 10;

/// Starts a veiled body. As a compact body it would have no payments, so nothing that needs payments takes it for one.
const VEILED_TAG: [u8; 2] = [0, 0];

#[derive(Deserialize)]
struct Veils(#[serde(deserialize_with = "at_most::<MAX_BUNDLE_PAYMENTS, _, _>")] Vec<Veil>);

/// A bundle's payments, encoded and not yet looked at. Cloning it is cheap.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Body(pub Bytes);

/// A decoded and hashed bundle. Its payments may be invalid.
#[derive(Clone, Debug)]
pub struct Bundle {
    body: Body,
    contents: Contents,
    ids: Vec<PaymentId>,
    tree: Tree,
    root: BundleRoot,
}

#[derive(Clone, Debug)]
enum Contents {
    Whole(Vec<Payment>),
    Veiled(Vec<Veil>),
}

/// A bundle whose payments are all valid and all different.
#[derive(Clone, Debug)]
pub struct ValidBundle {
    bundle: Arc<Bundle>,
    bank_refusals: Vec<(usize, BankRefusal)>,
}

/// Where a payment sits in one bundle.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// Stands for the payer's signature in that bundle. A payer can sign the same terms in many ways.
    pub signature_hash: SignatureHash,
    /// From the payment to the bundle's root.
    pub path: Path,
}

/// Why a bundle is refused whole. Its sender is at fault, and retrying cannot help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BundleError {
    #[error("a bundle is 1 to {MAX_BUNDLE_PAYMENTS} well-formed payments")]
    Malformed,
    #[error("the bundle's body does not have the root it was sent under")]
    WrongRoot,
    #[error("payment {index} is in the bundle twice")]
    Repeated { index: u16 },
    #[error("payment {index} of the bundle is invalid: {reason}")]
    Invalid { index: u16, reason: Invalid },
}

/// The leaf covers the id, and so the terms, and the one thing that the id leaves out.
pub(crate) fn payment_leaf(id: &PaymentId, signature: &SignatureHash) -> Digest {
    Domain::PaymentLeaf.hash_bytes(&[&id.0, &signature.0])
}

impl Place {
    /// The root of the bundle that has the payment `id` at this place.
    pub fn bundle(&self, id: &PaymentId) -> Result<BundleRoot, ProofError> {
        let root = self.path.root(payment_leaf(id, &self.signature_hash)).ok_or(ProofError::BadPath)?;
        Ok(BundleRoot(root.0))
    }

    /// The payment's position in that bundle.
    pub fn index(&self) -> usize {
        usize::from(self.path.index)
    }
}

impl Body {
    /// The number of payments that the body says it has, read without decoding them.
    pub fn claimed_count(&self) -> usize {
        let list = self.0.strip_prefix(&[compact::TAG]).unwrap_or(&self.0);
        postcard::take_from_bytes::<u16>(list).map_or(0, |(count, _)| usize::from(count))
    }

    /// What it costs a validator, in payments. The length counts too, since the claimed count may be a lie.
    pub fn cost(&self) -> usize {
        let claimed = self.claimed_count().min(MAX_BUNDLE_PAYMENTS);
        claimed.max(self.0.len() / MAX_PAYMENT_BYTES).max(LEAST_COST)
    }

    /// Decodes the payments without hashing them.
    pub fn payments(&self) -> Result<Vec<Payment>, BundleError> {
        if self.0.len() > MAX_BODY_BYTES || !(1..=MAX_BUNDLE_PAYMENTS).contains(&self.claimed_count()) {
            return Err(BundleError::Malformed);
        }
        let payments = match self.0.strip_prefix(&[compact::TAG]) {
            Some(rest) => compact::decode(rest),
            None => encoding::decode(&self.0).ok(),
        };
        payments.ok_or(BundleError::Malformed)
    }

    /// What a stranger gets in its place, unless it is malformed or of format 1.
    pub fn veiled(&self, network: &Network) -> Option<Self> {
        self.veils(network).as_deref().map(Self::of_veils)
    }

    fn of_veils(veils: &[Veil]) -> Self {
        Self(encoding::encode(&(VEILED_TAG, veils)))
    }

    fn veils(&self, network: &Network) -> Option<Vec<Veil>> {
        match self.0.strip_prefix(&VEILED_TAG) {
            Some(list) => Some(encoding::decode::<Veils>(list).ok()?.0).filter(|veils| !veils.is_empty()),
            None => self.payments().ok()?.iter().map(|payment| Veil::of(network, payment)).collect(),
        }
    }
}

impl Sight {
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

impl Bundle {
    /// Packs 1 to [`MAX_BUNDLE_PAYMENTS`] payments.
    pub fn new(network: &Network, payments: Vec<Payment>) -> Self {
        assert!((1..=MAX_BUNDLE_PAYMENTS).contains(&payments.len()), "callers bound their bundles");
        let body = compact::encode(&payments).unwrap_or_else(|| encoding::encode(&payments));
        Self::hashed(network, Body(body), payments)
    }

    /// Decodes and hashes a body.
    pub fn decode(network: &Network, body: Body) -> Result<Self, BundleError> {
        let payments = body.payments()?;
        Ok(Self::hashed(network, body, payments))
    }

    /// Decodes a body that is said to have `root`.
    pub fn decode_as(network: &Network, root: BundleRoot, body: Body) -> Result<Self, BundleError> {
        Sight::Whole.decode_as(network, root, body)
    }

    /// A bundle as a stranger to a closed network has it.
    pub fn veiled(veils: Vec<Veil>) -> Self {
        let (ids, body) = (Vec::from_iter(veils.iter().map(Veil::id)), Body::of_veils(&veils));
        let tree =
            Tree::new(ids.iter().zip(&veils).map(|(id, veil)| payment_leaf(id, &veil.signature_hash())));
        Self { root: BundleRoot(tree.root().0), body, contents: Contents::Veiled(veils), ids, tree }
    }

    fn hashed(network: &Network, body: Body, payments: Vec<Payment>) -> Self {
        let ids = Payment::ids(network, &payments);
        let leaves = Domain::PaymentLeaf.hash_each(ids.iter().zip(Payment::signature_hashes(&payments)));
        let tree = Tree::new(leaves.into_iter());
        Self { root: BundleRoot(tree.root().0), body, contents: Contents::Whole(payments), ids, tree }
    }

    /// The Merkle root, which names the bundle.
    pub fn root(&self) -> BundleRoot {
        self.root
    }

    /// The encoded payments.
    pub fn body(&self) -> &Body {
        &self.body
    }

    /// The payments. Panics if the bundle is [veiled](Self::veiled). Of the decoders, only [`Sight::Veiled`]'s returns such a
    /// bundle.
    #[inline]
    pub fn payments(&self) -> &[Payment] {
        self.shown().expect("only a stranger's bundles are veiled")
    }

    /// The payments, unless they are veiled.
    #[inline]
    pub fn shown(&self) -> Option<&[Payment]> {
        if let Contents::Whole(payments) = &self.contents { Some(payments) } else { None }
    }

    /// The date of the payment at `index`.
    #[inline]
    pub fn issued_at(&self, index: usize) -> Timestamp {
        match &self.contents {
            Contents::Whole(payments) => payments[index].terms.issued_at,
            Contents::Veiled(veils) => veils[index].issued_at,
        }
    }

    /// The payments' ids, in the same order.
    pub fn ids(&self) -> &[PaymentId] {
        &self.ids
    }

    /// The proof that the payment at `index` is in this bundle.
    pub fn place(&self, index: usize) -> Place {
        let signature_hash = match &self.contents {
            Contents::Whole(payments) => payments[index].signature_hash(),
            Contents::Veiled(veils) => veils[index].signature_hash(),
        };
        Place { signature_hash, path: self.tree.path(index) }
    }

    /// Checks every payment.
    pub fn verify(self: Arc<Self>, network: &Network) -> Result<ValidBundle, BundleError> {
        Self::verify_each(network, vec![self]).remove(0)
    }

    /// Checks several bundles with one batch of signatures. A bad bundle does not change another's verdict.
    pub fn verify_each(network: &Network, bundles: Vec<Arc<Self>>) -> Vec<Result<ValidBundle, BundleError>> {
        Self::verify_unknown(network, bundles, |_, _| Known::default())
    }

    pub(crate) fn leaves(&self) -> &[Digest] {
        self.tree.leaves()
    }

    /// `known` takes a bundle's position and a payment's.
    pub(crate) fn verify_unknown(
        network: &Network,
        bundles: Vec<Arc<Self>>,
        known: impl Fn(usize, usize) -> Known,
    ) -> Vec<Result<ValidBundle, BundleError>> {
        let mut checks = Vec::with_capacity(bundles.iter().map(|bundle| 2 * bundle.ids.len()).sum());
        let append = |(position, bundle): (usize, &Arc<Self>)| {
            let start = checks.len();
            let owners = bundle.append_signature_checks(network, &mut checks, |index| known(position, index));
            owners.inspect_err(|_| checks.truncate(start)).map(|owners| (start..checks.len(), owners))
        };
        let spans: Vec<_> = bundles.iter().enumerate().map(append).collect();
        let all_hold = SignatureCheck::all_hold(&checks);
        let verdicts = bundles.iter().zip(spans).enumerate().map(|(position, (bundle, span))| {
            let (span, owners) = span?;
            let checks = &checks[span];
            match (!all_hold).then(|| first_failure(checks)).flatten() {
                None => {
                    Ok(Clearance::of(network, bundle.payments(), |index| known(position, index).allowance))
                }
                Some(failed) => Err(BundleError::Invalid {
                    index: owners[failed],
                    reason: Invalid::forged(&checks[failed]),
                }),
            }
        });
        let verdicts: Vec<_> = verdicts.collect();
        let all_hold = Clearance::hold_together(verdicts.iter().flatten());
        let cleared = |(bundle, verdict): (_, Result<Clearance, _>)| {
            Ok(ValidBundle { bundle, bank_refusals: verdict?.refusals(all_hold) })
        };
        bundles.into_iter().zip(verdicts).map(cleared).collect()
    }

    /// Appends the checks of the signatures that validity needs and that are not known, and returns the payment's position for each.
    fn append_signature_checks(
        &self,
        network: &Network,
        checks: &mut Vec<SignatureCheck>,
        known: impl Fn(usize) -> Known,
    ) -> Result<Vec<u16>, BundleError> {
        let (start, mut owners) = (checks.len(), Vec::with_capacity(2 * self.ids.len()));
        let mut seen = HashSet::with_capacity_and_hasher(self.ids.len(), Default::default());
        for (index, (payment, id)) in (0..).zip(self.payments().iter().zip(&self.ids)) {
            let invalid = |reason| BundleError::Invalid { index, reason };
            match known(usize::from(index)) {
                Known { payment: true, .. } => {}
                Known { allowance: true, .. } => {
                    checks.push(payment.own_check(network, *id).map_err(invalid)?)
                }
                Known { .. } => checks.extend(payment.signature_checks(network, *id).map_err(invalid)?),
            }
            owners.resize(checks.len() - start, index);
            if !seen.insert(id) {
                return Err(BundleError::Repeated { index });
            }
        }
        Ok(owners)
    }
}

/// Finds the first bad signature by halving, for about twice the cost of one batch however many are bad.
fn first_failure(checks: &[SignatureCheck]) -> Option<usize> {
    if SignatureCheck::all_hold(checks) {
        return None;
    }
    let (mut start, mut end) = (0, checks.len());
    while end - start > 1 {
        let middle = start.midpoint(end);
        if SignatureCheck::all_hold(&checks[start..middle]) { start = middle } else { end = middle }
    }
    Some(start)
}

impl ValidBundle {
    /// Why the payment at `index` must not be stamped, going by the amendments known when the bundle was checked.
    pub fn bank_refusal(&self, index: usize) -> Option<BankRefusal> {
        let found = self.bank_refusals.binary_search_by_key(&index, |&(index, _)| index);
        found.ok().map(|position| self.bank_refusals[position].1)
    }
}

impl std::ops::Deref for ValidBundle {
    type Target = Bundle;
    fn deref(&self) -> &Bundle {
        &self.bundle
    }
}

//! A trial of receipt designs, chosen for a whole network by `TALLYLINE_RECEIPTS`: `sealed`, `bls`, or else a
//! signature on each stamp. See `journal/receipts.md`.
//!
//! BLS signatures add up only if all are over one message, so they leave out each validator's timestamp and
//! sequence number. Such a receipt proves finality and nothing about order. Keys are taken from the network file
//! on trust; a real network would check a proof of possession for each when it is formed.

use std::sync::LazyLock;

use blst::BLST_ERROR::BLST_SUCCESS;
use blst::min_sig as bls;

use crate::fixed::fixed_bytes;
use crate::{
    BundleRoot, Digest, Domain, Exclusions, Network, ProofError, ReceiptBatch, SecretKey, ValidatorIndex,
    Vote, VoteProof,
};

const SUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

fixed_bytes! {
    /// A validator's BLS key, uncompressed.
    FinalityKey[192]
}
fixed_bytes! {
    /// One validator's BLS signature. It is uncompressed, which spares the gateway a square root for each.
    Share[96]
}
fixed_bytes! {
    /// The sum of many shares, compressed.
    Aggregate[48]
}

/// What validators answer a bundle with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReceiptDesign {
    /// The seal and a Merkle path.
    Sealed,
    /// A signature on the stamp.
    Signed,
    /// A [`Share`].
    Bls,
}

/// The design on trial.
pub static RECEIPT_DESIGN: LazyLock<ReceiptDesign> =
    LazyLock::new(|| match std::env::var("TALLYLINE_RECEIPTS").as_deref() {
        Ok("sealed") => ReceiptDesign::Sealed,
        Ok("bls") => ReceiptDesign::Bls,
        _ => ReceiptDesign::Signed,
    });

fn secret(key: &SecretKey) -> bls::SecretKey {
    bls::SecretKey::key_gen(&key.seed(), b"tl/finality").expect("a seed is long enough")
}

fn message(network: &Network, bundle: &BundleRoot, exclusions: &Exclusions) -> Digest {
    Domain::Vote.hash(&(network.id(), exclusions.stamp_leaf(bundle)))
}

impl FinalityKey {
    /// The BLS key that goes with a signing key.
    pub fn of(key: &SecretKey) -> Self {
        Self(secret(key).sk_to_pk().serialize())
    }
}

impl Share {
    pub(crate) fn sign(network: &Network, key: &SecretKey, stamp: &crate::Stamp) -> Self {
        let message = message(network, &stamp.bundle, &stamp.exclusions);
        Self(secret(key).sign(&message.0, SUITE, &[]).serialize())
    }
}

impl Vote {
    /// Whether this is a share or a sum of shares.
    pub fn is_bls(&self) -> bool {
        matches!(self.proof, VoteProof::Share(_) | VoteProof::Summed { .. })
    }

    /// The validators that it speaks for.
    pub fn voters(&self) -> impl Iterator<Item = ValidatorIndex> {
        let signers = if let VoteProof::Summed { signers, .. } = &self.proof { Some(signers) } else { None };
        let many = signers.into_iter().flat_map(Exclusions::iter).map(|index| ValidatorIndex(index as u16));
        many.chain(signers.is_none().then_some(self.validator))
    }

    /// Adds up shares that all have the same exclusions. The timestamp is their median, and is not signed.
    pub fn sum(shares: &[&Self]) -> Option<Self> {
        let point = |vote: &&Self| match &vote.proof {
            VoteProof::Share(share) => bls::Signature::deserialize(&share.0).ok(),
            _ => None,
        };
        let points = shares.iter().map(point).collect::<Option<Vec<_>>>()?;
        let sum = bls::AggregateSignature::aggregate(&points.iter().collect::<Vec<_>>(), false).ok()?;
        let signers = shares.iter().map(|vote| vote.validator.as_usize()).collect();
        let proof = VoteProof::Summed { signers, signature: Aggregate(sum.to_signature().compress()) };
        let mut by_time = shares.to_vec();
        by_time.sort_by_key(|vote| vote.timestamp);
        Some(Self { proof, ..by_time[by_time.len() / 2].clone() })
    }

    /// Checks a share or a sum with two pairings.
    pub fn verify_bls(&self, network: &Network, bundle: &BundleRoot) -> Result<(), ProofError> {
        let bad = ProofError::BadSignature(self.validator);
        let signature = match &self.proof {
            VoteProof::Share(share) => bls::Signature::deserialize(&share.0),
            VoteProof::Summed { signature, .. } => bls::Signature::uncompress(&signature.0),
            _ => return Err(bad),
        };
        let key = |voter| network.finality_key(voter).ok_or(ProofError::UnknownValidator(voter));
        let keys = self.voters().map(key).collect::<Result<Vec<_>, _>>()?;
        let message = message(network, bundle, &self.exclusions);
        let verdict = signature.map_err(|_| bad)?.fast_aggregate_verify(true, &message.0, SUITE, &keys);
        (verdict == BLST_SUCCESS).then_some(()).ok_or(bad)
    }
}

/// The shares among `votes`, in groups that can be added up.
pub fn summable<'a>(votes: impl Iterator<Item = &'a Vote>) -> Vec<Vec<&'a Vote>> {
    let mut groups: Vec<Vec<&Vote>> = Vec::new();
    for vote in votes.filter(|vote| vote.is_bls()) {
        match groups.iter_mut().find(|group| group[0].exclusions == vote.exclusions) {
            Some(group) => group.push(vote),
            None => groups.push(vec![vote]),
        }
    }
    groups
}

impl ReceiptBatch {
    /// The same, with its shares added up.
    #[must_use]
    pub fn summed(mut self) -> Self {
        for certificate in &mut self.certificates {
            let groups = summable(certificate.votes.iter());
            let sums: Vec<_> = groups.iter().filter_map(|group| Vote::sum(group)).collect();
            certificate.votes.retain(|vote| !vote.is_bls());
            certificate.votes.extend(sums);
        }
        self
    }
}

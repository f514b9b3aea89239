//! Votes: one validator's stamp for one bundle, with a proof that stands without the log.
//!
//! There are two proofs of the same statement. The log gives anyone the seal and a Merkle path, about 250
//! bytes. The bundle's sender also gets a signature over the stamp itself, 64 bytes, which keeps receipts
//! small at no cost to readers. An honest validator releases both at the same moment, and a signed stamp
//! that its log does not bear out is evidence.

use serde::{Deserialize, Serialize};

use crate::hash::{BundleRoot, Digest, Domain, SealHash};
use crate::merkle::Path;
use crate::network::Network;
use crate::receipt::ProofError;
use crate::seal::{Gap, Seal, SealHeader};
use crate::signature::{Claim, SecretKey, Signature};
use crate::stamp::{Exclusions, Stamp};
use crate::units::{Sequence, Timestamp, ValidatorIndex};

/// "My seal `sequence`, made at `timestamp`, stamps this bundle but for `exclusions`."
/// The bundle's root is not repeated in each vote; whoever checks it supplies it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// Who votes.
    pub validator: ValidatorIndex,
    /// The seal that holds the stamp.
    pub sequence: Sequence,
    /// That seal's timestamp.
    pub timestamp: Timestamp,
    /// The payments that get no vote.
    pub exclusions: Exclusions,
    /// Why to believe it.
    pub proof: VoteProof,
}

/// The validator's signature, in one of two forms.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VoteProof {
    /// Over the vote itself.
    Signed(Signature),
    /// Over the seal.
    Sealed {
        /// See [`SealHeader::previous`].
        previous: SealHash,
        /// See [`SealHeader::gap`].
        gap: Option<Gap>,
        /// From the stamp to [`SealHeader::stamps`].
        path: Path,
        /// The seal's signature.
        signature: Signature,
    },
}

impl Vote {
    /// Signs `stamp` as part of the seal with this validator, sequence number and timestamp.
    pub fn sign(
        network: &Network,
        key: &SecretKey,
        (validator, sequence, timestamp): (ValidatorIndex, Sequence, Timestamp),
        stamp: &Stamp,
    ) -> Self {
        let digest = signed_digest(network, (validator, sequence, timestamp), stamp.leaf());
        let proof = VoteProof::Signed(key.sign(Domain::Vote, &digest));
        Self { validator, sequence, timestamp, exclusions: stamp.exclusions.clone(), proof }
    }

    /// Whether this is a vote for the payment at `index` of the bundle.
    pub fn covers(&self, index: usize) -> bool {
        !self.exclusions.contains(index)
    }

    /// The signature that must hold for this to be a vote on `bundle`.
    pub fn claim(&self, network: &Network, bundle: &BundleRoot) -> Result<Claim, ProofError> {
        let &Self { validator, sequence, timestamp, .. } = self;
        let leaf = self.exclusions.stamp_leaf(bundle);
        match self.proof {
            VoteProof::Signed(signature) => {
                let key = network.validator(validator).ok_or(ProofError::UnknownValidator(validator))?.key;
                let digest = signed_digest(network, (validator, sequence, timestamp), leaf);
                Ok(Claim { key, domain: Domain::Vote, digest, signature })
            }
            VoteProof::Sealed { previous, gap, ref path, signature } => {
                let stamps = path.root(leaf).ok_or(ProofError::BadPath)?;
                let header = SealHeader { validator, sequence, timestamp, previous, stamps, gap };
                Seal { header, signature }.claim(network)
            }
        }
    }

    /// Checks that this is a vote on `bundle`.
    pub fn verify(&self, network: &Network, bundle: &BundleRoot) -> Result<(), ProofError> {
        self.claim(network, bundle)?.holds().then_some(()).ok_or(ProofError::BadSignature(self.validator))
    }

    /// Checks many votes, each on its own bundle, with one batch of signatures.
    pub fn verify_all<'a>(
        network: &Network,
        votes: impl Iterator<Item = (BundleRoot, &'a Self)>,
    ) -> Result<(), ProofError> {
        let (mut claims, mut voters) = (Vec::new(), Vec::new());
        for (bundle, vote) in votes {
            claims.push(vote.claim(network, &bundle)?);
            voters.push(vote.validator);
        }
        Claim::failures(&claims)
            .first()
            .map_or(Ok(()), |&failed| Err(ProofError::BadSignature(voters[failed])))
    }
}

fn signed_digest(network: &Network, seal: (ValidatorIndex, Sequence, Timestamp), leaf: Digest) -> Digest {
    Domain::Vote.hash(&(network.id(), seal, leaf))
}

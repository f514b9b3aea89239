//! Votes: one validator's stamp for one bundle, with a proof that stands without the log.
//!
//! There are two proofs of the same statement. The log gives anyone the seal and a Merkle path, about 250
//! bytes. The bundle's sender also gets a signature over the stamp itself, 64 bytes, which keeps receipts
//! small at no cost to readers. An honest validator releases both at the same moment, and a signed stamp
//! that its log does not bear out is evidence.

use serde::{Deserialize, Serialize};

use crate::hash::{BundleRoot, Digest, Domain, SealHash};
use crate::merkle::{Path, Tree};
use crate::network::Network;
use crate::proof_error::ProofError;
use crate::seal::{Gap, Record, Seal, SealHeader};
use crate::signature::{SecretKey, Signature, SignatureCheck};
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
    pub fn signature_check(
        &self,
        network: &Network,
        bundle: &BundleRoot,
    ) -> Result<SignatureCheck, ProofError> {
        let &Self { validator, sequence, timestamp, .. } = self;
        let leaf = self.exclusions.stamp_leaf(bundle);
        match self.proof {
            VoteProof::Signed(signature) => {
                let key = network.validator(validator).ok_or(ProofError::UnknownValidator(validator))?.key;
                let digest = signed_digest(network, (validator, sequence, timestamp), leaf);
                Ok(SignatureCheck { key, domain: Domain::Vote, digest, signature })
            }
            VoteProof::Sealed { previous, gap, ref path, signature } => {
                let stamps = path.root(leaf).ok_or(ProofError::BadPath)?;
                let header = SealHeader { validator, sequence, timestamp, previous, stamps, gap };
                Seal { header, signature }.signature_check(network)
            }
        }
    }

    /// Checks that this is a vote on `bundle`.
    pub fn verify(&self, network: &Network, bundle: &BundleRoot) -> Result<(), ProofError> {
        self.signature_check(network, bundle)?
            .holds()
            .then_some(())
            .ok_or(ProofError::BadSignature(self.validator))
    }

    /// Checks many votes, each on its own bundle, with one batch of signatures.
    pub fn verify_all<'a>(
        network: &Network,
        votes: impl Iterator<Item = (BundleRoot, &'a Self)>,
    ) -> Result<(), ProofError> {
        let (mut checks, mut voters) = (Vec::new(), Vec::new());
        for (bundle, vote) in votes {
            checks.push(vote.signature_check(network, &bundle)?);
            voters.push(vote.validator);
        }
        SignatureCheck::failures(&checks)
            .first()
            .map_or(Ok(()), |&failed| Err(ProofError::BadSignature(voters[failed])))
    }
}

impl Record {
    /// The stamp at `index` as a vote that stands alone. There must be such a stamp, among at most
    /// [`MAX_SEAL_STAMPS`](crate::MAX_SEAL_STAMPS), as in any record that has been verified.
    pub fn vote(&self, index: usize) -> Vote {
        self.votes()(index)
    }

    /// [`Self::vote`] for many of the stamps, which are hashed only once.
    pub fn votes(&self) -> impl Fn(usize) -> Vote {
        let (Seal { header, signature }, tree) = (self.seal, Tree::new(self.stamps.iter().map(Stamp::leaf)));
        move |index| Vote {
            validator: header.validator,
            sequence: header.sequence,
            timestamp: header.timestamp,
            exclusions: self.stamps[index].exclusions.clone(),
            proof: VoteProof::Sealed {
                previous: header.previous,
                gap: header.gap,
                path: tree.path(index),
                signature,
            },
        }
    }
}

fn signed_digest(network: &Network, seal: (ValidatorIndex, Sequence, Timestamp), leaf: Digest) -> Digest {
    Domain::Vote.hash(&(network.id(), seal, leaf))
}

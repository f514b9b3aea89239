//! Proofs as files: what `tallyline verify` reads and the HTTP API serves.

use serde::{Deserialize, Serialize};

use crate::death::{Death, DeathProof};
use crate::encoding;
use crate::evidence::{Conviction, Evidence};
use crate::hash::NetworkId;
use crate::network::Network;
use crate::packed::PackedReceipt;
use crate::proof_error::ProofError;
use crate::receipt::{Confirmation, Endorsement, Receipt};
use crate::release::{Release, ReleaseProof};

const MAGIC: [u8; 4] = *b"TLY1";

/// Any proof that stands alone.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProofFile {
    /// A payment is final.
    Receipt(Receipt),
    /// A payment never will be.
    Death(DeathProof),
    /// A validator broke the rules.
    Evidence(Box<Evidence>),
    /// A release of format 1, which proves nothing any more.
    OldRelease(Vec<Endorsement>),
    /// A payment is final, in fewer bytes.
    Packed(PackedReceipt),
    /// Some of an account's money can never reach anyone else.
    Release(ReleaseProof),
}

/// What a [`ProofFile`] proved.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "one for each kind of file")]
pub enum Verdict {
    Confirmed(Confirmation),
    Dead(Death),
    Convicted(Conviction),
    Releasable(Release),
}

/// Why bytes are not a proof for this network. Reading them again cannot help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum FileError {
    #[error("this is not a Tallyline proof")]
    NotAProof,
    #[error("the proof is for another network, {0}")]
    WrongNetwork(NetworkId),
    #[error("the proof is damaged: {0}")]
    Damaged(#[from] encoding::DecodeError),
}

impl ProofFile {
    /// What every such file begins with.
    pub const MAGIC: [u8; 4] = MAGIC;

    /// The file's bytes.
    pub fn encode(&self, network: &Network) -> bytes::Bytes {
        encoding::encode(&(MAGIC, network.id(), self))
    }

    /// Reads a file. A proof has one encoding, so no bit of it can change unnoticed.
    pub fn decode(network: &Network, bytes: &[u8]) -> Result<Self, FileError> {
        let rest = bytes.strip_prefix(&MAGIC).ok_or(FileError::NotAProof)?;
        let (id, proof) = rest.split_first_chunk().ok_or(encoding::DecodeError::Truncated)?;
        if *id != network.id().0 {
            return Err(FileError::WrongNetwork(NetworkId(*id)));
        }
        Ok(encoding::decode_canonical(proof)?)
    }

    /// The receipt that it holds, packed or not, which is yet to be verified.
    pub fn into_receipt(self, network: &Network) -> Result<Receipt, ProofError> {
        match self {
            Self::Receipt(receipt) => Ok(receipt),
            Self::Packed(packed) => packed.unpack(network),
            _ => Err(ProofError::NotAReceipt),
        }
    }

    /// Checks the proof.
    pub fn verify(&self, network: &Network) -> Result<Verdict, ProofError> {
        match self {
            Self::Receipt(receipt) => receipt.verify(network).map(Verdict::Confirmed),
            Self::Packed(packed) => packed.unpack(network)?.verify(network).map(Verdict::Confirmed),
            Self::Death(proof) => proof.verify(network).map(Verdict::Dead),
            Self::Evidence(evidence) => evidence.verify(network).map(Verdict::Convicted),
            Self::OldRelease(_) => Err(ProofError::OldFormat),
            Self::Release(proof) => proof.verify(network).map(Verdict::Releasable),
        }
    }
}

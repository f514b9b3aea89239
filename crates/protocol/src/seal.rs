//! Seals: the signed, hash-chained records of a validator's log, one for each group commit.

use serde::{Deserialize, Serialize};

use crate::encoding::starts_with_signer;
use crate::hash::{Digest, Domain, NetworkId, SealHash};
use crate::merkle::Tree;
use crate::network::Network;
use crate::proof_error::ProofError;
use crate::signature::{SecretKey, Signature, SignatureCheck};
use crate::stamp::Stamp;
use crate::units::{Sequence, Term, Timestamp, ValidatorIndex};

/// No seal has more stamps than this.
pub const MAX_SEAL_STAMPS: usize = 1024;

/// A time in which a validator knows that it was not receiving. It stamps nothing strictly inside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The timestamp of an earlier seal, after which there have been only heartbeats.
    pub from: Timestamp,
    /// The timestamp of the seal that declares it.
    pub to: Timestamp,
}

/// What a seal says: "this is all that I stamped since my last seal".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct SealHeader {
    /// Whose log this is.
    pub validator: ValidatorIndex,
    /// Which of its keys signs.
    #[serde(default, skip_serializing_if = "Term::is_first")]
    pub term: Term,
    /// The position in that log.
    pub sequence: Sequence,
    /// The time of every vote in it. It never goes back along the log.
    pub timestamp: Timestamp,
    /// The hash of the seal before it.
    pub previous: SealHash,
    /// The Merkle root of its stamps.
    pub stamps: Digest,
    /// Whether the validator was away since the seal before it.
    pub gap: Option<Gap>,
}

starts_with_signer!(SealHeader { sequence, timestamp, previous, stamps, gap });

/// A signed header. The signature may be false.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seal {
    /// What was signed.
    pub header: SealHeader,
    /// The validator's signature over the header's hash.
    pub signature: Signature,
}

/// A seal with its stamps, as readers get it. With no stamps it is a heartbeat.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// The seal.
    pub seal: Seal,
    /// The stamps under it, in order.
    pub stamps: Vec<Stamp>,
}

/// A record whose stamps match its seal and whose signature holds. Its place in the chain is not checked.
#[derive(Clone, Debug)]
pub struct VerifiedRecord {
    record: Record,
    hash: SealHash,
}

impl SealHeader {
    /// The value of [`Self::stamps`] for at most [`MAX_SEAL_STAMPS`] stamps.
    pub fn stamps_root(stamps: &[Stamp]) -> Digest {
        Tree::new(stamps.iter().map(Stamp::leaf)).root()
    }

    /// The hash that is signed, and that the next seal names. It leaves out the term, so a new key can sign the whole log, and the
    /// old one can be destroyed at once.
    pub fn hash(&self, network: &Network) -> SealHash {
        self.hash_in(network.id())
    }

    /// [`Self::hash`], for whoever has only the network's id.
    pub fn hash_in(&self, network: NetworkId) -> SealHash {
        SealHash(Domain::Seal.hash(&(network, Self { term: Term::FIRST, ..*self })).0)
    }

    /// Whether both have one hash, though they may be signed in different terms.
    pub fn is_same_seal(&self, other: &Self) -> bool {
        *self == Self { term: self.term, ..*other }
    }

    /// Signs the header, in the term of this key.
    pub fn sign(mut self, network: &Network, validator: &SecretKey) -> Seal {
        self.term = network.term_of(self.validator, &validator.public()).unwrap_or(self.term);
        Seal { signature: validator.sign(Domain::Seal, &Digest(self.hash(network).0)), header: self }
    }
}

impl Seal {
    /// The signature to check. Its digest is the seal's hash.
    pub fn signature_check(&self, network: &Network) -> Result<SignatureCheck, ProofError> {
        let key = network.validator_key(self.header.validator, self.header.term)?;
        let digest = Digest(self.header.hash(network).0);
        Ok(SignatureCheck { key, domain: Domain::Seal, digest, signature: self.signature })
    }

    /// Checks the signature.
    pub fn verify(&self, network: &Network) -> Result<SealHash, ProofError> {
        let check = self.signature_check(network)?;
        check
            .holds()
            .then_some(SealHash(check.digest.0))
            .ok_or(ProofError::BadSignature(self.header.validator))
    }
}

impl Record {
    /// Checks the stamps and the signature.
    pub fn verify(self, network: &Network) -> Result<VerifiedRecord, ProofError> {
        Self::verify_each(network, vec![self]).remove(0)
    }

    /// [`Self::verify`] for many records, with the signatures checked in one batch.
    pub fn verify_each(network: &Network, records: Vec<Self>) -> Vec<Result<VerifiedRecord, ProofError>> {
        let (mut checks, mut owners) = (Vec::with_capacity(records.len()), Vec::with_capacity(records.len()));
        let mut verdicts = Vec::with_capacity(records.len());
        for (position, record) in records.into_iter().enumerate() {
            verdicts.push(record.signature_check(network).map(|check| {
                checks.push(check);
                owners.push((position, record.seal.header.validator));
                VerifiedRecord { record, hash: SealHash(check.digest.0) }
            }));
        }
        for (position, validator) in
            SignatureCheck::failures(&checks).into_iter().map(|failed| owners[failed])
        {
            verdicts[position] = Err(ProofError::BadSignature(validator));
        }
        verdicts
    }

    fn signature_check(&self, network: &Network) -> Result<SignatureCheck, ProofError> {
        if self.stamps.len() > MAX_SEAL_STAMPS
            || SealHeader::stamps_root(&self.stamps) != self.seal.header.stamps
        {
            return Err(ProofError::WrongStamps(self.seal.header.validator));
        }
        self.seal.signature_check(network)
    }
}

impl VerifiedRecord {
    /// The seal's hash.
    pub fn hash(&self) -> SealHash {
        self.hash
    }

    /// The seal's header.
    pub fn header(&self) -> &SealHeader {
        &self.record.seal.header
    }

    /// The record itself.
    pub fn into_record(self) -> Record {
        self.record
    }
}

impl std::ops::Deref for VerifiedRecord {
    type Target = Record;
    fn deref(&self) -> &Record {
        &self.record
    }
}

//! Votes: one validator's stamp for one bundle, with a proof that stands without the log.
//!
//! There are two proofs of the same statement. The log gives anyone the seal and a Merkle path, about 250
//! bytes. The bundle's sender also gets a signature over the stamp itself, 64 bytes, which keeps receipts
//! small at no cost to readers. An honest validator releases both at the same moment, and a signed stamp
//! that its log does not bear out is evidence.
//!
//! A bundle that gets only noes is not logged unless an archive sent it, or anyone could fill the log with dead
//! payments. Those noes are signed under a label of their own, which says nothing about the log and is never a yes.

use serde::{Deserialize, Serialize};

use crate::encoding::{signer, starts_with_signer};
use crate::hash::{BundleRoot, Digest, Domain, SealHash};
use crate::merkle::{Path, Tree};
use crate::network::Network;
use crate::proof_error::ProofError;
use crate::seal::{Gap, Record, Seal, SealHeader};
use crate::signature::{SecretKey, Signature, SignatureCheck};
use crate::stamp::{Ballot, Choice, Stamp};
use crate::units::{Round, Sequence, Term, Timestamp, ValidatorIndex};

/// The most that one vote adds to a proof, with a place and a payment of its own.
pub const MAX_PROOF_BYTES_PER_VOTE: usize = 3200;

/// "My seal `sequence`, made at `timestamp`, stamps this bundle with `ballot`."
/// The bundle's root is not repeated in each vote; whoever checks it supplies it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Vote {
    /// Who votes.
    pub validator: ValidatorIndex,
    /// Which of its keys signs.
    #[serde(default, skip_serializing_if = "Term::is_first")]
    pub term: Term,
    /// The seal that holds the stamp.
    pub sequence: Sequence,
    /// That seal's timestamp.
    pub timestamp: Timestamp,
    /// What each payment gets.
    pub ballot: Ballot,
    /// Why to believe it.
    pub proof: VoteProof,
}

starts_with_signer!(Vote { sequence, timestamp, ballot, proof });

/// The validator's signature, in one of three forms.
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
    /// Over noes of round 0 that are in no log. The vote's sequence number means nothing.
    Unlogged(Signature),
}

impl Vote {
    /// Signs `stamp` as part of the seal with this validator, sequence number and timestamp.
    pub fn sign(
        network: &Network,
        key: &SecretKey,
        (validator, sequence, timestamp): (ValidatorIndex, Sequence, Timestamp),
        stamp: &Stamp,
    ) -> Self {
        let term = network.term_of(validator, &key.public()).unwrap_or_default();
        let digest =
            digest(Domain::Vote, network, (signer(validator, term), sequence, timestamp), stamp.leaf());
        let proof = VoteProof::Signed(key.sign(Domain::Vote, &digest));
        Self { validator, term, sequence, timestamp, ballot: stamp.ballot.clone(), proof }
    }

    /// Signs the noes of a stamp of round 0 that is not logged.
    pub fn sign_unlogged(
        network: &Network,
        key: &SecretKey,
        validator: ValidatorIndex,
        timestamp: Timestamp,
        stamp: &Stamp,
    ) -> Self {
        let (term, sequence) = (network.term_of(validator, &key.public()).unwrap_or_default(), Sequence(0));
        let digest =
            digest(Domain::No, network, (signer(validator, term), sequence, timestamp), stamp.leaf());
        let proof = VoteProof::Unlogged(key.sign(Domain::No, &digest));
        Self { validator, term, sequence, timestamp, ballot: stamp.ballot.clone(), proof }
    }

    /// Who signed, and with which key.
    #[inline]
    pub fn signer(&self) -> (ValidatorIndex, Term) {
        (self.validator, self.term)
    }

    /// Whether it claims to be in its validator's log.
    #[inline]
    pub fn is_logged(&self) -> bool {
        !matches!(self.proof, VoteProof::Unlogged(_))
    }

    /// The round.
    #[inline]
    pub fn round(&self) -> Round {
        self.ballot.round()
    }

    /// What it says of the payment at `index` of the bundle.
    #[inline]
    pub fn choice(&self, index: usize) -> Option<Choice> {
        self.ballot.choice(index).filter(|&choice| choice == Choice::No || self.is_logged())
    }

    /// Whether it says yes to the payment at `index`, in whichever round.
    #[inline]
    pub fn covers(&self, index: usize) -> bool {
        self.choice(index) == Some(Choice::Yes)
    }

    /// The time by which the validator dates the payment at `index`, if it says yes to that. Bounds use this.
    #[inline]
    pub fn first_yes(&self, index: usize) -> Timestamp {
        self.ballot.first_yes(index, self.timestamp)
    }

    /// The signature that must hold for this to be a vote on `bundle`.
    pub fn signature_check(
        &self,
        network: &Network,
        bundle: &BundleRoot,
    ) -> Result<SignatureCheck, ProofError> {
        let &Self { validator, term, sequence, timestamp, .. } = self;
        let leaf = self.ballot.stamp_leaf(bundle);
        let (domain, signature) = match self.proof {
            VoteProof::Signed(signature) => (Domain::Vote, signature),
            VoteProof::Unlogged(signature) if self.round() == Round::FIRST => (Domain::No, signature),
            VoteProof::Unlogged(_) => return Err(ProofError::WrongRound),
            VoteProof::Sealed { previous, gap, ref path, signature } => {
                let stamps = path.root(leaf).ok_or(ProofError::BadPath)?;
                let header = SealHeader { validator, term, sequence, timestamp, previous, stamps, gap };
                return Seal { header, signature }.signature_check(network);
            }
        };
        let digest = digest(domain, network, (signer(validator, term), sequence, timestamp), leaf);
        Ok(SignatureCheck { key: network.validator_key(validator, term)?, domain, digest, signature })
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
        crate::known::votes::failures(checks)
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
            term: header.term,
            sequence: header.sequence,
            timestamp: header.timestamp,
            ballot: self.stamps[index].ballot.clone(),
            proof: VoteProof::Sealed {
                previous: header.previous,
                gap: header.gap,
                path: tree.path(index),
                signature,
            },
        }
    }
}

fn digest(domain: Domain, network: &Network, seal: (u32, Sequence, Timestamp), leaf: Digest) -> Digest {
    domain.hash(&(network.id(), seal, leaf))
}

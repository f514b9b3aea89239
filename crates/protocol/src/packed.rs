//! A receipt of sealed votes in about half the bytes.
//!
//! Every validator's tree is different, so their paths share little. But the trees are over the same few stamps, those
//! of the bundles that were sent at about the same moment. So those leaves are listed once, and each vote says which of
//! them its seal has, at a byte each. Unpacking makes an ordinary receipt, and only that is believed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::bundle::Place;
use crate::encoding::starts_with_signer;
use crate::hash::{BundleRoot, Digest, SealHash};
use crate::merkle::Tree;
use crate::network::Network;
use crate::payment::Payment;
use crate::proof_error::ProofError;
use crate::receipt::{Endorsement, Part, Receipt};
use crate::seal::{Gap, MAX_SEAL_STAMPS, Record, Seal, SealHeader};
use crate::signature::Signature;
use crate::stamp::{Ballot, Stamp};
use crate::units::{Sequence, Term, Timestamp, ValidatorIndex};
use crate::vote::{Vote, VoteProof};

/// A [`Receipt`] whose votes share their seals' leaves.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PackedReceipt {
    /// The payment.
    pub payment: Payment,
    /// The time that the votes count from.
    pub earliest: Timestamp,
    /// The leaves of the seals' other stamps, ascending, and each in use.
    pub leaves: Vec<Digest>,
    /// The votes, by bundle.
    pub parts: Vec<(Place, Vec<PackedVote>)>,
}

/// A sealed [`Vote`], with its seal's leaves in place of a path.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the rest are as in a vote")]
#[serde(remote = "Self")]
pub struct PackedVote {
    pub validator: ValidatorIndex,
    #[serde(default, skip_serializing_if = "Term::is_first")]
    pub term: Term,
    pub sequence: Sequence,
    /// Since [`PackedReceipt::earliest`].
    pub delay_us: u64,
    pub ballot: Ballot,
    pub previous: SealHash,
    pub gap: Option<Gap>,
    /// The seal's stamps before this one, as positions in [`PackedReceipt::leaves`].
    pub before: Vec<u64>,
    /// And those after it.
    pub after: Vec<u64>,
    pub signature: Signature,
}

starts_with_signer!(PackedVote { sequence, delay_us, ballot, previous, gap, before, after, signature });

impl PackedReceipt {
    /// Each vote is given as the payment's place in a bundle, a record, and the position of that bundle's stamp in it.
    pub fn new(payment: Payment, votes: &[(Place, Record, usize)]) -> Self {
        let others = |(_, record, own): &(Place, Record, usize)| {
            let mut leaves: Vec<_> = record.stamps.iter().map(Stamp::leaf).collect();
            leaves.remove(*own);
            leaves
        };
        let others: Vec<_> = votes.iter().map(others).collect();
        let leaves = Vec::from_iter(others.iter().flatten().copied().collect::<BTreeSet<_>>());
        let earliest =
            votes.iter().map(|(_, record, _)| record.seal.header.timestamp).min().unwrap_or_default();
        let mut parts: Vec<(Place, Vec<_>)> = Vec::new();
        for (&(ref place, ref record, own), others) in votes.iter().zip(others) {
            let mut before: Vec<_> =
                others.iter().map(|leaf| leaves.partition_point(|it| it < leaf) as u64).collect();
            let (after, ballot) = (before.split_off(own), record.stamps[own].ballot.clone());
            let Seal {
                header: SealHeader { validator, term, sequence, timestamp, previous, gap, .. },
                signature,
            } = record.seal;
            let delay_us = timestamp.0 - earliest.0;
            let vote = PackedVote {
                validator,
                term,
                sequence,
                delay_us,
                ballot,
                previous,
                gap,
                before,
                after,
                signature,
            };
            match parts.iter_mut().find(|(held, _)| held == place) {
                Some((_, votes)) => votes.push(vote),
                None => parts.push((place.clone(), vec![vote])),
            }
        }
        Self { payment, earliest, leaves, parts }
    }

    /// Whether its leaves take fewer bytes than the paths that they replace. With few validators and large seals they do not.
    pub fn is_smaller(&self) -> bool {
        let others =
            self.parts.iter().flat_map(|(_, votes)| votes).map(|vote| vote.before.len() + vote.after.len());
        let path_hashes: usize = others.clone().map(|others| (others + 1).ilog2() as usize).sum();
        self.leaves.len() + others.sum::<usize>() / size_of::<Digest>() <= path_hashes
    }

    /// The receipt that it stands for, which is yet to be verified.
    pub fn unpack(&self, network: &Network) -> Result<Receipt, ProofError> {
        let (id, votes) = (self.payment.id(network), || self.parts.iter().flat_map(|(_, votes)| votes));
        // The first two conditions bound the hashing. The others require each leaf to be listed once, in order, and used, so that
        // no bit of the file can change unnoticed.
        let is_tight = votes().count() <= network.quorum().validators()
            && votes().all(|vote| vote.before.len() + vote.after.len() < MAX_SEAL_STAMPS)
            && self.leaves.is_sorted_by(|lower, higher| lower < higher)
            && (votes().flat_map(|vote| vote.before.iter().chain(&vote.after)).map(|&leaf| leaf as usize))
                .collect::<BTreeSet<_>>()
                .into_iter()
                .eq(0..self.leaves.len());
        if !is_tight {
            return Err(ProofError::BadPacking);
        }
        let part = |(place, votes): &(Place, Vec<PackedVote>)| {
            let bundle = place.bundle(&id)?;
            let votes = votes.iter().map(|vote| self.vote(vote, &bundle)).collect::<Result<_, _>>()?;
            Ok(Part { place: place.clone(), votes })
        };
        let parts = self.parts.iter().map(part).collect::<Result<_, ProofError>>()?;
        Ok(Receipt(Endorsement { payment: self.payment, parts }))
    }

    fn vote(&self, vote: &PackedVote, bundle: &BundleRoot) -> Result<Vote, ProofError> {
        let &PackedVote { validator, term, sequence, previous, gap, signature, .. } = vote;
        let mut leaves: Vec<_> =
            vote.before.iter().chain(&vote.after).map(|&at| self.leaves[at as usize]).collect();
        leaves.insert(vote.before.len(), vote.ballot.stamp_leaf(bundle));
        let path = Tree::new(leaves.into_iter()).path(vote.before.len());
        let timestamp = Timestamp(self.earliest.0.checked_add(vote.delay_us).ok_or(ProofError::BadPacking)?);
        let proof = VoteProof::Sealed { previous, gap, path, signature };
        Ok(Vote { validator, term, sequence, timestamp, ballot: vote.ballot.clone(), proof })
    }
}

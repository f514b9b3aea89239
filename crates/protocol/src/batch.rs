//! Receipts for many payments at once. Payments of one bundle share its votes, so a client with thousands
//! in flight receives and checks those votes once.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::bounds::Quorum;
use crate::bundle::Place;
use crate::encoding;
use crate::file::ProofFile;
use crate::hash::{BundleRoot, PaymentId};
use crate::network::Network;
use crate::payment::Payment;
use crate::proof_error::ProofError;
use crate::receipt::{Confirmation, Endorsement, Part, Receipt};
use crate::stamp::Exclusions;
use crate::vote::Vote;

/// Votes on one bundle. Each may leave out some of its payments.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    /// The bundle.
    pub bundle: BundleRoot,
    /// The votes.
    pub votes: SharedVotes,
}

/// A list of votes that many receipts have in common. Its clones share the votes, and one encoding of them.
#[derive(Clone, Debug, Deserialize)]
#[serde(from = "Vec<Vote>")]
pub struct SharedVotes(Arc<(Vec<Vote>, OnceLock<Bytes>)>);

/// Where a payment sits in one of the batch's bundles.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchPlace {
    /// An index into [`ReceiptBatch::certificates`].
    pub certificate: u16,
    /// The place in that bundle.
    pub place: Place,
}

/// One payment of a batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchEntry {
    /// Its id. The client already has the payment.
    pub id: PaymentId,
    /// The bundles in which it has votes.
    pub places: Vec<BatchPlace>,
}

/// Payments that are each said to have a quorum among some shared votes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptBatch {
    /// The votes.
    pub certificates: Vec<Certificate>,
    /// The payments.
    pub entries: Vec<BatchEntry>,
}

/// A batch in which every payment has a quorum.
#[derive(Clone, Debug)]
pub struct VerifiedBatch {
    batch: ReceiptBatch,
    confirmations: Vec<Confirmation>,
}

impl ReceiptBatch {
    /// The batch that says of payment `id` what a receipt with these parts does.
    pub fn of_one(id: PaymentId, parts: Vec<Part>) -> Result<Self, ProofError> {
        let (mut certificates, mut places) = (Vec::new(), Vec::new());
        for (certificate, Part { place, votes }) in (0..=u16::MAX).zip(parts) {
            certificates.push(Certificate { bundle: place.bundle(&id)?, votes: votes.into() });
            places.push(BatchPlace { certificate, place });
        }
        Ok(Self { certificates, entries: vec![BatchEntry { id, places }] })
    }

    /// Checks every vote, every path, and every payment's quorum.
    pub fn verify(self, network: &Network) -> Result<VerifiedBatch, ProofError> {
        let votes =
            self.certificates.iter().flat_map(|held| held.votes.iter().map(|vote| (held.bundle, vote)));
        Vote::verify_all(network, votes)?;

        // Payments that sit in one bundle and that no vote leaves out all have the same timestamps.
        let disputed: Vec<_> = self.certificates.iter().map(Certificate::left_out_by_any).collect();
        let mut shared: Vec<Option<Confirmation>> = vec![None; self.certificates.len()];
        let mut confirmations = Vec::with_capacity(self.entries.len());
        for entry in &self.entries {
            self.check_places(entry)?;
            confirmations.push(match &entry.places[..] {
                [only] if !disputed[usize::from(only.certificate)].contains(only.place.index()) => {
                    let slot = &mut shared[usize::from(only.certificate)];
                    let mut confirmation = slot.map_or_else(|| self.count(network.quorum(), entry), Ok)?;
                    confirmation.id = entry.id;
                    *slot.insert(confirmation)
                }
                _ => self.count(network.quorum(), entry)?,
            });
        }
        Ok(VerifiedBatch { batch: self, confirmations })
    }

    /// The stand-alone receipt of `entry`, with no more votes than it needs. It is as good as the batch is.
    pub fn receipt(&self, quorum: Quorum, entry: &BatchEntry, payment: Payment) -> Receipt {
        let mut counted = vec![false; quorum.validators()];
        let mut needed = quorum.size();
        let mut parts = Vec::new();
        for placed in &entry.places {
            let first_of_validator = |vote: &&Vote| {
                counted
                    .get_mut(vote.validator.as_usize())
                    .is_some_and(|counted| !std::mem::replace(counted, true))
            };
            let votes: Vec<_> =
                self.votes_at(placed).filter(first_of_validator).take(needed).cloned().collect();
            needed -= votes.len();
            if !votes.is_empty() {
                parts.push(Part { place: placed.place.clone(), votes });
            }
        }
        Receipt(Endorsement { payment, parts })
    }

    /// [`Self::receipt`] as a proof file. Usually that is one certificate's votes as they are, which are encoded only once.
    pub fn receipt_file(&self, network: &Network, entry: &BatchEntry, payment: Payment) -> Bytes {
        if let [only] = &entry.places[..]
            && let Some(Certificate { votes, .. }) = self.certificates.get(usize::from(only.certificate))
            && votes.len() == network.quorum().size()
            && votes.iter().all(|vote| vote.covers(only.place.index()))
        {
            // The list of votes comes last in the file, and an empty list is one byte.
            let parts = vec![Part { place: only.place.clone(), votes: Vec::new() }];
            let empty = ProofFile::Receipt(Receipt(Endorsement { payment, parts })).encode(network);
            return [&empty[..empty.len() - 1], votes.encoded()].concat().into();
        }
        ProofFile::Receipt(self.receipt(network.quorum(), entry, payment)).encode(network)
    }

    fn check_places(&self, entry: &BatchEntry) -> Result<(), ProofError> {
        // Each place costs a pass over a certificate, so their number must not be the sender's to choose.
        if entry.places.len() > self.certificates.len() {
            return Err(ProofError::BadPath);
        }
        entry.places.iter().try_for_each(|placed| {
            let named = self.certificates.get(usize::from(placed.certificate)).ok_or(ProofError::BadPath)?;
            (placed.place.bundle(&entry.id)? == named.bundle).then_some(()).ok_or(ProofError::BadPath)
        })
    }

    fn count(&self, quorum: Quorum, entry: &BatchEntry) -> Result<Confirmation, ProofError> {
        let mut timestamps = vec![None; quorum.validators()];
        for vote in entry.places.iter().flat_map(|placed| self.votes_at(placed)) {
            timestamps[vote.validator.as_usize()].get_or_insert(vote.timestamp);
        }
        Confirmation::from_checked_votes(quorum, entry.id, &timestamps)
    }

    fn votes_at<'a>(&'a self, placed: &'a BatchPlace) -> impl Iterator<Item = &'a Vote> {
        let certificate = self.certificates.get(usize::from(placed.certificate));
        certificate
            .into_iter()
            .flat_map(|held| held.votes.iter())
            .filter(|vote| vote.covers(placed.place.index()))
    }
}

impl Certificate {
    fn left_out_by_any(&self) -> Exclusions {
        let mut all = Exclusions::default();
        self.votes.iter().for_each(|vote| all.unite(&vote.exclusions));
        all
    }
}

impl SharedVotes {
    fn encoded(&self) -> &Bytes {
        self.0.1.get_or_init(|| encoding::encode(self))
    }
}

impl From<Vec<Vote>> for SharedVotes {
    fn from(votes: Vec<Vote>) -> Self {
        Self(Arc::new((votes, OnceLock::new())))
    }
}

impl std::ops::Deref for SharedVotes {
    type Target = [Vote];
    fn deref(&self) -> &[Vote] {
        &self.0.0
    }
}

impl Serialize for SharedVotes {
    fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        self[..].serialize(out)
    }
}

impl PartialEq for SharedVotes {
    fn eq(&self, other: &Self) -> bool {
        self[..] == other[..]
    }
}

impl Eq for SharedVotes {}

impl VerifiedBatch {
    /// One confirmation for each entry, in order.
    pub fn confirmations(&self) -> &[Confirmation] {
        &self.confirmations
    }
}

impl std::ops::Deref for VerifiedBatch {
    type Target = ReceiptBatch;
    fn deref(&self) -> &ReceiptBatch {
        &self.batch
    }
}

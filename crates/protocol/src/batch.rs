//! Receipts, or proofs of death, for many payments at once. Payments of one bundle share its votes, so a client with thousands
//! in flight receives and checks those votes once.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::bounds::Quorum;
use crate::bundle::Place;
use crate::by_round::quorum_of_one_round;
use crate::death::{Death, DeathProof};
use crate::encoding;
use crate::file::ProofFile;
use crate::hash::{BundleRoot, PaymentId};
use crate::network::Network;
use crate::payment::Payment;
use crate::positions::Positions;
use crate::proof_error::ProofError;
use crate::receipt::{Confirmation, Endorsement, Part, Receipt};
use crate::stamp::Choice;
use crate::units::Round;
use crate::validator_set::ValidatorSet;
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

/// Payments that are each said to have a quorum of yeses of one round among some shared votes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptBatch {
    /// The votes.
    pub certificates: Vec<Certificate>,
    /// The payments.
    pub entries: Vec<BatchEntry>,
}

/// Payments that are each said to have a quorum of noes of one round among some shared votes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct DeathBatch(pub ReceiptBatch);

/// A batch in which every payment has a quorum.
#[derive(Clone, Debug)]
pub struct VerifiedBatch {
    batch: ReceiptBatch,
    confirmations: Vec<Confirmation>,
}

impl ReceiptBatch {
    /// The batch that is equivalent to a receipt for the payment `id` with these parts.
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
        Certificate::verify_all(network, &self.certificates)?;
        self.count_checked_votes(network.quorum())
    }

    /// Checks every path and every payment's quorum. The caller has checked the votes' signatures.
    pub(crate) fn count_checked_votes(self, quorum: Quorum) -> Result<VerifiedBatch, ProofError> {
        let count = |entry: &BatchEntry| {
            let yeses = self.votes_on(entry, Choice::Yes);
            let yeses = yeses.map(|(index, vote)| (vote.round(), vote.validator, vote.first_yes(index)));
            let (round, timestamps) = quorum_of_one_round(quorum, yeses)?;
            Confirmation::from_checked_votes(quorum, entry.id, round, &timestamps)
        };
        let confirmations = self.judge_each(count, |shared, id| shared.id = id)?;
        Ok(VerifiedBatch { batch: self, confirmations })
    }

    /// The one rule of a receipt that needs the payment's date, which a batch does not have.
    #[inline]
    pub fn check_retirements(
        &self,
        network: &Network,
        entry: &BatchEntry,
        payment: &Payment,
    ) -> Result<(), ProofError> {
        network.check_retirements(
            payment.terms.issued_at,
            self.votes_on(entry, Choice::Yes).map(|(_, vote)| vote.signer()),
        )
    }

    /// The stand-alone receipt of `entry`, with no more votes than it needs. It is as good as the batch is.
    pub fn receipt(&self, quorum: Quorum, entry: &BatchEntry, payment: Payment) -> Receipt {
        Receipt(Endorsement { payment, parts: self.parts(quorum, entry, Choice::Yes) })
    }

    /// [`Self::receipt`] as a proof file. Usually that is one certificate's votes as they are, which are encoded only once.
    pub fn receipt_file(&self, network: &Network, entry: &BatchEntry, payment: Payment) -> Bytes {
        if let [only] = &entry.places[..]
            && let Some(Certificate { votes, .. }) = self.certificates.get(usize::from(only.certificate))
            && votes.len() == network.quorum().size()
            && votes.iter().all(|vote| vote.covers(only.place.index()) && vote.round() == votes[0].round())
        {
            // The list of votes comes last in the file, and an empty list is one byte.
            let parts = vec![Part { place: only.place.clone(), votes: Vec::new() }];
            let empty = ProofFile::Receipt(Receipt(Endorsement { payment, parts })).encode(network);
            return [&empty[..empty.len() - 1], votes.encoded()].concat().into();
        }
        ProofFile::Receipt(self.receipt(network.quorum(), entry, payment)).encode(network)
    }

    /// Checks every path, and has `judge` count each entry's votes.
    fn judge_each<T: Copy>(
        &self,
        judge: impl Fn(&BatchEntry) -> Result<T, ProofError>,
        set_id: impl Fn(&mut T, PaymentId),
    ) -> Result<Vec<T>, ProofError> {
        // Payments that sit in one bundle, and that every vote says yes to in round 0, all have the same votes.
        let disputed: Vec<_> = self.certificates.iter().map(Certificate::disputed).collect();
        let mut shared: Vec<Option<T>> = vec![None; self.certificates.len()];
        let is_undisputed = |placed: &BatchPlace| {
            disputed[usize::from(placed.certificate)]
                .as_ref()
                .is_some_and(|it| !it.contains(placed.place.index()))
        };
        let verdict = |entry: &BatchEntry| {
            self.check_places(entry)?;
            match &entry.places[..] {
                [only] if is_undisputed(only) => {
                    let slot = &mut shared[usize::from(only.certificate)];
                    let mut verdict = slot.map_or_else(|| judge(entry), Ok)?;
                    set_id(&mut verdict, entry.id);
                    Ok(*slot.insert(verdict))
                }
                _ => judge(entry),
            }
        };
        self.entries.iter().map(verdict).collect()
    }

    /// A quorum of the votes for `choice`, from the lowest round that has one.
    fn parts(&self, quorum: Quorum, entry: &BatchEntry, choice: Choice) -> Vec<Part> {
        let is_member = |vote: &&Vote| vote.validator.as_usize() < quorum.validators();
        let votes = self.votes_on(entry, choice).map(|(_, vote)| vote).filter(is_member);
        let votes = votes.map(|vote| (vote.round(), vote.validator, vote.timestamp));
        let (round, _) = quorum_of_one_round(quorum, votes).unwrap_or_default();
        let (mut counted, mut needed, mut parts) = (ValidatorSet::default(), quorum.size(), Vec::new());
        for placed in &entry.places {
            let counts =
                |vote: &&Vote| is_member(vote) && vote.round() == round && counted.insert(vote.validator);
            let votes: Vec<_> = self.votes_at(placed, choice).filter(counts).take(needed).cloned().collect();
            needed -= votes.len();
            if !votes.is_empty() {
                parts.push(Part { place: placed.place.clone(), votes });
            }
        }
        parts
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

    /// Each vote that says `choice` of the entry, with the entry's position in that vote's bundle.
    fn votes_on<'a>(
        &'a self,
        entry: &'a BatchEntry,
        choice: Choice,
    ) -> impl Iterator<Item = (usize, &'a Vote)> {
        let at = move |placed: &'a BatchPlace| {
            self.votes_at(placed, choice).map(|vote| (placed.place.index(), vote))
        };
        entry.places.iter().flat_map(at)
    }

    fn votes_at<'a>(&'a self, placed: &'a BatchPlace, choice: Choice) -> impl Iterator<Item = &'a Vote> {
        let certificate = self.certificates.get(usize::from(placed.certificate));
        certificate
            .into_iter()
            .flat_map(|held| held.votes.iter())
            .filter(move |vote| vote.choice(placed.place.index()) == Some(choice))
    }
}

impl DeathBatch {
    /// Checks every vote, every path, and every payment's quorum of noes. Returns one death for each entry, in order.
    pub fn verify(&self, network: &Network) -> Result<Vec<Death>, ProofError> {
        let count = |entry: &BatchEntry| {
            let noes = self.0.votes_on(entry, Choice::No);
            let noes = noes.map(|(_, vote)| (vote.round(), vote.validator, vote.timestamp));
            let (round, timestamps) = quorum_of_one_round(network.quorum(), noes)?;
            Ok(Death::from_checked_votes(entry.id, round, &timestamps, false))
        };
        Certificate::verify_all(network, &self.0.certificates)?;
        self.0.judge_each(count, |shared, id| shared.id = id)
    }

    /// The stand-alone proof of `entry`'s death, with no more votes than it needs. It is as good as the batch is.
    pub fn proof(&self, quorum: Quorum, entry: &BatchEntry, payment: Payment) -> DeathProof {
        DeathProof { payment, rivals: Vec::new(), noes: self.0.parts(quorum, entry, Choice::No) }
    }
}

impl Certificate {
    /// Checks every vote's signature.
    pub(crate) fn verify_all(network: &Network, certificates: &[Self]) -> Result<(), ProofError> {
        let votes = certificates.iter().flat_map(|held| held.votes.iter().map(|vote| (held.bundle, vote)));
        Vote::verify_all(network, votes)
    }

    /// The positions to which some vote gives no yes, if all are logged votes of round 0.
    fn disputed(&self) -> Option<Positions> {
        self.votes.iter().try_fold(Positions::NONE, |mut all, vote| {
            all.unite(vote.ballot.exclusions());
            (vote.is_logged() && vote.round() == Round::FIRST).then_some(all)
        })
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

    /// Keeps the entries at the positions where `kept` is true.
    pub(crate) fn retain(&mut self, kept: &[bool]) {
        let all = self.batch.entries.drain(..).zip(self.confirmations.drain(..));
        (self.batch.entries, self.confirmations) =
            all.zip(kept).filter_map(|(entry, kept)| kept.then_some(entry)).unzip();
    }
}

impl std::ops::Deref for VerifiedBatch {
    type Target = ReceiptBatch;
    fn deref(&self) -> &ReceiptBatch {
        &self.batch
    }
}

//! Parcels: confirmed payments on their way to payees and banks, with the votes that they share.
//!
//! The votes and each payment are encoded apart. So whoever passes a parcel on can cut it up for many receivers, and encodes
//! nothing again.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use foldhash::HashSet;
use serde::{Deserialize, Serialize};

use crate::batch::{BatchEntry, BatchPlace, Certificate, ReceiptBatch, VerifiedBatch};
use crate::bounds::Quorum;
use crate::bundle::MAX_BUNDLE_PAYMENTS;
use crate::encoding::{self, DecodeError, at_most};
use crate::extract::check_copy;
use crate::hash::{Digest, Domain, PaymentId};
use crate::network::Network;
use crate::payment::Payment;
use crate::proof_error::ProofError;
use crate::receipt::{Confirmation, Receipt};

/// The most votes that a parcel may have for each validator. A validator stamps a bundle again only for payments that it had
/// refused, and no gateway keeps more of its votes than this.
const MAX_VOTES_OF_ONE_VALIDATOR: usize = 8;
/// At least so many lists of certificates are remembered as holding, in about 4 MB.
const KNOWN: usize = 50_000;

/// Payments that are each said to have a quorum among some shared votes. It is encoded, and not yet looked at.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    /// A list of [`Certificate`]s. Usually it has one.
    pub certificates: Bytes,
    /// Each is a [`Payment`] and a list of its [`BatchPlace`]s.
    #[serde(deserialize_with = "at_most::<MAX_BUNDLE_PAYMENTS, _, _>")]
    pub payments: Vec<Bytes>,
}

/// A parcel whose payments have been decoded, so that a receiver can drop those that it has before it checks any signature.
#[derive(Clone, Debug)]
pub struct OpenParcel {
    certificates: Bytes,
    payments: Vec<(BatchEntry, Payment)>,
}

/// Certificates whose signatures all hold.
#[derive(Clone, Debug)]
pub struct VerifiedCertificates(Vec<Certificate>);

/// The hashes of the encoded certificates that were last found to hold: the newer, and the older.
#[derive(Debug, Default)]
pub struct KnownCertificates(Mutex<[HashSet<Digest>; 2]>);

/// A parcel in which every payment is final. Cloning it is cheap.
#[derive(Clone, Debug)]
pub struct VerifiedParcel {
    batch: Arc<VerifiedBatch>,
    payments: Arc<[Payment]>,
}

/// Why a parcel proves nothing. Its sender is at fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ParcelError {
    #[error("a parcel is damaged: {0}")]
    Damaged(#[from] DecodeError),
    #[error(transparent)]
    Proof(#[from] ProofError),
}

impl ParcelError {
    /// Whether a check has failed only for a key that an amendment may bring.
    pub fn lacks_a_key<T>(verdict: &Result<T, Self>) -> bool {
        matches!(verdict, Err(Self::Proof(ProofError::UnknownTerm(_))))
    }
}

impl Parcel {
    /// Encodes a batch together with the payment of each entry, in order.
    pub fn new<'a>(batch: &ReceiptBatch, payments: impl IntoIterator<Item = &'a Payment>) -> Self {
        let mut parcel = Self { certificates: encoding::encode(&batch.certificates), payments: Vec::new() };
        batch
            .entries
            .iter()
            .zip(payments)
            .for_each(|(entry, payment)| _ = parcel.push(payment, &entry.places));
        assert_eq!(parcel.payments.len(), batch.entries.len(), "each entry has its payment");
        parcel
    }

    /// Adds a payment, and returns how many bytes that took.
    pub fn push(&mut self, payment: &Payment, places: &[BatchPlace]) -> usize {
        self.payments.push_mut(encoding::encode(&(payment, places))).len()
    }

    /// Its encoded length, but for a few bytes.
    pub fn bytes(&self) -> usize {
        self.certificates.len() + self.payments.iter().map(Bytes::len).sum::<usize>()
    }

    /// Decodes the payments, and hashes their ids.
    pub fn open(&self, network: &Network) -> Result<OpenParcel, ParcelError> {
        let decode = |encoded: &Bytes| {
            let (payment, places): (Payment, Vec<BatchPlace>) = encoding::decode(encoded)?;
            Ok((BatchEntry { id: payment.id(network), places }, payment))
        };
        let payments = self.payments.iter().map(decode).collect::<Result<_, DecodeError>>()?;
        Ok(OpenParcel { certificates: self.certificates.clone(), payments })
    }

    /// Checks every vote, every path, and every payment's quorum.
    pub fn verify(&self, network: &Network) -> Result<VerifiedParcel, ParcelError> {
        self.open(network)?.verify(network, VerifiedCertificates::verify(network, &self.certificates)?)
    }
}

impl OpenParcel {
    /// The encoded certificates.
    pub fn certificates(&self) -> &Bytes {
        &self.certificates
    }

    /// The payments. Believe nothing about them before [`Self::verify`].
    pub fn payments(&self) -> impl ExactSizeIterator<Item = (PaymentId, &Payment)> {
        self.payments.iter().map(|(entry, payment)| (entry.id, payment))
    }

    /// Keeps some of the payments.
    pub fn retain(&mut self, mut keep: impl FnMut(PaymentId, &Payment) -> bool) {
        self.payments.retain(|(entry, payment)| keep(entry.id, payment));
    }

    /// Checks that every payment has a quorum in `certificates`. The payments' own signatures need no check, because a
    /// quorum includes honest validators, who vote only for valid payments.
    pub fn verify(
        self,
        network: &Network,
        VerifiedCertificates(certificates): VerifiedCertificates,
    ) -> Result<VerifiedParcel, ParcelError> {
        let (entries, payments): (_, Vec<_>) = self.payments.into_iter().unzip();
        let batch = ReceiptBatch { certificates, entries }.count_checked_votes(network.quorum())?;
        for (entry, payment) in batch.entries.iter().zip(&payments) {
            batch.check_retirements(network, entry, payment)?;
            check_copy(network, payment, entry.places.iter().map(|placed| &placed.place))?;
        }
        Ok(VerifiedParcel { batch: Arc::new(batch), payments: payments.into() })
    }
}

impl VerifiedCertificates {
    /// Decodes [`Parcel::certificates`], and checks every signature.
    pub fn verify(network: &Network, encoded: &[u8]) -> Result<Self, ParcelError> {
        let certificates = Self::decode(network, encoded)?;
        Certificate::verify_all(network, &certificates)?;
        Ok(Self(certificates))
    }

    /// The same for several lists at once, if they all hold. Their votes have the same keys, so this costs far less.
    fn verify_together(network: &Network, lists: &[&Bytes]) -> Option<Vec<Self>> {
        let lists = lists.iter().map(|it| Self::decode(network, it).ok()).collect::<Option<Vec<_>>>()?;
        let checks_of = |list: &Vec<Certificate>| {
            let votes = list.iter().flat_map(|it| it.votes.iter().map(|vote| (vote, &it.bundle)));
            votes.map(|(vote, bundle)| vote.signature_check(network, bundle).ok()).collect()
        };
        let checks = lists.iter().map(checks_of).collect::<Option<Vec<_>>>()?;
        crate::known::votes::all_hold(&checks).then(|| lists.into_iter().map(Self).collect())
    }

    fn decode(network: &Network, encoded: &[u8]) -> Result<Vec<Certificate>, ParcelError> {
        let certificates: Vec<Certificate> = encoding::decode(encoded)?;
        // Counting takes a pass over a certificate for each place in it, so these bound what a liar's parcel can cost.
        let most_votes = MAX_VOTES_OF_ONE_VALIDATOR * network.quorum().validators();
        if certificates.len() > MAX_BUNDLE_PAYMENTS
            || certificates.iter().any(|it| it.votes.len() > most_votes)
        {
            return Err(DecodeError::Malformed.into());
        }
        Ok(certificates)
    }
}

impl KnownCertificates {
    /// [`VerifiedCertificates::verify`] for each list. Those that are known to hold are only decoded, and the signatures of the
    /// rest are checked in one batch.
    pub fn verify_each(
        &self,
        network: &Network,
        lists: &[Bytes],
    ) -> Vec<Result<VerifiedCertificates, ParcelError>> {
        let known = || self.0.lock().expect("nothing panics under this lock");
        let if_new = |encoded: &Bytes| {
            let digest = Domain::Vote.hash_bytes(&[&network.id().0, encoded]);
            (!known().iter().any(|known| known.contains(&digest))).then_some(digest)
        };
        let lists = Vec::from_iter(lists.iter().map(|encoded| (encoded, if_new(encoded))));
        let new = Vec::from_iter(lists.iter().filter_map(|&(encoded, digest)| digest.map(|_| encoded)));
        let mut together = VerifiedCertificates::verify_together(network, &new).into_iter().flatten();
        let verify = |(encoded, digest): (&Bytes, Option<Digest>)| {
            let Some(digest) = digest else { return Ok(VerifiedCertificates(encoding::decode(encoded)?)) };
            let verified =
                together.next().map_or_else(|| VerifiedCertificates::verify(network, encoded), Ok)?;
            let [newer, older] = &mut *known();
            if newer.len() == KNOWN {
                *older = std::mem::take(newer);
            }
            newer.insert(digest);
            Ok(verified)
        };
        lists.into_iter().map(verify).collect()
    }
}

impl VerifiedParcel {
    /// The votes, and one entry for each payment.
    pub fn batch(&self) -> &Arc<VerifiedBatch> {
        &self.batch
    }

    /// The payments, in the order of the entries.
    pub fn payments(&self) -> &[Payment] {
        &self.payments
    }

    /// Each payment with its confirmation, which has its id.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = (Confirmation, &Payment)> {
        self.batch.confirmations().iter().copied().zip(self.payments())
    }

    /// The stand-alone receipt of the payment at `index`.
    pub fn receipt(&self, quorum: Quorum, index: usize) -> Receipt {
        self.batch.receipt(quorum, &self.batch.entries[index], self.payments[index])
    }

    /// Keeps some of the payments. `keep` is asked once about each, in order.
    pub fn retain(&mut self, mut keep: impl FnMut(PaymentId) -> bool) {
        let kept: Vec<_> = self.batch.entries.iter().map(|entry| keep(entry.id)).collect();
        if kept.contains(&false) {
            Arc::make_mut(&mut self.batch).retain(&kept);
            self.payments =
                self.payments.iter().zip(kept).filter_map(|(&it, kept)| kept.then_some(it)).collect();
        }
    }
}

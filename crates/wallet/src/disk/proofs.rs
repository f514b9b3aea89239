//! Proofs in a log. The payments of one bundle have the same 10 kB of votes, which are saved, and verified, once for all of them.
//!
//! A record's payload is nothing, a proof file, or a [`Share`]. Payments that share votes have consecutive records.

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Instant;

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Confirmation, Network, Payment, PaymentId, ProofFile, ReceiptBatch, VerifiedBatch, wire,
};
use tallyline_service::amendments::once_learned_blocking;
use tallyline_store::{Error, LogReader, Result};

use crate::inquiry::PATIENCE;
use crate::{Confirmed, Fate, Paid};

/// How many votes and payments stay in memory, verified. It is some seconds' worth at a busy shop, and about 30 MB.
/// A quiet shop keeps only those of the last [`PATIENCE`], by when they have long been read.
const MAX_CACHED: usize = 1 << 16;

/// A confirmed payment, whose receipt is put together only for whoever asks.
#[derive(Clone, Debug)]
pub(crate) enum Proven {
    Shared(Confirmed),
    Alone(Arc<Paid>),
}

/// Its first byte is never that of a proof file.
#[derive(Serialize, Deserialize)]
enum Share<'a> {
    /// The votes and places of this record's payment, and of those that follow it.
    First(Cow<'a, ReceiptBatch>),
    /// They are so many records back.
    Later(u32),
}

/// A record's proof, not verified.
#[allow(clippy::large_enum_variant, reason = "none is kept")]
pub(crate) enum Stored {
    Nothing,
    File(ProofFile),
    /// The receipts of this record's payment, and of those that follow it.
    Batch(ReceiptBatch),
    /// Its receipt is in the batch so many records back.
    Earlier(u64),
}

/// Reads and encodes the proofs of one log.
pub(crate) struct Proofs {
    network: Arc<Network>,
    log: LogReader,
    cache: Mutex<Cache>,
}

/// Recent batches, by their first records.
#[derive(Default)]
struct Cache {
    /// Each batch, with the index of its entry for each of its records.
    places: BTreeMap<u64, (Arc<VerifiedBatch>, Vec<usize>)>,
    /// Each batch's first record, weight and time of coming, oldest first.
    batches: VecDeque<(u64, usize, Instant)>,
    weight: usize,
}

impl Proven {
    pub fn payment(&self) -> &Payment {
        match self {
            Self::Shared(confirmed) => confirmed.payment(),
            Self::Alone(paid) => paid.receipt.payment(),
        }
    }

    pub fn confirmation(&self) -> Confirmation {
        match self {
            Self::Shared(confirmed) => confirmed.confirmation(),
            Self::Alone(paid) => paid.confirmation,
        }
    }

    pub fn id(&self) -> PaymentId {
        self.confirmation().id()
    }

    /// This copies a quorum of votes.
    pub fn paid(&self, network: &Network) -> Paid {
        match self {
            Self::Shared(it) => Paid { receipt: it.receipt(network), confirmation: it.confirmation() },
            Self::Alone(paid) => Paid::clone(paid),
        }
    }

    fn shared(&self) -> Option<&Confirmed> {
        if let Self::Shared(confirmed) = self { Some(confirmed) } else { None }
    }
}

impl From<Paid> for Proven {
    fn from(paid: Paid) -> Self {
        Self::Alone(Arc::new(paid))
    }
}

impl Proofs {
    pub fn new(network: Arc<Network>, log: LogReader) -> Self {
        Self { network, log, cache: Mutex::default() }
    }

    /// The payloads of these payments' records, which will be numbered from `first`.
    pub fn encode(&self, first: u64, payments: &[Proven]) -> Vec<Vec<u8>> {
        let is_together = |one: &Proven, other: &Proven| {
            one.shared()
                .zip(other.shared())
                .is_some_and(|(one, other)| Arc::ptr_eq(one.batch(), other.batch()))
        };
        let mut payloads = Vec::with_capacity(payments.len());
        for group in payments.chunk_by(is_together) {
            let entries: Vec<_> = group.iter().filter_map(Proven::shared).map(Confirmed::entry).collect();
            let shared = group[0].shared().map(|it| (it.batch(), part_of(it.batch(), &entries)));
            // Whoever sent the batch may have padded it with votes that no receipt needs.
            match shared.filter(|(_, part)| votes(part) <= group.len() * self.network.quorum().validators()) {
                Some((whole, part)) => {
                    self.cache.lock().add(first + payloads.len() as u64, whole, &entries);
                    payloads.push(wire::encode(&Share::First(part)).into());
                    payloads
                        .extend((1..group.len() as u32).map(|back| wire::encode(&Share::Later(back)).into()));
                }
                None => payloads.extend(group.iter().map(|it| {
                    ProofFile::Receipt(it.paid(&self.network).receipt).encode(&self.network).into()
                })),
            }
        }
        payloads
    }

    /// The proof of record `number`, as it was saved.
    pub fn stored(&self, number: u64) -> Result<Stored> {
        let payload = self.log.read(number)?.payload;
        match wire::decode(&payload) {
            _ if payload.is_empty() => Ok(Stored::Nothing),
            Ok(Share::First(batch)) => Ok(Stored::Batch(batch.into_owned())),
            Ok(Share::Later(back)) => Ok(Stored::Earlier(back.into())),
            Err(_) => ProofFile::decode(&self.network, &payload)
                .map(Stored::File)
                .or(Err(Error::Corrupt { number })),
        }
    }

    /// Verifies the proof that record `number` has for the payment `id`. A key that the folder lacks is no damage, and is fetched.
    pub fn fate(&self, number: u64, id: PaymentId, proof: &ProofFile) -> Result<Fate> {
        let check = || Fate::verify(&self.network, id, proof.clone()).ok_or(Error::Corrupt { number });
        once_learned_blocking(&self.network, check)
    }

    /// The receipt that record `number` has for `payment`, verified unless it has been lately.
    pub fn proven(&self, number: u64, payment: Payment) -> Result<Proven> {
        let (id, corrupt) = (payment.id(&self.network), || Error::Corrupt { number });
        let cached = self.cache.lock().get(number);
        let (batch, entry) = match cached {
            Some(cached) => cached,
            None => {
                let (back, stored) = match self.stored(number)? {
                    Stored::Earlier(back) => {
                        (back, self.stored(number.checked_sub(back).ok_or_else(corrupt)?)?)
                    }
                    stored => (0, stored),
                };
                match stored {
                    Stored::Batch(batch) => {
                        let batch =
                            once_learned_blocking(&self.network, || batch.clone().verify(&self.network));
                        let batch = Arc::new(batch.map_err(|_| corrupt())?);
                        self.cache.lock().add(number - back, &batch, &Vec::from_iter(0..batch.entries.len()));
                        (batch, back as usize)
                    }
                    Stored::File(proof) => match self.fate(number, id, &proof)? {
                        Fate::Paid(paid) => return Ok(paid.into()),
                        Fate::Dead(_) => return Err(corrupt()),
                    },
                    Stored::Nothing | Stored::Earlier(_) => return Err(corrupt()),
                }
            }
        };
        batch.entries.get(entry).filter(|it| it.id == id).ok_or_else(corrupt)?;
        Ok(Proven::Shared(Confirmed::in_batch(Arc::new(payment), batch, entry)))
    }
}

impl Cache {
    fn get(&self, number: u64) -> Option<(Arc<VerifiedBatch>, usize)> {
        let (first, (batch, entries)) = self.places.range(..=number).next_back()?;
        entries.get((number - first) as usize).map(|&entry| (batch.clone(), entry))
    }

    fn add(&mut self, first: u64, batch: &Arc<VerifiedBatch>, entries: &[usize]) {
        let weight = votes(batch) + batch.entries.len();
        self.weight += weight;
        let now = Instant::now();
        while let Some((oldest, weight, _)) =
            self.batches.pop_front_if(|it| self.weight > MAX_CACHED || now - it.2 > PATIENCE)
        {
            self.weight -= weight;
            self.places.remove(&oldest);
        }
        self.places.insert(first, (batch.clone(), entries.to_vec()));
        self.batches.push_back((first, weight, now));
    }
}

fn votes(batch: &ReceiptBatch) -> usize {
    batch.certificates.iter().map(|certificate| certificate.votes.len()).sum()
}

/// These entries of a batch, with the certificates that they name.
fn part_of<'a>(batch: &'a ReceiptBatch, entries: &[usize]) -> Cow<'a, ReceiptBatch> {
    if batch.certificates.len() == 1 && entries.iter().copied().eq(0..batch.entries.len()) {
        return Cow::Borrowed(batch);
    }
    let (mut part, mut renumbered) = (ReceiptBatch::default(), HashMap::default());
    part.entries.extend(entries.iter().map(|&entry| batch.entries[entry].clone()));
    for placed in part.entries.iter_mut().flat_map(|entry| &mut entry.places) {
        placed.certificate = *renumbered.entry(placed.certificate).or_insert_with_key(|&old| {
            part.certificates.push(batch.certificates[usize::from(old)].clone());
            (part.certificates.len() - 1) as u16
        });
    }
    Cow::Owned(part)
}

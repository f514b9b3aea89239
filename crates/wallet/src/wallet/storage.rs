//! A wallet on disk: a log with one record for each entry, and an index of the payments that have ended.
//!
//! The index also has the payer's snapshot, so opening replays only the entries after that.

use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::HashMap;
use parking_lot::Mutex;
use tallyline_payer::{Checkpoint, Dossier, Entry, Filed, InvalidEntry, Payer, Record, Snapshot};
use tallyline_protocol::{
    Account, Allowance, Network, NetworkId, Payment, PaymentId, ProofFile, VoidVotes, wire,
};
use tallyline_service::amendments::once_learned_blocking;
use tallyline_store::{Direction, Error as StoreError, Log, LogReader, TablesError, View, copy_check};

use super::sieve::Sieve;
use crate::disk::{self, LogIndex, Proofs, Proven, Row, Stored};
use crate::{Error, Fate, OutgoingPayment};

const FOLDER: &str = "log";
const INDEX_FOLDER: &str = "index";

/// One row: the network, the account and the snapshot.
const SNAPSHOT: u8 = 0;
/// The start of a payment's id, and then its [`Filed`].
const BY_ID: u8 = 1;
/// The start of its dossier, and then the same.
const BY_DOSSIER: u8 = 2;
const TABLES: u8 = 3;
/// Two ids or dossiers that start alike only cost a needless read.
const KEY_BYTES: usize = 8;
const ALL_KEYS: RangeInclusive<&[u8]> = RangeInclusive::new(&[], &[u8::MAX; 64]);

/// Reading a whole table costs about one look-up for each so many entries. It is never done for a few.
const ENTRIES_PER_LOOK_UP: u64 = 256;
const FEW_LOOK_UPS: u64 = 1024;
/// So many at once are quicker on all cores than a scan is on one.
const SHARED_LOOK_UPS: u64 = 8192;

/// A busy wallet files a checkpoint after so many entries. It replays about as many if it is killed.
pub(super) const MAX_UNFILED: u64 = 32_768;

/// Reads a wallet's disk, from any thread.
pub(crate) struct Storage {
    network: Arc<Network>,
    account: Account,
    pub(super) index: LogIndex,
    sieve: Mutex<Option<Sieve>>,
    /// How many dossiers have been wanted.
    look_ups: AtomicU64,
    pub(super) proofs: Proofs,
    log: LogReader,
}

/// Which ended payments to look for.
#[derive(Clone, Copy)]
pub(crate) enum Wanted<'a> {
    Payment(PaymentId),
    Dossiers(&'a [Dossier]),
}

/// Opens the log of the wallet in `folder`, and locks it against every other process.
pub(crate) fn open(folder: &Path) -> Result<Log, Error> {
    let mut log = disk::open_log(&folder.join(FOLDER)).map_err(|error| match disk::is_in_use(&error) {
        true => Error::InUse(folder.to_owned()),
        false => error.into(),
    })?;
    if log.next() < log.owed() {
        tracing::warn!(
            "damage has cost the wallet its latest entries; it will restore itself before it pays"
        );
        // The noted length of the log cannot go down, so write a stand-in for each lost entry.
        let lost = log.next()..log.owed();
        disk::write(&mut log, lost.map(|_| (wire::encode(&Entry::Behind(true)), [])))?;
    }
    let (folder, failed) = (folder.join(FOLDER), |error: std::io::Error| Error::Storage(error.into()));
    if !copy_check::holds(&folder).map_err(failed)? {
        if log.next() > 0 {
            tracing::warn!("the wallet may be an old copy; it will restore itself before it pays");
            disk::write(&mut log, [(wire::encode(&Entry::Behind(true)), [])].into_iter())?;
        }
        copy_check::set(&folder).map_err(failed)?;
    }
    Ok(log)
}

impl Storage {
    /// Gives `payer` all that the wallet in `folder` has saved.
    pub fn load(
        folder: &Path,
        network: Arc<Network>,
        log: LogReader,
        payer: &mut Payer,
    ) -> Result<Self, Error> {
        let index = LogIndex::open(folder.join(INDEX_FOLDER), TABLES, log.clone())?;
        let proofs = Proofs::new(network.clone(), log.clone());
        let (sieve, look_ups) = Default::default();
        let storage = Self { network, account: payer.account(), index, sieve, look_ups, proofs, log };
        let read = |view: &View| view.get(SNAPSHOT, &[0])?.map(|row| decode(&row)).transpose();
        let saved: Option<(NetworkId, Account, Snapshot)> = match storage.index.read(read) {
            Err(error @ Error::DamagedIndex(_)) => {
                tracing::warn!("{error}");
                return Self::load(folder, storage.network, storage.log, payer);
            }
            saved => saved?.1,
        };
        if let Some((network, account, snapshot)) = saved {
            if (network, account) != (storage.network.id(), storage.account) {
                return Err(Error::WrongNetwork);
            }
            payer.restore(snapshot);
        }
        storage.replay(payer).map(|()| storage)
    }

    /// How many entries the last checkpoint covers.
    pub fn filed(&self) -> Result<u64, Error> {
        Ok(self.index.read(|_| Ok(()))?.0)
    }

    /// Makes these records durable. `shared` has the receipt of each confirmation that comes without one.
    pub fn save(
        &self,
        log: &mut Log,
        folder: &Path,
        records: &[Record],
        shared: &HashMap<PaymentId, Proven>,
    ) -> Result<(), StoreError> {
        let share = |record: &Record| match record {
            Record { entry: Entry::Confirmed(id), proof: None } => Some(*id),
            _ => None,
        };
        let mut payloads = Vec::with_capacity(records.len());
        for alike in records.chunk_by(|one, other| share(one).is_some() == share(other).is_some()) {
            let receipts: Vec<_> = alike.iter().filter_map(share).map(|id| shared[&id].clone()).collect();
            if receipts.is_empty() {
                let files =
                    alike.iter().map(|record| record.proof.as_ref().map(|it| it.encode(&self.network)));
                payloads.extend(files.map(|file| Vec::from(file.unwrap_or_default())));
            } else {
                payloads.extend(self.proofs.encode(log.next() + payloads.len() as u64, &receipts));
            }
        }
        let newest_file = log.newest_file_from();
        disk::write(log, records.iter().map(|record| wire::encode(&record.entry)).zip(payloads))?;
        if log.newest_file_from() != newest_file {
            copy_check::set(&folder.join(FOLDER))?;
        }
        Ok(())
    }

    /// Adds a checkpoint to the index. Its entries must be durable, and calls must not overlap.
    pub fn file(&self, Checkpoint { snapshot, ended }: &Checkpoint) -> Result<(), Error> {
        let row = |key: &[u8; 32], filed: &Filed| -> Row {
            ([&key[..KEY_BYTES], &wire::encode(filed)].concat(), Vec::new())
        };
        let tables = [
            vec![(vec![0], wire::encode(&(self.network.id(), self.account, snapshot)).into())],
            ended.iter().map(|(id, _, filed)| row(&id.0, filed)).collect(),
            ended.iter().filter_map(|(_, dossier, filed)| Some(row(&dossier.as_ref()?.0, filed))).collect(),
        ];
        self.index.add::<{ TABLES as usize }>(snapshot.entries, tables)?;
        // Update the sieve if there is one. A sieve that is made later finds these payments in the index.
        if let Some(sieve) = &mut *self.sieve.lock() {
            ended.iter().filter_map(|(_, dossier, _)| *dossier).for_each(|dossier| sieve.insert(&dossier.0));
            sieve.entries = snapshot.entries;
        }
        Ok(())
    }

    /// See [`LogIndex::finish_merges`].
    pub fn finish_merges(&self) -> Result<(), Error> {
        self.index.finish_merges()
    }

    /// The filed payments that are wanted, and perhaps others, in the form that [`Payer::handle_recalled`] takes.
    pub fn recall(&self, wanted: Wanted) -> Result<(u64, Vec<OutgoingPayment>), Error> {
        let (sifted, (searched, mut found)) = match wanted {
            Wanted::Payment(id) => (u64::MAX, self.search(BY_ID, [id.0])?),
            Wanted::Dossiers(dossiers) => {
                let (sifted, dossiers) = self.sift(dossiers)?;
                (sifted, self.search(BY_DOSSIER, dossiers.iter().map(|dossier| dossier.0))?)
            }
        };
        // In this order, each file of the log is visited once.
        found.sort_unstable_by_key(|filed| filed.entry);
        let complete = |Filed { entry, state, proof, is_adopted }| {
            let payment = self.payment(entry)?.ok_or(Error::DamagedLog(entry))?;
            Ok(OutgoingPayment { id: payment.id(&self.network), payment, state, entry, proof, is_adopted })
        };
        Ok((searched.min(sifted), found.into_iter().map(complete).collect::<Result<_, Error>>()?))
    }

    /// What the index has of these payments, and perhaps of others, by the entries that added them.
    pub fn filed_payments(&self, ids: impl Iterator<Item = PaymentId>) -> Result<HashMap<u64, Filed>, Error> {
        Ok(self.search(BY_ID, ids.map(|id| id.0))?.1.into_iter().map(|filed| (filed.entry, filed)).collect())
    }

    /// The rows of a table that may be for these keys, and how many entries the index covers.
    fn search(
        &self,
        table: u8,
        keys: impl IntoIterator<Item = [u8; 32]>,
    ) -> Result<(u64, Vec<Filed>), Error> {
        let mut keys = Vec::from_iter(keys.into_iter().map(|key| key.as_chunks::<KEY_BYTES>().0[0]));
        keys.sort_unstable();
        self.index.read(|view| {
            if keys.len() as u64 <= self.look_ups_per_scan().max(SHARED_LOOK_UPS) {
                let rows = disk::search(&keys, |key| view.endings(table, key))?;
                return rows.iter().flatten().map(|row| decode(row)).collect();
            }
            let (mut keys, mut found) = (keys.iter().peekable(), Vec::new());
            for row in view.scan(table, ALL_KEYS, Direction::Ascending) {
                let (row, _) = row?;
                let (start, filed) = row.split_at(KEY_BYTES);
                while keys.next_if(|key| key[..] < *start).is_some() {}
                if keys.peek().is_some_and(|key| key[..] == *start) {
                    found.push(decode(filed)?);
                }
            }
            Ok(found)
        })
    }

    /// Reading a whole table is worth it for more look-ups than this.
    fn look_ups_per_scan(&self) -> u64 {
        FEW_LOOK_UPS + self.log.next() / ENTRIES_PER_LOOK_UP
    }

    /// The payment that entry `number` added, if it added one.
    pub fn payment(&self, number: u64) -> Result<Option<Payment>, StoreError> {
        Ok(match self.entry(number)? {
            Entry::Signed(payment) | Entry::Adopted(payment) | Entry::Inherited(payment, _) => Some(*payment),
            _ => None,
        })
    }

    /// The saved proof of a payment that has ended, verified again.
    pub fn fate(&self, outgoing: &OutgoingPayment) -> Result<Fate, Error> {
        let number = outgoing.proof.ok_or(Error::Released(outgoing.id))?;
        match self.proofs.stored(number)? {
            Stored::Nothing => Err(Error::NoProof(outgoing.id)),
            Stored::File(proof) => self.proofs.fate(number, outgoing.id, &proof).map_err(Error::from),
            _ => Ok(Fate::Paid(self.proofs.proven(number, outgoing.payment)?.paid(&self.network))),
        }
    }

    /// The votes of the release, or of the cancel's receipt, that was saved with entry `number`. The bank verifies them.
    pub fn void_votes(&self, number: u64) -> Result<Vec<VoidVotes>, StoreError> {
        match self.proofs.stored(number)? {
            Stored::File(ProofFile::Receipt(receipt)) => Ok(vec![VoidVotes::of_cancel(receipt.0)]),
            Stored::File(ProofFile::Release(release)) => Ok(release.voids),
            _ => Err(StoreError::Corrupt { number }),
        }
    }

    /// Those of these dossiers that may have been filed by the checkpoints up to so many entries.
    fn sift(&self, dossiers: &[Dossier]) -> Result<(u64, Vec<Dossier>), Error> {
        let (mut sieve, count) = (self.sieve.lock(), dossiers.len() as u64);
        let look_ups = count + self.look_ups.fetch_add(count, Ordering::Relaxed);
        if sieve.is_none() && look_ups > self.look_ups_per_scan() {
            let mut new = Sieve::new();
            let fill = |view: &View| {
                view.scan(BY_DOSSIER, ALL_KEYS, Direction::Ascending)
                    .try_for_each(|row| row.map(|(key, _)| new.insert(&key)))
            };
            new.entries = self.index.read(fill)?.0;
            *sieve = Some(new);
        }
        let mut dossiers = dossiers.to_vec();
        dossiers.retain(|dossier| sieve.as_ref().is_none_or(|sieve| sieve.may_have(&dossier.0)));
        Ok((sieve.as_ref().map_or(u64::MAX, |sieve| sieve.entries), dossiers))
    }

    fn entry(&self, number: u64) -> Result<Entry, StoreError> {
        match self.log.head(number) {
            // A wallet prunes nothing, so it has lost a file.
            Err(StoreError::Pruned { .. }) => Err(StoreError::Corrupt { number }),
            head => wire::decode(&head?).map_err(|_| StoreError::Corrupt { number }),
        }
    }

    fn replay(&self, payer: &mut Payer) -> Result<(), Error> {
        let (mut filed, mut is_of_this_network) = (payer.entries(), payer.entries() > 0);
        for number in payer.entries()..self.log.next() {
            let entry = self.entry(number)?;
            // Ids depend on the network, so that is checked before the payer sees any payment.
            if let Entry::Signed(payment) | Entry::Adopted(payment) = &entry {
                (payment.terms.network == self.network.tag()).then_some(()).ok_or(Error::WrongNetwork)?;
                is_of_this_network = true;
            }
            payer.replay(&entry).map_err(|InvalidEntry| StoreError::Corrupt { number })?;
            // File checkpoints along the way, to bound memory. Only a log that has lost its index has this many entries to
            // replay.
            if payer.entries() - filed >= 4 * MAX_UNFILED {
                let checkpoint = payer.checkpoint();
                self.file(&checkpoint)?;
                payer.handle_filed(&checkpoint);
                filed = payer.entries();
            }
        }
        // A log with no snapshot and no payment shows its network only by an allowance's signature, which is slow to check.
        let holds = |it: Allowance| {
            once_learned_blocking(&self.network, || it.signature_check(&self.network, &self.account))
                .is_ok_and(|check| check.holds())
        };
        (is_of_this_network || payer.allowance().is_none_or(holds)).then_some(()).ok_or(Error::WrongNetwork)
    }
}

fn decode<T: serde::de::DeserializeOwned>(row: &[u8]) -> Result<T, TablesError> {
    wire::decode(row).map_err(|error| TablesError::Damaged(format!("a row does not decode: {error}")))
}

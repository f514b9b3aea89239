//! A wallet on disk: a log with one record for each entry, and the entry's proof as its payload.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use tallyline_payer::{Entry, InvalidEntry, Payer, Record};
use tallyline_protocol::{Network, PaymentId, ProofFile, VoidVotes, wire};
use tallyline_store::{Error as StoreError, Log, LogReader, Options, RealDisk, copy_check};

use crate::{Error, Fate};

const FOLDER: &str = "log";
const SEGMENT_BYTES: u64 = 16 << 20;

/// Opens the log of the wallet in `folder`, and locks it against every other process.
pub(super) fn open(folder: &Path) -> Result<Log, Error> {
    let disk = RealDisk::open(folder.join(FOLDER)).map_err(|error| match error.kind() {
        ErrorKind::ResourceBusy => Error::InUse(folder.to_owned()),
        _ => Error::Storage(error.into()),
    })?;
    let mut log = Log::open(Arc::new(disk), Options { segment_bytes: SEGMENT_BYTES })?;
    if log.next() < log.owed() {
        tracing::warn!(
            "damage has cost the wallet its latest entries; it will restore itself before it pays"
        );
        // The note cannot go down, so each lost entry is replaced.
        for _ in log.next()..log.owed() {
            log.append(&wire::encode(&Entry::Behind(true)), &[])?;
        }
        log.sync()?;
    }
    let (folder, failed) = (folder.join(FOLDER), |error: std::io::Error| Error::Storage(error.into()));
    if !copy_check::holds(&folder).map_err(failed)? {
        if log.next() > 0 {
            tracing::warn!("the wallet may be an old copy; it will restore itself before it pays");
            log.append(&wire::encode(&Entry::Behind(true)), &[])?;
            log.sync()?;
        }
        copy_check::set(&folder).map_err(failed)?;
    }
    Ok(log)
}

/// Gives `payer` every entry of the log.
pub(super) fn replay(log: &LogReader, network: &Network, payer: &mut Payer) -> Result<(), Error> {
    for number in 0..log.next() {
        let entry = wire::decode(&log.head(number)?).map_err(|_| StoreError::Corrupt { number })?;
        // Ids depend on the network, so this must be settled before the first payment is taken.
        if let Entry::Allowed(first) = &entry
            && payer.allowance().is_none()
            && !first.signature_check(network, &payer.account()).is_ok_and(|check| check.holds())
        {
            return Err(Error::WrongNetwork);
        }
        payer.replay(&entry).map_err(|InvalidEntry| StoreError::Corrupt { number })?;
    }
    Ok(())
}

/// Makes these records durable. A crash part-way keeps a prefix of them.
pub(super) fn save(
    log: &mut Log,
    folder: &Path,
    network: &Network,
    records: &[Record],
) -> Result<(), StoreError> {
    for Record { entry, proof } in records {
        let proof = proof.as_ref().map(|proof| proof.encode(network)).unwrap_or_default();
        log.append(&wire::encode(entry), &[&proof])?;
    }
    log.sync()?;
    // The log may have begun a new file.
    copy_check::set(&folder.join(FOLDER))?;
    log.note_length()
}

/// The proof of payment `id` that was saved with entry `number`, verified again.
pub(super) fn fate(
    log: &LogReader,
    network: &Network,
    id: PaymentId,
    number: u64,
) -> Result<Fate, StoreError> {
    let proof = ProofFile::decode(network, &log.read(number)?.payload).ok();
    proof.and_then(|proof| Fate::verify(network, id, proof)).ok_or(StoreError::Corrupt { number })
}

/// The receipt or the release that was saved with entry `number`, if there was one. Every archive is owed it.
pub(super) fn owed(log: &LogReader, network: &Network, number: u64) -> Result<Option<ProofFile>, StoreError> {
    let proof = ProofFile::decode(network, &log.read(number)?.payload).ok();
    Ok(proof.filter(|proof| matches!(proof, ProofFile::Receipt(_) | ProofFile::Release(_))))
}

/// The votes of the release, or of the cancel's receipt, that was saved with entry `number`. The bank verifies them.
pub(super) fn void_votes(
    log: &LogReader,
    network: &Network,
    number: u64,
) -> Result<Vec<VoidVotes>, StoreError> {
    match owed(log, network, number)? {
        Some(ProofFile::Receipt(receipt)) => Ok(vec![VoidVotes::of_cancel(receipt.0)]),
        Some(ProofFile::Release(release)) => Ok(release.voids),
        _ => Err(StoreError::Corrupt { number }),
    }
}

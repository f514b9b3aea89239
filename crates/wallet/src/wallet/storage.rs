//! A wallet on disk: a log with one record for each entry, and the entry's proof as its payload.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;

use tallyline_protocol::{Network, PaymentId, ProofFile, Receipt, VoidVotes, wire};
use tallyline_store::{Error as StoreError, Log, LogReader, Options, RealDisk, copy_check};

use crate::{Entry, Error, Fate, Grounds, InvalidEntry, SavedVotes, WalletState};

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
            log.append(&wire::encode(&Entry::Complete(false)), &[])?;
        }
        log.sync()?;
    }
    let (folder, failed) = (folder.join(FOLDER), |error: std::io::Error| Error::Storage(error.into()));
    if !copy_check::holds(&folder).map_err(failed)? {
        if log.next() > 0 {
            tracing::warn!("the wallet may be an old copy; it will restore itself before it pays");
            log.append(&wire::encode(&Entry::Complete(false)), &[])?;
            log.sync()?;
        }
        copy_check::set(&folder).map_err(failed)?;
    }
    Ok(log)
}

/// Gives `state` every entry of the log.
pub(super) fn replay(log: &LogReader, network: &Network, state: &mut WalletState) -> Result<(), Error> {
    for number in 0..log.next() {
        let entry = wire::decode(&log.head(number)?).map_err(|_| StoreError::Corrupt { number })?;
        let allowance = match &entry {
            Entry::Allowed(allowance) => Some(*allowance),
            Entry::Added(payment) | Entry::Adopted(payment) => Some(payment.terms.allowance),
            _ => None,
        };
        // Ids depend on the network, so this must be settled before the first payment is taken.
        if let Some(first) = allowance.filter(|_| state.allowance().is_none())
            && !first.signature_check(network, &state.account()).is_ok_and(|check| check.holds())
        {
            return Err(Error::WrongNetwork);
        }
        state.replay(&entry).map_err(|InvalidEntry| StoreError::Corrupt { number })?;
    }
    Ok(())
}

/// Makes these entries durable. A crash part-way keeps a prefix of them.
pub(super) fn save(
    log: &mut Log,
    folder: &Path,
    network: &Network,
    entries: &[(Entry, Option<Grounds>)],
) -> Result<(), StoreError> {
    for (entry, grounds) in entries {
        let proof = match grounds {
            Some(Grounds::Fate(fate)) => fate.proof().encode(network),
            Some(Grounds::Votes(votes)) => wire::encode(votes),
            None => Default::default(),
        };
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

/// The receipt that was saved with entry `number`, if there was one and it is not a cancel's.
pub(super) fn receipt(
    log: &LogReader,
    network: &Network,
    number: u64,
) -> Result<Option<Receipt>, StoreError> {
    Ok(match ProofFile::decode(network, &log.read(number)?.payload) {
        Ok(ProofFile::Receipt(receipt)) if !receipt.payment().terms.is_self_payment() => Some(receipt),
        _ => None,
    })
}

/// Saved votes, with what shows that their payment moves no money. The bank verifies them.
pub(super) fn void_votes(
    log: &LogReader,
    network: &Network,
    SavedVotes { votes, death }: SavedVotes,
) -> Result<VoidVotes, StoreError> {
    let saved = log.read(votes)?.payload;
    let endorsement = match ProofFile::decode(network, &saved) {
        Ok(ProofFile::Receipt(receipt)) => receipt.0,
        _ => wire::decode(&saved).map_err(|_| StoreError::Corrupt { number: votes })?,
    };
    let rivals = |number| match ProofFile::decode(network, &log.read(number)?.payload) {
        Ok(ProofFile::Death(proof)) => Ok(proof.rivals),
        _ => Err(StoreError::Corrupt { number }),
    };
    Ok(VoidVotes {
        noes: Vec::new(),
        endorsement,
        rivals: death.map(rivals).transpose()?.unwrap_or_default(),
    })
}

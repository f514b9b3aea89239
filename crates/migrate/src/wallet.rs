//! A wallet's upgrade. Its payments and their proofs go into a new log. All else that it saved was about a line that is closed.
//!
//! The old log may be a backup, or damaged, and that does no harm: the wallet signs nothing until its receipts add up to what its
//! bank says that it paid.

use std::collections::HashMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tallyline_protocol::{
    Network, Offset, Payment, PaymentId, ProofFile, Signature, Timestamp, ValidatorSet, wire,
};
use tallyline_service::write_atomic;
use tallyline_store::{DataFolder, Error as StoreError, Log, LogReader, Options, RealDisk};
use tallyline_wallet::{Identity, PaymentState, import};

use crate::folders::{Scratch, list, lock, name, replace};
use crate::overlay::{Keep, sort_out};

#[derive(Deserialize)]
#[allow(dead_code, reason = "a field must be decoded to reach the end")]
enum OldEntry {
    Complete(bool),
    Allowed(Offset, Signature),
    Added(Box<Payment>),
    Adopted(Box<Payment>),
    Contested(PaymentId, bool),
    Voted(PaymentId, Timestamp, Box<ValidatorSet>),
    Confirmed(PaymentId, Timestamp),
    Dead(PaymentId, Timestamp),
    Released(PaymentId, Timestamp),
    Busy(Offset),
    Quiet,
    Skipped(Offset),
}

/// A payment's state, and the numbers of the records that have the payment and its proof.
#[derive(Clone, Copy)]
struct Saved {
    state: PaymentState,
    added: u64,
    ended: u64,
}

/// Upgrades the wallet in `folder`, but not its till. Says whether it was of format 1.
pub fn wallet(folder: &Path, network: &Arc<Network>) -> Result<bool> {
    let (identity, old) = (Identity::load(folder)?, folder.join("log"));
    DataFolder::Wallet.is_old(folder)?;
    sort_out(&old, Keep::Old, folder)?;
    if !DataFolder::Log.is_old(&old)? {
        return Scratch::clear(folder).map(|()| false);
    }
    let (_lock, scratch) = (lock(&old)?, Scratch::within(folder)?);
    let log =
        Log::open(Arc::new(RealDisk::open(scratch.copy(&old, "old")?)?), Options { segment_bytes: 16 << 20 });
    let advice = "if it is damaged, move it aside, and the wallet restores itself from its key";
    let log = log.with_context(|| format!("cannot read {}; {advice}", old.display()))?.reader();
    let (new, mut failure) = (scratch.0.join("new"), Ok(()));
    identity.save(&new)?;
    let saved = survey(&log, network)?;
    let payments = saved.iter().map(|&saved| read(&log, network, saved));
    import::wallet(&new, network, payments.map_while(|it| it.map_err(|error| failure = Err(error)).ok()))?;
    failure.and_then(|()| renumber_notes(folder, &saved))?;
    replace(&old, &new.join("log"), DataFolder::Log).map(|()| true)
}

/// Whether a file says how many of a wallet's records, or of a till's takings, some archive has been offered.
pub(crate) fn is_forwarding_note(path: &Path) -> bool {
    name(path).starts_with("forwarded-")
}

/// The new log has one record for each payment. Doing this twice can only lower a note, which has some receipts offered again.
fn renumber_notes(folder: &Path, payments: &[Saved]) -> Result<()> {
    for note in list(folder)?.iter().filter(|path| is_forwarding_note(path)) {
        let text = std::fs::read_to_string(note).unwrap_or_default();
        let old =
            text.split_once(' ').filter(|(done, seal)| done == seal).and_then(|(done, _)| done.parse().ok());
        let done = payments.iter().take_while(|saved| Some(saved.ended) < old).count();
        write_atomic(note, format!("{done} {done}")).context(note.display().to_string())?;
    }
    Ok(())
}

/// Every payment, oldest first.
fn survey(log: &LogReader, network: &Network) -> Result<Vec<Saved>> {
    let mut payments = HashMap::new();
    for number in log.first()..log.next() {
        let (id, state) = match entry(log, number)? {
            Some(OldEntry::Added(payment) | OldEntry::Adopted(payment)) => {
                ensure!(payment.terms.network == network.tag(), "the wallet is of another network");
                let saved = Saved { state: PaymentState::Pending, added: number, ended: number };
                payments.insert(payment.id(network), saved);
                continue;
            }
            Some(OldEntry::Confirmed(id, _)) => (id, PaymentState::Confirmed),
            Some(OldEntry::Dead(id, _)) => (id, PaymentState::Dead),
            Some(OldEntry::Released(id, _)) => (id, PaymentState::Released),
            _ => continue,
        };
        payments.entry(id).and_modify(|saved| (saved.state, saved.ended) = (state, number));
    }
    let mut payments = Vec::from_iter(payments.into_values());
    payments.sort_unstable_by_key(|saved| saved.added);
    Ok(payments)
}

fn read(
    log: &LogReader,
    network: &Network,
    saved: Saved,
) -> Result<(Payment, PaymentState, Option<ProofFile>)> {
    let Some(OldEntry::Added(payment) | OldEntry::Adopted(payment)) = entry(log, saved.added)? else {
        anyhow::bail!("record {} no longer reads back", saved.added);
    };
    let proof =
        unless_damaged(log.read(saved.ended))?.and_then(|it| ProofFile::decode(network, &it.payload).ok());
    // The wallet then gets the receipt from an archive.
    let has_lost_its_receipt = saved.state == PaymentState::Confirmed && proof.is_none();
    Ok((*payment, if has_lost_its_receipt { PaymentState::Pending } else { saved.state }, proof))
}

fn entry(log: &LogReader, number: u64) -> Result<Option<OldEntry>> {
    let entry = unless_damaged(log.head(number))?.map(|head| wire::decode(&head));
    entry.transpose().with_context(|| format!("record {number} of the wallet is not of format 1"))
}

fn unless_damaged<T>(read: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    if let Err(StoreError::Corrupt { number }) = read {
        tracing::warn!(
            record = number,
            "passing over damage; the wallet will ask the archives for what it lacks"
        );
        return Ok(None);
    }
    read.map(Some)
}

//! Repairs entries that have rotted on the local disk, from the witness's copy.

use std::ops::Range;
use std::sync::Arc;

use tallyline_chain::{Entry, Error, FromWitness, History, Scrubber, ToWitness};
use tallyline_protocol::Sequence;

use super::blocking;
use super::witness::WitnessLink;
use crate::rules::{Identity, Memory, Pace};

/// Says whether any entry was repaired. It blocks on the disk.
pub(super) fn repair(scrubber: &Scrubber, asked: Range<Sequence>, copies: &[Entry]) -> Result<bool, Error> {
    if scrubber.note_lost(asked.clone(), copies) {
        tracing::error!(from = %asked.start, "cannot repair a damaged entry: the witness has no readable copy either");
    }
    let Some(from) = copies.first().map(Entry::sequence) else { return Ok(false) };
    let entries = scrubber.repair(copies)?;
    tracing::warn!(%from, entries, "took damaged or missing entries from the witness");
    Ok(entries > 0)
}

/// [`Memory::replay`], repairing whatever it trips over.
pub(super) async fn replay(
    identity: &Identity,
    pace: Pace,
    history: &History,
    scrubber: &Arc<Scrubber>,
    witness: &mut WitnessLink,
) -> Result<Memory, Error> {
    loop {
        let (replayer, log) = (identity.clone(), history.clone());
        let outcome = blocking(move || Memory::replay(&replayer, &pace, &log)).await;
        let Some(mut sequence) = outcome.as_ref().err().and_then(Error::damaged) else { return outcome };
        // Damage comes in stretches, and a replay takes seconds, so the whole stretch is repaired first.
        while history.is_damaged(sequence)? {
            witness.send(&ToWitness::Copy(sequence..sequence.next()));
            let Ok(FromWitness::Copy(asked, copies)) = witness.reply().await else { return outcome };
            let scrubber = scrubber.clone();
            if !blocking(move || repair(&scrubber, asked, &copies)).await? {
                return outcome;
            }
            sequence = sequence.next();
        }
    }
}

//! Repairs entries that have rotted on the local disk, from the witness's copy.

use std::ops::Range;
use std::sync::Arc;

use tallyline_chain::{Entry, Error, FromWitness, History, Scrubber, ToWitness};
use tallyline_protocol::Sequence;

use super::blocking;
use super::witness::{WitnessDialer, WitnessLink};
use crate::rules::{Identity, Memory, Pace, Phase, ReconcileError};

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
    (dialer, witness): (&WitnessDialer, &mut WitnessLink),
) -> Result<Memory, super::Error> {
    loop {
        let (replayer, log) = (identity.clone(), history.clone());
        let outcome = blocking(move || Memory::replay(&replayer, &pace, &log)).await;
        let Some(start) = outcome.as_ref().err().and_then(Error::damaged) else { return Ok(outcome?) };
        // Damage comes in stretches, and a replay takes seconds, so the whole stretch is repaired first.
        if repair_stretch(start, history, scrubber, (dialer, witness)).await?.is_some() {
            return Ok(outcome?);
        }
    }
}

/// Reads the whole log, and repairs all that the witness can give.
pub(super) async fn repair_all(
    history: &History,
    scrubber: &Arc<Scrubber>,
    (dialer, witness): (&WitnessDialer, &mut WitnessLink),
) -> Result<(), super::Error> {
    let mut from = history.first();
    loop {
        let log = history.clone();
        let Some(start) = blocking(move || log.first_damaged(from)).await? else { return Ok(()) };
        from = repair_stretch(start, history, scrubber, (dialer, witness)).await?.unwrap_or(start).next();
    }
}

/// Repairs the damaged entries from `next` up to the first whole one. It stops at an entry that the witness lacks too, and returns that.
async fn repair_stretch(
    mut next: Sequence,
    history: &History,
    scrubber: &Arc<Scrubber>,
    (dialer, witness): (&WitnessDialer, &mut WitnessLink),
) -> Result<Option<Sequence>, super::Error> {
    loop {
        let log = history.clone();
        let damaged = blocking(move || log.damaged_from(next)).await?;
        if damaged.is_empty() {
            return Ok(None);
        }
        dialer.health.monitor.set_not_ready("copying damaged entries from the witness; votes depend on them");
        let (copies, scrubber) = (fetch(damaged.clone(), dialer, witness).await?, scrubber.clone());
        let is_given = copies.first().is_some_and(|first| first.sequence() == next);
        let after = Sequence(next.0 + copies.len() as u64);
        if !(blocking(move || repair(&scrubber, damaged, &copies)).await? && is_given) {
            return Ok(Some(next));
        }
        next = after;
    }
}

/// What the witness can give of these entries. A lost link says nothing about its copy, so it is asked again.
async fn fetch(
    entries: Range<Sequence>,
    dialer: &WitnessDialer,
    witness: &mut WitnessLink,
) -> Result<Vec<Entry>, ReconcileError> {
    loop {
        witness.send(ToWitness::Copy(entries.clone()));
        if let Ok(FromWitness::Copy(_, copies)) = witness.reply().await {
            return Ok(copies);
        }
        // Reconnect as a running validator, whose log may not change, since others are already being shown it. Keep the status of
        // the first comparison, whose time the caller has noted.
        let status = witness.status;
        *witness = dialer.reconcile(Phase::Running).await?;
        witness.status = status;
    }
}

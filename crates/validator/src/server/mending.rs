//! Mends entries that have rotted on the local disk, from the witness's copy.
//!
//! An entry is written over in place, and only with bytes that its own checksums vouch for. Dropping the log from
//! the damage on and refilling it would be simpler, but would lose data if the witness's copy were damaged too.

use std::sync::Arc;

use parking_lot::Mutex;
use tallyline_chain::{Chain, Entry, Error, FromWitness, History, ToWitness};
use tallyline_protocol::Sequence;

use super::blocking;
use super::disk::WriterHandle;
use super::witness::WitnessLink;
use crate::rules::{Identity, Memory, Pace};

/// The damaged entry that was come across last. Whoever needs another will come across that one again.
#[derive(Clone, Default)]
pub(super) struct Damage(Arc<Mutex<Option<Sequence>>>);

impl Damage {
    /// Says whether `error` is one that the witness may be able to mend.
    pub(super) fn note(&self, error: &Error) -> bool {
        error.damaged().inspect(|&sequence| *self.0.lock() = Some(sequence)).is_some()
    }

    /// Asks for a copy of the damaged entry, if there is one. The reply goes to [`mend`].
    pub(super) fn ask(&self, witness: &WitnessLink) {
        if let Some(sequence) = self.0.lock().take() {
            tracing::warn!(%sequence, "an entry is damaged; asking the witness for its copy");
            witness.send(&ToWitness::Copy(sequence));
        }
    }
}

/// Says whether it succeeded. A failed write poisons the log, which then stops the validator.
pub(super) fn mend(chain: &Chain, copy: Option<Entry>) -> bool {
    match copy.map(|entry| chain.history().mend(&entry).map(|()| entry.sequence())) {
        Some(Ok(sequence)) => {
            tracing::warn!(%sequence, "mended a damaged entry from the witness; the disk may be failing");
            return true;
        }
        Some(Err(error)) => tracing::error!(%error, "cannot mend a damaged entry"),
        None => tracing::error!("the witness has no readable copy of the damaged entry either"),
    }
    false
}

/// [`Memory::replay`], mending whatever it trips over.
pub(super) async fn replay(
    identity: &Identity,
    pace: Pace,
    history: &History,
    writer: WriterHandle,
    witness: &mut WitnessLink,
) -> Result<Memory, Error> {
    loop {
        let (replayer, log) = (identity.clone(), history.clone());
        let outcome = blocking(move || Memory::replay(&replayer, &pace, &log)).await;
        let Some(mut sequence) = outcome.as_ref().err().and_then(Error::damaged) else { return outcome };
        // Damage comes in stretches, and a replay takes seconds, so the whole stretch is mended first.
        while history.entry(sequence).is_err_and(|error| error.damaged().is_some()) {
            witness.send(&ToWitness::Copy(sequence));
            let Ok(FromWitness::Copy(copy)) = witness.reply().await else { return outcome };
            if !writer.borrow(move |chain| mend(chain, copy)).await {
                return outcome;
            }
            sequence = sequence.next();
        }
    }
}

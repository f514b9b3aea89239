//! Rereading the journal, so that rot is found while another archive still has a whole copy.
//!
//! The cure is a salvage, during which the archive does not answer and which needs as much room again. So it is begun
//! only when another archive is ready and the room is there. Until then the archive raises the alarm, and goes on.

use std::time::{Duration, Instant};

use tokio::time::sleep;

use crate::address::Address;
use crate::background;
use crate::disk::Journal;
use crate::error::{Error, Result};
use crate::folder::SalvagePlan;
use crate::metrics::Metrics;
use crate::store::Store;

/// It reads for this long at a time, and then rests four times as long.
const SLICE: Duration = Duration::from_millis(5);
const BETWEEN_ROUNDS: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_secs(1);

/// Returns once it has put damage into the plan. It reads the disk, so it needs a thread of its own.
pub(crate) async fn run(store: &Store, metrics: &Metrics, plan: &SalvagePlan) -> Result<()> {
    background::lower_priority();
    // A round can outlast many restarts, and the same files must not always be the last.
    let mut from = store.journal.any_file();
    let byte = loop {
        match scrub(&store.journal, from).await {
            Ok(()) => _ = metrics.scrubs.inc_by(u64::from(from == Address(0))),
            Err(Error::DamagedJournal(byte)) => break byte,
            // A salvage would fail at the same place.
            Err(error) => {
                tracing::error!(%error, "the journal is damaged and cannot be read; replace the disk");
                metrics.damaged.set(1);
            }
        }
        sleep(BETWEEN_ROUNDS).await;
        from = Address(0);
    };
    tracing::error!(
        byte,
        "the journal is damaged; it is salvaged once another archive is ready and there is room"
    );
    metrics.damaged.set(1);
    while !(store.recall.read().has_ready_peer && store.journal.has_room_for_a_copy()?) {
        sleep(POLL).await;
    }
    *plan.damage.lock() = Some(byte);
    Ok(())
}

/// Reads up to where the journal ends now.
async fn scrub(journal: &Journal, mut at: Address) -> Result<()> {
    let (end, mut began) = (journal.written(), Instant::now());
    while at < end {
        (_, at) = journal.read_if_whole(at)?.ok_or(Error::DamagedJournal(at.0))?;
        if began.elapsed() >= SLICE {
            sleep(4 * began.elapsed()).await;
            began = Instant::now();
        }
    }
    Ok(())
}

//! Reading both copies of the journal, over and over, so that damage to one is repaired while the other is still whole.
//!
//! A journal can be far too long to read before the bank answers. So the first scan begins with the bank, and runs beside it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyline_service::{Clock, Monitor, SystemClock};
use tallyline_store::Whereabouts::{Elsewhere, Unusable};
use tallyline_store::{MirrorError, Scan};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::Error;
use crate::bank::Bank;

/// After each pair of files it rests this many times as long as they took, so it uses a twentieth of the disks' time.
const REST: u32 = 19;
const BETWEEN_SCANS: Duration = Duration::from_secs(60);
const WHILE_RESTORING: Duration = Duration::from_secs(5);

/// What was made of a pair of the journal's files.
enum Condition {
    Whole,
    Repaired,
    /// A copy has yet to come from the backup.
    Awaited,
    /// Neither copy is known to have this record.
    Lost(u64),
}

/// Runs until a disk fails.
pub async fn run(bank: Arc<Bank>, monitor: Monitor) -> Result<Infallible, Error> {
    let repaired =
        monitor.counter("bank_repaired_files", "Damaged files of the journal repaired from their other copy");
    repaired.inc_by(bank.repaired_at_start);
    let lost = monitor.gauge("bank_lost_files", "Files of the journal that are damaged in both copies");
    let scrubbed = monitor.gauge("bank_scrubbed_seconds", "When the whole journal was last checked");
    loop {
        let (mut scan, mut lost_files, mut has_read_all) = (Scan::default(), 0, true);
        loop {
            let began = Instant::now();
            let Some((condition, rest)) = scrub(&bank, scan).await? else { break };
            match condition {
                Condition::Whole => {}
                Condition::Awaited => has_read_all = false,
                Condition::Repaired => _ = repaired.inc(),
                // Carry on: the books still show what the lost record said, and stopping would bring nothing back.
                Condition::Lost(record) => {
                    tracing::error!(
                        record,
                        "both copies of the journal are damaged; the books cannot be rebuilt"
                    );
                    lost_files += 1;
                    lost.set(lost.get().max(lost_files));
                }
            }
            scan = rest;
            sleep(began.elapsed() * REST).await;
        }
        lost.set(lost_files);
        if has_read_all {
            scrubbed.set((SystemClock.now().0 / 1_000_000) as i64);
        }
        sleep(if has_read_all { BETWEEN_SCANS } else { WHILE_RESTORING }).await;
    }
}

/// Checks the journal's next files, if the scan has any left, and returns what is left of it. Writes wait only if the files
/// need repairing.
async fn scrub(bank: &Bank, mut scan: Scan) -> Result<Option<(Condition, Scan)>, Error> {
    if bank.with(|writer| Ok(std::mem::take(&mut writer.journal.has_uncounted_repair))).await? {
        return Ok(Some((Condition::Repaired, scan)));
    }
    let next = bank.with(move |writer| Ok(writer.journal.next_pair(&mut scan).map(|pair| (pair, scan))));
    let Some((pair, scan)) = next.await? else { return Ok(None) };
    match pair.whereabouts() {
        [Elsewhere, _] | [_, Elsewhere] => return Ok(Some((Condition::Awaited, scan))),
        [Unusable, Unusable] => return Ok(Some((Condition::Lost(pair.first()), scan))),
        _ => {}
    }
    let (is_whole, pair) =
        spawn_blocking(move || (pair.is_whole(), pair)).await.map_err(std::io::Error::other)?;
    if is_whole? {
        return Ok(Some((Condition::Whole, scan)));
    }
    let condition = bank.with(move |writer| match writer.journal.repair(&pair) {
        Err(MirrorError::Lost(record) | MirrorError::Unproven { record, .. }) => Ok(Condition::Lost(record)),
        repaired => Ok(repaired.map(|()| Condition::Repaired)?),
    });
    Ok(Some((condition.await?, scan)))
}

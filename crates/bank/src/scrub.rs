//! Reading both copies of the journal, over and over, so that damage to one is repaired while the other is still whole.
//!
//! A journal can be far too long to read before the bank answers. So the first round begins with the bank, and runs beside it.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyline_service::{Clock, Monitor, SystemClock};
use tallyline_store::Round;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::Error;
use crate::bank::{Bank, Condition};

/// After each pair of files it rests this many times as long as they took, so it uses a twentieth of the disks' time.
const REST: u32 = 19;
const BETWEEN_ROUNDS: Duration = Duration::from_secs(60);

/// Runs until a disk fails.
pub async fn run(bank: Arc<Bank>, monitor: Monitor) -> Result<Infallible, Error> {
    let repaired =
        monitor.counter("bank_repaired_files", "Damaged files of the journal repaired from their other copy");
    repaired.inc_by(bank.repaired_at_start);
    let lost = monitor.gauge("bank_lost_files", "Files of the journal that are damaged in both copies");
    let scrubbed = monitor.gauge("bank_scrubbed_seconds", "When the whole journal was last checked");
    loop {
        let (mut round, mut lost_files) = (Round::default(), 0);
        loop {
            let (bank, began) = (bank.clone(), Instant::now());
            let found = spawn_blocking(move || bank.scrub(round)).await.map_err(std::io::Error::other)??;
            let Some((condition, rest)) = found else { break };
            match condition {
                Condition::Whole => {}
                Condition::Repaired => _ = repaired.inc(),
                // The books still show it, and stopping would bring nothing back.
                Condition::Lost(record) => {
                    tracing::error!(
                        record,
                        "both copies of the journal are damaged; the books cannot be rebuilt"
                    );
                    lost_files += 1;
                    lost.set(lost.get().max(lost_files));
                }
            }
            round = rest;
            sleep(began.elapsed() * REST).await;
        }
        lost.set(lost_files);
        scrubbed.set((SystemClock.now().0 / 1_000_000) as i64);
        sleep(BETWEEN_ROUNDS).await;
    }
}

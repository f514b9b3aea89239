//! Keeping ingestion from outrunning fjall's merges.
//!
//! fjall holds ordinary writes back when merges lag, but not ingested ones. Each adds a run to the first level, and a
//! keyspace's list of files counts a level's runs in one byte. So the 256th would spoil the keyspace for good.

use std::thread::sleep;
use std::time::Duration;

use fjall::{AbstractTree, Database, Keyspace, PersistMode};

const MAX_RUNS: usize = 64;
const POLL: Duration = Duration::from_millis(10);
/// No old value may be dropped for its age, since only fjall's worker knows which a reader still needs.
const KEEP_ALL: u64 = 0;

/// Call this before each ingestion. If fjall's worker is far behind, it merges on this thread, or waits for the merge
/// that is under way.
pub fn make_room_to_ingest(database: &Database, keyspace: &Keyspace) -> fjall::Result<()> {
    loop {
        // Only this tells of a merge that failed, after which the worker makes no more.
        match database.persist(PersistMode::Buffer) {
            Err(fjall::Error::Poisoned) => return merge_each(database).and(Err(fjall::Error::Poisoned)),
            checked => checked?,
        }
        if keyspace.tree.l0_run_count() < MAX_RUNS {
            return Ok(());
        }
        merge(keyspace)?;
        sleep(POLL);
    }
}

/// fjall does not say which merge failed or why, and a damaged file needs another cure than a full disk. So it is tried
/// again here. If it now succeeds, the files are good.
fn merge_each(database: &Database) -> fjall::Result<()> {
    database
        .list_keyspace_names()
        .iter()
        .try_for_each(|name| merge(&database.keyspace(name, Default::default)?))
}

fn merge(keyspace: &Keyspace) -> fjall::Result<()> {
    Ok(keyspace.tree.compact(keyspace.config.compaction_strategy.clone(), KEEP_ALL)?)
}

//! The data folder, and what becomes of a journal that does not replay.
//!
//! It is renamed `damaged-N` in one step and never written again, and a new journal is filled from it. Once it has nothing
//! more to give it is renamed `salvaged-N`, which only the operator removes. A crash anywhere repeats a pass.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tallyline_protocol::{Network, Sequence, ValidatorIndex};
use tallyline_store::{FolderLock, RealDisk};

use crate::Config;
use crate::disk::{Index, Journal};
use crate::error::{Error, Result};
use crate::writer::{Stall, Writer};

/// What a running archive has learnt that the next opening of its folder must act on.
#[derive(Default)]
pub(crate) struct SalvagePlan {
    /// For each log that is held up, the record before which nobody else has what it lacks.
    pub skip_until: Mutex<BTreeMap<ValidatorIndex, Sequence>>,
}

/// Returns the writer, and the logs that must get something from elsewhere before a damaged journal gives the rest.
pub(crate) fn open(
    network: &Arc<Network>,
    config: &Config,
    plan: &SalvagePlan,
) -> Result<(Writer, Vec<Stall>)> {
    let data = &config.data;
    // The journal's own lock does not cover its renaming.
    let _lock = FolderLock::acquire(data)?;
    let (journal, index) = (data.join("journal"), data.join("index"));
    let replay =
        || Writer::open(network.clone(), Arc::new(RealDisk::open(&journal)?), &index, config.checkpoint_kib);
    let mut writer = match replay() {
        Err(Error::DamagedJournal(byte)) => {
            let number = numbered(data, "damaged")?.into_iter().chain(numbered(data, "salvaged")?).max();
            let aside = path(data, "damaged", number.map_or(1, |last| last + 1));
            tracing::error!(byte, kept_as = %aside.display(), "the journal is damaged; salvaging it into a new one");
            drop(Index::create(&index)?);
            rename(data, &journal, &aside)?;
            replay()
        }
        opened => opened,
    }?;
    let mut stalls = Vec::new();
    for number in numbered(data, "damaged")? {
        stalls.extend(salvage(&mut writer, data, number, plan)?);
    }
    Ok((writer, stalls))
}

fn salvage(writer: &mut Writer, data: &Path, number: u32, plan: &SalvagePlan) -> Result<Vec<Stall>> {
    let damaged = path(data, "damaged", number);
    let stalls =
        writer.salvage(&Journal::open(Arc::new(RealDisk::open(&damaged)?))?, &plan.skip_until.lock())?;
    if stalls.is_empty() {
        // An operator may bring a second backup under the number of one that has been salvaged.
        let taken = numbered(data, "salvaged")?;
        let free = (number..=u32::MAX).chain(0..number).find(|it| !taken.contains(it));
        let salvaged = path(data, "salvaged", free.expect("no folder has so many"));
        rename(data, &damaged, &salvaged)?;
        tracing::warn!(kept_as = %salvaged.display(), "salvaged the damaged journal; its disk wants replacing");
    }
    for Stall { validator, next, body, last, .. } in &stalls {
        let lacks = if body.is_some() { "a bundle of the record" } else { "the record" };
        tracing::warn!(%validator, record = next.0, last = last.0, lacks, "damage holds up a log; asking others");
    }
    Ok(stalls)
}

fn path(data: &Path, kind: &str, number: u32) -> PathBuf {
    data.join(format!("{kind}-{number}"))
}

/// In order.
fn numbered(data: &Path, kind: &str) -> Result<Vec<u32>> {
    let number = |name: &str| name.strip_prefix(kind)?.strip_prefix('-')?.parse::<u32>().ok();
    let mut numbers = Vec::new();
    for entry in fs::read_dir(data)? {
        numbers.extend(entry?.file_name().to_str().and_then(number));
    }
    numbers.sort_unstable();
    Ok(numbers)
}

fn rename(data: &Path, from: &Path, to: &Path) -> Result<()> {
    fs::rename(from, to)?;
    Ok(fs::File::open(data)?.sync_all()?)
}

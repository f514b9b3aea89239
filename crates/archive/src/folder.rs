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
use tallyline_store::{DataFolder, FolderLock, RealDisk, origin};

use crate::Config;
use crate::disk::{Index, Journal};
use crate::doubted_logs::DoubtedLogs;
use crate::error::{Error, Result};
use crate::writer::{Remainder, Stall, Writer};

/// What a running archive has learnt that the next opening of its folder must act on.
#[derive(Default)]
pub(crate) struct SalvagePlan {
    /// For each log that is held up, the record before which nobody else has what it lacks.
    pub skip_until: Mutex<BTreeMap<ValidatorIndex, Sequence>>,
    /// If the last opening lacked a key, how many amendments about keys were known before it.
    pub keys_known: Mutex<Option<usize>>,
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
    let replay = || {
        let disk = Arc::new(RealDisk::open(&journal)?);
        origin::inspect(&journal, "journal")?;
        Writer::open(network.clone(), disk, &index, config.checkpoint_kib)
    };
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
    if writer.store.summary.read().heads().iter().all(Option::is_none) {
        origin::doubt(&journal)?;
    }
    *writer.store.doubted_logs.lock() = DoubtedLogs::open(&journal, network.quorum())?;
    *plan.keys_known.lock() = None;
    let mut stalls = Vec::new();
    for number in numbered(data, "damaged")? {
        if path(data, "damaged", number).join(DataFolder::STOP).try_exists()? {
            DataFolder::write_number(&journal)?;
            fs::File::create(journal.join(DataFolder::STOP))?;
            fs::File::open(&journal)?.sync_all()?;
        }
        stalls.extend(salvage(&mut writer, data, number, plan)?);
    }
    Ok((writer, stalls))
}

fn salvage(writer: &mut Writer, data: &Path, number: u32, plan: &SalvagePlan) -> Result<Vec<Stall>> {
    let damaged = path(data, "damaged", number);
    let keys_known = writer.store.network.key_amendment_count();
    let Remainder { stalls, lacks_keys } =
        writer.salvage(&Journal::open(Arc::new(RealDisk::open(&damaged)?))?, &plan.skip_until.lock())?;
    if lacks_keys {
        plan.keys_known.lock().get_or_insert(keys_known);
        tracing::warn!(folder = %damaged.display(), "part of this journal is signed by keys that are not known yet; waiting for amendments");
    } else if stalls.is_empty() {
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

#[cfg(test)]
mod tests {
    use std::borrow::Cow;

    use tallyline_protocol::sample::Sample;
    use tallyline_protocol::{Bundle, SealHeader, Term};
    use tallyline_service::HttpConfig;

    use super::*;
    use crate::address::Address;
    use crate::disk::Entry;

    #[test]
    fn a_backup_is_kept_until_what_a_new_key_signed_has_been_copied() {
        for is_record in [true, false] {
            let (sample, data) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
            let (amendment, key) = sample.next_key(ValidatorIndex(0));
            let mut record = sample.record(0, None, Sample::EPOCH, Vec::new());
            let mut receipt =
                sample.receipt(&Bundle::new(&sample.network, vec![sample.payment(0, 1, 0, 1)]), 0);
            record.seal = SealHeader { term: Term(1), ..record.seal.header }.sign(&sample.network, &key);
            // Only the key shows that this is a forgery.
            receipt.0.parts[0].votes[0].term = Term(1);
            let disk = RealDisk::open(data.path().join("damaged-9")).unwrap();
            let backup = Arc::new(Journal::open(Arc::new(disk)).unwrap());
            let mut appender = backup.append_from(Address(0), 1 << 20).unwrap();
            appender.append(&if is_record {
                Entry::Record(Cow::Owned(record))
            } else {
                Entry::Receipt(Cow::Owned(receipt))
            });
            appender.write().unwrap();
            drop((appender, backup));

            let listen = ([127, 0, 0, 1], 0).into();
            let config = Config {
                network: PathBuf::new(),
                keys: PathBuf::new(),
                data: data.path().to_owned(),
                listen,
                http: HttpConfig::new(listen),
                skip_lost_history: Default::default(),
                checkpoint_kib: 24,
            };
            let pass = || {
                let (writer, stalls) =
                    open(&Arc::new(sample.network.clone()), &config, &SalvagePlan::default()).unwrap();
                let summary = writer.store.summary.read();
                (
                    summary.validators[0].next().0 + summary.confirmed,
                    stalls.len(),
                    data.path().join("salvaged-9").exists(),
                )
            };
            assert_eq!(pass(), (0, usize::from(is_record), false));
            sample.network.clone().amend(&amendment).unwrap();
            assert_eq!(pass(), (u64::from(is_record), 0, true));
        }
    }
}

//! The data folder, and what becomes of a journal that does not replay.
//!
//! It is renamed `damaged-N` in one step and never written again, and a new journal is filled from it. Once it has nothing
//! more to give it is renamed `salvaged-N`, which only the operator removes. A crash anywhere repeats a pass.
//!
//! A read error may pass. So it sets a journal aside only if there is no index either, and never lets one be called salvaged. Until
//! the rest has been read, or the operator has moved it away, the archive denies no receipt that may be there.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use tallyline_protocol::{Network, Sequence, ValidatorIndex};
use tallyline_store::{DataFolder, FolderLock};
use tokio::sync::watch;

use crate::address::Address;
use crate::cold::Cold;
use crate::disk::summary::Summary;
use crate::disk::{Index, Journal};
use crate::error::{Error, Result};
use crate::newest_seals::{self, NewestSeals};
use crate::writer::{Remainder, Sizes, Stall, Writer};
use crate::{Config, origin};

/// What a running archive has learnt that the next opening of its folder must act on.
#[derive(Default)]
pub(crate) struct SalvagePlan {
    /// For each log that is held up, the record before which nobody else has what it lacks.
    pub skip_until: Mutex<BTreeMap<ValidatorIndex, Sequence>>,
    /// If the last opening lacked a key, how many amendments about keys were known before it.
    pub keys_known: Mutex<Option<usize>>,
}

/// Returns the writer, and the logs that must get something from elsewhere before a damaged journal gives the rest. If
/// the index must be built, the newest `seals` are given first.
pub(crate) fn open(
    network: &Arc<Network>,
    (config, cold): (&Config, &Arc<Cold>),
    plan: &SalvagePlan,
    seals: &watch::Sender<NewestSeals>,
) -> Result<(Writer, Vec<Stall>)> {
    let open = |path: &Path| {
        if path.ends_with("journal") { cold.open_journal(path) } else { cold.open_old_journal(path) }
    };
    open_on(&open, network, (config, cold), plan, seals)
}

/// Opens the journal in a folder.
type Journals<'a> = &'a dyn Fn(&Path) -> Result<Journal>;

fn open_on(
    open: Journals,
    network: &Arc<Network>,
    (config, cold): (&Config, &Arc<Cold>),
    plan: &SalvagePlan,
    seals: &watch::Sender<NewestSeals>,
) -> Result<(Writer, Vec<Stall>)> {
    let data = &config.data;
    // The journal's own lock does not cover its renaming.
    let _lock = FolderLock::acquire(data)?;
    let (journal, index) = (data.join("journal"), data.join("index"));
    if Cold::has_lost_its_list(&journal)? {
        tallyline_cold::forget(&journal)?;
        set_aside(data, "its list of what is in cold storage is lost")?;
    }
    if !journal.try_exists()? {
        cold.restore_journal(&journal)?;
    }
    if origin::may_be_a_copy(&journal)? {
        tracing::warn!(
            "the journal is a copy or an earlier release's, so it may lack what the other archives have"
        );
        Journal::mark_refilling(&journal)?;
    }
    let has_index = index.try_exists()?;
    let find_seals = |journal: &Journal, indexed: &Summary| {
        // A journal that has been set aside may have newer ones.
        if numbered(data, "damaged")?.is_empty() {
            seals.send_replace(newest_seals::find(journal, network, indexed)?);
        }
        Ok(())
    };
    // A period stays on the local disk until a checkpoint has passed it.
    let checkpoint_kib =
        config.checkpoint_kib.min(config.cold.as_ref().map_or(u64::MAX, |_| config.period_kib));
    let sizes = Sizes { checkpoint_kib, period_kib: config.period_kib };
    let replay = || Writer::open_with(network.clone(), open(&journal)?, (&index, cold), sizes, &find_seals);
    let mut writer = match replay() {
        Err(Error::DamagedJournal(byte)) => {
            if has_index {
                open(&journal)?.check_readable(Address(0)..Address::MAX)?;
            }
            set_aside(data, &format!("it does not read at byte {byte}"))?;
            replay()
        }
        opened => opened,
    }?;
    origin::mark(&journal)?;
    *plan.keys_known.lock() = None;
    let mut stalls = Vec::new();
    for number in numbered(data, "damaged")? {
        if path(data, "damaged", number).join(DataFolder::STOP).try_exists()? {
            DataFolder::write_number(&journal)?;
            fs::File::create(journal.join(DataFolder::STOP))?;
            fs::File::open(&journal)?.sync_all()?;
        }
        stalls.extend(salvage(&mut writer, open, data, number, plan)?);
    }
    Ok((writer, stalls))
}

fn set_aside(data: &Path, why: &str) -> Result<()> {
    let number = numbered(data, "damaged")?.into_iter().chain(numbered(data, "salvaged")?).max();
    let aside = path(data, "damaged", number.map_or(1, |last| last + 1));
    tracing::error!(why, kept_as = %aside.display(), "the journal is damaged; salvaging it into a new one");
    Index::erase(&data.join("index"))?;
    rename(data, &data.join("journal"), &aside)
}

fn salvage(
    writer: &mut Writer,
    open: Journals,
    data: &Path,
    number: u32,
    plan: &SalvagePlan,
) -> Result<Vec<Stall>> {
    let damaged = path(data, "damaged", number);
    let keys_known = writer.store.network.key_amendment_count();
    let journal = open(&damaged)?;
    let Remainder { stalls, lacks_keys } = writer.salvage(&journal, &plan.skip_until.lock())?;
    let is_all_read = journal.unread().is_empty();
    if !is_all_read {
        tracing::error!(folder = %damaged.display(), "the disk cannot read part of this journal; keep it, since that may exist nowhere else");
        writer.store.partly_read.lock().push(Arc::new(journal));
    }
    if lacks_keys {
        plan.keys_known.lock().get_or_insert(keys_known);
        tracing::warn!(folder = %damaged.display(), "part of this journal is signed by keys that are not known yet; waiting for amendments");
    } else if stalls.is_empty() && is_all_read {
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
    use std::time::Duration;

    use tallyline_link::{Listener, connect};
    use tallyline_protocol::sample::Sample;
    use tallyline_protocol::{Bundle, Seal, SealHeader, SecretKey, Term, wire};
    use tallyline_service::HttpConfig;
    use tallyline_store::{FaultyDisk, RealDisk};
    use tokio::time::timeout;

    use super::*;
    use crate::disk::Entry;
    use crate::scrubber;

    fn config(data: &Path) -> Config {
        let listen = ([127, 0, 0, 1], 0).into();
        Config {
            network: PathBuf::new(),
            keys: PathBuf::new(),
            data: data.to_owned(),
            listen,
            http: HttpConfig::new(listen),
            skip_lost_history: Default::default(),
            checkpoint_kib: 24,
            period_kib: crate::DEFAULT_PERIOD_KIB,
            cold: None,
            local_periods_mib: crate::DEFAULT_LOCAL_PERIODS_MIB,
        }
    }

    /// A data folder whose journal has a receipt in a sector that cannot be read.
    struct HiddenReceipt {
        network: Arc<Network>,
        disk: FaultyDisk,
        data: tempfile::TempDir,
    }

    impl HiddenReceipt {
        /// Marks the folder that the simulated disk stands for, under any name.
        const MARK: &str = "simulated";

        fn new() -> Self {
            let (sample, disk, data) = (Sample::new(1, 6), FaultyDisk::new(), tempfile::tempdir().unwrap());
            fs::create_dir_all(data.path().join("journal").join(Self::MARK)).unwrap();
            let folder = Self { network: Arc::new(sample.network.clone()), disk, data };
            let mut writer = folder.open().unwrap();
            let bundle = Bundle::new(&sample.network, vec![sample.payment(0, 1, 0, 1)]);
            writer.import(&sample.receipt(&bundle, 0)).unwrap();
            writer.store.journal.sync().unwrap();
            drop(writer);
            folder.disk.lose_sector("0000000000000000.journal", 512);
            folder
        }

        fn open(&self) -> Result<Writer> {
            let disk = |path: &Path| {
                let is_simulated = path.join(Self::MARK).exists();
                Journal::open(if is_simulated {
                    Arc::new(self.disk.clone())
                } else {
                    Arc::new(RealDisk::open(path)?)
                })
            };
            Ok(open_on(
                &disk,
                &self.network,
                (&config(self.data.path()), &Arc::default()),
                &SalvagePlan::default(),
                &watch::Sender::default(),
            )?
            .0)
        }

        /// How many payments a start finds confirmed, and whether the old journal is then called salvaged.
        fn start(&self) -> Result<(u64, bool)> {
            let confirmed = self.open()?.store.summary.read().confirmed;
            Ok((confirmed, self.data.path().join("salvaged-1").exists()))
        }
    }

    #[test]
    fn a_start_does_not_go_on_without_what_a_read_error_hides() {
        let folder = HiddenReceipt::new();
        for _ in 0..2 {
            assert!(matches!(folder.start(), Err(Error::UnreadableJournal)));
        }
        folder.disk.regain_sectors();
        assert_eq!(folder.start().unwrap(), (1, false));
    }

    #[tokio::test]
    async fn an_ordered_salvage_comes_back_for_what_a_read_error_hid() {
        let folder = HiddenReceipt::new();
        fs::remove_dir_all(folder.data.path().join("index")).unwrap();
        assert_eq!(folder.start().unwrap(), (0, false));
        {
            let writer = folder.open().unwrap();
            let wait = |seconds| {
                timeout(Duration::from_secs(seconds), scrubber::until_more_can_be_read(&writer.store))
            };
            assert!(wait(3).await.is_err());
            assert!(writer.store.why_not_whole().unwrap().contains("cannot read"));
            assert!(writer.store.newest_seal(ValidatorIndex(0)).is_err());
            folder.disk.regain_sectors();
            wait(300).await.unwrap();
        }
        assert_eq!(folder.start().unwrap(), (1, true));
    }

    /// Opens a folder whose index cannot be built, since the journal's first sector cannot be read. So whatever seals are found were found
    /// beforehand. Also returns the newest seal of validator 2.
    fn seals_found_before_indexing(data: &Path) -> (watch::Sender<NewestSeals>, Seal) {
        let (sample, disk, mut heads) = (Sample::new(1, 6), FaultyDisk::new(), vec![None; 6]);
        let journal = Arc::new(Journal::open(Arc::new(disk.clone())).unwrap());
        let mut appender = journal.append_from(Address(0), 1024).unwrap();
        for _ in 0..10 {
            for (validator, head) in (0..).zip(&mut heads) {
                let record = sample.record(validator, head.as_ref(), Sample::EPOCH, Vec::new());
                appender.append(&Entry::Record(Cow::Borrowed(head.insert(record))));
                appender.write().unwrap();
            }
        }
        journal.sync().unwrap();
        disk.lose_sector("0000000000000000.journal", 0);
        fs::create_dir(data.join("index")).unwrap();

        let (network, seals) = (Arc::new(sample.network), watch::Sender::default());
        let disk = |_: &Path| Journal::open(Arc::new(disk.clone()));
        let opened =
            open_on(&disk, &network, (&config(data), &Arc::default()), &SalvagePlan::default(), &seals);
        assert!(matches!(opened, Err(Error::UnreadableJournal)));
        (seals, heads[2].as_ref().unwrap().seal)
    }

    #[test]
    fn no_seal_is_told_early_beside_a_damaged_journal_that_may_have_a_newer_one() {
        let data = tempfile::tempdir().unwrap();
        fs::create_dir(data.path().join("damaged-1")).unwrap();
        assert_eq!(*seals_found_before_indexing(data.path()).0.borrow(), None);
    }

    #[tokio::test]
    async fn a_validator_is_told_its_newest_seal_before_a_lost_index_is_built() {
        let data = tempfile::tempdir().unwrap();
        let (seals, newest) = seals_found_before_indexing(data.path());
        assert!(seals.borrow().is_some());

        let key = SecretKey::generate();
        let listener = Listener::bind(config(data.path()).listen, &key, wire::MAX_FRAME_BYTES).await.unwrap();
        let ask = async {
            let address = listener.local_addr().to_string();
            let link = connect(&address, &key.public(), None, wire::MAX_FRAME_BYTES).await.unwrap();
            let (mut answers, mut questions) = link.split();
            questions.send(&wire::ToArchive::NewestSeal(ValidatorIndex(2))).await.unwrap();
            answers.next::<wire::FromArchive>().await.unwrap()
        };
        tokio::select! {
            never = newest_seals::serve(&listener, &seals) => match never {},
            answer = timeout(Duration::from_secs(60), ask) => {
                assert_eq!(answer.unwrap(), wire::FromArchive::NewestSeal(Some(Box::new(newest))));
            }
        }
    }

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

            let config = config(data.path());
            let pass = || {
                let (writer, stalls) = open(
                    &Arc::new(sample.network.clone()),
                    (&config, &Arc::default()),
                    &SalvagePlan::default(),
                    &watch::Sender::default(),
                )
                .unwrap();
                assert_eq!(writer.store.newest_seal(ValidatorIndex(0)).is_ok(), stalls.is_empty());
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

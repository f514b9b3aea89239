//! A journal of bundles, on a disk that can have a bad sector.

use std::path::Path;
use std::sync::Arc;

use futures_util::FutureExt;
use parking_lot::Mutex;
use tallyline_protocol::Sequence;
use tallyline_protocol::sample::Sample;
use tallyline_reader::Followed;
use tallyline_store::{Disk, FaultyDisk, File};

use super::*;
use crate::config::DEFAULT_CHECKPOINT_KIB;
use crate::writer::Writer;

const FILE: &str = "0000000000000000.journal";

/// A disk, or a file, that fails every read which touches these bytes.
#[derive(Clone)]
struct Failing<T>(T, Arc<Mutex<Range<u64>>>);

struct Archive {
    sample: Sample,
    disk: Failing<FaultyDisk>,
    store: Arc<Store>,
    metrics: Metrics,
    /// Where each bundle is.
    bundles: Vec<Address>,
    folder: tempfile::TempDir,
}

fn open(sample: &Sample, disk: &Failing<FaultyDisk>, folder: &Path) -> Writer {
    Writer::open(Arc::new(sample.network.clone()), Arc::new(disk.clone()), folder, DEFAULT_CHECKPOINT_KIB)
        .unwrap()
}

impl Archive {
    fn new() -> Self {
        let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
        let disk = Failing(FaultyDisk::new(), Arc::default());
        let (mut writer, mut bundles) = (open(&sample, &disk, folder.path()), Vec::new());
        for offset in 0..100 {
            bundles.push(writer.store.journal.written());
            let bundle = Bundle::new(&sample.network, vec![sample.payment(0, 1, offset, 1)]);
            writer.take(&[Followed::Bundle(Arc::new(bundle))], Duration::ZERO).unwrap();
        }
        let (store, metrics) = (writer.store.clone(), Metrics::new(&sample.network));
        writer.close().unwrap();
        Self { sample, disk, store, metrics, bundles, folder }
    }

    /// After a power cut.
    fn restart(self) -> Self {
        drop(self.store);
        self.disk.0.crash(0);
        let store = open(&self.sample, &self.disk, self.folder.path()).store.clone();
        let metrics = Metrics::new(&self.sample.network);
        show_alarm(&store, &metrics);
        Self { store, metrics, ..self }
    }

    fn scrubber(&self) -> Scrubber<'_> {
        Scrubber::new(&self.store, &self.metrics, &self.sample.validators[0])
    }

    /// Doing it twice undoes it.
    fn flip(&self, bundle: usize) {
        let (file, at, mut byte) = (self.disk.0.open(FILE).unwrap(), self.bundles[bundle].0 + 20, [0]);
        file.read_at(at, &mut byte).unwrap();
        file.write_at(at, &[!byte[0]]).unwrap();
        file.sync().unwrap();
    }

    fn is_known_damaged(&self, bundle: usize) -> bool {
        self.scrubber().end_of_damage(self.bundles[bundle]).is_some()
    }
}

#[tokio::test]
async fn a_file_that_is_removed_while_it_is_open_raises_the_alarm() {
    let archive = Archive::new();
    archive.disk.0.remove(FILE).unwrap();
    archive.scrubber().read_from(Address(0)).await;
    assert!(archive.is_known_damaged(0));
}

#[tokio::test]
async fn a_closed_file_that_is_lost_raises_the_alarm_before_a_scan_comes_to_it() {
    let archive = Archive::new();
    let first = archive.store.journal.read(Address(0)).unwrap();
    let end = archive.store.journal.written();
    archive.disk.create(&format!("{:016x}.journal", end.0)).and_then(|_| archive.disk.sync()).unwrap();
    let archive = archive.restart();
    archive.scrubber().note_lost_files().unwrap();
    assert_eq!(archive.metrics.damaged.get(), 0);

    archive.disk.remove(FILE).unwrap();
    archive.scrubber().note_lost_files().unwrap();
    assert!(archive.is_known_damaged(0) && archive.is_known_damaged(99));
    archive.store.journal.write_back(Address(0)..end, &first).unwrap();
    assert!(archive.scrubber().after(Address(0)).is_some(), "it cannot be mended");
}

#[tokio::test]
async fn a_scan_finds_rot_that_the_cache_hides() {
    let archive = Archive::new();
    // Backwards, so that no read fails until the cache is dropped.
    *archive.disk.1.lock() = u64::MAX..archive.bundles[99].0;
    assert!(archive.scrubber().after(archive.bundles[50]).is_some());
    archive.scrubber().read_from(Address(0)).await;
    assert!(archive.is_known_damaged(50));
}

/// No scan of the whole journal runs, as if it were days from the end.
#[tokio::test]
async fn rot_in_a_new_entry_stops_the_pruning_before_a_scan_comes_to_it() {
    let Archive { sample, disk, store, metrics, folder, .. } = Archive::new();
    drop(store);
    let mut writer = open(&sample, &disk, folder.path());
    let bundles = vec![writer.store.journal.written()];
    let archive = Archive { sample, disk, store: writer.store.clone(), metrics, bundles, folder };
    let (scrubber, sample) = (archive.scrubber(), &archive.sample);
    let rots = async {
        let bundle = Bundle::new(&sample.network, vec![sample.payment(0, 1, 100, 1)]);
        writer.take(&[Followed::Bundle(Arc::new(bundle))], Duration::ZERO).unwrap();
        archive.store.journal.sync().unwrap();
        archive.flip(0);
        while archive.store.lower_to_undamaged(vec![Sequence(1)]) != [Sequence(0)] {
            sleep(SLICE).await;
        }
    };
    tokio::select! {
        biased;
        ended = scrubber.keep_reading_recent(SLICE) => panic!("{ended:?}"),
        found = tokio::time::timeout(60 * POLL, rots) => found.expect("validators may prune it"),
    }
    assert!(archive.is_known_damaged(0));
}

#[tokio::test]
async fn a_failed_read_raises_the_alarm_before_a_scan_comes_to_it_unless_its_address_was_wrong() {
    for is_rot in [false, true] {
        let archive = Archive::new();
        if is_rot {
            archive.flip(50);
        }
        let (journal, scrubber) = (&archive.store.journal, archive.scrubber());
        assert!(journal.read(Address(archive.bundles[50].0 + u64::from(!is_rot))).is_err());
        let suspects = journal.take_suspect_files();
        assert_eq!(suspects, [Range { start: Address(0), end: journal.written() }]);
        scrubber.read(suspects[0].start, suspects[0].end).await;
        assert_eq!((archive.is_known_damaged(50), archive.metrics.damaged.get()), (is_rot, is_rot.into()));
        // Known damage is not looked for again.
        assert_eq!(journal.read(archive.bundles[50]).is_err(), is_rot);
        assert_eq!(journal.take_suspect_files(), []);
    }
}

#[tokio::test]
async fn the_alarm_outlasts_a_restart_until_all_the_damage_is_gone() {
    let mut archive = Archive::new();
    [10, 11].into_iter().for_each(|bundle| archive.flip(bundle));
    archive.scrubber().read_from(Address(0)).await;
    for bundle in [10, 11] {
        archive = archive.restart();
        assert_eq!(archive.metrics.damaged.get(), 1, "a restart has cleared the alarm");
        archive.scrubber().mend().await.unwrap();
        assert_eq!(archive.metrics.damaged.get(), 1);
        archive.flip(bundle);
    }
    archive.scrubber().mend().await.unwrap();
    assert_eq!(archive.metrics.damaged.get(), 0);
    assert_eq!(archive.restart().metrics.damaged.get(), 0);
}

#[tokio::test]
async fn the_alarm_does_not_wait_until_the_end_of_the_damage_is_found() {
    let archive = Archive::new();
    (10..90).for_each(|bundle| archive.flip(bundle));
    // It is due to rest, so it gets no further than the first byte.
    let scrubber = archive.scrubber();
    scrubber.rested.set(Instant::now() - SLICE);
    assert_eq!(scrubber.read_from(archive.bundles[10]).now_or_never(), None);
    assert_eq!(archive.metrics.damaged.get(), 1);

    let archive = archive.restart();
    archive.scrubber().finish_searches().await;
    assert_eq!(archive.store.journal.damage.lock().stretches(), [(archive.bundles[10], archive.bundles[90])]);
}

#[tokio::test]
async fn a_bad_sector_hides_no_damage_beyond_it() {
    let archive = Archive::new();
    *archive.disk.1.lock() = archive.bundles[10].0..archive.bundles[12].0;
    archive.flip(90);
    archive.scrubber().read_from(Address(0)).await;
    assert_eq!(
        [9, 10, 11, 89, 90, 91].map(|it| archive.is_known_damaged(it)),
        [false, true, true, false, true, false]
    );
}

#[tokio::test]
async fn a_lost_sector_is_mended_in_place() {
    let archive = Archive::new();
    let journal = &archive.store.journal;
    let entries = Vec::from_iter(archive.bundles.iter().map(|&at| (at, journal.read(at).unwrap())));
    archive.disk.0.lose_sector(FILE, archive.bundles[50].0);
    archive.scrubber().read_from(Address(0)).await;
    for (at, entry) in entries.iter().rev() {
        archive
            .scrubber()
            .end_of_damage(*at)
            .into_iter()
            .for_each(|end| journal.write_back(*at..end, entry).unwrap());
    }
    assert_eq!(archive.metrics.damaged.get(), 1);
    archive.scrubber().mend().await.unwrap();
    assert_eq!(archive.metrics.damaged.get(), 0);
}

#[test]
fn a_lost_sector_is_damage_and_a_salvage_copies_all_that_lies_outside_it() {
    let (archive, folder) = (Archive::new(), tempfile::tempdir().unwrap());
    archive.disk.0.lose_sector(FILE, archive.bundles[50].0);
    let journal = &archive.store.journal;
    assert!(matches!(journal.read(archive.bundles[50]), Err(Error::DamagedJournal(_))));
    let mut writer = open(&archive.sample, &Failing(FaultyDisk::new(), Arc::default()), folder.path());
    writer.salvage(journal, &Default::default()).unwrap();
    let whole = archive.bundles.iter().filter(|&&at| journal.read(at).is_ok()).count();
    assert!(whole > 90);
    assert_eq!(writer.store.index.names().count(), whole);
}

#[test]
fn mending_one_entry_overwrites_no_other_that_cannot_be_read() {
    let archive = Archive::new();
    let (journal, at) = (&archive.store.journal, archive.bundles[50]);
    let entry = journal.read(at).unwrap();
    (45..55).for_each(|bundle| archive.disk.0.lose_sector(FILE, archive.bundles[bundle].0));
    journal.write_back(at..archive.bundles[55], &entry).unwrap();
    archive.disk.0.regain_sectors();
    assert_eq!(archive.bundles.iter().filter(|&&at| journal.read(at).is_ok()).count(), 100);
}

#[tokio::test]
async fn an_archive_that_a_read_error_has_stopped_waits_for_it_to_pass() {
    let archive = Archive::new();
    let (Scrubber { store, metrics, identity, .. }, at) = (archive.scrubber(), archive.bundles[50]);
    assert!(peer::others(store, identity).is_empty(), "it would wait for those");
    archive.disk.0.lose_sector(FILE, at.0);
    let mut mending = std::pin::pin!(mend_at(store, metrics, identity, at));
    let ended = tokio::time::timeout(3 * POLL, &mut mending).await;
    assert!(ended.is_err(), "it has given up: {ended:?}");
    archive.disk.0.regain_sectors();
    mending.await.unwrap();
}

impl Disk for Failing<FaultyDisk> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Failing(self.0.create(name)?, self.1.clone())))
    }
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Failing(self.0.open(name)?, self.1.clone())))
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}

impl File for Failing<Arc<dyn File>> {
    fn uncache(&self, bytes: Range<u64>) -> io::Result<()> {
        let mut bad = self.1.lock();
        if bad.start == u64::MAX {
            bad.start = bytes.start;
        }
        Ok(())
    }
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.0.write_at(offset, bytes)
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        let bad = self.1.lock().clone();
        if offset < bad.end && bad.start < offset + buffer.len() as u64 {
            return Err(io::Error::other("a bad sector"));
        }
        self.0.read_at(offset, buffer)
    }
    fn len(&self) -> io::Result<u64> {
        self.0.len()
    }
    fn truncate(&self, len: u64) -> io::Result<()> {
        self.0.truncate(len)
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

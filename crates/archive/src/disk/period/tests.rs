//! A journal with every kind of record, which must read the same before, during and after its packing.

use std::borrow::Cow;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::FutureExt;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Bundle, BundleRoot, Gap, Record, Seal, SealHash, Stamp, Term};
use tallyline_store::{Disk, FaultyDisk};

use crate::address::Address;
use crate::disk::{Entry, Journal};
use crate::error::Error;

const FILE_BYTES: u64 = 60_000;
const NONE: [usize; 0] = [];

struct Written {
    sample: Sample,
    disk: FaultyDisk,
    entries: Vec<(Address, Bytes)>,
}

impl Written {
    /// Four files and a bit. A record in eight is odd in some way, and one entry is longer than two blocks.
    fn new() -> Self {
        let (sample, disk, rng) = (Sample::new(1, 6), FaultyDisk::new(), &mut StdRng::seed_from_u64(0));
        let journal = Arc::new(Journal::open(Arc::new(disk.clone())).unwrap());
        let mut appender = journal.append_from(Address(0), FILE_BYTES).unwrap();
        let (mut heads, mut roots, mut entries) =
            (vec![None::<Record>; 6], vec![BundleRoot([7; 32])], Vec::new());
        while appender.end().0 < 4 * FILE_BYTES + 60_000 {
            let (number, validator) = (entries.len() as u64, rng.random_range(0..6u16));
            let entry = if number == 200 {
                Entry::Copied { archive: "a".repeat(55_000), cursor: String::new() }
            } else if number.is_multiple_of(9) {
                let bundle = Bundle::new(&sample.network, vec![sample.payment(number, 1, 0, 1)]);
                roots.push(bundle.root());
                Entry::Bundle(bundle.body().clone())
            } else {
                let recent = roots.iter().rev().take(6).filter(|_| rng.random());
                let mut stamps = Vec::from_iter(recent.copied().map(Stamp::all));
                let oddity = rng.random_range(0..48);
                stamps.first_mut().filter(|_| oddity == 0).into_iter().for_each(|it| it.ballot.say_no(3));
                let (head, time) =
                    (&mut heads[usize::from(validator)], Sample::EPOCH + Duration::from_millis(number));
                let mut record = sample.record(validator, head.as_ref(), time, stamps);
                let Seal { header, .. } = &mut record.seal;
                match oddity {
                    1 => header.gap = Some(Gap { from: Sample::EPOCH, to: time }),
                    2 => header.previous = SealHash([1; 32]),
                    3 => header.sequence.0 += 5,
                    4 => header.term = Term(1),
                    5 => header.timestamp.0 = 9,
                    _ => {}
                }
                Entry::Record(Cow::Owned(head.insert(record).clone()))
            };
            entries.push((appender.append(&entry), entry.encode()));
            appender.write().unwrap();
        }
        journal.sync().unwrap();
        Self { sample, disk, entries }
    }

    fn packed() -> Self {
        let written = Self::new();
        written.pack(&written.open()).unwrap();
        written
    }

    fn open(&self) -> Journal {
        Journal::open(Arc::new(self.disk.clone())).unwrap()
    }

    fn pack(&self, journal: &Journal) -> std::io::Result<()> {
        journal.pack(&self.sample.network, &mut BTreeSet::new(), async || {}).now_or_never().unwrap()
    }

    fn names(&self, suffix: &str) -> Vec<String> {
        let names = BTreeSet::from_iter(self.disk.list().unwrap());
        names.into_iter().filter(|name| name.ends_with(suffix)).collect()
    }

    /// The entries that do not read back. None may read back changed.
    fn lost(&self, journal: &Journal) -> Vec<usize> {
        let is_lost = |&index: &usize| {
            let (address, bytes) = &self.entries[index];
            let (end, read) = (
                journal.end_if_whole(*address).ok().flatten(),
                journal.read_if_whole(*address).ok().flatten(),
            );
            assert_eq!(end, read.as_ref().map(|it| it.1), "the scrubber sees otherwise");
            let Some((entry, next)) = read else { return true };
            assert_eq!((entry.encode(), next.0), (bytes.clone(), address.0 + 8 + bytes.len() as u64));
            false
        };
        (0..self.entries.len()).filter(is_lost).collect()
    }

    fn flip(&self, name: &str, offset: u64) {
        let (file, mut byte) = (self.disk.open(name).unwrap(), [0]);
        file.read_at(offset, &mut byte).unwrap();
        file.write_at(offset, &[byte[0] ^ 0x21]).unwrap();
    }

    fn mend(&self, journal: &Journal) {
        for (address, bytes) in self.lost(journal).into_iter().rev().map(|index| &self.entries[index]) {
            journal.write_back(*address..Address::MAX, &Entry::decode(bytes).unwrap()).unwrap();
        }
    }
}

#[test]
fn every_entry_keeps_its_address_and_its_bytes_while_and_after_it_is_packed() {
    let (written, steps) = (Written::new(), Cell::new(0));
    let (journal, files) = (written.open(), written.names(".journal"));
    let read = async || {
        assert_eq!(written.lost(&journal), NONE);
        steps.set(steps.get() + 1);
    };
    journal.pack(&written.sample.network, &mut BTreeSet::new(), read).now_or_never().unwrap().unwrap();
    assert!(steps.get() > 10);
    assert_eq!(written.names(".journal"), files[files.len() - 2..]);
    for journal in [journal, written.open()] {
        assert_eq!(written.lost(&journal), NONE);
        assert_eq!(journal.short_files().unwrap(), []);
    }
    let first = written.disk.len_of(&written.names(".period")[2]).unwrap();
    assert!(first < FILE_BYTES * 45 / 100, "a period of {first} bytes");
}

/// A period that any release has written must be read by every later one.
#[test]
fn the_first_release_with_periods_wrote_this_one() {
    let (disk, name) = (FaultyDisk::new(), "0000000000027e4d-eb5c-6000.period");
    disk.create(name).unwrap().write_at(0, include_bytes!("first.bin")).unwrap();
    let (journal, mut checksum) = (Journal::open(Arc::new(disk)).unwrap(), crc32fast::Hasher::new());
    let (mut at, mut entries) = (journal.file_starts()[0], 0);
    while let Some((entry, next)) = journal.read_if_whole(at).unwrap() {
        checksum.update(&entry.encode());
        (at, entries) = (next, entries + 1);
    }
    assert_eq!((entries, checksum.finalize()), (243, 1_576_707_325));
}

#[test]
fn a_crash_or_a_kill_at_any_step_loses_nothing_and_the_next_start_finishes() {
    let (written, mut changes) = (Written::new(), 0);
    let (before, whole) = (written.disk.snapshot(), Written::packed().names(".period"));
    loop {
        let mut is_done = false;
        for seed in 0..4 {
            written.disk.restore(&before);
            // The second life is cut short too, and may find a file beside its period.
            for changes in [changes, (seed * 5 + changes) % 14] {
                let journal = written.open();
                written.disk.fail_after(changes);
                is_done |= written.pack(&journal).is_ok() && changes >= 14;
                if seed == 0 {
                    written.disk.kill()
                } else {
                    written.disk.crash(changes * 4 + seed)
                }
                assert_eq!(written.lost(&written.open()), NONE, "after {changes} changes");
            }
            written.pack(&written.open()).unwrap();
            written.disk.crash(seed);
            assert_eq!(written.lost(&written.open()), NONE);
            assert_eq!((written.names(".period"), written.names(".journal").len()), (whole.clone(), 2));
        }
        if is_done {
            break;
        }
        changes += 1;
    }
}

#[test]
fn a_full_disk_loses_nothing_and_keeps_no_part_of_a_period() {
    for is_quota in [false, true] {
        let written = Written::new();
        let (journal, files) = (written.open(), written.names(""));
        let used: u64 = files.iter().map(|name| written.disk.len_of(name).unwrap()).sum();
        if is_quota {
            written.disk.limit_by_quota();
        }
        for room in [0, 100, 15_000] {
            written.disk.set_capacity(Some(used + room));
            assert_eq!(written.pack(&journal).is_err(), is_quota, "it begins only if there seems to be room");
            assert_eq!((written.lost(&journal), written.names(".period")), (vec![], vec![]));
        }
        written.disk.set_capacity(None);
        written.pack(&journal).unwrap();
        assert_eq!((written.lost(&journal), written.names(".journal").len()), (vec![], 2));
    }
}

#[test]
fn a_damaged_file_is_not_packed_until_it_has_been_mended() {
    let written = Written::new();
    let (journal, first) = (written.open(), &written.names(".journal")[0]);
    written.flip(first, 30_000);
    written.pack(&journal).unwrap();
    assert_eq!((written.lost(&journal).len(), &written.names(".journal")[0]), (1, first));
    written.mend(&journal);
    written.pack(&journal).unwrap();
    assert_eq!((written.lost(&journal), written.names(".journal").len()), (vec![], 2));
}

#[test]
fn damage_anywhere_stays_in_its_block_and_a_salvage_finds_all_the_rest() {
    let written = Written::packed();
    let name = &written.names(".period")[2];
    let (mut flips, mut all_lost) = (0, 0);
    for offset in (0..64).chain((64..written.disk.len_of(name).unwrap()).step_by(101)) {
        written.flip(name, offset);
        let journal = written.open();
        let lost = written.lost(&journal);
        let span = |(first, last): (&usize, &usize)| written.entries[*last].0.0 - written.entries[*first].0.0;
        assert!(lost.first().zip(lost.last()).map_or(0, span) < 6 * 4096, "byte {offset}");
        let (mut at, mut found) = (Address(0), 0);
        while let Some((_, _, next)) = journal.find_whole(at).unwrap() {
            (at, found) = (next, found + 1);
        }
        assert_eq!(found + lost.len(), written.entries.len(), "byte {offset}");
        (flips, all_lost) = (flips + 1, all_lost + lost.len());
        written.flip(name, offset);
    }
    assert!(all_lost > flips && all_lost < 40 * flips, "{flips} flips lost {all_lost} entries");
}

#[test]
fn a_period_that_is_damaged_unreadable_cut_short_or_lost_can_be_mended() {
    for mishap in 0..4 {
        let written = Written::packed();
        let (name, disk) = (&written.names(".period")[2], &written.disk);
        match mishap {
            0 => written.flip(name, 50),
            1 => disk.lose_sector(name, 4096),
            2 => disk.open(name).unwrap().truncate(5000).unwrap(),
            _ => disk.remove(name).unwrap(),
        }
        let journal = written.open();
        let all = Address(0)..Address::MAX;
        assert_eq!(journal.short_files().unwrap().len(), usize::from(mishap >= 2));
        assert_eq!(matches!(journal.check_readable(all.clone()), Err(Error::UnreadableJournal)), mishap == 1);
        assert_ne!(written.lost(&journal), NONE);
        written.mend(&journal);
        written.pack(&journal).unwrap();
        for journal in [journal, written.open()] {
            assert_eq!((written.lost(&journal), journal.short_files().unwrap()), (vec![], vec![]));
            journal.check_readable(all.clone()).unwrap();
        }
    }
}

#[test]
fn a_journal_whose_newest_files_are_lost_is_damaged_and_keeps_its_periods() {
    let written = Written::packed();
    written.names(".journal").iter().for_each(|name| written.disk.remove(name).unwrap());
    let journal = written.open();
    let end = Address(journal.length().unwrap());
    assert!(written.lost(&journal).iter().all(|&index| written.entries[index].0 >= end));
    journal.rewrite_tail().unwrap();
    assert!(matches!(journal.check_may_end_at(end), Err(Error::DamagedJournal(_))));
}

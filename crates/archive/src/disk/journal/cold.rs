//! What a journal knows of cold storage: which of its periods are there, and which are nowhere else.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use tallyline_cold::{TieredDisk, in_a_hurry};
use tallyline_store::{DataFolder, Disk};

use super::files::name;
use super::packing::COLD_READ;
use super::{Journal, REFILLING};
use crate::address::Address;
use crate::disk::Entry;
use crate::disk::period::Shape;
use crate::error::Result;

/// A period's name, and the addresses that it has.
pub(crate) struct PeriodFile {
    pub name: String,
    pub addresses: Range<Address>,
}

impl PeriodFile {
    pub fn parse(name: &str) -> Option<Self> {
        Shape::parse(name).map(Self::of)
    }

    fn of(shape: Shape) -> Self {
        Self { name: shape.name(), addresses: Address(shape.start)..shape.end() }
    }

    fn overlaps(&self, (from, to): (Address, Address)) -> bool {
        from < self.addresses.end && self.addresses.start < to
    }
}

impl Journal {
    pub fn open_tiered(tier: Arc<TieredDisk>) -> Result<Self> {
        Ok(Self { tier: Some(tier.clone()), ..Self::open(tier)? })
    }

    /// Marks a folder whose periods have been laid out. Like an empty one, it is known to lack what only other archives have.
    pub fn mark_restored(disk: &dyn Disk) -> io::Result<()> {
        [REFILLING, DataFolder::PACKED, DataFolder::COLD]
            .iter()
            .try_for_each(|name| disk.create(name).map(drop))?;
        disk.sync()
    }

    pub fn period_count(&self) -> usize {
        self.files.lock().packed.len()
    }

    /// The periods on the local disk that have every one of their entries, as far as is known, oldest first.
    pub fn whole_local_periods(&self) -> Vec<PeriodFile> {
        let damaged = self.damage.lock().stretches();
        let alone =
            Vec::from_iter(self.files.lock().packed.values().filter(|it| !it.has_plain).map(|it| it.shape));
        let local = alone.into_iter().filter(|&shape| !self.is_cold(shape)).map(PeriodFile::of);
        local.filter(|period| !damaged.iter().any(|&it| period.overlaps(it))).collect()
    }

    /// The damaged periods on the local disk that have a copy in cold storage.
    pub fn damaged_but_stored(&self) -> Vec<PeriodFile> {
        self.damaged_periods(|tier, name| tier.is_stored(name) && !tier.is_cold(name), usize::MAX)
    }

    /// The damaged periods that are only in cold storage.
    pub fn damaged_and_cold(&self) -> Vec<PeriodFile> {
        self.damaged_periods(TieredDisk::is_cold, usize::MAX)
    }

    /// Removes what was mended beside those of these periods whose stored copies read back whole again, so that they are not packed anew.
    pub fn drop_needless_mendings(&self, stretch: (Address, Address)) -> Result<()> {
        let Some(tier) = &self.tier else { return Ok(()) };
        let stored = tier.stored();
        for period in self.damaged_and_cold().iter().filter(|it| it.overlaps(stretch)) {
            let (start, Some(file)) = (period.addresses.start.0, stored.get(&period.name)) else { continue };
            let reads_back = || (0..file.hashes().len()).all(|at| tier.store().fetch(file, at).is_ok());
            let has_plain = self.files.lock().has_plain(start);
            if has_plain && in_a_hurry(COLD_READ, || true, reads_back) {
                let mut files = self.files.lock();
                files.packed.entry(start).and_modify(|packed| packed.has_plain = false);
                files.open.remove(&start);
                drop(files);
                self.disk.remove(&name(start))?;
            }
        }
        Ok(())
    }

    /// The entries of a period that no other archive could give, with their addresses.
    pub fn own_entries(&self, period: &PeriodFile) -> Result<Vec<(Address, Vec<u8>)>> {
        let (mut next, mut entries) = (Some(period.addresses.start), Vec::new());
        let Some(period) = self.stretch_of(period.addresses.start.0)?.period else { return Ok(entries) };
        while let Some(at) = next {
            let is_own = |bytes: &Vec<u8>| !matches!(Entry::decode(bytes), Some(Entry::Bundle(_)));
            entries.extend(period.bytes_of(at)?.filter(is_own).map(|bytes| (at, bytes)));
            next = period.next_after(at);
        }
        Ok(entries)
    }

    /// Whether a period that is only in cold storage is known to be damaged.
    pub fn has_cold_damage(&self) -> bool {
        !self.damaged_periods(TieredDisk::is_cold, 1).is_empty()
    }

    fn damaged_periods(&self, is_wanted: fn(&TieredDisk, &str) -> bool, most: usize) -> Vec<PeriodFile> {
        let Some(tier) = &self.tier else { return Vec::new() };
        let damaged = self.damage.lock().stretches();
        let files = self.files.lock();
        let hit = |(from, to): (Address, Address)| {
            let before = files.packed.range(..to.0).rev().map(|(_, packed)| PeriodFile::of(packed.shape));
            before.take_while(move |period| period.overlaps((from, to)))
        };
        damaged.into_iter().flat_map(hit).filter(|period| is_wanted(tier, &period.name)).take(most).collect()
    }

    /// Removes a stored period from the local disk, if it reads back from cold storage.
    pub fn let_go(&self, period: &PeriodFile) -> io::Result<()> {
        let Some(tier) = &self.tier else { return Ok(()) };
        if tier.len_of(DataFolder::COLD).is_err() {
            tier.create(DataFolder::COLD)?;
        }
        tier.sync()?;
        tier.let_go(&period.name)
    }

    /// The addresses of the period that has this one, if that is only in cold storage.
    pub fn cold_period_at(&self, address: Address) -> Option<Range<Address>> {
        self.tier.as_ref()?;
        let shape = self.files.lock().packed.range(..=address.0).next_back()?.1.shape;
        (address < shape.end() && self.is_cold(shape)).then(|| Address(shape.start)..shape.end())
    }

    /// The addresses at which reads have failed since the last call.
    pub fn take_unread(&self) -> Vec<Address> {
        std::mem::take(&mut *self.unread.lock()).into_values().collect()
    }

    pub(super) fn is_cold(&self, shape: Shape) -> bool {
        self.tier.as_ref().is_some_and(|tier| tier.is_cold(&shape.name()))
    }
}

//! What a journal knows of cold storage: which of its periods are there, and which are nowhere else.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use tallyline_cold::TieredDisk;
use tallyline_store::{DataFolder, Disk};

use super::{Journal, REFILLING};
use crate::address::Address;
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

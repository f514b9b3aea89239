//! Taking stock: whether cold storage still has every piece of every stored period, the catalogue that names them, and the index.
//!
//! An operator replaces one archive's disk once the others are ready. So an archive whose only copy of some history is in cold storage
//! is not ready until a listing has shown all of that, at each start and again and again afterwards. A listing shows no rot, which the
//! scrubber's sample finds.

use std::collections::BTreeSet;
use std::io;
use std::time::{Duration, Instant};

use tallyline_cold::TieredDisk;

use super::Mover;
use crate::disk::PeriodFile;
use crate::store::Store;

/// After a listing, it rests so many times as long as that took.
const REST: u32 = 10;
/// A long listing is rare, so between two it looks this often whether the storage gives any object.
const PROBE_EVERY: Duration = Duration::from_secs(10);

/// What the last listing showed.
#[derive(Default)]
pub(super) enum Stock {
    #[default]
    Unknown,
    Unreachable,
    /// These periods lack a piece, and have no local copy.
    Lacks(BTreeSet<String>),
}

impl Store {
    /// Why it may lack some of the history that it keeps only in cold storage.
    pub fn why_cold_is_not_whole(&self) -> Option<&'static str> {
        const LOST: &str = "has lost history in cold storage (put the objects back, or salvage the archive)";
        let tier = self.journal.tier.as_ref().filter(|tier| tier.has_cold())?;
        let is_damaged = self.journal.has_cold_damage();
        match &*self.cold.stock.lock() {
            Stock::Unknown => Some("has yet to look for its history in cold storage"),
            Stock::Unreachable => Some("cannot reach its history in cold storage"),
            Stock::Lacks(periods) => {
                (is_damaged || periods.iter().any(|it| tier.is_cold(it))).then_some(LOST)
            }
        }
    }

    /// Fails unless the place has all that has left the local disk. One that has not may be an old copy, or the wrong one, or may be
    /// losing things. So nothing more is left to it alone.
    pub(super) fn check_cold_is_whole(&self) -> io::Result<()> {
        let Some(tier) = self.journal.tier.as_ref().filter(|tier| tier.has_cold()) else { return Ok(()) };
        // A salvage moves periods before anything else has taken stock.
        if matches!(*self.cold.stock.lock(), Stock::Unknown) {
            take(self, tier)?;
        }
        match &*self.cold.stock.lock() {
            Stock::Lacks(periods) if !periods.iter().any(|it| tier.is_cold(it)) => Ok(()),
            _ => Err(io::Error::other("it may lack some history, so no more periods leave the local disk")),
        }
    }
}

/// When the next listing and the next probe are due. `None` is at once.
#[derive(Default)]
pub(super) struct Stocktaker {
    listing: Option<Instant>,
    probe: Option<Instant>,
}

impl Stocktaker {
    /// Says whether the storage is in reach.
    pub fn take_turn(&mut self, store: &Store, mover: &mut Mover) -> bool {
        let Some(tier) = &store.journal.tier else { return true };
        let Err(error) = self.do_what_is_due(store, tier, mover) else { return true };
        if !store.cold.is_stopping() {
            tracing::error!(%error, "cannot tell what cold storage has; trying again");
        }
        (*store.cold.stock.lock(), *self) = (Stock::Unreachable, Self::default());
        false
    }

    fn do_what_is_due(&mut self, store: &Store, tier: &TieredDisk, mover: &mut Mover) -> io::Result<()> {
        let is_due = |at: Option<Instant>| at.is_none_or(|at| at <= Instant::now());
        if is_due(self.probe) {
            tier.store().check_readable()?;
            self.probe = Some(Instant::now() + PROBE_EVERY);
        }
        if is_due(self.listing) {
            let began = Instant::now();
            take(store, tier)?;
            mover.take_stock(store)?;
            self.listing = Some(Instant::now() + REST * began.elapsed());
        }
        Ok(())
    }
}

fn take(store: &Store, tier: &TieredDisk) -> io::Result<()> {
    let found = find_lost(tier)?;
    let before = std::mem::replace(&mut *store.cold.stock.lock(), Stock::Lacks(found.clone()));
    let is_news = |name: &&String| !matches!(&before, Stock::Lacks(known) if known.contains(*name));
    for period in found.iter().filter(is_news).filter_map(|name| PeriodFile::parse(name)) {
        tracing::error!(period.name, "cold storage has lost some of a period");
        store.journal.note_unread(period.addresses.start);
    }
    Ok(())
}

/// A period that still has a local copy is stored again instead.
fn find_lost(tier: &TieredDisk) -> io::Result<BTreeSet<String>> {
    let mut lost = BTreeSet::new();
    for name in tier.incomplete()? {
        match tier.check_stored(&name) {
            Err(error) if error.kind() != io::ErrorKind::InvalidData => return Err(error),
            checked => lost.extend((checked.is_err() || tier.is_cold(&name)).then_some(name)),
        }
    }
    Ok(lost)
}

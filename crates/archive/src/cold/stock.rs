//! Taking stock: whether cold storage still has every piece of every stored period.
//!
//! An operator replaces one archive's disk once the others are ready. So an archive whose only copy of some history is in cold storage
//! is not ready until a listing has shown all of that, at each start and again and again afterwards. A listing shows no rot, which the
//! scrubber's sample finds.

use std::collections::BTreeSet;
use std::io;
use std::time::Instant;

use tallyline_cold::TieredDisk;

use crate::disk::PeriodFile;
use crate::store::Store;

/// After a listing, it rests so many times as long as that took.
const REST: u32 = 10;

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
}

/// Returns when it is next due.
pub(super) fn take(store: &Store) -> io::Result<Instant> {
    let (began, Some(tier)) = (Instant::now(), &store.journal.tier) else { return Ok(Instant::now()) };
    let found = find_lost(tier).inspect_err(|error| {
        if !store.cold.is_stopping() {
            tracing::error!(%error, "cannot tell what cold storage has; trying again");
        }
        *store.cold.stock.lock() = Stock::Unreachable;
    })?;
    let before = std::mem::replace(&mut *store.cold.stock.lock(), Stock::Lacks(found.clone()));
    let is_news = |name: &&String| !matches!(&before, Stock::Lacks(known) if known.contains(*name));
    for period in found.iter().filter(is_news).filter_map(|name| PeriodFile::parse(name)) {
        tracing::error!(period.name, "cold storage has lost some of a period");
        store.journal.note_unread(period.addresses.start);
    }
    Ok(Instant::now() + REST * began.elapsed())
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

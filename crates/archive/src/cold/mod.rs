//! Cold storage: where old periods go, and where a lost index or disk comes back from.
//!
//! Only files that never change go there. A *catalogue* names the stored periods, and a copy of the index whose checkpoint lies within
//! them. It is under a MAC with the archive's link key, and names pieces by their hashes, so the storage is trusted only to keep things.
//!
//! What comes back is the archive's own disk as it was a few periods ago. Any start may be from an old disk, so `recall` needs no new
//! rule: the archive says that it is catching up until it has the rest from the validators and the other archives.
//!
//! ```text
//! NETWORK-periods/pieces/HASH        never removed
//! NETWORK-KEY/pieces/HASH            the index's files
//! NETWORK-KEY/spares/HASH            a second copy of a period's outcomes
//! NETWORK-KEY/catalogues/NUMBER      the newest few
//! NETWORK-KEY/earlier/NUMBER         the last catalogue of any journal that this one does not go on from
//! ```

mod moving;
mod restoring;
mod spares;
mod stock;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyline_cold::{Catalogues, ColdFile, ColdStore, Files, GIVEN_UP, Hash, Stop, TieredDisk, listed};
use tallyline_protocol::{Network, NetworkId, SecretKey};
use tallyline_service::Shutdown;
use tallyline_store::{Disk, RealDisk};

pub(crate) use self::moving::{Mover, keep_moving};
use self::stock::Stock;
use crate::Config;
use crate::address::Address;
use crate::disk::{Journal, PeriodFile};
use crate::error::Result;

/// The default is an archive with no cold storage.
#[derive(Default)]
pub(crate) struct Cold {
    place: Option<Place>,
    stop: Shutdown,
    /// How many indexes this process has found damaged.
    bad_indexes: Arc<AtomicU32>,
    stock: Mutex<Stock>,
}

#[derive(Clone)]
struct Place {
    /// Its name has no key in it, so that an archive which gets another key keeps its periods.
    periods: ColdStore,
    network: NetworkId,
    key: SecretKey,
    local_bytes: u64,
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Catalogue {
    periods: Files,
    index: Option<SavedIndex>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct SavedIndex {
    /// The entries by which its checkpoint knows its journal. It shows none after them.
    checkpoint: Range<Address>,
    files: Files,
}

impl Catalogue {
    /// Its periods from the journal's beginning, up to the first that is not stored.
    fn unbroken(&self) -> Vec<PeriodFile> {
        let mut end = Address(0);
        let periods = self.periods.keys().filter_map(|name| PeriodFile::parse(name));
        periods.take_while(|it| std::mem::replace(&mut end, it.addresses.end) == it.addresses.start).collect()
    }

    fn end(&self) -> Address {
        self.unbroken().pop().map_or(Address(0), |period| period.addresses.end)
    }

    /// Whether it has every one of another's periods.
    fn covers(&self, other: &Self) -> bool {
        other.periods.iter().all(|(name, file)| self.periods.get(name) == Some(file))
    }

    fn index_pieces(&self) -> BTreeSet<Hash> {
        self.index.iter().flat_map(|index| pieces_of(&index.files)).collect()
    }
}

fn pieces_of(files: &Files) -> impl Iterator<Item = Hash> {
    files.values().flat_map(ColdFile::hashes).copied()
}

impl Cold {
    pub fn new(config: &Config, network: &Network, key: &SecretKey) -> Self {
        let local_bytes = config.local_periods_mib.saturating_mul(1 << 20);
        let network = network.id();
        let periods = |path| ColdStore::new(path, format!("{network}-periods"));
        let place = |path| Place { periods: periods(path), network, key: key.clone(), local_bytes };
        Self { place: config.cold.clone().map(place), ..Self::default() }
    }

    /// The same, for one opening of the data folder. Nobody waits for cold storage after `stop`.
    pub fn until(&self, stop: Shutdown) -> Self {
        Self {
            place: self.place.clone(),
            stop,
            bad_indexes: self.bad_indexes.clone(),
            stock: Mutex::default(),
        }
    }

    pub fn is_stopping(&self) -> bool {
        self.stop.is_triggered()
    }

    fn go_on(&self) -> io::Result<()> {
        if self.is_stopping() { Err(GIVEN_UP.into()) } else { Ok(()) }
    }

    pub fn open_journal(&self, folder: &Path) -> Result<Journal> {
        self.open_journal_in(folder, self.periods())
    }

    /// Opens a journal that is only salvaged. It may be another archive's, or the storage may have moved since it was set aside. So it
    /// is read from whichever lacks less of it: the place that it names, or the config's.
    pub fn open_old_journal(&self, folder: &Path) -> Result<Journal> {
        let (named, files) = (TieredDisk::store_of(folder, self.stop())?, listed(folder)?);
        let mut stores = Vec::from_iter(self.periods().into_iter().chain(named));
        stores.dedup_by(|one, other| one.path() == other.path());
        if stores.len() > 1 {
            stores.sort_by_cached_key(|it| it.incomplete(files.clone()).map_or(usize::MAX, |it| it.len()));
        }
        self.open_journal_in(folder, stores.into_iter().next())
    }

    fn open_journal_in(&self, folder: &Path, store: Option<ColdStore>) -> Result<Journal> {
        match self.tier(folder, store)? {
            Some(tier) => Journal::open_tiered(tier),
            None => Journal::open(Arc::new(RealDisk::open(folder)?)),
        }
    }

    #[allow(clippy::type_complexity, reason = "the second is the first, if that has cold storage behind it")]
    pub fn index_disk(&self, folder: &Path) -> Result<(Arc<dyn Disk>, Option<Arc<TieredDisk>>)> {
        Ok(match self.tier(folder, self.catalogues().map(|it| it.store))? {
            Some(tier) => (tier.clone(), Some(tier)),
            None => (Arc::new(RealDisk::open(folder)?), None),
        })
    }

    /// If the config names no place any more, what has been moved is read from where it went.
    fn tier(&self, folder: &Path, configured: Option<ColdStore>) -> Result<Option<Arc<TieredDisk>>> {
        let store =
            configured.map_or_else(|| TieredDisk::store_of(folder, self.stop()), |it| Ok(Some(it)))?;
        Ok(store.map(|store| TieredDisk::open(folder, store)).transpose()?.map(Arc::new))
    }

    fn periods(&self) -> Option<ColdStore> {
        Some(self.place.as_ref()?.periods.clone().until(self.stop()))
    }

    fn catalogues(&self) -> Option<Catalogues> {
        self.sealed_for("tl/archive/1")
    }

    fn spares(&self) -> Option<Catalogues> {
        self.sealed_for("tl/archive-spares/1")
    }

    fn sealed_for(&self, purpose: &str) -> Option<Catalogues> {
        let Place { network, key, .. } = self.place.as_ref()?;
        let store = self.periods()?.beside(format!("{network}-{}", key.public()));
        Some(Catalogues::new(store, &key.seed(), purpose))
    }

    fn stop(&self) -> Stop {
        let stop = self.stop.clone();
        Arc::new(move || stop.is_triggered())
    }
}

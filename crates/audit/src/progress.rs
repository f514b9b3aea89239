//! How far an audit has got, for whoever is waiting. Nothing here affects the result.

use std::sync::atomic::{AtomicU64, Ordering};

/// Counters that any thread may read while the work goes on.
#[derive(Debug, Default)]
pub struct Progress {
    pub(crate) records_fetched: Counter,
    pub(crate) bundles_fetched: Counter,
    pub(crate) records_checked: Counter,
    pub(crate) records: Counter,
    pub(crate) stamps_checked: Counter,
    pub(crate) stamps: Counter,
}

#[derive(Debug, Default)]
pub(crate) struct Counter(AtomicU64);

impl Counter {
    pub(crate) fn add(&self, more: u64) {
        self.0.fetch_add(more, Ordering::Relaxed);
    }

    fn get(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }
}

impl std::fmt::Display for Progress {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match (self.records.get(), self.stamps.get()) {
            (0, _) => {
                let (records, bundles) = (self.records_fetched.get(), self.bundles_fetched.get());
                write!(f, "fetched {records} seals and {bundles} bundles")
            }
            (records, 0) => write!(f, "checked {} of {records} seals", self.records_checked.get()),
            (_, stamps) => {
                write!(f, "checked the payments of {} of {stamps} stamps", self.stamps_checked.get())
            }
        }
    }
}

//! The docket: bundles with a payment whose fate is open, and when each is next to be examined.
//!
//! Nearly every bundle gets its quorum and leaves before it is due. One that stays has votes in other bundles, or
//! rivals, or is stuck. A new stamp always brings its bundle back and makes it due soon, so no vote goes
//! uncounted. Between stamps a bundle is examined with backoff, because its rivals' votes can kill it meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::address::Address;

/// Longer than a healthy bundle takes to gather its stamps.
const PATIENCE: Duration = Duration::from_millis(200);
/// The pause doubles until it is about 50 s.
const MAX_DOUBLINGS: u32 = 8;
/// Above this many bundles, those that have been examined a few times wait off the docket for their next stamp.
const CROWDED: usize = 1 << 16;
const CROWDED_EXAMINATIONS: u32 = 4;

/// Times are on any steady clock.
#[derive(Default)]
pub(crate) struct Docket {
    cases: BTreeMap<Address, Case>,
    queue: BTreeSet<(Duration, Address)>,
}

#[derive(Clone, Copy)]
struct Case {
    due: Duration,
    examinations: u32,
}

impl Docket {
    pub fn len(&self) -> usize {
        self.cases.len()
    }

    /// Whether examining must now come before taking more records.
    pub fn is_full(&self) -> bool {
        self.len() > 2 * CROWDED
    }

    pub fn bundles(&self) -> Vec<Address> {
        self.cases.keys().copied().collect()
    }

    /// A bundle with open payments got a stamp.
    pub fn handle_stamp(&mut self, bundle: Address, now: Duration) {
        let case = self.cases.get(&bundle).copied();
        if case.is_none_or(|case| case.due > now + PATIENCE) {
            self.close(bundle);
            self.schedule(bundle, now + PATIENCE, case.map_or(0, |case| case.examinations));
        }
    }

    /// A bundle has no open payments left.
    pub fn close(&mut self, bundle: Address) {
        if let Some(case) = self.cases.remove(&bundle) {
            self.queue.remove(&(case.due, bundle));
        }
    }

    /// The next bundle to examine. It comes up again unless it is closed.
    pub fn poll_due(&mut self, now: Duration) -> Option<Address> {
        let &(_, bundle) = self.queue.first().filter(|&&(due, _)| due <= now)?;
        let examinations = self.cases[&bundle].examinations;
        self.close(bundle);
        if self.len() < CROWDED || examinations < CROWDED_EXAMINATIONS {
            let pause = PATIENCE * (1 << examinations.min(MAX_DOUBLINGS));
            self.schedule(bundle, now + pause, examinations.saturating_add(1));
        }
        Some(bundle)
    }

    fn schedule(&mut self, bundle: Address, due: Duration, examinations: u32) {
        self.cases.insert(bundle, Case { due, examinations });
        self.queue.insert((due, bundle));
    }
}

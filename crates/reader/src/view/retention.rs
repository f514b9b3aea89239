//! Which bundle to forget next, so that memory stays flat.
//!
//! Bundles go in the order of their first stamps. One that still has a payment waiting is *held over* instead, in a share of
//! memory of its own, so that neither kind can crowd out the other.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashSet;
use tallyline_protocol::Timestamp;

use super::index::BundleKey;
use super::store::Store;
use crate::options::Options;
use crate::timing::REQUEST_TIMEOUT;

/// A bundle keeps alive a whole record of each stamper, which is about this large at the peak. Neighbours share theirs.
const RECORD_BYTES: usize = 800;

#[derive(Debug)]
pub(super) struct Retention {
    /// Recent bundles get two shares, those held over one, and the ids of forgotten payments one.
    share_bytes: usize,
    decided_for: Duration,
    waiting_for: Duration,
    /// Oldest first, with the time of arrival. Those that are not in `unstamped` have gone on to `recent`.
    arrived: VecDeque<(Timestamp, BundleKey)>,
    unstamped: HashSet<BundleKey>,
    /// Oldest first, with the time of the first stamp.
    recent: VecDeque<(Timestamp, BundleKey)>,
    held_over: BTreeMap<BundleKey, HeldOver>,
    /// The sums over those.
    held_bytes: usize,
    held_record_bytes: usize,
}

#[derive(Debug)]
struct HeldOver {
    arrived: Timestamp,
    bytes: usize,
    record_bytes: usize,
}

impl Retention {
    pub(super) fn new(options: &Options) -> Self {
        Self {
            share_bytes: options.memory_bytes / 4,
            decided_for: options.retention,
            waiting_for: options.pending_retention,
            arrived: VecDeque::new(),
            unstamped: HashSet::default(),
            recent: VecDeque::new(),
            held_over: BTreeMap::new(),
            held_bytes: 0,
            held_record_bytes: 0,
        }
    }

    pub(super) fn handle_arrival(&mut self, bundle: BundleKey, now: Timestamp) {
        self.arrived.push_back((now, bundle));
        self.unstamped.insert(bundle);
    }

    pub(super) fn handle_first_stamp(&mut self, bundle: BundleKey, now: Timestamp) {
        if self.unstamped.remove(&bundle) {
            self.recent.push_back((now, bundle));
        }
    }

    /// Whether so much is waiting that some of it may soon have to be forgotten.
    pub(super) fn is_short_of_memory(&self) -> bool {
        self.held_bytes + self.held_record_bytes > self.share_bytes / 2
    }

    /// Says whether the bundle was held over, and so should be forgotten now that nothing in it waits.
    pub(super) fn let_go(&mut self, bundle: BundleKey) -> bool {
        let Some(held) = self.held_over.remove(&bundle) else { return false };
        self.held_bytes -= held.bytes;
        self.held_record_bytes -= held.record_bytes;
        true
    }

    fn is_held_over(&self, bundle: BundleKey) -> bool {
        self.held_over.contains_key(&bundle)
    }

    /// The next bundle to forget. It must be out of `store` before the next call.
    pub(super) fn poll(&mut self, store: &Store, now: Timestamp) -> Option<BundleKey> {
        // A record is taken only when all its bundles are here together. So its first bundles are kept until its last has had
        // time to come, however short memory is.
        while let Some((_, bundle)) = self.arrived.pop_front_if(|(at, _)| now.since(*at) >= REQUEST_TIMEOUT) {
            self.handle_first_stamp(bundle, now);
        }
        loop {
            let is_over = store.bytes() - self.held_bytes > 2 * self.share_bytes;
            let is_full = self.held_bytes + self.held_record_bytes > self.share_bytes
                || (self.recent.is_empty() && is_over);
            if let Some((&oldest, held)) = self.held_over.first_key_value()
                && (is_full || now.since(held.arrived) >= self.waiting_for)
            {
                self.let_go(oldest);
                return Some(oldest);
            }
            let is_due = |arrived| is_over || now.since(arrived) >= self.decided_for;
            let (arrived, bundle) = self.recent.pop_front_if(|oldest| is_due(oldest.0))?;
            if !store.is_waiting(bundle) {
                return Some(bundle);
            }
            let has_neighbour = self.is_held_over(BundleKey(bundle.0.wrapping_sub(1)));
            let record_bytes = if has_neighbour { 0 } else { store[bundle].stamps.stampers() * RECORD_BYTES };
            self.held_bytes += store[bundle].bytes;
            self.held_record_bytes += record_bytes;
            self.held_over.insert(bundle, HeldOver { arrived, bytes: store[bundle].bytes, record_bytes });
        }
    }

    /// Drops the oldest ids of forgotten payments. `clock` is the validators'.
    pub(super) fn trim_index(&self, store: &mut Store, clock: Timestamp, far_ahead: Timestamp) {
        store.trim_index(clock - 2 * self.decided_for, far_ahead, self.share_bytes);
    }
}

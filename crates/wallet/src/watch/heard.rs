//! The ids of the payments that a watch has yielded, kept for as long as an honest source may still name them.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use tallyline_protocol::PaymentId;
use tokio::time::Instant;

/// How long an id is kept once every archive has listed it. A new stream of a delivery node starts a few seconds back.
const AFTER_LISTING: Duration = Duration::from_secs(20);
/// The bounds that apply while an archive is down. What it names later is then fetched and yielded again.
const MAX_AGE: Duration = Duration::from_secs(3600);
const MAX_IDS: usize = 1 << 20;

pub(super) struct HeardIds {
    ids: HashMap<PaymentId, Standing>,
    order: VecDeque<PaymentId>,
    /// A bit for each archive.
    all_archives: u64,
}

struct Standing {
    heard_at: Instant,
    listed_at: Instant,
    listed_by: u64,
}

/// An archive beyond the first 64 never counts as having listed anything.
fn bit(archive: usize) -> u64 {
    1u64.unbounded_shl(archive.try_into().unwrap_or(u32::MAX))
}

impl HeardIds {
    pub fn new(archives: usize) -> Self {
        Self { ids: HashMap::default(), order: VecDeque::new(), all_archives: (0..archives).map(bit).sum() }
    }

    pub fn contains(&self, id: &PaymentId) -> bool {
        self.ids.contains_key(id)
    }

    /// When the payment was heard, and whether this archive has listed it.
    pub fn standing(&self, id: &PaymentId, archive: usize) -> Option<(Instant, bool)> {
        self.ids.get(id).map(|it| (it.heard_at, it.listed_by & bit(archive) != 0))
    }

    /// Says whether the id is new.
    pub fn insert(&mut self, id: PaymentId, now: Instant) -> bool {
        if self.contains(&id) {
            return false;
        }
        let is_spent = |it: &Standing| {
            (it.listed_by == self.all_archives && it.listed_at + AFTER_LISTING < now)
                || it.heard_at + MAX_AGE < now
        };
        while let Some(oldest) =
            self.order.pop_front_if(|id| self.ids.len() >= MAX_IDS || is_spent(&self.ids[id]))
        {
            self.ids.remove(&oldest);
        }
        self.ids.insert(id, Standing { heard_at: now, listed_at: now, listed_by: 0 });
        self.order.push_back(id);
        true
    }

    pub fn handle_listed(&mut self, archive: usize, ids: &[PaymentId], now: Instant) {
        for id in ids {
            self.ids
                .entry(*id)
                .and_modify(|it| (it.listed_at, it.listed_by) = (now, it.listed_by | bit(archive)));
        }
    }
}

//! The stamps of recent payments, so that one that comes again gets its original vote.
//!
//! Nothing here bears on safety: the ranges alone keep a payment from being stamped twice. Forgetting one, or
//! mixing up two whose ids start alike, costs the payer a visit to an archive.
//!
//! A vote on another bundle is of no use without that bundle's body. So once that is pruned, the payer is sent to an archive too.
//!
//! A stamp with no round-0 yes is found by its own hash, so that it is not logged again for each archive that asks.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use foldhash::HashMap;
use tallyline_chain::{Cast, Kept};
use tallyline_protocol::{BundleRoot, PaymentId, Sequence, Stamp, Timestamp, Vote};

use super::Identity;

/// Payments are kept in at least this many tables. The oldest is dropped whole, which costs nothing for each payment.
const LEAST_TABLES: usize = 4;

/// As far as the configured most allows, this many payments are kept whatever their age, and all those of [`KEPT_FOR`].
pub(super) const LEAST_PAYMENTS: usize = 3_600_000;
const KEPT_FOR: Duration = Duration::from_secs(30);

pub(super) fn is_young(stamped_at: Timestamp, now: Timestamp) -> bool {
    now.since(stamped_at) <= KEPT_FOR
}

/// A stamp takes about as much memory as this many payments.
pub(super) fn weight(stamp: &Stamp) -> usize {
    8 + stamp.ballot.bytes() / 16
}

/// A stamp and its place in the log.
#[derive(Debug)]
pub(super) struct Logged {
    pub(super) stamp: Stamp,
    pub(super) sequence: Sequence,
    timestamp: Timestamp,
    vote: OnceLock<Vote>,
}

struct Table {
    stamps: Vec<Arc<Logged>>,
    by_hash: HashMap<[u8; 8], u32>,
    weight: usize,
}

pub(super) struct Recent {
    tables: VecDeque<Table>,
    table_size: usize,
    most_tables: usize,
    /// The oldest entry that has not been pruned.
    pub(super) first: Sequence,
}

impl Logged {
    pub(super) fn new(stamp: Stamp, sequence: Sequence, timestamp: Timestamp) -> Arc<Self> {
        Arc::new(Self { stamp, sequence, timestamp, vote: OnceLock::new() })
    }

    /// Signs the stamp, once. The caller answers for its entry being on both disks.
    pub(super) fn vote(&self, identity: &Identity) -> Vote {
        let seal = (identity.index, self.sequence, self.timestamp);
        self.vote.get_or_init(|| Vote::sign(&identity.network, &identity.key, seal, &self.stamp)).clone()
    }
}

fn fingerprint(hash: &[u8; 32]) -> [u8; 8] {
    *hash.first_chunk().expect("32 bytes hold 8")
}

impl Recent {
    pub(super) fn new(most_payments: usize, first: Sequence) -> Self {
        let table_size = most_payments.min(LEAST_PAYMENTS) / LEAST_TABLES;
        let most_tables = (most_payments / (LEAST_PAYMENTS / LEAST_TABLES)).max(LEAST_TABLES);
        Self { tables: VecDeque::new(), table_size, most_tables, first }
    }

    /// The stamp of a payment that has come again, in `bundle`.
    pub(super) fn find(&self, id: &PaymentId, bundle: BundleRoot) -> Option<&Arc<Logged>> {
        self.get(&id.0).filter(|logged| logged.sequence >= self.first || logged.stamp.bundle == bundle)
    }

    /// This very stamp, if it has no round-0 yes and is still in the log.
    pub(super) fn find_stamp(&self, stamp: &Stamp) -> Option<&Arc<Logged>> {
        self.get(&stamp.leaf().0).filter(|logged| logged.sequence >= self.first && logged.stamp == *stamp)
    }

    fn get(&self, hash: &[u8; 32]) -> Option<&Arc<Logged>> {
        let mut newest_first = self.tables.iter().rev();
        newest_first
            .find_map(|held| held.by_hash.get(&fingerprint(hash)).map(|&at| &held.stamps[at as usize]))
    }

    /// Remembers a stamp.
    pub(super) fn insert(&mut self, logged: &Arc<Logged>, casts: &[Cast]) {
        let has_yeses = matches!(casts.first(), Some(Cast { vote: Kept::Yes(_), .. }));
        let weight = weight(&logged.stamp) + if has_yeses { casts.len() } else { 0 };
        let table = self.table_with_room(weight, logged.timestamp);
        let at = table.stamps.len() as u32;
        if has_yeses {
            table.by_hash.extend(casts.iter().map(|cast| (fingerprint(&cast.id.0), at)));
        } else {
            table.by_hash.insert(fingerprint(&logged.stamp.leaf().0), at);
        }
        table.stamps.push(logged.clone());
        table.weight += weight;
    }

    fn table_with_room(&mut self, weight: usize, now: Timestamp) -> &mut Table {
        if self.tables.back().is_none_or(|newest| newest.weight + weight > self.table_size) {
            let is_old =
                |table: &Table| table.stamps.last().is_none_or(|newest| !is_young(newest.timestamp, now));
            while self.tables.len() == self.most_tables
                || (self.tables.len() >= LEAST_TABLES && is_old(&self.tables[0]))
            {
                self.tables.pop_front();
            }
            // Sized at once, because growing a table this large would hold up a seal.
            let by_hash = HashMap::with_capacity_and_hasher(self.table_size, Default::default());
            self.tables.push_back(Table { stamps: Vec::new(), by_hash, weight: 0 });
        }
        self.tables.back_mut().expect("one was just ensured")
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::Ballot;

    use super::*;

    /// How many of 100 stamps are remembered, if they come `apart` and each fills a table.
    fn remembered(apart: Duration) -> usize {
        let mut recent = Recent { table_size: 1, ..Recent::new(10 * LEAST_PAYMENTS, Sequence(0)) };
        let stamp = |number| Stamp { bundle: BundleRoot([number; 32]), ballot: Ballot::default() };
        for number in 0..100 {
            recent.insert(
                &Logged::new(stamp(number), Sequence(0), Timestamp::ZERO + apart * number.into()),
                &[],
            );
        }
        (0..100).rev().take_while(|&number| recent.find_stamp(&stamp(number)).is_some()).count()
    }

    #[test]
    fn a_higher_rate_keeps_more_tables_up_to_the_configured_most() {
        assert_eq!([60_000, 1000, 10].map(|ms| remembered(Duration::from_millis(ms))), [4, 31, 40]);
    }
}

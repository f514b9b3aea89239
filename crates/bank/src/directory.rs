//! The durable row of every account that has been opened, in memory, so that an allowance waits for neither the writer nor a disk.
//!
//! Only the operator opens accounts, so no stranger can make it grow.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};

use parking_lot::RwLock;
use tallyline_protocol::PublicKey;

use crate::books::Standing;

/// With millions of accounts, a shard's tree has two or three levels.
const SHARD_BITS: u32 = 14;

type Shard = RwLock<BTreeMap<PublicKey, Box<[u8]>>>;

/// Shards follow the order of the keys.
pub struct Directory(Vec<Shard>);

impl Default for Directory {
    fn default() -> Self {
        Self(std::iter::repeat_with(Shard::default).take(1 << SHARD_BITS).collect())
    }
}

fn shard_of(account: &PublicKey) -> usize {
    usize::from(u16::from_be_bytes([account.0[0], account.0[1]]) >> (16 - SHARD_BITS))
}

fn standing(row: &[u8]) -> Standing {
    Standing::decode(row).expect("the directory holds only whole rows")
}

impl Directory {
    pub fn show(&self, account: PublicKey, row: &[u8]) {
        self.0[shard_of(&account)].write().insert(account, row.into());
    }

    pub fn read<T>(&self, account: &PublicKey, read: impl FnOnce(&[u8]) -> T) -> Option<T> {
        self.0[shard_of(account)].read().get(account).map(|row| read(row))
    }

    pub fn standing(&self, account: &PublicKey) -> Option<Standing> {
        self.read(account, standing)
    }

    /// The first accounts above `after`.
    pub fn list(&self, after: Option<PublicKey>, most: usize) -> Vec<(PublicKey, Standing)> {
        let mut found = Vec::new();
        for shard in &self.0[after.as_ref().map_or(0, shard_of)..] {
            let shard = shard.read();
            let above = shard.range((after.map_or(Unbounded, Excluded), Unbounded));
            found.extend(above.take(most - found.len()).map(|(key, row)| (*key, standing(row))));
            if found.len() == most {
                break;
            }
        }
        found
    }
}

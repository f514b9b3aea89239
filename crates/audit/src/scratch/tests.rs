//! The sort, with buffers so small that it goes through every level.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Item, Sorter, Spool};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Word(u8, Vec<u8>);

impl Item for Word {
    const BUFFER_BYTES: usize = 20_000;
    const FAN_IN: usize = 3;

    fn shard(&self) -> u8 {
        self.0
    }

    fn key(&self) -> impl Ord {
        &self.1
    }

    fn heap_bytes(&self) -> usize {
        self.1.len()
    }
}

/// Mostly short and in one shard, with repeats, and a few that are longer than a reader's buffer.
fn words(count: u64) -> Vec<Word> {
    let mut random = StdRng::seed_from_u64(count);
    let word = |_| {
        let length = if random.random_ratio(1, 1000) { 40_000 } else { random.random_range(0..60) };
        let shard = if random.random_bool(0.5) { 7 } else { random.random() };
        Word(shard, (0..length).map(|_| random.random()).collect())
    };
    (0..count).map(word).collect()
}

#[test]
fn everything_comes_back_in_order() {
    for count in [0, 1, 300, 40_000] {
        let (mut words, sorter) = (words(count), Sorter::new());
        words.par_iter().for_each(|word| sorter.push(word.clone()).unwrap());
        let sorted = sorter.finish().unwrap();
        words.sort();
        assert_eq!(sorted.count(), count);
        assert_eq!(sorted.ranks()[8], words.partition_point(|word| word.0 < 8) as u64);
        assert!(sorted.iter().map(Result::unwrap).eq(words.iter().cloned()));
        let shards = sorted.map_shards(|shard| shard.collect::<Result<Vec<_>, _>>()).unwrap();
        assert!(shards.concat() == words);
    }
}

#[test]
fn a_spool_gives_back_what_is_on_disk_and_what_is_not_yet() {
    let (words, mut spool) = (words(20_000), Spool::default());
    let addresses: Vec<_> = words.iter().map(|word| spool.push(word).unwrap()).collect();
    assert!(spool.file.is_some() && !spool.tail.is_empty());
    assert!(addresses.into_iter().map(|address| spool.get::<Word>(address).unwrap()).eq(words));
}

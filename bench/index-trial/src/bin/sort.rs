//! `sort ENGINE` sorts six million items like an audit's sightings, fed and read by eight threads, in 64 MiB.
#![allow(dead_code, unused_imports)]

#[path = "../../../../crates/audit/src/scratch/mod.rs"]
mod scratch;
mod error {
    #[derive(Debug)]
    pub enum Error {
        Scratch(std::io::Error),
    }
}

use std::borrow::Cow;

use parking_lot::Mutex;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

const ITEMS: u64 = 6_000_000;

#[derive(Serialize, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
struct Sighting([u8; 32], u64, [u8; 32], [u8; 32], [u64; 5]);

impl scratch::Item for Sighting {
    fn shard(&self) -> u8 {
        self.0[0]
    }

    fn key(&self) -> impl Ord {
        (&self.0, self.1, &self.2)
    }
}

struct Distinct;

impl grenad::MergeFunction for Distinct {
    type Error = std::convert::Infallible;

    fn merge<'a>(&self, _: &[u8], values: &[Cow<'a, [u8]>]) -> Result<Cow<'a, [u8]>, Self::Error> {
        Ok(values[0].clone())
    }
}

fn item(number: u64) -> Sighting {
    let mix = |x: u64| (x ^ (x >> 29)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let hash = |salt| {
        [0, 1, 2, 3]
            .map(|it| mix(mix(number * 16 + salt + it)).to_be_bytes())
            .as_flattened()
            .try_into()
            .unwrap()
    };
    Sighting(hash(1), number, hash(5), hash(9), [number << 20; 5])
}

fn main() {
    rayon::ThreadPoolBuilder::new().num_threads(8).build_global().unwrap();
    let (name, began) = (std::env::args().nth(1).unwrap(), std::time::Instant::now());
    let sum: u64 = match &*name {
        "ours" => {
            let sorter = scratch::Sorter::new();
            (0..ITEMS).into_par_iter().for_each(|number| sorter.push(item(number)).unwrap());
            let sums =
                sorter.finish().unwrap().map_shards(|shard| Ok(shard.map(|it| it.unwrap().1).sum::<u64>()));
            sums.unwrap().into_iter().sum()
        }
        // It takes one iterator and gives one.
        "ext-sort" => {
            let buffer = ext_sort::LimitedBufferBuilder::new((64 << 20) / size_of::<Sighting>(), true);
            let sorter: ext_sort::ExternalSorter<Sighting, std::io::Error, _> =
                ext_sort::ExternalSorterBuilder::new()
                    .with_threads_number(8)
                    .with_buffer(buffer)
                    .build()
                    .unwrap();
            sorter.sort((0..ITEMS).map(item).map(Ok)).unwrap().map(|it| it.unwrap().1).sum()
        }
        // A sorter takes at least 10 MiB, so there are only as many shards as threads.
        _ => {
            let new = |_| {
                let mut builder = grenad::Sorter::builder(Distinct);
                builder
                    .dump_threshold(8 << 20)
                    .max_nb_chunks(128)
                    .sort_algorithm(grenad::SortAlgorithm::Unstable);
                Mutex::new(builder.build())
            };
            let shards: Vec<_> = (0..8).map(new).collect();
            (0..ITEMS).into_par_iter().map(item).for_each(|item| {
                let (mut key, mut value) = ([0; 72], [0; 256]);
                key[..32].copy_from_slice(&item.0);
                key[32..40].copy_from_slice(&item.1.to_be_bytes());
                key[40..].copy_from_slice(&item.2);
                let value = postcard::to_slice(&item, &mut value).unwrap();
                shards[usize::from(item.0[0] >> 5)].lock().insert(key, value).unwrap();
            });
            let read = |shard: Mutex<grenad::Sorter<Distinct>>| {
                let (mut items, mut sum) = (shard.into_inner().into_stream_merger_iter().unwrap(), 0);
                while let Some((_, value)) = items.next().unwrap() {
                    sum += postcard::from_bytes::<Sighting>(value).unwrap().1;
                }
                sum
            };
            shards.into_par_iter().map(read).sum()
        }
    };
    assert_eq!(sum, ITEMS * (ITEMS - 1) / 2);
    let stat = std::fs::read_to_string("/proc/self/stat").unwrap();
    let cpu: f64 =
        stat.split_whitespace().skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum();
    println!("{name}: {:.1?}, {cpu:.1} s of CPU", began.elapsed());
}

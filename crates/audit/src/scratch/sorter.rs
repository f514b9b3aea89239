//! An external merge sort that every core can feed, and every core can read.
//!
//! Each thread sorts a buffer and writes it out as a *spill*. Whenever there are enough spills of one size they are
//! merged into one, so a reader has few to merge however much there is. Items fall into 256 *shards*, which are
//! read side by side. Whoever crowds one shard, as a payer can, costs time and no memory.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::marker::PhantomData;

use parking_lot::Mutex;
use rayon::prelude::*;
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::{Spool, damaged};
use crate::error::Error;

const SHARDS: usize = 256;
/// How much of a spill a reader holds.
const READ_BYTES: usize = 16 << 10;

/// What can be sorted: by shard, and then by key.
pub trait Item: Serialize + DeserializeOwned + Send {
    /// For each thread.
    const BUFFER_BYTES: usize = 8 << 20;
    /// This many spills of one size are merged.
    const FAN_IN: usize = 128;

    /// What it is sorted by first.
    fn shard(&self) -> u8;

    /// Its place in its shard.
    fn key(&self) -> impl Ord;

    /// The memory that it holds besides its own size.
    fn heap_bytes(&self) -> usize {
        0
    }
}

/// Takes items from any thread, in any order.
pub struct Sorter<T> {
    buffers: Vec<Mutex<(Vec<T>, usize)>>,
    /// By how many times they have been merged.
    levels: Mutex<Vec<Vec<Spill>>>,
}

/// Gives them back in order, any number of times.
pub struct Sorted<T> {
    spills: Vec<Spill>,
    item: PhantomData<fn() -> T>,
}

struct Spill {
    spool: Spool,
    /// Where each shard that has any items ends, and how many it has.
    shards: Vec<(u8, u64, u64)>,
}

/// One shard, in order.
pub(crate) struct Merge<'a, T>(BinaryHeap<Box<Cursor<'a, T>>>);

struct Cursor<'a, T> {
    head: T,
    rest: Reader<'a>,
}

struct Reader<'a> {
    spool: &'a Spool,
    unread: std::ops::Range<u64>,
    buffer: Vec<u8>,
    taken: usize,
}

impl<T: Item> Default for Sorter<T> {
    fn default() -> Self {
        Self::new()
    }
}

impl<T: Item> Sorter<T> {
    /// With no items.
    pub fn new() -> Self {
        let buffers = (0..rayon::current_num_threads()).map(|_| Mutex::default()).collect();
        Self { buffers, levels: Mutex::default() }
    }

    /// Adds an item.
    pub fn push(&self, item: T) -> Result<(), Error> {
        let thread = rayon::current_thread_index().unwrap_or(0);
        let mut buffer = self.buffers[thread % self.buffers.len()].lock();
        let (items, bytes) = &mut *buffer;
        *bytes += size_of::<T>() + item.heap_bytes();
        items.push(item);
        if *bytes < T::BUFFER_BYTES {
            return Ok(());
        }
        *bytes = 0;
        self.add(Spill::sorting(items)?)
    }

    /// Ends the input.
    pub fn finish(self) -> Result<Sorted<T>, Error> {
        let buffers = self.buffers.into_iter().map(|buffer| buffer.into_inner().0);
        let buffers: Vec<_> = buffers.filter(|items| !items.is_empty()).collect();
        let last = buffers.into_par_iter().map(|mut items| Spill::sorting(&mut items));
        let mut spills = last.collect::<Result<Vec<_>, _>>()?;
        spills.extend(self.levels.into_inner().into_iter().flatten());
        Ok(Sorted { spills, item: PhantomData })
    }

    fn add(&self, mut spill: Spill) -> Result<(), Error> {
        for level in 0.. {
            let mut levels = self.levels.lock();
            if levels.len() == level {
                levels.push(Vec::new());
            }
            levels[level].push(spill);
            if levels[level].len() < T::FAN_IN {
                break;
            }
            let full = Sorted::<T> { spills: std::mem::take(&mut levels[level]), item: PhantomData };
            drop(levels);
            spill = Spill::writing(full.iter())?;
        }
        Ok(())
    }
}

impl<T: Item> Sorted<T> {
    /// How many items come before each shard, and at the end how many there are.
    pub(crate) fn ranks(&self) -> [u64; SHARDS + 1] {
        let mut ranks = [0; SHARDS + 1];
        for &(shard, _, items) in self.spills.iter().flat_map(|spill| &spill.shards) {
            ranks[usize::from(shard) + 1] += items;
        }
        (0..SHARDS).for_each(|shard| ranks[shard + 1] += ranks[shard]);
        ranks
    }

    pub(crate) fn count(&self) -> u64 {
        self.ranks()[SHARDS]
    }

    pub(crate) fn shard(&self, shard: u8) -> Result<Merge<'_, T>, Error> {
        let mut cursors = Vec::new();
        for mut rest in self.spills.iter().filter_map(|spill| spill.reader(shard)) {
            cursors.extend(rest.next()?.map(|head| Box::new(Cursor { head, rest })));
        }
        Ok(Merge(cursors.into()))
    }

    /// Everything, on one thread.
    /// Every item, in order.
    pub fn iter(&self) -> impl Iterator<Item = Result<T, Error>> {
        self.iter_from(0)
    }

    /// This shard and all that follow it.
    pub(crate) fn iter_from(&self, first: u8) -> impl Iterator<Item = Result<T, Error>> {
        (first..=u8::MAX).flat_map(|shard| {
            let (merge, error) = self.shard(shard).map_or_else(|e| (None, Some(e)), |it| (Some(it), None));
            merge.into_iter().flatten().chain(error.map(Err))
        })
    }

    /// Works on every shard that has items, on all cores. The results are in the shards' order.
    pub(crate) fn map_shards<R: Send>(
        &self,
        work: impl Fn(Merge<T>) -> Result<R, Error> + Sync,
    ) -> Result<Vec<R>, Error> {
        let ranks = self.ranks();
        let shards: Vec<_> = (0..SHARDS).filter(|&shard| ranks[shard] < ranks[shard + 1]).collect();
        shards.into_par_iter().with_max_len(1).map(|shard| work(self.shard(shard as u8)?)).collect()
    }

    /// Adds a few more.
    pub fn add(&mut self, mut items: Vec<T>) -> Result<(), Error> {
        self.spills.push(Spill::sorting(&mut items)?);
        Ok(())
    }
}

impl Spill {
    /// Leaves `items` empty, to be filled again.
    fn sorting<T: Item>(items: &mut Vec<T>) -> Result<Self, Error> {
        items.sort_unstable_by(|a, b| a.shard().cmp(&b.shard()).then_with(|| a.key().cmp(&b.key())));
        Self::writing(items.drain(..).map(Ok))
    }

    fn writing<T: Item>(items: impl Iterator<Item = Result<T, Error>>) -> Result<Self, Error> {
        let (mut spool, mut shards) = (Spool::default(), Vec::new());
        for item in items {
            let item = item?;
            spool.push(&item)?;
            match shards.last_mut() {
                Some((shard, end, count)) if *shard == item.shard() => {
                    (*end, *count) = (spool.end(), *count + 1)
                }
                _ => shards.push((item.shard(), spool.end(), 1)),
            }
        }
        spool.close().map(|()| Self { spool, shards })
    }

    fn reader(&self, shard: u8) -> Option<Reader<'_>> {
        let found = self.shards.binary_search_by_key(&shard, |&(shard, ..)| shard).ok()?;
        let start = found.checked_sub(1).map_or(0, |before| self.shards[before].1);
        Some(Reader { spool: &self.spool, unread: start..self.shards[found].1, buffer: Vec::new(), taken: 0 })
    }
}

impl Reader<'_> {
    fn next<T: Item>(&mut self) -> Result<Option<T>, Error> {
        loop {
            match postcard::take_from_bytes(&self.buffer[self.taken..]) {
                Ok((item, rest)) => {
                    self.taken = self.buffer.len() - rest.len();
                    return Ok(Some(item));
                }
                Err(postcard::Error::DeserializeUnexpectedEnd) if !self.unread.is_empty() => {
                    self.read_more()?
                }
                Err(_) if self.taken == self.buffer.len() => return Ok(None),
                Err(reason) => return Err(damaged(reason)),
            }
        }
    }

    fn read_more(&mut self) -> Result<(), Error> {
        self.buffer.drain(..std::mem::take(&mut self.taken));
        let (kept, more) = (self.buffer.len(), (self.unread.end - self.unread.start).min(READ_BYTES as u64));
        self.buffer.resize(kept + more as usize, 0);
        self.spool.read(self.unread.start, &mut self.buffer[kept..])?;
        self.unread.start += more;
        Ok(())
    }
}

impl<T: Item> Merge<'_, T> {
    pub fn peek(&self) -> Option<&T> {
        self.0.peek().map(|cursor| &cursor.head)
    }

    pub fn next_if(&mut self, wanted: impl FnOnce(&T) -> bool) -> Result<Option<T>, Error> {
        if self.peek().is_some_and(wanted) { self.next().transpose() } else { Ok(None) }
    }
}

impl<T: Item> Iterator for Merge<'_, T> {
    type Item = Result<T, Error>;

    fn next(&mut self) -> Option<Self::Item> {
        let mut least = self.0.peek_mut()?;
        Some(least.rest.next().map(|following| match following {
            Some(following) => std::mem::replace(&mut least.head, following),
            None => PeekMut::pop(least).head,
        }))
    }
}

/// Reversed, because the heap gives its greatest first.
impl<T: Item> Ord for Cursor<'_, T> {
    fn cmp(&self, other: &Self) -> Ordering {
        other.head.key().cmp(&self.head.key())
    }
}

impl<T: Item> PartialOrd for Cursor<'_, T> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<T: Item> PartialEq for Cursor<'_, T> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl<T: Item> Eq for Cursor<'_, T> {}

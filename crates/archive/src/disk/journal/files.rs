//! Which files a journal has, and the few of them that are open.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, ErrorKind};
use std::sync::Arc;

use tallyline_store::{Disk, File};

use crate::disk::period::{Period, Shape};

const MAX_OPEN_FILES: usize = 32;
const SUFFIX: &str = ".journal";

/// Each stretch of addresses has a plain file, a period, or both. The last has only a plain file.
#[derive(Default)]
pub(super) struct Files {
    pub starts: BTreeSet<u64>,
    pub packed: BTreeMap<u64, Packed>,
    pub open: BTreeMap<u64, Arc<dyn File>>,
    pub open_periods: BTreeMap<u64, Arc<Period>>,
}

pub(super) struct Packed {
    pub shape: Shape,
    pub has_plain: bool,
    /// How long its file must be, once that has been read.
    pub whole_length: Option<u64>,
}

/// Where the entries from `start` on are.
pub(super) struct Stretch {
    pub start: u64,
    pub plain: Option<Arc<dyn File>>,
    pub period: Option<Arc<Period>>,
}

pub(super) fn name(start: u64) -> String {
    format!("{start:016x}{SUFFIX}")
}

impl Files {
    pub fn among(names: &[String]) -> Self {
        let start = |it: &String| {
            u64::from_str_radix(it.strip_suffix(SUFFIX)?, 16).ok().filter(|&at| name(at) == *it)
        };
        let mut starts: BTreeSet<_> = names.iter().filter_map(start).collect();
        let packed = |shape: Shape| {
            (shape.start, Packed { shape, has_plain: starts.contains(&shape.start), whole_length: None })
        };
        let packed: BTreeMap<_, _> = names.iter().filter_map(|name| Shape::parse(name)).map(packed).collect();
        starts.extend(packed.keys());
        Self { starts, packed, ..Self::default() }
    }

    pub fn has_plain(&self, start: u64) -> bool {
        self.packed.get(&start).is_none_or(|packed| packed.has_plain)
    }

    /// The stretch that has this address, if any begins so early.
    pub fn stretch(&mut self, disk: &dyn Disk, address: u64) -> io::Result<Option<Stretch>> {
        let Some(&start) = self.starts.range(..=address).next_back() else { return Ok(None) };
        let shape = self.packed.get(&start).map(|packed| packed.shape);
        let period = shape
            .map(|shape| keep(&mut self.open_periods, start, || Ok(Arc::new(Period::open(disk, shape)?))));
        let plain = self.has_plain(start).then(|| self.plain(disk, start));
        // One of the two may have been removed, and the other will do.
        let (plain, period) = match (plain, period) {
            (Some(Err(error)), period @ Some(Ok(_))) if error.kind() == ErrorKind::NotFound => (None, period),
            (plain @ Some(Ok(_)), Some(Err(error))) if error.kind() == ErrorKind::NotFound => (plain, None),
            both => both,
        };
        Ok(Some(Stretch { start, plain: plain.transpose()?, period: period.transpose()? }))
    }

    pub fn plain(&mut self, disk: &dyn Disk, start: u64) -> io::Result<Arc<dyn File>> {
        keep(&mut self.open, start, || disk.open(&name(start)))
    }

    pub fn forget_period(&mut self, start: u64) {
        self.packed.remove(&start);
        self.open_periods.remove(&start);
    }
}

fn keep<T: Clone>(
    open: &mut BTreeMap<u64, T>,
    start: u64,
    opening: impl FnOnce() -> io::Result<T>,
) -> io::Result<T> {
    if !open.contains_key(&start) {
        if open.len() == MAX_OPEN_FILES {
            open.pop_first();
        }
        open.insert(start, opening()?);
    }
    Ok(open[&start].clone())
}

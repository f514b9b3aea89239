//! The records that votes keep in memory.
//!
//! A vote is cheapest as a pointer into its record. But the record then stays until its last vote goes, and a liar can make
//! one small bundle keep a large record. So each validator's records have a share of memory, and beyond that its votes are
//! copied out with their Merkle paths.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tallyline_protocol::{Quorum, VerifiedRecord};

use super::cast::Cast;

#[derive(Debug)]
pub(super) struct Records {
    share_bytes: usize,
    /// What each validator's take.
    bytes: Vec<Arc<AtomicUsize>>,
}

/// A record that counts against its validator's share for as long as it lives.
#[derive(Debug)]
pub(super) struct Kept {
    record: Arc<VerifiedRecord>,
    total: Arc<AtomicUsize>,
}

impl Records {
    pub(super) fn new(quorum: Quorum, memory_bytes: usize) -> Self {
        let bytes = (0..quorum.validators()).map(|_| Arc::default()).collect();
        Self { share_bytes: memory_bytes / 2 / quorum.validators(), bytes }
    }

    /// Makes the casts of a record's stamps, by index.
    pub(super) fn casts<'a>(&self, record: &'a Arc<VerifiedRecord>) -> Box<dyn Fn(usize) -> Cast + 'a> {
        let total = self.bytes[record.header().validator.as_usize()].clone();
        if total.load(Ordering::Relaxed) + record_bytes(record) > self.share_bytes
            && !record.stamps.is_empty()
        {
            let vote = record.votes();
            return Box::new(move |index| Cast::copied(vote(index)));
        }
        total.fetch_add(record_bytes(record), Ordering::Relaxed);
        let kept = Arc::new(Kept { record: record.clone(), total });
        Box::new(move |index| Cast::logged(&kept, index))
    }
}

impl Deref for Kept {
    type Target = VerifiedRecord;

    fn deref(&self) -> &VerifiedRecord {
        &self.record
    }
}

impl Drop for Kept {
    fn drop(&mut self) {
        self.total.fetch_sub(record_bytes(&self.record), Ordering::Relaxed);
    }
}

fn record_bytes(record: &VerifiedRecord) -> usize {
    let ballots: usize = record.stamps.iter().map(|stamp| stamp.ballot.bytes()).sum();
    size_of::<VerifiedRecord>() + size_of_val(&record.stamps[..]) + ballots
}

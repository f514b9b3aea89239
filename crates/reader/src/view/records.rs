//! The records that votes keep in memory.
//!
//! A vote is cheapest as a pointer into its record. But the record then stays until its last vote goes, and a liar can make
//! one small bundle keep a large record. So each validator's records have a share of memory, and beyond that its votes are
//! copied out with their Merkle paths.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tallyline_protocol::{Quorum, VerifiedRecord};

use super::cast::Cast;
use super::kept::{Kept, record_bytes};

#[derive(Debug)]
pub(super) struct Records {
    share_bytes: usize,
    /// What each validator's take.
    bytes: Vec<Arc<AtomicUsize>>,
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
        let kept = Arc::new(Kept::new(record.clone(), total));
        Box::new(move |index| Cast::logged(&kept, index))
    }
}

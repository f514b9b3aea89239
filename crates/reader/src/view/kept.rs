//! A record in memory, whose bytes are counted.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tallyline_protocol::VerifiedRecord;

/// A record that counts against its validator's share for as long as it lives.
#[derive(Debug)]
pub(super) struct Kept {
    record: Arc<VerifiedRecord>,
    total: Arc<AtomicUsize>,
}

impl Kept {
    /// Adds the record's bytes to `total` until it is dropped.
    pub(super) fn new(record: Arc<VerifiedRecord>, total: Arc<AtomicUsize>) -> Self {
        total.fetch_add(record_bytes(&record), Ordering::Relaxed);
        Self { record, total }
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

pub(super) fn record_bytes(record: &VerifiedRecord) -> usize {
    let ballots: usize = record.stamps.iter().map(|stamp| stamp.ballot.bytes()).sum();
    size_of::<VerifiedRecord>() + size_of_val(&record.stamps[..]) + ballots
}

//! Watching the logs that wait for something which a damaged journal lost, to tell when another pass over it would help.
//!
//! A pass reads the whole of it, so none is asked for while validators or other archives keep those logs moving. Each one
//! needs some progress since the last, so they come to an end.

use std::time::Duration;

use tallyline_protocol::{BundleRoot, SealHeader, Sequence, Timestamp, ValidatorIndex};

use crate::error::Result;
use crate::store::Store;
use crate::writer::Stall;

/// Longer than the follower takes to turn to another archive.
const STANDSTILL: Duration = Duration::from_secs(3);

pub(super) struct Stalls(Vec<Watched>);

struct Watched {
    stall: Stall,
    /// The first record that the archive lacks, and since when.
    next: Sequence,
    since: Timestamp,
}

impl Stalls {
    pub fn new(stalls: Vec<Stall>, now: Timestamp) -> Self {
        Self(stalls.into_iter().map(|stall| Watched { next: stall.next, stall, since: now }).collect())
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether a damaged journal has records of this log from `next` on.
    pub fn has_more(&self, validator: ValidatorIndex, next: Sequence) -> bool {
        self.0.iter().any(|watched| watched.stall.validator == validator && watched.stall.last >= next)
    }

    /// Nobody else may have a record that names these, so the follower might never ask for them.
    pub fn bodies(&self) -> impl Iterator<Item = (SealHeader, BundleRoot)> {
        let incomplete = self.0.iter().flat_map(|watched| &watched.stall.incomplete);
        incomplete.flat_map(|(record, missing)| missing.iter().map(|&root| (record.seal.header, root)))
    }

    /// True once a log has got what it lacked and stopped again, or all of them have got past the damaged journal.
    pub fn is_pass_due(&mut self, store: &Store, now: Timestamp) -> Result<bool> {
        for Watched { stall, next, since } in &mut self.0 {
            let reached = store.summary.read().validators[stall.validator.as_usize()].next();
            if std::mem::replace(next, reached) != reached {
                *since = now;
            }
            let has_body = stall.body.map(|root| store.index.bundle(&root)).transpose()?.flatten().is_some();
            if (reached > stall.next || has_body) && reached <= stall.last && now.since(*since) >= STANDSTILL
            {
                return Ok(true);
            }
        }
        Ok(!self.0.is_empty() && self.0.iter().all(|watched| watched.next > watched.stall.last))
    }
}

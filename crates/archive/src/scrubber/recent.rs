//! Rereading each new entry while the validators still have it. A scan of the whole journal may take days, and they keep an hour.

use std::time::Duration;

use tallyline_cold::in_a_hurry;

use super::Scrubber;
use crate::address::Address;
use crate::error::Result;

/// An entry is reread at between once and twice this age. That drops it from the cache, which the newest entries need most.
pub(super) const AGE: Duration = Duration::from_secs(600);

impl Scrubber<'_> {
    pub(super) async fn keep_reading_recent(&self, age: Duration) -> Result<()> {
        let end = self.store.journal.written();
        // The last run has left some unread.
        let mut from = self.first_within(2 * age).unwrap_or(end).min(end);
        loop {
            let to = self.store.journal.written();
            self.rest(age).await;
            self.read(std::mem::replace(&mut from, to), to).await;
        }
    }

    /// About where the last `time` of the journal begins. It goes by the median log, since some may have stopped, or lie.
    fn first_within(&self, time: Duration) -> Option<Address> {
        let (heads, mut starts) = (self.store.summary.read().heads(), Vec::new());
        for head in heads.into_iter().flatten().map(|seal| seal.header) {
            let search = || {
                let first = self.store.sequence_before(head.validator, head.timestamp - time)?;
                self.store.first_at(head.validator, first, Address(0))
            };
            // If that fails, there is damage, which may be anywhere, or all that the local disk has is recent.
            let first = in_a_hurry(Duration::ZERO, || false, search);
            starts.extend(first.map_or(Some(Address(0)), |first| first.map(|(_, at)| at)));
        }
        starts.sort_unstable();
        starts.get(starts.len() / 2).copied()
    }
}

//! Rereading the periods that are only in cold storage, and mending local ones from there.
//!
//! To read them all again and again would cost more than keeping them. So it reads any in which a read has failed, and otherwise a sample.

use std::ops::Range;
use std::time::Instant;

use tallyline_protocol::SecretKey;

use super::{POLL, Scrubber};
use crate::background;
use crate::error::Result;
use crate::metrics::Metrics;
use crate::store::Store;

/// After a period of the sample, it rests so many times as long as that took.
const REST: u32 = 10;

/// It never returns. It waits out any outage of cold storage, so it needs a thread of its own.
pub(crate) async fn run_on_cold(store: &Store, metrics: &Metrics, identity: &SecretKey) -> Result<()> {
    background::lower_priority();
    let (scrubber, journal) = (Scrubber::new(store, metrics, identity), &store.journal);
    let mut sample_at = Instant::now();
    loop {
        scrubber.rest(POLL).await;
        let (began, mut wanted) = (Instant::now(), journal.take_unread());
        wanted.retain(|&at| scrubber.end_of_damage(at).is_none());
        let is_a_sample = wanted.is_empty() && sample_at <= began;
        wanted.extend(is_a_sample.then(|| journal.any_file()));
        let mut periods = Vec::from_iter(wanted.into_iter().filter_map(|at| journal.cold_period_at(at)));
        periods.dedup();
        for Range { start: mut at, end } in periods {
            while at < end {
                at = scrubber.read_entry(at).await;
            }
        }
        if is_a_sample {
            sample_at = Instant::now() + REST * began.elapsed();
        }
    }
}

impl Scrubber<'_> {
    /// A stored copy has the very bytes, so it mends outcomes too.
    pub(super) fn mend_from_cold(&self) {
        for period in self.store.journal.damaged_but_stored() {
            if let Err(error) = self.store.journal.let_go(&period) {
                tracing::error!(%error, period.name, "cannot mend the journal from cold storage");
            }
        }
        let (damaged, mut spared) = (self.damage().stretches(), self.spared.borrow_mut());
        if *spared != damaged {
            let periods = self.store.journal.damaged_and_cold();
            match periods.iter().try_for_each(|period| self.store.mend_from_spare(period)) {
                Ok(()) => *spared = damaged,
                Err(error) => tracing::error!(%error, "cannot mend the journal from a spare in cold storage"),
            }
        }
    }
}

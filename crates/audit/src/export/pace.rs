//! When to turn from one source of a log to the next. Which source gives a record changes no result.

use std::time::{Duration, Instant};

use tallyline_protocol::{Body, Sequence, ValidatorIndex};

use crate::error::Fault;
use crate::source::{Records, Source, Wanted};

/// How long a source may keep us waiting, over what its records have earned it.
pub(super) const GRACE: Duration = Duration::from_secs(5);
/// What a record earns. If every source is too slow for one of these, as on a poor link of our own, the next is tried.
pub(super) const PACES: [Duration; 4] = [
    Duration::from_millis(1),
    Duration::from_millis(8),
    Duration::from_millis(64),
    Duration::from_millis(512),
];

/// A source whose records end with [`Fault::TooSlow`] once they fall behind this pace.
pub(super) struct Paced<'a>(pub &'a dyn Source, pub Duration);

impl Source for Paced<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        // At the last pace there is nothing else to turn to.
        let patience = if PACES.last() == Some(&self.1) { Duration::MAX } else { GRACE };
        let (mut records, mut credit) = (self.0.records_unless_busy(validator, from, patience)?, Some(GRACE));
        Ok(Box::new(std::iter::from_fn(move || {
            let Some(left) = credit else { return Some(Err(Fault::TooSlow)) };
            let (asked, record) = (Instant::now(), records.next());
            credit = (left + self.1).checked_sub(asked.elapsed());
            record
        })))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        self.0.bodies(wanted)
    }
}

//! How long a review may keep the writer waiting for cold storage.
//!
//! A wallet from a backup meets a rival that may be years old, and anyone can send an old payment again. Such a review can be left for
//! its next turn, so an outage of cold storage holds up only those payments.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use tallyline_cold::in_a_hurry;

use crate::error::{Error, Result};

const LIMIT: Duration = Duration::from_secs(1);
/// After a read has failed, none is tried for so many times as long as it took.
const REST: u32 = 30;

#[derive(Default)]
pub(super) struct ColdReads {
    rest_until: Option<Instant>,
}

impl ColdReads {
    /// `None` if the `review`, which must write nothing, needs cold storage and cannot have it now. It is told once it has had to wait.
    pub fn attempt<T>(&mut self, review: impl FnOnce(&Cell<bool>) -> Result<T>) -> Result<Option<T>> {
        let (began, has_waited) = (Instant::now(), Rc::new(Cell::new(false)));
        let (may_wait, is_needed) = (self.rest_until.is_none_or(|until| until <= began), has_waited.clone());
        let ask = move || {
            is_needed.set(true);
            may_wait
        };
        match in_a_hurry(LIMIT, ask, || review(&has_waited)) {
            Err(error @ (Error::Io(_) | Error::Index(_)))
                if has_waited.get() && !error.is_damage_to_index() =>
            {
                if may_wait {
                    tracing::warn!(%error, "a review has to wait until cold storage answers");
                    self.rest_until = Some(Instant::now() + REST * began.elapsed().min(LIMIT));
                }
                Ok(None)
            }
            reviewed => reviewed.map(Some),
        }
    }
}

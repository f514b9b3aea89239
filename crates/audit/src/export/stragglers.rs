//! When to stop waiting. A liar can offer an endless log, or drip out a finite one.
//!
//! Once a quorum of logs is whole, or too many have failed for that, the rest get twice as long again.
//! A log that is cut short costs nothing but
//! its newest votes, and the next extension carries on from where it stopped. A cut needs every log, so then the rest only lose
//! the right to give their bodies a few at a time.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use tallyline_protocol::{Body, LossNotice, Quorum, Sequence, ValidatorIndex};

use crate::error::Fault;
use crate::source::{Records, Source, Wanted};

/// Long enough for a validator to time out and for an archive to stand in for it.
const LEAST_GRACE: Duration = Duration::from_secs(15);

pub(super) struct Stragglers {
    started: Instant,
    quorum: Quorum,
    awaits_all: bool,
    whole: AtomicUsize,
    failed: AtomicUsize,
    deadline: OnceLock<Instant>,
}

impl Stragglers {
    pub fn new(quorum: Quorum, awaits_all: bool) -> Self {
        let (whole, failed, deadline) = Default::default();
        Self { started: Instant::now(), quorum, awaits_all, whole, failed, deadline }
    }

    pub fn finish_one(&self, is_whole: bool) {
        let quorum = self.quorum;
        let (count, enough) = match is_whole {
            true => (&self.whole, quorum.size()),
            false => (&self.failed, quorum.validators() - quorum.size() + 1),
        };
        if count.fetch_add(1, Ordering::Relaxed) + 1 >= enough {
            self.deadline.get_or_init(|| Instant::now() + LEAST_GRACE.max(2 * self.started.elapsed()));
        }
    }

    pub fn are_late(&self) -> bool {
        self.deadline.get().is_some_and(|&deadline| Instant::now() > deadline)
    }

    fn check(&self) -> Result<(), Fault> {
        if !self.awaits_all && self.are_late() {
            return Err(Fault::Straggling);
        }
        Ok(())
    }
}

/// A source that falls silent at the deadline.
pub(super) struct Hurried<'a>(pub &'a dyn Source, pub &'a Stragglers);

impl Source for Hurried<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        self.records_unless_busy(validator, from, Duration::MAX)
    }

    fn records_unless_busy(
        &self,
        validator: ValidatorIndex,
        from: Sequence,
        patience: Duration,
    ) -> Result<Records<'_>, Fault> {
        self.1.check()?;
        Ok(Box::new(
            self.0.records_unless_busy(validator, from, patience)?.map(|record| self.1.check().and(record)),
        ))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        self.1.check().and_then(|()| self.0.bodies(wanted))
    }

    fn first_held(&self, validator: ValidatorIndex, from: Sequence) -> Result<Option<Sequence>, Fault> {
        self.1.check().and_then(|()| self.0.first_held(validator, from))
    }

    fn loss(&self, wanted: &Wanted) -> Result<Option<LossNotice>, Fault> {
        self.1.check().and_then(|()| self.0.loss(wanted))
    }
}

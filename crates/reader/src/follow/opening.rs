//! Where the logs are opened.
//!
//! Every log is read from the same time on, the reader's **start**. Validators may have pruned that far back. The start then
//! moves up to what all but β of them still have, so that liars cannot move it, and archives supply the rest. It never moves
//! past the moment at which the reader was started.

use tallyline_protocol::wire::Start;
use tallyline_protocol::{MAX_ISSUED_AHEAD, Network, SealHeader, Sequence, Timestamp, ValidatorIndex};

use crate::options::Begin;

#[derive(Debug)]
pub(super) struct Opening {
    start: Timestamp,
    latest: Timestamp,
    has_archives: bool,
    byzantine: usize,
    /// The time of the oldest record that each validator has offered, if that was too late.
    offers: Vec<Option<Timestamp>>,
}

impl Opening {
    pub(super) fn new(network: &Network, begin: &Begin, now: Timestamp) -> Self {
        let start = match *begin {
            Begin::Oldest | Begin::After(_) => Timestamp::ZERO,
            Begin::Horizon(horizon) => horizon - MAX_ISSUED_AHEAD,
            Begin::Newest => now,
        };
        Self {
            start,
            latest: start.max(now),
            has_archives: !network.file().archives.is_empty(),
            byzantine: network.quorum().byzantine(),
            offers: vec![None; network.quorum().validators()],
        }
    }

    pub(super) fn start(&self) -> Timestamp {
        self.start
    }

    /// What to ask for, of a log that is not open yet.
    pub(super) fn request(&self) -> Start {
        Start::Before(self.start)
    }

    /// Notes the record with which a validator would open its log, which may move the start.
    pub(super) fn handle_offer(&mut self, validator: ValidatorIndex, header: &SealHeader) {
        if self.is_early_enough(header) {
            return;
        }
        let offer = &mut self.offers[validator.as_usize()];
        *offer = Some(offer.map_or(header.timestamp, |earlier| earlier.min(header.timestamp)));
        let mut offers: Vec<_> = self.offers.iter().flatten().copied().collect();
        offers.sort_unstable();
        let left_to_archives = if self.has_archives { self.byzantine } else { 0 };
        self.start =
            offers.into_iter().nth_back(left_to_archives).unwrap_or_default().clamp(self.start, self.latest);
    }

    /// Whether a log may be opened with this record. With no archive to wait for, a late log still gives its votes.
    pub(super) fn admits(&self, header: &SealHeader) -> bool {
        self.is_early_enough(header) || !self.has_archives
    }

    /// Whether the validator is known to lack its log from the start on.
    pub(super) fn is_late(&self, validator: ValidatorIndex) -> bool {
        self.offers[validator.as_usize()] > Some(self.start)
    }

    fn is_early_enough(&self, header: &SealHeader) -> bool {
        header.sequence == Sequence(0) || header.timestamp <= self.start
    }
}

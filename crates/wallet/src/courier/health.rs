//! How one route has answered so far, and how many retries it may carry.

use std::ops::RangeInclusive;
use std::time::Duration;

use tallyline_protocol::{PaymentId, Timestamp};

use super::crowding::Crowding;

/// How long a route is left alone after it says that it is busy.
const REST: Duration = Duration::from_millis(20);
/// The bounds on how many retries may be unanswered on one route.
const WINDOW: RangeInclusive<usize> = 64..=8192;
/// Payments that may have votes cannot wait for a narrow window, or those will be forgotten.
const LEAST_STRANDED_WINDOW: usize = 1024;
/// How many prompt receipts widen a window by one.
const WIDENING_PRICE: usize = 4;

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Standing {
    Prompt,
    Slow,
    Silent,
    Down,
}

#[derive(Clone, Debug)]
pub(super) struct Health {
    pub standing: Standing,
    rests_until: Timestamp,
    pub last_receipt_at: Timestamp,
    /// When the newest payment that it has brought a receipt for was sent.
    pub answered_up_to: Timestamp,
    /// When the first payment that it was late with was sent. Zero while it is prompt or down.
    pub troubled_since: Timestamp,
    /// The route that takes its new payments meanwhile.
    pub stand_in: Option<usize>,
    pub retries: usize,
    /// In receipts, [`WIDENING_PRICE`] for each retry.
    window: usize,
    narrowed_at: Timestamp,
    pub probe: Option<(PaymentId, Timestamp)>,
    pub crowding: Crowding,
}

impl Health {
    pub fn down() -> Self {
        let never = Timestamp::ZERO;
        Self {
            standing: Standing::Down,
            rests_until: never,
            last_receipt_at: never,
            answered_up_to: never,
            troubled_since: never,
            stand_in: None,
            retries: 0,
            window: WINDOW.end() * WIDENING_PRICE,
            narrowed_at: never,
            probe: None,
            crowding: Crowding::default(),
        }
    }

    /// Its retries count until each has been ended.
    pub fn note_disconnected(&mut self) {
        *self = Self { retries: self.retries, ..Self::down() };
    }

    pub fn note_receipt(&mut self, now: Timestamp, sent: Timestamp, is_prompt: bool) {
        self.last_receipt_at = now;
        self.answered_up_to = self.answered_up_to.max(sent);
        if is_prompt {
            (self.standing, self.troubled_since) = (Standing::Prompt, Timestamp::ZERO);
            self.window = (self.window + 1).min(WINDOW.end() * WIDENING_PRICE);
        } else {
            self.note_late(Standing::Slow, sent);
            // So a backlog of retries gives way to new payments before the gateway has to refuse either.
            if sent > self.narrowed_at {
                self.narrow(now);
            }
        }
    }

    /// A payment is overdue. That counts against the route only if nothing sent later has been answered,
    /// since one contested payment is no fault of a gateway's.
    pub fn note_overdue(&mut self, sent: Timestamp) {
        if self.answered_up_to < sent {
            let standing = if self.last_receipt_at < sent { Standing::Silent } else { Standing::Slow };
            self.note_late(self.standing.max(standing), sent);
        }
    }

    pub fn note_busy(&mut self, now: Timestamp) {
        if now >= self.rests_until {
            self.rests_until = now + REST;
            self.narrow(now);
        }
    }

    pub fn has_room(&self, now: Timestamp, may_have_votes: bool) -> bool {
        let least = if may_have_votes { LEAST_STRANDED_WINDOW } else { 0 };
        now >= self.rests_until && self.retries < least.max(self.window / WIDENING_PRICE)
    }

    pub fn takes_probe(&self, now: Timestamp, patience: Duration) -> bool {
        self.probe.is_none_or(|(_, sent)| now.since(sent) >= patience)
    }

    /// A route that is resting counts as slow.
    pub fn standing(&self, now: Timestamp) -> Standing {
        if now < self.rests_until { self.standing.max(Standing::Slow) } else { self.standing }
    }

    fn note_late(&mut self, standing: Standing, sent: Timestamp) {
        if self.standing == Standing::Prompt {
            self.troubled_since = sent;
        }
        self.standing = standing;
    }

    fn narrow(&mut self, now: Timestamp) {
        self.narrowed_at = now;
        self.window = (self.window / 2).max(WINDOW.start() * WIDENING_PRICE);
    }
}

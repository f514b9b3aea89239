//! When an archive proposes in a round that belongs to another.
//!
//! Validators count the wait from the votes of the round before. The archive also counts it on its own steady clock, from when it
//! first could have proposed. That serves two ends:
//!
//! - If it is behind with its work, the round's owner most likely is too. Stepping in at once would only do the same work again.
//! - If validators' clocks differ, the logs' time is late. The wait has then passed all the same, and each validator can tell so
//!   if it is shown its own vote.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyline_protocol::{PaymentId, Round};

/// An archive that first considers a step within this time of its votes is not behind.
const PROMPT: Duration = Duration::from_millis(500);
/// Longer than any case goes without a review.
const REMEMBERED: Duration = Duration::from_secs(60);

/// Nothing in this may depend on the votes, or each late one would begin the wait again.
type Waiter = (PaymentId, Round);

pub(super) enum Turn {
    After(Duration),
    /// By the logs' time.
    Come,
    /// Only by the archive's own clock.
    ComeByOwnVotes,
}

/// When each wait ends, and when it was last asked about.
#[derive(Debug)]
pub(super) struct Waits(BTreeMap<Waiter, (Duration, Duration)>);

impl Waits {
    pub fn new() -> Self {
        Self(BTreeMap::new())
    }

    /// `by_logs` is how much of the wait is left by the logs' time. The wait begins only when there is room to propose.
    pub fn turn(
        &mut self,
        waiter: Waiter,
        wait: Duration,
        has_room: bool,
        by_logs: Duration,
        now: Duration,
    ) -> Option<Turn> {
        if !has_room && !self.0.contains_key(&waiter) {
            return None;
        }
        let (ends_at, asked_at) = self.0.entry(waiter).or_insert((now + wait, now));
        *asked_at = now;
        let by_own_clock = ends_at.saturating_sub(now);
        Some(match by_own_clock.min(by_logs.max(by_own_clock.saturating_sub(PROMPT))) {
            Duration::ZERO if by_logs.is_zero() => Turn::Come,
            Duration::ZERO => Turn::ComeByOwnVotes,
            left => Turn::After(left),
        })
    }

    pub fn forget(&mut self, now: Duration) {
        self.0.retain(|_, &mut (_, asked_at)| now < asked_at + REMEMBERED);
    }
}

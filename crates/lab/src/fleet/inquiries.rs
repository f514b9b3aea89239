//! Which payments to ask the archives about, and when. No I/O.
//!
//! Validators remember their votes only for a while, and after that a payment that is final gets "overlaps" and no
//! receipt. So, like the product's wallet, the fleet asks the archives after a refusal or a long silence, ever more slowly.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use tallyline_protocol::{PaymentId, Timestamp};

/// How long the gateways get before the archives are asked as well.
pub const HEAD_START: Duration = Duration::from_secs(2);
const SHORTEST_PAUSE: Duration = Duration::from_millis(200);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);
/// Each answer is a receipt to verify alone, so without a bound an outage would starve the fleet's own machine.
const AT_ONCE: usize = 8;
/// An archive holds an inquiry about a split until it has ended that.
const DISPUTES_AT_ONCE: usize = 256;

/// Bounded by the payments of the last [`HEAD_START`] and those that have no receipt.
pub struct Inquiries {
    at_once: usize,
    /// Every payment, with when its head start ends.
    silent: VecDeque<(Timestamp, PaymentId)>,
    /// Those that were refused. They go first, since nothing else will answer them.
    refused: VecDeque<PaymentId>,
    again: BTreeSet<(Timestamp, PaymentId)>,
    under_way: BTreeSet<PaymentId>,
}

/// How long to wait after an inquiry that found nothing. It doubles, as the time since the head start does.
pub fn pause(age: Duration) -> Duration {
    age.saturating_sub(HEAD_START).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
}

impl Inquiries {
    /// For honest payments, and for double spends.
    pub fn of_each_kind() -> [Self; 2] {
        [AT_ONCE, DISPUTES_AT_ONCE].map(|at_once| {
            let (silent, refused, again, under_way) = Default::default();
            Self { at_once, silent, refused, again, under_way }
        })
    }

    pub fn handle_sent(&mut self, now: Timestamp, id: PaymentId) {
        self.silent.push_back((now + HEAD_START, id));
    }

    pub fn handle_refused(&mut self, id: PaymentId) {
        self.refused.push_back(id);
    }

    /// An inquiry is over, and is to be repeated at `again`, if ever.
    pub fn handle_answered(&mut self, id: PaymentId, again: Option<Timestamp>) {
        if self.under_way.remove(&id) {
            self.again.extend(again.map(|at| (at, id)));
        }
    }

    /// The next payment to ask about, of those that are still owed a proof.
    pub fn poll(&mut self, now: Timestamp, is_owed: impl Fn(&PaymentId) -> bool) -> Option<PaymentId> {
        while self.silent.pop_front_if(|(at, id)| *at <= now && !is_owed(id)).is_some() {}
        while self.under_way.len() < self.at_once {
            let id = self.next(now)?;
            if is_owed(&id) && self.under_way.insert(id) {
                return Some(id);
            }
        }
        None
    }

    fn next(&mut self, now: Timestamp) -> Option<PaymentId> {
        let silent = || self.silent.pop_front_if(|(at, _)| *at <= now).map(|(_, id)| id);
        self.refused.pop_front().or_else(silent).or_else(|| {
            self.again.first().filter(|(at, _)| *at <= now)?;
            self.again.pop_first().map(|(_, id)| id)
        })
    }
}

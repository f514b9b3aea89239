//! The pay-backs' share of the bank's limit on outflow.
//!
//! Anyone can cause a pay-back, by paying an address that was never opened, and must not be able to stop the bank's customers so.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyline_payer::Now;
use tallyline_protocol::{Amount, Bucket, PaymentId, Timestamp};

/// Pay-backs to other banks use at most one of so many parts of the limit.
const PARTS: u64 = 4;
/// An empty bucket is full again after this.
pub(super) const REFILL: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, Default)]
pub(super) struct Share {
    an_hour: Option<Amount>,
    is_suspended: bool,
    /// Each attempt is taken from it, since one that dies has had yeses too. Its times are steady, and [`REFILL`] ahead, so that it
    /// can hold what was taken before the process began.
    bucket: Bucket,
    /// The payments whose last attempt has not gone back. Each says whether a suspension barred that attempt, so that it used nothing.
    attempts: BTreeMap<PaymentId, bool>,
}

impl Share {
    /// What the bank's customers may now pay to other banks in an hour, and whether the bank is suspended.
    pub fn handle_limits(&mut self, limit: Option<Amount>, is_suspended: bool) {
        if is_suspended && !self.is_suspended {
            self.attempts.values_mut().for_each(|was_barred| *was_barred = true);
        }
        self.an_hour = limit.map(|it| Amount(it.0 / PARTS));
        self.is_suspended = is_suspended;
    }

    /// Earlier processes paid back so much, so long ago. The oldest comes first.
    pub fn handle_past(&mut self, now: Now, age: Duration, amount: Amount) {
        let then = time(now) - age;
        if let Some(share) = self.an_hour {
            self.bucket.take(amount.min(self.bucket.room(share, then)), share, then);
        }
    }

    /// Whether this payment's pay-back may be signed now.
    pub fn has_room(&self, now: Now, id: &PaymentId, amount: Amount) -> bool {
        let fits = self.an_hour.is_none_or(|share| amount <= self.bucket.room(share, time(now)));
        !self.is_suspended && (fits || self.attempts.get(id) == Some(&true))
    }

    /// The same, and it then counts as signed.
    pub fn take(&mut self, now: Now, id: PaymentId, amount: Amount) -> bool {
        let has_room = self.has_room(now, &id, amount);
        if has_room
            && self.attempts.insert(id, false) != Some(true)
            && let Some(share) = self.an_hour
        {
            self.bucket.take(amount, share, time(now));
        }
        has_room
    }

    /// The bank has stopped trying, for now or for good.
    pub fn handle_end(&mut self, id: &PaymentId, has_succeeded: bool) {
        if has_succeeded || self.attempts.get(id) == Some(&false) {
            self.attempts.remove(id);
        }
    }
}

fn time(now: Now) -> Timestamp {
    now.steady + REFILL
}

//! How fast an account with a daily limit gets new points, at a bank whose outflow has a limit.
//!
//! Validators take every yes from the bank's bucket, even one for a payment that dies. A daily limit counts only what is paid, so a
//! customer could split its votes, have the points released, and begin again. But a validator gives each point of a line one yes. So
//! the bank counts the points that its allowances add, whatever becomes of them. Only those that replace what the bank itself has
//! withdrawn are free, since the holder then has no more points before it than it had.
//!
//! Nothing here is saved. A customer cannot restart its bank, and gains one more bucket if the operator does.

use foldhash::HashMap;
use tallyline_protocol::{Amount, Bucket, Offset, PublicKey, Range, Timestamp};

use crate::books::Standing;

/// So many daily limits of points are added in an hour. A customer who pays all of its limit on each side of midnight needs two.
const DAILY_LIMITS_AN_HOUR: u64 = 2;

/// For each account that has lately had an allowance: the highest limit that it got, what had been withdrawn by then, and its bucket.
#[derive(Debug, Default)]
pub struct Pace {
    accounts: HashMap<PublicKey, (Offset, u128, Bucket)>,
    /// How many there were when the idle ones were last forgotten.
    kept: usize,
}

impl Pace {
    /// As much of the limit `wanted` as the account may be given at the steady time `now`. That then counts as given.
    pub fn grant(
        &mut self,
        account: PublicKey,
        standing: &Standing,
        wanted: Offset,
        now: Timestamp,
    ) -> Offset {
        let Some(daily_limit) = standing.control.daily_limit else { return wanted };
        if self.accounts.len() > 2 * self.kept {
            self.accounts.retain(|_, (.., bucket)| !bucket.is_full(now));
            self.kept = self.accounts.len();
        }
        let an_hour = Amount(daily_limit.0.saturating_mul(DAILY_LIMITS_AN_HOUR));
        let new = || (Offset(0), standing.withdrawn, Bucket::default());
        let (given, withdrawn, bucket) = self.accounts.entry(account).or_insert_with(new);
        // A request may have read the account before another that came here first.
        given.0 = given.0.saturating_add(standing.withdrawn.saturating_sub(*withdrawn) as u64);
        *withdrawn = standing.withdrawn.max(*withdrawn);
        let mut limit = wanted;
        for new in standing.settled.missing(Range { start: wanted.min(*given), end: wanted }) {
            let amount = new.amount().min(bucket.room(an_hour, now));
            bucket.take(amount, an_hour, now);
            if amount < new.amount() {
                limit = Offset(new.start.0 + amount.0);
                break;
            }
        }
        *given = limit.max(*given);
        limit
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    const ACCOUNT: PublicKey = PublicKey([1; 32]);

    fn with_daily_limit(daily_limit: Option<Amount>) -> Standing {
        let mut standing = Standing::default();
        (standing.was_opened, standing.control.daily_limit, standing.deposited) =
            (true, daily_limit, 1_000_000);
        standing
    }

    /// Takes an allowance each second, and has all of it released. Returns how many points that used.
    fn split_for(seconds: u64, pace: &mut Pace, standing: &mut Standing) -> u64 {
        for now in (0..=seconds).map(|it| Timestamp::ZERO + Duration::from_secs(it)) {
            let limit = pace.grant(ACCOUNT, standing, standing.grant(now).unwrap().limit, now);
            standing.released += u128::from(limit.0 - standing.known().0);
            standing.settled.insert(Range::below(limit));
        }
        standing.known().0
    }

    #[test]
    fn splits_use_two_daily_limits_at_once_and_two_in_each_hour() {
        for (seconds, points) in [(1, 200), (1800, 300), (7200, 600)] {
            assert_eq!(
                split_for(seconds, &mut Pace::default(), &mut with_daily_limit(Some(Amount(100)))),
                points
            );
        }
        assert_eq!(split_for(9, &mut Pace::default(), &mut with_daily_limit(None)), 10_000_000);
    }

    #[test]
    fn withdrawals_cost_the_holder_nothing_and_give_it_no_more_to_split() {
        for amount in [10, 100, 5000] {
            let (mut pace, mut standing) = (Pace::default(), with_daily_limit(Some(Amount(100))));
            for _ in 0..30 {
                let wanted = standing.grant(Timestamp::ZERO).unwrap().limit;
                assert_eq!(pace.grant(ACCOUNT, &standing, wanted, Timestamp::ZERO), wanted);
                standing.withdrawn += u128::from(amount);
                standing.settled.insert(Range::below(Offset(standing.known().0 + amount)));
            }
            assert_eq!(split_for(1, &mut pace, &mut standing), 30 * amount + 200);
        }
    }

    #[test]
    fn asking_again_and_points_that_are_settled_cost_nothing() {
        let (mut pace, mut standing) = (Pace::default(), with_daily_limit(Some(Amount(100))));
        standing.settled.insert(Range { start: Offset(30), end: Offset(5000) });
        let mut grant = |wanted| pace.grant(ACCOUNT, &standing, Offset(wanted), Timestamp::ZERO).0;
        assert_eq!([5070, 5070, 5070, 10, 5170, 5171].map(&mut grant), [5070, 5070, 5070, 10, 5170, 5170]);
    }

    #[test]
    fn an_account_is_forgotten_only_once_its_bucket_is_full_again() {
        let (mut pace, standing) = (Pace::default(), with_daily_limit(Some(Amount(100))));
        let others = |pace: &mut Pace, range: std::ops::Range<u8>, now| {
            range.for_each(|it| _ = pace.grant(PublicKey([it; 32]), &standing, Offset(1), now));
        };
        assert_eq!(pace.grant(ACCOUNT, &standing, Offset(200), Timestamp::ZERO), Offset(200));
        others(&mut pace, 2..50, Timestamp::ZERO);
        let mut spent = standing.clone();
        spent.settled.insert(Range::below(Offset(200)));
        assert_eq!(pace.grant(ACCOUNT, &spent, Offset(300), Timestamp::ZERO), Offset(200));
        others(&mut pace, 50..200, Timestamp::ZERO + Duration::from_secs(3600));
        assert!(!pace.accounts.contains_key(&ACCOUNT));
    }
}

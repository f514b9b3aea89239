//! One account's row of the books, and the allowance that follows from it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyline_api::bank::State;
use tallyline_protocol::{Amount, Generation, Grant, Offset, PaymentId, REVOKING_FROM, RangeSet, Timestamp};

use super::{Control, decode};
use crate::Result;

/// The generation of an account that has had no order but its opening. It is not that order's offset, which would add up to eight
/// bytes to every payment. Only pay-backs are signed under a lower one, and every later order has a higher offset than this.
pub const OPENING: Generation = Generation(1);

/// An earlier release's skip of lost history went to the next multiple of this on the treasury's line.
pub(crate) const SKIP: u64 = 1 << 56;
/// Even a cancel of the point above this limit stays below the bank's part of the line.
const HIGHEST_LIMIT: u64 = REVOKING_FROM.0 - 2;
const DAY_MICROS: u64 = 86_400_000_000;

/// All that the books know of one account.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Whether it has ever been opened.
    pub was_opened: bool,
    /// What its latest order says.
    pub control: Control,
    /// That order's generation.
    pub generation: Generation,
    /// The highest generation under which a revoking cancel has a receipt.
    pub revoked_below: Generation,
    /// Only a payment that was issued by this time can have gone back.
    pub paid_back_until: Option<Timestamp>,
    /// What it paid in all in format 1, if it dates from then.
    pub paid_before: Option<Amount>,
    /// Its payments of format 1 that may have a receipt. Each has the name of the deposit that gives its amount back, until that is made.
    pub unsettled: BTreeMap<PaymentId, Option<String>>,
    /// What the treasury has paid it.
    pub deposited: u128,
    /// What others have paid it.
    pub received: u128,
    /// The part of that which may have gone back in history that is lost.
    pub held: u128,
    /// What the bank has moved from it to the treasury.
    pub withdrawn: u128,
    /// What it has paid to others.
    pub paid: u128,
    /// The points below its limit that can never reach anyone else.
    pub released: u128,
    /// The floor of its allowance.
    pub floor: Offset,
    /// The points for which the bank has verified a receipt or a release.
    pub settled: RangeSet,
    /// No released point lies from here on.
    pub(super) releasable_end: Offset,
    /// No void payment with a yes ends above this.
    pub(super) void_end: Offset,
    /// The latest day on which its holder paid, and how much.
    pub(super) last_day: (u64, u128),
    /// Whether any of its deposits has a payment's id for a name.
    pub(super) has_stand_ins: bool,
    /// Where its holder's lowest confirmed transfer, or its lowest withdrawal, starts. No pay-back of the bank's can be confirmed above that.
    pub(super) first_spent: Option<Offset>,
    /// What its holder paid on the day before [`Self::last_day`], if that is known.
    pub(super) day_before: Option<u128>,
    /// The part of `withdrawn` that took back what it had overdrawn in format 1.
    pub(super) taken_back: u128,
}

impl Standing {
    /// Reads a row. An older one lacks `taken_back`, or `day_before` too, and a zero byte stands for each.
    pub(crate) fn decode(row: &[u8]) -> Result<Self> {
        decode(row).or_else(|_| decode(&[row, &[0, 0]].concat())).or_else(|_| decode(&[row, &[0]].concat()))
    }

    /// [`Self::was_opened`] of an encoded one, which is its first field.
    pub(crate) fn is_of_an_opened_account(row: &[u8]) -> bool {
        row.first() == Some(&1)
    }

    /// The end of the part of its line that is funded.
    pub fn limit(&self) -> Offset {
        Offset(self.funded().min(HIGHEST_LIMIT.into()) as u64)
    }

    /// What it owns. Restored books may show a payment before the credit that funded it.
    pub fn balance(&self) -> u128 {
        (self.deposited + self.received).saturating_sub(self.held + self.paid + self.withdrawn)
    }

    /// The part of its balance that lies beyond the end of its line.
    pub fn beyond_the_line(&self) -> u128 {
        self.funded().saturating_sub(HIGHEST_LIMIT.into())
    }

    /// What its holder may be allowed, if anything. A daily limit counts all that is dated on the day of `today`, or later.
    /// See [`Calendar::today`](crate::teller::Calendar::today).
    pub fn grant(&self, today: Timestamp) -> Option<Grant> {
        let Control { state, signer, daily_limit } = self.control;
        let paid_today = match (self.last_day.0.checked_sub(today.0 / DAY_MICROS), self.day_before) {
            (None, _) => 0,
            (Some(0), _) => self.last_day.1,
            (Some(1), Some(day_before)) => day_before + self.last_day.1,
            _ => self.paid,
        };
        // A payment of an earlier day that the books still lack only makes this lower.
        let used_before = self.paid - paid_today + self.withdrawn + self.released;
        let for_today =
            daily_limit.map_or(u128::MAX, |most| self.less_what_lies_above(used_before + u128::from(most.0)));
        // A limit below the settled points would allow no cancel either.
        let limit = Offset(for_today.max(self.known().0.into()).min(self.limit().0.into()) as u64);
        let grant = Grant { floor: self.floor, signer, generation: self.generation, ..Grant::up_to(limit) };
        (self.was_opened && state == State::Open).then_some(grant)
    }

    /// Whether its holder must cancel points before it pays again, and a daily limit keeps it from reaching them.
    pub fn is_out_of_reach(&self, today: Timestamp) -> bool {
        self.control.daily_limit.is_some()
            && self.grant(today).is_some_and(|grant| grant.limit.0 + 1 < self.top().min(self.ceiling()).0)
    }

    /// Every point below this is settled.
    pub fn known(&self) -> Offset {
        self.settled.ranges().first().filter(|first| first.start.0 == 0).map_or(Offset(0), |first| first.end)
    }

    /// The end of the highest payment that is known to have a yes.
    pub fn top(&self) -> Offset {
        self.settled.end().max(self.void_end)
    }

    /// Points below this can be released. That includes the first above the limit, which its own release brings below it.
    pub fn ceiling(&self) -> Offset {
        Offset(self.limit().0 + 1)
    }

    /// How far its limit can still rise.
    pub fn room(&self) -> Amount {
        Amount(HIGHEST_LIMIT - self.limit().0)
    }

    /// The generation of the bank's own payments from it, and so of its passes, which those would otherwise revoke.
    ///
    /// No generation follows a closing. Under the highest, the bank can sign even where a thief of its key has revoked all the others.
    pub fn signing_generation(&self) -> Generation {
        if self.control.state == State::Closed { Generation(u64::MAX) } else { self.generation }
    }

    /// Whether its latest order has yet to take effect at the validators.
    pub fn awaits_revocation(&self) -> bool {
        self.generation > self.revoked_below.max(OPENING)
    }

    /// Whether the books have every pay-back that the bank has made from it, or can still make.
    pub(super) fn shows_every_pay_back(&self) -> bool {
        self.first_spent.is_some_and(|start| start <= self.known())
    }

    pub(super) fn count_for_the_day(&mut self, timestamp: Timestamp, amount: u128) {
        let day = timestamp.0 / DAY_MICROS;
        if day > self.last_day.0 {
            let (last, paid) = std::mem::replace(&mut self.last_day, (day, 0));
            self.day_before = Some(if last + 1 == day { paid } else { 0 });
        }
        match (self.last_day.0 - day, &mut self.day_before) {
            (0, _) => self.last_day.1 += amount,
            (1, Some(paid)) => *paid += amount,
            _ => {}
        }
    }

    /// `limit` less the settled ranges that lie beyond it. It includes every settled point, but those that a holder has used
    /// beyond an unsettled stretch must not make room within that stretch.
    fn less_what_lies_above(&self, limit: u128) -> u128 {
        self.settled.ranges().iter().rev().filter(|range| range.start < self.ceiling()).fold(
            limit,
            |limit, range| {
                let without = limit.saturating_sub(range.amount().0.into());
                if u128::from(range.start.0) > without { without } else { limit }
            },
        )
    }

    fn funded(&self) -> u128 {
        self.deposited + self.received + self.released
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::Range;

    use super::*;

    #[test]
    fn a_row_without_the_day_before_is_read_whole() {
        let row = [1, 0, 0, 1, 30, 7, 7, 0, 0, 0, 100, 0, 0, 0, 9, 0, 0, 0, 0, 0, 5, 4, 0, 1, 0];
        let standing = Standing::decode(&row).unwrap();
        assert_eq!(
            (standing.balance(), standing.last_day, standing.first_spent),
            (91, (5, 4), Some(Offset(0)))
        );
        assert_eq!([4, 5].map(|day| standing.grant(Timestamp(day * DAY_MICROS)).unwrap().limit.0), [30, 35]);
    }

    #[test]
    fn points_that_were_cancelled_ahead_do_not_widen_a_daily_limit() {
        for (start, expected) in [(0, 1005), (5, 1005), (6, 5), (5000, 5)] {
            let control = Control { daily_limit: Some(Amount(5)), ..Control::default() };
            let mut standing = Standing {
                was_opened: true,
                control,
                deposited: 10_000,
                released: 1000,
                ..Standing::default()
            };
            standing.settled.insert(Range { start: Offset(start), end: Offset(start + 1000) });
            assert_eq!(standing.grant(Timestamp::ZERO).unwrap().limit, Offset(expected));
        }
    }
}

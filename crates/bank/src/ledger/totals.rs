//! One account's sums, and how they share its line.
//!
//! A holder's part of the line has 2⁶³ points, and a limit that has reached its end can never rise again. Other banks choose the amounts
//! that they pay, so none of them may be able to bring that about. Credits have a quarter of the line in common, and
//! beyond that each paying bank has a reserve that no other can use up. A payment that fits in neither is *held*: the
//! bank owes it to its customer, and the limit does not show it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Amount, BankIndex, Offset, PaymentId, REVOKING_FROM, Timestamp};

use super::pay_back::Unclaimed;

/// An account's deposits add up to no more than this.
const DEPOSIT_CEILING: u128 = (1 << 62) - 1;
const COMMON_CREDITS: u128 = 1 << 61;
/// A network has at most 2¹⁴ banks, so the reserves come to an eighth of the line. The last eighth is for releases.
const RESERVE: u64 = 1 << 46;
/// Even a cancel of the point above this limit stays below the bank's part of the line.
const HIGHEST_LIMIT: u64 = REVOKING_FROM.0 - 2;

/// All that one account has been given.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Whether the operator has opened it. Until then it gets no allowance.
    pub open: bool,
    /// Once it is open, only a payment that was issued by this time can have gone back.
    pub paid_back_until: Option<Timestamp>,
    /// Deposits.
    pub deposited: u128,
    /// Confirmed payments from others that have been credited.
    pub received: u128,
    /// Confirmed payments from others for which the line had no room, or which may have gone back under a skipped marker. Those
    /// that a deposit has made good are left out.
    pub held: u128,
    /// The points below its limit that can never reach anyone else.
    pub released: u128,
    /// No point from here on is such a one.
    pub releasable_end: Offset,
    /// How much of its reserve each paying bank has used. It is empty unless someone has paid absurd sums.
    pub reserves: BTreeMap<BankIndex, u64>,
    /// The floor of its allowance.
    pub floor: Offset,
}

/// Names a payment to one of the bank's accounts. The id fixes the time, which leads so that new keys sort close together.
pub type Credit = (Timestamp, PaymentId);

/// What was done with a confirmed payment to one of the bank's accounts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Posting {
    /// It raised the limit, or a deposit under its id had done so.
    Credited,
    /// The line had no room for it, or it may have gone back under a skipped marker. A later deposit under its id leaves this as it is.
    Held(Amount),
    /// The account was not open, so it goes back to its payer.
    PaidBack,
    /// Nothing yet: the account is not open, or a marker that would send it back is undecided.
    Waiting(Unclaimed),
    /// The bank has not heard of it, but knows a confirmed marker that sends it back.
    Marked,
}

impl Totals {
    /// Points below this can be released. That includes the first above the limit, which its own release brings below it.
    pub(super) fn ceiling(&self) -> Offset {
        Offset(self.limit().0.saturating_add(1))
    }

    /// The limit of its allowance. Only the account's own cancels can take it to the end of the line.
    pub fn limit(&self) -> Offset {
        Offset(self.sum().min(HIGHEST_LIMIT.into()) as u64)
    }

    /// Short of the end of the line it ignores credits and releases, since a restore counts those before the deposits that came earlier.
    pub(super) fn room_for_deposits(&self) -> Amount {
        Amount((DEPOSIT_CEILING.saturating_sub(self.deposited) as u64).min(HIGHEST_LIMIT - self.limit().0))
    }

    pub(super) fn receive(&mut self, from: BankIndex, Amount(amount): Amount) -> Posting {
        let in_reserves: u128 = self.reserves.values().copied().map(u128::from).sum();
        if self.received - in_reserves + u128::from(amount) > COMMON_CREDITS {
            if amount > RESERVE - self.reserves.get(&from).unwrap_or(&0) {
                self.held += u128::from(amount);
                return Posting::Held(Amount(amount));
            }
            *self.reserves.entry(from).or_default() += amount;
        }
        self.received += u128::from(amount);
        Posting::Credited
    }

    fn sum(&self) -> u128 {
        self.deposited + self.received + self.released
    }
}

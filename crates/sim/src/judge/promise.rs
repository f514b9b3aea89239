//! What a run can break.

use std::fmt;

/// What was broken. The numbered ones are explained in `docs/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Confirmed means a quorum, and every timestamp stays within every reported range. P2 follows: two
    /// readers cannot order two payments differently if all of their ranges hold the same timestamps.
    P1,
    /// No payment appears below the past-perfect point.
    P3,
    /// With at most f validators faulty, an honest payment is confirmed within a second.
    P4,
    /// An honest validator has one log, whose time never goes back or leaps ahead, and cannot be framed.
    P5,
    /// An honest validator declares the time that it was away.
    P6,
    /// The log can be rebuilt from signed output alone.
    P7,
    /// No money is confirmed twice, and no invalid payment at all.
    P8,
    /// No payment can have both a receipt and a proof of death.
    OneEnd,
    /// A payment that a quorum gave no yes by its deadline is never confirmed.
    Deadline,
    /// A shop's request ends once, as paid or expired, and the shop keeps one payment for it at most.
    SaleEnds,
    /// Every payment that an honest validator has voted for ends, as confirmed or as dead.
    PaymentEnds,
    /// No money is made, and once faults end a holder can spend all that it has.
    MoneyConserved,
    /// A bill is paid exactly once, by any number of devices and copies.
    BillPaidOnce,
    /// A bank's order takes effect once, and holds from the moment that it is answered.
    OrderHolds,
    /// Once faults end, every validator comes back and every honest payment is confirmed.
    Liveness,
    /// Nothing panics.
    NoPanic,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

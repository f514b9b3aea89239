//! What a ledger remembers, and the little that it asks of whoever keeps it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Amount, Offset, PaymentId, PublicKey, Range, Timestamp};

use super::Dispute;

/// All that one account has been given. The sums are wide because other banks choose the amounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// Whether the operator has opened it. Until then it gets no allowance, and what it receives is held.
    pub open: bool,
    /// Deposits.
    pub deposited: u128,
    /// Confirmed payments from others.
    pub received: u128,
    /// Refunded points.
    pub refunded: u128,
}

impl Totals {
    /// The limit of its allowance.
    pub fn limit(&self) -> Offset {
        Offset(u64::try_from(self.sum()).unwrap_or(u64::MAX))
    }

    pub(super) fn sum(&self) -> u128 {
        self.deposited + self.received + self.refunded
    }
}

/// Names a credited payment. The id fixes the time, which leads so that new keys sort close together.
pub type Credit = (Timestamp, PaymentId);

/// A bank's permanent state, to read.
pub trait Books {
    /// Why they cannot be read.
    type Error;

    /// An account's totals, all zero if it has never been mentioned.
    fn totals(&self, account: &PublicKey) -> Result<Totals, Self::Error>;
    /// The deposit that was made to an account under a name.
    fn deposit(&self, account: &PublicKey, name: &str) -> Result<Option<Amount>, Self::Error>;
    /// Whether a payment has been credited.
    fn is_credited(&self, credit: &Credit) -> Result<bool, Self::Error>;
    /// An account's disputes whose spans overlap `range`.
    fn disputes(&self, account: &PublicKey, range: Range) -> Result<Vec<Dispute>, Self::Error>;
}

/// Writes to the books, to be made all together or not at all. Gathered from the beginning, they are books too.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Changes {
    /// New totals.
    pub totals: BTreeMap<PublicKey, Totals>,
    /// Deposits made, by account and name.
    pub deposits: BTreeMap<(PublicKey, String), Amount>,
    /// Payments credited.
    pub credits: BTreeSet<Credit>,
    /// Disputes by the end of their span; `None` where one has been joined to another.
    pub disputes: BTreeMap<(PublicKey, Offset), Option<Dispute>>,
}

impl Changes {
    /// Adds changes that were made after these.
    pub fn extend(&mut self, later: Self) {
        self.totals.extend(later.totals);
        self.deposits.extend(later.deposits);
        self.credits.extend(later.credits);
        self.disputes.extend(later.disputes);
    }
}

impl Books for Changes {
    type Error = Infallible;

    fn totals(&self, account: &PublicKey) -> Result<Totals, Infallible> {
        Ok(self.totals.get(account).copied().unwrap_or_default())
    }

    fn deposit(&self, account: &PublicKey, name: &str) -> Result<Option<Amount>, Infallible> {
        Ok(self.deposits.get(&(*account, name.to_owned())).copied())
    }

    fn is_credited(&self, credit: &Credit) -> Result<bool, Infallible> {
        Ok(self.credits.contains(credit))
    }

    fn disputes(&self, account: &PublicKey, range: Range) -> Result<Vec<Dispute>, Infallible> {
        let above = self.disputes.range((*account, range.start)..=(*account, Offset(u64::MAX)));
        let above = above.filter_map(|(_, dispute)| dispute.as_ref());
        Ok(above.filter(|dispute| dispute.span().overlaps(&range)).cloned().collect())
    }
}

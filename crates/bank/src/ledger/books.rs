//! What a ledger remembers, and the little that it asks of whoever keeps it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use tallyline_protocol::{Amount, Offset, PublicKey, Timestamp};

use super::line::{Count, Stretch, Stretches};
use super::pay_back::Misdirected;
use super::totals::{Credit, Posting, Totals};

/// A bank's permanent state, to read.
pub trait Books {
    /// Why they cannot be read.
    type Error;

    /// An account's totals, all zero if it has never been mentioned.
    fn totals(&self, account: &PublicKey) -> Result<Totals, Self::Error>;
    /// The deposit that was made to an account under a name.
    fn deposit(&self, account: &PublicKey, name: &str) -> Result<Option<Amount>, Self::Error>;
    /// Whom a payment was for and what was done with it, if the bank has heard of it.
    fn posting(&self, credit: &Credit) -> Result<Option<(PublicKey, Posting)>, Self::Error>;
    /// The first stretch of a count that ends after `point`.
    fn stretch(&self, count: Count, point: Offset) -> Result<Option<Stretch>, Self::Error>;
}

/// Writes to the books, to be made all together or not at all. Gathered from the beginning, they are books too.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Changes {
    /// New totals.
    pub totals: BTreeMap<PublicKey, Totals>,
    /// Deposits made, by account and name.
    pub deposits: BTreeMap<(PublicKey, String), Amount>,
    /// Payments received, with their payees.
    pub credits: BTreeMap<Credit, (PublicKey, Posting)>,
    /// Those of them that are to be paid back.
    pub misdirected: BTreeSet<Misdirected>,
    /// The time of the latest [`super::Order::Resume`].
    pub whole_since: Option<Timestamp>,
    /// Who has stamped void payments where.
    pub stretches: Stretches,
}

impl Changes {
    /// Adds changes that were made after these.
    pub fn extend(&mut self, later: Self) {
        self.totals.extend(later.totals);
        self.deposits.extend(later.deposits);
        self.credits.extend(later.credits);
        self.misdirected.extend(later.misdirected);
        self.whole_since = later.whole_since.or(self.whole_since);
        self.stretches.extend(later.stretches);
    }
}

impl Books for Changes {
    type Error = Infallible;

    fn totals(&self, account: &PublicKey) -> Result<Totals, Infallible> {
        Ok(self.totals.get(account).cloned().unwrap_or_default())
    }

    fn deposit(&self, account: &PublicKey, name: &str) -> Result<Option<Amount>, Infallible> {
        Ok(self.deposits.get(&(*account, name.to_owned())).copied())
    }

    fn posting(&self, credit: &Credit) -> Result<Option<(PublicKey, Posting)>, Infallible> {
        Ok(self.credits.get(credit).copied())
    }

    fn stretch(&self, count: Count, point: Offset) -> Result<Option<Stretch>, Infallible> {
        Ok(self.stretches.after(count, point))
    }
}

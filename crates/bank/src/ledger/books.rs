//! What a ledger remembers, and the little that it asks of whoever keeps it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Account, Amount, Offset, PaymentId, PublicKey};

use super::Order;
use super::anchor::Anchor;
use super::line::{Count, Stretch, Stretches};
use super::names::{Name, Named};
use super::pay_back::{Misdirected, Unclaimed};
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
    /// The same, by its id alone.
    fn posting_by_id(&self, id: &PaymentId) -> Result<Option<(PublicKey, Posting)>, Self::Error>;
    /// The first stretch of a count that ends after `point`.
    fn stretch(&self, count: Count, point: Offset) -> Result<Option<Stretch>, Self::Error>;
    /// What is known of a name, if a marker or an opening has had it.
    fn named(&self, name: Name) -> Result<Option<Named>, Self::Error>;
    /// What is under way.
    fn pending(&self) -> Result<Pending, Self::Error>;
    /// The payments that wait for an account to be opened.
    fn unclaimed_by(&self, account: &PublicKey) -> Result<Vec<Unclaimed>, Self::Error>;
    /// The payment that has waited longest for any account and is not kept, of the first payer after this one that has any.
    fn unclaimed_after(&self, payer: Account) -> Result<Option<Unclaimed>, Self::Error>;
}

/// What is under way. It is small, and is written whole.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pending {
    /// The markers.
    pub anchor: Anchor,
    /// The orders that wait for one, oldest first.
    pub orders: Vec<Order>,
    /// How many payments have ever been unclaimed.
    pub unclaimed: u64,
    /// How many accounts markers name that are not open.
    pub missing_accounts: u64,
    /// Whether any account is open.
    pub has_accounts: bool,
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
    /// Those, of these or of earlier ones, whose pay-backs are final.
    pub paid_back: BTreeSet<Misdirected>,
    /// Whether each of these now waits for its account to be opened.
    pub unclaimed: BTreeMap<Unclaimed, bool>,
    /// Those that are never to go back.
    pub kept: BTreeSet<Unclaimed>,
    /// What is now known of these names.
    pub names: BTreeMap<Name, Named>,
    /// What is now under way, if that has changed.
    pub pending: Option<Pending>,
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
        self.paid_back.extend(later.paid_back);
        self.unclaimed.extend(later.unclaimed);
        self.kept.extend(later.kept);
        self.names.extend(later.names);
        self.pending = later.pending.or(self.pending.take());
        self.stretches.extend(later.stretches);
    }

    fn all_unclaimed(&self) -> impl Iterator<Item = Unclaimed> {
        self.unclaimed.iter().filter_map(|(unclaimed, waits)| waits.then_some(*unclaimed))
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

    fn posting_by_id(&self, id: &PaymentId) -> Result<Option<(PublicKey, Posting)>, Infallible> {
        Ok(self.credits.iter().find(|((_, other), _)| other == id).map(|(_, posting)| *posting))
    }

    fn stretch(&self, count: Count, point: Offset) -> Result<Option<Stretch>, Infallible> {
        Ok(self.stretches.after(count, point))
    }

    fn named(&self, name: Name) -> Result<Option<Named>, Infallible> {
        Ok(self.names.get(&name).copied())
    }

    fn pending(&self) -> Result<Pending, Infallible> {
        Ok(self.pending.clone().unwrap_or_default())
    }

    fn unclaimed_by(&self, account: &PublicKey) -> Result<Vec<Unclaimed>, Infallible> {
        Ok(self.all_unclaimed().filter(|it| it.to == *account).collect())
    }

    fn unclaimed_after(&self, payer: Account) -> Result<Option<Unclaimed>, Infallible> {
        let later = self.all_unclaimed().filter(|it| it.payer > payer && !self.kept.contains(it));
        Ok(later.min_by_key(|it| (it.payer, it.number)))
    }
}

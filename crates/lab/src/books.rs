//! What the books must show after a run, in a few numbers for each bank that shards can add up.
//!
//! Each cent is also weighed by its account's key, which is random. So two sets of books with the same weighted sum agree
//! on every account, and not only on the total.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Account, PaymentId, Terms};

use crate::history::prefix;

/// Deposits and confirmed payments, summed by bank.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Books(BTreeMap<u16, Totals>);

/// One bank's part of the books.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Totals {
    /// What its customers hold.
    pub balances: Balances,
    /// What they have received, less what they have paid.
    pub net: i128,
}

/// The balances of many accounts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balances {
    /// Their sum.
    pub cents: i128,
    weighted: u64,
}

/// A set of payments, as their number and the sum of their ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payments {
    /// How many there are.
    pub count: u64,
    sum: u64,
}

impl Books {
    /// A bank has acknowledged a deposit.
    pub fn deposit(&mut self, account: &Account, cents: u64) {
        self.0.entry(account.bank.0).or_default().balances.add(account, cents.into());
    }

    /// A payer has verified a receipt.
    pub fn transfer(&mut self, terms: &Terms) {
        let cents = i128::from(terms.amount.0);
        for (account, cents) in [(&terms.payer, -cents), (&terms.payee, cents)] {
            let totals = self.0.entry(account.bank.0).or_default();
            totals.balances.add(account, cents);
            totals.net += cents;
        }
    }

    /// Adds another shard's books.
    pub fn absorb(&mut self, other: &Self) {
        for (bank, other) in &other.0 {
            let Totals { balances, net } = self.0.entry(*bank).or_default();
            balances.cents += other.balances.cents;
            balances.weighted = balances.weighted.wrapping_add(other.balances.weighted);
            *net += other.net;
        }
    }

    /// One bank's part.
    pub fn of(&self, bank: u16) -> Totals {
        self.0.get(&bank).copied().unwrap_or_default()
    }
}

impl Balances {
    /// Adds to one account's balance.
    pub fn add(&mut self, account: &Account, cents: i128) {
        self.cents += cents;
        // An odd weight has an inverse, so no error in a single account can vanish.
        self.weighted = self.weighted.wrapping_add((prefix(&account.key.0) | 1).wrapping_mul(cents as u64));
    }
}

impl Payments {
    /// Adds a payment, which must not be in the set.
    pub fn insert(&mut self, id: PaymentId) {
        *self = self.union(Self { count: 1, sum: prefix(&id.0) });
    }

    /// Both sets, which must have no payment in common.
    pub fn union(self, other: Self) -> Self {
        Self { count: self.count + other.count, sum: self.sum.wrapping_add(other.sum) }
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::{BankIndex, sample};

    use super::*;

    #[test]
    fn a_cent_in_the_wrong_account_shows_though_the_total_is_right() {
        let [ann, ben] =
            [0, 1].map(|it| Account { bank: BankIndex(0), key: sample::key(1, "books", it).public() });
        let books = |anns, bens| {
            let (mut one, mut other) = (Books::default(), Books::default());
            one.deposit(&ann, anns);
            other.deposit(&ben, bens);
            one.absorb(&other);
            one.of(0).balances
        };
        let mut shown = Balances::default();
        shown.add(&ben, 7);
        shown.add(&ann, 5);
        assert_eq!(shown, books(5, 7));
        assert_eq!(shown.cents, books(6, 6).cents);
        assert_ne!(shown, books(6, 6));
    }
}

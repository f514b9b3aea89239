//! What a bank sends back when it is paid for an account that it has not opened.
//!
//! The bank has no key for that account, so it pays from one that it makes for the purpose. That account's key follows from
//! the bank's and from the original payment's id, so it is the same whatever the bank has forgotten. Each copy of the pay-back takes
//! the lowest range there that is not released, and its allowance ends with that range. So validators confirm at most one.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyline_protocol::{
    Account, Allowance, Amount, BankIndex, Network, Offset, PayBack, Payment, PublicKey, Range, RangeSet,
    SecretKey, Terms, Timestamp,
};

use super::totals::Credit;

const KEY_LABEL: &[u8] = b"tl/pay-back-key";

/// A confirmed payment that may yet be credited or paid back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Unclaimed {
    /// The payee.
    pub to: PublicKey,
    /// Who paid.
    pub payer: Account,
    /// The payment's name.
    pub credit: Credit,
    /// How much.
    pub amount: Amount,
    /// How many were unclaimed before it.
    pub number: u64,
}

/// A confirmed payment to an account that was not open, which is owed to its payer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Misdirected {
    /// Who paid.
    pub payer: Account,
    /// The payment's name.
    pub credit: Credit,
    /// How much.
    pub amount: Amount,
}

impl Misdirected {
    /// The account that returns it.
    pub fn returning_account(&self, bank: BankIndex, bank_key: &SecretKey) -> Account {
        Account { bank, key: self.key(bank_key).public() }
    }

    /// A payment that returns it. The bank must have verified that these points of the returning account are `released`.
    pub fn pay_back(
        &self,
        network: &Network,
        bank: BankIndex,
        bank_key: &SecretKey,
        released: &RangeSet,
        date: Timestamp,
    ) -> Payment {
        let payer = self.returning_account(bank, bank_key);
        let start =
            released.ranges().first().filter(|it| it.start == Offset(0)).map_or(Offset(0), |it| it.end);
        let range = Range { start, end: Offset(start.0.saturating_add(self.amount.0)) };
        let allowance = Allowance::issue(network, bank_key, &payer, range.end);
        let reference = PayBack { original: self.credit.1, number: PayBack::AUTOMATIC }.reference();
        let terms = Terms::new(network, payer, self.payer, range, date, allowance);
        Terms { reference, amount: self.amount, ..terms }.sign(network, &self.key(bank_key))
    }

    fn key(&self, bank_key: &SecretKey) -> SecretKey {
        SecretKey::from_seed(Sha256::digest([KEY_LABEL, &bank_key.seed(), &self.credit.1.0].concat()).into())
    }
}

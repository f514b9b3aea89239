//! What a bank sends back when it is paid for an account that it has not opened.
//!
//! The bank has no key for that account, so it pays from one that it makes for the purpose. That account's key follows from
//! the bank's and from the original payment's id, and its allowance is exactly the amount. So the pay-back is the same
//! bytes whenever it is made, whatever the bank has forgotten, and validators confirm it at most once.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyline_protocol::{
    Account, Allowance, Amount, BankIndex, Network, Offset, PayBack, Payment, PublicKey, Range, SecretKey,
    Terms,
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
    /// The one payment that returns it.
    pub fn pay_back(&self, network: &Network, bank: BankIndex, bank_key: &SecretKey) -> Payment {
        let (issued_at, original) = self.credit;
        let key =
            SecretKey::from_seed(Sha256::digest([KEY_LABEL, &bank_key.seed(), &original.0].concat()).into());
        let payer = Account { bank, key: key.public() };
        let range = Range::below(Offset(self.amount.0));
        let allowance = Allowance::issue(network, bank_key, &payer, range.end);
        let reference = PayBack { original, number: PayBack::AUTOMATIC }.reference();
        Terms { reference, ..Terms::new(network, payer, self.payer, range, issued_at, allowance) }
            .sign(network, &key)
    }
}

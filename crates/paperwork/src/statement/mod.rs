//! Account statements as CSV or camt.053. One may be far too long for memory, so it is written in pieces.

mod camt053;
mod spreadsheet;

use std::ops::Range;

pub use camt053::Camt053;
use serde::{Deserialize, Serialize};
pub use spreadsheet::Spreadsheet;
use tallyline_protocol::{Account, Amount, BankIndex, Currency, PayBack, PaymentId, Reference, Timestamp};

use crate::Category;

/// What a statement says before its lines.
#[derive(Clone, Debug)]
pub struct Heading {
    /// At most 35 characters, and the same whenever this statement is asked for.
    pub id: String,
    /// Whose statement it is.
    pub bank: BankIndex,
    /// That bank's name.
    pub bank_name: String,
    /// With none, it covers all of the bank's customers' accounts together.
    pub account: Option<Account>,
    /// The network's.
    pub currency: Currency,
    /// The lines that were booked in this time.
    pub period: Range<Timestamp>,
    /// The balance at its start.
    pub opening: i128,
    /// That plus the lines.
    pub closing: i128,
    /// When it was written.
    pub written_at: Timestamp,
}

/// A confirmed payment that moves money.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the others are as in its terms")]
pub struct Particulars {
    pub id: PaymentId,
    pub kind: Category,
    pub payer: Account,
    pub payee: Account,
    pub amount: Amount,
    pub reference: Reference,
    pub issued_at: Timestamp,
    /// When it became final, by its receipt.
    pub timestamp: Timestamp,
}

/// One change to one account's balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Line {
    /// The payment's timestamp, unless a statement had been given for that time before the bank had the payment.
    pub booked_at: Timestamp,
    /// Whether the account is the payer.
    pub is_debit: bool,
    /// What made the change.
    pub payment: Particulars,
}

/// A way to write a statement. Each method gives its next piece.
pub trait Layout: Send {
    /// What comes before the lines.
    fn begin(&mut self, heading: &Heading) -> Vec<u8>;
    /// Some lines, in order.
    fn lines(&mut self, heading: &Heading, lines: &[Line]) -> Vec<u8>;
    /// What comes after the last.
    fn end(&mut self, heading: &Heading) -> Vec<u8>;
}

impl Heading {
    /// The last moment of its period.
    fn last(&self) -> Timestamp {
        Timestamp(self.period.end.0.saturating_sub(1))
    }
}

impl Particulars {
    /// The payment that its reference says it pays back.
    pub fn pays_back(&self) -> Option<PaymentId> {
        PayBack::from_reference(&self.reference).map(|pay_back| pay_back.original)
    }
}

impl Line {
    /// The account whose balance changes, and the other party.
    pub fn parties(&self) -> (Account, Account) {
        let Particulars { payer, payee, .. } = self.payment;
        if self.is_debit { (payer, payee) } else { (payee, payer) }
    }

    /// What it adds to the balance.
    pub fn change(&self) -> i128 {
        let amount = i128::from(self.payment.amount.0);
        if self.is_debit { -amount } else { amount }
    }
}

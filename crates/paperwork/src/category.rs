//! What a payment is for: a customer's own, or one by which a bank keeps its books.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Account, Network, Terms};

/// Only the first is a customer's payment to someone else. A shop's refund is one too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Category {
    /// A customer pays another account.
    Payment,
    /// A treasury pays an account.
    Deposit,
    /// A bank moves money from an account to its treasury.
    Withdrawal,
    /// A bank returns what was paid to an account that it had not opened, or that it has frozen.
    PayBack,
    /// A bank records a decision. No money moves.
    Order,
    /// An account pays itself. No money moves.
    Cancel,
}

impl Category {
    /// That of a payment, given whether the payer's bank signed it.
    pub fn of(payer: Account, payee: Account, by_bank: bool) -> Self {
        match payer.is_treasury() {
            _ if payer == payee => Self::Cancel,
            true if payee == Account::orders(payer.bank) => Self::Order,
            true => Self::Deposit,
            false if !by_bank => Self::Payment,
            false if payee == Account::treasury(payer.bank) => Self::Withdrawal,
            false => Self::PayBack,
        }
    }

    /// The same, from its terms.
    pub fn of_terms(network: &Network, terms: &Terms) -> Self {
        Self::of(terms.payer, terms.payee, terms.is_signed_by_bank(network))
    }

    /// As JSON has it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Payment => "payment",
            Self::Deposit => "deposit",
            Self::Withdrawal => "withdrawal",
            Self::PayBack => "pay_back",
            Self::Order => "order",
            Self::Cancel => "cancel",
        }
    }
}

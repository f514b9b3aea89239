//! What a payer asks its shell to do, and the answers. Each question must get exactly one, though it may be empty.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{Allowance, Network, Offset, Payment, PaymentId, Terms, Timestamp};

use crate::{Declined, Ticket};

/// Something for the shell to do. All that it rests on has been saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send a payment by the retry rule, until it has a proof or is withdrawn. If that takes too long, call
    /// [`crate::Payer::handle_overdue`].
    Send {
        /// The payment's id.
        id: PaymentId,
        /// The payment.
        payment: Box<Payment>,
        /// How long ago its bill was first sent.
        age: Duration,
    },
    /// Stop sending a payment.
    Withdraw(PaymentId),
    /// Send cancels for a validator's holes, once.
    Fill {
        /// The route that named the holes.
        route: usize,
        /// They are not saved, and need no answer.
        cancels: Vec<Payment>,
    },
    /// Ask the archives for a payment's proof. The answer is [`crate::Payer::handle_finding`].
    Inquire(Box<Inquiry>),
    /// Read the account's line from the archives. Give each proof to [`crate::Payer::handle_settlement`]. The answer is then
    /// [`crate::Payer::handle_listing`].
    List(ListQuestion),
    /// Ask the bank for the allowance. The answer is [`crate::Payer::handle_bank`].
    AskBank {
        /// Whether the bank must first poll the archives. Only such an answer can show that money is lacking.
        fresh: bool,
    },
    /// Ask the archives for amendments and the time. The answer is [`crate::Payer::handle_news`].
    AskNews,
    /// Ask the archives whether this confirmed payment has been paid back in full. The answer is [`crate::Payer::handle_returned`].
    AskReturned(Box<Terms>),
    /// Give the bank the proofs that were saved with the entries of these numbers. It has released less than they show.
    HandToBank(Vec<u64>),
    /// A task now waits for this payment. If that dies, another may follow.
    Signed(Ticket, PaymentId),
    /// A task has ended. One that pays names its confirmed payment.
    Answered(Ticket, Result<Option<PaymentId>, Declined>),
    /// A payment has ended.
    Ended(PaymentId),
}

/// A payment that has no proof yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Inquiry {
    /// Its id.
    pub id: PaymentId,
    /// Absent while it is called off and could still be confirmed, since whoever is shown a payment can send it.
    pub payment: Option<Payment>,
}

/// Which part of the line to read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ListQuestion {
    /// The payer has a proof for every point below this.
    pub from: Offset,
    /// Tells it from the payer's other questions.
    pub serial: u64,
    /// The quickest archives' answers have not been enough, so the others should be waited for.
    pub is_repeat: bool,
}

/// The account's payments that end above the point asked for.
#[derive(Clone, Debug, Default)]
pub struct Listing {
    /// In any order.
    pub payments: Vec<Listed>,
    /// Whether some archive came to the end of its list. It may have lied, which costs only time.
    pub is_whole: bool,
}

/// A valid payment in an archive's list.
#[derive(Clone, Copy, Debug)]
pub struct Listed {
    /// The payment.
    pub payment: Payment,
    /// Whether the archive says that some validator has voted yes for it.
    pub has_a_yes: bool,
}

/// What the bank said.
#[derive(Clone, Copy, Debug)]
pub enum BankAnswer {
    /// It knows the account.
    Account {
        /// Verified.
        allowance: Allowance,
        /// How much it says that it has released.
        released: u128,
        /// See [`crate::Balance::horizon`].
        horizon: Option<Timestamp>,
    },
    /// It has frozen the account.
    Frozen,
    /// It has closed the account.
    Closed,
    /// It gives no allowance for another reason, and says that asking again cannot help.
    Refused,
    /// It gave no answer that can be used.
    Silent,
}

/// What could keep validators from voting.
#[derive(Clone, Debug)]
pub struct News {
    /// The network, with every amendment that has been verified.
    pub network: Arc<Network>,
    /// A time that a majority of the archives' clocks have not passed.
    pub time: Option<Timestamp>,
}

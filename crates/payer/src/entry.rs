//! What a payer saves, and what it shows.

use std::fmt;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Allowance, Amount, Offset, Payment, PaymentId, ProofFile, RangeSet, Timestamp};

/// One change to what a payer must remember across a crash.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// Whether it has had a sign of payments or votes that it does not know, and has not read an archive's list since.
    Behind(bool),
    /// The bank has given a newer allowance.
    Allowed(Box<Allowance>),
    /// A payment that was signed here.
    Signed(Box<Payment>),
    /// A payment that was signed elsewhere.
    Adopted(Box<Payment>),
    /// The payment is no longer sent, and its range is to be cancelled.
    CalledOff(PaymentId),
    /// The payment's receipt was verified.
    Confirmed(PaymentId),
    /// The payment's proof of death was verified.
    Dead(PaymentId),
    /// A release of these points was verified.
    Released(RangeSet),
    /// Every point below this must be spent or released before the next run.
    Top(Offset),
    /// Every point below this counts as settled without a proof. Only earlier releases wrote it, on the owner's order.
    Skipped(Offset),
    /// A payment of format 1. It counts for its bill, and claims nothing of the line. One that is pending may come again, ended.
    Inherited(Box<Payment>, PaymentState),
    /// The bank has said something new of format 1.
    Opened(Box<Opening>),
}

/// An entry, and the proof to save with it. See [`crate::Payer::poll_surprise`] for those that the archives are owed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    /// All that [`crate::Payer::replay`] needs.
    pub entry: Entry,
    /// What the entry rests on.
    pub proof: Option<ProofFile>,
}

/// An entry that cannot have followed those before it: the log is damaged, or is another account's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InvalidEntry;

/// Where a payment stands. Its `Display` says so in plain words.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PaymentState {
    /// It is saved, and has not ended.
    Pending,
    /// It has a receipt.
    Confirmed,
    /// It has a proof of death, or it is a cancel and a payment has spent some of its range.
    Dead,
    /// It is a cancel that has no receipt, but whose whole range is released.
    Released,
}

impl PaymentState {
    /// Whether the state can never change.
    pub fn is_settled(self) -> bool {
        !self.is_open()
    }

    /// Whether the payment has yet to end.
    pub fn is_open(self) -> bool {
        self == Self::Pending
    }
}

impl fmt::Display for PaymentState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Pending => "on its way; it may still go through, so do not pay the bill again",
            Self::Confirmed => "paid, and final",
            Self::Dead => "dead: this payment paid nobody and never will, but another may have paid its bill",
            Self::Released => "a cancel that has done its work; the bank gives the money back",
        })
    }
}

/// A payment that a payer remembers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutgoingPayment {
    /// Its id.
    pub id: PaymentId,
    /// The payment.
    pub payment: Payment,
    /// Where it stands.
    pub state: PaymentState,
    /// The number of the entry that added it.
    pub entry: u64,
    /// The number of the entry that has its receipt or its proof of death. A cancel can end without either.
    pub proof: Option<u64>,
    /// Whether it was signed elsewhere.
    pub is_adopted: bool,
}

impl OutgoingPayment {
    /// Whether it is of format 1. No validator votes on such a payment any more.
    pub fn is_inherited(&self) -> bool {
        self.payment.terms.check_current().is_err()
    }
}

/// Where an account's money is.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Balance {
    /// What can be paid.
    pub spendable: Amount,
    /// What payments that have not ended claim.
    pub in_flight: Amount,
    /// The part of `spendable` that dead payments left behind. The next bill cancels it, and the bank then gives it back.
    pub unclaimed: Amount,
    /// What has been released, and by the bank's last word is not yet back in the limit.
    pub returning: Amount,
    /// If present, the account may own more than this shows: by its last word, the bank may lack money that came by this time.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub horizon: Option<Timestamp>,
    /// The account may own less than this shows: too few archives said what other copies of the wallet have paid.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub unchecked: bool,
}

/// The bank's word on how that line closed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    /// The sum of the confirmed payments to others, without the `unsettled`.
    pub paid: u128,
    /// The other payments that may have a receipt, each with whether the bank still holds its amount back.
    pub unsettled: Vec<(PaymentId, bool)>,
    /// Whether the owner has given up the receipts that no archive has. Only earlier releases offered that.
    pub is_waived: bool,
}

//! A busy client's link to a gateway: payments stream in, and receipts stream back in any order.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Retry;
use crate::amendment::BankRefusal;
use crate::batch::{DeathBatch, ReceiptBatch};
use crate::hash::PaymentId;
use crate::invalid::Invalid;
use crate::outage::OutageNotice;
use crate::payment::Payment;
use crate::range::Range;

/// The longest that a payment usually waits between copies. It bounds how long a backlog takes to notice that an outage is over.
pub const LONGEST_BACKOFF: Duration = Duration::from_secs(4);

/// No gateway asks a wallet to wait longer than this, and no wallet does, so it bounds what a liar can cost. A gateway goes
/// beyond the backoff only over HTTP, for a backlog so large that refusing it that often would take the room for serving it.
pub const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(30);

/// From a wallet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToGateway {
    /// At most [`crate::MAX_BUNDLE_PAYMENTS`] payments. Submitting one again is harmless.
    Submit(Attempt, Vec<Payment>),
}

/// How long a wallet has been trying. A gateway that is short of room serves them in this order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Attempt {
    /// The payment is under a second old, and no gateway holds it or has refused it.
    #[default]
    First,
    /// It is under a second old, and another gateway may be working on it.
    Retry,
    /// It has already missed its second.
    Backlog,
}

impl Attempt {
    /// In the order in which they are served.
    pub const ALL: [Self; 3] = [Self::First, Self::Retry, Self::Backlog];
}

/// A payment that one listed gateway, the edge, hands to another to bundle. Each message is a list of these, and an empty list asks for
/// [`FromGateway::Alive`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forwarded {
    /// How it is to be queued.
    pub attempt: Attempt,
    /// The edge spreads its clients over lanes, which take turns at the bundler.
    pub lane: u8,
    /// The payment.
    pub payment: Payment,
}

/// From a gateway, which may lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromGateway {
    /// Receipts for payments submitted on this link.
    Receipts(ReceiptBatch),
    /// Payments that the gateway has stopped working on.
    Failed(Vec<(PaymentId, Failure)>),
    /// A sign of life, when a submission has been followed by nothing else for 50 ms.
    Alive,
    /// Proofs of death for payments submitted on this link.
    Deaths(DeathBatch),
    /// Why the payment that came alone on this link has no proof yet. The gateway still has it.
    Outage(OutageNotice),
}

/// Why a gateway has no receipt. Only `Invalid`, which the wallet can check, means that there never will be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Failure {
    #[error("{0}; retrying cannot help")]
    Invalid(Invalid),
    #[error("the gateway is at capacity; retry in {retry_after_ms} ms, or elsewhere")]
    Busy { retry_after_ms: u16 },
    #[error("too few validators have answered so far; retry later")]
    NoQuorum,
    #[error("too many validators hold its range for a rival, or for this payment long ago; ask an archive")]
    Overlaps,
    #[error("the payment is dated more than 30 s ahead; retry later")]
    Early,
    #[error("the account has too many holes; cancel them, then retry")]
    TooManyHoles(Vec<Range>),
    #[error("validators refuse it for now: {0}")]
    Bank(BankRefusal),
    #[error("the vote is split; the archives will end it, so ask one")]
    Split,
}

impl Failure {
    /// The usual answer of a gateway that has found no room for a payment.
    pub const BUSY: Self = Self::Busy { retry_after_ms: crate::PROMISED.as_millis() as u16 };

    /// Whether submitting the same payment again may bring a receipt.
    pub fn retry(&self) -> Retry {
        match self {
            Self::Invalid(_) => Retry::No,
            // Validators also report an overlap for a confirmed payment that they have forgotten. So neither answer is final.
            Self::Overlaps | Self::Split => Retry::Later,
            Self::Busy { .. } | Self::NoQuorum | Self::Early | Self::TooManyHoles(_) | Self::Bank(_) => {
                Retry::Later
            }
        }
    }
}

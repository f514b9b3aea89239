//! A busy client's link to a gateway: payments stream in, and receipts stream back in any order.

use serde::{Deserialize, Serialize};

use crate::Retry;
use crate::batch::ReceiptBatch;
use crate::hash::PaymentId;
use crate::payment::{Invalid, Payment};
use crate::range::Range;

/// From a wallet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToGateway {
    /// At most [`crate::MAX_BUNDLE_PAYMENTS`] payments. Submitting one again is harmless.
    Submit(Vec<Payment>),
}

/// From a gateway, which may lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromGateway {
    /// Receipts for payments submitted on this link.
    Receipts(ReceiptBatch),
    /// Payments that the gateway has stopped working on.
    Failed(Vec<(PaymentId, Failure)>),
}

/// Why a gateway has no receipt. Only `Invalid`, which the wallet can check, means that there never will be.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Failure {
    #[error("{0}; retrying cannot help")]
    Invalid(Invalid),
    #[error("the gateway is at capacity; retry later")]
    Busy,
    #[error("too few validators have answered so far; retry later")]
    NoQuorum,
    #[error("too many validators hold its range for a rival, or for this payment long ago; ask an archive")]
    Overlaps,
    #[error("the payment is dated more than 30 s ahead; retry later")]
    Early,
    #[error("the account has too many holes; re-send the payments in them, then retry")]
    TooManyHoles(Vec<Range>),
}

impl Failure {
    /// Whether submitting the same payment again may bring a receipt.
    pub fn retry(&self) -> Retry {
        match self {
            Self::Invalid(_) | Self::Overlaps => Retry::No,
            Self::Busy | Self::NoQuorum | Self::Early | Self::TooManyHoles(_) => Retry::Later,
        }
    }
}

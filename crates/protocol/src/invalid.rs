//! The ways in which a payment can be invalid.

use serde::{Deserialize, Serialize};

use crate::hash::Domain;
use crate::signature::SignatureCheck;

/// Why a payment is invalid. The same bytes are invalid for ever, so retrying cannot help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Invalid {
    #[error("the payment was made for another network")]
    WrongNetwork,
    #[error("the payment names a bank that is not in the network")]
    UnknownBank,
    #[error("the payment names a key that anyone can sign for")]
    WeakKey,
    #[error("the amount is zero")]
    ZeroAmount,
    #[error("offset plus amount overflows")]
    Overflow,
    #[error("the floor is above the offset")]
    FloorAboveOffset,
    #[error("the payment reaches beyond its allowance")]
    Unfunded,
    #[error("the payer's signature does not hold")]
    ForgedPayment,
    #[error("the bank's signature on the allowance does not hold")]
    ForgedAllowance,
    #[error("the point up to which the payer knows its line is below the floor, or above the offset")]
    KnownOutOfRange,
    #[error("the deadline is before the payment's date, or further after it than the network allows")]
    BadDeadline,
    #[error("the allowance names a key that its bank is not known to have")]
    UnknownTerm,
    #[error("the payment is of format 1, which gets no more votes, so the wallet must be upgraded")]
    OldFormat,
}

impl Invalid {
    /// What it means that one of a payment's [signatures](crate::Payment::signature_checks) does not hold.
    pub(crate) fn forged(check: &SignatureCheck) -> Self {
        if check.domain == Domain::Payment { Self::ForgedPayment } else { Self::ForgedAllowance }
    }
}

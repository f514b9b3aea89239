//! Paying and being paid.
//!
//! - A [`Wallet`] is a key and a durable purse. It saves a payment, sends it, and verifies the receipt.
//! - A [`Courier`] is delivery alone, for whoever signs and saves payments by other means.

mod courier;
mod error;
mod identity;
mod wallet;

pub use courier::{
    Confirmed, Counts, Courier, CourierOptions, Deliveries, Delivery, Dispatcher, Full, Outcome, Route,
    Submission,
};
pub use error::Error;
pub use wallet::{Paid, Wallet, WalletOptions};

//! A validator's witness: a second copy of its log, which its own bank runs on another machine.
//!
//! An old disk looks like a good one, so the guard against signing twice has to live elsewhere. The witness
//! holds no signing key and judges no payment. It takes one seal for each sequence number, and gives the log
//! back to a validator that has lost it.

mod acceptor;
mod config;
mod handover;
mod lookout;
mod readiness;
mod requests;
mod server;
mod witness;

pub use config::Config;
pub use server::{Error, THREADS, create_log, run, run_on};
pub use witness::{Session, Witness};

//! A Tallyline validator. It checks payments, votes yes or no on them in round 0 and on archives' proposals, and streams
//! its log to whoever asks. It never connects to another validator.
//!
//! [`rules`] holds every decision, with no sockets, threads or clocks. `server` drives it with real ones.
//! A bundle passes through:
//!
//! ```text
//! Intake ──► signature checks ──► Stamper ──► own disk ──► witness ──► sign and publish
//! (quotas)   (worker threads)     (ranges)                             (answers, readers' streams)
//! ```

mod config;
pub mod rules;
mod server;

pub use config::{Config, Tuning, WitnessAddress};
pub use server::{
    Environment, Error, SigningError, create_log, propose_handover, propose_key, run, run_in, sign_amendment,
    take_over, vouch_for_disks,
};

//! A bank's service: keeps its customers' ledger and issues their allowances.

mod config;

pub use config::{Config, OpeningDeposit};
use tallyline_service::{ConfigError, Shutdown};

/// Why the bank stopped.
pub type Error = ConfigError;

/// Runs the bank until `shutdown`.
pub async fn run(_: Config, _: Shutdown) -> Result<(), Error> {
    unimplemented!()
}

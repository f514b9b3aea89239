//! The archive: a full reader with a disk.

mod config;

pub use config::{Config, Tuning};
use tallyline_service::{ConfigError, Monitor, Shutdown};

/// The threads that the archive's runtime should have.
pub const THREADS: usize = 2;

/// Why an archive stopped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// Runs an archive until `shutdown`.
pub async fn run(config: Config, shutdown: Shutdown) -> Result<(), Error> {
    let monitor = Monitor::new();
    monitor.set_ready();
    Ok(tallyline_service::http::serve(config.http, monitor.router(), shutdown).await?)
}

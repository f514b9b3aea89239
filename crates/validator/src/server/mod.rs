//! The validator's process: sockets, threads and clocks around [`crate::rules`].
//!
//! One thread runs the [`node`] loop, which votes and seals. The links of the witness and of listed gateways and archives have
//! threads of their own, signatures are checked on workers, and one thread writes the log. Strangers' links share one more, so
//! that however many they open they can take at most that thread. Handshakes have yet another.

mod acceptor;
mod allotment;
mod amendments;
mod asking;
mod connection;
mod disk;
mod event;
mod handover;
mod health;
mod keys;
mod making_room;
mod metrics;
mod node;
mod pruning;
mod ratifying;
mod repairing;
mod served_log;
mod start;
mod threads;
mod vouching;
mod witness;

use std::sync::Arc;
use std::time::{Duration, Instant};

pub use amendments::{SigningError, sign_amendment};
pub use handover::{propose_handover, take_over};
pub use keys::propose_key;
pub use start::{create_log, run, run_in, vouch_for_disks};
use tallyline_service::{Clock, ConfigError};
use tallyline_store::Disk;

use crate::rules::{Amnesia, Moment, ReconcileError};

/// How long a client may take over its greeting, and the witness over one step of a comparison. Dead machines are found
/// sooner by the link itself, so this only has to outlast a few megabytes on a slow disk.
const PEER_TIMEOUT: Duration = Duration::from_secs(30);

/// The clock and the disk that a validator runs on.
pub struct Environment {
    /// The wall clock.
    pub clock: Arc<dyn Clock>,
    /// The folder for the log.
    pub disk: Arc<dyn Disk>,
}

/// Why a validator stopped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("the log cannot be used: {0}")]
    Log(#[from] tallyline_chain::Error),
    #[error(transparent)]
    Reconcile(#[from] ReconcileError),
    #[error(transparent)]
    Amnesia(#[from] Amnesia),
    #[error("this validator has stopped for good; the file `{}` in its data folder says why", start::HALTED)]
    Halted,
    #[error("its next key is in effect, so it must start again")]
    NewKey,
    #[error(
        "its seat has passed to a new operator, so it starts again to prepare its data folder for that one"
    )]
    IsLeaving,
    #[error(
        "its seat has passed to {0:?}, so it has stopped for good. Give that operator a copy of the data folder as it is now"
    )]
    HasLeft(String),
    #[error("it has made room for the end of its log, so it must start again")]
    HasMadeRoom,
    #[error("cannot listen: {0}")]
    Listen(#[from] tallyline_link::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl Error {
    /// Whether the validator has stopped only in order to be started again at once.
    pub fn asks_for_a_restart(&self) -> bool {
        matches!(self, Self::NewKey | Self::IsLeaving | Self::HasMadeRoom)
    }
}

/// Reads both clocks.
#[derive(Clone)]
struct Clocks {
    wall: Arc<dyn Clock>,
    started: Instant,
}

impl Clocks {
    fn now(&self) -> Moment {
        Moment { wall: self.wall.now(), uptime: self.uptime() }
    }

    fn uptime(&self) -> Duration {
        self.started.elapsed()
    }
}

/// Runs disk reads or signature checks off the calling thread.
async fn blocking<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    joined(tokio::task::spawn_blocking(work).await).await
}

/// What a task has returned.
async fn joined<T>(outcome: Result<T, tokio::task::JoinError>) -> T {
    match outcome {
        Ok(value) => value,
        Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
        // The runtime is shutting down, and is about to drop this task too.
        Err(_) => std::future::pending().await,
    }
}

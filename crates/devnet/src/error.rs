//! Why a devnet could not be laid out or run.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;

use tallyline_protocol::NetworkError;
use tallyline_service::ConfigError;

use crate::NodeId;

/// The result of working on a devnet.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a devnet could not be laid out or run.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    File(#[from] ConfigError),
    #[error(transparent)]
    Network(#[from] NetworkError),
    #[error("{} already holds a network", .0.display())]
    Occupied(PathBuf),
    #[error("cannot find {0} consecutive ports for the nodes")]
    NoPorts(usize),
    #[error("cannot run {0}: {1}")]
    Spawn(String, io::Error),
    #[error("{0} is running already")]
    Running(NodeId),
    #[error("{0} is not running")]
    NotRunning(NodeId),
    #[error("{node} ended with {status}; its last words were:\n{log}")]
    Exited { node: NodeId, status: ExitStatus, log: String },
    #[error("{node} is still not ready: {reason}")]
    NotReady { node: NodeId, reason: String },
}

/// Names the file in an error.
pub(crate) fn at<E: std::fmt::Display>(path: &Path) -> impl FnOnce(E) -> Error {
    move |error| ConfigError::new(path, error).into()
}

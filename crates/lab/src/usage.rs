//! The one kind of failure that is the caller's doing, and exits with 2 where any other exits with 1.

/// The arguments, or a file that they name, cannot be used. Retrying does not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Usage(pub String);

impl Usage {
    /// Blames a file.
    pub fn in_file(path: &std::path::Path, reason: impl std::fmt::Display) -> Self {
        Self(format!("{}: {reason}", path.display()))
    }
}

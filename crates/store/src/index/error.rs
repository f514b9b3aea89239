//! What can go wrong with an index, and with tables that are kept in one.

use std::io::{
    self,
    ErrorKind::{QuotaExceeded, StorageFull},
};

/// Why an [`Index`](super::Index) or [`Tables`](crate::Tables) cannot be opened, read or written.
#[derive(Debug, thiserror::Error)]
pub enum TablesError {
    /// The files do not hold what was written. Retrying cannot help.
    #[error("{0}")]
    Damaged(String),
    /// Another process has them open, and may soon be done.
    #[error("the folder is in use by another process")]
    InUse,
    /// The disk failed or is full. The files may be good.
    #[error(transparent)]
    Disk(Box<dyn std::error::Error + Send + Sync>),
}

pub(crate) type Result<T> = std::result::Result<T, TablesError>;

impl TablesError {
    pub(super) fn is_full_disk(&self) -> bool {
        let Self::Disk(error) = self else { return false };
        error
            .downcast_ref::<io::Error>()
            .is_some_and(|error| matches!(error.kind(), StorageFull | QuotaExceeded))
    }
}

/// An I/O error that says that a file does not hold what was written. It passes through the library that reads layers.
pub(super) fn damage(file: &str, how: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, format!("{file} {how}"))
}

impl From<io::Error> for TablesError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::InvalidData => Self::Damaged(error.to_string()),
            io::ErrorKind::ResourceBusy => Self::InUse,
            _ => Self::Disk(error.into()),
        }
    }
}

impl From<grenad::Error> for TablesError {
    fn from(error: grenad::Error) -> Self {
        match error {
            grenad::Error::Io(error) => error.into(),
            error => Self::Damaged(error.to_string()),
        }
    }
}

impl From<crate::error::Error> for TablesError {
    fn from(error: crate::error::Error) -> Self {
        match error {
            crate::error::Error::Corrupt { number } => {
                Self::Damaged(format!("write {number} fails its checksum"))
            }
            error => Self::Disk(error.into()),
        }
    }
}

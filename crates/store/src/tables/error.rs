//! What can go wrong with tables.

use std::io;

use crate::{Error, is_damage};

/// Why tables cannot be opened, read or written.
#[derive(Debug, thiserror::Error)]
pub enum TablesError {
    /// The files do not hold what was written. Retrying cannot help.
    #[error("{0}")]
    Damaged(String),
    /// A version that kept its writes in fjall's journal made the folder, and can still open it.
    #[error("an earlier version made the folder")]
    EarlierLayout,
    /// Another process has them open, and may soon be done.
    #[error("the folder is in use by another process")]
    InUse,
    /// The disk failed or is full. The files may be good.
    #[error(transparent)]
    Disk(Box<dyn std::error::Error + Send + Sync>),
}

impl From<io::Error> for TablesError {
    fn from(error: io::Error) -> Self {
        if error.kind() == io::ErrorKind::ResourceBusy { Self::InUse } else { Self::Disk(error.into()) }
    }
}

impl From<Error> for TablesError {
    fn from(error: Error) -> Self {
        match error {
            Error::Corrupt { number } => Self::Damaged(format!("write {number} fails its checksum")),
            error => Self::Disk(error.into()),
        }
    }
}

impl From<fjall::Error> for TablesError {
    fn from(error: fjall::Error) -> Self {
        match error {
            fjall::Error::Locked => Self::InUse,
            fjall::Error::Poisoned => {
                Self::Disk("a merge failed, but its files are good; was the disk full?".into())
            }
            error if is_damage(&error) => Self::Damaged(format!("a table does not read back ({error})")),
            error => Self::Disk(error.into()),
        }
    }
}

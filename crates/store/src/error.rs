//! What can go wrong with a log.

use std::io;

/// The result of a call on a log.
pub type Result<T> = std::result::Result<T, Error>;

/// Why a call on a log failed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The record is older than the oldest that is kept.
    #[error("record {number} was pruned; the log starts at {first}")]
    Pruned {
        /// The record asked for.
        number: u64,
        /// The oldest record kept.
        first: u64,
    },
    /// The record has not been appended and synced yet.
    #[error("record {number} is not on disk yet")]
    NotYet {
        /// The record asked for.
        number: u64,
    },
    /// A record that was once durable no longer reads back.
    #[error(
        "record {number} is damaged; if the log's other copy is whole, move this data folder aside and start again to be refilled from it"
    )]
    Corrupt {
        /// The record asked for.
        number: u64,
    },
    /// The record was refused, and the log is unharmed.
    #[error("a record with a {head_bytes}-byte head and a {payload_bytes}-byte payload is too large")]
    TooLarge {
        /// The size of its head.
        head_bytes: usize,
        /// The size of its payload.
        payload_bytes: usize,
    },
    /// A write found no room.
    #[error("the disk is full")]
    Full,
    /// The disk failed.
    #[error("disk error: {0}")]
    Io(io::Error),
    /// An earlier write failed, so nobody knows what is on the disk.
    #[error("an earlier write to the log failed; it must be opened again")]
    Poisoned,
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::Full,
            _ => Self::Io(error),
        }
    }
}

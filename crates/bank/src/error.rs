//! Why a bank stops.

use tallyline_service::ConfigError;
use tallyline_service::client::CallError;
use tallyline_store::{MirrorError, TablesError};

/// An error stops the bank, unless another type is named.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a bank stops. Each needs its operator; starting it again unchanged is unlikely to help.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("the opening order for {0} cannot be carried out: {1}")]
    Opening(tallyline_protocol::Account, String),
    #[error(
        "this bank dates from format 1, and has not carried out the orders that `tallyline migrate` writes; name that file, unchanged, as `opening_orders`, or if there is none, see \"From format 1\" in docs/operations.md"
    )]
    OpeningOwed,
    #[error(
        "another process has started with this bank's key, so this one has stopped for good; once that one is stopped, remove {} to use this one again", .0.display()
    )]
    Superseded(std::path::PathBuf),
    /// The writer has stopped, and has the reason.
    #[error("the bank is stopping; repeat the request later")]
    Stopping,
    #[error("the books cannot be read or written: {0}")]
    Books(TablesError),
    /// The bank sets them aside, and begins again.
    #[error("the books are damaged: {0}")]
    DamagedBooks(String),
    #[error(
        "the books do not read back ({0}) and cannot be rebuilt, so they were left in place; check the disk and start again: {1}"
    )]
    IrreplaceableBooks(String, Box<Error>),
    #[error(
        "the `statements` folder cannot be used ({0}) or rebuilt, so it was left in place; check the disk, or move it aside and put a backup in its place: {1}"
    )]
    IrreplaceableStatements(String, Box<Error>),
    #[error(
        "the books are another bank's, or another network's; mount the right disk, or move the `books` folder aside, and the bank rebuilds them"
    )]
    ForeignBooks,
    #[error(
        "the books show entries that the journal lacks; if a newer copy of the journal exists, put it in `mirror`; otherwise move the `books` folder aside, start again, and follow \"Restoring a bank\""
    )]
    BooksAhead,
    #[error("the journal, in `mirror` and in the `orders` folder of `data`, cannot be used: {0}")]
    Journal(MirrorError),
    #[error("the bank's disk cannot be trusted: {0}")]
    Inconsistent(&'static str),
    #[error("cannot make an HTTP client: {0}")]
    Client(#[from] CallError),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

impl Error {
    /// Whether it only says that the bank was stopped while it waited for its backup.
    pub(crate) fn is_given_up(&self) -> bool {
        let error = match self {
            Self::Io(error) | Self::Journal(MirrorError::Disk(tallyline_store::Error::Io(error))) => {
                Some(error)
            }
            Self::Books(TablesError::Disk(error)) => error.downcast_ref(),
            _ => None,
        };
        error.is_some_and(|error| error.kind() == tallyline_cold::GIVEN_UP)
    }
}

impl From<MirrorError> for Error {
    fn from(error: MirrorError) -> Self {
        match error {
            MirrorError::Foreign => Self::Inconsistent("it belongs to another bank, or another network"),
            error => Self::Journal(error),
        }
    }
}

impl From<TablesError> for Error {
    fn from(error: TablesError) -> Self {
        match error {
            TablesError::Damaged(how) => Self::DamagedBooks(how),
            error => Self::Books(error),
        }
    }
}

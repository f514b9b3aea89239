//! What can go wrong with a copy of the log.

use tallyline_protocol::Sequence;

/// Why the log could not be read or extended.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Store(#[from] tallyline_store::Error),
    #[error("entry {0} is not one of this validator's; is this the right data folder?")]
    Foreign(Sequence),
    #[error("entry {0} does not follow from the one before it")]
    Unlinked(Sequence),
    #[error("the data folder already holds a log")]
    Exists,
    #[error(
        "the data folder belongs to {found}, and this is {ours}; check `data` and `network` in the config"
    )]
    OtherOwner { found: String, ours: String },
    #[error("the data folder holds a log but no `.owner` file to say whose; start on an empty folder")]
    NoOwner,
}

impl From<std::io::Error> for Error {
    fn from(error: std::io::Error) -> Self {
        Self::Store(error.into())
    }
}

impl Error {
    /// The entry that no longer reads back, if that is what went wrong.
    pub fn damaged(&self) -> Option<Sequence> {
        match self {
            Self::Store(tallyline_store::Error::Corrupt { number }) => Some(Sequence(*number)),
            _ => None,
        }
    }

    /// Whether the entry asked for has been pruned, which is no fault.
    pub fn is_pruned(&self) -> bool {
        matches!(self, Self::Store(tallyline_store::Error::Pruned { .. }))
    }
}

//! What can go wrong with an archive.

use std::io;

use tallyline_protocol::NetworkId;
use tallyline_service::ConfigError;
use tallyline_store::TablesError;

pub(crate) type Result<T> = std::result::Result<T, Error>;

/// Why an archive stopped, or could not read its own disk. Each needs the operator; retrying does not help.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("cannot listen for links: {0}")]
    Link(#[from] tallyline_link::Error),
    #[error("the index failed: {0}; check the disk, and start again")]
    Index(#[from] TablesError),
    #[error("the index is damaged; remove the `index` folder, and the archive rebuilds it")]
    DamagedIndex,
    #[error(
        "the journal is damaged at byte {0}; keep it, since the rest may exist nowhere else: make as much room \
         again, stop the archive, remove only the `index` folder and start it, and it salvages the journal"
    )]
    DamagedJournal(u64),
    #[error(
        "the disk cannot read part of the journal, which may exist nowhere else; check the disk, and start again. If \
         that part is lost for good, make as much room again, remove only the `index` folder and start the archive, \
         and it salvages the rest"
    )]
    UnreadableJournal,
    #[error("cannot start from cold storage: {0}; mend `cold` or the storage, and start again")]
    Cold(io::Error),
    #[error("the journal cannot be mended in place, and must be salvaged")]
    #[doc(hidden)]
    NeedsSalvage,
    #[error("a search needs more time than it was given")]
    #[doc(hidden)]
    LongSearch,
    #[error("a payment has more copies than may be read at once")]
    #[doc(hidden)]
    ManyCopies(u64),
    #[error("the data folder belongs to another network, {0}")]
    WrongNetwork(NetworkId),
}

impl Error {
    /// Whether it only says that the archive was stopped while it waited for cold storage.
    pub(crate) fn is_given_up(&self) -> bool {
        let error = match self {
            Self::Io(error) | Self::Cold(error) => Some(error),
            Self::Index(TablesError::Disk(error)) => error.downcast_ref(),
            _ => None,
        };
        error.is_some_and(|error| error.kind() == tallyline_cold::GIVEN_UP)
    }

    /// Whether building the index again from the journal should cure it. A journal that does not replay is then salvaged.
    pub(crate) fn is_damage_to_index(&self) -> bool {
        matches!(self, Self::DamagedIndex | Self::NeedsSalvage | Self::Index(TablesError::Damaged(_)))
    }
}

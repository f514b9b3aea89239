//! Why a link failed. After any of these but [`Error::Malformed`] the link is of no further use.

use std::io;

use tallyline_protocol::Retry;

/// The result of using a link.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Why a link could not be made, or ended.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The peer hung up between two frames.
    #[error("the peer closed the link")]
    Closed,
    /// The link ended inside a frame.
    #[error("the link ended in the middle of a frame; connect again")]
    Truncated,
    /// A frame is longer than this link takes.
    #[error("a frame of {bytes} bytes is over the limit of {max_bytes}; sending it again will not help")]
    Oversized {
        /// The length that the frame claims.
        bytes: usize,
        /// The limit.
        max_bytes: usize,
    },
    /// A whole frame arrived, but it is not the expected message.
    #[error("a frame is malformed, and sending it again will not help: {0}")]
    Malformed(String),
    /// Somebody answered, but not with the pinned key.
    #[error("the peer does not hold the expected link key; check its address and the network file")]
    WrongKey,
    /// The two programs speak different versions.
    #[error(
        "the client speaks link version {client} and the server link version {server}; upgrade the older program"
    )]
    Version {
        /// The version of the side that dialled.
        client: u32,
        /// The version of the side that listens.
        server: u32,
    },
    /// The peer did not finish connecting in time.
    #[error("the peer did not answer in time; try again later")]
    TimedOut,
    /// The server has no room for this link, or has given its place to another.
    #[error("the server has no slot for this link; try again later")]
    NoSlot,
    /// The server's [gate](crate::Gate) has refused the call.
    #[error("the server has no time for a handshake; try again later")]
    Busy,
    /// The server cannot answer this question now.
    #[error("{0}")]
    Unable(String),
    /// The peer hung up, and said why.
    #[error("the peer hung up: {reason}")]
    Farewell {
        /// Its words.
        reason: String,
        /// Its opinion.
        retry: Retry,
    },
    /// The socket or TLS failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl Error {
    /// Whether doing the same again can end differently.
    pub fn retry(&self) -> Retry {
        match self {
            Self::Oversized { .. } | Self::Malformed(_) | Self::WrongKey | Self::Version { .. } => Retry::No,
            Self::Closed | Self::Truncated | Self::TimedOut | Self::NoSlot | Self::Busy | Self::Io(_) => {
                Retry::Later
            }
            Self::Unable(_) => Retry::Later,
            Self::Farewell { retry, .. } => *retry,
        }
    }
}

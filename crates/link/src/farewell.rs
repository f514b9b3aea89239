//! The last frame of a peer that hangs up, which says why.

use tallyline_protocol::Retry;

use crate::Error;

/// Set in the length prefix of a farewell.
pub(crate) const FLAG: u32 = 1 << 31;
pub(crate) const MAX_BYTES: usize = 512;

/// The frame that tells the peer of `error`, prefix included, unless the link is past telling.
pub(crate) fn encode(error: &Error) -> Option<Vec<u8>> {
    if matches!(error, Error::Closed | Error::Io(_) | Error::Farewell { .. }) {
        return None;
    }
    let reason = error.to_string();
    let reason = &reason.as_bytes()[..reason.floor_char_boundary(MAX_BYTES - 1)];
    let prefix = (FLAG | (1 + reason.len() as u32)).to_be_bytes();
    Some([&prefix[..], &[u8::from(error.retry() == Retry::Later)], reason].concat())
}

pub(crate) fn decode(frame: &[u8]) -> Error {
    let (retry, reason) = frame.split_first().unwrap_or((&0, &[]));
    // Remove control characters, since this is a stranger's text on its way to a log or a terminal.
    let reason = String::from_utf8_lossy(reason).replace(char::is_control, " ");
    Error::Farewell { reason, retry: if *retry == 1 { Retry::Later } else { Retry::No } }
}

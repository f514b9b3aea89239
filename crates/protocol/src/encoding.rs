//! How values become bytes, for hashing, for files and for links.
//!
//! The encoding is [postcard](https://postcard.jamesmunns.com/wire-format): fields in order, integers and
//! lengths as LEB128, enums as a variant number and its fields. Variants are only ever added at the end.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Why bytes are not a message. Sending them again cannot help.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum DecodeError {
    #[error("it ends too soon")]
    Truncated,
    #[error("it is malformed")]
    Malformed,
    #[error("it has bytes after its end")]
    TrailingBytes,
    #[error("it is not in its shortest encoding")]
    NotCanonical,
}

/// Encodes a value.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Bytes {
    postcard::to_extend(value, Vec::with_capacity(256)).expect("our types always encode").into()
}

/// Decodes a value that fills `bytes` exactly. Memory use is proportional to the input's length.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok(_) => Err(DecodeError::TrailingBytes),
        Err(postcard::Error::DeserializeUnexpectedEnd) => Err(DecodeError::Truncated),
        Err(_) => Err(DecodeError::Malformed),
    }
}

/// [`decode`], also refusing any encoding but the one that [`encode`] gives.
pub fn decode_canonical<'a, T: Deserialize<'a> + Serialize>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let value = decode(bytes)?;
    if encode(&value) == bytes { Ok(value) } else { Err(DecodeError::NotCanonical) }
}

//! A payment's reference, and its encoding.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A few bytes for the payee, such as an invoice number.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Reference {
    pub(crate) length: u8,
    pub(crate) bytes: [u8; Self::MAX_BYTES],
}

impl Reference {
    /// Room for a payment request's, whose label is a UUID in text or an ISO 20022 end-to-end id.
    pub const MAX_BYTES: usize = 90;
    /// No reference.
    pub const EMPTY: Self = Self { length: 0, bytes: [0; Self::MAX_BYTES] };

    /// `None` if `content` is longer than [`Self::MAX_BYTES`].
    pub fn new(content: &[u8]) -> Option<Self> {
        let mut bytes = [0; Self::MAX_BYTES];
        bytes.get_mut(..content.len())?.copy_from_slice(content);
        Some(Self { length: content.len() as u8, bytes })
    }

    /// The content.
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }
}

impl Serialize for Reference {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() {
            out.serialize_str(&hex::encode(self.as_bytes()))
        } else {
            out.serialize_bytes(self.as_bytes())
        }
    }
}

impl<'de> Deserialize<'de> for Reference {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        let reference = if input.is_human_readable() {
            hex::decode(String::deserialize(input)?).ok().and_then(|bytes| Self::new(&bytes))
        } else {
            Self::new(<&[u8]>::deserialize(input)?)
        };
        reference.ok_or_else(|| serde::de::Error::custom("a reference has at most 90 bytes"))
    }
}

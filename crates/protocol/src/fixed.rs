//! Fixed-length byte strings: raw on the wire, hex in text.
//!
//! Serde has no raw array, and passing a byte at a time was most of the cost of decoding and hashing a payment. Postcard writes an
//! `f64` as its eight bytes, so the bytes pass as those. They are only ever moved, which keeps every bit.

use std::fmt;

use serde::de::{Error, SeqAccess, Visitor};
use serde::ser::SerializeTuple;
use serde::{Deserialize, Deserializer, Serializer};

const WORD: usize = size_of::<f64>();

macro_rules! fixed_bytes {
    ($(#[$doc:meta])* $name:ident[$length:expr]) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
        #[serde(transparent)]
        pub struct $name(#[serde(with = "crate::fixed")] pub [u8; $length]);

        /// In words and with no length, which fast hashers take several times quicker than a slice.
        impl std::hash::Hash for $name {
            #[inline]
            fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
                let (words, rest) = self.0.as_chunks();
                words.iter().for_each(|&word| state.write_u128(u128::from_le_bytes(word)));
                rest.iter().for_each(|&byte| state.write_u8(byte));
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                write!(f, "{}({}…)", stringify!($name), hex::encode(&self.0[..6]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;
            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $length];
                let text = $crate::pasted::code(text);
                hex::decode_to_slice(text.strip_prefix("0x").unwrap_or(&text), &mut bytes).map(|()| Self(bytes))
            }
        }
    };
}
pub(crate) use fixed_bytes;

#[inline]
pub(crate) fn serialize<S: Serializer, const N: usize>(bytes: &[u8; N], out: S) -> Result<S::Ok, S::Error> {
    if out.is_human_readable() {
        return out.serialize_str(&hex::encode(bytes));
    }
    const { assert!(N.is_multiple_of(WORD)) };
    let mut tuple = out.serialize_tuple(N / WORD)?;
    for &word in bytes.as_chunks().0 {
        tuple.serialize_element(&f64::from_le_bytes(word))?;
    }
    tuple.end()
}

#[inline]
pub(crate) fn deserialize<'de, D: Deserializer<'de>, const N: usize>(input: D) -> Result<[u8; N], D::Error> {
    if !input.is_human_readable() {
        return input.deserialize_tuple(N / WORD, Raw);
    }
    let mut bytes = [0; N];
    hex::decode_to_slice(String::deserialize(input)?, &mut bytes)
        .map_err(|_| D::Error::custom(format_args!("expected {} hex digits", 2 * N)))?;
    Ok(bytes)
}

struct Raw<const N: usize>;

impl<'de, const N: usize> Visitor<'de> for Raw<N> {
    type Value = [u8; N];

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{N} bytes")
    }

    #[inline]
    fn visit_seq<A: SeqAccess<'de>>(self, mut input: A) -> Result<[u8; N], A::Error> {
        let mut bytes = [0; N];
        for word in bytes.as_chunks_mut().0 {
            *word = f64::to_le_bytes(input.next_element()?.ok_or_else(|| A::Error::custom("too few bytes"))?);
        }
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use crate::{Digest, encoding};

    #[test]
    fn bytes_that_would_be_no_number_pass_unchanged() {
        let not_numbers = [0x7ff0_0000_0000_0001_u64, 0xfff4_0000_0000_0000, u64::MAX, 1 << 63];
        let digest = Digest(not_numbers.map(u64::to_le_bytes).concat().try_into().unwrap());
        assert_eq!(encoding::encode(&digest), digest.0[..]);
        assert_eq!(encoding::decode(&digest.0), Ok(digest));
    }
}

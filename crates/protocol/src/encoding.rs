//! How values become bytes, for hashing, for files and for links.
//!
//! The encoding is [postcard](https://postcard.jamesmunns.com/wire-format): fields in order, integers and
//! lengths as LEB128, enums as a variant number and its fields. Variants are only ever added at the end.
//!
//! Hashes are taken over a fresh encoding, so a stored value must encode to the same bytes for ever. A type that gains a
//! field therefore announces it with bytes that were malformed before, and has its encoding written by hand.

use std::fmt;
use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::units::{Term, ValidatorIndex};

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

/// Encodes a value after its length, which is a big-endian `u32`. The value takes about `room` bytes.
pub fn encode_frame<T: Serialize>(value: &T, room: usize) -> Bytes {
    let mut frame = Vec::with_capacity(4 + room);
    frame.extend([0; 4]);
    let mut frame = postcard::to_extend(value, frame).expect("our types always encode");
    let length = u32::try_from(frame.len() - 4).expect("callers bound their frames");
    frame[..4].copy_from_slice(&length.to_be_bytes());
    frame.into()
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

/// For `deserialize_with`: a list of at most `MOST` items. It is for items that take far more memory than they do bytes.
pub(crate) fn at_most<'a, const MOST: usize, D: Deserializer<'a>, T: Deserialize<'a>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    struct List<T>(usize, PhantomData<T>);

    impl<'a, T: Deserialize<'a>> Visitor<'a> for List<T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(f, "at most {} items", self.0)
        }

        fn visit_seq<A: SeqAccess<'a>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
            let mut list = Vec::with_capacity(items.size_hint().unwrap_or(0).min(self.0));
            while let Some(item) = items.next_element()? {
                if list.len() == self.0 {
                    return Err(A::Error::invalid_length(self.0 + 1, &self));
                }
                list.push(item);
            }
            Ok(list)
        }
    }

    deserializer.deserialize_seq(List(MOST, PhantomData))
}

/// [`decode`], also refusing any encoding but the one that [`encode`] gives.
pub fn decode_canonical<'a, T: Deserialize<'a> + Serialize>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    let value = decode(bytes)?;
    if encode(&value) == bytes { Ok(value) } else { Err(DecodeError::NotCanonical) }
}

/// A type whose first fields say which others follow.
pub(crate) trait Fields<'a>: Sized {
    /// Reads the fields in order, with [`field`].
    fn read<A: SeqAccess<'a>>(input: &mut A) -> Result<Self, A::Error>;
}

/// The next field.
#[inline]
pub(crate) fn field<'a, T: Deserialize<'a>, A: SeqAccess<'a>>(input: &mut A) -> Result<T, A::Error> {
    input.next_element()?.ok_or_else(|| A::Error::custom("a field is missing"))
}

/// Decodes a [`Fields`]. A tuple has no length in the bytes, so one of any length can be left unfinished.
#[inline]
pub(crate) fn fields<'a, T: Fields<'a>, D: Deserializer<'a>>(input: D) -> Result<T, D::Error> {
    struct Read<T>(PhantomData<T>);

    impl<'a, T: Fields<'a>> Visitor<'a> for Read<T> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str(std::any::type_name::<T>())
        }

        #[inline]
        fn visit_seq<A: SeqAccess<'a>>(self, mut input: A) -> Result<T, A::Error> {
            T::read(&mut input)
        }
    }

    input.deserialize_tuple(usize::MAX, Read(PhantomData))
}

/// Encodes a struct that starts with `validator` and `term`. Those share one integer, with the term above the index's 16 bits,
/// so the first term costs no byte. The struct derives its text form with `#[serde(remote = "Self")]`.
macro_rules! starts_with_signer {
    ($name:ident { $($field:ident),+ }) => {
        impl serde::Serialize for $name {
            #[inline]
            fn serialize<S: serde::Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
                if out.is_human_readable() {
                    return Self::serialize(self, out);
                }
                let signer = crate::encoding::signer(self.validator, self.term);
                serde::Serialize::serialize(&(signer, $(&self.$field),+), out)
            }
        }

        impl<'a> serde::Deserialize<'a> for $name {
            #[inline]
            fn deserialize<D: serde::Deserializer<'a>>(input: D) -> Result<Self, D::Error> {
                if input.is_human_readable() {
                    return Self::deserialize(input);
                }
                let (signer, $($field),+) = serde::Deserialize::deserialize(input)?;
                let (validator, term) = crate::encoding::split_signer(signer);
                Ok(Self { validator, term, $($field),+ })
            }
        }
    };
}
pub(crate) use starts_with_signer;

#[inline]
pub(crate) fn signer(validator: ValidatorIndex, term: Term) -> u32 {
    u32::from(term.0) << 16 | u32::from(validator.0)
}

#[inline]
pub(crate) fn split_signer(signer: u32) -> (ValidatorIndex, Term) {
    (ValidatorIndex(signer as u16), Term((signer >> 16) as u16))
}

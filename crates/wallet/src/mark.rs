//! How far a till's caller has got, in a form that only the same run of takings fits.
//!
//! A till's folder that is put back from an old copy is consistent in itself. It would get the later payments again,
//! perhaps in another order, and so show one sale twice and another never. Only its caller knows better.

use std::fmt;
use std::str::FromStr;

use sha2::{Digest as _, Sha256};
use tallyline_protocol::PaymentId;

/// A place among a till's takings. Its text is the number of the next, a dash, and a digest of all before it.
///
/// `0` is the start. No other bare number is a mark, since it does not say which takings it passes over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub(crate) next: u64,
    pub(crate) digest: u128,
}

/// Text that is not a mark.
#[derive(Debug, thiserror::Error)]
#[error(
    "expected 0, or the `mark` of the last payment that was acted on; a bare number could skip a payment or repeat one"
)]
pub struct BadMark;

impl Mark {
    /// Before the first taking.
    pub const START: Self = Self { next: 0, digest: 0 };

    pub(crate) fn after(self, id: PaymentId) -> Self {
        let earlier = self.digest.to_be_bytes();
        let hash: [u8; 32] = Sha256::new().chain_update(earlier).chain_update(id.0).finalize().into();
        Self { next: self.next + 1, digest: u128::from_be_bytes(hash.as_chunks().0[0]) }
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{:032x}", self.next, self.digest)
    }
}

impl FromStr for Mark {
    type Err = BadMark;
    fn from_str(text: &str) -> Result<Self, BadMark> {
        if text == "0" {
            return Ok(Self::START);
        }
        let (next, digest) = text.split_once('-').ok_or(BadMark)?;
        let digest = u128::from_str_radix(digest, 16).or(Err(BadMark))?;
        Ok(Self { next: next.parse().or(Err(BadMark))?, digest })
    }
}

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
/// A bare number is a mark too, but a till can then tell only that it has too few takings.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Mark {
    pub(crate) next: u64,
    pub(crate) digest: Option<u128>,
}

/// Text that is not a mark.
#[derive(Debug, thiserror::Error)]
#[error("expected a taking's mark, or a number")]
pub struct BadMark;

impl Mark {
    /// Before the first taking.
    pub const START: Self = Self { next: 0, digest: Some(0) };

    /// Whether it passes over some takings without saying which.
    pub(crate) fn is_bare(self) -> bool {
        self.next > 0 && self.digest.is_none()
    }

    pub(crate) fn after(self, id: PaymentId) -> Self {
        let earlier = self.digest.expect("a till's own marks have digests").to_be_bytes();
        let hash: [u8; 32] = Sha256::new().chain_update(earlier).chain_update(id.0).finalize().into();
        Self { next: self.next + 1, digest: Some(u128::from_be_bytes(hash.as_chunks().0[0])) }
    }
}

impl From<u64> for Mark {
    fn from(next: u64) -> Self {
        Self { next, digest: None }
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.next)?;
        self.digest.map_or(Ok(()), |digest| write!(f, "-{digest:032x}"))
    }
}

impl FromStr for Mark {
    type Err = BadMark;
    fn from_str(text: &str) -> Result<Self, BadMark> {
        let (next, digest) = text.split_once('-').map_or((text, None), |(next, digest)| (next, Some(digest)));
        let digest = digest.map(|digest| u128::from_str_radix(digest, 16)).transpose().or(Err(BadMark))?;
        Ok(Self { next: next.parse().or(Err(BadMark))?, digest })
    }
}

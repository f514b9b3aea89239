//! A client's link to an archive. Requests are answered in order, so a client may send several at once.

use serde::{Deserialize, Serialize};

use crate::bundle::Body;
use crate::hash::BundleRoot;
use crate::seal::{Record, Seal};
use crate::units::{Sequence, ValidatorIndex};

/// From a starting validator, a reader, an auditor or another archive.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToArchive {
    /// Asks for the newest seal that the archive holds of this validator.
    NewestSeal(ValidatorIndex),
    /// Asks for the newest seal of every validator.
    Heads,
    /// Asks for a validator's records from this sequence number on, as many as fit in one frame.
    Records(ValidatorIndex, Sequence),
    /// Asks for one [`FromArchive::Body`] for each of at most [`super::MAX_BODY_REQUESTS`] bundles.
    Bodies(Vec<BundleRoot>),
}

/// From an archive, which may lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromArchive {
    /// The answer to [`ToArchive::NewestSeal`].
    NewestSeal(Option<Box<Seal>>),
    /// One entry for each validator. The archive holds the records up to each, with their bodies.
    Heads(Vec<Option<Seal>>),
    /// Consecutive records from the one asked for. Empty if the archive does not hold that one.
    Records(Vec<Record>),
    /// A bundle's body, if the archive holds it.
    Body(BundleRoot, Option<Body>),
}

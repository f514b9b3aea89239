//! A client's link to an archive.

use serde::{Deserialize, Serialize};

use crate::seal::Seal;
use crate::units::ValidatorIndex;

/// From a starting validator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToArchive {
    /// Asks for the newest seal that the archive holds of this validator.
    NewestSeal(ValidatorIndex),
}

/// From an archive, which may lie.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromArchive {
    /// The answer to [`ToArchive::NewestSeal`].
    NewestSeal(Option<Box<Seal>>),
}

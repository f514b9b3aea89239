//! Whether someone is shown payments, or only their veils.

use serde::{Deserialize, Serialize};

/// How much of each payment someone is shown.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Sight {
    /// All of it.
    #[default]
    Whole,
    /// Only its [`Veil`](crate::Veil).
    Veiled,
}

impl Sight {
    /// Whether payments are shown.
    pub fn is_whole(&self) -> bool {
        *self == Self::Whole
    }
}

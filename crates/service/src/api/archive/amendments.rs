//! The list of amendments.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{BankIndex, SignedAmendment};
use utoipa::ToSchema;

/// A bank for which the archive holds an amendment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Amended {
    /// The bank.
    #[schema(value_type = u16)]
    pub bank: BankIndex,
    /// The version of its newest amendment.
    pub version: u32,
}

impl From<(BankIndex, &SignedAmendment)> for Amended {
    fn from((bank, signed): (BankIndex, &SignedAmendment)) -> Self {
        Self { bank, version: signed.amendment.version }
    }
}

//! The list of amendments.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{BankIndex, SignedAmendment, Topic};
use utoipa::ToSchema;

/// A topic of which the server holds an amendment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Amended {
    /// What to ask for.
    #[schema(value_type = String)]
    pub topic: Topic,
    /// The bank, if the amendment adds, suspends or resumes one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u16>)]
    pub bank: Option<BankIndex>,
    /// The version of its newest amendment.
    pub version: u32,
}

impl From<&SignedAmendment> for Amended {
    fn from(SignedAmendment { amendment, .. }: &SignedAmendment) -> Self {
        Self { topic: amendment.topic(), bank: amendment.bank(), version: amendment.version }
    }
}

//! The banks' net positions.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{BankIndex, Timestamp};
use utoipa::ToSchema;

use crate::text;

/// Each bank's running totals over every confirmed payment. They are for display; a statement is the proof.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Positions {
    /// See the archive's status.
    #[schema(value_type = u64)]
    pub caught_up_to: Timestamp,
    /// If not null, the archive has lost history, and this may be incomplete. See its status.
    #[schema(value_type = Option<u64>)]
    pub horizon: Option<Timestamp>,
    /// One entry for each bank.
    pub banks: Vec<Position>,
}

/// One bank's totals, leaving out payments between its own accounts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Position {
    /// Its position in the network file.
    #[schema(value_type = u16)]
    pub bank: BankIndex,
    /// Its name there.
    pub name: String,
    /// What its accounts paid to other banks'.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub paid: u128,
    /// What they received from other banks'.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub received: u128,
    /// Received less paid.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub net: i128,
}

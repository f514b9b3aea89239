//! Asking about many passes at once, as a delivery node does for its streams.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most passes in one request.
pub const MAX_PASSES: usize = 1024;

/// What an archive says about a pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum PassStanding {
    /// It knows of nothing that voids the pass, and would know if there were.
    Holds,
    /// An order about the account, or a node's removal, has voided it.
    Revoked,
    /// The archive is behind, or cannot verify the pass.
    Unknown,
}

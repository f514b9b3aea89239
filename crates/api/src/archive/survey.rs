//! A bank's question before it raises floors: how far does the archive hold a proof for every point of these lines?

use serde::{Deserialize, Serialize};
use tallyline_protocol::PublicKey;
use utoipa::ToSchema;

use crate::text;

/// The most lines in one [`Survey`].
pub const MAX_SURVEYED: usize = 1024;

/// Parts of the lines of one bank's accounts.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Survey {
    /// Those that come first are looked at first.
    #[schema(max_items = 1024)]
    pub lines: Vec<SurveyedLine>,
}

/// A part of one account's line.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct SurveyedLine {
    /// The account's key.
    #[schema(value_type = String, pattern = "^[0-9a-fA-F]{64}$")]
    pub key: PublicKey,
    /// The first point.
    #[serde(with = "text")]
    #[schema(value_type = String, pattern = "^[0-9]{1,19}$")]
    pub from: u64,
    /// The point after the last.
    #[serde(with = "text")]
    #[schema(value_type = String, pattern = "^[0-9]{1,19}$")]
    pub until: u64,
}

/// The answer to a [`Survey`]. It is the archive's word, with no proof.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Surveyed {
    /// One for each line, in the same order.
    pub lines: Vec<Reached>,
}

/// How far one line is settled.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Reached {
    /// The archive holds a receipt or a release for every point from the first up to this one.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub to: u64,
    /// Whether it stopped there for lack of time, and should be asked again.
    pub more: bool,
}

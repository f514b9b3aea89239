//! How far an archive has got, and what it knows of each validator.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Sequence, Timestamp, ValidatorIndex};
use utoipa::ToSchema;

/// How far an archive has got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = ArchiveStatus)]
pub struct Status {
    /// Whether it has caught up since it started.
    pub ready: bool,
    /// Its clock.
    #[schema(value_type = u64)]
    pub now: Timestamp,
    /// It holds a quorum of validators' logs up to this time.
    #[schema(value_type = u64)]
    pub caught_up_to: Timestamp,
    /// Null unless parts of more than β logs are lost. Otherwise payments issued at or before this time may be missing from
    /// any answer, whatever `caught_up_to` and `past_perfect` say. A later one that is confirmed is at least shown as
    /// unsettled, though it may lack the votes of logs that have a `whole_since`.
    #[schema(value_type = Option<u64>)]
    pub horizon: Option<Timestamp>,
    /// No payment above the horizon that it has not seen can be confirmed with a timestamp below this.
    #[schema(value_type = u64)]
    pub past_perfect: Timestamp,
    /// Payments confirmed, ever.
    pub confirmed: u64,
    /// Payments that had a vote and were found dead, ever.
    pub dead: u64,
    /// Payments confirmed in the last second or so.
    pub payments_per_second: u64,
    /// Bundles with a payment whose fate is still open.
    pub open_bundles: u64,
    /// One entry for each validator.
    pub validators: Vec<ValidatorStatus>,
}

/// Whether an archive hears a quorum of the validators.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct OutageWord {
    /// Null if it does. Otherwise a `SignedOutage`, in its wire encoding.
    pub signed: Option<crate::text::Base64>,
}

/// What an archive knows of one validator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorStatus {
    /// Its position in the network file.
    #[schema(value_type = u16)]
    pub index: ValidatorIndex,
    /// Its name there.
    pub name: String,
    /// Whether the archive has a link to it.
    pub connected: bool,
    /// The sequence number of the first record that the archive lacks.
    #[schema(value_type = u64)]
    pub next: Sequence,
    /// The timestamp of the last record held, or 0.
    #[schema(value_type = u64)]
    pub head: Timestamp,
    /// Null if the archive holds the log from its beginning. Otherwise part is lost, and the archive claims nothing
    /// about what the validator stamped before this time.
    #[schema(value_type = Option<u64>)]
    pub whole_since: Option<Timestamp>,
    /// How long ago a record last arrived, or null if none has since the archive started.
    pub lag_ms: Option<u64>,
    /// How far its clock seems ahead of the median validator's. Network delay is part of it.
    pub skew_ms: Option<i64>,
    /// How many gaps it has declared.
    pub gap_count: u64,
    /// The latest of them, oldest first.
    pub gaps: Vec<Gap>,
    /// The kinds of evidence held against it.
    pub evidence: Vec<String>,
}

/// A time in which a validator says it was not receiving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Gap {
    /// Its last seal before.
    #[schema(value_type = u64)]
    pub from: Timestamp,
    /// Its first seal after.
    #[schema(value_type = u64)]
    pub to: Timestamp,
}

//! What the validators signed: bodies, logs, and evidence against them.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Sequence, Timestamp, ValidatorIndex};
use utoipa::{IntoParams, ToSchema};

use crate::text::Base64;

/// A bundle.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BundleBody {
    /// Its payments, in their wire encoding.
    pub body: Base64,
}

/// Asks for part of a validator's log.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LogQuery {
    /// The first sequence number: 0 unless told.
    #[param(format = "uint64", maximum = 18446744073709551615u64)]
    pub from: Option<u64>,
    /// The most records to give: 100 unless told. A page also ends at about half a megabyte.
    #[param(format = "uint32", maximum = 4294967295u32)]
    pub limit: Option<u32>,
}

/// Part of a validator's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LogPage {
    /// Consecutive records, each in its wire encoding.
    pub records: Vec<Base64>,
    /// The sequence number after the last of them.
    #[schema(value_type = u64)]
    pub next: Sequence,
    /// If there are no records: a time before which the log may have some that this archive lacks.
    #[schema(value_type = Option<u64>)]
    pub horizon: Option<Timestamp>,
}

/// Evidence against a validator. An archive keeps the first of each kind against each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Accusation {
    /// The accused.
    #[schema(value_type = u16)]
    pub validator: ValidatorIndex,
    /// The offence.
    pub kind: String,
    /// The evidence, as a proof file.
    pub proof: Base64,
}

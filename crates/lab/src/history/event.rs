//! The lines of a history, as written and as read.

use std::borrow::Cow;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tallyline_protocol::{PaymentId, Sway, Timestamp, ValidatorIndex};

use crate::workload::Kind;

/// Something that the fleet or a reader saw.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Sent {
        id: PaymentId,
        payer: u64,
        offset: u64,
        amount: u64,
        limit: u64,
        kind: Kind,
        due_us: Timestamp,
        deadline_us: Timestamp,
        /// The share of the validators that it was sent to first, if its vote was split on purpose.
        #[serde(skip_serializing_if = "Option::is_none")]
        percent: Option<u8>,
    },
    Receipt {
        id: PaymentId,
        timestamp: Timestamp,
        #[serde(flatten)]
        sway: Sway,
        at_us: Timestamp,
        #[serde(flatten)]
        later: Option<LaterRound>,
    },
    /// The fleet holds a proof of death, whose votes have this median time.
    Death { id: PaymentId, round: u32, timestamp: Timestamp, at_us: Timestamp },
    /// A payment that no fleet sent: a bank signed it, or a merchant spent its takings with it.
    Aside { id: PaymentId },
    /// How far a reader had followed a validator when it stopped.
    Head { validator: ValidatorIndex, timestamp: Timestamp },
    /// Whose yeses of round 0 a reader held for one payment of a double spend, a few seconds after the first of them.
    Voters { id: PaymentId, validators: Vec<u16> },
    /// All the honest payments that were due in one second, where the history holds only a sample of them.
    Census { stage: Stage, second: u64, count: u64, sum: u64 },
    /// Whatever `tallyline follow` would print.
    #[serde(untagged)]
    Read(tallyline_reader::Line),
}

/// What a receipt of a later round says besides.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct LaterRound {
    pub round: u32,
    /// The earliest time at which one of its voters says that it first voted yes.
    pub first_yes: u64,
}

/// What had become of the payments that a line of the census counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    /// A fleet sent them.
    Sent,
    /// A fleet has their receipts, or a reader confirmed them.
    Confirmed,
}

/// Any line of any history, ours or not. It is flat and borrows its text, which makes it fast to parse.
#[derive(Debug, Deserialize)]
pub struct Line<'a> {
    #[serde(borrow)]
    pub event: Cow<'a, str>,
    pub id: Option<&'a str>,
    /// A number in our histories, but any value that names an account will do.
    #[serde(borrow)]
    pub payer: Option<&'a RawValue>,
    #[serde(borrow)]
    pub offset: Option<&'a RawValue>,
    #[serde(borrow)]
    pub amount: Option<&'a RawValue>,
    #[serde(borrow)]
    pub limit: Option<&'a RawValue>,
    pub kind: Option<&'a str>,
    pub due_us: Option<u64>,
    pub deadline_us: Option<u64>,
    pub round: Option<u32>,
    pub first_yes: Option<u64>,
    pub at_us: Option<u64>,
    pub timestamp: Option<u64>,
    pub min: Option<u64>,
    pub max: Option<u64>,
    #[serde(default)]
    pub historical: bool,
    pub validator: Option<u16>,
    pub from: Option<u64>,
    pub to: Option<u64>,
    pub validators: Option<Vec<u16>>,
    pub stage: Option<Stage>,
    pub second: Option<u64>,
    pub count: Option<u64>,
    pub sum: Option<u64>,
}

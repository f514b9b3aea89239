//! Events as JSON lines: what `tallyline follow --json` prints and a history records.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{PaymentId, Timestamp, ValidatorIndex};

use crate::event::{Event, Timing};

/// The stable, serialisable form of an [`Event`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant is documented on `Event`")]
pub enum Line {
    Start {
        timestamp: Timestamp,
    },
    Pending {
        id: PaymentId,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        historical: bool,
    },
    Lost {
        id: PaymentId,
        validator: ValidatorIndex,
    },
    Confirmed {
        id: PaymentId,
        timestamp: Timestamp,
        min: Timestamp,
        max: Option<Timestamp>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        historical: bool,
    },
    Narrowed {
        id: PaymentId,
        timestamp: Timestamp,
        min: Timestamp,
        max: Option<Timestamp>,
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        historical: bool,
    },
    Earlier {
        id: PaymentId,
        timestamp: Timestamp,
        min: Timestamp,
        max: Option<Timestamp>,
    },
    Contested {
        id: PaymentId,
    },
    Dead {
        id: PaymentId,
    },
    PastPerfect {
        timestamp: Timestamp,
    },
    Horizon {
        timestamp: Timestamp,
    },
    Gap {
        validator: ValidatorIndex,
        from: Timestamp,
        to: Timestamp,
    },
    Evidence {
        validator: ValidatorIndex,
        #[serde(default)]
        kind: String,
    },
}

impl From<&Event> for Line {
    fn from(event: &Event) -> Self {
        match *event {
            Event::Start(timestamp) => Self::Start { timestamp },
            Event::Pending { ref seen, historical } => Self::Pending { id: seen.id(), historical },
            Event::Confirmed(ref seen, Timing { timestamp, sway, historical }) => {
                Self::Confirmed { id: seen.id(), timestamp, min: sway.min, max: sway.max, historical }
            }
            Event::Narrowed(ref seen, Timing { timestamp, sway, historical }) => {
                Self::Narrowed { id: seen.id(), timestamp, min: sway.min, max: sway.max, historical }
            }
            Event::Earlier(ref seen, Timing { timestamp, sway, .. }) => {
                Self::Earlier { id: seen.id(), timestamp, min: sway.min, max: sway.max }
            }
            Event::Lost(id, validator) => Self::Lost { id, validator },
            Event::Contested(ref seen) => Self::Contested { id: seen.id() },
            Event::Dead(ref seen, _) => Self::Dead { id: seen.id() },
            Event::PastPerfect(timestamp) => Self::PastPerfect { timestamp },
            Event::Horizon(timestamp) => Self::Horizon { timestamp },
            Event::Gap(validator, gap) => Self::Gap { validator, from: gap.from, to: gap.to },
            Event::Evidence(ref evidence) => {
                Self::Evidence { validator: evidence.accused(), kind: evidence.kind().to_owned() }
            }
        }
    }
}

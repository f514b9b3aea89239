//! The lines of a history, as written and as read.

use std::borrow::Cow;
use std::io::{self, Write};

use serde::Deserialize;
use serde_json::value::RawValue;
use tallyline_protocol::{PaymentId, Sway, Timestamp, ValidatorIndex};

use crate::workload::Kind;

/// Something that the fleet or a reader saw.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    Sent {
        id: PaymentId,
        payer: u64,
        offset: u64,
        amount: u64,
        limit: u64,
        kind: Kind,
        due: Timestamp,
    },
    Receipt {
        id: PaymentId,
        timestamp: Timestamp,
        sway: Sway,
        at: Timestamp,
    },
    Pending {
        id: PaymentId,
    },
    Confirmed {
        id: PaymentId,
        timestamp: Timestamp,
        sway: Sway,
        historical: bool,
    },
    Dead {
        id: PaymentId,
    },
    PastPerfect {
        timestamp: Timestamp,
    },
    /// The reader promises nothing about payments issued up to this time.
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
    },
    /// How far the reader had followed a validator when it stopped.
    Head {
        validator: ValidatorIndex,
        timestamp: Timestamp,
    },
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
    pub at_us: Option<u64>,
    pub timestamp: Option<u64>,
    pub min: Option<u64>,
    pub max: Option<u64>,
    #[serde(default)]
    pub historical: bool,
    pub validator: Option<u16>,
    pub from: Option<u64>,
    pub to: Option<u64>,
}

impl Event {
    /// Writes the line. It is spelled out because a reader writes up to a million of them a second.
    pub fn write(&self, out: &mut impl Write) -> io::Result<()> {
        let mut line = Object(out);
        match *self {
            Self::Sent { id, payer, offset, amount, limit, kind, due } => {
                line.event("sent")?.id(&id)?.number("payer", payer)?.number("offset", offset)?;
                line.number("amount", amount)?
                    .number("limit", limit)?
                    .text("kind", kind.name().as_bytes())?;
                line.number("due_us", due.0)?
            }
            Self::Receipt { id, timestamp, sway, at } => {
                line.event("receipt")?.id(&id)?.timing(timestamp, sway)?.number("at_us", at.0)?
            }
            Self::Pending { id } => line.event("pending")?.id(&id)?,
            Self::Confirmed { id, timestamp, sway, historical } => {
                let flag: &[u8] = if historical { b",\"historical\":true" } else { b"" };
                line.event("confirmed")?.id(&id)?.timing(timestamp, sway)?.put(&[flag])?
            }
            Self::Dead { id } => line.event("dead")?.id(&id)?,
            Self::PastPerfect { timestamp } => {
                line.event("past_perfect")?.number("timestamp", timestamp.0)?
            }
            Self::Horizon { timestamp } => line.event("horizon")?.number("timestamp", timestamp.0)?,
            Self::Gap { validator, from, to } => {
                line.event("gap")?.validator(validator)?.number("from", from.0)?.number("to", to.0)?
            }
            Self::Evidence { validator } => line.event("evidence")?.validator(validator)?,
            Self::Head { validator, timestamp } => {
                line.event("head")?.validator(validator)?.number("timestamp", timestamp.0)?
            }
        };
        out.write_all(b"}\n")
    }
}

/// A JSON object being written. No name or text given to it needs escaping.
struct Object<'a, W>(&'a mut W);

impl<W: Write> Object<'_, W> {
    fn put(&mut self, parts: &[&[u8]]) -> io::Result<&mut Self> {
        parts.iter().try_for_each(|part| self.0.write_all(part)).map(|()| self)
    }

    fn event(&mut self, name: &str) -> io::Result<&mut Self> {
        self.put(&[b"{\"event\":\"", name.as_bytes(), b"\""])
    }

    fn text(&mut self, name: &str, text: &[u8]) -> io::Result<&mut Self> {
        self.put(&[b",\"", name.as_bytes(), b"\":\"", text, b"\""])
    }

    fn number(&mut self, name: &str, number: u64) -> io::Result<&mut Self> {
        self.put(&[b",\"", name.as_bytes(), b"\":", itoa::Buffer::new().format(number).as_bytes()])
    }

    fn id(&mut self, id: &PaymentId) -> io::Result<&mut Self> {
        let mut digits = [0; 64];
        hex::encode_to_slice(id.0, &mut digits).expect("two digits a byte");
        self.text("id", &digits)
    }

    fn validator(&mut self, validator: ValidatorIndex) -> io::Result<&mut Self> {
        self.number("validator", validator.0.into())
    }

    fn timing(&mut self, timestamp: Timestamp, sway: Sway) -> io::Result<&mut Self> {
        self.number("timestamp", timestamp.0)?.number("min", sway.min.0)?;
        match sway.max {
            Some(max) => self.number("max", max.0),
            None => self.put(&[b",\"max\":null"]),
        }
    }
}

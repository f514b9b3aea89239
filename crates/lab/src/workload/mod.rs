//! What the fleet is to pay, and when. Nothing here touches the network.
//!
//! [`Row`]s come from a trace or from a built-in shape. Each is given a range of its payer's line, becoming an
//! [`Order`], and is then signed. All three steps stream, so memory does not grow with the length of a run.

mod lines;
mod shape;
mod signer;
#[cfg(test)]
mod tests;
mod trace;

use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyline_protocol::Reference;

use crate::usage::Usage;
use lines::Lines;
pub use lines::Order;
pub use shape::{BuiltIn, During, Shape};
pub use signer::{ONWARD, Signed, Signer};

/// What a row of load does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// One payment.
    Pay,
    /// One payment, and the same again a second later by another gateway.
    Resend,
    /// One payment, by two gateways at once.
    Hedge,
    /// Two payments for one range, raced.
    DoubleSpend,
    /// A payment that reaches beyond its allowance.
    Overdraft,
    /// A payment with a false signature.
    Forged,
}

/// One row of a trace.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Row {
    /// When it is due, from the start of the load.
    pub at_us: u64,
    /// Who pays.
    pub payer: u64,
    /// Who is paid.
    pub payee: u64,
    /// How much.
    pub amount: u64,
    /// What it does.
    pub kind: Kind,
    /// The gateway to try first.
    #[serde(default)]
    pub gateway: Option<usize>,
}

/// One of several machines that share a load. All of a payer's rows go to one of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    /// Which one, from zero.
    pub index: u64,
    /// How many there are.
    pub count: u64,
}

/// Where rows come from.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Source {
    /// A shape of our own.
    BuiltIn(BuiltIn),
    /// A CSV file.
    Trace(PathBuf),
}

/// One shard's load.
pub struct Workload {
    /// The orders, by due time.
    pub orders: Box<dyn Iterator<Item = Order> + Send>,
    /// About how many there are.
    pub expected_orders: u64,
    /// None is due later than this.
    pub duration: Duration,
}

impl Kind {
    const ALL: [Self; 6] =
        [Self::Pay, Self::Resend, Self::Hedge, Self::DoubleSpend, Self::Overdraft, Self::Forged];

    /// Whether the network owes this payment a receipt.
    pub fn is_honest(self) -> bool {
        matches!(self, Self::Pay | Self::Resend | Self::Hedge)
    }

    /// Whether nobody may ever confirm this payment.
    pub fn is_invalid(self) -> bool {
        matches!(self, Self::Overdraft | Self::Forged)
    }

    /// A reference that makes a payment's id unique, and lets a reader tell the fleet's payments apart.
    fn reference(self, row: u64, rival: bool) -> Reference {
        let mut bytes = [b'L', self as u8, u8::from(rival), 0, 0, 0, 0, 0];
        bytes[3..].copy_from_slice(&row.to_le_bytes()[..5]);
        Reference::new(&bytes).expect("eight bytes fit")
    }

    /// The same as the label of a payment request, with which the request's reference begins.
    pub fn label(self, row: u64) -> String {
        format!("L{}-{row}", self as u8)
    }

    /// The kind of the fleet's payment that has this reference.
    pub fn of(reference: &Reference) -> Option<Self> {
        let kind = match *reference.as_bytes() {
            [b'L', digit @ b'0'..=b'9', b'-', ..] => digit - b'0',
            [b'L', kind, _, _, _, _, _, _] => kind,
            _ => return None,
        };
        Self::ALL.get(usize::from(kind)).copied()
    }
}

impl Shard {
    /// The whole load.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// This shard's own gateways, out of `gateways`. If shards outnumber them, it shares one.
    pub fn gateways(self, gateways: usize) -> Vec<usize> {
        (self.index as usize % gateways..gateways).step_by(self.count as usize).collect()
    }

    /// Whether this shard sends the payments of an account, and keeps its till.
    pub fn holds(self, account: u64) -> bool {
        scatter(account) % self.count == self.index
    }
}

impl FromStr for Shard {
    type Err = &'static str;

    /// `K/K` is the same as `0/K`, so machines may count from zero or from one.
    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(index, count): (&str, &str)| index.parse::<u64>().ok().zip(count.parse().ok());
        match text.split_once('/').and_then(parse) {
            Some((index, count @ 1..)) if index <= count => Ok(Self { index: index % count, count }),
            _ => Err("a shard is I/K, such as 0/4"),
        }
    }
}

impl Workload {
    /// The mean number of orders a second.
    pub fn rate(&self) -> f64 {
        self.expected_orders as f64 / self.duration.as_secs_f64().max(1.0)
    }

    /// Prepares one shard of `source`. A trace is read through first, so a bad row stops the run before it starts.
    pub fn open(source: &Source, shard: Shard) -> Result<Self, Usage> {
        let (mut lines, mut expected_orders, mut duration) = (Lines::exact(), 0, Duration::ZERO);
        match source {
            Source::BuiltIn(load) if !load.is_funded_exactly => {
                (lines, expected_orders) = (Lines::ample(), load.count() / shard.count);
            }
            _ => {
                for row in source.rows()? {
                    let row = row?;
                    duration = Duration::from_micros(row.at_us);
                    if shard.holds(row.payer) {
                        lines.fund(&row).map_err(Usage)?;
                        expected_orders += 1;
                    }
                }
            }
        }
        if let Source::BuiltIn(load) = source {
            duration = Duration::from_secs_f64(load.seconds);
        }
        let rows = source.rows()?.map(|row| row.expect("the trace changed during the run"));
        Ok(Self { orders: Box::new(lines.place(rows, shard)), expected_orders, duration })
    }
}

impl Source {
    /// The rows of all shards, by due time.
    pub fn rows(&self) -> Result<Box<dyn Iterator<Item = Result<Row, Usage>> + Send>, Usage> {
        Ok(match self {
            Self::BuiltIn(load) => Box::new(load.rows().map(Ok)),
            Self::Trace(path) => Box::new(trace::rows(path)?),
        })
    }
}

impl Row {
    /// What its payer must be given for it.
    pub fn funds(&self) -> u64 {
        if self.kind == Kind::Overdraft { 0 } else { self.amount }
    }

    /// Who is paid by the second payment of a double spend.
    pub fn rivals_payee(&self) -> u64 {
        !self.payee
    }
}

/// Spreads consecutive numbers evenly, the same way on every machine (the finaliser of SplitMix64).
pub fn scatter(number: u64) -> u64 {
    let number = number.wrapping_add(0x9e37_79b9_7f4a_7c15);
    let number = (number ^ number >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let number = (number ^ number >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    number ^ number >> 31
}

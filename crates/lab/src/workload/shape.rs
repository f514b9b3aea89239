//! Built-in load. The same seed gives the same rows on every machine, so shards need not talk to each other.

use std::str::FromStr;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use serde::{Deserialize, Serialize};

use super::{Kind, Row};

/// Arrivals are random within slices of this length, and each slice has its exact share of the rate.
const SLICE_US: u64 = 250_000;
/// The share of payments made by busy payers. Of 14 million wallets, the busiest makes 0.4% of all payments.
const BUSY_PAYERS_SHARE: f64 = 0.1;
const LARGEST_AMOUNT: u64 = 50_000;

/// How built-in load is spread over payers, payees, gateways and time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
pub enum Shape {
    /// A few payers and payees are far busier than the rest.
    Uneven,
    /// One payer makes the hot share of all payments.
    HotPayer,
    /// One merchant takes the hot share.
    HotMerchant,
    /// One payer makes the hot share, and one merchant takes half of all payments.
    HotPair,
    /// Gateway 0 is tried first for the hot share.
    HotGateway,
    /// One payment, then silence for half of the time, then the full rate at once.
    Burst,
    /// No payer pays twice.
    NewPayers,
    /// Every wallet pays in turn, so validators soon hold all the accounts.
    InTurn,
}

/// A value that holds for part of a load, written `FROM_S..TO_S=VALUE`.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct During {
    from_us: u64,
    to_us: u64,
    value: f64,
}

impl FromStr for During {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = |text: &str| text.parse().ok().filter(|number| (0.0..1e6).contains(number));
        let micros = |text| number(text).map(|seconds: f64| (seconds * 1e6) as u64);
        let parse = || {
            let ((from, to), value) =
                text.split_once('=').and_then(|(span, value)| span.split_once("..").zip(Some(value)))?;
            Some(Self { from_us: micros(from)?, to_us: micros(to)?, value: number(value)? })
        };
        parse().filter(|it| it.from_us <= it.to_us).ok_or("write it as FROM_S..TO_S=VALUE, such as 5..8=1.5")
    }
}

/// The description of a built-in load.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct BuiltIn {
    /// Payments a second, over all shards.
    pub rate: f64,
    /// For how long.
    pub seconds: f64,
    /// How many accounts pay.
    pub wallets: u64,
    /// How many are paid.
    pub merchants: u64,
    /// How it is spread.
    pub shape: Shape,
    /// The share that a hot shape gives to its one payer, merchant or gateway.
    pub hot_share: f64,
    /// The share of rows that are not plain payments, split evenly among the other kinds.
    pub mischief_share: f64,
    /// A time in which the rate is multiplied.
    pub scale: During,
    /// A time in which a percentage of the plain payments are resent or hedged instead.
    pub copies: During,
    /// Whether each payer has just what its rows add up to, as in a trace, and not plenty.
    pub is_funded_exactly: bool,
    /// Decides everything else.
    pub seed: u64,
}

impl BuiltIn {
    /// How many rows there are.
    pub fn count(&self) -> u64 {
        self.due_before(self.end_us())
    }

    /// The rows, by due time.
    pub fn rows(self) -> impl Iterator<Item = Row> + Send {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(self.seed);
        (0..self.end_us().div_ceil(SLICE_US)).flat_map(move |slice| {
            let (from, to) = (slice * SLICE_US, self.end_us().min((slice + 1) * SLICE_US));
            let numbers = self.due_before(from)..self.due_before(to);
            let mut times: Vec<_> = numbers.clone().map(|_| random.random_range(from..to)).collect();
            times.sort_unstable();
            numbers.zip(times).map(|(number, at_us)| self.row(number, at_us, &mut random)).collect::<Vec<_>>()
        })
    }

    fn end_us(&self) -> u64 {
        (self.seconds * 1e6) as u64
    }

    fn due_before(&self, at_us: u64) -> u64 {
        let (opening, silence_us) = match self.shape {
            Shape::Burst => (u64::from(at_us > 0), self.end_us() / 2 / SLICE_US * SLICE_US),
            _ => (0, 0),
        };
        let During { from_us, to_us, value: factor } = self.scale;
        let scaled_us = at_us.min(to_us).saturating_sub(from_us.max(silence_us));
        let usual_us = at_us.saturating_sub(silence_us) - scaled_us;
        opening + (self.rate * (usual_us as f64 + scaled_us as f64 * factor) / 1e6).round() as u64
    }

    fn row(&self, number: u64, at_us: u64, random: &mut Xoshiro256PlusPlus) -> Row {
        let hot = random.random_bool(self.hot_share).then_some(self.shape);
        let payer = match hot {
            _ if self.shape == Shape::NewPayers => number,
            _ if self.shape == Shape::InTurn => number % self.wallets,
            Some(Shape::HotPayer | Shape::HotPair) => 0,
            _ if random.random_bool(BUSY_PAYERS_SHARE) => zipf(self.wallets, random),
            _ => random.random_range(0..self.wallets),
        };
        let merchant = match hot {
            Some(Shape::HotMerchant) => 0,
            _ if self.shape == Shape::HotPair && random.random() => 0,
            _ => zipf(self.merchants, random),
        };
        let mischief = random.random_bool(self.mischief_share);
        Row {
            at_us,
            payer: self.merchants + payer,
            payee: merchant,
            amount: 1 + zipf(LARGEST_AMOUNT, random),
            kind: if mischief {
                Kind::ALL[random.random_range(1..Kind::ALL.len())]
            } else {
                self.honest_kind(at_us, random)
            },
            gateway: (hot == Some(Shape::HotGateway)).then_some(0),
        }
    }

    fn honest_kind(&self, at_us: u64, random: &mut Xoshiro256PlusPlus) -> Kind {
        let During { from_us, to_us, value: percent } = self.copies;
        if (from_us..to_us).contains(&at_us) && random.random_range(0.0..100.0) < percent {
            if random.random() { Kind::Resend } else { Kind::Hedge }
        } else {
            Kind::Pay
        }
    }
}

/// A number below `count`, where `k` is about `k + 1` times rarer than zero.
fn zipf(count: u64, random: &mut Xoshiro256PlusPlus) -> u64 {
    (((count + 1) as f64).powf(random.random()) as u64).clamp(1, count) - 1
}

//! What the checker keeps of the payments that were sent: each one's claim, or a second's checksum.

use std::collections::BTreeMap;

use crate::history::Stage;
use crate::workload::Kind;

/// What the fleet said of a payment when it sent it.
#[derive(Clone, Copy, Debug)]
pub struct Claim {
    pub payer: u64,
    pub offset: u64,
    pub amount: u64,
    pub limit: u64,
    pub kind: Kind,
    pub due_us: u64,
    pub deadline_us: Option<u64>,
}

/// Some payments, as their number and the wrapping sum of their ids.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Checksum {
    pub count: u64,
    pub sum: u64,
}

/// One observer's census, by stage and second.
pub type Census = BTreeMap<(Stage, u64), Checksum>;

impl Claim {
    pub fn end(&self) -> u128 {
        u128::from(self.offset) + u128::from(self.amount)
    }
}

impl Checksum {
    pub fn add(&mut self, other: Self) {
        *self = Self { count: self.count + other.count, sum: self.sum.wrapping_add(other.sum) };
    }
}

//! The payments that a sampled history only counts: did each reader confirm just those that the fleets paid?
//!
//! A sum cannot show that one set lies within another. So a reader passes a second only if it has exactly the payments
//! with receipts, or exactly those that were sent.

use std::collections::BTreeSet;

use serde::Serialize;

use super::claims::Census;
use super::findings::{Findings, Promise};
use super::observer::{Observer, Role};
use crate::history::Stage;

/// What the census shows of all honest payments, in the sample or not.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Totals {
    /// How many were sent.
    pub sent: u64,
    /// How many have a receipt.
    pub receipts: u64,
    /// The readers lack this many of those between them, or may: a second that differs counts as one at least.
    pub unconverged: u64,
}

/// Compares every reader's census with the fleets'. There is nothing to say if no fleet took one.
pub fn check(observers: &[Observer], others_paid: bool, findings: &mut Findings) -> Option<Totals> {
    let of_role = |role| observers.iter().filter(move |observer| observer.role == role);
    let mut fleets = Census::new();
    for (key, checksum) in of_role(Role::Fleet).flat_map(|fleet| &fleet.census) {
        fleets.entry(*key).or_default().add(*checksum);
    }
    fleets.first_key_value()?;
    let seconds: BTreeSet<_> = observers.iter().flat_map(|it| it.census.keys().map(|key| key.1)).collect();
    let mut totals = Totals::default();
    for second in seconds {
        let of = |census: &Census, stage| census.get(&(stage, second)).copied().unwrap_or_default();
        let (sent, receipts) = (of(&fleets, Stage::Sent), of(&fleets, Stage::Confirmed));
        totals.sent += sent.count;
        totals.receipts += receipts.count;
        for Observer { name, census, .. } in of_role(Role::Reader) {
            let read = of(census, Stage::Confirmed);
            if read == sent || read == receipts {
                continue;
            } else if read.count < sent.count {
                totals.unconverged += receipts.count.saturating_sub(read.count).max(1);
            } else if !others_paid {
                let what = format_args!("{name} confirmed a payment of second {second} twice, or unsent");
                findings.add(Promise::P8, what);
            }
        }
    }
    Some(totals)
}

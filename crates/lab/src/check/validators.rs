//! P5 and P6: an honest validator gives no evidence against itself, and owns up to the time it was away.

use std::collections::{BTreeMap, BTreeSet};

use super::findings::{Findings, Promise};
use super::money::Sent;
use super::observer::Observer;
use crate::history::{Manifest, Outage};

/// A validator cannot tell a shorter absence from a busy machine.
const SHORTEST_OUTAGE_US: u64 = 2_000_000;
/// Signals take a moment to act.
const EDGE_US: u64 = 250_000;

pub fn accused(observers: &[Observer]) -> Vec<u16> {
    let all: BTreeSet<_> = observers.iter().flat_map(|observer| &observer.accused).copied().collect();
    all.into_iter().collect()
}

pub fn check(observers: &[Observer], manifest: &Manifest, findings: &mut Findings) {
    for validator in accused(observers).into_iter().filter(|accused| !manifest.liars.contains(accused)) {
        findings.add(Promise::P5, format_args!("there is evidence against honest validator {validator}"));
    }
    let long = manifest.outages.iter().filter(|outage| outage.to >= outage.from + SHORTEST_OUTAGE_US);
    for &Outage { validator, from, to } in long {
        let followed = |reader: &&Observer| reader.heads.get(&validator).is_some_and(|head| *head > to);
        for reader in observers.iter().filter(followed) {
            let extend = |reach: u64, gap: &(u64, u64)| if gap.0 <= reach { reach.max(gap.1) } else { reach };
            if reader.gaps.get(&validator).into_iter().flatten().fold(from + EDGE_US, extend) < to - EDGE_US {
                let name = &reader.name;
                let what = format_args!("{name} saw no gap of validator {validator} from {from} to {to}");
                findings.add(Promise::P6, what);
            }
        }
    }
}

/// A reader that has forgotten a payment finds no evidence in a vote for its rival, but the history remembers.
pub fn check_voters(observers: &[Observer], sent: &Sent, manifest: &Manifest, findings: &mut Findings) {
    let mut ballots = BTreeMap::<_, BTreeSet<_>>::new();
    for (id, validators) in observers.iter().flat_map(|observer| &observer.voters) {
        let Some(claim) = sent.0.get(id) else { continue };
        for validator in validators.iter().filter(|validator| !manifest.liars.contains(validator)) {
            ballots.entry((validator, claim.payer, claim.offset)).or_default().insert(id);
        }
    }
    for ((validator, payer, offset), _) in ballots.into_iter().filter(|(_, ids)| ids.len() > 1) {
        let what = format_args!("validator {validator} stamped two payments of payer {payer} at {offset}");
        findings.add(Promise::P5, what);
    }
}

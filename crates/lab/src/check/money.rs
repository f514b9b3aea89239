//! P8: whatever anybody confirmed was really sent, was valid, and claims money that nothing else confirmed claims.

use foldhash::HashMap;
use rayon::prelude::*;

use super::claims::Claim;
use super::findings::{Findings, Promise};
use super::id::Id;
use super::observer::{Observer, Role};
use crate::workload::Kind;

/// Every payment that any fleet sent.
pub struct Sent(pub HashMap<Id, Claim>);

impl Sent {
    pub fn gather(observers: &[Observer], findings: &mut Findings) -> Self {
        let mut sent = HashMap::<Id, Claim>::default();
        sent.reserve(observers.iter().map(|observer| observer.sent.len()).sum());
        for &(id, claim) in observers.iter().flat_map(|observer| &observer.sent) {
            let first = sent.entry(id).or_insert(claim);
            if (first.payer, first.offset, first.amount) != (claim.payer, claim.offset, claim.amount) {
                findings.add(Promise::P8, format_args!("{id} was sent for two different ranges"));
            }
            // An id leaves out the payer's signature, so a forgery can share one with a true payment.
            if first.kind == Kind::Forged {
                *first = claim;
            }
        }
        Self(sent)
    }

    /// How many honest payments were sent, and how many of them have a receipt.
    pub fn count_honest(&self, observers: &[Observer]) -> (u64, u64) {
        let fleets: Vec<_> = observers.iter().filter(|observer| observer.role == Role::Fleet).collect();
        let honest = self.0.par_iter().filter(|(_, claim)| claim.kind.is_honest());
        honest
            .map(|(id, _)| (1, u64::from(fleets.iter().any(|fleet| confirms(fleet, id)))))
            .reduce(|| (0, 0), |a, b| (a.0 + b.0, a.1 + b.1))
    }
}

pub fn check(observers: &[Observer], sent: &Sent, others_paid: bool) -> Findings {
    let mut findings = Findings::default();
    let has_fleet = observers.iter().any(|observer| observer.role == Role::Fleet);
    let is_aside = |id| observers.iter().any(|observer| observer.asides.contains(id));
    for observer in observers.iter().filter(|seen| seen.role == Role::Fleet || has_fleet && !others_paid) {
        let unsent = observer
            .payments
            .par_iter()
            .filter(|(id, knew)| knew.timing.is_some() && !sent.0.contains_key(id) && !is_aside(*id));
        for (id, _) in unsent.collect::<Vec<_>>() {
            findings.add(Promise::P8, format_args!("{} confirmed {id}, which nobody sent", observer.name));
        }
    }

    let mut confirmed: Vec<_> =
        sent.0.par_iter().filter(|(id, _)| observers.iter().any(|seen| confirms(seen, id))).collect();
    confirmed.par_sort_unstable_by_key(|(id, claim)| (claim.payer, claim.offset, *id));
    let mut furthest: Option<(&Id, &Claim)> = None;
    for (id, claim) in confirmed {
        if claim.kind.is_invalid() {
            findings.add(Promise::P8, format_args!("{id} is confirmed, and its kind is {:?}", claim.kind));
        } else if claim.end() > u128::from(claim.limit) {
            findings.add(Promise::P8, format_args!("{id} is confirmed beyond its allowance"));
        }
        let earlier = furthest.filter(|(_, earlier)| earlier.payer == claim.payer);
        if let Some((rival, _)) = earlier.filter(|(_, earlier)| earlier.end() > u128::from(claim.offset)) {
            findings.add(Promise::P8, format_args!("{rival} and {id} are both confirmed for the same money"));
        }
        furthest = earlier.filter(|(_, earlier)| earlier.end() >= claim.end()).or(Some((id, claim)));
    }
    findings
}

fn confirms(observer: &Observer, id: &Id) -> bool {
    observer.payments.get(id).is_some_and(|knew| knew.timing.is_some())
}

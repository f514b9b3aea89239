//! P1, P2 and P3 between observers: what one of them says of a payment binds all the others.
//!
//! P2 needs no pairs of payments. If a reader puts A's maximum below B's minimum, and every observer's timestamps
//! lie in those ranges, then every observer has A before B.

use rayon::prelude::*;

use super::claims::Claim;
use super::findings::{Findings, Promise};
use super::id::Id;
use super::money::Sent;
use super::observer::{Knowledge, Observer, Role, Timing};
use crate::workload::Kind;

/// How far a confirmed timestamp may stray from the time between sending and receipt, on one clock.
const CLOCK_SLACK_US: u64 = 50_000;
/// How far apart the clocks of honest validators may be.
const SKEW_US: u64 = 4_000_000;

/// Judges every payment that any observer knows.
pub fn compare(observers: &[Observer], sent: &Sent, one_clock: bool) -> Judge {
    // Each payment is judged once, on behalf of the first observer that knows it.
    let ids = observers.par_iter().enumerate().flat_map(|(position, observer)| {
        let is_new = move |id: &&Id| !observers[..position].iter().any(|seen| seen.payments.contains_key(id));
        observer.payments.par_iter().map(|(id, _)| id).filter(is_new)
    });
    let judge = |mut judge: Judge, id: &Id| {
        let views: Vec<_> = observers.iter().map(|observer| (observer, observer.payments.get(id))).collect();
        judge.payment(id, sent.0.get(id), &views, one_clock);
        judge
    };
    ids.fold(Judge::default, judge).reduce(Judge::default, |mut total, part| {
        total.unconverged += part.unconverged;
        total.unconverged_rivals += part.unconverged_rivals;
        total.findings.absorb(part.findings);
        total
    })
}

#[derive(Default)]
pub struct Judge {
    /// How often a reader lacks a confirmation that another observer has.
    pub unconverged: u64,
    /// How often that is of a double spend.
    pub unconverged_rivals: u64,
    pub findings: Findings,
}

type View<'a> = (&'a Observer, Option<&'a Knowledge>);

impl Judge {
    fn payment(&mut self, id: &Id, claim: Option<&Claim>, views: &[View], one_clock: bool) {
        let timings = || views.iter().filter_map(|(_, knew)| knew.and_then(|knew| knew.timing));
        let timing = timings().reduce(Timing::merged);
        let mourner = views.iter().find(|(_, knew)| knew.is_some_and(|knew| knew.dead));
        if let Some((Observer { name, died_at, past_perfect, .. }, _)) = mourner {
            // A reader's word has no time, and past-perfect time trails the votes that it has read.
            let dead_by = died_at.get(id).copied().unwrap_or(past_perfect.saturating_add(SKEW_US));
            let dead_by = dead_by.saturating_add(if one_clock { CLOCK_SLACK_US } else { SKEW_US });
            let is_alive = |claim: &Claim| claim.deadline_us.is_none_or(|deadline| dead_by <= deadline);
            if timing.is_some() {
                self.findings.add(Promise::P1, format_args!("{id} is confirmed, and {name} calls it dead"));
            } else if claim.is_some_and(|claim| claim.kind.is_honest() && is_alive(claim)) {
                self.findings.add(
                    Promise::P1,
                    format_args!("{id} has time left and no rival, and {name} calls it dead"),
                );
            }
        }
        let Some(timing) = timing else { return };
        if !timing.agrees() && timings().all(|own| own.agrees()) {
            self.findings.add(Promise::P2, format_args!("between them, observers gave {id} {timing}"));
        }
        for &(observer, knew) in views {
            match (observer.role, claim) {
                (Role::Reader, _) => self.past_perfection(id, claim, timing, (observer, knew)),
                (Role::Fleet, Some(claim)) if one_clock => self.true_time(id, claim, knew),
                (Role::Fleet, _) => {}
            }
        }
    }

    fn past_perfection(&mut self, id: &Id, claim: Option<&Claim>, timing: Timing, (reader, knew): View) {
        let own = knew.and_then(|knew| knew.timing);
        let unlisted_until = reader.lost.get(id).copied().unwrap_or(reader.past_perfect);
        let closed = knew.map_or(unlisted_until, |knew| knew.first_seen);
        let due_us = claim.map(|claim| claim.due_us);
        // No payment is stamped before it is due. Of one that no fleet here sent, only the ranges say when it was.
        if reader.start > 0 && due_us.unwrap_or(timing.min) <= reader.start {
            return;
        }
        if reader.earlier.contains(id) {
            let what = format_args!("{} calls {id} earlier than its start, which it is not", reader.name);
            return self.findings.add(Promise::P1, what);
        }
        // A horizon widens a reader's own range, and excuses nothing else.
        let is_below_horizon =
            knew.and_then(|knew| knew.historical_below).is_some_and(|it| due_us <= Some(it));
        let lowest =
            own.filter(|_| !is_below_horizon).map_or(timing.earliest, |own| own.min.min(timing.earliest));
        if own.is_none() {
            self.unconverged += 1;
            self.unconverged_rivals += u64::from(claim.is_some_and(|claim| claim.kind == Kind::DoubleSpend));
        }
        if lowest < closed {
            let name = &reader.name;
            let what = format_args!("{name} reported {closed} before listing {id}, which reaches {lowest}");
            self.findings.add(Promise::P3, what);
        }
    }

    /// A median of votes lies between two honest ones, and those were made while the payer waited.
    fn true_time(&mut self, id: &Id, claim: &Claim, knew: Option<&Knowledge>) {
        let Some(&Knowledge { timing: Some(own), first_seen: at_us, .. }) = knew else { return };
        let due_us = claim.due_us;
        if own.earliest < due_us.saturating_sub(CLOCK_SLACK_US)
            || own.earliest > at_us.saturating_add(CLOCK_SLACK_US)
        {
            let what = format_args!("{id} was due at {due_us} and had a receipt at {at_us}, with {own}");
            self.findings.add(Promise::P1, what);
        }
    }
}

//! The report: one function of the [`Part`]s that fleets, readers and hosts measured, on one machine or on many.
//!
//! A latency of `None`, or `null`, is infinite: that quantile falls among payments that were never answered.

mod clients;
mod costs;
mod latency;
mod legs;
mod parts;
mod reader;
mod recovery;
mod scheme;
#[cfg(test)]
mod tests;
mod text;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::Serialize;
use tallyline_protocol::Timestamp;

use crate::check::Verdict;
use crate::clock::second_of;
use crate::flood::Flooded;
pub use clients::{Clients, Played, Traffic};
use costs::{ByRole, Costs};
pub use latency::Latencies;
pub use parts::{Archived, Hosted, Paid, Part, Restart, Sample, Samples, Second, Tally, Watched};
pub use parts::{Balanced, Heard, Sold, Spent};
pub use parts::{NodeCounts, Timed, TimedSale};
pub use reader::Reader;
use recovery::Recovery;
pub use scheme::Scheme;

/// What a run measured.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// How many payments of each kind there were, and what became of them.
    #[serde(flatten)]
    pub tally: Tally,
    /// How many safety violations the history shows, if it was checked.
    pub violations: Option<u64>,
    /// From due time to the payer's verified receipt.
    #[serde(flatten)]
    pub payer: Quantiles,
    /// The highest p99 among the payments due in any one second.
    pub worst_second_p99_ms: Option<f64>,
    /// Honest payments that took over 200 ms, or for ever.
    pub over_200ms: u64,
    /// Honest payments that took over a second, or for ever.
    pub over_1s: u64,
    /// The waits of new payments after the last outage, if the faults made one.
    pub after_outage: Option<Recovery>,
    /// From due time to the verified receipt, for stand-alone wallets alone.
    pub standalone_latency: Quantiles,
    /// For the same wallets, from their first request that no gateway refused. It leaves out those with no receipt.
    pub admitted_latency: Quantiles,
    /// From due time to the slowest reader's confirmation. It is `null` too if there was no reader.
    pub payee_p99_ms: Option<f64>,
    /// Banks, tills and the books, if the whole scheme ran.
    #[serde(flatten)]
    pub scheme: Option<Scheme>,
    /// The largest stand-alone receipt.
    pub receipt_bytes: Option<usize>,
    /// For each role, one process's mean CPU time during the load, divided by the payments confirmed.
    pub cpu_us_per_payment: ByRole,
    /// For each role, the mean of its processes' peak resident memory.
    pub rss_mib: ByRole,
    /// For each role, the cores that its busiest process used.
    pub busiest_cores: ByRole,
    /// How long after its due time the fleet sent a payment. It is part of every latency above.
    pub fleet_lateness: Quantiles,
    /// Each full reader.
    pub readers: Vec<Reader>,
    /// Each archive that was running at the end.
    pub archives: Vec<Archived>,
    /// The nodes that ended when no fault called for it.
    pub crashed: Vec<String>,
    /// Each start of a validator after a fault.
    pub restarts: Vec<Restart>,
    /// The flood that ran beside the load, if any.
    pub flood: Option<Flooded>,
    /// What the checker found.
    pub check: Option<Verdict>,
    /// When the load began.
    pub start: Timestamp,
    /// From then to the last receipt.
    pub elapsed_s: f64,
    /// Each shard's own p99, to find a slow machine.
    pub shard_p99_ms: Vec<Option<f64>>,
    /// Second by second.
    pub seconds: Vec<SecondSummary>,
    /// How many honest payments got their receipts in each second from the start, whenever they were due.
    pub completed: Vec<u64>,
    /// The same for their proofs of death.
    pub died: Vec<u64>,
}

/// A distribution in brief.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Quantiles {
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub p999_ms: Option<f64>,
    pub max_ms: Option<f64>,
}

/// The honest payments due in one second.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct SecondSummary {
    /// From the start.
    pub at_s: u64,
    pub due: u64,
    pub confirmed: u64,
    #[serde(flatten)]
    pub payer: Quantiles,
}

/// The time in which the load ran.
#[derive(Clone, Copy, Debug)]
pub struct Window {
    pub start: Timestamp,
    pub end: Timestamp,
}

impl Report {
    /// Adds up the parts of one run.
    pub fn merge(parts: &[Part], check: Option<Verdict>) -> Self {
        let (mut fleets, mut watchers, mut hosts, mut archives) = (vec![], vec![], vec![], vec![]);
        let (mut flood, mut merchants, mut books, mut returned) = (None, vec![], None, None);
        parts.iter().for_each(|part| match part {
            Part::Paid(paid) => fleets.push(&**paid),
            Part::Watched(watched) => watchers.push(&**watched),
            Part::Hosted(hosted) => hosts.push(hosted),
            Part::Archived(archived) => archives.push(*archived),
            Part::Flooded(flooded) => flood = Some(flooded.clone()),
            Part::Sold(sold) => merchants.push(&**sold),
            Part::Balanced(balanced) => books = Some(balanced.clone()),
            Part::QuorumReturned(at) => returned = Some(*at),
        });
        let start = fleets.iter().map(|fleet| fleet.start).min().unwrap_or_default();
        let window = Window { start, end: fleets.iter().map(|fleet| fleet.end).max().unwrap_or_default() };
        let tally = fleets.iter().fold(Tally::default(), |total, fleet| total + fleet.tally);
        let waits = |fleet: &&Paid| Latencies::sum(fleet.seconds.values().map(|second| &second.waits));
        let by_shard: Vec<_> = fleets.iter().map(waits).collect();
        let all = Latencies::sum(&by_shard);
        let seconds = summarise_seconds(&fleets, start);
        let readers: Vec<_> =
            watchers.iter().map(|watched| Reader::of(watched, window, tally.honest)).collect();

        let by_second = |counts: fn(&Paid) -> &BTreeMap<u64, u64>| {
            let total = |second| fleets.iter().filter_map(|fleet| counts(fleet).get(&second)).sum();
            (second_of(start)..=second_of(window.end)).map(total).collect()
        };
        let costs = Costs::of(&hosts, (&fleets, &merchants), &watchers, window);
        Self {
            tally,
            violations: match &check {
                Some(verdict) => Some(verdict.findings.violations),
                None => fleets.iter().map(|fleet| fleet.violations).sum(),
            },
            payer: Quantiles::of(&all, tally.honest),
            worst_second_p99_ms: worst(seconds.iter().map(|summary| summary.payer.p99_ms)),
            over_200ms: all.count_above(Duration::from_millis(200)) + tally.honest - tally.honest_confirmed,
            over_1s: all.count_above(Duration::from_secs(1)) + tally.honest - tally.honest_confirmed,
            after_outage: returned.map(|at| Recovery::of(&fleets, &merchants, start, at)),
            standalone_latency: Quantiles::of_all(fleets.iter().map(|it| &it.standalone), tally.standalone),
            admitted_latency: Quantiles::of_all(fleets.iter().map(|fleet| &fleet.admitted), 0),
            payee_p99_ms: worst(readers.iter().map(|reader| reader.payee.p99_ms)),
            scheme: Scheme::of(&merchants, &fleets, &hosts, books),
            receipt_bytes: fleets.iter().filter_map(|fleet| fleet.receipt_bytes).max(),
            cpu_us_per_payment: costs.cpu_us_per(tally.honest_confirmed),
            rss_mib: costs.rss_mib(),
            busiest_cores: costs.busiest_cores(),
            fleet_lateness: Quantiles::of_all(fleets.iter().map(|fleet| &fleet.lateness), 0),
            readers,
            archives,
            crashed: hosts.iter().flat_map(|host| host.crashed.clone()).collect(),
            restarts: hosts.iter().flat_map(|host| host.restarts.clone()).collect(),
            check,
            start,
            elapsed_s: round(window.seconds()),
            flood,
            shard_p99_ms: (by_shard.iter().zip(&fleets))
                .map(|(waits, fleet)| waits.quantile_ms(0.99, fleet.tally.honest))
                .collect(),
            seconds,
            completed: by_second(|fleet| &fleet.completed),
            died: by_second(|fleet| &fleet.died),
        }
    }

    /// Whether no promise was broken, every payment ended, every honest one that did not expire was confirmed for everyone, and no node crashed.
    pub fn is_success(&self) -> bool {
        let Tally { honest, honest_confirmed, honest_dead, .. } = self.tally;
        // Only a checked history shows that the dead had expired.
        self.violations.unwrap_or(honest_dead) == 0
            && honest_confirmed + honest_dead == honest
            && self.readers.iter().all(|reader| reader.confirmed >= honest_confirmed)
            && self.archives.iter().all(|archive| archive.confirmed >= honest_confirmed + archive.rivals_due)
            && self.check.as_ref().is_none_or(|check| check.has_converged() && check.endings.unended == 0)
            && self.scheme.as_ref().is_none_or(Scheme::is_success)
            && self.crashed.is_empty()
    }
}

impl Quantiles {
    fn of(waits: &Latencies, begun: u64) -> Self {
        let [p50_ms, p99_ms, p999_ms, max_ms] = [0.5, 0.99, 0.999, 1.0].map(|q| waits.quantile_ms(q, begun));
        Self { p50_ms, p99_ms, p999_ms, max_ms }
    }

    fn of_all<'a>(waits: impl IntoIterator<Item = &'a Latencies>, begun: u64) -> Self {
        Self::of(&Latencies::sum(waits), begun)
    }
}

impl Window {
    fn seconds(self) -> f64 {
        self.end.since(self.start).as_secs_f64().max(1e-3)
    }

    fn cores(self, samples: &Samples) -> f64 {
        samples.cpu_us(self.start, self.end) / 1e6 / self.seconds()
    }
}

fn summarise_seconds(fleets: &[&Paid], start: Timestamp) -> Vec<SecondSummary> {
    let mut seconds = BTreeMap::<u64, Second>::new();
    for (second, part) in fleets.iter().flat_map(|fleet| &fleet.seconds) {
        seconds.entry(second - second_of(start)).or_default().absorb(part);
    }
    let summary = |(at_s, Second { due, waits })| SecondSummary {
        at_s,
        due,
        confirmed: Latencies::count(&waits),
        payer: Quantiles::of(&waits, due),
    };
    seconds.into_iter().map(summary).collect()
}

fn worst(latencies: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    latencies.reduce(|a, b| Some(a?.max(b?))).flatten()
}

fn round(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

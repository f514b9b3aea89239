//! The report: one function of the [`Part`]s that fleets, readers and hosts measured, on one machine or on many.
//!
//! A latency of `None`, or `null`, is infinite: that quantile falls among payments that were never answered.

mod latency;
mod parts;
#[cfg(test)]
mod tests;
mod text;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Serialize;
use tallyline_protocol::Timestamp;

use crate::check::Verdict;
use crate::clock::second_of;
use crate::flood::Flooded;
pub use latency::Latencies;
pub use parts::{Archived, Hosted, Paid, Part, Sample, Samples, Second, Tally, Watched};

/// The roles that every report names, measured or not.
const ROLES: [&str; 3] = ["validator", "gateway", "archive"];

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
    /// Honest payments that took over a second, or for ever.
    pub over_1s: u64,
    /// The same for stand-alone wallets alone.
    pub standalone_latency: Quantiles,
    /// From due time to the slowest reader's confirmation. It is `null` too if there was no reader.
    pub payee_p99_ms: Option<f64>,
    /// The largest stand-alone receipt.
    pub receipt_bytes: Option<usize>,
    /// For each role, one process's mean CPU time during the load, divided by the payments confirmed.
    pub cpu_us_per_payment: BTreeMap<String, Option<f64>>,
    /// For each role, the mean of its processes' peak resident memory.
    pub rss_mib: BTreeMap<String, Option<f64>>,
    /// For each role, the cores that its busiest process used.
    pub busiest_cores: BTreeMap<String, Option<f64>>,
    /// How long after its due time the fleet sent a payment. It is part of every latency above.
    pub fleet_lateness: Quantiles,
    /// Each full reader.
    pub readers: Vec<Reader>,
    /// Each archive that was running at the end.
    pub archives: Vec<Archived>,
    /// The nodes that ended when no fault called for it.
    pub crashed: Vec<String>,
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
    pub seconds: Vec<Moment>,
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
pub struct Moment {
    /// From the start.
    pub at_s: u64,
    pub due: u64,
    pub confirmed: u64,
    #[serde(flatten)]
    pub payer: Quantiles,
}

/// One full reader during the load.
#[derive(Clone, Debug, Serialize)]
pub struct Reader {
    /// The fleet's honest payments that it confirmed.
    pub confirmed: u64,
    pub payee: Quantiles,
    pub past_perfect_lag: Quantiles,
    pub cores: f64,
    pub received_mb_s: f64,
    /// The double spends that it confirmed only when shown their receipts.
    pub receipts_shown: u64,
    pub evidence: BTreeSet<u16>,
    /// The validators that declared a gap during the load.
    pub gaps: BTreeSet<u16>,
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
        let mut flood = None;
        parts.iter().for_each(|part| match part {
            Part::Paid(paid) => fleets.push(&**paid),
            Part::Watched(watched) => watchers.push(&**watched),
            Part::Hosted(hosted) => hosts.push(hosted),
            Part::Archived(archived) => archives.push(*archived),
            Part::Flooded(flooded) => flood = Some(flooded.clone()),
        });
        let start = fleets.iter().map(|fleet| fleet.start).min().unwrap_or_default();
        let window = Window { start, end: fleets.iter().map(|fleet| fleet.end).max().unwrap_or_default() };
        let tally = fleets.iter().fold(Tally::default(), |total, fleet| total + fleet.tally);
        let waits = |fleet: &&Paid| Latencies::sum(fleet.seconds.values().map(|second| &second.waits));
        let by_shard: Vec<_> = fleets.iter().map(waits).collect();
        let all = Latencies::sum(&by_shard);
        let seconds = moments(&fleets, start);
        let readers: Vec<_> =
            watchers.iter().map(|watched| Reader::of(watched, window, tally.honest)).collect();

        let nodes = hosts.iter().flat_map(|host| &host.nodes).filter(|(_, samples)| !samples.0.is_empty());
        let processes: Vec<_> = (nodes
            .map(|(name, samples)| (name.split('-').next().unwrap_or(name), samples)))
        .chain(fleets.iter().map(|fleet| ("fleet", &fleet.process)))
        .chain(watchers.iter().map(|watched| ("reader", &watched.process)))
        .collect();
        let confirmed = tally.honest_confirmed.max(1) as f64;
        let mean = |values: &[f64]| values.iter().sum::<f64>() / values.len() as f64;
        let most = |values: &[f64]| values.iter().copied().fold(0.0, f64::max);
        Self {
            tally,
            violations: match &check {
                Some(verdict) => Some(verdict.findings.violations),
                None => fleets.iter().map(|fleet| fleet.violations).sum(),
            },
            payer: Quantiles::of(&all, tally.honest),
            worst_second_p99_ms: worst(seconds.iter().map(|moment| moment.payer.p99_ms)),
            over_1s: all.count_above(Duration::from_secs(1)) + tally.honest - tally.honest_confirmed,
            standalone_latency: Quantiles::of_all(fleets.iter().map(|it| &it.standalone), tally.standalone),
            payee_p99_ms: worst(readers.iter().map(|reader| reader.payee.p99_ms)),
            receipt_bytes: fleets.iter().filter_map(|fleet| fleet.receipt_bytes).max(),
            cpu_us_per_payment: by_role(&processes, |it| it.cpu_us(start, window.end) / confirmed, mean),
            rss_mib: by_role(
                &processes,
                |it| it.peak_rss(start, window.end) as f64 / f64::from(1 << 20),
                mean,
            ),
            busiest_cores: by_role(&processes, |samples| window.cores(samples), most),
            fleet_lateness: Quantiles::of_all(fleets.iter().map(|fleet| &fleet.lateness), 0),
            readers,
            archives,
            crashed: hosts.iter().flat_map(|host| host.crashed.clone()).collect(),
            check,
            start,
            elapsed_s: round(window.seconds()),
            flood,
            shard_p99_ms: (by_shard.iter().zip(&fleets))
                .map(|(waits, fleet)| waits.quantile_ms(0.99, fleet.tally.honest))
                .collect(),
            seconds,
        }
    }

    /// Whether no promise was broken, every honest payment was confirmed for everyone, and no node crashed.
    pub fn is_success(&self) -> bool {
        self.violations.unwrap_or(0) == 0
            && self.tally.honest_confirmed == self.tally.honest
            && self.readers.iter().all(|reader| reader.confirmed >= self.tally.honest)
            && self.archives.iter().all(|archive| archive.confirmed >= self.tally.honest)
            && self.check.as_ref().is_none_or(Verdict::has_converged)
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

impl Reader {
    /// What a reader saw of a load with `honest` payments. Those that it missed are infinitely slow.
    pub fn of(watched: &Watched, window: Window, honest: u64) -> Self {
        let seconds = second_of(window.start)..=second_of(window.end);
        let payee = Latencies::sum(watched.payee.range(seconds.clone()).map(|(_, waits)| waits));
        let lags = watched.past_perfect_lag.range(seconds.clone()).map(|(_, lags)| lags);
        let bytes_before = |second| watched.received_bytes.range(..second).next_back().map_or(0, |it| *it.1);
        let bytes = bytes_before(seconds.end() + 1) - bytes_before(*seconds.start());
        Self {
            confirmed: payee.count(),
            payee: Quantiles::of(&payee, honest),
            past_perfect_lag: Quantiles::of_all(lags, 0),
            cores: round(window.cores(&watched.process)),
            received_mb_s: round(bytes as f64 / 1e6 / window.seconds()),
            receipts_shown: watched.receipts_shown,
            evidence: watched.evidence.clone(),
            gaps: watched.gaps.iter().filter(|gap| *gap.1 > window.start).map(|gap| *gap.0).collect(),
        }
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

fn moments(fleets: &[&Paid], start: Timestamp) -> Vec<Moment> {
    let mut seconds = BTreeMap::<u64, Second>::new();
    for (second, part) in fleets.iter().flat_map(|fleet| &fleet.seconds) {
        let total = seconds.entry(second - second_of(start)).or_default();
        total.due += part.due;
        total.waits.absorb(&part.waits);
    }
    let moment = |(at_s, Second { due, waits })| Moment {
        at_s,
        due,
        confirmed: Latencies::count(&waits),
        payer: Quantiles::of(&waits, due),
    };
    seconds.into_iter().map(moment).collect()
}

fn by_role(
    processes: &[(&str, &Samples)],
    measure: impl Fn(&Samples) -> f64,
    combine: impl Fn(&[f64]) -> f64,
) -> BTreeMap<String, Option<f64>> {
    let mut values: BTreeMap<_, Vec<_>> = ROLES.into_iter().map(|role| (role, Vec::new())).collect();
    processes.iter().for_each(|(role, samples)| values.entry(role).or_default().push(measure(samples)));
    let combined = |values: Vec<f64>| (!values.is_empty()).then(|| round(combine(&values)));
    values.into_iter().map(|(role, values)| (role.to_owned(), combined(values))).collect()
}

fn worst(latencies: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    latencies.reduce(|a, b| Some(a?.max(b?))).flatten()
}

fn round(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

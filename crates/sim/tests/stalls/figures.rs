//! What the payers of a run saw.

use std::fmt;
use std::ops::RangeBounds;

use tallyline_wallet::Counts;

#[derive(Default)]
pub struct Figures {
    /// By tag: when each payment was due, and when it was confirmed.
    times_ms: Vec<(u64, u64)>,
    confirmed: u64,
    pub counts: Counts,
    /// How many quorums of votes the couriers had to check.
    pub certificates: usize,
}

impl Figures {
    pub fn note_due(&mut self, at_ms: u64) {
        self.times_ms.push((at_ms, u64::MAX));
    }

    pub fn note_confirmed(&mut self, tag: u64, at_ms: u64) {
        self.times_ms[tag as usize].1 = at_ms;
        self.confirmed += 1;
    }

    pub fn add_counts(&mut self, counts: Counts) {
        self.counts.hedges += counts.hedges;
        self.counts.retries += counts.retries;
        self.counts.busy += counts.busy;
    }

    pub fn submitted(&self) -> u64 {
        self.times_ms.len() as u64
    }

    pub fn unconfirmed(&self) -> u64 {
        self.submitted() - self.confirmed
    }

    pub fn confirmed_during(&self, span_ms: impl RangeBounds<u64>) -> usize {
        self.times_ms.iter().filter(|(_, confirmed)| span_ms.contains(confirmed)).count()
    }

    /// A percentile of the latency of the payments that were due in a span.
    pub fn latency_ms(&self, percent: usize, due_ms: impl RangeBounds<u64>) -> u64 {
        let within = self.times_ms.iter().filter(|(due, _)| due_ms.contains(due));
        let mut latencies: Vec<_> = within.map(|(due, confirmed)| confirmed - due).collect();
        latencies.sort_unstable();
        latencies[(latencies.len() - 1) * percent / 100]
    }
}

impl fmt::Display for Figures {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { counts: Counts { hedges, retries, busy, .. }, certificates, .. } = self;
        let [p50, p99, slowest] = [50, 99, 100].map(|percent| self.latency_ms(percent, ..));
        write!(out, "p50 {p50}, p99 {p99}, slowest {slowest} ms, ")?;
        writeln!(out, "{busy} busy, {retries} retries, {hedges} hedges")?;
        writeln!(out, "  {certificates} certificates checked")?;
        let seconds = 0..self.times_ms.last().map_or(0, |(due, _)| due / 1000);
        let spans: Vec<_> = seconds.map(|second| 1000 * second..1000 * (second + 1)).collect();
        for percent in [50, 99] {
            let each: Vec<_> = spans.iter().map(|span| self.latency_ms(percent, span.clone())).collect();
            writeln!(out, "  p{percent} each second: {each:?}")?;
        }
        let each: Vec<_> = spans.iter().map(|span| self.confirmed_during(span.clone())).collect();
        writeln!(out, "  confirmed each second: {each:?}")
    }
}

//! What the payers of a run saw, and where the work went.

use std::fmt;
use std::ops::RangeBounds;
use std::time::Duration;

use super::Load;

/// The outcome of a [`Load`]. Spans and latencies are in milliseconds, and counts are of real payments.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Figures {
    scale: u64,
    validators: u64,
    payments: Vec<Timing>,
    /// By the second, in simulated payments.
    work: Vec<Work>,
    pub(super) usage_percent: Vec<[u32; 5]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Timing {
    gateway: u16,
    due_ms: u32,
    confirmed_ms: Option<u32>,
}

/// Counts of payments. The first three are for the average validator, and the rest for all payers together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// Checked for the first time, in a bundle that a quorum checked.
    pub useful: u64,
    /// Checked for the first time, in a bundle that no quorum ever checked.
    pub short: u64,
    /// Checked again.
    pub duplicates: u64,
    /// Sent to a gateway, first copies included.
    pub sent: u64,
    /// Those of them that did not go to their payer's own gateway.
    pub sent_elsewhere: u64,
    /// Refused by a gateway as busy.
    pub busy: u64,
    /// Confirmed only at an archive, because validators had forgotten their votes before the payer got through.
    pub from_archives: u64,
}

impl Figures {
    /// The latency of a payment that was never confirmed.
    pub const NEVER: u64 = u64::MAX;

    pub(super) fn new(load: &Load) -> Self {
        let (scale, validators) = (load.scale.into(), load.validators.len() as u64);
        Self { scale, validators, payments: Vec::new(), work: Vec::new(), usage_percent: Vec::new() }
    }

    /// How many payments were due in a span.
    pub fn due(&self, span_ms: impl RangeBounds<u32>) -> u64 {
        self.count(|payment| span_ms.contains(&payment.due_ms))
    }

    /// How many payments were confirmed in a span.
    pub fn confirmed(&self, span_ms: impl RangeBounds<u32>) -> u64 {
        self.count(|payment| payment.confirmed_ms.is_some_and(|at| span_ms.contains(&at)))
    }

    /// How many payments ended with no receipt.
    pub fn unconfirmed(&self) -> u64 {
        self.count(|payment| payment.confirmed_ms.is_none())
    }

    /// A percentile of the latency of the payments that were due in a span. Zero if none was.
    pub fn latency_ms(&self, percent: usize, due_ms: impl RangeBounds<u32>) -> u64 {
        let within = self.payments.iter().filter(|payment| due_ms.contains(&payment.due_ms));
        let mut latencies: Vec<_> = within.map(Timing::latency_ms).collect();
        latencies.sort_unstable();
        latencies.get(latencies.len().saturating_sub(1) * percent / 100).copied().unwrap_or_default()
    }

    /// The same figures for the payers of some gateways alone. The work is still that of all.
    pub fn of_payers(&self, gateways: impl RangeBounds<u16>) -> Self {
        let payments = self.payments.iter().filter(|payment| gateways.contains(&payment.gateway));
        Self { payments: payments.copied().collect(), ..self.clone() }
    }

    /// The work done in these seconds.
    pub fn work(&self, seconds: impl RangeBounds<usize>) -> Work {
        let within = || (0..).zip(&self.work).filter(|(second, _)| seconds.contains(second));
        let sum = |count: fn(&Work) -> u64| within().map(|(_, work)| count(work)).sum::<u64>();
        Work {
            useful: sum(|work| work.useful) * self.scale / self.validators,
            short: sum(|work| work.short) * self.scale / self.validators,
            duplicates: sum(|work| work.duplicates) * self.scale / self.validators,
            sent: sum(|work| work.sent) * self.scale,
            sent_elsewhere: sum(|work| work.sent_elsewhere) * self.scale,
            from_archives: sum(|work| work.from_archives) * self.scale,
            busy: sum(|work| work.busy) * self.scale,
        }
    }

    /// The whole run in a line.
    pub fn summary(&self) -> String {
        let [p50, p99, slowest] = [50, 99, 100].map(|percent| shown(self.latency_ms(percent, ..)));
        let (due, unconfirmed, archived) = (self.due(..), self.unconfirmed(), self.work(..).from_archives);
        format!(
            "p50 {p50}, p99 {p99}, slowest {slowest} ms; {unconfirmed} of {due} unconfirmed, {archived} from archives"
        )
    }

    pub(super) fn note_due(&mut self, gateway: usize, at: Duration) -> usize {
        let due_ms = at.as_millis() as u32;
        self.payments.push(Timing { gateway: gateway as u16, due_ms, confirmed_ms: None });
        self.payments.len() - 1
    }

    pub(super) fn note_confirmed(&mut self, number: usize, at: Duration) {
        self.payments[number].confirmed_ms = Some(at.as_millis() as u32);
    }

    pub(super) fn work_in(&mut self, second: usize) -> &mut Work {
        if second >= self.work.len() {
            self.work.resize(second + 1, Work::default());
        }
        &mut self.work[second]
    }

    fn count(&self, counts: impl Fn(&Timing) -> bool) -> u64 {
        self.payments.iter().filter(|payment| counts(payment)).count() as u64 * self.scale
    }
}

impl Timing {
    fn latency_ms(&self) -> u64 {
        self.confirmed_ms.map_or(Figures::NEVER, |at| (at - self.due_ms).into())
    }
}

/// A line for each second.
impl fmt::Display for Figures {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(out, "{:39} | {:27} | {:15} | % busy: cores, link", "", "checks at a validator", "payers")?;
        write!(out, "  s     due confirmed   p50   p99   max |  useful no quorum duplicate | ")?;
        writeln!(out, "   sent    busy | valid. gateway payer")?;
        for second in 0..self.work.len() {
            let span = 1000 * second as u32..1000 * (second as u32 + 1);
            let (due, confirmed) = (self.due(span.clone()), self.confirmed(span.clone()));
            let [p50, p99, max] = [50, 99, 100].map(|percent| shown(self.latency_ms(percent, span.clone())));
            let Work { useful, short, duplicates, sent, busy, .. } = self.work(second..=second);
            write!(out, "{second:>3} {due:>7} {confirmed:>9} {p50:>5} {p99:>5} {max:>5} | ")?;
            write!(out, "{useful:>7} {short:>9} {duplicates:>9} | {sent:>7} {busy:>7} |")?;
            for percent in self.usage_percent.get(second).copied().unwrap_or_default() {
                write!(out, " {percent:>3}")?;
            }
            writeln!(out)?;
        }
        write!(out, "{}", self.summary())
    }
}

fn shown(latency_ms: u64) -> String {
    if latency_ms == Figures::NEVER { "never".into() } else { latency_ms.to_string() }
}

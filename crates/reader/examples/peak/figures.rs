//! What is measured. Times are in milliseconds, from the broadcast.

use std::ops::Range;
use std::time::Duration;

use tallyline_protocol::Timestamp;
use tallyline_reader::Event;

use crate::network::START;
use crate::scenario::Scenario;

/// A payment that took longer than this found the reader behind.
const LATE: Duration = Duration::from_millis(300);

#[derive(Default)]
pub struct Figures {
    pub load: Range<Timestamp>,
    pub cpu: Duration,
    /// The part of `cpu` that more cores would not shorten.
    pub serial_cpu: Duration,
    /// The CPU time of the longest turn, and how far into the load it came. Only `core` measures it.
    pub longest_turn: (Duration, Duration),
    pub bytes: u64,
    /// Resident memory at the start, and in the end how much it has grown.
    resident_kib: u64,
    past_perfect: Timestamp,
    last_late: Timestamp,
    latencies_ms: Vec<u16>,
    lags_ms: Vec<u16>,
}

fn millis(duration: Duration) -> u16 {
    duration.as_millis().try_into().unwrap_or(u16::MAX)
}

fn resident_kib() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next());
    kib.and_then(|kib| kib.parse().ok()).unwrap_or_default()
}

impl Figures {
    pub const HEADING: &str = "scenario        cores serial  MB/s   p50   p99   max  lag p99  last late at s  missing  RSS gain MiB  longest turn    at s";

    pub fn new(length: Duration) -> Self {
        Self { load: START..START + length, resident_kib: resident_kib(), ..Self::default() }
    }

    /// To be called while the reader is still alive.
    pub fn finish(self) -> Self {
        Self { resident_kib: resident_kib().saturating_sub(self.resident_kib), ..self }
    }

    pub fn count(&mut self, event: &Event, now: Timestamp) {
        match event {
            Event::Confirmed(seen, _) => {
                let latency = now.since(seen.payment().terms.issued_at);
                self.last_late = if latency > LATE { now } else { self.last_late };
                self.latencies_ms.push(millis(latency));
            }
            Event::PastPerfect(point) => self.past_perfect = *point,
            _ => {}
        }
    }

    pub fn sample_lag(&mut self, now: Timestamp) {
        if self.load.contains(&now) {
            self.lags_ms.push(millis(now.since(self.past_perfect.max(self.load.start))));
        }
    }

    pub fn print(mut self, Scenario { name, payments_per_s, .. }: Scenario) {
        self.latencies_ms.sort_unstable();
        self.lags_ms.sort_unstable();
        let at = |sorted: &[u16], percent: usize| sorted[(sorted.len() - 1) * percent / 100];
        let length = self.load.end.since(self.load.start);
        println!(
            "{name:<15} {:>5.2} {:>6.2} {:>5.1} {:>5} {:>5} {:>5} {:>8} {:>15.1} {:>8} {:>13} {:>13} {:>7.1}",
            self.cpu.div_duration_f64(length),
            self.serial_cpu.div_duration_f64(length),
            self.bytes as f64 / 1e6 / length.as_secs_f64(),
            at(&self.latencies_ms, 50),
            at(&self.latencies_ms, 99),
            at(&self.latencies_ms, 100),
            at(&self.lags_ms, 99),
            self.last_late.since(self.load.start).as_secs_f64(),
            (payments_per_s * length.as_secs()) as i64 - self.latencies_ms.len() as i64,
            self.resident_kib / 1024,
            millis(self.longest_turn.0),
            self.longest_turn.1.as_secs_f64(),
        );
    }
}

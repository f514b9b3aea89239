//! Latencies that can be added up across machines, in which a payment with no answer is infinitely slow.

use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// A distribution of waits. Rounding is always upward, by under 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Sparse", into = "Sparse")]
pub struct Latencies {
    micros: Histogram<u64>,
    max_us: u64,
}

/// The saved form: each bucket in use, as its highest value and its count.
#[derive(Serialize, Deserialize)]
struct Sparse {
    max_us: u64,
    buckets: Vec<(u64, u64)>,
}

impl Default for Latencies {
    fn default() -> Self {
        Self { micros: Histogram::new(2).expect("two significant digits are allowed"), max_us: 0 }
    }
}

impl Latencies {
    /// Counts one wait.
    pub fn record(&mut self, wait: Duration) {
        self.record_many(wait.as_micros() as u64, 1);
    }

    /// Counts all of `other`'s too.
    pub fn absorb(&mut self, other: &Self) {
        self.micros.add(&other.micros).expect("the histogram grows as needed");
        self.max_us = self.max_us.max(other.max_us);
    }

    /// All of `parts` together.
    pub fn sum<'a>(parts: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut total = Self::default();
        parts.into_iter().for_each(|part| total.absorb(part));
        total
    }

    /// How many waits have ended.
    pub fn count(&self) -> u64 {
        self.micros.len()
    }

    /// How many took longer than `limit`, or may have after rounding.
    pub fn count_above(&self, limit: Duration) -> u64 {
        let limit_us = limit.as_micros() as u64;
        if self.max_us <= limit_us { 0 } else { self.micros.count_between(limit_us, u64::MAX) }
    }

    /// The quantile among `begun` waits, in milliseconds. `None` if it falls among those that never ended.
    pub fn quantile_ms(&self, quantile: f64, begun: u64) -> Option<f64> {
        let mut rank = ((quantile * begun.max(self.count()) as f64).ceil() as u64).max(1);
        let bucket = self.micros.iter_recorded().find(|bucket| {
            rank = rank.saturating_sub(bucket.count_at_value());
            rank == 0
        });
        bucket.map(|bucket| bucket.value_iterated_to().min(self.max_us) as f64 / 1e3)
    }

    /// Adds `count` waits of the same length.
    pub fn record_many(&mut self, micros: u64, count: u64) {
        // The histogram cannot grow to the very top of the range.
        self.micros.record_n(micros.min(u64::MAX / 4), count).expect("the histogram grows as needed");
        self.max_us = self.max_us.max(micros);
    }
}

impl From<Sparse> for Latencies {
    fn from(sparse: Sparse) -> Self {
        let mut latencies = Self::default();
        sparse.buckets.into_iter().for_each(|(micros, count)| latencies.record_many(micros, count));
        Self { max_us: sparse.max_us, ..latencies }
    }
}

impl From<Latencies> for Sparse {
    fn from(latencies: Latencies) -> Self {
        let buckets = latencies.micros.iter_recorded();
        let buckets = buckets.map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect();
        Self { max_us: latencies.max_us, buckets }
    }
}

//! One full reader's part of the report.

use std::collections::BTreeSet;

use serde::Serialize;

use super::{Latencies, Quantiles, Watched, Window, round};
use crate::clock::second_of;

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

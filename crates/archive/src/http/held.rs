//! Holding a question about one payment until that has ended.
//!
//! Judging a payment reads its bundles and its rivals'. Thousands of held questions that each did so at every look would leave no
//! thread for the proofs that are ready. So most looks read only the index.

use std::time::{Duration, Instant};

use tallyline_protocol::{PaymentId, Tally};

use super::Wait;
use crate::disk::id_tag;
use crate::frontend::{Frontend, Pool};

/// A payment can also end by votes on its rivals alone, or by a release.
const JUDGED_EVERY: Duration = Duration::from_millis(500);

pub(super) struct Held {
    id: PaymentId,
    wait: Wait,
    /// The payment's own votes, and whether its death is recorded.
    seen: Option<(Tally, bool)>,
}

impl Held {
    pub fn new(id: PaymentId, wait: Wait) -> Self {
        Self { id, wait, seen: None }
    }

    /// Sleeps until the payment is worth judging again. False if the time was up already.
    pub async fn pause(&mut self, frontend: &Frontend) -> bool {
        let (began, mut has_paused) = (Instant::now(), false);
        while !(has_paused && began.elapsed() >= JUDGED_EVERY) && self.wait.pause().await {
            has_paused = true;
            let signs = frontend.read(Pool::Status, |store| {
                Ok((store.index.votes(id_tag(&self.id))?, store.index.deaths(&self.id).next().is_some()))
            });
            let signs = signs.await.ok().map(|signs| signs.held());
            if signs.is_none() || signs != self.seen {
                self.seen = signs;
                break;
            }
        }
        has_paused
    }
}

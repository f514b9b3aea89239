//! Judging passes. An account's is void once the log shows a revoking cancel of a higher generation.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use parking_lot::Mutex;
use tallyline_protocol::{
    Account, Format, Generation, Holder, Network, Pass, PassError, Payment, REVOKING_FROM, Viewer,
};
use tallyline_service::Problem;
use tallyline_service::amendments::Amendments;
use tallyline_service::doors::{Keeper, Visitor};
use tallyline_service::{Clock, SystemClock};

use super::Answer;
use crate::disk::line_tag;
use crate::error::Result;
use crate::frontend::{Frontend, Pool, QUEUE_TIMEOUT};
use crate::query::QueryContext;

const MAX_REMEMBERED: usize = 1 << 18;

pub(super) struct Revocations {
    pub frontend: Frontend,
    pub amendments: Amendments,
    /// For each account that has any revoking cancels.
    pub known: Mutex<HashMap<Account, Known>>,
}

/// The highest generation of an account's revoking cancels, when their rows had this hash and so many keys were known.
#[derive(Clone, Copy, Default)]
pub(super) struct Known {
    rows: u64,
    keys: usize,
    generation: Generation,
}

/// Whether the pass that comes with the request holds. On an open network, the answer is always yes.
#[utoipa::path(get, path = "/v1/pass", operation_id = "check_pass",
    responses((status = 204, description = "It holds"), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn check(visitor: Visitor) -> Answer<StatusCode> {
    visitor.require_a_pass().map(|()| StatusCode::NO_CONTENT)
}

impl Keeper for Revocations {
    fn network(&self) -> Arc<Network> {
        self.amendments.network()
    }

    async fn judge(&self, pass: &Pass, viewer: Viewer) -> Answer<Viewer> {
        let Holder::Account(account, generation) = pass.holder else { return Ok(viewer) };
        let readiness = self.catch_up().await;
        let read =
            self.frontend.read(Pool::Status, |store| self.generations(QueryContext::new(store), &account));
        let (checked, unchecked) = read.await?.held();
        if generation < checked {
            return Ok(Viewer::Stranger(PassError::Revoked));
        }
        if generation < unchecked {
            let detail =
                "an order that may void the pass is signed by a key that this archive has yet to learn";
            return Err(Problem::unavailable("catching_up", detail));
        }
        // The order that voided it may be in history that was skipped.
        let store = &self.frontend.store;
        let skipped_to = store.summary.read().skipped_to(store.network.quorum());
        if let Some(skipped_to) = skipped_to.filter(|&it| pass.issued_from() <= it) {
            if SystemClock.now() <= skipped_to + Duration::from_secs(60) {
                let detail = "history was skipped in the last minute, so even a new pass may be void";
                return Err(Problem::unavailable("catching_up", detail));
            }
            return Ok(Viewer::Stranger(PassError::Revoked));
        }
        // One vote shows a revocation, so this needs no quorum, and payers can fetch their receipts while there is none.
        readiness.map(|()| viewer)
    }
}

impl Revocations {
    /// Returns once it would have seen a revocation. While the logs flow, that takes no question.
    async fn catch_up(&self) -> Answer<()> {
        let Frontend { store, metrics, roll_call, .. } = &self.frontend;
        let with_its_cause = |problem: Problem| match metrics.completeness.lacks_validators() {
            true => problem.with("waits_for", "validators"),
            false => problem,
        };
        metrics.completeness.check_seen(Instant::now()).map_err(with_its_cause)?;
        if metrics.completeness.is_abreast(Instant::now()) || roll_call.catch_up(store, QUEUE_TIMEOUT).await {
            return Ok(());
        }
        let detail = "this archive is behind, and may lack an order that voids the pass";
        Err(with_its_cause(Problem::unavailable("catching_up", detail)))
    }

    /// The highest that a sound order has, and the highest that an honest validator has voted for under a key which is not known here.
    fn generations(&self, mut context: QueryContext, account: &Account) -> Result<(Generation, Generation)> {
        let (tag, network) = (line_tag(account, Format::Two), self.network());
        let range = [tag, REVOKING_FROM.0 + 1, 0]..=[tag, u64::MAX, u64::MAX];
        let rows = || self.frontend.store.index.outgoing.walk(range.clone());
        let (mut present, mut judged) = (DefaultHasher::new(), DefaultHasher::new());
        rows().try_for_each(|row| row.map(|(key, _)| key.hash(&mut present)))?;
        let has_none = present.finish() == judged.finish();
        let (known, keys) =
            (self.known.lock().get(account).copied().unwrap_or_default(), network.key_amendment_count());
        let (mut highest, mut unchecked, mut lacks_a_key) = (known.generation, Generation::default(), false);
        if has_none || (known.rows, known.keys) == (present.finish(), keys) {
            return Ok((highest, unchecked));
        }
        for row in rows() {
            let (key, listed) = row?;
            key.hash(&mut judged);
            let payment @ Payment { terms, .. } = context.payment(listed.location)?;
            let is_higher = terms.payer == *account && terms.allowance.generation > highest;
            if is_higher && terms.is_allowed_at(&network, SystemClock.now()) {
                highest = terms.allowance.generation;
            } else if is_higher && terms.allowance_check(&network).is_err() {
                lacks_a_key = true;
                let tally = context.with_votes(payment)?.tally;
                if tally.counts().any(|count| count.yes > context.quorum.byzantine()) {
                    unchecked = unchecked.max(terms.allowance.generation);
                }
            }
        }
        if lacks_a_key {
            return Ok((highest, unchecked));
        }
        let mut known = self.known.lock();
        if known.len() >= MAX_REMEMBERED {
            known.clear();
        }
        known.insert(*account, Known { rows: judged.finish(), keys, generation: highest });
        Ok((highest, unchecked))
    }
}

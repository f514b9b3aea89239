//! Judging passes. An account's is void once the log shows a revoking cancel of a higher generation.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use axum::http::StatusCode;
use parking_lot::Mutex;
use tallyline_protocol::{
    Account, Format, Generation, Holder, Network, Pass, PassError, REVOKING_FROM, Viewer,
};
use tallyline_service::Problem;
use tallyline_service::amendments::Amendments;
use tallyline_service::doors::{Keeper, Visitor};
use tallyline_service::{Clock, SystemClock};

use super::Answer;
use crate::disk::{Direction, line_tag};
use crate::error::Result;
use crate::frontend::{Frontend, Pool, QUEUE_TIMEOUT};
use crate::query::QueryContext;

/// Far more than any account has orders and withdrawals.
const MAX_REVOCATIONS: usize = 1 << 16;
const MAX_REMEMBERED: usize = 1 << 18;

pub(super) struct Revocations {
    pub frontend: Frontend,
    pub amendments: Amendments,
    /// For an account that has any: how many revoking cancels it had when they were last read, and their highest generation.
    pub known: Mutex<HashMap<Account, (usize, Generation)>>,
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
            self.frontend.read(Pool::Status, |store| self.generation(QueryContext::new(store), &account));
        if generation < read.await?.held() {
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
        metrics.completeness.check_seen(Instant::now())?;
        if metrics.completeness.is_abreast(Instant::now()) || roll_call.catch_up(store, QUEUE_TIMEOUT).await {
            return Ok(());
        }
        Err(Problem::unavailable(
            "catching_up",
            "this archive is behind, and may lack an order that voids the pass",
        ))
    }

    fn generation(&self, mut context: QueryContext, account: &Account) -> Result<Generation> {
        let (tag, network) = (line_tag(account, Format::Two), self.network());
        let range = [tag, REVOKING_FROM.0 + 1, 0]..=[tag, u64::MAX, u64::MAX];
        let rows = self.frontend.store.index.outgoing.scan(range, Direction::Ascending, MAX_REVOCATIONS)?;
        let (count, mut highest) = self.known.lock().get(account).copied().unwrap_or_default();
        if count == rows.len() {
            return Ok(highest);
        }
        for (_, listed) in &rows {
            let terms = context.payment(listed.location)?.terms;
            let is_higher = terms.payer == *account && terms.allowance.generation > highest;
            if is_higher && terms.is_allowed_at(&network, SystemClock.now()) {
                highest = terms.allowance.generation;
            }
        }
        let mut known = self.known.lock();
        if known.len() >= MAX_REMEMBERED {
            known.clear();
        }
        known.insert(*account, (rows.len(), highest));
        Ok(highest)
    }
}

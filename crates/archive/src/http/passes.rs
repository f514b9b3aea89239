//! Judging passes. An account's is void once the log shows a revoking cancel of a higher generation.

use std::collections::HashMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::http::StatusCode;
use axum::{Extension, Json};
use parking_lot::Mutex;
use tallyline_api::archive::{MAX_PASSES, PassStanding};
use tallyline_protocol::{
    Account, Format, Generation, Holder, Network, Pass, PassError, Payment, REVOKING_FROM, Viewer,
};
use tallyline_service::amendments::Amendments;
use tallyline_service::doors::{Keeper, Visitor, WellSigned};
use tallyline_service::{Clock, Problem, SystemClock};

use super::Answer;
use crate::disk::line_tag;
use crate::error::Result;
use crate::frontend::{Frontend, Pool, QUEUE_TIMEOUT};
use crate::query::QueryContext;
use crate::store::Store;

const MAX_REMEMBERED: usize = 1 << 18;

#[derive(Clone)]
pub(super) struct Revocations {
    frontend: Frontend,
    amendments: Amendments,
    well_signed: WellSigned,
    /// For each account that has any revoking cancels.
    known: Arc<Mutex<HashMap<Account, Known>>>,
}

/// The highest generation of an account's revoking cancels, when their rows had this hash and so many keys were known.
#[derive(Clone, Copy, Default)]
struct Known {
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

/// The same for up to 1,024 passes of others, in order. A delivery node asks this about those of its streams.
#[utoipa::path(post, path = "/v1/passes", operation_id = "check_passes", request_body = Vec<String>,
    responses((status = 200, body = Vec<PassStanding>), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn check_each(
    Extension(keeper): Extension<Revocations>,
    Json(texts): Json<Vec<String>>,
) -> Answer<Json<Vec<PassStanding>>> {
    if texts.len() > MAX_PASSES {
        return Err(Problem::bad_request("malformed", format!("send up to {MAX_PASSES} passes")));
    }
    let (readiness, network) = (keeper.catch_up().await, keeper.network());
    let standing = |context: &mut QueryContext, text: &String| {
        let verified = text.parse().and_then(|pass| Ok((pass, keeper.well_signed.verify(&network, pass)?)));
        let judged = match verified {
            Ok((pass, viewer)) => keeper.judge_by_the_log(context, &pass, viewer, &readiness)?,
            Err(reason) => Ok(Viewer::Stranger(reason)),
        };
        Ok(match judged {
            Ok(Viewer::Stranger(PassError::Revoked)) => PassStanding::Revoked,
            Ok(Viewer::Stranger(_)) | Err(_) => PassStanding::Unknown,
            Ok(_) => PassStanding::Holds,
        })
    };
    let read = keeper.frontend.read(Pool::Passes, |store| {
        let mut context = QueryContext::new(store);
        texts.iter().map(|text| standing(&mut context, text)).collect()
    });
    Ok(Json(read.await?.held()))
}

impl Keeper for Revocations {
    fn network(&self) -> Arc<Network> {
        self.amendments.network()
    }

    fn well_signed(&self) -> WellSigned {
        self.well_signed.clone()
    }

    async fn judge(&self, pass: &Pass, viewer: Viewer) -> Answer<Viewer> {
        let Holder::Account(..) = pass.holder else { return Ok(viewer) };
        let readiness = self.catch_up().await;
        let read =
            |store: &Store| self.judge_by_the_log(&mut QueryContext::new(store), pass, viewer, &readiness);
        self.frontend.read(Pool::Status, read).await?.held()
    }
}

impl Revocations {
    pub fn new(frontend: Frontend, amendments: Amendments) -> Self {
        Self { frontend, amendments, well_signed: WellSigned::default(), known: Arc::default() }
    }

    /// What a well-signed pass shows. `readiness` is what [`Self::catch_up`] said before the read began.
    fn judge_by_the_log(
        &self,
        context: &mut QueryContext,
        pass: &Pass,
        viewer: Viewer,
        readiness: &Answer<()>,
    ) -> Result<Answer<Viewer>> {
        let Holder::Account(account, generation) = pass.holder else { return Ok(Ok(viewer)) };
        let (checked, unchecked) = self.generations(context, &account)?;
        let (revoked, behind) = (Ok(Viewer::Stranger(PassError::Revoked)), |detail| {
            Err(Problem::unavailable("catching_up", detail))
        });
        // The order that voided it may be in history that was skipped.
        let skipped_to = context.store.summary.read().skipped_to(context.quorum);
        Ok(match skipped_to.filter(|&it| pass.issued_from() <= it) {
            _ if generation < checked => revoked,
            _ if generation < unchecked => behind(
                "an order that may void the pass is signed by a key that this archive has yet to learn",
            ),
            Some(skipped_to) if SystemClock.now() <= skipped_to + Duration::from_secs(60) => {
                behind("history was skipped in the last minute, so even a new pass may be void")
            }
            Some(_) => revoked,
            // One vote shows a revocation, so this needs no quorum, and payers can fetch their receipts while there is none.
            None => readiness.clone().map(|()| viewer),
        })
    }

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
    fn generations(&self, context: &mut QueryContext, account: &Account) -> Result<(Generation, Generation)> {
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

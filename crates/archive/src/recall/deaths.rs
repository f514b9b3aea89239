//! Reporting again every death that the archive may once have reported.
//!
//! A dead payment may have its only vote in any one log, on any side of a fork, and then nothing shows whose it is. So every
//! bank's exceptions have a horizon until every log is level, the other archives are copied, and each payment that is open by
//! then has been reviewed. A bank's own horizon stays while one of its transfers may only have lost the vote that killed it.

use std::time::Instant;

use foldhash::HashSet;
use tallyline_protocol::{Fate, MAX_BUNDLE_PAYMENTS, PaymentId};
use tokio::sync::oneshot;
use tokio::time::sleep;

use super::POLL;
use super::open::{open_bundles, open_payments};
use crate::address::Location;
use crate::error::Result;
use crate::frontend::Frontend;
use crate::known_payment::KnownPayment;
use crate::query::QueryContext;
use crate::store::Store;
use crate::writer::{Found, Input};

/// The writer takes new records between two such turns.
const REVIEWS_PER_TURN: usize = 32;

/// Reviews every open bundle, since its own turn may not come for a minute. That ends the horizon unless some stay open.
/// Returns the payments that were too much work for the writer, or `None` if it has stopped.
pub(super) async fn review_open_bundles(frontend: &Frontend) -> Result<Option<Vec<Location>>> {
    let has_heard_all = frontend.store.recall.read().unheard.horizon().is_none();
    let Some((_, bundles)) = open_bundles(frontend).await? else { return Ok(None) };
    let mut left = Vec::new();
    for bundles in bundles.chunks(REVIEWS_PER_TURN) {
        let (reply, written) = oneshot::channel();
        _ = frontend.writer.send(Input::Review(bundles.to_vec(), reply));
        let Ok(unfinished) = written.await else { return Ok(None) };
        left.extend(unfinished);
    }
    let Some((_, open)) = open_bundles(frontend).await? else { return Ok(None) };
    if has_heard_all && left.is_empty() && open.first().is_none_or(|first| Some(first) > bundles.last()) {
        frontend.store.recall.write().deaths_horizon = None;
    }
    Ok(Some(left))
}

/// Ends the horizon, if readiness has come first. A payer can make this long, and so it holds up nothing else.
pub(super) async fn report_the_rest(frontend: &Frontend) -> Result<()> {
    let store = &frontend.store;
    let is_due = || {
        let recall = store.recall.read();
        recall.may_answer && recall.unheard.horizon().is_none()
    };
    while !is_due() {
        sleep(POLL).await;
    }
    if store.recall.read().deaths_horizon.is_none() {
        return Ok(());
    }
    let Some(left) = review_open_bundles(frontend).await? else { return Ok(()) };
    for copies in left.chunks(REVIEWS_PER_TURN) {
        let found = Found::search(store, copies)?;
        let (reply, written) = oneshot::channel();
        _ = frontend.writer.send(Input::Found(found, reply));
        let Ok(()) = written.await else { return Ok(()) };
    }
    let Some((_, bundles)) = open_bundles(frontend).await? else { return Ok(()) };
    let mut nearly_dead = open_payments(store, bundles, may_have_died).await?;
    loop {
        let began = Instant::now();
        note_ending_again(store, &mut nearly_dead).await?;
        if nearly_dead.is_empty() {
            return Ok(());
        }
        sleep(POLL.max(10 * began.elapsed())).await;
    }
}

/// Whether it may have been called dead before the start, and its death is not reported now.
fn may_have_died(context: &mut QueryContext, known: &KnownPayment) -> Result<bool> {
    let judged = context.judge(known)?;
    Ok(!judged.is_recorded
        && judged.fate != Fate::Confirmed
        && known.tally.has_a_yes()
        && context.unheard.could_kill(context.quorum, known, &judged))
}

/// Drops the payments that have ended, and leaves a horizon only to the banks of the others.
async fn note_ending_again(store: &Store, nearly_dead: &mut Vec<PaymentId>) -> Result<()> {
    let mut banks = HashSet::default();
    for ids in std::mem::take(nearly_dead).chunks(MAX_BUNDLE_PAYMENTS) {
        let mut context = QueryContext::new(store);
        for &id in ids {
            if let Some(known) = context.find(id)?
                && may_have_died(&mut context, &known)?
            {
                banks.insert(known.payment.terms.payer.bank);
                nearly_dead.push(id);
            }
        }
        tokio::task::yield_now().await;
    }
    let mut recall = store.recall.write();
    (recall.deaths_horizon, recall.ending_again) = (None, banks);
    Ok(())
}

//! Reporting again every death that the archive may once have reported.
//!
//! A dead payment may have its only vote in any one log, and then nothing shows whose it is. So every bank's exceptions have a
//! horizon until every log is level, and each payment that is open by then has been reviewed.

use tokio::sync::oneshot;
use tokio::time::sleep;

use super::tracking::{POLL, open_bundles};
use crate::address::Location;
use crate::error::Result;
use crate::frontend::Frontend;
use crate::writer::{Found, Input};

/// The writer takes new records between two such turns.
const REVIEWS_PER_TURN: usize = 32;

/// Reviews every open bundle, since its own turn may not come for a minute. That ends the horizon unless something is left.
/// Returns the payments that were too much work for the writer, or `None` if it has stopped.
pub(super) async fn review_open_bundles(frontend: &Frontend) -> Result<Option<Vec<Location>>> {
    let has_every_log = frontend.store.recall.read().unheard.logs.is_empty();
    let Some((_, bundles)) = open_bundles(frontend).await? else { return Ok(None) };
    let mut left = Vec::new();
    for bundles in bundles.chunks(REVIEWS_PER_TURN) {
        let (reply, written) = oneshot::channel();
        _ = frontend.writer.send(Input::Review(bundles.to_vec(), reply));
        let Ok(unfinished) = written.await else { return Ok(None) };
        left.extend(unfinished);
    }
    if has_every_log && left.is_empty() {
        frontend.store.recall.write().deaths_horizon = None;
    }
    Ok(Some(left))
}

/// Ends the horizon, if readiness has come first. A payer can make this long, and so it holds up nothing else.
pub(super) async fn report_the_rest(frontend: &Frontend) -> Result<()> {
    let store = &frontend.store;
    let is_due = || {
        let recall = store.recall.read();
        recall.may_answer && recall.unheard.logs.is_empty()
    };
    while !is_due() {
        sleep(POLL).await;
    }
    if store.recall.read().deaths_horizon.is_none() {
        return Ok(());
    }
    let Some(left) = review_open_bundles(frontend).await? else { return Ok(()) };
    for copies in left.chunks(REVIEWS_PER_TURN) {
        let mut found = Vec::new();
        for of_a_bundle in copies.chunk_by(|one, other| one.address() == other.address()) {
            found.push(Found::search(store, of_a_bundle)?);
            tokio::task::yield_now().await;
        }
        let (reply, written) = oneshot::channel();
        _ = frontend.writer.send(Input::Found(found, reply));
        let Ok(()) = written.await else { return Ok(()) };
    }
    store.recall.write().deaths_horizon = None;
    Ok(())
}

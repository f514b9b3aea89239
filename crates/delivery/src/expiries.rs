//! Fetching the archives' statements that requests have expired, for many tills at once.
//!
//! A till that asked for itself would open a connection to every archive, and more archives would not share that work. More delivery
//! nodes do. The statements are signed, so this node is trusted with nothing, and does not check them.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::routing::get;
use axum::{Json, Router};
use futures_util::stream::{FuturesUnordered, StreamExt};
use tallyline_api::archive::{MAX_EXPIRIES, Unpaid};
use tallyline_api::delivery::{Expiries, ExpiriesQuery};
use tallyline_api::text::Base64;
use tallyline_passes::Passes;
use tallyline_protocol::{Account, Network, PROMISED, PaymentRequest, majority};
use tallyline_service::amendments::Amendments;
use tallyline_service::{Clock, Problem, SystemClock, client};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

use crate::batching;

/// Far more than a brief statement takes as JSON.
const MAX_STATEMENT_BYTES: usize = 512;

/// A request, and who waits for the statements about it.
type Question = (Unpaid, oneshot::Sender<Vec<Base64>>);

/// `own` are the node's own passes.
pub(crate) fn routes(amendments: Amendments, http: reqwest::Client, own: Passes) -> Router {
    let questions = batching::start(MAX_EXPIRIES, move |batch| {
        ask(amendments.network(), http.clone(), own.clone(), batch)
    });
    Router::new().route("/v1/accounts/{account}/expiry", get(expiries)).with_state(questions)
}

/// Brief statements from a majority of the archives that one of the account's requests has expired. There are none if the
/// request's time is not up, a payment names it, or the archives are slow. A till then asks the archives itself.
#[utoipa::path(get, path = "/v1/accounts/{account}/expiry",
    params(("account" = String, Path, pattern = "^tl1[02-9ac-hj-np-z]{61}$"), ExpiriesQuery),
    responses((status = 200, body = Expiries), (status = "default", body = Problem, content_type = "application/problem+json")))]
async fn expiries(
    State(questions): State<mpsc::UnboundedSender<Question>>,
    Path(payee): Path<Account>,
    Query(ExpiriesQuery { amount, reference }): Query<ExpiriesQuery>,
) -> Result<Json<Expiries>, Problem> {
    let request = PaymentRequest::named(payee, amount, reference)
        .ok_or_else(|| Problem::bad_request("malformed", "the reference is not that of a payment request"))?;
    // An archive waits for the latest request of a batch, so a till whose clock is fast must wait here, and alone.
    let (early_by, (reply, statements)) = (request.expires_at.since(SystemClock.now()), oneshot::channel());
    if early_by > PROMISED {
        return Ok(Json(Expiries::default()));
    }
    sleep(early_by).await;
    let _or_it_gets_none = questions.send((Unpaid { payee, amount, reference }, reply));
    Ok(Json(Expiries { statements: statements.await.unwrap_or_default() }))
}

/// Each question is answered as soon as a majority have signed. The slowest archive's answer is read too, to keep its connection.
async fn ask(network: Arc<Network>, http: reqwest::Client, own: Passes, batch: Vec<Question>) {
    let (requests, replies): (Vec<_>, Vec<_>) = batch.into_iter().unzip();
    let mut waiting = Vec::from_iter(replies.into_iter().map(|reply| Some((reply, Vec::new()))));
    let (archives, mut answers) = (&network.file().archives, FuturesUnordered::new());
    for archive in archives {
        let request = http.post(format!("{}/v1/expiries", archive.http)).json(&requests).timeout(PROMISED);
        answers.push(async {
            client::read::<Vec<Option<Base64>>>(own.open(request).await?, MAX_STATEMENT_BYTES * MAX_EXPIRIES)
                .await
        });
    }
    while let Some(answer) = answers.next().await {
        for (question, statement) in waiting.iter_mut().zip(answer.unwrap_or_default()) {
            let is_enough = |(_, statements): &mut (_, Vec<_>)| {
                statements.extend(statement);
                statements.len() >= majority(archives.len())
            };
            if let Some((reply, statements)) = question.take_if(is_enough) {
                let _or_the_till_has_left = reply.send(statements);
            }
        }
    }
}

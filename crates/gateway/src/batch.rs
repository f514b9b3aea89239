//! Many payments in one request, for a payer that has only HTTP. Their receipts share their votes, as they do on a link.

use std::collections::HashSet;
use std::net::SocketAddr;
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{ConnectInfo, Query, State};
use tallyline_api::gateway::{SubmitQuery, problem};
use tallyline_protocol::Payment;
use tallyline_protocol::wire::{self, Attempt, Failure, FromGateway};
use tallyline_service::Problem;
use tokio::time::{Instant, timeout_at};

use crate::api::Api;

/// The most requests that are served at once. Each holds its payments, and then its receipts, in memory.
/// When there are so many, the network that has the most gives one up to a network with fewer.
pub(crate) const MAX_OPEN: usize = 256;
const MAX_PAYMENTS: usize = 512;
/// An answer takes no more batches once it is this long.
const MAX_ANSWER_BYTES: usize = 2 << 20;

/// Submits up to 512 payments, and waits a few seconds for their receipts.
///
/// A payment that is in none of the batches may still be confirmed. Sending it to `/v1/payments` tells why it has no receipt.
#[utoipa::path(
    post,
    path = "/v1/payments/batch",
    params(SubmitQuery),
    request_body(description = "The encoding of a list of payments.", content(("application/octet-stream"))),
    responses(
        (status = 200, description = "The encoding of a list of byte strings, each of which encodes a batch of receipts.",
            content(("application/octet-stream"))),
        (status = "default", description = "`malformed_payment`, `malformed`, `too_large`, `rate_limited` or `busy`.",
            body = Problem, content_type = "application/problem+json"),
    )
)]
pub(crate) async fn submit_batch(
    State(api): State<Arc<Api>>,
    ConnectInfo(client): ConnectInfo<SocketAddr>,
    Query(SubmitQuery { attempt }): Query<SubmitQuery>,
    body: Bytes,
) -> Result<Bytes, Problem> {
    let payments =
        wire::decode::<Vec<Payment>>(&body).ok().filter(|it| it.len() <= MAX_PAYMENTS).ok_or_else(|| {
            Problem::bad_request(
                "malformed_payment",
                format_args!("this is not a list of up to {MAX_PAYMENTS} payments"),
            )
        })?;
    let receipts = api.batches.within(client.ip(), receipts(&api, client, attempt, payments)).await;
    receipts.ok_or_else(|| problem(&Failure::Busy { retry_after_ms: 100 }))
}

async fn receipts(api: &Api, client: SocketAddr, attempt: Attempt, payments: Vec<Payment>) -> Bytes {
    let mut open: HashSet<_> = payments.iter().map(|payment| payment.id(&api.network)).collect();
    let (submitter, mut replies) = api.relay.session_from(Some(api.origin(client.ip())));
    let (deadline, mut batches, mut bytes) = (Instant::now() + tallyline_relay::TIMEOUT, Vec::new(), 0);
    submitter.submit(attempt, payments).await;
    while !open.is_empty()
        && bytes < MAX_ANSWER_BYTES
        && let Ok(Some(reply)) = timeout_at(deadline, replies.next()).await
    {
        match reply {
            FromGateway::Receipts(batch) => {
                batch.entries.iter().for_each(|entry| _ = open.remove(&entry.id));
                let encoded = wire::encode(&batch);
                bytes += encoded.len();
                batches.push(encoded);
            }
            FromGateway::Deaths(batch) => batch.0.entries.iter().for_each(|entry| _ = open.remove(&entry.id)),
            FromGateway::Failed(failures) => failures.iter().for_each(|(id, _)| _ = open.remove(id)),
            FromGateway::Alive | FromGateway::Outage(_) => {}
        }
    }
    wire::encode(&batches)
}

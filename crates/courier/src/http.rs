//! Reaching a gateway over HTTP while its link is out of reach, as behind a firewall that lets only the web through.

use std::convert::Infallible;

use futures_util::{StreamExt, TryStreamExt, stream};
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use tallyline_api::BINARY;
use tallyline_api::gateway::{SubmitQuery, failure, proof_of_death};
use tallyline_link::Backoff;
use tallyline_protocol::wire::{self, Attempt, FromGateway, MAX_FRAME_BYTES};
use tallyline_protocol::{Payment, ProofFile, ReceiptBatch, ServiceInfo};
use tallyline_relay::TIMEOUT;
use tallyline_service::client::{self, CallError};

use crate::connection::{Line, Queue, take_reply};

/// The most requests that are under way at once. Each takes a connection.
const MAX_REQUESTS: usize = 64;

/// Carries the route's payments whenever the gateway answers over HTTP.
pub(crate) async fn carry(gateway: &ServiceInfo, line: &Line, queue: &mut Queue) -> Infallible {
    let mut backoff = Backoff::new();
    loop {
        carry_once(gateway, line, queue).await;
        backoff.wait().await;
    }
}

/// The same, until the first failure.
pub(crate) async fn carry_once(gateway: &ServiceInfo, line: &Line, queue: &mut Queue) {
    if let Err(error) = carry_until_failure(gateway, line, queue).await {
        tracing::debug!(gateway = gateway.name, %error, "cannot use a gateway over HTTP");
    }
}

async fn carry_until_failure(gateway: &ServiceInfo, line: &Line, queue: &mut Queue) -> Result<(), CallError> {
    let client = line.shared.http.get_or_try_init(async || client::new()).await?;
    client::open(client.head(format!("{}/v1/network", gateway.http)).timeout(2 * TIMEOUT)).await?;
    tracing::info!(
        gateway = gateway.name,
        "a gateway's link is out of reach, so payments go to it over HTTP"
    );
    let _connected = line.connected(queue);
    stream::poll_fn(|context| queue.poll_recv(context))
        .flat_map(|(attempt, payments)| stream::iter(payments).map(move |payment| Ok((attempt, payment))))
        .try_for_each_concurrent(MAX_REQUESTS, |(attempt, payment)| async move {
            // HTTP has no sign of life before the answer, so the route must not be taken for silent meanwhile.
            line.shared.decide(|decider, _| decider.handle_alive(line.index));
            post(gateway, attempt, &payment, line).await
        })
        .await
}

/// Submits one payment to a gateway or an archive, verifies the answer, and tells the decider.
pub(crate) async fn post(
    server: &ServiceInfo,
    attempt: Attempt,
    payment: &Payment,
    line: &Line,
) -> Result<(), CallError> {
    let (index, shared) = (line.index, &line.shared);
    let client = shared.http.get_or_try_init(async || client::new()).await?;
    let (network, id) = (&shared.network, payment.id(&shared.network));
    let request = client.post(format!("{}/v1/payments", server.http)).query(&SubmitQuery { attempt });
    let request = request.header(CONTENT_TYPE, BINARY).header(ACCEPT, BINARY).body(wire::encode(payment));
    let proof = match client::open(request.timeout(2 * TIMEOUT)).await {
        Ok(answer) => client::body(answer, MAX_FRAME_BYTES).await?.into(),
        Err(CallError::Refused(problem)) => match proof_of_death(&problem) {
            Some(proof) => proof.0,
            None => {
                let failure = failure(&problem).ok_or(CallError::Refused(problem))?;
                shared.decide(|decider, now| decider.handle_failures(now, index, vec![(id, failure)]));
                return Ok(());
            }
        },
        Err(error) => return Err(error),
    };
    let receipt = match ProofFile::decode(network, &proof).map_err(malformed)? {
        ProofFile::Receipt(receipt) => receipt,
        ProofFile::Packed(packed) => packed.unpack(network).map_err(malformed)?,
        ProofFile::Death(proof) => {
            let death = proof.verify(network).map_err(malformed)?;
            shared.decide(|decider, now| decider.handle_death(now, index, death, proof));
            return Ok(());
        }
        _ => return Err(malformed("it is neither a receipt nor a proof of death")),
    };
    let batch = ReceiptBatch::of_one(id, receipt.0.parts).map_err(malformed)?;
    take_reply(FromGateway::Receipts(batch), line).map_err(malformed)
}

fn malformed(error: impl ToString) -> CallError {
    CallError::Malformed(error.to_string())
}

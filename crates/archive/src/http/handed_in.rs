//! Parcels that delivery nodes hand in, because this archive has not named their payments.
//!
//! Either liars have hidden votes from it, or it is merely behind. In the second case every node offers it every payment, just when
//! it has no time to spare. So an archive that is behind the logs takes nothing, and any other gives all nodes together a fixed
//! share of its time.

use std::sync::Arc;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::State;
use axum::http::StatusCode;
use tallyline_api::delivery::{Binary, MAX_HANDED_IN, PATIENCE};
use tallyline_protocol::{Parcel, ParcelError, VerifiedCertificates, VerifiedParcel, wire};
use tallyline_service::Problem;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until, timeout};

use super::{Answer, unprocessable};
use crate::error::Result;
use crate::frontend::{Frontend, Pool};
use crate::query::QueryContext;
use crate::writer::Input;

/// Parcels take at most one part in so many of the time.
const ONE_PART_IN: u32 = 8;

/// When the next parcel may be looked at. The nodes take turns at it in the order in which they came.
#[derive(Clone)]
pub(super) struct Desk(Arc<Mutex<Instant>>);

impl Default for Desk {
    fn default() -> Self {
        Self(Mutex::new(Instant::now()).into())
    }
}

/// Takes the receipts of up to 64 payments as votes, from one encoded `Parcel`. Success means that each is confirmed here, durably.
/// An archive that is behind the validators answers `catching_up`, since their logs are about to bring the same votes.
#[utoipa::path(post, path = "/v1/parcels", operation_id = "hand_in_parcel",
    request_body(content = Binary, content_type = "application/octet-stream"),
    responses((status = 204, description = "They are confirmed"), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn take(
    State(frontend): State<Frontend>,
    Extension(desk): Extension<Desk>,
    body: Bytes,
) -> Answer<StatusCode> {
    let parcel = wire::decode::<Parcel>(&body).ok().filter(|it| it.payments.len() <= MAX_HANDED_IN);
    let parcel = parcel.ok_or_else(|| {
        Problem::bad_request("malformed", format!("send one parcel of up to {MAX_HANDED_IN} payments"))
    })?;
    if !frontend.metrics.completeness.is_abreast(Instant::now().into_std()) {
        return Err(Problem::unavailable("catching_up", "this archive is behind the validators' logs"));
    }
    let mut free_at = timeout(PATIENCE, desk.0.lock()).await.map_err(|_| Frontend::busy())?;
    sleep_until(*free_at).await;
    let began = Instant::now();
    let imported = import(&frontend, &parcel).await;
    *free_at = began + PATIENCE.min(ONE_PART_IN * began.elapsed());
    drop(free_at);
    imported?;
    frontend.acknowledge().await.map(|()| StatusCode::NO_CONTENT)
}

async fn import(frontend: &Frontend, parcel: &Parcel) -> Answer<()> {
    let lacking =
        frontend.read(Pool::Proofs, |store| lacking(QueryContext::new(store), parcel)).await?.held();
    if ParcelError::lacks_a_key(&lacking) {
        return Err(Problem::unavailable(
            "catching_up",
            "a vote is by a key that this archive has yet to learn",
        ));
    }
    let Some(lacking) = lacking.map_err(|why| unprocessable("invalid_receipt", why))? else { return Ok(()) };
    for index in 0..lacking.payments().len() {
        let receipt = lacking.receipt(frontend.store.network.quorum(), index);
        frontend.write(|reply| Input::Receipt(Box::new(receipt), reply)).await?;
    }
    Ok(())
}

/// The parcel's payments that are not confirmed here, verified. If there are none, no signature is checked.
fn lacking(
    mut context: QueryContext,
    parcel: &Parcel,
) -> Result<std::result::Result<Option<VerifiedParcel>, ParcelError>> {
    let network = &context.store.network;
    let mut opened = match parcel.open(network) {
        Ok(opened) => opened,
        Err(error) => return Ok(Err(error)),
    };
    let mut wanted = Vec::new();
    for (id, _) in opened.payments() {
        wanted.extend(context.find(id)?.is_none_or(|it| !it.is_confirmed(network.quorum())).then_some(id));
    }
    if wanted.is_empty() {
        return Ok(Ok(None));
    }
    opened.retain(|id, _| wanted.contains(&id));
    let votes = VerifiedCertificates::verify(network, &parcel.certificates);
    Ok(votes.and_then(|votes| opened.verify(network, votes)).map(Some))
}

//! An account's line: the proofs of its settled points, and releases that are handed in.

use axum::Json;
use axum::extract::{Path, Query, State};
use tallyline_api::archive::{Filed, OldReceiptsQuery, Proof, Settled, SettledQuery};
use tallyline_protocol::ProofFile;
use tallyline_service::Problem;

use super::{Answer, parse, unprocessable};
use crate::frontend::{Frontend, Pool};
use crate::writer::Input;

/// Receipts and releases that cover an account's points without a gap, from one point up to the first that has neither.
#[utoipa::path(get, path = "/v1/accounts/{account}/settled",
    params(("account" = String, Path, pattern = "^tl1[02-9ac-hj-np-z]{61}$"), SettledQuery),
    responses((status = 200, body = Settled), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn settled(
    State(frontend): State<Frontend>,
    Path(account): Path<String>,
    Query(query): Query<SettledQuery>,
) -> Answer<Json<Settled>> {
    let account = parse("account", &account)?;
    let from = query.from.unwrap_or_default();
    let (page, readiness) =
        frontend.query(Pool::Lines, |context| context.settled(&account, from)).await?.partial();
    match readiness {
        Err(behind) if page.proofs.is_empty() => Err(behind),
        readiness => Ok(Json(Settled { more: page.more || readiness.is_err(), ..page })),
    }
}

/// The receipts of all that an account paid to others under format 1, the lowest range first.
#[utoipa::path(get, path = "/v1/accounts/{account}/old-receipts",
    params(("account" = String, Path, pattern = "^tl1[02-9ac-hj-np-z]{61}$"), OldReceiptsQuery),
    responses((status = 200, body = Settled), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn old_receipts(
    State(frontend): State<Frontend>,
    Path(account): Path<String>,
    Query(query): Query<OldReceiptsQuery>,
) -> Answer<Json<Settled>> {
    let (account, from) = (parse("account", &account)?, query.from.unwrap_or_default());
    frontend.query(Pool::Lines, |context| context.old_receipts(&account, from)).await?.whole().map(Json)
}

/// Takes a release, which may rest on votes that liars hide from this archive. Success means that it is durable.
#[utoipa::path(post, path = "/v1/releases", operation_id = "import_release", request_body = Proof,
    responses((status = 200, body = Filed), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn import(
    State(frontend): State<Frontend>,
    Json(offered): Json<Proof>,
) -> Answer<Json<Filed>> {
    let verified = frontend.read(Pool::Lines, |store| {
        Ok(match ProofFile::decode(&store.network, &offered.proof.0) {
            Ok(ProofFile::Release(proof)) => proof
                .verify(&store.network)
                .map(|release| (proof, release))
                .map_err(|error| error.to_string()),
            Ok(_) => Err("this proof is not a release".to_owned()),
            Err(error) => Err(error.to_string()),
        })
    });
    let (proof, release) = verified.await?.held().map_err(|why| unprocessable("invalid_release", why))?;
    let account = release.account();
    if !frontend.query(Pool::Lines, |context| context.holds(&release)).await?.held() {
        frontend.write(|reply| Input::Release(Box::new((proof, release)), reply)).await?;
    }
    frontend.acknowledge().await.map(|()| Json(Filed { account }))
}

//! One payment: where it stands, its votes, and its proof.

use std::time::Instant;

use axum::extract::{Path, Query, State as Shared};
use axum::http::header::{ACCEPT, CONTENT_TYPE};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use parking_lot::Mutex;
use serde::Serialize;
use tallyline_api::archive::{
    Endorsed, GivenProof, History, Lookup, PaymentStatus, Proof, ReceiptQuery, SearchQuery, StatusQuery,
    VeiledStatus, VoteEntry, Votes, WaitQuery,
};
use tallyline_api::text::Base64;
use tallyline_protocol::{Fate, Payment, ProofFile, Reference, Retry, ValidatorSet, Viewer, wire};
use tallyline_service::amendments::Amendments;
use tallyline_service::doors::Visitor;
use tallyline_service::{Clock, Problem, SystemClock};

use super::held::Held;
use super::{Answer, Wait, page_size, parse, parse_cursor, unprocessable};
use crate::disk::Search;
use crate::error::Result;
use crate::frontend::{FRESH_WAIT, Frontend, Pool};
use crate::known_payment::{Judgement, KnownPayment};
use crate::query::QueryContext;
use crate::tally::confirms;
use crate::undecided::most_yeses;
use crate::writer::Input;

const OCTET_STREAM: &str = "application/octet-stream";

/// An answer about one payment, in the form that the visitor may see.
#[derive(Serialize)]
#[serde(untagged)]
pub(super) enum Shown {
    Whole(PaymentStatus),
    Veiled(VeiledStatus),
}

#[derive(Serialize)]
pub(super) struct ShownVotes {
    status: Shown,
    votes: Vec<VoteEntry>,
}

impl Shown {
    fn to(visitor: Visitor, status: PaymentStatus) -> Self {
        if status.is_seen_by(visitor.0) { Self::Whole(status) } else { Self::Veiled(status.veiled()) }
    }
}

/// Whether a visitor who knows a payment's terms may have its proof. Rivals are other payments of the payer's.
fn may_have_proof(visitor: Visitor, known: &KnownPayment, judged: &Judgement) -> bool {
    let shows_rivals =
        !judged.rivals.is_empty() || judged.handed_in.as_ref().is_some_and(|it| !it.rivals.is_empty());
    judged.fate != Fate::Dead || !shows_rivals || visitor.0.sees_account(&known.payment.terms.payer)
}

/// A page of the confirmed payments with a reference, the last issued first.
///
/// Anyone may use any reference, so a till names itself: with `payee` and `amount`, or with `cancels_of`. On a closed
/// network only a member may leave that out, and `pays_back` is for the parties of the payment that it names.
///
/// A pending payment that fits the search holds back the `caught_up_to` of its page. The least of all pages holds for the list.
#[utoipa::path(get, path = "/v1/payments", operation_id = "search_payments", params(SearchQuery),
    responses((status = 200, body = History), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn search(
    Shared(frontend): Shared<Frontend>,
    visitor: Visitor,
    Query(query): Query<SearchQuery>,
) -> Answer<Json<History>> {
    visitor.require_a_pass()?;
    let (from, mut limit) = (parse_cursor(query.cursor.as_deref())?, page_size(query.limit));
    if query.reference == Some(Reference::EMPTY) {
        return Err(Problem::bad_request("malformed", "the reference is empty"));
    }
    let search = match (
        (query.reference, query.label, query.pays_back),
        query.payee,
        query.amount,
        query.cancels_of,
    ) {
        ((Some(reference), None, None), None, None, None) => Search::All(reference),
        ((Some(reference), None, None), Some(payee), Some(amount), None) => {
            Search::Paying(reference, payee, amount)
        }
        ((Some(reference), None, None), None, None, Some(account)) => Search::Cancels(reference, account),
        ((None, Some(stem), None), Some(payee), Some(amount), None) => Search::Order(stem, payee, amount),
        ((None, Some(stem), None), None, None, None) => Search::Labelled(stem),
        ((None, None, Some(original)), None, None, None) => Search::PayingBack(original),
        _ => {
            let detail = "give a reference or a label, alone or with payee and amount; a reference with cancels_of; or only pays_back";
            return Err(Problem::bad_request("malformed", detail));
        }
    };
    let viewer = visitor.0;
    visitor.require(match search {
        _ if viewer == Viewer::Member => true,
        Search::Paying(_, account, _) | Search::Cancels(_, account) | Search::Order(_, account, _) => {
            viewer.sees_account(&account)
        }
        Search::PayingBack(original) => {
            // A short page's cursor would give away a payment that is left out below.
            limit = page_size(Some(u32::MAX));
            let original = frontend.query(Pool::Proofs, |context| context.find(original)).await?.whole()?;
            original.is_none_or(|known| viewer.sees(&known.payment.terms))
        }
        Search::All(_) | Search::Labelled(_) => false,
    })?;
    let read = async || {
        let found =
            frontend.query(Pool::Proofs, |context| context.with_reference(search, from, limit)).await?;
        let (mut found, completeness) = found.partial();
        found.0.payments.retain(|status| status.is_seen_by(viewer));
        completeness.map_err(|behind| behind.with("held", &found.0)).map(|()| found)
    };
    let wait = Wait::up_to(FRESH_WAIT);
    let has_seen_all = query.fresh == Some(true) && frontend.become_fresh().await;
    // Only what is undecided now can have had a receipt before the question came.
    let (mut page, mut awaited) = read().await?;
    while has_seen_all && !awaited.is_empty() && wait.pause().await {
        let undecided;
        (page, undecided) = read().await?;
        awaited.retain(|id| undecided.contains(id));
    }
    page.fresh = has_seen_all && awaited.is_empty();
    Ok(Json(page))
}

/// Where a payment stands. A closed network leaves out `payment`, `payer`, `payee`, `offset` and `amount` for anyone but its
/// parties and the members, and gives only them the proof.
#[utoipa::path(get, path = "/v1/payments/{id}", operation_id = "payment_status",
    params(("id" = String, Path, pattern = "^[0-9a-fA-F]{64}$"), StatusQuery),
    responses((status = 200, body = PaymentStatus), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn status(
    Shared(frontend): Shared<Frontend>,
    Path(id): Path<String>,
    visitor: Visitor,
    Query(query): Query<StatusQuery>,
) -> Answer<Json<Shown>> {
    let mut held = Held::new(parse("id", &id)?, Wait::new(query.wait_ms));
    let look = || {
        find_held(&frontend, Pool::Status, &id, check_known, |context, known, judged| {
            let proof = match query.proof {
                Some(true)
                    if !visitor.0.sees(&known.payment.terms) || !may_have_proof(visitor, known, judged) =>
                {
                    return Ok(Err(visitor.refusal()));
                }
                Some(true) => context.proof(known, judged)?,
                _ => None,
            };
            Ok(Ok(PaymentStatus { proof, ..context.status(known, judged) }))
        })
    };
    loop {
        let began = Instant::now();
        let found = look().await;
        frontend.metrics.query_seconds.observe(began.elapsed().as_secs_f64());
        if is_final(found.as_ref().and_then(Answer::as_ref)) || !held.pause(&frontend).await {
            let status = frontend.deny_only_when_fresh(found, look()).await??;
            return Ok(Json(Shown::to(visitor, status)));
        }
    }
}

fn is_final(answer: std::result::Result<&PaymentStatus, &Problem>) -> bool {
    answer.map_or_else(|problem| !problem.retry, |found| found.state.is_final())
}

/// Each validator's first yes for a payment.
#[utoipa::path(get, path = "/v1/payments/{id}/votes",
    params(("id" = String, Path, pattern = "^[0-9a-fA-F]{64}$")),
    responses((status = 200, body = Votes), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn votes(
    Shared(frontend): Shared<Frontend>,
    visitor: Visitor,
    Path(id): Path<String>,
) -> Answer<Json<ShownVotes>> {
    let look = || {
        find_held(&frontend, Pool::Proofs, &id, check_known, |context, known, judged| {
            Ok(ShownVotes {
                status: Shown::to(visitor, context.status(known, judged)),
                votes: context.votes(known)?,
            })
        })
    };
    frontend.deny_only_when_fresh(look().await, look()).await.map(Json)
}

/// A payment's yeses of round 0, in any state, in a form that can be verified. They show a payer that a range is taken, even if the vote is split.
#[utoipa::path(get, path = "/v1/payments/{id}/endorsement",
    params(("id" = String, Path, pattern = "^[0-9a-fA-F]{64}$")),
    responses((status = 200, body = Endorsed), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn endorsement(
    Shared(frontend): Shared<Frontend>,
    Path(id): Path<String>,
    visitor: Visitor,
) -> Answer<Json<Endorsed>> {
    visitor.require_a_pass()?;
    let id = parse("id", &id)?;
    // Votes prove themselves, so they are given however far behind the archive is.
    let read = |context: &mut QueryContext| match context.find(id)? {
        Some(known) if !visitor.0.sees(&known.payment.terms) => Ok(Err(visitor.refusal())),
        Some(known) => context.first_round(&known).map(Ok),
        None => Ok(Err(unseen(context))),
    };
    let look = async || frontend.query(Pool::Proofs, read).await?.whole_unless(is_settled)?;
    let votes = frontend.deny_only_when_fresh(look().await, look()).await?;
    Ok(Json(Endorsed { endorsement: Base64(wire::encode(&votes)) }))
}

/// A confirmed payment's receipt.
#[utoipa::path(get, path = "/v1/payments/{id}/receipt",
    params(("id" = String, Path, pattern = "^[0-9a-fA-F]{64}$"), ReceiptQuery),
    responses((status = 200, content((GivenProof = "application/json"), ("application/octet-stream"))),
        (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn receipt(
    Shared(frontend): Shared<Frontend>,
    Path(id): Path<String>,
    Query(query): Query<ReceiptQuery>,
    visitor: Visitor,
    headers: HeaderMap,
) -> Answer<Response> {
    let build = |context: &mut QueryContext, known: &KnownPayment, _: &Judgement| {
        let Some(cut_off) = query.before else {
            return context
                .receipt_as(known, query.packed)
                .map(|proof| Ok(GivenProof { proof, earliest: false }));
        };
        let receipt = context.earliest_receipt_held(known)?;
        if frontend.store.has_unread() && receipt.0.votes().any(|vote| vote.timestamp >= cut_off) {
            let detail = "a part of the journal that this archive cannot read may have an earlier receipt";
            return Ok(Err(Problem::unavailable("catching_up", detail)));
        }
        let proof = Base64(ProofFile::Receipt(receipt).encode(&frontend.store.network));
        Ok(Ok(GivenProof { proof, earliest: true }))
    };
    let check = if query.before.is_some() { check_receipts_known } else { check_known };
    proof(&frontend, &id, (visitor, &headers), (Fate::Confirmed, "not_confirmed"), check, build).await
}

/// A dead payment's proof of death.
#[utoipa::path(get, path = "/v1/payments/{id}/death",
    params(("id" = String, Path, pattern = "^[0-9a-fA-F]{64}$")),
    responses((status = 200, content((Proof = "application/json"), ("application/octet-stream"))),
        (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn death(
    Shared(frontend): Shared<Frontend>,
    Path(id): Path<String>,
    visitor: Visitor,
    headers: HeaderMap,
) -> Answer<Response> {
    proof(
        &frontend,
        &id,
        (visitor, &headers),
        (Fate::Dead, "not_dead"),
        check_known,
        |context, known, judged| {
            context.death(known, judged).map(|proof| Ok(GivenProof { proof, earliest: false }))
        },
    )
    .await
}

/// Where a payment stands, with its proof. A payment that every validator refused is in no log, so only its
/// bytes can show that it is dead. If it has no yes, and either some votes against it or a deadline that has passed, the archive has the validators log their noes.
#[utoipa::path(post, path = "/v1/payments/lookup", request_body = Lookup, params(WaitQuery),
    responses((status = 200, body = PaymentStatus), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn lookup(
    Shared(frontend): Shared<Frontend>,
    Extension(amendments): Extension<Amendments>,
    visitor: Visitor,
    Query(query): Query<WaitQuery>,
    Json(lookup): Json<Lookup>,
) -> Answer<Json<PaymentStatus>> {
    let payment: Payment = wire::decode(&lookup.payment.0)
        .map_err(|error| Problem::bad_request("malformed", format!("this is not a payment: {error}")))?;
    let wait = Wait::new(query.wait_ms);
    let verdict = frontend.read(Pool::Proofs, |store| Ok(payment.verify(&store.network))).await?;
    verdict.held().map_err(|invalid| unprocessable("invalid_payment", invalid).with("reason", invalid))?;
    // Require the payer's pass or a sound allowance. The noes would tell how much the payer has spent, and a valid payment's
    // allowance may be forged, or signed by a stolen key.
    let (network, terms) = (amendments.network(), &payment.terms);
    visitor
        .require(visitor.0.sees_account(&terms.payer) || terms.is_allowed_at(&network, SystemClock.now()))?;
    let mut held = Held::new(payment.id(&network), wait);
    loop {
        let found = look_up(&frontend, visitor, payment).await;
        if is_final(found.as_ref()) || !held.pause(&frontend).await {
            return found.map(Json);
        }
    }
}

/// Takes a receipt as votes. It confirms a payment here even if liars hide their votes from this archive. Success
/// means that the votes are durable, or those of a quorum that was complete no later. A liar can date its vote ever earlier, so after
/// a few such receipts for one payment the answer is `too_many_receipts`. Keep that one for `settle --receipt`.
#[utoipa::path(post, path = "/v1/receipts", operation_id = "import_receipt", request_body = Proof,
    responses((status = 200, body = PaymentStatus), (status = "default", body = Problem, content_type = "application/problem+json")))]
pub(super) async fn import(
    Shared(frontend): Shared<Frontend>,
    visitor: Visitor,
    Json(offered): Json<Proof>,
) -> Answer<Json<PaymentStatus>> {
    let verified = frontend.read(Pool::Proofs, move |store| {
        let network = &store.network;
        let check = |proof: ProofFile| {
            let receipt = proof.into_receipt(network)?;
            receipt.verify(network).map(|_| receipt)
        };
        let proof = ProofFile::decode(network, &offered.proof.0).map_err(|error| error.to_string());
        Ok(proof.and_then(|proof| check(proof).map_err(|error| error.to_string())))
    });
    let receipt = verified.await?.held().map_err(|why| unprocessable("invalid_receipt", why))?;
    let payment = *receipt.payment();
    // Nearly always the logs have shown every vote, and the writer need not be troubled.
    if frontend.read(Pool::Proofs, |store| QueryContext::new(store).adds_anything(&receipt)).await?.held() {
        if frontend.store.is_too_early_for(&receipt) {
            return Err(Problem::unavailable(
                "catching_up",
                "it is copying the logs, and has yet to reach this payment",
            ));
        }
        frontend.write(|reply| Input::Receipt(Box::new(receipt.clone()), reply)).await?;
    }
    let is_dropped = frontend.read_votes(Pool::Proofs, |context| {
        let known = context.with_votes(payment)?;
        Ok(known.is_confirmed(context.quorum) && !known.is_final_as_early_as(context.quorum, &receipt))
    });
    if is_dropped.await?.held() {
        let detail = "the payment is confirmed, but this archive takes no more receipts that only date it earlier; keep this one";
        return Err(Problem::new(StatusCode::CONFLICT, "too_many_receipts", Retry::No, detail));
    }
    frontend.acknowledge().await?;
    look_up(&frontend, visitor, payment).await.map(Json)
}

/// Where a payment stands. The caller has checked that it is valid.
async fn look_up(frontend: &Frontend, visitor: Visitor, payment: Payment) -> Answer<PaymentStatus> {
    let status = frontend.query(Pool::Proofs, |context| {
        let known = context.with_votes(payment)?;
        let judged = context.judge(&known)?;
        let is_opposed =
            judged.tally.counts().next().is_some() || context.caught_up_to > payment.terms.deadline;
        if judged.fate == Fate::Pending && !judged.tally.has_a_yes() && is_opposed {
            // If the writer has no room, the next look asks again.
            _ = frontend.writer.try_send(Input::Lookup(Box::new((payment, judged.tally.clone()))));
        }
        if let Err(behind) = check_known(context, &known, &judged) {
            return Ok(Err(behind));
        }
        if !may_have_proof(visitor, &known, &judged) {
            return Ok(Err(visitor.refusal()));
        }
        Ok(Ok(PaymentStatus { proof: context.proof(&known, &judged)?, ..context.status(&known, &judged) }))
    });
    status.await?.whole_unless(|status| is_final(status.as_ref()))?
}

/// Whether asking again could not turn a refusal into an answer.
fn is_settled<T>(answer: &Answer<T>) -> bool {
    !answer.as_ref().is_err_and(|problem| problem.retry)
}

/// What is final is told at any time. Anything less might be only what an old disk thinks.
fn check_known(context: &QueryContext, known: &KnownPayment, judged: &Judgement) -> Answer<()> {
    if context.may_have_forgotten(known, judged) {
        let detail = "a validator or an archive that has not been heard since this archive started may have \
                      the votes that decide this payment";
        return Err(Problem::unavailable("catching_up", detail));
    }
    Ok(())
}

/// A statement reads the logs for itself, and asks only what receipt the archive holds. An unheard log does not change that.
fn check_receipts_known(context: &QueryContext, known: &KnownPayment, judged: &Judgement) -> Answer<()> {
    check_known(context, known, judged).map_err(|behind| {
        if context.unheard.archives && context.may_be_unlisted(known) {
            return behind;
        }
        let detail = "this archive has no receipt for the payment";
        Problem::new(StatusCode::NOT_FOUND, "not_confirmed", Retry::Later, detail)
    })
}

/// Whether the archive knows enough to say where a payment stands.
type Check = fn(&QueryContext, &KnownPayment, &Judgement) -> Answer<()>;

async fn proof(
    frontend: &Frontend,
    id: &str,
    (visitor, headers): (Visitor, &HeaderMap),
    (wanted, otherwise): (Fate, &'static str),
    check: Check,
    build: impl Fn(&mut QueryContext, &KnownPayment, &Judgement) -> Result<Answer<GivenProof>>,
) -> Answer<Response> {
    visitor.require_a_pass()?;
    let (began, pending) = (Instant::now(), Mutex::new(None));
    let read = |context: &mut QueryContext, known: &KnownPayment, judged: &Judgement| {
        let (state, is_wanted) = (judged.fate, judged.fate == wanted);
        if !visitor.0.sees(&known.payment.terms) || (is_wanted && !may_have_proof(visitor, known, judged)) {
            return Ok(Err(visitor.refusal()));
        }
        if is_wanted {
            return build(context, known, judged);
        }
        *pending.lock() = (wanted == Fate::Confirmed && !state.is_final()).then(|| known.tally.clone());
        let retry = if state.is_final() { Retry::No } else { Retry::Later };
        let detail = format!("the payment is {state:?}").to_lowercase();
        Ok(Err(Problem::new(StatusCode::NOT_FOUND, otherwise, retry, detail).with("state", state)))
    };
    let look = async || {
        *pending.lock() = None;
        find_held(frontend, Pool::Proofs, id, check, read).await?
    };
    let mut given = frontend.deny_only_when_fresh(look().await, look()).await;
    // Those few logs show that a payment exists. Its receipt is denied only once the unheld ones cannot complete it.
    let quorum = frontend.store.network.quorum();
    let mut unheld = Some(ValidatorSet::all(quorum));
    while given.as_ref().is_err_and(|it| it.status == 404)
        && let Some(tally) = { pending.lock().clone() }
    {
        let Some(before) = unheld else {
            let detail =
                "this archive has no receipt, but logs that it is not level with may have the missing votes";
            return Err(Problem::unavailable("catching_up", detail));
        };
        let decides = |level| !most_yeses(&tally, before - level).is_some_and(|it| confirms(quorum, it));
        if decides(ValidatorSet::default()) {
            break;
        }
        let patience = FRESH_WAIT.saturating_sub(began.elapsed());
        unheld =
            frontend.roll_call.catch_up_until(&frontend.store, decides, patience).await.map(|it| it & before);
        given = look().await;
    }
    let given = given?;
    Ok(if headers.get(ACCEPT).is_some_and(|accept| accept == OCTET_STREAM) {
        ([(CONTENT_TYPE, OCTET_STREAM)], given.proof.0).into_response()
    } else {
        Json(given).into_response()
    })
}

/// Answers from what the archive holds now. The caller must not pass on a denial unless it is fresh.
async fn find_held<T>(
    frontend: &Frontend,
    pool: Pool,
    id: &str,
    check: Check,
    answer: impl Fn(&mut QueryContext, &KnownPayment, &Judgement) -> Result<T>,
) -> Answer<T> {
    let id = parse("id", id)?;
    let found = frontend.query(pool, |context| {
        let Some(known) = context.find(id)? else {
            return Ok(Err(unseen(context)));
        };
        let judged = context.judge(&known)?;
        match check(context, &known, &judged) {
            Ok(()) => answer(context, &known, &judged).map(|answer| Ok((judged.fate, answer))),
            Err(behind) => Ok(Err(behind)),
        }
    });
    let found = found.await?.whole_unless(|found| found.as_ref().is_ok_and(|(fate, _)| fate.is_final()))?;
    found.map(|(_, answer)| answer)
}

/// What a ready archive says of an id that it has not seen.
fn unseen(context: &QueryContext) -> Problem {
    let unheard = context.unheard;
    let problem = if unheard.could_reveal() {
        let detail = "this archive has not seen that id, but lacks some logs that another archive may have";
        Problem::unavailable("catching_up", detail)
    } else {
        let detail = "this archive has seen no valid payment with that id so far";
        Problem::new(StatusCode::NOT_FOUND, "unknown_payment", Retry::Later, detail)
    };
    problem
        .with("caught_up_to", context.caught_up_to)
        .with("horizon", context.horizon.max(unheard.unconfirmed_horizon()))
        .with("unheard", Vec::from_iter(unheard.logs.iter()))
}

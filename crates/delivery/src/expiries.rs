//! Fetching the archives' statements that requests have expired, for many tills at once.
//!
//! A till that asked for itself would open a connection to every archive, and more archives would not share that work. More delivery
//! nodes do. The statements are signed, so this node is trusted with nothing. It still checks them, since one false
//! statement would spoil its answer, and send the till to the archives.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::routing::get;
use axum::{Json, Router};
use tallyline_api::archive::{MAX_EXPIRIES, Unpaid};
use tallyline_api::delivery::{Expiries, ExpiriesQuery};
use tallyline_api::text::Base64;
use tallyline_protocol::{Account, Network, PROMISED, PaymentRequest, SignedExpiry, majority, wire};
use tallyline_service::{Clock, Problem, SystemClock};
use tokio::time::sleep;

use crate::batching::{Batches, Caller, Topic};
use crate::metrics::Metrics;

struct Statements;

impl Topic for Statements {
    const PATH: &str = "/v1/expiries";
    const MOST: usize = MAX_EXPIRIES;
    /// Far more than a brief statement takes as JSON.
    const WORD_BYTES: usize = 512;
    const NO_WORD: Option<Base64> = None;

    type Question = Unpaid;
    type Word = Option<Base64>;
    type Answer = Vec<Base64>;

    fn holds(network: &Network, rank: usize, unpaid: &Unpaid, word: &Option<Base64>) -> bool {
        let request = PaymentRequest::named(unpaid.payee, unpaid.amount, unpaid.reference);
        let statement = word.as_ref().and_then(|it| wire::decode::<SignedExpiry>(&it.0).ok());
        statement.zip(request).is_some_and(|(it, request)| {
            it.expiry.is_brief() && it.verify(network, &request).is_ok_and(|signer| signer == rank)
        })
    }

    fn decide(words: &[Option<Option<Base64>>]) -> Option<Vec<Base64>> {
        let (signed, needed) = (words.iter().flatten().flatten(), majority(words.len()));
        if signed.clone().count() >= needed {
            return Some(signed.cloned().collect());
        }
        (words.iter().filter(|word| !matches!(word, Some(None))).count() < needed).then(Vec::new)
    }

    /// They are kept for a till that has stopped waiting, and will ask again.
    fn keeps(statements: &Vec<Base64>, is_awaited: bool) -> bool {
        !statements.is_empty() && !is_awaited
    }
}

pub(crate) fn routes(caller: Caller) -> Router {
    let state = (caller.metrics.clone(), Batches::start(caller));
    Router::new().route("/v1/accounts/{account}/expiry", get(expiries)).with_state(state)
}

/// Brief statements from a majority of the archives that one of the account's requests has expired. The node waits up to 10 s for
/// them. There are none if the request's time is not up, a payment names it, or too few archives have signed by then.
#[utoipa::path(get, path = "/v1/accounts/{account}/expiry",
    params(("account" = String, Path, pattern = "^tl1[02-9ac-hj-np-z]{61}$"), ExpiriesQuery),
    responses((status = 200, body = Expiries), (status = "default", body = Problem, content_type = "application/problem+json")))]
async fn expiries(
    State((metrics, batches)): State<(Arc<Metrics>, Arc<Batches<Statements>>)>,
    Path(payee): Path<Account>,
    Query(ExpiriesQuery { amount, reference }): Query<ExpiriesQuery>,
) -> Result<Json<Expiries>, Problem> {
    let request = PaymentRequest::named(payee, amount, reference)
        .ok_or_else(|| Problem::bad_request("malformed", "the reference is not that of a payment request"))?;
    // An archive waits for the latest request of a batch, so a till whose clock is fast must wait here, and alone.
    let early_by = request.expires_at.since(SystemClock.now());
    if early_by > PROMISED {
        return Ok(Json(Expiries::default()));
    }
    sleep(early_by).await;
    let unpaid = Unpaid { payee, amount, reference };
    let statements = match batches.kept(&unpaid) {
        Some(statements) => statements,
        None => batches.ask(unpaid).await,
    };
    if statements.is_empty() { &metrics.expiries_unsigned } else { &metrics.expiries_sent }.inc();
    Ok(Json(Expiries { statements }))
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::sample::Sample;
    use tallyline_protocol::{Amount, Expiry};

    use super::*;

    #[test]
    fn only_an_archive_s_own_statement_about_the_request_holds() {
        let sample = Sample::new(1, 6).with_archives(3);
        let request = |label| {
            PaymentRequest::new(&[7; 32], sample.account(1), Amount(5), label, Sample::EPOCH, 60).unwrap()
        };
        let signed = |label, archive| {
            wire::encode(
                &Expiry::of(&request(label), Vec::new()).sign(&sample.network, &sample.archive_key(archive)),
            )
        };
        let PaymentRequest { payee, amount, reference, .. } = request("tea");
        let holds = |bytes| {
            Statements::holds(&sample.network, 0, &Unpaid { payee, amount, reference }, &Some(Base64(bytes)))
        };
        let words = [signed("tea", 0), signed("tea", 1), signed("cake", 0), vec![1; 150].into()];
        assert_eq!(words.map(holds), [true, false, false, false]);
    }

    #[test]
    fn a_till_waits_only_while_a_majority_may_still_sign() {
        let (signed, null) = (Some(Some(Base64(vec![1].into()))), Some(None));
        let count = |words: [&Option<_>; 3]| Statements::decide(&words.map(Clone::clone)).map(|it| it.len());
        assert_eq!(count([&signed, &None, &signed]), Some(2));
        assert_eq!(count([&signed, &None, &null]), None);
        assert_eq!(count([&null, &None, &null]), Some(0));
        assert_eq!(count([&null, &signed, &null]), Some(0));
    }
}

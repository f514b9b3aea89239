//! A wallet's questions to three archives, of which some hang, are dead, or have lost history.

use std::collections::{BTreeSet, HashMap};

use axum::Json;
use axum::http::StatusCode;
use axum::routing::get;
use serde_json::{Value, json};
use tallyline_api::archive::Proof;
use tallyline_protocol::{PayBack, PaymentId, Retry, Timestamp};
use tallyline_wallet::Inquirer;

use super::*;

/// Wallet 0, which has paid 5 to wallet 1.
struct Payer {
    sample: Sample,
    folder: tempfile::TempDir,
    paid: Terms,
    id: PaymentId,
}

impl Payer {
    async fn new() -> Self {
        let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
        let wallet = wallet(&sample, folder.path(), 0, voting_gateway(sample.clone(), QUORUM).await).await;
        let paid = wallet.pay(sample.account(1), Amount(5), Reference::EMPTY).await.unwrap();
        wallet.close().await;
        Self { sample, folder, paid: paid.receipt.payment().terms, id: paid.confirmation.id() }
    }

    /// An archive that lists a pay-back of this amount. A search has it on its last page, after so many `empty_pages`.
    fn listing(&self, amount: u64, empty_pages: usize, horizon: Option<Timestamp>) -> Router {
        let (sample, reference) = (&self.sample, PayBack { original: self.id, number: 1 }.reference());
        let terms = Terms {
            reference,
            issued_at: self.paid.issued_at,
            deadline: self.paid.deadline,
            ..sample.terms(1, 0, 0, amount.max(1))
        };
        let payment = terms.sign(&sample.network, &sample.wallet(1));
        let listed = Vec::from_iter((amount > 0).then(|| disks::status(sample, &payment)));
        let list = async move |Query(query): Query<HashMap<String, String>>| {
            let at: usize = query.get("cursor").map_or(0, |it| it.parse().unwrap());
            let is_last = at == empty_pages || !query.contains_key("pays_back");
            let (payments, next) =
                if is_last { (listed, None) } else { (Vec::new(), Some((at + 1).to_string())) };
            Json(
                json!({ "payments": payments, "next": next, "caught_up_to": 9, "horizon": horizon, "fresh": true }),
            )
        };
        let proof = Base64(ProofFile::Receipt(receipt(sample, payment, QUORUM)).encode(&sample.network));
        Router::new()
            .route("/v1/payments", get(list.clone()))
            .route("/v1/accounts/{account}/payments", get(list))
            .route("/v1/payments/{id}/receipt", get(async move || Json(Proof { proof })))
    }

    /// Whether the payment has gone back, and whether that is sure.
    async fn returned(&self, archives: [Router; 3]) -> (bool, bool) {
        let network = network(&self.sample, archives).await;
        let wallet = Wallet::open(&self.folder, network, WalletOptions::default()).await.unwrap();
        let (returned, basis) = with_no_timer(wallet.returned(&BTreeSet::from([self.id]))).await.unwrap();
        wallet.close().await;
        (returned.contains(&self.id), basis.is_some())
    }
}

async fn network(sample: &Sample, archives: [Router; 3]) -> Arc<Network> {
    let mut file = with_bank(sample, 0).await;
    for (index, routes) in (0..).zip(archives) {
        let link_key = sample.archive_key(index).public();
        file.archives.push(ServiceInfo { link_key, ..archive_at(serve_routes(routes).await) });
    }
    Arc::new(Network::new(file).unwrap())
}

/// Runs `work` with the clock stopped, and fails if it can end only by a time-out. Tokio moves a paused clock on only once no
/// blocking task runs.
async fn with_no_timer<T>(work: impl Future<Output = T>) -> T {
    let (_running, ended) = std::sync::mpsc::channel::<()>();
    tokio::time::pause();
    let outcome = tokio::select! {
        outcome = work => outcome,
        _ = tokio::task::spawn_blocking(move || ended.recv_timeout(PATIENCE)) => panic!("it waits for a timer"),
    };
    tokio::time::resume();
    outcome
}

fn hung() -> Router {
    Router::new().fallback(std::future::pending::<()>)
}

fn refusing(code: &'static str, horizon: Value) -> Router {
    let problem = Problem::new(StatusCode::NOT_FOUND, code, Retry::Later, "none");
    let problem = if code == "unknown_payment" {
        problem.with("caught_up_to", 9).with("horizon", horizon)
    } else {
        problem
    };
    Router::new().fallback(async move || problem)
}

#[tokio::test]
async fn a_hung_archive_does_not_delay_learning_that_only_a_part_went_back() {
    let payer = Payer::new().await;
    let archives = [hung(), payer.listing(3, 0, None), payer.listing(3, 0, None)];
    assert_eq!(payer.returned(archives).await, (false, true));
}

#[tokio::test]
async fn a_pay_back_is_found_on_any_page_of_a_search() {
    let payer = Payer::new().await;
    assert_eq!(payer.returned([(); 3].map(|()| payer.listing(5, 2, None))).await, (true, true));
}

#[tokio::test]
async fn archives_that_have_lost_a_payments_time_do_not_show_that_nothing_went_back() {
    let payer = Payer::new().await;
    for (horizon, is_sure) in [(payer.paid.issued_at, false), (Timestamp(7), true)] {
        let archives = [(); 3].map(|()| payer.listing(0, 0, Some(horizon)));
        assert_eq!(payer.returned(archives).await, (false, is_sure));
    }
}

/// An archive's incoming list of so many pages. Each has one payment from just before `Sample::EPOCH`, which is new unless it
/// `repeats`. It is fresh, if at all, only when it is asked to be.
fn rush(sample: &Sample, pages: u64, repeats: bool, is_fresh: bool) -> Router {
    let sample = sample.clone();
    let list = async move |Query(query): Query<HashMap<String, String>>| {
        let at: u64 = query.get("cursor").map_or(0, |it| it.parse().unwrap());
        let mut status = disks::status(&sample, &sample.payment(0, 1, if repeats { 0 } else { at }, 1));
        status.timestamp = Some(Sample::EPOCH);
        let next = (at + 1 < pages).then(|| (at + 1).to_string());
        let fresh = is_fresh && query.contains_key("fresh") && query["direction"] == "incoming";
        Json(json!({ "payments": [status], "next": next, "caught_up_to": 9, "fresh": fresh }))
    };
    Router::new().route("/v1/accounts/{account}/payments", get(list))
}

#[tokio::test]
async fn an_incoming_list_is_whole_only_if_it_is_fresh_and_ends_however_long_the_rush_before_it() {
    let sample = Sample::new(1, 6);
    for (pages, repeats, is_fresh, is_whole) in [
        (1, false, true, true),
        (1, false, false, false),
        (150, false, true, true),
        (u64::MAX, true, true, false),
    ] {
        let archives = [(); 3].map(|()| rush(&sample, pages, repeats, is_fresh));
        let inquirer = Inquirer::new(network(&sample, archives).await);
        let since = Sample::EPOCH + Duration::from_secs(1);
        let (listed, basis) = with_no_timer(inquirer.incoming(sample.account(1), since, 50)).await.unwrap();
        assert_eq!((listed.len(), basis.is_some()), (0, is_whole), "{pages} pages");
    }
}

#[tokio::test]
async fn a_payment_that_most_archives_never_saw_has_no_receipt_beside_a_hung_one() {
    let (sample, unseen) = (Sample::new(1, 6), || refusing("unknown_payment", Value::Null));
    let inquirer = Inquirer::new(network(&sample, [hung(), unseen(), unseen()]).await);
    let id = sample.payment(0, 1, 0, 5).id(&sample.network);
    assert!(with_no_timer(inquirer.receipt(id)).await.unwrap().is_none());
}

#[tokio::test]
async fn the_only_archive_with_a_receipt_is_waited_for_if_the_others_have_lost_history_or_lack_votes() {
    let sample = Sample::new(1, 6);
    let payment = sample.payment(0, 1, 0, 5);
    let proof = Base64(ProofFile::Receipt(receipt(&sample, payment, QUORUM)).encode(&sample.network));
    let slow = Router::new().fallback(async move || {
        tokio::time::sleep(Duration::from_millis(300)).await;
        Json(Proof { proof })
    });
    for lacking in [refusing("unknown_payment", json!(7)), refusing("not_confirmed", Value::Null)] {
        let inquirer = Inquirer::new(network(&sample, [lacking.clone(), lacking, slow.clone()]).await);
        assert!(inquirer.receipt(payment.id(&sample.network)).await.unwrap().is_some());
    }
}

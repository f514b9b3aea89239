//! Wallets and nodes that have missed an amendment.

use axum::Json;
use axum::routing::{get, post};
use serde_json::json;
use tallyline_protocol::{BankIndex, BankRefusal, SignedAmendment};
use tallyline_service::api::archive::Amended;
use tallyline_service::{Clock, SystemClock};
use tallyline_wallet::{Declined, PaymentState, Wait};

use super::*;

/// An archive that holds one amendment, and says that it may lack others.
fn holding(amendment: SignedAmendment) -> Router {
    let held = [Amended::from(&amendment)];
    let list = async move || Problem::unavailable("catching_up", "later").with("held", held);
    Router::new()
        .route("/v1/amendments", get(list))
        .route("/v1/amendments/{bank}", get(async move || Json(amendment)))
}

/// What a wallet is told of its payment to another bank. By default, that a suspension has stranded it.
#[derive(Clone)]
struct Told {
    failure: Failure,
    is_suspended: bool,
    /// Each archive's count of its votes, and how far behind the logs that archive is.
    archives: Vec<(usize, Duration)>,
}

impl Default for Told {
    fn default() -> Self {
        let failure = Failure::Bank(BankRefusal::Suspended);
        Self { failure, is_suspended: true, archives: vec![(1, Duration::ZERO)] }
    }
}

/// Wallet 0 pays another bank, and then `payee`. Returns how the second fared, and the state of the first.
async fn pay_behind_a_refused_payment(
    told: Told,
    payee: u64,
    patience: Duration,
) -> (Result<(), Error>, PaymentState) {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let mut file = with_bank(&sample, 0).await;
    for (votes, lag) in told.archives {
        let (own, amendment) = (sample.account(0), sample.amendment(BankIndex(0), 1, told.is_suspended));
        let status = async move || {
            Json(json!({
                "id": "00".repeat(32), "state": "pending", "payment": "", "payer": own, "payee": own, "offset": "0", "amount": "1",
                "votes": votes, "caught_up_to": 0, "min": SystemClock.now() - lag,
            }))
        };
        let routes = holding(sample.signed(amendment)).route("/v1/payments/lookup", post(status));
        file.archives.push(archive_at(serve_routes(routes).await));
    }
    let own = sample.clone();
    let route = gateway(move |payment| match payment.terms.payee.bank {
        BankIndex(0) => receipts(&own, payment, QUORUM),
        _ => FromGateway::Failed(vec![(payment.id(&own.network), told.failure.clone())]),
    });
    Wallet::create(&folder, BankIndex(0), &sample.wallet(0)).unwrap();
    let options = WalletOptions { routes: vec![route.await], patience, ..Default::default() };
    let wallet = Wallet::open(&folder, Arc::new(Network::new(file).unwrap()), options).await.unwrap();
    let first = wallet.begin(sample.account(1), Amount(1), Reference::EMPTY).await.unwrap();
    let second = wallet.pay(sample.account(payee), Amount(2), Reference::EMPTY).await;
    (second.map(drop), wallet.payment(first).unwrap().state)
}

fn neighbour() -> u64 {
    Sample::new(1, 6).banks.len() as u64
}

#[tokio::test]
async fn a_bill_within_a_suspended_bank_cancels_a_stranded_payment() {
    let (second, first) = pay_behind_a_refused_payment(Told::default(), neighbour(), PATIENCE).await;
    second.unwrap();
    assert_eq!(first, PaymentState::Dead);
}

#[tokio::test]
async fn nothing_else_cancels_a_payment_unasked() {
    let (fresh, stale) = (Duration::ZERO, Duration::from_secs(3600));
    let cases = [
        ("a bill to another bank", Told::default(), 1),
        ("no refusal", Told { failure: Failure::NoQuorum, ..Told::default() }, neighbour()),
        ("no suspension", Told { is_suspended: false, ..Told::default() }, neighbour()),
        ("no archive", Told { archives: vec![], ..Told::default() }, neighbour()),
        ("an archive that lags", Told { archives: vec![(0, stale)], ..Told::default() }, neighbour()),
        ("too many votes", Told { archives: vec![(0, fresh), (2, stale)], ..Told::default() }, neighbour()),
    ];
    let check = async |(case, told, payee)| {
        let (second, first) = pay_behind_a_refused_payment(told, payee, Duration::from_secs(2)).await;
        assert!(matches!(second, Err(Error::Declined(Declined::Waiting(Wait::Payment(_))))), "{case}");
        assert_eq!(first, PaymentState::Pending, "{case}");
    };
    futures_util::future::join_all(cases.map(check)).await;
}

#[tokio::test]
async fn a_wallet_remembers_an_amendment_and_says_when_no_archive_could_be_asked_for_one() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let added = BankIndex(sample.network.file().banks.len() as u16);
    let payee = tallyline_protocol::Account { bank: added, ..sample.account(1) };
    let up = archive_at(serve_routes(holding(sample.signed(sample.amendment(added, 1, false)))).await);
    let down = archive_at(serve(String::new()).await);
    Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
    let pay_with = async |archive: &ServiceInfo| {
        let (mut file, routes) =
            (with_bank(&sample, 0).await, vec![voting_gateway(sample.clone(), QUORUM).await]);
        file.archives.push(archive.clone());
        let options = WalletOptions { routes, ..Default::default() };
        let wallet = Wallet::open(&folder, Arc::new(Network::new(file).unwrap()), options).await.unwrap();
        wallet.pay(payee, Amount(1), Reference::EMPTY).await
    };
    assert_eq!(pay_with(&down).await.unwrap_err().retry(), tallyline_protocol::Retry::Later);
    pay_with(&up).await.unwrap();
    pay_with(&down).await.unwrap();
}

#[tokio::test]
async fn a_node_gives_an_archive_the_amendment_that_it_has_missed() {
    let (sample, (posts, mut posted)) = (Sample::new(1, 6), tokio::sync::mpsc::unbounded_channel());
    let amendment = |bank, version| sample.signed(sample.amendment(BankIndex(bank), version, true));
    let held = [amendment(0, 1), amendment(1, 1)].each_ref().map(Amended::from);
    let list = async move || Problem::unavailable("catching_up", "later").with("held", held);
    let take = async move |Json(signed): Json<SignedAmendment>| drop(posts.send(signed));
    let mut file = sample.network.file().clone();
    file.amendments.extend([amendment(0, 1), amendment(1, 2)]);
    let routes = Router::new().route("/v1/amendments", get(list).post(take));
    file.archives.push(archive_at(serve_routes(routes).await));
    let amendments = tallyline_service::amendments::Amendments::new(Arc::new(Network::new(file).unwrap()));
    tokio::select! {
        never = amendments.follow() => match never {},
        given = timeout(PATIENCE, posted.recv()) => assert_eq!(given, Ok(Some(amendment(1, 2)))),
    }
}

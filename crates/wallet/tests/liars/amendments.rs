//! Wallets and nodes that have missed an amendment.

use axum::Json;
use axum::routing::get;
use tallyline_api::archive::Amended;
use tallyline_protocol::{BankIndex, BankRefusal, SignedAmendment};
use tallyline_wallet::PaymentState;

use super::*;

fn amended(signed: &SignedAmendment) -> Amended {
    signed.into()
}

/// An archive that holds one amendment, and says that it may lack others.
fn holding(amendment: SignedAmendment) -> Router {
    let held = [amended(&amendment)];
    let list = async move || Problem::unavailable("catching_up", "later").with("held", held);
    Router::new()
        .route("/v1/amendments", get(list))
        .route("/v1/amendments/{bank}", get(async move || Json(amendment)))
}

#[tokio::test]
async fn a_bill_behind_a_suspended_payment_has_that_cancelled_and_is_paid() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let (mut file, own) = (with_bank(&sample, 0).await, sample.account(0));
    let archive = holding(sample.signed(sample.amendment(own.bank, 1, true)));
    file.archives.push(archive_at(serve_routes(archive).await));
    let voters = sample.clone();
    let route = gateway(move |payment| match payment.terms.payee.bank {
        BankIndex(0) => receipts(&voters, payment, QUORUM),
        _ => FromGateway::Failed(vec![(payment.id(&voters.network), Failure::Bank(BankRefusal::Suspended))]),
    });
    Wallet::create(&folder, own.bank, &sample.wallet(0)).unwrap();
    let options = WalletOptions { routes: vec![route.await], patience: PATIENCE, ..Default::default() };
    let wallet = Wallet::open(&folder, Arc::new(Network::new(file).unwrap()), options).await.unwrap();
    let first = wallet.begin(sample.account(1), Amount(1), Reference::EMPTY).await.unwrap();
    let neighbour = sample.account(sample.banks.len() as u64);
    wallet.pay(neighbour, Amount(2), Reference::new(b"tea").unwrap()).await.unwrap();
    assert_eq!(wallet.payment(first).unwrap().state, PaymentState::Dead);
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
    let held = [amendment(0, 1), amendment(1, 1)].each_ref().map(amended);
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

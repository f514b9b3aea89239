//! One account's steps, with an archive and a gateway that the test plays.

use axum::Json;
use axum::routing::{get, post};
use parking_lot::Mutex;
use tallyline_protocol::sample::{Sample, archive_at};
use tallyline_protocol::{Amount, Bundle, FLOOR_AGE, NetworkFile, Payment, wire};
use tallyline_service::api::client;
use tallyline_service::api::gateway::Submission;
use tallyline_service::api::text::Base64;
use tallyline_service::{HttpConfig, NodeKeys, Shutdown};
use tokio::net::TcpListener;

use super::*;
use crate::ledger::{Finding, Proved};
use crate::{Config, OpeningDeposit};

/// Bank 0, where wallet 0 has 1,000.
fn started_bank(sample: &Sample, folder: &std::path::Path, http: String) -> Arc<Bank> {
    let config = Config {
        network: folder.join("network.toml"),
        keys: folder.join("bank.key"),
        index: None,
        data: folder.join("data"),
        mirror: folder.join("mirror"),
        one_disk: true,
        operator_token: folder.join("token"),
        http: HttpConfig::new(([127, 0, 0, 1], 0).into()),
        pay_back: false,
        opening_deposits: vec![OpeningDeposit { account: sample.account(0), amount: Amount(1000) }],
    };
    let [archives, gateways] = [(); 2].map(|()| vec![archive_at(http.clone())]);
    let file = NetworkFile { archives, gateways, ..sample.network.file().clone() };
    std::fs::write(&config.network, Network::new(file).unwrap().to_toml()).unwrap();
    NodeKeys { signing: sample.banks[0].clone(), ..NodeKeys::generate() }.save(&config.keys).unwrap();
    let bank = Bank::open(&config, &Shutdown::new()).unwrap().unwrap();
    let marker = bank.next_marker(None).unwrap().unwrap();
    bank.next_marker(Some(Finding(vec![(marker, Proved::Confirmed(Sample::EPOCH))]))).unwrap();
    Arc::new(bank)
}

/// The archive shows three payments with so many votes. Returns the allowance's floor after each step, and the floor that was carried.
async fn floors(voters: u16, had_a_dispute: bool) -> (Vec<u64>, Option<u64>) {
    let (sample, folder, sent) =
        (Sample::new(1, 6), tempfile::tempdir().unwrap(), Arc::new(Mutex::new(None)));
    let (network, account) = (&sample.network, sample.account(0));
    let bundle = Bundle::new(network, [0, 10, 20].map(|offset| sample.payment(0, 1, offset, 10)).into());
    let proof =
        |index| ProofFile::Receipt(Receipt(sample.endorsement(&bundle, index, 0..voters))).encode(network);
    let page = Settled { proofs: (0..3).map(proof).map(Base64).collect(), to: 30, more: false };
    let submitted = sent.clone();
    let submit = async move |Json(it): Json<Submission>| {
        *submitted.lock() = wire::decode::<Payment>(&it.payment.0).ok()
    };
    let routes = axum::Router::new()
        .route("/v1/accounts/{account}/settled", get(Json(page)))
        .route("/v1/payments", post(submit));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let bank = started_bank(&sample, folder.path(), format!("http://{}", listener.local_addr().unwrap()));
    tokio::spawn(async { axum::serve(listener, routes).await });

    let floor =
        || bank.state(account.key, None).unwrap().unwrap().allowance(network, &account).unwrap().floor.0;
    let (peers, mut floors) = (Peers(client::new().unwrap()), vec![floor()]);
    if had_a_dispute {
        bank.floors.lock().handle_activity(bank.age(), account.key, true);
    }
    for _ in 0..2 {
        let step = bank.floors.lock().poll(bank.age() + FLOOR_AGE).unwrap();
        take_step(&bank, &peers, step).await.unwrap();
        floors.push(floor());
    }
    let carried = sent.lock().filter(|cancel| cancel.verify(network).is_ok());
    (floors, carried.map(|cancel| cancel.terms.allowance.floor.0))
}

#[tokio::test]
async fn a_floor_rises_on_true_receipts_and_is_carried_after_a_dispute() {
    assert_eq!(floors(4, true).await, (vec![0, 0, 0], None));
    assert_eq!(floors(5, false).await, (vec![0, 0, 10], None));
    assert_eq!(floors(5, true).await, (vec![0, 0, 10], Some(10)));
}

//! A closed network that refuses a wallet's passes.

use axum::http::StatusCode;
use axum::routing::post;
use tallyline_protocol::{Holder, Pass, Reference, Retry};
use tallyline_service::{Clock, SystemClock};
use tallyline_wallet::Bill;

use super::*;

#[tokio::test]
async fn a_refused_pass_is_worth_a_retry_unless_the_bank_has_replaced_the_key() {
    let sample = Sample::new(1, 6);
    let holder = Holder::Account(sample.account(0), Default::default());
    let pass = Pass::issue(&sample.network, &sample.banks[0], holder, SystemClock.now());
    for retry in [Retry::Later, Retry::No] {
        let issue = async move || match retry {
            Retry::No => Err(Problem::new(StatusCode::FORBIDDEN, "not_the_signer", Retry::No, "")),
            _ => Ok(axum::Json(serde_json::json!({"pass": pass.to_text(), "expires_at": pass.expires_at}))),
        };
        let refuse = async || Problem::new(StatusCode::UNAUTHORIZED, "pass_needed", Retry::No, "");
        let routes = Router::new().route("/v1/accounts/{account}/pass", post(issue)).fallback(refuse);
        let mut file = sample.network.file().clone();
        file.banks[0].http = Some(serve_routes(routes.clone()).await);
        // With no archive to ask, the bank's own refusal is passed on.
        file.archives = vec![archive_at(serve_routes(routes).await)];
        file.archives.retain(|_| retry == Retry::No);
        let (folder, network) = (tempfile::tempdir().unwrap(), Arc::new(Network::new(file).unwrap()));
        Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
        let wallet = Wallet::open(&folder, network, WalletOptions::default()).await.unwrap();
        let bill = Bill::new(sample.account(1), Amount(1), Reference::new(b"rent").unwrap());
        let error = wallet.start(bill).await.confirmed().await.unwrap_err();
        assert_eq!(error.retry(), retry, "{error}");
    }
}

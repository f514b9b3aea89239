//! A balance beside another device that pays.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use axum::{Json, Router};
use serde_json::json;
use tallyline_api::bank::AccountState;
use tallyline_api::text::Base64;
use tallyline_protocol::sample::{Sample, archive_at};
use tallyline_protocol::{Amount, Grant, Network, Offset, ProofFile};
use tallyline_wallet::{Wallet, WalletOptions};

use crate::{QUORUM, account_state, receipt, serve_routes};

/// Just before the bank answers, another device pays 500, and 500 is deposited.
#[tokio::test]
async fn a_balance_counts_no_deposit_without_the_payment_before_it() {
    let (sample, has_paid) = (Sample::new(1, 6), Arc::new(AtomicBool::new(false)));
    let (account, limit) = (sample.account(0), Offset(Sample::LIMIT.0 + 500));
    let allowance =
        Grant::up_to(limit).sign(&sample.network, &sample.banks[account.bank.as_usize()], &account);
    let state =
        AccountState { limit: limit.0, signature: Some(allowance.signature), ..account_state(&sample, 0) };
    let payment = sample.terms(0, 1, 0, 500).sign(&sample.network, &sample.wallet(0));
    let proof = json!(Base64(ProofFile::Receipt(receipt(&sample, payment, QUORUM)).encode(&sample.network)));
    let (pays, state) = (has_paid.clone(), json!(state));
    let bank = async move || {
        pays.store(true, Ordering::Relaxed);
        Json(state)
    };
    let archive = async move || {
        let proofs = Vec::from_iter(has_paid.load(Ordering::Relaxed).then_some(proof));
        Json(
            json!({"payments": [], "caught_up_to": 9, "proofs": proofs, "to": "0", "more": false, "fresh": true}),
        )
    };
    let mut file = sample.network.file().clone();
    file.banks[0].http = Some(serve_routes(Router::new().fallback(bank)).await);
    file.archives = vec![archive_at(serve_routes(Router::new().fallback(archive)).await)];
    let (folder, network) = (tempfile::tempdir().unwrap(), Arc::new(Network::new(file).unwrap()));
    Wallet::create(&folder, account.bank, &sample.wallet(0)).unwrap();
    let wallet = Wallet::open(&folder, network, WalletOptions::default()).await.unwrap();
    assert_eq!(wallet.refresh().await.unwrap().spendable, Amount(Sample::LIMIT.0));
}

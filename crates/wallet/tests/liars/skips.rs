//! An archive whose lists have a horizon for good.

use std::sync::atomic::AtomicBool;

use serde_json::json;
use tallyline_protocol::{Grant, Offset, Range};

use super::*;

#[tokio::test]
async fn an_archive_that_has_skipped_counts_unless_it_lags_or_the_bank_knows_of_a_payment_that_it_lacks() {
    let sample = Sample::new(1, 6);
    let cases = [
        (Some(5), 0, true, true),
        (Some(5), 1, true, false),
        (None, 0, true, false),
        (Some(5), 0, false, false),
    ];
    for (whole_since, paid, fresh, counts) in cases {
        let log = json!({
            "index": 0, "name": "", "connected": true, "next": 0, "head": 9, "whole_since": whole_since,
            "gap_count": 0, "gaps": [], "evidence": [],
        });
        // One answer serves as its status, its proofs and its list.
        let answer = json!({
            "ready": true, "now": 9, "caught_up_to": 9, "horizon": 7, "past_perfect": 0, "confirmed": 0, "dead": 0,
            "payments_per_second": 0, "open_bundles": 0, "validators": [log],
            "payments": [], "next": null, "proofs": [], "to": "0", "more": false, "fresh": fresh,
        });
        let (state, mut file) =
            (AccountState { paid, ..account_state(&sample, 0) }, sample.network.file().clone());
        file.banks[0].http = Some(serve(serde_json::to_string(&state).unwrap()).await);
        file.archives = vec![archive_at(serve(answer.to_string()).await)];
        let (folder, network) = (tempfile::tempdir().unwrap(), Arc::new(Network::new(file).unwrap()));
        Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
        let wallet = Wallet::open(&folder, network, WalletOptions::default()).await.unwrap();
        if counts {
            timeout(PATIENCE, async { while !wallet.look().await.unwrap() {} }).await.unwrap();
        } else {
            assert!(!wallet.look().await.unwrap());
        }
    }
}

#[tokio::test]
async fn history_is_given_up_only_once_every_archive_has_answered() {
    let (sample, is_up) = (Sample::new(1, 6), Arc::new(AtomicBool::new(false)));
    let grant = Grant { floor: Offset(200), ..Grant::up_to(Sample::LIMIT) };
    let account = sample.account(0);
    let signature = grant.sign(&sample.network, &sample.banks[account.bank.as_usize()], &account).signature;
    let state =
        AccountState { floor: 200, paid: 200, signature: Some(signature), ..account_state(&sample, 0) };
    let nothing = json!({
        "caught_up_to": 9, "payments": [], "next": null, "proofs": [], "to": "0", "more": false, "fresh": true,
    });
    let (answers, answer) = (is_up.clone(), nothing.to_string());
    let last = Router::new().fallback(async move || {
        answers.load(Ordering::Relaxed).then_some(answer).ok_or(Problem::unavailable("catching_up", "later"))
    });
    let mut file = sample.network.file().clone();
    file.banks[0].http = Some(serve(serde_json::to_string(&state).unwrap()).await);
    let urls = [serve(nothing.to_string()).await, serve(nothing.to_string()).await, serve_routes(last).await];
    file.archives =
        Vec::from_iter((0..).zip(urls).map(|(index, url)| ServiceInfo {
            link_key: sample.archive_key(index).public(),
            ..archive_at(url)
        }));
    let (folder, network) = (tempfile::tempdir().unwrap(), Arc::new(Network::new(file).unwrap()));
    Wallet::create(&folder, account.bank, &sample.wallet(0)).unwrap();
    let wallet = Wallet::open(&folder, network, WalletOptions::default()).await.unwrap();

    let refused = wallet.skip_lost_history().await;
    assert!(matches!(refused, Err(Error::NotEveryArchive(_))), "{refused:?}");
    is_up.store(true, Ordering::Relaxed);
    assert_eq!(wallet.skip_lost_history().await.unwrap(), Some(Range::below(Offset(200))));
}

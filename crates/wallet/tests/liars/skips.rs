//! An archive whose lists have a horizon for good.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use serde_json::json;
use tallyline_protocol::{Grant, Offset};
use tallyline_wallet::Declined;

use super::*;

/// It has skipped lost history if it gives a `whole_since`.
async fn archive_with_a_horizon(whole_since: Option<u64>, fresh: bool) -> ServiceInfo {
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
    archive_at(serve(answer.to_string()).await)
}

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
        let (state, mut file) =
            (AccountState { paid, ..account_state(&sample, 0) }, sample.network.file().clone());
        file.banks[0].http = Some(serve(serde_json::to_string(&state).unwrap()).await);
        file.archives = vec![archive_with_a_horizon(whole_since, fresh).await];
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

/// With a floor, the wallet waits for proofs. With none, it signs on points that are spent, and gets no votes.
#[tokio::test]
async fn a_wallet_that_lacks_what_the_archives_have_lost_refuses_to_pay() {
    for floor in [200, 0] {
        let sample = Sample::new(1, 6);
        let (account, grant) =
            (sample.account(0), Grant { floor: Offset(floor), ..Grant::up_to(Sample::LIMIT) });
        let signature =
            grant.sign(&sample.network, &sample.banks[account.bank.as_usize()], &account).signature;
        let state =
            AccountState { floor, paid: 200, signature: Some(signature), ..account_state(&sample, 0) };
        let mut file = sample.network.file().clone();
        file.banks[0].http = Some(serve(serde_json::to_string(&state).unwrap()).await);
        file.archives = vec![archive_with_a_horizon(Some(5), true).await];
        let (folder, network) = (tempfile::tempdir().unwrap(), Arc::new(Network::new(file).unwrap()));
        Wallet::create(&folder, account.bank, &sample.wallet(0)).unwrap();
        let routes = vec![gateway_by_frame(|_| Vec::new()).await];
        let options = WalletOptions { routes, patience: PATIENCE, ..WalletOptions::default() };
        let wallet = Wallet::open(&folder, network, options).await.unwrap();
        let paying = wallet.pay(sample.account(1), Amount(5), Reference::new(b"rent").unwrap());
        let paid = timeout(PATIENCE, paying).await.unwrap().map(drop);
        for refused in [paid, wallet.restore().await, wallet.refresh().await.map(drop)] {
            assert!(matches!(refused, Err(Error::Declined(Declined::HistoryLost))), "{refused:?}");
        }
    }
}

#[tokio::test]
async fn a_wallet_that_skipped_history_with_an_earlier_release_still_opens() {
    let (sample, scratch) =
        (Path::new(env!("CARGO_MANIFEST_DIR")).join("../../upgrade/skipped"), tempfile::tempdir().unwrap());
    let folder = scratch.path().join("wallet");
    assert!(Command::new("cp").arg("-r").args([&sample.join("wallet"), &folder]).status().unwrap().success());
    std::fs::set_permissions(folder.join("key.toml"), Permissions::from_mode(0o600)).unwrap();
    let mut file = tallyline_service::load_network(sample.join("network.toml")).unwrap().file().clone();
    file.archives.clear();
    let routes = vec![gateway_by_frame(|_| Vec::new()).await];
    let options = WalletOptions { routes, resume: false, ..WalletOptions::default() };
    let wallet = Wallet::open(&folder, Arc::new(Network::new(file).unwrap()), options).await.unwrap();
    // Of a limit of 1,000, it has skipped 200 points.
    assert_eq!((wallet.saved_entries(), wallet.balance().spendable), (14, Amount(800)));
}

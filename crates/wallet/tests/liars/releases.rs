//! A bank that has seen none of the votes that a wallet has.

use axum::Json;
use parking_lot::Mutex;
use tallyline_api::archive::Proof;
use tallyline_api::bank::Release;
use tallyline_payer::Entry;
use tallyline_protocol::{ReleaseProof, Round, VoidVotes};
use tallyline_wallet::PaymentState;

use super::*;

/// It releases only what it is handed.
async fn blind_bank(sample: &Sample) -> String {
    let (sample, voids) = (sample.clone(), Arc::new(Mutex::new(Vec::new())));
    let answer = async move |release: Option<Json<Release>>| {
        if let Some(Json(Release { votes })) = release {
            let void = wire::decode::<VoidVotes>(&votes.0).unwrap().verify(&sample.network).unwrap();
            voids.lock().push((void.range, void.voters));
        }
        let points = tallyline_protocol::released(sample.network.quorum(), voids.lock().clone());
        Json(AccountState { released: points.amount().0.into(), ..account_state(&sample, 0) })
    };
    serve_routes(Router::new().fallback(answer)).await
}

/// Its log has a cancel with a receipt, and one with none, whose votes add up with a dead payment's.
#[tokio::test]
async fn a_wallet_hands_a_bank_that_has_forgotten_its_releases_the_votes_of_each_kind_and_an_archive_too() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let network = &sample.network;
    let [confirmed, released, dead] =
        [(0, 0, 1), (0, 1, 20), (1, 1, 20)].map(|(to, at, amount)| sample.payment(0, to, at, amount));
    let votes = |payment, voters| sample.endorsement(&Bundle::new(network, vec![payment]), 0, voters);
    let death = sample.death(&Bundle::new(network, vec![dead]), 0, Round(1));
    let voids = vec![
        VoidVotes::of_cancel(votes(released, 0..4)),
        VoidVotes::of_dead(votes(dead, 4..6), death.clone()),
    ];
    let release = ProofFile::Release(ReleaseProof { voids }).encode(network);
    let paid = ProofFile::Receipt(receipt(&sample, confirmed, QUORUM));
    let added = [confirmed, released, dead].map(|it| (Entry::Signed(it.into()), Default::default()));
    let ends = [
        (Entry::Confirmed(confirmed.id(network)), paid.encode(network)),
        (Entry::Dead(dead.id(network)), ProofFile::Death(death).encode(network)),
        (Entry::Released(vec![released.terms.range()].into()), release.clone()),
    ];
    Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
    let disk = Arc::new(RealDisk::open(folder.path().join("log")).unwrap());
    let mut log = Log::open(disk, Default::default()).unwrap();
    for (entry, grounds) in added.into_iter().chain(ends) {
        log.append(&wire::encode(&entry), &[&grounds]).unwrap();
    }
    log.sync().unwrap();
    drop(log);

    let mut file = network.file().clone();
    file.banks[0].http = Some(blind_bank(&sample).await);
    let (posts, mut posted) = tokio::sync::mpsc::unbounded_channel();
    let note = axum::routing::post(async move |Json(Proof { proof })| _ = posts.send(proof.0));
    file.archives.push(archive_at(serve_routes(Router::new().route("/v1/releases", note)).await));
    let options = WalletOptions { patience: PATIENCE, ..WalletOptions::default() };
    let wallet = Wallet::open(&folder, Arc::new(Network::new(file).unwrap()), options).await.unwrap();
    wallet.reclaim().await.unwrap();
    let state = wallet.payment(released.id(network)).unwrap().state;
    assert_eq!((state, wallet.balance().returning), (PaymentState::Released, Amount(0)));
    assert_eq!(timeout(PATIENCE, posted.recv()).await.unwrap().unwrap()[..], release[..]);
}

#[tokio::test]
async fn a_balance_has_the_banks_horizon_for_as_long_as_the_bank_has() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let state = Arc::new(Mutex::new(account_state(&sample, 0)));
    let (shown, mut file) = (state.clone(), sample.network.file().clone());
    let answer = async move || Json(shown.lock().clone());
    file.banks[0].http = Some(serve_routes(Router::new().fallback(answer)).await);
    Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
    let network = Arc::new(Network::new(file).unwrap());
    let wallet = Wallet::open(&folder, network, WalletOptions::default()).await.unwrap();
    for horizon in [None, Some(Sample::EPOCH), None] {
        state.lock().horizon = horizon;
        assert_eq!(wallet.refresh().await.unwrap().horizon, horizon);
    }
}

//! A bank that has seen none of the votes that a wallet has.

use axum::Json;
use parking_lot::Mutex;
use tallyline_protocol::{DeathProof, RangeSet, VoidVotes};
use tallyline_service::api::bank::Release;
use tallyline_wallet::{Entry, PaymentState};

use super::*;

/// It releases only what it is handed, and only by a fatal number of votes at once.
async fn blind_bank(sample: &Sample) -> String {
    let (sample, points) = (sample.clone(), Arc::new(Mutex::new(RangeSet::default())));
    let answer = async move |release: Option<Json<Release>>| {
        if let Some(Json(Release { votes })) = release {
            let void = wire::decode::<VoidVotes>(&votes.0).unwrap().verify(&sample.network).unwrap();
            assert!(void.voters.len() >= sample.network.quorum().fatal());
            points.lock().insert(void.range);
        }
        Json(AccountState { released: points.lock().amount().0.into(), ..account_state(&sample, 0) })
    };
    serve_routes(Router::new().fallback(answer)).await
}

/// Its log has a cancel with a receipt, one with none, and a dead payment whose own votes release it.
#[tokio::test]
async fn a_wallet_hands_a_bank_that_has_forgotten_its_releases_the_votes_of_each_kind() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let (network, at) = (&sample.network, Sample::EPOCH);
    let [confirmed, released, dead, rival] = [(0, 0, 1), (0, 1, 20), (1, 21, 300), (2, 21, 1)]
        .map(|(to, at, amount)| sample.payment(0, to, at, amount));
    let votes = |payment, voters| sample.endorsement(&Bundle::new(network, vec![payment]), 0, voters);
    let voted = |payment: Payment| {
        let votes = votes(payment, 0..4);
        let voters = Box::new(votes.votes().map(|vote| vote.validator).collect());
        (Entry::Voted(payment.id(network), at, voters), wire::encode(&votes))
    };
    let death = ProofFile::Death(DeathProof { payment: dead, rivals: vec![votes(rival, 3..6)] });
    let paid = ProofFile::Receipt(receipt(&sample, confirmed, QUORUM));
    let added = [confirmed, released, dead].map(|it| (Entry::Added(it.into()), Default::default()));
    let ends = [
        (Entry::Confirmed(confirmed.id(network), at), paid.encode(network)),
        voted(released),
        (Entry::Released(released.id(network), at), Default::default()),
        voted(dead),
        (Entry::Dead(dead.id(network), at), death.encode(network)),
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
    let options = WalletOptions { patience: PATIENCE, ..WalletOptions::default() };
    let wallet = Wallet::open(&folder, Arc::new(Network::new(file).unwrap()), options).await.unwrap();
    wallet.reclaim().await.unwrap();
    assert_eq!((wallet.payments()[1].state, wallet.balance().returning), (PaymentState::Released, Amount(0)));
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

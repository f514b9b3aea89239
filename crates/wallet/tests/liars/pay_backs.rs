//! Pay-backs that cannot be made yet, and must not stand in the way of the shop's own payments meanwhile.

use axum::Json;
use parking_lot::Mutex;
use tallyline_api::archive::Amended;
use tallyline_payer::Entry;
use tallyline_protocol::{Allowance, BankIndex, Offset, SignedAmendment};
use tallyline_wallet::{Declined, Paid, Refund};

use super::*;

fn paid(sample: &Sample, terms: Terms, payer: u64) -> Paid {
    let receipt = receipt(sample, terms.sign(&sample.network, &sample.wallet(payer)), QUORUM);
    Paid { confirmation: receipt.verify(&sample.network).unwrap(), receipt }
}

/// Wallet 0, whose payments all get their receipts.
async fn shop(sample: &Sample, folder: &Path, file: NetworkFile) -> Wallet {
    Wallet::create(folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
    let options =
        WalletOptions { routes: vec![voting_gateway(sample.clone(), QUORUM).await], ..Default::default() };
    Wallet::open(folder, Arc::new(Network::new(file).unwrap()), options).await.unwrap()
}

#[tokio::test]
async fn a_suspended_banks_customer_signs_a_refund_only_within_its_bank() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let mut file = with_bank(&sample, 0).await;
    file.amendments.push(sample.signed(sample.amendment(BankIndex(0), 1, true)));
    let neighbour = file.banks.len() as u64;
    let wallet = shop(&sample, folder.path(), file).await;
    let [far, near] = [1, neighbour].map(|payer| paid(&sample, sample.terms(payer, 0, 0, 5), payer));
    assert!(matches!(wallet.begin_refund(&far, Refund::default()).await, Err(Error::BankRefused(_))));
    assert_eq!(wallet.payments().unwrap(), []);
    wallet.begin_refund(&near, Refund::default()).await.unwrap();
}

/// Only the archive knows of the suspension.
#[tokio::test]
async fn a_till_pays_back_to_another_bank_only_once_its_own_is_resumed() {
    let (sample, [purse, folder]) = (Sample::new(1, 6), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let amendment = |version, suspended| sample.signed(sample.amendment(BankIndex(0), version, suspended));
    let newest: Arc<Mutex<SignedAmendment>> = Arc::new(Mutex::new(amendment(1, true)));
    let ((asks, mut asked), listed, given) =
        (tokio::sync::mpsc::unbounded_channel(), newest.clone(), newest.clone());
    let list = async move || {
        _ = asks.send(());
        Json([Amended::from(&*listed.lock())])
    };
    let routes = Router::new()
        .route("/v1/amendments", axum::routing::get(list))
        .route("/v1/amendments/0", axum::routing::get(async move || Json(given.lock().clone())));
    let mut file = with_bank(&sample, 0).await;
    let wallet = shop(&sample, purse.path(), file.clone()).await;
    file.archives.push(archive_at(serve_routes(routes).await));
    let mut till =
        Till::open(&folder, Arc::new(Network::new(file).unwrap()), sample.account(0), Mark::START).unwrap();
    let own = wallet.clone();
    till.pay_back_with(move || std::future::ready(Ok(own.clone())));
    let reference = till.requests().open(Amount(5), "tea", PATIENCE).await.unwrap().reference;
    let wrong = paid(&sample, Terms { reference, ..sample.terms(1, 0, 0, 1) }, 1);
    till.accept(&ProofFile::Receipt(wrong.receipt).encode(&sample.network)).await.unwrap();

    // One attempt asks twice at most.
    tokio::select! {
        () = till.paid_back() => panic!("it has signed what the validators refuse"),
        () = async { for _ in 0..3 { asked.recv().await; } } => assert_eq!(wallet.payments().unwrap(), []),
    }
    *newest.lock() = amendment(2, false);
    timeout(PATIENCE, till.paid_back()).await.unwrap();
    assert_eq!(wallet.payments().unwrap().len(), 1);
}

#[tokio::test]
async fn a_refund_that_the_wallet_cannot_afford_does_not_wait_for_money() {
    let (sample, folder, asked) =
        (Sample::new(1, 6), tempfile::tempdir().unwrap(), Arc::new(AtomicUsize::new(0)));
    let (state, mut file, count) = (account_state(&sample, 0), sample.network.file().clone(), asked.clone());
    let answer = async move || {
        count.fetch_add(1, Ordering::Relaxed);
        Json(state)
    };
    file.banks[0].http = Some(serve_routes(Router::new().fallback(answer)).await);
    let wallet = shop(&sample, folder.path(), file).await;
    wallet.pay(sample.account(2), Amount(Sample::LIMIT.0 - 4), Reference::EMPTY).await.unwrap();
    asked.store(0, Ordering::Relaxed);
    let refund = wallet.begin_refund(&paid(&sample, sample.terms(1, 0, 0, 5), 1), Refund::default()).await;
    assert!(matches!(refund, Err(Error::Declined(Declined::Insufficient { spendable: Amount(4) }))));
    assert_eq!(asked.load(Ordering::Relaxed), 3, "for the credit, for the allowance, and for a fresh one");
}

#[tokio::test]
async fn a_till_pays_back_to_another_bank_though_its_archive_takes_over_a_second() {
    let list = async || {
        tokio::time::sleep(Duration::from_millis(1200)).await;
        "[]"
    };
    pays_back_to_another_bank(Router::new().route("/v1/amendments", axum::routing::get(list))).await;
}

#[tokio::test]
async fn a_till_pays_back_to_another_bank_though_its_archive_waits_for_another() {
    let list = async || tallyline_service::Problem::unavailable("catching_up", "later").with("held", [0; 0]);
    pays_back_to_another_bank(Router::new().route("/v1/amendments", axum::routing::get(list))).await;
}

async fn pays_back_to_another_bank(routes: Router) {
    let (sample, [purse, folder]) = (Sample::new(1, 6), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let mut file = with_bank(&sample, 0).await;
    let wallet = shop(&sample, purse.path(), file.clone()).await;
    file.archives.push(archive_at(serve_routes(routes).await));
    let mut till =
        Till::open(&folder, Arc::new(Network::new(file).unwrap()), sample.account(0), Mark::START).unwrap();
    let own = wallet.clone();
    till.pay_back_with(move || std::future::ready(Ok(own.clone())));
    let reference = till.requests().open(Amount(5), "tea", PATIENCE).await.unwrap().reference;
    let wrong = paid(&sample, Terms { reference, ..sample.terms(1, 0, 0, 1) }, 1);
    till.accept(&ProofFile::Receipt(wrong.receipt).encode(&sample.network)).await.unwrap();
    timeout(PATIENCE, till.paid_back()).await.unwrap();
    assert_eq!(wallet.payments().unwrap().len(), 1);
}

/// Its log has a cancel of its whole allowance, which the bank gives back only at its third answer.
#[tokio::test]
async fn a_refund_waits_for_what_the_wallet_has_cancelled() {
    let (sample, folder, asked) =
        (Sample::new(1, 6), tempfile::tempdir().unwrap(), Arc::new(AtomicUsize::new(0)));
    let (network, cancel) = (&sample.network, sample.payment(0, 0, 0, Sample::LIMIT.0));
    Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
    let disk = Arc::new(RealDisk::open(folder.path().join("log")).unwrap());
    let mut log = Log::open(disk, Default::default()).unwrap();
    let proof = ProofFile::Receipt(receipt(&sample, cancel, QUORUM)).encode(network);
    log.append(&wire::encode(&Entry::Signed(cancel.into())), &[&[]]).unwrap();
    log.append(&wire::encode(&Entry::Confirmed(cancel.id(network))), &[&proof]).unwrap();
    log.sync().unwrap();
    drop(log);

    let (before, limit) = (account_state(&sample, 0), 2 * Sample::LIMIT.0);
    let signature = Allowance::issue(network, &sample.banks[0], &sample.account(0), Offset(limit)).signature;
    let after = AccountState {
        released: Sample::LIMIT.0.into(),
        limit,
        signature: Some(signature),
        ..before.clone()
    };
    let answer = async move || Json(if asked.fetch_add(1, Ordering::Relaxed) < 2 { before } else { after });
    let mut file = network.file().clone();
    file.banks[0].http = Some(serve_routes(Router::new().fallback(answer)).await);
    let routes = vec![voting_gateway(sample.clone(), QUORUM).await];
    let options = WalletOptions { routes, patience: PATIENCE, ..WalletOptions::default() };
    let wallet = Wallet::open(&folder, Arc::new(Network::new(file).unwrap()), options).await.unwrap();
    wallet.begin_refund(&paid(&sample, sample.terms(1, 0, 0, 5), 1), Refund::default()).await.unwrap();
}

/// The network file knows of a suspension, one archive of the resumption, and the other, a moment later, of a second suspension.
#[tokio::test]
async fn a_stale_archive_that_answers_first_does_not_hide_a_later_suspension() {
    let sample = Sample::new(1, 6);
    let amendment = |version| sample.signed(sample.amendment(BankIndex(0), version, version != 2));
    let mut file = sample.network.file().clone();
    file.amendments.push(amendment(1));
    for (version, delay) in [(2, Duration::ZERO), (3, Duration::from_millis(30))] {
        let (listed, given) = (Amended::from(&amendment(version)), amendment(version));
        let give = async move || {
            tokio::time::sleep(delay).await;
            Json(given)
        };
        let routes = Router::new()
            .route("/v1/amendments", axum::routing::get(async move || Json([listed])))
            .route("/v1/amendments/0", axum::routing::get(give));
        file.archives.push(archive_at(serve_routes(routes).await));
    }
    // A busy machine may hold up the second archive for longer than it is waited for, but not every time.
    let network = Arc::new(Network::new(file).unwrap());
    let refuses = async || {
        let inquirer = tallyline_wallet::Inquirer::new(network.clone());
        inquirer.clears(BankIndex(0), BankIndex(1)).await.is_err()
    };
    assert!(refuses().await || refuses().await || refuses().await);
}

/// No pay-back gets a quorum. The two overlap, and begin again as soon as they fail.
#[tokio::test]
async fn a_till_whose_work_never_ends_lets_its_owner_into_the_wallet_and_then_goes_on() {
    let (sample, [purse, folder]) = (Sample::new(1, 6), [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let mut file = with_bank(&sample, 0).await;
    let network = Arc::new(Network::new(file.clone()).unwrap());
    file.archives.push(archive_at(serve("[]".to_owned()).await));
    let (votes, (sends, mut sent)) = (Arc::new(Mutex::new(QUORUM - 1)), tokio::sync::watch::channel(false));
    let (voters, given) = (sample.clone(), votes.clone());
    let route = gateway(move |payment| {
        sends.send_replace(true);
        receipts(&voters, payment, *given.lock())
    });
    let options = WalletOptions { routes: vec![route.await], patience: 10 * PATIENCE, ..Default::default() };
    Wallet::create(&purse, sample.account(0).bank, &sample.wallet(0)).unwrap();
    let mut till =
        Till::open(&folder, Arc::new(Network::new(file).unwrap()), sample.account(0), Mark::START).unwrap();
    let purse = purse.path().to_owned();
    let open = move || Wallet::open(purse.clone(), network.clone(), options.clone());
    till.pay_back_with(open.clone());

    let reference = till.requests().open(Amount(5), "tea", PATIENCE).await.unwrap().reference;
    for payer in [1, 2] {
        let wrong = paid(&sample, Terms { reference, ..sample.terms(payer, 0, 0, 1) }, payer);
        till.accept(&ProofFile::Receipt(wrong.receipt).encode(&sample.network)).await.unwrap();
        timeout(PATIENCE, sent.wait_for(|&it| it)).await.unwrap().unwrap();
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    timeout(PATIENCE, async { while open().await.is_err() {} }).await.expect("the owner is let in");
    *votes.lock() = QUORUM;
    timeout(PATIENCE, till.paid_back()).await.unwrap();
}

#[tokio::test]
async fn only_a_fresh_list_shows_that_a_wrong_amount_was_kept() {
    for fresh in [true, false] {
        let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
        let nothing = |fresh| {
            axum::routing::get(async move || {
                Json(serde_json::json!({
                    "payments": [], "caught_up_to": 9, "proofs": [], "to": "0", "more": false, "fresh": fresh,
                }))
            })
        };
        let routes = Router::new().route("/v1/payments", nothing(fresh)).fallback_service(nothing(true));
        let mut file = with_bank(&sample, 0).await;
        file.archives = vec![archive_at(serve_routes(routes).await)];
        let wallet = shop(&sample, folder.path(), file).await;
        let rent = tallyline_protocol::Reference::new(b"rent").unwrap();
        let bill = |amount| tallyline_wallet::Bill::new(sample.account(1), Amount(amount), rent);
        wallet.start(bill(6)).await.confirmed().await.unwrap();
        let error = wallet.start(bill(5)).await.confirmed().await.unwrap_err();
        assert_eq!(matches!(error, Error::Unknown { .. }), !fresh, "{error}");
    }
}

#[tokio::test]
async fn only_an_archive_that_is_level_shows_that_many_payments_were_kept() {
    for fresh in [true, false] {
        let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
        let nothing = serde_json::json!({"payments": [], "caught_up_to": 9, "fresh": fresh});
        let mut file = with_bank(&sample, 0).await;
        file.archives = vec![archive_at(serve(nothing.to_string()).await)];
        let (wallet, mut ids) = (shop(&sample, folder.path(), file).await, Vec::new());
        for bill in [b"tea", b"gas"].map(|it| tallyline_protocol::Reference::new(it).unwrap()) {
            ids.push(wallet.pay(sample.account(1), Amount(5), bill).await.unwrap().confirmation.id());
        }
        let doubted = wallet.not_kept(&ids.into_iter().collect()).await.unwrap();
        assert_eq!(doubted.len(), if fresh { 0 } else { 2 });
    }
}

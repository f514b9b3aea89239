//! Pay-backs that cannot be made yet, and must not stand in the way of the shop's own payments meanwhile.

use axum::Json;
use parking_lot::Mutex;
use tallyline_protocol::{BankIndex, SignedAmendment};
use tallyline_service::api::archive::Amended;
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
    assert_eq!(wallet.payments(), []);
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
    let mut till = Till::open(&folder, Arc::new(Network::new(file).unwrap()), sample.account(0), 0).unwrap();
    let own = wallet.clone();
    till.pay_back_with(move || std::future::ready(Ok(own.clone())));
    let reference = till.requests().open(Amount(5), "tea", PATIENCE).await.unwrap().reference;
    let wrong = paid(&sample, Terms { reference, ..sample.terms(1, 0, 0, 1) }, 1);
    till.accept(&ProofFile::Receipt(wrong.receipt).encode(&sample.network)).await.unwrap();

    // One attempt asks twice at most.
    tokio::select! {
        () = till.paid_back() => panic!("it has signed what the validators refuse"),
        () = async { for _ in 0..3 { asked.recv().await; } } => assert_eq!(wallet.payments(), []),
    }
    *newest.lock() = amendment(2, false);
    timeout(PATIENCE, till.paid_back()).await.unwrap();
    assert_eq!(wallet.payments().len(), 1);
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
    assert_eq!(asked.load(Ordering::Relaxed), 1);
}

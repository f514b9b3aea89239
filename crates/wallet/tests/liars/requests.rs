//! Payment requests, against archives that lag or hide, and receipts whose votes lie around the expiry.

use axum::Json;
use parking_lot::Mutex;
use tallyline_protocol::{Endorsement, Part, PayBack, PaymentRequest, Stamp, Timestamp};
use tallyline_service::api::archive::{History, Proof};
use tallyline_service::{Clock, SystemClock};
use tallyline_wallet::{Declined, Disposition, Paid, Refund, RequestState, Requests};

use super::*;

const PRICE: Amount = Amount(5);
const FOREVER: Timestamp = Timestamp(u64::MAX >> 12);
const UNASKED: Refund = Refund { amount: None, number: Some(PayBack::AUTOMATIC), unless_returned: None };

/// What one archive says. With no `caught_up_to` it is down.
#[derive(Default)]
struct Shown {
    receipts: Vec<Receipt>,
    caught_up_to: Option<Timestamp>,
    horizon: Option<Timestamp>,
}

/// Wallet 0's till, with two archives that are down until they are told otherwise.
struct Shop {
    sample: Sample,
    network: Arc<Network>,
    folder: tempfile::TempDir,
    archives: [Arc<Mutex<Shown>>; 2],
}

impl Shop {
    async fn new() -> Self {
        let (sample, archives) = (Sample::new(1, 6), <[Arc<Mutex<Shown>>; 2]>::default());
        let mut file = with_bank(&sample, 0).await;
        for shown in &archives {
            let (own, listed) = (sample.clone(), shown.clone());
            let list = async move |Query(query): Query<std::collections::HashMap<String, String>>| {
                let shown = listed.lock();
                let named = |it: &&Payment| hex::encode(it.terms.reference.as_bytes()) == query["reference"];
                let payments = shown.receipts.iter().map(Receipt::payment).filter(named);
                let payments = payments.map(|it| disks::status(&own, it)).collect();
                let page = |caught_up_to| {
                    Json(History { payments, next: None, caught_up_to, horizon: shown.horizon })
                };
                shown.caught_up_to.map(page).ok_or(Problem::unavailable("catching_up", "later"))
            };
            let (network, shown) = (sample.network.clone(), shown.clone());
            let receipt = async move |axum::extract::Path(id): axum::extract::Path<String>| {
                let shown = shown.lock();
                let receipt = shown.receipts.iter().find(|it| it.payment().id(&network).to_string() == id);
                Json(Proof { proof: Base64(ProofFile::Receipt(receipt.unwrap().clone()).encode(&network)) })
            };
            let routes = Router::new()
                .route("/v1/payments", axum::routing::get(list))
                .route("/v1/payments/{id}/receipt", axum::routing::get(receipt));
            file.archives.push(archive_at(serve_routes(routes).await));
        }
        Self {
            sample,
            network: Arc::new(Network::new(file).unwrap()),
            folder: tempfile::tempdir().unwrap(),
            archives,
        }
    }

    fn requests(&self) -> Requests {
        Requests::new(&self.folder, self.network.clone(), self.sample.account(0))
    }

    fn till(&self) -> Till {
        Till::open(&self.folder, self.network.clone(), self.sample.account(0), 0).unwrap()
    }

    async fn open(&self, expires_in: Duration) -> PaymentRequest {
        self.requests().open(PRICE, "tea", expires_in).await.unwrap()
    }

    async fn state(&self, request: &PaymentRequest) -> RequestState {
        self.requests().state(request.reference).await.unwrap()
    }

    /// The right payment, with so many of its five votes an hour before the expiry, and the rest at it.
    fn pay(&self, request: &PaymentRequest, before: u16) -> Paid {
        self.pay_from(1, request, before)
    }

    /// The higher the payer's number, the earlier its votes.
    fn pay_from(&self, payer: u64, request: &PaymentRequest, before: u16) -> Paid {
        let terms = Terms { reference: request.reference, ..self.sample.terms(payer, 0, 0, PRICE.0) };
        let bundle = Bundle::new(&self.network, vec![terms.sign(&self.network, &self.sample.wallet(payer))]);
        let stamp = Stamp { bundle: bundle.root(), exclusions: Default::default() };
        let at =
            |voter| Timestamp(request.expires_at.0 - if voter < before { payer * 3_600_000_000 } else { 0 });
        let votes = (0..QUORUM).map(|voter| self.sample.vote(voter, 0, at(voter), &stamp)).collect();
        let parts = vec![Part { place: bundle.place(0), votes }];
        let receipt = Receipt(Endorsement { payment: bundle.payments()[0], parts });
        Paid { confirmation: receipt.verify(&self.network).unwrap(), receipt }
    }

    fn pay_back(&self, paid: &Paid, payer: u64) -> Receipt {
        let reference = PayBack { original: paid.confirmation.id(), number: PayBack::AUTOMATIC }.reference();
        let terms = Terms { reference, ..self.sample.terms(payer, 1, 0, PRICE.0) };
        receipt(&self.sample, terms.sign(&self.network, &self.sample.wallet(payer)), QUORUM)
    }

    fn show(&self, archive: usize, receipts: &[&Receipt]) {
        let receipts = receipts.iter().copied().cloned().collect();
        *self.archives[archive].lock() = Shown { receipts, caught_up_to: Some(FOREVER), horizon: None };
    }

    /// Requests that have a wallet, which validators confirm everything for.
    async fn with_wallet(&self, folder: &Path) -> (Requests, Wallet) {
        let route = voting_gateway(self.sample.clone(), QUORUM).await;
        let (requests, wallet) = (self.requests(), wallet(&self.sample, folder, 0, route).await);
        let shared = wallet.clone();
        requests.use_wallet(move || std::future::ready(Ok(shared.clone())));
        (requests, wallet)
    }

    fn file(&self, paid: &Paid) -> Vec<u8> {
        ProofFile::Receipt(paid.receipt.clone()).encode(&self.network).to_vec()
    }
}

/// Leaves `to` with just what `from` has. With `-al` they are the very same files, as in a snapshot of a disk.
fn copy(options: &str, from: &Path, to: &Path) {
    std::fs::remove_dir_all(to).unwrap();
    assert!(std::process::Command::new("cp").arg(options).args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn a_request_that_was_not_watched_expires_only_once_an_archive_has_all_of_its_time() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    assert_eq!(shop.state(&request).await, RequestState::Open);
    // The last of a payment's votes may come a second after its first.
    shop.archives[0].lock().caught_up_to = Some(Timestamp(request.expires_at.0 + 999_999));
    shop.show(1, &[]);
    shop.archives[1].lock().horizon = Some(request.expires_at);
    assert_eq!(shop.state(&request).await, RequestState::Open);
    shop.show(0, &[]);
    assert_eq!(shop.state(&request).await, RequestState::Expired);
}

#[tokio::test]
async fn a_restored_till_lets_no_request_expire_on_the_word_of_an_archive_that_is_behind() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    shop.requests().mark_restored().unwrap();
    shop.show(0, &[]);
    shop.archives[1].lock().caught_up_to = Some(Timestamp(1));
    assert_eq!(shop.state(&request).await, RequestState::Undecided);
    shop.show(1, &[]);
    assert_eq!(shop.state(&request).await, RequestState::Expired);
}

/// An earlier run heard of the payment after the expiry, and returned it. Then a snapshot was put back.
#[tokio::test]
async fn money_that_has_gone_back_pays_no_request_though_one_archive_hides_that() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    let paid = shop.pay(&request, QUORUM);
    shop.show(0, &[&paid.receipt]);
    assert_eq!(shop.state(&request).await, RequestState::Undecided);
    shop.show(1, &[&paid.receipt, &shop.pay_back(&paid, 0)]);
    assert_eq!(shop.state(&request).await, RequestState::Expired);
    assert_eq!(shop.requests().disposition(&paid).await.unwrap(), Disposition::Late);
}

/// The same, but a gateway holds the signed pay-back, and can have it confirmed at any time. Every archive is honest.
#[tokio::test]
async fn money_whose_pay_back_is_held_on_its_way_pays_no_request_after_a_snapshot() {
    let (shop, snapshot) = (Shop::new().await, tempfile::tempdir().unwrap());
    let till = shop.till();
    let request = shop.open(Duration::ZERO).await;
    copy("-al", shop.folder.path(), snapshot.path());
    let paid = shop.pay(&request, QUORUM);
    shop.show(0, &[]);
    assert_eq!(shop.state(&request).await, RequestState::Expired);
    assert!(shop.requests().pay_back(&paid).await.unwrap().is_some());
    till.close().await;

    copy("-al", snapshot.path(), shop.folder.path());
    let _till = shop.till();
    (0..2).for_each(|archive| shop.show(archive, &[&paid.receipt]));
    assert_eq!(shop.state(&request).await, RequestState::Undecided);
    shop.show(1, &[&paid.receipt, &shop.pay_back(&paid, 0)]);
    assert_eq!(shop.state(&request).await, RequestState::Expired);
}

#[tokio::test]
async fn a_strangers_pay_back_does_not_undo_a_sale() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    let paid = shop.pay(&request, QUORUM);
    (0..2).for_each(|archive| shop.show(archive, &[&paid.receipt, &shop.pay_back(&paid, 2)]));
    assert_eq!(shop.state(&request).await, RequestState::Undecided);
    let id = paid.confirmation.id();
    assert_eq!(shop.requests().settle(request.reference, Some(id)).await.unwrap(), RequestState::Paid(id));
}

#[tokio::test]
async fn a_payment_that_is_not_late_pays_by_a_keep_whenever_it_is_heard() {
    for (is_watched, before) in [(true, 2), (false, 2), (false, QUORUM)] {
        let (shop, folder) = (Shop::new().await, tempfile::tempdir().unwrap());
        let _till = is_watched.then(|| shop.till());
        let request = shop.open(Duration::ZERO).await;
        let paid = shop.pay(&request, before);
        shop.show(0, &[&paid.receipt]);
        assert_eq!(shop.state(&request).await, RequestState::Undecided, "it has no wallet");
        let (requests, wallet) = shop.with_wallet(folder.path()).await;
        while requests.state(request.reference).await.unwrap() == RequestState::Undecided {}
        assert_eq!(requests.disposition(&paid).await.unwrap(), Disposition::Paid);
        let refused = wallet.begin_refund(&paid, UNASKED).await;
        assert!(matches!(refused, Err(Error::Declined(Declined::Kept(_)))), "{refused:?}");
    }
}

#[tokio::test]
async fn money_that_the_wallet_has_paid_back_pays_no_request_though_every_archive_hides_that() {
    let (shop, folder) = (Shop::new().await, tempfile::tempdir().unwrap());
    let request = shop.open(Duration::ZERO).await;
    let (paid, (requests, wallet)) = (shop.pay(&request, QUORUM), shop.with_wallet(folder.path()).await);
    wallet.begin_refund(&paid, UNASKED).await.unwrap();
    (0..2).for_each(|archive| shop.show(archive, &[&paid.receipt]));
    assert_eq!(requests.outcome(request.reference).await.unwrap(), RequestState::Expired);
}

/// The lost run heard of both. It kept the one that the snapshot had saved, and its pay-back of the other is held on its way.
#[tokio::test]
async fn a_payment_that_was_saved_in_time_vouches_for_no_other() {
    let (shop, folder) = (Shop::new().await, tempfile::tempdir().unwrap());
    let request = shop.open(PATIENCE * 10).await;
    let (saved, earlier) = (shop.pay(&request, QUORUM), shop.pay_from(2, &request, QUORUM));
    let mut till = shop.till();
    till.accept(&shop.file(&saved)).await.unwrap();
    shop.show(0, &[&saved.receipt, &earlier.receipt]);
    let (requests, _wallet) = shop.with_wallet(folder.path()).await;
    assert_eq!(
        requests.outcome(request.reference).await.unwrap(),
        RequestState::Paid(saved.confirmation.id())
    );
}

/// A pay-back from a lost disk could still win against it.
#[tokio::test]
async fn a_keep_with_no_receipt_pays_no_request() {
    let (shop, folder) = (Shop::new().await, tempfile::tempdir().unwrap());
    let request = shop.open(Duration::ZERO).await;
    shop.show(0, &[&shop.pay(&request, QUORUM).receipt]);
    let routes = vec![voting_gateway(shop.sample.clone(), QUORUM - 1).await];
    let options = WalletOptions { routes, patience: Duration::from_millis(100), ..WalletOptions::default() };
    let network = Arc::new(Network::new(with_bank(&shop.sample, 0).await).unwrap());
    Wallet::create(&folder, shop.sample.account(0).bank, &shop.sample.wallet(0)).unwrap();
    let (requests, wallet) = (shop.requests(), Wallet::open(&folder, network, options).await.unwrap());
    let shared = wallet.clone();
    requests.use_wallet(move || std::future::ready(Ok(shared.clone())));
    while wallet.payments().is_empty() {
        assert_eq!(requests.state(request.reference).await.unwrap(), RequestState::Open);
    }
}

/// The lost run kept one payment. The snapshot first hears of another, which is older, and the archives hide the keep.
#[tokio::test]
async fn a_snapshot_comes_back_to_the_payment_that_has_the_keep() {
    for has_named_the_other in [false, true] {
        let (shop, [folder, snapshot]) = (Shop::new().await, [(); 2].map(|()| tempfile::tempdir().unwrap()));
        let request = shop.open(PATIENCE * 10).await;
        copy("-al", shop.folder.path(), snapshot.path());
        let (sale, other) = (shop.pay(&request, 2), shop.pay_from(2, &request, QUORUM));
        let paid = RequestState::Paid(sale.confirmation.id());
        shop.show(0, &[&sale.receipt]);
        let (requests, wallet) = shop.with_wallet(folder.path()).await;
        requests.disposition(&sale).await.unwrap();
        assert_eq!(requests.outcome(request.reference).await.unwrap(), paid);

        copy("-al", snapshot.path(), shop.folder.path());
        if has_named_the_other {
            shop.show(0, &[]);
            assert_eq!(requests.disposition(&other).await.unwrap(), Disposition::Paid);
            let (mut till, wallet) = (shop.till(), wallet.clone());
            till.pay_back_with(move || std::future::ready(Ok(wallet.clone())));
            till.accept(&shop.file(&sale)).await.unwrap();
            timeout(PATIENCE, till.paid_back()).await.unwrap();
        } else {
            shop.show(0, &[&other.receipt, &sale.receipt]);
            for heard in [&other, &sale] {
                assert!(matches!(requests.pay_back(heard).await, Err(Error::Undecided(_))));
            }
        }
        assert_eq!(requests.outcome(request.reference).await.unwrap(), paid);
        assert_eq!(wallet.payments().len(), 1);
    }
}

/// Before the expiry, so only the mark of the backup calls for the keep.
#[tokio::test]
async fn a_known_backup_is_paid_only_by_a_keep() {
    let (shop, folder) = (Shop::new().await, tempfile::tempdir().unwrap());
    let request = shop.open(PATIENCE * 10).await;
    let (paid, (requests, wallet)) = (shop.pay(&request, QUORUM), shop.with_wallet(folder.path()).await);
    requests.mark_restored().unwrap();
    (0..2).for_each(|archive| shop.show(archive, &[&paid.receipt]));
    while requests.state(request.reference).await.unwrap() != RequestState::Paid(paid.confirmation.id()) {}
    let refused = wallet.begin_refund(&paid, UNASKED).await;
    assert!(matches!(refused, Err(Error::Declined(Declined::Kept(_)))), "{refused:?}");
    wallet.begin_refund(&paid, Refund::default()).await.expect("a keep does not stop a refund");
}

/// The lost run had passed the expiry, and returned the payment. The archives hide that.
#[tokio::test]
#[should_panic(expected = "paid with no money")]
async fn a_clock_that_goes_back_with_the_disk_makes_no_returned_payment_a_sale() {
    let (shop, folder) = (Shop::new().await, tempfile::tempdir().unwrap());
    let request = shop.open(PATIENCE * 10).await;
    let (paid, (requests, wallet)) = (shop.pay(&request, QUORUM), shop.with_wallet(folder.path()).await);
    wallet.begin_refund(&paid, UNASKED).await.unwrap();
    (0..2).for_each(|archive| shop.show(archive, &[&paid.receipt]));
    requests.disposition(&paid).await.unwrap();
    let state = requests.state(request.reference).await.unwrap();
    assert_ne!(state, RequestState::Paid(paid.confirmation.id()), "paid with no money");
}

/// It had four votes at the expiry, and its fifth long after. A snapshot whose sale an archive had hidden is in just this state.
#[tokio::test]
#[should_panic(expected = "it waits for the merchant")]
async fn a_payment_that_is_confirmed_after_its_request_has_expired_unwatched_goes_back() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    shop.show(0, &[]);
    assert_eq!(shop.state(&request).await, RequestState::Expired);
    let disposition = shop.requests().disposition(&shop.pay(&request, 4)).await.unwrap();
    assert!(disposition.is_paid_back(), "it waits for the merchant");
}

/// A till that never heard of the first payment is in just this state, and must take the second.
#[tokio::test]
#[should_panic(expected = "a second answer")]
async fn a_snapshot_that_reaches_no_archive_names_the_same_payment() {
    let (shop, snapshot) = (Shop::new().await, tempfile::tempdir().unwrap());
    let request = shop.open(PATIENCE * 10).await;
    copy("-al", shop.folder.path(), snapshot.path());
    let mut answers = Vec::new();
    for payer in [1, 2] {
        shop.requests().disposition(&shop.pay_from(payer, &request, QUORUM)).await.unwrap();
        answers.push(shop.state(&request).await);
        copy("-al", snapshot.path(), shop.folder.path());
    }
    assert_eq!(answers[0], answers[1], "a second answer");
}

/// The till returns it at once, so it must not be offered to the merchant as the sale.
#[tokio::test]
async fn a_payment_with_a_late_receipt_cannot_be_settled_as_the_sale_by_another_receipt() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    let (late, straddling) = (shop.pay(&request, 1), shop.pay(&request, 2));
    assert_eq!(shop.requests().disposition(&late).await.unwrap(), Disposition::Late);
    shop.show(0, &[&straddling.receipt]);
    let settled = shop.requests().settle(request.reference, Some(late.confirmation.id())).await;
    assert!(matches!(settled, Err(Error::CannotSettle)));
}

/// So neither a wrong clock at the till nor one at a validator decides.
#[tokio::test]
async fn only_a_timely_receipt_pays_a_request_with_no_keep() {
    use Disposition::{Late, Paid, Undecided};
    for (before, disposition) in [(0, Late), (1, Late), (2, Undecided), (3, Undecided), (4, Paid), (5, Paid)]
    {
        let shop = Shop::new().await;
        let mut till = shop.till();
        let request = shop.open(PATIENCE).await;
        till.accept(&shop.file(&shop.pay(&request, before))).await.unwrap();
        assert_eq!(till.next().await.unwrap().disposition, disposition);
        assert_eq!(shop.state(&request).await == RequestState::Open, disposition == Late);
    }
}

#[tokio::test]
async fn a_payment_that_was_saved_in_time_pays_its_request_however_late_that_is_asked() {
    // A machine that is too slow for one life gets a longer one.
    for life in [1, 4, 16, 64].map(Duration::from_secs) {
        let shop = Shop::new().await;
        let request = shop.open(life).await;
        let (paid, mut till) = (shop.pay(&request, QUORUM), shop.till());
        till.accept(&shop.file(&paid)).await.unwrap();
        till.close().await;
        if SystemClock.now() < request.expires_at {
            tokio::time::sleep(life).await;
            let overruled = shop.requests().settle(request.reference, None).await;
            assert!(matches!(overruled, Err(Error::CannotSettle)), "{overruled:?}");
            return assert_eq!(shop.state(&request).await, RequestState::Paid(paid.confirmation.id()));
        }
    }
    panic!("it is stuck");
}

#[tokio::test]
async fn a_till_that_cannot_write_a_request_takes_no_payment_for_it_and_ends_its_run() {
    let (shop, other_disk) = (Shop::new().await, tempfile::tempdir().unwrap());
    let (mounted, away) = (other_disk.path().join("mounted"), other_disk.path().join("away"));
    std::fs::create_dir(&mounted).unwrap();
    shop.requests().mirror_to(&mounted).unwrap();
    let mut till = shop.till();
    let request = shop.open(Duration::ZERO).await;
    std::fs::rename(&mounted, &away).unwrap();
    // The second time, the till has stopped already.
    for _ in 0..2 {
        let file = shop.file(&shop.pay(&request, QUORUM));
        assert!(timeout(PATIENCE, till.accept(&file)).await.unwrap().is_err());
    }
    assert!(matches!(till.next().await, Err(Error::TillStopped)));
    std::fs::rename(&away, &mounted).unwrap();
    assert_eq!(shop.state(&request).await, RequestState::Open);
}

#[tokio::test]
async fn no_outcome_changes_when_the_mirror_is_put_back_and_later_the_tills_own_folder_is_lost() {
    for is_in_the_backup in [false, true] {
        let (shop, [mirror, backup]) = (Shop::new().await, [(); 2].map(|()| tempfile::tempdir().unwrap()));
        shop.requests().mirror_to(mirror.path()).unwrap();
        let mut till = shop.till();
        copy("-a", mirror.path(), backup.path());
        let request = shop.open(PATIENCE).await;
        is_in_the_backup.then(|| copy("-a", mirror.path(), backup.path()));
        let paid = till.accept(&shop.file(&shop.pay(&request, QUORUM))).await.unwrap();
        till.close().await;

        copy("-a", backup.path(), mirror.path());
        shop.till().close().await;
        std::fs::remove_dir_all(&shop.folder).unwrap();
        shop.requests().mirror_to(mirror.path()).unwrap();
        assert_eq!(shop.open(PATIENCE).await, request);
        assert_eq!(shop.state(&request).await, RequestState::Paid(paid.confirmation.id()));
    }
}

/// The lost folder was all that named the mirror, so the till starts without it, and takes a late payment for a gift.
#[tokio::test]
async fn a_till_that_is_given_its_mirror_while_it_runs_drops_no_pay_back() {
    let (shop, mirror) = (Shop::new().await, tempfile::tempdir().unwrap());
    shop.requests().mirror_to(mirror.path()).unwrap();
    let late = shop.pay(&shop.open(Duration::ZERO).await, 0);
    std::fs::remove_dir_all(&shop.folder).unwrap();
    let (asks, mut asked) = tokio::sync::mpsc::unbounded_channel();
    let start = || {
        let (mut till, asks) = (shop.till(), asks.clone());
        till.pay_back_with(move || {
            _ = asks.send(());
            std::future::pending()
        });
        till
    };

    let mut till = start();
    till.accept(&shop.file(&late)).await.unwrap();
    till.paid_back().await;
    shop.requests().mirror_to(mirror.path()).unwrap();
    let gift = receipt(&shop.sample, shop.sample.payment(2, 0, 0, 1), QUORUM);
    till.accept(&ProofFile::Receipt(gift).encode(&shop.network)).await.unwrap();
    till.paid_back().await;
    till.close().await;

    let till = start();
    tokio::select! {
        () = till.paid_back() => panic!("it owes nothing"),
        _ = asked.recv() => {}
    }
}

#[tokio::test]
async fn an_archive_that_repeats_a_receipt_adds_nothing_to_a_tills_folder() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let terms = Terms { reference: Reference::new(b"gift").unwrap(), ..sample.terms(0, 1, 0, 1) };
    let events = [
        vec![(terms.sign(&sample.network, &sample.wallet(0)), QUORUM); 300],
        vec![(sample.payment(0, 1, 1, 1), QUORUM)],
    ];
    let mut file = sample.network.file().clone();
    file.archives.push(archive(&sample, &events.concat()).await);
    let mut till = Till::open(&folder, Arc::new(Network::new(file).unwrap()), sample.account(1), 0).unwrap();
    for _ in 0..2 {
        timeout(PATIENCE, till.next()).await.unwrap().unwrap();
    }
    till.close().await;
    fn bytes(path: &Path) -> u64 {
        match std::fs::read_dir(path) {
            Ok(_) if path.ends_with("takings") => 0,
            Ok(entries) => entries.map(|it| bytes(&it.unwrap().path())).sum(),
            Err(_) => path.metadata().map_or(0, |it| it.len()),
        }
    }
    assert!(bytes(folder.path()) < 200);
}

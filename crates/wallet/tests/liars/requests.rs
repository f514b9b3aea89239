//! Payment requests, against archives that lag or hide, and receipts whose votes lie around the expiry.

use axum::Json;
use parking_lot::Mutex;
use tallyline_protocol::{Endorsement, Keep, Part, PaymentRequest, Stamp, Timestamp};
use tallyline_service::api::archive::{History, Proof};
use tallyline_wallet::{Disposition, Holdup, Paid, Refund, RequestState, Requests};

use super::*;

const PRICE: Amount = Amount(5);
const FOREVER: Timestamp = Timestamp(u64::MAX >> 12);

/// What one archive says. With no `caught_up_to` it is down.
#[derive(Default)]
struct Shown {
    receipts: Vec<Receipt>,
    caught_up_to: Option<Timestamp>,
    horizon: Option<Timestamp>,
    /// If there is one, its list has a second page, which is caught up only to this.
    pending_since: Option<Timestamp>,
    /// If there is one, a search for the right payments is caught up only to this.
    held_at: Option<Timestamp>,
    /// The queries that it has been asked, without their references and pages.
    asked: Vec<String>,
    /// How long it takes over a receipt.
    delay: Duration,
    /// How many receipts it has been asked for.
    fetched: usize,
}

/// Wallet 0's till, with two archives that are down until they are told otherwise. Only the till's folder is ever put back
/// here: `copies.rs` shows that an old wallet comes to the same keep.
struct Shop {
    sample: Sample,
    network: Arc<Network>,
    folder: tempfile::TempDir,
    archives: [Arc<Mutex<Shown>>; 2],
    wallet: Wallet,
    _purse: tempfile::TempDir,
}

impl Shop {
    async fn new() -> Self {
        Self::with_votes(QUORUM, PATIENCE).await
    }

    /// Its wallet gets so many votes for whatever it signs.
    async fn with_votes(votes: u16, patience: Duration) -> Self {
        let (sample, archives) = (Sample::new(1, 6), <[Arc<Mutex<Shown>>; 2]>::default());
        let mut file = with_bank(&sample, 0).await;
        for shown in &archives {
            let (own, listed) = (sample.clone(), shown.clone());
            let list = async move |Query(query): Query<std::collections::HashMap<String, String>>| {
                let mut shown = listed.lock();
                let part = |name| Some(format!("{name}={}", query.get(name)?));
                shown.asked.push(
                    Vec::from_iter(["payee", "amount", "cancels_of"].into_iter().filter_map(part)).join("&"),
                );
                let named = |it: &&Payment| hex::encode(it.terms.reference.as_bytes()) == query["reference"];
                let payments = shown.receipts.iter().map(Receipt::payment).filter(named);
                let payments = payments.map(|it| disks::status(&own, it)).collect();
                let pending_since = shown.pending_since.filter(|_| query.contains_key("cursor"));
                let next = (shown.pending_since != pending_since).then(|| "1-1".to_owned());
                let page = |caught_up_to| {
                    let held_at = shown.held_at.filter(|_| query.contains_key("payee"));
                    let caught_up_to = pending_since.or(held_at).unwrap_or(caught_up_to);
                    Json(History { payments, next, caught_up_to, horizon: shown.horizon })
                };
                shown.caught_up_to.map(page).ok_or(Problem::unavailable("catching_up", "later"))
            };
            let (network, shown) = (sample.network.clone(), shown.clone());
            let receipt = async move |axum::extract::Path(id): axum::extract::Path<String>| {
                let delay = {
                    let mut shown = shown.lock();
                    shown.fetched += 1;
                    shown.delay
                };
                tokio::time::sleep(delay).await;
                let shown = shown.lock();
                let receipt = shown.receipts.iter().find(|it| it.payment().id(&network).to_string() == id);
                Json(Proof { proof: Base64(ProofFile::Receipt(receipt.unwrap().clone()).encode(&network)) })
            };
            let routes = Router::new()
                .route("/v1/amendments", axum::routing::get(async || "[]"))
                .route("/v1/payments", axum::routing::get(list))
                .route("/v1/payments/{id}/receipt", axum::routing::get(receipt));
            file.archives.push(archive_at(serve_routes(routes).await));
        }
        let (purse, routes) =
            (tempfile::tempdir().unwrap(), vec![voting_gateway(sample.clone(), votes).await]);
        Wallet::create(&purse, sample.account(0).bank, &sample.wallet(0)).unwrap();
        let network = Arc::new(Network::new(with_bank(&sample, 0).await).unwrap());
        let options = WalletOptions { routes, patience, ..WalletOptions::default() };
        Self {
            wallet: Wallet::open(&purse, network, options).await.unwrap(),
            _purse: purse,
            sample,
            network: Arc::new(Network::new(file).unwrap()),
            folder: tempfile::tempdir().unwrap(),
            archives,
        }
    }

    fn keyless(&self) -> Requests {
        Requests::new(&self.folder, self.network.clone(), self.sample.account(0))
    }

    fn requests(&self) -> Requests {
        let (requests, wallet) = (self.keyless(), self.wallet.clone());
        requests.use_wallet(move || std::future::ready(Ok(wallet.clone())));
        requests
    }

    fn till(&self) -> Till {
        Till::open(&self.folder, self.network.clone(), self.sample.account(0), 0).unwrap()
    }

    /// The result puts it back, as often as it is called.
    fn snapshot(&self) -> impl Fn() {
        let snapshot = tempfile::tempdir().unwrap();
        copy("-al", self.folder.path(), snapshot.path());
        move || copy("-al", snapshot.path(), self.folder.path())
    }

    async fn disposition(&self, paid: &Paid) -> Disposition {
        self.requests().disposition(paid).await.unwrap()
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
        let stamp = Stamp { bundle: bundle.root(), ballot: Default::default() };
        let at =
            |voter| Timestamp(request.expires_at.0 - if voter < before { payer * 3_600_000_000 } else { 0 });
        let votes = (0..QUORUM).map(|voter| self.sample.vote(voter, 0, at(voter), &stamp)).collect();
        let parts = vec![Part { place: bundle.place(0), votes }];
        let receipt = Receipt(Endorsement { payment: bundle.payments()[0], parts });
        Paid { confirmation: receipt.verify(&self.network).unwrap(), receipt }
    }

    fn show(&self, archive: usize, receipts: &[&Receipt]) {
        let receipts = receipts.iter().copied().cloned().collect();
        *self.archives[archive].lock() = Shown { receipts, caught_up_to: Some(FOREVER), ..Shown::default() };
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
async fn a_request_expires_only_once_an_archive_has_all_of_its_time() {
    for has_horizon in [false, true] {
        let shop = Shop::new().await;
        let request = shop.open(Duration::ZERO).await;
        assert_eq!(shop.state(&request).await, RequestState::Open);
        // The last of a payment's votes may come a second after its first.
        shop.archives[0].lock().caught_up_to = Some(Timestamp(request.expires_at.0 + 999_999));
        shop.show(1, &[]);
        shop.archives[1].lock().horizon = Some(request.expires_at);
        assert_eq!(shop.state(&request).await, RequestState::Open);
        // If both have lost that history, nobody will ever show more.
        shop.show(0, &[]);
        shop.archives[0].lock().horizon = has_horizon.then_some(request.expires_at);
        assert_eq!(shop.state(&request).await, RequestState::Expired);
    }
}

#[tokio::test]
async fn a_payment_that_is_pending_on_a_later_page_keeps_a_request_open() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    shop.show(0, &[]);
    shop.archives[0].lock().pending_since = Some(Timestamp(request.expires_at.0 - 1));
    assert_eq!(shop.state(&request).await, RequestState::Open);
}

#[tokio::test]
async fn a_request_that_a_pending_payment_holds_says_so_at_once_and_holds_up_no_other() {
    let shop = Shop::new().await;
    let (requests, request) = (shop.requests(), shop.open(Duration::ZERO).await);
    let holdup = async || {
        loop {
            assert_eq!(requests.state(request.reference).await.unwrap(), RequestState::Open);
            if let Some(holdup) = requests.holdup(request.reference) {
                return holdup;
            }
        }
    };
    assert_eq!(timeout(PATIENCE, holdup()).await, Ok(Holdup::Archives));
    shop.show(0, &[]);
    shop.archives[0].lock().held_at = Some(request.expires_at);
    assert_eq!(holdup().await, Holdup::Payment);
    assert_eq!(shop.archives[0].lock().asked.len(), 4, "two rounds of two searches");

    let other = requests.open(PRICE, "cake", PATIENCE * 10).await.unwrap();
    assert_eq!(shop.disposition(&shop.pay(&other, QUORUM)).await, Disposition::Paid);
    shop.show(0, &[]);
    assert_eq!(requests.state(request.reference).await.unwrap(), RequestState::Expired);
    assert_eq!(requests.holdup(request.reference), None);
}

/// The receipts take longer than one attempt lasts: together, or each alone. One that is too slow is asked for twice.
#[tokio::test]
async fn late_payments_at_a_slow_archive_keep_no_request_open() {
    let expires = async |payers: u64, delay_ms, fetches| {
        let shop = Shop::new().await;
        let request = shop.open(Duration::ZERO).await;
        let late = Vec::from_iter((1..=payers).map(|payer| shop.pay_from(payer, &request, 0).receipt));
        shop.show(0, &Vec::from_iter(&late));
        shop.archives[0].lock().delay = Duration::from_millis(delay_ms);
        let outcome = timeout(PATIENCE, shop.requests().outcome(request.reference)).await;
        assert_eq!(outcome.unwrap().unwrap(), RequestState::Expired);
        assert!(shop.archives[0].lock().fetched <= fetches);
    };
    // Each has room for one more, on a busy machine.
    tokio::join!(expires(20, 200, 21), expires(1, 3200, 3));
}

#[tokio::test]
async fn a_till_fetches_no_receipt_that_an_earlier_run_has_had() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    let late = shop.pay(&request, 0);
    assert_eq!(shop.disposition(&late).await, Disposition::Undecided);
    shop.show(0, &[&late.receipt]);
    assert_eq!(shop.state(&request).await, RequestState::Expired);
    assert_eq!(shop.archives[0].lock().fetched, 0);
}

#[tokio::test]
async fn a_till_asks_only_for_the_right_payments_and_its_own_keeps() {
    let shop = Shop::new().await;
    let (request, account) = (shop.open(Duration::ZERO).await, shop.sample.account(0));
    shop.show(0, &[]);
    assert_eq!(shop.state(&request).await, RequestState::Expired);
    let asked = std::collections::BTreeSet::from_iter(shop.archives[0].lock().asked.clone());
    assert_eq!(asked, [format!("payee={account}&amount=5"), format!("cancels_of={account}")].into());
}

#[tokio::test]
async fn no_archive_ends_a_request_before_its_expiry() {
    let shop = Shop::new().await;
    let request = shop.open(PATIENCE * 10).await;
    let keep = Keep::of(None, &request.reference).unwrap().reference();
    let terms = Terms { reference: keep, ..shop.sample.terms(0, 0, 0, 1) };
    let forged = receipt(&shop.sample, terms.sign(&shop.network, &shop.sample.wallet(1)), QUORUM);
    (0..2).for_each(|archive| shop.show(archive, &[&forged]));
    assert_eq!(shop.state(&request).await, RequestState::Open);
}

#[tokio::test]
async fn a_payment_that_is_not_late_pays_by_a_keep_whenever_it_is_heard() {
    for before in 0..=QUORUM {
        let shop = Shop::new().await;
        let request = shop.open(Duration::ZERO).await;
        let paid = shop.pay(&request, before);
        shop.show(0, &[&paid.receipt]);
        let keyless = shop.keyless();
        assert_eq!(keyless.disposition(&paid).await.unwrap(), Disposition::Undecided);
        assert!(matches!(keyless.pay_back(&paid).await, Err(Error::Undecided(_))));
        let (state, disposition) = match before {
            0 | 1 => (RequestState::Expired, Disposition::Late),
            _ => (RequestState::Paid(paid.confirmation.id()), Disposition::Paid),
        };
        assert_eq!((shop.state(&request).await, shop.disposition(&paid).await), (state, disposition));
        assert_eq!(shop.wallet.payments().len(), 1);
    }
}

/// Another copy's keep could still win against it.
#[tokio::test]
async fn a_keep_with_no_receipt_ends_no_request() {
    for before in [0, QUORUM] {
        let shop = Shop::with_votes(QUORUM - 1, Duration::from_millis(100)).await;
        let request = shop.open(Duration::ZERO).await;
        shop.show(0, &[&shop.pay(&request, before).receipt]);
        while shop.wallet.payments().is_empty() {
            assert_eq!(shop.state(&request).await, RequestState::Open);
        }
    }
}

#[tokio::test]
async fn money_that_the_merchant_has_refunded_pays_no_request() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    let paid = shop.pay(&request, QUORUM);
    shop.wallet.begin_refund(&paid, Refund::default()).await.unwrap();
    shop.show(0, &[&paid.receipt]);
    assert_eq!(shop.state(&request).await, RequestState::Expired);
}

/// A till that was off, and was never paid, is in just this state.
#[tokio::test]
async fn a_sale_does_not_expire_when_a_snapshot_and_the_archives_hide_it() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    let (put_back, sale) = (shop.snapshot(), shop.pay(&request, 2));
    assert_eq!(shop.disposition(&sale).await, Disposition::Paid);
    put_back();
    (0..2).for_each(|archive| shop.show(archive, &[]));
    assert_eq!(shop.state(&request).await, RequestState::Open);
    // Even this receipt of it, which is late, changes nothing.
    shop.show(1, &[&shop.pay(&request, 1).receipt]);
    assert_eq!(shop.state(&request).await, RequestState::Paid(sale.confirmation.id()));
    assert!(shop.requests().pay_back(&sale).await.unwrap().is_none());
}

/// The lost run had passed the expiry, and returned the payment. The archives hide that, and the request has time left again.
#[tokio::test]
async fn a_clock_that_goes_back_with_the_disk_makes_no_returned_payment_a_sale() {
    let shop = Shop::new().await;
    let (put_back, request) = (shop.snapshot(), shop.open(Duration::ZERO).await);
    let paid = shop.pay(&request, QUORUM);
    shop.show(0, &[]);
    assert_eq!(shop.state(&request).await, RequestState::Expired);
    assert!(shop.requests().pay_back(&paid).await.unwrap().is_some());
    put_back();
    assert_eq!(shop.open(PATIENCE * 10).await.reference, request.reference);
    (0..2).for_each(|archive| shop.show(archive, &[&paid.receipt]));
    assert_eq!(shop.disposition(&paid).await, Disposition::Late);
    assert_eq!(shop.state(&request).await, RequestState::Expired, "paid with no money");
}

#[tokio::test]
async fn a_request_that_a_backup_lacks_is_opened_again_with_its_outcome() {
    for before in [0, QUORUM] {
        let shop = Shop::new().await;
        let (put_back, request) = (shop.snapshot(), shop.open(Duration::ZERO).await);
        let paid = shop.pay(&request, before);
        shop.show(0, &[&paid.receipt]);
        let outcome = shop.requests().outcome(request.reference).await.unwrap();
        put_back();
        let keep = receipt(&shop.sample, shop.wallet.payments()[0].payment, QUORUM);
        shop.show(0, &[if before == 0 { &keep } else { &paid.receipt }]);
        assert_eq!(shop.state(&shop.open(PATIENCE * 10).await).await, outcome);
    }
}

/// It had four votes at the expiry, and its fifth long after.
#[tokio::test]
async fn a_payment_that_is_confirmed_after_its_request_has_expired_unwatched_goes_back() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    shop.show(0, &[]);
    assert_eq!(shop.state(&request).await, RequestState::Expired);
    assert!(shop.disposition(&shop.pay(&request, 4)).await.is_paid_back(), "it waits for the merchant");
}

/// A till that never heard of the first payment is in just this state, and must take the second.
#[tokio::test]
async fn a_snapshot_that_reaches_no_archive_names_the_same_payment() {
    let shop = Shop::new().await;
    let request = shop.open(PATIENCE * 10).await;
    let (put_back, [sale, other]) = (shop.snapshot(), [1, 2].map(|it| shop.pay_from(it, &request, QUORUM)));
    assert_eq!(shop.disposition(&sale).await, Disposition::Paid);
    put_back();
    assert_eq!(shop.disposition(&other).await, Disposition::Duplicate, "a second answer");
    assert_eq!(shop.state(&request).await, RequestState::Open);
    assert_eq!(shop.disposition(&sale).await, Disposition::Paid);
    assert_eq!(shop.state(&request).await, RequestState::Paid(sale.confirmation.id()));
}

#[tokio::test]
async fn a_payment_that_was_saved_pays_its_request_however_late_that_is_asked() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    let (paid, mut till) = (shop.pay(&request, QUORUM), shop.till());
    till.accept(&shop.file(&paid)).await.unwrap();
    till.close().await;
    (0..2).for_each(|archive| shop.show(archive, &[]));
    assert_eq!(shop.state(&request).await, RequestState::Paid(paid.confirmation.id()));
}

#[tokio::test]
async fn a_till_that_cannot_write_a_request_takes_no_payment_for_it_and_stops() {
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
async fn a_mirror_whose_disk_is_not_mounted_is_not_made_anew() {
    let (shop, [mount_point, disk]) = (Shop::new().await, [(); 2].map(|()| tempfile::tempdir().unwrap()));
    shop.requests().mirror_to(mount_point.path()).unwrap();
    let request = shop.open(PATIENCE).await;
    std::fs::rename(&mount_point, &disk).unwrap();
    std::fs::create_dir(&mount_point).unwrap();
    let Err(Error::File(mirror, _)) = shop.requests().mirror_to(mount_point.path()) else {
        panic!("it is made")
    };
    assert_eq!(mount_point.path().read_dir().unwrap().count(), 0);

    // Its owner says that the disk is lost.
    std::fs::create_dir(&mirror).unwrap();
    shop.requests().mirror_to(mount_point.path()).unwrap();
    std::fs::remove_dir_all(&shop.folder).unwrap();
    shop.requests().mirror_to(mount_point.path()).unwrap();
    assert_eq!(shop.requests().find("tea").await.unwrap(), request);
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
        assert_eq!(shop.disposition(&paid).await, Disposition::Paid);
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
    shop.show(0, &[]);
    assert_eq!(shop.disposition(&late).await, Disposition::Late);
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
    tokio::select! {
        () = till.paid_back() => panic!("it owes nothing while it runs"),
        _ = asked.recv() => {}
    }
    till.close().await;

    let till = start();
    tokio::select! {
        () = till.paid_back() => panic!("it owes nothing"),
        _ = asked.recv() => {}
    }
}

#[tokio::test]
async fn a_label_that_is_opened_again_before_its_mirror_is_named_keeps_the_later_expiry() {
    let (shop, mirror) = (Shop::new().await, tempfile::tempdir().unwrap());
    shop.requests().mirror_to(mirror.path()).unwrap();
    shop.open(Duration::ZERO).await;
    std::fs::remove_dir_all(&shop.folder).unwrap();
    let shown = shop.open(PATIENCE * 10).await;
    shop.requests().mirror_to(mirror.path()).unwrap();
    shop.show(0, &[]);
    assert_eq!(shop.state(&shown).await, RequestState::Open);
    assert_eq!(shop.open(PATIENCE).await, shown);
}

/// Another process opens the label, while the till runs or before it starts again.
#[tokio::test]
async fn a_payment_that_came_before_its_lost_request_was_opened_again_goes_back() {
    for restarts in [false, true] {
        let shop = Shop::new().await;
        let put_back = shop.snapshot();
        let late = shop.pay(&shop.open(Duration::ZERO).await, 0);
        put_back();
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
        if restarts {
            till.close().await;
            shop.open(Duration::ZERO).await;
            till = start();
        } else {
            shop.open(Duration::ZERO).await;
        }
        shop.show(0, &[]);
        tokio::select! {
            () = till.paid_back() => panic!("it owes nothing"),
            _ = asked.recv() => {}
        }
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

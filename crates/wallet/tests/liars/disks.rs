//! Wallets and tills whose folders are old copies, or whose disks are full.

use std::process::Command;

use parking_lot::Mutex;
use tallyline_protocol::{Offset, PaymentId, Timestamp};
use tallyline_service::api::archive::{History, HistoryQuery, Lookup, PaymentStatus, State};
use tallyline_store::drill::SmallDisk;

use super::*;

/// A gateway that confirms everything, and an archive that lists what it has confirmed unless it is down.
struct World {
    sample: Sample,
    network: Arc<Network>,
    paid: Arc<Mutex<Vec<Payment>>>,
    archive_is_up: Arc<Mutex<bool>>,
    archive_delay: Arc<Mutex<Duration>>,
}

pub fn status(sample: &Sample, payment: &Payment) -> PaymentStatus {
    let terms = payment.terms;
    PaymentStatus {
        id: payment.id(&sample.network),
        state: State::Confirmed,
        payment: Base64(wire::encode(payment)),
        payer: terms.payer,
        payee: terms.payee,
        offset: terms.offset.0,
        amount: terms.amount.0,
        votes: QUORUM.into(),
        timestamp: None,
        min: Timestamp::ZERO,
        max: None,
        caught_up_to: Timestamp::ZERO,
        horizon: None,
        proof: None,
    }
}

impl World {
    async fn new() -> Self {
        let (sample, paid, archive_is_up) =
            (Sample::new(1, 6), Arc::<Mutex<Vec<_>>>::default(), Arc::new(Mutex::new(true)));
        let (own, listed, is_up) = (sample.clone(), paid.clone(), archive_is_up.clone());
        let archive_delay = Arc::<Mutex<Duration>>::default();
        let delay = archive_delay.clone();
        let history = async move |Query(query): Query<HistoryQuery>| {
            let delay = *delay.lock();
            tokio::time::sleep(delay).await;
            let mut listed: Vec<Payment> = listed.lock().clone();
            listed.sort_by_key(|payment| std::cmp::Reverse(payment.terms.range().end));
            let from = query.cursor.map_or(0, |cursor| cursor.parse().unwrap());
            let to = listed.len().min(from + query.limit.unwrap_or(50) as usize);
            let payments = listed[from..to].iter().map(|payment| status(&own, payment)).collect();
            let next = (to < listed.len()).then(|| to.to_string());
            let history = History { payments, next, caught_up_to: Timestamp::ZERO, horizon: None };
            (*is_up.lock()).then_some(axum::Json(history)).ok_or(Problem::unavailable("catching_up", "later"))
        };
        let (own, listed, is_up) = (sample.clone(), paid.clone(), archive_is_up.clone());
        let lookup = async move |axum::Json(lookup): axum::Json<Lookup>| {
            let payment = wire::decode(&lookup.payment.0).unwrap();
            let proof = Some(Base64(ProofFile::Receipt(receipt(&own, payment, QUORUM)).encode(&own.network)));
            let found = (*is_up.lock() && listed.lock().contains(&payment)).then(|| status(&own, &payment));
            let found = found.map(|status| axum::Json(PaymentStatus { proof, ..status }));
            found.ok_or(Problem::unavailable("catching_up", "later"))
        };
        let routes = Router::new()
            .route("/v1/accounts/{account}/payments", axum::routing::get(history))
            .route("/v1/payments/lookup", axum::routing::post(lookup));
        let mut file = with_bank(&sample, 0).await;
        file.archives.push(archive_at(serve_routes(routes).await));
        Self { sample, network: Arc::new(Network::new(file).unwrap()), paid, archive_is_up, archive_delay }
    }

    /// A payment of 5 that was confirmed after the backup was made.
    fn paid_since(&self, bill: &str, offset: u64, floor: u64) -> PaymentId {
        let reference = Reference::new(bill.as_bytes()).unwrap();
        let terms = Terms { reference, floor: Offset(floor), ..self.sample.terms(0, 1, offset, 5) };
        self.paid.lock().push(terms.sign(&self.network, &self.sample.wallet(0)));
        terms.id(&self.network)
    }

    fn create(&self, folder: &Path) {
        Wallet::create(folder, self.sample.account(0).bank, &self.sample.wallet(0)).unwrap();
    }

    async fn open(&self, folder: &Path) -> Result<Wallet, Error> {
        let (sample, paid) = (self.sample.clone(), self.paid.clone());
        let route = gateway(move |payment| {
            let mut paid = paid.lock();
            if !paid.contains(&payment) {
                paid.push(payment);
            }
            receipts(&sample, payment, QUORUM)
        });
        let options = WalletOptions { routes: vec![route.await], ..WalletOptions::default() };
        Wallet::open(folder, self.network.clone(), options).await
    }

    async fn pay(&self, wallet: &Wallet, bill: &str) -> Result<PaymentId, Error> {
        let paying = wallet.pay(self.sample.account(1), Amount(5), Reference::new(bill.as_bytes()).unwrap());
        Ok(timeout(PATIENCE, paying).await.unwrap()?.confirmation.id())
    }

    async fn open_and_pay(&self, folder: &Path, bill: &str) -> Result<PaymentId, Error> {
        self.pay(&self.open(folder).await?, bill).await
    }
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn a_copy_of_a_wallet_signs_nothing_until_it_has_heard_from_an_archive() {
    let (world, scratch) = (World::new().await, tempfile::tempdir().unwrap());
    let [original, old] = ["original", "old"].map(|name| scratch.path().join(name));
    world.create(&original);
    world.open_and_pay(&original, "tea").await.unwrap();
    copy(&original, &old);
    *world.archive_is_up.lock() = false;
    let rent = world.open_and_pay(&original, "rent").await.unwrap();
    for _ in 0..2 {
        assert!(matches!(world.open_and_pay(&old, "rent").await, Err(Error::Archive(_))));
    }
    *world.archive_is_up.lock() = true;
    assert_eq!(world.open_and_pay(&old, "rent").await.unwrap(), rent);
    assert_eq!(world.paid.lock().len(), 2);
}

/// As after a snapshot of the whole disk, its files are the very ones that it wrote.
#[tokio::test]
async fn a_wallet_that_has_gone_back_in_time_does_not_pay_a_bill_again() {
    let (world, folder) = (World::new().await, tempfile::tempdir().unwrap());
    world.create(folder.path());
    // The payment before it was never sent, so the next range is free and no rival would give the game away.
    let terms = Terms { reference: Reference::new(b"rent").unwrap(), ..world.sample.terms(0, 1, 5, 5) };
    world.paid.lock().push(terms.sign(&world.network, &world.sample.wallet(0)));
    let wallet = world.open(folder.path()).await.unwrap();
    assert_eq!(world.pay(&wallet, "rent").await.unwrap(), terms.id(&world.network));
    assert_eq!((world.paid.lock().len(), wallet.balance().unclaimed), (1, Amount(5)));
}

#[tokio::test]
async fn a_restored_wallet_remembers_a_bill_however_many_payments_and_floors_came_after_it() {
    let (world, scratch) = (World::new().await, tempfile::tempdir().unwrap());
    let rent = world.paid_since("rent", 0, 0);
    (1..1200).for_each(|at| _ = world.paid_since("", 5 * at, 5 * at));
    let [snapshot, copied, only_the_key] = ["a", "b", "c"].map(|name| scratch.path().join(name));
    world.create(&snapshot);
    copy(&snapshot, &copied);
    copy(&snapshot, &only_the_key);
    std::fs::remove_dir_all(only_the_key.join("log")).unwrap();
    for folder in [&snapshot, &copied, &only_the_key, &snapshot] {
        let wallet = world.open(folder).await.unwrap();
        assert_eq!(world.pay(&wallet, "rent").await.unwrap(), rent);
        assert!(wallet.balance().in_flight <= Amount(5), "what is below the floor is not sent again");
    }
    assert_eq!(world.paid.lock().len(), 1200);
}

#[tokio::test]
async fn a_wallet_that_has_gone_back_in_time_waits_for_a_slow_archive() {
    let (world, folder) = (World::new().await, tempfile::tempdir().unwrap());
    world.create(folder.path());
    let rent = world.paid_since("rent", 5, 0);
    *world.archive_delay.lock() = Duration::from_millis(600);
    assert_eq!(world.open_and_pay(folder.path(), "rent").await.unwrap(), rent);
}

/// The archive is too slow for the first question, and the second bill's range would be free.
#[tokio::test]
async fn no_bill_passes_the_first_payment_of_a_wallet_that_has_gone_back_in_time() {
    for reopens in [false, true] {
        let (world, folder) = (World::new().await, tempfile::tempdir().unwrap());
        world.create(folder.path());
        let rent = world.paid_since("rent", 0, 0);
        *world.archive_delay.lock() = Duration::from_millis(1500);
        let open = async || {
            let sample = world.sample.clone();
            let votes = |payment: Payment| if payment.terms.offset == Offset(0) { 1 } else { QUORUM };
            let route = gateway(move |payment| receipts(&sample, payment, votes(payment))).await;
            let options = WalletOptions { routes: vec![route], ..WalletOptions::default() };
            Wallet::open(folder.path(), world.network.clone(), options).await.unwrap()
        };
        let mut wallet = open().await;
        wallet.begin(world.sample.account(1), Amount(5), Reference::new(b"tea").unwrap()).await.unwrap();
        if reopens {
            drop(wallet);
            wallet = open().await;
        }
        assert_eq!(world.pay(&wallet, "rent").await.unwrap(), rent);
    }
}

#[tokio::test]
async fn a_wallet_pays_on_with_no_archive_and_finds_the_bills_under_those_payments_later() {
    for reopens in [false, true] {
        let (world, folder) = (World::new().await, tempfile::tempdir().unwrap());
        world.create(folder.path());
        let rent = world.paid_since("rent", 5, 0);
        *world.archive_is_up.lock() = false;
        let mut wallet = world.open(folder.path()).await.unwrap();
        for number in 0..20 {
            world.pay(&wallet, &format!("bill-{number}")).await.unwrap();
        }
        *world.archive_is_up.lock() = true;
        if reopens {
            drop(wallet);
            wallet = world.open(folder.path()).await.unwrap();
        }
        assert_eq!(world.pay(&wallet, "rent").await.unwrap(), rent);
    }
}

#[tokio::test]
async fn a_wallet_on_a_full_disk_sends_nothing_that_it_has_not_saved() {
    let Some(disk) = SmallDisk::for_this_test() else { return };
    let (world, folder) = (World::new().await, disk.path().join("wallet"));
    world.create(&folder);
    // No archive makes up for what the disk loses.
    *world.archive_is_up.lock() = false;
    let mut bills = (0..).map(|number| format!("bill-{number}"));
    for _ in 0..8 {
        let wallet = world.open(&folder).await.unwrap();
        disk.fill(0);
        let (bill, error) = loop {
            let bill = bills.next().unwrap();
            if let Err(error) = world.pay(&wallet, &bill).await {
                break (bill, error);
            }
        };
        assert!(matches!(error, Error::Stopped), "{error}");
        drop(wallet);
        _ = world.open_and_pay(&folder, &bill).await;
        disk.make_room();
        world.open_and_pay(&folder, &bill).await.unwrap();
    }
    let paid = world.paid.lock();
    assert_eq!(bills.next().unwrap(), format!("bill-{}", paid.len()));
    assert!(paid.iter().map(|payment| payment.terms.offset.0).eq((0..).step_by(5).take(paid.len())));
}

async fn till(sample: &Sample, folder: &Path, offsets: &[u64], from: impl Into<Mark>) -> Result<Till, Error> {
    let events: Vec<_> = offsets.iter().map(|&offset| (sample.payment(0, 1, offset, 1), QUORUM)).collect();
    let mut file = sample.network.file().clone();
    file.archives.push(archive(sample, &events).await);
    Till::open(folder, Arc::new(Network::new(file).unwrap()), sample.account(1), from)
}

async fn take(mut till: Till, count: usize) -> Taking {
    let mut last = None;
    for _ in 0..count {
        last = Some(timeout(PATIENCE, till.next()).await.unwrap().unwrap());
    }
    till.close().await;
    last.unwrap()
}

#[tokio::test]
async fn an_old_copy_of_a_till_is_refused_even_once_it_has_caught_up_in_another_order() {
    let (sample, scratch) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let [original, old] = ["original", "old"].map(|name| scratch.path().join(name));
    take(till(&sample, &original, &[0], 0).await.unwrap(), 1).await;
    copy(&original, &old);
    let last = take(till(&sample, &original, &[0, 1, 2], 1).await.unwrap(), 2).await;
    let (mark, reordered): (Mark, _) = (last.mark.to_string().parse().unwrap(), [0, 3, 2, 1]);
    for from in [mark, (last.number + 1).into()] {
        assert!(matches!(till(&sample, &old, &reordered, from).await, Err(Error::OtherTill(_))));
    }
    // Now even the last number and id are the caller's. But going on would show 1 again, and 3 never.
    let same = take(till(&sample, &old, &reordered, Mark::START).await.unwrap(), 3).await;
    assert_eq!((same.number, same.paid), (last.number, last.paid));
    assert!(matches!(till(&sample, &old, &reordered, mark).await, Err(Error::OtherTill(_))));
    let next = take(till(&sample, &original, &reordered, mark).await.unwrap(), 1).await;
    assert_eq!((next.number, next.paid.receipt.payment().terms.offset.0), (3, 3));
}

#[tokio::test]
async fn a_till_on_a_full_disk_shows_only_what_it_has_saved_and_then_misses_nothing() {
    let Some(disk) = SmallDisk::for_this_test() else { return };
    let (sample, offsets) = (Sample::new(1, 6), Vec::from_iter(0..40));
    take(till(&sample, disk.path(), &offsets[..1], 0).await.unwrap(), 1).await;
    let (mut full, mut shown) = (till(&sample, disk.path(), &offsets, 0).await.unwrap(), Vec::new());
    disk.fill(0);
    let error = loop {
        match timeout(PATIENCE, full.next()).await.unwrap() {
            Ok(taking) => shown.push(taking.paid.receipt.payment().terms.offset.0),
            Err(error) => break error,
        }
    };
    assert!(error.to_string().contains("the disk is full"), "{error}");
    full.close().await;
    let reopened = till(&sample, disk.path(), &offsets, 0).await;
    assert!(!matches!(reopened, Err(Error::DamagedTill(..))));
    drop(reopened);

    disk.make_room();
    let mut till = till(&sample, disk.path(), &offsets, shown.len() as u64).await.unwrap();
    while shown.len() < offsets.len() {
        shown.push(
            timeout(PATIENCE, till.next()).await.unwrap().unwrap().paid.receipt.payment().terms.offset.0,
        );
    }
    assert_eq!(shown, offsets);
}

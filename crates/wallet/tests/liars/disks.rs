//! Wallets and tills whose folders are old copies, or whose disks are full.

use std::process::Command;

use parking_lot::Mutex;
use tallyline_api::archive::{History, HistoryQuery, Lookup, PaymentStatus, Settled, SettledQuery, State};
use tallyline_protocol::{DeathProof, Grant, Offset, PaymentId, Timestamp};
use tallyline_store::drill::SmallDisk;
use tallyline_wallet::{Bill, Declined, Wait};

use super::*;

/// A gateway that confirms whatever has no rival, and an archive that lists what it has confirmed unless it is down.
struct World {
    sample: Sample,
    network: Arc<Network>,
    paid: Arc<Mutex<Vec<Payment>>>,
    archive_is_up: Arc<Mutex<bool>>,
    archive_delay: Arc<Mutex<Duration>>,
    /// Before each page of 16 proofs.
    page_delay: Arc<Mutex<Duration>>,
}

pub fn status(sample: &Sample, payment: &Payment) -> PaymentStatus {
    let terms = payment.terms;
    PaymentStatus {
        round: 0,
        noes: 0,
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
            listed.retain(|payment| query.above.is_none_or(|above| payment.terms.range().end > above));
            listed.sort_by_key(|payment| std::cmp::Reverse(payment.terms.range().end));
            let from = query.cursor.map_or(0, |cursor| cursor.parse().unwrap());
            let to = listed.len().min(from + query.limit.unwrap_or(50) as usize);
            let payments = listed[from..to].iter().map(|payment| status(&own, payment)).collect();
            let next = (to < listed.len()).then(|| to.to_string());
            let history = History {
                payments,
                next,
                caught_up_to: Timestamp::ZERO,
                horizon: None,
                fresh: true,
                unconfirmed_horizon: None,
            };
            (*is_up.lock()).then_some(axum::Json(history)).ok_or(Problem::unavailable("catching_up", "later"))
        };
        let (own, listed, is_up) = (sample.clone(), paid.clone(), archive_is_up.clone());
        let lookup = async move |axum::Json(lookup): axum::Json<Lookup>| {
            let payment: Payment = wire::decode(&lookup.payment.0).unwrap();
            let proof = match listed.lock().iter().find(|paid| paid.terms.overlaps(&payment.terms)) {
                Some(&paid) if paid == payment => Some(ProofFile::Receipt(receipt(&own, paid, QUORUM))),
                Some(&rival) => {
                    Some(ProofFile::Death(DeathProof::new(payment, vec![receipt(&own, rival, QUORUM).0])))
                }
                None => None,
            };
            let found = proof.filter(|_| *is_up.lock()).map(|proof| {
                axum::Json(PaymentStatus {
                    proof: Some(Base64(proof.encode(&own.network))),
                    ..status(&own, &payment)
                })
            });
            found.ok_or(Problem::unavailable("catching_up", "later"))
        };
        let (own, listed, is_up) = (sample.clone(), paid.clone(), archive_is_up.clone());
        let page_delay = Arc::<Mutex<Duration>>::default();
        let delay = page_delay.clone();
        let settled = async move |Query(SettledQuery { from, .. }): Query<SettledQuery>| {
            let delay = *delay.lock();
            tokio::time::sleep(delay).await;
            let (listed, mut page) =
                (listed.lock(), Settled { proofs: Vec::new(), to: from.unwrap_or_default().0, more: false });
            while let Some(&next) =
                listed.iter().find(|it| it.terms.offset.0 == page.to).filter(|_| !page.more)
            {
                page.proofs
                    .push(Base64(ProofFile::Receipt(receipt(&own, next, QUORUM)).encode(&own.network)));
                (page.to, page.more) = (next.terms.range().end.0, page.proofs.len() == 16);
            }
            (*is_up.lock()).then_some(axum::Json(page)).ok_or(Problem::unavailable("catching_up", "later"))
        };
        let no_pay_backs = async || r#"{"payments": [], "caught_up_to": 0, "fresh": true}"#;
        let routes = Router::new()
            .route("/v1/payments", axum::routing::get(no_pay_backs))
            .route("/v1/accounts/{account}/settled", axum::routing::get(settled))
            .route("/v1/accounts/{account}/payments", axum::routing::get(history))
            .route("/v1/payments/lookup", axum::routing::post(lookup));
        let mut file = with_bank(&sample, 0).await;
        file.archives.push(archive_at(serve_routes(routes).await));
        let network = Arc::new(Network::new(file).unwrap());
        Self { sample, network, paid, archive_is_up, archive_delay, page_delay }
    }

    /// A payment of 5 that was confirmed after the backup was made.
    fn paid_since(&self, bill: &str, offset: u64, floor: u64) -> PaymentId {
        let reference = Reference::new(bill.as_bytes()).unwrap();
        let grant = Grant { floor: Offset(floor), ..Grant::up_to(Sample::LIMIT) };
        let allowance = grant.sign(&self.network, &self.sample.banks[0], &self.sample.account(0));
        let terms = Terms { reference, allowance, ..self.sample.terms(0, 1, offset, 5) };
        self.paid.lock().push(terms.sign(&self.network, &self.sample.wallet(0)));
        terms.id(&self.network)
    }

    fn create(&self, folder: &Path) {
        Wallet::create(folder, self.sample.account(0).bank, &self.sample.wallet(0)).unwrap();
    }

    async fn open(&self, folder: &Path) -> Result<Wallet, Error> {
        self.open_with(folder, PATIENCE).await
    }

    async fn open_with(&self, folder: &Path, patience: Duration) -> Result<Wallet, Error> {
        let (sample, paid) = (self.sample.clone(), self.paid.clone());
        let route = gateway(move |payment| {
            let mut paid = paid.lock();
            match paid.iter().find(|paid| paid.terms.overlaps(&payment.terms)) {
                None => paid.push(payment),
                Some(&same) if same == payment => {}
                Some(_) => {
                    return FromGateway::Failed(vec![(payment.id(&sample.network), Failure::Overlaps)]);
                }
            }
            receipts(&sample, payment, QUORUM)
        });
        let options = WalletOptions { routes: vec![route.await], patience, ..WalletOptions::default() };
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

/// Why a bill that has in fact been paid was not paid here.
fn why_unknown(error: &Error) -> &Error {
    let Error::Unknown { cause, .. } = error else { panic!("a paid bill is called unpaid: {error}") };
    cause
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

#[tokio::test]
async fn a_bill_waits_for_as_long_as_another_devices_receipts_come() {
    let (world, folder, patience) =
        (World::new().await, tempfile::tempdir().unwrap(), Duration::from_secs(6));
    world.create(folder.path());
    (0..1024).for_each(|at| _ = world.paid_since(&format!("wage-{at}"), 5 * at, 0));
    *world.page_delay.lock() = patience / 48;
    let wallet = world.open_with(folder.path(), patience).await.unwrap();
    let bill = |name: &[u8]| Bill::new(world.sample.account(1), Amount(5), Reference::new(name).unwrap());
    let (rent, gas) = (wallet.start(bill(b"rent")).await, wallet.start(bill(b"gas")).await);
    let (rent, gas) = tokio::join!(rent.paid(), gas.paid_unless_stalled(patience));
    for paid in [rent, gas] {
        assert!(paid.unwrap().receipt.payment().terms.known >= Offset(5 * 1024));
    }
}

#[tokio::test]
async fn a_bill_that_another_device_always_beats_is_given_up() {
    let (world, folder) = (World::new().await, tempfile::tempdir().unwrap());
    world.create(folder.path());
    let (sample, paid) = (world.sample.clone(), world.paid.clone());
    let route = gateway(move |payment| {
        let mut paid = paid.lock();
        if !paid.iter().any(|paid| paid.terms.overlaps(&payment.terms)) {
            let rival = Terms { reference: Reference::EMPTY, ..payment.terms };
            paid.push(rival.sign(&sample.network, &sample.wallet(0)));
        }
        FromGateway::Failed(vec![(payment.id(&sample.network), Failure::Overlaps)])
    });
    let options = WalletOptions { routes: vec![route.await], patience: PATIENCE, ..WalletOptions::default() };
    let wallet = Wallet::open(folder.path(), world.network.clone(), options).await.unwrap();
    let rent = Bill::new(world.sample.account(1), Amount(5), Reference::new(b"rent").unwrap());
    let rent = wallet.start(rent).await;
    rent.signed().await.unwrap();
    let ended = timeout(PATIENCE, rent.paid_unless_stalled(Duration::from_secs(6))).await.unwrap();
    assert!(matches!(ended, Err(Error::TimedOut { .. } | Error::Declined(Declined::Waiting(_)))));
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
        assert!(matches!(
            why_unknown(&world.open_and_pay(&old, "rent").await.unwrap_err()),
            Error::Archive(_)
        ));
    }
    *world.archive_is_up.lock() = true;
    assert_eq!(world.open_and_pay(&old, "rent").await.unwrap(), rent);
    assert_eq!(world.paid.lock().len(), 2);
}

/// As after a snapshot of the whole disk, its files are the very ones that it wrote.
#[tokio::test]
async fn a_wallet_that_has_gone_back_in_time_does_not_pay_a_bill_again() {
    for delay_ms in [0, 1500] {
        let (world, folder) = (World::new().await, tempfile::tempdir().unwrap());
        world.create(folder.path());
        world.paid_since("tea", 0, 0);
        let rent = world.paid_since("rent", 5, 0);
        *world.archive_delay.lock() = Duration::from_millis(delay_ms);
        assert_eq!(world.open_and_pay(folder.path(), "rent").await.unwrap(), rent);
        assert_eq!(world.paid.lock().iter().filter(|paid| !paid.terms.is_self_payment()).count(), 2);
    }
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
    }
    assert_eq!(world.paid.lock().len(), 1200);
    let wallet = world.open(&only_the_key).await.unwrap();
    for outgoing in wallet.payments().unwrap().iter().step_by(100) {
        wallet.receipt_within(outgoing.id, PATIENCE).await.unwrap();
    }
}

/// The second bill's range would be free.
#[tokio::test]
async fn no_bill_passes_the_first_payment_of_a_wallet_that_has_gone_back_in_time() {
    let (world, folder) = (World::new().await, tempfile::tempdir().unwrap());
    world.create(folder.path());
    let rent = world.paid_since("rent", 0, 0);
    *world.archive_is_up.lock() = false;
    let mut wallet = world.open_with(folder.path(), Duration::from_millis(200)).await.unwrap();
    let tea =
        wallet.begin(world.sample.account(1), Amount(5), Reference::new(b"tea").unwrap()).await.unwrap();
    for _ in 0..2 {
        let refusal = world.pay(&wallet, "rent").await.unwrap_err();
        assert!(
            matches!(why_unknown(&refusal), Error::Declined(Declined::Waiting(Wait::Payment(id))) if *id == tea),
            "{refusal}"
        );
        assert_eq!(wallet.payments().unwrap().len(), 1);
        drop(wallet);
        wallet = world.open_with(folder.path(), Duration::from_millis(200)).await.unwrap();
    }
    drop(wallet);
    *world.archive_is_up.lock() = true;
    assert_eq!(world.open_and_pay(folder.path(), "rent").await.unwrap(), rent);
}

#[tokio::test]
async fn a_wallet_needs_no_archive_to_pay_many_bills_at_once_or_after_it_is_opened_again() {
    let (world, folder) = (World::new().await, tempfile::tempdir().unwrap());
    world.create(folder.path());
    *world.archive_is_up.lock() = false;
    for round in 0..2 {
        let wallet = world.open(folder.path()).await.unwrap();
        let bills: Vec<_> = (0..20).map(|number| format!("bill-{round}-{number}")).collect();
        futures_util::future::try_join_all(bills.iter().map(|bill| world.pay(&wallet, bill))).await.unwrap();
    }
    assert_eq!(world.paid.lock().len(), 40, "it has swept nothing");
}

#[tokio::test]
async fn a_payment_that_is_called_off_is_shown_to_no_archive() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let (asked, mut questions) = tokio::sync::mpsc::unbounded_channel();
    let note = async move |uri: axum::http::Uri, body: String| _ = asked.send(format!("{uri} {body}"));
    let mut file = with_bank(&sample, 0).await;
    let open = async |file: &NetworkFile| {
        let routes = vec![voting_gateway(sample.clone(), 1).await];
        let options = WalletOptions { routes, resume: false, ..WalletOptions::default() };
        Wallet::open(&folder, Arc::new(Network::new(file.clone()).unwrap()), options).await.unwrap()
    };
    Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
    let id = open(&file).await.begin(sample.account(1), Amount(5), Reference::EMPTY).await.unwrap();
    file.archives.push(archive_at(serve_routes(Router::new().fallback(note)).await));
    let wallet = open(&file).await;
    wallet.cancel(id).await.unwrap();
    wallet.fate_within(id, Duration::from_millis(1)).await.unwrap_err();
    let shown = serde_json::to_string(&Base64(wire::encode(&wallet.payment(id).unwrap().payment))).unwrap();
    loop {
        let question = timeout(PATIENCE, questions.recv()).await.unwrap().unwrap();
        assert!(!question.contains(&shown));
        if question.contains(&id.to_string()) {
            break;
        }
    }
}

/// The gateway answers the first payment, and then only once it has twenty more.
#[tokio::test]
async fn a_wallet_has_many_payments_in_flight() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let (own, mut seen) = (sample.clone(), std::collections::BTreeSet::new());
    let route = gateway(move |payment| {
        seen.insert(payment.terms.offset);
        let is_answered = payment.terms.offset.0 <= 1 || seen.len() == 22;
        if is_answered { receipts(&own, payment, QUORUM) } else { FromGateway::Alive }
    });
    let wallet = wallet(&sample, folder.path(), 0, route.await).await;
    let paying = (0..22).map(|_| wallet.pay(sample.account(1), Amount(1), Reference::EMPTY));
    timeout(PATIENCE, futures_util::future::try_join_all(paying)).await.unwrap().unwrap();
}

/// The gateway answers no bill but the first until it has twenty more.
#[tokio::test]
async fn a_wallet_has_many_bills_in_flight() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let (own, mut seen) = (sample.clone(), std::collections::BTreeSet::new());
    let route = gateway(move |payment| {
        seen.insert(payment.terms.offset);
        let is_answered = payment.terms.offset.0 <= 1 || seen.len() == 21;
        if is_answered { receipts(&own, payment, QUORUM) } else { FromGateway::Alive }
    });
    let wallet = wallet(&sample, folder.path(), 0, route.await).await;
    wallet.refresh().await.unwrap();
    let paying =
        (0..21).map(|bill| wallet.pay(sample.account(1), Amount(1), Reference::new(&[0, bill]).unwrap()));
    timeout(PATIENCE, futures_util::future::try_join_all(paying)).await.unwrap().unwrap();
}

/// The bank is always two cancels behind, so some unit is always on its way back.
#[tokio::test]
async fn a_wallet_that_keeps_cancelling_still_learns_its_balance() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let cancels = Arc::<Mutex<std::collections::BTreeSet<_>>>::default();
    let (own, stamped) = (sample.clone(), cancels.clone());
    let route = gateway(move |payment| {
        if !payment.terms.is_self_payment() {
            return FromGateway::Alive;
        }
        stamped.lock().insert(payment.terms.offset);
        receipts(&own, payment, QUORUM)
    });
    let state = account_state(&sample, 0);
    let answer = async move || {
        let released = cancels.lock().len().saturating_sub(2) as u128;
        axum::Json(AccountState { released, ..state })
    };
    let mut file = sample.network.file().clone();
    file.banks[0].http = Some(serve_routes(Router::new().fallback(answer)).await);
    Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
    let options = WalletOptions { routes: vec![route.await], patience: PATIENCE, ..WalletOptions::default() };
    let wallet = Wallet::open(&folder, Arc::new(Network::new(file).unwrap()), options).await.unwrap();
    wallet.refresh().await.unwrap();

    let cancel_one = async || {
        let id = wallet.begin(sample.account(1), Amount(1), Reference::EMPTY).await.unwrap();
        wallet.cancel(id).await.unwrap();
        wallet.fate(id).await.unwrap();
    };
    cancel_one().await;
    let keep_cancelling = async {
        loop {
            cancel_one().await;
            // The wallet can catch up only between two cancels.
            tokio::time::sleep(tallyline_wallet::POLL).await;
        }
    };
    tokio::select! {
        () = keep_cancelling => unreachable!(),
        reclaimed = wallet.reclaim() => reclaimed.unwrap(),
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
        assert_eq!(error.retry(), tallyline_protocol::Retry::Later);
        drop(wallet);
        _ = world.open_and_pay(&folder, &bill).await;
        disk.make_room();
        world.open_and_pay(&folder, &bill).await.unwrap();
    }
    let paid = world.paid.lock();
    assert_eq!(bills.next().unwrap(), format!("bill-{}", paid.len()));
    assert!(paid.iter().map(|payment| payment.terms.offset.0).eq((0..).step_by(5).take(paid.len())));
}

async fn till(sample: &Sample, folder: &Path, offsets: &[u64], from: Mark) -> Result<Till, Error> {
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
    let first = take(till(&sample, &original, &[0], Mark::START).await.unwrap(), 1).await;
    copy(&original, &old);
    let last = take(till(&sample, &original, &[0, 1, 2], first.mark).await.unwrap(), 2).await;
    let (mark, reordered): (Mark, _) = (last.mark.to_string().parse().unwrap(), [0, 3, 2, 1]);
    assert!(matches!(till(&sample, &old, &reordered, mark).await, Err(Error::OtherTill(_))));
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
    take(till(&sample, disk.path(), &offsets[..1], Mark::START).await.unwrap(), 1).await;
    let (mut full, mut shown) =
        (till(&sample, disk.path(), &offsets, Mark::START).await.unwrap(), Vec::new());
    disk.fill(0);
    let mut mark = Mark::START;
    let error = loop {
        match timeout(PATIENCE, full.next()).await.unwrap() {
            Ok(taking) => {
                shown.push(taking.paid.receipt.payment().terms.offset.0);
                mark = taking.mark;
            }
            Err(error) => break error,
        }
    };
    assert!(error.to_string().contains("the disk is full"), "{error}");
    full.close().await;
    let reopened = till(&sample, disk.path(), &offsets, Mark::START).await;
    assert!(!matches!(reopened, Err(Error::DamagedTill(..))));
    drop(reopened);

    disk.make_room();
    let mut till = till(&sample, disk.path(), &offsets, mark).await.unwrap();
    while shown.len() < offsets.len() {
        shown.push(
            timeout(PATIENCE, till.next()).await.unwrap().unwrap().paid.receipt.payment().terms.offset.0,
        );
    }
    assert_eq!(shown, offsets);
}

#[tokio::test]
async fn a_bill_that_was_given_up_is_not_then_told_of_a_failed_disk() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let mut file = sample.network.file().clone();
    file.banks[0].http = Some(serve_routes(Router::new().fallback(std::future::pending::<()>)).await);
    file.archives.clear();
    Wallet::create(&folder, sample.account(0).bank, &sample.wallet(0)).unwrap();
    let wallet =
        Wallet::open(&folder, Arc::new(Network::new(file).unwrap()), WalletOptions::default()).await.unwrap();
    let bill =
        tallyline_wallet::Bill::new(sample.account(1), Amount(1), tallyline_protocol::Reference::EMPTY);
    let pending = wallet.start(bill).await;
    let give_up = async || pending.confirmed_within(Duration::ZERO).await.unwrap_err();
    let (first, second) = (give_up().await, give_up().await);
    assert_eq!([first.retry(), second.retry()], [tallyline_protocol::Retry::Later; 2]);
    assert!(!matches!(first, Error::Stopped));
    assert_eq!(first.to_string(), second.to_string());
}

#[test]
fn no_bare_number_but_0_is_a_mark() {
    assert_eq!("0".parse::<Mark>().unwrap(), Mark::START);
    assert_eq!(Mark::START.to_string().parse::<Mark>().unwrap(), Mark::START);
    assert!("3".parse::<Mark>().unwrap_err().to_string().contains("bare number"));
}

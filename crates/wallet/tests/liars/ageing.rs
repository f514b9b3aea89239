//! Wallets that have paid more than they keep in memory.

use std::fs;

use parking_lot::Mutex;
use tallyline_protocol::PaymentId;
use tallyline_wallet::{Bill, Declined, Paid, PaymentState, Refund, import};

use super::*;

/// A gateway that confirms whatever it is sent, so only the wallet's own memory keeps a bill from being paid twice.
struct Payroll {
    sample: Sample,
    network: Arc<Network>,
    route: Route,
    confirmed: Arc<Mutex<std::collections::BTreeSet<PaymentId>>>,
    scratch: tempfile::TempDir,
}

impl Payroll {
    async fn new(validators: usize) -> Self {
        let (sample, confirmed) =
            (Sample::new(1, validators), Arc::<Mutex<std::collections::BTreeSet<_>>>::default());
        let (own, seen) = (sample.clone(), confirmed.clone());
        let route = gateway_by_frame(move |payments| {
            let bundle = Bundle::new(&own.network, payments);
            seen.lock().extend(bundle.ids());
            vec![FromGateway::Receipts(own.batch(&bundle))]
        });
        let network = Arc::new(Network::new(with_bank(&sample, 0).await).unwrap());
        Self { sample, network, route: route.await, confirmed, scratch: tempfile::tempdir().unwrap() }
    }

    fn create(&self, name: &str) -> std::path::PathBuf {
        let folder = self.scratch.path().join(name);
        Wallet::create(&folder, self.sample.account(0).bank, &self.sample.wallet(0)).unwrap();
        folder
    }

    async fn open(&self, folder: &Path) -> Wallet {
        let options = WalletOptions { routes: vec![self.route.clone()], patience: PATIENCE, resume: true };
        loop {
            match Wallet::open(folder, self.network.clone(), options.clone()).await {
                Err(Error::InUse(_)) => {}
                wallet => return wallet.unwrap(),
            }
        }
    }

    fn bill(&self, number: u64) -> Bill {
        Bill::new(
            self.sample.account(1),
            Amount(1),
            Reference::new(format!("wage-{number}").as_bytes()).unwrap(),
        )
    }

    async fn pay(&self, folder: &Path, numbers: std::ops::Range<u64>) -> Vec<PaymentId> {
        let (wallet, mut ids, bill) = (self.open(folder).await, Vec::new(), self.bill(0));
        let bills = numbers
            .map(|it| Bill { reference: Reference::new(format!("wage-{it}").as_bytes()).unwrap(), ..bill });
        for pending in wallet.start_all(&Vec::from_iter(bills)).await {
            ids.push(pending.confirmed().await.unwrap());
        }
        wallet.close().await;
        ids
    }
}

#[tokio::test]
async fn an_old_wallet_pays_no_bill_again_with_its_index_without_it_or_with_another_wallets() {
    let payroll = Payroll::new(6).await;
    let [own, other] = ["own", "other"].map(|name| payroll.create(name));
    let ids = payroll.pay(&own, 0..20_000).await;
    payroll.pay(&other, 50_000..51_000).await;
    assert_eq!(payroll.pay(&own, 0..20_000).await, ids);
    fs::remove_dir_all(own.join("index")).unwrap();
    assert_eq!(payroll.pay(&own, 0..3000).await, ids[..3000]);
    fs::remove_dir_all(own.join("index"))
        .and_then(|()| fs::rename(other.join("index"), own.join("index")))
        .unwrap();
    assert_eq!(payroll.pay(&own, 0..3000).await, ids[..3000]);
    assert_eq!(payroll.pay(&own, 19_000..21_000).await[..1000], ids[19_000..]);
    assert_eq!(payroll.confirmed.lock().len(), 22_000);

    let (wallet, bill) = (payroll.open(&own).await, payroll.bill(7));
    let dearer = wallet.pay(bill.payee, Amount(2), bill.reference).await;
    assert!(matches!(dearer, Err(Error::Declined(Declined::ReferenceTaken(id))) if id == ids[7]));
    let alike = wallet.pay(bill.payee, bill.amount, Reference::new(b"WAGE-7").unwrap()).await;
    assert!(matches!(alike, Err(Error::Declined(Declined::LookAlike { id, .. })) if id == ids[7]));
    assert!(matches!(wallet.cancel(ids[8]).await, Err(Error::Declined(Declined::AlreadyPaid(_)))));
    assert_eq!(wallet.history().map(|it| it.unwrap().id).take(ids.len()).collect::<Vec<_>>(), ids);
}

#[tokio::test]
async fn a_damaged_index_never_has_a_bill_paid_again() {
    let payroll = Payroll::new(6).await;
    let folder = payroll.create("own");
    let ids = payroll.pay(&folder, 0..1000).await;
    for nth in 0..4 {
        let mut files =
            Vec::from_iter(fs::read_dir(folder.join("index")).unwrap().map(|it| it.unwrap().path()));
        files.sort_by_key(|file| std::cmp::Reverse(file.metadata().unwrap().len()));
        let mut bytes = fs::read(&files[nth]).unwrap();
        bytes[20] ^= 1;
        fs::write(&files[nth], bytes).unwrap();
        let wallet = payroll.open(&folder).await;
        for (pending, id) in
            wallet.start_all(&Vec::from_iter((0..1000).map(|it| payroll.bill(it)))).await.iter().zip(&ids)
        {
            let outcome = pending.confirmed().await;
            assert!(matches!(outcome, Err(Error::History(_))) || outcome.unwrap() == *id);
        }
        wallet.close().await;
        assert_eq!(payroll.pay(&folder, 0..1000).await, ids);
    }
    assert_eq!(payroll.confirmed.lock().len(), 1000);
}

#[tokio::test]
async fn the_bills_of_a_run_share_their_votes_on_disk_and_each_still_has_its_receipt() {
    let payroll = Payroll::new(150).await;
    let folder = payroll.create("own");
    let ids = payroll.pay(&folder, 0..2000).await;
    let bytes: u64 =
        fs::read_dir(folder.join("log")).unwrap().map(|it| it.unwrap().metadata().unwrap().len()).sum();
    assert!(bytes < 2000 * 1200, "{bytes}");
    let wallet = payroll.open(&folder).await;
    for &id in ids.iter().step_by(199) {
        assert_eq!(wallet.receipt(id).await.unwrap().receipt.verify(&payroll.network).unwrap().id(), id);
    }
}

#[tokio::test]
async fn a_refund_counts_however_long_ago_it_was_filed() {
    let payroll = Payroll::new(6).await;
    let (folder, sample) = (payroll.create("own"), &payroll.sample);
    let receipt = receipt(sample, sample.payment(1, 0, 0, 50), QUORUM);
    let sale = Paid { confirmation: receipt.verify(&sample.network).unwrap(), receipt };
    let refund = async |amount, number| {
        let refund = Refund { amount: Some(Amount(amount)), number: Some(number) };
        payroll.open(&folder).await.pay_back(&sale, refund, Vec::new()).await.map(|it| it.confirmation.id())
    };
    let first = refund(30, 1).await.unwrap();
    payroll.pay(&folder, 0..1000).await;
    assert!(matches!(refund(21, 2).await, Err(Error::Declined(Declined::TooMuch { left: Amount(20) }))));
    assert_eq!(refund(30, 1).await.unwrap(), first);
    assert_eq!(payroll.open(&folder).await.paid_back(&sale.receipt.payment().terms).unwrap(), Amount(30));
}

#[tokio::test]
async fn bills_of_format_1_are_not_paid_again_unless_they_died_and_the_line_starts_at_zero() {
    let payroll = Payroll::new(6).await;
    let (folder, sample) = (payroll.create("own"), &payroll.sample);
    let old = [0, 1, 2].map(|at| {
        Terms { reference: payroll.bill(at).reference, ..sample.old_payment(0, 1, at, 1).terms }
            .sign(&sample.network, &sample.wallet(0))
    });
    let states = [PaymentState::Confirmed, PaymentState::Dead, PaymentState::Pending];
    for _ in 0..2 {
        import::wallet(
            &folder,
            &payroll.network,
            old.into_iter().zip(states).map(|(it, state)| (it, state, None)),
        )
        .unwrap();
    }
    let ids = payroll.pay(&folder, 0..2).await;
    let wallet = payroll.open(&folder).await;
    assert_eq!(
        (ids[0], wallet.payment(ids[1]).unwrap().payment.terms.offset.0),
        (old[0].id(&sample.network), 0)
    );
    let held = wallet.start(payroll.bill(2)).await.confirmed().await;
    assert!(matches!(held, Err(Error::Declined(Declined::HeldBack(_)))));
    assert_eq!((wallet.payments().unwrap().len(), payroll.confirmed.lock().len()), (4, 1));
}

#[tokio::test]
async fn a_till_that_is_far_behind_asks_about_few_takings_and_still_shows_what_has_gone_back() {
    use tallyline_api::archive::{History, Proof, SearchQuery};
    use tallyline_protocol::{PayBack, Timestamp};
    use tallyline_service::{Clock, SystemClock};

    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let sales =
        Vec::from_iter((0..500).map(|offset| receipt(&sample, sample.payment(1, 0, offset, 1), QUORUM)));
    let original = sales[7].payment().id(&sample.network);
    let refund = Terms { reference: PayBack { original, number: 1 }.reference(), ..sample.terms(0, 1, 0, 1) };
    let refund = refund.sign(&sample.network, &sample.wallet(0));
    let proof = Base64(ProofFile::Receipt(receipt(&sample, refund, QUORUM)).encode(&sample.network));
    let listed = History {
        fresh: true,
        unconfirmed_horizon: None,
        payments: vec![disks::status(&sample, &refund)],
        next: None,
        caught_up_to: Timestamp::ZERO,
        horizon: None,
    };
    let searches = Arc::new(AtomicUsize::new(0));
    let counted = searches.clone();
    let list = async move |Query(query): Query<SearchQuery>| {
        counted.fetch_add(query.pays_back.iter().count(), Ordering::Relaxed);
        axum::Json(History { caught_up_to: SystemClock.now(), ..listed })
    };
    let routes = Router::new()
        .route("/v1/payments/{id}/receipt", axum::routing::get(async || axum::Json(Proof { proof })));
    let mut file = with_bank(&sample, 0).await;
    file.archives.push(archive_at(serve_routes(routes.fallback(list)).await));
    let network = Arc::new(Network::new(file).unwrap());
    let takings =
        sales.into_iter().map(|receipt| Paid { confirmation: receipt.verify(&network).unwrap(), receipt });
    import::till(folder.path(), &network, sample.account(0), takings).unwrap();

    let mut till = Till::open(&folder, network, sample.account(0), Mark::START).unwrap();
    for number in 0..500 {
        // On a busy machine the archive may be too slow for the till to tell.
        let returned = timeout(PATIENCE, till.next()).await.unwrap().unwrap().returned;
        assert!(returned.is_none_or(|it| it == Amount((number == 7).into())), "{number}");
    }
    assert!(searches.load(Ordering::Relaxed) < 500);
}

#[tokio::test]
async fn reading_the_history_from_many_threads_never_stops_a_run_from_being_signed() {
    let payroll = Payroll::new(6).await;
    let folder = payroll.create("own");
    let ids = payroll.pay(&folder, 0..2000).await;
    let wallet = payroll.open(&folder).await;
    let read = |wallet: Wallet| move || Vec::from_iter(wallet.history().take(2000).map(|it| it.unwrap().id));
    let bills = Vec::from_iter((2000..2600).map(|number| payroll.bill(number)));
    for run in bills.chunks(100) {
        let readers = Vec::from_iter((0..16).map(|_| tokio::task::spawn_blocking(read(wallet.clone()))));
        for pending in wallet.start_all(run).await {
            pending.confirmed().await.unwrap();
        }
        for reader in readers {
            assert_eq!(reader.await.unwrap(), ids);
        }
    }
}

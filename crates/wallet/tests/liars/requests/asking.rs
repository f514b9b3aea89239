//! When a running till asks the archives, and when it need not.

use futures_util::stream;
use tallyline_protocol::GiveUpStep;
use tallyline_wallet::{Standing, Taking};
use tokio::sync::Semaphore;

use super::*;

impl Shop {
    /// The archives have these payments, and give them in their streams too.
    pub(super) fn stream(&self, payments: &[&Paid]) {
        for archive in &self.archives {
            let mut shown = archive.lock();
            (shown.is_up, shown.streams) = (true, true);
            shown.receipts.extend(payments.iter().map(|it| it.receipt.clone()));
        }
    }

    /// How many searches the archives have answered since this was last called.
    pub(super) fn searches(&self) -> usize {
        self.archives.iter().map(|it| std::mem::take(&mut it.lock().searches)).sum()
    }

    pub(super) async fn till_abreast(&self) -> Till {
        self.requests().terminal().await.unwrap();
        self.stream(&[]);
        let till = self.till();
        timeout(PATIENCE, till.requests().abreast()).await.unwrap();
        till
    }

    /// How a sale ends for a caller who is waiting when the archives get this payment.
    async fn while_waiting(&self, till: &Till, paid: impl FnOnce() -> Paid) -> Standing {
        let waiting = till.requests().await_sale("tea", PATIENCE);
        let (standing, ()) = tokio::join!(biased; waiting, async { self.stream(&[&paid()]) });
        standing.unwrap().1
    }
}

#[tokio::test]
async fn an_ordinary_sale_asks_nothing_and_a_later_question_finds_a_refund() {
    let shop = Shop::new().await;
    let till = shop.till_abreast().await;
    let (request, opened) = till.requests().open_sale(PRICE, "tea", LONG).await.unwrap();
    assert_eq!(till.requests().await_sale("tea", Duration::ZERO).await.unwrap().1, opened);
    let sale = shop.pay(1, &request, right);
    let standing = shop.while_waiting(&till, || shop.just_confirmed(sale.clone())).await;
    assert_eq!((opened.state, standing.state), (RequestState::Open, RequestState::Paid));
    assert_eq!(standing.payments, [SalePayment { id: sale.confirmation.id(), returned: Some(Amount(0)) }]);
    assert_eq!((standing.returned, shop.searches()), (Some(Amount(0)), 0));

    shop.wallet.receipt(shop.wallet.begin_refund(&sale, Default::default()).await.unwrap()).await.unwrap();
    shop.show(0..3, &[&sale]);
    let returned = till.requests().await_sale("tea", PATIENCE).await.unwrap().1.returned;
    assert_ne!(returned, Some(Amount(0)));
}

#[tokio::test]
async fn a_payment_that_is_heard_late_or_by_a_slow_clock_is_asked_about() {
    for dated in [SystemClock.now() - Duration::from_millis(1), SystemClock.now() + LONG] {
        let shop = Shop::new().await;
        let till = shop.till_abreast().await;
        let request = till.requests().open_sale(PRICE, "tea", LONG).await.unwrap().0;
        shop.archives.iter().for_each(|it| it.lock().is_cut_off = true);
        let paid = || shop.confirmed_at(shop.pay(1, &request, right), |_| dated);
        let standing = shop.while_waiting(&till, paid).await;
        assert_eq!((standing.is_sale_paid(), standing.returned), (true, None));
    }
}

#[tokio::test]
async fn a_late_payment_takes_no_search_unless_the_shop_s_own_list_shows_a_refund() {
    for is_refunded in [false, true] {
        let shop = Shop::new().await;
        let mut till = shop.till_abreast().await;
        let request = till.requests().open_sale(PRICE, "tea", LONG).await.unwrap().0;
        let sale =
            shop.confirmed_at(shop.pay(1, &request, right), |_| SystemClock.now() - Duration::from_secs(3));
        if is_refunded {
            let refund = shop.wallet.begin_refund(&sale, Default::default()).await.unwrap();
            shop.stream(&[&shop.wallet.receipt(refund).await.unwrap()]);
        }
        let standing = shop.while_waiting(&till, || sale.clone()).await;
        let taking = timeout(PATIENCE, till.next()).await.unwrap().unwrap();
        assert!(standing.is_sale_paid());
        assert_eq!([standing.returned, taking.returned].map(|it| it == Some(Amount(0))), [!is_refunded; 2]);
        assert_eq!(shop.searches() > 0, is_refunded);
    }
}

#[tokio::test]
async fn a_till_whose_orders_are_lost_or_rolled_back_does_not_open_a_paid_label_again() {
    for is_lost in [true, false] {
        let shop = Shop::new().await;
        shop.requests().open(PRICE, "cake", LONG).await.unwrap();
        let roll_back = shop.snapshot_of_orders();
        shop.take(&[&shop.pay(1, &shop.open(LONG).await, right)]).await;
        let orders = files(shop.folder.path()).into_iter().find(|it| it.ends_with("orders.sqlite")).unwrap();
        if is_lost {
            std::fs::remove_dir_all(orders.parent().unwrap()).unwrap()
        } else {
            roll_back()
        }
        // This till pays nothing back, so only its recorder reads the takings. No archive shows the payment.
        shop.stream(&[]);
        let till =
            Till::open(&shop.folder, shop.network.clone(), shop.sample.account(0), Mark::START).unwrap();
        timeout(PATIENCE, till.requests().abreast()).await.unwrap();
        assert!(till.requests().open_sale(PRICE, "tea", LONG).await.unwrap().1.is_sale_paid());
    }
}

#[tokio::test]
async fn a_till_whose_orders_are_mended_while_it_runs_does_not_open_a_paid_label_again() {
    let shop = Shop::new().await;
    let cake = shop.requests().open(PRICE, "cake", LONG).await.unwrap();
    let sale = shop.pay(1, &shop.open(LONG).await, right);
    shop.take(&[&sale]).await;
    // The database is lost, and the note of its count of commits shows that.
    let note = files(shop.folder.path()).into_iter().find(|it| it.ends_with("orders/commits")).unwrap();
    let database = files(note.parent().unwrap()).into_iter().filter(|it| *it != note);
    database.for_each(|file| _ = std::fs::remove_file(file));
    shop.stream(&[&sale]);
    let mut till =
        Till::open(&shop.folder, shop.network.clone(), shop.sample.account(0), Mark::START).unwrap();
    // By its answer, the recorder has been through the earlier takings.
    till.accept(&shop.file(&shop.pay(2, &cake, right))).await.unwrap();
    let refusal = till.requests().open_sale(PRICE, "tea", LONG).await.unwrap_err();
    assert!(format!("{refusal:?}").contains("remove this file"), "{refusal:?}");
    std::fs::remove_file(note).unwrap();
    let _or_it_asks = timeout(Duration::from_secs(1), till.requests().abreast()).await;
    assert!(till.requests().open_sale(PRICE, "tea", LONG).await.unwrap().1.is_sale_paid());
}

#[tokio::test]
async fn a_label_that_was_paid_under_its_reference_of_format_1_is_asked_about() {
    let shop = Shop::new().await;
    let other = shop.requests().open(PRICE, "cake", LONG).await.unwrap();
    let former = RequestReference::old(&shop.wallet.request_secret(), PRICE, "tea");
    let sale = shop.pay(1, &other, |terms| terms.reference = former);
    shop.stream(&[&sale]);
    let till = shop.till_abreast().await;
    until(async || till.requests().open_sale(PRICE, "tea", LONG).await.unwrap().1.is_sale_paid()).await;
}

#[tokio::test]
async fn a_till_that_most_archives_have_not_caught_up_asks_them() {
    let shop = Shop::new().await;
    let elsewhere = tempfile::tempdir().unwrap();
    let lane = shop.terminal(elsewhere.path(), shop.requests().terminal().await.unwrap().request_secret);
    let sale = shop.pay(1, &lane.open(PRICE, "tea", LONG).await.unwrap(), right);
    shop.show(1..3, &[&sale]);
    *shop.archives[0].lock() = Shown { is_up: true, streams: true, ..Shown::default() };
    let till = shop.till();
    assert!(timeout(Duration::from_secs(1), till.requests().abreast()).await.is_err());
    until(async || till.requests().open_sale(PRICE, "tea", LONG).await.unwrap().1.is_sale_paid()).await;
}

#[tokio::test]
async fn an_expiry_takes_no_search_unless_an_archive_has_a_payment_for_the_label() {
    let shop = Shop::new().await;
    let till = shop.till_abreast().await;
    let expire = async |label| {
        till.requests().open(PRICE, label, Duration::ZERO).await.unwrap();
        assert_eq!(till.requests().await_sale(label, PATIENCE).await.unwrap().1.state, RequestState::Expired);
        shop.searches()
    };
    assert_eq!(expire("tea").await, 0);
    shop.stream(&[&shop.pay(1, &till.requests().find("tea").await.unwrap(), late)]);
    assert!(expire("cake").await >= 2);
}

#[tokio::test]
async fn a_backlog_of_another_tills_sales_takes_no_search_but_for_one_that_was_given_up() {
    let shop = Shop::new().await;
    let (elsewhere, wallet) = (tempfile::tempdir().unwrap(), shop.wallet.clone());
    let other = Requests::new(&elsewhere, shop.network.clone(), shop.sample.account(0));
    other.use_wallet(move || std::future::ready(Ok(wallet.clone())));
    let mut till =
        Till::open(&shop.folder, shop.network.clone(), shop.sample.account(0), Mark::START).unwrap();
    till.requests().use_secret(shop.wallet.request_secret()).unwrap();
    let mut requests = Vec::new();
    for payer in 1..=400 {
        requests.push(other.open_revocable(PRICE, &format!("tea-{payer}"), LONG).await.unwrap());
        let paid =
            shop.confirmed_at(shop.pay(payer, requests.last().unwrap(), right), |_| SystemClock.now() - LONG);
        till.accept(&shop.file(&paid)).await.unwrap();
    }
    let marks = [GiveUpStep::Notice, GiveUpStep::Decision]
        .map(|step| shop.pay(0, &requests[1], |terms| terms.reference = step.mark(&requests[1].reference)));
    shop.show(0..3, &marks.each_ref());
    for number in 0..64 {
        let Taking { disposition, returned, .. } = timeout(PATIENCE, till.next()).await.unwrap().unwrap();
        assert_eq!(disposition, if number == 1 { Disposition::GivenUp } else { Disposition::Paid });
        assert!(number == 1 || returned == Some(Amount(0)));
    }
    let searches = shop.searches();
    assert!(searches < 64 * 4, "{searches} pages of searches, where one sale takes at least 16");
}

#[tokio::test]
async fn an_idle_till_asks_for_amendments_only_if_its_bank_knows_of_more_or_is_down() {
    for (node_changes, is_expected) in [(Some(0), false), (Some(1), true), (None, true)] {
        let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
        let [at_bank, at_archive] = [(); 2].map(|()| Arc::new(Semaphore::new(0)));
        let (mut file, state, asked) =
            (sample.network.file().clone(), account_state(&sample, 0), at_bank.clone());
        let bank = async move || {
            asked.add_permits(1);
            let state = node_changes.map(|node_changes| Json(AccountState { node_changes, ..state }));
            state.ok_or(Problem::unavailable("catching_up", "later"))
        };
        file.banks[0].http = Some(serve_routes(Router::new().fallback(bank)).await);
        let asked = at_archive.clone();
        let amendments = get(async move || asked.add_permits(1));
        let stream = async || Page::stream(stream::iter([Page::default()]).chain(stream::pending()));
        let routes = Router::new().route("/v1/amendments", amendments).fallback(stream);
        file.archives.push(archive_at(serve_routes(routes).await));
        let till = Till::open(&folder, Arc::new(Network::new(file).unwrap()), sample.account(0), Mark::START)
            .unwrap();
        // The leap of time must find no connection half made, since an archive that seems gone is asked for amendments.
        till.requests().use_secret([7; 32]).unwrap();
        timeout(PATIENCE, till.requests().abreast()).await.unwrap();
        at_bank.acquire().await.unwrap().forget();
        tokio::time::pause();
        tokio::time::advance(Duration::from_secs(60)).await;
        tokio::time::resume();
        timeout(PATIENCE, at_bank.acquire()).await.unwrap().unwrap().forget();
        let patience = if is_expected { PATIENCE } else { Duration::from_secs(1) };
        assert_eq!(timeout(patience, at_archive.acquire()).await.is_ok(), is_expected);
    }
}

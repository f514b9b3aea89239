//! Requests after a new key, and after orders or history are lost.

use tallyline_wallet::Terminal;

use super::*;

impl Shop {
    pub(super) fn terminal(&self, folder: &Path, secret: [u8; 32]) -> Requests {
        let requests = Requests::new(folder, self.network.clone(), self.sample.account(0));
        requests.use_secret(secret).unwrap();
        requests
    }

    fn orders(&self) -> std::path::PathBuf {
        let database = files(self.folder.path()).into_iter().find(|it| it.ends_with("orders.sqlite"));
        database.unwrap().parent().unwrap().to_owned()
    }
}

#[tokio::test]
async fn after_a_new_key_every_till_makes_the_same_requests_and_recognises_the_earlier_ones() {
    let (shop, [lane, other]) = (Shop::new().await, [(); 2].map(|()| tempfile::tempdir().unwrap()));
    let earlier = shop.terminal(shop.folder.path(), [7; 32]).open(PRICE, "cake", LONG).await.unwrap();
    let (later, fresh) = (shop.open(LONG).await, shop.terminal(other.path(), shop.wallet.request_secret()));
    assert_eq!(fresh.open_until(PRICE, "tea", later.expires_at, LONG).await.unwrap(), later);

    shop.requests().terminal().await.unwrap().save(lane.path()).unwrap();
    let terminal = Requests::new(&lane, shop.network.clone(), shop.sample.account(0));
    terminal.use_terminal(&Terminal::load(lane.path()).unwrap().unwrap()).unwrap();
    for till in [shop.requests(), terminal] {
        for request in [earlier, later] {
            let sale = shop.just_confirmed(shop.pay(1, &request, right));
            assert_eq!(till.disposition(&sale).await.unwrap(), Disposition::Paid);
        }
    }
}

#[tokio::test]
async fn a_terminal_that_is_made_again_ends_its_earlier_sales() {
    let shop = Shop::new().await;
    let request = shop.terminal(shop.folder.path(), [7; 32]).open(PRICE, "tea", LONG).await.unwrap();
    let (sale, terminal) = (shop.pay(1, &request, right), shop.terminal(shop.folder.path(), [8; 32]));
    shop.show(0..3, &[&sale]);
    until(async || is_paid_by(&terminal, &request, &sale).await).await;
}

#[tokio::test]
async fn nothing_is_acknowledged_into_orders_that_were_moved() {
    let shop = Shop::new().await;
    let requests = shop.requests();
    requests.open(PRICE, "tea", LONG).await.unwrap();
    std::fs::rename(shop.orders(), shop.folder.path().join("aside")).unwrap();
    assert!(requests.open(PRICE, "cake", LONG).await.is_err());
    shop.open(LONG).await;
    assert!(requests.open(PRICE, "cake", LONG).await.is_err(), "another process has made them anew");
}

#[tokio::test]
async fn a_till_that_has_lost_its_orders_keeps_one_of_two_payments_with_no_archive() {
    let shop = Shop::new().await;
    let first = shop.pay(1, &shop.open(LONG).await, right);
    shop.take(&[&first]).await;
    std::fs::rename(shop.orders(), shop.folder.path().join("aside")).unwrap();
    shop.take(&[&shop.pay(2, &shop.open(LONG).await, right)]).await;
    assert_eq!(shop.wallet.payments().unwrap().len(), 1);
}

#[tokio::test]
async fn a_request_whose_history_is_lost_ends_as_unknown_once_every_archive_says_so() {
    let shop = Shop::new().await;
    let request = shop.open(Duration::ZERO).await;
    let lose = |archives: std::ops::Range<usize>| {
        shop.show(archives.clone(), &[]);
        shop.archives[archives].iter().for_each(|it| it.lock().waits_for = Some(Awaited::History));
    };
    lose(0..2);
    assert_eq!(shop.state(&request).await, RequestState::Open);
    lose(2..3);
    let outcome = timeout(PATIENCE, shop.requests().outcome(request.reference)).await.unwrap().unwrap();
    assert_eq!(outcome, RequestState::Unknown);
    let sale = shop.pay(1, &request, right);
    shop.take(&[&sale]).await;
    assert!(shop.is_paid_by(&request, &sale).await);
}

#[tokio::test]
async fn archives_that_lag_or_have_lost_history_do_not_show_that_nothing_went_back() {
    let shop = Shop::new().await;
    let request = shop.open(LONG).await;
    let sale = shop.pay(1, &request, right);
    let mut till = shop.till();
    till.accept(&shop.file(&sale)).await.unwrap();
    let returned = async || till.takings().after(Mark::START).unwrap().next().await.unwrap().returned;
    for (lags, horizon) in [(true, None), (false, Some(request.expires_at))] {
        shop.archives
            .iter()
            .for_each(|it| *it.lock() = Shown { is_up: true, lags, horizon, ..Shown::default() });
        assert_eq!(returned().await, None);
    }
    shop.show(0..3, &[]);
    until(async || returned().await == Some(Amount(0))).await;
}

/// Unless it is asked for one line alone, an archive mixes in the other, where old payments may lie higher than any refund.
#[tokio::test]
async fn a_till_with_a_backlog_finds_a_refund_below_the_payments_of_format_1() {
    let shop = Shop::new().await;
    let request = shop.open(LONG).await;
    let sale = shop.pay(1, &request, right);
    shop.wallet.receipt(shop.wallet.begin_refund(&sale, Default::default()).await.unwrap()).await.unwrap();
    shop.show(0..3, &[]);
    let mut till = shop.till();
    till.accept(&shop.file(&sale)).await.unwrap();
    for payer in 2..70 {
        let tip = shop.pay(payer, &request, |terms| terms.reference = Reference::EMPTY);
        till.accept(&shop.file(&tip)).await.unwrap();
    }
    assert_ne!(till.next().await.unwrap().returned, Some(Amount(0)));
}

#[tokio::test]
async fn a_reader_that_begins_after_a_quick_refund_is_not_told_that_nothing_went_back() {
    let shop = Shop::new().await;
    let (mut till, request) = (shop.till(), shop.open(LONG).await);
    let sale = shop.just_confirmed(shop.pay(1, &request, right));
    till.accept(&shop.file(&sale)).await.unwrap();
    shop.wallet.receipt(shop.wallet.begin_refund(&sale, Default::default()).await.unwrap()).await.unwrap();
    assert_eq!(till.takings().after(Mark::START).unwrap().next().await.unwrap().returned, None);
}

#[tokio::test]
async fn two_tills_that_open_a_label_at_one_moment_do_not_take_one_request_for_their_own() {
    let (shop, folder) = (Shop::new().await, tempfile::tempdir().unwrap());
    let (other, wallet) =
        (Requests::new(&folder, shop.network.clone(), shop.sample.account(0)), shop.wallet.clone());
    other.use_wallet(move || std::future::ready(Ok(wallet.clone())));
    let (own, mut same) = (shop.requests(), 0);
    for label in (0..20).map(|number| format!("order-{number}")) {
        let both = tokio::try_join!(
            own.open_revocable(PRICE, &label, LONG),
            other.open_revocable(PRICE, &label, LONG)
        );
        same += both.map(|(first, second)| usize::from(first == second)).unwrap();
    }
    // Each pair has one chance in a million.
    assert!(same <= 1, "{same}");
}

#[tokio::test]
async fn a_till_that_learns_a_secret_late_pays_back_what_it_had_passed_over() {
    for is_late in [true, false] {
        let (shop, lane) = (Shop::new().await, tempfile::tempdir().unwrap());
        shop.open(LONG).await;
        let request = shop.terminal(lane.path(), [7; 32]).open(PRICE, "cake", LONG).await.unwrap();
        let first = shop.pay(1, &request, right);
        let second = shop.pay(2, &request, if is_late { late } else { right });
        shop.take(&[&first, &second]).await;
        shop.terminal(shop.folder.path(), [7; 32]);
        shop.take(&[]).await;
        // Of two right payments either may go back, but only one.
        let back = PayBack { original: first.confirmation.id(), number: PayBack::AUTOMATIC }.reference();
        let is_first = shop.wallet.payments().unwrap().iter().any(|it| it.payment.terms.reference == back);
        shop.assert_paid_back(&[if is_first && !is_late { &first } else { &second }]);
    }
}

#[tokio::test]
async fn a_payment_for_a_request_of_an_unknown_secret_is_doubtful() {
    let (shop, lane) = (Shop::new().await, tempfile::tempdir().unwrap());
    shop.open(LONG).await;
    let request = shop.terminal(lane.path(), [7; 32]).open(PRICE, "cake", LONG).await.unwrap();
    let (sale, tip) =
        (shop.pay(1, &request, right), shop.pay(2, &request, |terms| terms.reference = Reference::EMPTY));
    assert_eq!(shop.requests().disposition(&tip).await.unwrap(), Disposition::Unrequested);
    assert_eq!(shop.requests().disposition(&sale).await.unwrap(), Disposition::Doubtful);
}

#[tokio::test]
async fn damaged_takings_are_made_again_and_keep_the_receipts_that_no_archive_has() {
    let shop = Shop::new().await;
    let request = shop.open(LONG).await;
    let [first, second, third] = [1, 2, 3].map(|payer| {
        let reference = Reference::new(format!("tip number {payer}").as_bytes()).unwrap();
        shop.pay(payer, &request, |terms| terms.reference = reference)
    });
    shop.take(&[&first, &second]).await;
    let till = shop.till();
    let before = till.takings().last_mark().unwrap();
    till.close().await;
    shop.take(&[&third]).await;
    let log = files(shop.folder.path()).into_iter().find(|it| it.extension().is_some_and(|it| it == "log"));
    let mut bytes = std::fs::read(log.as_ref().unwrap()).unwrap();
    let at = bytes.windows(12).position(|it| it == b"tip number 2").unwrap();
    bytes[at] ^= 1;
    std::fs::write(log.unwrap(), bytes).unwrap();

    // Damage may show only once the taking is read.
    let mut till = shop.till();
    while till.takings().waiting() > 0 && till.next().await.is_ok() {}
    till.close().await;
    let mut till = shop.till();
    till.accept(&shop.file(&second)).await.unwrap();
    for paid in [first, third, second] {
        let taking = till.next().await.unwrap();
        assert_eq!(taking.paid, paid);
        assert!(till.takings().after(taking.mark).is_ok());
    }
    till.close().await;
    let till = shop.till();
    assert!(matches!(till.takings().after(before), Err(Error::OtherTill(_))), "the third would be missed");
    assert!(till.takings().after(Mark::START).is_ok());
}

#[tokio::test]
async fn a_till_that_catches_up_learns_of_lost_history() {
    let shop = Shop::new().await;
    let till = shop.till();
    let lost = Some(Timestamp(7));
    for (holed, since, expected) in [(0, 7, None), (1, 7, None), (2, 7, lost), (3, 7, lost), (3, 8, None)] {
        for (index, archive) in shop.archives.iter().enumerate() {
            let horizon = lost.filter(|_| index < holed);
            *archive.lock() = Shown { is_up: true, has_empty_stream: true, horizon, ..Shown::default() };
        }
        assert_eq!(till.takings().catch_up(Timestamp(since)).await.unwrap().horizon, expected);
    }
}

#[tokio::test]
async fn another_codes_payment_pays_a_request_by_its_deadline_whichever_fast_clocks_are_in_its_receipt() {
    let (shop, lane) = (Shop::new().await, tempfile::tempdir().unwrap());
    let later = shop.terminal(lane.path(), [7; 32]).open(PRICE, "tea", LONG).await.unwrap();
    let expires_at = SystemClock.now() + Duration::from_millis(5);
    tokio::time::sleep(Duration::from_millis(10)).await;
    for (fast, deadline) in (0..=QUORUM).flat_map(|fast| [(fast, expires_at), (fast, later.expires_at)]) {
        let clock = |validator| expires_at + Duration::from_secs(if validator < fast { 2 } else { 0 });
        let sale = shop.confirmed_at(shop.pay(1, &later, |terms| terms.deadline = deadline), clock);
        shop.show(0..3, &[&sale]);
        let disk = tempfile::tempdir().unwrap();
        let terminal = shop.terminal(disk.path(), [7; 32]);
        let request = terminal.open_until(PRICE, "tea", expires_at, LONG).await.unwrap();
        let state = if deadline == expires_at { RequestState::Paid } else { RequestState::Expired };
        assert_eq!(terminal.outcome(request.reference).await.unwrap(), state, "{fast} are fast");
        assert!(is_paid_by(&terminal, &request, &sale).await);
    }
}

#[tokio::test]
async fn a_sale_that_a_later_code_has_paid_ends_the_wait_and_cannot_be_given_up() {
    let (shop, lane) = (Shop::new().await, tempfile::tempdir().unwrap());
    let requests = shop.requests();
    let request = requests.open_revocable(PRICE, "tea", LONG).await.unwrap();
    let lane = shop.terminal(lane.path(), shop.wallet.request_secret());
    let sale = shop.just_confirmed(shop.pay(1, &lane.open(PRICE, "tea", 2 * LONG).await.unwrap(), right));
    shop.show(0..3, &[&sale]);
    let outcome = timeout(PATIENCE, requests.outcome(request.reference)).await.unwrap();
    assert_eq!(outcome.unwrap(), RequestState::Open);
    assert_eq!(requests.give_up(request.reference).await.unwrap(), RequestState::Paid);
    assert!(shop.wallet.payments().unwrap().is_empty());
}

#[tokio::test]
async fn a_till_that_lost_its_disk_does_not_call_a_request_paid_by_what_came_after_its_expiry() {
    let shop = Shop::new().await;
    let [other, old, new] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let later = shop.terminal(other.path(), [7; 32]).open(PRICE, "tea", LONG).await.unwrap();
    let expires_at = SystemClock.now() + Duration::from_millis(5);
    tokio::time::sleep(Duration::from_millis(10)).await;
    let held_up = shop.just_confirmed(shop.pay(1, &later, right));
    for (disk, shown) in [(old, &[][..]), (new, &[&held_up])] {
        shop.show(0..3, shown);
        let terminal = shop.terminal(disk.path(), [7; 32]);
        let request = terminal.open_until(PRICE, "tea", expires_at, LONG).await.unwrap();
        assert_eq!(terminal.outcome(request.reference).await.unwrap(), RequestState::Expired);
    }
}

#[tokio::test]
async fn a_crash_between_the_moves_of_mended_takings_loses_no_receipt() {
    let shop = Shop::new().await;
    let tip = shop.pay(1, &shop.open(LONG).await, |terms| terms.reference = Reference::EMPTY);
    shop.take(&[&tip]).await;
    let log = files(shop.folder.path()).into_iter().find(|it| it.extension().is_some_and(|it| it == "log"));
    let takings = log.as_ref().unwrap().ancestors().nth(2).unwrap();
    std::fs::rename(takings, takings.with_extension("new")).unwrap();
    let till = shop.till();
    assert_eq!(till.takings().waiting(), 1);
}

#[test]
fn lasting_damage_is_not_worth_a_retry_and_a_full_disk_is() {
    use tallyline_protocol::Retry;
    use tallyline_store::{Error as Store, TablesError};
    let io = |kind| Store::Io(std::io::Error::new(kind, ""));
    for error in [
        Store::Pruned { number: 0, first: 9 }.into(),
        io(std::io::ErrorKind::NotADirectory).into(),
        Error::Till(Store::Corrupt { number: 0 }),
        Error::Till(io(std::io::ErrorKind::InvalidData)),
        Error::Index(TablesError::Damaged(String::new())),
    ] {
        assert_eq!(Error::retry(&error), Retry::No, "{error}");
    }
    for error in [Store::Full, Store::Poisoned, io(std::io::ErrorKind::Other)] {
        assert_eq!(Error::from(error).retry(), Retry::Later);
    }
}

#[tokio::test]
async fn a_notice_that_loses_to_a_payment_does_not_hold_up_the_till_that_gave_it() {
    let shop = Shop::new().await;
    let requests = shop.requests();
    let request = requests.open_revocable(PRICE, "tea", LONG).await.unwrap();
    let sale = shop.just_confirmed(shop.pay(1, &request, right));
    let (wallet, sample, paid) = (shop.wallet.clone(), shop.sample.clone(), sale.receipt.clone());
    let comes_with_the_notice = Arc::new(move || {
        let own = wallet.payments().unwrap().into_iter().map(|it| receipt(&sample, it.payment, QUORUM));
        own.flat_map(|notice| [notice, paid.clone()]).collect()
    });
    shop.show(0..3, &[]);
    shop.archives.iter().for_each(|it| it.lock().source = Some(comes_with_the_notice.clone()));
    let answer = requests.give_up(request.reference).await;
    assert_eq!(requests.known_state(request.reference).await.unwrap(), RequestState::Paid);
    assert_eq!(answer.unwrap(), RequestState::Paid);
    assert_eq!(shop.wallet.payments().unwrap().len(), 1, "it signs a notice, and no decision");
}

#[tokio::test]
async fn a_snapshot_that_is_handed_a_returned_payment_vouches_for_nothing_and_keeps_the_sale() {
    let shop = Shop::new().await;
    let request = shop.open(LONG).await;
    let (put_back, [sale, other]) = (shop.snapshot(), [1, 2].map(|payer| shop.pay(payer, &request, right)));
    shop.take(&[&sale, &other]).await;
    put_back();
    let mut till =
        Till::open(&shop.folder, shop.network.clone(), shop.sample.account(0), Mark::START).unwrap();
    till.accept(&shop.file(&other)).await.unwrap();
    assert_eq!(shop.requests().standing(request.reference).await.unwrap().returned, None);
    assert_eq!(shop.requests().disposition(&other).await.unwrap(), Disposition::Doubtful);
    shop.show(0..3, &[&sale, &other]);
    until(async || shop.is_paid_by(&request, &sale).await).await;
    shop.assert_paid_back(&[&other]);
}

#[tokio::test]
async fn a_till_with_no_wallet_does_not_call_a_request_of_format_1_expired() {
    let shop = Shop::new().await;
    let (secret, payee) = (shop.wallet.request_secret(), shop.sample.account(0));
    let reference = RequestReference::old(&secret, PRICE, "tea");
    let request = PaymentRequest { payee, amount: PRICE, reference, expires_at: Timestamp(1) };
    let order = tallyline_wallet::Order::inherited(&request, None).into_iter();
    tallyline_wallet::import::orders(shop.folder.path(), &shop.network, payee, order).unwrap();
    shop.show(0..3, &[]);
    let standing = shop.terminal(shop.folder.path(), secret).standing(reference).await.unwrap();
    assert_eq!((standing.state, standing.holdup), (RequestState::Open, Some(Holdup::Wallet)));
    assert_eq!(shop.requests().outcome(reference).await.unwrap(), RequestState::Expired);
    assert_eq!(shop.wallet.payments().unwrap().len(), 1, "with its wallet, it marks the expiry");
}

//! A till says only what it knows, whatever the clocks say.

use tallyline_protocol::{MAX_LIFETIME, Retry};
use tallyline_wallet::Declined;

use super::*;

#[tokio::test]
async fn what_has_gone_back_is_known_however_far_the_validators_clocks_are_behind() {
    let shop = Shop::new().await;
    let (mut till, request) = (shop.till(), shop.open(LONG).await);
    till.accept(&shop.file(&shop.pay(1, &request, right))).await.unwrap();
    shop.show(0..3, &[]);
    shop.archives.iter().for_each(|it| it.lock().skew = Duration::from_secs(3));
    until(async || {
        let taking = till.takings().after(Mark::START).unwrap().next().await.unwrap();
        let standing = till.requests().standing(request.reference).await.unwrap();
        [taking.returned, standing.returned] == [Some(Amount(0)); 2]
    })
    .await;
}

#[tokio::test]
async fn an_unpaid_sale_has_a_holdup_unless_most_archives_give_fresh_lists() {
    for (lifetime, state) in [(LONG, RequestState::Open), (Duration::ZERO, RequestState::Expired)] {
        let shop = Shop::new().await;
        let (requests, request) = (shop.requests(), shop.open(lifetime).await);
        let standing = async || requests.standing(request.reference).await.map(|it| (it.state, it.holdup));
        shop.show(0..3, &[]);
        until(async || standing().await.unwrap() == (state, None)).await;
        let faults: [fn(&mut Shown); 2] = [|it| it.is_up = false, |it| it.is_cut_off = true];
        for fault in faults {
            shop.show(0..3, &[]);
            shop.archives[1..].iter().for_each(|it| fault(&mut it.lock()));
            assert_eq!(standing().await.unwrap(), (state, Some(Holdup::Archives)));
        }
    }
}

/// Its votes are dated by the till's own clock, as those of an older payment are for a till whose clock is slow.
#[tokio::test]
async fn a_payment_that_comes_while_the_till_is_behind_is_not_taken_for_new() {
    let shop = Shop::new().await;
    let request = shop.open(LONG).await;
    let mut till = shop.till();
    let sale = shop.just_confirmed(shop.pay(1, &request, right));
    *shop.archives[0].lock() = Shown { streams: true, receipts: vec![sale.receipt], ..Shown::default() };
    assert_eq!(timeout(PATIENCE, till.next()).await.unwrap().unwrap().returned, None);
}

#[tokio::test]
async fn a_closed_shop_opens_no_sale_five_seconds_later_nor_after_a_restart_with_no_bank() {
    let (mut shop, code) = (Shop::new().await, Arc::new(Mutex::new(None)));
    let (state, said) = (account_state(&shop.sample, 0), code.clone());
    let bank = async move || match *said.lock() {
        Some(code) => Err(Problem::new(axum::http::StatusCode::FORBIDDEN, code, Retry::No, "no")),
        None => Ok(Json(state)),
    };
    let mut file = shop.network.file().clone();
    file.banks[0].http = Some(serve_routes(Router::new().fallback(bank)).await);
    shop.network = Arc::new(Network::new(file).unwrap());
    let requests = shop.requests();
    let tea = requests.open(PRICE, "tea", LONG).await.unwrap();
    *code.lock() = Some("account_closed");
    let is_refused = async |requests: &Requests, label: String| {
        matches!(requests.open(PRICE, &label, LONG).await, Err(Error::Declined(Declined::Closed)))
    };
    tokio::time::pause();
    tokio::time::advance(Duration::from_secs(5)).await;
    tokio::time::resume();
    // A busy machine can miss the time for which a sale waits for the bank.
    for number in 0.. {
        if is_refused(&requests, format!("cake-{number}")).await {
            break;
        }
        assert!(number < 20, "it goes on selling");
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    let again = requests.open_until(PRICE, "tea", tea.expires_at - Duration::from_secs(1), LONG).await;
    assert!(matches!(again, Err(Error::Declined(Declined::Closed))));
    *code.lock() = Some("catching_up");
    assert!(is_refused(&shop.requests(), "soup".into()).await);
}

#[tokio::test]
async fn a_day_is_final_only_once_the_archives_have_passed_its_last_deadline() {
    let shop = Shop::new().await;
    shop.archives
        .iter()
        .for_each(|it| *it.lock() = Shown { is_up: true, has_empty_stream: true, ..Shown::default() });
    let before = SystemClock.now();
    let final_until = shop.till().takings().catch_up(before).await.unwrap().final_until;
    assert!((before..=SystemClock.now()).contains(&(final_until + MAX_LIFETIME)));
}

#[tokio::test]
async fn a_late_payment_for_a_request_of_format_1_is_doubtful() {
    let shop = Shop::new().await;
    let (secret, payee) = (shop.wallet.request_secret(), shop.sample.account(0));
    let reference = RequestReference::old(&secret, PRICE, "tea");
    let request = PaymentRequest { payee, amount: PRICE, reference, expires_at: Timestamp(1) };
    let order = tallyline_wallet::Order::inherited(&request, None).into_iter();
    tallyline_wallet::import::orders(shop.folder.path(), &shop.network, payee, order).unwrap();
    shop.show(0..3, &[]);
    assert_eq!(shop.requests().outcome(reference).await.unwrap(), RequestState::Expired);
    let other = shop.requests().open(PRICE, "cake", LONG).await.unwrap();
    let late = shop.pay(1, &other, |terms| terms.reference = reference);
    assert_eq!(shop.disposition(&late).await, Disposition::Doubtful);
}

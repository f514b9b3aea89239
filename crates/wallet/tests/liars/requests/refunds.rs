//! A merchant's refunds, beside the till's own pay-backs.

use tallyline_wallet::{Declined, Refund};

use super::*;

impl Shop {
    async fn refund(&self, paid: &Paid, amount: u64) {
        let refund = Refund { amount: Some(Amount(amount)), number: Some(1) };
        self.wallet.pay_back(paid, refund, Vec::new()).await.unwrap();
    }

    fn returned(&self, paid: &Paid) -> u64 {
        let all = self.wallet.payments().unwrap().into_iter().map(|it| it.payment.terms);
        let returns_it = |terms: &Terms| {
            PayBack::from_reference(&terms.reference).is_some_and(|it| it.original == paid.confirmation.id())
        };
        all.filter(returns_it).map(|it| it.amount.0).sum()
    }
}

#[tokio::test]
async fn a_second_payment_that_is_heard_first_undoes_no_refund() {
    let shop = Shop::new().await;
    let request = shop.open(LONG).await;
    let [sale, second] = [1, 2].map(|payer| shop.pay(payer, &request, right));
    shop.refund(&sale, 2).await;
    shop.take(&[&second]).await;
    // No archive shows the refund yet. Pay-backs are tried in order, so the sale's has been once the wrong payment is back.
    let (mut till, wrong) = (shop.till(), shop.pay(3, &request, short));
    for paid in [&sale, &wrong] {
        till.accept(&shop.file(paid)).await.unwrap();
    }
    while shop.returned(&wrong) == 0 {
        tokio::time::sleep(tallyline_wallet::POLL).await;
    }
    shop.show(0..3, &[&sale, &second]);
    timeout(PATIENCE, till.paid_back()).await.unwrap();
    assert_eq!([&sale, &second].map(|it| shop.returned(it)), [2, PRICE.0]);
    assert!(shop.is_paid_by(&request, &sale).await);
}

#[tokio::test]
async fn a_taking_that_was_judged_ahead_of_its_reader_shows_a_later_refund() {
    let shop = Shop::new().await;
    let (mut till, mut sales) = (shop.till(), Vec::new());
    for label in ["tea", "cake"] {
        sales.push(shop.pay(1, &shop.requests().open(PRICE, label, LONG).await.unwrap(), right));
        till.accept(&shop.file(sales.last().unwrap())).await.unwrap();
    }
    shop.show(0..3, &[]);
    till.next().await.unwrap();
    tokio::time::sleep(Duration::from_millis(500)).await;
    shop.refund(&sales[1], 2).await;
    shop.show(0..3, &[]);
    tokio::time::sleep(Duration::from_secs(2)).await;
    assert_ne!(till.next().await.unwrap().returned, Some(Amount(0)));
}

#[tokio::test]
async fn archives_that_are_cut_off_do_not_show_that_nothing_went_back_whatever_the_clock_says() {
    let shop = Shop::new().await;
    let (mut till, request) = (shop.till(), shop.open(LONG).await);
    till.accept(&shop.file(&shop.pay(1, &request, right))).await.unwrap();
    let returned = async || {
        let taking = till.takings().after(Mark::START).unwrap().next().await.unwrap();
        [taking.returned, till.requests().standing(request.reference).await.unwrap().returned]
    };
    shop.show(0..2, &[]);
    shop.archives[0].lock().is_cut_off = true;
    assert_eq!(returned().await, [None; 2]);
    shop.show(0..2, &[]);
    until(async || returned().await == [Some(Amount(0)); 2]).await;
}

#[tokio::test]
async fn a_merchants_refund_cannot_have_the_number_that_turns_a_sale_down() {
    let shop = Shop::new().await;
    let sale = shop.pay(1, &shop.open(LONG).await, right);
    let refusal = shop.wallet.begin_refund(&sale, Refund { amount: None, number: Some(0) }).await;
    assert!(matches!(refusal, Err(Error::Declined(Declined::ReservedNumber))), "{refusal:?}");
    shop.assert_paid_back(&[]);
}

#[tokio::test]
async fn one_customers_wrong_payments_do_not_delay_anothers_pay_back() {
    let shop = Shop::new().await;
    let request = shop.open(LONG).await;
    let mut till =
        Till::open(&shop.folder, shop.network.clone(), shop.sample.account(0), Mark::START).unwrap();
    let other = shop.pay(2, &request, late);
    for paid in
        (1..=100).map(|by| shop.pay(1, &request, |terms| terms.deadline.0 += by)).chain([other.clone()])
    {
        till.accept(&shop.file(&paid)).await.unwrap();
    }
    till.close().await;
    shop.take(&[]).await;
    let all = Vec::from_iter(shop.wallet.payments().unwrap().into_iter().map(|it| it.payment.terms));
    let own = all.iter().find(|it| it.payee == other.receipt.payment().terms.payer).unwrap();
    assert!(
        all.iter().filter(|it| it.offset < own.offset).count() < 50,
        "it waited for the other customer's"
    );
}

#[tokio::test]
async fn an_unwanted_payment_above_the_daily_limit_goes_back_in_parts() {
    goes_back_in_parts(late).await;
}

#[tokio::test]
async fn a_duplicate_above_the_daily_limit_goes_back_in_parts_and_the_sale_stays() {
    goes_back_in_parts(right).await;
}

async fn goes_back_in_parts(second: fn(&mut Terms)) {
    let (mut shop, allowed) = (Shop::new().await, Arc::new(Mutex::new(2)));
    let (sample, limit) = (shop.sample.clone(), allowed.clone());
    let bank = async move || {
        let (state, limit) = (account_state(&sample, 0), *limit.lock());
        let grant = tallyline_protocol::Grant::up_to(tallyline_protocol::Offset(limit));
        let signed = grant.sign(&sample.network, &sample.bank_key(state.account.bank), &state.account);
        Json(AccountState { limit, signature: Some(signed.signature), daily_limit: Some(2), ..state })
    };
    let (mut file, purse) = (shop.network.file().clone(), tempfile::tempdir().unwrap());
    file.banks[0].http = Some(serve_routes(Router::new().fallback(bank)).await);
    file.archives.clear();
    Wallet::create(&purse, shop.sample.account(0).bank, &shop.sample.wallet(0)).unwrap();
    let routes = vec![punctual_gateway(shop.sample.clone()).await];
    let options = WalletOptions { routes, ..WalletOptions::default() };
    shop.wallet = Wallet::open(&purse, Arc::new(Network::new(file).unwrap()), options).await.unwrap();
    shop.show(0..3, &[]);

    let (request, mut till) = (shop.open(LONG).await, shop.till());
    for (payer, change) in [(1, right as fn(&mut Terms)), (3, second)] {
        till.accept(&shop.file(&shop.pay(payer, &request, change))).await.unwrap();
    }
    let made = || {
        let all = shop.wallet.payments().unwrap().into_iter().map(|it| it.payment.terms);
        Vec::from_iter(
            all.map(|it| (it.payee, PayBack::from_reference(&it.reference).unwrap().number, it.amount.0)),
        )
    };
    let parts =
        [(0, 1), (1, 1), (2, 1), (3, 2)].map(|(number, amount)| (shop.sample.account(3), number, amount));
    for day in 1..=parts.len() {
        // What has been paid so far, and the limit of 2. A part leaves half of that.
        *allowed.lock() = day as u64 + 1;
        timeout(PATIENCE, async {
            while made().len() < day {
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        })
        .await
        .unwrap();
        assert_eq!(made(), parts[..day]);
        // The till must not take a part for the merchant's refund.
        shop.show(0..3, &[]);
    }
    *allowed.lock() = 100;
    timeout(PATIENCE, till.paid_back()).await.unwrap();
    assert_eq!(made(), parts);
}

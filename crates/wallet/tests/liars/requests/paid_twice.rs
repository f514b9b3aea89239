//! A sale that is paid twice. No till says which payment stays, and a refund by the label finds it.

use tallyline_wallet::Refund;

use super::*;

#[tokio::test]
async fn two_tills_that_have_each_heard_of_one_payment_both_say_only_what_stays_true() {
    let shop = Shop::new().await;
    let request = shop.open(LONG).await;
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let lanes = folders.each_ref().map(|it| shop.terminal(it.path(), shop.wallet.request_secret()));
    let payments = [1, 2].map(|payer| shop.just_confirmed(shop.pay(payer, &request, right)));
    for (lane, paid) in lanes.iter().zip(&payments) {
        lane.open_until(PRICE, "tea", request.expires_at, LONG).await.unwrap();
        lane.disposition(paid).await.unwrap();
        let standing = lane.standing(request.reference).await.unwrap();
        assert_eq!(standing.state, RequestState::Paid);
        assert_eq!(standing.payments, [SalePayment { id: paid.confirmation.id(), returned: None }]);
    }
    shop.take(&[&payments[1], &payments[0]]).await;
    shop.show(0..3, &payments.each_ref());
    for lane in &lanes {
        until(async || is_paid_by(lane, &request, &payments[1]).await).await;
        assert_eq!(lane.payment_to_refund(&shop.wallet, "tea").await.unwrap(), payments[1].confirmation.id());
    }
}

#[tokio::test]
async fn a_refund_by_the_label_is_refused_once_a_later_payment_takes_the_place_of_a_refunded_one() {
    let shop = Shop::new().await;
    let (requests, request) = (shop.requests(), shop.open(LONG).await);
    let choose = async || requests.payment_to_refund(&shop.wallet, "tea").await;
    assert!(matches!(choose().await, Err(Error::MayBePaid)));
    shop.show(0..3, &[]);
    until(async || matches!(choose().await, Err(Error::Unpaid))).await;

    let [first, second] = [1, 2].map(|payer| shop.pay(payer, &request, right));
    shop.take(&[&first]).await;
    assert_eq!(choose().await.unwrap(), first.confirmation.id());
    shop.wallet.pay_back(&first, Refund { amount: None, number: Some(1) }, Vec::new()).await.unwrap();
    shop.show(0..3, &[&first, &second]);
    until(async || is_paid_by(&requests, &request, &second).await).await;
    let both = [first, second].map(|it| it.confirmation.id());
    assert!(matches!(choose().await, Err(Error::PaidTwice(ids)) if ids == both));
}

#[tokio::test]
async fn a_refund_by_the_label_first_returns_a_duplicate_though_no_till_runs() {
    let shop = Shop::new().await;
    let (requests, request) = (shop.requests(), shop.open(LONG).await);
    let payments = [1, 2].map(|payer| shop.pay(payer, &request, right));
    shop.show(0..3, &payments.each_ref());
    until(async || requests.standing(request.reference).await.unwrap().payments.len() == 2).await;
    let choose = async || requests.payment_to_refund(&shop.wallet, "tea").await;
    until(async || choose().await.is_ok()).await;
    let kept = choose().await.unwrap();
    shop.assert_paid_back(&[payments.iter().find(|it| it.confirmation.id() != kept).unwrap()]);
}

#[tokio::test]
async fn a_till_that_doubts_another_codes_payment_does_not_call_the_sale_unpaid() {
    let shop = Shop::new().await;
    let (requests, expired) = (shop.requests(), shop.open(Duration::ZERO).await);
    shop.show(0..3, &[]);
    assert_eq!(requests.outcome(expired.reference).await.unwrap(), RequestState::Expired);
    let (folder, wallet) = (tempfile::tempdir().unwrap(), shop.wallet.clone());
    let server = Requests::new(&folder, shop.network.clone(), shop.sample.account(0));
    server.use_wallet(move || std::future::ready(Ok(wallet.clone())));
    let paid = shop.pay(1, &server.open_revocable(PRICE, "tea", LONG).await.unwrap(), right);
    // No list can reach these votes, so none rules out that the code was given up first.
    shop.show(0..3, &[&shop.confirmed_at(paid, |_| SystemClock.now() + LONG / 2)]);
    until(async || !requests.standing(expired.reference).await.unwrap().payments.is_empty()).await;
    let standing = requests.standing(expired.reference).await.unwrap();
    assert_eq!((standing.is_sale_paid(), standing.returned, standing.holdup.is_some()), (false, None, true));
    assert!(matches!(requests.payment_to_refund(&shop.wallet, "tea").await, Err(Error::MayBePaid)));
}

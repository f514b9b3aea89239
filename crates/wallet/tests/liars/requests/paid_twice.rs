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
        assert_eq!(
            lane.payment_to_refund(&shop.wallet, "tea", Some(1)).await.unwrap(),
            payments[1].confirmation.id()
        );
    }
}

#[tokio::test]
async fn a_refund_by_the_label_is_made_once_though_a_later_payment_takes_the_sales_place() {
    let shop = Shop::new().await;
    let (requests, request) = (shop.requests(), shop.open(LONG).await);
    let choose = async |number| requests.payment_to_refund(&shop.wallet, "tea", Some(number)).await;
    assert!(matches!(choose(1).await, Err(Error::MayBePaid)));
    shop.show(0..3, &[]);
    until(async || matches!(choose(1).await, Err(Error::Unpaid))).await;

    let [first, second] = [1, 2].map(|payer| shop.pay(payer, &request, right));
    shop.take(&[&first]).await;
    assert_eq!(choose(1).await.unwrap(), first.confirmation.id());
    shop.wallet.pay_back(&first, Refund { amount: None, number: Some(1) }, Vec::new()).await.unwrap();
    shop.show(0..3, &[&first, &second]);
    until(async || is_paid_by(&requests, &request, &second).await).await;
    assert_eq!(
        [choose(1).await.unwrap(), choose(2).await.unwrap()],
        [first, second].map(|it| it.confirmation.id())
    );
}

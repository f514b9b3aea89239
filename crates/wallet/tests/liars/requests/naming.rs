//! Which payment a paid sale names.

use super::*;

/// A terminal that was running before it was paid, and has had these payments.
async fn lane(shop: &Shop, request: &PaymentRequest, payers: &[u64]) -> (RequestState, Vec<Paid>) {
    let folder = tempfile::tempdir().unwrap();
    let lane = shop.terminal(folder.path(), shop.wallet.request_secret());
    lane.open_until(PRICE, "tea", request.expires_at, LONG).await.unwrap();
    let payments = Vec::from_iter(payers.iter().map(|&it| shop.just_confirmed(shop.pay(it, request, right))));
    for paid in &payments {
        lane.disposition(paid).await.unwrap();
    }
    (lane.state(request.reference).await.unwrap(), payments)
}

#[tokio::test]
async fn an_ordinary_sale_names_its_payment_with_no_archive() {
    let shop = Shop::new().await;
    let (state, payments) = lane(&shop, &shop.open(LONG).await, &[1]).await;
    assert_eq!(state, paid_by(&payments[0]));
}

#[tokio::test]
async fn a_till_with_two_payments_names_neither_until_one_has_gone_back() {
    let shop = Shop::new().await;
    let request = shop.open(LONG).await;
    shop.show(0..3, &[]);
    let (state, payments) = lane(&shop, &request, &[1, 2]).await;
    assert_eq!(state, RequestState::Paid(None));
    shop.take(&[&payments[1], &payments[0]]).await;
    shop.show(0..3, &[]);
    assert_eq!(lane(&shop, &request, &[1, 2]).await.0, paid_by(&payments[1]));
}

/// Each sees what a till sees in an ordinary sale. journal/wallets/naming-a-payment.md has what was tried.
#[tokio::test]
#[should_panic(expected = "one of the two will go back")]
async fn two_tills_that_have_each_heard_of_one_payment_name_the_same() {
    let shop = Shop::new().await;
    let request = shop.open(LONG).await;
    let states = [lane(&shop, &request, &[1]).await.0, lane(&shop, &request, &[2]).await.0];
    assert!(states[0] == states[1], "one of the two will go back");
}

//! Two tills that have drawn the very same request, one of which gives it up.

use tallyline_protocol::GiveUpStep;

use super::*;

/// An open bug, for one pair of openings in a million. journal/wallets/twin-requests.md has what was tried.
#[tokio::test]
#[should_panic(expected = "it is paid at the twin")]
async fn a_sale_that_its_twin_has_given_up_is_not_paid() {
    let shop = Shop::new().await;
    let requests = shop.requests();
    let request = requests.open_revocable(PRICE, "tea", LONG).await.unwrap();
    let [notice, decision] = [GiveUpStep::Notice, GiveUpStep::Decision]
        .map(|step| shop.pay(0, &request, |terms| terms.reference = step.mark(&request.reference)));
    let paid = shop.just_confirmed(shop.pay(1, &request, right));
    shop.show(0..3, &[&notice, &decision, &paid]);
    assert!(requests.disposition(&paid).await.unwrap() != Disposition::Paid, "it is paid at the twin");
}

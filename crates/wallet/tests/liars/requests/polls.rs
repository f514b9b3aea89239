//! A till's questions to archives of which the quickest is cut off from the validators.

use super::*;

#[tokio::test]
async fn the_quickest_archive_being_cut_off_does_not_hide_that_nothing_went_back() {
    let shop = Shop::new().await;
    let (mut till, request) = (shop.till(), shop.open(LONG).await);
    till.accept(&shop.file(&shop.pay(1, &request, right))).await.unwrap();
    // Each of these takes a page, so the two archives that list them answer last.
    let others = [2, 3, 4, 5].map(|payer| shop.pay(payer, &request, |it| it.reference = Reference::EMPTY));
    shop.show(0..1, &[]);
    shop.show(1..3, &others.each_ref());
    shop.archives[0].lock().is_cut_off = true;
    until(async || {
        till.takings().after(Mark::START).unwrap().next().await.unwrap().returned == Some(Amount(0))
    })
    .await;
    until(async || till.requests().standing(request.reference).await.unwrap().returned == Some(Amount(0)))
        .await;
}

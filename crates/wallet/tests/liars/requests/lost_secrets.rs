//! A shop that has a new key, and has lost the secret of its earlier codes.

use tallyline_protocol::Grant;

use super::*;

/// Gives the shop a bank that says so.
async fn replace_the_key(shop: &mut Shop) {
    let (mut file, key) = (shop.network.file().clone(), shop.sample.wallet(9).public());
    let state = account_state(&shop.sample, 0);
    let grant = Grant { signer: Some(key), ..Grant::up_to(tallyline_protocol::Offset(state.limit)) };
    let signature =
        Some(grant.sign(&shop.network, &shop.sample.bank_key(state.account.bank), &state.account).signature);
    let state = AccountState { signer: grant.signer, signature, ..state };
    file.banks[0].http = Some(serve(serde_json::to_string(&state).unwrap()).await);
    shop.network = Arc::new(Network::new(file).unwrap());
}

/// A payment for the shop's code "tea", made with a secret that it no longer has.
async fn stray(shop: &Shop, payer: u64, change: fn(&mut Terms)) -> Paid {
    let lane = tempfile::tempdir().unwrap();
    let lost = shop.terminal(lane.path(), [7; 32]).open(PRICE, "tea", LONG).await.unwrap();
    shop.just_confirmed(shop.pay(payer, &lost, change))
}

/// The payment because of which "tea" cannot be sold.
async fn obstacle(shop: &Shop) -> Option<tallyline_protocol::PaymentId> {
    let ask = async {
        loop {
            match shop.requests().open_sale(PRICE, "tea", LONG).await {
                Err(Error::LabelUnchecked) => {}
                Err(Error::DoubtfulPayment(id)) => return Some(id),
                opened => return opened.map(|_| None).unwrap(),
            }
        }
    };
    timeout(PATIENCE, ask).await.unwrap()
}

#[tokio::test]
async fn a_label_with_a_doubtful_payment_opens_only_once_the_merchant_has_refunded_it() {
    for change in [right as fn(&mut Terms), short] {
        let mut shop = Shop::new().await;
        let paid = stray(&shop, 1, change).await;
        replace_the_key(&mut shop).await;
        shop.take(&[&paid]).await;
        assert_eq!(obstacle(&shop).await, Some(paid.confirmation.id()));
        assert_eq!(shop.disposition(&paid).await, Disposition::Doubtful);
        shop.assert_paid_back(&[]);
        shop.show(0..3, &[&paid]);
        until(async || shop.requests().open_sale(PRICE, "cake", LONG).await.is_ok()).await;

        shop.wallet.pay_back(&paid, Default::default(), Vec::new()).await.unwrap();
        shop.show(0..3, &[&paid]);
        until(async || obstacle(&shop).await.is_none()).await;
    }
}

#[tokio::test]
async fn a_till_that_has_yet_to_hear_of_the_earlier_sale_does_not_sell_it_again_though_its_bank_is_down() {
    let mut shop = Shop::new().await;
    let sale = stray(&shop, 1, right).await;
    shop.show(0..3, &[&sale]);
    replace_the_key(&mut shop).await;
    shop.requests().open(PRICE, "cake", LONG).await.unwrap();
    let mut file = shop.network.file().clone();
    file.banks[0].http = Some(serve("down".to_owned()).await);
    shop.network = Arc::new(Network::new(file).unwrap());
    until(async || obstacle(&shop).await.is_some()).await;
    shop.archives.iter().for_each(|it| it.lock().is_up = false);
    assert_eq!(obstacle(&shop).await, Some(sale.confirmation.id()));
}

#[tokio::test]
async fn a_made_up_nonce_blocks_no_label_of_an_account_that_has_had_one_key() {
    let shop = Shop::new().await;
    let made_up = stray(&shop, 1, right).await;
    shop.show(0..3, &[&made_up]);
    shop.take(&[&made_up]).await;
    assert_eq!(obstacle(&shop).await, None);
}

#[tokio::test]
async fn a_made_up_nonce_does_not_displace_the_payment_of_a_sale() {
    let mut shop = Shop::new().await;
    replace_the_key(&mut shop).await;
    let request = shop.open(LONG).await;
    let [cheap, strangers] = [stray(&shop, 3, short).await, stray(&shop, 2, right).await];
    shop.take(&[&cheap]).await;
    shop.show(0..3, &[]);
    assert_eq!(obstacle(&shop).await, None);
    let sale = shop.just_confirmed(shop.pay(1, &request, right));
    shop.show(0..3, &[&strangers, &sale]);
    shop.take(&[&strangers, &sale]).await;
    assert!(shop.is_paid_by(&request, &sale).await);
    assert_eq!(shop.disposition(&strangers).await, Disposition::Doubtful);
    shop.assert_paid_back(&[]);
}

#[tokio::test]
async fn with_no_archive_only_an_account_that_has_had_one_key_opens_a_label() {
    for has_later_key in [false, true] {
        let mut shop = Shop::new().await;
        if has_later_key {
            replace_the_key(&mut shop).await;
        }
        let opened = shop.requests().open_sale(PRICE, "tea", LONG).await;
        assert_eq!(matches!(opened, Err(Error::LabelUnchecked)), has_later_key, "{opened:?}");
        shop.show(0..3, &[]);
        assert_eq!(obstacle(&shop).await, None);
    }
}

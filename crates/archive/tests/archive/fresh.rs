//! Answers that lack nothing from before their question, however briefly the archive has lagged.

use tallyline_api::archive::{FeedPage, History, PaymentStatus, Proof};
use tallyline_api::text::Base64;
use tallyline_protocol::{ProofFile, Reference, Terms};

use crate::rig::{Rig, eventually};

#[tokio::test]
async fn no_fresh_list_lacks_a_payment_that_had_a_receipt() {
    let rig = Rig::new().await;
    let _archive = rig.start(0).await;
    let rent = |offset| {
        let terms =
            Terms { reference: Reference::new(b"rent").unwrap(), ..rig.payment(0, 1, offset, 1).terms };
        terms.sign(rig.network(), &rig.committee.sample.wallet(0))
    };
    let outgoing = format!("/v1/accounts/{}/payments?fresh=true", rig.account(0));
    let search = "/v1/payments?reference=72656e74&fresh=true";
    let fresh = async |path: &str| {
        rig.get::<History>(path).await.ok().filter(|page| page.fresh).map(|page| page.payments.len())
    };
    let count = async |path: &str| eventually("the list is fresh", async || fresh(path).await).await;
    assert_eq!((count(&outgoing).await, count(search).await), (0, 0));

    // Two of its five votes are out of reach. Four logs still show that there is such a payment.
    rig.committee.logs[..2].iter().for_each(|log| log.go_away());
    rig.stamp(&[rent(0)], 2..5, &[]);
    assert_eq!((count(&outgoing).await, fresh(search).await), (1, None));

    // The validators answer, but the archive cannot take their records, for lack of a body.
    let bundle = rig.committee.bundle(vec![rent(1)]).root();
    rig.committee.forget_bodies();
    let stamp = tallyline_protocol::Stamp { bundle, ballot: Default::default() };
    (1..6).for_each(|voter| rig.committee.seal(voter, vec![stamp.clone()]));
    assert_eq!(fresh(&outgoing).await, None);

    rig.committee.logs.iter().for_each(|log| log.go_away());
    assert_eq!(fresh(&outgoing).await, None);
}

/// Whether the payee's bank is given a fresh feed that lacks a payment with a receipt. The archive has four of its five votes, and
/// cannot reach the first `away` validators.
async fn a_fresh_feed_lacks_a_payment(away: usize) -> bool {
    let rig = Rig::new().await;
    let _archive = rig.start(0).await;
    let path = format!("/v1/banks/{}/feed?fresh=true&wait_ms=0", rig.account(1).bank);
    let is_fresh = async || rig.get::<FeedPage>(&path).await.is_ok_and(|page| page.fresh);
    eventually("the feed is fresh", async || is_fresh().await.then_some(())).await;
    rig.committee.logs[..away].iter().for_each(|log| log.go_away());
    rig.stamp(&[rig.payment(0, 1, 0, 1)], 2..6, &[]);
    let mut was_fresh = false;
    for _ in 0..5 {
        was_fresh |= is_fresh().await;
    }
    was_fresh
}

#[tokio::test]
async fn no_feed_is_fresh_while_too_few_logs_are_in_reach_to_confirm_a_payment() {
    assert!(!a_fresh_feed_lacks_a_payment(2).await);
}

/// An open bug. It lasts until the sixth validator, to which the archive sends the payment, has voted.
#[tokio::test]
#[should_panic(expected = "a fresh feed lacks the payment")]
async fn no_feed_is_fresh_while_a_log_that_is_out_of_reach_may_complete_a_receipt() {
    assert!(!a_fresh_feed_lacks_a_payment(1).await, "a fresh feed lacks the payment");
}

#[tokio::test]
async fn an_archive_that_has_just_been_cut_off_denies_no_payment() {
    let rig = Rig::new().await;
    let (_archive, pending, unseen) = (rig.start(0).await, rig.payment(0, 1, 0, 1), rig.payment(2, 1, 0, 1));
    rig.stamp(&[pending], 0..4, &[]);
    rig.has_every_log().await;
    rig.catch_up(0).await;
    let (pending, unseen) = (rig.id(&pending), rig.id(&unseen));
    let routes = ["", "?wait_ms=50", "/votes", "/endorsement", "/receipt", "/death"];
    let mut paths = Vec::from(routes.map(|route| format!("/v1/payments/{unseen}{route}")));
    paths.extend([format!("/v1/payments/{pending}/receipt"), format!("/v1/bundles/{unseen}")]);
    for path in &paths {
        eventually("it denies", async || (rig.problem(path).await.status == 404).then_some(())).await;
    }

    // The links that it has stay up and bring heartbeats, so no timer can tell it anything.
    rig.committee.logs.iter().for_each(|log| log.go_away());
    for path in &paths {
        assert_eq!(rig.problem(path).await.code, "catching_up", "{path}");
    }
    rig.get::<PaymentStatus>(&format!("/v1/payments/{pending}")).await.unwrap();
}

/// Its disk may be from before its removal, and then nobody would copy the receipt.
#[tokio::test]
async fn no_receipt_is_acknowledged_before_enough_validators_have_given_their_amendments() {
    let rig = Rig::new().await;
    rig.committee.logs[..4].iter().for_each(|log| log.go_away());
    let _archive = rig.spawn(0);
    rig.waits_because("catching up").await;
    let bundle = rig.committee.bundle(vec![rig.payment(0, 1, 0, 1)]);
    let receipt = ProofFile::Receipt(rig.committee.sample.receipt(&bundle, 0));
    let offered = Proof { proof: Base64(receipt.encode(rig.network())) };
    let post = async || rig.post::<PaymentStatus>("/v1/receipts", &offered).await;
    assert_eq!(post().await.unwrap_err().code, "catching_up");

    // Three are no quorum, but one of them is honest and would have the amendment.
    rig.committee.logs[0].come_back();
    eventually("it is acknowledged", async || post().await.ok()).await;
}

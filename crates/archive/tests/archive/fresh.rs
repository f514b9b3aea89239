//! Answers that lack nothing from before their question, however briefly the archive has lagged.

use tallyline_api::archive::{FeedPage, History, KeyPrefix, PaymentStatus, Proof, Undecided};
use tallyline_api::text::Base64;
use tallyline_protocol::{BankIndex, ProofFile, Reference, Stamp, Terms};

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
    let stamp = Stamp { bundle, ballot: Default::default() };
    (1..6).for_each(|voter| rig.committee.seal(voter, vec![stamp.clone()]));
    assert_eq!(fresh(&outgoing).await, None);

    rig.committee.logs.iter().for_each(|log| log.go_away());
    assert_eq!(fresh(&outgoing).await, None);
}

/// Validator 0 is out of reach, and may have cast the fifth vote.
#[tokio::test]
async fn no_incoming_list_is_fresh_while_a_payment_that_it_lacks_may_be_final() {
    let rig = Rig::new().await;
    let _archive = rig.start(0).await;
    let fresh = async |wallet| {
        let path = format!("/v1/accounts/{}/payments?direction=incoming&fresh=true", rig.account(wallet));
        rig.get::<History>(&path).await.ok().filter(|page| page.fresh).map(|page| page.payments.len())
    };
    let count = async |wallet| eventually("the list is fresh", async || fresh(wallet).await).await;
    assert_eq!(count(1).await, 0);
    rig.committee.logs[0].go_away();
    let payment = rig.payment(0, 1, 0, 1);
    rig.stamp(&[payment], 2..6, &[]);
    assert_eq!((count(3).await, fresh(1).await), (0, None));
    rig.stamp(&[payment], [1], &[]);
    assert_eq!(count(1).await, 1);
    rig.committee.logs[1].go_away();
    assert_eq!(fresh(1).await, None);
}

async fn fresh_feed(rig: &Rig, bank: BankIndex) -> Option<FeedPage> {
    rig.get::<FeedPage>(&format!("/v1/banks/{bank}/feed?fresh=true&wait_ms=0"))
        .await
        .ok()
        .filter(|page| page.fresh)
}

#[tokio::test]
async fn no_feed_is_fresh_while_too_few_logs_are_in_reach_to_confirm_a_payment() {
    let rig = Rig::new().await;
    let (_archive, bank) = (rig.start(0).await, rig.account(1).bank);
    eventually("the feed is fresh", async || fresh_feed(&rig, bank).await).await;
    rig.committee.logs[..2].iter().for_each(|log| log.go_away());
    rig.stamp(&[rig.payment(0, 1, 0, 1)], 2..6, &[]);
    for _ in 0..5 {
        assert_eq!(fresh_feed(&rig, bank).await, None);
    }
}

/// What a fresh feed says of a wallet, and of its whole bank, and how many payments it lists.
async fn undecided(rig: &Rig, wallet: u64) -> (Option<Undecided>, Option<Undecided>, usize) {
    let (bank, prefix) = (rig.account(wallet).bank, KeyPrefix::from(&rig.account(wallet).key));
    let path = format!("/v1/banks/{bank}/feed?fresh=true&wait_ms=0&accounts={prefix}");
    let fresh = async || rig.get::<FeedPage>(&path).await.ok().filter(|page| page.fresh);
    let page = eventually("the feed is fresh", fresh).await;
    let [own, all] =
        [Some(prefix), None].map(|it| page.undecided.iter().find(|item| item.prefix == it).copied());
    (own, all, page.verify(rig.network()).unwrap().confirmed.len())
}

/// Validator 0 is out of reach, and may have voted. So may a liar whose log does not show it.
#[tokio::test]
async fn a_fresh_feed_tells_of_each_payment_that_votes_which_the_archive_lacks_may_have_confirmed() {
    let rig = Rig::new().await;
    let _archive = rig.start(0).await;
    assert_eq!(undecided(&rig, 1).await, (None, None, 0));
    rig.committee.logs[0].go_away();
    let [whole, scattered, hidden, short] = [1, 4, 7, 10].map(|payee| rig.payment(payee - 1, payee, 0, 1));
    rig.stamp(&[short], 2..4, &[]);
    rig.stamp(&[whole], 2..6, &[]);
    // Bundles that come together are stored in any order, and this one must be the oldest.
    assert!(undecided(&rig, 1).await.0.is_some());
    rig.stamp(&[hidden], 2..5, &[]);
    for voter in 2..6 {
        rig.stamp(&[scattered, rig.payment(20, 23, voter.into(), 1)], [voter], &[]);
    }
    for (wallet, may_be_final) in
        [(0, true), (1, true), (3, true), (4, true), (7, true), (10, false), (13, false)]
    {
        let (own, all, listed) = undecided(&rig, wallet).await;
        assert_eq!((own.is_some(), all.is_some(), listed), (may_be_final, true, 0), "{wallet}");
    }

    let (own, all, _) = undecided(&rig, 1).await;
    assert_eq!(own.unwrap().oldest, all.unwrap().oldest);
    rig.stamp(&[whole], [1], &[]);
    let (own_after, all_after, listed) = undecided(&rig, 1).await;
    assert_eq!((own_after, listed), (None, 1));
    assert!(all_after.unwrap().oldest > own.unwrap().newest && all_after.unwrap().run == all.unwrap().run);
}

#[tokio::test]
async fn no_number_of_open_payments_holds_up_a_question_about_another_account() {
    let rig = Rig::new().await;
    let _archive = rig.start(0).await;
    rig.committee.logs[0].go_away();
    for (payer, payee) in [(0, 0), (3, 4)] {
        let bundles =
            (0..2100).map(|offset| rig.committee.bundle(vec![rig.payment(payer, payee, offset, 1)]));
        let stamps =
            Vec::from_iter(bundles.map(|it| Stamp { bundle: it.root(), ballot: Default::default() }));
        for some in stamps.chunks(100) {
            (2..6).for_each(|voter| rig.committee.seal(voter, some.to_vec()));
        }
    }
    // Wallet 0 has only cancels, and wallet 2 is at a bank that has nothing open.
    for (wallet, expected) in [(0, (false, true)), (4, (true, true)), (1, (false, true)), (2, (false, false))]
    {
        let (own, all, _) = undecided(&rig, wallet).await;
        assert_eq!((own.is_some(), all.is_some()), expected, "{wallet}");
    }
}

#[tokio::test]
async fn a_question_that_names_accounts_badly_is_refused() {
    let rig = Rig::new().await;
    let _archive = rig.start(0).await;
    for accounts in ["0".repeat(15), "g".repeat(16), "%C3%A9".repeat(9), "0".repeat(16 * 257)] {
        let path = format!("/v1/banks/0/feed?fresh=true&wait_ms=0&accounts={accounts}");
        assert_eq!(rig.problem(&path).await.status, 400);
    }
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

/// The links that it has stay up, but it cannot ask two validators where their logs end.
#[tokio::test]
async fn no_receipt_is_denied_that_the_logs_out_of_reach_could_complete() {
    let rig = Rig::new().await;
    let (_archive, [short, close]) = (rig.start(0).await, [0, 1].map(|offset| rig.payment(0, 1, offset, 1)));
    rig.stamp(&[short], 0..2, &[]);
    rig.stamp(&[close], 0..3, &[]);
    rig.has_every_log().await;
    rig.catch_up(0).await;
    let [short, close] = [short, close].map(|it| format!("/v1/payments/{}/receipt", rig.id(&it)));
    let is_denied = async |path| (rig.problem(path).await.code == "not_confirmed").then_some(());
    eventually("it denies", async || is_denied(&close).await).await;

    rig.committee.logs[4..].iter().for_each(|log| log.go_away());
    eventually("it denies what they cannot complete", async || is_denied(&short).await).await;
    assert_eq!(rig.problem(&close).await.code, "catching_up");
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

//! An archive that has lost some of what it knew takes nothing back.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::{Value, json};
use tallyline_api::archive::{FeedPage, History, Lookup, PaymentStatus, Positions, Proof, State};
use tallyline_api::text::Base64;
use tallyline_protocol::{Ballot, Bundle, Payment, ProofFile, Receipt, Round, Stamp, Timestamp, wire};
use tallyline_service::{Clock, SystemClock};

use crate::faults::copy;
use crate::process::Process;
use crate::rig::{Bank, Rig, eventually};

/// The state, or the code of the error, just now.
async fn said(rig: &Rig, payment: &Payment) -> Result<State, String> {
    let status = rig.get::<PaymentStatus>(&format!("/v1/payments/{}", rig.id(payment))).await;
    status.map(|status| status.state).map_err(|problem| problem.code)
}

/// Its first answer other than that it is catching up must be this.
async fn comes_to_say(rig: &Rig, payment: &Payment, state: State) {
    let answer = async || Some(said(rig, payment).await).filter(|it| *it != Err("catching_up".to_owned()));
    assert_eq!(eventually("it answers", answer).await, Ok(state));
}

/// What the operator waits for before replacing the next disk.
pub async fn has_copied(rig: &Rig, archive: usize) {
    let url = format!("{}/metrics", rig.committee.url(archive));
    eventually("it has copied the other", async || {
        let metrics = rig.http.get(&url).send().await.ok()?.text().await.ok()?;
        metrics.contains("archive_peers_not_copied 0").then_some(())
    })
    .await;
}

async fn has_horizon(rig: &Rig, account: u64, direction: &str) -> bool {
    let path = format!("/v1/accounts/{}/payments?direction={direction}", rig.account(account));
    rig.get::<History>(&path).await.unwrap().horizon.is_some()
}

#[tokio::test]
async fn a_verdict_that_needs_a_missing_log_is_not_taken_back() {
    let rig = Rig::new().await;
    let payment = rig.fresh_payment(0, 1, 0, 70);
    let [hopeless, later] = [2, 4].map(|payer| rig.payment(payer, payer + 1, 0, 70));
    let archive = rig.start(0).await;
    rig.stamp(&[payment], 1..6, &[]);
    rig.stamp(&[hopeless], 2..4, &[]);
    assert_eq!(rig.state(&payment).await, State::Confirmed);
    rig.committee.logs[1].go_away();
    let _archive = rig.replace_disk(0, archive).await;

    assert_eq!(said(&rig, &payment).await, Err("catching_up".to_owned()));
    assert!(has_horizon(&rig, 0, "outgoing").await && has_horizon(&rig, 1, "incoming").await);
    assert!(rig.get::<Positions>("/v1/positions").await.unwrap().horizon.is_some());
    // All else is answered meanwhile.
    assert_eq!(said(&rig, &hopeless).await, Ok(State::Pending));
    assert!(!has_horizon(&rig, 2, "outgoing").await && !has_horizon(&rig, 3, "incoming").await);
    rig.stamp(&[later], 2..6, &[]);
    eventually("it answers", async || (said(&rig, &later).await == Ok(State::Pending)).then_some(())).await;

    // It finds out by itself, with that validator still away.
    eventually("it is sent again", async || {
        (!rig.committee.logs[0].lock().submitted.is_empty()).then_some(())
    })
    .await;
    rig.stamp(&[payment], [0], &[]);
    comes_to_say(&rig, &payment, State::Confirmed).await;
    eventually("the list is whole", async || (!has_horizon(&rig, 1, "incoming").await).then_some(())).await;
}

#[tokio::test]
async fn an_archive_whose_clock_is_behind_does_not_take_an_old_log_for_a_level_one() {
    let rig = Rig::silent().await;
    let seal_ahead = |minutes: u64| {
        let time = SystemClock.now() + Duration::from_secs(60 * minutes);
        rig.committee.logs.iter().for_each(|log| log.seal(time, Vec::new()));
    };
    rig.write_off(1);
    seal_ahead(5);
    rig.start(0).await.stop();
    let snapshot = rig.data(0).with_file_name("snapshot");
    copy(&rig.data(0), &snapshot);

    let (archive, payment) = (rig.start(0).await, rig.payment(0, 1, 0, 70));
    seal_ahead(10);
    rig.stamp(&[payment], 1..6, &[]);
    assert_eq!(rig.state(&payment).await, State::Confirmed);
    drop(archive);
    rig.committee.logs[1].go_away();
    copy(&snapshot, &rig.data(0));
    let _archive = rig.spawn(0);
    eventually("it is ready", async || rig.request("/ready").send().await.ok()?.error_for_status().ok())
        .await;
    assert_eq!(said(&rig, &payment).await, Err("catching_up".to_owned()));
}

#[tokio::test]
async fn a_death_that_needs_a_missing_log_is_not_taken_back() {
    let rig = Rig::new().await;
    let [payment, rival] = [70, 71].map(|amount| rig.payment(0, 1, 0, amount));
    let [archive, other] = [rig.start(0).await, rig.start(1).await];
    rig.stamp(&[payment], [0], &[]);
    rig.stamp(&[rival], 1..6, &[]);
    assert_eq!(rig.state(&payment).await, State::Dead);
    rig.catch_up(1).await;
    other.stop();
    rig.committee.logs[1].go_away();
    let _archive = rig.replace_disk(0, archive).await;
    assert_eq!(said(&rig, &payment).await, Err("catching_up".to_owned()));
    let _other = rig.spawn(1);
    comes_to_say(&rig, &payment, State::Dead).await;
}

#[tokio::test]
async fn a_dead_payment_that_only_a_missing_log_shows_is_not_called_unknown() {
    let rig = Rig::new().await;
    let [payment, rival] = [70, 71].map(|amount| rig.payment(0, 1, 0, amount));
    let archive = rig.start(0).await;
    rig.stamp(&[payment], [0], &[]);
    rig.stamp(&[rival], 1..6, &[]);
    assert_eq!(rig.state(&payment).await, State::Dead);
    rig.committee.logs[0].go_away();
    let _archive = rig.replace_disk(0, archive).await;
    assert_ne!(said(&rig, &payment).await, Err("unknown_payment".to_owned()), "it has taken back a death");
}

#[tokio::test]
async fn with_a_validator_out_an_unseen_id_is_answered_once_the_other_archive_is_copied() {
    let rig = Rig::new().await;
    let [payment, rival, unsent] = [70, 71, 72].map(|amount| rig.payment(0, 1, 0, amount));
    let [archive, other] = [rig.start(0).await, rig.start(1).await];
    rig.stamp(&[payment], [0], &[]);
    rig.stamp(&[rival], 1..6, &[]);
    rig.catch_up(1).await;
    other.stop();
    rig.committee.logs[0].go_away();
    let _archive = rig.replace_disk(0, archive).await;
    assert_eq!(said(&rig, &unsent).await, Err("catching_up".to_owned()));

    let _other = rig.spawn(1);
    comes_to_say(&rig, &payment, State::Dead).await;
    eventually("it answers", async || {
        (said(&rig, &unsent).await == Err("unknown_payment".to_owned())).then_some(())
    })
    .await;
}

#[tokio::test]
async fn with_a_validator_and_the_other_archive_out_all_but_unseen_ids_are_answered() {
    let rig = Rig::new().await;
    let [before, after, unsent] = [0, 70, 140].map(|offset| rig.payment(0, 1, offset, 70));
    let archive = rig.start(0).await;
    rig.stamp(&[before], 1..6, &[]);
    rig.committee.logs[0].go_away();
    let _archive = rig.replace_disk(0, archive).await;
    rig.stamp(&[after], 1..6, &[]);
    comes_to_say(&rig, &before, State::Confirmed).await;
    eventually("it confirms", async || (said(&rig, &after).await == Ok(State::Confirmed)).then_some(()))
        .await;
    assert_eq!(said(&rig, &unsent).await, Err("catching_up".to_owned()));
    let lookup = Lookup { payment: Base64(wire::encode(&unsent)) };
    assert_eq!(
        rig.post::<PaymentStatus>("/v1/payments/lookup", &lookup).await.unwrap().state,
        State::Pending
    );
}

#[tokio::test]
async fn the_only_archive_says_which_logs_may_hide_an_id_that_it_has_not_seen() {
    let rig = Rig::new().await;
    let payment = rig.payment(0, 1, 0, 70);
    rig.write_off(1);
    let archive = rig.start(0).await;
    rig.stamp(&[payment], [0], &[]);
    let stamped_by = SystemClock.now();
    rig.committee.logs[0].go_away();
    let _archive = rig.replace_disk(0, archive).await;
    let answer = rig.request(&format!("/v1/payments/{}", rig.id(&payment))).send().await.unwrap();
    let problem: Value = answer.json().await.unwrap();
    assert_eq!((&problem["code"], &problem["unheard"]), (&json!("unknown_payment"), &json!([0])));
    assert!(
        serde_json::from_value::<Option<Timestamp>>(problem["horizon"].clone()).unwrap() > Some(stamped_by)
    );
}

#[tokio::test]
async fn a_feed_that_may_lack_a_payment_does_not_end_without_a_horizon() {
    let rig = Rig::new().await;
    let (archive, payment) = (rig.start(0).await, rig.payment(0, 1, 0, 70));
    rig.stamp(&[payment], 1..6, &[]);
    assert_eq!(rig.state(&payment).await, State::Confirmed);
    rig.committee.logs[1].go_away();
    let _archive = rig.replace_disk(0, archive).await;
    for feed in ["feed", "exceptions"] {
        let page: FeedPage = rig.get(&format!("/v1/banks/1/{feed}?wait_ms=0")).await.unwrap();
        assert!(page.more || page.horizon >= Some(payment.terms.issued_at), "the feed seems whole");
    }
}

#[tokio::test]
async fn a_refilled_archive_has_reported_every_death_by_the_time_it_is_ready() {
    let rig = Rig::new().await;
    let [payment, rival] = [70, 71].map(|amount| rig.payment(0, 1, 0, amount));
    rig.write_off(1);
    let archive = rig.start(0).await;
    rig.stamp(&[payment], [0], &[]);
    rig.stamp(&[rival], 1..6, &[]);
    let mut bank = Bank { index: payment.terms.payer.bank.0, ..Bank::default() };
    rig.follow_feed(&mut bank.clone(), |bank| !bank.void.is_empty()).await;
    let _archive = rig.replace_disk(0, archive).await;
    rig.follow_feed(&mut bank, |_| true).await;
    assert!(bank.void.contains(&rig.id(&payment)), "the feed ends without a death that it once had");
}

/// How many void payments the exceptions of bank 0 have, if they end just now with no horizon.
async fn deaths_if_whole(rig: &Rig) -> Option<usize> {
    let (mut cursor, mut void) = (String::new(), BTreeSet::new());
    loop {
        let page: FeedPage =
            rig.get(&format!("/v1/banks/0/exceptions?wait_ms=0&cursor={cursor}")).await.ok()?;
        void.extend(page.verify(rig.network()).unwrap().void.iter().map(|void| void.id));
        if !page.more {
            return page.horizon.is_none().then_some(void.len());
        }
        cursor = page.cursor;
    }
}

/// The only archive refills while validator 5 is away, whose log is therefore read only after it has turned ready.
async fn deaths_wait_for_the_last_log(deaths: usize, stamp: impl Fn(&Rig)) {
    let rig = Rig::new().await;
    rig.write_off(1);
    stamp(&rig);
    let archive = rig.start(0).await;
    eventually("it reports them", async || (deaths_if_whole(&rig).await == Some(deaths)).then_some(())).await;
    rig.committee.logs[5].go_away();
    let _archive = rig.replace_disk(0, archive).await;
    assert_eq!(deaths_if_whole(&rig).await, None, "the feed seems whole");
    assert_eq!(rig.get::<FeedPage>("/v1/banks/0/feed?wait_ms=0").await.unwrap().horizon, None);

    rig.committee.logs[5].come_back();
    assert_eq!(eventually("the horizon ends", async || deaths_if_whole(&rig).await).await, deaths);
}

#[tokio::test]
async fn exceptions_have_a_horizon_until_a_death_that_only_a_late_log_shows_is_reported() {
    deaths_wait_for_the_last_log(1, |rig| {
        rig.stamp(&[rig.payment(0, 1, 0, 70)], [5], &[]);
        rig.stamp(&[rig.payment(0, 1, 0, 71)], 0..5, &[]);
    })
    .await;
}

#[tokio::test]
async fn exceptions_have_a_horizon_until_deaths_that_need_long_searches_are_reported() {
    deaths_wait_for_the_last_log(100, |rig| {
        // The rival that kills them is the last in their payer's order.
        rig.stamp(&Vec::from_iter((0..100).map(|offset| rig.payment(0, 1, offset, 1))), [5], &[]);
        rig.stamp(&[rig.payment(0, 1, 0, 1000)], 0..5, &[]);
    })
    .await;
}

#[tokio::test]
async fn a_log_that_ends_in_the_future_is_level_only_once_its_validator_is_reached() {
    let rig = Rig::new().await;
    let [payment, rival] = [70, 71].map(|amount| rig.payment(0, 1, 0, amount));
    rig.write_off(1);
    rig.committee.logs[5].seal(SystemClock.now() + Duration::from_secs(3600), Vec::new());
    rig.start(0).await.stop();
    let snapshot = rig.data(0).with_file_name("snapshot");
    copy(&rig.data(0), &snapshot);

    rig.stamp(&[payment], [5], &[]);
    rig.stamp(&[rival], 0..5, &[]);
    let archive = rig.start(0).await;
    eventually("it reports the death", async || (deaths_if_whole(&rig).await == Some(1)).then_some(())).await;
    drop(archive);
    rig.committee.logs[5].go_away();
    copy(&snapshot, &rig.data(0));
    let _archive = rig.spawn(0);
    eventually("it is ready", async || rig.request("/ready").send().await.ok()?.error_for_status().ok())
        .await;
    assert_eq!(deaths_if_whole(&rig).await, None, "the feed seems whole");

    rig.committee.logs[5].come_back();
    assert_eq!(eventually("the horizon ends", async || deaths_if_whole(&rig).await).await, 1);
}

#[tokio::test]
async fn receipts_outlive_the_loss_of_each_archives_disk_in_turn() {
    let rig = Rig::new().await;
    let [archive, other] = [rig.start(0).await, rig.start(1).await];
    // More than a page of them. The first has a liar's vote, and no log shows any vote for the others.
    let payments: Vec<_> = (0..20).map(|offset| rig.payment(0, 1, offset, 1)).collect();
    rig.stamp(&payments[..1], 0..4, &[]);
    for payment in &payments {
        let bundle = Bundle::new(rig.network(), vec![*payment]);
        let receipt = Receipt(rig.committee.sample.endorsement(&bundle, 0, [0, 1, 2, 3, 5]));
        let proof = Base64(ProofFile::Receipt(receipt).encode(rig.network()));
        rig.post::<PaymentStatus>("/v1/receipts", &Proof { proof }).await.unwrap();
    }
    let other = rig.replace_disk(1, other).await;
    has_copied(&rig, 1).await;
    let archive = rig.replace_disk(0, archive).await;
    has_copied(&rig, 0).await;
    for payment in &payments {
        assert_eq!(said(&rig, payment).await, Ok(State::Confirmed));
    }
    rig.follow_feed(&mut Bank { index: 1, ..Bank::default() }, |bank| bank.confirmed.len() == 20).await;

    other.stop();
    let _archive = rig.replace_disk(0, archive).await;
    assert_eq!(said(&rig, &payments[0]).await, Err("catching_up".to_owned()));
    let _other = rig.spawn(1);
    comes_to_say(&rig, &payments[0], State::Confirmed).await;
}

#[tokio::test]
async fn a_vote_on_the_other_side_of_a_fork_comes_from_the_archive_that_saw_it() {
    let rig = Rig::silent().await;
    rig.start_heartbeats(0..5);
    let payment = rig.payment(0, 1, 0, 70);
    rig.stamp(&[payment], [0, 1, 2, 3, 5], &[]);
    let [archive, _other] = [rig.start(0).await, rig.start(1).await];
    assert_eq!(rig.state(&payment).await, State::Confirmed);
    rig.committee.logs[5].lock().log.clear();
    rig.committee.seal(5, Vec::new());
    let _archive = rig.replace_disk(0, archive).await;
    comes_to_say(&rig, &payment, State::Confirmed).await;
}

#[tokio::test]
async fn no_answer_shows_a_vote_that_a_power_cut_could_take() {
    let payment = |rig: &Rig| rig.payment(0, 1, 0, 70);
    let paths: [fn(&Rig, &Payment) -> String; 3] = [
        |rig, payment| format!("/v1/payments/{}", rig.id(payment)),
        |rig, _| format!("/v1/accounts/{}/payments?direction=incoming", rig.account(1)),
        |_, _| "/v1/banks/1/feed?wait_ms=0".to_owned(),
    ];
    for path in paths {
        let rig = Rig::new().await;
        let (archive, payment) = (rig.start(0).await, payment(&rig));
        rig.stamp(&[payment], 0..5, &[]);
        eventually("it is confirmed", async || (rig.catch_up(0).await.confirmed == 1).then_some(())).await;
        rig.get::<Value>(&path(&rig, &payment)).await.unwrap();
        drop(archive);
        rig.lose_unsynced(0);
        rig.committee.logs.iter().for_each(|log| log.go_away());
        let _archive = rig.spawn(0);
        eventually("it answers", async || rig.request("/v1/status").send().await.ok()).await;
        assert_eq!(said(&rig, &payment).await, Ok(State::Confirmed));
    }
}

fn say_no(rig: &Rig, payment: Payment, round: u32, voters: std::ops::Range<u16>) {
    let mut ballot = Ballot::new(Round(round));
    ballot.say_no(0);
    let stamp = Stamp { bundle: rig.committee.bundle(vec![payment]).root(), ballot };
    voters.for_each(|voter| rig.committee.seal(voter, vec![stamp.clone()]));
}

/// Validator 5 begins its log again, and makes it longer than it was.
fn hide_votes(rig: &Rig) {
    let length = std::mem::take(&mut rig.committee.logs[5].lock().log).len();
    (0..=length).for_each(|_| rig.committee.seal(5, Vec::new()));
}

#[tokio::test]
async fn deaths_on_the_other_side_of_a_fork_outlive_the_loss_of_each_archives_disk_in_turn() {
    let rig = Rig::silent().await;
    rig.start_heartbeats(0..5);
    // The forker has cast the deciding no to one, and the only vote on the other.
    let [refused, lone] = [0, 100].map(|offset| rig.payment(0, 1, offset, 70));
    rig.stamp(&[refused], [0], &[]);
    say_no(&rig, refused, 0, 1..6);
    rig.stamp(&[lone], [5], &[]);
    rig.stamp(&[rig.payment(0, 1, 100, 71)], 0..5, &[]);
    let [archive, other] = [rig.start(0).await, rig.start(1).await];
    eventually("it reports them", async || (deaths_if_whole(&rig).await == Some(2)).then_some(())).await;

    other.stop();
    hide_votes(&rig);
    let archive = rig.replace_disk(0, archive).await;
    assert_eq!(deaths_if_whole(&rig).await, None, "the feed seems whole");
    let other = rig.spawn(1);
    assert_eq!(eventually("the horizon ends", async || deaths_if_whole(&rig).await).await, 2);
    let _other = rig.replace_disk(1, other).await;
    has_copied(&rig, 1).await;
    let _archive = rig.replace_disk(0, archive).await;
    assert_eq!(eventually("the horizon ends", async || deaths_if_whole(&rig).await).await, 2);
    assert_eq!([rig.state(&refused).await, rig.state(&lone).await], [State::Dead; 2]);
}

#[tokio::test]
async fn a_death_that_needed_a_vote_which_nobody_has_any_more_has_a_horizon_until_it_has_ended_again() {
    let rig = Rig::silent().await;
    rig.start_heartbeats(0..5);
    rig.write_off(1);
    let payment = rig.payment(0, 1, 0, 70);
    rig.stamp(&[payment], [0], &[]);
    say_no(&rig, payment, 0, 1..6);
    let archive = rig.start(0).await;
    eventually("it reports the death", async || (deaths_if_whole(&rig).await == Some(1)).then_some(())).await;

    hide_votes(&rig);
    let _archive = rig.replace_disk(0, archive).await;
    let page = async || rig.get::<FeedPage>("/v1/banks/1/exceptions?wait_ms=0").await.unwrap();
    eventually("other banks have no horizon", async || page().await.horizon.is_none().then_some(())).await;
    assert_eq!(deaths_if_whole(&rig).await, None, "the feed seems whole");
    assert_eq!(said(&rig, &payment).await, Err("catching_up".to_owned()));

    say_no(&rig, payment, 1, 0..5);
    assert_eq!(eventually("the horizon ends", async || deaths_if_whole(&rig).await).await, 1);
    assert_eq!(said(&rig, &payment).await, Ok(State::Dead));
}

/// An archive on an empty disk cannot reach the one validator whose log has a dead payment, which is dated this far ahead.
async fn lacking_a_dead_payment(ahead: Duration) -> (Rig, Process, Payment) {
    let rig = Rig::new().await;
    let sample = &rig.committee.sample;
    let payment =
        sample.terms(0, 1, 0, 70).dated(SystemClock.now() + ahead).sign(rig.network(), &sample.wallet(0));
    rig.write_off(1);
    rig.committee.logs[0].seal(payment.terms.issued_at, Vec::new());
    rig.stamp(&[payment], [0], &[]);
    rig.stamp(&[rig.fresh_payment(0, 1, 0, 71)], 1..6, &[]);
    rig.committee.logs[0].go_away();
    let archive = rig.spawn(0);
    eventually("it is ready", async || rig.request("/ready").send().await.ok()?.error_for_status().ok())
        .await;
    (rig, archive, payment)
}

#[tokio::test]
async fn a_payers_list_that_lacks_a_dead_payment_has_a_horizon() {
    let (rig, _archive, payment) = lacking_a_dead_payment(Duration::ZERO).await;
    let list = async || rig.get::<Value>(&format!("/v1/accounts/{}/payments", rig.account(0))).await.unwrap();
    let short = list().await;
    assert!(short["unconfirmed_horizon"].as_u64() >= Some(payment.terms.issued_at.0), "the list seems whole");
    assert!(short["horizon"].is_null(), "it lacks nothing that was paid");

    rig.committee.logs[0].come_back();
    let whole = async || Some(list().await).filter(|it| it["unconfirmed_horizon"].is_null());
    assert_eq!(eventually("the horizon ends", whole).await["payments"].as_array().unwrap().len(), 2);
}

#[tokio::test]
async fn a_horizon_covers_a_dead_payment_that_only_a_leapt_log_has() {
    let (rig, _archive, payment) = lacking_a_dead_payment(Duration::from_secs(3600)).await;
    let horizon =
        rig.problem(&format!("/v1/payments/{}", rig.id(&payment))).await.extensions["horizon"].as_u64();
    assert!(horizon >= Some(payment.terms.issued_at.0), "the horizon is too early");
}

#[tokio::test]
async fn a_late_vote_does_not_make_a_receipt_later_than_the_one_that_was_handed_in() {
    let rig = Rig::new().await;
    let (_archive, payment) = (rig.start(0).await, rig.payment(0, 1, 0, 70));
    let last_vote = |receipt: &Receipt| receipt.0.votes().map(|vote| vote.timestamp).max();
    let posted = rig.post_unlogged_receipt(payment).await;
    rig.stamp(&[payment], 1..6, &[]);
    rig.catch_up(0).await;
    for form in ["", "?packed=true", "?packed=false"] {
        let Proof { proof } =
            rig.get(&format!("/v1/payments/{}/receipt{form}", rig.id(&payment))).await.unwrap();
        let given = ProofFile::decode(rig.network(), &proof.0).unwrap().into_receipt(rig.network()).unwrap();
        assert_eq!(last_vote(&given), last_vote(&posted), "{form}");
    }
}

#[tokio::test]
async fn a_cancel_that_a_missing_log_could_confirm_gives_no_horizon_to_its_banks_credits() {
    let rig = Rig::new().await;
    rig.write_off(1);
    rig.stamp(&[rig.payment(0, 0, 0, 70)], 0..4, &[]);
    rig.committee.logs[5].go_away();
    let _archive = rig.spawn(0);
    rig.answers(0).await;
    for (feed, has_horizon) in [("feed", false), ("exceptions", true)] {
        let page: FeedPage = rig.get(&format!("/v1/banks/0/{feed}?wait_ms=0")).await.unwrap();
        assert_eq!(page.horizon.is_some(), has_horizon, "{feed}");
    }
}

#[tokio::test]
async fn an_archive_that_has_confirmed_a_payment_by_a_late_vote_copies_an_earlier_receipt() {
    let rig = Rig::new().await;
    let (archive, payment) = (rig.start(0).await, rig.payment(0, 1, 0, 70));
    let posted = rig.post_unlogged_receipt(payment).await;
    let other = rig.start(1).await;
    has_copied(&rig, 1).await;
    other.stop();
    rig.stamp(&[payment], 1..6, &[]);
    let _archive = rig.replace_disk(0, archive).await;
    comes_to_say(&rig, &payment, State::Confirmed).await;
    let positions = async || rig.get::<Value>("/v1/positions").await.unwrap()["banks"].to_string();
    let before =
        eventually("it is counted", async || Some(positions().await).filter(|it| it.contains("70"))).await;

    let _other = rig.spawn(1);
    has_copied(&rig, 0).await;
    let Proof { proof } = rig.get(&format!("/v1/payments/{}/receipt", rig.id(&payment))).await.unwrap();
    let given = ProofFile::decode(rig.network(), &proof.0).unwrap().into_receipt(rig.network()).unwrap();
    let last_vote = |receipt: &Receipt| receipt.0.votes().map(|vote| vote.timestamp).max();
    assert_eq!(last_vote(&given), last_vote(&posted));
    assert_eq!(positions().await, before, "it counts once");
}

#[tokio::test]
async fn an_absent_validator_does_not_keep_an_archive_from_saying_that_it_has_no_receipt_for_a_cut_off() {
    let rig = Rig::silent().await;
    rig.start_heartbeats(0..5);
    rig.committee.logs[5].go_away();
    let payment = rig.payment(0, 1, 0, 70);
    rig.stamp(&[payment], 0..4, &[]);
    let path = format!("/v1/payments/{}/receipt", rig.id(&payment));
    let for_cut_off = format!("{path}?before={}", SystemClock.now().0);
    let _archive = rig.spawn(0);
    rig.answers(0).await;
    assert_eq!(rig.problem(&for_cut_off).await.status, 503, "it has yet to copy the other's receipts");

    let _other = rig.spawn(1);
    has_copied(&rig, 0).await;
    assert_eq!([rig.problem(&path).await.status, rig.problem(&for_cut_off).await.status], [503, 404]);
}

//! An archive on a new disk gets back all that the others have, and until then says that it is catching up.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use tallyline_api::archive::{Accusation, History, PaymentStatus, Proof, State, Status};
use tallyline_api::text::Base64;
use tallyline_protocol::{ProofFile, Receipt, Timestamp};
use tallyline_service::amendments::Amendments;
use tallyline_service::{Clock, SystemClock};

use crate::faults::{acknowledged_and_pruned, pay};
use crate::process::Process;
use crate::recall::has_copied;
use crate::rig::{Bank, Rig, eventually};

/// The status and the body of the first archive's answer.
pub async fn answer(rig: &Rig, path: &str) -> (u16, Value) {
    let response = eventually("it listens", async || rig.request(path).send().await.ok()).await;
    (response.status().as_u16(), response.json().await.unwrap())
}

async fn stuck_logs_become(rig: &Rig, count: usize) {
    eventually("it counts the stuck logs", async || {
        let metrics = rig.request("/metrics").send().await.ok()?.text().await.ok()?;
        metrics.contains(&format!("archive_stuck_logs {count}")).then_some(())
    })
    .await;
}

/// A network with one archive, and twenty payments to account 1.
async fn only_archive() -> (Rig, Process) {
    let rig = Rig::new().await;
    rig.write_off(1);
    let archive = rig.start(0).await;
    pay(&rig, 0);
    (rig, archive)
}

#[tokio::test]
async fn the_log_of_a_validator_that_was_away_for_the_skip_is_read_once_it_returns() {
    let (rig, archive) = only_archive().await;
    acknowledged_and_pruned(&rig).await;
    let usual = fs::read(&rig.committee.configs[0]).unwrap();
    rig.committee.logs[5].go_away();
    rig.allow_skipping(0);
    rig.replace_disk(0, archive).await.stop();

    fs::write(&rig.committee.configs[0], usual).unwrap();
    rig.committee.logs[5].come_back();
    let (_archive, payment) = (rig.spawn(0), rig.payment(0, 1, 0, 1));
    rig.stamp(&[payment], 1..6, &[]);
    assert_eq!(rig.state(&payment).await, State::Confirmed);
    stuck_logs_become(&rig, 0).await;
}

#[tokio::test]
async fn a_ready_archive_shows_a_log_that_it_may_not_skip() {
    let (rig, archive) = only_archive().await;
    let log = &rig.committee.logs[5];
    eventually("some is acknowledged", async || (log.lock().archived > 1).then_some(())).await;
    log.lock().prune();
    let _archive = rig.replace_disk(0, archive).await;
    stuck_logs_become(&rig, 1).await;
    assert_eq!(rig.get::<Status>("/v1/status").await.unwrap().validators[5].next.0, 0);
}

/// The other archive's hole is real here, but a liar's looks the same.
#[tokio::test]
async fn a_log_is_not_skipped_on_another_archives_word_while_its_validator_is_away() {
    let rig = Rig::new().await;
    let archive = rig.start(0).await;
    pay(&rig, 0);
    acknowledged_and_pruned(&rig).await;
    drop(archive);
    fs::remove_dir_all(rig.data(0)).unwrap();
    (0..2).for_each(|archive| rig.allow_skipping(archive));
    let [archive, _other] = [rig.spawn(0), rig.spawn(1)];
    let payment = rig.payment(0, 1, 0, 1);
    rig.stamp(&[payment], 1..6, &[]);
    rig.catch_up(1).await;

    rig.committee.logs[5].go_away();
    let _archive = rig.replace_disk(0, archive).await;
    stuck_logs_become(&rig, 1).await;
    // Time enough for a skip. On a slow machine this shows less, and does not fail.
    tokio::time::sleep(Duration::from_secs(3)).await;
    assert_eq!(rig.get::<Status>("/v1/status").await.unwrap().validators[5].next.0, 0);

    rig.committee.logs[5].come_back();
    has_copied(&rig, 0).await;
    assert_eq!(rig.state(&payment).await, State::Confirmed);
    let (_, in_the_hole) = answer(&rig, "/v1/validators/5/log?from=0").await;
    assert!(in_the_hole["records"] == json!([]) && in_the_hole["horizon"].is_u64(), "{in_the_hole}");
}

#[tokio::test]
async fn the_log_of_a_validator_that_is_named_as_gone_is_copied_past_a_hole() {
    let rig = Rig::new().await;
    let archive = rig.start(0).await;
    pay(&rig, 0);
    acknowledged_and_pruned(&rig).await;
    drop(archive);
    fs::remove_dir_all(rig.data(0)).unwrap();
    (0..2).for_each(|archive| rig.allow_skipping(archive));
    let [archive, _other] = [rig.spawn(0), rig.spawn(1)];
    let payment = rig.payment(0, 1, 0, 1);
    rig.stamp(&[payment], 1..6, &[]);
    let theirs = rig.catch_up(1).await.validators[5].whole_since;

    rig.committee.logs[5].go_away();
    rig.skip_lost_history(0, "[5]");
    let _archive = rig.replace_disk(0, archive).await;
    has_copied(&rig, 0).await;
    assert_eq!(rig.get::<Status>("/v1/status").await.unwrap().validators[5].whole_since, theirs);
    let status: PaymentStatus = rig.get(&format!("/v1/payments/{}", rig.id(&payment))).await.unwrap();
    assert_eq!(status.state, State::Confirmed);
}

#[tokio::test]
async fn evidence_and_votes_that_may_become_evidence_outlive_each_archives_disk_in_turn() {
    let rig = Rig::silent().await;
    rig.start_heartbeats(0..5);
    let [archive, other] = [rig.start(0).await, rig.start(1).await];
    let payment = rig.payment(0, 1, 0, 1);
    let bundle = rig.stamp(&[payment], 0..5, &[]);
    assert_eq!(rig.state(&payment).await, State::Confirmed);
    // Four logs contradict these votes at once. The fifth is still empty.
    let receipt = Receipt(rig.committee.sample.endorsement(&bundle, 0, [0, 1, 2, 3, 5]));
    let proof = Base64(ProofFile::Receipt(receipt).encode(rig.network()));
    rig.post::<PaymentStatus>("/v1/receipts", &Proof { proof }).await.unwrap();
    let evidence = async || {
        eventually("it lists its evidence", async || rig.get::<Vec<Accusation>>("/v1/evidence").await.ok())
            .await
    };
    let before = evidence().await;
    assert_eq!(before.len(), 4);

    let _other = rig.replace_disk(1, other).await;
    has_copied(&rig, 1).await;
    let _archive = rig.replace_disk(0, archive).await;
    has_copied(&rig, 0).await;
    assert_eq!(evidence().await, before);
    rig.start_heartbeats(5..6);
    eventually("the last vote is found out", async || {
        evidence().await.iter().any(|it| it.validator.0 == 5).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_historys_cursor_outlasts_a_restart_and_is_refused_after_a_refill() {
    let (rig, archive) = only_archive().await;
    eventually("all are confirmed", async || (rig.catch_up(0).await.confirmed == 20).then_some(())).await;
    let path = format!("/v1/accounts/{}/payments?direction=incoming", rig.account(1));
    let first: History = rig.get(&format!("{path}&limit=5")).await.unwrap();
    let rest = format!("{path}&cursor={}", first.next.unwrap());
    drop(archive);
    let archive = rig.start(0).await;
    assert_eq!(rig.get::<History>(&rest).await.unwrap().payments.len(), 15);

    let _archive = rig.replace_disk(0, archive).await;
    assert_eq!(answer(&rig, &rest).await.0, 400);
}

#[tokio::test]
async fn a_ready_archive_does_not_call_whole_what_an_absent_archive_or_validator_may_add_to() {
    let rig = Rig::new().await;
    rig.committee.logs[5].go_away();
    let _archive = rig.spawn(0);
    eventually("it is ready", async || rig.request("/ready").send().await.ok()?.error_for_status().ok())
        .await;
    for path in ["/v1/evidence", "/v1/amendments"] {
        let (status, problem) = answer(&rig, path).await;
        assert_eq!((status, &problem["held"]), (503, &json!([])), "{path}");
    }
    assert_eq!(answer(&rig, "/v1/amendments/1").await.0, 503);
    let client = Amendments::new(Arc::new(rig.network().clone()));
    let is_whole = eventually("a client takes what it holds", async || {
        let is_whole = client.catch_up().await;
        client.has_heard(&rig.network().file().archives[0].http).then_some(is_whole)
    });
    assert!(!is_whole.await);
    assert!(answer(&rig, "/v1/validators/5/log").await.1["horizon"].is_u64());
    assert!(answer(&rig, "/v1/validators/4/log").await.1["horizon"].is_null());

    let _other = rig.spawn(1);
    for (path, status) in [("/v1/evidence", 200), ("/v1/amendments", 200), ("/v1/amendments/1", 404)] {
        eventually("it answers", async || (answer(&rig, path).await.0 == status).then_some(())).await;
    }
    eventually("a client has them all", async || client.catch_up().await.then_some(())).await;
}

#[tokio::test]
async fn an_archive_whose_clock_is_ahead_of_the_logs_gives_that_as_its_reason() {
    let rig = Rig::silent().await;
    let yesterday = Timestamp(SystemClock.now().0 - Duration::from_secs(86_400).as_micros() as u64);
    rig.committee.logs.iter().for_each(|log| log.seal(yesterday, Vec::new()));
    let _archive = rig.spawn(0);
    rig.waits_because("check this archive's clock").await;
}

#[tokio::test]
async fn a_refilled_archive_is_not_ready_until_it_has_the_receipts_that_were_posted_to_the_other() {
    let (rig, is_ready) = (Rig::new().await, |response: reqwest::Response| response.status().is_success());
    let [archive, other] = [rig.start(0).await, rig.start(1).await];
    let (payment, url) = (rig.payment(77, 1, 0, 1), format!("{}/ready", rig.committee.url(1)));
    pay(&rig, 0);
    rig.post_unlogged_receipt(payment).await;
    archive.stop();
    let other = rig.replace_disk(1, other).await;
    assert!(!is_ready(rig.http.get(&url).send().await.unwrap()), "it is ready without the receipt");
    other.stop();
    let _other = rig.start(1).await;
    assert!(!is_ready(rig.http.get(&url).send().await.unwrap()), "a restart has made it ready");

    let archive = rig.spawn(0);
    eventually("it is ready", async || is_ready(rig.http.get(&url).send().await.ok()?).then_some(())).await;
    let _archive = rig.replace_disk(0, archive).await;
    eventually("it is ready", async || is_ready(rig.request("/ready").send().await.ok()?).then_some(()))
        .await;
    assert_eq!(rig.state(&payment).await, State::Confirmed);
}

#[tokio::test]
async fn a_bank_that_has_read_the_feed_does_not_read_it_again_from_a_new_disk() {
    let (rig, mut bank) = (Rig::new().await, Bank { index: 1, ..Bank::default() });
    let (archive, _other) = (rig.start(0).await, rig.start(1).await);
    pay(&rig, 0);
    let past = SystemClock.now().0 / 1_000_000 + 2;
    let date = |bank: &Bank| bank.cursor.split('-').nth(2).map(|hex| u64::from_str_radix(hex, 16).unwrap());
    rig.follow_feed(&mut bank, |bank| date(bank) >= Some(past)).await;
    let (old, payment) = (std::mem::take(&mut bank.confirmed), rig.payment(900, 1, 0, 1));
    assert!(!old.is_empty());

    drop(archive);
    rig.stamp(&[payment], 0..6, &[]);
    fs::remove_dir_all(rig.data(0)).unwrap();
    let _archive = rig.spawn(0);
    rig.follow_feed(&mut bank, |bank| !bank.confirmed.is_empty()).await;
    assert_eq!(bank.confirmed, [rig.id(&payment)]);
}

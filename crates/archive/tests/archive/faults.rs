//! Kills, and disks that come back old, damaged or empty.

use std::collections::BTreeSet;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use serde_json::Value;
use tallyline_api::archive::{History, LogPage, PaymentStatus, State};
use tallyline_protocol::{Payment, PaymentId, Terms, Timestamp, ValidatorIndex};
use tallyline_reader::{Event, Options, Reader};
use tallyline_service::{Clock, SystemClock};

use crate::rig::{Bank, Rig, eventually};

/// Confirms twenty payments to account 1, half of them with their votes split between two bundles.
pub fn pay(rig: &Rig, round: u64) -> Vec<Payment> {
    let payments: Vec<_> = (0..20).map(|payer| rig.payment(10 + payer, 1, round, 1)).collect();
    rig.stamp(&payments[..10], 0..3, &[]);
    rig.stamp(&payments, 0..3, &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9]);
    rig.stamp(&payments, 3..5, &[]);
    payments
}

/// The bank, from wherever it had got to, and a new stream both get every payment, and each is counted once.
pub async fn assert_has_all(rig: &Rig, bank: &mut Bank, payments: &[Payment]) {
    assert_has_all_beside(rig, bank, payments, 0).await;
}

/// The same, where exactly `open` other bundles have lost votes that would decide them.
pub async fn assert_has_all_beside(rig: &Rig, bank: &mut Bank, payments: &[Payment], open: u64) {
    let expected: BTreeSet<PaymentId> = payments.iter().map(|payment| rig.id(payment)).collect();
    rig.follow_feed(bank, |bank| bank.confirmed.iter().copied().collect::<BTreeSet<_>>() == expected).await;
    let (mut stream, mut streamed) = (rig.stream(1, "").await, BTreeSet::new());
    for _ in payments {
        streamed.insert(stream.next().await.id);
    }
    assert_eq!(streamed, expected);
    eventually("no more is open", async || (rig.catch_up(0).await.open_bundles == open).then_some(())).await;
    assert_eq!(rig.catch_up(0).await.confirmed, payments.len() as u64);
    for payment in payments.iter().step_by(payments.len() / 10 + 1) {
        assert_eq!(rig.state(payment).await, State::Confirmed);
    }
}

pub fn copy(from: &Path, to: &Path) {
    _ = std::fs::remove_dir_all(to);
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

pub async fn acknowledged_and_pruned(rig: &Rig) {
    for log in &rig.committee.logs {
        let sealed = log.lock().next();
        eventually("it is acknowledged", async || (log.lock().archived >= sealed).then_some(())).await;
        log.lock().prune();
    }
}

#[tokio::test]
async fn nothing_is_lost_or_doubled_by_kills_under_load() {
    let rig = Rig::new().await;
    let (mut bank, mut payments, mut round) = (Bank { index: 1, ..Bank::default() }, Vec::new(), 0);
    // The lives run from before the files are open to well after the archive has caught up.
    for life in 0..24 {
        let _archive = rig.spawn(0);
        for _ in 0..life {
            payments.extend(pay(&rig, round));
            round += 1;
            rig.poll_feed(&mut bank).await;
            tokio::time::sleep(Duration::from_millis(3 * life)).await;
        }
        // Whatever the archive has acknowledged, nobody else has.
        rig.committee.logs.iter().for_each(|log| log.lock().prune());
    }
    let _archive = rig.start(0).await;
    assert_has_all(&rig, &mut bank, &payments).await;
}

#[tokio::test]
async fn a_cursor_from_before_a_rollback_skips_nothing() {
    let rig = Rig::new().await;
    let (mut bank, snapshot) = (Bank { index: 1, ..Bank::default() }, rig.data(9));
    let archive = rig.start(0).await;
    let mut payments = pay(&rig, 0);
    rig.follow_feed(&mut bank, |bank| bank.confirmed.len() == 20).await;
    // A snapshot from the middle of this run, so that the cursor's run is still known afterwards.
    copy(&rig.data(0).join("journal"), &snapshot);
    payments.extend((1..5).flat_map(|round| pay(&rig, round)));
    rig.follow_feed(&mut bank, |bank| bank.confirmed.len() == 100).await;
    archive.stop();

    copy(&snapshot, &rig.data(0).join("journal"));
    let _archive = rig.start(0).await;
    let mut again = Bank { confirmed: bank.confirmed[..20].to_vec(), ..bank };
    assert_has_all(&rig, &mut again, &payments).await;
}

#[tokio::test]
async fn a_lost_index_is_rebuilt_from_the_journal_alone() {
    let rig = Rig::new().await;
    let archive = rig.start(0).await;
    let payments: Vec<_> = (0..10).flat_map(|round| pay(&rig, round)).collect();
    acknowledged_and_pruned(&rig).await;
    rig.committee.forget_bodies();
    drop(archive);
    std::fs::remove_dir_all(rig.data(0).join("index")).unwrap();
    let _archive = rig.start(0).await;
    assert_has_all(&rig, &mut Bank { index: 1, ..Bank::default() }, &payments).await;
}

#[tokio::test]
async fn an_index_that_rots_where_no_start_looks_is_rebuilt_by_the_running_archive() {
    let rig = Rig::new().await;
    let archive = rig.start(0).await;
    let payments: Vec<_> = (0..10).flat_map(|round| pay(&rig, round)).collect();
    acknowledged_and_pruned(&rig).await;
    rig.committee.forget_bodies();
    archive.stop();
    let _archive = rig.start(0).await;
    // The first page of every run, which the start had no need to read.
    let files = std::fs::read_dir(rig.data(0).join("index")).unwrap().map(|file| file.unwrap().path());
    let runs: Vec<_> = files.filter(|file| file.extension().unwrap() == "run").collect();
    for run in &runs {
        _ = File::options().write(true).open(run).map(|file| file.write_all_at(&[0xff; 64], 0));
    }
    for payment in &payments {
        let status: PaymentStatus = eventually("it answers", async || {
            let answer = rig.request(&format!("/v1/payments/{}", rig.id(payment))).send().await.ok()?;
            assert!(matches!(answer.status().as_u16(), 200 | 503), "{answer:?}");
            answer.error_for_status().ok()?.json().await.ok()
        })
        .await;
        assert_eq!(status.state, State::Confirmed);
    }
    assert_has_all(&rig, &mut Bank { index: 1, ..Bank::default() }, &payments).await;
    assert!(!runs.iter().any(|run| run.exists()), "the damage was never met");
}

#[tokio::test]
async fn an_empty_disk_waits_for_another_archive_to_refill_what_was_pruned() {
    let rig = Rig::new().await;
    let (archive, other) = (rig.start(0).await, rig.start(1).await);
    let mut payments: Vec<_> = (0..10).flat_map(|round| pay(&rig, round)).collect();
    let mut bank = Bank { index: 1, ..Bank::default() };
    rig.follow_feed(&mut bank, |bank| bank.confirmed.len() == 200).await;
    drop(archive);
    // Only the other archive can acknowledge from here on.
    payments.extend(pay(&rig, 10));
    acknowledged_and_pruned(&rig).await;
    rig.committee.forget_bodies();
    drop(other);
    std::fs::remove_dir_all(rig.data(0)).unwrap();
    payments.extend(pay(&rig, 11));

    let _archive = rig.spawn(0);
    eventually("it says why it waits", async || {
        let reason = rig.request("/ready").send().await.ok()?.text().await.ok()?;
        reason.contains("6 logs are pruned").then_some(())
    })
    .await;
    let status = rig.get::<PaymentStatus>(&format!("/v1/payments/{}", rig.id(&payments[0]))).await;
    let history = rig.get::<History>(&format!("/v1/accounts/{}/payments", rig.account(10))).await;
    assert_eq!([status.unwrap_err().code, history.unwrap_err().code], ["catching_up"; 2]);
    assert_eq!(rig.poll_feed(&mut bank).await, None);

    let _other = rig.start(1).await;
    rig.catch_up(0).await;
    assert_has_all(&rig, &mut bank, &payments).await;
}

#[tokio::test]
async fn the_votes_of_a_validator_that_is_away_come_from_another_archive() {
    let rig = Rig::new().await;
    let (payments, _other) = (pay(&rig, 0), rig.start(1).await);
    rig.committee.logs[4].go_away();
    let _archive = rig.start(0).await;
    assert!(!rig.catch_up(0).await.validators[4].connected);
    assert_has_all(&rig, &mut Bank { index: 1, ..Bank::default() }, &payments).await;
}

#[tokio::test]
async fn told_to_skip_what_nobody_holds_an_archive_goes_on_and_claims_nothing_about_it() {
    let rig = Rig::new().await;
    let (archive, sample) = (rig.start(0).await, &rig.committee.sample);
    let straddling = Terms { issued_at: SystemClock.now(), ..sample.terms(0, 1, 0, 1) };
    let straddling = straddling.sign(rig.network(), &sample.wallet(0));
    rig.stamp(&[straddling], 0..3, &[]);
    acknowledged_and_pruned(&rig).await;
    drop(archive);
    std::fs::remove_dir_all(rig.data(0)).unwrap();
    rig.allow_skipping(0);
    rig.write_off(1);
    rig.stamp(&[straddling], 3..5, &[]);
    let payments = pay(&rig, 0);

    // The second life knows of the holes only from its journal.
    for _ in 0..2 {
        let _archive = rig.start(0).await;
        rig.follow_feed(&mut Bank { index: 1, ..Bank::default() }, |bank| {
            bank.confirmed.len() == payments.len()
        })
        .await;
        assert!(rig.catch_up(0).await.validators.iter().all(|log| log.whole_since.is_some()));
        assert!(rig.get::<LogPage>("/v1/validators/0/log").await.unwrap().records.is_empty());
        let status: PaymentStatus = rig.get(&format!("/v1/payments/{}", rig.id(&straddling))).await.unwrap();
        assert_eq!((status.state, status.min), (State::Pending, Timestamp::ZERO));

        // No answer that could be read as complete is silent about it.
        let (payer, unknown) = (rig.account(0), rig.id(&rig.payment(77, 1, 0, 1)));
        let paths = [
            format!("accounts/{payer}/payments"),
            format!("payments/{}", rig.id(&straddling)),
            format!("payments/{unknown}"),
        ];
        for path in paths.iter().map(String::as_str).chain(["status", "positions", "banks/1/feed?wait_ms=0"])
        {
            let answer: Value =
                rig.request(&format!("/v1/{path}")).send().await.unwrap().json().await.unwrap();
            assert!(answer["horizon"].as_u64() > Some(straddling.terms.issued_at.0), "{path}: {answer}");
        }
    }
}

#[tokio::test]
async fn a_reader_gets_from_an_archive_a_gap_that_was_pruned_before_it_came() {
    let rig = Rig::new().await;
    let _archive = rig.start(1).await;
    let (log, gap) = (&rig.committee.logs[3], rig.committee.declare_gap(3));
    let declared = log.lock().next();
    eventually("the gap is archived", async || (log.lock().archived >= declared).then_some(())).await;
    log.lock().prune();

    let mut reader = Reader::start(rig.network().clone().into(), Options::default());
    let is_gap = |event: &Event| matches!(event, Event::Gap(ValidatorIndex(3), shown) if *shown == gap);
    eventually("the gap is shown", async || reader.next().await.unwrap().iter().any(is_gap).then_some(()))
        .await;
}

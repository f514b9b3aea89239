//! Damage to any kind of entry is put right with no operator, for as long as another archive has a copy.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use tallyline_api::archive::{PaymentStatus, State};
use tallyline_protocol::{LostBody, Payment, SealHeader, wire};

use crate::faults::{assert_has_all, pay};
use crate::recall::has_copied;
use crate::rig::{Bank, Rig, eventually};
use crate::salvage::{alarm_becomes, damage, damage_body, find, journal, only_copies};

async fn comes_to_confirm(rig: &Rig, archive: usize, payment: &Payment) {
    let url = format!("{}/v1/payments/{}", rig.committee.url(archive), rig.id(payment));
    eventually("it confirms the payment", async || {
        let status: PaymentStatus = rig.http.get(&url).send().await.ok()?.json().await.ok()?;
        (status.state == State::Confirmed).then_some(())
    })
    .await;
}

/// Where the first archive's first entry of this variant has its first byte.
fn first_entry(rig: &Rig, variant: u8) -> usize {
    let (bytes, mut at) = (fs::read(journal(rig, 0)).unwrap(), 0);
    while bytes[at + 8] != variant {
        at += 8 + u32::from_le_bytes(bytes[at..at + 4].try_into().unwrap()) as usize;
    }
    at + 8
}

#[tokio::test]
async fn a_rotten_receipt_is_copied_again_before_the_other_disk_is_lost() {
    let rig = Rig::new().await;
    let ([archive, other], payment) = ([rig.start(0).await, rig.start(1).await], rig.payment(0, 1, 0, 1));
    let receipt = rig.post_unlogged_receipt(payment).await;
    comes_to_confirm(&rig, 1, &payment).await;
    archive.stop();
    damage(&rig, 0, [find(&rig, 0, &wire::encode(&receipt))[0]]);

    let _archive = rig.spawn(0);
    comes_to_confirm(&rig, 0, &payment).await;
    let _other = rig.replace_disk(1, other).await;
    has_copied(&rig, 1).await;
    comes_to_confirm(&rig, 1, &payment).await;
}

#[tokio::test]
async fn a_rotten_outcome_is_worked_out_again() {
    const OUTCOME: u8 = 4;
    let (rig, payments, _) = only_copies().await;
    damage(&rig, 0, [first_entry(&rig, OUTCOME)]);
    let _archive = rig.start(0).await;
    alarm_becomes(&rig, 0, 1).await;

    let _other = rig.spawn(1);
    alarm_becomes(&rig, 0, 0).await;
    rig.catch_up(0).await;
    assert_has_all(&rig, &mut Bank { index: 1, ..Bank::default() }, &payments).await;
}

#[tokio::test]
async fn a_rotten_record_before_a_hole_is_mended() {
    let rig = Rig::silent().await;
    let log = &rig.committee.logs[5];
    rig.start_heartbeats(0..5);
    rig.committee.seal(5, Vec::new());
    rig.stamp(&[rig.payment(0, 1, 0, 1)], 1..6, &[]);
    [rig.start(0).await, rig.start(1).await].into_iter().for_each(|archive| archive.stop());
    let record = wire::encode(&log.lock().log[1]);
    (0..3).for_each(|_| rig.committee.seal(5, Vec::new()));
    log.lock().archived = 4;
    log.lock().prune();
    (0..2).for_each(|archive| rig.allow_skipping(archive));
    let [archive, _other] = [rig.spawn(0), rig.spawn(1)];
    assert!(rig.catch_up(0).await.validators[5].whole_since.is_some());
    archive.stop();

    let whole = fs::read(journal(&rig, 0)).unwrap();
    assert!(damage(&rig, 0, find(&rig, 0, &record)) != whole);
    let _archive = rig.spawn(0);
    eventually("it is mended", async || fs::read(journal(&rig, 0)).ok()?.starts_with(&whole).then_some(()))
        .await;
}

#[tokio::test]
async fn an_archive_that_needs_a_damaged_entry_waits_for_the_other_to_start() {
    let rig = Rig::new().await;
    let payments = [0, 2].map(|payer| rig.payment(payer, 1, 0, 1));
    let bundles = payments.map(|payment| rig.stamp(&[payment], 0..4, &[]));
    [rig.start(0).await, rig.start(1).await].into_iter().for_each(|archive| archive.stop());
    (0..2).for_each(|archive| _ = damage_body(&rig, archive, &bundles[archive]));

    let mut archive = rig.spawn(0);
    // Time enough to give up. On a slow machine this shows less, and does not fail.
    tokio::time::sleep(Duration::from_secs(4)).await;
    assert_eq!(archive.0.try_wait().unwrap(), None, "it has given up");
    let _other = rig.spawn(1);
    for (archive, payment) in payments.iter().enumerate() {
        rig.stamp(&[*payment], [4], &[]);
        comes_to_confirm(&rig, archive, payment).await;
    }
}

#[tokio::test]
async fn an_entry_that_stops_an_archive_is_mended_as_often_as_it_rots() {
    let rig = Rig::new().await;
    let payment = rig.payment(0, 1, 0, 1);
    let bundle = rig.stamp(&[payment], 0..2, &[]);
    let [archive, _other] = [rig.start(0).await, rig.start(1).await];
    archive.stop();
    let whole = fs::read(journal(&rig, 0)).unwrap();
    let at = find(&rig, 0, &bundle.body().0)[0];
    let mut archive = rig.start(0).await;
    for validator in 2..5 {
        let file = fs::File::options().write(true).open(journal(&rig, 0)).unwrap();
        file.write_all_at(&[!whole[at]], at as u64).unwrap();
        rig.stamp(&[payment], [validator], &[]);
        eventually("it is mended", async || {
            assert_eq!(archive.0.try_wait().unwrap(), None, "it has given up");
            fs::read(journal(&rig, 0)).ok()?.starts_with(&whole).then_some(())
        })
        .await;
        rig.catch_up(0).await;
        alarm_becomes(&rig, 0, 0).await;
    }
    comes_to_confirm(&rig, 0, &payment).await;
}

#[tokio::test]
async fn a_rotten_loss_notice_is_mended() {
    let rig = Rig::silent().await;
    let (log, payment) = (&rig.committee.logs[5], rig.payment(0, 1, 0, 1));
    let bundle = rig.stamp(&[payment], [5], &[]).root();
    let SealHeader { validator, term, sequence, timestamp, .. } = log.lock().log[0].seal.header;
    let lost = LostBody { validator, term, sequence, timestamp, bundle, ids: vec![rig.id(&payment)] };
    log.lock().lose(lost.clone());
    rig.committee.forget_bodies();
    rig.start_heartbeats(0..6);
    let [archive, _other] = [rig.start(0).await, rig.start(1).await];
    archive.stop();

    let whole = fs::read(journal(&rig, 0)).unwrap();
    assert!(damage(&rig, 0, find(&rig, 0, &wire::encode(&lost.ids))) != whole);
    let _archive = rig.spawn(0);
    eventually("it is mended", async || fs::read(journal(&rig, 0)).ok()?.starts_with(&whole).then_some(()))
        .await;
}

#[tokio::test]
async fn an_index_is_rebuilt_as_often_as_it_rots() {
    let rig = Rig::new().await;
    rig.write_off(1);
    let (mut archive, mut payments) = (rig.start(0).await, Vec::new());
    let runs = || {
        let files = fs::read_dir(rig.data(0).join("index")).unwrap().map(|file| file.unwrap().path());
        files.filter(|file| file.extension().is_some_and(|it| it == "run"))
    };
    // Each start writes the network's id.
    let starts = || find(&rig, 0, &wire::encode(&rig.network().id())).len();
    eventually("it has started again twice", async || {
        assert_eq!(archive.0.try_wait().unwrap(), None, "it has given up");
        // No index could be built if it rotted all the time.
        rig.request("/ready").send().await.ok()?.error_for_status().ok()?;
        if starts() > 2 {
            return Some(());
        }
        for run in runs() {
            _ = fs::File::options().write(true).open(run).map(|file| file.write_all_at(&[0xff; 64], 0));
        }
        payments.extend(pay(&rig, payments.len() as u64 / 20));
        tokio::time::sleep(Duration::from_millis(100)).await;
        None
    })
    .await;
    for payment in [payments[0], payments[payments.len() - 1]] {
        comes_to_confirm(&rig, 0, &payment).await;
    }
}

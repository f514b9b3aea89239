//! Journals that are damaged when the validators have pruned, so that the archives hold the only copies.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::time::Duration;

use tallyline_api::archive::{LogPage, PaymentStatus, State, Status};
use tallyline_protocol::wire::{FromArchive, MAX_FRAME_BYTES, ToArchive};
use tallyline_protocol::{Bundle, Payment, ValidatorIndex, wire};
use tallyline_service::{Clock, SystemClock};
use tallyline_store::DataFolder;

use crate::faults::{acknowledged_and_pruned, assert_has_all, assert_has_all_beside, pay};
use crate::process::Process;
use crate::rig::{Bank, Rig, eventually};

const FILE: &str = "0000000000000000.journal";

/// Both archives hold 201 payments, and are dead. The one in the middle is alone in the bundle that is returned.
pub async fn only_copies() -> (Rig, Vec<Payment>, Bundle) {
    let rig = Rig::new().await;
    let archives = [rig.start(0).await, rig.start(1).await];
    let mut payments: Vec<_> = (0..5).flat_map(|round| pay(&rig, round)).collect();
    let lone = rig.committee.sample.terms(77, 1, 0, 1).dated(SystemClock.now());
    let lone = lone.sign(rig.network(), &rig.committee.sample.wallet(77));
    let bundle = rig.stamp(&[lone], 0..5, &[]);
    rig.catch_up(0).await;
    payments.extend((5..10).flat_map(|round| pay(&rig, round)).chain([lone]));
    rig.catch_up(0).await;
    rig.catch_up(1).await;
    acknowledged_and_pruned(&rig).await;
    rig.committee.forget_bodies();
    // Either archive's word lets these validators prune, so each must get past that point.
    rig.catch_up(0).await;
    rig.catch_up(1).await;
    archives.into_iter().for_each(|archive| archive.stop());
    (rig, payments, bundle)
}

pub fn journal(rig: &Rig, archive: usize) -> PathBuf {
    rig.data(archive).join("journal").join(FILE)
}

/// Where each copy of `bytes` begins.
pub fn find(rig: &Rig, archive: usize, bytes: &[u8]) -> Vec<usize> {
    let journal = fs::read(journal(rig, archive)).unwrap();
    (0..journal.len()).filter(|&at| journal[at..].starts_with(bytes)).collect()
}

/// Flips a bit at each position, and returns the damaged file.
pub fn damage(rig: &Rig, archive: usize, positions: impl IntoIterator<Item = usize>) -> Vec<u8> {
    let mut bytes = fs::read(journal(rig, archive)).unwrap();
    positions.into_iter().for_each(|at| bytes[at] ^= 1);
    fs::write(journal(rig, archive), &bytes).unwrap();
    bytes
}

pub fn damage_body(rig: &Rig, archive: usize, bundle: &Bundle) -> Vec<u8> {
    damage(rig, archive, find(rig, archive, &bundle.body().0))
}

/// The root is written only in the records that stamp it.
fn damage_stamps(rig: &Rig, archive: usize, bundle: &Bundle) -> Vec<u8> {
    damage(rig, archive, find(rig, archive, &wire::encode(&bundle.root())))
}

fn remove_index(rig: &Rig, archive: usize) {
    fs::remove_dir_all(rig.data(archive).join("index")).unwrap();
}

async fn assert_salvaged(rig: &Rig, payments: &[Payment], damaged: &[u8]) {
    let status = rig.catch_up(0).await;
    assert!(status.validators.iter().all(|log| log.whole_since.is_none()));
    assert_has_all(rig, &mut Bank { index: 1, ..Bank::default() }, payments).await;
    assert!(fs::read(rig.data(0).join("salvaged-1").join(FILE)).unwrap() == damaged);
}

#[tokio::test]
async fn two_archives_that_are_whole_only_together_both_get_everything_back() {
    let (rig, payments, bundle) = only_copies().await;
    // One loses the length of its first entry and a bundle. The other loses every record that names that bundle.
    damage(&rig, 0, [1]);
    let damaged = damage_body(&rig, 0, &bundle);
    damage_stamps(&rig, 1, &bundle);
    (0..2).for_each(|archive| remove_index(&rig, archive));
    let _archives = [rig.spawn(0), rig.spawn(1)];
    assert_salvaged(&rig, &payments, &damaged).await;
    assert_eq!(rig.catch_up(1).await.confirmed, payments.len() as u64);
}

#[tokio::test]
async fn a_salvage_survives_kills_and_draws_on_an_archive_that_still_runs_on_its_damaged_journal() {
    let (rig, payments, bundle) = only_copies().await;
    let damaged = damage_stamps(&rig, 0, &bundle);
    damage_body(&rig, 1, &bundle);
    // Later records too, in the same pages as those that are wanted.
    damage_stamps(&rig, 1, &rig.committee.bundle(payments[180..200].to_vec()));
    remove_index(&rig, 0);
    for life in 0..20 {
        let _archive = rig.spawn(0);
        tokio::time::sleep(Duration::from_millis(10 * life)).await;
    }
    let _archives = [rig.spawn(0), rig.spawn(1)];
    assert_salvaged(&rig, &payments, &damaged).await;
}

#[tokio::test]
async fn an_old_backup_of_another_archive_gives_what_was_lost() {
    let (rig, payments, bundle) = only_copies().await;
    let (backup, damaged) = (rig.data(0).join("damaged-9"), damage_body(&rig, 0, &bundle));
    let end = find(&rig, 1, &bundle.body().0)[0] + bundle.body().0.len();
    remove_index(&rig, 0);
    let archive = rig.spawn(0);
    eventually("it is set aside", async || rig.data(0).join("damaged-1").exists().then_some(())).await;
    drop(archive);
    DataFolder::write_number(&backup).unwrap();
    fs::write(backup.join(FILE), &fs::read(journal(&rig, 1)).unwrap()[..end]).unwrap();
    let _archive = rig.spawn(0);
    assert_salvaged(&rig, &payments, &damaged).await;
}

#[tokio::test]
async fn a_second_backup_under_the_same_number_is_salvaged_beside_the_first() {
    let (rig, ..) = only_copies().await;
    let bytes = fs::read(journal(&rig, 1)).unwrap();
    for (name, contents) in [("salvaged-9", &b"the first"[..]), ("damaged-9", &bytes)] {
        DataFolder::write_number(&rig.data(0).join(name)).unwrap();
        fs::write(rig.data(0).join(name).join(FILE), contents).unwrap();
    }
    let _archives = [rig.spawn(0), rig.spawn(1)];
    let kept = |name| fs::read(rig.data(0).join(name).join(FILE)).ok();
    assert!(eventually("it is salvaged", async || kept("salvaged-10")).await == bytes);
    assert_eq!(kept("salvaged-9").unwrap(), b"the first");
}

#[tokio::test]
async fn the_only_archive_waits_and_when_told_to_skip_loses_only_what_was_damaged() {
    let (rig, mut payments, bundle) = only_copies().await;
    let (damaged, lost) = (damage_body(&rig, 0, &bundle), payments.pop().unwrap());
    remove_index(&rig, 0);
    let archive = rig.spawn(0);
    eventually("it says why it waits", async || {
        let reason = rig.request("/ready").send().await.ok()?.text().await.ok()?;
        reason.contains("salvaging a damaged journal: 5 logs").then_some(())
    })
    .await;
    let status = rig.get::<PaymentStatus>(&format!("/v1/payments/{}", rig.id(&lost))).await;
    assert_eq!(status.unwrap_err().code, "catching_up");
    drop(archive);

    rig.allow_skipping(0);
    rig.write_off(1);
    let _archive = rig.start(0).await;
    assert!(rig.catch_up(0).await.horizon > Some(lost.terms.issued_at));
    for payment in &payments {
        assert_eq!(rig.state(payment).await, State::Confirmed);
    }
    assert!(fs::read(rig.data(0).join("salvaged-1").join(FILE)).unwrap() == damaged);
}

/// The only archive has lost a bundle. All its voters have pruned it but the last validator, which is away.
async fn salvage_with_a_validator_away() -> (Rig, Payment) {
    let rig = Rig::new().await;
    rig.write_off(1);
    let (archive, payment) = (rig.start(0).await, rig.payment(0, 1, 0, 1));
    let bundle = rig.stamp(&[payment], 1..6, &[]);
    rig.committee.seal(5, Vec::new());
    rig.catch_up(0).await;
    for log in &rig.committee.logs[..5] {
        let sealed = log.lock().next();
        eventually("it is acknowledged", async || (log.lock().archived >= sealed).then_some(())).await;
        log.lock().prune();
    }
    archive.stop();
    damage_body(&rig, 0, &bundle);
    remove_index(&rig, 0);
    rig.committee.logs[5].go_away();
    (rig, payment)
}

#[tokio::test]
async fn a_salvage_that_may_skip_waits_for_a_validator_that_is_away() {
    let (rig, payment) = salvage_with_a_validator_away().await;
    rig.allow_skipping(0);
    let _archive = rig.spawn(0);
    eventually("it has skipped, or chosen to wait", async || {
        let response = rig.request("/ready").send().await.ok()?;
        let is_ready = response.status().is_success();
        (is_ready || response.text().await.ok()?.contains("until validator 5 says")).then_some(())
    })
    .await;
    rig.committee.logs[5].come_back();
    assert!(rig.catch_up(0).await.validators.iter().all(|log| log.whole_since.is_none()));
    assert_eq!(rig.state(&payment).await, State::Confirmed);
}

#[tokio::test]
async fn a_salvage_skips_the_damaged_record_of_a_validator_that_is_named_as_gone() {
    let (rig, _) = salvage_with_a_validator_away().await;
    rig.skip_lost_history(0, "[5]");
    let _archive = rig.spawn(0);
    let status = eventually("it is ready", async || {
        rig.request("/v1/status").send().await.ok()?.json::<Status>().await.ok().filter(|it| it.ready)
    });
    assert!(status.await.validators[5].whole_since.is_some());
}

/// The damaged journal has no sign that validator 5 stamped the bundle.
#[tokio::test]
async fn a_salvage_waits_for_a_validator_whose_stamp_it_has_never_read() {
    let rig = Rig::new().await;
    rig.write_off(1);
    rig.committee.logs[5].go_away();
    let (archive, payment) = (rig.spawn(0), rig.payment(0, 1, 0, 1));
    let bundle = rig.stamp(&[payment], 0..6, &[]);
    for log in &rig.committee.logs[..5] {
        let sealed = log.lock().next();
        eventually("it is acknowledged", async || (log.lock().archived >= sealed).then_some(())).await;
        log.lock().prune();
    }
    archive.stop();
    damage_body(&rig, 0, &bundle);
    remove_index(&rig, 0);
    rig.allow_skipping(0);
    let _archive = rig.spawn(0);
    rig.waits_because("until validator 5 says").await;
    rig.committee.logs[5].come_back();
    assert!(rig.catch_up(0).await.validators.iter().all(|log| log.whole_since.is_none()));
    assert_eq!(rig.state(&payment).await, State::Confirmed);
}

#[tokio::test]
async fn a_validator_that_is_named_as_gone_is_still_asked_for_a_bundle_if_it_is_up() {
    let mut lost = None;
    let (rig, payment) = bundle_only_at_the_last_validator(|rig| {
        lost = Some(rig.stamp(&[rig.payment(2, 3, 0, 1)], 1..6, &[]));
    })
    .await;
    damage_body(&rig, 1, &lost.unwrap());
    rig.skip_lost_history(0, "[5]");
    let _archives = [rig.spawn(1), rig.spawn(0)];
    assert_eq!(rig.state(&payment).await, State::Confirmed);
}

/// Only validator 5 has a bundle, and is away. The second archive has the records that stamp it, and the first is to refill.
/// If `has_hole`, neither has the beginning of that validator's log.
async fn refill_waits_for_a_bundle_that_is_away(has_hole: bool) {
    let rig = Rig::new().await;
    let logs = &rig.committee.logs;
    if has_hole {
        rig.committee.seal(5, Vec::new());
        let mut log = logs[5].lock();
        log.archived = log.next();
        log.prune();
    }
    (0..2).for_each(|archive| rig.allow_skipping(archive));
    let (archive, other, payment) = (rig.spawn(0), rig.start(1).await, rig.payment(0, 1, 0, 1));
    let bundle = rig.stamp(&[payment], 1..6, &[]);
    for log in &logs[..5] {
        let sealed = log.lock().next();
        eventually("it is acknowledged", async || (log.lock().archived >= sealed).then_some(())).await;
        log.lock().prune();
    }
    rig.catch_up(1).await;
    drop(archive);
    other.stop();
    damage_body(&rig, 1, &bundle);
    fs::remove_dir_all(rig.data(0)).unwrap();
    logs[5].go_away();

    let _archives = [rig.spawn(1), rig.spawn(0)];
    eventually("it has skipped, or chosen to wait", async || {
        let response = rig.request("/ready").send().await.ok()?;
        let is_ready = response.status().is_success();
        (is_ready || response.text().await.ok()?.contains("until validator 5 says")).then_some(())
    })
    .await;
    logs[5].come_back();
    assert!(rig.catch_up(0).await.validators[..5].iter().all(|log| log.whole_since.is_none()));
    assert_eq!(rig.state(&payment).await, State::Confirmed);
}

#[tokio::test]
async fn a_refill_skips_no_record_whose_bundle_is_at_a_validator_that_is_away() {
    refill_waits_for_a_bundle_that_is_away(false).await;
}

#[tokio::test]
async fn a_refill_skips_no_record_whose_bundle_lies_beyond_a_hole_in_another_log() {
    refill_waits_for_a_bundle_that_is_away(true).await;
}

/// The second archive has a payment's five records, and its bundle is damaged. Every voter has pruned it but validator 5, which has
/// pruned only what `before` puts in its log. The first archive has an empty disk, and may skip.
async fn bundle_only_at_the_last_validator(before: impl FnOnce(&Rig)) -> (Rig, Payment) {
    let rig = Rig::silent().await;
    before(&rig);
    let (logs, payment) = (&rig.committee.logs, rig.payment(0, 1, 0, 1));
    let kept_from = logs[5].lock().next();
    // More than a follower reads ahead of a record that waits.
    (0..1600).for_each(|_| rig.committee.seal(5, Vec::new()));
    let bundle = rig.stamp(&[payment], 1..6, &[]);
    let sealed: Vec<_> = logs[..5].iter().map(|log| log.lock().next()).chain([kept_from]).collect();
    rig.start_heartbeats(0..6);
    rig.start(1).await.stop();
    for (log, sealed) in logs.iter().zip(sealed) {
        let mut log = log.lock();
        log.archived = sealed;
        log.prune();
    }
    damage_body(&rig, 1, &bundle);
    rig.allow_skipping(0);
    (rig, payment)
}

#[tokio::test]
async fn a_refill_skips_no_record_whose_bundle_lies_beyond_a_lost_bundle_in_another_log() {
    let mut lost = None;
    let (rig, payment) = bundle_only_at_the_last_validator(|rig| {
        lost = Some(rig.stamp(&[rig.payment(2, 3, 0, 1)], 1..6, &[]));
    })
    .await;
    damage_body(&rig, 1, &lost.unwrap());
    let _archives = [rig.spawn(1), rig.spawn(0)];
    assert_eq!(rig.state(&payment).await, State::Confirmed);
}

/// The other archive is salvaging, and offers the second record of validator 5 long before it can give it.
#[tokio::test]
async fn a_refill_skips_no_record_whose_bundle_lies_beyond_a_record_that_is_slow_to_come() {
    let (rig, payment) =
        bundle_only_at_the_last_validator(|rig| (0..2).for_each(|_| rig.committee.seal(5, Vec::new()))).await;
    let log = rig.committee.logs[5].lock().log.clone();
    // If it knew which record stamps the bundle, it would ask that validator itself.
    for record in [&log[0], log.iter().find(|record| !record.stamps.is_empty()).unwrap()] {
        damage(&rig, 1, find(&rig, 1, &wire::encode(record)));
    }
    remove_index(&rig, 1);
    let (other, _archive) = (rig.spawn(1), rig.spawn(0));
    let status = eventually("it is ready", async || {
        rig.request("/v1/status").send().await.ok()?.json::<Status>().await.ok().filter(|it| it.ready)
    });
    assert!(status.await.validators[..5].iter().all(|log| log.whole_since.is_none()), "it has made holes");

    drop(other);
    rig.allow_skipping(1);
    let _other = rig.spawn(1);
    assert_eq!(rig.state(&payment).await, State::Confirmed);
}

pub async fn alarm_becomes(rig: &Rig, archive: usize, value: u8) {
    let url = format!("{}/metrics", rig.committee.url(archive));
    eventually("the alarm changes", async || {
        let metrics = rig.http.get(&url).send().await.ok()?.text().await.ok()?;
        metrics.contains(&format!("archive_damaged {value}")).then_some(())
    })
    .await;
}

#[tokio::test]
async fn rot_is_found_and_mended_before_the_other_disk_is_lost() {
    let (rig, payments, bundle) = only_copies().await;
    let whole = fs::read(journal(&rig, 0)).unwrap();
    damage_body(&rig, 0, &bundle);
    for round in payments[..200].chunks(20) {
        damage_stamps(&rig, 0, &rig.committee.bundle(round.to_vec()));
    }
    rig.committee.forget_bodies();
    let _archive = rig.start(0).await;
    alarm_becomes(&rig, 0, 1).await;

    let other = rig.spawn(1);
    // The alarm is about what has been found, so it may also fall before the reading has come to the last damage.
    let is_whole = || fs::read(journal(&rig, 0)).unwrap().starts_with(&whole);
    eventually("all is mended", async || is_whole().then_some(())).await;
    alarm_becomes(&rig, 0, 0).await;
    drop(other);
    rig.catch_up(0).await;
    assert_has_all(&rig, &mut Bank { index: 1, ..Bank::default() }, &payments).await;
    assert!(fs::read(journal(&rig, 0)).unwrap().starts_with(&whole));
}

/// To each, the other is just like a liar who says that it is ready and withholds the bundle.
#[tokio::test]
async fn rot_that_no_archive_can_mend_leaves_all_else_served() {
    let (rig, mut payments, bundle) = only_copies().await;
    let lost = payments.pop().unwrap();
    (0..2).for_each(|archive| _ = damage_body(&rig, archive, &bundle));
    let _archive = rig.start(0).await;
    alarm_becomes(&rig, 0, 1).await;
    let _other = rig.spawn(1);
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert!((0..2).all(|archive| !rig.data(archive).join("damaged-1").exists()));

    alarm_becomes(&rig, 1, 1).await;
    rig.catch_up(1).await;
    for payment in &payments {
        assert_eq!(rig.state(payment).await, State::Confirmed);
    }
    let status = rig.get::<PaymentStatus>(&format!("/v1/payments/{}", rig.id(&lost))).await;
    assert_eq!(status.unwrap_err().code, "damaged");
}

#[tokio::test]
async fn nothing_is_skipped_that_another_archive_has_only_in_its_damaged_journal() {
    let (rig, mut payments, bundle) = only_copies().await;
    payments.pop();
    for archive in 0..2 {
        damage_body(&rig, archive, &bundle);
        remove_index(&rig, archive);
    }
    damage_stamps(&rig, 0, &rig.committee.bundle(payments[180..200].to_vec()));
    rig.allow_skipping(0);
    let (other, _archive) = (rig.spawn(1), rig.spawn(0));
    eventually("it skips what both have lost", async || {
        rig.request("/v1/status").send().await.ok()?.json::<Status>().await.ok()?.horizon
    })
    .await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(!rig.data(0).join("salvaged-1").exists(), "it has skipped the rest too");

    drop(other);
    rig.allow_skipping(1);
    let _other = rig.spawn(1);
    rig.catch_up(0).await;
    assert_has_all(&rig, &mut Bank { index: 1, ..Bank::default() }, &payments).await;
}

/// Both archives have lost the bundle of the last payment, which is taken off the list. The first has lost more.
async fn skips_only_that_payment(lose_more: impl Fn(&Rig, &[Payment])) {
    let (rig, mut payments, bundle) = only_copies().await;
    payments.pop();
    for archive in 0..2 {
        damage_body(&rig, archive, &bundle);
        remove_index(&rig, archive);
        rig.allow_skipping(archive);
    }
    lose_more(&rig, &payments);
    let archive = rig.spawn(0);
    rig.waits_because("nothing is skipped until archive-1 says what it holds").await;
    drop(archive);

    // The second salvages its journal alone.
    let network = rig.data(0).with_file_name("network.toml");
    let both = fs::read(&network).unwrap();
    rig.write_off(0);
    let other = rig.start(1).await;
    other.stop();
    fs::write(network, both).unwrap();

    let _other = rig.start(1).await;
    let _archive = rig.start(0).await;
    assert_has_all(&rig, &mut Bank { index: 1, ..Bank::default() }, &payments).await;
}

#[tokio::test]
async fn a_refill_skips_only_the_hole_that_the_other_archive_has() {
    skips_only_that_payment(|rig, _| fs::remove_dir_all(rig.data(0)).unwrap()).await;
}

#[tokio::test]
async fn a_salvage_that_may_skip_still_takes_what_the_other_archive_has() {
    skips_only_that_payment(|rig, payments| {
        damage_stamps(rig, 0, &rig.committee.bundle(payments[180..200].to_vec()));
    })
    .await;
}

/// Both archives have the same damage. The second goes on serving, and the first is to salvage and may skip.
async fn one_salvaged_at_a_time(damage: fn(&Rig, usize, &Bundle) -> Vec<u8>) -> (Rig, Vec<Payment>, Process) {
    let (rig, mut payments, bundle) = only_copies().await;
    payments.pop();
    (0..2).for_each(|archive| _ = damage(&rig, archive, &bundle));
    let other = rig.start(1).await;
    remove_index(&rig, 0);
    rig.allow_skipping(0);
    (rig, payments, other)
}

#[tokio::test]
async fn a_salvage_skips_records_that_a_serving_archive_has_damaged_too() {
    let (rig, payments, _other) = one_salvaged_at_a_time(damage_stamps).await;
    let _archive = rig.start(0).await;
    assert_has_all(&rig, &mut Bank { index: 1, ..Bank::default() }, &payments).await;
}

#[tokio::test]
async fn a_salvage_skips_only_the_bundle_that_a_serving_archive_has_damaged_too() {
    let (rig, payments, _other) = one_salvaged_at_a_time(damage_body).await;
    damage_body(&rig, 0, &rig.committee.bundle(payments[100..120].to_vec()));
    damage_stamps(&rig, 0, &rig.committee.bundle(payments[180..200].to_vec()));
    let _archive = rig.start(0).await;
    assert_has_all(&rig, &mut Bank { index: 1, ..Bank::default() }, &payments).await;
}

/// Meanwhile it reads that validator's next records from the other archive, and they wait for the bundle.
#[tokio::test]
async fn a_salvage_that_has_read_ahead_skips_once_the_validator_is_back() {
    let (rig, payments, _other) = one_salvaged_at_a_time(damage_body).await;
    rig.committee.logs[0].go_away();
    let _archive = rig.spawn(0);
    rig.waits_because("until validator 0 says").await;
    rig.committee.logs[0].come_back();
    rig.catch_up(0).await;
    assert_has_all(&rig, &mut Bank { index: 1, ..Bank::default() }, &payments).await;
}

#[tokio::test]
async fn no_record_is_skipped_that_waits_in_another_salvage_for_this_archives_bundle() {
    let (rig, mut payments, bundle) = only_copies().await;
    // Both have lost earlier records, which holds up the second until it may skip too.
    let earlier = rig.committee.bundle(payments.drain(60..80).collect());
    for archive in 0..2 {
        damage_stamps(&rig, archive, &earlier);
        remove_index(&rig, archive);
    }
    damage_stamps(&rig, 0, &bundle);
    damage_body(&rig, 1, &bundle);
    rig.committee.forget_bodies();
    rig.allow_skipping(0);
    let (other, _archive) = (rig.spawn(1), rig.spawn(0));
    eventually("it skips what both have lost", async || {
        rig.request("/v1/status").send().await.ok()?.json::<Status>().await.ok()?.horizon
    })
    .await;
    // Time enough for another skip. On a slow machine this shows less, and does not fail.
    tokio::time::sleep(Duration::from_secs(8)).await;
    assert!(!rig.data(0).join("salvaged-1").exists(), "it has skipped the rest too");

    drop(other);
    rig.allow_skipping(1);
    let _other = rig.spawn(1);
    for payment in &payments {
        assert_eq!(rig.state(payment).await, State::Confirmed);
    }
    // Half of the earlier payments keep three votes on a bundle of their own, which therefore stays open.
    assert_has_all_beside(&rig, &mut Bank { index: 1, ..Bank::default() }, &payments, 1).await;
    assert_eq!(rig.catch_up(1).await.confirmed, payments.len() as u64);
}

#[tokio::test]
async fn rot_that_the_writer_meets_before_the_scrubber_is_mended_without_an_exit() {
    let rig = Rig::new().await;
    let payment = rig.payment(0, 1, 0, 1);
    let bundle = rig.stamp(&[payment], 0..4, &[]);
    // After a restart the bundle is not in memory.
    rig.start(0).await.stop();
    let _archives = [rig.start(1).await, rig.start(0).await];
    let (at, file) =
        (find(&rig, 0, &bundle.body().0)[0], fs::File::options().write(true).open(journal(&rig, 0)));
    file.unwrap().write_all_at(&[!bundle.body().0[0]], at as u64).unwrap();

    rig.stamp(&[payment], [4], &[]);
    eventually("it confirms the payment", async || {
        let response = rig.request(&format!("/v1/payments/{}", rig.id(&payment))).send().await.ok()?;
        (response.json::<PaymentStatus>().await.ok()?.state == State::Confirmed).then_some(())
    })
    .await;
    assert!(!rig.data(0).join("damaged-1").exists());
}

/// The other archive goes on naming that record as the newest of its log, so it is compared again at every start.
#[tokio::test]
async fn rot_in_the_last_record_of_a_stopped_log_does_not_stop_the_archive() {
    let rig = Rig::silent().await;
    rig.start_heartbeats(0..5);
    rig.committee.seal(5, Vec::new());
    let archives = [rig.start(0).await, rig.start(1).await];
    let page: LogPage = rig.get("/v1/validators/5/log").await.unwrap();
    archives.into_iter().for_each(|archive| archive.stop());
    // In both, so that neither is mended first.
    (0..2).for_each(|archive| _ = damage(&rig, archive, find(&rig, archive, &page.records[0].0)));
    let _other = rig.start(1).await;

    // The last vote can come only through the other archive, and so only after that has named its newest records.
    rig.committee.logs[4].go_away();
    let payment = rig.payment(0, 1, 0, 1);
    rig.stamp(&[payment], 0..5, &[]);
    let _archive = rig.spawn(0);
    assert_eq!(rig.state(&payment).await, State::Confirmed);
    alarm_becomes(&rig, 0, 1).await;
}

#[tokio::test]
async fn an_archive_stops_when_it_is_told_to_while_it_reads_its_disk_at_the_start() {
    let rig = Rig::new().await;
    // It takes no room, and an hour or more to search for entries.
    DataFolder::write_number(&rig.data(0).join("damaged-1")).unwrap();
    fs::File::create(rig.data(0).join("damaged-1").join(FILE)).unwrap().set_len(1 << 32).unwrap();
    let mut archive = rig.spawn(0);
    eventually("it has begun", async || journal(&rig, 0).exists().then_some(())).await;
    drop(archive.0.stdin.take());
    assert!(eventually("it stops", async || archive.0.try_wait().unwrap()).await.success());
}

/// Record 1 of five logs stamps a bundle, and validator 0 has pruned that. The damage is to hold up the logs in `held`, and no other.
async fn holds_up_only(held: std::ops::Range<usize>, hurt: impl Fn(&Rig, &Bundle) -> Vec<u8>) {
    let rig = Rig::silent().await;
    let logs = &rig.committee.logs;
    (0..6).for_each(|validator| rig.committee.seal(validator, Vec::new()));
    let bundle = rig.stamp(&[rig.payment(77, 1, 0, 1)], 0..5, &[]);
    rig.start_heartbeats(0..6);
    let archive = rig.start(0).await;
    eventually("it is acknowledged", async || (logs[0].lock().archived > 1).then_some(())).await;
    logs[0].lock().prune();
    archive.stop();
    hurt(&rig, &bundle);
    let archive = rig.spawn(0);
    alarm_becomes(&rig, 0, 1).await;
    let goes_on = async |validator: usize| {
        let sealed = logs[validator].lock().next();
        eventually("it goes on", async || (logs[validator].lock().archived > sealed).then_some(())).await;
    };
    for validator in (0..6).filter(|validator| !held.contains(validator)) {
        goes_on(validator).await;
    }
    // These validators go by the highest word that they have had.
    for log in &logs[held] {
        let word = || std::mem::take(&mut log.lock().archived);
        eventually("its word stops at record 1", async || (word() == 1).then_some(())).await;
    }

    // A salvage gets it from those validators, and then they may prune.
    archive.stop();
    remove_index(&rig, 0);
    let _archive = rig.start(0).await;
    goes_on(1).await;
}

#[tokio::test]
async fn an_archive_lets_no_validator_prune_a_bundle_that_it_knows_to_be_damaged() {
    holds_up_only(1..5, |rig, bundle| damage_body(rig, 0, bundle)).await;
}

#[tokio::test]
async fn an_archive_lets_no_validator_prune_a_record_that_it_knows_to_be_damaged() {
    holds_up_only(1..2, |rig, _| {
        let record = wire::encode(&rig.committee.logs[1].lock().log[1]);
        damage(rig, 0, find(rig, 0, &record))
    })
    .await;
}

#[tokio::test]
async fn a_validator_is_shown_its_newest_seal_though_that_is_still_in_the_damaged_journal() {
    let (rig, _, bundle) = only_copies().await;
    rig.committee.logs.iter().for_each(|log| log.go_away());
    let info = &rig.network().file().archives[0];
    let newest = async || {
        let _archive = rig.spawn(0);
        eventually("it answers", async || {
            let link = tallyline_link::connect(&info.address, &info.link_key, None, MAX_FRAME_BYTES).await;
            let (mut answers, mut questions) = link.ok()?.split();
            questions.send(&ToArchive::NewestSeal(ValidatorIndex(0))).await.ok()?;
            answers.next::<FromArchive>().await.ok()
        })
        .await
    };
    let before = newest().await;
    damage_stamps(&rig, 0, &bundle);
    remove_index(&rig, 0);
    assert_eq!(newest().await, before);
    assert!(rig.data(0).join("damaged-1").exists());
}

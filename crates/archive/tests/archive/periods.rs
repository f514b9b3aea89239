//! Archives whose history has been packed into periods, when the validators have pruned it.

use std::fs;
use std::path::PathBuf;

use tallyline_protocol::{Payment, wire};

use crate::faults::{acknowledged_and_pruned, assert_has_all, pay};
use crate::process::Process;
use crate::rig::{Bank, Rig, eventually};
use crate::salvage::alarm_becomes;

pub fn files(rig: &Rig, archive: usize, extension: &str) -> Vec<PathBuf> {
    let all = fs::read_dir(rig.data(archive).join("journal")).unwrap().map(|file| file.unwrap().path());
    let mut files = Vec::from_iter(all.filter(|path| path.extension().is_some_and(|it| it == extension)));
    files.sort();
    files
}

/// Waits until all that an archive has now is in periods.
pub async fn packs_all(rig: &Rig, archive: usize) {
    rig.catch_up(archive).await;
    let plain = files(rig, archive, "journal");
    eventually("it has packed them", async || plain.iter().all(|it| !it.exists()).then_some(())).await;
}

/// The first archive is killed after each lot of payments, and so at any step of its packing.
async fn packed() -> (Rig, Vec<Payment>, [Process; 2]) {
    let (rig, mut payments) = (Rig::new().await, Vec::new());
    (0..2).for_each(|archive| rig.configure(archive, "period_kib", "8"));
    let other = rig.start(1).await;
    for round in 0..6 {
        let _killed = rig.start(0).await;
        payments.extend(pay(&rig, round));
        rig.catch_up(0).await;
    }
    let archive = rig.spawn(0);
    rig.catch_up(1).await;
    acknowledged_and_pruned(&rig).await;
    rig.committee.forget_bodies();
    packs_all(&rig, 0).await;
    packs_all(&rig, 1).await;
    (rig, payments, [archive, other])
}

pub async fn assert_whole(rig: &Rig, payments: &[Payment]) {
    assert!(rig.catch_up(0).await.validators.iter().all(|log| log.whole_since.is_none()));
    assert_has_all(rig, &mut Bank { index: 1, ..Bank::default() }, payments).await;
}

/// Flips a bit where the first archive's periods have these bytes.
pub fn damage(rig: &Rig, wanted: &[u8]) {
    let find = |path: PathBuf| {
        let bytes = fs::read(&path).unwrap();
        Some((bytes.windows(wanted.len()).position(|it| it == wanted)?, bytes, path))
    };
    let (at, mut bytes, path) = files(rig, 0, "period").into_iter().find_map(find).unwrap();
    bytes[at] ^= 1;
    fs::write(path, bytes).unwrap();
}

#[tokio::test]
async fn periods_answer_give_a_lost_index_back_and_fill_a_new_disk() {
    let (rig, payments, [archive, other]) = packed().await;
    assert_whole(&rig, &payments).await;
    drop((archive, other));
    fs::remove_dir_all(rig.data(0).join("index")).unwrap();
    let archive = rig.spawn(0);
    assert_whole(&rig, &payments).await;
    let _other = rig.start(1).await;
    let _archive = rig.replace_disk(0, archive).await;
    assert_whole(&rig, &payments).await;
}

#[tokio::test]
async fn a_rotten_record_and_bundle_in_a_period_are_mended() {
    let (rig, payments, [archive, other]) = packed().await;
    drop((archive, other));
    damage(&rig, &rig.committee.logs[2].lock().log[1].seal.signature.0);
    damage(&rig, &wire::encode(&payments[70].signature));
    let _archive = rig.spawn(0);
    // A scan begins at any file, so it may find the bundle long before the records.
    eventually("it has found both", async || (files(&rig, 0, "damaged").len() >= 2).then_some(())).await;
    let other = rig.spawn(1);
    alarm_becomes(&rig, 0, 0).await;
    // What was mended is now the only copy.
    let _other = rig.replace_disk(1, other).await;
    assert_eq!(rig.catch_up(1).await.confirmed, payments.len() as u64);
    assert_whole(&rig, &payments).await;
    assert!(!rig.data(0).join("salvaged-1").exists());
}

#[tokio::test]
async fn an_archive_is_not_ready_while_its_own_disk_is_known_to_be_damaged() {
    let (rig, payments, archives) = packed().await;
    drop(archives);
    rig.write_off(1);
    damage(&rig, &wire::encode(&payments[70].signature));
    let _archive = rig.spawn(0);
    rig.waits_because("part of its journal is damaged").await;
}

#[tokio::test]
async fn a_journal_that_has_lost_a_period_is_salvaged_from_the_rest_and_packed() {
    let (rig, payments, [archive, _other]) = packed().await;
    drop(archive);
    let periods = files(&rig, 0, "period");
    fs::remove_file(&periods[periods.len() / 3]).unwrap();
    fs::remove_dir_all(rig.data(0).join("index")).unwrap();
    let _archive = rig.spawn(0);
    assert_whole(&rig, &payments).await;
    eventually("it is salvaged", async || rig.data(0).join("salvaged-1").exists().then_some(())).await;
    packs_all(&rig, 0).await;
}

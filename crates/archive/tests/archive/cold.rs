//! An archive whose old periods are only in cold storage, when the validators have pruned them.
//!
//! The storage is a folder. To use a bucket, name it in `COLD_PLACE`, and set the `AWS_` variables.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::process::Command;

use tallyline_api::archive::{PaymentStatus, Proof, State};
use tallyline_cold::{ColdStore, PIECES};
use tallyline_protocol::{Payment, wire};

use crate::faults::{acknowledged_and_pruned, copy, pay};
use crate::periods::{assert_whole, damage, files, packs_all};
use crate::process::Process;
use crate::rig::{Rig, eventually};
use crate::salvage::alarm_becomes;

struct Moved {
    rig: Rig,
    payments: Vec<Payment>,
    place: PathBuf,
}

fn holds(bytes: &[u8], payment: &Payment) -> bool {
    bytes.windows(64).any(|it| it == &wire::encode(&payment.signature)[..])
}

impl Moved {
    /// The first archive is killed after each lot of payments, and so at any step of its moving.
    async fn new(local_periods_mib: u64) -> (Self, [Process; 2]) {
        Self::at(std::env::var_os("COLD_PLACE").map(PathBuf::from), local_periods_mib).await
    }

    async fn at(bucket: Option<PathBuf>, local_periods_mib: u64) -> (Self, [Process; 2]) {
        let rig = Rig::new().await;
        let folder = rig.data(0).with_file_name("cold");
        fs::create_dir(&folder).unwrap();
        fs::write(folder.join("mounted"), "").unwrap();
        let own = folder.parent().and_then(Path::file_name).unwrap();
        let place = bucket.map_or(folder.clone(), |it| it.join(format!("test{}", own.display())));
        rig.configure(0, "period_kib", "8");
        rig.configure(0, "cold", &format!("{place:?}"));
        rig.configure(0, "local_periods_mib", &local_periods_mib.to_string());
        let (other, mut payments) = (rig.start(1).await, Vec::new());
        for round in 0..5 {
            let _killed = rig.start(0).await;
            payments.extend(pay(&rig, round));
            rig.catch_up(0).await;
        }
        let (archive, moved) = (rig.spawn(0), Self { rig, payments, place });
        moved.rig.catch_up(1).await;
        acknowledged_and_pruned(&moved.rig).await;
        moved.rig.committee.forget_bodies();
        moved.saves_all().await;
        (moved, [archive, other])
    }

    async fn metric(&self, name: &str) -> u64 {
        let read = async || {
            let all = self.rig.request("/metrics").send().await.ok()?.text().await.ok()?;
            all.lines().find_map(|it| it.strip_prefix(&format!("tallyline_archive_{name} "))?.parse().ok())
        };
        eventually("it gives its metrics", read).await
    }

    /// Waits until cold storage has an index, and the periods, of all that the archive has now.
    async fn saves_all(&self) {
        packs_all(&self.rig, 0).await;
        let end = self.metric("journal_bytes").await;
        eventually("it has saved them", async || {
            (self.metric("cold_index_bytes").await >= end).then_some(())
        })
        .await;
    }

    async fn lets_go_of_all(&self) {
        let periods = files(&self.rig, 0, "period");
        eventually("they are gone", async || periods.iter().all(|it| !it.exists()).then_some(())).await;
    }

    fn periods(&self) -> ColdStore {
        ColdStore::new(self.place.clone(), format!("{}-periods", self.rig.network().id()))
    }

    fn catalogues(&self) -> ColdStore {
        let network = self.rig.network();
        ColdStore::new(
            self.place.clone(),
            format!("{}-{}", network.id(), network.file().archives[0].link_key),
        )
    }

    /// The objects that have this payment, by their names.
    fn objects_with(&self, payment: &Payment) -> BTreeMap<String, Vec<u8>> {
        let (store, mut objects) = (self.periods(), BTreeMap::new());
        for name in store.list(PIECES).unwrap().iter().map(|it| format!("{PIECES}/{}", it.name)) {
            let bytes = store.get(&name).unwrap();
            objects.extend(holds(&bytes, payment).then(|| (name, bytes.to_vec())));
        }
        assert!(!objects.is_empty());
        objects
    }

    async fn assert_unavailable(&self, payment: &Payment) {
        let path = format!("/v1/payments/{}", self.rig.id(payment));
        let status = self.rig.get::<PaymentStatus>(&path).await.unwrap_err();
        let receipt = self.rig.get::<Proof>(&format!("{path}/receipt")).await.unwrap_err();
        assert_eq!([(status.status, status.retry), (receipt.status, receipt.retry)], [(503, true); 2]);
    }

    async fn is_ready(&self) -> bool {
        self.rig.request("/ready").send().await.is_ok_and(|it| it.status().is_success())
    }

    async fn becomes_ready(&self) {
        eventually("it is ready", async || self.is_ready().await.then_some(())).await;
    }

    fn assert_not_salvaged(&self) {
        assert!(["damaged-1", "salvaged-1"].iter().all(|it| !self.rig.data(0).join(it).exists()));
    }
}

#[tokio::test]
async fn moved_periods_answer_and_fill_another_archive() {
    let (moved, [archive, other]) = Moved::new(0).await;
    let rig = &moved.rig;
    moved.lets_go_of_all().await;
    archive.stop();
    let _archive = rig.spawn(0);
    assert_whole(rig, &moved.payments).await;
    let _other = rig.replace_disk(1, other).await;
    assert_eq!(rig.catch_up(1).await.confirmed, moved.payments.len() as u64);
    moved.assert_not_salvaged();
}

/// The first payment's period is lost and the other archive is down, so a replay or a refill could not get past it.
#[tokio::test]
async fn a_lost_index_and_a_lost_disk_come_back_without_reading_old_periods() {
    for lost in ["index", ""] {
        let (moved, archives) = Moved::new(0).await;
        let (rig, objects) = (&moved.rig, moved.objects_with(&moved.payments[0]));
        moved.lets_go_of_all().await;
        drop(archives);
        objects.keys().for_each(|name| moved.periods().delete(name).unwrap());
        fs::remove_dir_all(rig.data(0).join(lost)).unwrap();
        let archive = rig.spawn(0);
        let mut payments = [&moved.payments[..], &pay(rig, 9)].concat();
        assert_eq!(rig.state(payments.last().unwrap()).await, State::Confirmed);
        assert_eq!(rig.state(&payments[99]).await, State::Confirmed);
        moved.assert_unavailable(&payments[0]).await;
        alarm_becomes(rig, 0, 1).await;

        objects.into_iter().for_each(|(name, bytes)| moved.periods().put(&name, bytes).unwrap());
        alarm_becomes(rig, 0, 0).await;
        payments.extend(pay(rig, 10));
        assert_whole(rig, &payments).await;
        archive.stop();
        moved.assert_not_salvaged();
    }
}

#[tokio::test]
async fn a_new_disk_denies_nothing_that_came_after_its_catalogue() {
    let (moved, [archive, other]) = Moved::new(0).await;
    let rig = &moved.rig;
    drop(archive);
    let late = pay(rig, 9);
    rig.catch_up(1).await;
    let hidden = rig.payment(77, 1, 0, 1);
    let archive = {
        rig.configure(0, "period_kib", "1000000");
        rig.start(0).await
    };
    rig.post_unlogged_receipt(hidden).await;
    eventually("the other has the receipt", async || (rig.catch_up(1).await.confirmed == 121).then_some(()))
        .await;
    acknowledged_and_pruned(rig).await;
    drop((archive, other));
    fs::remove_dir_all(rig.data(0)).unwrap();

    let _archive = rig.spawn(0);
    let old = format!("/v1/payments/{}/receipt", rig.id(&moved.payments[0]));
    eventually("it gives an old receipt", async || {
        rig.request(&old).send().await.ok()?.error_for_status().ok()
    })
    .await;
    for payment in [&late[0], &hidden] {
        moved.assert_unavailable(payment).await;
    }
    assert!(!rig.request("/ready").send().await.unwrap().status().is_success());
    let _other = rig.spawn(1);
    moved.becomes_ready().await;
    assert_eq!(rig.catch_up(0).await.confirmed, 121);
    assert_eq!([rig.state(&late[0]).await, rig.state(&hidden).await], [State::Confirmed; 2]);
}

#[tokio::test]
async fn what_a_damaged_object_had_is_unavailable_until_another_archive_gives_it() {
    let (moved, archives) = Moved::new(0).await;
    let (rig, payment) = (&moved.rig, &moved.payments[0]);
    moved.lets_go_of_all().await;
    drop(archives);
    for (name, mut bytes) in moved.objects_with(payment) {
        bytes[20] ^= 1;
        moved.periods().put(&name, bytes).unwrap();
    }
    let _archive = rig.start(0).await;
    moved.assert_unavailable(payment).await;
    let _other = rig.spawn(1);
    let receipt = format!("/v1/payments/{}/receipt", rig.id(payment));
    eventually("it is mended", async || rig.get::<Proof>(&receipt).await.ok()).await;
    assert_eq!(rig.state(payment).await, State::Confirmed);
    moved.assert_not_salvaged();
}

/// Nobody asks about the lost period, and no other archive can mend it.
#[tokio::test]
async fn an_archive_is_not_ready_while_an_object_is_lost_or_known_to_be_rotten() {
    const LOST: &str = "has lost history in cold storage";
    let (moved, archives) = Moved::new(0).await;
    let (rig, store, objects) = (&moved.rig, moved.periods(), moved.objects_with(&moved.payments[0]));
    let put_back = async || {
        objects.iter().for_each(|(name, bytes)| store.put(name, bytes.clone()).unwrap());
        moved.becomes_ready().await;
    };
    moved.lets_go_of_all().await;
    drop(archives);
    rig.write_off(1);
    objects.keys().for_each(|name| store.delete(name).unwrap());
    let archive = rig.spawn(0);
    eventually("it says why it waits", async || {
        let reason = rig.request("/ready").send().await.ok()?;
        assert!(!reason.status().is_success(), "it is ready without its history");
        reason.text().await.ok()?.contains(LOST).then_some(())
    })
    .await;
    alarm_becomes(rig, 0, 1).await;
    put_back().await;

    objects.keys().for_each(|name| store.delete(name).unwrap());
    rig.waits_because(LOST).await;
    put_back().await;

    drop(archive);
    objects.iter().for_each(|(name, bytes)| store.put(name, vec![0; bytes.len()]).unwrap());
    let _archive = rig.start(0).await;
    moved.assert_unavailable(&moved.payments[0]).await;
    rig.waits_because(LOST).await;
    put_back().await;
}

#[tokio::test]
async fn a_lost_object_is_stored_again_while_its_period_is_on_the_local_disk() {
    let (moved, _archives) = Moved::new(100).await;
    let (store, objects) = (moved.periods(), moved.objects_with(&moved.payments[0]));
    let (name, bytes) = objects.first_key_value().unwrap();
    for length in [None, Some(bytes.len() - 1)] {
        length.map_or_else(|| store.delete(name), |it| store.put(name, bytes[..it].to_vec())).unwrap();
        eventually("it is back", async || store.get(name).ok().filter(|it| it == bytes)).await;
    }
    moved.becomes_ready().await;
}

/// An empty folder is all that a mount point shows while its volume is away.
#[tokio::test]
async fn nothing_is_stored_in_an_empty_folder() {
    let rig = Rig::new().await;
    let place = rig.data(0).with_file_name("cold");
    let (moved, mark) = (Moved { rig, payments: Vec::new(), place: place.clone() }, place.join("mounted"));
    let rig = &moved.rig;
    fs::create_dir(&place).unwrap();
    rig.write_off(1);
    rig.configure(0, "period_kib", "8");
    rig.configure(0, "cold", &format!("{place:?}"));
    let mut archive = rig.spawn(0);
    assert!(!eventually("a new archive refuses it", async || archive.0.try_wait().unwrap()).await.success());

    fs::write(&mark, "").unwrap();
    rig.configure(0, "period_kib", "1000000");
    drop(rig.start(0).await);
    fs::remove_dir_all(&place).and_then(|()| fs::create_dir(&place)).unwrap();
    rig.configure(0, "period_kib", "8");
    let _archive = rig.start(0).await;
    pay(rig, 0);
    packs_all(rig, 0).await;
    eventually("it says so", async || (moved.metric("cold_failing").await == 1).then_some(())).await;
    assert_eq!(fs::read_dir(&place).unwrap().count(), 0);
    fs::write(&mark, "").unwrap();
    moved.saves_all().await;
}

#[tokio::test]
async fn either_copy_of_a_stored_period_mends_the_other() {
    let (moved, archives) = Moved::new(100).await;
    let (rig, payments) = (&moved.rig, &moved.payments);
    drop(archives);
    damage(rig, &wire::encode(&payments[15].signature));
    let rotten = moved.objects_with(&payments[15]);
    let spoilt =
        Vec::from_iter(moved.objects_with(&payments[95]).into_keys().filter(|it| !rotten.contains_key(it)));
    assert!(!spoilt.is_empty());
    spoilt.iter().for_each(|name| moved.periods().put(name, "spoilt").unwrap());
    let before = files(rig, 0, "period");
    let archive = rig.spawn(0);
    eventually("the rotten copy is gone", async || before.iter().any(|it| !it.exists()).then_some(())).await;
    alarm_becomes(rig, 0, 0).await;
    drop(archive);
    rig.configure(0, "local_periods_mib", "0");
    let archive = rig.spawn(0);
    moved.lets_go_of_all().await;
    drop(archive);
    let _archive = rig.spawn(0);
    assert_whole(rig, payments).await;
    moved.assert_not_salvaged();
}

#[tokio::test]
async fn a_damaged_catalogue_and_a_damaged_index_are_passed_over() {
    let (moved, [archive, _other]) = Moved::new(0).await;
    let (rig, store) = (&moved.rig, moved.catalogues());
    drop(archive);
    let newest = format!("catalogues/{}", store.list("catalogues").unwrap().pop().unwrap().name);
    let mut bytes = store.get(&newest).unwrap().to_vec();
    // The first period's first piece gets another name, which only the MAC shows.
    let after_its_name = bytes.windows(7).position(|it| it == b".period").unwrap() + 20;
    bytes[after_its_name] ^= 1;
    store.put(&newest, bytes).unwrap();
    for piece in store.list(PIECES).unwrap() {
        store.put(&format!("{PIECES}/{}", piece.name), "spoilt").unwrap();
    }
    fs::remove_dir_all(rig.data(0)).unwrap();
    let _archive = rig.spawn(0);
    assert_whole(rig, &moved.payments).await;
    moved.assert_not_salvaged();
}

#[tokio::test]
async fn a_lost_list_and_an_old_disk_lose_no_period() {
    let (moved, [archive, other]) = Moved::new(0).await;
    let (rig, old) = (&moved.rig, moved.rig.data(0).with_file_name("old"));
    moved.lets_go_of_all().await;
    drop(archive);
    copy(&rig.data(0), &old);
    let (archive, payments) = (rig.spawn(0), [&moved.payments[..], &pay(rig, 9)].concat());
    moved.saves_all().await;
    drop((archive, other));

    fs::write(rig.data(0).join("journal/cold-files"), "rot").unwrap();
    let archive = rig.spawn(0);
    assert_whole(rig, &payments).await;
    drop(archive);

    copy(&old, &rig.data(0));
    let _archive = rig.spawn(0);
    assert_whole(rig, &payments).await;
    eventually("the newer catalogue is kept", async || moved.catalogues().list("earlier").unwrap().pop())
        .await;
}

/// A pipe that nobody writes to stands for storage that hangs, and an empty folder for a volume that is not mounted.
#[tokio::test]
async fn storage_that_hangs_or_is_away_holds_up_only_the_past() {
    let (moved, [archive, _other]) = Moved::at(None, 0).await;
    let (rig, aside) = (&moved.rig, moved.place.with_file_name("aside"));
    moved.lets_go_of_all().await;
    drop(archive);
    let objects = moved.objects_with(&moved.payments[0]);
    let path = |name: &String| moved.place.join(format!("{}-periods/{name}", rig.network().id()));
    for name in objects.keys() {
        fs::remove_file(path(name)).unwrap();
        assert!(Command::new("mkfifo").arg(path(name)).status().unwrap().success());
    }
    let archive = rig.start(0).await;
    let mut payments = [&moved.payments[..], &pay(rig, 9)].concat();
    let (_, state) = tokio::join!(moved.assert_unavailable(&payments[0]), rig.state(&payments[100]));
    assert_eq!(state, State::Confirmed);

    fs::rename(&moved.place, &aside).unwrap();
    fs::create_dir(&moved.place).unwrap();
    moved.assert_unavailable(&payments[0]).await;
    // Only an old period shows what this payment has for a rival.
    eventually("all is reviewed", async || (rig.catch_up(0).await.open_bundles == 0).then_some(())).await;
    let (reviews, rival) = (moved.metric("reviews_total").await, rig.payment(10, 2, 0, 1));
    rig.stamp(&[rival], [5], &[]);
    eventually("it has come up", async || (moved.metric("reviews_total").await > reviews).then_some(()))
        .await;
    payments.extend(pay(rig, 10));
    assert_eq!(rig.state(&payments[120]).await, State::Confirmed);
    eventually("it says so", async || (moved.metric("cold_failing").await == 1).then_some(())).await;
    assert_eq!(moved.metric("damaged").await, 0);
    rig.waits_because("cannot reach its history in cold storage").await;
    drop(archive);

    fs::remove_dir_all(&moved.place).unwrap();
    fs::rename(&aside, &moved.place).unwrap();
    objects.into_iter().for_each(|(name, bytes)| moved.periods().put(&name, bytes).unwrap());
    let _archive = rig.spawn(0);
    assert_whole(rig, &payments).await;
    assert_eq!(rig.state(&rival).await, State::Dead);
}

/// A folder in its place makes the write fail, as on a full disk.
#[tokio::test]
async fn no_period_leaves_the_disk_while_its_catalogue_cannot_be_written() {
    let (moved, [archive, _other]) = Moved::at(None, 0).await;
    let (rig, network) = (&moved.rig, moved.rig.network());
    drop(archive);
    let folder =
        moved.place.join(format!("{}-{}/catalogues", network.id(), network.file().archives[0].link_key));
    let last = moved.catalogues().list("catalogues").unwrap().pop().unwrap().name.parse::<u64>().unwrap();
    let blocked = folder.join(format!("{:020}", last + 1));
    fs::create_dir(&blocked).unwrap();
    let archive = rig.spawn(0);
    let payments = [&moved.payments[..], &pay(rig, 9)].concat();
    let is_stored = || {
        let pieces = moved.periods().list(PIECES).unwrap();
        pieces
            .iter()
            .any(|it| holds(&moved.periods().get(&format!("{PIECES}/{}", it.name)).unwrap(), &payments[100]))
    };
    packs_all(rig, 0).await;
    eventually("it has stored them", async || is_stored().then_some(())).await;
    packs_all(rig, 0).await;
    eventually("it says so", async || (moved.metric("cold_failing").await == 1).then_some(())).await;
    assert!(files(rig, 0, "period").iter().any(|it| holds(&fs::read(it).unwrap(), &payments[100])));
    fs::remove_dir(blocked).unwrap();
    moved.lets_go_of_all().await;
    let _archive = rig.replace_disk(0, archive).await;
    assert_whole(rig, &payments).await;
}

/// A socket in its place is listed, and cannot be opened.
#[tokio::test]
async fn an_object_that_gives_an_error_is_mended_and_a_catalogue_that_does_is_passed_over() {
    let (moved, [archive, _other]) = Moved::at(None, 0).await;
    let (rig, payment, network) = (&moved.rig, &moved.payments[0], moved.rig.network());
    let make_it_fail = |name: String| {
        let socket = moved.place.with_file_name("socket");
        UnixListener::bind(&socket).and_then(|_| fs::rename(socket, moved.place.join(name))).unwrap();
    };
    moved.lets_go_of_all().await;
    drop(archive);
    moved.objects_with(payment).keys().for_each(|it| make_it_fail(format!("{}-periods/{it}", network.id())));
    let newest = moved.catalogues().list("catalogues").unwrap().pop().unwrap().name;
    make_it_fail(format!("{}-{}/catalogues/{newest}", network.id(), network.file().archives[0].link_key));
    fs::remove_dir_all(rig.data(0)).unwrap();
    let _archive = rig.spawn(0);
    let receipt = format!("/v1/payments/{}/receipt", rig.id(payment));
    eventually("it is mended", async || rig.request(&receipt).send().await.ok()?.error_for_status().ok())
        .await;
}

#[tokio::test]
async fn an_archive_that_has_every_period_begins_again_in_a_new_place() {
    let (moved, [archive, other]) = Moved::at(None, 100).await;
    let rig = &moved.rig;
    drop(archive);
    fs::remove_dir_all(&moved.place).and_then(|()| fs::create_dir(&moved.place)).unwrap();
    fs::write(moved.place.join("mounted"), "").unwrap();
    let archive = rig.spawn(0);
    moved.saves_all().await;
    drop((archive, other));
    fs::remove_dir_all(rig.data(0)).unwrap();
    let _archive = rig.spawn(0);
    assert_whole(rig, &moved.payments).await;
}

#[tokio::test]
async fn no_period_leaves_the_disk_for_a_place_that_lacks_the_older_ones_and_no_index_is_built_beside_it() {
    let (moved, [archive, _other]) = Moved::at(None, 0).await;
    let (rig, volume) = (&moved.rig, moved.place.with_file_name("volume"));
    moved.lets_go_of_all().await;
    drop(archive);
    fs::rename(&moved.place, &volume).and_then(|()| fs::create_dir(&moved.place)).unwrap();
    fs::write(moved.place.join("mounted"), "").unwrap();
    let archive = rig.spawn(0);
    let payments = [&moved.payments[..], &pay(rig, 9)].concat();
    moved.saves_all().await;
    eventually("it says so", async || (moved.metric("cold_failing").await == 1).then_some(())).await;
    alarm_becomes(rig, 0, 1).await;
    drop(archive);
    assert!(files(rig, 0, "period").iter().any(|it| holds(&fs::read(it).unwrap(), &payments[100])));

    fs::remove_dir_all(rig.data(0).join("index")).unwrap();
    fs::remove_dir_all(&moved.place).and_then(|()| fs::create_dir(&moved.place)).unwrap();
    let mut archive = rig.spawn(0);
    assert!(!eventually("it exits", async || archive.0.try_wait().unwrap()).await.success());
    fs::rename(&volume, &moved.place).unwrap();
    let _archive = rig.spawn(0);
    alarm_becomes(rig, 0, 0).await;
    assert_whole(rig, &payments).await;
}

#[tokio::test]
async fn lost_catalogues_and_a_lost_copy_of_the_index_are_stored_again_at_once() {
    let (moved, [archive, other]) = Moved::new(0).await;
    let (rig, own) = (&moved.rig, moved.catalogues());
    moved.lets_go_of_all().await;
    drop(archive);
    // No further period ends, which would bring a catalogue anyway.
    rig.configure(0, "period_kib", "1000000");
    let archive = rig.spawn(0);
    moved.becomes_ready().await;
    // Time enough for it to come to rest. On a slow machine this shows less, and does not fail.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    for folder in [PIECES, "catalogues"] {
        own.list(folder).unwrap().iter().for_each(|it| own.delete(&format!("{folder}/{}", it.name)).unwrap());
        eventually("it is stored again", async || own.list(folder).unwrap().pop()).await;
    }
    drop((archive, other));
    fs::remove_dir_all(rig.data(0)).unwrap();
    let _archive = rig.spawn(0);
    let receipt = format!("/v1/payments/{}/receipt", rig.id(&moved.payments[0]));
    eventually("it has its history", async || {
        rig.request(&receipt).send().await.ok()?.error_for_status().ok()
    })
    .await;
}

#[tokio::test]
async fn no_index_is_built_from_all_history_because_a_volume_is_late() {
    let (moved, archives) = Moved::at(None, 0).await;
    moved.lets_go_of_all().await;
    drop(archives);
    fs::remove_dir_all(moved.rig.data(0).join("index")).unwrap();
    fs::remove_dir_all(&moved.place).and_then(|()| fs::create_dir(&moved.place)).unwrap();
    let mut archive = moved.rig.spawn(0);
    assert!(!eventually("it exits", async || archive.0.try_wait().unwrap()).await.success());
}

/// A copy of a running archive has such a file.
#[tokio::test]
async fn a_short_file_beside_a_whole_period_leaves_no_gap_in_cold_storage() {
    let rig = Rig::new().await;
    rig.write_off(1);
    rig.configure(0, "period_kib", "8");
    let (archive, payments) = (rig.start(0).await, pay(&rig, 0));
    packs_all(&rig, 0).await;
    drop(archive);
    fs::write(rig.data(0).join("journal/0000000000000000.journal"), "").unwrap();
    let moved = Moved { place: rig.data(0).with_file_name("cold"), rig, payments };
    fs::create_dir(&moved.place).and_then(|()| fs::write(moved.place.join("mounted"), "")).unwrap();
    moved.rig.configure(0, "cold", &format!("{:?}", moved.place));
    let _archive = moved.rig.spawn(0);
    moved.saves_all().await;
    assert_whole(&moved.rig, &moved.payments).await;
}

#[tokio::test]
async fn a_journal_is_salvaged_from_the_storage_that_it_names() {
    let (moved, archives) = Moved::at(None, 0).await;
    let (rig, own) = (&moved.rig, moved.place.with_file_name("own"));
    moved.lets_go_of_all().await;
    drop(archives);
    fs::rename(rig.data(0).join("journal"), rig.data(0).join("damaged-9")).unwrap();
    fs::remove_dir_all(rig.data(0).join("index")).unwrap();
    fs::create_dir(&own).and_then(|()| fs::write(own.join("mounted"), "")).unwrap();
    rig.configure(0, "cold", &format!("{own:?}"));
    let _archive = rig.spawn(0);
    eventually("it is salvaged", async || rig.data(0).join("salvaged-9").exists().then_some(())).await;
    assert_eq!(rig.catch_up(0).await.confirmed, moved.payments.len() as u64);
}

#[tokio::test]
async fn a_lost_object_is_made_again_from_its_spare_and_another_archive() {
    let (moved, [archive, _other]) = Moved::new(0).await;
    let (rig, store, objects) = (&moved.rig, moved.periods(), moved.objects_with(&moved.payments[0]));
    moved.lets_go_of_all().await;
    drop(archive);
    objects.keys().for_each(|name| store.delete(name).unwrap());
    let _archive = rig.spawn(0);
    let is_back = |(name, bytes): (&String, &Vec<u8>)| store.get(name).is_ok_and(|it| it == bytes);
    eventually("it is stored again", async || objects.iter().all(is_back).then_some(())).await;
    moved.becomes_ready().await;
    assert_whole(rig, &moved.payments).await;
    moved.assert_not_salvaged();
}

#[tokio::test]
async fn a_reader_is_told_that_cold_storage_is_why_its_link_ends() {
    let (moved, archives) = Moved::at(None, 0).await;
    moved.lets_go_of_all().await;
    drop(archives);
    fs::remove_dir_all(&moved.place).unwrap();
    let (_archive, listed) = (moved.rig.start(0).await, &moved.rig.network().file().archives[0]);
    let link = tallyline_link::connect(&listed.address, &listed.link_key, None, wire::MAX_FRAME_BYTES).await;
    let (mut answers, mut questions) = link.unwrap().split();
    questions.send(&wire::ToArchive::Records(Default::default(), Default::default())).await.unwrap();
    let said = answers.next::<wire::FromArchive>().await.unwrap_err().to_string();
    assert!(said.contains("cold storage"), "{said}");
}

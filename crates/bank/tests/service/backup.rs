//! A bank that keeps a backup, and loses its disks.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::FileExt;

use reqwest::Method;

use super::lost_record::{END, close_the_first_file};
use super::*;

impl Rig {
    /// Wallet 0 has been paid 20 and has had a deposit of 5, and a backup is made every second.
    async fn with_a_backup() -> Self {
        let mut rig = Self::start().await;
        let place = rig.config.data.with_file_name("backup");
        mount(&place);
        (rig.config.backup, rig.config.backup_every_s) = (Some(place), 1.try_into().ok());
        rig.publish(0, (1, 0, 0, 20), 5);
        rig.deposit(0, "before", 5, TOKEN).await.unwrap();
        rig.until(0, |state| state.limit == 1025).await;
        rig.restart_without(&[]).await;
        rig.until_backed_up(2).await;
        rig.archives[0].lock().proofs.clear();
        rig
    }

    fn in_backup(&self, folder: &str) -> BTreeSet<PathBuf> {
        let bank = format!("{}-0/{folder}", self.sample.network.id());
        let files = fs::read_dir(self.config.backup.as_ref().unwrap().join(bank)).into_iter().flatten();
        // An object that is being written has a longer name.
        files.map(|it| it.unwrap().path()).filter(|it| !it.to_string_lossy().contains('#')).collect()
    }

    async fn until_backed_up(&self, times: usize) {
        for _ in 0..times {
            let before = self.in_backup("catalogues").pop_last();
            eventually(|| self.in_backup("catalogues").pop_last() > before).await;
        }
    }

    async fn lose_both_disks(&mut self) {
        self.stop().await;
        [&self.config.data, &self.config.mirror].iter().for_each(|it| fs::remove_dir_all(it).unwrap());
    }

    async fn until_metric(&self, name: &str, value: u8) {
        let (began, line) = (Instant::now(), format!("tallyline_bank_{name} {value}\n"));
        while !self.page("metrics").await.contains(&line) {
            assert!(began.elapsed() < PATIENCE, "never {line}");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }

    /// The stored copy of the largest file in one of the folders.
    fn piece_of(&self, folder: &str) -> Option<PathBuf> {
        let files = fs::read_dir(self.config.data.join(folder)).unwrap();
        let largest = files.filter_map(|it| fs::read(it.ok()?.path()).ok()).max_by_key(Vec::len)?;
        self.in_backup("pieces").into_iter().find(|it| fs::read(it).is_ok_and(|it| it.starts_with(&largest)))
    }

    /// The archives show all that the backup has, and the bank starts on empty disks.
    async fn restore_beside_whole_archives(&mut self) {
        self.lose_both_disks().await;
        self.publish(0, (1, 0, 0, 20), 5);
        self.publish_the_banks(0);
        self.launch().await;
        let began = Instant::now();
        // It does not listen while it begins again.
        while !self.state(0).await.is_ok_and(|it| it.limit == 1025) {
            assert!(began.elapsed() < PATIENCE && !self.running.as_ref().unwrap().1.is_finished());
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    /// Its journal has three files. Returns the stored copy of the middle one.
    async fn with_a_long_journal() -> (Self, PathBuf) {
        let mut rig = Self::with_a_backup().await;
        rig.stop_wholly().await;
        let copies = [rig.config.mirror.clone(), rig.config.data.join("orders")];
        copies.iter().chain(&copies).for_each(|copy| close_the_first_file(copy));
        // A clean stop writes the books, so that they need none of the middle file.
        for _ in 0..2 {
            rig.restart_without(&[]).await;
        }
        rig.until_backed_up(4).await;
        let logs = fs::read_dir(&copies[0]).unwrap().map(|it| it.unwrap().path());
        let logs = BTreeSet::from_iter(logs.filter(|it| it.extension().is_some_and(|it| it == "log")));
        let middle = fs::read(logs.iter().nth(1).unwrap()).unwrap();
        rig.stop().await;
        let piece = rig.in_backup("pieces").into_iter().find(|it| fs::read(it).unwrap().starts_with(&middle));
        (rig, piece.unwrap())
    }
}

fn mount(place: &Path) {
    fs::create_dir(place).and_then(|()| fs::write(place.join("mounted"), "")).unwrap();
}

/// It is still listed, but a socket cannot be opened.
fn make_it_fail(object: &Path) {
    let socket = object.ancestors().nth(3).unwrap().with_file_name("socket");
    std::os::unix::net::UnixListener::bind(&socket).and_then(|_| fs::rename(socket, object)).unwrap();
}

async fn eventually(holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < PATIENCE);
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
}

fn spoil(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    bytes[0] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[tokio::test]
async fn a_bank_starts_from_its_backup_and_repeats_no_deposit_from_before_it_or_after() {
    let mut rig = Rig::with_a_backup().await;
    let place = rig.config.backup.take();
    rig.restart_without(&[]).await;
    rig.deposit(0, "after", 100, TOKEN).await.unwrap();
    rig.lose_both_disks().await;
    rig.config.backup = place;

    // The archives lack the credit of 20, so only the backup can give it. Only they can give the later deposit.
    rig.launch().await;
    assert_eq!(code(rig.deposit(0, "after", 100, TOKEN).await), "catching_up");
    rig.publish_the_banks(0);
    assert_eq!(rig.until(0, |_| true).await.limit, 1125);
    for (name, amount) in [("before", 5), ("after", 100)] {
        assert_eq!(rig.deposit(0, name, amount, TOKEN).await.unwrap().limit, 1125);
    }

    let folders = [rig.config.mirror.clone(), rig.config.data.join("orders"), rig.config.data.join("books")];
    eventually(|| !folders.iter().any(|it| tallyline_cold::is_cold(it))).await;
    rig.stop().await;
    fs::remove_dir_all(rig.config.backup.take().unwrap()).unwrap();
    rig.restart_without(&[&folders[1], &folders[2]]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1125);
}

#[tokio::test]
async fn the_books_and_the_statements_come_from_the_backup_and_are_not_built_again() {
    let mut rig = Rig::with_a_backup().await;
    let path = "/v1/statement?to=2020-09-13&wait_s=50";
    let statement = rig.json(Method::GET, path, String::new()).await;
    assert_eq!(statement["closing_balance"], "0", "{statement}");
    rig.until_backed_up(2).await;
    rig.publish_the_banks(0);
    let layers = |rig: &Rig, folder| {
        let files = fs::read_dir(rig.config.data.join(folder)).unwrap().map(|it| it.unwrap().file_name());
        BTreeSet::from_iter(files.filter(|it| it.to_string_lossy().ends_with(".run")))
    };
    let before = ["books", "statements"].map(|it| (it, layers(&rig, it)));
    // A layer's name is random, so one that is built again has another.
    rig.restart_without(&[&rig.config.data.clone()]).await;
    for (folder, names) in before {
        eventually(|| !layers(&rig, folder).is_disjoint(&names)).await;
    }
    assert_eq!(rig.json(Method::GET, path, String::new()).await, statement);
}

#[test]
fn a_backup_that_the_bank_did_not_write_or_cannot_reach_is_not_used() {
    // Other tests log in this process too, so this one's lines are known by their thread.
    const THREAD: &str = "unused-backup";
    let log = tempfile::NamedTempFile::new().unwrap();
    let logger = tracing_subscriber::fmt().with_max_level(tracing::Level::ERROR).with_thread_names(true);
    logger.with_writer(std::sync::Mutex::new(log.reopen().unwrap())).init();
    let has_said = |reason: &str| {
        let is_it =
            |line: &str| [THREAD, "the backup cannot be used", reason].iter().all(|it| line.contains(it));
        fs::read_to_string(&log).unwrap().lines().any(is_it)
    };
    let runtime = tokio::runtime::Builder::new_current_thread().thread_name(THREAD).enable_all().build();
    runtime.unwrap().block_on(start_beside_unusable_backups(has_said));
}

async fn start_beside_unusable_backups(has_said: impl Fn(&str) -> bool) {
    let mut rig = Rig::with_a_backup().await;
    rig.until_backed_up(1).await;
    rig.lose_both_disks().await;
    let (catalogues, place) = (rig.in_backup("catalogues"), rig.config.backup.clone());
    catalogues.iter().for_each(|it| spoil(it));
    // With no archive that has its orders, it is never ready, and so makes no backup.
    let unmounted = Some(rig.config.data.with_file_name("unmounted"));
    for (backup, reason) in [(unmounted, "unmounted"), (place, "not written with the bank's present key")] {
        rig.config.backup = backup;
        assert!(!has_said(reason));
        rig.launch().await;
        assert!(has_said(reason), "{reason}");
        assert_eq!(code(rig.state(0).await), "catching_up");
        assert!(!tallyline_cold::is_cold(&rig.config.mirror));
        rig.lose_both_disks().await;
    }

    // An older one stands in for the damaged.
    spoil(catalogues.first().unwrap());
    rig.publish_the_banks(0);
    rig.restart_without(&[]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1025);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn whichever_part_of_a_backup_is_bad_the_bank_is_restored_and_backs_up_again() {
    let case = async |part, fault: fn(&Path)| {
        let mut rig = Rig::with_a_backup().await;
        let statement = async |rig: &Rig| {
            rig.json(Method::GET, "/v1/statement?to=2020-09-13&wait_s=50", String::new()).await
        };
        let before = statement(&rig).await;
        rig.restart_without(&[]).await;
        let objects = || match part {
            "catalogues" => rig.in_backup(part),
            _ => BTreeSet::from_iter(rig.piece_of(part)),
        };
        eventually(|| !objects().is_empty()).await;
        rig.until_backed_up(1).await;
        let found = std::cell::RefCell::new(BTreeSet::new());
        eventually(|| {
            found.replace(objects());
            !found.borrow().is_empty()
        })
        .await;
        rig.stop().await;
        let found = if part == "catalogues" { rig.in_backup(part) } else { found.take() };
        found.iter().for_each(|it| fault(it));
        rig.restore_beside_whole_archives().await;
        let folders = ["orders", "books", "statements"].map(|it| rig.config.data.join(it));
        eventually(|| !folders.iter().any(|it| tallyline_cold::is_cold(it))).await;
        rig.until_backed_up(2).await;
        rig.until_metric("backup_failing", 0).await;
        assert_eq!(rig.state(0).await.unwrap().limit, 1025, "{part}");
        assert_eq!(statement(&rig).await["closing_balance"], before["closing_balance"], "{part}");
    };
    for fault in [spoil, make_it_fail, |it: &Path| fs::remove_file(it).unwrap()] as [fn(&Path); 3] {
        futures_util::future::join_all(
            ["catalogues", "orders", "books", "statements"].map(|it| case(it, fault)),
        )
        .await;
    }
}

#[tokio::test]
async fn a_bad_piece_in_the_middle_of_the_journal_raises_an_alarm_until_it_is_put_back() {
    let (mut rig, piece) = Rig::with_a_long_journal().await;
    spoil(&piece);
    rig.restore_beside_whole_archives().await;
    rig.until_metric("lost_files", 1).await;
    rig.until_metric("backup_failing", 1).await;
    assert_eq!(rig.deposit(0, "more", 1, TOKEN).await.unwrap().limit, 1026);
    spoil(&piece);
    rig.until_metric("restoring", 0).await;
}

#[tokio::test]
async fn a_bank_whose_backup_has_neither_books_nor_a_whole_journal_reads_the_archives() {
    let (mut rig, piece) = Rig::with_a_long_journal().await;
    let journals = fs::read_dir(&rig.config.mirror).unwrap().map(|it| fs::read(it.unwrap().path()).unwrap());
    let journals = Vec::from_iter(journals.filter(|it| !it.is_empty()));
    let is_journal = |it: &PathBuf| journals.iter().any(|file| fs::read(it).unwrap().starts_with(&file[..9]));
    rig.in_backup("pieces").iter().filter(|it| !is_journal(it)).chain([&piece]).for_each(|it| spoil(it));
    rig.restore_beside_whole_archives().await;
    assert!([&rig.config.data, &rig.config.mirror].iter().all(|it| it.join("unrestored-1").exists()));
    // The old backups are of another journal, and may be all that is left of something.
    eventually(|| rig.in_backup("earlier").len() >= 3).await;
    rig.until_backed_up(2).await;
    assert!(piece.exists());
}

#[tokio::test]
async fn backups_go_on_in_a_new_place_and_never_go_into_a_mount_point() {
    let mut rig = Rig::with_a_backup().await;
    let place = rig.config.backup.clone().unwrap();
    fs::rename(&place, place.with_file_name("volume")).and_then(|()| fs::create_dir(&place)).unwrap();
    for _ in 0..2 {
        rig.until_metric("backup_failing", 1).await;
        assert_eq!(fs::read_dir(&place).unwrap().count(), 0);
        rig.restart_without(&[]).await;
    }
    fs::write(place.join("mounted"), "").unwrap();
    rig.until_backed_up(1).await;
    rig.lose_both_disks().await;
    rig.publish_the_banks(0);
    rig.restart_without(&[]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1025);
}

#[tokio::test]
async fn the_only_index_of_the_statements_stays_in_the_backup_while_it_cannot_be_read() {
    let mut rig = Rig::with_a_lost_record().await;
    let place = rig.config.data.with_file_name("backup");
    mount(&place);
    (rig.config.backup, rig.config.backup_every_s) = (Some(place), 1.try_into().ok());
    rig.restart_without(&[]).await;
    rig.until_backed_up(2).await;
    rig.stop_wholly().await;
    let files = fs::read_dir(rig.config.data.join("statements")).unwrap();
    let files =
        Vec::from_iter(files.map(|it| fs::read(it.unwrap().path()).unwrap()).filter(|it| !it.is_empty()));
    let mut pieces = rig.in_backup("pieces");
    pieces.retain(|it| files.iter().any(|file| fs::read(it).unwrap().starts_with(file)));
    pieces.iter().for_each(|it| spoil(it));
    rig.lose_both_disks().await;
    rig.publish_the_banks(0);
    rig.restart_without(&[]).await;
    rig.until_backed_up(5).await;
    rig.until_metric("backup_failing", 1).await;
    pieces.iter().for_each(|it| spoil(it));
    rig.until_metric("backup_failing", 0).await;
    assert_eq!(rig.closing_balance(END).await.unwrap(), "7");
}

#[tokio::test]
async fn a_bank_with_its_disks_runs_without_its_backup_and_says_so() {
    let mut rig = Rig::with_a_backup().await;
    rig.config.backup = Some(rig.config.data.with_file_name("unmounted"));
    rig.restart_without(&[&rig.config.data.join("books")]).await;
    rig.until_metric("backup_failing", 1).await;
    assert_eq!(rig.deposit(0, "more", 1, TOKEN).await.unwrap().limit, 1026);
}

#[tokio::test]
async fn lost_and_damaged_pieces_are_stored_again_and_spare_ones_are_removed() {
    let mut rig = Rig::with_a_backup().await;
    let journal = fs::read(rig.config.mirror.join("000000-00000000000000000000.log")).unwrap();
    let has_journal = |it: &&PathBuf| fs::read(it).is_ok_and(|it| it.starts_with(&journal));
    let piece = rig.in_backup("pieces").iter().find(has_journal).unwrap().clone();
    spoil(&piece);
    eventually(|| has_journal(&&piece)).await;

    rig.deposit(0, "more", 1, TOKEN).await.unwrap();
    eventually(|| !piece.exists() && rig.in_backup("catalogues").len() == 3).await;

    rig.stop().await;
    rig.in_backup("pieces").iter().for_each(|it| fs::remove_file(it).unwrap());
    rig.restart_without(&[]).await;
    rig.until_backed_up(1).await;
    rig.lose_both_disks().await;
    rig.publish_the_banks(0);
    rig.restart_without(&[]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1026);
}

#[tokio::test]
async fn an_older_backup_stands_in_for_one_whose_journal_ends_in_a_damaged_piece() {
    let mut rig = Rig::with_a_backup().await;
    // After a start it makes one backup at once, and here no other.
    rig.stop().await;
    let before = rig.in_backup("catalogues").pop_last();
    rig.config.backup_every_s = None;
    rig.restart_without(&[]).await;
    eventually(|| rig.in_backup("catalogues").pop_last() > before).await;
    rig.lose_both_disks().await;
    // The start has added to the journal, whose one file begins with its owner.
    let owner = wire::encode(&(rig.sample.network.id(), BankIndex(0)));
    let is_journal = |it: &PathBuf| {
        fs::read(it).unwrap().windows(owner.len()).take(100).any(|it| it == owner)
            && fs::read(it).unwrap().len() > 1000
    };
    spoil(
        &rig.in_backup("pieces")
            .into_iter()
            .filter(is_journal)
            .max_by_key(|it| it.metadata().unwrap().len())
            .unwrap(),
    );
    rig.publish_the_banks(0);
    rig.restart_without(&[]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1025);
}

#[tokio::test]
async fn a_backup_stays_if_it_has_a_record_that_has_since_rotted_in_both_copies() {
    let rig = Rig::with_a_backup().await;
    let copies = [first_file(&rig.config.mirror), first_file(&rig.config.data.join("orders"))];
    let mut whole = fs::read(&copies[0]).unwrap();
    whole.truncate(whole.iter().rposition(|&it| it != 0).unwrap() / 2);
    let is_stored =
        || rig.in_backup("pieces").iter().any(|it| fs::read(it).is_ok_and(|it| it.starts_with(&whole)));
    let add_and_back_up = async |name| {
        rig.deposit(0, name, 1, TOKEN).await.unwrap();
        rig.until_backed_up(6).await;
    };
    add_and_back_up("sound").await;
    assert!(is_stored() && rig.in_backup("earlier").is_empty());

    let at = whole.len() - 1;
    for copy in copies {
        fs::File::options().write(true).open(copy).unwrap().write_all_at(&[!whole[at]], at as u64).unwrap();
    }
    add_and_back_up("rotten").await;
    assert!(is_stored());
    // The backups that have the damage themselves do not pile up.
    let earlier = rig.in_backup("earlier");
    rig.until_backed_up(2).await;
    assert_eq!(rig.in_backup("earlier"), earlier);
}

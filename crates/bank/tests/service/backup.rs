//! A bank that keeps a backup, and loses its disks.

use std::collections::BTreeSet;
use std::fs;

use reqwest::Method;

use super::*;

impl Rig {
    /// Wallet 0 has been paid 20 and has had a deposit of 5, and a backup is made every second.
    async fn with_a_backup() -> Self {
        let mut rig = Self::start().await;
        let place = rig.config.data.with_file_name("backup");
        fs::create_dir(&place).unwrap();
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

    async fn refusal_to_start(&self) -> String {
        let run = tallyline_bank::run(self.config.clone(), Shutdown::new());
        tokio::time::timeout(PATIENCE, run).await.unwrap().unwrap_err().to_string()
    }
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

#[tokio::test]
async fn a_backup_that_the_bank_did_not_write_or_cannot_reach_is_refused() {
    let mut rig = Rig::with_a_backup().await;
    rig.until_backed_up(1).await;
    rig.lose_both_disks().await;
    let catalogues = rig.in_backup("catalogues");
    catalogues.iter().for_each(|it| spoil(it));
    assert!(rig.refusal_to_start().await.contains("not written with the bank's present key"));
    let place = rig.config.backup.replace(rig.config.data.with_file_name("unmounted"));
    assert!(rig.refusal_to_start().await.contains("unmounted"));

    // An older one stands in for the damaged.
    spoil(catalogues.first().unwrap());
    rig.config.backup = place;
    rig.publish_the_banks(0);
    rig.restart_without(&[]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1025);
}

#[tokio::test]
async fn a_bank_with_its_disks_runs_without_its_backup_and_says_so() {
    let mut rig = Rig::with_a_backup().await;
    rig.config.backup = Some(rig.config.data.with_file_name("unmounted"));
    rig.restart_without(&[&rig.config.data.join("books")]).await;
    let began = Instant::now();
    while !rig.page("metrics").await.contains("tallyline_bank_backup_failing 1") {
        assert!(began.elapsed() < PATIENCE);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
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

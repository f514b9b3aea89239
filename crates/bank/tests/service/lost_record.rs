//! A bank whose journal has lost an old record, so that the index of its statements cannot be made again.

use std::collections::BTreeMap;
use std::path::PathBuf;

use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tallyline_bank::books::{Entry, Order};
use tallyline_store::{Direction, FolderLock, Index, TablesError};

use super::*;

pub const END: Timestamp = Timestamp(1_600_009_000_000_000);

impl Rig {
    /// Stopped. The lost record has a credit of 7, and the end of a statement.
    pub async fn with_a_lost_record() -> Self {
        let mut rig = Self::start().await;
        rig.stop_wholly().await;
        let (terms, timestamp) = (rig.sample.terms(1, 0, 0, 7), END - Duration::from_secs(600));
        let credit = Fact::Confirmed(Entry {
            id: terms.id(&rig.sample.network),
            format: terms.format,
            issued_at: timestamp,
            timestamp,
            payer: terms.payer,
            payee: terms.payee,
            range: terms.range(),
            reference: terms.reference,
            generation: tallyline_protocol::Generation(1),
            by_bank: false,
            effect: Default::default(),
        });
        let copies = [rig.config.mirror.clone(), rig.config.data.join("orders")];
        let journal = tallyline_bank::Journal::open(copies.clone(), (rig.sample.network.id(), BankIndex(0)));
        journal.unwrap().append(&[credit, Fact::BookedUntil(END)]).unwrap();
        copies.iter().for_each(|copy| close_the_first_file(copy));
        rig.restart_without(&[]).await;
        assert_eq!(rig.closing_balance(END).await.unwrap(), "7");
        rig.stop_wholly().await;
        copies.iter().for_each(|copy| flip(copy, |len| len - 1));
        rig
    }

    /// A read that the bank has begun can outlast it, and holds the folders. A real process would end that by exiting.
    pub async fn stop_wholly(&mut self) {
        self.stop().await;
        let (started, data) = (Instant::now(), &self.config.data);
        for folder in [self.config.mirror.clone(), data.join("orders"), data.join("statements")] {
            while let Err(error) = FolderLock::acquire(&folder) {
                assert!(started.elapsed() < PATIENCE, "{error}");
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        }
    }

    pub async fn closing_balance(&self, end: Timestamp) -> Result<Value, CallError> {
        let url = format!("http://{}/v1/statement?to={}&wait_s=50", self.config.http.listen, end.0);
        Ok(call::<Value>(self.http.get(url).bearer_auth(TOKEN), PATIENCE).await?["closing_balance"].take())
    }
}

/// An entry with no facts begins the next.
pub fn close_the_first_file(copy: &Path) {
    let mut log = Log::open(disk(copy), Options { segment_bytes: 1 }).unwrap();
    log.append(&[], &[&wire::encode(&([1u8; 16], Vec::<Fact>::new()))]).unwrap();
    log.sync().unwrap();
}

fn disk(folder: &Path) -> Arc<RealDisk> {
    Arc::new(RealDisk::open(folder).unwrap())
}

fn files(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let paths = std::fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.map(|path| (path.clone(), std::fs::read(path).unwrap())).collect()
}

#[tokio::test]
async fn statements_that_cannot_be_rebuilt_outlast_damage_that_passes() {
    let mut rig = Rig::with_a_lost_record().await;
    let folder = rig.config.data.join("statements");
    let whole = files(&folder);
    whole.keys().for_each(|path| std::fs::write(path, [0; 8]).unwrap());
    let damaged = files(&folder);
    rig.restart_without(&[]).await;
    assert!(matches!(rig.closing_balance(END).await, Err(CallError::Refused(it)) if it.code == "unreadable"));
    assert_eq!(files(&folder), damaged);
    whole.iter().for_each(|(path, bytes)| std::fs::write(path, bytes).unwrap());
    assert_eq!(rig.closing_balance(END).await.unwrap(), "7");
}

#[tokio::test]
async fn statements_that_cannot_be_rebuilt_are_taken_over_from_an_earlier_release() {
    let mut rig = Rig::with_a_lost_record().await;
    // That release had three of the tables, and two empty fields fewer in the note. It gave no orders for old statements.
    let [folder, newer, books] = ["statements", "newer", "books"].map(|it| rig.config.data.join(it));
    std::fs::rename(&folder, &newer).unwrap();
    {
        let (view, old) =
            (Index::open(disk(&newer), 5).unwrap().view(), Index::create(disk(&folder), 3).unwrap());
        let mut load = old.load().unwrap();
        for table in 0..3 {
            let rows = view.scan(table, &[][..]..=&[0xff; 99][..], Direction::Ascending);
            load.add(table, rows.map(|row| row.map(|(key, value)| (key, Some(value))))).unwrap();
        }
        load.commit(view.note().strip_suffix(&[0, 0]).unwrap()).unwrap();

        let opened = (1..=u8::MAX).find_map(|tables| Some((Index::open(disk(&books), tables).ok()?, tables)));
        let ((books, tables), done) = (opened.unwrap(), &Sha256::digest("boundaries ordered")[..16]);
        let mut load = books.load().unwrap();
        for table in (0..tables).filter(|&table| books.view().get(table, done).unwrap().is_some()) {
            load.add(table, [Ok::<_, TablesError>((done, None::<[u8; 0]>))]).unwrap();
        }
        load.commit(books.view().note()).unwrap();
    }
    rig.restart_without(&[]).await;
    let (started, notice) = (Instant::now(), Order::Unrecorded { until: END }.reference());
    // The order for this end holds a checksum, which the index must give again.
    assert_eq!(rig.closing_balance(END).await.unwrap(), "7");
    while !rig.lines.lock().values().any(|it| it.terms.reference == notice) {
        assert!(started.elapsed() < PATIENCE, "nothing tells a restored bank of the ends that are lost");
        tokio::time::sleep(Duration::from_millis(10)).await;
    }
    rig.stop_wholly().await;
    rig.restart_without(&[]).await;
    assert_eq!(rig.closing_balance(END + Duration::from_secs(600)).await.unwrap(), "7");
}

#[tokio::test]
async fn older_books_take_no_look_alike_of_a_name_that_only_a_lost_record_had() {
    const NOTES: u8 = 0;
    const NAMED: u8 = 4;
    let mut rig = Rig::start().await;
    let orders = rig.config.keys.with_extension("jsonl");
    let oldest = json!({"deposited_before": rig.sample.account(0), "name": "Cash-1", "amount": "9"});
    std::fs::write(&orders, oldest.to_string()).unwrap();
    rig.config.opening_orders = Some(orders);
    rig.restart_without(&[]).await;
    for (name, amount) in [("Wire-17", 500), ("Wire-18", 30)] {
        rig.deposit(0, name, amount, TOKEN).await.unwrap();
    }
    rig.stop_wholly().await;
    let copies = [rig.config.mirror.clone(), rig.config.data.join("orders")];
    copies.iter().for_each(|copy| close_the_first_file(copy));
    rig.restart_without(&[]).await;
    rig.stop_wholly().await;
    for (path, mut bytes) in copies.iter().flat_map(|copy| files(copy)) {
        for name in [&b"Wire-17"[..], b"Cash-1"] {
            bytes.windows(name.len()).position(|it| it == name).inspect(|&at| bytes[at] = 0);
        }
        std::fs::write(path, bytes).unwrap();
    }
    {
        // That release had no rows for how names look. Those are the ones with no value.
        let folder = rig.config.data.join("books");
        let books = (1..=u8::MAX).find_map(|tables| Index::open(disk(&folder), tables).ok()).unwrap();
        let (view, mut load) = (books.view(), books.load().unwrap());
        let gone = |key: Vec<u8>| Ok::<_, TablesError>((key, None::<[u8; 0]>));
        let names = view.scan(NAMED, &[][..]..=&[0xff; 99][..], Direction::Ascending).map(Result::unwrap);
        load.add(NOTES, [gone(Sha256::digest("appearances and old dates")[..16].to_vec())]).unwrap();
        load.add(NAMED, names.filter(|(_, value)| value.is_empty()).map(|(key, _)| gone(key))).unwrap();
        load.commit(view.note()).unwrap();
    }
    for _ in 0..2 {
        rig.stop_wholly().await;
        rig.restart_without(&[]).await;
        assert_eq!(code(rig.deposit(0, "wire-17", 500, TOKEN).await), "catching_up");
        assert_eq!(rig.deposit(0, "Wire-19", 30, TOKEN).await.unwrap().balance, Some(1560));
        assert_eq!(rig.deposit(0, "Wire-17", 500, TOKEN).await.unwrap().balance, Some(1560));
    }

    let paid = *rig.lines.lock().values().find(|it| it.terms.reference.as_bytes() == b"Wire-17").unwrap();
    rig.archives[1].lock().status = Some(json!({
        "id": paid.id(&rig.sample.network), "state": "confirmed", "payment": Base64(wire::encode(&paid)),
        "payer": paid.terms.payer, "payee": paid.terms.payee, "offset": "0", "amount": "500",
        "votes": 5, "min": 0, "caught_up_to": 0,
    }));
    let started = Instant::now();
    for (name, amount) in [("wire-17", 500), ("cash-1", 9)] {
        while code(rig.deposit(0, name, amount, TOKEN).await) != "deposit_conflict" {
            assert!(started.elapsed() < PATIENCE, "it never learns how {name} looks");
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }
    assert_eq!(rig.deposit(0, "Wire-20", 500, TOKEN).await.unwrap().balance, Some(2060));
}

#[tokio::test]
async fn older_books_return_no_payment_that_a_lost_record_may_have_refunded() {
    const NOTES: u8 = 0;
    let mut rig = Rig::start().await;
    let (sample, network) = (rig.sample.clone(), &rig.sample.network.clone());
    let [paid, other] = [1, 2].map(|payer| sample.payment(payer, 0, 0, 100));
    let (original, shop, victim) = (paid.id(network), sample.account(0), sample.account(1));
    let reference = tallyline_protocol::PayBack { original, number: 1 }.reference();
    let refund = Terms { reference, ..sample.terms(0, 1, 0, 60) }.sign(network, &sample.wallet(0));
    [paid, other].into_iter().for_each(|it| rig.publish_payment(0, it, 5));
    rig.until(0, |it| it.received == 200).await;
    rig.publish_payment(0, refund, 5);
    rig.until(0, |it| it.paid == 60).await;
    rig.archives[0].lock().proofs.clear();
    rig.stop_wholly().await;
    let copies = [rig.config.mirror.clone(), rig.config.data.join("orders")];
    copies.iter().for_each(|copy| close_the_first_file(copy));
    rig.restart_without(&[]).await;
    rig.stop_wholly().await;
    for (path, mut bytes) in copies.iter().flat_map(|copy| files(copy)) {
        bytes.windows(32).position(|it| it == refund.id(network).0).inspect(|&at| bytes[at] ^= 1);
        std::fs::write(path, bytes).unwrap();
    }
    {
        // That release had no rows for refunds.
        let notes = [
            "appearances and old dates".to_owned(),
            format!("pay-back {}", refund.id(network)),
            format!("refunds {} {} {} {original}", shop.key, victim.bank, victim.key),
        ];
        let keys = std::collections::BTreeSet::from(notes.map(|it| Sha256::digest(it)[..16].to_vec()));
        let folder = rig.config.data.join("books");
        let books = (1..=u8::MAX).find_map(|tables| Index::open(disk(&folder), tables).ok()).unwrap();
        let (view, mut load) = (books.view(), books.load().unwrap());
        load.add(NOTES, keys.into_iter().map(|key| Ok::<_, TablesError>((key, None::<[u8; 0]>)))).unwrap();
        load.commit(view.note()).unwrap();
    }
    rig.restart_without(&[]).await;
    let put = async |path: String, body| {
        let request = rig.http.put(rig.url(0) + &path).bearer_auth(TOKEN).json(&body);
        call::<AccountState>(request, PATIENCE).await
    };
    let give_back =
        async |id, amount: u64| put(format!("/returns/{id}"), json!({"amount": amount.to_string()})).await;
    put("/frozen".to_owned(), json!({})).await.unwrap();
    assert_eq!(code(give_back(original, 100).await), "catching_up");
    give_back(other.id(network), 100).await.unwrap();

    rig.archives[1].lock().status = Some(json!({
        "id": refund.id(network), "state": "confirmed", "payment": Base64(wire::encode(&refund)),
        "payer": shop, "payee": victim, "offset": "0", "amount": "60", "votes": 5, "min": 0, "caught_up_to": 0,
    }));
    let started = Instant::now();
    while code(give_back(original, 100).await) != "return_too_large" {
        assert!(started.elapsed() < PATIENCE, "it never learns of the refund");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    assert_eq!(give_back(original, 40).await.unwrap().paid, 200);
}

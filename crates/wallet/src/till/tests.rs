//! A till's disk after damage to its latest writes, and when it is full.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Bundle, PaymentId, ProofFile, Receipt};
use tallyline_store::drill::{SmallDisk, Snapshot, scratch};
use tokio::sync::{mpsc, oneshot, watch};

use super::Order;
use super::order_files::is_damage;
use super::order_table::OrderTable;
use super::recorder::{Arrival, Recorder};
use super::sale::{Lifetime, Sight};
use super::store::{Saved, TillStore};
use crate::queue::Source::Network;
use crate::{Fate, Inbox, Paid, Requests};

const TAKINGS: u64 = 3;

fn paid(sample: &Sample, offset: u64) -> Paid {
    let bundle = Bundle::new(&sample.network, vec![sample.payment(0, 1, offset, 1)]);
    let proof = ProofFile::Receipt(Receipt(sample.endorsement(&bundle, 0, 0..1)));
    let Some(Fate::Paid(paid)) = Fate::verify(&sample.network, bundle.ids()[0], proof) else { panic!() };
    paid
}

fn saved(paid: Paid) -> Saved {
    Saved { proven: paid.into(), source: Network }
}

fn cursors(cursor: &str) -> BTreeMap<String, String> {
    [("archive".to_owned(), cursor.to_owned())].into()
}

fn arrivals_of(paid: Paid) -> [Arrival; 2] {
    [
        Arrival::Payments(vec![paid.into()]),
        Arrival::Cursor { archive: "archive".into(), cursor: "cursor".into() },
    ]
}

/// The takings, after another archive has shown the same payments in another order.
fn takings(store: &TillStore, payments: &[Paid]) -> Option<Vec<Option<PaymentId>>> {
    store.save(payments.iter().rev().cloned().map(saved).collect(), &cursors("cursor"), |_| Ok(())).ok()?;
    (0..=TAKINGS)
        .map(|number| {
            (number < store.count()).then(|| store.taking(number).map(|it| it.id())).transpose().ok()
        })
        .collect()
}

#[test]
fn a_damaged_till_is_refused_or_gives_every_taking_its_old_number() {
    let (sample, scratch) = (Sample::new(1, 1), scratch());
    let (folder, network) = (scratch.path().join("till"), Arc::new(sample.network.clone()));
    let payments: Vec<_> = (0..TAKINGS).map(|offset| paid(&sample, offset)).collect();
    let store = TillStore::open(&folder, network.clone()).unwrap();
    payments
        .iter()
        .for_each(|paid| _ = store.save(vec![saved(paid.clone())], &cursors("cursor"), |_| Ok(())).unwrap());
    drop(store);
    let truth: Vec<_> = payments.iter().map(|paid| Some(paid.confirmation.id())).chain([None]).collect();

    let files = Snapshot::take(&folder);
    let damage = [files.flips(|_| true), files.losses()].concat();
    let show = |damage: &[_]| {
        files.restore(damage);
        takings(&TillStore::open(&folder, network.clone()).ok()?, &payments)
    };
    let wrong: Vec<_> =
        damage.iter().filter(|&&it| show(&[it]).is_some_and(|shown| shown != truth)).collect();
    assert!(wrong.is_empty(), "{} of {}: {wrong:?}", wrong.len(), damage.len());
    assert_eq!(show(&[]), Some(truth));
}

/// An open table, in which each of these orders has been changed by a commit of its own.
async fn changed(home: &std::path::Path, stems: &[&str]) -> Arc<OrderTable> {
    let table = Arc::new(OrderTable::new(home.to_owned()));
    for stem in stems {
        let change = |order: &mut Order| {
            order.former = Some(tallyline_protocol::Reference::EMPTY);
            Ok(())
        };
        table.update(stem, change).await.unwrap();
    }
    table
}

#[tokio::test]
async fn a_killed_till_whose_orders_are_then_damaged_has_them_all_or_says_so() {
    let scratch = scratch();
    let (home, stems) = (scratch.path().join("till"), ["first", "second", "last"]);
    let running = changed(&home, &stems).await;
    let truth = running.read("last").await.unwrap();
    let names = ["orders/orders.sqlite", "orders/orders.sqlite-wal", "orders/commits"];
    let [database, log, note] = names.map(|name| std::fs::read(home.join(name)).unwrap_or_default());
    let read = async |files: [&[u8]; 3]| {
        let copy = tempfile::tempdir_in(scratch.path()).unwrap();
        let table = Arc::new(OrderTable::new(copy.path().to_owned()));
        drop(table.lock().unwrap());
        for (name, bytes) in names.iter().zip(files).filter(|(_, bytes)| !bytes.is_empty()) {
            std::fs::write(copy.path().join(name), bytes).unwrap();
        }
        table.read("last").await
    };
    for at in (0..log.len()).step_by(2039) {
        let mut flipped = log.clone();
        flipped[at] ^= 1;
        for log in [&flipped, &log[..at]] {
            assert!(read([&database, log, &note]).await.is_err_and(|error| is_damage(&error)), "at {at}");
        }
    }
    assert!(read([&[], &[], &note]).await.is_err_and(|error| is_damage(&error)));
    // A power cut may leave the note missing or torn, and half a write after the last commit.
    let torn = [&log, &log[32..3000]].concat();
    for note in [&note[..], &[], &[0xff; 12]] {
        assert_eq!(read([&database, &torn, note]).await.unwrap(), truth);
    }
}

#[tokio::test]
async fn an_order_in_memory_gives_way_to_another_process_s_commit_even_if_that_died_before_noting_it() {
    for is_noted in [true, false] {
        let scratch = scratch();
        let (table, note) =
            (changed(scratch.path(), &["first"]).await, scratch.path().join("orders/commits"));
        assert_eq!(table.read("second").await.unwrap(), Order::default());
        let before = std::fs::read(&note).unwrap();
        let truth = changed(scratch.path(), &["second"]).await.read("second").await.unwrap();
        if !is_noted {
            std::fs::write(&note, [&before[..12], &std::fs::read(&note).unwrap()[12..]].concat()).unwrap();
            assert_eq!(table.read("second").await.unwrap(), truth);
        }
        // A commit of its own must not vouch for what it had before the other's.
        let change = |order: &mut Order| {
            order.former = None;
            Ok(())
        };
        table.update("first", change).await.unwrap();
        assert_eq!(table.read("second").await.unwrap(), truth);
        assert_ne!(truth, Order::default());
    }
}

#[tokio::test]
async fn no_order_is_taken_for_another() {
    let scratch = scratch();
    let table = changed(scratch.path(), &["order-1"]).await;
    let database = rusqlite::Connection::open(scratch.path().join("orders/orders.sqlite")).unwrap();
    database.execute("UPDATE orders SET stem = 'order-3'", ()).unwrap();
    assert!(table.read("order-3").await.is_err_and(|error| is_damage(&error)));
}

#[tokio::test]
async fn no_damage_to_the_database_makes_an_order_look_unknown() {
    let (scratch, stems) = (scratch(), ["order-1", "order-2", "order-3"]);
    let truth = changed(scratch.path(), &stems).await.read(stems[0]).await.unwrap();
    let path = scratch.path().join("orders/orders.sqlite");
    let whole = std::fs::read(&path).unwrap();
    // The first page has only the schema, and most of the others is empty.
    for at in (1024..whole.len()).filter(|&at| whole[at] != 0) {
        let mut flipped = whole.clone();
        flipped[at] ^= 1;
        std::fs::write(&path, flipped).unwrap();
        let table = Arc::new(OrderTable::new(scratch.path().to_owned()));
        for stem in stems {
            assert!(table.read(stem).await.map_or(true, |order| order == truth), "{stem}, at {at}");
        }
    }
}

#[tokio::test]
async fn a_till_that_could_not_save_a_payment_moves_no_cursor_past_it() {
    let Some(disk) = SmallDisk::for_this_test() else { return };
    let (sample, (arrived, arrivals)) = (Sample::new(1, 1), mpsc::channel(1));
    let network = Arc::new(sample.network.clone());
    let store = Arc::new(TillStore::open(&disk.path().join("till"), network.clone()).unwrap());
    let cursor = "c".repeat(17 << 20);
    store.save(vec![saved(paid(&sample, 0))], &cursors(&cursor), |_| Ok(())).unwrap();
    let requests = Requests::new(disk.path(), network.clone(), sample.account(1));
    let (inbox, counted) = (Inbox::new(disk.path(), network, sample.account(1)), watch::Sender::new(1));
    let (failed, failure) = oneshot::channel();
    let recorder = Recorder::new(Arc::downgrade(&store), inbox, requests, counted);
    let recording =
        tokio::spawn(recorder.run(store.cursors().unwrap(), arrivals, mpsc::channel(1).1, failed));
    disk.fill(0);
    for arrival in arrivals_of(paid(&sample, 1)) {
        _ = arrived.send(arrival).await;
    }
    failure.await.unwrap();
    disk.make_room();
    for arrival in arrivals_of(paid(&sample, 2)) {
        _ = arrived.send(arrival).await;
    }
    recording.await.unwrap();
    drop(store);
    let store = TillStore::open(&disk.path().join("till"), Arc::new(sample.network)).unwrap();
    assert!(store.cursors().unwrap()["archive"] == cursor);
}

#[test]
fn an_archive_that_repeats_itself_costs_a_till_no_writes() {
    let (sample, scratch) = (Sample::new(1, 1), scratch());
    let store = TillStore::open(&scratch.path().join("till"), Arc::new(sample.network.clone())).unwrap();
    for cursor in ["first", "second"] {
        store.save(vec![saved(paid(&sample, 0))], &cursors(cursor), |_| Ok(())).unwrap();
    }
    assert_eq!(store.cursors().unwrap()["archive"], "first");
}

/// A bundle of 500 payments, as a stream gives it.
fn bundle(sample: &Sample, number: u64) -> Vec<Saved> {
    let payments = Vec::from_iter((0..500).map(|at| sample.payment(0, 1, 500 * number + at, 1)));
    let batch = Arc::new(
        sample.batch(&Bundle::new(&sample.network, payments.clone())).verify(&sample.network).unwrap(),
    );
    let confirmed = |(entry, payment)| crate::Confirmed::in_batch(Arc::new(payment), batch.clone(), entry);
    payments
        .into_iter()
        .enumerate()
        .map(|it| Saved { proven: crate::disk::Proven::Shared(confirmed(it)), source: Network })
        .collect()
}

#[test]
fn an_old_till_takes_nothing_again_with_its_index_without_it_or_with_another_tills() {
    let (sample, scratch) = (Sample::new(1, 6), scratch());
    let bundles = Vec::from_iter((0..20).map(|number| bundle(&sample, number)));
    let open =
        |name: &str| TillStore::open(&scratch.path().join(name), Arc::new(sample.network.clone())).unwrap();
    let take = |name, bundles: &[Vec<Saved>]| {
        open(name).save(bundles.concat(), &cursors("cursor"), |_| Ok(())).unwrap()
    };
    assert_eq!([take("own", &bundles[..10]), take("other", &bundles[10..])], [5000; 2]);
    let [own, other] = ["own/index", "other/index"].map(|name| scratch.path().join(name));
    assert_eq!(take("own", &bundles[..10]), 0);
    std::fs::remove_dir_all(&own).unwrap();
    assert_eq!(take("own", &bundles[..10]), 0);
    std::fs::remove_dir_all(&own).and_then(|()| std::fs::rename(other, &own)).unwrap();
    assert_eq!(take("own", &bundles[..11]), 500);
    let store = open("own");
    for (number, saved) in (0..).zip(bundles[..11].concat()).step_by(97) {
        assert_eq!(store.taking(number).unwrap().paid(&sample.network), saved.proven.paid(&sample.network));
    }
}

/// The programs of commits 5de9e3f4 and 71bb985d wrote these rows, and gave these answers.
#[tokio::test]
async fn the_first_orders_of_format_2_keep_their_endings() {
    use tallyline_protocol::{Amount, PaymentRequest};
    let scratch = scratch();
    let table = changed(scratch.path(), &["another"]).await;
    let database = rusqlite::Connection::open(scratch.path().join("orders/orders.sqlite")).unwrap();
    for line in include_str!("format-2-orders.jsonl").lines() {
        let saved: serde_json::Value = serde_json::from_str(line).unwrap();
        let [label, row] = ["label", "row"].map(|name| saved[name].as_str().unwrap());
        database.execute("INSERT INTO orders VALUES (?1, ?2)", (label, hex::decode(row).unwrap())).unwrap();
        let order = table.read(label).await.unwrap();
        let request =
            PaymentRequest::named(Sample::new(1, 1).account(0), Amount(100), order.latest().unwrap());
        match order.verdict(&request.unwrap(), Lifetime::Unseen, Sight::Whole).state {
            crate::RequestState::Paid => {
                let id = order.sold_by(Amount(100)).unwrap();
                assert_eq!(saved["payment"], id.to_string());
                assert_eq!(saved["returned"], order.returned(id).0);
            }
            state => assert_eq!(saved["state"], serde_json::json!(state)),
        }
    }
}

#[tokio::test]
async fn a_request_that_was_saved_as_paid_by_a_later_code_stays_paid() {
    use tallyline_protocol::{Amount, Fit, PaymentRequest, Terms, Timestamp, wire};
    let (sample, scratch, id) = (Sample::new(1, 1), scratch(), PaymentId([1; 32]));
    let [own, later] = [1_000_000, 9_000_000].map(|at| {
        PaymentRequest::new(&[7; 32], sample.account(0), Amount(5), "tea", Timestamp(at), 1).unwrap()
    });
    let terms = Terms { reference: later.reference, issued_at: later.expires_at, ..sample.terms(1, 0, 0, 5) };
    let mut order = Order::default();
    order.open(&own, None).unwrap();
    order.handle_payment(id, &terms, Fit::Right, super::VoteTimes::at(later.expires_at), 0);
    assert_eq!(Order::from_row(&order.to_row("tea")).unwrap().1.state(&own), crate::RequestState::Open);

    let table = changed(scratch.path(), &["another"]).await;
    let without_annex = super::checked_files::with_checksum(&wire::encode(&("tea", order)));
    let database = rusqlite::Connection::open(scratch.path().join("orders/orders.sqlite")).unwrap();
    database.execute("INSERT INTO orders VALUES ('tea', ?1)", [without_annex]).unwrap();
    for _ in 0..2 {
        assert_eq!(table.read("tea").await.unwrap().state(&own), crate::RequestState::Paid);
        changed(scratch.path(), &["tea"]).await;
    }
}

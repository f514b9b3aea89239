//! A till's disk after damage to its latest writes, and when it is full.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Bundle, PaymentId, ProofFile, Receipt};
use tallyline_store::drill::{SmallDisk, Snapshot, scratch};
use tokio::sync::{mpsc, oneshot, watch};

use super::recorder::Recorder;
use super::store::{Saved, TillStore};
use super::stream::Arrival;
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
    Saved { paid, source: Network }
}

fn cursors(cursor: &str) -> BTreeMap<String, String> {
    [("archive".to_owned(), cursor.to_owned())].into()
}

fn arrival(paid: &Paid) -> Arrival {
    Arrival { archive: "archive".into(), cursor: "cursor".into(), paid: paid.clone() }
}

/// The takings, after another archive has shown the same payments in another order.
fn takings(store: &TillStore, payments: &[Paid]) -> Option<Vec<Option<PaymentId>>> {
    store.save(payments.iter().rev().cloned().map(saved).collect(), &cursors("cursor")).ok()?;
    (0..=TAKINGS).map(|number| Some(store.taking(number).ok()?.map(|it| it.paid.confirmation.id()))).collect()
}

#[test]
fn a_damaged_till_is_refused_or_gives_every_taking_its_old_number() {
    let (sample, scratch) = (Sample::new(1, 1), scratch());
    let (folder, network) = (scratch.path().join("till"), Arc::new(sample.network.clone()));
    let payments: Vec<_> = (0..TAKINGS).map(|offset| paid(&sample, offset)).collect();
    let store = TillStore::open(&folder, network.clone()).unwrap();
    payments.iter().for_each(|paid| _ = store.save(vec![saved(paid.clone())], &cursors("cursor")).unwrap());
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

/// A failed checkpoint, unlike a failed append, leaves the log willing to go on.
#[tokio::test]
async fn a_till_that_could_not_save_a_payment_moves_no_cursor_past_it() {
    let Some(disk) = SmallDisk::for_this_test() else { return };
    let (sample, (arrived, arrivals)) = (Sample::new(1, 1), mpsc::channel(1));
    let network = Arc::new(sample.network.clone());
    let store = Arc::new(TillStore::open(&disk.path().join("till"), network.clone()).unwrap());
    let cursor = "c".repeat(17 << 20);
    store.save(vec![saved(paid(&sample, 0))], &cursors(&cursor)).unwrap();
    let requests = Requests::new(disk.path(), network.clone(), sample.account(1));
    let (inbox, counted) = (Inbox::new(disk.path(), network, sample.account(1)), watch::Sender::new(1));
    let (failed, failure) = oneshot::channel();
    let recorder = Recorder {
        store: Arc::downgrade(&store),
        inbox,
        requests,
        arrivals,
        looks: mpsc::channel(1).1,
        counted,
    };
    let recording = tokio::spawn(recorder.run(failed));
    disk.fill(0);
    arrived.send(arrival(&paid(&sample, 1))).await.unwrap();
    failure.await.unwrap();
    disk.make_room();
    _ = arrived.send(arrival(&paid(&sample, 2))).await;
    recording.await.unwrap();
    assert!(store.cursor("archive").unwrap() == Some(cursor));
}

#[test]
fn an_archive_that_repeats_itself_costs_a_till_no_writes() {
    let (sample, scratch) = (Sample::new(1, 1), scratch());
    let store = TillStore::open(&scratch.path().join("till"), Arc::new(sample.network.clone())).unwrap();
    for cursor in ["first", "second"] {
        store.save(vec![saved(paid(&sample, 0))], &cursors(cursor)).unwrap();
    }
    assert_eq!(store.cursor("archive").unwrap().unwrap(), "first");
}

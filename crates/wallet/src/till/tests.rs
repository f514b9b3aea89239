//! A till's disk after damage to its latest writes, and when it is full.

use std::sync::Arc;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Bundle, PaymentId, ProofFile, Receipt};
use tallyline_store::drill::{SmallDisk, Snapshot, scratch};

use super::drawer::Drawer;
use super::stream::Arrival;
use crate::{Fate, Paid, Till};

const TAKINGS: u64 = 3;

fn paid(sample: &Sample, offset: u64) -> Paid {
    let bundle = Bundle::new(&sample.network, vec![sample.payment(0, 1, offset, 1)]);
    let proof = ProofFile::Receipt(Receipt(sample.endorsement(&bundle, 0, 0..1)));
    let Some(Fate::Paid(paid)) = Fate::verify(&sample.network, bundle.ids()[0], proof) else { panic!() };
    paid
}

fn arrival(paid: &Paid) -> Arrival {
    Arrival { archive: "archive".into(), cursor: "cursor".into(), paid: paid.clone() }
}

/// The takings, after another archive has shown the same payments in another order.
fn takings(drawer: &Drawer, payments: &[Paid]) -> Option<Vec<Option<PaymentId>>> {
    drawer.save(payments.iter().rev().map(arrival).collect()).ok()?;
    (0..=TAKINGS).map(|number| Some(drawer.taking(number).ok()?.map(|paid| paid.confirmation.id()))).collect()
}

#[test]
fn a_damaged_till_is_refused_or_gives_every_taking_its_old_number() {
    let (sample, scratch) = (Sample::new(1, 1), scratch());
    let (folder, network) = (scratch.path().join("till"), Arc::new(sample.network.clone()));
    let payments: Vec<_> = (0..TAKINGS).map(|offset| paid(&sample, offset)).collect();
    let drawer = Drawer::open(&folder, network.clone()).unwrap();
    payments.iter().for_each(|paid| drawer.save(vec![arrival(paid)]).unwrap());
    drop(drawer);
    let truth: Vec<_> = payments.iter().map(|paid| Some(paid.confirmation.id())).chain([None]).collect();

    let files = Snapshot::take(&folder);
    let damage = [files.flips(|path| !path.starts_with("keyspaces")), files.losses()].concat();
    let show = |damage: &[_]| {
        files.restore(damage);
        takings(&Drawer::open(&folder, network.clone()).ok()?, &payments)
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
    let (sample, (arrived, arrivals)) = (Sample::new(1, 1), tokio::sync::mpsc::channel(1));
    let drawer = Drawer::open(&disk.path().join("till"), Arc::new(sample.network.clone())).unwrap();
    let cursor = "c".repeat(17 << 20);
    drawer.save(vec![Arrival { cursor: cursor.clone(), ..arrival(&paid(&sample, 0)) }]).unwrap();
    let mut till = Till {
        drawer: drawer.clone(),
        mark: drawer.mark(1).unwrap().unwrap(),
        has_failed: false,
        arrivals,
        saving: None,
        _streams: Default::default(),
    };
    disk.fill(0);
    arrived.send(arrival(&paid(&sample, 1))).await.unwrap();
    assert!(till.next().await.is_err());
    disk.make_room();
    arrived.send(arrival(&paid(&sample, 2))).await.unwrap();
    assert!(till.next().await.is_err());
    assert!(drawer.cursor("archive").unwrap() == Some(cursor));
}

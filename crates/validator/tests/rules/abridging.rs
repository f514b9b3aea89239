//! The witness is sent less than it saves.

use std::sync::Arc;

use tallyline_chain::{Entry, FromWitness, Salt, ToWitness};
use tallyline_protocol::{Bundle, Shorthand, wire};
use tallyline_validator::rules::Client;

use crate::rig::{Running, Site};

/// Three bundles of 100. The second shares half of its payers with the first, so only the others get all yeses.
fn mixed_entry(site: &mut Site, running: &mut Running) -> Entry {
    for payers in [0..100, 50..150, 200..300] {
        let payments = payers.map(|payer| site.sample.payment(payer, 1000, 0, 10)).collect();
        let bundle = Arc::new(Bundle::new(&site.sample.network, payments));
        running.stamper.handle_bundle(Client(1), bundle.verify(&site.sample.network).unwrap());
    }
    site.entry(running, &[])
}

#[test]
fn the_witness_saves_the_same_entry_from_fewer_bytes() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    let entry = mixed_entry(&mut site, &mut running);
    assert_eq!(entry.head.payments, 250);
    let whole = ToWitness::Append(vec![entry.clone()]);
    let abridged = whole.clone().abridged(site.identity.salt);
    assert!(wire::encode(&whole).len() - wire::encode(&abridged).len() > 200 * 55);

    assert!(matches!(site.tell_witness(&running, abridged), FromWitness::Saved { .. }));
    let saved = site.tell_witness(&running, ToWitness::Fetch(entry.sequence()));
    assert_eq!(saved, FromWitness::Entries(vec![entry]));
}

#[test]
fn an_entry_that_comes_out_otherwise_is_refused_and_then_sent_whole() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    let entry = mixed_entry(&mut site, &mut running);
    site.save_locally(&mut running, &entry);
    let misread = ToWitness::Append(vec![entry.clone()]).abridged(Salt([7; 16]));
    assert_eq!(site.tell_witness(&running, misread), FromWitness::OutOfStep);
    assert_eq!(site.witness.chain().extent().next, entry.sequence());

    site.reconnect(&mut running).unwrap();
    let saved = site.tell_witness(&running, ToWitness::Fetch(entry.sequence()));
    assert_eq!(saved, FromWitness::Entries(vec![entry]));
}

#[test]
fn a_witness_that_has_lost_step_with_its_link_saves_nothing() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    let entry = mixed_entry(&mut site, &mut running);
    let [mut near, mut far] = [(); 2].map(|()| Shorthand::default());
    let abridged = ToWitness::Append(vec![entry.clone()]).abridged(site.identity.salt);
    let [first, second] = [(); 2].map(|()| abridged.clone().shortened(&mut near));
    assert!(wire::encode(&second).len() < wire::encode(&first).len());

    let ToWitness::AppendShortened(short, checksum) = first.clone() else { panic!("it was not shortened") };
    for wrong in [second.clone(), ToWitness::AppendShortened(short, checksum ^ 1)] {
        let misread = wrong.expanded(&mut Shorthand::default());
        assert_eq!(site.tell_witness(&running, misread), FromWitness::OutOfStep);
    }
    assert_eq!(site.witness.chain().extent().next, entry.sequence());
    assert_eq!([first, second].map(|request| request.expanded(&mut far)), [abridged.clone(), abridged]);
}

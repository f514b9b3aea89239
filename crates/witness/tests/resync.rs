//! A witness whose resync was cut short.

use std::sync::Arc;

use tallyline_chain::{Chain, Entry, Extent, FromWitness, ToWitness};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Sequence, Timestamp, ValidatorIndex};
use tallyline_store::FaultyDisk;
use tallyline_witness::{Session, Witness};

#[test]
fn a_discard_that_leaves_only_skipped_entries_starts_the_copy_afresh() {
    let network = Arc::new(Sample::new(1, 6).network);
    let chain =
        Chain::open(Arc::new(FaultyDisk::new()), Default::default(), network.clone(), ValidatorIndex(0));
    let mut witness = Witness::new(chain.unwrap(), 0);
    let mut ask = |request| witness.handle(Session(0), request, Timestamp::ZERO).unwrap();
    let [first, readable, next] = [0, 10, 30].map(Sequence);
    let source = Extent { first, next, owed: first, term: 1 };

    ask(ToWitness::Hello { network: network.id(), next });
    assert!(matches!(ask(ToWitness::Resync(Extent { first: next, ..source })), FromWitness::OutOfStep));
    assert!(matches!(ask(ToWitness::Resync(source)), FromWitness::Saved { .. }));
    let mut entry = Entry::genesis(ValidatorIndex(0));
    entry.head.header.sequence = readable;
    assert!(matches!(ask(ToWitness::Append(vec![entry])), FromWitness::Saved { .. }));
    assert!(matches!(ask(ToWitness::Discard { from: Sequence(5), term: 2 }), FromWitness::Saved { .. }));
    let held = witness.chain().extent();
    assert!(held.is_empty() && held.owed == next, "{held:?}");
}

use tallyline_chain::{Chain, Entry};
use tallyline_protocol::ValidatorIndex;
use tallyline_protocol::sample::Sample;
use tallyline_store::{Options, RealDisk};
use tempfile::TempDir;

use super::*;

const SEAT: ValidatorIndex = ValidatorIndex(2);

/// The founder and the newcomer.
fn holders() -> [Identity; 2] {
    let mut sample = Sample::new(1, 6);
    let founder = sample.validators[SEAT.as_usize()].clone();
    sample.hand_over(SEAT, "east");
    let network = Arc::new(sample.network);
    [founder, sample.validators[SEAT.as_usize()].clone()].map(|key| Identity::new(network.clone(), SEAT, key))
}

/// After its first entry, it has one for each of these terms, and `clock` tells two logs apart.
fn log(holder: &Identity, terms: &[u16], clock: u64) -> (TempDir, Chain) {
    let folder = TempDir::new().unwrap();
    let mut chain =
        open(Arc::new(RealDisk::open(folder.path()).unwrap()), Options::default(), holder).unwrap();
    chain.create().unwrap();
    let mut entry = Entry::genesis(SEAT);
    for &term in terms {
        let header = &mut entry.head.header;
        (header.previous, header.sequence) = (header.hash(&holder.network), header.sequence.next());
        (header.term, header.timestamp.0) = (Term(term), clock);
        chain.append(&entry).unwrap();
    }
    chain.sync().unwrap();
    (folder, chain)
}

fn signed_by(holder: &Identity, chain: &Chain, count: u64) -> Inherited {
    let sign = |sequence| {
        let seal =
            chain.history().head(Sequence(sequence)).unwrap().header.sign(&holder.network, &holder.key);
        Some((seal.header.term, seal.signature))
    };
    Inherited { first: Sequence(0), signatures: (0..count).map(sign).collect() }
}

#[test]
fn only_the_log_that_was_handed_over_fits() {
    let [founder, newcomer] = holders();
    let (_folder, whole) = log(&founder, &[0, 0, 0], 1);
    let seals = signed_by(&founder, &whole, 4);
    let misfit = |terms: &[u16], clock| {
        let (_folder, copy) = log(&founder, terms, clock);
        seals.first_misfit(&newcomer, copy.history()).unwrap().map(|it| it.0)
    };
    assert_eq!(misfit(&[0, 0, 0], 1), None);
    assert_eq!(
        [misfit(&[0, 0], 1), misfit(&[0, 0, 0, 0], 1), misfit(&[0, 0, 0], 2)],
        [Some(3), Some(4), Some(1)]
    );
    // A seal's hash leaves out its term. So the founder's signatures hold for this log too, and the newcomer would sign entry 2 as its own.
    assert_eq!(misfit(&[0, 1, 0], 1), Some(2));
}

#[test]
fn a_newcomer_signs_only_its_own_entries_whatever_becomes_of_the_bequest() {
    let [founder, newcomer] = holders();
    let (folder, chain) = log(&founder, &[0, 0, 1, 1], 1);
    let served = || {
        let inherited = Inherited::load(folder.path(), &newcomer, chain.history()).unwrap();
        let term =
            |sequence| match inherited.record(&newcomer, chain.history().head(Sequence(sequence)).unwrap()) {
                Ok(record) => Some(record.verify(&newcomer.network).unwrap().header().term.0),
                Err(error) => error.is_pruned().then_some(None).unwrap(),
            };
        (inherited.first().0, [0, 1, 2, 3, 4].map(term))
    };
    let without = (3, [None, None, None, Some(1), Some(1)]);
    assert_eq!(served(), without);
    let with_no_inventory = (Term(1), founder.salt, signed_by(&founder, &chain, 3));
    HandoverFile::new(wire::encode(&with_no_inventory).into()).save(folder.path()).unwrap();
    assert!(
        Bequest::load(folder.path()).unwrap().inventory.is_none(),
        "it does not say that nothing was damaged"
    );
    assert_eq!(served(), (0, [0, 0, 0, 1, 1].map(Some)));
    let mut file = std::fs::read(folder.path().join("handover")).unwrap();
    *file.last_mut().unwrap() ^= 1;
    std::fs::write(folder.path().join("handover"), file).unwrap();
    assert_eq!(served(), without);
}

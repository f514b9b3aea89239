//! A journal that is salvaged may be another archive's backup, and archives are not trusted.

use std::borrow::Cow;
use std::sync::Arc;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::FromArchive;
use tallyline_protocol::{Bundle, Record, Sequence, Stamp, Term, Timestamp, ValidatorIndex};
use tallyline_store::FaultyDisk;

use super::open;
use crate::address::Address;
use crate::disk::{Entry, Journal, Name};

/// How many payments are confirmed, and how many logs stall, after salvaging a quorum's stamps that are all `altered`.
fn salvaged(alter: impl Fn(&mut Record)) -> (u64, usize) {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let bundle = Bundle::new(&sample.network, vec![sample.payment(0, 1, 0, 1)]);
    let backup = Arc::new(Journal::open(Arc::new(FaultyDisk::new())).unwrap());
    let mut appender = backup.append_from(Address(0), 1 << 20).unwrap();
    appender.append(&Entry::Bundle(bundle.body().clone()));
    for validator in 0..5 {
        let stamp = Stamp { bundle: bundle.root(), ballot: Default::default() };
        let mut record = sample.record(validator, None, Sample::EPOCH, vec![stamp]);
        alter(&mut record);
        appender.append(&Entry::Record(Cow::Owned(record)));
    }
    appender.write().unwrap();

    let mut writer = open(&sample, &FaultyDisk::new(), folder.path()).unwrap();
    let stalls = writer.salvage(&backup, &Default::default()).unwrap().stalls;
    (writer.store.summary.read().confirmed, stalls.len())
}

#[test]
fn a_forged_record_in_a_backup_is_neither_a_vote_nor_a_reason_to_wait() {
    assert_eq!(salvaged(|_| {}), (1, 0));
    assert_eq!(salvaged(|record| record.seal.header.timestamp.0 += 1), (0, 0));
    assert_eq!(salvaged(|record| record.stamps[0].bundle.0[0] ^= 1), (0, 0));
}

#[test]
fn only_the_very_entry_that_was_lost_is_taken_to_mend_a_journal() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let [bundle, other] =
        [1, 2].map(|amount| Bundle::new(&sample.network, vec![sample.payment(0, 1, 0, amount)]));
    let stamp = Stamp { bundle: other.root(), ballot: Default::default() };
    let [held, forked] =
        [Vec::new(), vec![stamp]].map(|stamps| sample.record(0, None, Sample::EPOCH, stamps));
    let forged = Record { stamps: forked.stamps.clone(), ..held.clone() };
    let mut writer = open(&sample, &FaultyDisk::new(), folder.path()).unwrap();
    let store = writer.store.clone();
    let takes = |name, answer| store.lost_entry(name, &answer).unwrap().is_some();
    let body = |body: &Bundle| FromArchive::Body(bundle.root(), Some(body.body().clone()));
    assert_eq!([&bundle, &other].map(|it| takes(Name::Bundle(bundle.root()), body(it))), [true, false]);

    // First it is the head, and then it is known by the next.
    let next = sample.record(0, Some(&held), Timestamp(Sample::EPOCH.0 + 1), Vec::new());
    for record in [&held, &next] {
        writer.commit(&[Entry::Record(Cow::Borrowed(record))]).unwrap();
        let name = Name::Record(ValidatorIndex(0), Sequence(0));
        let offers = [&held, &forked, &forged, &next].map(|it| FromArchive::Records(vec![it.clone()]));
        assert_eq!(offers.map(|offer| takes(name, offer)), [true, false, false, false]);
    }
}

#[test]
fn a_record_takes_the_place_of_its_copy_by_another_key() {
    let record = Sample::new(1, 6).record(0, None, Sample::EPOCH, Vec::new());
    let in_term = |term| {
        let mut record = record.clone();
        record.seal.header.term = Term(term);
        record
    };
    for (held, offered) in [(0, 1), (1, 0), (1, 191), (192, 193)] {
        let journal = Arc::new(Journal::open(Arc::new(FaultyDisk::new())).unwrap());
        let mut appender = journal.append_from(Address(0), 1 << 20).unwrap();
        let place = appender.append(&Entry::Record(Cow::Owned(in_term(held))))..appender.end();
        appender.write().unwrap();
        journal.write_back(place.clone(), &Entry::Record(Cow::Owned(in_term(offered)))).unwrap();
        let Some((Entry::Record(read), next)) = journal.read_if_whole(place.start).unwrap() else {
            panic!("no record")
        };
        assert_eq!((read.into_owned(), next), (in_term(offered), place.end));
    }
}

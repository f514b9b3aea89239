//! An index is trusted if it has this program's `LAYOUT`, so that must change whenever its rows do.

use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tallyline_protocol::Domain;
use tallyline_protocol::sample::Sample;
use tallyline_reader::Followed;
use tallyline_store::{Direction, FaultyDisk, Index, RealDisk};

use super::open;
use crate::disk::TABLES;
use crate::fuzzing::script::{VALIDATORS, script};

#[test]
fn the_same_logs_give_the_same_rows_until_the_layout_is_raised() {
    let sample = Sample::new(1, VALIDATORS.into());
    // A journal begins with a random number, whose length moves every address.
    let (mut writer, folder) = std::iter::repeat_with(|| tempfile::tempdir().unwrap())
        .map(|folder| (open(&sample, &FaultyDisk::new(), folder.path()).unwrap(), folder))
        .find(|(writer, _)| writer.store.summary.read().tag.1 >= 1 << 63)
        .unwrap();
    for (bundle, record) in script(&sample, &mut StdRng::seed_from_u64(0), 40).steps {
        let record = Arc::new(record.verify(&sample.network).unwrap());
        writer.take(&[Followed::Bundle(bundle), Followed::Record(record)], Duration::ZERO).unwrap();
    }
    writer.close().unwrap();

    let view = Index::open(Arc::new(RealDisk::open(folder.path()).unwrap()), TABLES).unwrap().view();
    let rows = |table| {
        Vec::from_iter(view.scan(table, &[][..]..=&[0xff; 64][..], Direction::Ascending).map(Result::unwrap))
    };
    let digest = Domain::Payment.hash(&Vec::from_iter((0..TABLES).map(rows))).0;
    assert_eq!(
        (
            String::from_utf8_lossy(view.note()).lines().next().unwrap(),
            u64::from_be_bytes(digest.as_chunks().0[0])
        ),
        ("archive index 11", 4_347_565_933_308_718_380),
        "raise LAYOUT unless only the journal or the script has changed, and then update this pair"
    );
}

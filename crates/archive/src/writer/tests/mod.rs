//! The writer against a plain count of votes, through power losses that tear the journal and checkpoints that stop
//! half way.

mod agreement;
mod dates;
mod endings;
mod greedy;
mod hedging;
mod incomplete;
mod layout;
mod rounds;
mod salvage;
mod searching;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tallyline_api::archive::FeedPage;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    BankIndex, Bundle, Part, PaymentId, ProofFile, Record, Stamp, ValidatorIndex, ValidatorSet, Vote, wire,
};
use tallyline_reader::Followed;
use tallyline_store::drill::Snapshot;
use tallyline_store::{Disk, FaultyDisk, File};

use super::Writer;
use crate::cursor::Cursor;
use crate::disk::Entry;
use crate::error::Error;
use crate::fuzzing::script::{VALIDATORS, feed, review, script, void_votes};
use crate::query::QueryContext;

/// A bank that keeps its cursor whatever happens to the archive.
#[derive(Clone, Default)]
struct Bank {
    cursors: [Cursor; 2],
    confirmed: Vec<PaymentId>,
    void: BTreeSet<(PaymentId, ValidatorIndex)>,
}

fn open(sample: &Sample, disk: &FaultyDisk, folder: &Path) -> Result<Writer, Error> {
    Writer::open(Arc::new(sample.network.clone()), Arc::new(disk.clone()), folder, 24)
}

fn open_with_no_room(sample: &Sample, disk: &FaultyDisk, folder: &Path) -> Writer {
    let mut writer = open(sample, disk, folder).unwrap();
    writer.indexer.review_queue.room = 0;
    writer
}

/// A bundle for round 0, and the validators that are to get it.
type Resend = (Arc<Bundle>, ValidatorSet);

impl Writer {
    /// For a writer that is not listed, and so proposes nothing.
    fn poll_resend(&mut self, now: Duration) -> Option<Resend> {
        let transmit = self.proposer.poll_transmit(now)?;
        let wire::ToValidator::Submit(_, body) = transmit.message else { panic!("{transmit:?}") };
        Some((Arc::new(Bundle::decode(&self.store.network, body).unwrap()), transmit.to))
    }
}

impl Bank {
    fn read(&mut self, writer: &Writer) {
        self.read_feed(writer);
        let read = QueryContext::new(&writer.store).exceptions(BankIndex(0), self.cursors[1]);
        self.cursors[1] = self.take(writer, &read.unwrap().0);
    }

    fn read_feed(&mut self, writer: &Writer) {
        let read = QueryContext::new(&writer.store).feed(BankIndex(0), self.cursors[0], self.cursors[1]);
        self.cursors[0] = self.take(writer, &read.unwrap().0);
    }

    fn take(&mut self, writer: &Writer, page: &FeedPage) -> Cursor {
        let feed = page.verify(&writer.store.network).unwrap();
        self.confirmed.extend(feed.confirmed.iter().map(|(confirmation, _)| confirmation.id()));
        self.void.extend(void_votes(&feed.void));
        assert!(!page.more);
        page.cursor.parse().unwrap()
    }
}

#[test]
fn every_fate_is_announced_once_and_reaches_the_bank_whatever_a_crash_loses() {
    let sample = Sample::new(1, VALIDATORS.into());
    for seed in 0..8 {
        let (rng, disk, folder) =
            (&mut StdRng::seed_from_u64(seed), FaultyDisk::new(), tempfile::tempdir().unwrap());
        let (script, mut bank) = (script(&sample, rng, 40), Bank::default());
        assert!(script.confirmed.len() > 5 && script.dead.len() > 5, "seed {seed} tests too little");
        for _ in 0..6 {
            let older = Some(Snapshot::take(folder.path())).filter(|_| rng.random());
            let mut writer = open(&sample, &disk, folder.path()).unwrap();
            feed(&mut writer, &script, rng.random_range(10..80)).unwrap();
            bank.read(&writer);
            drop(writer);
            disk.crash(rng.random());
            // As if no checkpoint of this life had reached the disk.
            older.into_iter().for_each(|older| older.restore(&[]));
        }
        let mut writer = open(&sample, &disk, folder.path()).unwrap();
        feed(&mut writer, &script, usize::MAX).unwrap();
        review(&mut writer, Duration::from_secs(3600), usize::MAX).unwrap();
        bank.read(&writer);
        assert_eq!(BTreeSet::from_iter(bank.confirmed), script.confirmed, "seed {seed}");
        assert_eq!(bank.void, script.void, "seed {seed}");

        let mut newcomer = Bank::default();
        newcomer.read(&writer);
        assert_eq!(
            (newcomer.confirmed.len(), &newcomer.void),
            (script.confirmed.len(), &script.void),
            "seed {seed}"
        );
        let (summary, dead) =
            (writer.store.summary.read(), BTreeSet::from_iter(script.void.iter().map(|it| it.0)));
        assert_eq!(
            [summary.confirmed, summary.dead],
            [script.confirmed.len() as u64, dead.len() as u64],
            "seed {seed}"
        );
    }
}

#[test]
fn a_list_that_is_read_between_a_record_and_its_announcement_is_not_caught_up_past_the_payment() {
    let (sample, folder) = (Sample::new(1, 6), tempfile::tempdir().unwrap());
    let mut writer = open(&sample, &FaultyDisk::new(), folder.path()).unwrap();
    let bundle = Arc::new(Bundle::new(&sample.network, vec![sample.payment(0, 1, 0, 1)]));
    let stamp = Stamp { bundle: bundle.root(), ballot: Default::default() };
    writer.take(&[Followed::Bundle(bundle)], Duration::ZERO).unwrap();
    for validator in 0..5 {
        let record = sample.record(validator, None, Sample::EPOCH, vec![stamp.clone()]);
        writer.commit(&[Entry::Record(std::borrow::Cow::Owned(record))]).unwrap();
    }
    for is_announced in [false, true] {
        let (mut context, payee) = (QueryContext::new(&writer.store), sample.account(1));
        let list = context.incoming(&payee, Default::default(), 10).unwrap();
        let (feed, has_news) = context.feed(payee.bank, Cursor::default(), Cursor::default()).unwrap();
        assert_eq!([!list.payments.is_empty(), has_news], [is_announced; 2]);
        assert_eq!(
            [list.caught_up_to, feed.caught_up_to].map(|time| time >= Sample::EPOCH),
            [is_announced; 2]
        );
        writer.announce_quorums(Duration::ZERO).unwrap();
    }
}

#[test]
fn another_networks_folder_is_refused_with_or_without_a_checkpoint() {
    let (ours, theirs) = (Sample::new(1, 6), Sample::new(2, 6));
    let (disk, folder) = (FaultyDisk::new(), tempfile::tempdir().unwrap());
    drop(open(&theirs, &disk, folder.path()).unwrap());
    assert!(matches!(open(&ours, &disk, folder.path()), Err(Error::WrongNetwork(_))));
    open(&theirs, &disk, folder.path()).unwrap().close().unwrap();
    assert!(matches!(open(&ours, &disk, folder.path()), Err(Error::WrongNetwork(_))));
}

#[test]
fn an_index_of_another_layout_is_built_again() {
    use crate::disk::{Checkpoint, TABLES};

    let sample = Sample::new(1, 6);
    let bundle = Arc::new(Bundle::new(&sample.network, vec![sample.payment(0, 1, 0, 1)]));
    for layout in [&b""[..], b"archive index 0\n"] {
        let (disk, folder) = (FaultyDisk::new(), tempfile::tempdir().unwrap());
        let mut writer = open(&sample, &disk, folder.path()).unwrap();
        (0..5).for_each(|validator| stamp_first(&mut writer, &sample, validator, &[&bundle]));
        let summary = writer.store.summary.read().clone();
        writer.close().unwrap();

        // It is as far on, and has none of the rows that this program looks for.
        let checkpoint = Checkpoint { network: sample.network.id(), summary, open: Vec::new() };
        let files = Arc::new(tallyline_store::RealDisk::open(folder.path()).unwrap());
        let note = [layout, &wire::encode(&checkpoint)].concat();
        tallyline_store::Index::create(files, TABLES).unwrap().load().unwrap().commit(&note).unwrap();

        let writer = open(&sample, &disk, folder.path()).unwrap();
        assert!(QueryContext::new(&writer.store).find(bundle.ids()[0]).unwrap().is_some());
    }
}

/// The two journals have the same entries in another order. The second may have begun as a copy of the first.
#[test]
fn an_index_is_built_again_under_another_journal_of_the_same_length() {
    let sample = Sample::new(1, 6);
    let bundles =
        [0, 2].map(|payer| Arc::new(Bundle::new(&sample.network, vec![sample.payment(payer, 1, 0, 1)])));
    for (is_copy, is_replayed) in [(false, false), (true, false), (true, true)] {
        let [(ours, index), (theirs, other)] =
            [(); 2].map(|()| (FaultyDisk::new(), tempfile::tempdir().unwrap()));
        let mut writer = open(&sample, &ours, index.path()).unwrap();
        if is_copy {
            theirs.restore(&ours.snapshot());
        }
        // As long as the entry with which the copy is opened.
        let opened = Entry::Opened { network: sample.network.id(), run: u64::MAX };
        let filler = |length| Entry::Copied { archive: "a".repeat(length), cursor: String::new() };
        let filler = (0..64).map(filler).find(|it| wire::encode(it).len() == wire::encode(&opened).len());
        writer.commit(&Vec::from_iter(filler.filter(|_| is_copy))).unwrap();
        stamp_first(&mut writer, &sample, 0, &[&bundles[0], &bundles[1]]);
        if is_replayed {
            writer.indexer.start_checkpoint().unwrap();
            drop(writer);
        } else {
            writer.close().unwrap();
        }
        let mut writer = open(&sample, &theirs, other.path()).unwrap();
        stamp_first(&mut writer, &sample, 0, &[&bundles[1], &bundles[0]]);
        writer.close().unwrap();

        let writer = open(&sample, &theirs, index.path()).unwrap();
        for bundle in &bundles {
            assert!(QueryContext::new(&writer.store).find(bundle.ids()[0]).unwrap().is_some());
        }
    }
}

#[test]
fn an_index_is_kept_under_its_own_journal() {
    let (sample, disk, folder) = (Sample::new(1, 6), FaultyDisk::new(), tempfile::tempdir().unwrap());
    for (validator, is_replayed) in [(0, false), (1, true)] {
        let mut writer = open(&sample, &disk, folder.path()).unwrap();
        stamp_first(&mut writer, &sample, validator, &[]);
        if is_replayed { writer.indexer.start_checkpoint() } else { writer.start_checkpoint() }.unwrap();
        let end = writer.appender.end();
        drop(writer);
        assert_eq!(open(&sample, &disk, folder.path()).unwrap().indexer.checkpointed, end);
    }
}

#[test]
fn a_payment_announced_through_one_bundle_is_marked_in_the_others() {
    let (sample, disk, folder) = (Sample::new(1, 6), FaultyDisk::new(), tempfile::tempdir().unwrap());
    let mut writer = open(&sample, &disk, folder.path()).unwrap();
    let (payment, other) = (sample.payment(0, 1, 0, 1), sample.payment(2, 1, 0, 1));
    let [minor, major] =
        [vec![payment, other], vec![payment]].map(|all| Arc::new(Bundle::new(&sample.network, all)));
    stamp_first(&mut writer, &sample, 5, &[&minor]);
    (0..4).for_each(|validator| stamp_first(&mut writer, &sample, validator, &[&major]));
    review(&mut writer, Duration::from_secs(1), 1).unwrap();
    assert_eq!(writer.store.summary.read().confirmed, 1);
    stamp_first(&mut writer, &sample, 4, &[&major]);
    assert_eq!(writer.store.summary.read().confirmed, 1);
}

#[test]
fn a_bundle_that_is_crowded_off_the_review_queue_is_still_re_sent_and_its_death_announced() {
    let (sample, disk, folder) = (Sample::new(1, 6), FaultyDisk::new(), tempfile::tempdir().unwrap());
    let [loser, winner] =
        [1, 2].map(|amount| Arc::new(Bundle::new(&sample.network, vec![sample.payment(0, 1, 0, amount)])));
    let mut last: Vec<Option<Record>> = vec![None; 6];
    let mut seal = |writer: &mut Writer, validator: u16, second, bundle: Option<&Arc<Bundle>>| {
        let stamps = bundle.map(|it| Stamp { bundle: it.root(), ballot: Default::default() });
        let (last, now) = (&mut last[usize::from(validator)], Duration::from_secs(second));
        let record =
            sample.record(validator, last.as_ref(), Sample::EPOCH + now, stamps.into_iter().collect());
        let record = Followed::Record(Arc::new(last.insert(record).clone().verify(&sample.network).unwrap()));
        let batch: Vec<_> = bundle.cloned().map(Followed::Bundle).into_iter().chain([record]).collect();
        writer.take(&batch, now).unwrap();
    };
    let mut writer = open_with_no_room(&sample, &disk, folder.path());
    seal(&mut writer, 5, 0, Some(&loser));
    (1..10).for_each(|second| review(&mut writer, Duration::from_secs(second), usize::MAX).unwrap());
    assert_eq!(writer.indexer.review_queue.len(), 0);
    writer.close().unwrap();

    let mut writer = open_with_no_room(&sample, &disk, folder.path());
    seal(&mut writer, 0, 10, None);
    assert!(writer.review_next(Duration::from_secs(10)).unwrap());
    assert_eq!(writer.poll_resend(Duration::from_secs(10)).unwrap().0.root(), loser.root());
    (0..5).for_each(|validator| seal(&mut writer, validator, 11, Some(&winner)));
    [12, 70]
        .into_iter()
        .for_each(|second| review(&mut writer, Duration::from_secs(second), usize::MAX).unwrap());
    let mut bank = Bank::default();
    bank.read(&writer);
    assert_eq!(bank.void, [(loser.ids()[0], ValidatorIndex(5))].into());
}

/// Gives the writer a validator's first record, at time zero.
fn stamp_first(writer: &mut Writer, sample: &Sample, validator: u16, bundles: &[&Arc<Bundle>]) {
    stamp_after(writer, sample, (validator, None), bundles);
}

fn stamp_after(
    writer: &mut Writer,
    sample: &Sample,
    (validator, last): (u16, Option<&Record>),
    bundles: &[&Arc<Bundle>],
) -> Record {
    let stamps = bundles.iter().map(|it| Stamp { bundle: it.root(), ballot: Default::default() }).collect();
    let signed = sample.record(validator, last, Sample::EPOCH, stamps);
    let record = signed.clone().verify(&sample.network).unwrap();
    let bundles = bundles.iter().map(|&bundle| Followed::Bundle(bundle.clone()));
    writer
        .take(&Vec::from_iter(bundles.chain([Followed::Record(Arc::new(record))])), Duration::ZERO)
        .unwrap();
    signed
}

#[test]
fn a_quorum_split_over_two_bundles_is_announced_with_no_wait_and_one_review() {
    let (sample, disk, folder) = (Sample::new(1, 6), FaultyDisk::new(), tempfile::tempdir().unwrap());
    let mut writer = open(&sample, &disk, folder.path()).unwrap();
    let halves = [2, 3].map(|payer| {
        Arc::new(Bundle::new(
            &sample.network,
            vec![sample.payment(0, 1, 0, 1), sample.payment(payer, 1, 0, 1)],
        ))
    });
    for validator in 0..5 {
        assert_eq!(writer.poll_due(Duration::ZERO).unwrap(), None);
        stamp_first(&mut writer, &sample, validator, &[&halves[usize::from(validator % 2)]]);
    }
    review(&mut writer, Duration::ZERO, 1).unwrap();
    assert_eq!(writer.store.summary.read().confirmed, 1);
    assert_eq!(writer.poll_due(Duration::ZERO).unwrap(), None);
}

#[test]
fn a_second_vote_in_the_copy_of_a_confirmed_payment_is_still_evidence() {
    let (sample, disk, folder) = (Sample::new(1, 6), FaultyDisk::new(), tempfile::tempdir().unwrap());
    let mut writer = open(&sample, &disk, folder.path()).unwrap();
    let (payment, other) = (sample.payment(0, 1, 0, 1), sample.payment(2, 1, 0, 1));
    let [first, hedge] =
        [vec![payment], vec![payment, other]].map(|all| Arc::new(Bundle::new(&sample.network, all)));
    (0..5).for_each(|validator| stamp_first(&mut writer, &sample, validator, &[&first]));
    stamp_first(&mut writer, &sample, 5, &[&first, &hedge]);
    review(&mut writer, Duration::from_secs(1), usize::MAX).unwrap();
    assert!(writer.store.summary.read().has_evidence(ValidatorIndex(5), "double_vote"));
}

#[test]
fn a_receipt_leaves_out_the_vote_with_the_longest_path() {
    let (sample, disk, folder) = (Sample::new(1, 6), FaultyDisk::new(), tempfile::tempdir().unwrap());
    let mut writer = open(&sample, &disk, folder.path()).unwrap();
    let [ours, other] =
        [0, 2].map(|payer| Arc::new(Bundle::new(&sample.network, vec![sample.payment(payer, 1, 0, 1)])));
    stamp_first(&mut writer, &sample, 0, &[&ours, &other]);
    (1..6).for_each(|validator| stamp_first(&mut writer, &sample, validator, &[&ours]));
    let mut context = QueryContext::new(&writer.store);
    let known = context.find(ours.ids()[0]).unwrap().unwrap();
    let proof = ProofFile::decode(&sample.network, &context.receipt(&known).unwrap().0);
    let receipt = proof.unwrap().into_receipt(&sample.network).unwrap();
    assert!(receipt.0.votes().map(|vote| vote.validator.0).eq(1..6));
}

#[test]
fn a_receipt_that_comes_before_its_bundle_is_announced_once_though_it_lists_each_vote_apart() {
    let (sample, disk, folder) = (Sample::new(1, 6), FaultyDisk::new(), tempfile::tempdir().unwrap());
    let mut writer = open(&sample, &disk, folder.path()).unwrap();
    let bundle = Arc::new(Bundle::new(&sample.network, vec![sample.payment(1, 0, 0, 1)]));
    let mut receipt = sample.receipt(&bundle, 0);
    let apart = |vote: &Vote| Part { place: bundle.place(0), votes: vec![vote.clone()] };
    receipt.0.parts = receipt.0.votes().map(apart).collect();
    receipt.verify(&sample.network).unwrap();

    writer.import(&receipt).unwrap();
    assert_eq!(writer.store.summary.read().confirmed, 1);
    writer.close().unwrap();
    let mut writer = open(&sample, &disk, folder.path()).unwrap();
    (0..6).for_each(|validator| stamp_first(&mut writer, &sample, validator, &[&bundle]));
    review(&mut writer, Duration::from_secs(60), usize::MAX).unwrap();
    let mut bank = Bank::default();
    bank.read(&writer);
    assert_eq!((bank.confirmed.len(), writer.store.summary.read().confirmed), (1, 1));
}

#[test]
fn a_start_writes_again_what_no_sync_is_known_to_have_covered() {
    let (sample, disk, folder) = (Sample::new(1, 6), FaultyDisk::new(), tempfile::tempdir().unwrap());
    let mut writer = open(&sample, &disk, folder.path()).unwrap();
    let bundle = Arc::new(Bundle::new(&sample.network, vec![sample.payment(1, 0, 0, 1)]));
    let synced = writer.appender.end().0;
    (0..5).for_each(|validator| stamp_first(&mut writer, &sample, validator, &[&bundle]));
    let (end, written) = (writer.appender.end().0, Arc::default());
    drop(writer);
    disk.kill();

    let watched = Watched(disk, Arc::clone(&written));
    Writer::open(Arc::new(sample.network.clone()), Arc::new(watched), folder.path(), 24).unwrap();
    assert!((synced..end).all(|byte| written.lock().iter().any(|span| span.contains(&byte))));
}

/// A disk, or a file, that notes where it is written.
struct Watched<T>(T, Arc<Mutex<Vec<Range<u64>>>>);

impl Disk for Watched<FaultyDisk> {
    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.0.create(name)
    }
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(Watched(self.0.open(name)?, self.1.clone())))
    }
    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
    fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes()
    }
}

impl File for Watched<Arc<dyn File>> {
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.1.lock().push(offset..offset + bytes.len() as u64);
        self.0.write_at(offset, bytes)
    }
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }
    fn len(&self) -> io::Result<u64> {
        self.0.len()
    }
    fn truncate(&self, len: u64) -> io::Result<()> {
        self.0.truncate(len)
    }
    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

#[test]
fn queued_resends_hold_up_no_confirmation_and_are_dropped_once_decided() {
    let (sample, disk, folder) = (Sample::new(1, 6), FaultyDisk::new(), tempfile::tempdir().unwrap());
    let mut writer = open(&sample, &disk, folder.path()).unwrap();
    let bundle = |payers: &[u64]| {
        let payments = payers.iter().map(|&payer| sample.payment(payer, 1, 0, 1)).collect();
        Arc::new(Bundle::new(&sample.network, payments))
    };
    let stuck: Vec<_> = (10..310).map(|payer| bundle(&[payer])).collect();
    let stuck: Vec<_> = stuck.iter().collect();
    let first = |it| stamp_after(&mut writer, &sample, (it, None), if it < 4 { &stuck } else { &[] });
    let logs: Vec<_> = (0..5).map(first).collect();
    let now = Duration::from_secs(1);
    while writer.review_next(now).unwrap() {}
    assert_eq!(writer.poll_resend(now).unwrap().0.ids().len(), 256, "the rest wait for their turn");

    // The quorum comes back: the stuck get their votes, and a hedged payment gets a quorum over two bundles.
    let halves = [bundle(&[0, 2]), bundle(&[0, 3])];
    for (validator, last) in (0..).zip(&logs) {
        let late = if validator == 4 { &stuck[..] } else { &[] };
        let bundles = [late, &[&halves[usize::from(validator % 2)]]].concat();
        stamp_after(&mut writer, &sample, (validator, Some(last)), &bundles);
    }
    assert!(writer.review_next(Duration::ZERO).unwrap());
    assert_eq!(writer.store.summary.read().confirmed, 301);
    while writer.review_next(3 * now).unwrap() {}
    let (sent, _) = writer.poll_resend(3 * now).unwrap();
    assert!(
        sent.ids().iter().all(|id| halves.iter().any(|half| half.ids()[1] == *id)),
        "a decided payment is still sent"
    );
}

#[test]
fn a_pending_payment_is_resent_with_backoff_to_those_that_have_neither_voted_nor_ruled_it_out() {
    let (sample, disk, folder) = (Sample::new(1, 6), FaultyDisk::new(), tempfile::tempdir().unwrap());
    let mut writer = open(&sample, &disk, folder.path()).unwrap();
    let pending = Arc::new(Bundle::new(&sample.network, vec![sample.payment(0, 1, 0, 1)]));
    (0..3).for_each(|validator| stamp_first(&mut writer, &sample, validator, &[&pending]));
    let mut no = Stamp::all(pending.root());
    no.ballot.say_no(0);
    let record = sample.record(3, None, Sample::EPOCH, vec![no]).verify(&sample.network).unwrap();
    writer.take(&[Followed::Record(Arc::new(record))], Duration::ZERO).unwrap();
    let mut sent_at_ms = Vec::new();
    for ms in (0..35_000).step_by(50) {
        while writer.review_next(Duration::from_millis(ms)).unwrap() {}
        if let Some((bundle, to)) = writer.poll_resend(Duration::from_millis(ms)) {
            assert!(bundle.root() == pending.root() && to.iter().map(|to| to.0).eq([4, 5]));
            sent_at_ms.push(ms);
        }
    }
    assert_eq!(sent_at_ms, [1000, 2000, 4000, 8000, 16_000, 24_000, 32_000]);
}

//! Exported folders: made from sources that fail or lie, and then damaged.

use std::path::Path;
use std::process::Command;
use std::sync::Barrier;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use tallyline_audit::{Books, Error, Export, Fault, Flaw, Goal, Log, Progress, Records, Source, Wanted};
use tallyline_protocol::{
    Body, Fate, LONE_BYTES_PER_S, LossNotice, LostBody, Network, Record, Sequence, Timestamp, ValidatorIndex,
};
use tempfile::tempdir;

use crate::transcript::{Transcript, named, stamp};

/// A source for which some validators are down.
struct Without<'a>(&'a Transcript, &'a [u16]);

impl Without<'_> {
    fn reach(&self, validator: ValidatorIndex) -> Result<&Transcript, Fault> {
        if self.1.contains(&validator.0) { Err(Fault::Unavailable("down".into())) } else { Ok(self.0) }
    }
}

impl Source for Without<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        self.reach(validator)?.records(validator, from)
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        self.reach(wanted[0].validator)?.bodies(wanted)
    }
}

/// A source for which only one validator gives bodies.
struct Withholding<'a>(&'a Transcript, u16);

impl Source for Withholding<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        self.0.records(validator, from)
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        let rubbish = vec![Some(Body("rubbish".into())); wanted.len()];
        if wanted[0].validator.0 == self.1 { self.0.bodies(wanted) } else { Ok(rubbish) }
    }
}

/// A source for which one validator's log never ends.
struct Endless<'a>(&'a Transcript, u16);

impl Source for Endless<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        if validator.0 != self.1 {
            return self.0.records(validator, from);
        }
        let heartbeat = |last: Option<&Record>| self.0.sample.record(self.1, last, self.0.clock, Vec::new());
        let log = std::iter::successors(Some(heartbeat(None)), move |last| Some(heartbeat(Some(last))));
        Ok(Box::new(
            log.skip(from.0 as usize).inspect(|_| std::thread::sleep(Duration::from_millis(500))).map(Ok),
        ))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        self.0.bodies(wanted)
    }
}

/// A source that gives each record after a second.
struct Dripping<'a>(&'a Transcript, AtomicUsize);

impl Source for Dripping<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        Ok(Box::new(self.0.records(validator, from)?.inspect(|_| {
            self.1.fetch_add(1, Relaxed);
            std::thread::sleep(Duration::from_secs(1));
        })))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        self.0.bodies(wanted)
    }
}

/// The same as a [`Part`], but it says so as the export of a period does.
struct OnePeriod<'a>(Part<'a>);

impl Source for OnePeriod<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        self.0.records(validator, from).map_err(|_| Fault::BeforeStart)
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        self.0.bodies(wanted)
    }
}

/// A source that has only these records of each log, and every body.
struct Part<'a>(&'a Transcript, std::ops::Range<u64>);

impl Source for Part<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        if from.0 < self.1.start {
            return Err(Fault::Pruned);
        }
        Ok(Box::new(self.0.records(validator, from)?.take(self.1.end.saturating_sub(from.0) as usize)))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        self.0.bodies(wanted)
    }
}

pub fn extend(
    network: &Network,
    folder: &Path,
    sources: &[&dyn Source],
    goal: Goal,
) -> Result<Vec<Flaw>, Error> {
    Export::open_or_create(network, folder)?.extend(network, sources, goal, &Progress::default())
}

pub fn audit(network: &Network, folder: &Path) -> Result<Log, Error> {
    let export = Export::open(network, folder)?;
    Log::at(network, export.cut(), &export, &Progress::default())
}

#[test]
fn an_export_grows_and_gives_the_same_log_as_its_source() {
    let (mut transcript, folder, copy) = (Transcript::busy(300), tempdir().unwrap(), tempdir().unwrap());
    let (network, early, early_log) = (transcript.network().clone(), transcript.cut(), transcript.audit());
    assert_eq!(extend(&network, folder.path(), &[&transcript], Goal::Newest).unwrap(), []);
    assert_eq!(audit(&network, folder.path()).unwrap(), early_log);

    transcript.confirm_more();
    let mut pruned = transcript.clone();
    pruned.bodies.retain(|root, _| *root == transcript.logs[0][300].stamps[0].bundle);
    assert_eq!(extend(&network, folder.path(), &[&pruned], Goal::Newest).unwrap(), []);
    assert_eq!(audit(&network, folder.path()).unwrap(), transcript.audit());

    let export = Export::open(&network, folder.path()).unwrap();
    extend(&network, copy.path(), &[&export], Goal::Cut(&early)).unwrap();
    assert_eq!(audit(&network, copy.path()).unwrap(), early_log);
}

#[test]
fn a_validator_that_is_down_stays_put_or_is_read_elsewhere() {
    let (mut transcript, folder) = (Transcript::busy(2), tempdir().unwrap());
    let (network, folder) = (&transcript.network().clone(), folder.path());
    extend(network, folder, &[&transcript], Goal::Newest).unwrap();
    transcript.confirm_more();

    let too_few = extend(network, folder, &[&Without(&transcript, &[1, 4])], Goal::Newest);
    assert!(matches!(too_few, Err(Error::TooFewLogs { read: 4, needed: 5, .. })));
    assert_eq!(audit(network, folder).unwrap().count(Fate::Confirmed), 4);

    let (down, cut) = (Without(&transcript, &[4]), transcript.cut());
    assert!(matches!(
        named(extend(network, folder, &[&down], Goal::Cut(&cut))),
        (4, 2, Fault::Unavailable(_))
    ));
    assert_eq!(extend(network, folder, &[&down], Goal::Newest).unwrap().len(), 1);
    assert_eq!(Export::open(network, folder).unwrap().cut().end(ValidatorIndex(4)), Sequence(2));
    assert_eq!(audit(network, folder).unwrap().count(Fate::Confirmed), 6);

    assert_eq!(extend(network, folder, &[&down, &transcript], Goal::Newest).unwrap(), []);
    assert_eq!(audit(network, folder).unwrap(), transcript.audit());
}

#[test]
fn a_copy_that_is_behind_does_not_say_where_a_log_ends() {
    let (transcript, folder) = (Transcript::busy(5), tempdir().unwrap());
    let sources: [&dyn Source; 4] =
        [&Without(&transcript, &[0]), &Part(&transcript, 0..2), &transcript, &Without(&transcript, &[0, 1])];
    assert_eq!(extend(transcript.network(), folder.path(), &sources, Goal::Newest).unwrap(), []);
    assert_eq!(audit(transcript.network(), folder.path()).unwrap(), transcript.audit());
}

#[test]
fn one_validator_that_gives_true_bodies_is_enough() {
    let (transcript, folder) = (Transcript::busy(200), tempdir().unwrap());
    let flaws = extend(transcript.network(), folder.path(), &[&Withholding(&transcript, 5)], Goal::Newest);
    assert_eq!(flaws.unwrap(), []);
    assert_eq!(audit(transcript.network(), folder.path()).unwrap(), transcript.audit());
}

#[test]
fn an_endless_log_does_not_hold_up_the_others() {
    let (transcript, folder) = (Transcript::busy(2), tempdir().unwrap());
    let flaws =
        extend(transcript.network(), folder.path(), &[&Endless(&transcript, 3)], Goal::Newest).unwrap();
    assert!(matches!(flaws[..], [Flaw { validator: ValidatorIndex(3), fault: Fault::Straggling, .. }]));
    assert!(flaws[0].fault.may_be_the_validators(), "an archive that serves such a log is not to blame");
    assert_eq!(audit(transcript.network(), folder.path()).unwrap().count(Fate::Confirmed), 4);
}

#[test]
fn a_source_that_drips_is_left_for_the_next_with_or_without_a_cut() {
    let transcript = &Transcript::busy(20);
    let cut = transcript.cut();
    std::thread::scope(|threads| {
        for goal in [Goal::Newest, Goal::Cut(&cut)] {
            threads.spawn(move || {
                let (slow, folder) = (Dripping(transcript, AtomicUsize::new(0)), tempdir().unwrap());
                assert_eq!(
                    extend(transcript.network(), folder.path(), &[&slow, transcript], goal).unwrap(),
                    []
                );
                assert_eq!(audit(transcript.network(), folder.path()).unwrap(), transcript.audit());
                assert!(slow.1.into_inner() <= 6 * 6);
            });
        }
    });
}

/// Gives one body of validator 5's log in each answer, a second late, and counts those answers.
struct DrippingBodies<'a>(&'a Transcript, AtomicUsize);

impl Source for DrippingBodies<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        self.0.records(validator, from)
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        if wanted[0].validator != ValidatorIndex(5) {
            return self.0.bodies(wanted);
        }
        self.1.fetch_add(1, Relaxed);
        std::thread::sleep(Duration::from_secs(1));
        self.0.bodies(&wanted[..1])
    }
}

#[test]
fn a_liar_that_drips_the_bodies_which_only_it_has_is_given_up_with_or_without_a_cut() {
    const BODIES: u64 = 200;
    let mut transcript = Transcript::busy(3);
    for offset in 0..BODIES {
        transcript.submit(&[transcript.sample.payment(8, 1, offset, 1)], [5]);
    }
    let (transcript, cut) = (&transcript, transcript.cut());
    std::thread::scope(|threads| {
        for goal in [Goal::Newest, Goal::Cut(&cut)] {
            threads.spawn(move || {
                let (liar, folder) = (DrippingBodies(transcript, AtomicUsize::new(0)), tempdir().unwrap());
                let outcome = extend(transcript.network(), folder.path(), &[&liar], goal);
                assert!(liar.1.into_inner() < BODIES as usize);
                if let Goal::Cut(_) = goal {
                    return assert_eq!(named(outcome).0, 5);
                }
                assert!(matches!(outcome.unwrap()[..], [Flaw { validator: ValidatorIndex(5), .. }]));
                assert_eq!(audit(transcript.network(), folder.path()).unwrap().count(Fate::Confirmed), 6);
            });
        }
    });
}

#[test]
fn a_log_grows_in_one_extension_by_little_more_than_an_honest_one() {
    let (mut transcript, folder) = (Transcript::busy(30), tempdir().unwrap());
    let padding = stamp(&transcript.bundle(&[transcript.sample.payment(7, 1, 0, 1)]), [0]);
    (0..100).for_each(|_| transcript.seal(5, vec![padding.clone(); 100]));
    let mut export = Export::open_or_create(transcript.network(), folder.path()).unwrap();
    export.least_growth_bytes = 1000;
    let flaws = export.extend(transcript.network(), &[&transcript], Goal::Newest, &Progress::default());
    assert!(matches!(flaws.unwrap()[..], [Flaw { validator: ValidatorIndex(5), fault: Fault::TooLong, .. }]));
    let bytes = |validator| folder.path().join(format!("logs/{validator}.bin")).metadata().unwrap().len();
    assert!(bytes(5) < 5 * bytes(0));
    assert_eq!(audit(transcript.network(), folder.path()).unwrap().count(Fate::Confirmed), 60);
}

/// A busy network, in which the last validator alone has stamped 100 bundles of 100 payments. Also returns their size.
fn with_lone_bundles() -> (Transcript, u64) {
    let mut transcript = Transcript::new(6);
    for (validator, log) in (0..).zip(&mut transcript.logs) {
        log.push(transcript.sample.record(validator, None, Timestamp::ZERO, Vec::new()));
    }
    (0..30).for_each(|_| transcript.confirm_more());
    // A body leaves out whatever repeats the payment before.
    let padding =
        [(7, 1), (6, 2), (5, 3)].map(|(payer, payee)| transcript.sample.payment(payer, payee, 0, 1));
    let stamp_one = |offset| {
        let payments = [padding.repeat(33), vec![transcript.sample.payment(8, 1, offset, 1)]].concat();
        transcript.submit(&payments, [5]).body().0.len() as u64
    };
    let bytes = (0..100).map(stamp_one).sum();
    (transcript, bytes)
}

fn extend_a_little(transcript: &Transcript, folder: &Path, goal: Goal) -> Vec<Flaw> {
    let mut export = Export::open_or_create(transcript.network(), folder).unwrap();
    export.least_growth_bytes = 100_000;
    export.extend(transcript.network(), &[transcript], goal, &Progress::default()).unwrap()
}

#[test]
fn the_bodies_that_one_log_adds_in_one_extension_are_limited_and_the_next_goes_on() {
    let ((transcript, bytes), folder) = (with_lone_bundles(), tempdir().unwrap());
    let flaws = extend_a_little(&transcript, folder.path(), Goal::Newest);
    assert!(
        folder.path().join("bodies.bin").metadata().unwrap().len() < bytes / 10,
        "the liar has bloated it"
    );
    assert!(matches!(flaws[..], [Flaw { validator: ValidatorIndex(5), fault: Fault::TooLong, .. }]));
    assert_eq!(audit(transcript.network(), folder.path()).unwrap().count(Fate::Confirmed), 60);

    assert!((0..100).any(|_| extend_a_little(&transcript, folder.path(), Goal::Newest).is_empty()));
    assert_eq!(audit(transcript.network(), folder.path()).unwrap(), transcript.audit());
}

#[test]
fn what_lies_behind_a_liars_padding_is_settled_once_and_alike_by_one_who_is_given_the_cuts() {
    let ((mut transcript, _), [folder, others]) = (with_lone_bundles(), [(); 2].map(|()| tempdir().unwrap()));
    // Some of these bodies fall to the liar's log to fetch, and the last payment needs its vote.
    (0..30).for_each(|_| transcript.confirm_more());
    transcript.submit(&[transcript.sample.payment(9, 1, 0, 1)], 1..6);
    let (network, progress, mut chain) = (transcript.network(), Progress::default(), Vec::new());
    let mut books = [(); 2].map(|()| Books::temporary(network));
    let is_whole = |_| {
        let flaws = extend_a_little(&transcript, folder.path(), Goal::Newest);
        let cut = Export::open(network, folder.path()).unwrap().cut().clone();
        extend_a_little(&transcript, others.path(), Goal::Cut(&cut));
        let settle = |(books, folder): (&mut Books, &Path)| {
            let export = Export::open(network, folder).unwrap();
            let settlement = books.draw_up((&cut, &[]), &export, &progress, None).unwrap();
            let statement = settlement.statement().clone();
            books.enter(settlement).unwrap();
            (statement.hash, statement.payments)
        };
        let both = Vec::from_iter(books.iter_mut().zip([folder.path(), others.path()]).map(settle));
        assert_eq!(both[0], both[1]);
        chain.push(both[0].1);
        flaws.is_empty()
    };
    assert!((0..100).any(is_whole));
    assert_eq!((chain[0], chain.iter().sum()), (120, 121), "{chain:?}");
}

#[test]
fn no_limit_on_bodies_holds_back_a_named_cut_a_busy_network_or_what_customers_can_make_one_log_stamp() {
    let is_whole = |transcript: &Transcript, goal| {
        let folder = tempdir().unwrap();
        extend_a_little(transcript, folder.path(), goal).is_empty()
            && audit(transcript.network(), folder.path()).unwrap() == transcript.audit()
    };
    let (transcript, bytes) = with_lone_bundles();
    let cut = transcript.cut();
    assert!(is_whole(&transcript, Goal::Cut(&cut)));

    let mut busy = transcript.clone();
    let stamps: Vec<_> = busy.logs[5][31..].iter().flat_map(|record| record.stamps.clone()).collect();
    (0..5).for_each(|validator| busy.seal(validator, stamps.clone()));
    assert!(is_whole(&busy, Goal::Newest));

    let mut slow = transcript;
    slow.clock = slow.clock + Duration::from_secs(bytes.div_ceil(LONE_BYTES_PER_S));
    slow.confirm_more();
    assert!(is_whole(&slow, Goal::Newest));
}

#[test]
fn a_head_stops_before_a_body_that_nobody_has() {
    let (mut transcript, folder) = (Transcript::busy(2), tempdir().unwrap());
    let secret = transcript.submit(&[transcript.sample.payment(8, 1, 0, 1)], [3]).root();
    transcript.confirm_more();
    transcript.bodies.remove(&secret);

    let flaws = extend(transcript.network(), folder.path(), &[&transcript], Goal::Newest).unwrap();
    let flaw =
        Flaw { validator: ValidatorIndex(3), sequence: Sequence(2), fault: Fault::MissingBody(secret) };
    assert_eq!(flaws, [flaw]);
    transcript.logs[3].truncate(2);
    assert_eq!(audit(transcript.network(), folder.path()).unwrap(), transcript.audit());
}

#[test]
fn a_fork_after_an_export_is_evidence_and_the_head_stays_put() {
    let (mut transcript, folder) = (Transcript::busy(2), tempdir().unwrap());
    let network = &transcript.network().clone();
    extend(network, folder.path(), &[&transcript], Goal::Newest).unwrap();
    let (before, head) = (transcript.clone(), transcript.cut().heads[2]);
    transcript.logs[2].pop();
    transcript.seal(2, Vec::new());
    transcript.confirm_more();

    let flaws = extend(network, folder.path(), &[&transcript, &before], Goal::Newest).unwrap();
    assert_eq!(flaws[0].evidence().unwrap().verify(network).unwrap().validator(), ValidatorIndex(2));
    assert_eq!(Export::open(network, folder.path()).unwrap().cut().heads[2], head);
    assert_eq!(audit(network, folder.path()).unwrap().count(Fate::Confirmed), 6);
}

#[test]
fn a_cut_is_fetched_from_whoever_has_its_side_of_a_fork() {
    let (transcript, folder) = (Transcript::busy(3), tempdir().unwrap());
    let mut forked = transcript.clone();
    forked.logs[2].truncate(1);
    (0..4).for_each(|_| forked.seal(2, Vec::new()));
    extend(transcript.network(), folder.path(), &[&forked, &transcript], Goal::Cut(&transcript.cut()))
        .unwrap();
    assert_eq!(audit(transcript.network(), folder.path()).unwrap(), transcript.audit());
}

#[test]
fn sources_that_each_have_a_part_of_the_log_give_all_of_it() {
    let transcript = Transcript::busy(30);
    let (network, cut) = (transcript.network(), transcript.cut());
    let held = [20..u64::MAX, 8..22, 0..10];
    let pruned = held.clone().map(|held| Part(&transcript, held));
    let periods = held.map(|held| OnePeriod(Part(&transcript, held)));
    let kinds =
        [pruned.each_ref().map(|it| it as &dyn Source), periods.each_ref().map(|it| it as &dyn Source)];
    let orders = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
    let goals = orders.into_iter().flat_map(|order| [(order, Goal::Cut(&cut)), (order, Goal::Newest)]);
    for ((order, goal), parts) in goals.flat_map(|it| kinds.map(|parts| (it, parts))) {
        let (folder, sources) = (tempdir().unwrap(), order.map(|at| parts[at]));
        assert_eq!(extend(network, folder.path(), &sources, goal).unwrap(), [], "{order:?}");
        assert_eq!(audit(network, folder.path()).unwrap(), transcript.audit(), "{order:?}");
    }
}

#[test]
fn a_source_with_damaged_records_is_gone_on_with_once_others_have_given_those() {
    struct Damaged<'a>(&'a Transcript);
    impl Source for Damaged<'_> {
        fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
            let records = (from.0..).zip(self.0.records(validator, from)?);
            Ok(Box::new(
                records.map(|(at, it)| if [5, 15].contains(&at) { Err(Fault::Undecodable) } else { it }),
            ))
        }

        fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
            self.0.bodies(wanted)
        }
    }
    let transcript = Transcript::busy(30);
    let parts: [&dyn Source; 3] =
        [&Damaged(&transcript), &Part(&transcript, 0..10), &OnePeriod(Part(&transcript, 14..17))];
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let (network, folder) = (transcript.network(), tempdir().unwrap());
        assert_eq!(extend(network, folder.path(), &order.map(|at| parts[at]), Goal::Newest).unwrap(), []);
        assert_eq!(audit(network, folder.path()).unwrap(), transcript.audit(), "{order:?}");
    }
}

#[test]
fn a_period_that_is_missing_between_two_exports_is_named() {
    let transcript = Transcript::busy(30);
    let [monday, wednesday] = [0..10, 20..u64::MAX].map(|held| OnePeriod(Part(&transcript, held)));
    for sources in [[&monday as &dyn Source, &wednesday], [&wednesday, &monday]] {
        let outcome = extend(transcript.network(), tempdir().unwrap().path(), &sources, Goal::Newest);
        assert!(
            matches!(&outcome, Err(Error::TooFewLogs { first, .. }) if first.sequence == Sequence(10)),
            "{outcome:?}"
        );
    }
}

#[test]
fn the_other_side_of_a_fork_does_not_keep_parts_of_a_cut_apart() {
    let (mut one, folder) = (Transcript::busy(10), tempdir().unwrap());
    let mut other = one.clone();
    for _ in 0..5 {
        one.confirm_more();
        other.seal(5, Vec::new());
    }
    let sources: [&dyn Source; 3] = [&Part(&one, 0..8), &Part(&other, 5..99), &Part(&one, 5..99)];
    extend(one.network(), folder.path(), &sources, Goal::Cut(&one.cut())).unwrap();
    assert_eq!(audit(one.network(), folder.path()).unwrap(), one.audit());
}

#[test]
fn nor_does_a_piece_of_it_that_stops_short_of_the_cut() {
    let (mut one, folder) = (Transcript::busy(10), tempdir().unwrap());
    let mut other = one.clone();
    for _ in 0..5 {
        one.confirm_more();
        other.seal(5, Vec::new());
    }
    let sources: [&dyn Source; 3] = [&Part(&one, 0..8), &Part(&other, 5..12), &Part(&one, 5..99)];
    extend(one.network(), folder.path(), &sources, Goal::Cut(&one.cut())).unwrap();
    assert_eq!(audit(one.network(), folder.path()).unwrap(), one.audit());
}

#[test]
fn what_an_interrupted_extension_leaves_is_ignored() {
    let (mut transcript, folder) = (Transcript::busy(2), tempdir().unwrap());
    let (network, folder) = (&transcript.network().clone(), folder.path());
    extend(network, folder, &[&transcript], Goal::Newest).unwrap();
    // A torn frame that claims a root which the export already holds.
    let torn = [&[0, 0, 0, 34][..], &transcript.logs[0][0].stamps[0].bundle.0, &[0; 9]].concat();
    for path in ["bodies.bin", "logs/1.bin"].map(|name| folder.join(name)) {
        std::fs::write(&path, [std::fs::read(&path).unwrap(), torn.clone()].concat()).unwrap();
    }
    assert_eq!(audit(network, folder).unwrap(), transcript.audit());
    transcript.confirm_more();
    extend(network, folder, &[&transcript], Goal::Newest).unwrap();
    assert_eq!(audit(network, folder).unwrap(), transcript.audit());
}

#[test]
fn an_extension_cuts_nothing_off_a_log_with_a_damaged_length() {
    let (mut transcript, folder) = (Transcript::busy(2), tempdir().unwrap());
    let (network, folder) = (&transcript.network().clone(), folder.path());
    extend(network, folder, &[&transcript], Goal::Newest).unwrap();
    let (path, last) = (folder.join("logs/1.bin"), transcript.logs[1].last().unwrap());
    let (mut damaged, length) = (std::fs::read(&path).unwrap(), tallyline_protocol::wire::encode(last).len());
    let lowest_byte = damaged.len() - length - 1;
    damaged[lowest_byte] /= 2;
    std::fs::write(&path, &damaged).unwrap();
    transcript.confirm_more();
    let extended = extend(network, folder, &[&transcript], Goal::Newest);
    assert!(std::fs::read(&path).unwrap() == damaged && extended.is_err());
}

#[test]
fn any_changed_byte_or_shortened_file_is_named() {
    let (transcript, folder) = (Transcript::busy(3), tempdir().unwrap());
    let (network, folder) = (transcript.network(), folder.path());
    extend(network, folder, &[&transcript], Goal::Newest).unwrap();
    let record_bytes = |record| 4 + tallyline_protocol::wire::encode(record).len();

    for name in ["logs/4.bin", "bodies.bin"] {
        let (path, whole) = (folder.join(name), std::fs::read(folder.join(name)).unwrap());
        for position in 0..whole.len() {
            let mut changed = whole.clone();
            changed[position] ^= 1 << (position % 8);
            for damaged in [&changed[..], &whole[..position]] {
                std::fs::write(&path, damaged).unwrap();
                let (validator, sequence, fault) = named(audit(network, folder));
                if name == "bodies.bin" {
                    assert!(matches!(fault, Fault::MissingBody(_) | Fault::ChangedBody(_)), "{fault}");
                } else {
                    let expected = position / record_bytes(&transcript.logs[4][0]);
                    assert_eq!((validator, sequence), (4, expected as u64));
                }
            }
        }
        std::fs::write(&path, whole).unwrap();
    }
}

/// The run that has fetched the records does not check their signatures again, but for the last.
#[test]
fn a_record_that_is_changed_after_it_was_fetched_is_named_unless_only_its_signature_is() {
    let (transcript, folder) = (Transcript::busy(3), tempdir().unwrap());
    let (network, path) = (transcript.network(), folder.path().join("logs/4.bin"));
    let mut export = Export::open_or_create(network, folder.path()).unwrap();
    export.extend(network, &[&transcript], Goal::Newest, &Progress::default()).unwrap();
    let (whole, log, mut harmless) = (std::fs::read(&path).unwrap(), &transcript.logs[4], 0);
    for position in 0..whole.len() {
        let mut changed = whole.clone();
        changed[position] ^= 1 << (position % 8);
        std::fs::write(&path, changed).unwrap();
        match Log::at(network, export.cut(), &export, &Progress::default()) {
            Ok(audited) => {
                assert_eq!(audited, transcript.audit());
                harmless += 1;
            }
            failed => assert_eq!(named(failed).1, (position * log.len() / whole.len()) as u64),
        }
    }
    assert_eq!(harmless, 64 * (log.len() - 1));
}

#[test]
fn an_export_can_be_extended_again_at_once_while_children_are_being_started() {
    let (transcript, folder) = (Transcript::new(6), tempdir().unwrap());
    let done = AtomicBool::new(false);
    std::thread::scope(|threads| {
        for _ in 0..4 {
            threads.spawn(|| {
                while !done.load(Relaxed) {
                    Command::new("true").status().unwrap();
                }
            });
        }
        let reopened =
            (0..100).try_for_each(|_| Export::open_or_create(transcript.network(), folder.path()).map(drop));
        done.store(true, Relaxed);
        reopened.unwrap();
    });
}

/// A source for which validator 3 has lost the body of its second seal, and says so.
struct Bereft<'a>(&'a Transcript, LossNotice);

impl Source for Bereft<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        self.0.records(validator, from)
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        let bodies = self.0.bodies(wanted)?.into_iter().zip(wanted);
        Ok(bodies.map(|(body, wanted)| body.filter(|_| wanted.bundle != self.1.lost.bundle)).collect())
    }

    fn loss(&self, _: &Wanted) -> Result<Option<LossNotice>, Fault> {
        Ok(Some(self.1.clone()))
    }
}

#[test]
fn a_log_goes_on_past_a_lost_body_and_its_head_does_not_stand_in_for_that_vote() {
    let (mut transcript, folder) = (Transcript::busy(1), tempdir().unwrap());
    let (network, payment) = (transcript.network().clone(), transcript.sample.payment(7, 1, 0, 10));
    let (id, companion) = (payment.id(&network), transcript.sample.payment(8, 1, 0, 10));
    let bundle = transcript.submit(&[payment, companion], [3]);
    let (validator, sequence, timestamp) = (ValidatorIndex(3), Sequence(1), transcript.clock);
    let lost = LostBody {
        validator,
        term: tallyline_protocol::Term::FIRST,
        sequence,
        timestamp,
        bundle: bundle.root(),
        ids: bundle.ids().to_vec(),
    };
    transcript.submit(&[payment], [0]);
    transcript.confirm_more();

    let forged = Bereft(&transcript, lost.clone().sign(&network, &transcript.sample.validators[2]));
    assert_eq!(extend(&network, folder.path(), &[&forged], Goal::Newest).unwrap().len(), 1);
    let source = Bereft(&transcript, lost.sign(&network, &transcript.sample.validators[3]));
    assert_eq!(extend(&network, folder.path(), &[&source], Goal::Newest).unwrap(), []);
    let (cut, log) = (
        Export::open(&network, folder.path()).unwrap().cut().clone(),
        audit(&network, folder.path()).unwrap(),
    );
    assert_eq!((&cut.heads, cut.losses.len()), (&transcript.cut().heads, 1));
    let (entry, truth) = (log.entry(&id).unwrap().unwrap(), transcript.audit().entry(&id).unwrap().unwrap());
    assert_eq!((entry.votes, entry.sway.min), (1, truth.sway.min));

    // An auditor who has the body, or who copies that cut from anywhere, comes to the same log.
    assert_eq!(transcript.audit_at(&cut).unwrap(), log);
    let copy = tempdir().unwrap();
    extend(&network, copy.path(), &[&forged], Goal::Cut(&cut)).unwrap();
    assert_eq!(audit(&network, copy.path()).unwrap(), log);
}

/// A line that carries one answer in the time allowed. While more are asked for, none arrives.
struct Narrow<'a> {
    transcript: &'a Transcript,
    begun: AtomicUsize,
    under_way: AtomicUsize,
    /// Where the logs' first requests meet.
    crowd: Barrier,
}

impl Source for Narrow<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        self.transcript.records(validator, from)
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        if self.begun.fetch_add(1, Relaxed) < 6 {
            self.crowd.wait();
            return Err(Fault::TooSlow);
        }
        let before = self.under_way.fetch_add(1, Relaxed);
        std::thread::sleep(Duration::from_millis(100));
        let after = self.under_way.fetch_sub(1, Relaxed) - 1;
        if before + after == 0 { self.transcript.bodies(wanted) } else { Err(Fault::TooSlow) }
    }
}

#[test]
fn bodies_are_fetched_over_a_line_that_is_too_narrow_for_all_logs_at_once() {
    let transcript = Transcript::busy(30);
    for goal in [Goal::Newest, Goal::Cut(&transcript.cut())] {
        let (folder, (begun, under_way)) = (tempdir().unwrap(), Default::default());
        let line = Narrow { transcript: &transcript, begun, under_way, crowd: Barrier::new(6) };
        assert_eq!(extend(transcript.network(), folder.path(), &[&line], goal).unwrap(), []);
        assert_eq!(audit(transcript.network(), folder.path()).unwrap(), transcript.audit());
    }
}

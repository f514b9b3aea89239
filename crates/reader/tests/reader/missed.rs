//! A whole reader that falls behind, meets liars or runs out of memory, and ends with every payment all the same.

use std::collections::HashSet;

use tallyline_protocol::{
    Bundle, DeathProof, LostBody, PaymentId, Receipt, Stamp, Timestamp, ValidatorIndex,
};
use tallyline_reader::{Begin, Followed, Line, Options};

use crate::rig::{Rig, Serves, ms};
use crate::stage::{VALIDATORS, at};

/// Room for a few dozen bundles.
const SMALL: usize = 600_000;
const HOSTILE: [&[Serves]; 3] = [
    &[Serves::Honestly],
    &[Serves::Nothing, Serves::Honestly],
    &[Serves::Honestly, Serves::Rubbish, Serves::Nothing],
];

fn start(archives: &[Serves], options: &Options) -> Rig {
    let mut rig = Rig::with_archives(options, Some(archives));
    rig.seal(0..VALIDATORS, at(0), &[]);
    rig.connect();
    rig.run(ms(200));
    rig
}

fn small() -> Options {
    Options { memory_bytes: SMALL, ..Options::default() }
}

/// `stampers` stamp a new bundle of four payments, and the others seal nothing.
fn pay(rig: &mut Rig, number: u64, stampers: std::ops::Range<u16>) -> (Stamp, Bundle) {
    let (stamp, time) = (rig.large_stamp(4 * number..4 * number + 4), at(1) + ms(100 * number));
    rig.seal(stampers.clone(), time, std::slice::from_ref(&stamp));
    rig.seal((0..VALIDATORS).filter(|other| !stampers.contains(other)), time, &[]);
    let bundle = Bundle::decode(&rig.sample.network, rig.bodies[&stamp.bundle].clone()).unwrap();
    (stamp, bundle)
}

fn confirmed(rig: &Rig) -> Vec<PaymentId> {
    let mut seen = HashSet::new();
    let id = |line: &Line| if let Line::Confirmed { id, .. } = line { Some(*id) } else { None };
    rig.lines.iter().filter_map(id).filter(|id| seen.insert(*id)).collect()
}

fn assert_nothing_is_listed_late(rig: &Rig) {
    let (mut point, mut listed_at) = (Timestamp::ZERO, std::collections::HashMap::new());
    for line in &rig.lines {
        match *line {
            Line::PastPerfect { timestamp } => point = timestamp,
            Line::Pending { id, .. } => _ = listed_at.entry(id).or_insert(point),
            Line::Confirmed { id, timestamp, .. } | Line::Narrowed { id, timestamp, .. } => {
                assert!(timestamp >= listed_at[&id])
            }
            _ => {}
        }
    }
}

#[test]
fn a_reader_that_falls_behind_what_validators_keep_reads_on_from_an_archive() {
    for archives in HOSTILE {
        let mut rig = start(archives, &Options::default());
        (0..300).for_each(|number| _ = pay(&mut rig, number, 0..VALIDATORS));
        rig.wake(3, at(40));
        rig.seal(0..VALIDATORS, at(41), &[]);
        rig.validators.iter_mut().for_each(|validator| validator.first = 250);
        rig.run(ms(20_000));
        assert_eq!((confirmed(&rig).len(), rig.core.view.past_perfect()), (1200, at(41)));
        assert!(rig.lines.contains(&Line::Gap {
            validator: ValidatorIndex(3),
            from: at(30) + ms(900),
            to: at(40)
        }));
        assert_nothing_is_listed_late(&rig);
    }
}

#[test]
fn pruned_bodies_come_from_an_archive_at_once_and_validators_are_followed_again_at_once() {
    let mut rig = start(&[Serves::Honestly], &Options::default());
    (0..99).for_each(|number| _ = pay(&mut rig, number, 0..VALIDATORS));
    rig.validators.iter_mut().for_each(|validator| (validator.first, validator.cursor) = (100, None));
    rig.connect();
    rig.run(ms(1500));
    assert_eq!((confirmed(&rig).len(), rig.bodies_asked()), (396, 0));
    assert!(rig.validators.iter().all(|validator| validator.cursor == Some(100)));
}

#[test]
fn with_no_archive_to_be_had_heads_wait_and_nothing_is_skipped() {
    let mut rig = start(&[Serves::Nothing], &Options::default());
    (0..20).for_each(|number| _ = pay(&mut rig, number, 0..VALIDATORS));
    rig.validators.iter_mut().for_each(|validator| validator.first = 10);
    rig.run(ms(100_000));
    assert_eq!((confirmed(&rig).len(), rig.core.view.past_perfect()), (0, at(0)));
    rig.archives[0] = Serves::Honestly;
    rig.core.follower.set_archive_link(0, true);
    rig.run(ms(10_000));
    assert_eq!(confirmed(&rig).len(), 80);
}

/// Every quorum needs both liars. They show the archive their logs, and the reader a trickle or nothing.
#[test]
fn logs_that_liars_withhold_come_from_an_archive() {
    for archives in HOSTILE {
        let mut rig = start(archives, &small());
        for number in 0..300 {
            pay(&mut rig, number, 0..9);
            (rig.validators[0].speed, rig.validators[1].speed) = (0, usize::from(number % 10 == 0));
            rig.run(ms(10));
            rig.validators[1].speed = 0;
            rig.run(ms(90));
        }
        rig.run(ms(10_000));
        assert_eq!(confirmed(&rig).len(), 1200);
        assert_nothing_is_listed_late(&rig);
    }
}

/// The liars' logs go on, without the votes that they gave the payers. There are far too many payments to remember.
#[test]
fn votes_that_no_log_shows_come_from_an_archive_in_receipts_however_late() {
    for archives in HOSTILE {
        let mut rig = start(archives, &small());
        let mut receipts = Vec::new();
        for number in 0..300 {
            let (stamp, bundle) = pay(&mut rig, number, 2..9);
            let mut receipt = rig.sample.receipt(&bundle, 0);
            let vote = |voter: u16| match rig.validators[usize::from(voter)].log.last().unwrap() {
                record if voter < 2 => rig.sample.vote(voter, 1 << 40, record.seal.header.timestamp, &stamp),
                record => record.vote(0),
            };
            receipt.0.parts[0].votes = (0..9).map(vote).collect();
            receipts.push(receipt);
            rig.run(ms(100));
            assert!(rig.core.view.memory_bytes() <= SMALL);
        }
        assert_eq!((confirmed(&rig).len(), rig.validators[9].submitted.len()), (0, 1));
        rig.receipts = receipts;
        rig.run(ms(70_000));
        assert_eq!(confirmed(&rig).len(), 1200);
        assert_nothing_is_listed_late(&rig);
    }
}

/// `stampers` vote for a bundle of `size` payments, and then nobody has it. Returns the first payment's receipt.
fn pay_and_lose(rig: &mut Rig, number: u64, size: u64, stampers: std::ops::Range<u16>) -> Receipt {
    let (stamp, timestamp) = (rig.large_stamp(size * number..size * (number + 1)), at(1) + ms(100 * number));
    rig.seal(stampers.clone(), timestamp, std::slice::from_ref(&stamp));
    rig.seal((0..VALIDATORS).filter(|other| !stampers.contains(other)), timestamp, &[]);
    let network = &rig.sample.network;
    let bundle = Bundle::decode(network, rig.bodies.remove(&stamp.bundle).unwrap()).unwrap();
    let ids: Vec<_> = bundle.payments().iter().map(|payment| payment.id(network)).collect();
    let mut votes = Vec::new();
    for stamper in stampers.map(usize::from) {
        let record = rig.validators[stamper].log.last().unwrap();
        let (validator, sequence) = (record.seal.header.validator, record.seal.header.sequence);
        votes.push(record.vote(0));
        let lost = LostBody {
            validator,
            term: tallyline_protocol::Term::FIRST,
            sequence,
            timestamp,
            bundle: stamp.bundle,
            ids: ids.clone(),
        };
        rig.validators[stamper].lose(lost);
    }
    let mut receipt = rig.sample.receipt(&bundle, 0);
    receipt.0.parts[0].votes = votes;
    receipt
}

fn lost(rig: &Rig) -> usize {
    rig.lines.iter().filter(|line| matches!(line, Line::Lost { .. })).count()
}

/// The second case has more lost votes than a reader remembers.
#[test]
fn a_payment_known_only_from_loss_notices_is_confirmed_by_an_archives_receipt() {
    for (archives, bundles, size) in [(HOSTILE[2], 1, 4), (HOSTILE[0], 9, 1024)] {
        let mut rig = start(archives, &Options::default());
        let receipt = (0..bundles).map(|number| pay_and_lose(&mut rig, number, size, 0..9)).last().unwrap();
        let id = receipt.payment().id(&rig.sample.network);
        rig.run(ms(30_000));
        assert_eq!((lost(&rig) as u64, confirmed(&rig).len()), (9 * bundles * size, 0));
        rig.receipts.push(receipt);
        rig.run(ms(300_000));
        assert_eq!(confirmed(&rig), [id]);
    }
}

#[test]
fn liars_loss_notices_make_a_reader_ask_archives_for_nothing() {
    let mut rig = start(&[Serves::Honestly], &Options::default());
    (0..9).for_each(|number| _ = pay_and_lose(&mut rig, number, 1024, 0..2));
    rig.run(ms(100_000));
    assert_eq!((lost(&rig), rig.receipts_asked), (2 * 9 * 1024, 0));
}

#[test]
fn logs_are_not_read_far_ahead_of_a_quorum_that_stands_still() {
    let mut rig = start(&[], &small());
    (0..5).for_each(|cut_off| rig.validators[cut_off].speed = 0);
    rig.run(ms(3000));
    for number in 0..300 {
        pay(&mut rig, number, 0..VALIDATORS);
        rig.run(ms(100));
    }
    (0..5).for_each(|cut_off| rig.validators[cut_off].speed = 100);
    rig.run(ms(10_000));
    assert_eq!(confirmed(&rig).len(), 1200);
}

/// Starts a reader after logs with these first records, one every 100 ms.
fn open(firsts: [usize; 11], archives: &[Serves], begin: Begin) -> Rig {
    let mut rig = Rig::with_archives(&Options::default(), Some(archives));
    (0..100).for_each(|number| _ = pay(&mut rig, number, 0..9));
    rig.now = at(12);
    rig.core = tallyline_reader::Core::new(
        rig.sample.network.clone().into(),
        &Options { begin, ..Options::default() },
        rig.now,
    );
    (0..archives.len()).for_each(|archive| rig.core.follower.set_archive_link(archive, true));
    rig.validators.iter_mut().zip(firsts).for_each(|(validator, first)| validator.first = first);
    rig
}

/// The starts that such a reader states, how many bundles it confirms, and its past-perfect time.
fn opened(firsts: [usize; 11], archives: &[Serves], begin: Begin) -> (Vec<Timestamp>, usize, Timestamp) {
    let mut rig = open(firsts, archives, begin);
    rig.connect();
    rig.run(ms(5000));
    let start = |line: &Line| if let Line::Start { timestamp } = line { Some(*timestamp) } else { None };
    (rig.lines.iter().filter_map(start).collect(), confirmed(&rig).len() / 4, rig.core.view.past_perfect())
}

#[test]
fn every_log_is_read_from_a_start_that_nobody_can_move() {
    let (archive, end) = (&[Serves::Honestly], at(10) + ms(900));
    for firsts in [[90, 80, 0, 0, 0, 0, 0, 0, 0, 0, 0], [90, 80, 50, 40, 0, 0, 0, 0, 0, 0, 0], [90; 11]] {
        assert_eq!(opened(firsts, archive, Begin::Oldest), (vec![], 100, end));
        assert_eq!(opened(firsts, archive, Begin::Horizon(at(33))), (vec![at(3)], 79, end));
    }
}

#[test]
fn a_reader_waits_for_a_start_that_nobody_has() {
    for archives in [&[Serves::Nothing][..], &[]] {
        assert_eq!(opened([90; 11], archives, Begin::Oldest), (vec![], 0, Timestamp::ZERO));
        assert_eq!(opened([90; 11], archives, Begin::Horizon(at(33))), (vec![at(3)], 0, Timestamp::ZERO));
    }
}

/// The first archive answers before any validator does, and always with the beginning of the log. In the second case only the
/// other archive has the start.
#[test]
fn an_archive_cannot_rewind_a_starting_reader() {
    for first in [0, 95] {
        let mut rig =
            open([first; 11], &[Serves::Honestly, Serves::FromTheBeginning], Begin::Horizon(at(39)));
        rig.run(ms(if first == 0 { 1050 } else { 0 }));
        rig.connect();
        rig.run(ms(5000));
        let records = rig.followed.iter().filter(|it| matches!(it, Followed::Record(_))).count();
        assert!(records <= 11 * 25, "{records}");
        assert_eq!((confirmed(&rig).len(), rig.core.view.past_perfect()), (4 * 19, at(10) + ms(900)));
    }
}

/// A reader that starts after so many payments were confirmed. The validator that missed them then stamps a rival of each.
fn after_the_rivals(archives: &[Serves], payers: u64) -> Rig {
    let mut rig = open([0; 11], archives, Begin::Newest);
    rig.connect();
    rig.run(ms(200));
    let bundle = |amount| {
        Bundle::new(
            &rig.sample.network,
            (0..payers).map(|it| rig.sample.payment(1 + it, 0, 0, amount)).collect(),
        )
    };
    let (winners, losers) = (bundle(10), bundle(7));
    let proof = |(index, &loser)| DeathProof::new(loser, vec![rig.sample.receipt(&winners, index).0]);
    rig.deaths = losers.payments().iter().enumerate().map(proof).collect();
    rig.bodies.insert(losers.root(), losers.body().clone());
    rig.seal(10..11, at(13), &[crate::stage::stamp(&losers, &[])]);
    rig.seal(0..10, at(13), &[]);
    rig
}

fn dead(rig: &Rig) -> usize {
    rig.lines.iter().filter(|line| matches!(line, Line::Dead { .. })).count()
}

#[test]
fn a_payment_whose_rival_was_stamped_before_the_start_dies_by_an_archives_proof() {
    for archives in HOSTILE {
        let mut rig = after_the_rivals(archives, 300);
        rig.run(ms(5000));
        assert_eq!(dead(&rig), 300);
        let asked = rig.deaths_asked;
        rig.run(ms(20_000));
        assert_eq!((dead(&rig), rig.deaths_asked), (300, asked));
    }
}

#[test]
fn a_false_proof_kills_nothing_and_archives_are_asked_at_a_fixed_pace_until_one_has_the_true_one() {
    let mut rig = after_the_rivals(&[Serves::Rubbish], 1000);
    rig.deaths.drain(..999);
    rig.run(ms(5000));
    assert_eq!(dead(&rig), 0);
    assert!((1..=4 * 256).contains(&rig.deaths_asked), "{}", rig.deaths_asked);
    rig.run(ms(30_000));
    assert_eq!(dead(&rig), 0);
    rig.archives[0] = Serves::Honestly;
    rig.run(ms(15_000));
    assert_eq!(dead(&rig), 1);
}

#[test]
fn an_archive_that_gave_records_under_a_key_which_was_not_known_yet_is_asked_again() {
    let mut rig = Rig::with_archives(&Options::default(), Some(&[Serves::Honestly]));
    let (mut network, validator) = (rig.sample.network.clone(), ValidatorIndex(0));
    let (amendment, key) = rig.sample.next_key(validator);
    (0..3).for_each(|second| rig.seal(0..VALIDATORS, at(second), &[]));
    let seal = &mut rig.validators[0].log[2].seal;
    seal.header.term.0 = 1;
    *seal = seal.header.sign(&network, &key);
    rig.run(ms(5000));
    assert_eq!(rig.taken(0), [0, 1]);

    rig.seal([1], at(3), &[]);
    rig.run(ms(5000));
    assert_eq!(rig.taken(1), [0, 1, 2, 3]);
    network.amend(&amendment).unwrap();
    rig.run(ms(5000));
    assert_eq!(rig.taken(0), [0, 1, 2]);
}

fn forgetful() -> Options {
    Options { retention: ms(5000), pending_retention: ms(5000), resend: false, ..Options::default() }
}

#[test]
fn every_forgotten_loser_is_reported_dead_though_others_stay_pending_for_ever() {
    let mut rig = start(&[Serves::Rubbish, Serves::Honestly], &forgetful());
    let bundles = Vec::from_iter((0..200).map(|number| pay(&mut rig, number, 0..3).1));
    rig.run(ms(20_000));
    for loser in bundles.iter().map(|bundle| bundle.payments()[1]) {
        assert!(rig.core.view.status(&loser.id(&rig.sample.network)).is_none());
        let winner = rig.sample.payment(4 * rig.deaths.len() as u64 + 1, 0, 0, 7);
        let receipt = rig.sample.receipt(&Bundle::new(&rig.sample.network, vec![winner]), 0);
        rig.deaths.push(DeathProof::new(loser, vec![receipt.0]));
    }
    rig.run(ms(5000));
    assert_eq!(dead(&rig), 200);
    rig.run(ms(20_000));
    assert_eq!(dead(&rig), 200);
}

#[test]
fn a_forgotten_payment_is_confirmed_soon_after_its_last_votes_however_often_archives_have_denied_it() {
    let mut rig = start(&[Serves::Honestly], &forgetful());
    let (stamp, bundle) = pay(&mut rig, 0, 0..8);
    rig.run(ms(80_000));
    rig.seal(8..11, at(2), &[stamp]);
    rig.receipts = Vec::from_iter((0..4).map(|index| rig.sample.receipt(&bundle, index)));
    rig.run(ms(2000));
    assert_eq!(confirmed(&rig).len(), 4);
}

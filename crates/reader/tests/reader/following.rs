//! The follower against validators that are slow, lossy or lying.

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::FromValidator;
use tallyline_protocol::{Bundle, Sequence, Signature, Stamp, ValidatorIndex};
use tallyline_reader::{Begin, Followed, Options};
use tallyline_stand_in::Conduct;

use crate::rig::{Rig, live, ms};
use crate::stage::{VALIDATORS, at, stamp};

#[test]
fn each_body_is_fetched_once_and_at_first_sight() {
    let mut rig = live(&Options::default());
    let stamps = [rig.stamp(1), rig.stamp(2)];
    rig.seal([4], at(1), &stamps);
    rig.run(ms(20));
    assert_eq!(rig.taken(4), [0]);
    rig.seal(0..VALIDATORS, at(1), &stamps);
    rig.run(ms(500));
    assert_eq!((rig.taken(10), rig.bodies_asked()), (vec![0], 2));

    rig.core.follower.let_go(&stamps[0].bundle);
    rig.seal([10], at(2), &stamps);
    rig.run(ms(100));
    assert_eq!((rig.taken(10), rig.bodies_asked()), (vec![0, 1], 3));
}

#[test]
fn liars_who_withhold_bodies_delay_one_bundle_and_are_then_passed_over() {
    for conduct in [Conduct::WithholdsBodies, Conduct::FalseBodies] {
        let mut rig = live(&Options::default());
        (0..2).for_each(|liar| rig.validators[liar].conduct = conduct.clone());
        for (round, allowed) in [(0, 200), (1, 200), (2, 20), (3, 20)] {
            let stamps = [rig.stamp(round)];
            rig.seal(0..VALIDATORS, at(round), &stamps);
            rig.run(ms(allowed));
            assert_eq!(rig.taken(5).len() as u64, round + 1);
        }
    }
}

/// The body comes from the consumer's own disk, or else from the validator when it is next asked.
#[test]
fn a_log_waits_at_a_missing_body_and_holds_up_no_other() {
    for is_on_disk in [true, false] {
        let mut rig = live(&Options::default());
        rig.validators[0].conduct = Conduct::WithholdsBodies;
        let secret = rig.stamp(1);
        rig.seal([0], at(1), std::slice::from_ref(&secret));
        rig.seal(0..VALIDATORS, at(2), &[]);
        rig.run(ms(90_000));
        assert_eq!((rig.taken(0), rig.taken(1)), (vec![], vec![0]));

        assert_eq!(rig.core.follower.overdue(), [secret.bundle]);
        if is_on_disk {
            let bundle = Bundle::decode(&rig.sample.network, rig.bodies[&secret.bundle].clone()).unwrap();
            rig.followed.push(Followed::Bundle(bundle.into()));
            rig.core.follower.hold(secret.bundle);
            rig.run(ms(10));
        } else {
            rig.validators[0].conduct = Conduct::Honest;
            rig.run(ms(4000));
        }
        assert_eq!(rig.taken(0), [0, 1]);
    }
}

#[test]
fn a_log_that_stays_stuck_is_skipped_if_that_is_allowed() {
    let mut rig = live(&Options { skip_holes: true, ..Options::default() });
    rig.validators[0].conduct = Conduct::WithholdsBodies;
    let secret = rig.stamp(1);
    rig.seal([0], at(1), &[secret]);
    rig.run(ms(61_000));
    rig.seal([0], at(62), &[]);
    rig.run(ms(100));
    assert_eq!(rig.taken(0), [1]);
}

#[test]
fn bundles_that_only_liars_stamp_are_paid_for_from_their_budgets() {
    let mut rig = live(&Options { lone_bytes_per_s: 250, ..Options::default() });
    let invented: Vec<_> = (0..200).map(|payer| rig.stamp(payer)).collect();
    rig.seal([0], at(1), &invented);
    rig.run(ms(5000));
    assert!((8..60).contains(&rig.bodies_asked()), "{}", rig.bodies_asked());
    rig.seal(1..4, at(1), &invented);
    rig.run(ms(1000));
    assert_eq!(rig.taken(0), [0]);
}

#[test]
fn a_validator_that_was_merely_first_to_show_its_stamps_is_not_left_in_debt() {
    let mut rig = live(&Options { lone_bytes_per_s: 250, ..Options::default() });
    let usual: Vec<_> = (0..30).map(|payer| rig.stamp(payer)).collect();
    rig.seal([0], at(1), &usual);
    rig.run(ms(50));
    rig.seal(1..VALIDATORS, at(1), &usual);
    rig.run(ms(50));
    let retry = [rig.stamp(30)];
    rig.seal([0], at(2), &retry);
    rig.run(ms(100));
    assert_eq!(rig.taken(0), [0, 1]);
}

#[test]
fn liars_cannot_make_the_reader_forget_what_it_owes_an_honest_validator() {
    let mut rig = live(&Options { lone_bytes_per_s: 100_000, ..Options::default() });
    let usual: Vec<_> = (0..8).map(|bundle| rig.large_stamp(1000 * bundle..1000 * (bundle + 1))).collect();
    rig.seal([2], at(1), &usual);
    rig.run(ms(50));
    for batch in 0..140 {
        let invented: Vec<_> = (0..30).map(|payer| rig.stamp(10_000 + 30 * batch + payer)).collect();
        rig.seal([batch as u16 % 2], at(1), &invented);
        rig.run(ms(20));
    }
    assert_eq!(rig.bodies_asked(), 8 + 4200);
    rig.seal(3..VALIDATORS, at(1), &usual);
    rig.run(ms(50));
    let retry = [rig.stamp(9000)];
    rig.seal([2], at(2), &retry);
    rig.run(ms(100));
    assert_eq!(rig.taken(2), [0, 1]);
}

#[test]
fn liars_earn_nothing_back_by_stamping_one_anothers_bundles_again_and_again() {
    let mut rig = live(&Options { lone_bytes_per_s: 250, ..Options::default() });
    let invented: Vec<_> = (0..60).map(|payer| rig.stamp(payer)).collect();
    rig.seal([0], at(1), &invented[..30]);
    rig.run(ms(50));
    (0..3).for_each(|_| rig.seal(0..2, at(1), &invented[..30]));
    rig.run(ms(50));
    rig.seal([0], at(2), &invented[30..]);
    rig.run(ms(2000));
    assert_eq!(rig.bodies_asked(), 30);
}

/// How many lone bundles of 40 kB are fetched in 10 s, when each of the first `debtors` stamps one every 100 ms, and the
/// last `silent` say nothing. A budget pays for about 20, and the overdraft for a few more.
fn lone_bundles_fetched(debtors: u16, silent: u16) -> usize {
    lone_bundles_fetched_with(0, debtors, silent)
}

fn lone_bundles_fetched_with(outage_bytes: u64, debtors: u16, silent: u16) -> usize {
    let mut rig = live(&Options { lone_bytes_per_s: 45_000, outage_bytes, ..Options::default() });
    let payment = rig.sample.payment(0, 1, 0, 1);
    for turn in 0..100 {
        for debtor in 0..debtors {
            let mut payments = vec![payment; 180];
            payments[0].terms.offset.0 = 1000 * turn + u64::from(debtor);
            let bundle = rig.sample.plain_bundle(&payments);
            rig.bodies.insert(bundle.root(), bundle.body().clone());
            rig.seal([debtor], at(100 * turn), &[stamp(&bundle, &[])]);
        }
        rig.seal(debtors..VALIDATORS - silent, at(100 * turn), &[]);
        rig.run(ms(100));
    }
    rig.bodies_asked()
}

#[test]
fn a_log_that_a_quorum_needs_is_not_held_up_by_its_budget() {
    assert!(lone_bundles_fetched(1, 2) >= 95);
    assert!(lone_bundles_fetched(1, 1) < 30, "the other nine are a quorum");
}

#[test]
fn what_is_saved_for_an_outage_is_spent_only_in_one_and_only_once() {
    assert!(lone_bundles_fetched_with(0, 1, 10) < 30);
    assert!(lone_bundles_fetched_with(1 << 30, 1, 10) >= 95);
    assert!(lone_bundles_fetched_with(1 << 30, 1, 1) < 30, "the other nine are a quorum");
    let shared = lone_bundles_fetched_with(50 * 40_000, 2, 9);
    assert!((2 * 30..2 * 30 + 70).contains(&shared), "{shared}");
}

#[test]
fn no_budget_holds_up_more_logs_than_there_can_be_liars() {
    assert!(lone_bundles_fetched(2, 0) < 2 * 30, "both may be liars");
    for debtors in [3, 9, 11] {
        assert!(lone_bundles_fetched(debtors, 0) >= 95 * usize::from(debtors), "{debtors} logs");
    }
}

/// An open bug. A lying gateway gives two honest validators bundles of their own, and their logs then look like liars'.
#[test]
#[should_panic(expected = "honest logs are behind")]
fn a_lying_gateway_keeps_no_honest_log_behind() {
    let fetched = lone_bundles_fetched(2, 0);
    assert!(fetched >= 2 * 95, "honest logs are behind: {fetched} of 200 bundles were read");
}

#[test]
fn a_log_that_no_quorum_needs_is_read_at_a_bounded_rate_in_bytes() {
    let taken = |logs| {
        let mut rig = live(&Options::default());
        let nothing = Stamp { ballot: [0, 1023].into_iter().collect(), ..rig.stamp(1) };
        (0..40).for_each(|_| rig.seal(0..logs, at(1), &vec![nothing.clone(); 1024]));
        rig.run(ms(3000));
        rig.taken(0).len()
    };
    assert!((13..20).contains(&taken(2)), "2 MiB, and 256 KiB a second, of 164 kB each");
    assert_eq!(taken(3), 40);
}

/// One validator has used most of its budget for 100 s, and the reader comes afterwards.
#[test]
fn a_backlog_of_lone_bundles_is_read_as_fast_as_the_other_logs() {
    let mut rig = Rig::new(&Options { lone_bytes_per_s: 2500, ..Options::default() });
    for tenth in 0..1000 {
        let (stamps, time) = ([rig.stamp(tenth)], at(0) + ms(100 * tenth));
        rig.seal([0], time, &stamps);
        rig.seal(1..VALIDATORS, time, &[]);
    }
    rig.now = at(100);
    rig.connect();
    rig.run(ms(15_000));
    assert_eq!(rig.taken(0).len(), 1000);
}

#[test]
fn lost_repeated_and_forged_records_and_new_links_leave_no_hole() {
    let mut rig = live(&Options::default());
    (0..6).for_each(|second| rig.seal(0..4, at(second), &[]));
    rig.validators[0].cursor = Some(1);
    let true_signature = std::mem::replace(&mut rig.validators[1].log[2].seal.signature, Signature([1; 64]));
    rig.validators[2].log = rig.validators[3].log.clone();
    rig.run(ms(100));
    assert_eq!([0, 1, 2].map(|validator| rig.taken(validator)), [vec![], vec![0, 1], vec![]]);

    rig.validators[1].log[2].seal.signature = true_signature;
    rig.validators[3].cursor = Some(0);
    rig.core.follower.handle_connected(ValidatorIndex(3), rig.now);
    rig.seal([3], at(7), &[]);
    rig.run(ms(8000));
    assert_eq!([0, 1, 3].map(|validator| rig.taken(validator)), [6, 6, 7].map(|end| Vec::from_iter(0..end)));
}

#[test]
fn a_broken_link_and_a_reversed_time_are_evidence_even_across_a_restart() {
    let sample = Sample::new(7, VALIDATORS.into());
    let held = [0, 1].map(|validator| Some(sample.record(validator, None, at(5), Vec::new()).seal));
    let mut rig = live(&Options { begin: Begin::After(held.into()), ..Options::default() });
    [(0, 4), (0, 6), (1, 5), (1, 4), (1, 3)]
        .into_iter()
        .for_each(|(liar, second)| rig.seal([liar], at(second), &[]));
    rig.run(ms(100));
    let conviction = |followed: &Followed| {
        let Followed::Evidence(evidence) = followed else { return None };
        Some((evidence.verify(&sample.network).unwrap().validator().0, evidence.kind()))
    };
    assert_eq!(
        Vec::from_iter(rig.followed.iter().filter_map(conviction)),
        [(0, "broken_link"), (1, "time_reversed")]
    );
    assert_eq!((rig.taken(0), rig.taken(1)), (vec![1], vec![1, 2]));
}

#[test]
fn a_pruned_log_is_skipped_or_waits_to_be_resumed() {
    for skip_holes in [true, false] {
        let mut rig =
            Rig::new(&Options { skip_holes, begin: Begin::After(Vec::new()), ..Options::default() });
        (0..5).for_each(|second| rig.seal([0], at(second), &[]));
        rig.validators[0].first = 3;
        rig.connect();
        rig.run(ms(5000));
        assert!(matches!(rig.followed[0], Followed::Pruned(ValidatorIndex(0), Sequence(3))));
        if !skip_holes {
            assert!(rig.taken(0).is_empty());
            rig.core.follower.resume_after(rig.validators[0].log[2].seal, rig.now);
            rig.run(ms(100));
        }
        assert_eq!(rig.taken(0), [3, 4]);
    }
}

/// As when an archive has already supplied the part that was pruned.
#[test]
fn a_stream_that_ends_for_pruning_is_asked_for_again_at_once_if_nothing_needed_is_gone() {
    let mut rig = live(&Options::default());
    (0..5).for_each(|second| rig.seal([0], at(second), &[]));
    rig.run(ms(20));
    (rig.validators[0].first, rig.validators[0].cursor) = (3, None);
    rig.core.follower.handle_message(ValidatorIndex(0), FromValidator::Pruned(Sequence(3)), rig.now);
    rig.seal([0], at(5), &[]);
    rig.run(ms(30));
    assert_eq!(rig.taken(0), [0, 1, 2, 3, 4, 5]);
}

#[test]
fn a_backlog_is_read_in_step_and_no_minority_can_hold_it_up() {
    let mut rig = Rig::new(&Options::default());
    (0..300).for_each(|tenth| rig.seal(0..VALIDATORS, at(0) + ms(100 * tenth), &[]));
    (0..VALIDATORS.into()).for_each(|validator| {
        rig.validators[validator].speed = [0, 0, 2].get(validator).copied().unwrap_or(100)
    });
    rig.connect();
    rig.run(ms(500));
    assert!(rig.core.follower.is_catching_up());
    assert!((90..110).contains(&rig.taken(2).len()) && rig.taken(10).len() < rig.taken(2).len() + 10);
    rig.run(ms(1200));
    assert!(rig.taken(10).len() == 300 && !rig.core.follower.is_catching_up());
}

/// How much of a backlog is read in ten turns, when the first `trailing` logs have one and the last `down` have no link.
fn backlog_read(trailing: u16, down: u16) -> usize {
    let mut rig = live(&Options::default());
    (VALIDATORS - down..VALIDATORS).for_each(|it| rig.core.follower.handle_disconnected(ValidatorIndex(it)));
    rig.validators.iter_mut().for_each(|validator| validator.speed = 1000);
    (0..3000).for_each(|_| rig.seal(0..trailing, at(1), &[]));
    rig.run(ms(100));
    rig.taken(0).len()
}

#[test]
fn a_backlog_takes_little_of_each_turn_unless_a_quorum_needs_it() {
    assert!((1000..1200).contains(&backlog_read(2, 0)));
    assert_eq!([backlog_read(3, 0), backlog_read(1, 2)], [3000; 2]);
}

#[test]
fn a_slow_clock_does_not_hold_up_a_backlog_when_every_log_is_needed() {
    let mut rig = Rig::new(&Options { lone_bytes_per_s: 0, ..Options::default() });
    for tenth in 0..100 {
        let (stamps, time) = ([rig.stamp(tenth)], at(10) + ms(100 * tenth));
        rig.seal([2], time - ms(2000), &stamps);
        rig.seal(3..VALIDATORS, time, &stamps);
    }
    rig.connect();
    rig.run(ms(1500));
    assert_eq!((rig.taken(2).len(), rig.taken(10).len()), (100, 100));
}

#[test]
fn a_stalled_source_is_soon_replaced_and_is_not_asked_again_meanwhile() {
    let mut rig = live(&Options::default());
    rig.validators[0].conduct = Conduct::WithholdsBodies;
    for round in 0..10 {
        let stamps = [rig.stamp(round)];
        rig.seal(0..VALIDATORS, at(round), &stamps);
        rig.run(ms(50));
        assert_eq!(rig.taken(5).len() as u64, round + 1);
    }
    assert_eq!(rig.validators[0].bodies_asked, 1);
}

#[test]
fn bodies_are_soon_fetched_once_again_after_every_path_has_grown_longer() {
    let mut rig = live(&Options::default());
    rig.delay = ms(80);
    let mut asked = Vec::new();
    for round in 0..200 {
        let stamps = [rig.stamp(round)];
        rig.seal(0..VALIDATORS, at(round), &stamps);
        rig.run(ms(10));
        asked.push(rig.bodies_asked());
    }
    assert_eq!(asked[199] - asked[99], 100);
}

#[test]
fn a_reader_with_little_memory_fetches_few_bodies_ahead_of_its_records() {
    let mut rig = Rig::new(&Options { memory_bytes: 1 << 20, ..Options::default() });
    for number in 0..300 {
        let stamp = rig.large_stamp(8 * number..8 * number + 8);
        rig.seal(0..VALIDATORS, at(1) + ms(number), &[stamp]);
    }
    let withheld = rig.validators[0].log[100].stamps[0].bundle;
    rig.bodies.remove(&withheld);
    rig.connect();
    rig.run(ms(5000));
    let bundles = rig.followed.iter().filter(|it| matches!(it, Followed::Bundle(_))).count();
    assert!(rig.taken(0).len() == 100 && bundles < 200, "{bundles}");
}

/// An open bug: however little memory a reader has, each log may make it fetch 32 bodies ahead.
#[test]
#[should_panic(expected = "bytes of bodies wait")]
fn the_bodies_behind_one_that_a_liar_withholds_fit_in_the_readers_memory() {
    let memory_bytes = 1 << 20;
    let mut rig = live(&Options { memory_bytes, ..Options::default() });
    let stamps = Vec::from_iter((0..24).map(|first| rig.large_stamp(first..first + 500)));
    rig.bodies.remove(&stamps[0].bundle);
    rig.seal([0], at(1), &stamps);
    rig.run(ms(30_000));
    assert!(rig.taken(0).is_empty());
    let bytes =
        |it: &Followed| if let Followed::Bundle(bundle) = it { size_of_val(bundle.payments()) } else { 0 };
    let waiting: usize = rig.followed.iter().map(bytes).sum();
    assert!(waiting <= memory_bytes, "{waiting} bytes of bodies wait for their record");
}

//! Payments that do not simply confirm: stuck, contested, dead and invalid ones.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::wire::{Answer, Refusal};
use tallyline_protocol::{Bundle, DeathProof, Grant, Offset, PaymentId, Signature, ValidatorIndex};
use tallyline_reader::{Event, Followed, Options};

use crate::stage::{Stage, at, no, stamp};

/// Runs for `seconds`, and returns what was re-sent to whom, and in which second.
fn resends(stage: &mut Stage, seconds: u64) -> Vec<(u64, Vec<PaymentId>, Vec<u16>)> {
    let mut sent = Vec::new();
    for quarter in 1..=4 * seconds {
        stage.turn(Duration::from_millis(250));
        while let Some((bundle, validators)) = stage.view.poll_resend() {
            sent.push((quarter / 4, bundle.ids().to_vec(), validators.iter().map(|to| to.0).collect()));
        }
    }
    sent
}

#[test]
fn a_cancel_whose_vote_is_split_is_contested_and_then_dead_with_a_proof() {
    let mut stage = Stage::new();
    let loser = stage.bundle(&[stage.sample.payment(1, 1, 0, 10)]);
    let rivals = stage.bundle(&[stage.sample.payment(1, 3, 0, 5), stage.sample.payment(1, 3, 9, 5)]);
    let id = loser.ids()[0];
    stage.seal(0..2, at(1), &[stamp(&loser, &[])]);
    stage.seal(4..6, at(1), &[stamp(&rivals, &[1])]);
    stage.settle();
    assert_eq!(stage.story(id), ["pending"]);
    stage.seal(6..8, at(1), &[stamp(&rivals, &[0])]);
    stage.settle();
    assert_eq!((stage.story(id), stage.view.death_proof(&id)), (vec!["pending", "contested"], None));
    stage.seal([2, 3, 8, 9], at(1), &[no(&loser, 0)]);
    stage.settle();
    assert_eq!(stage.story(id), ["pending", "contested"]);
    stage.seal([10], at(1), &[stamp(&rivals, &[])]);
    stage.settle();
    let Some(Event::Dead(_, death)) = stage.events.iter().find(|event| matches!(event, Event::Dead(..)))
    else {
        panic!("{:?}", stage.story(id));
    };
    assert_eq!(death.proof().verify(&stage.sample.network).unwrap().id(), id);
    assert_eq!(stage.convictions(), []);
}

#[test]
fn a_loser_is_reported_dead_once_whether_or_not_it_is_remembered() {
    for (pending_retention, has_archive) in
        [(Options::default().pending_retention, false), (Duration::ZERO, true)]
    {
        let retention = Duration::from_secs(5);
        let mut stage = Stage::with(&Options { pending_retention, retention, ..Options::default() });
        let [loser, winner] = [2, 3].map(|payee| stage.bundle(&[stage.sample.payment(1, payee, 0, 10)]));
        stage.seal(0..2, at(1), &[stamp(&loser, &[])]);
        (0..15).for_each(|_| stage.settle());
        stage.seal(2..11, at(30), &[stamp(&winner, &[])]);
        let proof = DeathProof::new(loser.payments()[0], vec![stage.sample.receipt(&winner, 0).0]);
        for _ in 0..60 {
            stage.settle();
            if has_archive && stage.view.poll_inquest(stage.now).is_some_and(|ids| ids == loser.ids()) {
                stage.view.handle_followed(Followed::Deaths(vec![proof.clone(); 2]), stage.now);
            }
        }
        assert_eq!(stage.story(loser.ids()[0]), ["pending", "dead"]);
        assert_eq!(
            (stage.round_of_death(loser.ids()[0]), stage.view.poll_inquest(stage.now)),
            (Some(0), None)
        );
    }
}

#[test]
fn a_stuck_payment_is_resent_with_backoff_to_those_who_have_not_spoken() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(&[stage.sample.payment(5, 2, 0, 10), stage.sample.payment(1, 2, 0, 10)]);
    let rival = stage.bundle(&[stage.sample.payment(1, 3, 0, 10)]);
    stage.seal(0..7, at(1), &[stamp(&bundle, &[])]);
    stage.seal([7, 8], at(1), &[stamp(&bundle, &[1])]);
    stage.seal([8], at(1), &[stamp(&rival, &[])]);
    let stuck = vec![bundle.ids()[1]];
    let mut sent = resends(&mut stage, 25);
    sent.retain(|(_, ids, _)| ids != rival.ids());
    assert_eq!(sent, [1, 2, 4, 8, 16, 24].map(|second| (second, stuck.clone(), vec![7, 9, 10])));

    let resent = stage.bundle(&bundle.payments()[1..]);
    stage.seal([9, 10], at(30), &[stamp(&resent, &[])]);
    assert_eq!(stage.story(stuck[0]), ["pending", "confirmed"]);
    assert_eq!(resends(&mut stage, 30), []);
}

#[test]
fn a_payment_is_not_resent_after_its_deadline() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(&[stage.sample.payment(1, 2, 0, 10)]);
    stage.seal(0..6, at(1), &[stamp(&bundle, &[])]);
    assert_eq!(resends(&mut stage, 1).len(), 1);
    stage.seal(0..11, at(3601), &[]);
    assert_eq!(resends(&mut stage, 10), []);
}

#[test]
fn refusals_are_not_signed_and_make_no_payment_contested() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(&[stage.sample.payment(1, 2, 0, 10)]);
    stage.seal(0..7, at(1), &[stamp(&bundle, &[])]);
    assert_eq!(resends(&mut stage, 1).len(), 1);
    for validator in (7..11).map(ValidatorIndex) {
        let answer = Answer {
            bundle: bundle.root(),
            vote: None,
            earlier: vec![],
            refusals: vec![(0, Refusal::Overlaps)],
        };
        stage.view.handle_followed(Followed::Answer(validator, Box::new(answer)), stage.now);
    }
    (0..5).for_each(|_| stage.settle());
    assert_eq!(stage.story(bundle.ids()[0]), ["pending"]);
}

#[test]
fn a_floor_never_kills() {
    let mut stage = Stage::new();
    let stuck = stage.bundle(&[stage.sample.payment(1, 2, 0, 10)]);
    let mut later = stage.sample.terms(1, 2, 10, 1);
    let grant = Grant { floor: Offset(10), ..later.allowance.grant() };
    later.allowance =
        grant.sign(&stage.sample.network, &stage.sample.bank_key(later.payer.bank), &later.payer);
    let later = stage.bundle(&[later.sign(&stage.sample.network, &stage.sample.wallet(1))]);
    stage.seal(0..4, at(1), &[stamp(&stuck, &[])]);
    // A bank waits an hour before it raises a floor.
    stage.seal(0..11, at(3601), &[stamp(&later, &[])]);
    assert_eq!(resends(&mut stage, 10), []);
    assert_eq!(stage.story(stuck.ids()[0]), ["pending"]);
}

/// One validator stamps thousands of small rivals. The one rival that kills must be found among them.
#[test]
fn no_number_of_rivals_hides_a_death_or_swells_its_proof() {
    let mut stage = Stage::new();
    let small: Vec<_> = (0..5000).map(|offset| stage.sample.payment(1, 2, offset, 1)).collect();
    for payments in small.chunks(1000) {
        let bundle = stage.bundle(payments);
        stage.seal([10], at(1), &[stamp(&bundle, &[])]);
    }
    let losers: Vec<_> = (10..310).map(|payee| stage.sample.payment(1, payee, 0, 6000)).collect();
    let (losers, winner) = (stage.bundle(&losers), stage.bundle(&[stage.sample.payment(1, 3, 5500, 1)]));
    stage.seal(0..2, at(1), &[stamp(&losers, &Vec::from_iter(1..300))]);
    stage.seal([2], at(1), &[stamp(&losers, &Vec::from_iter(0..300))]);
    stage.seal(2..10, at(1), &[stamp(&winner, &[])]);
    stage.settle();
    for id in losers.ids() {
        assert_eq!(stage.story(*id).last(), Some(&"dead"));
    }
    let proof = stage.view.death_proof(&losers.ids()[0]).unwrap();
    proof.verify(&stage.sample.network).unwrap();
    assert_eq!(proof.rivals.iter().flat_map(|rival| rival.votes()).count(), 9);
}

#[test]
fn a_forged_copy_is_never_reported_and_does_not_spoil_the_real_payment() {
    let mut stage = Stage::new();
    let real = stage.sample.payment(1, 2, 0, 10);
    let forged = tallyline_protocol::Payment { signature: Signature([9; 64]), ..real };
    let (bad, good) = (stage.bundle(&[forged]), stage.bundle(&[real]));
    stage.seal([0], at(1), &[stamp(&bad, &[])]);
    stage.settle();
    assert_eq!((stage.story(good.ids()[0]), stage.convictions()), (vec![], vec![(0, "invalid_vote")]));

    stage.seal(1..10, at(2), &[stamp(&good, &[])]);
    assert_eq!(stage.story(good.ids()[0]), ["pending", "confirmed"]);
    assert!(stage.events.iter().filter_map(Event::seen).all(|seen| *seen.payment() == real));
    stage.view.receipt(&good.ids()[0]).unwrap().verify(&stage.sample.network).unwrap();
}

#[test]
fn a_reader_with_a_backlog_narrows_nothing_and_resends_nothing() {
    let mut stage = Stage::new();
    let [old, stuck] = [1, 2].map(|payer| stage.bundle(&[stage.sample.payment(payer, 0, 0, 10)]));
    stage.view.set_catching_up(true);
    (0..9).for_each(|validator| stage.seal([validator], at(2 + u64::from(validator)), &[stamp(&old, &[])]));
    stage.seal([9, 10], at(1), &[stamp(&old, &[])]);
    stage.seal(0..7, at(20), &[stamp(&stuck, &[])]);
    assert_eq!((resends(&mut stage, 5), stage.story(old.ids()[0])), (vec![], vec!["pending", "confirmed"]));
    stage.view.set_catching_up(false);
    assert_eq!(resends(&mut stage, 3).len(), 1);
}

#[test]
fn however_much_is_stuck_about_a_thousand_payments_are_resent_in_a_second_and_all_get_their_turn() {
    let mut stage = Stage::new();
    let mut stuck = HashSet::new();
    for first in (0..6400).step_by(64) {
        let payments: Vec<_> =
            (first..first + 64).map(|offset| stage.sample.payment(1, 2, offset, 1)).collect();
        let bundle = stage.bundle(&payments);
        stage.seal(0..7, at(1), &[stamp(&bundle, &[])]);
        stuck.extend(bundle.ids().iter().copied());
    }
    for _ in 0..15 {
        let mut sent = 0;
        for _ in 0..20 {
            stage.turn(Duration::from_millis(50));
            while let Some((bundle, _)) = stage.view.poll_resend() {
                sent += bundle.ids().len();
                bundle.ids().iter().for_each(|id| assert!(stuck.remove(id)));
                let bundle = stage.bundle(bundle.payments());
                stage.seal(7..9, at(2), &[stamp(&bundle, &[])]);
            }
        }
        assert!(sent <= 1024, "{sent}");
    }
    assert_eq!(stuck.len(), 0);
}

#[test]
fn trailing_logs_cost_a_busy_reader_no_narrowing_and_hold_up_no_resend() {
    let mut stage = Stage::new();
    let mut payers = 0..;
    let mut bundles = |stage: &mut Stage, count| -> Vec<_> {
        payers
            .by_ref()
            .take(count)
            .map(|payer| stage.bundle(&[stage.sample.payment(payer, 0, 0, 10)]))
            .collect()
    };
    let whole = |bundles: &[Arc<Bundle>]| bundles.iter().map(|bundle| stamp(bundle, &[])).collect::<Vec<_>>();
    let old = bundles(&mut stage, 600);
    (0..9).for_each(|validator| stage.seal([validator], at(2 + u64::from(validator)), &whole(&old)));
    (0..30).for_each(|_| stage.settle());
    let told = stage.events.len();

    stage.seal([9, 10], at(1), &whole(&old));
    let stuck = bundles(&mut stage, 1);
    stage.seal(0..7, at(20), &whole(&stuck));
    for _ in 0..5 {
        let new = whole(&bundles(&mut stage, 24));
        stage.now = stage.now + Duration::from_millis(250);
        stage.seal(0..9, at(20), &new);
    }
    assert_eq!(stage.view.poll_resend().map(|(bundle, _)| bundle.root()), Some(stuck[0].root()));
    assert!(!stage.events[told..].iter().any(|event| matches!(event, Event::Narrowed(..))));

    (0..30).for_each(|_| stage.settle());
    assert!(old.iter().all(|bundle| stage.story(bundle.ids()[0]).ends_with(&["confirmed", "narrowed"])));
}

#[test]
fn a_busy_reader_puts_off_checking_a_bundle_that_few_have_stamped_but_not_for_long() {
    let mut stage = Stage::new();
    let lone = stage.bundle(&[stage.sample.payment(1, 0, 0, 10)]);
    stage.seal([0], at(1), &[stamp(&lone, &[])]);
    let is_listed = |turn: u64| {
        let new = (0..100).map(|at| stage.bundle(&[stage.sample.payment(2, 0, 100 * turn + at, 1)]));
        let stamps: Vec<_> = new.map(|bundle| stamp(&bundle, &[])).collect();
        stage.now = stage.now + Duration::from_millis(200);
        stage.seal(0..9, at(1), &stamps);
        !stage.story(lone.ids()[0]).is_empty()
    };
    assert_eq!([0, 1, 2].map(is_listed), [false, false, true]);
}

#[test]
fn a_payment_that_is_far_from_a_quorum_waits_a_second_to_be_resent_too() {
    let mut stage = Stage::new();
    let bundle = stage.bundle(&[stage.sample.payment(1, 2, 0, 10)]);
    stage.seal(0..6, at(1), &[stamp(&bundle, &[])]);
    assert_eq!(resends(&mut stage, 4).iter().map(|sent| sent.0).collect::<Vec<_>>(), [1, 2, 4]);
}

/// Every 50 ms `late` validators stamp one bundle, and then validators 0 to 8 another. Returns how many payments were
/// re-sent within a second, in each second. Those that are late get their votes after 900 ms.
fn hurried(stage: &mut Stage, seconds: u64, late: impl Fn(u64) -> u16) -> Vec<usize> {
    let (mut waiting, mut hurried) = (VecDeque::new(), vec![0; seconds as usize]);
    for step in 0..20 * seconds {
        let time = stage.now + Duration::from_millis(1);
        let [first, second] = [0, 1].map(|payer| stage.bundle(&[stage.sample.payment(payer, 2, step, 1)]));
        stage.seal(0..late(step), time, &[stamp(&first, &[])]);
        waiting.push_back((first, late(step)));
        if waiting.len() > 18
            && let Some((overdue, voters)) = waiting.pop_front()
        {
            stage.seal(voters..9, time, &[stamp(&overdue, &[])]);
        }
        stage.seal(0..9, time, &[stamp(&second, &[])]);
        stage.turn(Duration::from_millis(50));
        while let Some((bundle, validators)) = stage.view.poll_resend() {
            assert_eq!(
                Vec::from_iter(validators.iter()),
                [7, 8].map(ValidatorIndex),
                "9 and 10 have not gone past it"
            );
            hurried[step as usize / 20] += bundle.ids().len();
        }
    }
    hurried
}

#[test]
fn a_payment_that_may_be_final_is_resent_early_to_those_who_have_gone_past_it() {
    let voters = |step| [(1, 7), (21, 6), (41, 7)].iter().find(|it| it.0 == step).map_or(9, |it| it.1);
    assert_eq!(hurried(&mut Stage::new(), 4, voters), [1, 0, 1, 0]);
}

#[test]
fn a_crowd_of_late_payments_is_not_hurried_and_one_that_comes_long_after_it_is() {
    let hurried = hurried(&mut Stage::new(), 32, |step| if step < 200 || step == 601 { 7 } else { 9 });
    assert!(hurried[0] < 10 && hurried[1..].iter().sum::<usize>() == 1 && hurried[30] == 1, "{hurried:?}");
}

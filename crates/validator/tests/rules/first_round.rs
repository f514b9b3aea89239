//! Round 0: yes, no, or no vote.

use std::time::Duration;

use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{Bundle, BundleError, Invalid, ProposalError, REVOKING_FROM, SealOrVote};
use tallyline_validator::rules::{Sender, check_shown};

use crate::rig::Site;
use crate::voter::{GATEWAY, NO, Pay, Voter, YES, expired, pay, said};

#[test]
fn a_range_that_is_partly_taken_gets_a_no_and_one_that_may_have_had_a_yes_gets_nothing() {
    let mut site = Site::new();
    site.pace.recent_payments = 0;
    let mut voter = Voter::at(site);
    (0..8).for_each(|at| assert_eq!(voter.offer(pay(10 * at, 10 * at + 10)), YES));
    assert_eq!(voter.offer(Pay { is_cancel: true, ..pay(75, 85) }), NO);
    assert_eq!(voter.offer(pay(5, 15)), Err(Refusal::Overlaps));
    assert_eq!(voter.offer(pay(80, 85)), YES, "a no takes nothing");
    voter.site.wait(Duration::from_secs(4000));
    assert_eq!(voter.offer(pay(0, 10)), Err(Refusal::Overlaps), "it has expired, but it has had a yes");
}

#[test]
fn the_deadline_is_the_last_seal_time_for_a_yes_and_a_clock_that_goes_back_undoes_no_no() {
    let mut voter = Voter::new();
    voter.site.wait(Duration::from_secs(3600));
    assert_eq!(voter.offer(pay(0, 10)), YES);
    voter.site.wait(Duration::from_micros(1));
    assert_eq!(voter.offer(pay(10, 20)), NO);
    let earlier = voter.site.now.wall - Duration::from_secs(60);
    (voter.site.now.wall, voter.site.witness_clock) = (earlier, earlier);
    voter.restart(0, true);
    assert_eq!(voter.offer(pay(10, 20)), NO);
}

#[test]
fn a_run_goes_in_any_order_and_any_other_payment_must_know_its_top() {
    for heartbeats in [None, Some(0), Some(20)] {
        let mut voter = Voter::new();
        let mut offer = |run, known, start| {
            heartbeats.inspect(|&count| voter.restart(count, true));
            voter.offer(Pay { run, known, ..pay(start, start + 10) })
        };
        assert_eq!([offer(1, 0, 20), offer(1, 0, 0)], [YES, YES]);
        assert_eq!([offer(2, 29, 40), offer(0, 29, 40)], [NO, NO]);
        assert_eq!(offer(2, 30, 40), YES);
        assert_eq!(offer(1, 0, 10), NO, "its run is no longer the last");
        assert_eq!(offer(2, 29, 60), NO, "the run is the same, but it does not know the fence");
        assert_eq!([offer(2, 30, 60), offer(2, 30, 50)], [YES, YES]);
        assert_eq!([offer(0, 70, 70), offer(0, 70, 80)], [YES, NO], "lone payments share no run");
    }
}

#[test]
fn a_cancel_needs_to_know_nothing_and_moves_only_the_floor_and_the_generation() {
    let mut voter = Voter::new();
    let of_run = |start| Pay { run: 1, known: 5, ..pay(start, start + 10) };
    assert_eq!(voter.offer(of_run(20)), YES);
    assert_eq!(voter.offer(Pay { is_cancel: true, known: 0, floor: 5, generation: 1, ..pay(100, 110) }), YES);
    assert_eq!(voter.offer(Pay { is_cancel: true, known: 0, generation: 1, ..pay(110, 120) }), YES);
    assert_eq!(voter.offer(of_run(30)), NO);
    assert_eq!(voter.offer(Pay { generation: 1, ..of_run(30) }), YES);
    assert_eq!(voter.offer(Pay { generation: 1, ..pay(40, 50) }), YES);
    assert_eq!(voter.offer(Pay { generation: 1, ..pay(4, 6) }), Err(Refusal::BelowFloor));
}

#[test]
fn only_a_yes_raises_the_generation_or_the_floor() {
    let mut voter = Voter::new();
    assert_eq!(voter.offer(expired(Pay { generation: 7, floor: 50, ..pay(50, 60) })), NO);
    assert_eq!(voter.offer(pay(0, 10)), YES);
    assert_eq!(voter.offer(Pay { generation: 7, ..pay(10, 20) }), YES);
    voter.restart(20, true);
    assert_eq!(voter.offer(Pay { generation: 6, ..pay(20, 30) }), NO);
}

#[test]
fn a_payment_that_does_not_know_the_floor_gets_no_yes_and_a_no_only_for_another_reason() {
    let mut voter = Voter::new();
    assert_eq!(voter.offer(Pay { is_cancel: true, floor: 10, ..pay(10, 20) }), YES);
    let blind = Pay { known: 9, ..pay(20, 30) };
    assert_eq!([voter.offer(blind), voter.offer(expired(blind))], [Err(Refusal::BelowFloor), NO]);
}

#[test]
fn a_no_comes_before_a_date_ahead_and_before_a_suspension() {
    let mut voter = Voter::new();
    assert_eq!(voter.offer(pay(0, 10)), YES);
    assert_eq!(voter.offer(Pay { issued_s: 60, ..pay(5, 20) }), NO);
    let sample = &voter.site.sample;
    let suspension = sample.signed(sample.amendment(sample.account(0).bank, 1, true));
    std::sync::Arc::make_mut(&mut voter.site.identity.network).amend(&suspension).unwrap();
    assert!(matches!(voter.offer(pay(10, 20)), Err(Refusal::Bank(_))));
    assert_eq!(voter.offer(expired(pay(10, 20))), NO);
}

#[test]
fn noes_alone_are_logged_once_and_only_for_an_archive() {
    let mut voter = Voter::new();
    let dead = voter.bundle(&[expired(pay(0, 10))]);
    let unlogged = voter.send(GATEWAY, &dead, None).vote.unwrap();
    assert_eq!((unlogged.is_logged(), voter.logged), (false, 0));
    let (history, published) = (voter.running.chain.history(), voter.running.stamper.published());
    let shown =
        check_shown(&voter.site.identity, history, published, &SealOrVote::Vote(dead.root(), unlogged));
    assert_eq!(shown.unwrap(), None, "that no log has it must stop nobody");

    let mixed = voter.bundle(&[expired(pay(0, 10)), pay(10, 20)]);
    voter.send(GATEWAY, &mixed, None);
    for archive in 0..3 {
        for bundle in [&dead, &mixed] {
            let answer = voter.send(Sender::Archive(archive), bundle, None);
            assert_eq!(said(&answer, 0), NO);
            assert!(answer.vote.is_none_or(|vote| vote.is_logged()));
        }
        assert_eq!(voter.logged, dead.body().0.len() + mixed.body().0.len());
        voter.running = voter.site.start().unwrap();
    }
}

#[test]
fn a_no_that_is_not_logged_still_waits_for_both_disks() {
    let mut voter = Voter::new();
    voter.queue(GATEWAY, &voter.bundle(&[expired(pay(0, 10))]), None).unwrap();
    let Voter { site, running, .. } = &mut voter;
    let entry = site.entry(running, &[]);
    site.save_locally(running, &entry);
    assert!(running.stamper.poll_publication().is_none());
    site.save_at_witness(running, &entry);
    let vote = running.stamper.poll_publication().unwrap().answers.remove(0).1.vote.unwrap();
    assert_eq!(vote.timestamp, entry.head.header.timestamp);
}

#[test]
fn a_payment_of_format_1_gets_no_vote() {
    let mut voter = Voter::new();
    let old = Bundle::new(&voter.site.sample.network, vec![voter.site.sample.old_payment(0, 1, 0, 10)]);
    let error = BundleError::Invalid { index: 0, reason: Invalid::OldFormat };
    assert_eq!(voter.queue(Sender::Archive(0), &old, None), Err(ProposalError::Bundle(error)));
}

#[test]
fn a_holders_holes_do_not_bind_its_bank_and_revoking_cancels_are_not_the_holders_holes() {
    let mut voter = Voter::new();
    let hole = |at: u64| Pay { is_cancel: true, ..pay(at, at + 1) };
    let revoking = |number: u64| Pay { by_bank: true, ..hole(REVOKING_FROM.0 + 2 * number) };
    (0..100).for_each(|number| assert_eq!(voter.offer(revoking(number)), YES));
    voter.restart(20, false);
    (1..=80).for_each(|number| assert_eq!(voter.offer(hole(10 * number)), YES));
    let Err(Refusal::TooManyHoles(named)) = voter.offer(hole(900)) else { panic!("the holder has no limit") };
    assert_eq!((named.len(), named.last().unwrap().end.0), (16, 800));
    assert_eq!([voter.offer(revoking(100)), voter.offer(Pay { by_bank: true, ..pay(900, 901) })], [YES, YES]);
}

/// An open bug: the answers differ, so a replaced key can search for the top of its line.
#[test]
#[should_panic(expected = "the old key can tell")]
fn a_replaced_key_cannot_tell_spent_money_from_unspent() {
    let mut voter = Voter::new();
    assert_eq!(voter.offer(Pay { generation: 1, ..pay(0, 50) }), YES);
    assert_eq!(voter.offer(pay(40, 41)), voter.offer(pay(60, 61)), "the old key can tell");
}

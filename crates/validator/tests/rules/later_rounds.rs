//! Votes on archives' proposals.

use std::collections::BTreeMap;
use std::time::Duration;

use proptest::prelude::*;
use tallyline_protocol::Choice::{No, Yes};
use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{ProposalError, Round};
use tallyline_validator::rules::Sender;

use crate::voter::{GATEWAY, NO, Pay, Voter, YES, expired, pay, said};

#[test]
fn a_proposal_needs_an_archive_a_transfer_and_support_from_the_round_before() {
    let mut voter = Voter::new();
    let (bundle, archive) = (voter.bundle(&[pay(0, 10)]), Sender::Archive(0));
    let sound = voter.proposal(&bundle, 1, Yes, &[3, 4, 5]);
    assert_eq!(voter.queue(GATEWAY, &bundle, Some(sound.clone())), Err(ProposalError::NotAnArchive));
    let skipping = tallyline_protocol::Proposal { round: Round(2), ..sound };
    for flawed in [skipping, voter.proposal(&bundle, 1, Yes, &[3, 4])] {
        assert_eq!(voter.queue(archive, &bundle, Some(flawed)), Err(ProposalError::Unsupported { index: 0 }));
    }
    let cancel = voter.bundle(&[Pay { is_cancel: true, ..pay(0, 10) }]);
    let proposal = voter.proposal(&cancel, 1, Yes, &[3, 4, 5]);
    assert_eq!(voter.queue(archive, &cancel, Some(proposal)), Err(ProposalError::NoLaterRounds { index: 0 }));
}

#[test]
fn each_round_has_one_vote_in_any_order_of_rounds_and_after_any_restart() {
    let (mut voter, payment) = (Voter::new(), pay(0, 10));
    assert_eq!([voter.propose(payment, 2, No), voter.propose(payment, 1, Yes)], [NO, YES]);
    for heartbeats in [0, 20, 0] {
        assert_eq!([voter.propose(payment, 2, Yes), voter.propose(payment, 1, No)], [NO, YES]);
        voter.restart(heartbeats, true);
    }
}

#[test]
fn a_rival_of_a_yes_of_that_round_gets_a_no() {
    let mut voter = Voter::new();
    let of_run = |run, known, start| Pay { run, known, ..pay(start, start + 10) };
    assert_eq!(voter.propose(of_run(1, 10, 30), 1, Yes), YES);
    voter.restart(20, true);
    let (pays, expected): (Vec<_>, Vec<_>) = [
        (of_run(1, 10, 35), NO),
        (of_run(1, 10, 40), YES),
        (of_run(1, 10, 45), NO),
        (of_run(2, 0, 0), YES),
        (of_run(2, 0, 10), NO),
        (of_run(2, 49, 60), NO),
        (of_run(2, 50, 60), YES),
        (of_run(1, 10, 80), NO),
        (of_run(0, 70, 90), YES),
        (of_run(0, 70, 100), NO),
    ]
    .into_iter()
    .unzip();
    let answer = voter.propose_as(voter.turn(pays[0], 1), &pays, 1, Yes);
    assert_eq!((0..pays.len()).map(|index| said(&answer, index)).collect::<Vec<_>>(), expected);
    assert_eq!(voter.propose(pays[0], 2, Yes), YES);
}

#[test]
fn deadlines_fences_and_generations_play_no_part_but_a_date_ahead_does() {
    let mut voter = Voter::new();
    assert_eq!(voter.offer(Pay { generation: 3, ..pay(50, 60) }), YES);
    assert_eq!(voter.propose(expired(pay(0, 10)), 1, Yes), YES);
    assert_eq!(voter.propose(Pay { issued_s: 60, ..pay(10, 20) }, 1, No), Err(Refusal::Early));
}

#[test]
fn a_later_yes_changes_nothing_for_round_0_but_that_its_payment_gets_a_no() {
    let (mut voter, payment) = (Voter::new(), Pay { floor: 20, generation: 3, ..pay(20, 30) });
    assert_eq!(voter.propose(payment, 1, Yes), YES);
    voter.restart(0, false);
    assert_eq!([voter.offer(payment), voter.offer(pay(0, 30))], [NO, YES]);
}

#[test]
fn a_payment_is_dated_once_by_its_first_yes() {
    let mut voter = Voter::new();
    assert_eq!(voter.offer(pay(0, 10)), YES);
    let stamped_at = voter.site.now.wall;
    assert_eq!(voter.offer(pay(10, 20)), YES);
    let own = voter.yeses.remove(0);
    for taken in [pay(0, 10), pay(0, 5)] {
        assert_eq!(voter.propose(taken, 1, Yes), Err(Refusal::OwnYesNeeded));
    }
    assert_eq!(voter.propose(pay(0, 10), 9, No), NO);
    voter.yeses.push(own);
    assert_eq!([1, 2].map(|round| voter.first_yes(pay(0, 10), round)), [stamped_at; 2]);
    for (round, new) in [(3, pay(0, 5)), (5, pay(30, 40))] {
        let first = voter.first_yes(new, round);
        assert_eq!(first, voter.site.now.wall);
        voter.restart(20, true);
        assert_eq!(voter.first_yes(new, round + 1), first);
    }
}

#[test]
fn a_later_vote_is_kept_until_the_floor_reaches_its_end() {
    let mut voter = Voter::new();
    let raise = |floor| Pay { is_cancel: true, floor, ..pay(100 + floor, 101 + floor) };
    assert_eq!([voter.propose(pay(0, 10), 1, Yes), voter.offer(raise(9))], [YES, YES]);
    assert_eq!(voter.propose(Pay { known: 9, ..pay(20, 30) }, 1, Yes), NO);
    assert_eq!(voter.propose(pay(8, 30), 2, No), Err(Refusal::BelowFloor));

    assert_eq!(voter.offer(raise(10)), YES);
    for heartbeats in [0, 20, 0] {
        assert_eq!(voter.running.stamper.memory().later_votes(), 1);
        assert_eq!(voter.propose(pay(0, 10), 1, No), Err(Refusal::BelowFloor));
        assert_eq!(voter.propose(Pay { known: 9, ..pay(40, 50) }, 1, Yes), Err(Refusal::BelowFloor));
        voter.restart(heartbeats, false);
    }
    assert_eq!(voter.propose(Pay { known: 9, ..pay(40, 50) }, 1, No), NO);
}

#[test]
fn an_archive_out_of_turn_waits_twice_as_long_in_each_round() {
    let (mut voter, payment) = (Voter::new(), pay(0, 10));
    for (round, behind, wait_s) in [(1, 1, 1), (2, 1, 2), (3, 2, 8)] {
        let archive = (voter.turn(payment, round) + behind) % 3;
        voter.supported_at = voter.site.now.wall;
        voter.site.wait(Duration::from_millis(1000 * wait_s - 50));
        assert_eq!(said(&voter.propose_as(archive, &[payment], round, No), 0), Err(Refusal::OutOfTurn));
        voter.site.wait(Duration::from_millis(50));
        assert_eq!(said(&voter.propose_as(archive, &[payment], round, No), 0), NO);
    }
    voter.supported_at = voter.site.now.wall + Duration::from_secs(2);
    assert_eq!(voter.propose(payment, 4, No), NO, "a slow clock does not hold up the round's owner");
}

#[test]
fn a_validator_that_is_shown_its_own_vote_counts_the_wait_on_its_own_clock() {
    let (mut voter, payment) = (Voter::new(), pay(0, 10));
    let archive = (voter.turn(payment, 1) + 2) % 3;
    assert_eq!(voter.offer(payment), YES);
    voter.supported_at = voter.site.now.wall + Duration::from_secs(4);
    voter.site.wait(Duration::from_millis(1900));
    assert_eq!(said(&voter.propose_as(archive, &[payment], 1, No), 0), Err(Refusal::OutOfTurn));
    voter.site.wait(Duration::from_millis(100));
    assert_eq!(said(&voter.propose_as(archive, &[payment], 1, No), 0), NO);
}

fn any_pay() -> impl Strategy<Value = Pay> {
    (0..24u64, 1..5u64, 0..8u64, 0..3u8, 0..12u64, 0..30u64).prop_map(
        |(start, amount, blind, run, kind, lag)| {
            let known = start.saturating_sub(blind);
            let (floor, generation) = (known.saturating_sub(lag), u64::from(kind == 0));
            let issued_s = if kind == 1 { -3599 } else { 0 };
            Pay { known, run, floor, generation, issued_s, is_cancel: kind > 9, ..pay(start, start + amount) }
        },
    )
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// Support is forged here, so every choice is proposed in every round.
    #[test]
    fn no_order_of_asking_gets_evidence_and_restarts_change_no_vote(
        pays in prop::collection::vec(any_pay(), 10),
        steps in prop::collection::vec((0..10usize, 0..5u32, any::<bool>(), 0..40usize), 80),
    ) {
        let (mut steady, mut restarting) = (Voter::new(), Voter::new());
        let (mut votes, mut dates) = (BTreeMap::new(), BTreeMap::new());
        let pays: Vec<_> = pays.into_iter().zip(0..).map(|(pay, salt)| Pay { salt, ..pay }).collect();
        let terms: Vec<_> = pays.iter().map(|&pay| steady.sign(pay).terms).collect();
        for (number, round, is_yes, heartbeats) in steps {
            let (pay, choice) = (pays[number], if is_yes { Yes } else { No });
            let round = if pay.is_cancel { 0 } else { round.saturating_sub(1) };
            if heartbeats < 6 {
                (0..heartbeats).for_each(|_| drop(steady.site.heartbeat(&mut steady.running)));
                restarting.restart(heartbeats, is_yes);
            }
            let [vote, again] = [&mut steady, &mut restarting].map(|voter| {
                voter.site.wait(Duration::from_millis(20));
                let answer = match round {
                    0 => voter.send(GATEWAY, &voter.bundle(&[pay]), None),
                    _ => voter.propose_as(voter.turn(pay, round), &[pay], round, choice),
                };
                // Whether a round-0 yes is shown again depends on how recent it is.
                let vote = answer.vote.or(answer.earlier.first().filter(|_| round > 0).map(|(_, vote)| vote.clone()));
                vote.map(|vote| vote.covers(0).then(|| vote.first_yes(0)))
            });
            prop_assert_eq!(vote, again);
            let Some(first_yes) = vote else { continue };
            prop_assert_eq!(*votes.entry((number, round)).or_insert(first_yes), first_yes);
            let Some(first_yes) = first_yes else { continue };
            prop_assert_eq!(*dates.entry(number).or_insert(first_yes), first_yes);
            let mut yeses = votes.iter().filter(|&(&(_, held), vote)| held == round && vote.is_some());
            prop_assert!(!yeses.any(|(&(other, _), _)| terms[other].is_rival(&terms[number])));
        }
    }
}

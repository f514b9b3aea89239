//! The limit on what a bank's customers pay to other banks. Wallet n is at bank n mod 3, and pays wallet n + 1.

use std::sync::Arc;
use std::time::Duration;

use tallyline_chain::Payload;
use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{Amount, BankIndex, BankRefusal, Choice, Timestamp, ValidatorIndex};
use tallyline_validator::rules::Identity;

use crate::rig::Site;
use crate::voter::{GATEWAY, NO, Pay, Said, Voter, YES, expired, pay, said};

const OVER: Said = Err(Refusal::Bank(BankRefusal::OverLimit));
const LIMIT: u64 = 3600;

fn limited() -> Voter {
    Voter::at(Site::of(Site::sample().with_outflow(LIMIT), ValidatorIndex(2)))
}

/// The first payment of bank 0's customer `number`.
fn first(number: u64, amount: u64) -> Pay {
    Pay { payer: 3 * number, ..pay(0, amount) }
}

fn amend(voter: &mut Voter, version: u32, an_hour: Option<u64>) {
    let Site { sample, identity, .. } = &mut voter.site;
    let signed = sample.signed(sample.outflow_amendment(BankIndex(0), version, an_hour));
    sample.network.amend(&signed).unwrap();
    *identity = Identity { network: Arc::new(sample.network.clone()), ..identity.clone() };
}

#[test]
fn an_empty_bucket_is_a_refusal_and_the_same_payment_gets_a_yes_once_it_has_filled() {
    let mut voter = limited();
    assert_eq!(voter.offer(first(0, LIMIT + 1)), OVER);
    assert_eq!(voter.offer(first(1, LIMIT - 100)), YES);
    assert_eq!(voter.offer(first(1, LIMIT - 100)), YES, "a repeat takes nothing");
    assert_eq!(voter.offer(first(2, 160)), OVER);
    assert_eq!(voter.offer(first(3, 100)), YES, "a refusal takes nothing");
    assert_eq!(voter.running.stamper.memory().outflow_used_percent(BankIndex(0), Amount(LIMIT)), 99);
    voter.site.wait(Duration::from_secs(159));
    assert_eq!(voter.offer(first(2, 160)), OVER);
    voter.site.wait(Duration::from_secs(1));
    assert_eq!(voter.offer(first(2, 160)), YES);

    voter.site.wait(Duration::from_secs(3 * 3600));
    let later = |number, amount| Pay { issued_s: 3 * 3600, ..first(number, amount) };
    assert_eq!(voter.offer(later(4, LIMIT)), YES);
    assert_eq!(voter.offer(later(5, 1)), OVER, "it holds no more than an hour's");
}

#[test]
fn only_yeses_of_round_0_for_other_banks_count_or_are_refused() {
    let mut voter = limited();
    assert_eq!(voter.offer(expired(first(0, LIMIT))), NO);
    assert_eq!(voter.offer(Pay { is_cancel: true, ..first(1, LIMIT) }), YES);
    assert_eq!(voter.propose(first(2, LIMIT), 1, Choice::Yes), YES);
    assert_eq!(voter.offer(first(3, LIMIT)), YES);

    assert_eq!(voter.offer(first(4, 5)), OVER);
    assert_eq!(voter.offer(Pay { is_cancel: true, ..first(4, 5) }), YES, "it can be called off");
    assert_eq!(voter.offer(expired(first(5, 5))), NO, "it can die of its deadline");
    assert_eq!(voter.propose(first(6, 5), 1, Choice::Yes), YES, "one with support can end");
    assert_eq!(voter.offer(Pay { payer: 1, ..pay(0, LIMIT) }), YES, "another bank has its own");
    let within = voter.site.sample.payment(21, 24, 0, LIMIT);
    let bundle = voter.site.sample.plain_bundle(&[within, voter.sign(first(9, 5))]);
    let answer = voter.send(GATEWAY, &bundle, None);
    assert_eq!([0, 1].map(|it| said(&answer, it)), [YES, OVER]);
}

#[test]
fn no_restart_fills_a_bucket_whatever_has_been_pruned_or_lost() {
    for (heartbeats, loses_its_disk) in
        [(0, false), (0, true), (3, false), (9, true), (60, false), (60, true)]
    {
        let mut voter = limited();
        // The last payments are too small to be logged by themselves.
        for (number, amount) in (0..).zip([LIMIT - 103, 1, 1, 1]) {
            assert_eq!(voter.offer(first(number, amount)), YES);
        }
        let began = voter.site.now.wall;
        for _ in 0..3 {
            voter.restart(heartbeats, loses_its_disk);
            let refilled = voter.site.now.wall.since(began).as_secs() + 1;
            assert_eq!(voter.offer(first(9, 100 + refilled + 1)), OVER, "after {heartbeats}");
        }
        assert_eq!(voter.offer(first(10, 96)), YES, "restarts have cost no more than one step");
    }
}

#[test]
fn few_entries_log_a_bucket_and_none_does_without_a_limit() {
    for (mut voter, most) in [(limited(), 1..=40), (Voter::new(), 0..=0)] {
        voter.site.pace.checkpoint_cycle_bytes = 1 << 30;
        voter.restart(0, false);
        let logs_one = |number| {
            voter.queue(GATEWAY, &voter.bundle(&[first(number, 1)]), None).unwrap();
            let entry = voter.site.commit(&mut voter.running, &[]).entry;
            Payload::decode(&entry).unwrap().buckets.len()
        };
        assert!(most.contains(&(0..100).map(logs_one).sum::<usize>()));
    }
}

#[test]
fn an_amendment_changes_the_limit_and_forgets_nothing_that_was_paid() {
    let mut voter = limited();
    assert_eq!(voter.offer(first(0, LIMIT)), YES);
    amend(&mut voter, 1, Some(2 * LIMIT));
    assert_eq!([LIMIT + 1, LIMIT].map(|it| voter.offer(first(1, it))), [OVER, YES]);
    amend(&mut voter, 2, Some(10));
    assert_eq!(voter.offer(first(2, 1)), OVER);
    voter.site.wait(Duration::from_secs(3600));
    let later = |number, amount| Pay { issued_s: 3600, ..first(number, amount) };
    assert_eq!([11, 10].map(|it| voter.offer(later(3, it))), [OVER, YES], "an hour fills any bucket");
    amend(&mut voter, 3, None);
    assert_eq!(voter.offer(later(4, 1 << 40)), YES);

    let mut founded_without = Voter::new();
    amend(&mut founded_without, 1, Some(10));
    assert_eq!([11, 10].map(|it| founded_without.offer(first(0, it))), [OVER, YES]);
}

/// Of six validators, the sixth lies. The bank shows each payment to just so many of the others, in turn, as the liar's vote makes
/// a quorum or support. An archive then proposes each that has support. Returns how many limits get a quorum of yeses.
fn confirmed_by_showing_each_to(width: usize) -> f64 {
    let sample = || Site::sample().with_outflow(LIMIT);
    let mut voters = Vec::from_iter((0..5).map(|it| Voter::at(Site::of(sample(), ValidatorIndex(it)))));
    let (quorum, mut confirmed) = (sample().network.quorum(), 0);
    for number in 0..60 {
        let payment = first(number as u64, LIMIT / 10);
        let shown = (0..width).map(|it| (number * width + it) % 5);
        let mut yeses =
            Vec::from_iter(shown.filter(|&it| voters[it].offer(payment) == YES).map(|it| it as u16));
        yeses.push(5);
        let in_round_1 = |voter: &mut Voter| {
            voter.supported_at = Timestamp::ZERO;
            let bundle = voter.bundle(&[payment]);
            let proposal = voter.proposal(&bundle, 1, Choice::Yes, &yeses);
            let archive = tallyline_validator::rules::Sender::Archive(voter.turn(payment, 1));
            voter.queue(archive, &bundle, Some(proposal)).is_ok()
                && said(&voter.site.commit(&mut voter.running, &[]).voted[0].2, 0) == YES
        };
        let is_confirmed = yeses.len() >= quorum.size()
            || 1 + voters.iter_mut().map(in_round_1).filter(|&it| it).count() >= quorum.size();
        confirmed += u32::from(is_confirmed);
    }
    f64::from(confirmed) / 10.0
}

#[test]
fn a_lying_bank_archive_and_validator_reach_the_bound_and_do_not_pass_it() {
    // The bound is (n − β) / (s − β), which is 5 / 2 here.
    assert_eq!([5, 4, 3, 2, 1].map(confirmed_by_showing_each_to), [1.0, 1.3, 1.7, 2.5, 0.0]);
}

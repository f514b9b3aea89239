//! Neither dead payments nor proposals fill the log or the memory.

use std::time::Duration;

use tallyline_protocol::Choice::No;
use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{LONE_BYTES_PER_S, Timestamp};
use tallyline_validator::rules::{Client, Pace, Sender};

use crate::rig::Site;
use crate::voter::{GATEWAY, NO, Pay, Voter, YES, expired, pay, said};

const SAVED: usize = 100_000;

/// So many dead payments of one account, different for each `batch`.
fn dead(payer: u64, batch: u64, count: u64) -> Vec<Pay> {
    (0..count).map(|number| Pay { payer, salt: 1000 * batch + number, ..expired(pay(0, 10)) }).collect()
}

/// Every archive's turn has come.
fn voter(archive_log_bytes: usize, later_votes: usize) -> Voter {
    let mut site = Site::new();
    (site.pace.archive_log_bytes, site.pace.later_votes) = (archive_log_bytes as u64, later_votes);
    Voter { supported_at: Timestamp::ZERO, ..Voter::at(site) }
}

#[track_caller]
fn assert_within_budget(voter: &Voter) {
    let earned = (voter.site.now.uptime.as_secs_f64() * LONE_BYTES_PER_S as f64) as usize;
    let overdrawn = voter.bundle(&dead(0, 0, 100)).body().0.len();
    assert!((SAVED..=SAVED + earned + overdrawn).contains(&voter.logged), "{} bytes", voter.logged);
}

#[test]
fn dead_payments_always_get_their_noes_and_only_an_archives_budget_of_them_is_logged() {
    let mut voter = voter(SAVED, 1 << 22);
    for sender in [GATEWAY, Sender::Stranger(Client(1)), Sender::Archive(0)] {
        assert_eq!(voter.logged, 0);
        for batch in 0..20 {
            assert_eq!(said(&voter.send(sender, &voter.bundle(&dead(0, batch, 100)), None), 99), NO);
        }
    }
    assert_within_budget(&voter);
    assert_eq!(voter.running.stamper.memory().accounts(), 0);
    let bundle = voter.bundle(&dead(0, 20, 100));
    assert!(voter.send(Sender::Archive(1), &bundle, None).vote.unwrap().is_logged(), "another archive");
    assert_eq!(said(&voter.propose_as(0, &dead(0, 21, 1), 1, No), 0), NO, "its proposals");
}

#[test]
fn proposals_that_repeat_old_votes_in_new_bundles_are_logged_within_a_budget() {
    let (mut voter, mut pays) = (voter(SAVED, 1 << 22), dead(0, 0, 100));
    (0..20).for_each(|_| assert_eq!(said(&voter.propose_as(0, &pays, 1, No), 0), NO));
    assert_eq!(voter.logged, voter.bundle(&pays).body().0.len());
    let mut again = |voter: &mut Voter, archive| {
        pays.rotate_left(1);
        said(&voter.propose_as(archive, &pays, 1, No), 0)
    };
    let refused = (0..30).filter(|_| again(&mut voter, 0) == Err(Refusal::ProposalQuota)).count();
    assert!(refused > 20);
    assert_within_budget(&voter);
    assert_eq!(again(&mut voter, 1), NO);
    voter.site.wait(Duration::from_secs(1));
    assert_eq!(again(&mut voter, 0), NO);
}

#[test]
fn later_votes_are_bounded_for_each_account_bank_and_archive_and_a_floor_gives_them_back() {
    const ARCHIVES: usize = 1 << 14;
    let mut voter = voter(1 << 30, ARCHIVES);
    let banks = voter.site.sample.banks.len() as u64;
    let taken = |voter: &mut Voter, archive, payer| {
        260 - voter.propose_as(archive, &dead(payer, archive as u64, 260), 1, No).refusals.len()
    };
    let each: Vec<_> = (0..76).map(|account| taken(&mut voter, 0, account * banks)).collect();
    assert_eq!(each, [&[256; 8][..], &[32; 64], &[0; 4]].concat());
    for heartbeats in [0, 400] {
        voter.restart(heartbeats, false);
        let memory = voter.running.stamper.memory();
        assert_eq!((memory.later_votes(), memory.later_quota_used_percent()), (ARCHIVES / 4, 100));
        assert_eq!(taken(&mut voter, 0, 100 * banks), 0);
    }
    assert_eq!([taken(&mut voter, 1, 0), taken(&mut voter, 0, 1)], [256; 2], "another archive, another bank");
    assert_eq!(voter.offer(Pay { floor: 10, ..pay(10, 20) }), YES);
    let each: Vec<_> = (100..109).map(|account| taken(&mut voter, 0, account * banks)).collect();
    assert_eq!(each, [&[32; 8][..], &[0]].concat());
}

#[test]
fn one_archive_can_end_65_000_splits_of_one_account_whatever_the_others_have_used() {
    let mut voter = voter(1 << 30, Pace::default().later_votes);
    let bundles: Vec<_> = (0..65).map(|batch| voter.bundle(&dead(0, batch, 1000))).collect();
    for archive in 0..3 {
        for bundle in &bundles {
            let proposal = voter.proposal(bundle, 1 + archive as u32, No, &[3, 4, 5]);
            assert_eq!(voter.send(Sender::Archive(archive), bundle, Some(proposal)).refusals, []);
        }
    }
    voter.restart(0, true);
    assert_eq!(voter.running.stamper.memory().later_votes(), 195_000);
}

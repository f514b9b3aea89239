//! The limit on holes, which in the rig is 80, and the quota of each bank.

use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{BankIndex, BankRefusal, Offset, Range};

use crate::rig::{Running, Site};
use crate::voter::{Voter, YES, pay};

/// Offers a cancel of one at `offset`, which only its range and its floor decide.
fn offer(site: &mut Site, running: &mut Running, payer: u64, offset: u64, floor: u64) -> Option<Refusal> {
    let terms = site.with_floor(site.sample.terms(payer, payer, offset, 1), floor);
    let payment = terms.sign(&site.sample.network, &site.sample.wallet(payer));
    site.submit(running, &[payment]).refusals.pop().map(|(_, refusal)| refusal)
}

/// Pays at 10, 20, 30 and so on until refused, and returns how many holes that made.
fn riddle(site: &mut Site, running: &mut Running, payer: u64) -> usize {
    (1..100).take_while(|hole| offer(site, running, payer, 10 * hole, 0).is_none()).count()
}

#[test]
fn the_highest_holes_are_named_and_what_makes_no_more_is_stamped() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    assert_eq!(riddle(&mut site, &mut running, 1), 80);
    let mut offer = |offset, floor| offer(&mut site, &mut running, 1, offset, floor);
    let highest = (64..80).map(|hole| Range { start: Offset(10 * hole + 1), end: Offset(10 * hole + 10) });
    assert_eq!(offer(810, 0), Some(Refusal::TooManyHoles(highest.collect())));
    assert!(offer(815, 9).is_some(), "that floor closes no hole");

    for (offset, floor) in [(801, 0), (799, 0), (0, 0), (5, 5), (810, 10)] {
        assert_eq!(offer(offset, floor), None, "{offset}");
    }
    assert_eq!(offer(7, 0), Some(Refusal::BelowFloor));
    assert!(offer(820, 10).is_some());
    (781..790).for_each(|offset| assert_eq!(offer(offset, 0), None));
    assert_eq!(offer(820, 10), None);
}

#[test]
fn no_account_uses_up_the_holes_of_another_and_a_restart_remembers_them() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    (1..=10).for_each(|payer| assert_eq!(riddle(&mut site, &mut running, payer), 80));

    let publication = site.commit(&mut running, &[]);
    running.chain.pruner().prune(publication.entry.head.replay_from.0).unwrap();
    site.disk.crash(0);
    let mut running = site.start().unwrap();
    assert_eq!(running.stamper.memory().busy_holes(), 800);
    assert!(offer(&mut site, &mut running, 2, 900, 0).is_some());
    assert_eq!(offer(&mut site, &mut running, 2, 900, 10), None, "it closes one for the one it makes");
    assert_eq!(riddle(&mut site, &mut running, 11), 80);

    assert_eq!(offer(&mut site, &mut running, 1, 900, 900), None);
    assert_eq!(running.stamper.memory().busy_holes(), 800);
}

#[test]
fn a_bank_at_its_quota_adds_no_range_but_its_accounts_and_other_banks_go_on() {
    const FULL: Option<Refusal> = Some(Refusal::Bank(BankRefusal::OverQuota));
    let mut site = Site::new();
    site.pace.ranges_a_bank = 20;
    let banks = site.sample.banks.len() as u64;
    let mut running = site.start().unwrap();
    assert_eq!(offer(&mut site, &mut running, 0, 10, 0), None);
    (0..19).for_each(|account| assert_eq!(offer(&mut site, &mut running, account * banks, 0, 0), None));

    for round in 0..3 {
        assert_eq!(running.stamper.memory().quota_used_percent(), 100);
        assert_eq!(offer(&mut site, &mut running, 19 * banks, 0, 0), FULL, "a new account");
        assert_eq!(offer(&mut site, &mut running, banks, 100, 0), FULL, "a new hole");
        assert_eq!(offer(&mut site, &mut running, banks, 1 + round, 0), None);
        assert_eq!(offer(&mut site, &mut running, 1 + round * banks, 0, 0), None, "another bank");
        // The count comes back from claims, and later from the checkpoint.
        (0..round * 20).for_each(|_| drop(site.heartbeat(&mut running)));
        let publication = site.commit(&mut running, &[]);
        running.chain.pruner().prune(publication.entry.head.replay_from.0).unwrap();
        site.disk.crash(0);
        running = site.start().unwrap();
    }
    assert_eq!(offer(&mut site, &mut running, 0, 11, 10), None, "its floor closes a hole");
    assert_eq!(offer(&mut site, &mut running, 19 * banks, 0, 0), None);
    assert_eq!(offer(&mut site, &mut running, 20 * banks, 0, 0), FULL);
}

#[test]
fn a_customers_holes_leave_half_of_its_banks_quota_for_the_others() {
    let mut site = Site::new();
    site.pace.ranges_a_bank = 100;
    let mut running = site.start().unwrap();
    assert_eq!(riddle(&mut site, &mut running, 0), 50);
    let neighbour = site.sample.banks.len() as u64;
    assert_eq!(offer(&mut site, &mut running, neighbour, 0, 0), None);
}

#[test]
fn many_banks_together_get_eight_quotas_and_then_a_small_share_each() {
    let mut site = Site::new();
    for bank in (3..12).map(BankIndex) {
        let joins = site.sample.signed(site.sample.amendment(bank, 1, false));
        site.sample.network.amend(&joins).unwrap();
        site.sample.banks.push(site.sample.bank_key(bank));
    }
    site.pace.ranges_a_bank = 64;
    let mut running = site.start().unwrap();
    let mut open_accounts = |bank: u64| {
        (0..100)
            .take_while(|&account: &u64| offer(&mut site, &mut running, 12 * account + bank, 0, 0).is_none())
            .count()
    };
    assert_eq!(Vec::from_iter((0..12).map(&mut open_accounts)), [64, 64, 64, 64, 64, 64, 64, 64, 1, 1, 1, 1]);
    running = site.start().unwrap();
    assert_eq!(offer(&mut site, &mut running, 23, 0, 0), Some(Refusal::Bank(BankRefusal::OverQuota)));
    assert_eq!(offer(&mut site, &mut running, 11, 1, 0), None, "an account that it has goes on paying");
}

/// An open bug: a validator cannot tell whose accounts have used the first half of the quota, so the rest get few holes.
#[test]
#[should_panic(expected = "the neighbour has fewer")]
fn one_customers_accounts_leave_a_neighbour_all_of_its_holes() {
    let mut site = Site::new();
    site.pace.ranges_a_bank = 480;
    let (mut running, banks) = (site.start().unwrap(), site.sample.banks.len() as u64);
    (0..3).for_each(|account| _ = riddle(&mut site, &mut running, account * banks));
    assert_eq!(riddle(&mut site, &mut running, 3 * banks), 80, "the neighbour has fewer");
}

/// An open bug: if a quorum needs this validator, the payer must first fill holes, which takes more round trips.
#[test]
#[should_panic(expected = "an honest payment is refused")]
fn a_validator_that_has_missed_many_of_a_payers_payments_votes_for_the_next() {
    let mut voter = Voter::new();
    for at in (1..200).step_by(2) {
        assert_eq!(voter.offer(pay(at, at + 1)), YES, "an honest payment is refused");
    }
}

//! Which payments get a vote, and when it is published.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use proptest::prelude::*;
use tallyline_chain::MAX_UNSIGNED;
use tallyline_protocol::Bundle;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::Refusal;
use tallyline_validator::rules::Client;

use crate::rig::{PACE, Site};

#[test]
fn nothing_is_signed_until_both_copies_hold_it() {
    for witness_first in [false, true] {
        let mut site = Site::new();
        let mut running = site.start().unwrap();
        let entry = site.entry(&mut running, &[site.sample.payment(1, 2, 0, 10)]);
        for to_witness in [witness_first, !witness_first] {
            assert!(running.stamper.poll_publication().is_none());
            if to_witness {
                site.save_at_witness(&mut running, &entry);
            } else {
                site.save_locally(&mut running, &entry);
            }
        }
        let publication = running.stamper.poll_publication().unwrap();
        let answer = &publication.answers[0].1;
        answer.vote.as_ref().unwrap().verify(&site.sample.network, &answer.bundle).unwrap();
        publication.record.verify(&site.sample.network).unwrap();
    }
}

#[test]
fn a_batch_that_comes_early_is_sealed_at_once_but_seals_keep_to_their_rate() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    site.wait(Duration::from_secs(1));
    let began = site.now.uptime;
    let mut sealed_after = |payer| {
        site.commit(&mut running, &[site.sample.payment(payer, 2, 0, 1)]);
        site.now.uptime - began
    };
    let times: Vec<_> = (10..15).map(&mut sealed_after).collect();
    assert_eq!(times, [0, 0, 1, 2, 3].map(|intervals| PACE.seal_interval * intervals));
}

#[test]
fn behind_a_distant_witness_seals_leave_evenly() {
    let mut site = Site::new();
    site.pace.seals_in_flight = MAX_UNSIGNED as usize;
    let mut running = site.start().unwrap();
    let (trip, step) = (Duration::from_millis(300), Duration::from_millis(2));
    let (mut in_flight, mut sealed_at) = (VecDeque::new(), Vec::new());
    for payer in 0..1000 {
        site.wait(step);
        while let Some((_, entry)) = in_flight.pop_front_if(|(at, _)| *at + trip <= site.now.uptime) {
            site.save_locally(&mut running, &entry);
            site.save_at_witness(&mut running, &entry);
            running.stamper.poll_publication().unwrap();
        }
        let bundle = Arc::new(Bundle::new(&site.sample.network, vec![site.sample.payment(payer, 0, 0, 1)]));
        running.stamper.handle_bundle(Client(1), bundle.verify(&site.sample.network).unwrap());
        if let Some(entry) = running.stamper.poll_entry(site.now) {
            in_flight.push_back((site.now.uptime, entry));
            sealed_at.push(site.now.uptime);
        }
    }
    let later_half = &sealed_at[sealed_at.len() / 2..];
    let longest = later_half.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
    assert!(longest <= trip / 10, "a bundle could wait {longest:?} for a seal");
}

#[test]
fn a_rival_gets_a_no_and_the_rest_of_its_bundle_is_stamped() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    let pay = |payee, offset| site.sample.payment(1, payee, offset, 10);
    let answer = site.submit(&mut running, &[pay(2, 0), pay(3, 9), pay(3, 10)]);
    assert_eq!(answer.vote.unwrap().ballot.noes().iter().collect::<Vec<_>>(), [1]);
    assert_eq!(answer.refusals, []);
}

#[test]
fn a_duplicate_gets_its_original_vote_even_after_a_restart() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    let (payment, other) = (site.sample.payment(1, 2, 0, 10), site.sample.payment(3, 2, 0, 10));
    let first = site.submit(&mut running, &[other, payment]);
    for _ in 0..2 {
        let publication = site.commit(&mut running, &[payment]);
        let again = &publication.answers[0].1;
        assert!(publication.record.stamps.is_empty() && again.vote.is_none() && again.refusals.is_empty());
        assert_eq!(again.earlier, [(first.bundle, first.vote.clone().unwrap())]);
        running = site.start().unwrap();
    }
}

#[test]
fn a_vote_on_a_pruned_bundle_is_given_only_to_whoever_has_that_bundle() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    let both = [site.sample.payment(1, 2, 0, 10), site.sample.payment(3, 2, 0, 10)];
    let vote = site.submit(&mut running, &both).vote.unwrap();
    running.stamper.handle_pruned(vote.sequence);
    assert_eq!(site.submit(&mut running, &both[..1]).earlier.len(), 1);

    running.stamper.handle_pruned(vote.sequence.next());
    let again = site.submit(&mut running, &both[..1]);
    assert_eq!((again.earlier, again.refusals), (vec![], vec![(0, Refusal::Overlaps)]));
    assert_eq!(site.submit(&mut running, &both).earlier[0].1, vote);
}

#[test]
fn a_payment_from_the_future_waits_and_takes_no_range() {
    let mut site = Site::new();
    let mut running = site.start().unwrap();
    let mut terms = site.sample.terms(1, 2, 0, 10);
    terms.issued_at = Sample::EPOCH + Duration::from_secs(31);
    let payment = terms.sign(&site.sample.network, &site.sample.wallet(1));
    assert_eq!(site.submit(&mut running, &[payment]).refusals, [(0, Refusal::Early)]);
    site.wait(Duration::from_secs(1));
    assert!(site.submit(&mut running, &[payment]).vote.is_some());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    /// The sharded table, its checkpoint, pruning and replay together behave as a plain set of points does.
    #[test]
    fn ranges_match_a_set_of_points_across_restarts_and_pruning(
        steps in prop::collection::vec((1..6u64, 0..60u64, 1..5u64, 0..40u64, 0..12u8), 1..120),
    ) {
        let mut site = Site::new();
        let mut running = site.start().unwrap();
        let mut taken = BTreeSet::new();
        for (number, (payer, offset, amount, floor, action)) in (100..).zip(steps) {
            let mut terms = site.sample.terms(payer, payer, offset, amount);
            terms.salt.0[0] = number as u8;
            let terms = site.with_floor(terms, if action == 1 { floor.min(offset) } else { 0 });
            let payment = terms.sign(&site.sample.network, &site.sample.wallet(payer));
            let free = (offset..offset + amount).all(|point| !taken.contains(&(payer, point)));
            let publication = site.commit(&mut running, &[payment]);
            prop_assert_eq!(publication.answers[0].1.vote.as_ref().is_some_and(|vote| vote.covers(0)), free);
            if free {
                taken.extend((0..terms.allowance.floor.0).chain(offset..offset + amount).map(|point| (payer, point)));
            }
            if action == 0 {
                running.chain.pruner().prune(publication.entry.head.replay_from.0).unwrap();
                site.disk.crash(number);
                running = site.start().unwrap();
            }
        }
    }
}

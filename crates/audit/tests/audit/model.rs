//! The audit against the definitions, written as plainly and as slowly as possible, on lawless logs.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tallyline_protocol::{Fate, Offset, Payment, PaymentId, Terms, Timestamp};

use crate::transcript::{Transcript, stamp};

/// A few crowded lines, with forged copies, stamped by validators that follow no rule.
fn lawless(seed: u64, validators: u16) -> Transcript {
    let (mut random, mut transcript) = (StdRng::seed_from_u64(seed), Transcript::new(validators.into()));
    let (sample, line) = (transcript.sample.clone(), random.random_range(8..60));
    let mut payments = Vec::new();
    for _ in 0..12 {
        let (payer, offset) = (random.random_range(0..3), random.random_range(0..line));
        let floor = Offset(if random.random_bool(0.2) { offset } else { 0 });
        let terms = Terms { floor, ..sample.terms(payer, 3, offset, random.random_range(1..7)) };
        payments.push(terms.sign(&sample.network, &sample.wallet(payer)));
    }
    payments.push(payments[0].terms.sign(&sample.network, &sample.wallet(9)));

    for _ in 0..random.random_range(1..10) {
        let chosen: Vec<_> =
            (0..random.random_range(1..4)).map(|_| *payments.choose(&mut random).unwrap()).collect();
        let bundle = transcript.bundle(&chosen);
        let (turnout, fussiness) = (*[0.3, 0.8, 1.0].choose(&mut random).unwrap(), random.random_range(0..2));
        for voter in 0..validators {
            let left_out = (0..chosen.len()).filter(|_| random.random_ratio(fussiness, 4));
            let stamps = vec![stamp(&bundle, left_out)];
            transcript.seal(voter, if random.random_bool(turnout) { stamps } else { Vec::new() });
        }
    }
    transcript
}

/// Every vote in one validator's log, in order.
fn votes(transcript: &Transcript, validator: usize) -> Vec<(Payment, Timestamp)> {
    let mut votes = Vec::new();
    for record in &transcript.logs[validator] {
        for stamp in &record.stamps {
            let payments = transcript.bodies[&stamp.bundle].payments().unwrap().into_iter().enumerate();
            let covered = payments.filter(|(index, _)| !stamp.ballot.exclusions().contains(*index));
            votes.extend(covered.map(|(_, payment)| (payment, record.seal.header.timestamp)));
        }
    }
    votes
}

fn check(transcript: &Transcript) {
    let (network, quorum) = (transcript.network(), transcript.network().quorum());
    let (mut logs, mut offences) = (Vec::new(), BTreeSet::new());
    let stamps = transcript.logs.iter().flatten().flat_map(|record| &record.stamps);
    let true_copies: BTreeMap<_, _> = stamps
        .flat_map(|stamp| transcript.bodies[&stamp.bundle].payments().unwrap())
        .filter_map(|payment| Some((payment.verify(network).ok()?, payment)))
        .collect();
    for validator in 0..quorum.validators() {
        let mut valid = votes(transcript, validator);
        if valid.iter().any(|(payment, _)| payment.verify(network).is_err()) {
            offences.insert((validator, "invalid_vote"));
        }
        // A vote on a forged copy is a vote for the true payment, if any stamped bundle has that.
        valid.retain_mut(|(payment, _)| {
            true_copies.get(&payment.id(network)).map(|it| *payment = *it).is_some()
        });
        for (position, (first, _)) in valid.iter().enumerate() {
            for (second, _) in
                valid[..position].iter().filter(|(other, _)| other.terms.overlaps(&first.terms))
            {
                offences
                    .insert((validator, if first == second { "double_vote" } else { "overlapping_votes" }));
            }
        }
        logs.push(valid);
    }

    let heads: Vec<_> = transcript.logs.iter().map(|log| log.last().unwrap().seal.header.timestamp).collect();
    let mut expected = BTreeMap::<PaymentId, _>::new();
    for (payment, _) in logs.iter().flatten() {
        let vote =
            |log: &Vec<(Payment, Timestamp)>| log.iter().find(|vote| vote.0 == *payment).map(|vote| vote.1);
        let rival = |log: &Vec<(Payment, _)>| {
            log.iter().any(|(p, _)| p != payment && p.terms.overlaps(&payment.terms))
        };
        let floor = |log: &Vec<(Payment, _)>| {
            log.iter().any(|(p, _)| {
                p.terms.payer == payment.terms.payer && p.terms.allowance.floor > payment.terms.offset
            })
        };
        let votes: Vec<_> = logs.iter().map(vote).collect();
        let ruled_out = logs.iter().filter(|log| vote(log).is_none() && (rival(log) || floor(log))).count();
        let state = match quorum.confirmed(&votes) {
            Some(_) => Fate::Confirmed,
            None if logs.iter().filter(|log| rival(log)).count() >= quorum.fatal() => Fate::Dead,
            None if quorum.validators() - ruled_out < quorum.size() => Fate::Contested,
            None => Fate::Pending,
        };
        let count = votes.iter().flatten().count() as u16;
        expected.insert(
            payment.id(network),
            (state, count, quorum.confirmed(&votes), quorum.sway(&votes, &heads)),
        );
    }

    let log = transcript.audit();
    let found = log
        .entries()
        .map(Result::unwrap)
        .map(|entry| (entry.id, (entry.state, entry.votes, entry.timestamp, entry.sway)));
    assert_eq!(found.collect::<Vec<_>>(), Vec::from_iter(expected));
    let convicted = log
        .evidence()
        .iter()
        .map(|found| (found.verify(network).unwrap().validator().as_usize(), found.kind()));
    assert_eq!(convicted.collect::<Vec<_>>(), Vec::from_iter(offences));
    assert_eq!(log.past_perfect(), quorum.past_perfect(&heads));
}

proptest! {
    #[test]
    fn the_audit_agrees_with_the_definitions(seed: u64, validators in prop::sample::select(&[4u16, 6, 9, 11])) {
        check(&lawless(seed, validators));
    }
}

//! The audit against the definitions, written as plainly and as slowly as possible, on lawless logs.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tallyline_protocol::{
    Ballot, Choice, Fate, Kind, Offset, Payment, PaymentId, Round, Run, Stamp, Timestamp,
};

use crate::transcript::Transcript;

/// A few crowded lines, with forged copies, stamped by validators that follow no rule.
fn lawless(seed: u64, validators: u16) -> Transcript {
    let (mut random, mut transcript) = (StdRng::seed_from_u64(seed), Transcript::new(validators.into()));
    let (sample, line) = (transcript.sample.clone(), random.random_range(8..60));
    let mut payments = Vec::new();
    for _ in 0..12 {
        let (payer, offset) = (random.random_range(0..3), random.random_range(0..line));
        let (payee, amount) = (if random.random_bool(0.2) { payer } else { 3 }, random.random_range(1..7));
        let mut terms = sample.terms(payer, payee, offset, amount);
        if random.random_bool(0.5) {
            terms.known = Offset(random.random_range(0..=offset));
            terms.run = Some(Run([random.random_range(0..3); 16]));
        }
        let (old, new) = (
            sample.old_payment(payer, payee, offset, amount),
            terms.sign(&sample.network, &sample.wallet(payer)),
        );
        payments.push(if random.random_bool(0.1) { old } else { new });
    }
    payments.push(payments[0].terms.sign(&sample.network, &sample.wallet(9)));

    for _ in 0..random.random_range(1..10) {
        let chosen: Vec<_> =
            (0..random.random_range(1..4)).map(|_| *payments.choose(&mut random).unwrap()).collect();
        let bundle = transcript.bundle(&chosen);
        let (turnout, fussiness) = (*[0.3, 0.8, 1.0].choose(&mut random).unwrap(), random.random_range(0..2));
        for _ in 0..*[1, 1, 1, 2, 3, 14].choose(&mut random).unwrap() {
            let round = Round(*[0, 0, 0, 1, 1, u32::MAX].choose(&mut random).unwrap());
            let usual = if random.random_bool(0.8) { Choice::Yes } else { Choice::No };
            for voter in 0..validators {
                let mut ballot = Ballot::new(round);
                for index in 0..chosen.len() {
                    let odd = *[None, Some(Choice::No)].choose(&mut random).unwrap();
                    match if random.random_ratio(fussiness, 4) { odd } else { Some(usual) } {
                        None => ballot.abstain(index),
                        Some(Choice::No) => ballot.say_no(index),
                        Some(Choice::Yes) if round == Round::FIRST => {}
                        Some(Choice::Yes) => ballot.date_yes(
                            index,
                            Timestamp(u64::from(voter) + u64::from(random.random_bool(0.05))),
                        ),
                    }
                }
                let stamps = vec![Stamp { bundle: bundle.root(), ballot }];
                transcript.seal(voter, if random.random_bool(turnout) { stamps } else { Vec::new() });
            }
        }
    }
    transcript
}

struct Vote {
    payment: Payment,
    round: Round,
    /// None for a no.
    first_yes: Option<Timestamp>,
}

/// Every vote in one validator's log, in order.
fn votes(transcript: &Transcript, validator: usize) -> Vec<Vote> {
    let mut votes = Vec::new();
    for record in &transcript.logs[validator] {
        for Stamp { bundle, ballot } in &record.stamps {
            for (index, payment) in transcript.bodies[bundle].payments().unwrap().into_iter().enumerate() {
                let Some(choice) = ballot.choice(index) else { continue };
                let first_yes =
                    (choice == Choice::Yes).then(|| ballot.first_yes(index, record.seal.header.timestamp));
                votes.push(Vote { payment, round: ballot.round(), first_yes });
            }
        }
    }
    votes
}

fn offence(a: &Vote, b: &Vote) -> Option<&'static str> {
    let (is_same, in_one_round) = (a.payment == b.payment, a.round == b.round);
    match (a.first_yes, b.first_yes) {
        (None, None) => None,
        (Some(_), Some(_)) if !is_same => {
            (in_one_round && a.payment.terms.is_rival(&b.payment.terms)).then_some("overlapping_votes")
        }
        (Some(_), Some(_)) if a.round.max(b.round) == Round::FIRST => Some("double_vote"),
        (Some(one), Some(other)) => (one != other).then_some("two_first_yeses"),
        _ => (is_same && in_one_round).then_some("yes_and_no"),
    }
}

fn check(transcript: &Transcript) {
    let (network, quorum) = (transcript.network(), transcript.network().quorum());
    let (mut logs, mut offences) = (Vec::new(), BTreeSet::new());
    let stamped: BTreeSet<_> =
        transcript.logs.iter().flatten().flat_map(|it| &it.stamps).map(|it| it.bundle).collect();
    let true_copies: BTreeMap<_, _> = (stamped.iter())
        .flat_map(|bundle| transcript.bodies[bundle].payments().unwrap())
        .filter_map(|payment| Some((payment.verify(network).ok()?, payment)))
        .collect();
    for validator in 0..quorum.validators() {
        let mut valid = votes(transcript, validator);
        if valid
            .iter()
            .any(|it| it.first_yes.is_some() && true_copies.get(&it.payment.id(network)) != Some(&it.payment))
        {
            offences.insert((validator, "invalid_vote"));
        }
        // A vote on a forged copy is a vote on the true payment, if any stamped bundle has that.
        valid.retain_mut(|vote| {
            true_copies.get(&vote.payment.id(network)).map(|it| vote.payment = *it).is_some()
        });
        for (position, vote) in valid.iter().enumerate() {
            offences.extend(
                valid[..position].iter().filter_map(|other| Some((validator, offence(other, vote)?))),
            );
        }
        logs.push(valid);
    }

    let heads: Vec<_> = transcript.logs.iter().map(|log| log.last().unwrap().seal.header.timestamp).collect();
    let rounds: BTreeSet<_> = logs.iter().flatten().map(|vote| vote.round).collect();
    let mut expected = BTreeMap::<PaymentId, _>::new();
    for (&id, payment) in &true_copies {
        let said_yes = |log: &[Vote], round| {
            log.iter().any(|it| it.payment == *payment && it.round == round && it.first_yes.is_some())
        };
        let is_against = |it: &Vote| {
            if it.first_yes.is_some() {
                it.payment.terms.is_rival(&payment.terms)
            } else {
                it.payment == *payment
            }
        };
        let yeses = |round| logs.iter().filter(|log| said_yes(log, round)).count();
        let noes = |round| {
            logs.iter().filter(|log| log.iter().any(|it| it.round == round && is_against(it))).count()
        };
        let (kind, rounds) = (payment.terms.kind(), rounds.iter().copied());
        let (state, round) = if let Some(round) = rounds.clone().find(|&it| yeses(it) >= quorum.size()) {
            (Fate::Confirmed, round)
        } else if let Some(round) = rounds.clone().find(|&it| noes(it) >= kind.deadly_noes(quorum)) {
            (Fate::Dead, round)
        } else {
            let is_contested =
                kind != Kind::Transfer && quorum.validators() - noes(Round::FIRST) < quorum.size();
            let highest = rounds.filter(|&it| yeses(it) + noes(it) > 0).max();
            (if is_contested { Fate::Contested } else { Fate::Pending }, highest.unwrap_or_default())
        };
        let first_yes =
            |log: &Vec<Vote>| log.iter().filter(|it| it.payment == *payment).find_map(|it| it.first_yes);
        let votes: Vec<_> = logs.iter().map(first_yes).collect();
        let deciding: Vec<_> =
            logs.iter().map(|log| first_yes(log).filter(|_| said_yes(log, round))).collect();
        let count = votes.iter().flatten().count() as u16;
        if count > 0 || (state == Fate::Dead && logs.iter().flatten().any(|it| it.payment == *payment)) {
            expected
                .insert(id, (state, round, count, quorum.confirmed(&deciding), quorum.sway(&votes, &heads)));
        }
    }

    let log = transcript.audit();
    let found = log
        .entries()
        .map(Result::unwrap)
        .map(|entry| (entry.id, (entry.state, entry.round, entry.votes, entry.timestamp, entry.sway)));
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

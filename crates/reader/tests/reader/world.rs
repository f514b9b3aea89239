//! Random logs, and the plainest possible reading of them: one payment and one vote at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tallyline_protocol::{
    Ballot, Bundle, Choice, MAX_ISSUED_AHEAD, Network, Offset, Payment, PaymentId, Record, Round, Run,
    Signature, Stamp, Terms, Timestamp,
};

use crate::stage::{Stage, at};

const BUNDLES: usize = 14;
/// Too few validators vote on these payers in round 0, so that later rounds are free to end their payments either way.
const LATE_PAYERS: [u64; 2] = [4, 5];

pub struct World {
    pub random: SmallRng,
    pub bundles: Vec<Arc<Bundle>>,
    /// The valid payments.
    pub payments: BTreeMap<PaymentId, Payment>,
}

impl World {
    /// Fills the stage's logs, over some minutes, without showing them. The first `liars` stamp anything.
    pub fn new(stage: &mut Stage, seed: u64, liars: usize) -> Self {
        let mut world =
            Self { random: SmallRng::seed_from_u64(seed), bundles: Vec::new(), payments: BTreeMap::new() };
        let mut pool = Vec::new();
        for round in 0..BUNDLES as u64 {
            let payments: Vec<_> = (0..world.random.random_range(1..5))
                .map(|_| world.payment(stage, &mut pool, round * 20))
                .collect();
            world.bundles.push(stage.bundle(&payments));
        }
        let is_valid = |bundle: &Arc<Bundle>| bundle.clone().verify(&stage.sample.network).is_ok();
        let valid: Vec<_> = world.bundles.iter().map(is_valid).collect();
        for validator in 0..stage.logs.len() {
            world.write_log(stage, validator as u16, validator < liars, &valid);
        }
        world
    }

    /// A new payment, often a rival of an earlier one; or an earlier one again; or a forgery of either.
    fn payment(&mut self, stage: &Stage, pool: &mut Vec<Payment>, seconds: u64) -> Payment {
        let random = &mut self.random;
        let mut payment =
            pool.choose(random).copied().filter(|_| random.random_ratio(1, 4)).unwrap_or_else(|| {
                let payer = random.random_range(0..6);
                let (payee, offset) =
                    (if random.random_ratio(1, 5) { payer } else { 9 }, random.random_range(0..30));
                let mut terms = stage.sample.terms(payer, payee, offset, random.random_range(1..8));
                if random.random_ratio(1, 3) {
                    terms.known = Offset(random.random_range(0..=offset));
                    terms.run = Some(Run([random.random_range(0..2); 16]));
                }
                let issued_at = at(seconds + 50) - Duration::from_secs(random.random_range(0..70));
                terms.dated(issued_at).sign(&stage.sample.network, &stage.sample.wallet(payer))
            });
        pool.push(payment);
        self.payments.insert(payment.id(&stage.sample.network), payment);
        if random.random_ratio(1, 25) {
            payment.signature = Signature([1; 64]);
        }
        payment
    }

    fn write_log(&mut self, stage: &mut Stage, validator: u16, lies: bool, valid: &[bool]) {
        let (mut stamped, mut now): (Vec<Terms>, _) = (Vec::new(), Timestamp::ZERO);
        let (mut first_yeses, late_payers) =
            (BTreeMap::new(), LATE_PAYERS.map(|it| stage.sample.account(it)));
        let misses_late_payers = usize::from(validator) + 1 >= stage.sample.network.quorum().size();
        let wins = |id: &PaymentId| {
            !self.payments.range(..id).any(|(_, it)| it.terms.is_rival(&self.payments[id].terms))
        };
        for round in 0..BUNDLES + 2 {
            now = now.max(at(20 * round as u64 + self.random.random_range(0..if lies { 90 } else { 25 })));
            let mut stamps = Vec::new();
            // Mostly this round's bundle, and sometimes a retry of a recent one or a glimpse of the next.
            for (number, odds) in
                [(round + 1, 1), (round, 9), (round.wrapping_sub(1), 3), (round.wrapping_sub(2), 3)]
            {
                if number >= BUNDLES || !self.random.random_ratio(odds, 10) || !(lies || valid[number]) {
                    continue;
                }
                let bundle = &self.bundles[number];
                let later = (1..3).filter(|_| self.random.random_ratio(4, 5)).map(Round);
                for round in [Round::FIRST].into_iter().chain(later).collect::<Vec<_>>() {
                    let mut ballot = Ballot::new(round);
                    for (index, (Payment { terms, .. }, id)) in
                        bundle.payments().iter().zip(bundle.ids()).enumerate()
                    {
                        let is_late = late_payers.contains(&terms.payer);
                        let choice = if lies {
                            *[None, Some(Choice::No), Some(Choice::Yes), Some(Choice::Yes)]
                                .choose(&mut self.random)
                                .unwrap()
                        } else if terms.issued_at > now + MAX_ISSUED_AHEAD {
                            None
                        } else if round != Round::FIRST {
                            is_late.then(|| if wins(id) { Choice::Yes } else { Choice::No })
                        } else if first_yeses.contains_key(id) || (is_late && misses_late_payers) {
                            None
                        } else if stamped.iter().any(|it| it.is_rival(terms)) {
                            self.random.random_ratio(1, 2).then_some(Choice::No)
                        } else {
                            stamped.push(*terms);
                            Some(Choice::Yes)
                        };
                        match choice {
                            None => ballot.abstain(index),
                            Some(Choice::No) => ballot.say_no(index),
                            Some(Choice::Yes) if round == Round::FIRST => _ = first_yeses.insert(*id, now),
                            Some(Choice::Yes) => {
                                ballot.date_yes(index, *first_yeses.entry(*id).or_insert(now))
                            }
                        }
                    }
                    stamps.push(Stamp { bundle: bundle.root(), ballot });
                }
            }
            stage.sign(validator, now, stamps);
        }
    }

    /// All the records from `start` of each log on, each log in order, and roughly in step.
    pub fn shuffle(&mut self, logs: &[Vec<Record>], start: usize) -> Vec<Record> {
        let mut records = Vec::new();
        for log in logs {
            let mut arrival = 0;
            for (round, record) in
                log.iter().enumerate().skip(start - self.random.random_range(0..=start.min(2)))
            {
                arrival = (arrival + 1).max(100 * round + self.random.random_range(0..250));
                records.push((arrival, record.clone()));
            }
        }
        records.sort_by_key(|(arrival, _)| *arrival);
        records.into_iter().map(|(_, record)| record).collect()
    }
}

/// The protocol's definitions, word for word.
pub struct Naive {
    pub heads: Vec<Timestamp>,
    /// Who has voted how.
    pub choices: BTreeMap<(PaymentId, Round, Choice), BTreeSet<u16>>,
    /// The first yeses.
    pub votes: BTreeMap<PaymentId, Vec<Option<Timestamp>>>,
    /// The payments of which a valid copy has been seen, with or without a vote.
    pub valid: BTreeMap<PaymentId, Terms>,
    pub offences: Vec<(u16, &'static str)>,
}

impl Naive {
    pub fn new(validators: usize) -> Self {
        let (choices, votes, valid, offences) = Default::default();
        Self { heads: vec![Timestamp::ZERO; validators], choices, votes, valid, offences }
    }

    pub fn take(&mut self, network: &Network, world: &World, record: &Record) {
        let header = record.seal.header;
        for stamp in &record.stamps {
            let bundle = world.bundles.iter().find(|bundle| bundle.root() == stamp.bundle).unwrap();
            for (index, payment) in bundle.payments().iter().enumerate() {
                let id = payment.id(network);
                let votes = self.votes.entry(id).or_insert_with(|| vec![None; self.heads.len()]);
                if let Some(choice) = stamp.ballot.choice(index) {
                    let (voter, round) = (header.validator.0, stamp.ballot.round());
                    let is_new = self.choices.entry((id, round, choice)).or_default().insert(voter);
                    let date = stamp.ballot.first_yes(index, header.timestamp);
                    if choice == Choice::Yes {
                        let first = *votes[usize::from(voter)].get_or_insert(date);
                        self.offences
                            .extend((round == Round::FIRST && !is_new).then_some((voter, "double_vote")));
                        self.offences.extend(
                            (round != Round::FIRST && first != date).then_some((voter, "two_first_yeses")),
                        );
                    }
                    if [Choice::No, Choice::Yes]
                        .iter()
                        .all(|&it| self.voters(&id, round, it).contains(&voter))
                    {
                        self.offences.push((voter, "yes_and_no"));
                    }
                }
                if world.payments[&id] == *payment {
                    self.valid.insert(id, payment.terms);
                }
            }
        }
        self.heads[header.validator.as_usize()] = header.timestamp;
    }

    pub fn voters(&self, id: &PaymentId, round: Round, choice: Choice) -> BTreeSet<u16> {
        self.choices.get(&(*id, round, choice)).cloned().unwrap_or_default()
    }

    /// Those that voted yes for a rival of the payment.
    pub fn for_rivals(&self, id: &PaymentId, round: Round) -> BTreeSet<u16> {
        let rivals =
            self.valid.iter().filter(|(_, terms)| self.valid.get(id).is_some_and(|own| own.is_rival(terms)));
        rivals.flat_map(|(rival, _)| self.voters(rival, round, Choice::Yes)).collect()
    }
}

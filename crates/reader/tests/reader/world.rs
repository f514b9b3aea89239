//! Random logs, and the plainest possible reading of them: one payment and one vote at a time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tallyline_protocol::{
    Bundle, MAX_ISSUED_AHEAD, Network, Payment, PaymentId, Record, Signature, Stamp, Terms, Timestamp,
};

use crate::stage::{Stage, at};

const BUNDLES: usize = 14;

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
                let terms =
                    stage.sample.terms(payer, 9, random.random_range(0..30), random.random_range(1..8));
                let issued_at = at(seconds + 50) - Duration::from_secs(random.random_range(0..70));
                Terms { issued_at, ..terms }.sign(&stage.sample.network, &stage.sample.wallet(payer))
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
                let mut leaves_out = |terms: &Terms| {
                    let refused = terms.issued_at > now + MAX_ISSUED_AHEAD
                        || stamped.iter().any(|it| it.overlaps(terms));
                    stamped.extend((!refused).then_some(*terms));
                    if lies { self.random.random_ratio(1, 3) } else { refused }
                };
                let positions = bundle.payments().iter().enumerate();
                let exclusions =
                    positions.filter(|(_, it)| leaves_out(&it.terms)).map(|(index, _)| index).collect();
                stamps.push(Stamp {
                    bundle: bundle.root(),
                    ballot: tallyline_protocol::Positions::into(exclusions),
                });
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
    pub votes: BTreeMap<PaymentId, Vec<Option<Timestamp>>>,
    /// The payments of which a valid copy has been seen, with or without a vote.
    pub valid: BTreeMap<PaymentId, Terms>,
    pub double_voters: Vec<u16>,
}

impl Naive {
    pub fn new(validators: usize) -> Self {
        let (votes, valid, double_voters) = Default::default();
        Self { heads: vec![Timestamp::ZERO; validators], votes, valid, double_voters }
    }

    pub fn take(&mut self, network: &Network, world: &World, record: &Record) {
        let header = record.seal.header;
        for stamp in &record.stamps {
            let bundle = world.bundles.iter().find(|bundle| bundle.root() == stamp.bundle).unwrap();
            for (index, payment) in bundle.payments().iter().enumerate() {
                let id = payment.id(network);
                let votes = self.votes.entry(id).or_insert_with(|| vec![None; self.heads.len()]);
                match &mut votes[header.validator.as_usize()] {
                    _ if stamp.ballot.exclusions().contains(index) => {}
                    Some(_) => self.double_voters.push(header.validator.0),
                    first => *first = Some(header.timestamp),
                }
                if world.payments[&id] == *payment {
                    self.valid.insert(id, payment.terms);
                }
            }
        }
        self.heads[header.validator.as_usize()] = header.timestamp;
    }

    /// For each validator, whether it voted for a rival of the payment.
    pub fn against(&self, id: &PaymentId) -> Vec<bool> {
        let rivals =
            || self.valid.iter().filter(|(other, terms)| *other != id && terms.overlaps(&self.valid[id]));
        (0..self.heads.len())
            .map(|voter| rivals().any(|(rival, _)| self.votes[rival][voter].is_some()))
            .collect()
    }
}

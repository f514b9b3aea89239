//! Gateways and validators, as a reader hears them. The validators are in three equal groups at round trips
//! of 20, 40 and 80 ms from both. Liars are among the nearest, where they do most harm.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, FromValidator, ToValidator};
use tallyline_protocol::{
    Body, Bundle, BundleRoot, Offset, Payment, PublicKey, Record, Sequence, Stamp, Timestamp, ValidatorIndex,
};

pub const PAYMENTS_PER_S: u64 = 120_000;
const LIARS: u16 = 29;
const SEAL_INTERVAL: Duration = Duration::from_millis(5);
/// Checking a bundle, and syncing it here and at the witness.
const COMMIT: Duration = Duration::from_millis(5);
const HEARTBEAT: Duration = Duration::from_millis(100);
const KEPT_BODIES: usize = 8192;

#[derive(Clone, Copy)]
pub struct Scenario {
    pub name: &'static str,
    pub bundle_payments: u64,
    pub lie: Option<Lie>,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Lie {
    /// Each liar leaves out each payment with even odds.
    Exclude,
    /// Liars stamp, and never answer a request for a body.
    Withhold,
}

pub struct Model {
    sample: Sample,
    scenario: Scenario,
    load: Range<Timestamp>,
    random: SmallRng,
    template: Payment,
    paid: u64,
    validators: Vec<Validator>,
    bodies: HashMap<BundleRoot, Body>,
    body_order: VecDeque<BundleRoot>,
    in_flight: BTreeMap<Timestamp, Vec<(ValidatorIndex, Bytes)>>,
}

#[derive(Default)]
struct Validator {
    arriving: VecDeque<(Timestamp, BundleRoot)>,
    last: Option<Record>,
    /// `None` until the reader follows it.
    seal_at: Option<Timestamp>,
}

fn one_way(validator: u16) -> Duration {
    Duration::from_millis([10, 20, 40][usize::from(validator / 50)])
}

impl Model {
    pub fn new(sample: Sample, scenario: Scenario, load: Range<Timestamp>) -> Self {
        let (random, template) = (SmallRng::seed_from_u64(1), sample.payment(0, 1, 0, 100));
        let validators = sample.validators.iter().map(|_| Validator::default()).collect();
        let (bodies, body_order, in_flight) = Default::default();
        Self { sample, scenario, load, random, template, paid: 0, validators, bodies, body_order, in_flight }
    }

    pub fn is_loaded(&self, now: Timestamp) -> bool {
        self.load.contains(&now)
    }

    /// The frames that have reached the reader by `now`.
    pub fn advance(&mut self, now: Timestamp) -> Vec<(ValidatorIndex, Bytes)> {
        loop {
            let due = self.load.start + Duration::from_micros(self.paid * 1_000_000 / PAYMENTS_PER_S);
            if due > now || due >= self.load.end {
                break;
            }
            self.broadcast(due);
        }
        for validator in 0..self.validators.len() as u16 {
            if let Some(at) = self.validators[usize::from(validator)].seal_at.filter(|&at| at <= now) {
                self.seal(validator, at);
            }
        }
        let later = self.in_flight.split_off(&Timestamp(now.0 + 1));
        std::mem::replace(&mut self.in_flight, later).into_values().flatten().collect()
    }

    pub fn handle(
        &mut self,
        ValidatorIndex(validator): ValidatorIndex,
        message: ToValidator,
        now: Timestamp,
    ) {
        let arrives = now + one_way(validator);
        match message {
            ToValidator::Greeting(_) => {
                self.send(
                    validator,
                    arrives,
                    &FromValidator::Welcome { first: Sequence(0), next: Sequence(0) },
                );
            }
            ToValidator::Follow(_) => {
                let phase = SEAL_INTERVAL.mul_f64(self.random.random());
                self.validators[usize::from(validator)].seal_at.get_or_insert(arrives + phase);
            }
            ToValidator::GetBodies(wanted) if !self.lies(validator, Lie::Withhold) => {
                for (_, root) in wanted {
                    self.send(
                        validator,
                        arrives,
                        &FromValidator::Body(root, self.bodies.get(&root).cloned()),
                    );
                }
            }
            _ => {}
        }
    }

    fn broadcast(&mut self, now: Timestamp) {
        let payments = (0..self.scenario.bundle_payments).map(|_| self.payment(now)).collect();
        let bundle = Bundle::new(&self.sample.network, payments);
        for (index, validator) in (0..).zip(&mut self.validators) {
            validator.arriving.push_back((now + one_way(index), bundle.root()));
        }
        self.bodies.insert(bundle.root(), bundle.body().clone());
        self.body_order.push_back(bundle.root());
        if self.body_order.len() > KEPT_BODIES {
            self.bodies.remove(&self.body_order.pop_front().expect("it is not empty"));
        }
    }

    /// One payment in ten is from a single busy payer, and the rest from payers never seen before. The
    /// signatures are false, so if the reader had to check any, the run would fail.
    fn payment(&mut self, now: Timestamp) -> Payment {
        let mut payment = self.template;
        self.paid += 1;
        payment.terms.issued_at = now;
        if self.paid.is_multiple_of(10) {
            payment.terms.offset = Offset(self.paid * 10);
        } else {
            payment.terms.payer.key = PublicKey(self.random.random());
        }
        payment
    }

    fn seal(&mut self, index: u16, now: Timestamp) {
        let excludes = self.lies(index, Lie::Exclude);
        let validator = &mut self.validators[usize::from(index)];
        let mut stamps = Vec::new();
        while let Some((_, bundle)) = validator.arriving.pop_front_if(|(arrives, _)| *arrives <= now) {
            let positions = 0..self.scenario.bundle_payments as usize;
            stamps.push(Stamp {
                bundle,
                exclusions: positions.filter(|_| excludes && self.random.random()).collect(),
            });
        }
        validator.seal_at = Some(now + SEAL_INTERVAL);
        if stamps.is_empty()
            && validator.last.as_ref().is_some_and(|last| now.since(last.seal.header.timestamp) < HEARTBEAT)
        {
            return;
        }
        let record = self.sample.record(index, validator.last.as_ref(), now, stamps);
        validator.last = Some(record.clone());
        self.send(index, now + COMMIT, &FromValidator::Record(Box::new(record)));
    }

    fn lies(&self, validator: u16, lie: Lie) -> bool {
        validator < LIARS && self.scenario.lie == Some(lie)
    }

    fn send(&mut self, validator: u16, at: Timestamp, message: &FromValidator) {
        let frames = self.in_flight.entry(at + one_way(validator)).or_default();
        frames.push((ValidatorIndex(validator), wire::encode(message)));
    }
}

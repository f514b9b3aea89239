//! A bench on which only distance takes time, unless a test says otherwise.

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use tallyline_protocol::Payment;
use tallyline_protocol::wire::Failure;
use tallyline_relay::Measure;
use tallyline_sim::load::{Bench, Conduct, Costs, Gateway, Load, Reply, STEADY, Size, Validator};

pub struct World {
    bench: Bench,
    validators: usize,
    payers: u64,
}

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

impl World {
    pub fn new(validators: usize) -> Self {
        Self::among(validators, 1)
    }

    /// In a network that lists so many `gateways`.
    pub fn among(validators: usize, gateways: usize) -> Self {
        Self::with(validators, gateways, Duration::from_micros(500))
    }

    /// Each of the gateway's jobs takes `job`.
    pub fn with(validators: usize, gateways: usize, job: Duration) -> Self {
        let validator = |index: usize| Validator {
            machine: 0,
            witness_machine: 0,
            round_trip: ms([20, 40, 80][index % 3]),
            witness_round_trip: ms(0),
            cores: f64::INFINITY,
        };
        let gateway = Gateway { weight: 0, cores: f64::INFINITY, payers_cores: 0.0, machine: STEADY };
        let load = Load {
            validators: (0..validators).map(validator).collect(),
            machines: vec![STEADY],
            gateways: vec![gateway],
            listed_gateways: gateways,
            costs: Costs { payment: ms(1), known_payment: ms(1), job, ..Costs::default() },
            longest_sync: ms(0),
            seal_interval: ms(0),
            batch_interval: ms(0),
            recent_payments: 100_000,
            ..Size { scale: 1, ..Size::FULL }.reference([])
        };
        Self { bench: Bench::new(load), validators, payers: 0 }
    }

    /// Valid payments, each from a new payer.
    pub fn payments(&mut self, count: usize) -> Vec<Payment> {
        let first = self.payers + 1;
        self.payers += count as u64;
        (first..=self.payers).map(|payer| self.sample().payment(payer, 0, 0, 10)).collect()
    }

    pub fn corrupt(&mut self, validators: impl IntoIterator<Item = usize>, conduct: &Conduct) {
        validators.into_iter().for_each(|validator| self.set_conduct(validator, conduct.clone()));
    }

    /// Sets the conduct of the `count` nearest validators.
    pub fn corrupt_nearest(&mut self, count: usize, conduct: &Conduct) {
        let mut nearest: Vec<_> = (0..self.validators).collect();
        nearest.sort_by_key(|&validator| self.validator(validator).round_trip);
        self.corrupt(nearest.into_iter().take(count), conduct);
    }

    pub fn set_round_trip_ms(&mut self, validators: impl IntoIterator<Item = usize>, round_trip_ms: u64) {
        validators.into_iter().for_each(|validator| self.validator(validator).round_trip = ms(round_trip_ms));
    }

    /// What a payment costs these validators.
    pub fn set_cost_us(&mut self, validators: impl IntoIterator<Item = usize>, cost_us: u32) {
        validators
            .into_iter()
            .for_each(|validator| self.validator(validator).cores = 1000.0 / f64::from(cost_us));
    }

    /// Submits new payments from session 1, `per_ms` each millisecond.
    pub fn stream(&mut self, per_ms: usize, for_ms: u64) {
        for _ in 0..for_ms {
            let payments = self.payments(per_ms);
            self.submit(1, &payments);
            self.run(1);
        }
    }

    pub fn run(&mut self, for_ms: u64) {
        self.bench.run(ms(for_ms));
    }

    /// Runs until nothing is left to do, which the gateway must know too.
    pub fn settle(&mut self) {
        self.run(6000);
        assert!(self.is_idle());
    }

    pub fn confirmed(&self) -> impl Iterator<Item = &Reply> {
        self.replies.iter().filter(|reply| reply.failure.is_none())
    }

    pub fn failures(&self) -> Vec<Failure> {
        self.replies.iter().filter_map(|reply| reply.failure.clone()).collect()
    }

    /// Settles, and requires `count` receipts, each within `limit_ms`, and no failure.
    #[track_caller]
    pub fn expect_confirmed(&mut self, count: usize, limit_ms: u64) {
        self.settle();
        let failures = self.failures();
        assert!(failures.is_empty(), "{} failed, the first with {:?}", failures.len(), failures[0]);
        assert_eq!(self.replies.len(), count);
        let slowest_ms = self.replies.iter().map(|reply| reply.after_ms).max().unwrap();
        assert!(slowest_ms <= limit_ms, "the slowest took {slowest_ms} ms");
    }

    pub fn bundles(&self) -> Vec<usize> {
        let size = |it: &Measure| if let Measure::Bundled(size) = it { Some(*size) } else { None };
        self.measures().iter().filter_map(size).collect()
    }

    pub fn checked_votes(&self) -> usize {
        self.measures().iter().map(|it| if let Measure::CheckedVotes(count) = it { *count } else { 0 }).sum()
    }

    /// How often a validator was left out of a new bundle, even if it was sent that later.
    pub fn skipped(&self) -> usize {
        self.measures().iter().map(|it| if let Measure::Skipped(count) = it { *count } else { 0 }).sum()
    }

    pub fn count(&self, measure: Measure) -> usize {
        self.measures().iter().filter(|&&it| it == measure).count()
    }

    /// Whether every validator has been sent this many payments.
    pub fn all_received(&self, payments: usize) -> bool {
        (0..self.validators).all(|validator| self.received(validator) == payments)
    }
}

impl Deref for World {
    type Target = Bench;
    fn deref(&self) -> &Bench {
        &self.bench
    }
}

impl DerefMut for World {
    fn deref_mut(&mut self) -> &mut Bench {
        &mut self.bench
    }
}

/// A number with no pattern, and always the same one for a seed.
pub fn scramble(seed: u64) -> u64 {
    let mixed = (seed + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32
}

//! Gateways and validators, as a reader hears them. The validators are in three equal groups at round trips
//! of 20, 40 and 80 ms from both. Liars are among the nearest, where they do most harm.
//!
//! The logs are written beforehand, so that signing them does not compete with the reader.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, FromValidator, Start, ToValidator};
use tallyline_protocol::{
    Body, Bundle, BundleRoot, MAX_SEAL_STAMPS, Offset, Payment, PublicKey, Record, Sequence, Stamp,
    Timestamp, ValidatorIndex,
};

use crate::scenario::{Scenario, Trouble};
use crate::window::Window;

const LIARS: u16 = 29;
const SEAL_INTERVAL: Duration = Duration::from_millis(5);
/// Checking a bundle, and syncing it here and at the witness.
const COMMIT: Duration = Duration::from_millis(5);
const HEARTBEAT: Duration = Duration::from_millis(100);
/// The logs start this long before the load, and go on for this long after it.
pub const MARGIN: Duration = Duration::from_secs(2);
/// When the load starts. A reader that connects at [`Sample::EPOCH`] is in time for the logs.
pub const START: Timestamp = Timestamp(Sample::EPOCH.0 + 4_000_000);
const SKEW: Duration = Duration::from_secs(2);
const TRAIL_STEP: Duration = Duration::from_millis(200);
const FALSE_TIME: Duration = Duration::from_secs(5);
/// From the start of the load.
const FREEZE: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(13);
const LIES: Range<Duration> = Duration::from_secs(3)..Duration::from_secs(10);
/// What a frozen validator's sockets hold. It stamps these when it wakes.
const BUFFERED_BUNDLES: usize = 1000;
const RETENTION: Duration = Duration::from_secs(10);
const STALL_EVERY_S: f64 = 30.0;
/// How many of a bundle's payments come again, and how many bundles later.
const REPEATED: usize = 32;
const REPEATED_AFTER: usize = 75;
/// In bundles. It makes 234 double spends a second, as the lab's `--mischief-percent 1` does.
const CHEAT_EVERY: u64 = 8;

/// A frame on its way to the reader.
#[derive(Clone)]
pub struct Frame {
    pub validator: ValidatorIndex,
    /// A welcome goes on the log's connection, and anything else on the one for bodies.
    pub is_welcome: bool,
    pub bytes: Bytes,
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
    to_repeat: VecDeque<Vec<Payment>>,
    /// The payment that is being spent twice, and which validators vote for its rival.
    cheat: (Payment, Vec<bool>),
    in_flight: BTreeMap<Timestamp, Vec<Frame>>,
}

#[derive(Default)]
struct Validator {
    arriving: VecDeque<(Timestamp, Stamp)>,
    last: Option<Record>,
    /// Every record, with the earliest time at which it can arrive, and the next to send.
    log: Vec<(Timestamp, Bytes)>,
    next: Option<usize>,
    /// The next stall of each connection.
    stalls: [Range<Timestamp>; 2],
    window: Window,
}

#[derive(Clone, Copy, PartialEq)]
enum Lie {
    Backdate,
    Postdate,
    Hide,
}

impl Model {
    pub fn new(sample: Sample, scenario: Scenario, length: Duration) -> Self {
        let load = START..START + length;
        let (random, template) = (SmallRng::seed_from_u64(1), sample.payment(0, 1, 0, 100));
        let validators = sample.validators.iter().map(|_| Validator::default()).collect();
        let (paid, bodies, to_repeat, in_flight) = Default::default();
        let mut model = Self {
            sample,
            scenario,
            load,
            random,
            template,
            paid,
            validators,
            bodies,
            to_repeat,
            cheat: (template, Vec::new()),
            in_flight,
        };
        model.write_logs();
        model
    }

    pub fn validators(&self) -> usize {
        self.validators.len()
    }

    /// The answers that have reached the reader by `now`.
    pub fn advance(&mut self, now: Timestamp) -> Vec<Frame> {
        let later = self.in_flight.split_off(&Timestamp(now.0 + 1));
        std::mem::replace(&mut self.in_flight, later).into_values().flatten().collect()
    }

    /// Offers the records that could have arrived by `now`, for as long as `take` has room for them.
    pub fn stream(
        &mut self,
        validator: ValidatorIndex,
        now: Timestamp,
        mut take: impl FnMut(&Bytes) -> bool,
    ) {
        let first = self.first(validator.0, now);
        if self.validators[validator.as_usize()].next.take_if(|next| (*next as u64) < first.0).is_some() {
            self.send(validator.0, now, &FromValidator::Pruned(first));
        }
        let Validator { log, next: Some(next), .. } = &mut self.validators[validator.as_usize()] else {
            return;
        };
        *next += log[*next..].iter().take_while(|(at, record)| *at <= now && take(record)).count();
    }

    pub fn handle(
        &mut self,
        ValidatorIndex(validator): ValidatorIndex,
        message: ToValidator,
        now: Timestamp,
    ) {
        let arrives = now + self.one_way(validator);
        match message {
            ToValidator::Greeting(_) => {
                let (first, next) = (self.first(validator, now), self.written(validator, now));
                self.validators[usize::from(validator)].next = None;
                self.send(validator, arrives, &FromValidator::Welcome { first, next });
            }
            ToValidator::Follow(start) => {
                let next = if let Start::At(sequence) = start { sequence.0 as usize } else { 0 };
                self.validators[usize::from(validator)].next = Some(next);
            }
            ToValidator::GetBodies(wanted) if self.answers(validator, arrives) => {
                for (sequence, root) in wanted {
                    let body = self.body(&root).filter(|_| sequence >= self.first(validator, now));
                    self.send(validator, arrives, &FromValidator::Body(root, body));
                }
            }
            _ => {}
        }
    }

    pub fn body(&self, root: &BundleRoot) -> Option<Body> {
        self.bodies.get(root).cloned()
    }

    /// A validator's encoded records, as far as they can have arrived by `time`.
    pub fn log(&self, validator: u16, time: Timestamp) -> &[(Timestamp, Bytes)] {
        let log = &self.validators[usize::from(validator)].log;
        &log[..log.partition_point(|(at, _)| *at <= time)]
    }

    fn written(&self, validator: u16, time: Timestamp) -> Sequence {
        Sequence(self.log(validator, time).len() as u64)
    }

    /// The oldest record that a validator retains.
    fn first(&self, validator: u16, now: Timestamp) -> Sequence {
        if self.scenario.has(Trouble::Pruning) {
            self.written(validator, now - RETENTION)
        } else {
            Sequence(0)
        }
    }

    fn write_logs(&mut self) {
        let phase = |_| SEAL_INTERVAL.mul_f64(self.random.random());
        let phases: Vec<_> = (0..self.validators.len()).map(phase).collect();
        let mut now = self.load.start - MARGIN;
        while now < self.load.end + MARGIN {
            loop {
                let due = self.load.start
                    + Duration::from_micros(self.paid * 1_000_000 / self.scenario.payments_per_s);
                if due > now || due >= self.load.end {
                    break;
                }
                self.broadcast(due);
            }
            (0..).zip(&phases).for_each(|(validator, &phase)| self.seal(validator, now + phase));
            now = now + SEAL_INTERVAL;
        }
    }

    fn broadcast(&mut self, now: Timestamp) {
        let number = self.paid / self.scenario.bundle_payments;
        let mut payments: Vec<_> = (0..self.scenario.bundle_payments).map(|_| self.payment(now)).collect();
        let (fresh, opposed) = (payments.len(), self.cheat(number, &mut payments[0]));
        let repeats =
            self.scenario.has(Trouble::Duplicates) && now + Duration::from_millis(100) < self.load.end;
        self.to_repeat.push_back(if repeats { payments[..REPEATED].to_vec() } else { Vec::new() });
        if self.to_repeat.len() > REPEATED_AFTER {
            payments.extend(self.to_repeat.pop_front().into_iter().flatten());
        }
        let bundle = Bundle::new(&self.sample.network, payments);
        for index in 0..self.validators.len() as u16 {
            // `REPEATED_AFTER` is a multiple of three, so the same third takes a payment's second copy.
            let exclusions = if self.lies(index, Trouble::Excluding) {
                (0..fresh).filter(|_| self.random.random()).collect()
            } else if opposed.get(usize::from(index)) == Some(&true) {
                [0].into_iter().collect()
            } else if (number + u64::from(index)).is_multiple_of(3) {
                (0..REPEATED).filter(|_| repeats).collect()
            } else {
                (fresh..bundle.ids().len()).collect()
            };
            let (is_frozen, arrives) = (self.is_frozen(index, now), now + self.one_way(index));
            let arriving = &mut self.validators[usize::from(index)].arriving;
            if !is_frozen || arriving.len() < BUFFERED_BUNDLES {
                arriving.push_back((
                    arrives,
                    Stamp { bundle: bundle.root(), ballot: tallyline_protocol::Positions::into(exclusions) },
                ));
            }
        }
        self.bodies.insert(bundle.root(), bundle.body().clone());
    }

    /// Makes `payment` one side of a double spend if it is this bundle's turn, and says who votes for the other side.
    fn cheat(&mut self, bundle: u64, payment: &mut Payment) -> Vec<bool> {
        match (self.scenario.has(Trouble::Cheats), bundle % CHEAT_EVERY) {
            (true, 0) => {
                payment.terms.payer.key = PublicKey(self.random.random());
                let odds = if bundle.is_multiple_of(10 * CHEAT_EVERY) { 0.3 } else { 0.05 };
                self.cheat =
                    (*payment, self.validators.iter().map(|_| self.random.random_bool(odds)).collect());
                self.cheat.1.clone()
            }
            (true, 1) => {
                (payment.terms.payer, payment.terms.offset) =
                    (self.cheat.0.terms.payer, self.cheat.0.terms.offset);
                payment.terms.known = payment.terms.offset;
                payment.terms.amount.0 += 1;
                self.cheat.1.iter().map(|for_rival| !for_rival).collect()
            }
            _ => Vec::new(),
        }
    }

    /// One payment in ten is from a single busy payer, and the rest from payers never seen before. The
    /// signatures are false, so if the reader had to check any, the run would fail.
    fn payment(&mut self, now: Timestamp) -> Payment {
        let mut payment = self.template;
        self.paid += 1;
        payment.terms = payment.terms.dated(now);
        if self.paid.is_multiple_of(10) {
            payment.terms.offset = Offset(self.paid * 10);
            payment.terms.known = payment.terms.offset;
        } else {
            payment.terms.payer.key = PublicKey(self.random.random());
        }
        payment
    }

    fn seal(&mut self, index: u16, now: Timestamp) {
        if self.is_frozen(index, now) {
            return;
        }
        let (clock, validator) = (self.clock(index, now), &mut self.validators[usize::from(index)]);
        let arrived = std::iter::from_fn(|| validator.arriving.pop_front_if(|(arrives, _)| *arrives <= now));
        let stamps: Vec<_> = arrived.map(|(_, stamp)| stamp).take(MAX_SEAL_STAMPS).collect();
        if stamps.is_empty()
            && validator.last.as_ref().is_some_and(|last| clock.since(last.seal.header.timestamp) < HEARTBEAT)
        {
            return;
        }
        let record = self.sample.record(index, validator.last.as_ref(), clock, stamps);
        validator.last = Some(record.clone());
        self.send(index, now + COMMIT, &FromValidator::Record(Box::new(record)));
    }

    fn one_way(&self, validator: u16) -> Duration {
        Duration::from_millis([10, 20, 40][3 * usize::from(validator) / self.validators()])
    }

    fn lies(&self, validator: u16, lie: Trouble) -> bool {
        validator < LIARS && self.scenario.has(lie)
    }

    fn lie(&self, validator: u16, now: Timestamp) -> Option<Lie> {
        let is_lying = self.lies(validator, Trouble::Lying) && LIES.contains(&now.since(self.load.start));
        is_lying.then_some([Lie::Backdate, Lie::Postdate, Lie::Hide][usize::from(validator % 3)])
    }

    /// Whether `trouble` strikes this one. Each takes its own fifth of every group, less one: 29 in all.
    fn strikes(&self, validator: u16, trouble: Trouble, fifth: u16) -> bool {
        self.scenario.has(trouble) && validator % 5 == fifth && validator / 5 < LIARS
    }

    fn is_frozen(&self, validator: u16, now: Timestamp) -> bool {
        let is_nearest = usize::from(validator) < self.sample.network.quorum().byzantine();
        (self.strikes(validator, Trouble::Frozen, 0)
            || (is_nearest && self.scenario.has(Trouble::NearestFrozen)))
            && FREEZE.contains(&now.since(self.load.start))
    }

    fn answers(&self, validator: u16, now: Timestamp) -> bool {
        let withholds =
            self.lies(validator, Trouble::Withholding) || self.lie(validator, now) == Some(Lie::Hide);
        !withholds && !self.hides(validator, now) && !self.is_frozen(validator, now)
    }

    fn hides(&self, validator: u16, now: Timestamp) -> bool {
        self.lies(validator, Trouble::Hiding) && FREEZE.contains(&now.since(self.load.start))
    }

    fn clock(&self, validator: u16, now: Timestamp) -> Timestamp {
        match (self.lie(validator, now), self.strikes(validator, Trouble::Skewed, 1)) {
            (Some(Lie::Backdate), _) => now - FALSE_TIME,
            (Some(Lie::Postdate), _) => now + FALSE_TIME,
            (_, true) if validator.is_multiple_of(2) => now + SKEW,
            (_, true) => now - SKEW,
            (_, false) => now,
        }
    }

    fn send(&mut self, validator: u16, mut at: Timestamp, message: &FromValidator) {
        let is_log = !matches!(message, FromValidator::Body(..));
        if self.scenario.has(Trouble::Stalls) && self.load.start <= at {
            let stall = &mut self.validators[usize::from(validator)].stalls[usize::from(is_log)];
            if at >= stall.end {
                let start = at
                    + Duration::from_secs_f64(-STALL_EVERY_S * self.random.random_range(1e-9..1.0f64).ln());
                *stall = start..start + Duration::from_millis(self.random.random_range(200..1500));
            }
            at = if stall.contains(&at) { stall.end } else { at };
        }
        if self.lie(validator, at.min(self.load.start + LIES.end - SEAL_INTERVAL)) == Some(Lie::Hide) {
            at = (self.load.start + LIES.end).max(at + TRAIL_STEP * u32::from(validator));
        }
        if self.hides(validator, at) && validator.is_multiple_of(2) {
            at = self.load.start + FREEZE.end;
        }
        let (bytes, one_way) = (wire::encode(message), self.one_way(validator));
        if self.scenario.has(Trouble::SlowStart) && !is_log {
            at = self.validators[usize::from(validator)].window.send(bytes.len(), at, 2 * one_way);
        }
        if matches!(message, FromValidator::Record(_)) {
            self.validators[usize::from(validator)].log.push((at + one_way, bytes));
        } else {
            let frame = Frame { validator: ValidatorIndex(validator), is_welcome: is_log, bytes };
            self.in_flight.entry(at + one_way).or_default().push(frame);
        }
    }
}

//! Couriers, relays and validators of limited speed, a millisecond at a time.
//!
//! Each courier prefers a gateway of its own. The last validator is frozen throughout. Of six, all the rest are then
//! needed, and of eleven, all but one.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, FromGateway, FromValidator};
use tallyline_protocol::{Payment, SecretKey, Terms, ValidatorIndex};
use tallyline_relay::{self as relay, Done, Origin, Output};
use tallyline_validator::rules::{Client, Pace, Quotas, Sender};
use tallyline_wallet::{self as wallet, CourierOptions, Outcome, Submission};

use crate::figures::Figures;
use crate::starving::{Hosts, Starving};
use crate::validator::{Checked, Validator};

const PEAK: u32 = 120_000;
const PAYERS: u64 = 8192;
/// What a courier pays for a bundle's votes in a network of 150, on two cores.
const CERTIFICATE_COST: Duration = Duration::from_micros(400);

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

fn one_way(validator: usize) -> Duration {
    ms([10, 20, 40, 20, 40][validator % 5])
}

/// What stands still. Nothing is lost, unless a gateway dies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall {
    Nothing,
    Validator,
    Witness,
    /// Between the first gateway and a validator.
    Link,
    Gateway,
    /// The first gateway, for good.
    GatewayDies,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub gateways: usize,
    pub payments_per_s: u32,
    pub capacity_per_s: u32,
    pub validators: usize,
    /// What the first few validators can check, in hundredths of the load, if that is not `capacity_per_s`.
    pub slow_percent: &'static [u32],
    /// How many payments a validator keeps the votes of.
    pub recent_payments: usize,
    /// If set, the validators do not know the gateways, and this is what they allow strangers in a second.
    pub quota_per_s: Option<u32>,
    pub starving: Starving,
    pub stall: Stall,
    pub stall_ms: Range<u64>,
    pub load_ms: u64,
}

/// Messages by when they arrive, in order.
type Pipe<T> = VecDeque<(Duration, T)>;

struct Gateway {
    relay: relay::Dispatcher,
    jobs: Pipe<Done>,
    submitted: Pipe<(usize, Vec<Payment>)>,
    to_validators: Vec<Pipe<Bytes>>,
    from_validators: Vec<Pipe<FromValidator>>,
}

struct Courier {
    dispatcher: wallet::Dispatcher,
    replies: Pipe<(usize, FromGateway)>,
}

pub struct World {
    plan: Plan,
    sample: Sample,
    now: Duration,
    payers: BTreeMap<u64, (Terms, SecretKey)>,
    couriers: Vec<Courier>,
    gateways: Vec<Gateway>,
    validators: Vec<Validator>,
    hosts: Hosts,
    checked: Checked,
    figures: Figures,
}

impl World {
    /// Runs until every payment is confirmed.
    pub fn run(plan: Plan) -> Figures {
        let mut world = Self::new(plan);
        while world.now < ms(world.plan.load_ms) || world.figures.unconfirmed() > 0 {
            assert!(world.now < ms(world.plan.load_ms + 60_000), "the backlog never cleared");
            world.now += ms(1);
            world.hosts.tick(world.now);
            world.pay();
            (0..world.couriers.len()).for_each(|courier| world.tick_courier(courier));
            (0..world.gateways.len()).for_each(|gateway| world.tick_gateway(gateway));
            (0..world.validators.len()).for_each(|validator| world.tick_validator(validator));
        }
        world.couriers.iter().for_each(|courier| world.figures.add_counts(courier.dispatcher.counts()));
        world.figures
    }

    fn new(plan: Plan) -> Self {
        let sample = Sample::new(1, plan.validators).with_gateways(plan.gateways as u64);
        let live = plan.validators - 1;
        let network = Arc::new(sample.network.clone());
        let courier = |own: usize| {
            let options = CourierOptions { prefer: vec![own], seed: own as u64, ..Default::default() };
            let mut dispatcher = wallet::Dispatcher::new(network.clone(), plan.gateways, options);
            (0..plan.gateways).for_each(|route| dispatcher.handle_connected(Sample::EPOCH, route));
            Courier { dispatcher, replies: Pipe::new() }
        };
        let gateway = |_| {
            let mut relay = relay::Dispatcher::new(network.clone(), relay::Options::default());
            (0..plan.validators as u16)
                .for_each(|validator| relay.handle_connected(ValidatorIndex(validator)));
            let (jobs, submitted) = Default::default();
            let (to_validators, from_validators) = (0..live).map(|_| Default::default()).unzip();
            Gateway { relay, jobs, submitted, to_validators, from_validators }
        };
        // A small network's queues must fill as soon as those of the real one would.
        let scaled = |payments: usize| payments * plan.capacity_per_s as usize / (2 * PEAK) as usize;
        let mut quotas = Quotas::default();
        quotas.waiting_payments = scaled(quotas.waiting_payments);
        quotas.checked_payments = scaled(quotas.checked_payments);
        quotas.stranger_payments_per_s = plan.quota_per_s.unwrap_or_default();
        let pace = Pace { recent_payments: plan.recent_payments, ..Pace::default() };
        let validator = |index: usize| {
            let slow = plan.slow_percent.get(index).map(|percent| plan.payments_per_s * percent / 100);
            Validator::new(&sample, index as u16, slow.unwrap_or(plan.capacity_per_s), quotas, pace)
                .with_witness_delay(plan.starving.witness_delay(index))
        };
        Self {
            couriers: (0..plan.gateways).map(courier).collect(),
            gateways: (0..plan.gateways).map(gateway).collect(),
            validators: (0..live).map(validator).collect(),
            now: Duration::ZERO,
            payers: BTreeMap::new(),
            hosts: Hosts::new(plan.starving),
            checked: Checked::new(),
            figures: Figures::default(),
            plan,
            sample,
        }
    }

    fn is_stalled(&self, what: Stall) -> bool {
        self.plan.stall == what && self.plan.stall_ms.contains(&(self.now.as_millis() as u64))
    }

    fn is_link_stalled(&self, gateway: usize, validator: usize) -> bool {
        (gateway, validator) == (0, 0) && self.is_stalled(Stall::Link)
    }

    fn pay(&mut self) {
        let elapsed_ms = (self.now.as_millis() as u64).min(self.plan.load_ms);
        for tag in self.figures.submitted()..elapsed_ms * u64::from(self.plan.payments_per_s) / 1000 {
            let (sample, payer) = (&self.sample, tag % PAYERS);
            let enrol = || (sample.terms(payer, PAYERS, 0, 1), sample.wallet(payer));
            let (terms, key) = self.payers.entry(payer).or_insert_with(enrol);
            let payment = terms.sign(&sample.network, key);
            terms.offset.0 += 1;
            self.figures.note_due(elapsed_ms);
            let courier = &mut self.couriers[tag as usize % self.plan.gateways].dispatcher;
            let (now, id) = (Sample::EPOCH + self.now, payment.id(&sample.network));
            courier.handle_submission(now, id, Submission { payment, tag, via: None });
        }
    }

    fn tick_courier(&mut self, index: usize) {
        let (Courier { dispatcher, replies }, now) = (&mut self.couriers[index], Sample::EPOCH + self.now);
        while let Some((route, reply)) = arrived(replies, self.now) {
            match reply {
                FromGateway::Failed(failures) => dispatcher.handle_failures(now, route, failures),
                FromGateway::Receipts(batch) => {
                    self.figures.certificates += batch.certificates.len();
                    let batch = Arc::new(batch.verify(&self.sample.network).unwrap());
                    dispatcher.handle_receipts(now, route, &batch);
                }
            }
        }
        dispatcher.handle_timeout(now);
        while let Some((route, payments)) = dispatcher.poll_send() {
            self.gateways[route].submitted.push_back((self.now, (index, payments)));
        }
        for delivery in dispatcher.poll_deliveries() {
            assert!(matches!(delivery.outcome, Outcome::Confirmed(_)), "{delivery:?}");
            self.figures.note_confirmed(delivery.tag, self.now.as_millis() as u64);
        }
    }

    fn tick_gateway(&mut self, index: usize) {
        if index == 0 && self.is_stalled(Stall::Gateway) {
            return;
        }
        if index == 0 && self.plan.stall == Stall::GatewayDies && self.now >= ms(self.plan.stall_ms.start) {
            return self.bury_gateway();
        }
        let heard: Vec<_> =
            (0..self.validators.len()).filter(|&validator| !self.is_link_stalled(index, validator)).collect();
        let (gateway, now) = (&mut self.gateways[index], Sample::EPOCH + self.now);
        while let Some((courier, payments)) = arrived(&mut gateway.submitted, self.now) {
            let client = relay::Client { session: courier as u64, origin: Origin(courier as u64) };
            gateway.relay.handle_submit(now, client, payments);
        }
        for validator in heard {
            while let Some(message) = arrived(&mut gateway.from_validators[validator], self.now) {
                gateway.relay.handle_message(now, ValidatorIndex(validator as u16), message);
            }
        }
        while let Some(done) = arrived(&mut gateway.jobs, self.now) {
            gateway.relay.handle_done(now, done);
        }
        gateway.relay.handle_timeout(now);
        while let Some(job) = gateway.relay.poll_job(now) {
            gateway.jobs.push_back((self.now + ms(2), job.run(&self.sample.network)));
        }
        while let Some(output) = self.gateways[index].relay.poll_output() {
            self.carry_out(index, output);
        }
    }

    /// What it had sent to the validators still arrives.
    fn bury_gateway(&mut self) {
        if self.now == ms(self.plan.stall_ms.start) {
            for Courier { dispatcher, .. } in &mut self.couriers {
                dispatcher.handle_disconnected(Sample::EPOCH + self.now, 0);
            }
        }
    }

    fn carry_out(&mut self, gateway: usize, output: Output) {
        match output {
            Output::Send(validator, frame) => {
                if let Some(pipe) = self.gateways[gateway].to_validators.get_mut(validator.as_usize()) {
                    pipe.push_back((self.now + one_way(validator.as_usize()), frame));
                }
            }
            Output::Reply(courier, reply) => {
                let replies = &mut self.couriers[courier as usize].replies;
                let start = replies.back().map_or(self.now, |&(done, _)| done.max(self.now));
                let work =
                    if let FromGateway::Receipts(batch) = &reply { batch.certificates.len() } else { 0 };
                replies.push_back((start + CERTIFICATE_COST * work as u32, (gateway, reply)));
            }
            Output::Measure(_) => {}
        }
    }

    fn tick_validator(&mut self, index: usize) {
        if index == 0 && self.is_stalled(Stall::Validator) {
            return;
        }
        if !self.hosts.is_running(index, self.now) {
            return;
        }
        for gateway in 0..self.gateways.len() {
            while !self.is_link_stalled(gateway, index)
                && let Some(frame) = arrived(&mut self.gateways[gateway].to_validators[index], self.now)
            {
                let client = Client(gateway as u64);
                let sender =
                    self.plan.quota_per_s.map_or(Sender::Listed(gateway), |_| Sender::Stranger(client));
                let request = wire::decode(&frame).unwrap();
                self.validators[index].handle(self.now, (client, sender), request, &self.checked);
            }
        }
        let hears_witness = index != 0 || !self.is_stalled(Stall::Witness);
        self.validators[index].tick(self.now, hears_witness, &mut self.checked);
        for (client, message) in self.validators[index].outputs.drain(..) {
            let pipe = &mut self.gateways[client.0 as usize].from_validators[index];
            pipe.push_back((self.now + one_way(index), message));
        }
    }
}

fn arrived<T>(pipe: &mut Pipe<T>, now: Duration) -> Option<T> {
    pipe.pop_front_if(|(at, _)| *at <= now).map(|(_, message)| message)
}

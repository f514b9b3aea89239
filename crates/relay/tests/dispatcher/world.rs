//! One dispatcher, its validators, and a clock that jumps from event to event.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, Failure, FromGateway, FromValidator, MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{Bundle, Payment, PaymentId, Receipt, Timestamp, ValidatorIndex};
use tallyline_relay::{Client, Dispatcher, Done, Measure, Options, Origin, Output};

use crate::model::{Conduct, Model};

enum Event {
    Arrives(usize, Arc<Bundle>),
    Returns(usize, FromValidator),
    Finishes(Done),
}

#[derive(Debug)]
pub struct Reply {
    pub session: u64,
    pub id: PaymentId,
    /// Since the session last submitted it.
    pub after_ms: u64,
    pub failure: Option<Failure>,
}

pub struct World {
    pub sample: Sample,
    pub dispatcher: Dispatcher,
    pub validators: Vec<Model>,
    pub now: Timestamp,
    /// How long a job takes.
    pub job_us: u64,
    pub replies: Vec<Reply>,
    /// The first stand-alone receipt of each batch.
    pub receipts: Vec<Receipt>,
    pub measures: Vec<Measure>,
    events: BTreeMap<(Timestamp, u64), Event>,
    scheduled: u64,
    submitted: BTreeMap<(u64, PaymentId), (Timestamp, Payment)>,
    last_bundle: Option<(Bytes, Arc<Bundle>)>,
    payers: u64,
}

impl World {
    pub fn new(validators: u16) -> Self {
        Self::with(validators, Options::default())
    }

    pub fn with(validators: u16, options: Options) -> Self {
        Self::among(validators, 0, options)
    }

    /// In a network that lists so many `gateways`.
    pub fn among(validators: u16, gateways: u64, options: Options) -> Self {
        let sample = Sample::new(1, validators.into()).with_gateways(gateways);
        let mut dispatcher = Dispatcher::new(Arc::new(sample.network.clone()), options);
        (0..validators).for_each(|index| dispatcher.handle_connected(ValidatorIndex(index)));
        Self {
            sample,
            dispatcher,
            validators: (0..validators).map(Model::new).collect(),
            now: Sample::EPOCH,
            job_us: 500,
            replies: Vec::new(),
            receipts: Vec::new(),
            measures: Vec::new(),
            events: BTreeMap::new(),
            scheduled: 0,
            submitted: BTreeMap::new(),
            last_bundle: None,
            payers: 0,
        }
    }

    /// Valid payments, each from a new payer.
    pub fn payments(&mut self, count: usize) -> Vec<Payment> {
        let first = self.payers + 1;
        self.payers += count as u64;
        (first..=self.payers).map(|payer| self.sample.payment(payer, 0, 0, 10)).collect()
    }

    /// Sets the conduct of the `count` nearest validators.
    pub fn corrupt_nearest(&mut self, count: usize, conduct: &Conduct) {
        let mut nearest: Vec<_> = self.validators.iter_mut().collect();
        nearest.sort_by_key(|model| model.round_trip_ms);
        nearest.into_iter().take(count).for_each(|model| model.conduct = conduct.clone());
    }

    /// Some other gateway gets a bundle to these validators, and no further.
    pub fn stamp_elsewhere(&mut self, payments: &[Payment], validators: impl IntoIterator<Item = usize>) {
        let bundle = Arc::new(Bundle::new(&self.sample.network, payments.to_vec()));
        for validator in validators {
            self.validators[validator].submit(&self.sample, self.now, &bundle);
        }
    }

    pub fn submit(&mut self, session: u64, payments: &[Payment]) {
        for payment in payments {
            self.submitted.insert((session, payment.id(&self.sample.network)), (self.now, *payment));
        }
        self.dispatcher.handle_submit(
            self.now,
            Client { session, origin: Origin(session) },
            payments.to_vec(),
        );
        self.carry_out();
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
        let end = self.now + Duration::from_millis(for_ms);
        loop {
            let timeout = self.dispatcher.poll_timeout().unwrap_or(Timestamp(u64::MAX));
            match self.events.first_entry().filter(|next| next.key().0 <= timeout.min(end)) {
                Some(next) => {
                    let ((at, _), event) = next.remove_entry();
                    self.now = at;
                    self.happen(event);
                }
                None if timeout <= end => {
                    self.now = self.now.max(timeout);
                    self.dispatcher.handle_timeout(self.now);
                }
                None => break,
            }
            self.carry_out();
        }
        self.now = end;
    }

    /// Runs until nothing is left to do, which the dispatcher must know too.
    pub fn settle(&mut self) {
        self.run(6000);
        assert_eq!((self.dispatcher.pending(), self.dispatcher.poll_timeout()), (0, None));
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
        assert_eq!(self.failures(), []);
        assert_eq!(self.replies.len(), count);
        let slowest_ms = self.replies.iter().map(|reply| reply.after_ms).max().unwrap();
        assert!(slowest_ms <= limit_ms, "the slowest took {slowest_ms} ms");
    }

    pub fn bundles(&self) -> Vec<usize> {
        self.measures
            .iter()
            .filter_map(|it| if let Measure::Bundled(size) = it { Some(*size) } else { None })
            .collect()
    }

    pub fn checked_votes(&self) -> usize {
        self.measures.iter().map(|it| if let Measure::CheckedVotes(count) = it { *count } else { 0 }).sum()
    }

    pub fn count(&self, measure: Measure) -> usize {
        self.measures.iter().filter(|&&it| it == measure).count()
    }

    fn happen(&mut self, event: Event) {
        match event {
            Event::Arrives(validator, bundle) => {
                let model = &mut self.validators[validator];
                let work = Duration::from_micros(model.cost_us * bundle.ids().len() as u64);
                model.free_at = model.free_at.max(self.now) + work;
                let delay_us = model.free_at.0 - self.now.0 + model.round_trip_ms * 500;
                if let Some(answer) = model.submit(&self.sample, self.now, &bundle) {
                    self.schedule(delay_us, Event::Returns(validator, answer));
                }
            }
            Event::Returns(validator, message) => {
                self.dispatcher.handle_message(self.now, ValidatorIndex(validator as u16), message);
            }
            Event::Finishes(done) => self.dispatcher.handle_done(self.now, done),
        }
    }

    fn carry_out(&mut self) {
        while let Some(job) = self.dispatcher.poll_job(self.now) {
            self.schedule(self.job_us, Event::Finishes(job.run(&self.sample.network)));
        }
        while let Some(output) = self.dispatcher.poll_output() {
            match output {
                Output::Send(validator, frame) => self.send(validator.as_usize(), frame),
                Output::Reply(session, reply) => self.receive(session, reply),
                Output::Measure(measure) => self.measures.push(measure),
            }
        }
    }

    fn send(&mut self, validator: usize, frame: Bytes) {
        let round_trip_us = self.validators[validator].round_trip_ms * 1000;
        if self.last_bundle.as_ref().is_none_or(|(last, _)| *last != frame) {
            match wire::decode(&frame).unwrap() {
                ToValidator::Submit(root, body) => {
                    let bundle = Arc::new(Bundle::decode_as(&self.sample.network, root, body).unwrap());
                    bundle
                        .clone()
                        .verify(&self.sample.network)
                        .expect("validators throttle senders of bad bundles");
                    self.last_bundle = Some((frame, bundle));
                }
                ToValidator::GetBodies(wanted) => {
                    for (sequence, root) in wanted {
                        if let Some(body) = self.validators[validator].body(sequence.0, root) {
                            self.schedule(round_trip_us, Event::Returns(validator, body));
                        }
                    }
                    return;
                }
                other => panic!("a relay has no reason to send {other:?}"),
            }
        }
        let bundle = self.last_bundle.as_ref().unwrap().1.clone();
        self.schedule(round_trip_us / 2, Event::Arrives(validator, bundle));
    }

    fn receive(&mut self, session: u64, reply: FromGateway) {
        assert!(wire::encode(&reply).len() <= MAX_FRAME_BYTES);
        let outcomes: Vec<_> = match reply {
            FromGateway::Failed(failed) => failed.into_iter().map(|(id, why)| (id, Some(why))).collect(),
            FromGateway::Receipts(batch) => {
                let network = &self.sample.network;
                let batch = batch.verify(network).unwrap();
                let payment = self.submitted[&(session, batch.entries[0].id)].1;
                let receipt = batch.receipt(network.quorum(), &batch.entries[0], payment);
                receipt.verify(network).unwrap();
                self.receipts.push(receipt);
                batch.entries.iter().map(|entry| (entry.id, None)).collect()
            }
        };
        for (id, failure) in outcomes {
            let after_ms = self.now.since(self.submitted[&(session, id)].0).as_millis() as u64;
            self.replies.push(Reply { session, id, after_ms, failure });
        }
    }

    fn schedule(&mut self, delay_us: u64, event: Event) {
        self.scheduled += 1;
        self.events.insert((Timestamp(self.now.0 + delay_us), self.scheduled), event);
    }
}

/// A number with no pattern, and always the same one for a seed.
pub fn scramble(seed: u64) -> u64 {
    let mixed = (seed + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (mixed ^ mixed >> 32).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 32
}

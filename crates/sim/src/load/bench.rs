//! A network that a test drives step by step, as the clients of its first gateway.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{
    self, Attempt, Failure, FromGateway, Greeting, MAX_FRAME_BYTES, ToGateway, ToValidator,
};
use tallyline_protocol::{Bundle, Payment, PaymentId, Receipt};
use tallyline_relay::Measure;

use super::{Load, START, Validator};
use crate::Scenario;
use crate::address::Address;
use crate::context::Context;
use crate::dice::ms;
use crate::fault::Fault;
use crate::links::{Cut, LinkId};
use crate::nodes::{Conduct, Exit, Input, Node};
use crate::world::World;

const GATEWAY: Address = Address::Gateway(0);
/// Enough for a few messages between neighbours.
const MOMENT: Duration = Duration::from_micros(500);

type Mail = Rc<RefCell<Vec<(Duration, Input)>>>;

/// The network of a [`Load`], with no payers but the test.
pub struct Bench {
    world: World,
    mail: Mail,
    sessions: BTreeMap<u64, LinkId>,
    submitted: BTreeMap<(u64, PaymentId), (Duration, Payment)>,
    /// What the gateway has said, in order. Every receipt has been verified.
    pub replies: Vec<Reply>,
    /// The first stand-alone receipt of each batch.
    pub receipts: Vec<Receipt>,
    /// The payments whose proofs of death have verified.
    pub dead: Vec<PaymentId>,
}

/// The gateway's word on one payment.
#[derive(Debug)]
pub struct Reply {
    /// Who was told.
    pub session: u64,
    /// The payment.
    pub id: PaymentId,
    /// Since the session last submitted it.
    pub after_ms: u64,
    /// `None` for a receipt.
    pub failure: Option<Failure>,
}

struct Mailbox(Mail);

impl Node for Mailbox {
    fn handle(&mut self, context: &mut Context, input: Input) -> Result<(), Exit> {
        self.0.borrow_mut().push((context.now, input));
        Ok(())
    }

    fn act(&mut self, _: &mut Context) -> Result<Option<Duration>, Exit> {
        Ok(None)
    }
}

impl Bench {
    /// Starts the validators and gateways, and waits until their links are up.
    pub fn new(load: Load) -> Self {
        let mut scenario = Scenario::under(load);
        scenario.setting.clients.clear();
        let (mut world, mail) = (World::new(scenario, false), Mail::default());
        world.begin();
        world.host(Address::Wallet).node = Some(Box::new(Mailbox(mail.clone())));
        let (sessions, submitted, replies, receipts) = Default::default();
        let mut bench = Self { world, mail, sessions, submitted, replies, receipts, dead: Vec::new() };
        bench.run(START);
        bench
    }

    /// The network and its keys.
    pub fn sample(&self) -> &Sample {
        &self.world.scenario.sample
    }

    /// Lets time pass.
    pub fn run(&mut self, time: Duration) {
        self.world.run_for(time).unwrap_or_else(|violation| panic!("the run breaks {violation}"));
        for (at, input) in self.mail.take() {
            if let Input::Message(link, bytes) = input
                && let Some((&session, _)) = self.sessions.iter().find(|(_, its)| **its == link)
            {
                assert!(bytes.len() <= MAX_FRAME_BYTES);
                self.receive(at, session, wire::decode(&bytes).expect("the gateway is honest"));
            }
        }
    }

    /// Gives the gateway payments, on the link of `session`.
    pub fn submit(&mut self, session: u64, payments: &[Payment]) {
        if !self.sessions.contains_key(&session) {
            let link = self.link_to(GATEWAY);
            self.sessions.insert(session, link);
        }
        for payment in payments {
            self.submitted.insert((session, payment.id(&self.sample().network)), (self.world.now, *payment));
        }
        self.send(self.sessions[&session], &ToGateway::Submit(Attempt::First, payments.to_vec()));
    }

    /// Some other gateway gets a bundle to these validators, and no further.
    pub fn stamp_elsewhere(&mut self, payments: &[Payment], validators: impl IntoIterator<Item = usize>) {
        self.stamp_elsewhere_soon(payments, validators);
        self.run(MOMENT);
    }

    /// The same, with no time for it to arrive.
    pub fn stamp_elsewhere_soon(
        &mut self,
        payments: &[Payment],
        validators: impl IntoIterator<Item = usize>,
    ) {
        let bundle = Bundle::new(&self.sample().network, payments.to_vec());
        let greeting = Greeting { submits: true, ..Greeting::to_read(self.sample().network.id()) };
        for validator in validators {
            let link = self.link_to(Address::validator(validator));
            self.send(link, &ToValidator::Greeting(Box::new(greeting.clone())));
            self.send(link, &ToValidator::Submit(bundle.root(), bundle.body().clone()));
        }
    }

    /// Where a validator is and how fast, from now on.
    pub fn validator(&mut self, validator: usize) -> &mut Validator {
        self.world.machines.as_mut().expect("there is a load").validator(validator)
    }

    /// How a validator behaves from now on.
    pub fn set_conduct(&mut self, validator: usize, conduct: Conduct) {
        self.world.inject(Fault::Behaves(Address::validator(validator), conduct));
    }

    /// A validator stands still for at least this long.
    pub fn stall(&mut self, validator: usize, time: Duration) {
        let until = self.world.now + time;
        let host = self.world.host(Address::validator(validator));
        host.paused_until = host.paused_until.max(until);
    }

    /// Ends the gateway's links to these validators, and keeps them down.
    pub fn disconnect(&mut self, validators: impl IntoIterator<Item = usize>) {
        self.nearby(validators, |world, address| {
            world.links.cuts.push(Cut { from: vec![GATEWAY], to: vec![address], until: Duration::MAX });
            for link in world.links.of(address) {
                if world.links.other_end(link, address).address == GATEWAY {
                    world.break_link(link);
                }
            }
        });
    }

    /// Brings them back.
    pub fn connect(&mut self, validators: impl IntoIterator<Item = usize>) {
        self.nearby(validators, |world, address| {
            world.links.cuts.retain(|cut| cut.to != [address]);
            world.dial_now(address);
        });
    }

    /// How many payments a validator has been sent by the gateway.
    pub fn received(&self, validator: usize) -> usize {
        self.world.meter.as_ref().expect("there is a load").received[validator]
    }

    /// What the gateway has reported of its own work.
    pub fn measures(&self) -> &[Measure] {
        &self.world.meter.as_ref().expect("there is a load").measures
    }

    /// Whether the gateway has no timer left.
    pub fn is_idle(&self) -> bool {
        self.world.hosts[&GATEWAY].wakes_at.is_none()
    }

    /// Changes links while their validators are next door, so that the gateway knows of it at once.
    fn nearby(&mut self, validators: impl IntoIterator<Item = usize>, change: impl Fn(&mut World, Address)) {
        let moved: Vec<_> = validators
            .into_iter()
            .map(|it| (it, std::mem::replace(&mut self.validator(it).round_trip, ms(0))))
            .collect();
        moved.iter().for_each(|&(validator, _)| change(&mut self.world, Address::validator(validator)));
        self.run(Duration::ZERO);
        moved
            .into_iter()
            .for_each(|(validator, round_trip)| self.validator(validator).round_trip = round_trip);
    }

    fn link_to(&mut self, address: Address) -> LinkId {
        let ends = [self.world.process(Address::Wallet), self.world.process(address)];
        self.world.links.open(ends)
    }

    fn send(&mut self, link: LinkId, message: &(impl serde::Serialize + std::fmt::Debug)) {
        let me = self.world.process(Address::Wallet);
        Context::new(&mut self.world, me).send(link, message);
    }

    fn receive(&mut self, at: Duration, session: u64, reply: FromGateway) {
        let outcomes: Vec<_> = match reply {
            FromGateway::Alive | FromGateway::Outage(_) => return,
            FromGateway::Deaths(batch) => {
                let deaths = batch.verify(&self.world.scenario.network).expect("the gateway is honest");
                return self.dead.extend(deaths.iter().map(|death| death.id()));
            }
            FromGateway::Failed(failed) => failed.into_iter().map(|(id, why)| (id, Some(why))).collect(),
            FromGateway::Receipts(batch) => {
                let network = &self.world.scenario.network;
                let batch = batch.verify(network).expect("the gateway is honest");
                let payment = self.submitted[&(session, batch.entries[0].id)].1;
                let receipt = batch.receipt(network.quorum(), &batch.entries[0], payment);
                receipt.verify(network).expect("a batch's receipts stand alone");
                self.receipts.push(receipt);
                batch.entries.iter().map(|entry| (entry.id, None)).collect()
            }
        };
        for (id, failure) in outcomes {
            let after_ms = (at - self.submitted[&(session, id)].0).as_millis() as u64;
            self.replies.push(Reply { session, id, after_ms, failure });
        }
    }
}

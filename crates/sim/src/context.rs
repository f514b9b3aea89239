//! What a simulated process can do: the stand-in for an operating system.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, Answer};
use tallyline_protocol::{Network, Payment, PaymentId, Receipt, Record, Timestamp, ValidatorIndex};
use tallyline_stand_in::Signer;
use tallyline_store::FaultyDisk;
use tallyline_validator::rules::Stamper;

use crate::Scenario;
use crate::address::{Address, Process};
use crate::dice::{Dice, ms};
use crate::host::Host;
use crate::judge::Judge;
use crate::links::LinkId;
use crate::load::meter::Meter;
use crate::nodes::{Conduct, Input, Memory};
use crate::services::{Ledger, Services};
use crate::world::{Event, World};

pub(crate) struct Context<'a> {
    world: &'a mut World,
    pub me: Process,
    pub scenario: Arc<Scenario>,
    /// The true time since the run began. Deadlines are given in it.
    pub now: Duration,
}

impl<'a> Context<'a> {
    pub fn new(world: &'a mut World, me: Process) -> Self {
        Self { me, scenario: world.scenario.clone(), now: world.now, world }
    }

    pub fn dice(&mut self) -> &mut Dice {
        &mut self.world.dice
    }

    /// The network, with the amendments that this machine has heard of.
    pub fn amended(&self) -> &Network {
        self.scenario.amending.known_to(self.me.address, self.now).unwrap_or(&self.scenario.network)
    }

    pub fn signer(&self, index: ValidatorIndex) -> Signer {
        let key = self.scenario.sample.validators[index.as_usize()].clone();
        Signer { network: self.scenario.network.clone(), index, key }
    }

    pub fn judge(&mut self) -> &mut Judge {
        &mut self.world.judge
    }

    /// The judge, unless the run is under load and has too many votes to show it.
    pub fn judge_of_logs(&mut self) -> Option<&mut Judge> {
        self.scenario.load.is_none().then_some(&mut self.world.judge)
    }

    pub fn services(&mut self) -> &mut Services {
        &mut self.world.services
    }

    pub fn dice_and_overheard(&mut self) -> (&mut Dice, &Ledger) {
        (&mut self.world.dice, &self.world.services.overheard)
    }

    /// A valid payment leaves its signer. The judge and the liars see it at once.
    pub fn signed(&mut self, payment: Payment) -> PaymentId {
        let id = payment.id(&self.scenario.network);
        if self.world.services.overheard.get(&id).is_none() {
            self.trace(&(id, payment.terms.claim(), payment.terms.allowance.floor, payment.terms.deadline));
        }
        self.world.judge.signed(self.me.address, self.now, id, payment);
        self.world.services.overhear_payment(&self.scenario, id, payment);
        id
    }

    /// A validator's record leaves it. The judge and the liars see it at once.
    pub fn sealed(&mut self, record: &Record) {
        if !self.is_under_load() {
            self.world.judge.sealed(record, self.now);
            for (index, stamp) in record.stamps.iter().enumerate() {
                let bundle = self.world.judge.bundle(&stamp.bundle);
                self.world.services.overhear_vote(&self.scenario, &bundle, &record.vote(index));
            }
        }
    }

    /// A validator's answer leaves it. The judge and the liars see it at once.
    pub fn answered(&mut self, answer: &Answer) {
        if !self.is_under_load() {
            self.world.judge.answered(answer, self.now);
            let bundle = self.world.judge.bundle(&answer.bundle);
            answer
                .vote
                .iter()
                .filter(|vote| !vote.is_logged())
                .for_each(|vote| self.world.services.overhear_vote(&self.scenario, &bundle, vote));
        }
    }

    /// Whether a request to that machine would be answered now.
    pub fn is_in_reach(&self, other: Address) -> bool {
        let is_clear = |from, to| self.world.links.clear_at(from, to, self.now) == self.now;
        let is_running = |host: &Host| host.node.is_some() && host.paused_until <= self.now;
        self.world.hosts.get(&other).is_some_and(is_running)
            && is_clear(self.me.address, other)
            && is_clear(other, self.me.address)
    }

    /// The honest archives that would answer a request now.
    pub fn archives_in_reach(&self) -> Vec<usize> {
        (0..self.scenario.setting.honest_archives)
            .filter(|&it| self.is_in_reach(Address::archive(it)))
            .collect()
    }

    /// Asks an honest archive about a payment that it may never have seen.
    pub fn look_up(&mut self, archive: usize, payment: Payment) {
        let id = self.signed(payment);
        self.world.services.ledgers[archive].meet(id, payment);
        self.world.services.inboxes[archive].looked_up.push(id);
    }

    /// Gives an honest archive a verified receipt.
    pub fn hand_in_receipt(&mut self, archive: usize, receipt: &Receipt) {
        if self.world.services.ledgers[archive]
            .add_receipt(receipt.payment().id(&self.scenario.network), receipt)
        {
            self.world.judge.count("receipts handed in");
            self.world.services.inboxes[archive].receipts.push(receipt.clone());
        }
    }

    /// See [`Host::idle_until`].
    pub fn is_idle(&self) -> bool {
        self.now < self.host().idle_until
    }

    /// See [`Host::is_restarted`].
    pub fn take_restart(&mut self) -> bool {
        std::mem::take(&mut self.world.host(self.me.address).is_restarted)
    }

    /// See [`Host::memory`].
    pub fn take_memory(&mut self) -> Option<Memory> {
        self.world.host(self.me.address).memory.take()
    }

    pub fn started_at(&self) -> Duration {
        self.host().started_at
    }

    /// A clock that never jumps.
    pub fn steady(&self) -> Timestamp {
        Sample::EPOCH + self.now
    }

    /// This machine's wall clock.
    pub fn wall(&self) -> Timestamp {
        Timestamp(self.steady().0.saturating_add_signed(self.host().skew_us))
    }

    pub fn disk(&self) -> &FaultyDisk {
        &self.host().disk
    }

    /// When a sync that starts now is over.
    pub fn sync_ends(&mut self) -> Duration {
        let longest = if self.host().slow_disk { ms(600) } else { self.scenario.setting.sync_time };
        self.now + self.dice().up_to(longest)
    }

    /// Keeps trying until [`Input::Opened`].
    pub fn dial(&mut self, target: Address) {
        let at = self.now + self.dice().up_to(ms(30));
        self.world.schedule(at, Event::Dial(self.me, target));
    }

    pub fn send(&mut self, link: LinkId, message: &(impl Serialize + Debug)) {
        self.trace(&(link, message));
        self.send_bytes(link, wire::encode(message));
    }

    pub fn send_bytes(&mut self, link: LinkId, bytes: Bytes) {
        self.send_payments(link, bytes, 0);
    }

    /// Sends a message that takes `payment_bytes` of the machines' links.
    pub fn send_payments(&mut self, link: LinkId, bytes: Bytes, payment_bytes: usize) {
        let (from, to, now) = (self.me.address, self.peer(link), self.now);
        let distorted = match &self.host().conduct {
            Conduct::Honest => Some((bytes, Duration::ZERO)),
            conduct => self.distort(conduct, to, bytes),
        };
        let Some((bytes, delay)) = distorted else { return };
        let World { machines, links, dice, .. } = &mut *self.world;
        let carried_at =
            machines.as_mut().map_or(now, |machines| machines.carry(from, to, now, payment_bytes));
        let (to, arrival) = links.carry(link, from, now, carried_at - now + delay, dice);
        self.world.schedule(arrival, Event::Input(to, Input::Message(link, bytes)));
    }

    pub fn peer(&self, link: LinkId) -> Address {
        self.world.links.other_end(link, self.me.address).address
    }

    /// When `work` on one core is done, after all that this process has asked for before. Only under load does it
    /// take any time.
    pub fn compute(&mut self, work: Duration) -> Duration {
        let machines = self.world.machines.as_mut();
        machines.map_or(self.now, |machines| machines.compute(self.me.address, self.now, work))
    }

    pub fn is_under_load(&self) -> bool {
        self.scenario.load.is_some()
    }

    pub fn meter(&mut self) -> &mut Meter {
        self.world.meter.as_mut().expect("only what runs under load asks")
    }

    /// See [`Host::stamper`].
    pub fn take_stamper(&mut self) -> Option<Stamper> {
        self.world.host(self.me.address).stamper.take()
    }

    pub fn close(&mut self, link: LinkId) {
        self.world.break_link(link);
    }

    /// The two copies of a log were found equal, over a link that was opened at `since`.
    pub fn reconciled(&mut self, index: ValidatorIndex, since: Duration) {
        let lost_before = self.world.lost_copies.get(&index).is_some_and(|&(_, lost_at)| lost_at < since);
        if lost_before && self.me.address == Address::Validator(index) {
            self.world.lost_copies.remove(&index);
        }
    }

    pub fn trace(&self, what: &impl Debug) {
        if self.world.trace {
            println!("{:>12.3?} {:?} {:.600}", self.now, self.me.address, format!("{what:?}"));
        }
    }

    fn host(&self) -> &Host {
        &self.world.hosts[&self.me.address]
    }
}

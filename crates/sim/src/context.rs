//! What a simulated process can do: the stand-in for an operating system.

use std::fmt::Debug;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::Serialize;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Timestamp, ValidatorIndex, wire};
use tallyline_store::MemoryDisk;

use crate::Scenario;
use crate::dice::{Dice, ms};
use crate::host::{Address, Host, Process};
use crate::judge::Judge;
use crate::links::LinkId;
use crate::nodes::Input;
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

    pub fn judge(&mut self) -> &mut Judge {
        &mut self.world.judge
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

    pub fn disk(&self) -> &MemoryDisk {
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
        let (to, arrival) = self.world.links.carry(link, self.me.address, self.now, &mut self.world.dice);
        self.world.schedule(arrival, Event::Input(to, Input::Message(link, bytes)));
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

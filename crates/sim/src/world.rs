//! Virtual time: one queue of events, taken in order.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::ValidatorIndex;
use tallyline_relay::SLACK;

use crate::address::{Address, Process};
use crate::context::Context;
use crate::dice::{Dice, ms};
use crate::fault::Fault;
use crate::host::Host;
use crate::judge::{Judge, Violation};
use crate::links::{LinkId, Links};
use crate::load::Figures;
use crate::load::machines::Machines;
use crate::load::meter::Meter;
use crate::nodes::{self, Conduct, Exit, Input};
use crate::services::Services;
use crate::{Run, Scenario};

const REDIAL: Duration = ms(200);
const REVIEW_INTERVAL: Duration = ms(250);
/// How long the healed network may take to finish all that is outstanding.
const SETTLING: Duration = ms(120_000);

#[derive(Debug)]
pub(crate) enum Event {
    Fault(Fault),
    Start(Process),
    Dial(Process, Address),
    Wake(Process),
    Input(Process, Input),
    /// Asks the judge whether the run is over.
    Review,
}

pub(crate) struct World {
    pub scenario: Arc<Scenario>,
    pub now: Duration,
    pub dice: Dice,
    pub hosts: BTreeMap<Address, Host>,
    pub links: Links,
    pub judge: Judge,
    pub services: Services,
    /// Only under load.
    pub machines: Option<Machines>,
    pub meter: Option<Meter>,
    /// The validators that have a twin now.
    pub twins: BTreeSet<ValidatorIndex>,
    /// Which copy of a log was lost, and when, until the two have been reconciled.
    pub lost_copies: BTreeMap<ValidatorIndex, (Address, Duration)>,
    pub trace: bool,
    /// By time, and then in the order scheduled.
    events: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
    fingerprint: DefaultHasher,
}

impl World {
    pub fn new(scenario: Scenario, trace: bool) -> Self {
        let scenario = Arc::new(scenario);
        let mut links = Links::default();
        (links.latency, links.loss_percent) = (scenario.setting.latency, scenario.setting.loss_percent);
        let mut dice = scenario.dice.clone();
        Self {
            now: Duration::ZERO,
            machines: scenario.load.as_ref().map(|load| Machines::new(load, &mut dice)),
            meter: scenario.load.as_ref().map(|load| Meter::new(load, scenario.network.clone())),
            dice,
            hosts: BTreeMap::new(),
            links,
            judge: Judge::new(scenario.clone()),
            services: Services::new(&scenario),
            twins: BTreeSet::new(),
            lost_copies: BTreeMap::new(),
            trace,
            events: BTreeMap::new(),
            scheduled: 0,
            fingerprint: DefaultHasher::new(),
            scenario,
        }
    }

    pub fn run(mut self) -> Result<Run, Violation> {
        let outcome = self.run_to_the_end();
        if self.trace {
            self.services.print();
        }
        // Check safety first, since unfinished work may be only the symptom of a worse violation.
        self.judge.check_safety();
        self.judge.verdict_so_far().and(outcome)?;
        for holder in &self.scenario.holders {
            let limit =
                self.services.allowance(&self.scenario, holder).expect("every account ends open").limit;
            self.judge.check_last_limit(holder, limit);
        }
        self.judge.check_reports();
        self.judge.verdict_so_far()?;
        Ok(Run { fingerprint: self.fingerprint.finish(), counts: self.judge.counts })
    }

    pub fn run_load(mut self) -> Result<Figures, Violation> {
        self.schedule(self.now, Event::Review);
        self.run_to_the_end()?;
        let (meter, machines) = self.meter.zip(self.machines).expect("there is a load");
        Ok(meter.finish(machines.usage_percent()))
    }

    pub fn run_for(&mut self, time: Duration) -> Result<(), Violation> {
        let end = self.now + time;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            let (key, event) = next.remove_entry();
            self.now = key.0;
            self.happen(key, event);
        }
        self.now = end;
        self.judge.verdict_so_far()
    }

    /// Whoever is waiting to dial `target` again does so at once.
    pub fn dial_now(&mut self, target: Address) {
        let dials =
            self.events.extract_if(.., |_, event| matches!(event, Event::Dial(_, to) if *to == target));
        dials.collect::<Vec<_>>().into_iter().for_each(|(_, event)| self.schedule(self.now, event));
    }

    pub fn schedule(&mut self, at: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((at, self.scheduled), event);
    }

    pub fn host(&mut self, address: Address) -> &mut Host {
        self.hosts.entry(address).or_default()
    }

    pub fn process(&mut self, address: Address) -> Process {
        Process { address, life: self.host(address).life }
    }

    pub fn start(&mut self, address: Address) {
        if self.host(address).stamper.is_none() {
            self.host(address).started_at = self.now;
        }
        let me = self.process(address);
        match nodes::start(&mut Context::new(self, me)) {
            Ok(node) => {
                self.host(address).node = Some(node);
                self.step(me, None);
            }
            Err(exit) => self.exited(address, exit),
        }
    }

    /// Ends the process, if there is one, and any plan to restart it.
    pub fn stop(&mut self, address: Address, power_loss: bool) {
        let seed = self.dice.seed();
        if let Some(machines) = &mut self.machines {
            machines.forget_work(address);
            let host = self.host(address);
            host.stamper = host.node.take().and_then(|node| node.into_stamper()).or(host.stamper.take());
        }
        let host = self.host(address);
        (host.node, host.wakes_at, host.life) = (None, None, host.life + 1);
        if power_loss {
            host.disk.crash(seed)
        } else {
            host.disk.kill()
        }
        self.links.of(address).into_iter().for_each(|link| self.break_link(link));
    }

    pub fn crash(&mut self, address: Address, power_loss: bool, down_for: Duration) {
        self.judge.count("crashes");
        self.stop(address, power_loss);
        let next = self.process(address);
        // Some crashes come again in the middle of recovering from this one.
        if self.now + down_for < self.scenario.setting.heals_at && self.dice.percent(20) {
            let changes = self.dice.roll(0..=20);
            self.host(address).disk.fail_after(changes);
        }
        self.schedule(self.now + down_for, Event::Start(next));
    }

    /// Some of what is on its way still arrives, and each end finds out in its own time.
    pub fn break_link(&mut self, link: LinkId) {
        let ends_at = self.now + self.dice.up_to(self.links.latency);
        let Some(ends) = self.links.end(link, ends_at) else { return };
        let distance = self.machines.as_ref().map(|it| it.distance(ends[0].address, ends[1].address));
        for end in ends {
            let noticed = ends_at + distance.unwrap_or_else(|| self.dice.duration(ms(300)));
            self.schedule(noticed, Event::Input(end, Input::Closed(link)));
        }
    }

    fn run_to_the_end(&mut self) -> Result<(), Violation> {
        self.begin();
        loop {
            let (key, event) = self.events.pop_first().expect("a review is always to come");
            self.now = key.0;
            if matches!(event, Event::Review) && self.is_over()? {
                return Ok(());
            }
            self.happen(key, event);
            self.judge.verdict_so_far()?;
        }
    }

    pub fn begin(&mut self) {
        let scenario = self.scenario.clone();
        if self.trace {
            println!("{:#?}", scenario.setting);
            println!("{:?}", scenario.holders);
            for planned in &scenario.payments {
                let (kind, range) = (planned.kind, planned.payment.terms.range());
                println!(
                    "{:?} {kind:?} {:?} {range:?}, by rogue: {}",
                    planned.due, planned.id, planned.by_rogue
                );
            }
        }
        for address in scenario.setting.addresses() {
            nodes::create_log(&scenario, address, &self.host(address).disk);
            self.start(address);
        }
        scenario.faults.iter().for_each(|(at, fault)| self.schedule(*at, Event::Fault(fault.clone())));
    }

    fn is_over(&mut self) -> Result<bool, Violation> {
        if let Some(meter) = &self.meter {
            return Ok(meter.is_over(self.now));
        }
        match self.judge.outstanding() {
            Some(violation) if self.now > self.scenario.setting.heals_at + SETTLING => Err(violation),
            outstanding => Ok(outstanding.is_none() && !self.judge.begin_emptying()),
        }
    }

    fn happen(&mut self, key: (Duration, u64), event: Event) {
        if let Event::Start(me) | Event::Dial(me, _) | Event::Wake(me) | Event::Input(me, _) = event {
            let host = self.host(me.address);
            if host.life != me.life {
                return;
            }
            let unpaused = host.paused_until.max(key.0);
            let resumed = self.machines.as_ref().map_or(unpaused, |it| it.runs_at(me.address, unpaused));
            if resumed > key.0 {
                // It keeps its number, and so its place among the others on its link.
                return drop(self.events.insert((resumed, key.1), event));
            }
            self.note((key, me));
        }
        if self.trace && matches!(event, Event::Fault(_) | Event::Start(_)) {
            println!("{:>12.3?} {event:?}", self.now);
        }
        match event {
            Event::Fault(fault) => self.inject(fault),
            Event::Start(me) => self.start(me.address),
            Event::Dial(me, target) => self.dial(me, target),
            Event::Wake(me) => {
                if self.host(me.address).wakes_at.take_if(|at| *at <= key.0).is_some() {
                    self.step(me, None);
                }
            }
            Event::Input(_, Input::Message(link, _)) if self.links.is_lost(link, self.now) => {}
            Event::Input(me, input) => self.step(me, Some(input)),
            Event::Review => self.schedule(self.now + REVIEW_INTERVAL, Event::Review),
        }
    }

    fn dial(&mut self, me: Process, target: Address) {
        let reached = match target {
            Address::Validator(index) if self.twins.contains(&index) && self.dice.percent(50) => {
                Address::Twin(index)
            }
            _ => target,
        };
        let is_clear = |from, to| self.links.clear_at(from, to, self.now) == self.now;
        let is_in_reach = is_clear(me.address, reached) && is_clear(reached, me.address);
        if is_in_reach && self.host(reached).node.is_some() {
            let ends = [me, self.process(reached)];
            let link = self.links.open(ends);
            self.step(me, Some(Input::Opened(link, target)));
        } else {
            let wait = ms(10) + self.dice.up_to(REDIAL);
            let again =
                self.now + if is_in_reach && self.lacks_quorum(me.address) { SLACK / 2 } else { wait };
            self.schedule(again, Event::Dial(me, target));
        }
    }

    /// Whether this is a gateway, and has links to too few validators.
    fn lacks_quorum(&self, address: Address) -> bool {
        let is_to_validator = |&link: &LinkId| {
            matches!(self.links.other_end(link, address).address, Address::Validator(_) | Address::Twin(_))
        };
        matches!(address, Address::Gateway(_))
            && self.links.of(address).into_iter().filter(is_to_validator).count()
                < self.scenario.network.quorum().size()
    }

    fn step(&mut self, me: Process, input: Option<Input>) {
        if let Some(Input::Message(_, bytes)) = &input {
            self.note(bytes);
        }
        let mut node = self.host(me.address).node.take().expect("events are for live processes");
        let conduct = self.host(me.address).conduct.clone();
        let mut context = Context::new(self, me);
        if let Some(Input::Message(link, bytes)) = &input
            && context.is_under_load()
        {
            let from = context.peer(*link);
            context.meter().note_message(from, me.address, bytes);
        }
        let input = input.filter(|input| conduct == Conduct::Honest || !context.intercepts(&conduct, input));
        let handled = input.map_or(Ok(()), |input| node.handle(&mut context, input));
        match handled.and_then(|()| node.act(&mut context)) {
            Ok(deadline) => {
                self.host(me.address).node = Some(node);
                deadline.into_iter().for_each(|at| self.wake_by(me, at));
            }
            Err(exit) => self.exited(me.address, exit),
        }
    }

    /// Under load that would take too long, and the figures tell two runs apart.
    fn note(&mut self, what: impl Hash) {
        if self.meter.is_none() {
            what.hash(&mut self.fingerprint);
        }
    }

    fn wake_by(&mut self, me: Process, at: Duration) {
        // Timers are never exact, and a process that is due at once must still let time pass.
        let at = at.max(self.now) + Duration::from_micros(50);
        if self.host(me.address).wakes_at.is_none_or(|planned| at < planned) {
            self.host(me.address).wakes_at = Some(at);
            self.schedule(at, Event::Wake(me));
        }
    }

    /// An operator restarts whatever has stopped.
    fn exited(&mut self, address: Address, exit: Exit) {
        if self.trace {
            println!("{:>12.3?} {address:?} exits: {exit:?}", self.now);
        }
        self.judge.exited(address, &exit);
        let (power_loss, down_for) = (self.dice.percent(60), ms(5) + self.dice.duration(ms(400)));
        self.crash(address, power_loss, down_for);
    }
}

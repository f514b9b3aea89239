//! Processors and links that serve their work in order, on machines that now and then stand still.

use std::ops::Range;
use std::time::Duration;

use super::{Load, START, Validator};
use crate::address::Address;
use crate::dice::{Dice, ms};

/// From a gateway to any payer.
const TO_PAYERS: Duration = Duration::from_micros(250);
pub(crate) struct Machines {
    /// The validators' machines, and then the gateways'.
    machines: Vec<Machine>,
    /// When each processor will have done all its work: the validators', the gateways', and then the fleets'.
    free_at: Vec<Duration>,
    /// The same for the core that pays [`super::Costs::message`].
    messages_done_at: Duration,
    load: Load,
    /// By the second and by [`Resource`]: for how long work was asked of it, over all the machines.
    asked: Vec<[Duration; 5]>,
}

/// What can be the bottleneck.
#[derive(Clone, Copy)]
enum Resource {
    ValidatorCores,
    ValidatorLinks,
    GatewayCores,
    GatewayLinks,
    PayerCores,
}

struct Machine {
    bytes_per_s: u64,
    stalls: Stalls,
    /// When each direction of its link will have carried all that it has been given.
    inbound: Duration,
    outbound: Duration,
}

/// In order, and apart.
struct Stalls(Vec<Range<Duration>>);

impl Machines {
    pub fn new(load: &Load, dice: &mut Dice) -> Self {
        let end = START + load.length() + load.drain;
        let machine = |of: &super::Machine| Machine {
            bytes_per_s: of.bytes_per_s,
            stalls: Stalls::draw(of, end, dice),
            inbound: Duration::ZERO,
            outbound: Duration::ZERO,
        };
        Self {
            machines: load
                .machines
                .iter()
                .chain(load.gateways.iter().map(|it| &it.machine))
                .map(machine)
                .collect(),
            free_at: vec![Duration::ZERO; load.validators.len() + 2 * load.gateways.len()],
            messages_done_at: Duration::ZERO,
            load: load.clone(),
            asked: Vec::new(),
        }
    }

    pub fn validator(&mut self, validator: usize) -> &mut Validator {
        &mut self.load.validators[validator]
    }

    /// The first moment from `at` on in which the machine of `address` is running.
    pub fn runs_at(&self, address: Address, at: Duration) -> Duration {
        self.machines[self.machine_of(address)].stalls.finish(at, Duration::ZERO)
    }

    /// Queues `work`, which is given for one core, and returns when it is done.
    pub fn compute(&mut self, address: Address, now: Duration, work: Duration) -> Duration {
        let (machine, (processor, cores)) = (self.machine_of(address), self.processor_of(address));
        let resource = match address {
            Address::Validator(_) => Resource::ValidatorCores,
            Address::Gateway(_) => Resource::GatewayCores,
            _ => Resource::PayerCores,
        };
        self.ask(resource, now, work.div_f64(cores));
        let free_at = &mut self.free_at[processor];
        *free_at = self.machines[machine].stalls.finish(now.max(*free_at), work.div_f64(cores));
        *free_at
    }

    /// A killed process leaves no work behind.
    pub fn forget_work(&mut self, address: Address) {
        let (processor, _) = self.processor_of(address);
        self.free_at[processor] = Duration::ZERO;
    }

    /// When a message arrives that carries this many bytes of simulated payments. One that carries none does not
    /// queue: it is a packet or two, and TCP shares a link between connections.
    pub fn carry(&mut self, from: Address, to: Address, now: Duration, payment_bytes: usize) -> Duration {
        let mut sent = now;
        if payment_bytes > 0 {
            let bytes = payment_bytes as u64 * u64::from(self.load.scale);
            let (sender, receiver) = (self.machine_of(from), self.machine_of(to));
            if to.keeper_of().is_some() {
                self.ask(Resource::ValidatorLinks, now, self.machines[receiver].time_for(bytes));
            }
            if let Address::Gateway(_) = from {
                self.ask(Resource::GatewayLinks, now, self.machines[sender].time_for(bytes));
            }
            let sender = &mut self.machines[sender];
            sender.outbound = sender.pass(now.max(sender.outbound), bytes);
            sent = sender.outbound;
            let receiver = &mut self.machines[receiver];
            receiver.inbound = receiver.pass(now.max(receiver.inbound), bytes);
            sent = sent.max(receiver.inbound);
        }
        if matches!(
            (from, to),
            (Address::Gateway(_), Address::Validator(_)) | (Address::Validator(_), Address::Gateway(_))
        ) {
            self.messages_done_at = self.messages_done_at.max(now) + self.load.costs.message;
            sent = sent.max(self.messages_done_at);
        }
        sent + self.distance(from, to)
    }

    pub fn distance(&self, from: Address, to: Address) -> Duration {
        match (from, to) {
            (Address::Wallet, _) | (_, Address::Wallet) => Duration::ZERO,
            (Address::Witness(index), _) | (_, Address::Witness(index)) => {
                self.load.validators[index.as_usize()].witness_round_trip / 2
            }
            (Address::Validator(index), _) | (_, Address::Validator(index)) => {
                self.load.validators[index.as_usize()].round_trip / 2
            }
            _ => TO_PAYERS,
        }
    }

    /// For each second, what was asked of the average validator's cores and inbound link, of a gateway's cores and
    /// outbound link, and of a fleet's cores, in hundredths of what they can do.
    pub fn usage_percent(&self) -> Vec<[u32; 5]> {
        let Load { validators, machines, gateways, .. } = &self.load;
        let counts = [validators.len(), machines.len(), gateways.len(), gateways.len(), gateways.len()];
        let percent = |asked: &[Duration; 5]| {
            std::array::from_fn(|at| (asked[at].as_millis() as usize / 10 / counts[at]) as u32)
        };
        self.asked.iter().map(percent).collect()
    }

    fn ask(&mut self, resource: Resource, now: Duration, time: Duration) {
        let second = now.saturating_sub(START).as_secs() as usize;
        if second >= self.asked.len() {
            self.asked.resize(second + 1, Default::default());
        }
        self.asked[second][resource as usize] += time;
    }

    fn machine_of(&self, address: Address) -> usize {
        let machines = self.load.machines.len();
        match address {
            Address::Validator(index) => self.load.validators[index.as_usize()].machine,
            Address::Witness(index) => self.load.validators[index.as_usize()].witness_machine,
            // A bench plays the wallet, beside the first gateway.
            Address::Wallet => machines,
            Address::Gateway(number) | Address::Fleet(number) => machines + number,
            _ => unreachable!("{address:?} takes no part in a run under load"),
        }
    }

    fn processor_of(&self, address: Address) -> (usize, f64) {
        let (validators, gateways) = (self.load.validators.len(), self.load.gateways.len());
        match address {
            Address::Validator(index) => (index.as_usize(), self.load.validators[index.as_usize()].cores),
            Address::Gateway(number) => (validators + number, self.load.gateways[number].cores),
            Address::Fleet(number) => {
                (validators + gateways + number, self.load.gateways[number].payers_cores)
            }
            _ => unreachable!("{address:?} has no work worth counting"),
        }
    }
}

impl Machine {
    fn pass(&self, start: Duration, bytes: u64) -> Duration {
        self.stalls.finish(start, self.time_for(bytes))
    }

    fn time_for(&self, bytes: u64) -> Duration {
        Duration::from_nanos(bytes * 1_000_000_000 / self.bytes_per_s)
    }
}

impl Stalls {
    fn draw(machine: &super::Machine, end: Duration, dice: &mut Dice) -> Self {
        let (mut stalls, mut at) = (Vec::new(), START);
        while machine.stolen_percent > 0 && at < end {
            let stolen = machine.stolen_percent as u32;
            let start = at + ms(1) + dice.up_to(machine.longest_stall * (100 - stolen) / stolen);
            at = start + dice.up_to(machine.longest_stall);
            stalls.push(start..at);
        }
        Self(stalls)
    }

    /// When work that starts at `at` is over.
    fn finish(&self, mut at: Duration, mut work: Duration) -> Duration {
        for stall in &self.0[self.0.partition_point(|stall| stall.end <= at)..] {
            if at + work < stall.start {
                break;
            }
            work -= stall.start.saturating_sub(at);
            at = stall.end;
        }
        at + work
    }
}

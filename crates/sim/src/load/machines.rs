//! Processors and links that serve their work in order, on machines that now and then stand still.

use std::ops::Range;
use std::time::Duration;

use super::{Load, START};
use crate::dice::{Dice, ms};
use crate::host::Address;

/// From a gateway to any payer.
const TO_PAYERS: Duration = Duration::from_micros(250);
/// What each fleet of payers has for checking receipts.
const FLEET_CORES: f64 = 2.0;
/// Machines this far apart in the list are at the same site.
const SITES: usize = 3;

pub(crate) struct Machines {
    /// The validators' machines, and then the gateways'.
    machines: Vec<Machine>,
    /// The validators' processors, the gateways', and then the fleets'.
    processors: Vec<Processor>,
    load: Load,
}

struct Machine {
    bytes_per_s: u64,
    stalls: Stalls,
    /// When each direction of its link will have carried all that it has been given.
    inbound: Duration,
    outbound: Duration,
}

struct Processor {
    cores: f64,
    free_at: Duration,
}

/// In order, and apart.
struct Stalls(Vec<Range<Duration>>);

impl Machines {
    pub fn new(load: &Load, dice: &mut Dice) -> Self {
        assert_eq!(load.machines.len(), load.validators.len().div_ceil(2), "two validators to a machine");
        let end = START + load.length() + load.drain;
        let machine = |of: &super::Machine| Machine {
            bytes_per_s: of.bytes_per_s,
            stalls: Stalls::draw(of, end, dice),
            inbound: Duration::ZERO,
            outbound: Duration::ZERO,
        };
        let cores = (load.validators.iter().map(|validator| validator.cores))
            .chain(load.gateways.iter().map(|gateway| gateway.cores))
            .chain(load.gateways.iter().map(|_| FLEET_CORES));
        Self {
            machines: load
                .machines
                .iter()
                .chain(load.gateways.iter().map(|it| &it.machine))
                .map(machine)
                .collect(),
            processors: cores.map(|cores| Processor { cores, free_at: Duration::ZERO }).collect(),
            load: load.clone(),
        }
    }

    /// The first moment from `at` on in which the machine of `address` is running.
    pub fn runs_at(&self, address: Address, at: Duration) -> Duration {
        self.machines[self.machine_of(address)].stalls.finish(at, Duration::ZERO)
    }

    /// Queues `work`, which is given for one core, and returns when it is done.
    pub fn compute(&mut self, address: Address, now: Duration, work: Duration) -> Duration {
        let (machine, processor) = (self.machine_of(address), self.processor_of(address));
        let Processor { cores, free_at } = &mut self.processors[processor];
        *free_at = self.machines[machine].stalls.finish(now.max(*free_at), work.div_f64(*cores));
        *free_at
    }

    /// A killed process leaves no work behind.
    pub fn forget_work(&mut self, address: Address) {
        let processor = self.processor_of(address);
        self.processors[processor].free_at = Duration::ZERO;
    }

    /// When a message arrives that carries this many bytes of simulated payments. One that carries none does not
    /// queue: it is a packet or two, and TCP shares a link between connections.
    pub fn carry(&mut self, from: Address, to: Address, now: Duration, payment_bytes: usize) -> Duration {
        let mut sent = now;
        if payment_bytes > 0 {
            let bytes = payment_bytes as u64 * u64::from(self.load.scale);
            let (sender, receiver) = (self.machine_of(from), self.machine_of(to));
            let sender = &mut self.machines[sender];
            sender.outbound = sender.pass(now.max(sender.outbound), bytes);
            sent = sender.outbound;
            let receiver = &mut self.machines[receiver];
            receiver.inbound = receiver.pass(now.max(receiver.inbound), bytes);
            sent = sent.max(receiver.inbound);
        }
        sent + self.distance(from, to)
    }

    pub fn distance(&self, from: Address, to: Address) -> Duration {
        match (from, to) {
            (Address::Witness(index), _) | (_, Address::Witness(index)) => {
                self.load.validators[index.as_usize()].witness_round_trip / 2
            }
            (Address::Validator(index), _) | (_, Address::Validator(index)) => {
                self.load.validators[index.as_usize()].round_trip / 2
            }
            _ => TO_PAYERS,
        }
    }

    fn machine_of(&self, address: Address) -> usize {
        let machines = self.load.machines.len();
        match address {
            Address::Validator(index) => index.as_usize() / 2,
            Address::Witness(index) => (index.as_usize() / 2 + SITES * (1 + index.as_usize() % 2)) % machines,
            Address::Gateway(number) | Address::Fleet(number) => machines + number,
            _ => unreachable!("{address:?} takes no part in a run under load"),
        }
    }

    fn processor_of(&self, address: Address) -> usize {
        let (validators, gateways) = (self.load.validators.len(), self.load.gateways.len());
        match address {
            Address::Validator(index) => index.as_usize(),
            Address::Gateway(number) => validators + number,
            Address::Fleet(number) => validators + gateways + number,
            _ => unreachable!("{address:?} has no work worth counting"),
        }
    }
}

impl Machine {
    fn pass(&self, start: Duration, bytes: u64) -> Duration {
        self.stalls.finish(start, Duration::from_nanos(bytes * 1_000_000_000 / self.bytes_per_s))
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

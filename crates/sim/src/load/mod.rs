//! Runs under load, on machines with finite processors and links that now and then stand still.
//!
//! A seeded run asks whether the network is ever wrong. A [`Load`] asks whether it keeps up, and whether it
//! recovers. Both have the same nodes, links and clock, and all signatures are real.
//!
//! 150 validators at full rate would take hours, so one simulated payment stands for [`Load::scale`] real ones:
//! it costs that many times the work and the bytes, and the limits that can be set are that many times smaller.
//! Every rate and count here is in real payments. The journal's entry on overload in the simulator says what this hides.

mod bench;
mod cases;
mod figures;
mod limits;
pub(crate) mod machines;
pub(crate) mod meter;

use std::ops::Range;
use std::time::Duration;

pub use bench::{Bench, Reply};
pub use cases::{CAPACITY, PEAK, STEADY, Size};
pub use figures::{Figures, Work};

use crate::address::Address;
use crate::dice::ms;
use crate::fault::Fault;
use crate::links::Cut;
pub use crate::nodes::Conduct;
use crate::world::World;
use crate::{Scenario, Violation};

/// Links are up by now. The times of a [`Load`] and of its [`Figures`] count from here.
pub(crate) const START: Duration = ms(2000);

/// A network, the traffic that it is offered, and what goes wrong.
#[derive(Clone, Debug)]
pub struct Load {
    /// Decides the keys, the moments at which payments are due, and those at which machines stand still.
    pub seed: u64,
    /// How many real payments each simulated one stands for.
    pub scale: u32,
    /// The validators.
    pub validators: Vec<Validator>,
    /// The machines of the validators and their witnesses.
    pub machines: Vec<Machine>,
    /// The gateways. Each has a machine to itself, and a fleet of payers who try it first.
    pub gateways: Vec<Gateway>,
    /// How many gateways the network file lists, which is at least as many as run.
    pub listed_gateways: usize,
    /// What work costs.
    pub costs: Costs,
    /// A disk takes up to this long to sync.
    pub longest_sync: Duration,
    /// The least time between a validator's seals. Each takes the simulator as long as several votes.
    pub seal_interval: Duration,
    /// The least time between a validator's batches of signatures.
    pub batch_interval: Duration,
    /// How many payments a validator keeps the votes of.
    pub recent_payments: usize,
    /// If set, the validators do not know the gateways, and allow them this many payments a second in all.
    pub stranger_payments_per_s: Option<u32>,
    /// The traffic, one phase after another.
    pub phases: Vec<Phase>,
    /// Whether payments come at even intervals, and not at random.
    pub is_even: bool,
    /// Whether each payment comes from a wallet of its own, by HTTP, which learns nothing from the others.
    pub wallets_are_alone: bool,
    /// The share of all payments that one payer makes.
    pub busy_payer_percent: u64,
    /// What goes wrong, and from when to when.
    pub troubles: Vec<(Range<Duration>, Trouble)>,
    /// How long the run may go on after the last payment is due. It ends sooner once all have an outcome.
    pub drain: Duration,
}

/// Where a validator is, and how fast.
#[derive(Clone, Copy, Debug)]
pub struct Validator {
    /// Which of [`Load::machines`] it is on.
    pub machine: usize,
    /// And its witness.
    pub witness_machine: usize,
    /// To every gateway.
    pub round_trip: Duration,
    /// To its witness.
    pub witness_round_trip: Duration,
    /// The cores that it gets of its machine.
    pub cores: f64,
}

/// A machine's link, and what its host takes from it.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// Each way.
    pub bytes_per_s: u64,
    /// The share of the time in which the machine, and its link, stand still.
    pub stolen_percent: u64,
    /// Each stall lasts up to this long.
    pub longest_stall: Duration,
}

/// A gateway and its payers.
#[derive(Clone, Copy, Debug)]
pub struct Gateway {
    /// Its payers' share of the traffic, against the other gateways'.
    pub weight: u32,
    /// The cores that check signatures.
    pub cores: f64,
    /// The cores on which its payers check receipts.
    pub payers_cores: f64,
    /// Its machine.
    pub machine: Machine,
}

/// Time on one core.
#[derive(Clone, Copy, Debug, Default)]
pub struct Costs {
    /// Checking, stamping and saving one real payment at a validator, or checking and packing it at a gateway.
    pub payment: Duration,
    /// The same at a validator that has lately checked that payment.
    pub known_payment: Duration,
    /// Receiving a bundle and signing the vote, at a validator.
    pub bundle: Duration,
    /// Checking one vote, at a gateway or a payer.
    pub vote: Duration,
    /// A gateway's reading of one real payment, whether or not it then sheds it.
    pub request: Duration,
    /// Its writing of one receipt.
    pub receipt: Duration,
    /// Each message between a gateway and a validator, on one core that all the gateways share. This is for gateways that
    /// are crowded on one machine.
    pub message: Duration,
    /// What a gateway's job takes on top of its work, with no core busy.
    pub job: Duration,
}

/// A time of even traffic.
#[derive(Clone, Copy, Debug)]
pub struct Phase {
    /// How long it is.
    pub lasts: Duration,
    /// The new payments that are due in a second.
    pub payments_per_s: u32,
    /// The share of those that their payers send by two gateways at once.
    pub twice_percent: u64,
}

/// Something that goes wrong for a while. Numbers name validators, or gateways.
#[derive(Clone, Debug)]
pub enum Trouble {
    /// These validators stand still, and lose nothing.
    Frozen(Vec<usize>),
    /// So do these validators' witnesses.
    WitnessesFrozen(Vec<usize>),
    /// These validators lose their links and queues.
    Killed(Vec<usize>),
    /// Nothing passes between these validators and these gateways, and neither side is told.
    Cut {
        /// The validators.
        validators: Vec<usize>,
        /// The gateways.
        gateways: Vec<usize>,
    },
    /// These validators misbehave.
    Lie(Vec<usize>, Conduct),
    /// These gateways stand still.
    GatewaysFrozen(Vec<usize>),
    /// These gateways lose all that they hold.
    GatewaysKilled(Vec<usize>),
    /// These gateways misbehave.
    GatewaysLie(Vec<usize>, Conduct),
}

impl Phase {
    /// So many payments a second, each sent once.
    pub fn new(lasts: Duration, payments_per_s: u32) -> Self {
        Self { lasts, payments_per_s, twice_percent: 0 }
    }
}

impl Load {
    /// The same with one more trouble.
    pub fn with(mut self, span: Range<Duration>, trouble: Trouble) -> Self {
        self.troubles.push((span, trouble));
        self
    }

    /// Runs it. A receipt that does not verify, or a process that stops by itself, is a violation.
    ///
    /// `$LOAD_SEED_OFFSET` is added to its seed, so that a change can be judged by the same tests with other luck.
    pub fn run(mut self) -> Result<Figures, Violation> {
        self.seed +=
            std::env::var("LOAD_SEED_OFFSET").map_or(0, |it| it.parse().expect("the offset is a number"));
        World::new(Scenario::under(self), false).run_load()
    }

    /// When the last payment is due.
    pub(crate) fn length(&self) -> Duration {
        self.phases.iter().map(|phase| phase.lasts).sum()
    }

    pub(crate) fn has_forging_gateway(&self) -> bool {
        self.troubles.iter().any(|(_, it)| matches!(it, Trouble::GatewaysLie(_, Conduct::FalseSignatures)))
    }

    pub(crate) fn faults(&self) -> Vec<(Duration, Fault)> {
        let mut faults = Vec::new();
        for (span, trouble) in &self.troubles {
            let (at, until, lasts) = (START + span.start, START + span.end, span.end - span.start);
            let mut each = |numbers: &[usize], address: fn(usize) -> Address, fault: fn(_, _) -> Fault| {
                faults.extend(numbers.iter().map(|&number| (at, fault(address(number), lasts))));
            };
            match trouble {
                Trouble::Frozen(numbers) => each(numbers, Address::validator, Fault::Pause),
                Trouble::WitnessesFrozen(numbers) => each(numbers, Address::witness, Fault::Pause),
                Trouble::Killed(numbers) => each(numbers, Address::validator, Fault::Kill),
                Trouble::Lie(numbers, conduct) | Trouble::GatewaysLie(numbers, conduct) => {
                    let address =
                        if let Trouble::Lie(..) = trouble { Address::validator } else { Address::Gateway };
                    for address in numbers.iter().copied().map(address) {
                        faults.push((at, Fault::Behaves(address, conduct.clone())));
                        faults.push((until, Fault::Behaves(address, Conduct::Honest)));
                    }
                }
                Trouble::GatewaysFrozen(numbers) => each(numbers, Address::Gateway, Fault::Pause),
                Trouble::GatewaysKilled(numbers) => each(numbers, Address::Gateway, Fault::Kill),
                Trouble::Cut { validators, gateways } => {
                    let here: Vec<_> = validators.iter().copied().map(Address::validator).collect();
                    let there: Vec<_> = gateways.iter().copied().map(Address::Gateway).collect();
                    for (from, to) in [(here.clone(), there.clone()), (there, here)] {
                        faults.push((at, Fault::Cut(Cut { from, to, until })));
                    }
                }
            }
        }
        faults
    }
}

//! The networks that have been measured for real, and named runs on them.

use std::time::Duration;

use tallyline_protocol::wire::Refusal;
use tallyline_validator::rules::{Pace, Quotas};

use super::{Conduct, Costs, Gateway, Load, Machine, Phase, Trouble, Validator};
use crate::dice::ms;

/// The payments a second that the network is built for.
pub const PEAK: u32 = 120_000;
/// The highest rate at which [`Size::reference`], with no fault, has a p99 under 300 ms.
pub const CAPACITY: u32 = 210_000;
/// A machine that loses no time, with a link that never fills.
pub const STEADY: Machine =
    Machine { bytes_per_s: 1 << 40, stolen_percent: 0, longest_stall: Duration::ZERO };

const fn s(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

const fn us(microseconds: f64) -> Duration {
    Duration::from_nanos((1000.0 * microseconds) as u64)
}

/// How many validators and gateways stand for the 150 and the 16 that were measured, and the [`Load::scale`].
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "the type's comment says it")]
pub struct Size {
    pub validators: usize,
    pub gateways: usize,
    pub scale: u32,
}

impl Size {
    /// Every validator and every gateway.
    pub const FULL: Self = Self { validators: 150, gateways: 16, scale: 16 };

    /// Validators on shared machines at three sites. Most machines lose 3 to 9% of their time, one in five 15%, and
    /// one in 25 a third.
    pub fn reference(self, phases: impl Into<Vec<Phase>>) -> Load {
        let machines = self.validators.div_ceil(2);
        let validator = |index: usize| Validator {
            machine: index / 2,
            witness_machine: (index / 2 + 3 * (1 + index % 2)) % machines,
            round_trip: ms([20, 40, 80][index / 2 % 3]),
            witness_round_trip: ms(1),
            cores: 3.0,
        };
        let machine = |number: u64| {
            let (stolen_percent, longest_ms) = match number {
                _ if number % 25 == 7 => (33, 150),
                _ if number % 5 == 3 => (15, 80),
                _ => (3 + number % 7, 40),
            };
            Machine { bytes_per_s: 200_000_000, stolen_percent, longest_stall: ms(longest_ms) }
        };
        let validators_each = Self::FULL.validators as f64 / self.validators as f64;
        let gateways_each = Self::FULL.gateways as f64 / self.gateways as f64;
        let bytes_per_s = (650e6 * gateways_each / validators_each) as u64;
        let gateway = Gateway {
            weight: 1,
            cores: 3.0 * gateways_each,
            payers_cores: 2.0 * gateways_each,
            machine: Machine { bytes_per_s, stolen_percent: 5, longest_stall: ms(20) },
        };
        // With fewer payments than a real gateway, a simulated one cuts down to a third as many bundles.
        let bundles_each = gateways_each * (f64::from(self.scale) / gateways_each).clamp(1.0, 3.0);
        Load {
            seed: 1,
            scale: self.scale,
            validators: (0..self.validators).map(validator).collect(),
            machines: (0..machines as u64).map(machine).collect(),
            gateways: vec![gateway; self.gateways],
            listed_gateways: Self::FULL.gateways,
            costs: Costs {
                payment: us(11.6),
                known_payment: us(4.6),
                bundle: us(20.0 * bundles_each),
                vote: us(7.0 * bundles_each * validators_each),
                request: us(1.0),
                receipt: us(1.0),
                message: Duration::ZERO,
                job: us(100.0),
            },
            longest_sync: ms(13),
            seal_interval: ms(15),
            batch_interval: Quotas::default().batch_interval,
            recent_payments: Pace::default().recent_payments,
            stranger_payments_per_s: None,
            phases: phases.into(),
            is_even: false,
            wallets_are_alone: false,
            busy_payer_percent: 0,
            troubles: Vec::new(),
            drain: s(5),
        }
    }

    /// As many validators as may be faulty, from those nearest to the gateways.
    pub fn nearest(self) -> Vec<usize> {
        let mut validators: Vec<_> = (0..self.validators).collect();
        validators.sort_by_key(|index| index / 2 % 3);
        validators[..(self.validators - 1) / 5].to_vec()
    }

    /// The peak, with the nearest validators frozen from second 2 to 10, so that all but one of the rest are needed. The last few have machines
    /// to themselves that stand still for a third of the time, up to 200 ms at once. In what is left they check so many hundredths of the peak.
    /// Witnesses are as slow as those that were measured on such machines.
    pub fn starved(self, capacity_percent: &[u32]) -> Load {
        let mut load = self.steady(12, PEAK).with(s(2)..s(10), Trouble::Frozen(self.nearest()));
        for (validator, percent) in load.validators.iter_mut().rev().zip(capacity_percent) {
            validator.machine = load.machines.len();
            validator.cores = 1.5 * (load.costs.payment * (PEAK / 100 * percent)).as_secs_f64();
            load.machines.push(Machine { stolen_percent: 33, longest_stall: ms(200), ..load.machines[0] });
        }
        load.validators.iter_mut().for_each(|validator| validator.witness_round_trip += ms(40));
        Load { drain: s(20), ..load }
    }

    /// 150 gateways, and a wallet for each payment. The first 16 have two fifths of the payers, and each further 16 two fifths of the rest.
    /// A gateway's link carries 10,500 payments a second to every validator, and a quorum checks about 200,000.
    ///
    /// Half the validators are down from second 1. As they return, the load rises by half for 3 s, and one gateway in four dies for 5 s.
    pub fn uneven_rebound(self, outage_s: u64, then_s: u64) -> Load {
        let back = s(1 + outage_s);
        let phases = [Phase::new(back, PEAK), Phase::new(s(3), PEAK * 3 / 2), Phase::new(s(then_s), PEAK)];
        let whole = Self { gateways: Self::FULL.gateways, scale: 1, ..self };
        let mut load = by_http(Load { scale: self.scale, ..whole.reference(phases) });
        let mut gateway = load.gateways[0];
        gateway.machine.bytes_per_s = 10_500 * 220 * self.validators as u64;
        let weight = |place: i32| (1000.0 * 0.6f64.powi(place / 16)) as u32;
        load.gateways = (0..150).map(|place| Gateway { weight: weight(place), ..gateway }).collect();
        load.validators.iter_mut().for_each(|validator| validator.cores = 2.6);
        load.validators.iter_mut().for_each(|validator| validator.witness_round_trip = ms(10));
        Load { listed_gateways: 150, drain: s(10), ..load }
            .with(s(1)..back, Trouble::Killed((0..self.validators / 2).collect()))
            .with(back..back + s(5), Trouble::GatewaysKilled((1..150).step_by(4).collect()))
    }

    /// The same, but a quorum checks only about 165,000 payments a second.
    pub fn weak_uneven_rebound(self, outage_s: u64, then_s: u64) -> Load {
        let mut load = self.uneven_rebound(outage_s, then_s);
        load.validators.iter_mut().for_each(|validator| validator.cores = 2.1);
        load
    }

    /// Every named run.
    pub fn cases(self) -> Vec<(String, Load)> {
        let named =
            self.targets().into_iter().chain(self.attacks()).map(|(name, load)| (name.to_owned(), load));
        let offered = [50, 75, 100, 125, 150, 200, 300].map(|percent| {
            (format!("offered-{percent}"), Load { drain: s(0), ..self.steady(10, CAPACITY / 100 * percent) })
        });
        named.chain(offered).collect()
    }

    /// One rate throughout.
    pub fn steady(self, seconds: u64, payments_per_s: u32) -> Load {
        self.reference([Phase::new(s(seconds), payments_per_s)])
    }

    /// The runs that have been made on real machines.
    fn targets(self) -> Vec<(&'static str, Load)> {
        let (faulty, gateways) = (|| self.nearest(), (0..self.gateways).collect());
        vec![
            ("reference", self.steady(10, PEAK)),
            ("frozen", self.steady(15, PEAK).with(s(3)..s(12), Trouble::Frozen(faulty()))),
            ("frozen-150k", self.steady(15, 150_000).with(s(3)..s(12), Trouble::Frozen(faulty()))),
            ("frozen-starved", self.starved(&[90, 100, 110, 110, 120, 130])),
            ("outage", self.outage([Phase::new(s(25), PEAK)])),
            ("outage-rebound", self.outage_with_rebound()),
            ("leap-frozen", self.leap(Trouble::Frozen(faulty()))),
            ("leap-killed", self.leap(Trouble::Killed(faulty()))),
            ("leap-cut", self.leap(Trouble::Cut { validators: faulty(), gateways })),
            ("gateways-150", self.with_many_gateways(self.steady(6, PEAK))),
            ("wallets", by_http(self.steady(6, PEAK))),
            ("wallets-outage", by_http(self.outage_with_rebound())),
            ("wallets-150", self.uneven_rebound(10, 15)),
            ("wallets-150-weak", self.weak_uneven_rebound(6, 12)),
            ("twice-capacity", self.reference([Phase::new(s(20), 2 * CAPACITY), Phase::new(s(5), PEAK)])),
            ("one-machine", one_machine(self.scale)),
        ]
    }

    /// Other traffic, other faults, and lies.
    fn attacks(self) -> Vec<(&'static str, Load)> {
        let (peak, all_along) = (|| self.steady(8, PEAK), s(2)..s(20));
        let lie = |conduct| Trouble::Lie(self.nearest(), conduct);
        let gateway_lies = |conduct| Trouble::GatewaysLie(vec![0], conduct);
        let every_second = |load: Load, lasts, trouble: Trouble| {
            (2..8).fold(load, |load, at| load.with(s(at)..s(at) + lasts, trouble.clone()))
        };
        let overload = || Load { drain: s(0), ..self.steady(10, 2 * CAPACITY) };
        let burst = || self.reference([(2000, PEAK), (200, 20 * PEAK), (9000, PEAK)].map(phase));
        let (mut distant, mut weak, mut greedy) = (peak(), peak(), overload());
        distant.validators.iter_mut().for_each(|validator| validator.round_trip += ms(300));
        weak.validators
            .iter_mut()
            .rev()
            .take(self.nearest().len())
            .for_each(|validator| validator.cores = 1.2);
        greedy.gateways[0].weight = 3 * self.gateways as u32;
        greedy.gateways[0].machine = STEADY;
        let third = Trouble::Frozen((0..self.validators / 3).collect());
        let slower = |by_ms| {
            let late = Trouble::Lie((0..self.validators).collect(), Conduct::Late(ms(by_ms)));
            self.steady(12, PEAK).with(s(1)..s(20), late).with(s(2)..s(3), third.clone())
        };
        vec![
            ("never-vote", peak().with(all_along.clone(), lie(Conduct::Withholds))),
            ("never-deliver", peak().with(all_along.clone(), gateway_lies(Conduct::Withholds))),
            ("late-gateway", peak().with(all_along.clone(), gateway_lies(Conduct::Late(ms(450))))),
            ("fickle-liars", every_second(peak(), ms(500), lie(Conduct::Withholds))),
            ("fickle-liars-weak", every_second(weak, ms(300), lie(Conduct::Withholds))),
            ("refusing-liars-overload", overload().with(all_along, lie(Conduct::Refuses(Refusal::Overlaps)))),
            ("stop-and-go", every_second(self.steady(12, PEAK), ms(400), third.clone())),
            ("distant", distant),
            ("slower-100", slower(100)),
            ("slower-150", slower(150)),
            ("slower-175", slower(175)),
            ("slower-200", slower(200)),
            ("slower-250", slower(250)),
            ("greedy-gateway", greedy),
            ("burst", burst()),
            ("burst-150", self.with_many_gateways(burst())),
            ("overload-150", self.with_many_gateways(overload())),
            (
                "waves",
                self.reference(
                    [(2500, PEAK / 4), (1000, 3 * PEAK)].repeat(4).into_iter().map(phase).collect::<Vec<_>>(),
                ),
            ),
        ]
    }

    /// Half the validators are down for 10 s.
    fn outage(self, phases: impl Into<Vec<Phase>>) -> Load {
        self.reference(phases).with(s(2)..s(12), Trouble::Killed((0..self.validators / 2).collect()))
    }

    /// Then the load rebounds, most payments are sent twice, and a quarter of the gateways die.
    fn outage_with_rebound(self) -> Load {
        let rebound = Phase { twice_percent: 60, ..Phase::new(s(3), PEAK * 3 / 2) };
        self.outage([Phase::new(s(12), PEAK), rebound, Phase::new(s(15), PEAK)])
            .with(s(13)..s(18), Trouble::GatewaysKilled((0..self.gateways / 4).collect()))
    }

    /// The trouble begins just as the load leaps to the peak.
    fn leap(self, trouble: Trouble) -> Load {
        let phases = [Phase::new(s(3), 25_000), Phase::new(s(12), PEAK)];
        Load { busy_payer_percent: 5, ..self.reference(phases) }.with(s(3)..s(13), trouble)
    }

    /// 150 gateways, of which the largest has some 40 times the traffic of the smallest. Each has a part of a machine.
    fn with_many_gateways(self, load: Load) -> Load {
        let (whole, each) = (load.gateways[0], Self::FULL.gateways / self.gateways);
        let gateway = |rank: usize| {
            let weight = 4000 / (rank as u32 + 4);
            let bytes_per_s = whole.machine.bytes_per_s * u64::from(weight + 60) / 1000;
            let (cores, payers_cores) = (whole.cores / 4.0, whole.payers_cores / 4.0);
            Gateway { weight, cores, payers_cores, machine: Machine { bytes_per_s, ..whole.machine } }
        };
        let costs = Self { scale: 1, ..self }.reference([]).costs;
        let gateways = (each / 2..150).step_by(each).map(gateway).collect();
        Load { gateways, listed_gateways: 150, costs, ..load }
    }
}

fn phase((lasts_ms, payments_per_s): (u64, u32)) -> Phase {
    Phase::new(ms(lasts_ms), payments_per_s)
}

/// Every payment comes from a wallet of its own, and gateways have five cores each.
fn by_http(mut load: Load) -> Load {
    load.gateways.iter_mut().for_each(|gateway| gateway.cores *= 5.0 / 3.0);
    Load {
        wallets_are_alone: true,
        costs: Costs { request: us(40.0), receipt: us(110.0), ..load.costs },
        ..load
    }
}

/// 11 validators and 16 gateways share 32 cores, and six of the validators are down for 8 s.
fn one_machine(scale: u32) -> Load {
    let phase = Phase { twice_percent: 10, ..Phase::new(s(35), 80_000) };
    let validator = Validator {
        machine: 0,
        witness_machine: 0,
        round_trip: ms(1),
        witness_round_trip: ms(1),
        cores: 1.4,
    };
    let load = Load {
        validators: vec![validator; 11],
        machines: vec![STEADY],
        gateways: vec![Gateway { weight: 1, cores: 0.5, payers_cores: 0.25, machine: STEADY }; 16],
        ..Size { scale, ..Size::FULL }.reference([phase])
    };
    load.with(s(4)..s(12), Trouble::Killed((0..6).collect()))
}

//! Small networks in which every effect has one cause.

use std::time::Duration;

use tallyline_sim::load::{Costs, Figures, Gateway, Load, Machine, Phase, STEADY, Size, Trouble, Validator};

/// What a payment costs a validator, which [`cores_for`] relies on.
const PAYMENT: Duration = Duration::from_micros(10);
/// How long a backlog may take to clear.
const DRAIN: Duration = ms(60_000);

pub const fn ms(milliseconds: u32) -> Duration {
    Duration::from_millis(milliseconds as u64)
}

pub fn cores_for(payments_per_s: u32) -> f64 {
    f64::from(payments_per_s) * PAYMENT.as_secs_f64()
}

/// Validators that can check 240,000 payments a second, two to a steady machine. The last is frozen throughout, so
/// of six all the rest are needed, and of eleven all but one.
pub fn small(validators: usize, gateways: usize, scale: u32, payments_per_s: u32, for_ms: u32) -> Load {
    let validator = |index: usize| Validator {
        machine: index / 2,
        witness_machine: validators,
        round_trip: ms([20, 40, 80, 40, 80][index % 5]),
        // This stands for both disks too.
        witness_round_trip: ms(4),
        cores: cores_for(240_000),
    };
    // A payer takes as long over a bundle's votes as two cores do in a network of 150.
    let vote = Duration::from_micros(400) / (validators * 4 / 5 + 1) as u32;
    let load = Load {
        validators: (0..validators).map(validator).collect(),
        machines: vec![STEADY; validators + 1],
        gateways: vec![
            Gateway { weight: 1, cores: f64::INFINITY, payers_cores: 1.0, machine: STEADY };
            gateways
        ],
        listed_gateways: gateways,
        costs: Costs { payment: PAYMENT, known_payment: PAYMENT, vote, job: ms(2), ..Costs::default() },
        longest_sync: ms(0),
        is_even: true,
        seal_interval: ms(5),
        drain: DRAIN,
        ..Size { scale, ..Size::FULL }.reference([Phase::new(ms(for_ms), payments_per_s)])
    };
    load.with(ms(0)..ms(for_ms) + DRAIN, Trouble::Frozen(vec![validators - 1]))
}

/// The first machines lose a quarter of their time.
pub fn stuttering(mut load: Load, machines: usize, longest_stall_ms: u32) -> Load {
    load.machines[..machines].fill(Machine {
        stolen_percent: 25,
        longest_stall: ms(longest_stall_ms),
        ..STEADY
    });
    load
}

/// Every payment must end with a receipt from a gateway.
#[track_caller]
pub fn run(load: Load) -> Figures {
    let figures = load.run().unwrap_or_else(|violation| panic!("the run breaks {violation}"));
    println!("{figures}");
    assert_eq!((figures.unconfirmed(), figures.work(..).from_archives), (0, 0));
    figures
}

//! A whole network in one thread, in virtual time, decided by one seed.
//!
//! The validators, witnesses, gateways, couriers and readers here are the production state machines. Only
//! their shells are replaced: `nodes` drives them with simulated links, disks and clocks, and adds liars.
//!
//! 1. A seed becomes a [`Scenario`]: a network, some `traffic`, and a schedule of `fault`s.
//! 2. The `world` runs it, heals everything, and waits for the network to settle.
//! 3. The `judge` sees every honest signature and every report, and holds them to the promises.
//!
//! The same seed always gives the same run:
//! `cargo run --profile sim -p tallyline-sim --example seeds -- --first 7 --count 1 --trace`.
//!
//! A [`load::Load`] puts the same nodes on machines with finite processors and links, and measures what payers see:
//! `cargo run --release -p tallyline-sim --example load -- outage`.

mod address;
mod amending;
mod banking;
mod context;
mod dice;
mod fault;
mod holders;
mod host;
mod judge;
mod links;
pub mod load;
mod nodes;
mod plots;
mod rekeying;
mod scenario;
mod services;
mod setting;
pub mod shops;
mod traffic;
mod world;

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};

pub use judge::{Promise, Violation};
pub use scenario::Scenario;

/// A run that kept every promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Run {
    /// A hash of everything that happened, and when.
    pub fingerprint: u64,
    /// How often each notable thing happened. A check that nothing reaches proves nothing.
    pub counts: BTreeMap<&'static str, u64>,
}

/// Runs a scenario to its end, printing every step if `trace` is set.
pub fn run(scenario: Scenario, trace: bool) -> Result<Run, Violation> {
    catch_unwind(AssertUnwindSafe(|| world::World::new(scenario, trace).run())).unwrap_or_else(|panic| {
        let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        Err(Violation { promise: Promise::NoPanic, detail: message.unwrap_or_default().to_owned() })
    })
}

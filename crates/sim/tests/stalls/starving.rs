//! Machines that their hosts starve. Each holds two validators, and stands still at random.

use std::ops::Range;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

use crate::world::ms;

#[derive(Clone, Copy, Debug, Default)]
pub struct Starving {
    /// How many machines, which hold the first validators.
    pub machines: usize,
    /// The share of the time that each loses.
    pub stolen_percent: u64,
    pub longest_stall_ms: u64,
    /// What their links add to a round trip to a witness.
    pub witness_ms: u64,
    pub seed: u64,
}

pub struct Hosts {
    starving: Starving,
    random: Xoshiro256PlusPlus,
    /// Each machine's present or next stall.
    stalls: Vec<Range<Duration>>,
}

impl Starving {
    pub fn witness_delay(&self, validator: usize) -> Duration {
        if validator / 2 < self.machines { ms(self.witness_ms) } else { Duration::ZERO }
    }
}

impl Hosts {
    pub fn new(starving: Starving) -> Self {
        let machines = if starving.stolen_percent > 0 { starving.machines } else { 0 };
        let random = Xoshiro256PlusPlus::seed_from_u64(starving.seed);
        Self { starving, random, stalls: vec![ms(0)..ms(0); machines] }
    }

    pub fn tick(&mut self, now: Duration) {
        let Starving { stolen_percent, longest_stall_ms, .. } = self.starving;
        for stall in self.stalls.iter_mut().filter(|stall| stall.end <= now) {
            let longest_run_ms = longest_stall_ms * (100 - stolen_percent) / stolen_percent;
            let start = now + ms(self.random.random_range(1..=longest_run_ms));
            *stall = start..start + ms(self.random.random_range(1..=longest_stall_ms));
        }
    }

    pub fn is_running(&self, validator: usize, now: Duration) -> bool {
        self.stalls.get(validator / 2).is_none_or(|stall| !stall.contains(&now))
    }
}

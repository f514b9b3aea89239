//! The only source of chance.

use std::ops::RangeInclusive;
use std::time::Duration;

use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

pub(crate) const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

#[derive(Clone, Debug)]
pub(crate) struct Dice(Xoshiro256PlusPlus);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(Xoshiro256PlusPlus::seed_from_u64(seed))
    }

    pub fn seed(&mut self) -> u64 {
        self.0.random()
    }

    pub fn bytes(&mut self) -> [u8; 32] {
        self.0.random()
    }

    pub fn percent(&mut self, chance: u64) -> bool {
        self.roll(0..=99) < chance
    }

    pub fn roll(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    pub fn index(&mut self, len: usize) -> usize {
        self.roll(0..=len as u64 - 1) as usize
    }

    pub fn pick<T: Clone>(&mut self, options: &[T]) -> T {
        options[self.index(options.len())].clone()
    }

    pub fn shuffled<T>(&mut self, items: impl IntoIterator<Item = T>) -> Vec<T> {
        let mut items: Vec<_> = items.into_iter().collect();
        items.shuffle(&mut self.0);
        items
    }

    pub fn up_to(&mut self, longest: Duration) -> Duration {
        Duration::from_micros(self.roll(0..=longest.as_micros() as u64))
    }

    /// Like [`Self::up_to`], but short times are as well covered as long ones.
    pub fn duration(&mut self, longest: Duration) -> Duration {
        let shrink = self.pick(&[1, 1, 4, 16, 64]);
        self.up_to(longest / shrink)
    }
}

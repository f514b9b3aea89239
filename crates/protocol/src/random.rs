//! Randomness, taken from the operating system at every call.
//!
//! A generator that lives in a process's memory is copied with it, so a machine that is resumed twice from one snapshot would
//! draw the same keys and names twice. The kernel reseeds its own generator on a resume. `clippy.toml` forbids the other sources.

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::distr::{Distribution, StandardUniform};
use rand::rngs::{StdRng, SysRng};
use rand::{RngExt, SeedableRng};

/// A random value, such as a key's seed or a unique name.
pub fn value<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    generator().random()
}

/// A random value of `range`, which must not be empty.
pub fn within<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    generator().random_range(range)
}

/// A freshly seeded generator for one job that needs many values. Do not keep it beyond that job.
pub fn generator() -> StdRng {
    StdRng::try_from_rng(&mut SysRng).expect("the operating system has randomness")
}

//! Broken promises: all are counted, and the first few of each are told in words.

use std::collections::BTreeMap;

use serde::Serialize;

const EXAMPLES_OF_EACH: u64 = 5;

/// The promises that a history can show to be broken.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum Promise {
    P1,
    P2,
    P3,
    P5,
    P6,
    P8,
    E3,
}

/// The violations found so far.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Findings {
    /// How many there are.
    pub violations: u64,
    /// How many of each promise.
    pub broken: BTreeMap<Promise, u64>,
    /// The first few of each.
    pub examples: Vec<(Promise, String)>,
}

impl Findings {
    /// Counts a violation.
    pub fn add(&mut self, promise: Promise, what: std::fmt::Arguments<'_>) {
        self.violations += 1;
        let count = self.broken.entry(promise).or_default();
        *count += 1;
        if *count <= EXAMPLES_OF_EACH {
            self.examples.push((promise, what.to_string()));
        }
    }

    /// Counts all of `other`'s too.
    pub fn absorb(&mut self, other: Self) {
        self.violations += other.violations;
        for (promise, count) in other.broken {
            let known = self.broken.entry(promise).or_default();
            let room = EXAMPLES_OF_EACH.saturating_sub(*known) as usize;
            self.examples.extend(other.examples.iter().filter(|(of, _)| *of == promise).take(room).cloned());
            *known += count;
        }
    }
}

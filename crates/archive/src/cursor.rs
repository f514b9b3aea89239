//! Cursors that stay safe when the journal loses its tail, is rolled back, or is lost.
//!
//! After such a loss the same addresses hold other things, so a bare address could skip an announcement. A cursor
//! therefore names the run that issued it. The journal agrees with that run's up to where the next run began, so
//! the cursor is cut back to there; if the run is unknown, to the beginning. Whatever was announced in the lost
//! part is announced again after that point.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::address::{Address, Location};

const MAX_RUNS: usize = 4096;

/// "All before this location has been handled."
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cursor {
    run: u64,
    location: Location,
}

impl Cursor {
    /// Whether it is at or after `other`. Cursors of different runs say nothing about each other.
    pub fn reaches(self, other: Self) -> bool {
        self.run == other.run && self.location >= other.location
    }
}

/// The latest runs, each with the address at which it began.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Runs(VecDeque<(u64, Address)>);

impl Runs {
    pub fn begin(&mut self, run: u64, address: Address) {
        self.0.push_back((run, address));
        self.0.drain(..self.0.len().saturating_sub(MAX_RUNS));
    }

    pub fn current(&self) -> u64 {
        self.0.back().map_or(0, |&(run, _)| run)
    }

    pub fn cursor(&self, location: Location) -> Cursor {
        Cursor { run: self.current(), location }
    }

    /// Whether the journal is, up to and including this location, the one that `run` had.
    pub fn agrees(&self, run: u64, location: Location) -> bool {
        let position = self.0.iter().rposition(|&(held, _)| held == run);
        position.is_some_and(|it| self.0.get(it + 1).is_none_or(|&(_, began)| location < began.location(0)))
    }

    /// Where to resume in a journal that ends at `end`.
    pub fn resume(&self, cursor: Cursor, end: Address) -> Location {
        self.0.iter().rposition(|&(run, _)| run == cursor.run).map_or(Location(0), |position| {
            let agreed = self.0.get(position + 1).map_or(end, |&(_, began)| began);
            cursor.location.min(agreed.location(0))
        })
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{:x}", self.run, self.location.0)
    }
}

impl FromStr for Cursor {
    type Err = BadCursor;
    fn from_str(text: &str) -> Result<Self, BadCursor> {
        parse_pair(text).map(|(run, location)| Self { run, location: Location(location) })
    }
}

#[derive(Debug, thiserror::Error)]
#[error("no archive gave this cursor")]
pub(crate) struct BadCursor;

/// Two numbers in hex, with a hyphen between.
pub(crate) fn parse_pair(text: &str) -> Result<(u64, u64), BadCursor> {
    let (first, second) = text.split_once('-').ok_or(BadCursor)?;
    let number = |digits| u64::from_str_radix(digits, 16).map_err(|_| BadCursor);
    Ok((number(first)?, number(second)?))
}

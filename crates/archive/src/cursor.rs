//! Cursors that stay safe when the journal loses its tail, is rolled back, or is lost.
//!
//! After such a loss the same addresses hold other things, so a bare address could skip an announcement. A cursor
//! therefore names the run that issued it. The journal agrees with that run's up to where the next run began, so
//! the cursor is cut back to there; if the run is unknown, to the beginning. Whatever was announced in the lost
//! part is announced again after that point.
//!
//! A cursor in a list of confirmed payments also has a [`Date`], which means the same in every journal. So its holder does not
//! read all of history again from a journal that has been filled afresh.

use std::collections::VecDeque;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::address::{Address, Location};
use crate::dates::Date;
use crate::error::Result;
use crate::store::Store;

const MAX_RUNS: usize = 4096;

/// "All before this location has been handled, and so has every payment that was confirmed before this date."
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Cursor {
    run: u64,
    location: Location,
    date: Date,
}

/// What a cursor has yet to read of a list of confirmed payments.
pub(crate) struct Unlisted<'a> {
    store: &'a Store,
    cursor: Cursor,
    /// Whether the journal has yet to reach the cursor's date. It then has nothing new, and the cursor stays as it is.
    is_ahead: bool,
    /// The holder may lack something that another list has here.
    lacks_from: Location,
    pub from: Location,
    pub end: Location,
}

impl Cursor {
    /// Whether it is at or after `other`. Cursors of different runs say nothing about each other.
    pub fn reaches(self, other: Self) -> bool {
        self.run == other.run && self.location >= other.location
    }
}

impl Store {
    /// From where a cursor resumes by its location alone, up to the end of what may be served.
    pub fn unread(&self, cursor: Cursor) -> (Location, Location) {
        let summary = self.summary.read();
        (summary.runs.resume(cursor, summary.end), summary.end.location(0))
    }

    /// A cursor with no date. Archives of earlier releases read no other, and exchange these.
    pub fn cursor(&self, location: Location) -> Cursor {
        Cursor { run: self.summary.read().runs.current(), location, date: Date::NONE }
    }

    /// The cursor after all that has been announced so far.
    pub fn newest_cursor(&self) -> Cursor {
        let end = self.summary.read().end;
        self.cursor(end.location(0))
    }

    /// Where a cursor resumes in a list of confirmed payments.
    pub fn unlisted(&self, mut cursor: Cursor) -> Result<Unlisted<'_>> {
        let is_level = self.recall.read().has_quorum;
        let ((mut from, end), mut is_ahead) = (self.unread(cursor), false);
        if cursor.date > self.vouched.read().at(from) {
            match self.index.first_dated(cursor.date)? {
                Some(first) => from = from.max(first.location(0)).min(end),
                // No honest archive has vouched for a date that the validators have not reached.
                None if is_level => cursor.date = Date::NONE,
                None => (from, is_ahead) = (end, true),
            }
        }
        Ok(Unlisted { store: self, cursor, is_ahead, lacks_from: end, from, end })
    }
}

impl Unlisted<'_> {
    /// For a list that leaves some payments to another, which its reader has yet to read from `location` on. Another journal may
    /// share them out differently, so a date must cover both lists.
    pub fn lacking_from(self, location: Option<Location>) -> Self {
        Self { lacks_from: location.unwrap_or(self.end), ..self }
    }

    /// The cursor of one who has gone on to handle all before `next`.
    pub fn cursor(&self, next: Location) -> Cursor {
        if self.is_ahead {
            return self.cursor;
        }
        let date = self.cursor.date.max(self.store.vouched.read().at(next.min(self.lacks_from)));
        Cursor { date, ..self.store.cursor(next) }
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

    /// Whether the journal is, up to and including this location, the one that `run` had.
    pub fn agrees(&self, run: u64, location: Location) -> bool {
        let position = self.0.iter().rposition(|&(held, _)| held == run);
        position.is_some_and(|it| self.0.get(it + 1).is_none_or(|&(_, began)| location < began.location(0)))
    }

    /// Where to resume in a journal that ends at `end`.
    fn resume(&self, cursor: Cursor, end: Address) -> Location {
        self.0.iter().rposition(|&(run, _)| run == cursor.run).map_or(Location(0), |position| {
            let agreed = self.0.get(position + 1).map_or(end, |&(_, began)| began);
            cursor.location.min(agreed.location(0))
        })
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:x}-{:x}", self.run, self.location.0)?;
        if self.date == Date::NONE { Ok(()) } else { write!(f, "-{:x}", self.date.0) }
    }
}

impl FromStr for Cursor {
    type Err = BadCursor;
    fn from_str(text: &str) -> std::result::Result<Self, BadCursor> {
        let (pair, date) =
            text.rsplit_once('-').filter(|(pair, _)| pair.contains('-')).unwrap_or((text, "0"));
        let (run, location) = parse_pair(pair)?;
        Ok(Self { run, location: Location(location), date: Date(hex(date)?) })
    }
}

#[derive(Debug, thiserror::Error)]
#[error("no archive gave this cursor")]
pub(crate) struct BadCursor;

/// Two numbers in hex, with a hyphen between.
pub(crate) fn parse_pair(text: &str) -> std::result::Result<(u64, u64), BadCursor> {
    let (first, second) = text.split_once('-').ok_or(BadCursor)?;
    Ok((hex(first)?, hex(second)?))
}

fn hex(digits: &str) -> std::result::Result<u64, BadCursor> {
    u64::from_str_radix(digits, 16).map_err(|_| BadCursor)
}

//! The log as a table, for other programs.
//!
//! Confirmed payments come first, by timestamp, and then the rest. That is one of the total orders which the
//! log allows; only `min` and `max` say what every reader agrees on. Last come the payments that have an id,
//! a state and nothing else: `lost` if they are known only from loss notices, and `unplaced` if a period has too few of their votes.

use std::io::{self, Write};

use serde::{Deserialize, Serialize};
use serde_json::json;
use tallyline_paperwork::sheet;
use tallyline_protocol::{Fate, PaymentId, Timestamp};

use crate::error::Error;
use crate::log::{Entry, Log, PublicEntry, PublicLog};
use crate::scratch::{Item, Sorted, Sorter};

#[derive(Serialize, Deserialize)]
struct InTime(Entry);

#[derive(Serialize, Deserialize)]
struct PublicInTime(PublicEntry);

/// Writes one JSON object for each payment, one to a line, with the same names as the columns of [`csv`].
pub fn json_lines(log: &Log, out: &mut impl Write) -> io::Result<()> {
    for entry in in_order(log).map_err(io::Error::other)?.iter() {
        let Entry {
            id, payer, payee, range, state, round, votes, timestamp, sway, reference, category, ..
        } = entry.map_err(io::Error::other)?.0;
        let row = json!({
            "id": id, "state": name(log, &id, state), "payer": payer.to_string(), "payee": payee.to_string(),
            "offset": range.start, "amount": range.amount(), "votes": votes,
            "timestamp": timestamp, "min": sway.min, "max": sway.max, "round": round,
            "kind": category, "reference": reference.to_string(),
        });
        writeln!(out, "{row}")?;
    }
    each_bare(log.without_entries(), |id, state| writeln!(out, "{}", json!({"id": id, "state": state})))?;
    out.flush()
}

/// Writes a header and one row for each payment. An empty `max` is unbounded. A reference stays text in a spreadsheet.
pub fn csv(log: &Log, out: &mut impl Write) -> io::Result<()> {
    writeln!(out, "id,state,payer,payee,offset,amount,votes,timestamp,min,max,round,kind,reference")?;
    for entry in in_order(log).map_err(io::Error::other)?.iter() {
        let Entry {
            id, payer, payee, range, state, round, votes, timestamp, sway, reference, category, ..
        } = entry.map_err(io::Error::other)?.0;
        let [timestamp, max] = [timestamp, sway.max].map(cell);
        let (state, offset, amount, min) = (name(log, &id, state), range.start, range.amount(), sway.min);
        writeln!(
            out,
            "{id},{state},{payer},{payee},{offset},{amount},{votes},{timestamp},{min},{max},{},{},{}",
            round.0,
            category.name(),
            sheet::field(&reference.to_string())
        )?;
    }
    each_bare(log.without_entries(), |id, state| writeln!(out, "{id},{state},,,,,,,,,,,"))?;
    out.flush()
}

/// [`json_lines`] for a stranger, without the payments' parties and amounts.
pub fn public_json_lines(log: &PublicLog, out: &mut impl Write) -> io::Result<()> {
    each_public(log, |PublicEntry { id, state, round, votes, timestamp, sway }| {
        let (min, max) = (sway.min, sway.max);
        let row = json!({
            "id": id, "state": state, "votes": votes, "timestamp": timestamp, "min": min, "max": max, "round": round,
        });
        writeln!(out, "{row}")
    })?;
    each_bare(log.without_entries(), |id, state| writeln!(out, "{}", json!({"id": id, "state": state})))?;
    out.flush()
}

/// [`csv`] for a stranger, with the columns that [`public_json_lines`] has.
pub fn public_csv(log: &PublicLog, out: &mut impl Write) -> io::Result<()> {
    writeln!(out, "id,state,votes,timestamp,min,max,round")?;
    each_public(log, |PublicEntry { id, state, round, votes, timestamp, sway }| {
        let [timestamp, max] = [timestamp, sway.max].map(cell);
        writeln!(out, "{id},{},{votes},{timestamp},{},{max},{}", state_name(state), sway.min, round.0)
    })?;
    each_bare(log.without_entries(), |id, state| writeln!(out, "{id},{state},,,,,"))?;
    out.flush()
}

fn each_bare(
    mut rows: impl Iterator<Item = Result<(PaymentId, &'static str), Error>>,
    mut write: impl FnMut(PaymentId, &str) -> io::Result<()>,
) -> io::Result<()> {
    rows.try_for_each(|row| row.map_err(io::Error::other).and_then(|(id, state)| write(id, state)))
}

fn cell(time: Option<Timestamp>) -> String {
    time.map_or(String::new(), |time| time.to_string())
}

fn each_public(log: &PublicLog, mut write: impl FnMut(PublicEntry) -> io::Result<()>) -> io::Result<()> {
    let sorter = Sorter::new();
    let sorted =
        log.entries.map_shards(|mut shard| shard.try_for_each(|entry| sorter.push(PublicInTime(entry?))));
    let sorted = sorted.and_then(|_| sorter.finish()).map_err(io::Error::other)?;
    sorted.iter().try_for_each(|entry| write(entry.map_err(io::Error::other)?.0))
}

impl Item for PublicInTime {
    fn shard(&self) -> u8 {
        u8::from(self.0.timestamp.is_none())
    }

    fn key(&self) -> impl Ord {
        (self.0.timestamp, self.0.id)
    }
}

fn in_order(log: &Log) -> Result<Sorted<InTime>, Error> {
    let sorter = Sorter::new();
    log.entries.map_shards(|mut shard| shard.try_for_each(|entry| sorter.push(InTime(entry?))))?;
    sorter.finish()
}

impl Item for InTime {
    fn shard(&self) -> u8 {
        u8::from(self.0.timestamp.is_none())
    }

    fn key(&self) -> impl Ord {
        (self.0.timestamp, &self.0.id)
    }
}

fn name(log: &Log, id: &PaymentId, state: Fate) -> &'static str {
    if log.lapsed().contains(id) { "lapsed" } else { state_name(state) }
}

fn state_name(state: Fate) -> &'static str {
    match state {
        Fate::Confirmed => "confirmed",
        Fate::Pending => "pending",
        Fate::Contested => "contested",
        Fate::Dead => "dead",
    }
}

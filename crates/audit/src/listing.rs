//! The log as a table, for other programs.
//!
//! Confirmed payments come first, by timestamp, and then the rest. That is one of the total orders which the
//! log allows; only `min` and `max` say what every reader agrees on.

use std::io::{self, Write};

use rayon::prelude::*;
use serde_json::json;

use crate::log::{Entry, Log, State};

/// Writes one JSON object for each payment, one to a line, with the same names as the columns of [`csv`].
pub fn json_lines(log: &Log, out: &mut impl Write) -> io::Result<()> {
    for Entry { id, payer, payee, range, state, votes, timestamp, sway, .. } in in_order(log) {
        let row = json!({
            "id": id, "state": state, "payer": payer.to_string(), "payee": payee.to_string(),
            "offset": range.start, "amount": range.amount(), "votes": votes,
            "timestamp": timestamp, "min": sway.min, "max": sway.max,
        });
        writeln!(out, "{row}")?;
    }
    out.flush()
}

/// Writes a header and one row for each payment. An empty `max` is unbounded. No field needs quoting.
pub fn csv(log: &Log, out: &mut impl Write) -> io::Result<()> {
    writeln!(out, "id,state,payer,payee,offset,amount,votes,timestamp,min,max")?;
    for Entry { id, payer, payee, range, state, votes, timestamp, sway, .. } in in_order(log) {
        let [timestamp, max] =
            [timestamp, &sway.max].map(|time| time.map_or(String::new(), |t| t.to_string()));
        let (state, offset, amount, min) = (name(*state), range.start, range.amount(), sway.min);
        writeln!(out, "{id},{state},{payer},{payee},{offset},{amount},{votes},{timestamp},{min},{max}")?;
    }
    out.flush()
}

fn in_order(log: &Log) -> Vec<&Entry> {
    let mut entries: Vec<_> = log.entries().iter().collect();
    entries.par_sort_by_key(|entry| (entry.timestamp.is_none(), entry.timestamp));
    entries
}

fn name(state: State) -> &'static str {
    match state {
        State::Confirmed => "confirmed",
        State::Pending => "pending",
        State::Contested => "contested",
        State::Dead => "dead",
    }
}

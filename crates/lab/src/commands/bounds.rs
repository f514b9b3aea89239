//! `bounds`: the product's own arithmetic, for cases that somebody else has worked out.

use std::io::{BufWriter, Write, stdin, stdout};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tallyline_protocol::{Quorum, Timestamp};

use crate::usage::Usage;

#[derive(Deserialize)]
struct Case {
    byzantine: usize,
    omission: usize,
    votes: Vec<Option<Timestamp>>,
    heads: Vec<Timestamp>,
}

#[derive(Serialize)]
struct Expect {
    quorum: usize,
    confirmed: Option<Timestamp>,
    min: Timestamp,
    max: Option<Timestamp>,
    past_perfect: Timestamp,
}

pub fn run() -> Result<()> {
    let mut out = BufWriter::new(stdout());
    for (line, number) in stdin().lines().zip(1u64..) {
        let line = line?;
        if !line.trim().is_empty() {
            let expect = solve(&line).map_err(|error| Usage(format!("line {number}: {error}")))?;
            writeln!(out, "{}", serde_json::to_string(&expect)?)?;
            out.flush()?;
        }
    }
    Ok(())
}

fn solve(line: &str) -> Result<Expect> {
    let Case { byzantine, omission, votes, heads } = serde_json::from_str(line)?;
    ensure!(votes.len() == heads.len(), "there must be as many votes as heads");
    let quorum = Quorum::new(votes.len(), byzantine, omission)?;
    let sway = quorum.sway(&votes, &heads);
    Ok(Expect {
        quorum: quorum.size(),
        confirmed: quorum.confirmed(&votes),
        min: sway.min,
        max: sway.max,
        past_perfect: quorum.past_perfect(&heads),
    })
}

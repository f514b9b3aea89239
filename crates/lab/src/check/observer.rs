//! One file of a history, read in order: what its observer came to know, and where it contradicted itself.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use foldhash::{HashMap, HashSet};
use serde::Deserialize;
use serde::de::value::{BorrowedStrDeserializer, Error as ValueError};
use serde_json::value::RawValue;

use super::claims::{Census, Checksum, Claim};
use super::findings::{Findings, Promise};
use super::id::Id;
use crate::history::{LaterRound, Line};
use crate::usage::Usage;
use crate::workload::Kind;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Fleet,
    Reader,
}

/// Timestamps and ranges reported for one payment, reduced to their extremes.
#[derive(Clone, Copy, Debug)]
pub struct Timing {
    pub earliest: u64,
    pub latest: u64,
    /// The greatest minimum.
    pub min: u64,
    /// The least maximum.
    pub max: u64,
}

/// What one observer knew of one payment in the end.
#[derive(Clone, Copy, Debug)]
pub struct Knowledge {
    /// Present if it confirmed the payment.
    pub timing: Option<Timing>,
    pub dead: bool,
    /// For a reader, the past-perfect time it had reported before it first listed the payment.
    /// For the fleet, when it first held a proof.
    pub first_seen: u64,
    /// If a reader's first word of it was marked historical, the horizon that it had stated by then.
    pub historical_below: Option<u64>,
}

pub struct Observer {
    pub role: Role,
    pub name: String,
    pub sent: Vec<(Id, Claim)>,
    pub payments: HashMap<Id, Knowledge>,
    /// The fleet's proofs that are not of round 0.
    pub later_rounds: HashMap<Id, LaterRound>,
    /// The median time of the votes in each of the fleet's proofs of death.
    pub died_at: HashMap<Id, u64>,
    pub last_proof_at: u64,
    pub past_perfect: u64,
    /// A reader answers for the payments that are first stamped after this.
    pub start: u64,
    /// The horizon that it has stated, if any.
    horizon: Option<u64>,
    /// The payments that it has said were first stamped before its start.
    pub earlier: HashSet<Id>,
    /// The banks' asides among its payments.
    pub asides: HashSet<Id>,
    /// The payments that a loss notice named, with the past-perfect time by then.
    pub lost: HashMap<Id, u64>,
    pub gaps: BTreeMap<u16, BTreeSet<(u64, u64)>>,
    pub heads: BTreeMap<u16, u64>,
    pub accused: BTreeSet<u16>,
    pub voters: Vec<(Id, Vec<u16>)>,
    pub census: Census,
    pub findings: Findings,
}

impl Timing {
    pub fn merged(self, other: Self) -> Self {
        Self {
            earliest: self.earliest.min(other.earliest),
            latest: self.latest.max(other.latest),
            min: self.min.max(other.min),
            max: self.max.min(other.max),
        }
    }

    /// Whether every timestamp lies in every range.
    pub fn agrees(&self) -> bool {
        self.min <= self.earliest && self.latest <= self.max
    }

    fn of(line: &Line) -> Result<Self, String> {
        let (timestamp, min) = (field(line.timestamp, "timestamp")?, field(line.min, "min")?);
        Ok(Self { earliest: timestamp, latest: timestamp, min, max: line.max.unwrap_or(u64::MAX) })
    }
}

impl std::fmt::Display for Timing {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { earliest, latest, min, max } = *self;
        write!(f, "timestamps {earliest} to {latest} in the range {min} to ")?;
        if max == u64::MAX { f.write_str("∞") } else { max.fmt(f) }
    }
}

impl Observer {
    pub fn read(role: Role, path: &Path) -> Result<Self, Usage> {
        let mut observer = Self {
            role,
            name: path.file_stem().unwrap_or_default().to_string_lossy().into_owned(),
            sent: Vec::new(),
            payments: HashMap::default(),
            later_rounds: HashMap::default(),
            died_at: HashMap::default(),
            last_proof_at: 0,
            past_perfect: 0,
            start: 0,
            horizon: None,
            earlier: HashSet::default(),
            asides: HashSet::default(),
            lost: HashMap::default(),
            gaps: BTreeMap::new(),
            heads: BTreeMap::new(),
            accused: BTreeSet::new(),
            voters: Vec::new(),
            census: Census::new(),
            findings: Findings::default(),
        };
        let file = File::open(path).map_err(|error| Usage::in_file(path, error))?;
        let (mut file, mut text) = (BufReader::with_capacity(1 << 20, file), String::new());
        for number in 1u64.. {
            text.clear();
            if file.read_line(&mut text).map_err(|error| Usage::in_file(path, error))? == 0 {
                break;
            }
            match serde_json::from_str(&text) {
                Ok(line) => observer.handle(&line),
                // An observer that was killed may not have finished its last line.
                Err(error) if error.is_eof() && (!text.ends_with('\n') || text.trim().is_empty()) => Ok(()),
                Err(error) => Err(error.to_string()),
            }
            .map_err(|reason| Usage::in_file(path, format!("line {number}: {reason}")))?;
        }
        Ok(observer)
    }

    fn handle(&mut self, line: &Line) -> Result<(), String> {
        let id = || Id::parse(field(line.id, "id")?).ok_or("the id is not up to 64 hex digits".to_owned());
        let (validator, timestamp) =
            (|| field(line.validator, "validator"), || field(line.timestamp, "timestamp"));
        match &*line.event {
            "sent" => self.sent.push((id()?, claim(line)?)),
            "receipt" => self.handle_receipt(id()?, Timing::of(line)?, line),
            "death" => self.handle_death(id()?, timestamp()?, line),
            "pending" => self.handle_pending(id()?, line.historical),
            "confirmed" | "narrowed" => self.handle_confirmed(id()?, Timing::of(line)?),
            "earlier" => self.handle_earlier(id()?, Timing::of(line)?),
            "lost" => drop(self.lost.entry(id()?).or_insert(self.past_perfect)),
            "aside" => drop(self.asides.insert(id()?)),
            "dead" => self.knew(id()?).dead = true,
            "past_perfect" => self.handle_past_perfect(timestamp()?),
            "horizon" => self.horizon = self.horizon.max(Some(timestamp()?)),
            "start" => self.start = self.start.max(timestamp()?),
            "gap" => self.handle_gap(validator()?, field(line.from, "from")?, field(line.to, "to")?),
            "evidence" => drop(self.accused.insert(validator()?)),
            "head" => drop(self.heads.insert(validator()?, timestamp()?)),
            "voters" => self.voters.push((id()?, field(line.validators.clone(), "validators")?)),
            "census" => {
                let checksum = Checksum { count: field(line.count, "count")?, sum: field(line.sum, "sum")? };
                let key = (field(line.stage, "stage")?, field(line.second, "second")?);
                self.census.entry(key).or_default().add(checksum);
            }
            _ => {}
        }
        Ok(())
    }

    fn knew(&mut self, id: Id) -> &mut Knowledge {
        let listed_at = self.lost.get(&id).copied().unwrap_or(self.past_perfect);
        let first_seen = if self.role == Role::Reader { listed_at } else { u64::MAX };
        self.payments.entry(id).or_insert(Knowledge {
            timing: None,
            dead: false,
            first_seen,
            historical_below: None,
        })
    }

    /// Two receipts may hold different votes, so the second need not be narrower. It must still agree.
    fn handle_receipt(&mut self, id: Id, timing: Timing, line: &Line) {
        self.handle_proof(id, line);
        self.note(id, timing);
    }

    fn handle_death(&mut self, id: Id, timestamp: u64, line: &Line) {
        self.handle_proof(id, line);
        self.knew(id).dead = true;
        self.died_at.entry(id).or_insert(timestamp);
    }

    fn handle_proof(&mut self, id: Id, line: &Line) {
        self.knew(id).first_seen = self.knew(id).first_seen.min(line.at_us.unwrap_or(u64::MAX));
        self.last_proof_at = self.last_proof_at.max(line.at_us.unwrap_or(0));
        if let Some(round @ 1..) = line.round {
            self.later_rounds.insert(id, LaterRound { round, first_yes: line.first_yes.unwrap_or(0) });
        }
    }

    fn handle_pending(&mut self, id: Id, historical: bool) {
        let (is_new, horizon) = (!self.payments.contains_key(&id), self.horizon);
        let knew = self.knew(id);
        if historical && is_new {
            knew.historical_below = Some(horizon.unwrap_or(0));
        } else if knew.timing.is_some() {
            let name = &self.name;
            self.findings.add(Promise::P1, format_args!("{name} confirmed {id}, then called it pending"));
        }
    }

    fn handle_confirmed(&mut self, id: Id, timing: Timing) {
        let known = self.note(id, timing);
        let (name, closed) = (&self.name, self.payments[&id].first_seen);
        if self.start > 0 && timing.earliest < closed {
            let what =
                format_args!("{name} reported {closed} before listing {id}, and confirms it with {timing}");
            self.findings.add(Promise::P3, what);
        }
        if let Some(known) = known.filter(|known| timing.min < known.min || timing.max > known.max) {
            let name = &self.name;
            self.findings.add(Promise::P1, format_args!("{name} widened {id} from {known} to {timing}"));
        }
    }

    fn handle_earlier(&mut self, id: Id, timing: Timing) {
        self.earlier.insert(id);
        self.note(id, timing);
    }

    /// Adds to what is known of a payment's time, and returns what was known before.
    fn note(&mut self, id: Id, timing: Timing) -> Option<Timing> {
        let knew = self.knew(id);
        let known = knew.timing;
        let merged = *knew.timing.insert(known.map_or(timing, |known| known.merged(timing)));
        if !merged.agrees() && known.is_none_or(|known| known.agrees()) {
            self.findings.add(Promise::P1, format_args!("{} gave {id} {merged}", self.name));
        }
        known
    }

    fn handle_past_perfect(&mut self, timestamp: u64) {
        let (name, before) = (&self.name, self.past_perfect);
        if timestamp < before {
            let what = format_args!("{name} took past-perfect time back from {before} to {timestamp}");
            self.findings.add(Promise::P3, what);
        }
        self.past_perfect = before.max(timestamp);
    }

    fn handle_gap(&mut self, validator: u16, from: u64, to: u64) {
        self.gaps.entry(validator).or_default().insert((from, to));
    }
}

fn claim(line: &Line) -> Result<Claim, String> {
    let kind = Kind::deserialize(BorrowedStrDeserializer::<ValueError>::new(field(line.kind, "kind")?));
    let payer = field(line.payer, "payer")?.get().trim_matches('"');
    Ok(Claim {
        payer: payer.parse().unwrap_or_else(|_| name_to_number(payer)),
        offset: integer(field(line.offset, "offset")?)?,
        amount: integer(field(line.amount, "amount")?)?,
        limit: line.limit.map_or(Ok(u64::MAX), integer)?,
        kind: kind.map_err(|error| error.to_string())?,
        due_us: field(line.due_us, "due_us")?,
        deadline_us: line.deadline_us,
    })
}

fn name_to_number(name: &str) -> u64 {
    use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
    BuildHasherDefault::<DefaultHasher>::default().hash_one(name)
}

/// Amounts may be written as strings, as the HTTP API writes them.
fn integer(value: &RawValue) -> Result<u64, String> {
    value.get().trim_matches('"').parse().map_err(|_| format!("{value} is not an amount"))
}

fn field<T>(value: Option<T>, name: &str) -> Result<T, String> {
    value.ok_or_else(|| format!("`{name}` is missing"))
}

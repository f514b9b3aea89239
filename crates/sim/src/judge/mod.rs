//! Holds a run to the promises.
//!
//! The judge knows what no participant can: who is honest, and every vote that they have signed. So it asks
//! more than whether this run's readers happened to agree. It asks whether *any* reader, shown the worst that
//! the liars could arrange, could contradict what was reported. Its arithmetic is its own.

mod audit;
mod logs;
mod reports;
mod votes;

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Bundle, BundleRoot, PaymentId};

use self::audit::Archived;
use self::logs::SignedLog;
use self::reports::{Report, Reporter};
use self::votes::Votes;
use crate::Scenario;
use crate::fault::Fault;
use crate::host::{Address, Process};
use crate::nodes::Exit;
use crate::scenario::RECOVERY;
use crate::traffic::{Kind, Planned};

/// What was broken. The numbered ones are explained in `docs/promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    /// Confirmed means a quorum, and every timestamp stays within every reported range. P2 follows: two
    /// readers cannot order two payments differently if all of their ranges hold the same timestamps.
    P1,
    /// No payment appears below the past-perfect point.
    P3,
    /// With at most f validators faulty, an honest payment is confirmed within a second.
    P4,
    /// An honest validator has one log, whose time never goes back or leaps ahead, and cannot be framed.
    P5,
    /// An honest validator declares the time that it was away.
    P6,
    /// The log can be rebuilt from signed output alone.
    P7,
    /// No money is confirmed twice, and no invalid payment at all.
    P8,
    /// Once faults end, every validator comes back and every honest payment is confirmed.
    Liveness,
    /// Nothing panics.
    NoPanic,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// How.
    pub detail: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.promise, self.detail)
    }
}

pub(crate) struct Judge {
    scenario: Arc<Scenario>,
    bundles: BTreeMap<BundleRoot, Arc<Bundle>>,
    logs: Vec<SignedLog>,
    votes: Votes,
    archived: Archived,
    /// Every timestamp and range that anyone has reported.
    reports: Vec<(Address, PaymentId, Report)>,
    readers: Vec<(Process, Reporter)>,
    /// When each payment's first receipt reached its payer.
    receipts: BTreeMap<PaymentId, Duration>,
    violation: Option<Violation>,
    pub counts: BTreeMap<&'static str, u64>,
}

impl Judge {
    pub fn new(scenario: Arc<Scenario>) -> Self {
        Self {
            bundles: BTreeMap::new(),
            logs: scenario.setting.indexes().map(|_| SignedLog::default()).collect(),
            votes: Votes::new(&scenario),
            archived: Archived::default(),
            reports: Vec::new(),
            readers: Vec::new(),
            receipts: BTreeMap::new(),
            violation: None,
            counts: BTreeMap::new(),
            scenario,
        }
    }

    pub fn count(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    pub fn require(&mut self, holds: bool, promise: Promise, detail: impl FnOnce() -> String) {
        if !holds {
            self.violation.get_or_insert_with(|| Violation { promise, detail: detail() });
        }
    }

    pub fn verdict_so_far(&mut self) -> Result<(), Violation> {
        self.violation.take().map_or(Ok(()), Err)
    }

    /// A failing disk is a reason to stop, and so is a twin. Nothing else is.
    pub fn exited(&mut self, address: Address, exit: &Exit) {
        let index = address.keeper_of().expect("only keepers of a log stop by themselves");
        let is_twin = |(_, fault): &(_, Fault)| matches!(fault, Fault::TwinStarts(of) if *of == index);
        let (what, excused) = match exit {
            Exit::DiskFailed => ("stops for a failed disk", true),
            Exit::Fenced => ("stops for another copy", self.scenario.faults.iter().any(is_twin)),
            Exit::Stuck(reason) => return self.stuck(address, reason),
        };
        self.count(what);
        if !excused {
            self.stuck(address, "it believes that another copy has signed");
        }
    }

    pub fn has_receipt(&self, id: &PaymentId) -> bool {
        self.receipts.contains_key(id)
    }

    /// Whether the payer has a receipt, or could get one from the archive where validators have forgotten.
    pub fn is_settled(&self, id: &PaymentId) -> bool {
        self.has_receipt(id)
            || (self.scenario.setting.retention.is_some() && self.archive().has_confirmed(id))
    }

    /// Something that a healed network has yet to do.
    pub fn outstanding(&self) -> Option<String> {
        let setting = &self.scenario.setting;
        let recovered = Sample::EPOCH + setting.heals_at + RECOVERY;
        let is_behind =
            |index: &_| setting.is_honest(*index) && self.logs[index.as_usize()].head() < recovered;
        if let Some(index) = setting.indexes().find(is_behind) {
            return Some(format!("validator {index} has not come back"));
        }
        if let Some((reader, _)) = self.readers.iter().find(|(_, reader)| reader.past_perfect < recovered) {
            return Some(format!("the past-perfect point of {reader:?} has stopped"));
        }
        if let Some((index, sequence, _)) =
            self.votes.seals().find(|&(index, at, _)| !self.archived.holds(index, at))
        {
            return Some(format!("the archive lacks seal {sequence} of validator {index}"));
        }
        self.scenario.payments.iter().find_map(|planned| self.outstanding_for(planned))
    }

    fn outstanding_for(&self, &Planned { id, kind, by_rogue, due, .. }: &Planned) -> Option<String> {
        let is_served =
            if due > self.scenario.setting.heals_at { self.has_receipt(&id) } else { self.is_settled(&id) };
        if kind == Kind::Honest && !by_rogue && !is_served {
            return Some(format!("honest {id:?} has no receipt"));
        }
        // Readers re-send, so one honest vote is enough to get an uncontested payment confirmed.
        let must_confirm =
            (kind == Kind::Honest && self.votes.honest(&id) > 0) || self.votes.is_honest_quorum(&id);
        (must_confirm && !self.archive().has_confirmed(&id))
            .then(|| format!("the archive has not confirmed {id:?}"))
    }

    fn stuck(&mut self, address: Address, reason: &str) {
        let is_honest = address.keeper_of().is_some_and(|index| self.scenario.setting.is_honest(index));
        self.require(!is_honest, Promise::Liveness, || format!("{address:?} stopped: {reason}"));
    }
}

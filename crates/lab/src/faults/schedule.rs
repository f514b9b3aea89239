//! How a wrapped validator knows what is wrong with it at any moment.
//!
//! The faults are in the network's folder before it starts, and the load's start time is put there once that is
//! known. From those two, its conditions are a function of the time, so they need no messages and survive restarts.

use std::io;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use tallyline_devnet::NodeId;
use tallyline_protocol::Timestamp;

use super::{Fault, Faults, Kind};
use crate::clock;

const FAULTS_FILE: &str = "lab-faults.json";
const START_FILE: &str = "lab-start.json";
const POLL: Duration = Duration::from_millis(20);

/// What is wrong with one validator at one moment.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Conditions {
    pub cut: bool,
    pub delay: Duration,
    pub sync_delay: Duration,
    pub skew_us: i64,
    /// What it adds to the times that it signs.
    pub shift_us: i64,
    pub equivocates: bool,
    pub denies: bool,
    pub withholds: bool,
}

/// One validator's faults.
#[derive(Debug)]
pub struct Schedule {
    faults: Vec<Fault>,
    start: OnceLock<Timestamp>,
}

impl Faults {
    /// Tells wrapped validators their faults, which do not begin until [`announce`].
    pub fn publish(&self, dir: &Path) -> io::Result<()> {
        let _absent = std::fs::remove_file(dir.join(START_FILE));
        std::fs::write(dir.join(FAULTS_FILE), serde_json::to_vec(self)?)
    }
}

/// Tells wrapped validators when the load starts.
pub fn announce(dir: &Path, start: Timestamp) -> io::Result<()> {
    tallyline_service::write_atomic(dir.join(START_FILE), start.to_string())
}

impl Schedule {
    pub fn new(faults: &Faults, node: NodeId, start: Option<Timestamp>) -> Self {
        Self {
            faults: faults.of(node).cloned().collect(),
            start: start.map(OnceLock::from).unwrap_or_default(),
        }
    }

    /// Reads the published faults, and watches for the start time. Needs a Tokio runtime.
    /// A path that adds this delay all the time.
    pub fn always_slow(delay_ms: u64) -> Self {
        let fault = serde_json::json!({"at_s": 0, "kind": "slow", "delay_ms": delay_ms});
        Self {
            faults: vec![serde_json::from_value(fault).expect("it is a fault")],
            start: Timestamp::ZERO.into(),
        }
    }

    pub fn open(dir: &Path, node: NodeId) -> Result<Arc<Self>> {
        let path = dir.join(START_FILE);
        let announced = move || Some(Timestamp(std::fs::read_to_string(&path).ok()?.parse().ok()?));
        let schedule = Arc::new(Self::new(&Faults::load(Some(&dir.join(FAULTS_FILE)))?, node, announced()));
        let waiting = schedule.clone();
        tokio::spawn(async move {
            while !waiting.faults.is_empty() && waiting.start.get().is_none() {
                tokio::time::sleep(POLL).await;
                announced().map(|start| waiting.start.set(start));
            }
        });
        Ok(schedule)
    }

    /// Whether any of its faults passes `test`.
    pub fn has(&self, test: fn(Kind) -> bool) -> bool {
        self.faults.iter().any(|fault| test(fault.kind))
    }

    pub fn now(&self) -> Conditions {
        self.at(clock::now())
    }

    pub fn at(&self, time: Timestamp) -> Conditions {
        let mut conditions = Conditions::default();
        let Some(&start) = self.start.get() else { return conditions };
        let is_on = |fault: &&Fault| {
            start + fault.begins() <= time && fault.ends().is_none_or(|ends| time < start + ends)
        };
        let (span, micros) = (|ms: f64| Duration::from_secs_f64(ms / 1e3), |ms: f64| (ms * 1e3) as i64);
        for fault in self.faults.iter().filter(is_on) {
            match fault.kind {
                Kind::Cut => conditions.cut = true,
                Kind::Slow { delay_ms } => conditions.delay += span(delay_ms),
                Kind::SlowDisk { delay_ms } => conditions.sync_delay += span(delay_ms),
                Kind::Skew { offset_ms } => conditions.skew_us += micros(offset_ms),
                Kind::Backdate { offset_ms } => conditions.shift_us -= micros(offset_ms.abs()),
                Kind::Postdate { offset_ms } => conditions.shift_us += micros(offset_ms.abs()),
                Kind::Equivocate => conditions.equivocates = true,
                Kind::Deny => conditions.denies = true,
                Kind::Withhold => conditions.withholds = true,
                _ => {}
            }
        }
        conditions
    }
}

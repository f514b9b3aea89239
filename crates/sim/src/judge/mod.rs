//! Holds a run to the promises.
//!
//! The judge knows what no participant can: who is honest, and every vote that they have signed. So it asks
//! more than whether this run's readers happened to agree. It asks whether *any* reader, shown the worst that
//! the liars could arrange, could contradict what was reported. Its arithmetic is its own.

mod amendments;
mod audit;
mod endings;
mod liveness;
mod logs;
mod money;
mod orders;
mod promise;
mod reasons;
mod reports;
mod sales;
mod votes;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{Bundle, BundleRoot, PaymentId};

use self::audit::Archived;
use self::logs::SignedLog;
pub use self::promise::{Promise, Violation};
use self::reports::{Report, Reporter};
use self::votes::Votes;
use crate::Scenario;
use crate::address::{Address, Process};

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
    /// When the first archive had each payment's proof.
    ends: BTreeMap<PaymentId, Duration>,
    money: money::Money,
    orders: orders::Orders,
    sales: sales::Sales,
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
            ends: BTreeMap::new(),
            money: Default::default(),
            orders: Default::default(),
            sales: Default::default(),
            violation: None,
            counts: BTreeMap::new(),
            scenario,
        }
    }

    /// Whether the payment at this place in a bundle is one that was signed, and valid.
    pub fn is_valid(&self, bundle: &Bundle, index: usize) -> bool {
        self.votes.is_valid(&bundle.ids()[index], &bundle.payments()[index])
    }

    /// A bundle that was sent to an honest validator.
    pub fn bundle(&self, root: &BundleRoot) -> Arc<Bundle> {
        self.bundles[root].clone()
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
}

//! Faults: what a fault file says, and who carries each kind out.
//!
//! | Kinds | Done by |
//! |---|---|
//! | `pause`, `kill`, `kill_entry_point`, `reboot`, `old_disk`, `empty_disk` | The [driver](crate::nodes::driver), from outside, to the real program. |
//! | `cut`, `slow` | A TCP [`proxy`] between the validator and its clients. Its witness stays in reach. |
//! | `skew`, `slow_disk`, `power_loss` | The clock and the disk that the [`wrapper`] gives the validator. A witness can lose power too. |
//! | `backdate`, `postdate`, `equivocate`, `deny`, `withhold` | A [`liar`] that holds the validator's keys, in front of it. |

mod kind;
mod liar;
pub mod proxy;
pub mod schedule;
#[cfg(test)]
mod tests;
pub mod wrapper;

use std::collections::BTreeSet;
use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyline_devnet::{NodeId, Plan, Role};
use tallyline_protocol::{Network, Quorum};

use crate::history::{Manifest, Outage};
use crate::usage::Usage;
pub use kind::Kind;

/// One entry of a fault file. Unknown fields are ignored.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    /// When it begins, from the start of the load.
    pub at_s: f64,
    /// How long it lasts. Without this, it never ends.
    pub for_s: Option<f64>,
    #[serde(flatten)]
    pub kind: Kind,
    #[serde(default)]
    pub validators: Vec<usize>,
    /// Gateways.
    #[serde(default)]
    pub entry_points: Vec<usize>,
    #[serde(default)]
    pub witnesses: Vec<usize>,
    #[serde(default)]
    pub archives: Vec<usize>,
    #[serde(default)]
    pub banks: Vec<usize>,
    #[serde(default)]
    pub deliveries: Vec<usize>,
}

/// A fault file.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Faults(pub Vec<Fault>);

impl Fault {
    /// When it begins.
    pub fn begins(&self) -> Duration {
        Duration::from_secs_f64(self.at_s)
    }

    /// When it ends, if it does.
    pub fn ends(&self) -> Option<Duration> {
        Duration::try_from_secs_f64(self.at_s + self.for_s?).ok()
    }

    /// The nodes that it hits.
    pub fn targets(&self) -> impl Iterator<Item = NodeId> {
        let Self { validators, entry_points, witnesses, archives, banks, deliveries, .. } = self;
        let validators = if self.kind == Kind::KillEntryPoint { &[][..] } else { validators };
        let lists = [&witnesses[..], validators, entry_points, archives, banks, deliveries];
        Role::ALL
            .into_iter()
            .zip(lists)
            .flat_map(|(role, list)| list.iter().map(move |&index| role.node(index)))
    }

    fn check(&self) -> Result<(), String> {
        let spans = match self.kind {
            Kind::Slow { delay_ms } | Kind::SlowDisk { delay_ms } => Some(delay_ms),
            Kind::OldDisk { snapshot_at_s: Some(snapshot) } if snapshot > self.at_s => {
                return Err("the snapshot must be taken before the fault".into());
            }
            Kind::OldDisk { snapshot_at_s } => snapshot_at_s,
            _ => None,
        };
        let mut times = [Some(self.at_s), self.for_s, spans].into_iter().flatten();
        if times.any(|time| Duration::try_from_secs_f64(time).is_err()) {
            return Err("a time or a delay is negative or too large".into());
        }
        let outside_only = self.kind.reaches_inside() && self.kind != Kind::PowerLoss;
        match self.targets().find(|node| node.role != Role::Validator) {
            Some(node) if outside_only => Err(format!("this kind is for validators, and it names {node}")),
            _ => Ok(()),
        }
    }
}

/// Whether this is a validator or a witness, the two whose disk the wrapper can replace.
pub fn keeps_a_log(node: &NodeId) -> bool {
    matches!(node.role, Role::Validator | Role::Witness)
}

impl Faults {
    /// Reads and checks a fault file. No file means no faults.
    pub fn load(path: Option<&Path>) -> Result<Self, Usage> {
        let Some(path) = path else { return Ok(Self::default()) };
        let text = std::fs::read_to_string(path).map_err(|error| Usage::in_file(path, error))?;
        Self::parse(&text).map_err(|reason| Usage::in_file(path, reason))
    }

    fn parse(text: &str) -> Result<Self, String> {
        let faults: Self = serde_json::from_str(text).map_err(|error| error.to_string())?;
        for (position, fault) in faults.0.iter().enumerate() {
            fault.check().map_err(|reason| format!("fault {position}: {reason}"))?;
        }
        Ok(faults)
    }

    /// Refuses faults that name a node which `plan` does not have.
    pub fn check_targets(&self, plan: &Plan) -> Result<(), Usage> {
        match self.0.iter().flat_map(Fault::targets).find(|node| node.index >= plan.count(node.role)) {
            Some(node) => Err(Usage(format!("a fault names {node}, and the network has no such node"))),
            None => Ok(()),
        }
    }

    /// How many nodes of `role` it takes for all that are named to exist.
    pub fn needed(&self, role: Role) -> usize {
        let named = self.0.iter().flat_map(Fault::targets).filter(|node| node.role == role);
        named.map(|node| node.index + 1).max().unwrap_or(0)
    }

    /// Whether `node` has to run in the wrapper.
    pub fn reach_inside(&self, node: NodeId) -> bool {
        keeps_a_log(&node) && self.of(node).any(|fault| fault.kind.reaches_inside())
    }

    /// The validators that lie at some time.
    pub fn liars(&self) -> BTreeSet<u16> {
        self.validators_where(Kind::is_lie)
    }

    /// The validators that a fault still has hold of at `time`, itself or through its witness.
    pub fn struck_at(&self, time: Duration) -> BTreeSet<u16> {
        let lasting = self.0.iter().filter(|fault| fault.ends().is_none_or(|end| time < end));
        lasting.flat_map(Fault::targets).filter(keeps_a_log).map(|node| node.index as u16).collect()
    }

    /// When the last outage ends, if these faults ever silence so many validators that the rest are no quorum.
    /// A validator that was killed counts as back when it is started again, before it can vote.
    pub fn quorum_returns(&self, quorum: Quorum) -> Option<Duration> {
        let silencing = Vec::from_iter(self.0.iter().filter(|fault| fault.kind.silences()));
        let is_out_until = |time: &Duration| {
            let lasting = |it: &&&Fault| it.begins() < *time && it.ends().is_none_or(|end| *time <= end);
            let silent = silencing.iter().filter(lasting).flat_map(|it| it.targets()).filter(keeps_a_log);
            BTreeSet::from_iter(silent.map(|node| node.index)).len() > quorum.validators() - quorum.size()
        };
        let last =
            silencing.iter().map(|fault| fault.ends().unwrap_or(Duration::MAX)).filter(is_out_until).max();
        last.filter(|&time| time < Duration::MAX)
    }

    /// What the checker must know of these faults. The clocks of `skewed` were wrong from the outset.
    pub fn manifest(
        &self,
        network: &Network,
        skewed: impl IntoIterator<Item = u16>,
        mut outages: Vec<Outage>,
    ) -> Manifest {
        let (liars, mut untimely) = (self.liars(), self.validators_where(Kind::bends_time));
        untimely.extend(skewed);
        outages.retain(|outage| !liars.contains(&outage.validator) && !untimely.contains(&outage.validator));
        Manifest { one_clock: untimely.len() <= network.quorum().byzantine(), liars, outages }
    }

    /// The last time, up to `limit`, at which a fault begins or ends.
    pub fn last_change(&self, limit: Duration) -> Duration {
        let changes = self.0.iter().flat_map(|fault| [Some(fault.begins()), fault.ends()]).flatten();
        changes.filter(|change| *change <= limit).max().unwrap_or_default()
    }

    /// The faults that hit `node`.
    pub fn of(&self, node: NodeId) -> impl Iterator<Item = &Fault> {
        self.0.iter().filter(move |fault| fault.targets().any(|target| target == node))
    }

    fn validators_where(&self, test: fn(Kind) -> bool) -> BTreeSet<u16> {
        let faults = self.0.iter().filter(|fault| test(fault.kind));
        faults.flat_map(|fault| &fault.validators).map(|&index| index as u16).collect()
    }
}

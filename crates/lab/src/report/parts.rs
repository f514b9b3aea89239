//! What each process of a run measured, in a form that can be saved on one machine and added up on another.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tallyline_protocol::{PaymentId, Timestamp};

use super::{Latencies, Played};
use crate::books::{Books, Payments};
use crate::clock::second_of;
use crate::flood::Flooded;
use crate::history::prefix;
use crate::usage::Usage;
use crate::workload::Shard;

/// One process's measurements.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Part {
    /// A fleet's.
    Paid(Box<Paid>),
    /// A full reader's.
    Watched(Box<Watched>),
    /// A machine's.
    Hosted(Hosted),
    /// An archive's.
    Archived(Archived),
    /// The attackers'.
    Flooded(Flooded),
    /// A shard's merchants'.
    Sold(Box<Sold>),
    /// The bookkeeper's.
    Balanced(Balanced),
    /// When the faults last gave the network its quorum back.
    QuorumReturned(Timestamp),
}

/// What a fleet measured.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Paid {
    /// Which share of the load it sent.
    pub shard: Shard,
    /// When the load began.
    pub start: Timestamp,
    /// When the last payment was sent or confirmed.
    pub end: Timestamp,
    /// Honest payments, by the Unix second in which they were due.
    pub seconds: BTreeMap<u64, Second>,
    /// How many honest payments got their receipts in each Unix second.
    pub completed: BTreeMap<u64, u64>,
    /// The same for their proofs of death.
    #[serde(default)]
    pub died: BTreeMap<u64, u64>,
    /// The waits of stand-alone wallets, which are in `seconds` too.
    pub standalone: Latencies,
    /// The part of each of those waits that followed the first request which no gateway refused.
    pub admitted: Latencies,
    /// How long after its due time the fleet sent each payment.
    pub lateness: Latencies,
    /// The largest stand-alone receipt.
    pub receipt_bytes: Option<usize>,
    /// For the whole scheme, its confirmed payments, and the honest ones among them that went to tills.
    pub books: Books,
    pub to_tills: Payments,
    #[serde(default)]
    pub timed: Vec<Timed>,
    /// Its counts.
    pub tally: Tally,
    /// The violations in its own history, if that was checked.
    pub violations: Option<u64>,
    /// What its own process used.
    pub process: Samples,
}

/// The honest payments that were due in one second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// How many.
    pub due: u64,
    /// From due time to verified receipt, for those that have one.
    pub waits: Latencies,
}

/// A fleet's counts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// Payments that are owed a receipt.
    pub honest: u64,
    /// Those that have one.
    pub honest_confirmed: u64,
    /// Those that have a proof of death instead, as after an outage that outlasts their deadline.
    #[serde(default)]
    pub honest_dead: u64,
    /// Those that went over HTTP.
    pub standalone: u64,
    /// Those whose proof came from an archive.
    pub from_archives: u64,
    /// Payments sent again to fill holes.
    #[serde(default)]
    pub hole_fills: u64,
    /// Times that gateways refused an honest payment, or a copy of one, for good.
    pub honest_refusals: u64,
    /// Second copies of confirmed payments that got no answer.
    pub copies_unanswered: u64,
    /// Pairs of rivals.
    pub double_spends: u64,
    /// Rivals that have a receipt.
    pub double_spends_confirmed: u64,
    /// Rivals that have a proof of death.
    #[serde(default)]
    pub double_spends_dead: u64,
    /// Forgeries and overdrafts.
    pub invalid: u64,
    /// Copies that were sent because the first went unanswered.
    pub hedges: u64,
    /// Payments that were sent again after a failure.
    pub retries: u64,
    /// Payments that a gateway refused as busy.
    pub busy: u64,
    /// The connections that stand-alone wallets opened, or tried to.
    #[serde(default)]
    pub connections_opened: u64,
    /// For how long all their requests together waited for one of this machine's sockets. Real wallets would not have.
    #[serde(default)]
    pub socket_wait_ms: u64,
}

/// What a full reader measured.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Watched {
    /// From due time to this reader's confirmation, for the fleet's honest payments, by the second they were due.
    pub payee: BTreeMap<u64, Latencies>,
    /// How far past-perfect time trailed the clock, sampled evenly, by second.
    pub past_perfect_lag: BTreeMap<u64, Latencies>,
    /// The bytes that it had received by the end of each second.
    pub received_bytes: BTreeMap<u64, u64>,
    /// The double spends that it had not confirmed when it was shown their receipts.
    pub receipts_shown: u64,
    /// The validators against which it found evidence.
    pub evidence: BTreeSet<u16>,
    /// When each validator's last gap ended.
    pub gaps: BTreeMap<u16, Timestamp>,
    /// What its own process used.
    pub process: Samples,
}

/// What one machine's nodes used.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Hosted {
    /// By node name, such as `validator-3`.
    pub nodes: BTreeMap<String, Samples>,
    /// The nodes that ended when no fault called for it, and how.
    pub crashed: Vec<String>,
    /// The validators that were started again.
    #[serde(default)]
    pub restarts: Vec<Restart>,
    /// What each delivery node counted in each Unix second.
    #[serde(default)]
    pub deliveries: BTreeMap<usize, BTreeMap<u64, NodeCounts>>,
}

/// One start of a validator after a fault.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Restart {
    /// Which validator.
    pub validator: usize,
    /// From the start of its process to its first vote, if it cast one.
    pub first_vote_ms: Option<u64>,
}

/// How far an archive had come once it had caught up with the fleet, or was given up on.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Archived {
    /// Which archive.
    pub index: usize,
    /// The payments that it had confirmed.
    pub confirmed: u64,
    /// The confirmed double spends that must be among those, lest they stand in for honest ones.
    #[serde(default)]
    pub rivals_due: u64,
    /// How long after the last receipt that was.
    pub after_load_ms: u64,
}

/// A process's use of the machine over time, across restarts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Samples(pub Vec<Sample>);

/// A time, the CPU microseconds used by then, and the bytes resident then.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample(pub Timestamp, pub u64, pub u64);

impl Part {
    /// The fleet's measurements, if that is what these are.
    pub fn paid(&self) -> Option<&Paid> {
        if let Self::Paid(paid) = self { Some(paid) } else { None }
    }

    /// Replaces `path` in one step, so that whoever copies it never gets half a file.
    pub fn save(&self, path: &Path) -> Result<()> {
        let draft = path.with_added_extension("draft");
        std::fs::write(&draft, serde_json::to_vec(self)?)
            .and_then(|()| std::fs::rename(&draft, path))
            .with_context(|| format!("cannot write {}", path.display()))
    }

    /// Reads what [`Self::save`] wrote.
    pub fn load(path: &Path) -> Result<Self, Usage> {
        let bytes = std::fs::read(path).map_err(|error| Usage::in_file(path, error))?;
        serde_json::from_slice(&bytes).map_err(|error| Usage::in_file(path, error))
    }
}

impl Paid {
    /// An honest payment that was `due` then has got its receipt `at` this time.
    pub fn count_confirmed(&mut self, due: Timestamp, at: Timestamp) {
        self.tally.honest_confirmed += 1;
        self.seconds.entry(second_of(due)).or_default().waits.record(at.since(due));
        *self.completed.entry(second_of(at)).or_default() += 1;
    }

    /// Such a payment went to a merchant that has a till.
    pub fn count_for_a_till(&mut self, id: PaymentId, at: Timestamp) {
        self.to_tills.insert(id);
        self.timed.extend(Timed::of(id, at));
    }

    /// Adds what another process of the same shard measured.
    pub fn absorb(&mut self, other: &Self) {
        self.end = self.end.max(other.end);
        other.seconds.iter().for_each(|(at, second)| self.seconds.entry(*at).or_default().absorb(second));
        for (counts, more) in [(&mut self.completed, &other.completed), (&mut self.died, &other.died)] {
            more.iter().for_each(|(at, count)| *counts.entry(*at).or_default() += count);
        }
        self.standalone.absorb(&other.standalone);
        self.admitted.absorb(&other.admitted);
        self.lateness.absorb(&other.lateness);
        self.receipt_bytes = self.receipt_bytes.max(other.receipt_bytes);
        self.books.absorb(&other.books);
        self.to_tills = self.to_tills.union(other.to_tills);
        self.timed.extend(&other.timed);
        self.tally = self.tally + other.tally;
        self.process = self.process.beside(&other.process);
    }
}

impl Second {
    /// Adds other payments that were due in the same second.
    pub fn absorb(&mut self, other: &Self) {
        self.due += other.due;
        self.waits.absorb(&other.waits);
    }
}

impl std::ops::Add for Tally {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self {
            honest: self.honest + other.honest,
            honest_confirmed: self.honest_confirmed + other.honest_confirmed,
            honest_dead: self.honest_dead + other.honest_dead,
            standalone: self.standalone + other.standalone,
            from_archives: self.from_archives + other.from_archives,
            hole_fills: self.hole_fills + other.hole_fills,
            honest_refusals: self.honest_refusals + other.honest_refusals,
            copies_unanswered: self.copies_unanswered + other.copies_unanswered,
            double_spends: self.double_spends + other.double_spends,
            double_spends_confirmed: self.double_spends_confirmed + other.double_spends_confirmed,
            double_spends_dead: self.double_spends_dead + other.double_spends_dead,
            invalid: self.invalid + other.invalid,
            hedges: self.hedges + other.hedges,
            retries: self.retries + other.retries,
            busy: self.busy + other.busy,
            connections_opened: self.connections_opened + other.connections_opened,
            socket_wait_ms: self.socket_wait_ms + other.socket_wait_ms,
        }
    }
}

impl Samples {
    /// The CPU microseconds used between two times.
    pub fn cpu_us(&self, from: Timestamp, to: Timestamp) -> f64 {
        self.cpu_us_by(to) - self.cpu_us_by(from)
    }

    /// The most bytes resident between two times, the next sample included.
    pub fn peak_rss(&self, from: Timestamp, to: Timestamp) -> u64 {
        let through = self.0.iter().take(self.0.partition_point(|sample| sample.0 < to) + 1);
        through.filter(|sample| sample.0 >= from).map(|sample| sample.2).max().unwrap_or(0)
    }

    /// This process's use and another's together.
    fn beside(&self, other: &Self) -> Self {
        let longer = if self.0.len() < other.0.len() { other } else { self };
        let both = |&Sample(at, ..): &Sample| {
            Sample(
                at,
                (self.cpu_us_by(at) + other.cpu_us_by(at)) as u64,
                self.peak_rss(at, at) + other.peak_rss(at, at),
            )
        };
        Self(longer.0.iter().map(both).collect())
    }

    fn cpu_us_by(&self, time: Timestamp) -> f64 {
        let next = self.0.partition_point(|sample| sample.0 <= time);
        match (self.0[..next].last(), self.0.get(next)) {
            (Some(before), Some(after)) => {
                let share = time.since(before.0).div_duration_f64(after.0.since(before.0));
                before.1 as f64 + share * (after.1 - before.1) as f64
            }
            (Some(only), None) | (None, Some(only)) => only.1 as f64,
            (None, None) => 0.0,
        }
    }
}

/// One payment in so many is timed both at its payer and at its till.
const TIMED_ONE_IN: u64 = 32;

/// When a payer or a till had verified one of those.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Timed(pub u64, pub Timestamp);

/// The same at a till, with the payment's timestamp and the till's first delivery node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct TimedSale(pub Timed, pub Timestamp, pub Option<usize>);

/// Some of a node's metrics, or what they grew by in some time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeCounts(BTreeMap<String, f64>);

impl Timed {
    /// The time of a payment, if it is one of the few that are timed.
    pub fn of(id: PaymentId, at: Timestamp) -> Option<Self> {
        Some(Self(prefix(&id.0), at)).filter(|it| it.0.is_multiple_of(TIMED_ONE_IN))
    }
}

impl NodeCounts {
    /// Reads the counters and the histograms' sums from a delivery node's `/metrics`.
    pub fn parse(metrics: &str) -> Self {
        Self::of(metrics, "tallyline_delivery_", |name| {
            ["_total", "_sum", "_count"].iter().any(|end| name.ends_with(end))
        })
    }

    /// Reads the wanted ones of the metrics whose names have this prefix, which it leaves out.
    pub fn of(metrics: &str, prefix: &str, is_wanted: impl Fn(&str) -> bool) -> Self {
        let count = |line: &str| {
            let (name, value) =
                line.strip_prefix(prefix)?.split_once(' ').filter(|(name, _)| is_wanted(name))?;
            Some((name.to_owned(), value.parse().ok()?))
        };
        Self(metrics.lines().filter_map(count).collect())
    }

    /// Adds what has been counted between two readings. Counts that have fallen are a new process's.
    pub fn add_growth(&mut self, before: &Self, now: &Self) {
        let is_new = now.0.iter().any(|(name, value)| *value < before.get(name));
        for (name, value) in &now.0 {
            *self.0.entry(name.clone()).or_default() +=
                if is_new { *value } else { value - before.get(name) };
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (&str, f64)> {
        self.0.iter().map(|(name, value)| (name.as_str(), *value))
    }

    pub fn get(&self, name: &str) -> f64 {
        self.0.get(name).copied().unwrap_or(0.0)
    }

    pub fn mean_ms(&self, name: &str) -> f64 {
        1e3 * self.get(&format!("{name}_seconds_sum")) / self.get(&format!("{name}_seconds_count"))
    }
}

/// What one shard's merchants measured.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sold {
    /// The shard's index.
    pub shard: u64,
    /// How many banks ran their service.
    pub banks: usize,
    /// How many tills it had open.
    pub tills: usize,
    /// How many accounts the banks opened for it.
    pub accounts: usize,
    /// How long that took, with their deposits and allowances.
    pub funding_ms: u64,
    /// Those deposits.
    pub deposits: Books,
    /// The honest payments that its tills were due, from all shards.
    pub due: u64,
    pub heard: Heard,
    pub spent: Spent,
    /// What real clients measured besides, if they played.
    #[serde(default)]
    pub clients: Option<Played>,
    /// What the processes of real tills used.
    #[serde(default)]
    pub process: Samples,
}

/// The honest payments that tills verified.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heard {
    pub payments: Payments,
    /// How many of them answered a request.
    pub requests_paid: u64,
    /// From due time to the till's verified receipt, by the Unix second in which they were due.
    pub waits: BTreeMap<u64, Latencies>,
    /// The part of those from the payment's timestamp on.
    pub after_votes: Latencies,
    /// How long a task waited for one of the tills' threads.
    pub lateness: Latencies,
    pub timed: Vec<TimedSale>,
}

/// The times that merchants spent their takings.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Spent {
    pub begun: u64,
    /// From when the last of the takings was due to an allowance that covers them, by the Unix second of the former.
    pub waits: BTreeMap<u64, Latencies>,
    pub confirmed: u64,
    /// Those confirmed payments.
    pub books: Books,
}

/// What the bookkeeper found at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Balanced {
    /// How many statements were drawn up.
    pub statements: u64,
    /// Where banks or statements differ from the payers' receipts.
    pub differences: Vec<String>,
}

impl Sold {
    /// Adds what another process of the same shard measured.
    pub fn absorb(&mut self, other: &Self) {
        self.tills += other.tills;
        self.accounts += other.accounts;
        self.funding_ms = self.funding_ms.max(other.funding_ms);
        self.deposits.absorb(&other.deposits);
        self.due += other.due;
        self.heard.absorb(&other.heard);
        self.spent.begun += other.spent.begun;
        self.spent.confirmed += other.spent.confirmed;
        self.spent.books.absorb(&other.spent.books);
        other
            .spent
            .waits
            .iter()
            .for_each(|(at, waits)| self.spent.waits.entry(*at).or_default().absorb(waits));
        self.process = self.process.beside(&other.process);
        other.clients.iter().for_each(|it| self.clients.get_or_insert_default().absorb(it));
    }

    /// All that this shard did to the books, given what its fleet paid.
    pub fn books(&self, paid: &Paid) -> Books {
        let mut books = self.deposits.clone();
        books.absorb(&self.spent.books);
        books.absorb(&paid.books);
        books
    }
}

impl Heard {
    /// Adds what other tills heard.
    pub fn absorb(&mut self, other: &Self) {
        self.payments = self.payments.union(other.payments);
        self.requests_paid += other.requests_paid;
        self.after_votes.absorb(&other.after_votes);
        self.timed.extend(&other.timed);
        self.lateness.absorb(&other.lateness);
        other.waits.iter().for_each(|(second, waits)| self.waits.entry(*second).or_default().absorb(waits));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_whose_files_differ_only_after_a_dot_can_save_at_once() {
        let folder = tempfile::tempdir().unwrap();
        std::thread::scope(|scope| {
            for path in ["127.0.0.1", "127.0.0.2"].map(|host| folder.path().join(host)) {
                scope.spawn(move || {
                    (0..300).for_each(|_| Part::Hosted(Default::default()).save(&path).unwrap())
                });
            }
        });
    }
}

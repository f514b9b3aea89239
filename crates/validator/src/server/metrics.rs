//! What an operator can see of a validator.

use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge, histogram::Histogram};
use tallyline_protocol::{BankIndex, Network, Sequence};
use tallyline_service::Monitor;

use super::pruning::Pruned;
use crate::rules::Stamper;

/// From this share of its limit on, a bank's outflow raises the alert.
const HIGH_OUTFLOW_PERCENT: u64 = 50;

pub(super) struct Metrics {
    pub(super) monitor: Monitor,
    pub(super) payments: Counter,
    pub(super) noes: Counter,
    pub(super) proposals: Counter,
    pub(super) later_votes: Gauge,
    pub(super) later_quota_used_percent: Gauge,
    pub(super) stamps: Counter,
    pub(super) seals: Counter,
    pub(super) gaps: Counter,
    pub(super) refusals: Counter,
    pub(super) bad_bundles: Counter,
    pub(super) waiting_payments: Gauge,
    pub(super) next_sequence: Gauge,
    pub(super) first_sequence: Gauge,
    pub(super) unarchived_seals: Gauge,
    pub(super) excused_archives: Gauge,
    pub(super) accounts: Gauge,
    pub(super) busy_holes: Gauge,
    pub(super) quota_used_percent: Gauge,
    outflow_used_percent: Family<[(&'static str, u16); 1], Gauge>,
    banks_with_high_outflow: Gauge,
    /// The banks that it counts.
    high_outflows: Vec<BankIndex>,
    pub(super) clients: Gauge,
    pub(super) verify_threads: Gauge,
    pub(super) free_bytes: Gauge,
    pub(super) clock_alarm: Gauge,
    pub(super) witness_connected: Gauge,
    pub(super) queue_seconds: Histogram,
    pub(super) answer_seconds: Histogram,
    pub(super) verify_seconds: Histogram,
    pub(super) sync_seconds: Histogram,
    pub(super) witness_seconds: Histogram,
}

impl Metrics {
    /// The log now starts at `first`.
    pub(super) fn show_pruned(&self, pruned: &Pruned, first: Sequence) {
        self.first_sequence.set(first.0 as i64);
        self.unarchived_seals.set(pruned.unarchived as i64);
        self.free_bytes.set(i64::try_from(pruned.free_bytes).unwrap_or(i64::MAX));
    }

    pub(super) fn new(monitor: &Monitor) -> Self {
        Self {
            monitor: monitor.clone(),
            payments: monitor.counter("validator_payments", "Payments that got a yes in round 0"),
            noes: monitor.counter("validator_noes", "Noes signed in round 0, logged or not"),
            proposals: monitor.counter("validator_proposals", "Proposals answered"),
            later_votes: monitor
                .gauge("validator_later_votes", "Votes of later rounds that no floor has passed"),
            later_quota_used_percent: monitor.gauge(
                "validator_later_quota_used_percent",
                "How much of its part of `later_votes` the fullest archive or bank has",
            ),
            stamps: monitor.counter("validator_stamps", "Bundles stamped"),
            seals: monitor.counter("validator_seals", "Seals released, heartbeats included"),
            gaps: monitor.counter("validator_gaps", "Seals that declared a gap"),
            refusals: monitor.counter("validator_refusals", "Valid payments that got no vote"),
            bad_bundles: monitor.counter("validator_bad_bundles", "Bundles refused whole"),
            waiting_payments: monitor
                .gauge("validator_waiting_payments", "Payments whose signatures are waiting to be checked"),
            next_sequence: monitor.gauge("validator_next_sequence", "The sequence number of the next seal"),
            first_sequence: monitor.gauge("validator_first_sequence", "The oldest seal retained"),
            excused_archives: monitor.gauge(
                "validator_excused_archives",
                "Archives that do not answer, and that a start will not wait for",
            ),
            unarchived_seals: monitor.gauge(
                "validator_unarchived_seals",
                "Seals that cannot be pruned until more archives hold them",
            ),
            accounts: monitor.gauge("validator_accounts", "Accounts with a stamped range"),
            busy_holes: monitor
                .gauge("validator_busy_holes", "Holes of the accounts that have more than 32 ranges"),
            quota_used_percent: monitor
                .gauge("validator_quota_used_percent", "How much of `ranges_a_bank` the fullest bank has"),
            outflow_used_percent: monitor.register(
                "validator_outflow_used_percent",
                "How much a bank has used of its limit on payments to other banks; not shown on a closed network",
                Family::default(),
            ),
            banks_with_high_outflow: monitor.gauge(
                "validator_banks_with_high_outflow",
                "Banks that have used half of their limit on payments to other banks; the log names them",
            ),
            high_outflows: Vec::new(),
            clients: monitor.gauge("validator_clients", "Connected clients"),
            verify_threads: monitor
                .gauge("validator_verify_threads", "The most threads that may check signatures at once"),
            free_bytes: monitor.gauge("validator_disk_free_bytes", "Room left on the log's disk"),
            clock_alarm: monitor.gauge(
                "validator_clock_alarm",
                "1 while the wall clock disagrees with the witness's, or the log is ahead of it",
            ),
            witness_connected: monitor.gauge("validator_witness_connected", "1 while the witness is in step"),
            queue_seconds: monitor
                .histogram("validator_queue_seconds", "From reading a bundle to the start of its check"),
            answer_seconds: monitor
                .histogram("validator_answer_seconds", "From reading a bundle to its answer"),
            verify_seconds: monitor.histogram("validator_verify_seconds", "Checking one batch of bundles"),
            sync_seconds: monitor
                .histogram("validator_sync_seconds", "From making an entry to its local fsync"),
            witness_seconds: monitor
                .histogram("validator_witness_seconds", "From making an entry to its witness's"),
        }
    }

    /// Anyone may read a validator's metrics, so a closed network's name no bank and no amount. Its log does.
    pub(super) fn show_outflows(&mut self, stamper: &Stamper, network: &Network) {
        let were_high = std::mem::take(&mut self.high_outflows);
        for (bank, _) in network.banks() {
            let label = [("bank", bank.0)];
            let Some(limit) = network.outflow_limit(bank) else {
                self.outflow_used_percent.remove(&label);
                continue;
            };
            let used_percent = stamper.memory().outflow_used_percent(bank, limit);
            if !network.is_closed() {
                self.outflow_used_percent.get_or_create(&label).set(used_percent as i64);
            }
            if used_percent >= HIGH_OUTFLOW_PERCENT {
                self.high_outflows.push(bank);
                if !were_high.contains(&bank) {
                    tracing::warn!(
                        bank = bank.0,
                        used_percent,
                        "a bank has used half of its limit on outflow"
                    );
                }
            }
        }
        self.banks_with_high_outflow.set(self.high_outflows.len() as i64);
    }

    pub(super) fn show(&self, stamper: &Stamper) {
        if self.clock_alarm.set(i64::from(stamper.clock_alarm())) == 0 && stamper.clock_alarm() {
            tracing::error!(
                "the wall clock disagrees with the witness's, or the log is ahead of it; `/ready` says which"
            );
        }
        self.next_sequence.set(stamper.published().0 as i64);
        self.accounts.set(stamper.memory().accounts() as i64);
        self.later_votes.set(stamper.memory().later_votes() as i64);
        self.later_quota_used_percent.set(stamper.memory().later_quota_used_percent() as i64);
        self.busy_holes.set(stamper.memory().busy_holes() as i64);
        self.quota_used_percent.set(stamper.memory().quota_used_percent() as i64);
    }
}

//! How the archive is doing just now: its readiness, its metrics, and its contact with each validator.

use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use tallyline_api::archive::{Gap, Status, ValidatorStatus};
use tallyline_protocol::{Network, Timestamp, ValidatorSet};
use tallyline_service::{Clock, Monitor, SystemClock};

use crate::completeness::Completeness;
use crate::store::Store;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// How records have been arriving from one validator.
#[derive(Clone, Copy, Default)]
pub(crate) struct Contact {
    pub connected: bool,
    /// When its last record was taken, and how far that record's timestamp was ahead of our clock, in µs.
    pub last: Option<(Instant, i64)>,
}

pub(crate) struct Metrics {
    pub monitor: Monitor,
    pub contacts: Mutex<Vec<Contact>>,
    /// The validators whose logs are arriving, and up to date.
    pub live: Mutex<ValidatorSet>,
    pub completeness: Completeness,
    pub reviews: Counter,
    pub resent: Counter,
    pub proposed: Counter,
    pub stranded: Counter,
    pub open_bundles: Gauge,
    pub long_searches: Gauge,
    pub bundles_in_doubt: Gauge,
    pub review_lag_ms: Gauge,
    pub peers_not_copied: Gauge,
    pub unrecalled_payments: Gauge,
    pub stuck_logs: Gauge,
    pub scrubs: Counter,
    pub damaged: Gauge,
    pub cold_failing: Gauge,
    pub cold_bytes: Gauge,
    pub cold_index_bytes: Gauge,
    pub disk_free_bytes: Gauge,
    pub query_seconds: Histogram,
    confirmed: Counter,
    rate: Gauge,
    journal_bytes: Gauge,
    lag_ms: Gauge,
    past_perfect_lag_ms: Gauge,
    connected: Gauge,
    accused: Gauge,
    /// A float, since the sum of many amounts can outgrow 64 bits.
    net_positions: Family<[(&'static str, usize); 1], Gauge<f64, AtomicU64>>,
}

impl Metrics {
    pub fn new(network: &Network) -> Self {
        let monitor = Monitor::new();
        let gauge = |name: &str, help| monitor.gauge(&format!("archive_{name}"), help);
        let counter = |name: &str, help| monitor.counter(&format!("archive_{name}"), help);
        Self {
            contacts: Mutex::new(vec![Contact::default(); network.quorum().validators()]),
            completeness: Completeness::new(network.quorum(), monitor.clone(), Instant::now()),
            reviews: counter("reviews", "Looks at bundles that did not simply get their quorum"),
            resent: counter("resent_payments", "Pending payments offered to validators again"),
            proposed: counter("proposed_payments", "Payments for which a later round was proposed"),
            stranded: counter("stranded_payments", "Open payments found to lie below a floor that their bank has set"),
            live: Mutex::default(),
            open_bundles: gauge("open_bundles", "Bundles with a payment whose fate is open"),
            long_searches: gauge("long_searches", "Payments that wait for a long search for their rivals"),
            bundles_in_doubt: gauge(
                "bundles_in_doubt",
                "Bundles with a payment that skipped votes may have confirmed",
            ),
            review_lag_ms: gauge("review_lag_ms", "How overdue the next look at an open bundle is"),
            peers_not_copied: gauge("peers_not_copied", "Other archives whose history has not all been copied since the start"),
            unrecalled_payments: gauge("unrecalled_payments", "Payments from before the start that a missing log or archive may confirm"),
            stuck_logs: gauge("stuck_logs", "Logs that stand still at a record that nobody gives, though later ones exist"),
            scrubs: counter("scrubs", "Times that all of the journal that is on the local disk has been reread and found sound"),
            damaged: gauge("damaged", "Whether damage to the journal has been found and not yet mended"),
            cold_failing: gauge("cold_failing", "Whether the last attempt to move history to cold storage, or to list it, failed"),
            cold_bytes: gauge("cold_bytes", "How much of the journal a new disk would get back from cold storage"),
            cold_index_bytes: gauge("cold_index_bytes", "How much of the journal the index in cold storage covers"),
            query_seconds: monitor.histogram("archive_query_seconds", "Time to answer about one payment"),
            confirmed: counter("confirmed_payments", "Payments confirmed, ever"),
            rate: gauge("payments_per_second", "Payments confirmed in the last second"),
            disk_free_bytes: gauge("disk_free_bytes", "Room left on the journal's disk"),
            journal_bytes: gauge("journal_bytes", "The size of the journal"),
            lag_ms: gauge("lag_ms", "The age of the time up to which a quorum of logs is held"),
            past_perfect_lag_ms: gauge("past_perfect_lag_ms", "The age of the past-perfect point"),
            connected: gauge("connected_validators", "Validators that the archive has a link to"),
            accused: gauge("accused_validators", "Validators that the archive holds evidence against"),
            net_positions: monitor.register_private(
                "archive_net_position",
                "What a bank's accounts have ever received from other banks, less what they have paid to them",
                Family::default(),
            ),
            monitor,
        }
    }

    pub fn is_ready(&self) -> bool {
        self.completeness.was_complete()
    }

    /// It never returns. It must run where nothing waits for the disk, or the metrics would stand still just when the disk does.
    pub async fn keep_sampling(&self, store: &Store) {
        let mut sampled = None;
        loop {
            let now = Instant::now();
            self.sample(store, SystemClock.now(), sampled.replace(now).map(|before| now - before));
            self.completeness.publish(store.why_not_whole().as_deref(), Instant::now());
            tokio::time::sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Updates the metrics that follow from the store, `elapsed` after the last call if there was one.
    fn sample(&self, store: &Store, now: Timestamp, elapsed: Option<Duration>) {
        let status = self.status(store, now);
        let confirmed = status.confirmed - self.confirmed.get();
        self.confirmed.inc_by(confirmed);
        self.rate.set(elapsed.map_or(0, |elapsed| (confirmed as f64 / elapsed.as_secs_f64()) as i64));
        self.journal_bytes.set(store.summary.read().end.0 as i64);
        self.lag_ms.set(now.since(status.caught_up_to).as_millis() as i64);
        self.past_perfect_lag_ms.set(now.since(status.past_perfect).as_millis() as i64);
        self.connected.set(status.validators.iter().filter(|it| it.connected).count() as i64);
        self.accused.set(status.validators.iter().filter(|it| !it.evidence.is_empty()).count() as i64);
        for (bank, totals) in store.summary.read().banks.iter().enumerate() {
            let net = totals.received.cast_signed() - totals.paid.cast_signed();
            self.net_positions.get_or_create(&[("bank", bank)]).set(net as f64);
        }
    }

    pub fn status(&self, store: &Store, now: Timestamp) -> Status {
        let (quorum, contacts) = (store.network.quorum(), self.contacts.lock().clone());
        let mut offsets: Vec<_> = contacts.iter().filter_map(|contact| Some(contact.last?.1)).collect();
        offsets.sort_unstable();
        let median = offsets.get(offsets.len() / 2).copied().unwrap_or(0);
        let in_doubt = store.recall.read().in_doubt;
        let summary = store.summary.read();
        let validators = store.network.validators().zip(&summary.validators).zip(contacts);
        let validators = validators.map(|(((index, info), log), contact)| ValidatorStatus {
            index,
            name: info.name.clone(),
            connected: contact.connected,
            next: log.next(),
            head: log.time(),
            whole_since: log.whole_since,
            lag_ms: contact.last.map(|(at, _)| at.elapsed().as_millis() as u64),
            skew_ms: contact.last.map(|(_, offset)| offset.saturating_sub(median) / 1000),
            gap_count: log.gap_count,
            gaps: log.gaps.iter().map(|gap| Gap { from: gap.from, to: gap.to }).collect(),
            evidence: log.evidence.iter().map(|(kind, _)| kind.clone()).collect(),
        });
        Status {
            ready: self.is_ready(),
            now,
            caught_up_to: summary.caught_up_to(quorum),
            horizon: summary.horizon(quorum).max(in_doubt),
            past_perfect: quorum.past_perfect(&summary.head_times()),
            confirmed: summary.confirmed,
            dead: summary.dead,
            payments_per_second: self.rate.get() as u64,
            open_bundles: self.open_bundles.get() as u64,
            validators: validators.collect(),
        }
    }
}

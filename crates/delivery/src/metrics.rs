//! What a delivery node counts, and when it is ready.

use std::time::Duration;

use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;
use tallyline_service::Monitor;

use crate::shelf::Holdings;

/// A lag below this is only the machine's jitter.
const SLIGHT_LAG: Duration = Duration::from_millis(40);

pub(crate) struct Metrics {
    pub monitor: Monitor,
    pub gateways: Gauge,
    pub archives: Gauge,
    pub peers: Gauge,
    pub streams: Gauge,
    pub from_gateways: Counter,
    pub from_archives: Counter,
    pub handed_in: Counter,
    pub false_parcels: Counter,
    pub receipts_sent: Counter,
    pub receipts_hedged: Counter,
    pub ids_sent: Counter,
    pub gaps: Counter,
    pub streams_opened: Counter,
    pub streams_held: Counter,
    pub passes_unjudged: Counter,
    pub expiries_sent: Counter,
    pub expiries_unsigned: Counter,
    pub archive_requests: Counter,
    pub archive_questions: Counter,
    pub archive_silences: Counter,
    pub ask: Histogram,
    pub fetches: Counter,
    pub exoduses: Counter,
    pub sent_on: Counter,
    pub hear: Histogram,
    check: Histogram,
    usual_check: Mutex<Duration>,
    pub send: Histogram,
    lag_ms: Gauge,
    held_bytes: Gauge,
    held_ms: Gauge,
}

/// Counts in a gauge for as long as it lives.
pub(crate) struct Counted(Gauge);

impl Metrics {
    pub fn new() -> Self {
        let monitor = Monitor::new();
        Self {
            gateways: monitor.gauge("delivery_gateways", "Gateways that the node hears from"),
            archives: monitor.gauge("delivery_archives", "Archives that the node hears from"),
            peers: monitor.gauge("delivery_peers", "Other delivery nodes that the node hears from"),
            streams: monitor.gauge("delivery_streams", "Open streams of tills and banks"),
            from_gateways: monitor.counter("delivery_from_gateways", "Payments that a gateway brought first"),
            from_archives: monitor
                .counter("delivery_from_archives", "Payments that had to be fetched from an archive"),
            handed_in: monitor
                .counter("delivery_handed_in", "Payments handed in to an archive that had not named them"),
            false_parcels: monitor.counter(
                "delivery_false_parcels",
                "Times that a gateway or an archive sent what did not verify",
            ),
            receipts_sent: monitor.counter("delivery_receipts_sent", "Payments sent with their votes"),
            receipts_hedged: monitor.counter(
                "delivery_receipts_hedged",
                "Payments sent besides, because another node was late with them",
            ),
            ids_sent: monitor.counter("delivery_ids_sent", "Payments sent as ids only"),
            gaps: monitor.counter(
                "delivery_gaps",
                "Times that a client was too far behind, and was sent to the archives",
            ),
            streams_opened: monitor.counter("delivery_streams_opened", "Streams that clients have opened"),
            streams_held: monitor.counter(
                "delivery_streams_held",
                "Streams that waited over a second for their passes to be judged",
            ),
            passes_unjudged: monitor
                .counter("delivery_passes_unjudged", "Times that too few archives could judge a pass"),
            expiries_sent: monitor
                .counter("delivery_expiries_sent", "Expiries whose statements a till was sent"),
            expiries_unsigned: monitor
                .counter("delivery_expiries_unsigned", "Expiries that too few archives signed"),
            archive_requests: monitor
                .counter("delivery_archive_requests", "Requests to an archive about passes or expiries"),
            archive_questions: monitor
                .counter("delivery_archive_questions", "The passes and expiries in those requests"),
            archive_silences: monitor.counter(
                "delivery_archive_silences",
                "Such requests that failed while their answers were still needed",
            ),
            ask: monitor
                .histogram("delivery_ask_seconds", "From asking the archives until enough have answered"),
            fetches: monitor.counter("delivery_fetches", "Requests for receipts that no stream had brought"),
            exoduses: monitor.counter(
                "delivery_exoduses",
                "Times that a crowd of another node's tills fetched here at once",
            ),
            sent_on: monitor.counter(
                "delivery_sent_on",
                "Streams that were ended because this node was as late as the till's other one",
            ),
            hear: monitor
                .histogram("delivery_hear_seconds", "From a bundle's timestamp until its receipts are held"),
            check: monitor.histogram("delivery_check_seconds", "The part of that from their arrival on"),
            usual_check: Mutex::default(),
            send: monitor.histogram(
                "delivery_send_seconds",
                "From then until a till's page is made, for a sample of the pages",
            ),
            lag_ms: monitor.gauge("delivery_lag_ms", "How long streams have lately waited for a core"),
            held_bytes: monitor.gauge("delivery_held_bytes", "The memory that receipts take"),
            held_ms: monitor.gauge("delivery_held_ms", "The age of the oldest receipt that is held"),
            monitor,
        }
    }

    /// A parcel has been shelved this long after it came.
    pub fn handle_checked(&self, took: Duration) {
        self.check.observe(took.as_secs_f64());
        let mut usual = self.usual_check.lock();
        *usual = (*usual * 63 + took) / 64;
    }

    /// The mean of those times, over the last few dozen parcels.
    pub fn usual_check(&self) -> Duration {
        *self.usual_check.lock()
    }

    /// The lag rises at once, and falls over about a second.
    pub fn handle_lag(&self, waited: Duration) {
        self.lag_ms.set(waited.max(self.lag() * 19 / 20).as_millis() as i64);
    }

    /// How much of the lag shows that the node is short of time.
    pub fn serious_lag(&self) -> Duration {
        self.lag().saturating_sub(SLIGHT_LAG)
    }

    fn lag(&self) -> Duration {
        Duration::from_millis(self.lag_ms.get().unsigned_abs())
    }

    /// A node that hears from nobody would keep its clients waiting in vain, so it is not ready.
    pub fn show(&self, holdings: Holdings) {
        self.held_bytes.set(holdings.bytes as i64);
        self.held_ms.set(holdings.age.as_millis() as i64);
        if self.gateways.get() + self.archives.get() > 0 {
            self.monitor.set_ready();
        } else {
            self.monitor.set_not_ready(
                "it hears from no gateway and no archive; their network files must list this node",
            );
        }
    }
}

impl Counted {
    pub fn new(gauge: &Gauge) -> Self {
        gauge.inc();
        Self(gauge.clone())
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.dec();
    }
}

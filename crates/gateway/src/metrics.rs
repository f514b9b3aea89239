//! What a gateway tells its operator.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use tallyline_protocol::Quorum;
use tallyline_relay::{Measure, Relay, Stage};
use tallyline_service::Monitor;

pub(crate) struct Metrics {
    request: Histogram,
    queue: Histogram,
    screen: Histogram,
    forward: Histogram,
    wait: Histogram,
    pack: Histogram,
    send: Histogram,
    answers: Histogram,
    check: Histogram,
    path: Histogram,
    whole: Histogram,
    reply: Histogram,
    bundle_payments: Histogram,
    joined: Counter,
    confirmed: Counter,
    dead: Counter,
    invalid: Counter,
    forwarded: Counter,
    moved: Counter,
    faltered: Counter,
    parked: Counter,
    shed: Counter,
    unconfirmed: Counter,
    checked_votes: Counter,
    skipped: Counter,
    sent_late: Counter,
    fetched: Counter,
    distrusted: Counter,
}

impl Metrics {
    pub fn new(monitor: &Monitor) -> Self {
        let stage = |name, help| stage(monitor, name, help);
        let counter = |name, help| monitor.counter(&format!("gateway_{name}"), help);
        let sizes = Histogram::new(exponential_buckets(1.0, 2.0, 11));
        Self {
            request: stage("request", "From reading one posted payment to having its answer"),
            queue: stage("queue", "From a client's handing over payments to the relay's taking them"),
            screen: stage("screen", "From the arrival of a batch's oldest payment to its forwarding"),
            forward: stage("forward", "From forwarding a batch's oldest payment to a bundler's proof"),
            wait: stage("wait", "From the arrival of a bundle's oldest payment to its cut"),
            pack: stage("pack", "Checking and packing a bundle's payments"),
            send: stage("send", "Encrypting a bundle and writing it to every validator's link"),
            answers: stage("answers", "From sending a bundle to a quorum's answers"),
            check: stage("check", "From a quorum's answers to a bundle's first receipts"),
            path: stage("path", "What a bundle is believed to take with no queue, and at least 200 ms"),
            whole: stage("bundle", "From the arrival of a bundle's oldest payment to its last reply"),
            reply: stage("reply", "From making replies until the last of their clients' tasks has its own"),
            bundle_payments: monitor.register("gateway_bundle_payments", "Payments in a bundle", sizes),
            joined: counter("joined_payments", "Submissions of a payment that was already in hand"),
            confirmed: counter("confirmed_payments", "Payments that got a receipt"),
            dead: counter("dead_payments", "Payments that got a proof of death"),
            invalid: counter("invalid_payments", "Payments that were invalid"),
            forwarded: counter("forwarded_payments", "Payments that went to another gateway to be bundled"),
            moved: counter("moved_payments", "Payments that were taken from a bundler that had stopped"),
            faltered: counter(
                "bundler_stalls",
                "Times that new payments began to avoid a bundler that was late with a sign of life",
            ),
            parked: counter(
                "parked_payments",
                "New payments that found no room in time, and joined the backlog",
            ),
            shed: counter("shed_payments", "Payments that were told to retry because the gateway was busy"),
            unconfirmed: counter(
                "unconfirmed_payments",
                "Valid payments that were refused or left short of votes",
            ),
            checked_votes: counter("checked_votes", "Votes whose signatures were checked"),
            skipped: counter(
                "skipped_bundles",
                "New bundles kept from a validator that had no link or no room",
            ),
            sent_late: counter("late_bundles", "Bundles sent to a validator that had been skipped"),
            fetched: counter("body_requests", "Requests for an earlier bundle that holds a retried payment"),
            distrusted: counter(
                "false_answers",
                "False votes and bodies from validators, and false proofs from bundlers",
            ),
        }
    }

    pub fn take(&self, measure: Measure) {
        let (counter, count) = match measure {
            Measure::Took(stage, duration) => return self.stage(stage).observe(duration.as_secs_f64()),
            Measure::Bundled(payments) => return self.bundle_payments.observe(payments as f64),
            Measure::Joined(count) => (&self.joined, count),
            Measure::Confirmed(count) => (&self.confirmed, count),
            Measure::Dead(count) => (&self.dead, count),
            Measure::Invalid(count) => (&self.invalid, count),
            Measure::Forwarded(count) => (&self.forwarded, count),
            Measure::Moved(count) => (&self.moved, count),
            Measure::BundlerFaltered => (&self.faltered, 1),
            Measure::Parked(count) => (&self.parked, count),
            Measure::Shed(count) => (&self.shed, count),
            Measure::Unconfirmed(count) => (&self.unconfirmed, count),
            Measure::CheckedVotes(count) => (&self.checked_votes, count),
            Measure::Skipped(count) => (&self.skipped, count),
            Measure::SentLate => (&self.sent_late, 1),
            Measure::Fetched => (&self.fetched, 1),
            Measure::Distrusted(_) | Measure::DistrustedBundler(_) => (&self.distrusted, 1),
        };
        counter.inc_by(count as u64);
    }

    fn stage(&self, stage: Stage) -> &Histogram {
        match stage {
            Stage::Request => &self.request,
            Stage::Queue => &self.queue,
            Stage::Screen => &self.screen,
            Stage::Forward => &self.forward,
            Stage::Wait => &self.wait,
            Stage::Pack => &self.pack,
            Stage::Send => &self.send,
            Stage::Answers => &self.answers,
            Stage::Check => &self.check,
            Stage::Path => &self.path,
            Stage::Whole => &self.whole,
            Stage::Reply => &self.reply,
        }
    }
}

/// A histogram with the usual buckets and three between each two, since a payment's aim lies within a doubling of its round trip.
pub(crate) fn stage(monitor: &Monitor, name: &str, help: &str) -> Histogram {
    let buckets =
        exponential_buckets(0.00025, 2.0, 16).flat_map(|bound| [1.0, 1.25, 1.5, 1.75].map(|it| it * bound));
    monitor.register(&format!("gateway_{name}_seconds"), help, Histogram::new(buckets))
}

/// Keeps the gateway ready while a quorum answers on its links.
pub(crate) async fn report_readiness(monitor: &Monitor, quorum: Quorum, relay: &Relay) {
    let gauge = monitor.gauge("gateway_connected_validators", "Validators that have a link");
    // Only `changes` need be awaited, since it is also notified whenever a link begins or ends.
    let (links, mut changes) = (relay.watch_connected(), relay.watch_answering());
    loop {
        let (answering, needed) = (*changes.borrow_and_update(), quorum.size());
        let connected = *links.borrow();
        gauge.set(connected as i64);
        if answering >= needed {
            monitor.set_ready();
        } else if connected >= needed {
            monitor.set_not_ready(format!(
                "{answering} of the {connected} connected validators answer, and a quorum is {needed}"
            ));
        } else {
            monitor.set_not_ready(format!("{connected} validators are connected, and a quorum is {needed}"));
        }
        if changes.changed().await.is_err() {
            return;
        }
    }
}

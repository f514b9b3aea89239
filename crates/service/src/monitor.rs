//! How a node says how it is doing: `/metrics` for Prometheus, and `/ready`.

use std::sync::Arc;

use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use axum::{Extension, Router};
use parking_lot::Mutex;
use prometheus_client::encoding::text::{encode, encode_registry};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::{Metric, Registry};
use tallyline_protocol::Viewer;

use crate::Problem;
use crate::doors::Visitor;
use crate::http::Expiry;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The version of this program.
pub const VERSION: &str = env!("CARGO_PKG_VERSION");
/// The header in which `/ready` gives it.
pub const VERSION_HEADER: &str = "tallyline-version";

/// A node's metrics and readiness, shared by all its clones. Every metric's name gets the prefix `tallyline_`.
#[derive(Debug, Clone)]
pub struct Monitor {
    registry: Arc<Mutex<Registry>>,
    /// Metrics that a closed network shows only to its members.
    private: Arc<Mutex<Registry>>,
    readiness: Arc<Mutex<Result<(), String>>>,
    ready: Gauge,
    certificate_expiry: Gauge,
    dropped_log_lines: Gauge,
}

impl Monitor {
    /// A node that is not ready yet.
    pub fn new() -> Self {
        let monitor = Self {
            registry: Arc::new(Mutex::new(Registry::with_prefix("tallyline"))),
            private: Arc::new(Mutex::new(Registry::with_prefix("tallyline"))),
            readiness: Arc::new(Mutex::new(Err("starting".to_owned()))),
            ready: Gauge::default(),
            certificate_expiry: Gauge::default(),
            dropped_log_lines: Gauge::default(),
        };
        crate::http::traffic::register(&mut monitor.registry.lock());
        monitor.register("ready", "1 while the node is ready", monitor.ready.clone());
        let help = "When the certificate that is being served expires, in Unix time; 0 without TLS";
        monitor.register("certificate_expiry_seconds", help, monitor.certificate_expiry.clone());
        let help = "Lines of the log that were dropped because nothing was reading stderr";
        monitor.register("dropped_log_lines", help, monitor.dropped_log_lines.clone());
        monitor
    }

    /// Registers any metric and hands it back.
    pub fn register<M: Metric + Clone>(&self, name: &str, help: &str, metric: M) -> M {
        self.registry.lock().register(name, help, metric.clone());
        metric
    }

    /// The same for one that is made of amounts. A closed network shows it only to a member's pass.
    pub fn register_private<M: Metric + Clone>(&self, name: &str, help: &str, metric: M) -> M {
        self.private.lock().register(name, help, metric.clone());
        metric
    }

    /// A new counter. Its name is shown with the suffix `_total`.
    pub fn counter(&self, name: &str, help: &str) -> Counter {
        self.register(name, help, Counter::default())
    }

    /// A new gauge.
    pub fn gauge(&self, name: &str, help: &str) -> Gauge {
        self.register(name, help, Gauge::default())
    }

    /// A new histogram of durations in seconds, with buckets from 0.25 ms to 8 s.
    pub fn histogram(&self, name: &str, help: &str) -> Histogram {
        self.register(name, help, Histogram::new(exponential_buckets(0.00025, 2.0, 16)))
    }

    /// Says that the node is doing its job.
    pub fn set_ready(&self) {
        self.set(Ok(()));
    }

    /// Says that the node is not doing its job, and why, in words for its operator.
    pub fn set_not_ready(&self, reason: impl Into<String>) {
        self.set(Err(reason.into()));
    }

    /// Ready, or the reason why not.
    pub fn readiness(&self) -> Result<(), String> {
        self.readiness.lock().clone()
    }

    /// Every metric, in the OpenMetrics text format.
    pub fn encode(&self) -> String {
        self.encode_for(Viewer::Member, None)
    }

    /// The same for a client, who gets nothing from a node whose certificate has expired.
    fn readiness_with(&self, expiry: Option<Expiry>) -> Result<(), String> {
        if expiry.is_some_and(Expiry::has_passed) {
            return Err("its TLS certificate has expired; renew the files that `tls` names".to_owned());
        }
        self.readiness()
    }

    fn encode_for(&self, viewer: Viewer, expiry: Option<Expiry>) -> String {
        self.ready.set(self.readiness_with(expiry).is_ok().into());
        self.certificate_expiry.set(expiry.map_or(0, |it| it.0.as_secs() as i64));
        self.dropped_log_lines.set(crate::logging::dropped_lines() as i64);
        let mut text = String::new();
        let private = (viewer == Viewer::Member).then_some(&self.private);
        let written = private.iter().try_for_each(|private| encode_registry(&mut text, &private.lock()));
        written.and(encode(&mut text, &self.registry.lock())).expect("writing to a string cannot fail");
        text
    }

    /// The routes `/metrics` and `/ready`.
    pub fn router(&self) -> Router {
        let monitor = self.clone();
        let metrics = async move |visitor: Visitor, expiry: Option<Extension<Expiry>>| {
            ([(CONTENT_TYPE, OPEN_METRICS)], monitor.encode_for(visitor.0, expiry.map(|it| it.0)))
        };
        self.ready_route().route("/metrics", get(metrics))
    }

    /// `/ready` alone, for a server that has no metrics.
    pub fn ready_route(&self) -> Router {
        let monitor = self.clone();
        let ready = async move |expiry: Option<Extension<Expiry>>| {
            let readiness = monitor.readiness_with(expiry.map(|it| it.0));
            let answer =
                readiness.map(|()| "ready\n").map_err(|reason| Problem::unavailable("not_ready", reason));
            ([(VERSION_HEADER, VERSION)], answer)
        };
        Router::new().route("/ready", get(ready))
    }

    fn set(&self, readiness: Result<(), String>) {
        let mut current = self.readiness.lock();
        // A reason may hold a count that changes all the time, so only a change of state is logged.
        match (&*current, &readiness) {
            (Err(_), Ok(())) => tracing::info!("ready"),
            (Ok(()), Err(reason)) => tracing::warn!(reason, "not ready"),
            _ => {}
        }
        *current = readiness;
    }
}

impl Default for Monitor {
    fn default() -> Self {
        Self::new()
    }
}

//! How many connections and requests this process has been sent, for its `/metrics`.

use std::sync::LazyLock;

use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, EncodeMetric};
use prometheus_client::metrics::MetricType;
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::registry::Registry;

type Labels = [(&'static str, &'static str); 2];

static CONNECTIONS: LazyLock<Counter> = LazyLock::new(Counter::default);
static REQUESTS: LazyLock<Family<Labels, Counter>> = LazyLock::new(Family::default);

pub(super) fn count_connection() {
    CONNECTIONS.inc();
}

/// `route` is the pattern of a path, so there are only as many labels as routes.
pub(crate) fn count_request(method: &'static str, route: &'static str) {
    REQUESTS.get_or_create(&[("method", method), ("route", route)]).inc();
}

pub(crate) fn register(registry: &mut Registry) {
    registry.register("http_connections", "HTTP connections that were accepted", CONNECTIONS.clone());
    registry.register(
        "http_requests",
        "On a closed network, requests other than an operator's",
        REQUESTS.clone(),
    );
    registry.register_collector(Box::new(Links));
}

#[derive(Debug)]
struct Links;

impl Collector for Links {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let help = "Connections to the link port that were accepted";
        let encoder = encoder.encode_descriptor("link_connections", help, None, MetricType::Counter)?;
        ConstCounter::new(tallyline_link::Listener::sockets_accepted()).encode(encoder)
    }
}

//! The real clients' part of a report: what they asked of each role, and how their answers stood up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::{Latencies, NodeCounts, Quantiles};

const MAX_EXAMPLES: usize = 5;
/// The counters of a node's `/metrics` that are read, without the prefix `tallyline_`.
const REQUESTS: &str = "http_requests_total";
const LINK_PAYMENTS: &str = "gateway_link_payments_total";
const CONNECTIONS: [&str; 2] = ["http_connections_total", "link_connections_total"];
const FLOORS: &str = "bank_raised_floors_total";
const SURVEY: &str = "POST /v1/banks/{bank}/survey";

/// What one shard's real clients measured, beside what all payers and tills do.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Played {
    /// The waits of phones that were launched when their payments were due, and of those that were launched ahead.
    pub cold: Latencies,
    pub connected: Latencies,
    /// How long tills took to open requests.
    pub openings: Latencies,
    /// How many requests were left unpaid, and how long after its expiry a till said so of each.
    pub unpaid: u64,
    pub expiries: Latencies,
    /// The waits of the phones that had to fetch a new allowance, which are among the first two as well.
    pub new_allowances: Latencies,
    pub with_known: u64,
    pub with_floor: u64,
    pub unsure: u64,
    pub busiest_till: u64,
    pub errors: Incidents,
    pub wrong_answers: Incidents,
    /// What each node counted, by its name. Only the first shard has it.
    pub traffic: BTreeMap<String, NodeCounts>,
}

/// How often something happened, and the first few times.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Incidents {
    pub count: u64,
    pub examples: Vec<String>,
}

/// What a report adds for real clients.
#[derive(Clone, Debug, Serialize)]
pub struct Clients {
    /// It needs the payments of every shard, so a report of one shard among several has none.
    #[serde(flatten)]
    pub traffic: Option<Traffic>,
    /// From due time to the verified receipt, for phones that were launched at that time, and so had no connection.
    pub cold_latency: Quantiles,
    /// The same for phones that were launched half a second earlier.
    pub connected_latency: Quantiles,
    /// How long a till took to open a request. Its customer waits for this only beyond the first second.
    pub opening_latency: Quantiles,
    /// The requests that nobody paid, how many of them a till called expired, and how long after their expiry.
    pub requests_unpaid: u64,
    pub requests_expired: u64,
    pub expiry_latency: Quantiles,
    /// The payments for which a phone had to fetch a new allowance, and their payers' waits.
    pub new_allowances: u64,
    pub allowance_latency: Quantiles,
    /// The payments whose `known` is above zero, and those whose allowance has a floor above zero.
    pub payments_with_known: u64,
    pub payments_with_floor: u64,
    /// The payments of which a till could not tell whether any had gone back, or whether the shop keeps them.
    pub till_unsure: u64,
    /// How many payments the busiest till was due.
    pub busiest_till_payments: u64,
    /// The errors that wallets and tills gave. Each time the same was tried again a second later.
    pub client_errors: Incidents,
    /// The answers of tills that contradict what payers did. Any of them fails the run.
    pub wrong_answers: Incidents,
}

/// What the nodes counted while the load ran, whoever sent it. Each figure for a role is the mean for one of its nodes.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Traffic {
    /// HTTP requests, and payments on wallets' links to gateways, for each confirmed payment.
    pub requests_per_payment: BTreeMap<String, f64>,
    /// The same by route.
    pub routes_per_payment: BTreeMap<String, BTreeMap<String, f64>>,
    /// New connections, HTTP and links together.
    pub connections_per_payment: BTreeMap<String, f64>,
    /// How many surveys all the archives answered, each of many accounts, and how many floors all the banks raised.
    pub surveys: u64,
    pub floors_raised: u64,
}

impl Played {
    /// Adds what other clients measured.
    pub fn absorb(&mut self, other: &Self) {
        self.cold.absorb(&other.cold);
        self.connected.absorb(&other.connected);
        self.openings.absorb(&other.openings);
        self.expiries.absorb(&other.expiries);
        self.unpaid += other.unpaid;
        self.new_allowances.absorb(&other.new_allowances);
        self.with_known += other.with_known;
        self.with_floor += other.with_floor;
        self.unsure += other.unsure;
        self.busiest_till = self.busiest_till.max(other.busiest_till);
        self.errors.absorb(&other.errors);
        self.wrong_answers.absorb(&other.wrong_answers);
        self.traffic.extend(other.traffic.clone());
    }
}

impl Incidents {
    pub fn add(&mut self, what: String) {
        self.absorb(&Self { count: 1, examples: vec![what] });
    }

    fn absorb(&mut self, other: &Self) {
        self.count += other.count;
        for example in &other.examples {
            if self.examples.len() < MAX_EXAMPLES && !self.examples.contains(example) {
                self.examples.push(example.clone());
            }
        }
    }
}

impl Clients {
    /// `payments` is how many the whole load had confirmed, if that is known.
    pub(super) fn of(played: Played, payments: Option<u64>) -> Self {
        Self {
            traffic: payments.map(|payments| Traffic::of(&played.traffic, payments)),
            cold_latency: Quantiles::of(&played.cold, 0),
            connected_latency: Quantiles::of(&played.connected, 0),
            opening_latency: Quantiles::of(&played.openings, 0),
            requests_unpaid: played.unpaid,
            requests_expired: played.expiries.count(),
            expiry_latency: Quantiles::of(&played.expiries, played.unpaid),
            new_allowances: played.new_allowances.count(),
            allowance_latency: Quantiles::of(&played.new_allowances, 0),
            payments_with_known: played.with_known,
            payments_with_floor: played.with_floor,
            till_unsure: played.unsure,
            busiest_till_payments: played.busiest_till,
            client_errors: played.errors,
            wrong_answers: played.wrong_answers,
        }
    }

    pub(super) fn is_success(&self) -> bool {
        self.wrong_answers.count == 0 && self.requests_expired == self.requests_unpaid
    }
}

impl Traffic {
    /// Reads the counters that it needs from a node's `/metrics`.
    pub fn parse(metrics: &str) -> NodeCounts {
        NodeCounts::of(metrics, "tallyline_", |name| {
            name.starts_with(REQUESTS)
                || CONNECTIONS.contains(&name)
                || [LINK_PAYMENTS, FLOORS].contains(&name)
        })
    }

    fn of(nodes: &BTreeMap<String, NodeCounts>, payments: u64) -> Self {
        let mut roles = BTreeMap::<&str, (f64, NodeCounts)>::new();
        for (name, counts) in nodes {
            let (nodes, sum) = roles.entry(name.split('-').next().unwrap_or(name)).or_default();
            sum.add_growth(&NodeCounts::default(), counts);
            *nodes += 1.0;
        }
        let mut traffic = Self::default();
        for (role, (nodes, counts)) in roles {
            let mean = |count: f64| (1e4 * count / nodes / payments.max(1) as f64).round() / 1e4;
            let routes = counts.iter().filter_map(|(name, count)| Some((route(name)?, count)));
            let routes =
                BTreeMap::from_iter(routes.filter(|(route, count)| *count > 0.0 && route != "GET /metrics"));
            traffic.surveys += routes.get(SURVEY).map_or(0, |&count| count as u64);
            traffic.floors_raised += counts.get(FLOORS) as u64;
            let connections = CONNECTIONS.iter().map(|name| counts.get(name)).sum();
            traffic.connections_per_payment.insert(role.to_owned(), mean(connections));
            traffic
                .requests_per_payment
                .insert(role.to_owned(), mean(routes.values().fold(0.0, |sum, it| sum + it)));
            let routes = routes.into_iter().map(|(route, count)| (route, mean(count)));
            traffic.routes_per_payment.insert(role.to_owned(), routes.collect());
        }
        traffic
    }
}

/// The route that a counter is of, if it counts requests.
fn route(counter: &str) -> Option<String> {
    if counter == LINK_PAYMENTS {
        return Some("a payment on a link".to_owned());
    }
    let labels = counter.strip_prefix(REQUESTS)?.strip_prefix("{method=\"")?.strip_suffix("\"}")?;
    Some(labels.replacen("\",route=\"", " ", 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_role_s_figures_are_the_mean_for_one_node_and_leave_out_the_lab_s_own_questions() {
        let node = |[status, metrics, links]: [u64; 3]| {
            Traffic::parse(&format!(
                "tallyline_http_requests_total{{method=\"GET\",route=\"/v1/payments/{{id}}\"}} {status}\n\
                 tallyline_http_requests_total{{method=\"GET\",route=\"/metrics\"}} {metrics}\n\
                 tallyline_http_connections_total 10\ntallyline_link_connections_total {links}\n"
            ))
        };
        let nodes = [("archive-0".into(), node([30, 9, 0])), ("archive-1".into(), node([10, 9, 10]))];
        let traffic = Traffic::of(&nodes.into(), 10);
        assert_eq!(traffic.routes_per_payment["archive"], [("GET /v1/payments/{id}".into(), 2.0)].into());
        assert_eq!(
            (traffic.requests_per_payment["archive"], traffic.connections_per_payment["archive"]),
            (2.0, 1.5)
        );
    }
}

//! Where the tills' time goes, from the payer's receipt on.

use std::collections::BTreeMap;

use foldhash::HashMap;
use serde::Serialize;

use super::parts::{NodeCounts, Timed, TimedSale};
use super::{Hosted, Latencies, Paid, Quantiles, Sold, round};
use crate::clock::second_of;

/// The tills' way during the load.
#[derive(Clone, Debug, Serialize)]
pub struct Way {
    pub all: Legs,
    /// By the second in which payers had their receipts.
    pub by_second: Vec<Legs>,
    /// By the till's first node.
    pub by_node: Vec<Legs>,
    /// `after_payer` by the till's shard, and by the payer's, which has gateways of its own.
    pub p99_ms_by_tills_shard: Vec<Option<f64>>,
    pub p99_ms_by_payers_shard: Vec<Option<f64>>,
}

/// Times in milliseconds. All but the first are means.
#[derive(Clone, Debug, Serialize)]
pub struct Legs {
    /// From the payer's verified receipt to the till's, or zero if the till was first.
    pub after_payer: Quantiles,
    /// From the payer's receipt to a parcel's arrival at a node. It is negative if the node is first.
    pub feed_ms: Option<f64>,
    /// From then until the node has verified and shelved it.
    pub check_ms: Option<f64>,
    /// From then until a till's page is made.
    pub page_ms: Option<f64>,
    /// The rest: sockets and the till's check, less what hedges have saved.
    pub till_ms: Option<f64>,
    /// Receipts that nodes sent for a late one, and that they fetched from archives; clients' fetches, and their new streams.
    pub hedged: u64,
    pub from_archives: u64,
    pub fetches: u64,
    pub streams_opened: u64,
}

#[derive(Default)]
struct Sums {
    after_payer: Latencies,
    /// From the payments' timestamps.
    payer_ms: f64,
    till_ms: f64,
    nodes: NodeCounts,
}

#[derive(PartialEq, Eq, Hash)]
enum Group {
    All,
    Second(u64),
    Node(Option<usize>),
    TillsShard(u64),
    PayersShard(u64),
}

impl Way {
    pub(super) fn of(shards: &[&Sold], fleets: &[&Paid], hosts: &[&Hosted]) -> Self {
        let first = fleets.iter().map(|fleet| second_of(fleet.start)).min().unwrap_or(1);
        let seconds = first..=fleets.iter().map(|fleet| second_of(fleet.end)).max().unwrap_or(0);
        let (mut groups, mut paid) = (HashMap::<Group, Sums>::default(), HashMap::default());
        for fleet in fleets {
            paid.extend(fleet.timed.iter().map(|&Timed(id, at)| (id, (at, fleet.shard.index))));
        }
        for sold in shards {
            for &TimedSale(Timed(id, heard_at), timestamp, node) in &sold.heard.timed {
                let Some(&(paid_at, payers)) = paid.get(&id) else { continue };
                let (second, tills) = (Group::Second(second_of(paid_at)), Group::TillsShard(sold.shard));
                for group in [Group::All, second, Group::Node(node), tills, Group::PayersShard(payers)] {
                    let sums = groups.entry(group).or_default();
                    sums.after_payer.record(heard_at.since(paid_at));
                    sums.payer_ms += 1e3 * paid_at.since(timestamp).as_secs_f64();
                    sums.till_ms += 1e3 * heard_at.since(timestamp).as_secs_f64();
                }
            }
        }
        let nodes = BTreeMap::from_iter(hosts.iter().flat_map(|host| &host.deliveries));
        for (&&node, counted) in &nodes {
            for (&second, counts) in counted.iter().filter(|(second, _)| seconds.contains(second)) {
                for group in [Group::All, Group::Second(second), Group::Node(Some(node))] {
                    groups.entry(group).or_default().nodes.add_growth(&NodeCounts::default(), counts);
                }
            }
        }
        let mut legs = |group| groups.remove(&group).unwrap_or_default().legs();
        let indexes = 0..fleets.first().map_or(0, |fleet| fleet.shard.count);
        let mut by_shard =
            |group: fn(u64) -> Group| indexes.clone().map(|it| legs(group(it)).after_payer.p99_ms).collect();
        Self {
            p99_ms_by_tills_shard: by_shard(Group::TillsShard),
            p99_ms_by_payers_shard: by_shard(Group::PayersShard),
            all: legs(Group::All),
            by_second: seconds.map(Group::Second).map(&mut legs).collect(),
            by_node: nodes.into_keys().map(|&node| legs(Group::Node(Some(node)))).collect(),
        }
    }
}

impl Sums {
    fn legs(&self) -> Legs {
        let [payer, till] = [self.payer_ms, self.till_ms].map(|sum| sum / self.after_payer.count() as f64);
        let [held, check, page] = ["hear", "check", "send"].map(|name| self.nodes.mean_ms(name));
        let [feed_ms, check_ms, page_ms, till_ms] = [held - check - payer, check, page, till - held - page]
            .map(|ms| ms.is_finite().then(|| round(ms)));
        let [hedged, from_archives, fetches, streams_opened] =
            ["receipts_hedged", "from_archives", "fetches", "streams_opened"]
                .map(|name| self.nodes.get(&format!("{name}_total")) as u64);
        let after_payer = Quantiles::of(&self.after_payer, 0);
        Legs {
            after_payer,
            feed_ms,
            check_ms,
            page_ms,
            till_ms,
            hedged,
            from_archives,
            fetches,
            streams_opened,
        }
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::Timestamp;

    use super::*;

    #[test]
    fn the_legs_add_up_and_leave_out_the_funding() {
        let at = |ms: u64| Timestamp(100_000_000 + 1000 * ms);
        let paid = Paid { start: at(0), end: at(900), timed: vec![Timed(7, at(150))], ..Paid::default() };
        let mut sold = Sold::default();
        sold.heard.timed.push(TimedSale(Timed(7, at(170)), at(100), Some(0)));
        let counts = |[hear, check, send]: [f64; 3]| {
            let line = |(name, sum)| {
                format!(
                    "tallyline_delivery_{name}_seconds_sum {sum}\ntallyline_delivery_{name}_seconds_count 1\n"
                )
            };
            NodeCounts::parse(&[("hear", hear), ("check", check), ("send", send)].map(line).concat())
        };
        let seconds = [(99, counts([9.0; 3])), (100, counts([0.055, 0.003, 0.004]))].into();
        let host = Hosted { deliveries: [(0, seconds)].into(), ..Hosted::default() };
        let way = Way::of(&[&sold], &[&paid], &[&host]);
        for legs in [&way.all, &way.by_second[0], &way.by_node[0]] {
            let times = [legs.feed_ms, legs.check_ms, legs.page_ms, legs.till_ms, legs.after_payer.max_ms];
            assert_eq!(times, [2.0, 3.0, 4.0, 11.0, 20.0].map(Some));
        }
    }
}

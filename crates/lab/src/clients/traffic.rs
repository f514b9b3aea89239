//! Reading from the nodes' own metrics how many requests and connections each was sent while the load ran.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use tallyline_devnet::{Node, Probe, Role};
use tallyline_protocol::Timestamp;
use tokio::sync::watch;
use tokio::time::timeout;

use super::LEAD;
use crate::clock;
use crate::report::{NodeCounts, Traffic};

/// A node that is killed loses what it has counted since it was last asked.
const ASK_EVERY: Duration = Duration::from_secs(2);

/// Runs `load`, which begins at `start`, and returns by their names what the nodes counted meanwhile.
pub async fn during<T>(
    nodes: &[Node],
    start: Timestamp,
    load: impl Future<Output = T>,
) -> (T, BTreeMap<String, NodeCounts>) {
    let (probe, (end, ended)) = (Probe::taking_any_certificate(), watch::channel(false));
    let follow = async |node: &Node| {
        clock::sleep_until(clock::before(start, 3 * LEAD / 2)).await;
        let (mut before, mut counts, mut ended) = (None, NodeCounts::default(), ended.clone());
        loop {
            let is_last = *ended.borrow();
            if let Ok(now) = probe.metrics(&node.http).await.map(|text| Traffic::parse(&text)) {
                counts.add_growth(before.as_ref().unwrap_or(&now), &now);
                before = Some(now);
            }
            if is_last {
                return (node.id.to_string(), counts);
            }
            _ = timeout(ASK_EVERY, ended.changed()).await;
        }
    };
    let following = join_all(nodes.iter().filter(|node| node.id.role != Role::Witness).map(follow));
    let (outcome, counts) = tokio::join!(async { (load.await, end.send(true)).0 }, following);
    (outcome, counts.into_iter().collect())
}

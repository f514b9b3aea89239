//! Whether a layout has room for its tills' connections. Without it they would try for ever.

use tallyline_devnet::{Devnet, Role};
use tallyline_link::Slots;
use tallyline_service::NodeConfig;

use crate::usage::Usage;

const STREAMS_A_TILL: usize = 2;
const FILES_BESIDE_TILLS: usize = 512;

/// Checks this process's limit for its `own` tills, and the delivery nodes' for `all`. It takes them to have the same limit on open files.
pub fn check(devnet: &Devnet, own: usize, all: usize) -> anyhow::Result<()> {
    let open_files = open_files();
    let most = open_files.saturating_sub(FILES_BESIDE_TILLS) / STREAMS_A_TILL;
    if own > most {
        let advice = "raise `ulimit -n`, give fewer --tills, or use more shards";
        anyhow::bail!(Usage(format!("{open_files} open files are enough for only {most} tills: {advice}")));
    }
    check_nodes(devnet, own, all)
}

/// How many files this process may have open.
pub fn open_files() -> usize {
    rustix::process::getrlimit(rustix::process::Resource::Nofile)
        .current
        .map_or(usize::MAX, |limit| limit as usize)
}

/// Checks only the delivery nodes' limit.
pub fn check_nodes(devnet: &Devnet, own: usize, all: usize) -> anyhow::Result<()> {
    let Some(node) = devnet.nodes().iter().find(|node| node.id.role == Role::Delivery) else { return Ok(()) };
    let (http, nodes) = (tallyline_delivery::Config::load(&node.config)?.http, devnet.plan().delivery);
    let (room, for_one_address) = Slots::in_most_descriptors(http.max_connections).room();
    let is_local = node.host.parse().is_ok_and(|host: std::net::IpAddr| host.is_loopback());
    let (needed, from_here) =
        (at_one_node(all, nodes) + devnet.plan().banks + nodes, at_one_node(own, nodes));
    if needed > room || (!is_local && from_here > for_one_address) {
        anyhow::bail!(Usage(format!(
            "{all} tills need about {needed} connections at each of {nodes} delivery nodes, {from_here} of them from this shard. \
             A node has room for {room}, and for {for_one_address} from one other machine. Add nodes, give fewer --tills, or raise \
             `delivery.http.max_connections` and `ulimit -n`"
        )));
    }
    Ok(())
}

/// A hash shares the streams out, so a node may get three standard deviations more than the mean.
fn at_one_node(tills: usize, nodes: usize) -> usize {
    let mean = (STREAMS_A_TILL * tills).div_ceil(nodes);
    tills.min(mean + 3 * mean.isqrt())
}

//! What follows from a plan alone: each node's ports, paths and keys, and the network file.

use crate::{Error, Node, NodeId, Plan, Result, Role};
use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use tallyline_protocol::{
    AuditorInfo, BankInfo, Currency, DeliveryInfo, Network, NetworkError, NetworkFile, Outflow, Quorum,
    SecretKey, ServiceInfo, ValidatorInfo,
};
use tallyline_service::NodeKeys;

/// The name of a closed devnet's auditor.
pub(crate) const AUDITOR: &str = "auditor";

/// The published link port, the HTTP port, and the spare one behind a proxy.
const PORTS_PER_NODE: usize = 3;

pub(crate) fn port_count(plan: &Plan) -> usize {
    plan.nodes().count() * PORTS_PER_NODE
}

pub(crate) fn key_file(dir: &Path, owner: impl std::fmt::Display) -> PathBuf {
    dir.join(format!("keys/{owner}.key"))
}

pub(crate) fn make_keys(plan: &Plan, owner: &str) -> NodeKeys {
    let key = |purpose| SecretKey::from_seed(plan.secret(&format!("{owner} {purpose}")));
    NodeKeys { signing: key("signing"), link: key("link"), salt: None }
}

/// Gives each node its ports and paths.
pub(crate) fn place(dir: &Path, plan: &Plan) -> Result<Vec<Node>> {
    let port_count = port_count(plan);
    let fits = |base: &u16| *base > 0 && usize::from(*base) + port_count < usize::from(u16::MAX);
    let base_port = plan.base_port.filter(fits).ok_or(Error::NoPorts(port_count))?;
    let node = |(id, port): (NodeId, u16)| {
        let (host, interface) = match plan.hosts.get(&id) {
            Some(host) => (host.clone(), Ipv4Addr::UNSPECIFIED),
            None => (Ipv4Addr::LOCALHOST.to_string(), Ipv4Addr::LOCALHOST),
        };
        let tls = plan.tuning.get(&id.role).and_then(|keys| keys.get("http")?.get("tls"));
        Node {
            id,
            address: format!("{host}:{port}"),
            listen: SocketAddr::from((interface, port)),
            spare_port: port + 2,
            http: format!("{}://{host}:{}", tls.map_or("http", |_| "https"), port + 1),
            http_listen: SocketAddr::from((interface, port + 1)),
            host,
            config: dir.join(format!("config/{id}.toml")),
            keys: key_file(dir, id),
            data: dir.join(format!("data/{id}")),
            log: dir.join(format!("logs/{id}.log")),
        }
    };
    Ok(plan.nodes().zip((base_port..).step_by(PORTS_PER_NODE)).map(node).collect())
}

pub(crate) fn assemble(
    plan: &Plan,
    nodes: &[Node],
    keys: &BTreeMap<NodeId, NodeKeys>,
    auditor: Option<&NodeKeys>,
) -> Result<Network, NetworkError> {
    let of = |role| nodes.iter().filter(move |node| node.id.role == role);
    let validator = |node: &Node| ValidatorInfo {
        name: node.id.to_string(),
        key: keys[&node.id].signing.public(),
        link_key: keys[&node.id].link.public(),
        address: node.address.clone(),
        http: Some(node.http.clone()),
    };
    let service = |node: &Node| ServiceInfo {
        name: node.id.to_string(),
        link_key: keys[&node.id].link.public(),
        address: node.address.clone(),
        http: node.http.clone(),
    };
    let delivery = |ServiceInfo { name, link_key, http, .. }| DeliveryInfo { name, link_key, http };
    let bank = |(id, keys): (&NodeId, &NodeKeys)| BankInfo {
        name: id.to_string(),
        key: keys.signing.public(),
        http: of(Role::Bank).nth(id.index).map(|node| node.http.clone()),
    };
    let quorum = Quorum::most_tolerant(plan.validators)?;
    Network::new(NetworkFile {
        amendments: Vec::new(),
        closed: plan.closed,
        times: plan.times,
        outflow: plan.outflow_an_hour.map(Outflow::of_each),
        auditors: Vec::from_iter(
            auditor.map(|keys| AuditorInfo { name: AUDITOR.to_owned(), link_key: keys.link.public() }),
        ),
        name: "devnet".to_owned(),
        byzantine: quorum.byzantine(),
        omission: quorum.omission(),
        currency: Currency { code: "EUR".to_owned(), decimals: 2 },
        validators: of(Role::Validator).map(validator).collect(),
        banks: keys.iter().filter(|(id, _)| id.role == Role::Bank).map(bank).collect(),
        gateways: of(Role::Gateway).map(service).collect(),
        archives: of(Role::Archive).map(service).collect(),
        delivery: of(Role::Delivery).map(service).map(delivery).collect(),
    })
}

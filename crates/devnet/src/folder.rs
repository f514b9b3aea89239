//! Laying a plan out in a folder, and finding things there again.

use std::collections::BTreeMap;
use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tallyline_protocol::{
    Account, BankInfo, Network, NetworkError, NetworkFile, Quorum, SecretKey, ServiceInfo, ValidatorInfo,
};
use tallyline_service::{NodeKeys, load_network, read_private, write_atomic, write_private};
use tallyline_wallet::Wallet;

use crate::error::at;
use crate::{Customer, Error, Node, NodeId, Plan, Result, Role, configs, ports};

/// The published link port, the HTTP port, and the spare one behind a proxy.
const PORTS_PER_NODE: usize = 3;
const NETWORK_FILE: &str = "network.toml";
const PLAN_FILE: &str = "plan.json";

/// A network laid out in a folder. It starts nothing; [`crate::Processes`] does.
#[derive(Clone, Debug)]
pub struct Devnet {
    dir: PathBuf,
    plan: Plan,
    network: Arc<Network>,
    nodes: Vec<Node>,
    _ports: Arc<ports::Claim>,
}

impl Devnet {
    /// Writes keys, the network file and every config into `dir`, which must not hold a network yet.
    pub fn create(dir: impl AsRef<Path>, plan: &Plan) -> Result<Self> {
        let dir = std::path::absolute(&dir).map_err(at(dir.as_ref()))?;
        if dir.join(NETWORK_FILE).exists() {
            return Err(Error::Occupied(dir));
        }
        let port_count = plan.nodes().count() * PORTS_PER_NODE;
        let (base_port, claim) = match plan.base_port {
            Some(base) => (base, ports::claim(base, port_count).unwrap_or_default()),
            None => ports::find(port_count)?,
        };
        let plan = Plan { base_port: Some(base_port), ..plan.clone() };
        let nodes = place(&dir, &plan)?;
        let key_only = (plan.banks..plan.banks + plan.key_only_banks).map(|index| Role::Bank.node(index));
        let keys = plan.nodes().chain(key_only).map(|id| (id, make_keys(&plan, &id.to_string()))).collect();
        let network = Arc::new(assemble(&plan, &nodes, &keys)?);
        let devnet = Self { dir, plan, network, nodes, _ports: claim.into() };
        devnet.write(&keys)?;
        Ok(devnet)
    }

    /// Opens a folder that [`Devnet::create`] made.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self> {
        let dir = std::path::absolute(&dir).map_err(at(dir.as_ref()))?;
        let path = dir.join(PLAN_FILE);
        let plan: Plan = serde_json::from_slice(&fs::read(&path).map_err(at(&path))?).map_err(at(&path))?;
        let network = Arc::new(load_network(dir.join(NETWORK_FILE))?);
        let nodes = place(&dir, &plan)?;
        let claim = plan.base_port.and_then(|base| ports::claim(base, nodes.len() * PORTS_PER_NODE));
        Ok(Self { dir, plan, network, nodes, _ports: claim.unwrap_or_default().into() })
    }

    /// Whether [`Devnet::create`] has finished in `dir`.
    pub fn exists(dir: impl AsRef<Path>) -> bool {
        dir.as_ref().join(PLAN_FILE).exists()
    }

    /// The folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// The plan, with the base port that was used.
    pub fn plan(&self) -> &Plan {
        &self.plan
    }

    /// The network.
    pub fn network(&self) -> &Arc<Network> {
        &self.network
    }

    /// The network file's path.
    pub fn network_file(&self) -> PathBuf {
        self.dir.join(NETWORK_FILE)
    }

    /// Every node, in starting order.
    pub fn nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// One node, if the plan has it.
    pub fn node(&self, id: NodeId) -> Option<&Node> {
        self.nodes.binary_search_by_key(&id, |node| node.id).ok().map(|position| &self.nodes[position])
    }

    /// The secret keys of a node, or of a bank that has only keys. Banks sign allowances with `signing`.
    pub fn keys(&self, id: NodeId) -> Result<NodeKeys> {
        Ok(NodeKeys::load(key_file(&self.dir, id))?)
    }

    /// The file that holds the bearer token of a bank's operator.
    pub fn operator_token_file(&self, bank: usize) -> PathBuf {
        key_file(&self.dir, Role::Bank.node(bank)).with_extension("token")
    }

    /// The bearer token of a bank's operator.
    pub fn operator_token(&self, bank: usize) -> Result<String> {
        Ok(read_private(self.operator_token_file(bank))?)
    }

    /// The folder of a customer's wallet.
    pub fn wallet(&self, name: &str) -> PathBuf {
        self.dir.join("wallets").join(name)
    }

    /// The owners of the funded wallets.
    pub fn customers(&self) -> Result<Vec<Customer>> {
        let customer = |(name, bank)| {
            let key = NodeKeys::load(key_file(&self.dir, name))?.signing;
            Ok(Customer { name, account: Account { bank, key: key.public() }, key })
        };
        self.plan.customers().map(customer).collect()
    }

    fn write(&self, keys: &BTreeMap<NodeId, NodeKeys>) -> Result<()> {
        let folders = ["keys", "config", "logs", "wallets"].map(|name| self.dir.join(name));
        for folder in folders.iter().chain(self.nodes.iter().map(|node| &node.data)) {
            fs::create_dir_all(folder).map_err(at(folder))?;
        }
        for (id, keys) in keys {
            keys.save(key_file(&self.dir, id))?;
        }
        for (name, bank) in self.plan.customers() {
            let (keys, wallet) = (make_keys(&self.plan, name), self.wallet(name));
            keys.save(key_file(&self.dir, name))?;
            Wallet::create(&wallet, bank, &keys.signing).map_err(at(&wallet))?;
        }
        for bank in 0..self.plan.banks {
            let (path, token) =
                (self.operator_token_file(bank), self.plan.secret(&format!("operator {bank}")));
            write_private(&path, hex::encode(token)).map_err(at(&path))?;
        }
        for node in &self.nodes {
            let config = configs::config(self, node)?.to_string();
            write_atomic(&node.config, config).map_err(at(&node.config))?;
        }
        let plan = serde_json::to_string_pretty(&self.plan).expect("a plan is JSON");
        for (path, text) in [(self.network_file(), self.network.to_toml()), (self.dir.join(PLAN_FILE), plan)]
        {
            write_atomic(&path, text).map_err(at(&path))?;
        }
        Ok(())
    }
}

fn key_file(dir: &Path, owner: impl std::fmt::Display) -> PathBuf {
    dir.join(format!("keys/{owner}.key"))
}

fn make_keys(plan: &Plan, owner: &str) -> NodeKeys {
    let key = |purpose| SecretKey::from_seed(plan.secret(&format!("{owner} {purpose}")));
    NodeKeys { signing: key("signing"), link: key("link") }
}

/// Gives each node its ports and paths.
fn place(dir: &Path, plan: &Plan) -> Result<Vec<Node>> {
    let port_count = plan.nodes().count() * PORTS_PER_NODE;
    let fits = |base: &u16| *base > 0 && usize::from(*base) + port_count < usize::from(u16::MAX);
    let base_port = plan.base_port.filter(fits).ok_or(Error::NoPorts(port_count))?;
    let node = |(id, port): (NodeId, u16)| {
        let (host, interface) = match plan.hosts.get(&id) {
            Some(host) => (host.clone(), Ipv4Addr::UNSPECIFIED),
            None => (Ipv4Addr::LOCALHOST.to_string(), Ipv4Addr::LOCALHOST),
        };
        Node {
            id,
            address: format!("{host}:{port}"),
            listen: SocketAddr::from((interface, port)),
            spare_port: port + 2,
            http: format!("http://{host}:{}", port + 1),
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

fn assemble(plan: &Plan, nodes: &[Node], keys: &BTreeMap<NodeId, NodeKeys>) -> Result<Network, NetworkError> {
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
    let bank = |(id, keys): (&NodeId, &NodeKeys)| BankInfo {
        name: id.to_string(),
        key: keys.signing.public(),
        http: of(Role::Bank).nth(id.index).map(|node| node.http.clone()),
    };
    let quorum = Quorum::most_tolerant(plan.validators)?;
    Network::new(NetworkFile {
        name: "devnet".to_owned(),
        byzantine: quorum.byzantine(),
        omission: quorum.omission(),
        validators: of(Role::Validator).map(validator).collect(),
        banks: keys.iter().filter(|(id, _)| id.role == Role::Bank).map(bank).collect(),
        gateways: of(Role::Gateway).map(service).collect(),
        archives: of(Role::Archive).map(service).collect(),
    })
}

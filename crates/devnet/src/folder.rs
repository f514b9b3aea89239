//! Finding things in a network's folder.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tallyline_protocol::{Account, Network};
use tallyline_service::{NodeKeys, load_network, read_private};

use crate::error::at;
use crate::layout::{AUDITOR, key_file, place, port_count};
use crate::{Customer, Node, NodeId, Plan, Result, Role, ports};

pub(crate) const NETWORK_FILE: &str = "network.toml";
pub(crate) const PLAN_FILE: &str = "plan.json";

/// A network laid out in a folder. It starts nothing; [`crate::Processes`] does.
#[derive(Clone, Debug)]
pub struct Devnet {
    dir: PathBuf,
    plan: Plan,
    network: Arc<Network>,
    nodes: Vec<Node>,
    _ports: Arc<ports::Reservation>,
}

impl Devnet {
    /// Opens a folder that [`Devnet::create`] made.
    pub fn open(dir: impl AsRef<Path>) -> Result<Self> {
        tallyline_store::DataFolder::Devnet.check(dir.as_ref()).map_err(at(dir.as_ref()))?;
        Self::open_in_any_format(dir)
    }

    /// The same, for upgrading it.
    pub fn open_in_any_format(dir: impl AsRef<Path>) -> Result<Self> {
        let dir = std::path::absolute(&dir).map_err(at(dir.as_ref()))?;
        let path = dir.join(PLAN_FILE);
        let plan: Plan = serde_json::from_slice(&fs::read(&path).map_err(at(&path))?).map_err(at(&path))?;
        let network = Arc::new(load_network(dir.join(NETWORK_FILE))?);
        let nodes = place(&dir, &plan)?;
        let reservation = plan.base_port.and_then(|base| ports::reserve(base, port_count(&plan)));
        Ok(Self::new(dir, plan, network, nodes, reservation.unwrap_or_default()))
    }

    pub(crate) fn new(
        dir: PathBuf,
        plan: Plan,
        network: Arc<Network>,
        nodes: Vec<Node>,
        ports: ports::Reservation,
    ) -> Self {
        Self { dir, plan, network, nodes, _ports: ports.into() }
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

    /// The key file of the auditor of the closed devnet in `dir`.
    pub fn auditor_file(dir: &Path) -> PathBuf {
        key_file(dir, AUDITOR)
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
}

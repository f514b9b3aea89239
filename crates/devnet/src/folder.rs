//! Laying a plan out in a folder, and finding things there again.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tallyline_protocol::{Account, Network};
use tallyline_service::{NodeKeys, load_network, read_private, write_atomic, write_private};
use tallyline_wallet::Wallet;

use crate::error::at;
use crate::layout::{assemble, key_file, make_keys, place, port_count};
use crate::{Customer, Error, Node, NodeId, Plan, Result, Role, configs, ports};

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
        let port_count = port_count(plan);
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
        let claim = plan.base_port.and_then(|base| ports::claim(base, port_count(&plan)));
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

//! Laying a plan out in a folder.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use tallyline_service::{NodeKeys, write_atomic, write_private};
use tallyline_wallet::Wallet;

use crate::error::at;
use crate::folder::{NETWORK_FILE, PLAN_FILE};
use crate::layout::{AUDITOR, assemble, key_file, make_keys, place, port_count};
use crate::{Devnet, Error, NodeId, Plan, Result, Role, configs, ports};

impl Devnet {
    /// Writes keys, the network file and every config into `dir`, which must not hold a network yet.
    pub fn create(dir: impl AsRef<Path>, plan: &Plan) -> Result<Self> {
        let dir = std::path::absolute(&dir).map_err(at(dir.as_ref()))?;
        if dir.join(NETWORK_FILE).exists() {
            return Err(Error::Occupied(dir));
        }
        let port_count = port_count(plan);
        let (base_port, reservation) = match plan.base_port {
            Some(base) => (base, ports::reserve(base, port_count).unwrap_or_default()),
            None => ports::find(port_count)?,
        };
        let plan = Plan { base_port: Some(base_port), ..plan.clone() };
        let nodes = place(&dir, &plan)?;
        let key_only = (plan.banks..plan.banks + plan.key_only_banks).map(|index| Role::Bank.node(index));
        let keys = plan.nodes().chain(key_only).map(|id| (id, make_keys(&plan, &id.to_string()))).collect();
        let auditor = plan.closed.then(|| make_keys(&plan, AUDITOR));
        let network = Arc::new(assemble(&plan, &nodes, &keys, auditor.as_ref())?);
        let devnet = Self::new(dir, plan, network, nodes, reservation);
        devnet.write(&keys, auditor.as_ref())?;
        Ok(devnet)
    }

    fn write(&self, keys: &BTreeMap<NodeId, NodeKeys>, auditor: Option<&NodeKeys>) -> Result<()> {
        tallyline_store::DataFolder::Devnet.claim(self.dir()).map_err(at(self.dir()))?;
        let folders = ["keys", "config", "logs", "wallets"].map(|name| self.dir().join(name));
        for folder in folders.iter().chain(self.nodes().iter().map(|node| &node.data)) {
            tallyline_store::create_folder_durably(folder).map_err(at(folder))?;
        }
        for (id, keys) in keys {
            keys.save(key_file(self.dir(), id))?;
        }
        auditor.map(|keys| keys.save(key_file(self.dir(), AUDITOR))).transpose()?;
        for (name, bank) in self.plan().customers() {
            let (keys, wallet) = (make_keys(self.plan(), name), self.wallet(name));
            keys.save(key_file(self.dir(), name))?;
            Wallet::create(&wallet, bank, &keys.signing).map_err(at(&wallet))?;
        }
        for bank in 0..self.plan().banks {
            let (path, token) =
                (self.operator_token_file(bank), self.plan().secret(&format!("operator {bank}")));
            write_private(&path, hex::encode(token)).map_err(at(&path))?;
        }
        for node in self.nodes() {
            let config = configs::config(self, node)?.to_string();
            write_atomic(&node.config, config).map_err(at(&node.config))?;
        }
        let plan = serde_json::to_string_pretty(self.plan()).expect("a plan is JSON");
        for (path, text) in
            [(self.network_file(), self.network().to_toml()), (self.dir().join(PLAN_FILE), plan)]
        {
            write_atomic(&path, text).map_err(at(&path))?;
        }
        Ok(())
    }
}

//! What a devnet is to consist of.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyline_protocol::{Account, Amount, BankIndex, SecretKey, Times};

use crate::{NodeId, Role};

/// The names of the funded wallets. The first is at bank 0 and the second at bank 1.
pub const CUSTOMERS: [&str; 2] = ["alice", "bob"];
/// What each of [`CUSTOMERS`] starts with.
pub const OPENING_DEPOSIT: Amount = Amount(1_000_000);

/// What a devnet is to consist of. With a `seed` and a `base_port`, the same plan always gives the same
/// network, so several machines can each lay it out alone.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// How many validators, each with a witness. The fault limits are the most tolerant for that number.
    pub validators: usize,
    /// How many gateways.
    pub gateways: usize,
    /// How many archives.
    pub archives: usize,
    /// How many delivery nodes.
    #[serde(default)]
    pub delivery: usize,
    /// How many banks run a service. They come first in the network file.
    pub banks: usize,
    /// How many further banks have only a key.
    pub key_only_banks: usize,
    /// Whether it is closed to strangers. It then lists one auditor.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub closed: bool,
    /// Its longest deadline, and the wait before a floor rises.
    #[serde(default, skip_serializing_if = "Times::are_usual")]
    pub times: Times,
    /// What each bank's customers may pay to other banks in an hour, if that has a limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outflow_an_hour: Option<Amount>,
    /// The first of the ports used, three to a node. If `None`, a free stretch on this machine is found.
    pub base_port: Option<u16>,
    /// Derives every key, which makes them all guessable. If `None`, keys are random.
    pub seed: Option<u64>,
    /// The machine of each node that is not on loopback. Such a node listens on every interface.
    #[serde(with = "pairs")]
    pub hosts: BTreeMap<NodeId, String>,
    /// Keys to add to, or replace in, the config file of every node of a role. Tables are merged.
    pub tuning: BTreeMap<Role, toml::Table>,
}

/// A funded wallet's owner.
#[derive(Clone, Debug)]
pub struct Customer {
    /// One of [`CUSTOMERS`].
    pub name: &'static str,
    /// The account.
    pub account: Account,
    /// The key that spends from it.
    pub key: SecretKey,
}

impl Default for Plan {
    /// The smallest network that bears a liar, with two of everything else.
    fn default() -> Self {
        Self {
            validators: 6,
            gateways: 2,
            archives: 3,
            delivery: 2,
            banks: 2,
            key_only_banks: 0,
            closed: false,
            times: Times::default(),
            outflow_an_hour: None,
            base_port: None,
            seed: None,
            hosts: BTreeMap::new(),
            tuning: BTreeMap::new(),
        }
    }
}

impl Plan {
    /// How many nodes have this role.
    pub fn count(&self, role: Role) -> usize {
        match role {
            Role::Witness | Role::Validator => self.validators,
            Role::Gateway => self.gateways,
            Role::Archive => self.archives,
            Role::Bank => self.banks,
            Role::Delivery => self.delivery,
        }
    }

    /// Every node, in starting order.
    pub fn nodes(&self) -> impl Iterator<Item = NodeId> {
        Role::ALL.into_iter().flat_map(|role| (0..self.count(role)).map(move |index| role.node(index)))
    }

    /// The secret for `purpose`. Without a seed it differs at every call.
    pub(crate) fn secret(&self, purpose: &str) -> [u8; 32] {
        match self.seed {
            Some(seed) => Sha256::digest(format!("tallyline devnet {seed} {purpose}")).into(),
            None => tallyline_protocol::random::value(),
        }
    }

    /// Each customer whose bank runs a service, and that bank.
    pub(crate) fn customers(&self) -> impl Iterator<Item = (&'static str, BankIndex)> {
        CUSTOMERS.into_iter().zip((0..).map(BankIndex)).take(self.banks)
    }
}

/// A map as a list of pairs, because JSON's keys are only strings.
mod pairs {
    use super::{BTreeMap, Deserialize, NodeId};

    type Hosts = BTreeMap<NodeId, String>;

    pub fn serialize<S: serde::Serializer>(hosts: &Hosts, out: S) -> Result<S::Ok, S::Error> {
        out.collect_seq(hosts)
    }

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(input: D) -> Result<Hosts, D::Error> {
        Ok(Vec::<(NodeId, String)>::deserialize(input)?.into_iter().collect())
    }
}

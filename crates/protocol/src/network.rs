//! The network file: who validates, who issues allowances, and where to find them.
//!
//! The network id covers what signatures depend on: the name, β, γ, and the validators' and banks' signing
//! keys in order. The currency, addresses, link keys, gateways and archives stay outside it, so that they can change
//! without making every past receipt foreign.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::bounds::{Quorum, QuorumError};
use crate::currency::Currency;
use crate::hash::{Domain, NetworkId};
use crate::signature::PublicKey;
use crate::units::{BankIndex, ValidatorIndex};

pub(crate) const MAX_VALIDATORS: usize = 1024;
const MAX_BANKS: usize = 16_384;

/// A network file as written, before it is checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NetworkFile {
    /// Tells apart networks with the same members.
    pub name: String,
    /// β: how many validators may lie.
    pub byzantine: usize,
    /// γ: how many more may be silent.
    pub omission: usize,
    /// What amounts count.
    #[serde(default)]
    pub currency: Currency,
    /// The validators, in index order.
    pub validators: Vec<ValidatorInfo>,
    /// The banks, in index order.
    pub banks: Vec<BankInfo>,
    /// Well-known gateways. They are not trusted, but validators serve them before strangers.
    #[serde(default)]
    pub gateways: Vec<ServiceInfo>,
    /// Well-known archives. They are not trusted either.
    #[serde(default)]
    pub archives: Vec<ServiceInfo>,
}

/// A validator's public part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorInfo {
    /// For people.
    pub name: String,
    /// Signs seals and votes.
    pub key: PublicKey,
    /// Authenticates its TLS links.
    pub link_key: PublicKey,
    /// `host:port` of its links.
    pub address: String,
    /// The base URL of its `/ready` and `/metrics`, if it publishes them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub http: Option<String>,
}

/// A bank's public part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BankInfo {
    /// For people.
    pub name: String,
    /// Signs allowances.
    pub key: PublicKey,
    /// The base URL of its API, if it publishes one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub http: Option<String>,
}

/// A gateway's or an archive's public part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ServiceInfo {
    /// For people.
    pub name: String,
    /// Authenticates its TLS links, in both directions.
    pub link_key: PublicKey,
    /// `host:port` of its links.
    pub address: String,
    /// The base URL of its API.
    pub http: String,
}

/// Why a network file was refused. It has to be corrected; retrying cannot help.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    /// It is not TOML of the right shape.
    #[error("the network file is malformed: {0}")]
    Malformed(#[from] toml::de::Error),
    /// Its fault limits are unsafe.
    #[error(transparent)]
    Quorum(#[from] QuorumError),
    /// One party could act as two.
    #[error("the key {0} appears more than once")]
    RepeatedKey(PublicKey),
    /// Anyone could act as this party.
    #[error("the key {0} has small order, so anyone can sign for it")]
    WeakKey(PublicKey),
    /// It has no bank, or too many members.
    #[error("a network has at most {MAX_VALIDATORS} validators, and 1 to {MAX_BANKS} banks")]
    Size,
    /// People could not be shown an amount.
    #[error("a currency has a code of three capital letters, and at most 18 decimals")]
    Currency,
}

/// A checked network file.
#[derive(Clone, Debug)]
pub struct Network {
    file: NetworkFile,
    id: NetworkId,
    quorum: Quorum,
}

impl Network {
    /// Checks the fault limits and the keys, and computes the id.
    pub fn new(file: NetworkFile) -> Result<Self, NetworkError> {
        if file.validators.len() > MAX_VALIDATORS || !(1..=MAX_BANKS).contains(&file.banks.len()) {
            return Err(NetworkError::Size);
        }
        if !file.currency.is_well_formed() {
            return Err(NetworkError::Currency);
        }
        let quorum = Quorum::new(file.validators.len(), file.byzantine, file.omission)?;
        let validator_keys: Vec<_> = file.validators.iter().map(|validator| validator.key).collect();
        let bank_keys: Vec<_> = file.banks.iter().map(|bank| bank.key).collect();
        let link_keys = (file.validators.iter().map(|validator| &validator.link_key))
            .chain(file.gateways.iter().chain(&file.archives).map(|service| &service.link_key));

        let mut seen = BTreeSet::new();
        for key in validator_keys.iter().chain(&bank_keys).chain(link_keys) {
            if key.has_small_order() {
                return Err(NetworkError::WeakKey(*key));
            }
            if !seen.insert(key) {
                return Err(NetworkError::RepeatedKey(*key));
            }
        }
        let membership = (&file.name, file.byzantine, file.omission, &validator_keys, &bank_keys);
        let id = NetworkId(Domain::Network.hash(&membership).0);
        Ok(Self { file, id, quorum })
    }

    /// Parses and checks a network file.
    pub fn from_toml(text: &str) -> Result<Self, NetworkError> {
        Self::new(toml::from_str(text)?)
    }

    /// The text of the network file.
    pub fn to_toml(&self) -> String {
        toml::to_string(&self.file).expect("a network file is plain TOML")
    }

    /// The id that every signature is bound to.
    pub fn id(&self) -> NetworkId {
        self.id
    }

    /// The id's first bytes. A payment carries them so that a mix-up is not reported as a forgery.
    pub fn tag(&self) -> [u8; 4] {
        [self.id.0[0], self.id.0[1], self.id.0[2], self.id.0[3]]
    }

    /// The fault limits.
    pub fn quorum(&self) -> Quorum {
        self.quorum
    }

    /// What amounts count.
    pub fn currency(&self) -> &Currency {
        &self.file.currency
    }

    /// The members and their addresses.
    pub fn file(&self) -> &NetworkFile {
        &self.file
    }

    /// One validator, if the index is in range.
    pub fn validator(&self, index: ValidatorIndex) -> Option<&ValidatorInfo> {
        self.file.validators.get(index.as_usize())
    }

    /// Every validator, with its index.
    pub fn validators(&self) -> impl Iterator<Item = (ValidatorIndex, &ValidatorInfo)> {
        (0..).map(ValidatorIndex).zip(&self.file.validators)
    }

    /// One bank, if the index is in range.
    pub fn bank(&self, index: BankIndex) -> Option<&BankInfo> {
        self.file.banks.get(index.as_usize())
    }

    /// Every bank, with its index.
    pub fn banks(&self) -> impl Iterator<Item = (BankIndex, &BankInfo)> {
        (0..).map(BankIndex).zip(&self.file.banks)
    }
}

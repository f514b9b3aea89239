//! The network file: who validates, who issues allowances, and where to find them.
//!
//! The network id covers what signatures depend on: the name, β, γ, the longest deadline, and the founding signing
//! keys in order. It also covers the banks' first limits, which bind only if all validators have the same.
//! The currency, addresses, link keys and the untrusted nodes stay outside it, so that they can change
//! without making every past receipt foreign. So do amendments, which carry a quorum's signatures instead.

mod amending;
mod keys;
mod nodes;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use self::keys::Tenure;
use crate::amendment::{AmendmentError, SignedAmendment};
use crate::bounds::{Quorum, QuorumError};
use crate::currency::Currency;
use crate::hash::{Domain, NetworkId};
use crate::outflow::Outflow;
use crate::sight::Sight;
use crate::signature::PublicKey;
use crate::timing::Times;
use crate::topic::Topic;
use crate::units::BankIndex;
use crate::validator_set::MAX_VALIDATORS;

/// Every bank's index is below this.
pub const MAX_BANKS: usize = 16_384;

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
    /// Whether payments are shown only to their parties and to members. Strangers still get ids, dates and votes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub closed: bool,
    /// The longest deadline, and the wait before a floor rises.
    #[serde(default, skip_serializing_if = "Times::are_usual")]
    pub times: Times,
    /// What each bank's customers may pay to other banks in an hour, until an amendment changes that. Without it there is no limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub outflow: Option<Outflow>,
    /// The validators, in index order, with their first keys.
    pub validators: Vec<ValidatorInfo>,
    /// The founding banks, in index order.
    pub banks: Vec<BankInfo>,
    /// Well-known gateways. They are not trusted, but validators serve them before strangers.
    #[serde(default)]
    pub gateways: Vec<ServiceInfo>,
    /// Well-known archives. They are not trusted either.
    #[serde(default)]
    pub archives: Vec<ServiceInfo>,
    /// The nodes that bring receipts to tills and banks. They are not trusted. With none, the archives do that work.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub delivery: Vec<DeliveryInfo>,
    /// Those who see every payment of a closed network, and run none of its nodes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub auditors: Vec<AuditorInfo>,
    /// The newest amendment of each topic, each after those whose keys it rests on. The lists of nodes above are as amended.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub amendments: Vec<SignedAmendment>,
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

/// A delivery node's public part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DeliveryInfo {
    /// For people.
    pub name: String,
    /// The key by which gateways and archives know it. It takes no links itself.
    pub link_key: PublicKey,
    /// The base URL of its API.
    pub http: String,
}

/// An auditor's public part.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuditorInfo {
    /// For people.
    pub name: String,
    /// The key by which validators and archives know it.
    pub link_key: PublicKey,
}

/// Why a network file was refused. It has to be corrected; retrying cannot help.
#[derive(Debug, thiserror::Error)]
pub enum NetworkError {
    /// It is not TOML of the right shape.
    #[error("the network file is malformed: {0}")]
    Malformed(String),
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
    /// A wallet could not pay, or a floor would rise at once.
    #[error("under `[times]`, `longest_deadline_s` is from 10 to 3600, and `floor_age_s` is at least 1")]
    Times,
    /// A limit is out of range, or is no founder's.
    #[error(
        "under `[outflow]`, each `an_hour` is from 1 to 2^53 - 1, and `banks` names founders in ascending order"
    )]
    Outflow,
    /// An amendment in it is false, or lacks a quorum.
    #[error(transparent)]
    Amendment(#[from] AmendmentError),
}

/// What is wrong with a TOML file, and on which line. The parser's own message quotes that line, which is a secret if a
/// key file was given by mistake.
pub fn explain_toml(text: &str, mut error: toml::de::Error) -> String {
    const SHORTEST_SECRET_DIGITS: usize = 32;
    error.set_input(None);
    let message = error.to_string().trim_end().replace('\n', " ");
    let words = message.split(|it: char| !it.is_ascii_hexdigit());
    let secrets = words.filter(|word| word.len() >= SHORTEST_SECRET_DIGITS);
    let message = secrets.fold(message.clone(), |message, secret| message.replace(secret, "..."));
    match error.span() {
        Some(span) => {
            let line = 1 + text.bytes().take(span.start).filter(|&byte| byte == b'\n').count();
            format!("line {line}: {message}")
        }
        None => message,
    }
}

/// Paths are appended to a base URL, and no server has one that begins with two slashes.
fn trim_url(url: &mut String) {
    url.truncate(url.trim_end_matches('/').len());
}

/// A checked network file.
///
/// Its banks and nodes change only when this very value is amended. The keys that amendments bring are shared by all its clones.
#[derive(Clone, Debug)]
pub struct Network {
    file: NetworkFile,
    id: NetworkId,
    quorum: Quorum,
    /// The banks that amendments have added.
    added: BTreeMap<BankIndex, BankInfo>,
    /// Where each topic's amendment is in the file.
    positions: BTreeMap<Topic, usize>,
    keyring: Arc<keys::Keyring>,
}

impl Network {
    /// Checks the fault limits and the keys, and computes the id.
    pub fn new(mut file: NetworkFile) -> Result<Self, NetworkError> {
        if file.validators.len() > MAX_VALIDATORS || !(1..=MAX_BANKS).contains(&file.banks.len()) {
            return Err(NetworkError::Size);
        }
        if !file.currency.is_well_formed() {
            return Err(NetworkError::Currency);
        }
        if !file.times.are_allowed() {
            return Err(NetworkError::Times);
        }
        if file.outflow.as_ref().is_some_and(|it| !it.fits(&file)) {
            return Err(NetworkError::Outflow);
        }
        let quorum = Quorum::new(file.validators.len(), file.byzantine, file.omission)?;
        let validator_keys: Vec<_> = file.validators.iter().map(|validator| validator.key).collect();
        let bank_keys: Vec<_> = file.banks.iter().map(|bank| bank.key).collect();
        let link_keys = (file.validators.iter().map(|validator| &validator.link_key))
            .chain(file.nodes().map(|(_, link_key)| link_key));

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
        let id = NetworkId(match (file.times.longest_deadline_s, &file.outflow) {
            (usual, None) if usual == Times::default().longest_deadline_s => {
                Domain::Network.hash(&membership).0
            }
            (other, None) => Domain::Network.hash(&(membership, other)).0,
            (seconds, Some(outflow)) => Domain::Network.hash(&(membership, seconds, outflow)).0,
        });
        (file.validators.iter_mut().flat_map(|validator| &mut validator.http))
            .chain(file.banks.iter_mut().flat_map(|bank| &mut bank.http))
            .chain(file.gateways.iter_mut().chain(&mut file.archives).map(|service| &mut service.http))
            .chain(file.delivery.iter_mut().map(|node| &mut node.http))
            .for_each(trim_url);
        let amendments = std::mem::take(&mut file.amendments);
        let keyring = Arc::new(keys::Keyring::new(quorum.validators()));
        let mut network =
            Self { file, id, quorum, added: BTreeMap::new(), positions: BTreeMap::new(), keyring };
        for amendment in &amendments {
            network.amend(amendment)?;
        }
        Ok(network)
    }

    /// Parses and checks a network file.
    pub fn from_toml(text: &str) -> Result<Self, NetworkError> {
        Self::new(toml::from_str(text).map_err(|error| NetworkError::Malformed(explain_toml(text, error)))?)
    }

    /// The network as a validator has it: with no validator's address. So no code that is given it, or any clone, can call one.
    #[must_use]
    pub fn for_a_validator(mut self) -> Self {
        self.file.validators.iter_mut().for_each(|it| (it.address, it.http) = Default::default());
        Self::new(self.file).expect("no check looks at a validator's address")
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

    /// No valid payment's deadline is longer than this after its date.
    #[inline]
    pub fn longest_deadline(&self) -> Duration {
        Duration::from_secs(self.file.times.longest_deadline_s.into())
    }

    /// A floor passes only what ended this long ago.
    pub fn floor_age(&self) -> Duration {
        Duration::from_secs(self.file.times.floor_age_s.into())
    }

    /// The members and their addresses.
    pub fn file(&self) -> &NetworkFile {
        &self.file
    }

    /// The position in the network file of the archive with this link key.
    pub fn archive_index(&self, link_key: &PublicKey) -> Option<usize> {
        self.file.archives.iter().position(|archive| archive.link_key == *link_key)
    }

    /// Whether this is the link key of a listed delivery node.
    pub fn is_delivery_node(&self, link_key: &PublicKey) -> bool {
        self.file.delivery.iter().any(|node| node.link_key == *link_key)
    }

    /// Where the gateway with this link key is in the list.
    pub fn gateway_place(&self, link_key: &PublicKey) -> Option<usize> {
        self.file.gateways.iter().position(|gateway| gateway.link_key == *link_key)
    }

    /// Whether payments are shown only to their parties and to members.
    pub fn is_closed(&self) -> bool {
        self.file.closed
    }

    /// Whether this is the link key of a listed node or auditor.
    pub fn is_member(&self, link_key: &PublicKey) -> bool {
        self.role_of(link_key).is_some() || self.validators().any(|(_, it)| it.link_key == *link_key)
    }

    /// What validators and archives show to a client with this link key.
    pub fn sight_of(&self, link_key: Option<PublicKey>) -> Sight {
        if !self.is_closed() || link_key.is_some_and(|key| self.is_member(&key)) {
            Sight::Whole
        } else {
            Sight::Veiled
        }
    }

    /// One bank, if it founded the network or is known to have been added.
    pub fn bank(&self, index: BankIndex) -> Option<&BankInfo> {
        self.file.banks.get(index.as_usize()).or_else(|| self.added.get(&index))
    }

    /// Every bank that is known, with its index, in order. An index between two of them may be unused.
    pub fn banks(&self) -> impl Iterator<Item = (BankIndex, &BankInfo)> {
        let added = self.added.iter().map(|(&index, info)| (index, info));
        (0..).map(BankIndex).zip(&self.file.banks).chain(added)
    }

    /// Whether a bank's key is part of the network id, so that everyone knows it.
    pub fn is_founder(&self, bank: BankIndex) -> bool {
        bank.as_usize() < self.file.banks.len()
    }
}

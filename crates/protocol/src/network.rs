//! The network file: who validates, who issues allowances, and where to find them.
//!
//! The network id covers what signatures depend on: the name, β, γ, and the validators' and banks' signing
//! keys in order. The currency, addresses, link keys and the untrusted nodes stay outside it, so that they can change
//! without making every past receipt foreign. So do amendments, which carry a quorum's signatures instead.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::amendment::{Amendment, AmendmentError, BankRefusal, SignedAmendment};
use crate::bounds::{Quorum, QuorumError};
use crate::currency::Currency;
use crate::hash::{Domain, NetworkId};
use crate::proof_error::ProofError;
use crate::signature::{PublicKey, SignatureCheck};
use crate::units::{BankIndex, Term, ValidatorIndex};
use crate::veil::Sight;

pub(crate) const MAX_VALIDATORS: usize = 1024;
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
    /// The validators, in index order.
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
    /// The newest amendment that is known for each bank that has any.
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
#[derive(Clone, Debug)]
pub struct Network {
    file: NetworkFile,
    id: NetworkId,
    quorum: Quorum,
    /// The banks that amendments have added.
    added: BTreeMap<BankIndex, BankInfo>,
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
        let quorum = Quorum::new(file.validators.len(), file.byzantine, file.omission)?;
        let validator_keys: Vec<_> = file.validators.iter().map(|validator| validator.key).collect();
        let bank_keys: Vec<_> = file.banks.iter().map(|bank| bank.key).collect();
        let link_keys = (file.validators.iter().map(|validator| &validator.link_key))
            .chain(file.gateways.iter().chain(&file.archives).map(|service| &service.link_key))
            .chain(file.delivery.iter().map(|node| &node.link_key))
            .chain(file.auditors.iter().map(|auditor| &auditor.link_key));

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
        (file.validators.iter_mut().flat_map(|validator| &mut validator.http))
            .chain(file.banks.iter_mut().flat_map(|bank| &mut bank.http))
            .chain(file.gateways.iter_mut().chain(&mut file.archives).map(|service| &mut service.http))
            .chain(file.delivery.iter_mut().map(|node| &mut node.http))
            .for_each(trim_url);
        let amendments = std::mem::take(&mut file.amendments);
        let mut network = Self { file, id, quorum, added: BTreeMap::new() };
        for amendment in &amendments {
            network.amend(amendment)?;
        }
        Ok(network)
    }

    /// Parses and checks a network file.
    pub fn from_toml(text: &str) -> Result<Self, NetworkError> {
        Self::new(toml::from_str(text).map_err(|error| NetworkError::Malformed(explain_toml(text, error)))?)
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

    /// The key with which a validator signs in `term`.
    #[inline]
    pub fn validator_key(&self, index: ValidatorIndex, term: Term) -> Result<PublicKey, ProofError> {
        let key = self.validator(index).ok_or(ProofError::UnknownValidator(index))?.key;
        if term.is_first() { Ok(key) } else { Err(ProofError::UnknownTerm(index)) }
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
        let NetworkFile { validators, gateways, archives, auditors, .. } = &self.file;
        self.is_delivery_node(link_key)
            || gateways.iter().chain(archives).any(|it| it.link_key == *link_key)
            || validators.iter().any(|it| it.link_key == *link_key)
            || auditors.iter().any(|it| it.link_key == *link_key)
    }

    /// What validators and archives show to a client with this link key.
    pub fn sight_of(&self, link_key: Option<PublicKey>) -> Sight {
        if !self.is_closed() || link_key.is_some_and(|key| self.is_member(&key)) {
            Sight::Whole
        } else {
            Sight::Veiled
        }
    }

    /// Every validator, with its index.
    pub fn validators(&self) -> impl Iterator<Item = (ValidatorIndex, &ValidatorInfo)> {
        (0..).map(ValidatorIndex).zip(&self.file.validators)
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

    /// Every member's keys.
    pub fn keys(&self) -> impl Iterator<Item = PublicKey> {
        let validators = self.file.validators.iter().flat_map(|it| [it.key, it.link_key]);
        let services = self.file.gateways.iter().chain(&self.file.archives).map(|it| it.link_key);
        let delivery = self.file.delivery.iter().map(|it| it.link_key);
        let auditors = self.file.auditors.iter().map(|it| it.link_key);
        validators
            .chain(services)
            .chain(delivery)
            .chain(auditors)
            .chain(self.banks().map(|(_, bank)| bank.key))
    }
}

/// Amendments.
impl Network {
    /// The newest amendment that is known for a bank.
    pub fn amendment(&self, bank: BankIndex) -> Option<&SignedAmendment> {
        self.position_of(bank).ok().map(|position| &self.file.amendments[position])
    }

    /// The newest amendment of each bank that has any, in the banks' order.
    pub fn amendments(&self) -> impl Iterator<Item = (BankIndex, &SignedAmendment)> {
        self.file.amendments.iter().filter_map(|signed| Some((signed.amendment.bank()?, signed)))
    }

    /// The version of a bank's newest amendment, or 0.
    pub fn version_of(&self, bank: BankIndex) -> u32 {
        self.amendment(bank).map_or(0, |signed| signed.amendment.version)
    }

    /// Whether that amendment suspends the bank.
    pub fn is_suspended(&self, bank: BankIndex) -> bool {
        self.amendment(bank).is_some_and(|signed| signed.amendment.suspended)
    }

    /// The banks that have this key. There can be several, since an abandoned draft can be completed at any time.
    pub fn indexes_of(&self, key: &PublicKey) -> Vec<BankIndex> {
        self.banks().filter(|(_, bank)| bank.key == *key).map(|(index, _)| index).collect()
    }

    /// The only one of these, or else the only one that is not suspended, as that of an abandoned draft always is.
    pub fn index_in_use(&self, indexes: &[BankIndex]) -> Option<BankIndex> {
        let mut fit = indexes.iter().filter(|&&index| indexes.len() == 1 || !self.is_suspended(index));
        fit.next().copied().filter(|_| fit.next().is_none())
    }

    /// Whether validators stamp payments from the first bank's accounts to the second's, as far as is known here.
    pub fn clears(&self, payer: BankIndex, payee: BankIndex) -> Result<(), BankRefusal> {
        if self.bank(payer).is_none() || self.bank(payee).is_none() {
            Err(BankRefusal::UnknownBank)
        } else if payer != payee && self.is_suspended(payer) {
            Err(BankRefusal::Suspended)
        } else {
            Ok(())
        }
    }

    /// Checks that an amendment has a quorum's signatures, and returns whether it is newer than what is known.
    pub fn is_superseded_by(&self, signed: &SignedAmendment) -> Result<bool, AmendmentError> {
        self.check_signatures(signed)?;
        let (has, needs) = (signed.signatures.len() as u16, self.quorum.size() as u16);
        if has < needs {
            return Err(AmendmentError::TooFewSignatures { has, needs });
        }
        Ok(signed.amendment.version > self.version_of(self.check_amendment(&signed.amendment)?))
    }

    /// Checks an amendment and takes it in. Returns whether it was newer than what was known.
    pub fn amend(&mut self, signed: &SignedAmendment) -> Result<bool, AmendmentError> {
        if !self.is_superseded_by(signed)? {
            return Ok(false);
        }
        let bank = self.check_amendment(&signed.amendment)?;
        let Amendment { key, name, mut http, .. } = signed.amendment.clone();
        http.iter_mut().for_each(trim_url);
        match self.position_of(bank) {
            Ok(position) => self.file.amendments[position] = signed.clone(),
            Err(position) => self.file.amendments.insert(position, signed.clone()),
        }
        if !self.is_founder(bank) {
            self.added.insert(bank, BankInfo { name, key, http });
        }
        Ok(true)
    }

    /// Checks an amendment and whatever signatures it has so far.
    pub fn check_signatures(&self, signed: &SignedAmendment) -> Result<(), AmendmentError> {
        self.check_amendment(&signed.amendment)?;
        let (digest, mut seen, mut checks) = (signed.amendment.digest(), BTreeSet::new(), Vec::new());
        for signed_by in &signed.signatures {
            let (validator, signature) = (signed_by.validator, signed_by.signature);
            let key = self.validator_key(validator, signed_by.term);
            let key = key.map_err(|_| AmendmentError::UnknownValidator(validator))?;
            if !seen.insert(validator) {
                return Err(AmendmentError::RepeatedValidator(validator));
            }
            checks.push(SignatureCheck { key, domain: Domain::Amendment, digest, signature });
        }
        let bad =
            SignatureCheck::failures(&checks).first().map(|&position| signed.signatures[position].validator);
        bad.map_or(Ok(()), |validator| Err(AmendmentError::BadSignature(validator)))
    }

    /// Returns the bank that it is about.
    pub(crate) fn check_amendment(&self, amendment: &Amendment) -> Result<BankIndex, AmendmentError> {
        let Amendment { network, version, key, name, http, .. } = amendment;
        let bank = amendment.bank().ok_or(AmendmentError::UnsupportedSubject)?;
        let longest = name.len().max(http.as_ref().map_or(0, String::len));
        if *network != self.id {
            Err(AmendmentError::WrongNetwork)
        } else if *version == 0 || bank.as_usize() >= MAX_BANKS || longest > Amendment::MAX_TEXT_BYTES {
            Err(AmendmentError::Malformed)
        } else if key.has_small_order() {
            Err(AmendmentError::WeakKey)
        } else if self.bank(bank).is_some_and(|known| known.key != *key) {
            Err(AmendmentError::AnotherKey(bank))
        } else {
            Ok(bank)
        }
    }

    fn position_of(&self, bank: BankIndex) -> Result<usize, usize> {
        self.file.amendments.binary_search_by_key(&Some(bank), |signed| signed.amendment.bank())
    }
}

//! From an operator's options to a draft, and from a draft to words.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use tallyline_protocol::{
    Amendment, BankIndex, BankInfo, Network, NodeRole, PublicKey, ServiceInfo, Subject, Term,
};
use tallyline_service::{Clock, NodeKeys, SystemClock};

use crate::commands::network::{Limit, PublicPart};
use crate::exit::Usage;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("change").required(true)))]
pub struct DraftArgs {
    /// The network file
    #[arg(long)]
    pub network: PathBuf,
    /// Add the bank of this public part, suspended until --resume, or its node of --role. For one that was added before, this changes its name and addresses
    #[arg(long, value_name = "FILE", group = "change")]
    add: Option<PathBuf>,
    /// Which of the part's entries to add, if it has more than a bank
    #[arg(long, requires = "add", conflicts_with = "index")]
    role: Option<Role>,
    /// Remove the gateway, archive, delivery node or auditor that has this link key
    #[arg(long, value_name = "LINK_KEY", group = "change")]
    remove: Option<PublicKey>,
    /// Stop the accounts of the bank with this index from paying other banks' accounts
    #[arg(long, value_name = "BANK", group = "change")]
    suspend: Option<u16>,
    /// Let them again
    #[arg(long, value_name = "BANK", group = "change")]
    resume: Option<u16>,
    /// Change what the customers of the bank with this index may pay to other banks
    #[arg(long, value_name = "BANK", group = "change", requires = "outflow_an_hour")]
    limit: Option<u16>,
    /// How much that is in an hour, in minor units, or `none`
    #[arg(long, value_name = "N|none", requires = "limit")]
    outflow_an_hour: Option<Limit>,
    /// Give the bank with this index a new key
    #[arg(long, value_name = "BANK", group = "change", requires_all = ["new_keys", "overlap_s"])]
    bank_key: Option<u16>,
    /// The bank's new key file, which is made if there is none
    #[arg(long, value_name = "FILE", requires = "bank_key")]
    new_keys: Option<PathBuf>,
    /// For how long from now the bank's old key still funds payments. After a theft, 0
    #[arg(long, value_name = "S", requires = "bank_key")]
    overlap_s: Option<u32>,
    /// The new key's term, if an abandoned draft has used the next one
    #[arg(long, requires = "bank_key")]
    term: Option<u16>,
    /// The bank's index, if a rival draft has split the validators over the next one, or its key has several
    #[arg(long, requires = "add")]
    index: Option<u16>,
    /// The version, if a rival draft has split the validators over the next one
    #[arg(long, conflicts_with = "bank_key")]
    version: Option<u32>,
    /// The draft to write
    #[arg(long)]
    pub out: PathBuf,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Role {
    Bank,
    Gateway,
    Archive,
    Delivery,
    Auditor,
}

impl DraftArgs {
    pub fn draft(&self, network: &Network) -> Result<Amendment> {
        let known = |bank| {
            network.bank(BankIndex(bank)).ok_or_else(|| Usage(format!("the network has no bank {bank}")))
        };
        let draft = match *self {
            Self { add: Some(ref path), role: None | Some(Role::Bank), .. } => {
                self.add_bank(network, path)?
            }
            Self { add: Some(ref path), role: Some(role), .. } => add_node(network, path, role)?,
            Self { remove: Some(link_key), .. } => {
                // A higher version also voids an abandoned draft that would add the node.
                let role = network.role_of(&link_key).or(self.version.map(|_| NodeRole::Gateway));
                let role =
                    role.ok_or_else(|| Usage(format!("no listed node has the link key {link_key}")))?;
                Amendment {
                    suspended: true,
                    ..Amendment::of_key(network, Subject::Node { role, address: None }, link_key)
                }
            }
            Self { limit: Some(bank), outflow_an_hour: Some(Limit(an_hour)), .. } => Amendment::of_key(
                network,
                Subject::Outflow { bank: BankIndex(bank), an_hour },
                known(bank)?.key,
            ),
            Self { bank_key: Some(bank), new_keys: Some(ref path), overlap_s: Some(overlap_s), .. } => {
                known(bank)?;
                return self.replace_key(
                    network,
                    BankIndex(bank),
                    path,
                    Duration::from_secs(overlap_s.into()),
                );
            }
            _ => {
                let bank = self.suspend.or(self.resume).expect("clap requires a change");
                about_bank(network, BankIndex(bank), known(bank)?.clone(), self.suspend.is_some())
            }
        };
        let version = self.version.unwrap_or(network.version_of(draft.topic()).saturating_add(1));
        Ok(Amendment { version: version.max(network.lowest_version_for(&draft)), ..draft })
    }

    fn add_bank(&self, network: &Network, path: &Path) -> Result<Amendment> {
        let PublicPart { banks, validators, gateways, archives, delivery, .. } = PublicPart::load(path)?;
        ensure!(
            self.role.is_some()
                || (validators.is_empty()
                    && gateways.is_empty()
                    && archives.is_empty()
                    && delivery.is_empty()),
            Usage(format!(
                "{} has more than a bank. An amendment adds one entry, and cannot add a validator, which can only take over a seat; say which with --role",
                path.display()
            ))
        );
        let Ok([info]) = <[_; 1]>::try_from(banks) else {
            bail!(Usage(format!(
                "{} must have exactly one bank; to add a node, give --role",
                path.display()
            )));
        };
        let indexes = network.indexes_of(&info.key);
        let named = self.index.map(BankIndex).filter(|index| indexes.contains(index));
        let known = named.or(network.index_in_use(&indexes));
        ensure!(
            known.is_some() || indexes.is_empty(),
            Usage("that bank's key has several indexes; say which with --index".into())
        );
        let next = network.banks().last().map_or(0, |(last, _)| last.0 + 1);
        let bank = known.unwrap_or(BankIndex(self.index.unwrap_or(next)));
        ensure!(!network.is_founder(bank), Usage(format!("bank {bank} is a founding bank")));
        Ok(about_bank(network, bank, info, known.is_none() || network.is_suspended(bank)))
    }

    fn replace_key(
        &self,
        network: &Network,
        bank: BankIndex,
        path: &Path,
        overlap: Duration,
    ) -> Result<Amendment> {
        if !path.exists() {
            NodeKeys::generate().save(path)?;
        }
        let key = NodeKeys::load(path)?.signing.public();
        ensure!(
            network.keys().all(|known| known != key),
            Usage(format!("{} is not a new key; name a file that does not exist", path.display()))
        );
        let (replaces, _) = network.keys_of_bank(bank).pop().expect("the bank is known");
        let term = Term(self.term.unwrap_or(replaces.0.saturating_add(1)));
        Ok(Amendment::of_key(
            network,
            Subject::BankKey { bank, term, replaces, old_until: SystemClock.now() + overlap },
            key,
        ))
    }
}

fn about_bank(
    network: &Network,
    bank: BankIndex,
    BankInfo { name, key, http }: BankInfo,
    suspended: bool,
) -> Amendment {
    Amendment { suspended, name, http, ..Amendment::of_key(network, Subject::Bank(bank), key) }
}

fn add_node(network: &Network, path: &Path, role: Role) -> Result<Amendment> {
    let PublicPart { gateways, archives, delivery, auditors, .. } = PublicPart::load(path)?;
    let node = |role, name, link_key, address, http| Amendment {
        name,
        http,
        ..Amendment::of_key(network, Subject::Node { role, address }, link_key)
    };
    let service = |role, it: ServiceInfo| node(role, it.name, it.link_key, Some(it.address), Some(it.http));
    let drafts: Vec<_> = match role {
        Role::Bank => unreachable!("a bank is no node"),
        Role::Gateway => gateways.into_iter().map(|it| service(NodeRole::Gateway, it)).collect(),
        Role::Archive => archives.into_iter().map(|it| service(NodeRole::Archive, it)).collect(),
        Role::Delivery => delivery
            .into_iter()
            .map(|it| node(NodeRole::Delivery, it.name, it.link_key, None, Some(it.http)))
            .collect(),
        Role::Auditor => {
            auditors.into_iter().map(|it| node(NodeRole::Auditor, it.name, it.link_key, None, None)).collect()
        }
    };
    let [draft] = drafts
        .try_into()
        .map_err(|_| Usage(format!("{} must have exactly one node of that role", path.display())))?;
    Ok(draft)
}

/// All that a signer must compare with what the proposer has told it.
pub fn describe(network: &Network, amendment: &Amendment) -> String {
    let Amendment { subject, version, suspended, key, name, http, .. } = amendment;
    let line = |label: &str, text: &Option<String>| {
        format!("\n  {label:<7} {}", text.as_deref().unwrap_or("none").escape_debug())
    };
    let (headline, more) = match subject {
        Subject::Bank(bank) => {
            let state = if *suspended { "is suspended" } else { "may pay other banks" };
            (format!("From version {version}, bank {bank} ({name:?}) {state}."), line("http", http))
        }
        Subject::Outflow { bank, an_hour } => {
            let (name, limit) =
                (network.bank(*bank).map_or("", |it| &it.name), Limit(*an_hour).describe(network));
            (
                format!("From version {version}, the customers of bank {bank} ({name:?}) {limit}."),
                String::new(),
            )
        }
        Subject::Node { .. } if *suspended => {
            (format!("From version {version}, the node with this link key is not listed."), String::new())
        }
        Subject::Node { role, address } => {
            let role = format!("{role:?}").to_lowercase();
            (
                format!("From version {version}, {name:?} is listed in the role {role}."),
                line("address", address) + &line("http", http),
            )
        }
        Subject::BankKey { bank, term, old_until, .. } => {
            let (name, left) =
                (network.bank(*bank).map_or("", |it| &it.name), old_until.since(SystemClock.now()));
            (
                format!(
                    "Bank {bank} ({name:?}) has a new key, in term {term}. Its old one funds payments for {} s more.",
                    left.as_secs()
                ),
                String::new(),
            )
        }
        Subject::ValidatorKey { validator, term, link_key, address: address @ Some(_) } => {
            let holder = network.tenure(*validator, Term(term.0 - 1)).map_or("", |it| &it.first.name);
            (
                format!(
                    "The seat of validator {validator} passes from {holder:?} to {name:?}, in term {term}."
                ),
                line("link", &Some(link_key.to_string())) + &line("address", address) + &line("http", http),
            )
        }
        Subject::ValidatorKey { validator, term, link_key, .. } => {
            let name = network.validator(*validator).map_or("", |it| &it.name);
            (
                format!("Validator {validator} ({name:?}) has new keys, in term {term}."),
                line("link", &Some(link_key.to_string())),
            )
        }
        Subject::Retirement { validator, term, from } => (
            format!(
                "Validator {validator} retired its keys before term {term}, for payments from {from} on."
            ),
            String::new(),
        ),
    };
    format!("{headline}\n  key     {key}{more}\n  digest  {}", amendment.digest())
}

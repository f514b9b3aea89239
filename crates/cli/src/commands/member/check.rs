//! `tallyline member check`: finds, offline, what would stop a member's nodes from starting or from being let in.

use std::fs::File;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use serde::Serialize;
use serde_json::json;
use tallyline_cold::ColdStore;
use tallyline_protocol::{AuditorInfo, Network, PublicKey, ServiceInfo};
use tallyline_service::{HttpConfig, NodeConfig, NodeKeys, config, load_network};
use tallyline_store::DataFolder;

use super::PUBLIC_PART;
use crate::commands::network::PublicPart;
use crate::exit::Usage;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline member check --dir /etc/tallyline
  tallyline member check --dir /etc/tallyline --network proposed.toml

It checks whichever roles have a config in the folder, so run it on each machine, as the user who runs the nodes.
Exits with 1 if anything is wrong. A warning is about something that a proxy or a firewall may explain.")]
pub struct Args {
    /// The folder with the keys and configs
    #[arg(long)]
    dir: PathBuf,
    /// Check against this network file, and not the one that is in the folder
    #[arg(long)]
    network: Option<PathBuf>,
    /// Print it as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct FileResult {
    file: &'static str,
    ok: bool,
    detail: String,
    warnings: Vec<String>,
}

/// The check of one file. Each method says who the file makes this member in the network, or what is wrong.
struct FileCheck<'a> {
    args: &'a Args,
    network: &'a Network,
    path: PathBuf,
    warnings: Vec<String>,
}

pub fn run(args: Args) -> Result<()> {
    let network = load_network(args.network.clone().unwrap_or(args.dir.join("network.toml")))?;
    let check = |file, method: fn(&mut FileCheck) -> Result<String>| {
        let mut check =
            FileCheck { args: &args, network: &network, path: args.dir.join(file), warnings: Vec::new() };
        let outcome = check.path.exists().then(|| method(&mut check))?;
        let (ok, detail) = (outcome.is_ok(), outcome.unwrap_or_else(|error| error.to_string()));
        Some(FileResult { file, ok, detail, warnings: check.warnings })
    };
    let verdicts = [
        check("validator.toml", |check| check.validator()),
        check("witness.toml", |check| check.witness()),
        check("gateway.toml", |check| check.gateway()),
        check("archive.toml", |check| check.archive()),
        check("delivery.toml", |check| check.delivery()),
        check("bank.toml", |check| check.bank()),
        check("auditor.key", |check| check.auditor()),
        check(PUBLIC_PART, |check| check.public_part()),
    ];
    let verdicts: Vec<_> = verdicts.into_iter().flatten().collect();
    if verdicts.is_empty() {
        bail!(Usage(format!("{} has no configs; `tallyline member init` makes them", args.dir.display())));
    }

    let ok = verdicts.iter().all(|verdict| verdict.ok);
    if args.json {
        println!("{}", json!({"ok": ok, "network": network.id(), "files": verdicts}));
    } else {
        println!("Network {:?}, id {}", network.file().name, network.id());
        for FileResult { file, ok, detail, warnings } in &verdicts {
            println!("  {file:<14}  {:<7}  {detail}", if *ok { "ok" } else { "WRONG" });
            warnings.iter().for_each(|warning| println!("  {:<14}  warning  {warning}", ""));
        }
    }
    ensure!(ok, "these files do not fit this network");
    Ok(())
}

impl FileCheck<'_> {
    fn validator(&mut self) -> Result<String> {
        let config = tallyline_validator::Config::load(&self.path)?;
        self.keys(&config.network, &config.keys, &config.http)?;
        DataFolder::Validator.check(&config.data)?;
        let (identity, _) = config.identify(self.network.clone().into())?;
        let index = identity.index;
        let listed = self.network.tenure(index, identity.term()).expect("it has that key").first;
        ensure!(!identity.has_left(), "the seat of validator {index} has passed to a new operator");
        let archives = &self.network.file().archives;
        let awaited = config.awaited_archives(self.network)?;
        if let Some(key) = awaited.iter().find(|&&key| archives.iter().all(|archive| archive.link_key != key))
        {
            bail!(
                "`prune_after_archives` has {key}, which is no archive's, so the log would never be pruned"
            );
        }
        if awaited.is_empty() {
            self.warnings.push("it waits for no archive before pruning, so history may be lost".into());
        } else if awaited.len() < 3 {
            self.warnings.push(
                "it waits for fewer than three archives, so one that is down or lies fills its disk and stops it; list three".into(),
            );
        }
        self.compare_ports(config.listen, &listed.address);

        if let Ok(witness) = tallyline_witness::Config::load(&self.args.dir.join("witness.toml")) {
            ensure!(
                self.network.tenure_of(&witness.validator).is_some_and(|(_, it)| it.first == listed),
                "witness.toml names another validator"
            );
            if let Ok(witness_keys) = NodeKeys::load(&witness.keys) {
                let expected = config.witness.link_key == witness_keys.link.public();
                ensure!(expected, "`witness.link_key` is not the link key in {}", witness.keys.display());
            }
            self.compare_ports(witness.listen, &config.witness.address);
        }
        self.require_own(listed, |part| part.validators, |it| (it.key, &it.name))?;
        Ok(format!("validator {index}, at {}", listed.address))
    }

    fn witness(&mut self) -> Result<String> {
        let config = tallyline_witness::Config::load(&self.path)?;
        self.keys(&config.network, &config.keys, &config.http)?;
        DataFolder::Validator.check(&config.data)?;
        Ok(format!("the witness of validator {}", config.validator_in(self.network)?.0))
    }

    fn gateway(&mut self) -> Result<String> {
        let config = tallyline_gateway::Config::load(&self.path)?;
        let key = self.keys(&config.network, &config.keys, &config.http)?.link.public();
        self.service(
            "gateway",
            &self.network.file().gateways,
            |part| part.gateways,
            key,
            config.listen,
            &config.http,
        )
    }

    fn cold_folder(&mut self, key: &str, folder: Option<&PathBuf>) {
        let store = folder.map(|it| ColdStore::new(it.clone(), format!("{}-", self.network.id())));
        let flaw = store.and_then(|it| it.check_readable().err());
        self.warnings.extend(flaw.map(|flaw| format!("its `{key}` cannot be used: {flaw}")));
    }

    fn archive(&mut self) -> Result<String> {
        let config = tallyline_archive::Config::load(&self.path)?;
        let key = self.keys(&config.network, &config.keys, &config.http)?.link.public();
        DataFolder::Archive.check(&config.data)?;
        config.check_gone(self.network)?;
        self.cold_folder("cold", config.cold_folder());
        self.service(
            "archive",
            &self.network.file().archives,
            |part| part.archives,
            key,
            config.listen,
            &config.http,
        )
    }

    fn delivery(&mut self) -> Result<String> {
        let config = tallyline_delivery::Config::load(&self.path)?;
        let key = self.keys(&config.network, &config.keys, &config.http)?.link.public();
        let (index, listed) =
            (self.network.file().delivery.iter().enumerate().find(|(_, node)| node.link_key == key))
                .context("no delivery node in the network file has its link key")?;
        self.require_own(listed, |part| part.delivery, |it| (it.link_key, &it.name))?;
        self.compare_ports(config.http.listen, &listed.http);
        Ok(format!("delivery node {index}, at {}", listed.http))
    }

    fn bank(&mut self) -> Result<String> {
        let config = tallyline_bank::Config::load(&self.path)?;
        let key = self.keys(&config.network, &config.keys, &config.http)?.signing.public();
        let index = config.index_in(self.network, &key)?;
        config.term_in(self.network, index, &key)?;
        let listed = self.network.bank(index).expect("it has the key");
        self.require_own(listed, |part| part.banks, |it| (it.key, &it.name))?;
        tallyline_bank::Tokens::load(&config)?.check_files()?;
        DataFolder::Bank.check(&config.data)?;
        DataFolder::Mirror.check(&config.mirror)?;
        if let Some(file) = &config.opening_orders {
            File::open(file).map_err(|error| anyhow!("`opening_orders`, {}: {error}", file.display()))?;
        }
        self.cold_folder("backup", config.backup_folder());
        match config.check_apart() {
            Ok(()) if config.one_disk => {
                self.warnings.push("with `one_disk`, its `mirror` may be lost with its data".into())
            }
            Ok(()) => {}
            // The bank's files may not have been moved to its own machine yet.
            Err(error) if !config.mirror.exists() && !config.mirror.starts_with(&config.data) => {
                self.warnings.push(format!("the bank would not start on this machine: {error}"));
            }
            Err(error) => bail!(error),
        }
        let url =
            listed.http.as_ref().context("the network file gives it no `http`, so no wallet can reach it")?;
        self.compare_ports(config.http.listen, url);
        if url.starts_with("http://") {
            self.warnings.push("its API has no TLS, and the operator's token travels in a header".into());
        }
        Ok(format!("bank {index}, at {url}"))
    }

    fn auditor(&mut self) -> Result<String> {
        let link_key = NodeKeys::load(&self.path)?.link.public();
        let listed = self.network.file().auditors.iter().find(|it| it.link_key == link_key);
        let unlisted = AuditorInfo { name: "no listed auditor".into(), link_key };
        let auditor = listed.unwrap_or(&unlisted);
        self.require_own(auditor, |part| part.auditors, |it| (it.link_key, &it.name))?;
        Ok(format!("the key of {}", auditor.name.escape_debug()))
    }

    /// Another member's key fits the network too. Only the public part, if it is here, says which entry is this member's.
    fn require_own<T>(
        &self,
        entry: &T,
        published: fn(PublicPart) -> Vec<T>,
        identify: fn(&T) -> (PublicKey, &String),
    ) -> Result<()> {
        let own = config::load(self.args.dir.join(PUBLIC_PART)).map(published).unwrap_or_default();
        let (key, name) = identify(entry);
        ensure!(
            own.is_empty() || own.iter().any(|it| identify(it).0 == key),
            "it has the key of {}, and not the one in {PUBLIC_PART}",
            name.escape_debug()
        );
        Ok(())
    }

    /// Addresses and link keys are outside the network id, so comparing ids would not show that one was changed.
    fn public_part(&mut self) -> Result<String> {
        let (mut part, file): (PublicPart, _) = (config::load(&self.path)?, self.network.file());
        // As in a network file.
        (part.validators.iter_mut().flat_map(|validator| &mut validator.http))
            .chain(part.banks.iter_mut().flat_map(|bank| &mut bank.http))
            .chain(part.gateways.iter_mut().chain(&mut part.archives).map(|service| &mut service.http))
            .chain(part.delivery.iter_mut().map(|node| &mut node.http))
            .for_each(|url| url.truncate(url.trim_end_matches('/').len()));
        for (role, unchanged) in [
            (
                "validator",
                part.validators
                    .iter()
                    .all(|entry| self.network.tenure_of(&entry.key).is_some_and(|(_, it)| it.first == entry)),
            ),
            ("bank", part.banks.iter().all(|entry| self.network.banks().any(|(_, bank)| bank == entry))),
            ("gateway", part.gateways.iter().all(|entry| file.gateways.contains(entry))),
            ("archive", part.archives.iter().all(|entry| file.archives.contains(entry))),
            ("delivery node", part.delivery.iter().all(|entry| file.delivery.contains(entry))),
        ] {
            ensure!(unchanged, "the network file lacks or has changed the entry of this member's {role}");
        }
        // An amendment that adds a bank does not add its auditor.
        if self.network.is_closed() && !part.auditors.iter().all(|entry| file.auditors.contains(entry)) {
            self.warnings.push(
                "the network file lacks this member's auditor, so its `audit` and `settle` see no terms"
                    .into(),
            );
        }
        Ok("every entry is in the network file, unchanged".into())
    }

    fn service(
        &mut self,
        role: &str,
        listed: &[ServiceInfo],
        published: fn(PublicPart) -> Vec<ServiceInfo>,
        key: PublicKey,
        listen: SocketAddr,
        http: &HttpConfig,
    ) -> Result<String> {
        let index = (listed.iter().position(|service| service.link_key == key))
            .with_context(|| format!("no {role} in the network file has its link key"))?;
        self.require_own(&listed[index], published, |it| (it.link_key, &it.name))?;
        self.compare_ports(listen, &listed[index].address);
        self.compare_ports(http.listen, &listed[index].http);
        Ok(format!("{role} {index}, at {} and {}", listed[index].address, listed[index].http))
    }

    /// Reads the files that every config names, and returns the node's keys.
    fn keys(&self, network: &Path, keys: &Path, http: &HttpConfig) -> Result<NodeKeys> {
        if self.args.network.is_none() {
            let same = load_network(network)?.file() == self.network.file();
            ensure!(same, "it reads {}, which is another network file", network.display());
        }
        if let Some(tls) = &http.tls {
            ensure!(tls.certificate.exists(), "there is no {}", tls.certificate.display());
            tls.check()?;
        }
        Ok(NodeKeys::load(keys)?)
    }

    fn compare_ports(&mut self, listen: SocketAddr, published: &str) {
        if !published.ends_with(&format!(":{}", listen.port())) {
            self.warnings.push(format!("{published} must lead to {listen}, which is another port"));
        }
    }
}

//! `tallyline member init`: writes a member's folder. It never replaces a secret, so it is safe to run again.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, bail};
use serde_json::json;
use tallyline_protocol::{
    AuditorInfo, BankInfo, DeliveryInfo, PublicKey, SecretKey, ServiceInfo, ValidatorInfo,
};
use tallyline_service::{NodeConfig, NodeKeys, config, create_private, load_network, write_atomic};
use tallyline_store::create_folder_durably;
use toml::{Table, toml};

use super::PUBLIC_PART;
use crate::commands::network::PublicPart;
use crate::exit::Usage;

const NETWORK_FILE: &str = "network.toml";
/// These keys of a config say which bank it is, what its accounts began with, and where a node's history is, so they are never discarded.
const KEPT: [&str; 9] = [
    "cold",
    "local_periods_mib",
    "index",
    "opening_orders",
    "backup",
    "backup_every_s",
    "read_token",
    "money_token",
    "control_token",
];
const BANK_PORT: u16 = 7501;
const DELIVERY_PORT: u16 = 7601;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("roles").required(true).multiple(true)))]
#[command(group(clap::ArgGroup::new("second_copy").requires("bank")))]
#[command(after_help = "Example:
  tallyline member init --dir /etc/tallyline --name north \\
      --validator validator.north.example --witness witness.internal --bank bank.north.example \\
      --gateway gateway.north.example --archive archive.north.example --tls-certificate chain.pem --tls-key tls.key \\
      --mirror /var/lib/tallyline/bank-mirror

Each HOST is where others reach that node, and may end in :PORT. A node serves HTTP on the port after that one, except
for a bank and a delivery node, which have nothing else. Run it again, with --overwrite, to add a role or to move a node. Keys are always kept:
for a role whose key has moved to another machine, it publishes the same public key, and writes no config.")]
pub struct Args {
    /// The folder for the keys and configs
    #[arg(long)]
    dir: PathBuf,
    /// The member's name, as others see it
    #[arg(long)]
    name: String,
    /// Run a validator here [port: 7100]
    #[arg(long, value_name = "HOST", group = "roles", requires = "witness")]
    validator: Option<Host>,
    /// Run its witness here, on another machine, which only the validator needs to reach [port: 7200]
    #[arg(long, value_name = "HOST", requires = "validator")]
    witness: Option<Host>,
    /// Run a gateway here [port: 7300]
    #[arg(long, value_name = "HOST", group = "roles")]
    gateway: Option<Host>,
    /// Run an archive here [port: 7400]
    #[arg(long, value_name = "HOST", group = "roles")]
    archive: Option<Host>,
    /// Run a delivery node here [port: 7601]
    #[arg(long, value_name = "HOST", group = "roles")]
    delivery: Option<Host>,
    /// Run a bank's service here [port: 7501]
    #[arg(long, value_name = "HOST", group = "roles", requires = "second_copy")]
    bank: Option<Host>,
    /// Make auditor.key, with which `audit`, `settle` and `follow` see all of a closed network. Every bank gets one unasked
    #[arg(long, group = "roles")]
    auditor: bool,
    /// The folder for the second copy of the bank's journal, on another disk than its data
    #[arg(long, value_name = "FOLDER", group = "second_copy")]
    mirror: Option<String>,
    /// For a trial: keep both copies of the bank's journal on one disk
    // Gain: a bank needs no second disk. No gain in speed was measured. Off because losing that disk loses every deposit.
    // Turn it on for a trial with no real money. See journal/bugs/L13-mirror-on-the-same-disk.md.
    #[arg(long, group = "second_copy")]
    one_disk: bool,
    /// The folder in which each node keeps its data. This and the next two start from --dir if they are relative
    #[arg(long, default_value = "/var/lib/tallyline")]
    data: String,
    /// Serve the public APIs over HTTPS, with this PEM certificate chain. Without it, a bank listens only on loopback
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<String>,
    /// The certificate's private key
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<String>,
    /// Replace configs that differ from what the options say, edits included
    // Gain: configs are written afresh without being removed first; there is nothing to measure. Off because it discards the
    // operator's edits. Turn it on when hosts or roles have changed and no edit is worth keeping. The command's journal
    // entry is journal/network/joining.md; this option has none of its own.
    #[arg(long)]
    overwrite: bool,
    /// Print the files' names as JSON
    #[arg(long)]
    json: bool,
}

impl Args {
    fn bank_needs_a_proxy(&self) -> bool {
        self.tls_key.is_none() && self.bank.as_ref().is_some_and(|host| !host.interface().is_loopback())
    }
}

/// Where others reach a node.
#[derive(Clone)]
struct Host {
    name: String,
    port: Option<u16>,
}

pub fn run(args: Args) -> Result<()> {
    create_folder_durably(&args.dir).map_err(|error| Usage(format!("{}: {error}", args.dir.display())))?;
    let mut member = Member {
        args: &args,
        published: published(&args)?,
        away: Vec::new(),
        part: PublicPart::default(),
        files: Vec::new(),
        secrets: Vec::new(),
    };
    if let Some((validator, witness)) = args.validator.as_ref().zip(args.witness.as_ref()) {
        member.add_validator(validator, witness)?;
    }
    if let Some(host) = &args.gateway {
        member.part.gateways = vec![member.add_service("gateway", host, 7300)?];
    }
    if let Some(host) = &args.archive {
        member.part.archives = vec![member.add_service("archive", host, 7400)?];
    }
    if let Some(host) = &args.delivery {
        member.add_delivery(host)?;
    }
    if let Some(host) = &args.bank {
        member.add_bank(host)?;
    }
    if args.auditor || args.bank.is_some() {
        member.add_auditor()?;
    }
    let Member { part, mut files, secrets, away, .. } = member;
    files.push((PUBLIC_PART.to_owned(), toml::to_string(&part)?));

    for (name, text) in &files {
        let path = args.dir.join(name);
        if !args.overwrite && fs::read_to_string(&path).is_ok_and(|old| old != *text) {
            bail!(Usage(format!(
                "{} is there already, and differs; --overwrite replaces it",
                path.display()
            )));
        }
    }
    for (name, text) in &files {
        write_atomic(args.dir.join(name), text).context(name.clone())?;
    }
    report(&args, &files.into_iter().map(|(name, _)| name).collect::<Vec<_>>(), &secrets, &away);
    Ok(())
}

/// What others have been told of this member: its own public part, and its entries in the network file.
fn published(args: &Args) -> Result<PublicPart> {
    let (own, network) = (args.dir.join(PUBLIC_PART), args.dir.join(NETWORK_FILE));
    let mut part: PublicPart = if own.exists() { config::load(own)? } else { PublicPart::default() };
    if network.exists() {
        let network = load_network(network)?;
        let (file, name) = (network.file(), &args.name);
        // The part may have later keys, where the network has the first.
        let holders =
            network.validators().filter_map(|(_, it)| network.tenure_of(&it.key)).map(|(_, it)| it.first);
        part.validators.splice(..0, holders.filter(|it| it.name == *name).cloned());
        part.banks.extend(network.banks().map(|(_, it)| it).filter(|it| it.name == *name).cloned());
        for bank in &mut part.banks {
            let joined = network.indexes_of(&bank.key).into_iter().find_map(|index| network.bank(index));
            bank.key = joined.map_or(bank.key, |it| it.key);
        }
        part.gateways.extend(file.gateways.iter().filter(|it| it.name == *name).cloned());
        part.archives.extend(file.archives.iter().filter(|it| it.name == *name).cloned());
        part.delivery.extend(file.delivery.iter().filter(|it| it.name == *name).cloned());
        part.auditors.extend(file.auditors.iter().filter(|it| it.name == *name).cloned());
    }
    Ok(part)
}

fn report(args: &Args, files: &[String], secrets: &[String], away: &[String]) {
    let (dir, public) = (args.dir.display(), args.dir.join(PUBLIC_PART));
    if args.json {
        return println!(
            "{}",
            json!({"public": public, "files": files, "secrets": secrets, "elsewhere": away})
        );
    }
    println!("{dir} has {}.", files.join(", "));
    if !secrets.is_empty() {
        println!("It also has the secrets {}. Back them up, and never share them.", secrets.join(", "));
    }
    for role in away {
        println!("The {role}'s key is elsewhere, so it is kept, and {role}.toml was not written.");
    }
    if args.bank_needs_a_proxy() {
        println!(
            "With no certificate the bank listens only on 127.0.0.1, to keep its operator's token off the network.
Run a proxy that serves the HTTPS address in {PUBLIC_PART}, or run this again with --tls-certificate and --tls-key."
        );
    }
    println!("\nNext:\n  1. Send {} to the other members, and collect theirs.", public.display());
    println!(
        "  2. tallyline network assemble --name NAME --outflow-an-hour LIMIT --out {dir}/network.toml PARTS..."
    );
    println!("  3. tallyline member check --dir {dir}");
}

/// What has been made so far. Secrets are on disk at once, and the other files only when all are known.
struct Member<'a> {
    args: &'a Args,
    published: PublicPart,
    /// The roles whose keys have been moved to other machines.
    away: Vec<String>,
    part: PublicPart,
    files: Vec<(String, String)>,
    secrets: Vec<String>,
}

impl Member<'_> {
    fn add_validator(&mut self, host: &Host, witness: &Host) -> Result<()> {
        let published = self.published.validators.first().map(|it| (it.key, it.link_key));
        let (key, link_key) =
            self.first_keys("validator", published, |keys| (keys.signing.public(), keys.link.public()))?;
        let witness_key = self.witness_key(published.is_some())?;
        let (port, witness_port) = (host.port.unwrap_or(7100), witness.port.unwrap_or(7200));
        // A validator's HTTP is for its operator alone, who opens it further if its monitoring is elsewhere.
        let local = SocketAddr::from((Ipv4Addr::LOCALHOST, port + 1));
        if let Some(witness_key) = witness_key {
            self.configure(
                "validator",
                toml! {
                    listen = (host.listen(port))
                    [http]
                    listen = (local.to_string())
                    [witness]
                    address = (witness.address(witness_port))
                    link_key = (witness_key.to_string())
                },
            );
        }
        self.configure(
            "witness",
            toml! {
                listen = (witness.listen(witness_port))
                validator = (key.to_string())
                [http]
                listen = (witness.listen(witness_port + 1))
            },
        );
        let name = self.args.name.clone();
        self.part.validators.push(ValidatorInfo {
            name,
            key,
            link_key,
            address: host.address(port),
            http: None,
        });
        Ok(())
    }

    /// The witness's link key, which only the validator's config needs, and which is published nowhere else.
    fn witness_key(&mut self, is_published: bool) -> Result<Option<PublicKey>> {
        let configured = tallyline_validator::Config::load(&self.args.dir.join("validator.toml"));
        let known = is_published.then(|| configured.ok().map(|config| config.witness.link_key));
        let key = self.public_keys("witness", known, |keys| Some(keys.link.public()))?;
        if key.is_none() && !self.is_away("validator") {
            bail!(Usage("the witness's key is elsewhere, and validator.toml, which named it, is missing or unreadable; put either back".into()));
        }
        Ok(key)
    }

    fn add_service(&mut self, role: &str, host: &Host, usual_port: u16) -> Result<ServiceInfo> {
        let published = if role == "gateway" { &self.published.gateways } else { &self.published.archives };
        let link_key =
            self.public_keys(role, published.first().map(|it| it.link_key), |keys| keys.link.public())?;
        let port = host.port.unwrap_or(usual_port);
        let (table, http) = self.public_http(host, port + 1);
        self.configure(
            role,
            toml! {
                listen = (host.listen(port))
                http = table
            },
        );
        Ok(ServiceInfo { name: self.args.name.clone(), link_key, address: host.address(port), http })
    }

    fn add_delivery(&mut self, host: &Host) -> Result<()> {
        let published = self.published.delivery.first().map(|it| it.link_key);
        let link_key = self.public_keys("delivery", published, |keys| keys.link.public())?;
        let (mut table, http) = self.public_http(host, host.port.unwrap_or(DELIVERY_PORT));
        table.extend(toml! { max_connections = 65_536 });
        self.configure("delivery", toml! { http = table });
        self.part.delivery.push(DeliveryInfo { name: self.args.name.clone(), link_key, http });
        Ok(())
    }

    fn add_auditor(&mut self) -> Result<()> {
        let published = self.published.auditors.first().map(|it| it.link_key);
        let link_key = self.public_keys("auditor", published, |keys| keys.link.public())?;
        self.part.auditors.push(AuditorInfo { name: self.args.name.clone(), link_key });
        Ok(())
    }

    fn add_bank(&mut self, host: &Host) -> Result<()> {
        let published = self.published.banks.first().map(|it| it.key);
        let key = self.first_keys("bank", published, |keys| keys.signing.public())?;
        if !self.is_away("bank") {
            self.secret("bank.token".into(), |path| {
                Ok(create_private(path, hex::encode(SecretKey::generate().seed()) + "\n")?)
            })?;
        }
        let mirror = self.args.mirror.clone().unwrap_or_else(|| format!("{}/bank-mirror", self.args.data));
        let port = host.port.unwrap_or(BANK_PORT);
        let (table, http) = if self.args.bank_needs_a_proxy() {
            // The operator's token makes money, so it never crosses a network in the clear.
            let local = SocketAddr::from((Ipv4Addr::LOCALHOST, port)).to_string();
            (toml! { listen = local }, format!("https://{}", host.address(port)))
        } else {
            self.public_http(host, port)
        };
        let config = toml! {
            mirror = mirror
            one_disk = (self.args.one_disk)
            operator_token = "bank.token"
            http = table
        };
        self.configure("bank", config);
        self.part.banks.push(BankInfo { name: self.args.name.clone(), key, http: Some(http) });
        Ok(())
    }

    /// The `[http]` table of a public API, and the API's URL.
    fn public_http(&self, host: &Host, port: u16) -> (Table, String) {
        let mut table = toml! { listen = (host.listen(port)) };
        let Some((certificate, key)) = self.args.tls_certificate.clone().zip(self.args.tls_key.clone())
        else {
            return (table, format!("http://{}", host.address(port)));
        };
        table.extend(toml! { tls = { certificate = certificate, key = key } });
        (table, format!("https://{}", host.address(port)))
    }

    fn configure(&mut self, role: &str, mut config: Table) {
        if self.is_away(role) {
            return;
        }
        let earlier: Table = config::load(self.args.dir.join(format!("{role}.toml"))).unwrap_or_default();
        config.extend(earlier.into_iter().filter(|(key, _)| KEPT.contains(&key.as_str())));
        config.extend(toml! {
            network = NETWORK_FILE
            keys = (format!("{role}.key"))
            data = (format!("{}/{role}", self.args.data))
        });
        let text = format!(
            "# Relative paths start from this folder. docs/configuration.md has every key.\n{config}"
        );
        self.files.push((format!("{role}.toml"), text));
    }

    fn is_away(&self, role: &str) -> bool {
        self.away.iter().any(|away| away == role)
    }

    /// The keys by which a network knows a validator or a bank for good, whichever its key file has now.
    fn first_keys<T: Copy>(
        &mut self,
        role: &str,
        published: Option<T>,
        public: fn(&NodeKeys) -> T,
    ) -> Result<T> {
        let present = self.public_keys(role, published, public)?;
        Ok(published.filter(|_| self.args.dir.join(NETWORK_FILE).exists()).unwrap_or(present))
    }

    /// What is public of a role's keys. They are made only if they are neither here nor `published`.
    fn public_keys<T>(&mut self, role: &str, published: Option<T>, public: fn(&NodeKeys) -> T) -> Result<T> {
        if let Some(published) = published.filter(|_| !self.args.dir.join(format!("{role}.key")).exists()) {
            self.away.push(role.to_owned());
            return Ok(published);
        }
        let path = self.secret(format!("{role}.key"), |path| Ok(NodeKeys::generate().save(path)?))?;
        Ok(public(&NodeKeys::load(path)?))
    }

    fn secret(&mut self, name: String, create: impl FnOnce(&Path) -> Result<()>) -> Result<PathBuf> {
        let path = self.args.dir.join(&name);
        if !path.exists() {
            create(&path).with_context(|| path.display().to_string())?;
        }
        self.secrets.push(name);
        Ok(path)
    }
}

impl Host {
    fn address(&self, port: u16) -> String {
        format!("{}:{port}", self.name)
    }

    /// Every interface, since a public address is often not the machine's own, unless the node is a local one.
    fn interface(&self) -> IpAddr {
        match self.name.trim_matches(['[', ']']).parse::<IpAddr>() {
            Ok(ip) if ip.is_loopback() => ip,
            Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            _ if self.name == "localhost" => Ipv4Addr::LOCALHOST.into(),
            // A name may have addresses of both families, and this takes both.
            _ => Ipv6Addr::UNSPECIFIED.into(),
        }
    }

    fn listen(&self, port: u16) -> String {
        SocketAddr::new(self.interface(), port).to_string()
    }
}

/// A mistake here would otherwise show only once every member had the network file.
impl FromStr for Host {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const EXPECTED: &str =
            "expected a host or host:port, with no http://, and an IPv6 address in brackets";
        let (name, port) = match text.rsplit_once(':').filter(|_| !text.ends_with(']')) {
            Some((name, port)) => {
                (name, Some(port.parse().ok().filter(|port| (1..u16::MAX).contains(port)).ok_or(EXPECTED)?))
            }
            None => (text, None),
        };
        let sound = match name.strip_prefix('[').and_then(|name| name.strip_suffix(']')) {
            Some(ip) => ip.parse::<Ipv6Addr>().is_ok(),
            None => {
                !name.is_empty() && name.chars().all(|it| it.is_ascii_alphanumeric() || "-._".contains(it))
            }
        };
        sound.then(|| Self { name: name.to_owned(), port }).ok_or(EXPECTED)
    }
}

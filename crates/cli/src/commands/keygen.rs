//! `tallyline keygen`: a node's secret keys stay in a file, and its public part goes to stdout.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;
use tallyline_protocol::{BankInfo, ServiceInfo, ValidatorInfo};
use tallyline_service::NodeKeys;

use super::network::Part;

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline keygen validator --keys validator.key --name north --address v.north.example:7100 > north.toml
  tallyline keygen bank --keys bank.key --name north --http https://bank.north.example >> north.toml
  tallyline keygen witness --keys witness.key --address 10.0.0.2:7200

Send the printed part to whoever runs `tallyline network assemble`. A witness is its bank's own business:
its part goes at the end of its validator's config file instead.")]
pub struct Args {
    #[command(subcommand)]
    role: Role,
}

#[derive(clap::Subcommand)]
enum Role {
    /// Keys for a validator
    Validator {
        #[command(flatten)]
        member: Member,
        /// The host:port that clients connect to
        #[arg(long, value_parser = address)]
        address: String,
        /// The base URL of its /ready and /metrics, to publish them
        #[arg(long, value_parser = base_url)]
        http: Option<String>,
    },
    /// Keys for a validator's witness
    Witness {
        #[command(flatten)]
        output: Output,
        /// The host:port that the validator connects to
        #[arg(long, value_parser = address)]
        address: String,
    },
    /// Keys for a bank
    Bank {
        #[command(flatten)]
        member: Member,
        /// The base URL of its API, to publish it
        #[arg(long, value_parser = base_url)]
        http: Option<String>,
    },
    /// Keys for a gateway
    Gateway(Service),
    /// Keys for an archive
    Archive(Service),
}

#[derive(clap::Args)]
struct Output {
    /// The secret key file to create; an existing one is kept, and its public part printed again
    #[arg(long)]
    keys: PathBuf,
    /// Print the public part as JSON instead of TOML
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
struct Member {
    #[command(flatten)]
    output: Output,
    /// The name shown to people
    #[arg(long)]
    name: String,
}

#[derive(clap::Args)]
struct Service {
    #[command(flatten)]
    member: Member,
    /// The host:port that clients connect to
    #[arg(long, value_parser = address)]
    address: String,
    /// The base URL of its API
    #[arg(long, value_parser = base_url)]
    http: String,
}

pub fn run(args: Args) -> Result<()> {
    match args.role {
        Role::Validator { member: Member { output, name }, address, http } => output.print(|keys| {
            let (key, link_key) = (keys.signing.public(), keys.link.public());
            Part { validators: vec![ValidatorInfo { name, key, link_key, address, http }], ..Part::default() }
        }),
        Role::Witness { output, address } => {
            output.print(|keys| json!({"witness": {"address": address, "link_key": keys.link.public()}}))
        }
        Role::Bank { member: Member { output, name }, http } => output.print(|keys| Part {
            banks: vec![BankInfo { name, key: keys.signing.public(), http }],
            ..Part::default()
        }),
        Role::Gateway(service) => service.print(|info| Part { gateways: vec![info], ..Part::default() }),
        Role::Archive(service) => service.print(|info| Part { archives: vec![info], ..Part::default() }),
    }
}

impl Service {
    fn print(self, part: fn(ServiceInfo) -> Part) -> Result<()> {
        let Self { member: Member { output, name }, address, http } = self;
        output.print(|keys| part(ServiceInfo { name, link_key: keys.link.public(), address, http }))
    }
}

impl Output {
    fn print<T: serde::Serialize>(&self, public_part: impl FnOnce(&NodeKeys) -> T) -> Result<()> {
        if self.keys.exists() {
            eprintln!("Keeping the keys that are in {}.", self.keys.display());
        } else {
            NodeKeys::generate().save(&self.keys)?;
            eprintln!(
                "Wrote new secret keys to {}. Back them up, and never share them.",
                self.keys.display()
            );
        }
        let part = public_part(&NodeKeys::load(&self.keys)?);
        println!("{}", if self.json { serde_json::to_string(&part)? } else { toml::to_string(&part)? });
        Ok(())
    }
}

// A mistake in one of these would otherwise show only once every member had the network file.

fn address(text: &str) -> Result<String, &'static str> {
    match text.rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
            Ok(text.to_owned())
        }
        _ => Err("expected host:port"),
    }
}

/// Clients append paths such as `/v1/status` to it.
fn base_url(text: &str) -> Result<String, &'static str> {
    match text.trim_end_matches('/') {
        url if url.starts_with("http://") || url.starts_with("https://") => Ok(url.to_owned()),
        _ => Err("expected a URL that starts with http:// or https://"),
    }
}

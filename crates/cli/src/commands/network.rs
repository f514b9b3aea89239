//! `tallyline network`: joins the members' public parts into a network file. No secret is involved.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use reqwest::Url;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tallyline_protocol::{
    Amount, AuditorInfo, BankIndex, BankInfo, BankOutflow, Currency, DeliveryInfo, Network, NetworkFile,
    Outflow, Quorum, ServiceInfo, Times, ValidatorInfo,
};
use tallyline_service::{config, load_network};

use crate::exit::Usage;
use crate::result_file::{Kind, ResultFile};

pub const EXAMPLES: &str = "Examples:
  tallyline network assemble --name nordic --currency EUR --outflow-an-hour 500000000 --out network.toml parts/*.toml
  tallyline network show --network network.toml";

const TWO_ARCHIVES: &str = "exactly two archives are listed, so a majority is both of them. While either is down, no request expires, and \
                            validators prune nothing until their disks are full.";

#[derive(clap::Subcommand)]
pub enum Args {
    /// Join the public parts that `tallyline member init` wrote into a network file
    Assemble(Assemble),
    /// Check a network file, and print its id, fault limits and members' indexes
    Show {
        /// The network file
        #[arg(long)]
        network: PathBuf,
        /// Print it as JSON
        #[arg(long)]
        json: bool,
    },
}

#[derive(clap::Args)]
#[command(after_help = "Example:
  tallyline network assemble --name nordic --currency EUR --outflow-an-hour 500000000 --out network.toml parts/*.toml

Members are sorted by name, so everyone who assembles the same parts gets the same file and the same id.")]
pub struct Assemble {
    /// The network's name, which is part of its id
    #[arg(long)]
    name: String,
    /// β: how many validators may lie [default: the most that is safe]
    #[arg(long, requires = "omission")]
    byzantine: Option<usize>,
    /// γ: how many more may be silent [default: the most that is safe]
    #[arg(long, requires = "byzantine")]
    omission: Option<usize>,
    /// The currency's ISO 4217 code, such as EUR. The default is the code for tests
    #[arg(long, default_value_t = Currency::default().code)]
    currency: String,
    /// How many digits of an amount come after the decimal point [default: as in ISO 4217]
    #[arg(long)]
    decimals: Option<u8>,
    #[command(flatten)]
    times: TimeArgs,
    /// What each bank's customers may pay to other banks in an hour, in minor units, or `none`. It bounds what a bad bank can come to owe
    #[arg(long, value_name = "N|none")]
    outflow_an_hour: Limit,
    /// Another such limit for the bank of this name. Give it once for each such bank
    #[arg(long, value_name = "NAME=N", value_parser = named_limit)]
    outflow_of: Vec<(String, Amount)>,
    /// Show every payment and every account's limit to anyone who asks
    // Gain: clients need no pass, and audits no key. Off because a stranger could read everyone's salary. Turn it on for a
    // network with no real customers. See journal/network/closed-networks.md.
    #[arg(long)]
    open: bool,
    /// The network file to write
    #[arg(long)]
    out: PathBuf,
    /// Print the summary as JSON
    #[arg(long)]
    json: bool,
    /// The members' public parts
    #[arg(required = true)]
    parts: Vec<PathBuf>,
}

/// A limit on a bank's outflow, or the word `none`.
#[derive(Clone, Copy)]
pub struct Limit(pub Option<Amount>);

impl FromStr for Limit {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        match text.trim().parse() {
            Ok(amount) if (1..=Outflow::MOST.0).contains(&amount) => Ok(Self(Some(Amount(amount)))),
            _ if text.trim().eq_ignore_ascii_case("none") => Ok(Self(None)),
            _ => Err(format!(
                "a limit is `none`, or a whole number of minor units from 1 to {}, in digits only",
                Outflow::MOST
            )),
        }
    }
}

impl fmt::Display for Limit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            Some(amount) => amount.fmt(f),
            None => f.write_str("none"),
        }
    }
}

impl Limit {
    /// What a bank's customers may do, in words.
    pub fn describe(self, network: &Network) -> String {
        match self.0 {
            Some(amount) => format!("may pay other banks {} an hour", network.currency().format(amount)),
            None => "may pay other banks without limit".to_owned(),
        }
    }
}

fn named_limit(text: &str) -> Result<(String, Amount), String> {
    let (name, limit) = text.rsplit_once('=').ok_or("give the bank's name, `=` and its limit")?;
    Ok((
        name.trim().to_owned(),
        limit.parse::<Limit>()?.0.ok_or("only an amendment can lift one bank's limit")?,
    ))
}

/// The lengths of time that a new network sets for itself.
#[derive(clap::Args)]
pub struct TimeArgs {
    /// How long after its date a payment's deadline may be, from 10. It is part of the network's id [default: 3600]
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u32).range(10..=3600))]
    longest_deadline_s: Option<u32>,
    /// How long banks wait before a floor passes a payment that has ended [default: 3600]
    #[arg(long, value_name = "S", value_parser = clap::value_parser!(u32).range(1..))]
    floor_age_s: Option<u32>,
}

impl TimeArgs {
    pub fn applied_to(&self, times: Times) -> Times {
        Times {
            longest_deadline_s: self.longest_deadline_s.unwrap_or(times.longest_deadline_s),
            floor_age_s: self.floor_age_s.unwrap_or(times.floor_age_s),
        }
    }
}

/// What one member contributes to the network file: at most one entry for each role.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PublicPart {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub validators: Vec<ValidatorInfo>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub banks: Vec<BankInfo>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<ServiceInfo>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub archives: Vec<ServiceInfo>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub delivery: Vec<DeliveryInfo>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub auditors: Vec<AuditorInfo>,
}

impl PublicPart {
    /// Reads a part whose addresses are to be published.
    pub fn load(path: &Path) -> Result<Self> {
        let part: Self = config::load(path)?;
        part.check_addresses().with_context(|| path.display().to_string())?;
        Ok(part)
    }

    /// The member's name. With a second validator or archive it would have a second vote, and with a control character
    /// it could redraw the screen on which the others check that.
    fn member(&self) -> Result<&str> {
        let Self { validators, banks, gateways, archives, delivery, auditors } = self;
        let counts =
            [validators.len(), banks.len(), gateways.len(), archives.len(), delivery.len(), auditors.len()];
        ensure!(counts.iter().all(|&count| count <= 1), "a member may have only one entry for each role");
        let names = (validators.iter().map(|it| &it.name))
            .chain(banks.iter().map(|it| &it.name))
            .chain(gateways.iter().chain(archives).map(|it| &it.name))
            .chain(delivery.iter().map(|it| &it.name))
            .chain(auditors.iter().map(|it| &it.name));
        let mut names = names.collect::<BTreeSet<_>>().into_iter();
        let name = names.next().context("it has no entry")?;
        ensure!(names.next().is_none(), "its entries have different names");
        ensure!(!name.contains(char::is_control), "its name has a control character");
        Ok(name)
    }

    /// Refuses an address that nobody could dial.
    fn check_addresses(&self) -> Result<()> {
        let Self { validators, banks, gateways, archives, delivery, .. } = self;
        let services = || gateways.iter().chain(archives);
        let parse = |text: &str| Url::parse(text).ok().filter(|_| !text.contains(char::is_whitespace));
        for address in validators.iter().map(|it| &it.address).chain(services().map(|it| &it.address)) {
            let url = parse(&format!("tcp://{address}")).filter(|_| !address.contains(['/', '@', '?', '#']));
            ensure!(
                url.is_some_and(|it| it.has_host() && it.port() > Some(0)),
                "the `address` {address:?} is not a host and a port, such as node.example:7000"
            );
        }
        let urls = (validators.iter().flat_map(|it| &it.http))
            .chain(banks.iter().flat_map(|it| &it.http))
            .chain(services().map(|it| &it.http))
            .chain(delivery.iter().map(|it| &it.http));
        for url in urls {
            ensure!(
                parse(url).is_some_and(|it| ["http", "https"].contains(&it.scheme())),
                "the `http` {url:?} is not a URL, such as https://node.example:8000"
            );
        }
        Ok(())
    }
}

pub fn run(args: Args) -> Result<()> {
    match args {
        Args::Assemble(args) => {
            let network = assemble(&args)?;
            ResultFile::write_to(&args.out, Kind::Network, network.to_toml().as_bytes())
                .with_context(|| args.out.display().to_string())?;
            show(&args.out, args.json)
        }
        Args::Show { network, json } => show(&network, json),
    }
}

/// The decimals are those of ISO 4217 unless they are given. Its code for tests has none there.
fn currency(code: &str, decimals: Option<u8>) -> Result<Currency> {
    let for_tests = Some(Currency::default()).filter(|it| it.code == code).map(|it| it.decimals);
    let listed = iso_currency::Currency::from_code(code).and_then(|it| it.exponent()?.try_into().ok());
    let unlisted =
        || Usage(format!("ISO 4217 gives no decimals for {code:?}; give a code such as EUR, or --decimals"));
    Ok(Currency { code: code.to_owned(), decimals: decimals.or(listed).or(for_tests).ok_or_else(unlisted)? })
}

fn assemble(args: &Assemble) -> Result<Network> {
    let PublicPart { validators, banks, gateways, archives, delivery, auditors } = join(&args.parts)?;
    ensure!(archives.len() != 2, "{TWO_ARCHIVES} Add a third archive, or leave one out");
    let most = Quorum::most_tolerant(validators.len())?;
    let (byzantine, omission) =
        args.byzantine.zip(args.omission).unwrap_or((most.byzantine(), most.omission()));
    let (name, currency) = (args.name.clone(), currency(&args.currency, args.decimals)?);
    Ok(Network::new(NetworkFile {
        name,
        byzantine,
        omission,
        currency,
        outflow: outflow(args, &banks)?,
        validators,
        banks,
        gateways,
        archives,
        delivery,
        amendments: Vec::new(),
        closed: !args.open,
        times: args.times.applied_to(Times::default()),
        auditors,
    })?)
}

fn outflow(args: &Assemble, founders: &[BankInfo]) -> Result<Option<Outflow>> {
    let mut banks = BTreeMap::new();
    for (name, an_hour) in &args.outflow_of {
        let index = founders.iter().position(|it| it.name == *name);
        let bank =
            BankIndex(index.ok_or_else(|| Usage(format!("no part has a bank named {name:?}")))? as u16);
        ensure!(
            banks.insert(bank, *an_hour).is_none(),
            Usage(format!("the bank {name:?} is given two limits"))
        );
    }
    let banks = Vec::from_iter(banks.into_iter().map(|(bank, an_hour)| BankOutflow { bank, an_hour }));
    ensure!(
        args.outflow_an_hour.0.is_some() || banks.is_empty(),
        Usage("with --outflow-of, --outflow-an-hour must be a number, for the banks that join later".into())
    );
    Ok(args.outflow_an_hour.0.map(|an_hour| Outflow { an_hour, banks }))
}

fn join(paths: &[PathBuf]) -> Result<PublicPart> {
    let (mut all, mut names) = (PublicPart::default(), BTreeSet::new());
    for path in paths {
        let part = PublicPart::load(path)?;
        let name = part.member().with_context(|| path.display().to_string())?;
        ensure!(names.insert(name.to_owned()), "the member {name:?} appears more than once");
        all.validators.extend(part.validators);
        all.banks.extend(part.banks);
        all.gateways.extend(part.gateways);
        all.archives.extend(part.archives);
        all.delivery.extend(part.delivery);
        all.auditors.extend(part.auditors);
    }
    all.validators.sort_by_key(|validator| (validator.name.clone(), validator.key));
    all.banks.sort_by_key(|bank| (bank.name.clone(), bank.key));
    for services in [&mut all.gateways, &mut all.archives] {
        services.sort_by_key(|service| (service.name.clone(), service.link_key));
    }
    all.delivery.sort_by_key(|node| (node.name.clone(), node.link_key));
    all.auditors.sort_by_key(|auditor| (auditor.name.clone(), auditor.link_key));
    Ok(all)
}

pub fn show(path: &Path, json: bool) -> Result<()> {
    let network = load_network(path)?;
    let (file, id, quorum) = (network.file(), network.id(), network.quorum().size());
    if json {
        println!("{}", json!({"id": id, "quorum": quorum, "file": file}));
        return Ok(());
    }
    println!("Network {:?}, id {id}", file.name);
    let (validators, byzantine, omission) = (file.validators.len(), file.byzantine, file.omission);
    println!(
        "{quorum} of {validators} validators confirm; {byzantine} may lie and {omission} more be silent."
    );
    if network.is_closed() {
        println!(
            "It is closed: a payment is shown only to its parties, to the members and to their auditors."
        );
    } else {
        println!("It is open: anyone can read every payment.");
    }
    if file.archives.len() == 2 {
        println!("Warning: {TWO_ARCHIVES} Add a third by an amendment.");
    }
    for (index, validator) in network.validators() {
        println!("  validator {index:<4} {}  {}", validator.key, validator.name.escape_debug());
    }
    for (index, bank) in network.banks() {
        let state = if network.is_suspended(index) { " (suspended)" } else { "" };
        let (_, key) = network.keys_of_bank(index).pop().expect("a bank has a key");
        let limit = Limit(network.outflow_limit(index)).describe(&network);
        println!("  bank      {index:<4} {key}  {}{state}", bank.name.escape_debug());
        println!("                 Its customers {limit}.");
    }
    for (role, nodes) in [("gateway", &file.gateways), ("archive", &file.archives)] {
        for (index, node) in nodes.iter().enumerate() {
            println!("  {role}   {index:<4} {}  {}", node.link_key, node.name.escape_debug());
        }
    }
    for (index, node) in file.delivery.iter().enumerate() {
        println!("  delivery  {index:<4} {}  {}", node.link_key, node.name.escape_debug());
    }
    for auditor in &file.auditors {
        println!("  auditor        {}  {}", auditor.link_key, auditor.name.escape_debug());
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::sample::archive_at;

    use super::*;

    #[test]
    fn a_currency_has_the_decimals_of_iso_4217_unless_told() {
        let decimals = |code, given| currency(code, given).ok().map(|it| it.decimals);
        for (code, listed) in [
            ("EUR", Some(2)),
            ("JPY", Some(0)),
            ("KWD", Some(3)),
            ("XTS", Some(2)),
            ("XAU", None),
            ("ERU", None),
        ] {
            assert_eq!([decimals(code, None), decimals(code, Some(4))], [listed, Some(4)], "{code}");
        }
    }

    #[test]
    fn a_part_is_refused_unless_its_addresses_can_be_dialled() {
        let is_taken = |address: &str, http: &str| {
            let archive = ServiceInfo { address: address.to_owned(), ..archive_at(http.to_owned()) };
            PublicPart { archives: vec![archive], ..PublicPart::default() }.check_addresses().is_ok()
        };
        for address in ["a.example:80", "10.0.0.1:7000", "[::1]:7000"] {
            assert!(is_taken(address, "https://a.example/"), "{address}");
        }
        for address in
            ["", "any text", "a.example", "a.example:0", "a.example:70000", ":7000", "tcp://a:1", "::1:7000"]
        {
            assert!(!is_taken(address, "https://a.example"), "{address}");
        }
        for http in ["", "any text", "a.example:8000", "ftp://a.example", "https://a.example "] {
            assert!(!is_taken("a.example:7000", http), "{http}");
        }
    }
}

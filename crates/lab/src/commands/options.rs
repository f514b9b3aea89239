//! The options that several subcommands share: what load to apply, and what network to make.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use clap::value_parser;
use tallyline_devnet::{Devnet, Plan, Role};
use tallyline_passes::Passes;
use tallyline_protocol::{MAX_LIFETIME, Network, SecretKey, Times, Timestamp};
use tallyline_service::NodeKeys;

use crate::clients::Cast;
use crate::clock::parse_seconds;
use crate::fleet::{Connect, FleetOptions, Presigned};
use crate::nodes::certificates;
use crate::scheme::Merchants;
use crate::usage::Usage;
use crate::workload::{BuiltIn, During, Shape, Shard, Signer, Source, Workload};

/// The fleet's customers are spread over at least this many banks.
pub const BANKS: usize = 12;
/// Real clients decide these things for themselves.
const FLEET_ONLY: [&str; 9] = [
    "mischief_percent",
    "copies",
    "uneven_gateways",
    "spread",
    "standalone_percent",
    "connect",
    "rival_after_s",
    "split_percent",
    "within_s",
];
const WALLETS: u64 = 14_000_000;
/// A bank raises an account's floor only from its third payment on, which real wallets are long past. So real phones pay this often.
const REAL_PHONES_PAY_EVERY_S: f64 = 5.0;
/// A network of real clients raises a floor this long after its survey, and not an hour.
const SHORT_FLOOR_AGE_S: u32 = 2;

#[derive(clap::Args)]
#[command(next_help_heading = "Load", group = clap::ArgGroup::new("scheme").multiple(true))]
pub struct LoadOptions {
    /// Payments a second, over all shards together
    #[arg(long, requires = "seconds", required_unless_present = "trace", value_parser = positive)]
    rate: Option<f64>,
    /// For how long
    #[arg(long, requires = "rate", value_parser = positive)]
    seconds: Option<f64>,
    /// Replay a CSV file instead: `at_us,payer,payee,amount,kind[,gateway]`
    #[arg(long, value_name = "FILE", conflicts_with_all = ["rate", "seconds", "shape", "mischief_percent", "scale", "copies"])]
    trace: Option<PathBuf>,
    /// How many accounts pay [default: 14000000, or for real clients so many that each pays every 5 s]
    #[arg(long, value_parser = value_parser!(u64).range(1..1 << 40))]
    wallets: Option<u64>,
    /// How many accounts are paid
    #[arg(long, default_value_t = 60_000, value_parser = value_parser!(u64).range(1..1 << 40))]
    merchants: u64,
    /// How the load is spread
    #[arg(long, value_enum, default_value_t = Shape::Uneven)]
    shape: Shape,
    /// The share that a hot shape gives to its one payer, merchant or gateway
    #[arg(long, default_value_t = 60.0, value_parser = percent)]
    hot_percent: f64,
    /// Multiply the rate for a time, as in 15..18=1.5
    #[arg(long, value_name = "FROM_S..TO_S=FACTOR")]
    scale: Option<During>,
    /// Resend or hedge a share of the payments for a time, as in 5..15=80
    #[arg(long, value_name = "FROM_S..TO_S=PERCENT")]
    copies: Option<During>,
    /// Give each of a shard's gateways six tenths as many payments as the one before
    #[arg(long)]
    uneven_gateways: bool,
    /// Draw each gateway's stand-alone wallets from so many shards, so that no one path carries all its receipts
    #[arg(long, value_name = "SHARDS", default_value = "1")]
    spread: NonZero<u64>,
    /// The share of resends, hedges, double spends, overdrafts and forgeries together
    #[arg(long, default_value_t = 0.0, value_parser = percent)]
    mischief_percent: f64,
    /// The share sent by stand-alone wallets over HTTP. Beyond 1%, they share their checks of votes
    #[arg(long, default_value_t = 1.0, value_parser = percent)]
    standalone_percent: f64,
    /// When each of those gets its connection
    #[arg(long, value_enum, default_value_t = Connect::Shared)]
    connect: Connect,
    /// Send the second payment of a double spend this long after the first, to try the validators' memory
    #[arg(long, default_value = "0", value_parser = parse_seconds)]
    rival_after_s: Duration,
    /// Split the vote: send the first payment of each double spend straight to one of these shares of the validators, and its rival to the rest
    #[arg(long, value_name = "PERCENT,…", value_delimiter = ',', value_parser = value_parser!(u8).range(0..=100), conflicts_with = "rival_after_s")]
    split_percent: Vec<u8>,
    /// Give each payment a deadline this long after it is due
    #[arg(long, default_value = "3600", value_parser = lifetime)]
    pub within_s: Duration,
    /// Have real banks fund and credit the accounts, merchants hear on real streams and spend again, and the books checked
    #[arg(long, group = "scheme", default_value_if("real_clients", "true", "true"))]
    pub whole_scheme: bool,
    /// The whole scheme, closed and with TLS, in which the product's own wallet is launched for each payment, and its own till sells
    #[arg(long, group = "scheme", conflicts_with_all = FLEET_ONLY)]
    pub real_clients: bool,
    /// The share of the real phones that are launched half a second before they pay, and so are connected by then
    #[arg(long, default_value_t = 10.0, value_parser = percent, requires = "real_clients")]
    ahead_percent: f64,
    /// The fewest processes of real phones, each beside one of tills. Each has open files for some 6,000 waiting phones, and a phone that finds none is launched late
    #[arg(long, value_name = "N", default_value_t = 1, requires = "real_clients")]
    client_processes: usize,
    /// Where real phones and tills keep their files, at some 12 kB a phone. It should be in memory
    #[arg(long, value_name = "DIR", default_value = "/dev/shm", requires = "real_clients")]
    clients_dir: PathBuf,
    /// How many merchants have a till, the busiest first. Real clients pay no others
    #[arg(long, default_value_t = 1000, requires = "scheme")]
    pub tills: usize,
    /// Decides who pays whom, how much and when
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How long to wait for receipts after the last payment or fault
    #[arg(long, default_value = "30", value_parser = parse_seconds)]
    pub patience_s: Duration,
    /// How many payments may be signed ahead, at some 600 bytes each
    #[arg(long, default_value_t = 4_000_000)]
    presign: u64,
    /// Keep the history in this folder
    #[arg(long, value_name = "DIR")]
    pub history: Option<PathBuf>,
    /// Keep the history of one account in this many and of every cheat, and a census of the rest
    #[arg(long, value_name = "N", default_value = "1")]
    pub sample: NonZero<u64>,
    /// Record and check no history, as for a very long run; `violations` is then null
    // Gain: it saves about 1 kB of history and 8.5 µs of the checker's CPU for each payment. Off because a wrong answer
    // would go unseen. Turn it on only when even `--sample` is too much. See journal/testing/lab-checking-at-the-peak.md.
    #[arg(long, conflicts_with = "history")]
    pub no_check: bool,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Network")]
pub struct NetworkOptions {
    /// How many validators, each with a witness
    #[arg(long, value_parser = value_parser!(u16).range(1..=1024))]
    pub validators: u16,
    /// How many gateways [default: 2, and one more for each 30,000 payments a second]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    gateways: Option<u16>,
    /// How many archives [default: 3]
    #[arg(long)]
    archives: Option<u16>,
    /// How many delivery nodes [default: 0, or for the whole scheme 2, and one more for each 4,000 tills]
    #[arg(long)]
    deliveries: Option<u16>,
    /// How many banks run their service; the fleet's other banks have only a key [default: 0, or 12 for the whole scheme]
    #[arg(long)]
    banks: Option<u16>,
    /// Close the network to strangers, so that tills and banks use passes
    #[arg(long)]
    private: bool,
    /// How long after its survey a floor rises [default: 3600, or 2 for real clients]
    #[arg(long, value_parser = value_parser!(u32).range(1..))]
    floor_age_s: Option<u32>,
    /// Set a config key for every node of a role, as in validator.tuning.seal_interval_ms=10
    #[arg(long = "set", value_name = "ROLE.KEY=VALUE")]
    pub settings: Vec<String>,
}

impl LoadOptions {
    pub fn workload(&self, shard: Shard) -> Result<Workload, Usage> {
        Workload::open(&self.source()?, shard)
    }

    /// So many payments of the same shape, all due within a second.
    pub fn at_once(&self, payments: u64) -> Result<Workload, Usage> {
        let Source::BuiltIn(load) = self.source()? else {
            return Err(Usage("give --rate and --seconds".into()));
        };
        Workload::open(
            &Source::BuiltIn(BuiltIn { rate: payments as f64, seconds: 1.0, ..load }),
            Shard::WHOLE,
        )
    }

    /// For the whole scheme, has the shard's accounts funded and its tills opened.
    pub async fn merchants(
        &self,
        dir: &Path,
        shard: Shard,
        signer: &mut Signer,
    ) -> Result<Option<Merchants>> {
        if !self.whole_scheme {
            return Ok(None);
        }
        Merchants::open(&Devnet::open(dir)?, &self.source()?, shard, self.tills, signer).await.map(Some)
    }

    /// What a shard's real clients are to do.
    pub fn cast(&self, dir: &Path, keys: &Path, shard: Shard, salt: u64) -> Result<Cast, Usage> {
        if !self.clients_dir.is_dir() {
            return Err(Usage::in_file(&self.clients_dir, "is not a folder; give --clients-dir"));
        }
        Ok(Cast {
            dir: dir.to_owned(),
            keys: keys.to_owned(),
            storage: self.clients_dir.clone(),
            source: self.source()?,
            shard,
            salt,
            ahead_share: self.ahead_percent / 100.0,
            processes: self.client_processes,
            sample: self.sample,
        })
    }

    fn source(&self) -> Result<Source, Usage> {
        Ok(match (&self.trace, self.rate.zip(self.seconds)) {
            (Some(path), _) => Source::Trace(path.clone()),
            (None, None) => return Err(Usage("give --rate and --seconds, or --trace".into())),
            (None, Some((rate, seconds))) => Source::BuiltIn(BuiltIn {
                rate,
                seconds,
                wallets: self.wallets.unwrap_or(match self.real_clients {
                    true => (rate * REAL_PHONES_PAY_EVERY_S).ceil() as u64,
                    false => WALLETS,
                }),
                merchants: self.merchants.min(if self.real_clients {
                    self.tills.max(1) as u64
                } else {
                    u64::MAX
                }),
                shape: self.shape,
                hot_share: self.hot_percent / 100.0,
                mischief_share: self.mischief_percent / 100.0,
                scale: self.scale.unwrap_or_default(),
                copies: self.copies.unwrap_or_default(),
                is_funded_exactly: self.whole_scheme,
                seed: self.seed,
            }),
        })
    }

    pub fn fleet_options(&self, merchants: Option<&Merchants>, passes: Passes) -> FleetOptions {
        FleetOptions {
            with_tills: merchants.map(|merchants| merchants.with_tills.clone()),
            standalone_share: self.standalone_percent / 100.0,
            connect: self.connect,
            uneven_gateways: self.uneven_gateways,
            spread: self.spread,
            rival_after: self.rival_after_s,
            split_percents: self.split_percent.clone(),
            sample: self.sample,
            passes,
        }
    }

    /// Shards that start together pay the same merchants, and no two runs of one load share an account.
    pub fn salt(&self, start: Timestamp) -> u64 {
        start.0 ^ self.seed
    }

    pub fn presign(&self, workload: Workload, signer: Signer, start: Option<Timestamp>) -> Result<Presigned> {
        Presigned::sign(workload, signer, start, self.presign)
    }
}

impl NetworkOptions {
    /// Sets a config key for a role, unless `--set` has.
    pub fn set_by_default(&mut self, key: &str, value: impl std::fmt::Display) -> bool {
        let is_unset = !self.settings.iter().any(|setting| setting.starts_with(key));
        self.settings.extend(is_unset.then(|| format!("{key}={value}")));
        is_unset
    }

    /// Makes it the network that real clients meet: closed, with TLS, and with floors that rise.
    pub fn suit_real_clients(&mut self) {
        self.private = true;
        self.floor_age_s.get_or_insert(SHORT_FLOOR_AGE_S);
        self.set_by_default("bank.pay_back", true);
        for role in certificates::SERVING_CLIENTS {
            self.settings.push(certificates::setting(role));
            // Thousands of phones have one address here. The limit is still counted, so its cost is measured.
            self.set_by_default(&format!("{}.http.requests_per_second", role.name()), 100_000_000);
        }
    }

    /// The plan. `at_least` gives the default number of each role a floor.
    pub fn plan(&self, at_least: impl Fn(Role) -> usize) -> Result<Plan, Usage> {
        let count =
            |given: Option<u16>, role, default: usize| given.map_or(default.max(at_least(role)), usize::from);
        let tuning = toml::from_str::<BTreeMap<Role, toml::Table>>(&self.settings.join("\n"));
        let mut tuning = tuning.map_err(|error| Usage(format!("--set: {error}")))?;
        // The fleet signs its own allowances, so no bank has opened its accounts.
        tuning.entry(Role::Bank).or_default().entry("pay_back").or_insert(false.into());
        let banks = count(self.banks, Role::Bank, 0);
        Ok(Plan {
            validators: self.validators.into(),
            gateways: count(self.gateways, Role::Gateway, 2),
            archives: count(self.archives, Role::Archive, 3),
            delivery: count(self.deliveries, Role::Delivery, 0),
            banks,
            key_only_banks: BANKS.saturating_sub(banks),
            tuning,
            closed: self.private,
            times: Times {
                floor_age_s: self.floor_age_s.unwrap_or(Times::default().floor_age_s),
                ..Times::default()
            },
            ..Plan::default()
        })
    }
}

/// The link key of the auditor of a closed devnet, whose network file is `path`.
pub fn auditor(network: &Network, path: &Path) -> Result<Option<SecretKey>> {
    let file = Devnet::auditor_file(&tallyline_service::config::resolve(path, "."));
    Ok(network.is_closed().then(|| NodeKeys::load(file)).transpose()?.map(|keys| keys.link))
}

/// A signer that funds its wallets with the banks' keys in `keys`.
pub fn signer(network: &Arc<Network>, keys: &Path, salt: u64) -> Result<Signer> {
    let mut banks = Vec::new();
    for (index, bank) in network.banks() {
        let path = keys.join(format!("bank-{index}.key"));
        if path.exists() {
            let key = NodeKeys::load(&path)?.signing;
            if key.public() != bank.key {
                bail!(Usage::in_file(&path, "is not the key of that bank in the network file"));
            }
            banks.push((index, key));
        }
    }
    if banks.is_empty() {
        bail!(Usage::in_file(keys, "has no bank-N.key, and the fleet needs one to fund its wallets"));
    }
    Ok(Signer::new(network.clone(), banks, salt))
}

fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|number| *number > 0.0 && *number < 1e9).ok_or("it must be above zero")
}

fn lifetime(text: &str) -> Result<Duration, &'static str> {
    parse_seconds(text).ok().filter(|span| *span <= MAX_LIFETIME).ok_or("it must be from 0 to 3600")
}

fn percent(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|number| (0.0..=100.0).contains(number)).ok_or("it must be from 0 to 100")
}

//! `press`: how much one validator and its witness can take, and which of their threads is the limit.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use clap::value_parser;
use tallyline_devnet::{Devnet, Plan, Role};
use tallyline_protocol::MAX_BUNDLE_PAYMENTS;

use super::options::{LoadOptions, NetworkOptions, signer};
use crate::press::{self, Bundles};
use crate::usage::Usage;
use crate::workload::{Shard, Signer};
use crate::{clock, nodes};

const GATEWAYS: usize = 16;

const EXAMPLES: &str = "\
Examples:
  tallyline-lab press --validators 1 --archives 0 --rate 1000000 --seconds 10 --cores 0-15
  tallyline-lab press --validators 1 --archives 1 --rate 500000 --seconds 10 --program old --program new --repeats 3

The whole load is signed first, and takes 300 bytes of memory a payment. The lab then stands in for the gateways.";

#[derive(clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Args {
    /// A build of `tallyline` to run; several take turns at the same load [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    program: Vec<PathBuf>,
    /// How often each is run
    #[arg(long, default_value_t = 1)]
    repeats: usize,
    /// Hold the validator and its witness to these cores, as `taskset -c` names them
    #[arg(long, value_name = "LIST")]
    cores: Option<String>,
    /// How many payments a bundle has
    #[arg(long, default_value_t = 256, value_parser = value_parser!(u16).range(1..=MAX_BUNDLE_PAYMENTS as i64))]
    bundle_payments: u16,
    /// Pay as real wallets do, mostly for requests, and bring a new allowance with one payment in N. Use `--shape in-turn` or `new-payers`
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    like_phones: Option<u64>,
    /// Leave the first seconds out of the costs and times
    #[arg(long, default_value_t = 0)]
    warm_up_s: u64,
    /// The first of the nodes' ports [default: any that are free]
    #[arg(long)]
    base_port: Option<u16>,
    #[command(flatten)]
    network: NetworkOptions,
    #[command(flatten)]
    load: LoadOptions,
}

pub async fn run(args: Args, json: bool) -> Result<()> {
    if args.network.validators != 1 {
        return Err(Usage("`press` measures one validator: give --validators 1".into()).into());
    }
    let plan = args.network.plan(|role| if role == Role::Gateway { GATEWAYS } else { 0 })?;
    // With a seed every run has the same network, so the load is signed once.
    let plan = Plan { seed: Some(args.load.seed), base_port: args.base_port, ..plan };
    let create = || -> Result<_> {
        let folder = tempfile::tempdir()?;
        Ok((Devnet::create(folder.path().join("net"), &plan)?, folder))
    };
    let programs = if args.program.is_empty() { vec![nodes::tallyline()?] } else { args.program };
    let (devnet, _folder) = create()?;
    let signer = signer(devnet.network(), &devnet.dir().join("keys"), args.load.salt(clock::now()))?;
    let signer = args.like_phones.into_iter().fold(signer, Signer::like_phones);
    let workload = args.load.workload(Shard::WHOLE)?;
    if Duration::from_secs(args.warm_up_s) >= workload.duration {
        return Err(Usage("--warm-up-s must be shorter than the load".into()).into());
    }
    eprintln!("signing {} payments", workload.expected_orders);
    let bundles = Bundles::sign(devnet.network(), workload, &signer, args.bundle_payments.into());
    for program in (0..args.repeats).flat_map(|_| &programs) {
        let (devnet, _folder) = create()?;
        let warm_up = Duration::from_secs(args.warm_up_s);
        super::print(&press::run(&devnet, program, args.cores.as_deref(), &bundles, warm_up).await?, json)?;
    }
    Ok(())
}

//! How fast an exported folder is audited, with every signature checked.
//!
//! `cargo bench -p tallyline-audit -- --validators 150 --payments 2000000 --threads 16`
//!
//! Every payer is different, which is the worst case for checking signatures in batches. The defaults are
//! the shape of peak traffic: 120,000 payments a second in bundles of 48, sealed every 5 ms.

use std::time::Instant;

use clap::Parser;
use rayon::prelude::*;
use tallyline_audit::{Export, Fault, Goal, Log, Progress, Records, Source, State, Wanted};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Body, Bundle, BundleRoot, Exclusions, Record, Sequence, Stamp, Timestamp, ValidatorIndex,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 150)]
    validators: usize,
    #[arg(long, default_value_t = 2_000_000)]
    payments: u64,
    #[arg(long, default_value_t = 48)]
    bundle_payments: u64,
    #[arg(long, default_value_t = 12)]
    seal_stamps: usize,
    #[arg(long, default_value_t = 16)]
    threads: usize,
    /// Keep the export and its network file here, to audit them with the `tallyline` program.
    #[arg(long)]
    keep: Option<std::path::PathBuf>,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

/// Validators that all stamp every bundle, and sign their logs as they are read.
struct Traffic {
    sample: Sample,
    roots: Vec<BundleRoot>,
    bodies: foldhash::HashMap<BundleRoot, Body>,
    seal_stamps: usize,
}

impl Traffic {
    fn new(args: &Args) -> Self {
        let sample = Sample::new(1, args.validators);
        let bundle = |number: u64| {
            let payers = number * args.bundle_payments..(number + 1) * args.bundle_payments;
            let payments = payers.map(|payer| sample.payment(payer, payer % 60_000, 0, 100)).collect();
            let bundle = Bundle::new(&sample.network, payments);
            (bundle.root(), bundle.body().clone())
        };
        let bundles: Vec<_> = (0..args.payments / args.bundle_payments).into_par_iter().map(bundle).collect();
        let roots = bundles.iter().map(|(root, _)| *root).collect();
        Self { sample, roots, bodies: bundles.into_iter().collect(), seal_stamps: args.seal_stamps }
    }
}

impl Source for Traffic {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        let mut last: Option<Record> = None;
        let seal = move |(number, roots): (u64, &[BundleRoot])| {
            let stamps = roots.iter().map(|&bundle| Stamp { bundle, exclusions: Exclusions::default() });
            let timestamp = Timestamp(Sample::EPOCH.0 + 5_000 * number + u64::from(validator.0));
            last = Some(self.sample.record(validator.0, last.as_ref(), timestamp, stamps.collect()));
            last.clone().ok_or(Fault::Missing)
        };
        Ok(Box::new((0..).zip(self.roots.chunks(self.seal_stamps)).map(seal).skip(from.0 as usize)))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        Ok(wanted.iter().map(|wanted| self.bodies.get(&wanted.bundle).cloned()).collect())
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (args, scratch, progress) = (Args::parse(), tempfile::tempdir()?, Progress::default());
    let (traffic, folder) = (Traffic::new(&args), args.keep.as_deref().unwrap_or(scratch.path()));
    let network = traffic.sample.network.clone();
    Export::open_or_create(&network, folder)?.extend(&network, &[&traffic], Goal::Newest, &progress)?;
    std::fs::write(folder.join("network.toml"), network.to_toml())?;
    drop(traffic);

    let pool = rayon::ThreadPoolBuilder::new().num_threads(args.threads).build()?;
    for _ in 0..3 {
        let started = Instant::now();
        let export = Export::open(&network, folder)?;
        let log = pool.install(|| Log::at(&network, export.cut(), &export, &progress))?;
        let (seconds, confirmed) = (started.elapsed().as_secs_f64(), log.count(State::Confirmed));
        assert_eq!(confirmed as u64, args.payments - args.payments % args.bundle_payments);
        println!("{confirmed} payments in {seconds:.2} s: {:.0} payments/s", confirmed as f64 / seconds);
    }
    Ok(())
}

//! Makes an export of peak traffic, and times an audit of it with every signature checked.
//!
//! `cargo bench -p tallyline-audit -- --validators 150 --payments 2000000 --threads 16`
//!
//! Every payer is different, which is the worst case for checking signatures in batches. The defaults are
//! the shape of peak traffic: 120,000 payments a second in bundles of 48, sealed every 5 ms.

use std::time::Instant;

use clap::Parser;
use rayon::prelude::*;
use tallyline_audit::{Export, Fault, Goal, Log, Progress, Records, Source, Wanted, json};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Body, Bundle, BundleRoot, Fate, Record, Sequence, Stamp, Terms, Timestamp, ValidatorIndex,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 150)]
    validators: usize,
    #[arg(long, default_value_t = 2_000_000)]
    payments: u64,
    /// The export is extended by this many payments at a time, and the cut after each is saved in it.
    #[arg(long, default_value_t = 1_000_000)]
    step: u64,
    #[arg(long, default_value_t = 48)]
    bundle_payments: u64,
    #[arg(long, default_value_t = 12)]
    seal_stamps: usize,
    #[arg(long, default_value_t = 16)]
    threads: usize,
    #[arg(long, default_value_t = 3)]
    audits: usize,
    /// Keep the export and its network file here, to audit and settle them with the `tallyline` program.
    #[arg(long)]
    keep: Option<std::path::PathBuf>,
    /// Cargo passes this.
    #[arg(long, hide = true)]
    bench: bool,
}

/// One step of traffic. Validators all stamp every bundle, and sign their logs as they are read.
struct Traffic<'a> {
    sample: &'a Sample,
    heads: Vec<Option<Record>>,
    bundles: Vec<(Timestamp, BundleRoot)>,
    bodies: foldhash::HashMap<BundleRoot, Body>,
    seal_stamps: usize,
}

impl<'a> Traffic<'a> {
    fn new(args: &Args, sample: &'a Sample, export: &Export, step: u64) -> Self {
        let issued_at = |payer: u64| Timestamp(Sample::EPOCH.0 + payer * 1_000_000 / 120_000);
        let payment = |payer| {
            let terms = Terms { issued_at: issued_at(payer), ..sample.terms(payer, payer % 60_001, 0, 100) };
            terms.sign(&sample.network, &sample.wallet(payer))
        };
        let bundle = |number: u64| {
            let payers = number * args.bundle_payments..(number + 1) * args.bundle_payments;
            let bundle = Bundle::new(&sample.network, payers.clone().map(payment).collect());
            ((issued_at(payers.end), bundle.root()), (bundle.root(), bundle.body().clone()))
        };
        let [start, end] =
            [step, step + 1].map(|it| args.payments.min(it * args.step) / args.bundle_payments);
        let (bundles, bodies) = (start..end).into_par_iter().map(bundle).unzip();
        let heads =
            export.cut().heads.iter().map(|head| head.map(|seal| Record { seal, stamps: Vec::new() }));
        Self { sample, heads: heads.collect(), bundles, bodies, seal_stamps: args.seal_stamps }
    }
}

impl Source for Traffic<'_> {
    fn records(&self, validator: ValidatorIndex, _: Sequence) -> Result<Records<'_>, Fault> {
        let mut last = self.heads[validator.as_usize()].clone();
        let seal = move |bundles: &[(Timestamp, BundleRoot)]| {
            let stamps = bundles.iter().map(|&(_, bundle)| Stamp { bundle, ballot: Default::default() });
            let timestamp = Timestamp(bundles[bundles.len() - 1].0.0 + u64::from(validator.0));
            last = Some(self.sample.record(validator.0, last.as_ref(), timestamp, stamps.collect()));
            last.clone().ok_or(Fault::Missing)
        };
        Ok(Box::new(self.bundles.chunks(self.seal_stamps).map(seal)))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        Ok(wanted.iter().map(|wanted| self.bodies.get(&wanted.bundle).cloned()).collect())
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (args, scratch, progress) = (Args::parse(), tempfile::tempdir()?, Progress::default());
    let (sample, folder) = (Sample::new(1, args.validators), args.keep.as_deref().unwrap_or(scratch.path()));
    let network = &sample.network;
    let mut export = Export::open_or_create(network, folder)?;
    for step in 0..args.payments.div_ceil(args.step) {
        let traffic = Traffic::new(&args, &sample, &export, step);
        export.extend(network, &[&traffic], Goal::Newest, &progress)?;
        json::write(&folder.join(format!("cut-{}.json", step + 1)), export.cut())?;
    }
    std::fs::write(folder.join("network.toml"), network.to_toml())?;
    drop(export);

    let pool = rayon::ThreadPoolBuilder::new().num_threads(args.threads).build()?;
    for _ in 0..args.audits {
        let started = Instant::now();
        let export = Export::open(network, folder)?;
        let log = pool.install(|| Log::at(network, export.cut(), &export, &progress))?;
        let (seconds, confirmed) = (started.elapsed().as_secs_f64(), log.count(Fate::Confirmed));
        assert_eq!(confirmed, args.payments - args.payments % args.bundle_payments);
        println!("{confirmed} payments in {seconds:.2} s: {:.0} payments/s", confirmed as f64 / seconds);
    }
    Ok(())
}

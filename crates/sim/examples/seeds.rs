//! Runs many seeds on many threads, or one with a trace.

use std::collections::BTreeMap;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use clap::Parser;
use tallyline_sim::Scenario;

#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 1000)]
    count: u64,
    /// The number of validators. Otherwise each seed picks from 1 to 11.
    #[arg(long)]
    validators: Option<u16>,
    /// By default, one for each core.
    #[arg(long)]
    threads: Option<usize>,
    /// Start no more seeds once this many have failed.
    #[arg(long, default_value_t = 20)]
    max_failures: u64,
    /// Also add, suspend and resume banks.
    #[arg(long)]
    amendments: bool,
    /// Let validators and a bank change their keys.
    #[arg(long, conflicts_with = "amendments")]
    keys: bool,
    /// Let one reader jump over what validators have pruned.
    #[arg(long)]
    holes: bool,
    /// Show one reader only what a closed network shows a stranger.
    #[arg(long)]
    stranger: bool,
    /// The same, and give it loss notices in place of some bodies.
    #[arg(long)]
    rot: bool,
    /// Keep the archive away, while validators and witnesses lose their disks in turn.
    #[arg(long)]
    disks: bool,
    /// Add accounts that have real wallets on several devices, tills, and three archives.
    #[arg(long, conflicts_with = "disks")]
    wallets: bool,
    /// The same, with a real bank that has two processes, old disks and lost disks.
    #[arg(long, conflicts_with = "disks")]
    bank: bool,
    /// The same as `--bank`, with a daily limit across midnight and an order that comes late.
    #[arg(long, conflicts_with_all = ["disks", "bank", "plots"])]
    controls: bool,
    /// The same as `--wallets`, with a rare coincidence arranged.
    #[arg(long, conflicts_with_all = ["disks", "bank"])]
    plots: bool,
    /// Run only one sale, at a shop with several tills, over a model of the network.
    #[arg(long, conflicts_with_all = ["disks", "bank", "plots", "wallets"])]
    shops: bool,
    /// Leave out every fault and liar.
    #[arg(long)]
    no_faults: bool,
    /// Print every fault, message and report.
    #[arg(long)]
    trace: bool,
}

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    let Arguments {
        first,
        count,
        validators,
        threads,
        max_failures,
        amendments,
        keys,
        holes,
        stranger,
        rot,
        disks,
        wallets,
        bank,
        controls,
        plots,
        shops,
        no_faults,
        trace,
    } = Arguments::parse();
    let (next, passed, failed) = (AtomicU64::new(first), AtomicU64::new(0), AtomicU64::new(0));
    let (counts, started) = (Mutex::new(BTreeMap::new()), Instant::now());
    let take =
        || (failed.load(Ordering::Relaxed) < max_failures).then(|| next.fetch_add(1, Ordering::Relaxed));
    let run = |seed| {
        if shops {
            return tallyline_sim::shops::run(seed, trace);
        }
        let scenario = if disks {
            Scenario::losing_disks_in_turn
        } else if bank {
            Scenario::with_a_bank
        } else if controls {
            Scenario::with_controls
        } else if plots {
            Scenario::with_a_plot
        } else if wallets {
            Scenario::with_wallets
        } else {
            Scenario::new
        }(seed, validators);
        let scenario = if holes { scenario.with_holes() } else { scenario };
        let scenario = if stranger { scenario.with_stranger() } else { scenario };
        let scenario = if rot { scenario.with_rot() } else { scenario };
        let scenario = if keys { scenario.with_new_keys() } else { scenario };
        let scenario = if no_faults { scenario.without_faults() } else { scenario };
        tallyline_sim::run(if amendments { scenario.with_amendments() } else { scenario }, trace)
    };
    let work = || {
        while let Some(seed) = take().filter(|seed| seed - first < count) {
            match run(seed) {
                Ok(run) => {
                    passed.fetch_add(1, Ordering::Relaxed);
                    let mut counts = counts.lock().expect("nothing panics while counting");
                    run.counts
                        .into_iter()
                        .for_each(|(what, times)| *counts.entry(what).or_insert(0) += times);
                }
                Err(violation) => {
                    failed.fetch_add(1, Ordering::Relaxed);
                    println!("seed {seed} breaks {violation}");
                }
            }
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from)) {
            scope.spawn(work);
        }
    });
    for (what, times) in counts.into_inner().expect("nothing panics while counting") {
        eprintln!("{times:>12} {what}");
    }
    let (passed, failed) = (passed.into_inner(), failed.into_inner());
    println!("{passed} seeds passed and {failed} failed, in {:.0?}", started.elapsed());
    ExitCode::from(u8::from(failed > 0))
}

//! Runs named loads side by side, and prints for each what happened in every second.

use std::process::ExitCode;
use std::sync::Mutex;
use std::time::Instant;

use clap::Parser;
use tallyline_sim::load::{Load, Size};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    /// Each is a load's name, or the start of several names followed by `*`. With none, the names are listed.
    names: Vec<String>,
    /// How many real payments each simulated one stands for.
    #[arg(long, default_value_t = 16)]
    scale: u32,
    /// With fewer than 150, each stands for several, and a run is that much quicker.
    #[arg(long, default_value_t = 150)]
    validators: usize,
    /// With fewer than 16, the same.
    #[arg(long, default_value_t = 16)]
    gateways: usize,
    /// Another seed gives other moments to payments and stalls.
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How many loads run at once.
    #[arg(long, default_value_t = 6)]
    threads: usize,
    /// Print one line for each load.
    #[arg(long)]
    brief: bool,
}

fn main() -> ExitCode {
    let Arguments { names, scale, validators, gateways, seed, threads, brief } = Arguments::parse();
    let is_named = |case: &str| {
        names.iter().any(|name| name.strip_suffix('*').map_or(name == case, |start| case.starts_with(start)))
    };
    let (chosen, others): (Vec<_>, Vec<_>) =
        Size { validators, gateways, scale }.cases().into_iter().partition(|(name, _)| is_named(name));
    if chosen.is_empty() {
        others.iter().for_each(|(name, _)| println!("{name}"));
        return ExitCode::from(u8::from(!names.is_empty()));
    }
    let chosen = Mutex::new(chosen.into_iter());
    let take = || chosen.lock().expect("nothing panics while taking").next();
    let work = || {
        while let Some((name, load)) = take() {
            let started = Instant::now();
            let run = Load { seed, ..load }.run();
            let figures = run.unwrap_or_else(|violation| panic!("{name} breaks {violation}"));
            match brief {
                true => println!("{name}: {}", figures.summary()),
                false => println!("{name}, at 1:{scale}, in {:.0?}\n{figures}\n", started.elapsed()),
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    ExitCode::SUCCESS
}

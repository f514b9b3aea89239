//! Running the steps: those that compile one after another, and then the tests side by side.

use std::fs::File;
use std::io::Seek;
use std::path::PathBuf;
use std::process::{Command, ExitCode};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::{Step, failures};

/// These take every core, and Cargo lets only one run at a time.
const COMPILING: [&str; 5] = ["compile", "format", "lint", "fuzz", "build"];
/// The steps of a lane take turns. The other tests make one more lane, since they share `node_modules`.
///
/// Every step that runs many networks at once is in the first. The second begins with the simulator, which needs no disk,
/// so that the black box records its networks while little else is written.
const LANES: [&[&str]; 3] =
    [&["blackbox", "stories", "end-to-end", "closed"], &["simulator", "rust"], &["upgrade"]];
/// How many of a step's Rust tests run at once, however many cores there are. Each may have a network, whose nodes sync their logs even
/// when idle, and all share one disk. With 70 networks a sync took a quarter of a second. See journal/testing/one-disk-for-all-tests.md.
const TESTS_AT_ONCE: usize = 10;
/// Each lane runs real networks, whose tests time out if they have too few cores. A smaller machine runs fewer lanes.
const CORES_A_LANE: usize = 6;

type Outcome = (&'static str, Result<()>, Duration);

/// Runs every step even after one fails, so that one run shows all that is wrong.
pub fn run(steps: &[Step]) -> ExitCode {
    let (first, tests): (Vec<Step>, Vec<Step>) =
        steps.iter().partition(|(name, _)| steps.len() == 1 || COMPILING.contains(name));
    let here = |(name, step): Step| {
        eprintln!("\n=== {name}");
        timed(name, step)
    };
    let mut outcomes: Vec<_> = first.into_iter().map(here).collect();
    let compiled = outcomes.len();
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    let mut lanes = vec![Vec::new(); (cores / CORES_A_LANE).clamp(1, LANES.len() + 1)];
    for step in tests {
        let lane = LANES.iter().position(|lane| lane.contains(&step.0)).unwrap_or(LANES.len()) % lanes.len();
        lanes[lane].push(step);
    }
    // At most two lanes run Rust's tests.
    let threads = (cores / lanes.len().min(2)).min(TESTS_AT_ONCE);
    std::thread::scope(|scope| {
        let in_turn = |lane: &[Step]| {
            lane.iter().map(|(name, _)| timed(name, || apart(name, threads))).collect::<Vec<_>>()
        };
        let lanes: Vec<_> = lanes.iter().map(|lane| scope.spawn(move || in_turn(lane))).collect();
        outcomes.extend(
            lanes.into_iter().flat_map(|lane| lane.join().expect("running a command does not panic")),
        );
    });
    let failed = outcomes[compiled..].iter().filter(|(_, outcome, _)| outcome.is_err());
    let outputs: Vec<_> = failed.map(|(name, ..)| (*name, output_of(name))).collect();
    for (name, output) in &outputs {
        eprintln!("\n=== {name} has failed");
        failures::details(output).iter().for_each(|line| eprintln!("{line:.300}"));
    }
    eprintln!();
    for (name, outcome, took) in &outcomes {
        let verdict =
            outcome.as_ref().map_or_else(|error| format!("FAILED: {error:#}"), |()| "ok".to_owned());
        eprintln!("{name:<14} {:>4} s  {verdict}", took.as_secs());
    }
    for (name, output) in &outputs {
        failures::names(output).iter().for_each(|line| eprintln!("{name}: {line:.200}"));
    }
    if outcomes.iter().all(|(_, outcome, _)| outcome.is_ok()) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn timed(name: &'static str, step: impl FnOnce() -> Result<()>) -> Outcome {
    let start = Instant::now();
    (name, step(), start.elapsed())
}

/// Runs one step in a process of its own, and prints its output in one piece when it ends.
fn apart(name: &str, threads: usize) -> Result<()> {
    let path = log_of(name);
    let mut log = File::options().read(true).write(true).create(true).truncate(true).open(&path)?;
    eprintln!("{name} has begun, and writes to {}", path.display());
    let mut step = Command::new(std::env::args_os().next().expect("a program has a name"));
    step.args(["test", name]).env("RUST_TEST_THREADS", threads.to_string());
    let status = step.stdout(log.try_clone()?).stderr(log.try_clone()?).status()?;
    log.rewind()?;
    std::io::copy(&mut log, &mut std::io::stderr().lock())?;
    ensure!(status.success(), "see its output above, or {}", path.display());
    Ok(())
}

fn log_of(name: &str) -> PathBuf {
    crate::shell::target().join(format!("{name}.log"))
}

fn output_of(name: &str) -> String {
    String::from_utf8_lossy(&std::fs::read(log_of(name)).unwrap_or_default()).into_owned()
}

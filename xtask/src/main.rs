//! `cargo xtask test` checks the whole repository, installing what each step needs.
//!
//! `cargo xtask test lint rust` runs only the named steps. `cargo xtask bugs` checks that the simulator
//! catches planted bugs.

mod api;
mod bugs;
mod node;
mod python;
mod rust;
mod shell;

use std::process::ExitCode;
use std::time::Instant;

use anyhow::Result;

type Step = (&'static str, fn() -> Result<()>);

/// Every check, in the order in which they run.
const STEPS: &[Step] = &[
    ("format", rust::format),
    ("lint", rust::lint),
    ("python", python::lint),
    ("fuzz", rust::fuzz_targets),
    ("build", rust::build_both),
    ("rust", rust::test),
    ("sdk", node::sdk),
    ("python-wallet", python::example),
    ("explorer", node::explorer),
    ("api", api::test),
    ("upgrade", python::upgrade),
    ("blackbox", python::blackbox),
    ("known-issues", python::known_issues),
];

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let known = |name: &String| STEPS.iter().any(|(step, _)| step == name);
    match arguments.split_first() {
        Some((task, only)) if task == "test" && only.iter().all(known) => test(only),
        Some((task, only)) if task == "bugs" => {
            ExitCode::from(u8::from(bugs::plant(only).inspect_err(|error| eprintln!("{error:#}")).is_err()))
        }
        _ => {
            let names: Vec<_> = STEPS.iter().map(|(name, _)| *name).collect();
            eprintln!(
                "usage: cargo xtask test [{}]...\n       cargo xtask bugs [NAME]...",
                names.join(" | ")
            );
            ExitCode::from(2)
        }
    }
}

/// Runs every chosen step even after one fails, so that one run shows all that is wrong.
fn test(only: &[String]) -> ExitCode {
    let chosen = STEPS.iter().filter(|(name, _)| only.is_empty() || only.iter().any(|only| only == name));
    let mut outcomes = Vec::new();
    for (name, step) in chosen {
        eprintln!("\n=== {name}");
        let start = Instant::now();
        outcomes.push((name, step(), start.elapsed()));
    }
    eprintln!();
    for (name, outcome, took) in &outcomes {
        let verdict =
            outcome.as_ref().map_or_else(|error| format!("FAILED: {error:#}"), |()| "ok".to_owned());
        eprintln!("{name:<14} {:>4} s  {verdict}", took.as_secs());
    }
    if outcomes.iter().all(|(_, outcome, _)| outcome.is_ok()) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

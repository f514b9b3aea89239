//! `cargo xtask test` is the quick test. `cargo xtask test --all` checks the whole repository, installing what each step needs.
//!
//! `cargo xtask test lint rust` runs only the named steps. `cargo xtask bugs` checks that the simulator
//! catches planted bugs.

mod api;
mod bugs;
mod failures;
mod node;
mod python;
mod quick;
mod rust;
mod s3;
mod schedule;
mod shell;

use std::process::ExitCode;

use anyhow::Result;

type Step = (&'static str, fn() -> Result<()>);

/// The quick test. The steps of [`ALL`] run these tests too, among many more.
const QUICK: &[Step] = &[
    ("compile", quick::build),
    ("rules", quick::rules),
    ("seeds", quick::seeds),
    ("payment", quick::payment),
];

/// Every check. The steps of a lane run in this order.
const ALL: &[Step] = &[
    ("format", rust::format),
    ("lint", rust::lint),
    ("python", python::lint),
    ("fuzz", rust::fuzz_targets),
    ("build", rust::build),
    ("simulator", rust::simulator),
    ("rust", rust::test),
    ("s3", s3::test),
    ("sdk", node::sdk),
    ("python-wallet", python::example),
    ("explorer", node::explorer),
    ("api", api::test),
    ("upgrade", python::upgrade),
    ("iso20022", python::iso20022),
    ("bench", python::bench),
    ("blackbox", python::blackbox),
    ("stories", python::stories),
    ("end-to-end", rust::end_to_end),
    ("closed", rust::closed),
];

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let steps = || QUICK.iter().chain(ALL).copied();
    let known = |name: &String| steps().any(|(step, _)| step == name);
    match arguments.split_first() {
        Some((task, [])) if task == "test" => schedule::run(QUICK),
        Some((task, [option])) if task == "test" && option == "--all" => schedule::run(ALL),
        Some((task, only)) if task == "test" && only.iter().all(known) => {
            let is_chosen = |(name, _): &Step| only.iter().any(|only| only == name);
            schedule::run(&steps().filter(is_chosen).collect::<Vec<_>>())
        }
        Some((task, only)) if task == "bugs" => {
            ExitCode::from(u8::from(bugs::plant(only).inspect_err(|error| eprintln!("{error:#}")).is_err()))
        }
        _ => {
            let names: Vec<_> = steps().map(|(name, _)| name).collect();
            eprintln!(
                "usage: cargo xtask test [--all]\n       cargo xtask test ({})...\n       cargo xtask bugs [NAME]...",
                names.join(" | ")
            );
            ExitCode::from(2)
        }
    }
}

//! The quick test: the rules, some seeds of the simulator, and a real payment. It needs only Rust and a C compiler.

use std::collections::BTreeSet;
use std::process::Command;

use anyhow::Result;

use crate::shell::{command, run, target};

/// The crates that hold decisions, and whose tests therefore need no sockets and no other programs.
const RULES: [&str; 4] = ["protocol", "payer", "validator", "paperwork"];
/// The simulator's kinds of run, and how many seeds of each.
const SEEDS: [(&str, u32); 4] = [("--amendments", 20), ("--disks", 10), ("--bank", 10), ("--shops", 200)];

/// Compiles only what the other steps here run. `--workspace` selects the same features as the full test, which then reuses all of it.
pub fn build() -> Result<()> {
    run(command("cargo build --workspace --bin tallyline --example seeds").args(tests_of_rules()?))
}

pub fn rules() -> Result<()> {
    run(command("cargo test --workspace --no-fail-fast --quiet").args(tests_of_rules()?))
}

pub fn seeds() -> Result<()> {
    build()?;
    SEEDS.iter().try_for_each(|(kind, count)| {
        run(Command::new(target().join("debug/examples/seeds")).args([kind, "--count", &count.to_string()]))
    })
}

/// The demo starts a network of real processes, and fails unless its payments, their receipts and its audit hold.
pub fn payment() -> Result<()> {
    build()?;
    run(Command::new(target().join("debug/tallyline")).arg("demo"))
}

/// The bank's `decisions` is among them, as the namesake of the payer's.
fn tests_of_rules() -> Result<BTreeSet<String>> {
    crate::rust::tests_of(|package| RULES.iter().any(|name| package == format!("tallyline-{name}")))
}

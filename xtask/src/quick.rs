//! The quick test: the rules, some seeds of the simulator, and a real payment. It needs only Rust and a C compiler.

use std::collections::BTreeSet;
use std::process::Command;

use anyhow::{Result, ensure};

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

/// Cargo's options for the tests of [`RULES`]. Cargo selects by name, so a namesake in another crate runs too, such as the bank's `decisions`.
fn tests_of_rules() -> Result<BTreeSet<String>> {
    let metadata = command("cargo metadata --no-deps --format-version 1").output()?;
    ensure!(metadata.status.success(), "{}", String::from_utf8_lossy(&metadata.stderr));
    let metadata: serde_json::Value = serde_json::from_slice(&metadata.stdout)?;
    let list = |value: &serde_json::Value| value.as_array().cloned().unwrap_or_default();
    let has_rules =
        |package: &serde_json::Value| RULES.iter().any(|name| package["name"] == format!("tallyline-{name}"));
    Ok(list(&metadata["packages"])
        .iter()
        .filter(|package| has_rules(package))
        .flat_map(|package| list(&package["targets"]))
        .filter(|target| target["kind"][0] == "test")
        .filter_map(|target| Some(format!("--test={}", target["name"].as_str()?)))
        .collect())
}

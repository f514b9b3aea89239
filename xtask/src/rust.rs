//! The checks of the Rust code.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use serde_json::Value;

use crate::shell::{command, require, run, target};

const SIMULATOR: &str = "tallyline-sim";
const END_TO_END: &str = "--test=end_to_end";
/// With `--workspace`, Cargo selects the features that [`build`] did, and so compiles nothing again.
const TEST: &str = "cargo test --workspace --no-fail-fast";

pub fn format() -> Result<()> {
    require("cargo fmt --version", "rustup component add rustfmt")?;
    run(&mut command("cargo fmt --all --check"))?;
    run(&mut command("cargo fmt --manifest-path fuzz/Cargo.toml --check"))
}

pub fn lint() -> Result<()> {
    require("cargo clippy --version", "rustup component add clippy")?;
    run(&mut command("cargo clippy --workspace --all-targets -- -D warnings"))
}

/// The fuzz targets are a workspace of their own, which nothing else would notice breaking.
pub fn fuzz_targets() -> Result<()> {
    let mut check = command("cargo check --manifest-path fuzz/Cargo.toml --all-targets --target-dir");
    // Nothing is linked, so libFuzzer is not built, and no C++ compiler is needed.
    run(check.arg(target()).env("CUSTOM_LIBFUZZER_PATH", "unused/libunused.a"))
}

pub fn build() -> Result<()> {
    run(&mut command("cargo build --workspace --all-targets"))
}

/// All that [`simulator`] and [`end_to_end`] leave. The programs and examples are built first, because tests in other crates start them.
pub fn test() -> Result<()> {
    build()?;
    let mut tests = &tests_of(|_| true)? - &tests_of(|package| package == SIMULATOR)?;
    tests.remove(END_TO_END);
    let programs = run(command(TEST).args(["--lib", "--bins"]).args(tests));
    programs.and(run(command(TEST).arg("--doc")))
}

/// These tests run in virtual time, so they can give way to those that run in real time.
pub fn simulator() -> Result<()> {
    build()?;
    run(command(&format!("nice -n 19 {TEST}")).args(tests_of(|package| package == SIMULATOR)?))
}

pub fn end_to_end() -> Result<()> {
    build()?;
    run(command(TEST).arg(END_TO_END))
}

/// Those end-to-end tests whose stories involve passes, once more on a closed network.
pub fn closed() -> Result<()> {
    const TESTS: &str =
        "auditing:: bills:: checkout:: disputes:: orders:: paying:: serving:: settling:: splits::";
    // It asks a gateway for a proof that shows a rival, which a closed network withholds.
    const SKIP: &str = "--skip an_evenly_split_vote_ends_both_rivals";
    build()?;
    run(command(&format!("{TEST} {END_TO_END} -- {TESTS} {SKIP}")).env("TALLYLINE_TEST_CLOSED", "1"))
}

/// Cargo's options for the test programs of some packages. Cargo selects by name, so a namesake in another package runs too.
pub fn tests_of(is_chosen: impl Fn(&str) -> bool) -> Result<BTreeSet<String>> {
    let metadata = command("cargo metadata --no-deps --format-version 1").output()?;
    ensure!(metadata.status.success(), "{}", String::from_utf8_lossy(&metadata.stderr));
    let metadata: Value = serde_json::from_slice(&metadata.stdout)?;
    let list = |value: &Value| value.as_array().cloned().unwrap_or_default();
    Ok(list(&metadata["packages"])
        .iter()
        .filter(|package| package["name"].as_str().is_some_and(&is_chosen))
        .flat_map(|package| list(&package["targets"]))
        .filter(|target| target["kind"][0] == "test")
        .filter_map(|target| Some(format!("--test={}", target["name"].as_str()?)))
        .collect())
}

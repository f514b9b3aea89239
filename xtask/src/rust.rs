//! The checks of the Rust code.

use anyhow::Result;

use crate::shell::{command, require, run, target};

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

/// The programs and examples are built first, because tests in other crates start them.
pub fn test() -> Result<()> {
    build()?;
    run(&mut command("cargo test --workspace --no-fail-fast"))
}

/// Those end-to-end tests whose stories involve passes, once more on a closed network.
pub fn closed() -> Result<()> {
    const TESTS: &str =
        "auditing:: bills:: checkout:: disputes:: orders:: paying:: serving:: settling:: splits::";
    // It asks a gateway for a proof that shows a rival, which a closed network withholds.
    const SKIP: &str = "--skip an_evenly_split_vote_ends_both_rivals";
    build()?;
    run(command(&format!("cargo test --workspace --test end_to_end -- {TESTS} {SKIP}"))
        .env("TALLYLINE_TEST_CLOSED", "1"))
}

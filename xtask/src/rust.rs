//! The checks of the Rust code.

use anyhow::Result;

use crate::shell::{command, require, run};

pub fn format() -> Result<()> {
    require("cargo fmt --version", "rustup component add rustfmt")?;
    run(&mut command("cargo fmt --all --check"))
}

pub fn lint() -> Result<()> {
    require("cargo clippy --version", "rustup component add clippy")?;
    run(&mut command("cargo clippy --workspace --all-targets -- -D warnings"))
}

pub fn build() -> Result<()> {
    run(&mut command("cargo build --workspace --all-targets"))
}

/// The programs and examples are built first, because tests in other crates start them.
pub fn test() -> Result<()> {
    build()?;
    run(&mut command("cargo test --workspace --no-fail-fast"))
}

//! The checks of the TypeScript SDK and of the explorer, both against real networks.

use anyhow::{Result, ensure};

use crate::shell::{command, require_package, run, succeeds};

pub fn sdk() -> Result<()> {
    prepare()?;
    run(&mut command("npm run check"))?;
    run(&mut command("npm test --workspace sdk/typescript"))
}

/// Among these is the check that the committed page is what its sources build.
pub fn explorer() -> Result<()> {
    prepare()?;
    if std::env::var_os("CHROMIUM").is_none() && !succeeds("google-chrome --version") {
        require_package("chromium --version", "chromium")?;
    }
    run(&mut command("npm test --workspace explorer"))
}

pub fn build_sdk() -> Result<()> {
    prepare()?;
    run(&mut command("npm run build --workspace sdk/typescript"))
}

fn prepare() -> Result<()> {
    require_package("npm --version", "nodejs npm")?;
    ensure!(
        succeeds("node --eval process.exit(parseInt(process.versions.node)<20?1:0)"),
        "install Node 20 or later"
    );
    run(&mut command("npm ci --ignore-scripts --no-audit --no-fund --prefer-offline"))?;
    crate::rust::build()
}

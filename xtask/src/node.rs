//! The checks of the TypeScript SDK and of the explorer, both against real networks.

use std::fs::File;

use anyhow::{Result, ensure};

use crate::shell::{command, require_package, root, run, succeeds};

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

/// Installs and builds the SDK. The black box may be loading it meanwhile, so what is current is left alone.
pub fn prepare() -> Result<()> {
    require_package("npm --version", "nodejs npm")?;
    ensure!(
        succeeds("node --eval process.exit(parseInt(process.versions.node)<20?1:0)"),
        "install Node 20 or later"
    );
    // The black box takes the same lock before it installs or builds.
    let turn = File::open(root().join("sdk/typescript/package.json"))?;
    turn.lock()?;
    let written = |file| root().join(file).metadata().and_then(|file| file.modified()).ok();
    if written("node_modules/.package-lock.json") < written("package-lock.json") {
        run(&mut command("npm ci --ignore-scripts --no-audit --no-fund --prefer-offline"))?;
    }
    run(&mut command("npm run build --workspace sdk/typescript"))?;
    drop(turn);
    crate::rust::build()
}

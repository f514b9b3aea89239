//! The Python tools, kept in an environment of their own under `target`, and the black-box check's self-tests.

use std::path::PathBuf;
use std::process::Command;

use anyhow::Result;

use crate::shell::{command, require_package, root, run, target};

const CRYPTOGRAPHY: &str = "cryptography==48.0.0";

/// Lints the black-box check, and shows on a real network that each of its checks can fail.
pub fn blackbox() -> Result<()> {
    crate::rust::build()?;
    let tools = install(&[CRYPTOGRAPHY, "ruff==0.17.8"])?;
    let tool = |name: &str, arguments: &str| {
        let mut tool = Command::new(tools.join(name));
        run(tool.args(arguments.split(' ')).env("TALLYLINE_BIN", target().join("debug")).current_dir(root()))
    };
    tool("ruff", "format --no-cache --check blackbox")?;
    tool("ruff", "check --no-cache blackbox")?;
    tool("python", "-m unittest discover -s blackbox -t .")
}

/// Runs the script of each bug that is still open, which is expected to fail.
pub fn known_issues() -> Result<()> {
    crate::rust::build_release()?;
    let mut python = Command::new(install(&[CRYPTOGRAPHY])?.join("python"));
    run(python.args(["reproductions/run", "--open", "--jobs", "4"]).current_dir(root()))
}

/// Installs `packages`, and returns the folder of the environment's programs.
pub fn install(packages: &[&str]) -> Result<PathBuf> {
    let environment = target().join("python");
    let tools = environment.join("bin");
    if !tools.join("pip").exists() {
        require_package("python3 -m ensurepip --version", "python3-venv")?;
        run(command("python3 -m venv").arg(&environment))?;
    }
    let arguments = ["install", "--quiet", "--disable-pip-version-check"];
    run(Command::new(tools.join("pip")).args(arguments).args(packages))?;
    Ok(tools)
}

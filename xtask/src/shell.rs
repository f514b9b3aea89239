//! Running the steps' commands.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};

/// The top of the repository.
pub fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).parent().expect("xtask is a folder of the repository")
}

/// Where Cargo builds.
pub fn target() -> PathBuf {
    root().join(std::env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()))
}

/// A command line, split at spaces, to be run from the top of the repository.
pub fn command(line: &str) -> Command {
    let mut words = line.split_whitespace();
    let mut command = Command::new(words.next().expect("a command line names a program"));
    command.args(words).current_dir(root());
    // `cargo run` describes xtask in these. Some build scripts watch them, and would rebuild on every switch
    // between `cargo test` and `cargo xtask test`.
    for (name, _) in std::env::vars_os() {
        if name
            .to_str()
            .is_some_and(|name| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_"))
        {
            command.env_remove(name);
        }
    }
    command
}

/// Runs a command to its end, and fails if it does.
pub fn run(command: &mut Command) -> Result<()> {
    let words = std::iter::once(command.get_program()).chain(command.get_args());
    let line = words.map(|word| word.to_string_lossy()).collect::<Vec<_>>().join(" ");
    eprintln!("$ {line}");
    let status = command.status().with_context(|| format!("cannot run `{line}`"))?;
    ensure!(status.success(), "`{line}` ended with {status}");
    Ok(())
}

/// Runs `install` unless `probe` succeeds.
pub fn require(probe: &str, install: &str) -> Result<()> {
    if succeeds(probe) { Ok(()) } else { run(&mut command(install)) }
}

/// Installs Debian's `packages` unless `probe` succeeds.
pub fn require_package(probe: &str, packages: &str) -> Result<()> {
    if succeeds(probe) {
        return Ok(());
    }
    let is_root = command("id -u").output().is_ok_and(|id| id.stdout == b"0\n");
    let apt = format!("{} env DEBIAN_FRONTEND=noninteractive apt-get", if is_root { "" } else { "sudo" });
    run(&mut command(&format!("{apt} update")))
        .and_then(|()| run(&mut command(&format!("{apt} install --yes --no-install-recommends {packages}"))))
        .with_context(|| format!("install {packages} by hand"))
}

/// Whether a command runs and succeeds. Its output is dropped.
pub fn succeeds(line: &str) -> bool {
    command(line).stdout(Stdio::null()).stderr(Stdio::null()).status().is_ok_and(|status| status.success())
}

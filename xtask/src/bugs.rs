//! Shows that the simulator can fail: plants one bug at a time in a copy of the source, and runs seeds until
//! one catches it. The product itself has no hooks for this.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::shell::{command, root, run};

/// A bug that survives this many seeds counts as missed.
const SEEDS: u32 = 20_000;
/// The kinds of scenario take turns of this many seeds, since some bugs show in only one kind.
const ROUND: usize = 1_000;

/// Plants the named bugs, or all of them.
pub fn plant(only: &[String]) -> Result<()> {
    let copy = root().join("target/bugs");
    copy_source(&copy)?;
    let text = fs::read_to_string(root().join("crates/sim/bugs.txt"))?;
    let mut missed = Vec::new();
    for bug in text.split("\n\n").filter(|paragraph| !paragraph.starts_with('#')) {
        let [name, file, right, wrong] =
            bug.lines().collect::<Vec<_>>().try_into().ok().context(bug.to_owned())?;
        if only.is_empty() || only.iter().any(|only| only == name) {
            let verdict = hunt(&copy, &copy.join("crates").join(file), &right[2..], &wrong[2..])
                .context(name.to_owned())?;
            println!("{name:<30} {:.150}", verdict.as_deref().unwrap_or("MISSED"));
            missed.extend(verdict.is_none().then_some(name));
        }
    }
    ensure!(missed.is_empty(), "the simulator missed {}", missed.join(", "));
    Ok(())
}

/// The failure of the first seed that catches the bug.
fn hunt(copy: &Path, file: &Path, right: &str, wrong: &str) -> Result<Option<String>> {
    let source = fs::read_to_string(file)?;
    ensure!(source.matches(right).count() == 1, "`{right}` must occur once in {}", file.display());
    fs::write(file, source.replace(right, wrong))?;
    let mut build =
        command("cargo build --quiet --profile sim -p tallyline-sim --example seeds --target-dir target");
    let built = run(build.current_dir(copy).env("RUSTFLAGS", "--cap-lints allow"));
    fs::write(file, source)?;
    built?;

    let seed_of = |line: &str| line.strip_prefix("seed ")?.split(' ').next()?.parse::<u64>().ok();
    let kinds = [None, Some("--disks"), Some("--holes"), Some("--rot"), Some("--amendments")];
    for (first, scenarios) in (0..SEEDS).step_by(ROUND).flat_map(|first| kinds.map(|kind| (first, kind))) {
        let mut seeds = std::process::Command::new(copy.join("target/sim/examples/seeds"));
        seeds.args(["--max-failures", "1", "--first", &first.to_string(), "--count", &ROUND.to_string()]);
        let output = seeds.args(scenarios).output()?;
        let text = String::from_utf8(output.stdout)?;
        if let Some((_, failure)) = text.lines().filter_map(|line| Some((seed_of(line)?, line))).min() {
            return Ok(Some(scenarios.map_or(failure.to_owned(), |kind| format!("{kind} {failure}"))));
        }
    }
    Ok(None)
}

fn copy_source(copy: &Path) -> Result<()> {
    let listing = command("git ls-files --cached --others --exclude-standard").output()?;
    for name in String::from_utf8(listing.stdout)?.lines() {
        let (Ok(contents), target) = (fs::read(root().join(name)), copy.join(name)) else { continue };
        // An unchanged file keeps its date, and so is not compiled again.
        if fs::read(&target).ok().as_ref() != Some(&contents) {
            fs::create_dir_all(target.parent().expect("it is inside the copy"))?;
            fs::write(target, contents)?;
        }
    }
    Ok(())
}

//! Shows that the simulator can fail. Every bug is planted in a copy of the source, behind a switch of its own, so one build
//! serves them all. For each in turn, seeds are then run until one catches it. The product itself has no hooks for this.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};

use crate::shell::{command, root, run};

/// A bug that survives this many seeds of each kind counts as missed, unless the variable `SEEDS` gives another number.
const SEEDS: u32 = 20_000;
/// The kinds of scenario take turns of this many seeds, since some bugs show in only one kind.
const TURN: usize = 200;
const KINDS: [Option<&str>; 11] = [
    Some("--shops"),
    Some("--wallets"),
    Some("--plots"),
    Some("--bank"),
    Some("--controls"),
    None,
    Some("--disks"),
    Some("--holes"),
    Some("--rot"),
    Some("--amendments"),
    Some("--keys"),
];

/// One expression to replace.
struct Bug<'a> {
    name: &'a str,
    file: String,
    right: &'a str,
    wrong: &'a str,
}

/// Hunts the named bugs, or all of them.
pub fn plant(only: &[String]) -> Result<()> {
    let (copy, text) = (root().join("target/bugs"), fs::read_to_string(root().join("crates/sim/bugs.txt"))?);
    let bugs = parse_all(&text)?;
    let mut names: Vec<_> = bugs.iter().map(|bug| bug.name).collect();
    names.dedup();
    for name in only {
        ensure!(names.contains(&name.as_str()), "crates/sim/bugs.txt has no bug named {name}");
    }
    copy_source(&copy, &bugs)?;
    let mut build =
        command("cargo build --quiet --profile sim -p tallyline-sim --example seeds --target-dir target");
    run(build.current_dir(&copy).env("RUSTFLAGS", "--cap-lints allow"))?;

    let (seeds, mut missed) =
        (std::env::var("SEEDS").map_or(Ok(SEEDS), |text| text.parse()).context("SEEDS")?, Vec::new());
    for name in names.into_iter().filter(|name| only.is_empty() || only.iter().any(|only| only == name)) {
        let verdict = hunt(&copy, name, seeds)?;
        println!("{name:<36} {:.150}", verdict.as_deref().unwrap_or("MISSED"));
        missed.extend(verdict.is_none().then_some(name));
    }
    ensure!(missed.is_empty(), "the simulator missed {}", missed.join(", "));
    Ok(())
}

fn parse_all(text: &str) -> Result<Vec<Bug<'_>>> {
    text.split("\n\n").filter(|paragraph| !paragraph.starts_with('#')).map(parse).collect()
}

fn parse(paragraph: &str) -> Result<Bug<'_>> {
    let [name, file, right, wrong] =
        paragraph.lines().collect::<Vec<_>>().try_into().ok().context(paragraph.to_owned())?;
    Ok(Bug { name, file: format!("crates/{file}"), right: &right[2..], wrong: &wrong[2..] })
}

/// The failure of a seed that catches the bug, and passes without it.
fn hunt(copy: &Path, bug: &str, seeds: u32) -> Result<Option<String>> {
    for (first, kind) in (0..seeds).step_by(TURN).flat_map(|first| KINDS.map(|kind| (first, kind))) {
        if let Some((seed, failure)) = first_failure(copy, bug, kind, first, TURN)? {
            if let Some(failure) = first_failure(copy, "", kind, seed, 1)? {
                anyhow::bail!("with no bug planted, {} {}", kind.unwrap_or_default(), failure.1);
            }
            return Ok(Some(kind.map_or(failure.clone(), |kind| format!("{kind} {failure}"))));
        }
    }
    Ok(None)
}

fn first_failure(
    copy: &Path,
    bug: &str,
    kind: Option<&str>,
    first: u32,
    count: usize,
) -> Result<Option<(u32, String)>> {
    let mut seeds = std::process::Command::new(copy.join("target/sim/examples/seeds"));
    seeds.args(["--max-failures", "1", "--first", &first.to_string(), "--count", &count.to_string()]);
    let output = seeds.args(kind).env("PLANTED_BUG", bug).output()?;
    ensure!(matches!(output.status.code(), Some(0 | 1)), "the simulator ended with {}", output.status);
    let seed_of = |line: &str| line.strip_prefix("seed ")?.split(' ').next()?.parse().ok();
    Ok(String::from_utf8(output.stdout)?
        .lines()
        .filter_map(|line| Some((seed_of(line)?, line.to_owned())))
        .min())
}

fn copy_source(copy: &Path, bugs: &[Bug]) -> Result<()> {
    let listing = command("git ls-files --cached --others --exclude-standard").output()?;
    let (names, last_names) = (String::from_utf8(listing.stdout)?, copy.join("names.txt"));
    // A file that has moved could clash with its old self.
    for gone in fs::read_to_string(&last_names).unwrap_or_default().lines() {
        if !root().join(gone).exists() && copy.join(gone).exists() {
            fs::remove_file(copy.join(gone))?;
        }
    }
    for name in names.lines() {
        let (Ok(mut contents), target) = (fs::read(root().join(name)), copy.join(name)) else { continue };
        let here: Vec<_> = bugs.iter().filter(|bug| bug.file == name).collect();
        if !here.is_empty() {
            contents = with_switches(String::from_utf8(contents)?, &here)?.into_bytes();
        }
        // An unchanged file keeps its date, and so is not compiled again.
        if fs::read(&target).ok().as_ref() != Some(&contents) {
            fs::create_dir_all(target.parent().expect("it is inside the copy"))?;
            fs::write(target, contents)?;
        }
    }
    Ok(fs::write(last_names, names)?)
}

/// Text is only put around each expression, so one bug's expression may lie inside another's.
fn with_switches(mut source: String, bugs: &[&Bug]) -> Result<String> {
    let mut insertions = Vec::new();
    for Bug { name, file, right, wrong } in bugs {
        let start = source.find(right).filter(|_| source.matches(right).count() == 1);
        let start = start.with_context(|| format!("{name}: `{right}` must occur once in {file}"))?;
        let is_on = format!("std::env::var(\"PLANTED_BUG\").is_ok_and(|bug| bug == {name:?})");
        let switch =
            format!("{{ static ON: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| {is_on}); *ON }}");
        insertions.push((start, usize::MAX - right.len(), format!("(if {switch} {{ {wrong} }} else {{ ")));
        insertions.push((start + right.len(), 0, " })".to_owned()));
    }
    insertions.sort();
    insertions.into_iter().rev().for_each(|(at, _, text)| source.insert_str(at, &text));
    Ok(source)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_bug_still_has_its_place_in_the_source() {
        let text = fs::read_to_string(root().join("crates/sim/bugs.txt")).unwrap();
        for bug in parse_all(&text).unwrap() {
            let source = fs::read_to_string(root().join(&bug.file)).expect(&bug.file);
            assert!(with_switches(source, &[&bug]).unwrap().contains(bug.wrong));
        }
    }
}

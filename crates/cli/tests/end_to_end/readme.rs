//! Runs the README's walk-through, so that it cannot go stale.

use std::path::Path;
use std::process::Command;

use crate::program::{TALLYLINE, finish};

const README: &str = include_str!("../../../../README.md");

#[test]
fn the_walk_through_works() {
    let (_, walk) = README.split_once("## Five minutes").unwrap();
    let walk = walk.split("\n## ").next().unwrap();
    let script: String =
        walk.split("```sh\n").skip(1).map(|block| block.split_once("```").unwrap().0).collect();
    assert!(
        ["devnet", "pay", "verify", "audit"].iter().all(|step| script.contains(&format!("tallyline {step}")))
    );

    // The walk-through starts at the top of a clone in which the first command has been run.
    let clone = tempfile::tempdir().unwrap();
    std::fs::create_dir(clone.path().join("target")).unwrap();
    std::os::unix::fs::symlink(Path::new(TALLYLINE).parent().unwrap(), clone.path().join("target/debug"))
        .unwrap();
    // `status` gives each node only a few seconds, which a busy machine can miss.
    let patiently = |line: &str| {
        if line.starts_with("tallyline status") {
            format!("until {line}\ndo sleep 1; done\n")
        } else {
            format!("{line}\n")
        }
    };
    let script: String = script.lines().map(patiently).collect();
    let mut shell = Command::new("bash");
    let script = format!("trap 'kill $(jobs -p) 2>/dev/null || true' EXIT\n{script}");
    shell.args(["-euxo", "pipefail", "-c", &script]).current_dir(&clone);
    finish(shell).expect(0);
}

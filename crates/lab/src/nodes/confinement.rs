//! Giving one role's nodes a single core between them, so that they give out under a load that the clients and the other nodes carry with ease.

use std::process::Command;

use anyhow::{Context, Result, bail, ensure};
use tallyline_devnet::Role;

use super::placement::numbers;
use crate::usage::Usage;

/// A role, and the core that it has to itself.
#[derive(Clone, Copy, Debug)]
pub struct Confinement {
    role: Role,
    core: usize,
}

impl Confinement {
    /// Sets this process's last core aside for `role`. Whatever else it starts from now on runs on the others.
    pub fn begin(role: Role) -> Result<Self> {
        let status = std::fs::read_to_string("/proc/self/status")?;
        let list = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"));
        let mut cores = cores_of(list.context("the system does not say which cores this process has")?)?;
        let Some(core) = cores.pop().filter(|_| !cores.is_empty()) else {
            bail!(Usage("--confine needs two cores or more".into()));
        };
        let others = Vec::from_iter(cores.iter().map(usize::to_string)).join(",");
        let moved = Command::new("taskset").args(["-apc", &others, &std::process::id().to_string()]).output();
        ensure!(
            moved.context("cannot run `taskset`")?.status.success(),
            "`taskset` could not move this process"
        );
        Ok(Self { role, core })
    }

    /// The command line for a node of this `role`.
    pub fn apply(self, role: Role, argv: Vec<String>) -> Vec<String> {
        let pin = ["taskset".to_owned(), "-c".to_owned(), self.core.to_string()];
        pin.into_iter().filter(|_| role == self.role).chain(argv).collect()
    }
}

/// Parses a list such as `0-3,8`.
fn cores_of(list: &str) -> Result<Vec<usize>> {
    let ranges =
        list.trim().split(',').map(|range| numbers(&range.replace('-', "..")).map_err(anyhow::Error::msg));
    Ok(ranges.collect::<Result<Vec<_>>>()?.into_iter().flatten().collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_role_s_nodes_are_pinned_to_the_last_core() {
        assert_eq!(cores_of("\t0-2,8").unwrap(), [0, 1, 2, 8]);
        let argv =
            |role| Confinement { role: Role::Gateway, core: 8 }.apply(role, vec!["node".into()]).join(" ");
        assert_eq!([Role::Gateway, Role::Bank].map(argv), ["taskset -c 8 node", "node"]);
    }
}

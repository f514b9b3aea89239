//! A run's readers, each a `watch` process of its own.
//!
//! A reader prints a line once it is following. It is later given a line that says what the fleet has confirmed,
//! catches up with that, and prints what it measured. If its input closes first, it ends: it never outlives the run.

use std::num::NonZero;
use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result};
use tallyline_protocol::wire;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use super::Goal;
use crate::report::Part;

const READY_PATIENCE: Duration = Duration::from_secs(60);

/// Running readers.
pub struct Readers(Vec<(Child, Lines<BufReader<ChildStdout>>)>);

impl Readers {
    /// Starts `count` readers, and waits until each has caught up.
    pub async fn start(
        network: &Path,
        count: usize,
        history: Option<&Path>,
        sample: NonZero<u64>,
    ) -> Result<Self> {
        let mut readers = Vec::new();
        for number in 0..count {
            let mut command = Command::new(std::env::current_exe()?);
            command.args(["watch", "--supervised", "--name", &number.to_string(), "--network"]).arg(network);
            command.args(["--sample", &sample.to_string()]);
            command.args(history.into_iter().flat_map(|history| [Path::new("--history"), history]));
            let mut child =
                command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn()?;
            let lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
            readers.push((child, lines));
        }
        for (child, lines) in &mut readers {
            let line = tokio::time::timeout(READY_PATIENCE, next_line(child, lines)).await;
            line.context("a reader did not catch up")??;
        }
        Ok(Self(readers))
    }

    /// Lets each reader catch up with the fleet, and returns what it measured.
    pub async fn finish(mut self, goal: &Goal) -> Result<Vec<Part>> {
        let line = hex::encode(wire::encode(goal)) + "\n";
        for (child, _) in &mut self.0 {
            let input = child.stdin.as_mut().expect("it is piped");
            let _reported_below = input.write_all(line.as_bytes()).await;
        }
        let mut parts = Vec::new();
        for (mut child, mut lines) in self.0 {
            parts.push(serde_json::from_str(&next_line(&mut child, &mut lines).await?)?);
            child.wait().await?;
        }
        Ok(parts)
    }
}

async fn next_line(child: &mut Child, lines: &mut Lines<BufReader<ChildStdout>>) -> Result<String> {
    match lines.next_line().await? {
        Some(line) => Ok(line),
        None => anyhow::bail!("a reader ended with {}", child.wait().await?),
    }
}

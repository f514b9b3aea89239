//! A run's readers, each a `watch` process of its own.
//!
//! A reader prints a line once it is following. It is later given a line that says what the fleet has confirmed,
//! catches up with that, and prints what it measured. If its input closes first, it ends: it never outlives the run.

use std::num::NonZero;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use tallyline_protocol::wire;
use tallyline_service::config;

use super::Goal;
use crate::child::Child;
use crate::report::Part;

const READY_PATIENCE: Duration = Duration::from_secs(60);

/// Running readers.
pub struct Readers(Vec<Child>);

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
            readers.push(Child::spawn("a reader", &config::resolve(network, "."), |command| {
                command
                    .args(["watch", "--supervised", "--name", &number.to_string(), "--network"])
                    .arg(network);
                command.args(["--sample", &sample.to_string()]).kill_on_drop(true);
                command.args(history.into_iter().flat_map(|history| [Path::new("--history"), history]))
            })?);
        }
        for reader in &mut readers {
            tokio::time::timeout(READY_PATIENCE, reader.next_line())
                .await
                .context("a reader did not catch up")??;
        }
        Ok(Self(readers))
    }

    /// Lets each reader catch up with the fleet, and returns what it measured.
    pub async fn finish(mut self, goal: &Goal) -> Result<Vec<Part>> {
        let line = hex::encode(wire::encode(goal));
        for reader in &mut self.0 {
            reader.tell(&line).await;
        }
        let mut parts = Vec::new();
        for mut reader in self.0 {
            parts.push(serde_json::from_str(&reader.next_line().await?)?);
            reader.end().await?;
        }
        Ok(parts)
    }
}

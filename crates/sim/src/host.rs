//! A machine: what outlives the process that runs on it.

use std::time::Duration;

use tallyline_store::{FaultyDisk, Snapshot};
use tallyline_validator::rules::Stamper;

use crate::nodes::{Conduct, Memory, Node};

#[derive(Default)]
pub(crate) struct Host {
    pub node: Option<Box<dyn Node>>,
    /// Rises whenever a process ends, so that what was meant for it is dropped.
    pub life: u64,
    pub started_at: Duration,
    pub paused_until: Duration,
    pub wakes_at: Option<Duration>,
    pub skew_us: i64,
    pub disk: FaultyDisk,
    pub slow_disk: bool,
    pub conduct: Conduct,
    /// Under load, logs hold no payments to replay, so a validator's memory outlives its process.
    pub stamper: Option<Stamper>,
    pub backups: Vec<Image>,
    /// What the next process starts with, in place of replaying its disk.
    pub memory: Option<Memory>,
    /// Until when an archive sends the validators nothing to vote on.
    pub idle_until: Duration,
    /// Whether an archive has been restarted, and so is to forget what it has sent.
    pub is_restarted: bool,
}

/// A copy of a disk, and perhaps of the memory of the device that was running on it.
#[derive(Clone, Default)]
pub(crate) struct Image {
    pub disk: Snapshot,
    pub memory: Option<Memory>,
}

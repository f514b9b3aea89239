//! What the lab did to the network while a history was recorded. Some promises cannot be judged without it.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::usage::Usage;

const FILE: &str = "manifest.json";

/// The facts that observers cannot see for themselves.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// The validators that were made to lie. Evidence against any other is a violation.
    pub liars: BTreeSet<u16>,
    /// Whether the fleet and all but β validators kept the same time.
    pub one_clock: bool,
    /// When validators with true clocks were not running.
    pub outages: Vec<Outage>,
}

/// A time that a validator must declare as a gap.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outage {
    /// Who was away.
    pub validator: u16,
    /// It had stopped by this time.
    pub from: u64,
    /// It had not been started again by this time.
    pub to: u64,
}

impl Manifest {
    /// Puts the manifest in a history.
    pub fn save(&self, folder: &Path) -> std::io::Result<()> {
        std::fs::write(folder.join(FILE), serde_json::to_vec_pretty(self)?)
    }

    /// A history's manifest, if it has one.
    pub fn load(folder: &Path) -> Result<Option<Self>, Usage> {
        let path = folder.join(FILE);
        match std::fs::read(&path) {
            Ok(bytes) => serde_json::from_slice(&bytes).map_err(|error| Usage::in_file(&path, error)),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(Usage::in_file(&path, error)),
        }
    }
}

//! What the lab did to the network while a history was recorded. Some promises cannot be judged without it.

use std::collections::BTreeSet;
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::usage::Usage;

const STEM: &str = "manifest";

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
        self.save_as(folder, STEM)
    }

    /// Puts one machine's part of the manifest in a history.
    pub fn save_part(&self, folder: &Path, host: &str) -> std::io::Result<()> {
        self.save_as(folder, &format!("{STEM}-{host}"))
    }

    /// Whether this is the name of a manifest, or of a part of one.
    pub fn is_at(path: &Path) -> bool {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with(STEM) && name.ends_with(".json")
    }

    /// A history's manifest, if it has one, put together from all its parts.
    pub fn load(folder: &Path) -> Result<Option<Self>, Usage> {
        let entries = std::fs::read_dir(folder).map_err(|error| Usage::in_file(folder, error))?;
        let mut whole = None::<Self>;
        for path in entries.flatten().map(|entry| entry.path()).filter(|path| Self::is_at(path)) {
            let bytes = std::fs::read(&path).map_err(|error| Usage::in_file(&path, error))?;
            let part: Self = serde_json::from_slice(&bytes).map_err(|error| Usage::in_file(&path, error))?;
            let whole = whole.get_or_insert(Self { one_clock: true, ..Self::default() });
            whole.liars.extend(part.liars);
            whole.one_clock &= part.one_clock;
            whole.outages.extend(part.outages);
        }
        Ok(whole)
    }

    fn save_as(&self, folder: &Path, stem: &str) -> std::io::Result<()> {
        std::fs::create_dir_all(folder)?;
        std::fs::write(folder.join(format!("{stem}.json")), serde_json::to_vec_pretty(self)?)
    }
}

//! The stretches of the journal that are known to be damaged.
//!
//! A round of the scrubber can take weeks, so a restart must not forget them. Each is the name of an empty file beside
//! the journal's, and so stays behind with a journal that is set aside to be salvaged.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use tallyline_store::Disk;

use crate::address::Address;

const SUFFIX: &str = ".damaged";

pub(crate) struct Damage {
    disk: Arc<dyn Disk>,
    /// Where each stretch begins, and how far it is known to go.
    stretches: BTreeMap<Address, Address>,
}

impl Damage {
    pub fn recover(disk: Arc<dyn Disk>, names: &[String]) -> io::Result<Self> {
        let address = |hex| u64::from_str_radix(hex, 16).ok().map(Address);
        let mut stretches = BTreeMap::new();
        for (from, to) in names.iter().filter_map(|name| name.strip_suffix(SUFFIX)?.split_once('-')) {
            // A crash may have left two notes with the same start. Keep the longer stretch.
            if let Some((from, to)) = address(from).zip(address(to))
                && let Some(other) = stretches.insert(from, to)
            {
                stretches.insert(from, to.max(other));
                disk.remove(&name(from, to.min(other)))?;
            }
        }
        Ok(Self { disk, stretches })
    }

    pub fn is_empty(&self) -> bool {
        self.stretches.is_empty()
    }

    pub fn stretches(&self) -> Vec<(Address, Address)> {
        self.stretches.iter().map(|(&from, &to)| (from, to)).collect()
    }

    /// The end of the stretch that `address` lies in, if any.
    pub fn end_of(&self, address: Address) -> Option<Address> {
        self.stretches.range(..=address).next_back().map(|(_, &to)| to).filter(|&to| address < to)
    }

    /// Adds a stretch, or lengthens one. If the disk fails, it is still known until the next start.
    pub fn note(&mut self, from: Address, to: Address) -> io::Result<()> {
        let before = self.stretches.insert(from, to);
        if before == Some(to) {
            return Ok(());
        }
        self.disk.create(&name(from, to))?;
        self.disk.sync()?;
        before.map_or(Ok(()), |before| self.disk.remove(&name(from, before)))
    }

    /// A stretch that a crash brings back is found to be whole, and removed again.
    pub fn remove(&mut self, from: Address) -> io::Result<()> {
        self.stretches.remove(&from).map_or(Ok(()), |to| self.disk.remove(&name(from, to)))
    }
}

fn name(from: Address, to: Address) -> String {
    format!("{:016x}-{:016x}{SUFFIX}", from.0, to.0)
}

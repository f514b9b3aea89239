//! The checkpoint file: how far the index on disk is whole, and the little state that lives only in memory.

use std::io::ErrorKind;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{NetworkId, wire};
use tallyline_service::write_atomic;

use crate::address::Address;
use crate::error::Result;
use crate::summary::Summary;

const NAME: &str = "checkpoint";

#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub network: NetworkId,
    /// Replay starts at its end.
    pub summary: Summary,
    /// The bundles on the docket.
    pub open: Vec<Address>,
    /// One key of each table, by which to notice its loss.
    pub last_keys: Vec<Vec<u8>>,
}

impl Checkpoint {
    /// `None` if there is none or it is damaged. Either way the journal can make it again.
    pub fn load(folder: &Path) -> Result<Option<Self>> {
        let bytes = match std::fs::read(folder.join(NAME)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            other => other?,
        };
        let whole =
            bytes.split_first_chunk().filter(|(sum, rest)| **sum == crc32fast::hash(rest).to_le_bytes());
        Ok(whole.and_then(|(_, rest)| wire::decode(rest).ok()))
    }

    /// Makes the next start build the index afresh.
    pub fn discard(folder: &Path) -> Result<()> {
        Ok(write_atomic(folder.join(NAME), [])?)
    }

    pub fn save(&self, folder: &Path) -> Result<()> {
        let bytes = wire::encode(self);
        Ok(write_atomic(folder.join(NAME), [&crc32fast::hash(&bytes).to_le_bytes(), &bytes[..]].concat())?)
    }
}

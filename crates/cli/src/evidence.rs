//! The folder in which `audit` and `follow` keep evidence: one file for each validator and kind of offence.

use std::path::Path;

use anyhow::{Context, Result};
use tallyline_protocol::{Evidence, Network, ProofFile};
use tallyline_service::write_atomic;
use tallyline_store::create_folder_durably;

/// Makes the folder if need be, and saves each piece as a file for `tallyline verify`.
pub fn save(network: &Network, folder: &Path, pieces: &[&Evidence]) -> Result<()> {
    create_folder_durably(folder).with_context(|| format!("cannot create {}", folder.display()))?;
    for &evidence in pieces {
        let path = folder.join(format!("validator-{}-{}.evidence", evidence.accused(), evidence.kind()));
        let bytes = ProofFile::Evidence(Box::new(evidence.clone())).encode(network);
        write_atomic(&path, bytes).with_context(|| format!("cannot save {}", path.display()))?;
    }
    Ok(())
}

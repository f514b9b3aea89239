//! Cuts, statements and exports' manifests as files that people can read and compare.

use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyline_protocol::pasted;

use crate::error::Error;

/// Reads a file. What it holds is not yet checked.
pub fn read<T: DeserializeOwned>(path: &Path) -> Result<T, Error> {
    let bytes = std::fs::read(path).map_err(Error::file(path))?;
    serde_json::from_slice(&pasted::file(&bytes))
        .map_err(|reason| Error::Malformed { path: path.to_owned(), reason })
}

/// Creates or replaces a file, durably.
pub fn write(path: &Path, value: &impl Serialize) -> Result<(), Error> {
    let text = serde_json::to_string_pretty(value).expect("our types always encode");
    tallyline_service::write_atomic(path, text + "\n").map_err(Error::file(path))
}

//! Reading a file that holds a proof or a statement.

use std::fs::File;
use std::io::Read;
use std::path::Path;

use tallyline_protocol::pasted;

use crate::exit::Usage;

/// Far above any honest proof. A longer file is cut short here, and then fails to decode.
const MAX_PROOF_BYTES: u64 = 64 << 20;
/// A statement may carry thousands of receipts, as text.
const MAX_STATEMENT_BYTES: u64 = 2 << 30;

/// A proof or a statement, in whatever form it was saved.
pub fn read(path: &Path) -> Result<Vec<u8>, Usage> {
    let mut bytes = Vec::new();
    let read = File::open(path).and_then(|file| {
        (&file).take(MAX_PROOF_BYTES).read_to_end(&mut bytes)?;
        file.take(if is_statement(&bytes) { MAX_STATEMENT_BYTES } else { 0 }).read_to_end(&mut bytes)
    });
    read.map_err(|error| Usage(format!("{}: {error}", path.display())))?;
    Ok(pasted::file(&pasted::proof(&bytes)).into_owned())
}

pub fn is_statement(bytes: &[u8]) -> bool {
    pasted::file(bytes).trim_ascii_start().starts_with(b"{")
}

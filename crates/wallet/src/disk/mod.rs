//! What a wallet's disk and a till's have in common. Each is a log, which is the truth, and an index of it, which can be made again.
//!
//! A record's head is its owner's, its payload is a [proof](proofs), and its attachment is its write's [token](index).

mod index;
mod proofs;

use std::path::Path;
use std::sync::Arc;

pub(crate) use index::{LogIndex, Row};
pub(crate) use proofs::{Proofs, Proven, Stored};
use rayon::prelude::*;
use tallyline_store::{Log, Options, RealDisk};

/// Opening a log, or reading from an old file of it, visits every record of one file.
const SEGMENT_BYTES: u64 = 4 << 20;
/// More look-ups than this are shared among the cores.
const SEARCHED_ALONE: usize = 128;

/// Opens a log, and locks it against every other process.
pub(crate) fn open_log(folder: &Path) -> tallyline_store::Result<Log> {
    Log::open(Arc::new(RealDisk::open(folder)?), Options { segment_bytes: SEGMENT_BYTES })
}

/// Whether another process has the log open.
pub(crate) fn is_in_use(error: &tallyline_store::Error) -> bool {
    matches!(error, tallyline_store::Error::Io(error) if error.kind() == std::io::ErrorKind::ResourceBusy)
}

/// Makes these heads and payloads durable. A crash part-way keeps a prefix of them.
pub(crate) fn write(
    log: &mut Log,
    records: impl Iterator<Item = (impl AsRef<[u8]>, impl AsRef<[u8]>)>,
) -> tallyline_store::Result<()> {
    let token: [u8; 8] = tallyline_protocol::random::value();
    for (head, payload) in records {
        log.append_with_attachment(head.as_ref(), &[payload.as_ref()], &[&token])?;
    }
    log.sync()?;
    log.note_length()
}

/// Looks each key up, in order.
pub(crate) fn search<K: Sync, T: Send, E: Send>(
    keys: &[K],
    look_up: impl Fn(&K) -> Result<T, E> + Send + Sync,
) -> Result<Vec<T>, E> {
    match keys.len() {
        ..=SEARCHED_ALONE => keys.iter().map(look_up).collect(),
        _ => keys.par_iter().with_min_len(SEARCHED_ALONE).map(look_up).collect(),
    }
}

//! The file in which a validator, and its witness too, keeps the amendments that the validator has signed.
//!
//! The two copies are merged whenever the validator connects to its witness, and before each signature. So one that is
//! missing, old or damaged is made whole from the other, as the log is.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use sha2::{Digest, Sha256};
use tallyline_protocol::{Drafts, wire};

use super::{FOLDER, save};

const FILE: &str = "signed";

/// What the copy in a node's `data` folder holds.
pub fn load(data: &Path) -> io::Result<Drafts> {
    let path = data.join(FOLDER).join(FILE);
    let bytes = match fs::read(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Drafts::default()),
        read => read?,
    };
    let whole = bytes.split_first_chunk::<32>().filter(|(hash, rest)| Sha256::digest(rest)[..] == hash[..]);
    Ok(whole.and_then(|(_, rest)| wire::decode(rest).ok()).unwrap_or_else(|| {
        tracing::warn!(path = %path.display(), "this file is damaged, and will be made again from the other copy");
        Drafts::default()
    }))
}

/// Adds `other` to that copy, durably, and returns all that it then holds.
pub fn merge(data: &Path, other: &Drafts) -> io::Result<Drafts> {
    if *other == Drafts::default() {
        return load(data);
    }
    // A running validator and the command that signs may both be here.
    let folder = data.join(FOLDER);
    fs::create_dir_all(&folder)?;
    let lock = File::open(&folder)?;
    lock.lock()?;
    let saved = load(data)?;
    let mut drafts = saved.clone();
    drafts.merge(other);
    if drafts == saved {
        // What was read may not be durable yet. Writing it again would need room, and a validator must start on a full disk.
        [&folder.join(FILE), &folder, data].iter().try_for_each(|path| File::open(path)?.sync_all())?;
        return Ok(drafts);
    }
    let bytes = wire::encode(&drafts);
    save(&folder, FILE, &[&Sha256::digest(&bytes)[..], &bytes].concat())?;
    Ok(drafts)
}

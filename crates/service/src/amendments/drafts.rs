//! The file in which a validator, and its witness too, keeps the amendments that the validator has signed.
//!
//! The two copies are merged every few seconds, and before each signature. So one that is missing, old or damaged is made
//! whole from the other, as the log is.

use std::fs::{self, File};
use std::io::{self, Read};
use std::path::Path;

use rustix::io::Errno;
use sha2::{Digest, Sha256};
use tallyline_protocol::{Drafts, wire};

use super::{FOLDER, save};

const FILE: &str = "signed";

/// Adds `other` to the copy in a node's `data` folder, and returns all that it then holds, durably.
///
/// It never waits for another process, which may be paused. If one is writing too, it fails with [`io::ErrorKind::WouldBlock`].
pub fn merge(data: &Path, other: &Drafts) -> io::Result<Drafts> {
    let folder = data.join(FOLDER);
    let (path, mut lock) = (folder.join(FILE), None);
    loop {
        let saved = load(&path)?;
        let mut drafts = saved.clone();
        drafts.merge(other);
        if drafts == saved {
            // The file was synced before it got its name, but the name may not be durable yet. Writing it again would need room.
            if drafts != Drafts::default() {
                [&folder, data].iter().try_for_each(|path| File::open(path)?.sync_all())?;
            }
            return Ok(drafts);
        } else if lock.is_some() {
            let bytes = wire::encode(&drafts);
            save(&folder, FILE, &[&Sha256::digest(&bytes)[..], &bytes].concat())?;
            return Ok(drafts);
        }
        // A running validator and the command that signs may both be here, so the file is read again under a lock.
        fs::create_dir_all(&folder)?;
        lock.insert(File::open(&folder)?).try_lock()?;
    }
}

fn load(path: &Path) -> io::Result<Drafts> {
    let bytes = match read_from_disk(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Drafts::default()),
        // A bad sector is damage. Other errors say nothing about the file, which must not be written over.
        Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => Vec::new(),
        read => read?,
    };
    let whole = bytes.split_first_chunk::<32>().filter(|(hash, rest)| Sha256::digest(rest)[..] == hash[..]);
    Ok(whole.and_then(|(_, rest)| wire::decode(rest).ok()).unwrap_or_else(|| {
        tracing::warn!(path = %path.display(), "this file is damaged, and will be made again if the other copy is whole");
        Drafts::lost()
    }))
}

/// A file that is read this often would never leave the cache, which would hide its rot.
fn read_from_disk(path: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (File::open(path)?, Vec::new());
    #[cfg(target_os = "linux")]
    let _only_advice = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
    file.read_to_end(&mut bytes)?;
    Ok(bytes)
}

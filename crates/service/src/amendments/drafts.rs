//! The file in which a validator, and its witness too, keeps the amendments that the validator has signed.
//!
//! The two copies are merged every few seconds, and before each signature. So one that is missing, old or damaged is made
//! whole from the other, as the log is. Nothing shows whether the other disk is an old backup, so each disk also has a spare, and
//! needs the other only once it has lost both files.

use std::fs::{self, File};
use std::io;
use std::path::Path;
use std::time::Duration;

use rustix::io::Errno;
use sha2::{Digest, Sha256};
use tallyline_protocol::{Drafts, wire};

use super::{FOLDER, read_from_disk, save};
use crate::file::replace;

const FILE: &str = "signed";
/// It is outside the folder, so that it stays when that is removed or put back.
const SPARE: &str = "signed-drafts";
/// A file that fails with `EIO` is read again after each of these pauses. It may be the newer copy, and damage is written over.
const PAUSES: [Duration; 3] = [Duration::from_millis(250); 3];

/// Adds `other` to the copy in a node's `data` folder, and returns all that it then holds, durably.
///
/// It never waits for another process, which may be paused. If one is writing too, it fails with [`io::ErrorKind::WouldBlock`].
pub fn merge(data: &Path, other: &Drafts) -> io::Result<Drafts> {
    merge_reading(data, other, read_from_disk)
}

fn merge_reading(
    data: &Path,
    other: &Drafts,
    mut read: impl FnMut(&Path) -> io::Result<Vec<u8>>,
) -> io::Result<Drafts> {
    let folder = data.join(FOLDER);
    let (path, spare, mut lock) = (folder.join(FILE), data.join(SPARE), None);
    loop {
        let saved = [load(|| read(&path), &path)?, load(|| read(&spare), &spare)?];
        let mut drafts = other.clone();
        saved.iter().for_each(|copy| drafts.merge(copy));
        if saved.iter().all(|copy| *copy == drafts) {
            // The file was synced before it got its name, but the name may not be durable yet. Writing it again would need room.
            if drafts != Drafts::default() {
                [&folder, data].iter().try_for_each(|path| File::open(path)?.sync_all())?;
            }
            return Ok(drafts);
        } else if lock.is_some() {
            let bytes = wire::encode(&drafts);
            let file = [&Sha256::digest(&bytes)[..], &bytes].concat();
            replace(&spare, &file).and_then(|()| save(&folder, FILE, &file))?;
            return Ok(drafts);
        }
        // A running validator and the command that signs may both be here, so the file is read again under a lock.
        fs::create_dir_all(&folder)?;
        lock.insert(File::open(&folder)?).try_lock()?;
    }
}

fn load(mut read: impl FnMut() -> io::Result<Vec<u8>>, path: &Path) -> io::Result<Drafts> {
    let mut pauses = PAUSES.into_iter();
    let bytes = loop {
        match read() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Drafts::default()),
            // A bad sector is damage. Other errors say nothing about the file, which must not be written over.
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => match pauses.next() {
                Some(pause) => std::thread::sleep(pause),
                None => break Vec::new(),
            },
            read => break read?,
        }
    };
    let whole = bytes.split_first_chunk::<32>().filter(|(hash, rest)| Sha256::digest(rest)[..] == hash[..]);
    Ok(whole.and_then(|(_, rest)| wire::decode(rest).ok()).unwrap_or_else(|| {
        tracing::warn!(path = %path.display(), "this file is damaged, and will be made again if the other copy is whole");
        Drafts::lost()
    }))
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::BankIndex;
    use tallyline_protocol::sample::Sample;

    use super::*;

    /// The file is read twice before it is written, and the errors may begin at either read.
    #[test]
    fn a_copy_that_fails_a_few_reads_is_not_written_over() {
        let sample = Sample::new(1, 6);
        let [ours, backup] = [0, 1].map(|bank| {
            let mut drafts = Drafts::default();
            drafts.record(&sample.network, &sample.amendment(BankIndex(bank), 1, true)).unwrap();
            drafts
        });
        let mut both = ours.clone();
        both.merge(&backup);
        for failing in [1..2, 0..3] {
            let (data, mut reads) = (tempfile::tempdir().unwrap(), 0..);
            merge(data.path(), &ours).unwrap();
            let read = |path: &Path| {
                if failing.contains(&reads.next().unwrap()) { Err(Errno::IO.into()) } else { fs::read(path) }
            };
            merge_reading(data.path(), &backup, read).unwrap();
            assert_eq!(merge(data.path(), &Drafts::default()).unwrap(), both);
        }
    }
}

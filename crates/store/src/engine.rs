//! Checking what fjall believes without checking, before it opens a database.
//!
//! fjall verifies the blocks of its files, and nothing else well enough:
//!
//! - No checksum covers a batch's place in its journal, and it silently drops all that follows a damaged entry. So we
//!   never write to that journal. Rows arrive by ingestion, and the journal must be there and blank. Without one,
//!   fjall would count from zero again, and old rows would hide new ones.
//! - It never reads back the checksum of a keyspace's list of files, and deletes a keyspace that has no list.
//! - It sizes an allocation from a file's footer before checking the footer, which aborts the process.
//!
//! This reads formats that fjall does not document, so its engine has a narrow version range.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use lsm_tree::checksum::ChecksummedWriter;

/// What ends each batch in a journal.
const BATCH_END: &[u8] = b"FJL\x03";

/// A footer is a table of contents, and then its checksum, its place and its length.
const TRAILER_BYTES: u64 = 38;
const MAX_CONTENTS_BYTES: u64 = 4096;

/// The first file that keeps the database in `folder` from being believed, if any does. It reads a few hundred bytes
/// of each, so damage to a block shows only when the block is read: see [`is_damage`].
pub fn find_damage(folder: &Path) -> io::Result<Option<PathBuf>> {
    match check_database(folder) {
        Ok(()) => Ok(None),
        Err((path, error)) if is_damage_io(&error) => Ok(Some(path)),
        Err((path, error)) => Err(io::Error::new(error.kind(), format!("{}: {error}", path.display()))),
    }
}

/// Whether fjall's error is about what its files hold. Otherwise it is about the machine, and the files may be good.
pub fn is_damage(error: &fjall::Error) -> bool {
    match error {
        fjall::Error::Io(error) | fjall::Error::Storage(lsm_tree::Error::Io(error)) => is_damage_io(error),
        error => !matches!(error, fjall::Error::Locked | fjall::Error::Poisoned),
    }
}

/// Whether fjall has journaled a batch in `folder`, as it did for our earlier versions. Damage does not make one.
pub(crate) fn has_journaled(folder: &Path) -> io::Result<bool> {
    for entry in fs::read_dir(folder)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "jnl")
            && fs::read(path)?.windows(BATCH_END.len()).any(|bytes| bytes == BATCH_END)
        {
            return Ok(true);
        }
    }
    Ok(false)
}

fn is_damage_io(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::UnexpectedEof | ErrorKind::InvalidData)
}

type Blamed<T> = Result<T, (PathBuf, io::Error)>;

fn blame<T>(path: PathBuf, check: impl FnOnce(&Path) -> io::Result<T>) -> Blamed<T> {
    check(&path).map_err(|error| (path, error))
}

fn require(holds: bool) -> io::Result<()> {
    if holds { Ok(()) } else { Err(ErrorKind::InvalidData.into()) }
}

fn check_database(folder: &Path) -> Blamed<()> {
    for name in ["version", "lock", "keyspaces/0"] {
        blame(folder.join(name), |path| fs::metadata(path))?;
    }
    blame(folder.join("0.jnl"), check_blank)?;
    let list =
        |path: &Path| fs::read_dir(path)?.map(|entry| Ok(entry?.path())).collect::<io::Result<Vec<_>>>();
    blame(folder.join("keyspaces"), list)?
        .iter()
        .filter(|it| it.is_dir())
        .try_for_each(|it| check_keyspace(it))
}

/// No entry starts with a zero, and fjall reads no further than the first that it cannot.
fn check_blank(journal: &Path) -> io::Result<()> {
    let mut first = [0];
    File::open(journal)?.read(&mut first).and_then(|_| require(first == [0]))
}

/// Files that are not listed are what a crash left of a merge, and fjall removes them unread.
fn check_keyspace(keyspace: &Path) -> Blamed<()> {
    let (number, checksum) = blame(keyspace.join("current"), |path| {
        let mut current = File::open(path)?;
        Ok((u64::from_le_bytes(take(&mut current)?), take(&mut current)?))
    })?;
    let files = blame(keyspace.join(format!("v{number}")), |list| {
        check_sum(&fs::read(list)?, checksum).and_then(|()| listed_files(list))
    })?;
    files.iter().try_for_each(|file| blame(keyspace.join(format!("tables/{file}")), check_footer))
}

/// A list has levels, which have runs, which have files.
fn listed_files(list: &Path) -> io::Result<Vec<u64>> {
    let sections = sfa::Reader::new(list).map_err(|error| match error {
        sfa::Error::Io(error) => error,
        _ => ErrorKind::InvalidData.into(),
    })?;
    let mut levels = sections.toc().section(b"tables").ok_or(ErrorKind::InvalidData)?.buf_reader(list)?;
    let mut files = Vec::new();
    for _level in 0..u8::from_le_bytes(take(&mut levels)?) {
        for _run in 0..u8::from_le_bytes(take(&mut levels)?) {
            for _file in 0..u32::from_le_bytes(take(&mut levels)?) {
                files.push(u64::from_le_bytes(take(&mut levels)?));
                let _checksum_and_age: [u8; 25] = take(&mut levels)?;
            }
        }
    }
    Ok(files)
}

fn check_footer(path: &Path) -> io::Result<()> {
    let (file, mut trailer) = (File::open(path)?, [0; TRAILER_BYTES as usize]);
    let end = file.metadata()?.len().saturating_sub(TRAILER_BYTES);
    file.read_exact_at(&mut trailer, end)?;
    let fields = &mut &trailer[..];
    let (_format, checksum): ([u8; 6], _) = (take(fields)?, take(fields)?);
    let start = u64::from_le_bytes(take(fields)?);
    require(start <= end && end - start <= MAX_CONTENTS_BYTES)?;
    let mut contents = vec![0; (end - start) as usize];
    file.read_exact_at(&mut contents, start)?;
    check_sum(&contents, checksum)
}

fn check_sum(bytes: &[u8], checksum: [u8; 16]) -> io::Result<()> {
    let mut hasher = ChecksummedWriter::new(io::sink());
    hasher.write_all(bytes)?;
    require(hasher.checksum().into_u128().to_le_bytes() == checksum)
}

fn take<const N: usize>(reader: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes).map(|()| bytes)
}

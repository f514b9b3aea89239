//! What an export's files hold beyond its manifest.
//!
//! An interrupted extension leaves such a tail. So does a manifest that was lost or restored from a backup, and then the
//! tail may be the only copy of a log. The two cannot be told apart, so no tail is dropped. It is checked like any source's
//! answer and taken back in, and what has to make way for other bytes is first copied to `set-aside/`.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use tallyline_protocol::{Body, Sequence, ValidatorIndex};
use tallyline_store::create_folder_durably;

use super::{Export, frames};
use crate::error::Fault;
use crate::source::{Records, Source, Wanted};

const SET_ASIDE: &str = "set-aside";

/// The only way to write to an export's files. Frames that are there already are passed over, and none is lost.
pub(super) struct Appender {
    export: PathBuf,
    path: PathBuf,
    file: BufWriter<File>,
    /// What the file holds beyond all that has been written, if it may hold any.
    tail: Option<BufReader<File>>,
}

/// The records in the tails. Each log ends with a fault, since nothing says how long it should be.
pub(super) struct Tails<'a>(pub &'a Export);

impl Appender {
    /// Opens a file of the folder `export`, to write at `offset`, which it must reach.
    pub fn open(export: &Path, path: &Path, offset: u64) -> io::Result<Self> {
        let file = BufWriter::new(File::options().create(true).append(true).open(path)?);
        let mut tail = BufReader::new(File::open(path)?);
        tail.seek(SeekFrom::Start(offset))?;
        Ok(Self { export: export.to_owned(), path: path.to_owned(), file, tail: Some(tail) })
    }

    /// Writes the parts as one frame, and returns the bytes that it takes.
    pub fn append(&mut self, parts: &[&[u8]]) -> io::Result<u64> {
        let (frame, mut there) = (frames::encode(parts), Vec::new());
        if let Some(tail) = &mut self.tail {
            tail.take(frame.len() as u64).read_to_end(&mut there)?;
            if !frame.starts_with(&there) {
                tail.seek_relative(-(there.len() as i64))?;
                there.clear();
            }
        }
        if there.len() < frame.len() {
            self.set_tail_aside()?;
            self.file.write_all(&frame[there.len()..])?;
        }
        Ok(frame.len() as u64)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.file.flush()
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.flush().and_then(|()| self.file.get_ref().sync_all())
    }

    /// Ends the file where the next write goes. A crash in between leaves the tail in both places.
    pub fn set_tail_aside(&mut self) -> io::Result<()> {
        let Some(tail) = &mut self.tail else { return Ok(()) };
        if !tail.fill_buf()?.is_empty() {
            let (folder, offset) = (self.export.join(SET_ASIDE), tail.stream_position()?);
            create_folder_durably(&folder)?;
            let name = format!("{}-at-{offset}-", self.path.file_stem().unwrap_or_default().display());
            let mut copy = tempfile::Builder::new().prefix(&name).suffix(".bin").tempfile_in(&folder)?;
            io::copy(tail, &mut copy)?;
            copy.as_file().sync_all()?;
            let (_, kept) = copy.keep()?;
            File::open(&folder)?.sync_all()?;
            self.file.get_ref().set_len(offset)?;
            tracing::warn!(
                "the end of {} is of no use to this export, and is now {}",
                self.path.display(),
                kept.display()
            );
        }
        self.tail = None;
        Ok(())
    }
}

impl Source for Tails<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        let (logs, last_hole) = (&self.0.logs, self.0.cut().holes_of(validator).last());
        let first = match logs.path(validator, from).exists() {
            true => from,
            false => last_hole.map_or(Sequence(0), |hole| hole.sequences().end),
        };
        logs.records(validator, first..Sequence(u64::MAX), from)
    }

    fn bodies(&self, _: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        Ok(Vec::new())
    }
}

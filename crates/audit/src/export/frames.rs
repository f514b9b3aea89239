//! Files of frames: a big-endian `u32` length, then that many bytes.
//!
//! There are no checksums, because every frame is checked against a signature or a root when it is used.

use std::fs::File;
use std::io::{self, BufReader, Read, Seek, SeekFrom};
use std::path::Path;

use tallyline_protocol::wire::MAX_FRAME_BYTES;

pub(super) const PREFIX_BYTES: u64 = 4;

/// Reads a file from its start. A file that does not exist is empty.
pub(super) struct Frames {
    file: Option<BufReader<File>>,
    offset: u64,
    size: u64,
}

impl Frames {
    pub fn open(path: &Path) -> io::Result<Self> {
        match File::open(path) {
            Ok(file) => {
                Ok(Self { size: file.metadata()?.len(), file: Some(BufReader::new(file)), offset: 0 })
            }
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                Ok(Self { file: None, offset: 0, size: 0 })
            }
            Err(error) => Err(error),
        }
    }

    /// Reads from `offset` instead, which is said to be where a frame starts.
    pub fn open_at(path: &Path, offset: u64) -> io::Result<Self> {
        let mut frames = Self::open(path)?;
        frames.offset = offset.min(frames.size);
        if let Some(file) = &mut frames.file {
            file.seek(SeekFrom::Start(frames.offset))?;
        }
        Ok(frames)
    }

    /// Where the last whole frame read ends.
    pub fn offset(&self) -> u64 {
        self.offset
    }

    /// Whether every byte of the file has been read as part of a frame.
    pub fn is_at_end(&self) -> bool {
        self.offset == self.size
    }

    /// The next frame's first `wanted` bytes, or `None` if what follows is not a whole frame.
    pub fn next(&mut self, wanted: usize) -> io::Result<Option<Vec<u8>>> {
        let left = self.size - self.offset;
        let Some(file) = self.file.as_mut().filter(|_| left >= PREFIX_BYTES) else { return Ok(None) };
        let mut prefix = [0; PREFIX_BYTES as usize];
        file.read_exact(&mut prefix)?;
        let length = u32::from_be_bytes(prefix) as usize;
        if length > MAX_FRAME_BYTES || PREFIX_BYTES + length as u64 > left {
            self.file = None;
            return Ok(None);
        }
        let mut frame = vec![0; length.min(wanted)];
        file.read_exact(&mut frame)?;
        file.seek_relative((length - frame.len()) as i64)?;
        self.offset += PREFIX_BYTES + length as u64;
        Ok(Some(frame))
    }

    /// Passes over `count` frames, or as many as there are, and says how many that was.
    pub fn skip(&mut self, count: u64) -> io::Result<u64> {
        let mut skipped = 0;
        while skipped < count && self.next(0)?.is_some() {
            skipped += 1;
        }
        Ok(skipped)
    }
}

/// The parts as one frame.
pub(super) fn encode(parts: &[&[u8]]) -> Vec<u8> {
    let length: usize = parts.iter().map(|part| part.len()).sum();
    [&[&(length as u32).to_be_bytes()[..]], parts].concat().concat()
}

//! An export's records: a file of frames for each unbroken stretch of each validator's log, and bookmarks in them.
//!
//! Each read starts about where an earlier one ended, so a few bookmarks spare it a walk from the first record.
//! A bookmark is only a hint: it is used if the record that it names is found there.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;
use tallyline_protocol::{Record, Sequence, ValidatorIndex, wire};

use super::frames::Frames;
use crate::cut::Cut;
use crate::error::Fault;
use crate::source::Records;

const BOOKMARKS_FILE: &str = "index/bookmarks";
/// For each validator.
const BOOKMARKS: usize = 8;

/// A record, and where its frame starts.
type Bookmark = (Sequence, u64);

pub(super) struct Logs {
    folder: PathBuf,
    /// By validator, unless each log starts at its first record.
    starts: Vec<Sequence>,
    /// The newest last.
    bookmarks: Mutex<BTreeMap<ValidatorIndex, VecDeque<Bookmark>>>,
}

impl Logs {
    pub fn new(folder: &Path, starts: Vec<Sequence>) -> Self {
        Self { folder: folder.to_owned(), starts, bookmarks: Mutex::default() }
    }

    /// The first record that is held of the stretch that starts at `first`.
    pub fn held_from(&self, validator: ValidatorIndex, first: Sequence) -> Sequence {
        self.starts.get(validator.as_usize()).map_or(first, |&start| start.max(first))
    }

    /// The file of the stretch that starts at `first`.
    pub fn path(&self, validator: ValidatorIndex, first: Sequence) -> PathBuf {
        match self.held_from(validator, first) {
            Sequence(0) => self.folder.join(format!("logs/{validator}.bin")),
            first => self.folder.join(format!("logs/{validator}-from-{first}.bin")),
        }
    }

    /// What the file of one stretch holds from `from` on, whether or not the export's cut reaches that far.
    pub fn records(
        &self,
        validator: ValidatorIndex,
        Range { start: first, end }: Range<Sequence>,
        from: Sequence,
    ) -> Result<Records<'_>, Fault> {
        if from < self.held_from(validator, from) {
            return Err(Fault::BeforeStart);
        }
        let path = self.path(validator, first);
        let unreadable = move |error| Fault::Unavailable(format!("{}: {error}", path.display()));
        let (mut frames, _) = self.seek(validator, first, from).map_err(&unreadable)?;
        let read = move |_| match frames.next(usize::MAX).map_err(&unreadable)? {
            Some(frame) => wire::decode::<Record>(&frame).map_err(|_| Fault::Undecodable),
            None if frames.is_at_end() => Err(Fault::Missing),
            None => Err(Fault::Undecodable),
        };
        Ok(Box::new((from.0..end.0).map(read)))
    }

    /// Goes to the record `to`, or as near as the file allows, and says which record is next.
    pub fn seek(
        &self,
        validator: ValidatorIndex,
        first: Sequence,
        to: Sequence,
    ) -> io::Result<(Frames, Sequence)> {
        let (path, first) = (self.path(validator, first), self.held_from(validator, first));
        if to <= first {
            return Ok((Frames::open(&path)?, to));
        }
        let last = to.0 - 1;
        let (Sequence(start), offset) = self.bookmark_in(validator, first..to).unwrap_or((first, 0));
        let mut frames = Frames::open_at(&path, offset)?;
        let reached = start + frames.skip(last - start)?;
        let bookmark = (Sequence(last), frames.offset());
        // A damaged length can make the count come out right at the wrong place, and an extension cuts the file there.
        if reached < last || !is_next(&mut frames, validator, Sequence(last))? {
            return Ok((frames, Sequence(reached)));
        }
        let mut all = self.bookmarks.lock();
        let bookmarks = all.entry(validator).or_default();
        bookmarks.retain(|other| other.0 != bookmark.0);
        bookmarks.push_back(bookmark);
        bookmarks.drain(..bookmarks.len().saturating_sub(BOOKMARKS));
        Ok((frames, to))
    }

    /// What lies beyond a cut may be set aside.
    pub fn forget_beyond(&self, cut: &Cut) {
        for (&validator, bookmarks) in self.bookmarks.lock().iter_mut() {
            bookmarks.retain(|&(sequence, _)| sequence < cut.end(validator));
        }
    }

    /// Saves the bookmarks, with one at each head. Failing to costs only time.
    pub fn remember(&self, cut: &Cut) {
        for validator in cut.heads.iter().flatten().map(|head| head.header.validator) {
            let _ = cut.stretches(validator).last().map(|last| self.seek(validator, last.start, last.end));
        }
        self.forget_beyond(cut);
        let _ = std::fs::create_dir_all(self.folder.join("index")).and_then(|()| {
            std::fs::write(self.folder.join(BOOKMARKS_FILE), wire::encode(&*self.bookmarks.lock()))
        });
    }

    pub fn recall(&self) {
        let saved = std::fs::read(self.folder.join(BOOKMARKS_FILE)).unwrap_or_default();
        *self.bookmarks.lock() = wire::decode(&saved).unwrap_or_default();
    }

    fn bookmark_in(&self, validator: ValidatorIndex, stretch: Range<Sequence>) -> Option<Bookmark> {
        let (sequence, offset) = *self
            .bookmarks
            .lock()
            .get(&validator)?
            .iter()
            .filter(|(sequence, _)| stretch.contains(sequence))
            .max()?;
        let mut frames = Frames::open_at(&self.path(validator, stretch.start), offset).ok()?;
        is_next(&mut frames, validator, sequence).ok()?.then_some((sequence, offset))
    }
}

/// Reads a frame, and says whether it is that record.
fn is_next(frames: &mut Frames, validator: ValidatorIndex, sequence: Sequence) -> io::Result<bool> {
    let record = frames.next(usize::MAX)?.and_then(|frame| wire::decode::<Record>(&frame).ok());
    Ok(record.is_some_and(|it| (it.seal.header.validator, it.seal.header.sequence) == (validator, sequence)))
}

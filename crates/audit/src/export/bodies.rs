//! An export's bodies: one file, in which each frame is a root and then a body.
//!
//! A table indexes the file up to some body, and the few after it are indexed in memory. The file is synced
//! before the table points into it, and is never cut back behind that, so no row goes stale. A wrong row could
//! only make a body seem missing or changed, since each is checked against its root when it is used.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use foldhash::HashMap;
use tallyline_protocol::wire::{self, MAX_FRAME_BYTES};
use tallyline_protocol::{Body, Bundle, BundleRoot, Network, Sight};

use super::frames::{Frames, PREFIX_BYTES};
use super::tail::Appender;
use crate::error::Error;
use crate::index::Index;

const ROOT_BYTES: u64 = size_of::<BundleRoot>() as u64;
/// At most this many bodies are indexed in memory, and so are looked over again at each opening.
const RECENT_BODIES: usize = 32_768;

/// Where a body starts and ends in the file.
type Span = (u64, u64);

pub(super) struct Bodies {
    pub path: PathBuf,
    file: Option<File>,
    out: Option<Appender>,
    index: Index,
    recent: HashMap<BundleRoot, Span>,
    end: u64,
}

impl Bodies {
    /// Indexes the whole frames in the first `bytes`. A body beyond a damaged length is missing to whoever asks for it.
    pub fn open(path: PathBuf, bytes: u64, index: Index) -> Result<Self, Error> {
        let file = File::open(&path).ok();
        let mut bodies = Self { path, file, out: None, index, recent: HashMap::default(), end: 0 };
        match bodies.indexed_end() {
            Some(end) => bodies.end = end,
            None => bodies.index.clear(),
        }
        let mut frames = Frames::open_at(&bodies.path, bodies.end).map_err(Error::file(&bodies.path))?;
        while bodies.end < bytes
            && let Some(root) = frames.next(ROOT_BYTES as usize).map_err(Error::file(&bodies.path))?
            && let Ok(root) = root.try_into()
        {
            bodies.note(BundleRoot(root), frames.offset())?;
        }
        Ok(bodies)
    }

    pub fn holds(&self, root: &BundleRoot) -> Result<bool, Error> {
        Ok(self.span(root)?.is_some())
    }

    pub fn read(&self, root: &BundleRoot) -> Result<Option<Body>, Error> {
        let Some(((start, end), file)) = self.span(root)?.zip(self.file.as_ref()) else { return Ok(None) };
        let mut body = vec![0; (end.saturating_sub(start) as usize).min(MAX_FRAME_BYTES)];
        file.read_exact_at(&mut body, start).map_err(Error::file(&self.path))?;
        Ok(Some(Body(body.into())))
    }

    /// How much of the file is whole frames.
    pub fn end(&self) -> u64 {
        self.end
    }

    /// Makes ready to add bodies, after taking back in those of the file's tail that are sound.
    pub fn open_for_writing(&mut self, export: &Path, network: &Network, sight: Sight) -> Result<(), Error> {
        let path = self.path.clone();
        let file = File::options().read(true).create(true).append(true).open(&path);
        self.file = Some(file.map_err(Error::file(&path))?);
        let mut tail = Frames::open_at(&path, self.end).map_err(Error::file(&path))?;
        while let Some(frame) = tail.next(usize::MAX).map_err(Error::file(&path))?
            && let Some((&root, body)) = frame.split_first_chunk()
            && let Ok(bundle) = sight.decode_as(network, BundleRoot(root), Body(body.to_vec().into()))
            && bundle.body().0 == body
        {
            self.note(bundle.root(), tail.offset())?;
        }
        let out = Appender::open(export, &path, self.end).map_err(Error::file(&path))?;
        self.out.insert(out).set_tail_aside().map_err(Error::file(&path))
    }

    pub fn add(&mut self, bundle: &Bundle) -> Result<(), Error> {
        if self.holds(&bundle.root())? {
            return Ok(());
        }
        let out = self.out.as_mut().expect("it was opened for writing");
        let bytes = out.append(&[&bundle.root().0, &bundle.body().0]).map_err(Error::file(&self.path))?;
        out.flush().map_err(Error::file(&self.path))?;
        self.note(bundle.root(), self.end + bytes)
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.as_ref().map_or(Ok(()), File::sync_all)
    }

    fn span(&self, root: &BundleRoot) -> Result<Option<Span>, Error> {
        self.recent.get(root).map_or_else(|| self.index.get(0, &root.0), |&span| Ok(Some(span)))
    }

    /// How far the table goes, unless it is empty, damaged, or about some other file. Its note is its last body.
    fn indexed_end(&self) -> Option<u64> {
        let (root, (start, end)): (BundleRoot, Span) = self.index.note()?;
        let (file, mut found) = (self.file.as_ref()?, BundleRoot([0; 32]));
        file.read_exact_at(&mut found.0, start.checked_sub(ROOT_BYTES)?).ok()?;
        (found == root && end <= file.metadata().ok()?.len()).then_some(end)
    }

    /// Indexes the next frame, which ends at `end`.
    fn note(&mut self, root: BundleRoot, end: u64) -> Result<(), Error> {
        let span = (std::mem::replace(&mut self.end, end) + PREFIX_BYTES + ROOT_BYTES, end);
        self.recent.insert(root, span);
        if self.recent.len() < RECENT_BODIES {
            return Ok(());
        }
        if self.index.is_kept() {
            self.sync().map_err(Error::file(&self.path))?;
        }
        let mut rows: Vec<_> =
            self.recent.iter().map(|(root, span)| (root.0, Some(wire::encode(span)))).collect();
        rows.sort_unstable();
        self.index
            .load(&(root, span), |load| load.add(0, rows.into_iter().map(Ok)))
            .map(|()| self.recent.clear())
    }
}

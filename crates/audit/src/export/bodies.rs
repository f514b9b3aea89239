//! An export's bodies: one file, in which each frame is a root and then a body.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use foldhash::HashMap;
use tallyline_protocol::{Body, Bundle, BundleRoot};

use super::frames::{self, Frames, PREFIX_BYTES};

const ROOT_BYTES: usize = size_of::<BundleRoot>();

pub(super) struct Bodies {
    pub path: PathBuf,
    file: Option<File>,
    /// Where each body starts and ends in the file.
    index: HashMap<BundleRoot, (u64, u64)>,
    end: u64,
}

impl Bodies {
    /// Indexes the whole frames in the first `bytes`. A body beyond a damaged length is missing to whoever asks for it.
    pub fn open(path: PathBuf, bytes: u64) -> io::Result<Self> {
        let (mut frames, mut index, mut end) = (Frames::open(&path)?, HashMap::default(), 0);
        while end < bytes
            && let Some(root) = frames.next(ROOT_BYTES)?.and_then(|root| root.try_into().ok())
        {
            index.insert(BundleRoot(root), (end + PREFIX_BYTES + ROOT_BYTES as u64, frames.offset()));
            end = frames.offset();
        }
        let file = (end > 0).then(|| File::open(&path)).transpose()?;
        Ok(Self { path, file, index, end })
    }

    pub fn holds(&self, root: &BundleRoot) -> bool {
        self.index.contains_key(root)
    }

    pub fn read(&self, root: &BundleRoot) -> io::Result<Option<Body>> {
        let Some((&(start, end), file)) = self.index.get(root).zip(self.file.as_ref()) else {
            return Ok(None);
        };
        let mut body = vec![0; (end - start) as usize];
        file.read_exact_at(&mut body, start)?;
        Ok(Some(Body(body.into())))
    }

    /// How much of the file is whole frames.
    pub fn end(&self) -> u64 {
        self.end
    }

    /// Makes ready to add bodies after those indexed.
    pub fn open_for_writing(&mut self) -> io::Result<()> {
        frames::append_at(&self.path, self.end)?;
        self.file = Some(File::options().read(true).append(true).open(&self.path)?);
        Ok(())
    }

    pub fn add(&mut self, bundle: &Bundle) -> io::Result<()> {
        if self.holds(&bundle.root()) {
            return Ok(());
        }
        let mut frame = Vec::new();
        let end = self.end + frames::write(&mut frame, &[&bundle.root().0, &bundle.body().0])?;
        self.file.as_ref().expect("it was opened for writing").write_all(&frame)?;
        self.index.insert(bundle.root(), (end - bundle.body().0.len() as u64, end));
        self.end = end;
        Ok(())
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.as_ref().map_or(Ok(()), File::sync_all)
    }
}

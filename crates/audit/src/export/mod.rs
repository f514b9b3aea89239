//! An exported folder: all that an audit of one cut needs, with no network.
//!
//! ```text
//! export.json   the cut, and how much of bodies.bin belongs to it
//! logs/7.bin    validator 7's records, from its first
//! bodies.bin    every bundle that those records stamp
//! ```
//!
//! An export only grows. `export.json` is replaced last, after the other files are synced, so an extension
//! that is interrupted leaves the old export and some tails, which are ignored and later overwritten.

mod bodies;
mod extension;
mod frames;
mod stragglers;

use std::fs::File;
use std::path::{Path, PathBuf};

use parking_lot::RwLock;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{Body, Network, Record, Sequence, ValidatorIndex, wire};

use self::bodies::Bodies;
use self::extension::Extension;
use self::frames::Frames;
use crate::cut::Cut;
use crate::error::{Error, Fault, Flaw};
use crate::json;
use crate::progress::Progress;
use crate::source::{Records, Source, Wanted};

const MANIFEST: &str = "export.json";

/// A folder of signed output. As a [`Source`] it is trusted no more than any other.
pub struct Export {
    folder: PathBuf,
    manifest: Manifest,
    bodies: RwLock<Bodies>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    bodies_bytes: u64,
    cut: Cut,
}

/// How far to extend an export.
#[derive(Clone, Copy, Debug)]
pub enum Goal<'a> {
    /// Until it holds this cut. Anything less is an error.
    Cut(&'a Cut),
    /// As far as the sources go. A log that cannot be read to its end is kept up to its first flaw, so that
    /// a few validators cannot prevent an audit.
    Newest,
}

impl Export {
    /// Opens an export. Reading it writes nothing.
    pub fn open(network: &Network, folder: &Path) -> Result<Self, Error> {
        let manifest: Manifest = json::read(&folder.join(MANIFEST))?;
        manifest.cut.verify(network)?;
        let path = folder.join("bodies.bin");
        let bodies = Bodies::open(path.clone(), manifest.bodies_bytes).map_err(Error::file(&path))?;
        Ok(Self { folder: folder.to_owned(), manifest, bodies: RwLock::new(bodies) })
    }

    /// Opens an export, first making an empty one if there is none.
    pub fn open_or_create(network: &Network, folder: &Path) -> Result<Self, Error> {
        let manifest = folder.join(MANIFEST);
        if !manifest.try_exists().map_err(Error::file(&manifest))? {
            std::fs::create_dir_all(folder.join("logs")).map_err(Error::file(folder))?;
            json::write(&manifest, &Manifest { bodies_bytes: 0, cut: Cut::empty(network) })?;
        }
        Self::open(network, folder)
    }

    /// The newest cut that it holds.
    pub fn cut(&self) -> &Cut {
        &self.manifest.cut
    }

    /// Adds records and their bodies, taking each log from the first of `sources` that can give it.
    /// Returns a flaw for each log that stops short, which only [`Goal::Newest`] allows.
    pub fn extend(
        &mut self,
        network: &Network,
        sources: &[&dyn Source],
        goal: Goal,
        progress: &Progress,
    ) -> Result<Vec<Flaw>, Error> {
        let manifest = self.folder.join(MANIFEST);
        let folder = File::open(&self.folder).map_err(Error::file(&self.folder))?;
        folder.try_lock().map_err(std::io::Error::from).map_err(Error::file(&self.folder))?;
        // Someone else may have extended it since it was opened, and their work must not be cut off.
        *self = Self::open(network, &self.folder)?;

        let bodies = self.bodies.get_mut();
        let path = bodies.path.clone();
        if bodies.end() != self.manifest.bodies_bytes {
            return Err(Error::file(&path)(std::io::Error::other("it is damaged; export to a new folder")));
        }
        bodies.open_for_writing().map_err(Error::file(&path))?;

        let (cut, flaws) = Extension::run(self, network, sources, goal, progress)?;
        let (bodies, logs) = (self.bodies.get_mut(), self.folder.join("logs"));
        bodies.sync().map_err(Error::file(&path))?;
        File::open(&logs).and_then(|logs| logs.sync_all()).map_err(Error::file(&logs))?;
        let extended = Manifest { bodies_bytes: bodies.end(), cut };
        json::write(&manifest, &extended)?;
        self.manifest = extended;
        Ok(flaws)
    }

    fn log_path(&self, validator: ValidatorIndex) -> PathBuf {
        self.folder.join(format!("logs/{validator}.bin"))
    }

    /// What a validator's file holds from `from` up to `end`, whether or not the cut reaches that far.
    fn stored(&self, validator: ValidatorIndex, from: Sequence, end: Sequence) -> Result<Records<'_>, Fault> {
        let path = self.log_path(validator);
        let mut frames = Frames::open(&path).map_err(unreadable(&path))?;
        frames.skip(from.0).map_err(unreadable(&path))?;
        let read = move |_| match frames.next(usize::MAX).map_err(unreadable(&path))? {
            Some(frame) => wire::decode::<Record>(&frame).map_err(|_| Fault::Undecodable),
            None if frames.is_at_end() => Err(Fault::Missing),
            None => Err(Fault::Undecodable),
        };
        Ok(Box::new((from.0..end.0).map(read)))
    }
}

impl Source for Export {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        self.stored(validator, from, self.cut().end(validator))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        let bodies = self.bodies.read();
        wanted.iter().map(|wanted| bodies.read(&wanted.bundle).map_err(unreadable(&bodies.path))).collect()
    }
}

fn unreadable(path: &Path) -> impl Fn(std::io::Error) -> Fault {
    move |error| Fault::Unavailable(format!("{}: {error}", path.display()))
}

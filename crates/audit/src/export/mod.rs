//! An exported folder: all that an audit of one cut needs, with no network.
//!
//! ```text
//! export.json   the cut, and how much of bodies.bin belongs to it
//! logs/7.bin    validator 7's records, from its first; after a hole, or from a cut, they are in logs/7-from-N.bin
//! bodies.bin    every bundle that those records stamp
//! index/        where things lie in those files, for whoever extends them. Readers never look at it
//! set-aside/    tails that had to make way. Nothing reads them
//! ```
//!
//! An export only grows. `export.json` is replaced last, after the other files are synced, so an extension
//! that is interrupted leaves the old export and some tails, which readers ignore and the next extension takes back in.

mod bodies;
mod copying;
mod errands;
mod extension;
mod frames;
mod logs;
mod pace;
mod stragglers;
mod tail;

use std::fs::File;
use std::path::{Path, PathBuf};

use parking_lot::RwLock;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{Body, LossNotice, Network, Sequence, Sight, Timestamp, ValidatorIndex};
use tallyline_store::{DataFolder, FolderLock};

use self::bodies::Bodies;
use self::extension::Extension;
use self::logs::Logs;
use crate::cut::Cut;
use crate::error::{Error, Fault, Flaw};
use crate::index::Index;
use crate::json;
use crate::progress::Progress;
use crate::source::{Records, Source, Wanted};

const MANIFEST: &str = "export.json";

/// A folder of signed output. As a [`Source`] it is trusted no more than any other.
pub struct Export {
    /// One extension stops a log at the loss notice that would take its validator's past this many payments, since a liar
    /// can sign any number. The next extension goes on from there.
    pub max_lost_payments: usize,
    /// One extension stops a log once its records, or its bodies, have grown by this much and by far more than an honest one. The next goes on.
    pub least_growth_bytes: u64,
    /// The operator's word that records which every source lacks are gone for good, so that logs may go on after them.
    // Gain: an export can be extended past lost history. That was not measured. Off because a hole stays in every later cut.
    // Turn it on only on that word, which is `--skip-lost-history`. See journal/bugs/L8-hole-ends-settlement.md.
    pub skip_lost_history: bool,
    /// A validator that ends its own log before this time is behind, or is hiding records, so the other sources are asked too.
    pub present: Timestamp,
    folder: PathBuf,
    manifest: Manifest,
    /// Where each log ended when it was opened.
    opened_at: Vec<Sequence>,
    logs: Logs,
    bodies: RwLock<Bodies>,
    /// Held by whoever may extend it. Last, so that the index is closed first.
    lock: Option<FolderLock>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Manifest {
    bodies_bytes: u64,
    #[serde(default, skip_serializing_if = "Sight::is_whole")]
    sight: Sight,
    /// Where each log begins, in an export that began at a cut.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    starts: Vec<Sequence>,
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
    /// The most that an honest validator can lose under one seal, so that every extension gets further: 8,192 payments, in
    /// 1,024 notices that each count for four more. They are about 1 MB of a statement.
    pub const MAX_LOST_PAYMENTS: usize = 12_288;
    /// Over two hours of an idle validator's heartbeats.
    pub const LEAST_GROWTH_BYTES: u64 = 16 << 20;

    /// Opens an export for reading, which writes nothing in its folder.
    pub fn open(network: &Network, folder: &Path) -> Result<Self, Error> {
        DataFolder::Audit.check(folder).map_err(Error::Folder)?;
        Self::open_with(network, folder, Index::temporary(1), None)
    }

    /// Opens an export for extending, first making an empty one if there is none. Until this is dropped, others
    /// can read it and cannot extend it.
    pub fn open_or_create(network: &Network, folder: &Path) -> Result<Self, Error> {
        Self::open_or_begin_at(network, folder, &Cut::empty(network))
    }

    /// The same, but one that is made now will hold only what comes after `since`.
    pub fn open_or_begin_at(network: &Network, folder: &Path, since: &Cut) -> Result<Self, Error> {
        let lock = FolderLock::acquire(folder).map_err(Error::file(folder))?;
        DataFolder::Audit.claim(folder).map_err(Error::Folder)?;
        std::fs::create_dir_all(folder.join("logs")).map_err(Error::file(folder))?;
        let manifest = folder.join(MANIFEST);
        if !manifest.try_exists().map_err(Error::file(&manifest))? {
            let ends = network.validators().map(|(validator, _)| since.end(validator));
            let starts = if since.heads.iter().any(Option::is_some) { ends.collect() } else { Vec::new() };
            json::write(
                &manifest,
                &Manifest { bodies_bytes: 0, sight: Sight::Whole, starts, cut: since.clone() },
            )?;
        }
        let export =
            Self::open_with(network, folder, Index::kept(&folder.join("index/bodies"), 1), Some(lock))?;
        export.logs.recall();
        Ok(export)
    }

    fn open_with(
        network: &Network,
        folder: &Path,
        index: Index,
        lock: Option<FolderLock>,
    ) -> Result<Self, Error> {
        let manifest: Manifest = json::read(&folder.join(MANIFEST))?;
        manifest.cut.verify(network)?;
        let bodies = RwLock::new(Bodies::open(folder.join("bodies.bin"), manifest.bodies_bytes, index)?);
        let (logs, max_lost_payments) = (Logs::new(folder, manifest.starts.clone()), Self::MAX_LOST_PAYMENTS);
        Ok(Self {
            max_lost_payments,
            least_growth_bytes: Self::LEAST_GROWTH_BYTES,
            skip_lost_history: false,
            present: Timestamp::ZERO,
            folder: folder.to_owned(),
            opened_at: network.validators().map(|(validator, _)| manifest.cut.end(validator)).collect(),
            manifest,
            logs,
            bodies,
            lock,
        })
    }

    /// The newest cut that it holds.
    pub fn cut(&self) -> &Cut {
        &self.manifest.cut
    }

    /// The cut that ends each log before its first seal of `time` or later, but not before `earlier` does, which it must hold.
    pub fn cut_before(&self, time: Timestamp, earlier: &Cut) -> Result<Cut, Error> {
        let (newest, mut cut) = (self.cut(), earlier.clone());
        cut.heads.par_iter_mut().enumerate().try_for_each(|(validator, head)| {
            let validator = ValidatorIndex(validator as u16);
            let from = earlier.end(validator);
            for stretch in newest.stretches(validator).filter(|stretch| from < stretch.end) {
                let start = stretch.start.max(from);
                let records =
                    self.logs.records(validator, stretch, start).map_err(|it| it.at(validator, start))?;
                for (sequence, record) in (start.0..).map(Sequence).zip(records) {
                    match record.map_err(|fault| fault.at(validator, sequence))?.seal {
                        seal if seal.header.timestamp < time => *head = Some(seal),
                        _ => return Ok(()),
                    }
                }
            }
            Ok::<_, Flaw>(())
        })?;
        Ok(cut.with_gaps_of(newest))
    }

    /// Whether its bodies are whole or veiled.
    pub fn sight(&self) -> Sight {
        self.manifest.sight
    }

    /// Says which bodies its sources will give, once it is [open for extending](Self::open_or_create). It never holds both kinds.
    pub fn set_sight(&mut self, sight: Sight) -> Result<(), Error> {
        if self.manifest.bodies_bytes > 0 && self.manifest.sight != sight {
            return Err(Error::OtherSight(self.folder.clone()));
        }
        self.manifest.sight = sight;
        Ok(())
    }

    /// Adds records and their bodies, taking each from the first of `sources` that can give it.
    /// Returns a flaw for each log that stops short, which only [`Goal::Newest`] allows. If those are too many, it fails, but
    /// keeps what it got, so that the next attempt has less to do.
    pub fn extend(
        &mut self,
        network: &Network,
        sources: &[&dyn Source],
        goal: Goal,
        progress: &Progress,
    ) -> Result<Vec<Flaw>, Error> {
        if self.lock.is_none() {
            // Someone else may have extended it since it was opened, and their work must not be cut off.
            *self = Self {
                max_lost_payments: self.max_lost_payments,
                least_growth_bytes: self.least_growth_bytes,
                skip_lost_history: self.skip_lost_history,
                present: self.present,
                ..Self::open_or_create(network, &self.folder)?
            };
        }
        self.logs.forget_beyond(&self.manifest.cut);
        let bodies = self.bodies.get_mut();
        let path = bodies.path.clone();
        if bodies.end() < self.manifest.bodies_bytes {
            return Err(Error::file(&path)(std::io::Error::other("it is damaged; export to a new folder")));
        }
        bodies.open_for_writing(&self.folder, network, self.manifest.sight)?;

        let (cut, flaws) = Extension::run(self, network, sources, goal, progress)?;
        let (bodies, logs) = (self.bodies.get_mut(), self.folder.join("logs"));
        bodies.sync().map_err(Error::file(&path))?;
        File::open(&logs).and_then(|logs| logs.sync_all()).map_err(Error::file(&logs))?;
        let (sight, starts) = (self.manifest.sight, self.manifest.starts.clone());
        let extended = Manifest { bodies_bytes: bodies.end(), sight, starts, cut };
        json::write(&self.folder.join(MANIFEST), &extended)?;
        self.manifest = extended;
        self.logs.remember(&self.manifest.cut);
        // A customer can make an honest log the longest, and must not stop a statement by that.
        let unread = || flaws.iter().filter(|flaw| flaw.fault != Fault::TooLong);
        let (read, needed) = (network.quorum().validators() - unread().count(), network.quorum().size());
        match unread().next().cloned() {
            Some(first) if read < needed => Err(Error::TooFewLogs { read, needed, first }),
            _ => Ok(flaws),
        }
    }
}

impl Source for Export {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        let Some(stretch) = self.cut().stretches(validator).find(|stretch| from < stretch.end) else {
            return Ok(Box::new(std::iter::empty()));
        };
        if from < stretch.start {
            return Err(Fault::Missing);
        }
        let hole = (stretch.end < self.cut().end(validator)).then_some(Err(Fault::Missing));
        Ok(Box::new(self.logs.records(validator, stretch, from)?.chain(hole)))
    }

    fn has_checked(&self, validator: ValidatorIndex, from: Sequence) -> bool {
        self.opened_at.get(validator.as_usize()).is_some_and(|&end| end <= from)
    }

    fn first_held(&self, validator: ValidatorIndex, from: Sequence) -> Result<Option<Sequence>, Fault> {
        let from = self.logs.held_from(validator, from);
        Ok(self.cut().stretches(validator).find(|it| from < it.end).map(|stretch| stretch.start.max(from)))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        let bodies = self.bodies.read();
        let read = |wanted: &Wanted| bodies.read(&wanted.bundle);
        wanted
            .iter()
            .map(read)
            .collect::<Result<_, _>>()
            .map_err(|error| Fault::Unavailable(error.to_string()))
    }

    fn loss(&self, wanted: &Wanted) -> Result<Option<LossNotice>, Fault> {
        Ok(self.cut().losses.iter().find(|notice| wanted.is_named_by(notice)).cloned())
    }
}

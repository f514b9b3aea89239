//! What a reader must never forget of its reports and its open questions, and has no memory for.
//! It goes to files that last as long as it does.
//!
//! If they fail, the reader can no longer tell what it has said, and so says no more.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use tallyline_protocol::{PaymentId, Timestamp};
use tallyline_store::{Direction, Index, ScratchDisk, TablesError};

/// Rows gather in memory until there are this many, so that no file is tiny.
const ROWS_PER_FILE: usize = 8192;

const DECIDED: u8 = 0;
const LISTED: u8 = 1;
/// The first of two tables, one for each priority.
const QUESTIONS: u8 = 2;

/// The second in which a payment was issued, and the fingerprint that [`super::index`] gives it.
pub(super) type Trace = (u64, u64, u16);

/// Why a reader has stopped.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the reader cannot use its scratch folder {}, and has stopped: {reason}", folder.display())]
pub struct ScratchError {
    folder: PathBuf,
    reason: String,
}

/// Which payments are asked about first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// More than β validators have voted for it.
    Vouched,
    /// Liars alone can make any number of these.
    Doubtful,
}

pub(super) struct Past {
    folder: PathBuf,
    /// Made when it is first needed.
    files: Option<Index>,
    /// The rows that are not in a file yet, in order.
    decided: Vec<Trace>,
    listed: BTreeSet<[u8; 40]>,
    questions: [Questions; 2],
    /// The latest second of any decided payment. New payments are issued later, and so cost no lookup.
    latest: Option<u64>,
    failure: Option<ScratchError>,
}

/// A queue whose older part is in the files, by number.
#[derive(Default)]
struct Questions {
    in_files: Range<u64>,
    newer: VecDeque<PaymentId>,
}

impl Past {
    pub(super) fn new(folder: PathBuf) -> Self {
        let (files, decided, listed, questions, latest, failure) = Default::default();
        Self { folder, files, decided, listed, questions, latest, failure }
    }

    /// It is a failure unless files can be made in the folder.
    pub(super) fn open(&mut self) {
        let opened = self.files().map(drop);
        self.note(opened);
    }

    pub(super) fn failure(&self) -> Option<&ScratchError> {
        self.failure.as_ref()
    }

    /// Keeps payments that were reported as confirmed or dead.
    pub(super) fn add_decided(&mut self, traces: Vec<Trace>) {
        self.decided.extend(traces);
        self.decided.sort();
        self.decided.dedup();
        self.latest = self.latest.max(self.decided.last().map(|trace| trace.0));
        if self.decided.len() >= ROWS_PER_FILE {
            let rows = std::mem::take(&mut self.decided);
            let written = self.write(DECIDED, rows.into_iter().map(decided_key));
            self.note(written);
        }
    }

    pub(super) fn is_decided(&mut self, trace: Trace) -> bool {
        if Some(trace.0) > self.latest {
            return false;
        }
        let in_files = |files: &Index| Ok(files.view().get(DECIDED, &decided_key(trace))?.is_some());
        self.decided.binary_search(&trace).is_ok() || self.look_up(in_files)
    }

    /// Keeps the past-perfect time at which a payment was listed.
    pub(super) fn add_listed(&mut self, id: &PaymentId, past_perfect: Timestamp) {
        self.listed.insert(listed_key(id, past_perfect));
        if self.listed.len() >= ROWS_PER_FILE {
            let rows = std::mem::take(&mut self.listed);
            let written = self.write(LISTED, rows.into_iter());
            self.note(written);
        }
    }

    /// Whether a payment was listed before the past-perfect time had passed `time`.
    pub(super) fn was_listed_by(&mut self, id: &PaymentId, time: Timestamp) -> bool {
        let (first, last) = (listed_key(id, Timestamp::ZERO), listed_key(id, time));
        let in_files = |files: &Index| {
            let mut rows = files.view().scan(LISTED, &first[..]..=&last[..], Direction::Ascending);
            Ok(rows.next().transpose()?.is_some())
        };
        self.listed.range(first..=last).next().is_some() || self.look_up(in_files)
    }

    /// Queues a payment that archives are to be asked about.
    pub(super) fn push_question(&mut self, priority: Priority, id: PaymentId) {
        let Questions { in_files, newer } = &mut self.questions[priority as usize];
        newer.push_back(id);
        if newer.len() >= ROWS_PER_FILE {
            let rows = (in_files.end..).zip(std::mem::take(newer));
            in_files.end += ROWS_PER_FILE as u64;
            let keys = rows.map(|(number, id)| [&number.to_be_bytes()[..], &id.0].concat());
            let written = self.write(QUESTIONS + priority as u8, keys);
            self.note(written);
        }
    }

    pub(super) fn has_questions(&self, priority: Priority) -> bool {
        let Questions { in_files, newer } = &self.questions[priority as usize];
        !(in_files.is_empty() && newer.is_empty())
    }

    /// Takes up to `most` of the oldest.
    pub(super) fn pop_questions(&mut self, priority: Priority, most: usize) -> Vec<PaymentId> {
        let Questions { in_files, newer } = &mut self.questions[priority as usize];
        let Some(files) = self.files.as_ref().filter(|_| !in_files.is_empty()) else {
            return newer.drain(..most.min(newer.len())).collect();
        };
        let first = in_files.start.to_be_bytes();
        let rows =
            files.view().scan(QUESTIONS + priority as u8, &first[..]..=&[u8::MAX][..], Direction::Ascending);
        let id = |(key, _): (Vec<u8>, _)| PaymentId(key[8..].try_into().expect("it was written so"));
        let ids: Result<Vec<_>, _> = rows.take(most).map(|row| row.map(id)).collect();
        in_files.start += ids.as_ref().map_or(0, Vec::len) as u64;
        self.note(ids)
    }

    fn look_up(&mut self, question: impl FnOnce(&Index) -> Result<bool, TablesError>) -> bool {
        let answer = self.files.as_ref().map_or(Ok(false), question);
        self.note(answer)
    }

    fn files(&mut self) -> Result<&Index, TablesError> {
        let files = match self.files.take() {
            Some(files) => files,
            None => Index::create(Arc::new(ScratchDisk::open(self.folder.clone())?), QUESTIONS + 2)?,
        };
        Ok(self.files.insert(files))
    }

    fn write(&mut self, table: u8, keys: impl Iterator<Item = impl AsRef<[u8]>>) -> Result<(), TablesError> {
        let mut load = self.files()?.load()?;
        load.add(table, keys.map(|key| Ok::<_, TablesError>((key, Some([])))))?;
        load.commit(&[])
    }

    /// What stands in for a failed answer is never reported, since the view gives no event after a failure.
    fn note<T: Default>(&mut self, outcome: Result<T, TablesError>) -> T {
        outcome.unwrap_or_else(|error| {
            self.failure
                .get_or_insert(ScratchError { folder: self.folder.clone(), reason: error.to_string() });
            T::default()
        })
    }
}

impl fmt::Debug for Past {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Past").field("folder", &self.folder).finish_non_exhaustive()
    }
}

fn decided_key((second, fingerprint, more): Trace) -> [u8; 18] {
    let mut key = [0; 18];
    key[..8].copy_from_slice(&second.to_be_bytes());
    key[8..16].copy_from_slice(&fingerprint.to_be_bytes());
    key[16..].copy_from_slice(&more.to_be_bytes());
    key
}

fn listed_key(id: &PaymentId, time: Timestamp) -> [u8; 40] {
    let mut key = [0; 40];
    key[..32].copy_from_slice(&id.0);
    key[32..].copy_from_slice(&time.0.to_be_bytes());
    key
}

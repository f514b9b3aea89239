//! What a reader must never forget of its reports and its open questions, and has no memory for.
//! It goes to files that last as long as it does.
//!
//! If they fail, the reader can no longer tell what it has said, and so says no more.

use std::collections::{BTreeSet, VecDeque};
use std::fmt;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{PaymentId, Timestamp, wire};
use tallyline_store::{Direction, Index, ScratchDisk, TablesError};

/// Rows gather in memory until there are this many, so that no file is tiny.
const ROWS_PER_FILE: usize = 8192;

const DECIDED: u8 = 0;
const LISTED: u8 = 1;
/// The first of the tables for the queues.
const QUESTIONS: u8 = 2;
const QUEUES: usize = 4;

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

/// What archives are to be asked.
#[derive(Clone, Copy, Debug)]
pub(super) enum Queue {
    /// For receipts, again and again.
    Receipts(Priority),
    /// For receipts, soon and only once.
    Once,
    /// For proofs of death, again and again.
    Deaths,
}

/// A payment to ask about.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Question {
    pub(super) id: PaymentId,
    /// Zero in [`Queue::Receipts`], since a loss notice does not give it.
    pub(super) issued_at: Timestamp,
}

pub(super) struct Past {
    folder: PathBuf,
    /// Made when it is first needed.
    files: Option<Index>,
    /// The rows that are not in a file yet, in order.
    decided: Vec<Trace>,
    listed: BTreeSet<[u8; 40]>,
    questions: [Questions; QUEUES],
    /// The latest second of any decided payment. New payments are issued later, and so cost no lookup.
    latest: Option<u64>,
    failure: Option<ScratchError>,
}

/// A queue whose older part is in the files, by number.
#[derive(Default)]
struct Questions {
    in_files: Range<u64>,
    newer: VecDeque<Question>,
    /// The rows before this have been taken and deleted.
    deleted: u64,
    /// How many have ever been taken.
    taken: u64,
}

impl Queue {
    fn number(self) -> usize {
        match self {
            Self::Receipts(priority) => priority as usize,
            Self::Once => 2,
            Self::Deaths => 3,
        }
    }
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
            let written = self.write(DECIDED, rows.into_iter().map(|trace| (decided_key(trace), Some([]))));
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
            let written = self.write(LISTED, rows.into_iter().map(|key| (key, Some([]))));
            self.note(written);
        }
    }

    /// The earliest time that has been kept for a payment.
    pub(super) fn first_listed(&mut self, id: &PaymentId) -> Option<Timestamp> {
        let (first, last) = (listed_key(id, Timestamp::ZERO), listed_key(id, Timestamp(u64::MAX)));
        let time = |key: &[u8]| Timestamp(u64::from_be_bytes(*key.last_chunk().expect("it was written so")));
        let in_files = self.look_up(|files| {
            let mut rows = files.view().scan(LISTED, &first[..]..=&last[..], Direction::Ascending);
            Ok(rows.next().transpose()?.map(|(key, _)| time(&key)))
        });
        self.listed.range(first..=last).take(1).map(|key| time(key)).chain(in_files).min()
    }

    pub(super) fn push_question(&mut self, queue: Queue, question: Question) {
        let Questions { in_files, newer, deleted, .. } = &mut self.questions[queue.number()];
        newer.push_back(question);
        if newer.len() >= ROWS_PER_FILE {
            // Questions go round for as long as the reader runs, so those that have been taken must not stay on the disk.
            let taken =
                (std::mem::replace(deleted, in_files.start)..in_files.start).map(|number| (number, None));
            let added =
                (in_files.end..).zip(std::mem::take(newer).into_iter().map(|it| Some(wire::encode(&it))));
            in_files.end += ROWS_PER_FILE as u64;
            let rows = taken.chain(added).map(|(number, question)| (number.to_be_bytes(), question));
            let written = self.write(QUESTIONS + queue.number() as u8, rows);
            self.note(written);
        }
    }

    /// The questions that wait, numbered in the order in which all were pushed.
    pub(super) fn queued(&self, queue: Queue) -> Range<u64> {
        let Questions { in_files, newer, taken, .. } = &self.questions[queue.number()];
        *taken..taken + (in_files.end - in_files.start) + newer.len() as u64
    }

    /// Takes up to `most` of the oldest.
    pub(super) fn pop_questions(&mut self, queue: Queue, most: usize) -> Vec<Question> {
        let Questions { in_files, newer, taken, .. } = &mut self.questions[queue.number()];
        let Some(files) = self.files.as_ref().filter(|_| !in_files.is_empty()) else {
            let count = most.min(newer.len());
            *taken += count as u64;
            return newer.drain(..count).collect();
        };
        let first = in_files.start.to_be_bytes();
        let rows = files.view().scan(
            QUESTIONS + queue.number() as u8,
            &first[..]..=&[u8::MAX][..],
            Direction::Ascending,
        );
        let questions: Result<Vec<_>, _> = rows
            .take(most)
            .map(|row| row.map(|row| wire::decode(&row.1).expect("it was written so")))
            .collect();
        let count = questions.as_ref().map_or(0, Vec::len) as u64;
        (in_files.start, *taken) = (in_files.start + count, *taken + count);
        self.note(questions)
    }

    fn look_up<T: Default>(&mut self, question: impl FnOnce(&Index) -> Result<T, TablesError>) -> T {
        let answer = self.files.as_ref().map_or(Ok(T::default()), question);
        self.note(answer)
    }

    fn files(&mut self) -> Result<&Index, TablesError> {
        let files = match self.files.take() {
            Some(files) => files,
            None => {
                Index::create(Arc::new(ScratchDisk::open(self.folder.clone())?), QUESTIONS + QUEUES as u8)?
            }
        };
        Ok(self.files.insert(files))
    }

    fn write(
        &mut self,
        table: u8,
        rows: impl Iterator<Item = (impl AsRef<[u8]>, Option<impl AsRef<[u8]>>)>,
    ) -> Result<(), TablesError> {
        let mut load = self.files()?.load()?;
        load.add(table, rows.map(Ok::<_, TablesError>))?;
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

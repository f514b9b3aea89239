//! Rereads a copy all the time, so that damage is repaired while the other copy is still there.

use std::ops::Range;

use parking_lot::Mutex;
use tallyline_protocol::Sequence;

use crate::history::RUN_ENTRIES;
use crate::{Entry, Error, History};

/// At two steps a second, this is more than a validator writes.
const STEP_ENTRIES: usize = 128;

/// Finds the entries of one copy that do not read back, and repairs them with the other's. Any thread may use it.
pub struct Scrubber {
    history: History,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// What is left of this pass over the log.
    unread: Range<u64>,
    /// Where a read has met damage, and whether the last step looked there. Such places get every other step, so
    /// one that cannot be repaired does not hold up the pass.
    noted: Option<Sequence>,
    followed_note: bool,
    damaged: Option<Range<Sequence>>,
}

impl Scrubber {
    pub(crate) fn new(history: History) -> Self {
        Self { history, state: Mutex::default() }
    }

    /// Reads some more of the log, and stops at the first damage.
    pub fn step(&self) -> Result<(), Error> {
        if let mut state = self.state.lock()
            && state.unread.is_empty()
        {
            state.unread = 0..self.history.next().0;
        }
        let unread = std::iter::from_fn(|| self.take_unread()).take(STEP_ENTRIES);
        for sequence in self.take_noted().into_iter().chain(unread) {
            if self.history.is_damaged(sequence)? {
                let mut end = sequence.next();
                while end.0 - sequence.0 < RUN_ENTRIES as u64 && self.history.is_damaged(end)? {
                    end = end.next();
                }
                self.state.lock().damaged = Some(sequence..end);
                return Ok(());
            }
        }
        Ok(())
    }

    /// Says whether a failed read met damage. If so, it is repaired ahead of its turn.
    pub fn note(&self, error: &Error) -> bool {
        error.damaged().inspect(|&sequence| self.state.lock().noted = Some(sequence)).is_some()
    }

    /// The entries to ask the other copy for.
    pub fn poll_damaged(&self) -> Option<Range<Sequence>> {
        self.state.lock().damaged.take()
    }

    /// Durably takes those of the other copy's entries that are damaged here, and counts them.
    pub fn repair(&self, copies: &[Entry]) -> Result<usize, Error> {
        let repaired = self.history.patch(copies)?;
        if let [first, .., last] = copies
            && let mut state = self.state.lock()
            && state.unread.start == first.sequence().next().0
        {
            state.unread.start = last.sequence().next().0;
        }
        Ok(repaired)
    }

    fn take_noted(&self) -> Option<Sequence> {
        let state = &mut *self.state.lock();
        let noted = state.noted.take_if(|_| !state.followed_note);
        state.followed_note = noted.is_some();
        noted
    }

    fn take_unread(&self) -> Option<Sequence> {
        let (first, mut state) = (self.history.first(), self.state.lock());
        state.unread.start = state.unread.start.max(first.0);
        state.unread.next().map(Sequence)
    }
}

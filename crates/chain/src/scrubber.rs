//! Rereads a copy all the time, so that damage is repaired while the other copy is still there.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use parking_lot::Mutex;
use tallyline_protocol::Sequence;

use crate::history::PORTION_ENTRIES;
use crate::{Entry, Error, History};

/// A step reads a quarter more entries than have been written since the last. If those are few, it goes on until it has read this many
/// entries or payments. A validator that is short of time writes larger entries, and must not be given more to read for that.
const STEP_ENTRIES: u64 = 128;
const STEP_PAYMENTS: u32 = 128 * 600;

/// The first reading holds up readiness, so it goes much faster.
const FIRST_READING_STEP_ENTRIES: u64 = 4096;

/// A short log is read again at every step, but from the disk only every half a minute.
const STEPS_BETWEEN_DISK_PASSES: u64 = 60;

/// A portion of missing entries may be megabytes, on the link that seals wait for. So it is asked for again only after this many
/// polls, in case that link was lost.
const POLLS_BETWEEN_ASKS: u32 = 20;

/// Finds the entries of one copy that do not read back, and repairs them with the other's. Any thread may use it.
pub struct Scrubber {
    history: History,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// What is left of this pass over the log.
    unread: Range<u64>,
    /// The end of the log at the last step.
    stepped_at: Option<u64>,
    /// Whether this pass goes past the cache, and how long ago the last such pass began.
    reads_disk: bool,
    steps_since_disk_pass: u64,
    /// Where a read has met damage, and whether the last step looked there. Such places get every other step, so
    /// one that cannot be repaired does not hold up the pass.
    noted: Option<Sequence>,
    followed_note: bool,
    damaged: Option<Range<Sequence>>,
    /// The start and the end of each stretch that the other copy could not repair.
    lost: BTreeMap<Sequence, Sequence>,
    /// What was in the log at the start, and has not been read since.
    unchecked: Range<u64>,
    /// What was in no file or was damaged at the start, and the other copy has yet to answer for. Oldest first.
    missing: VecDeque<Range<Sequence>>,
    /// Where the last ask for those began, and how many polls have come since.
    asked: Option<(Sequence, u32)>,
}

impl State {
    fn await_copy(&mut self, sequence: Sequence) {
        match self.missing.back_mut() {
            Some(newest) if newest.end == sequence => newest.end = sequence.next(),
            _ => self.missing.push_back(sequence..sequence.next()),
        }
    }

    /// These entries are no longer awaited. They are asked for in order, so only the oldest stretch is looked at.
    fn settle(&mut self, entries: Range<Sequence>) {
        while let Some(oldest) = self.missing.front_mut().filter(|oldest| entries.contains(&oldest.start)) {
            oldest.start = entries.end;
            self.missing.pop_front_if(|oldest| oldest.is_empty());
        }
    }
}

impl Scrubber {
    pub(crate) fn new(history: History) -> Self {
        Self { history, state: Mutex::default() }
    }

    /// Finds the entries of lost files, which are then asked for before any others. A pass could take hours to come to them.
    /// Once they are copied, a first reading of the whole log finds what else the other copy must give.
    pub fn find_missing(&self) -> Result<(), Error> {
        let in_no_file = self.history.reader.missing()?.into_iter().flatten().map(Sequence);
        let mut state = State { unchecked: 0..self.history.next().0, ..State::default() };
        for sequence in in_no_file.filter(|&it| self.history.patches.place_of(it).is_none()) {
            state.await_copy(sequence);
        }
        *self.state.lock() = state;
        Ok(())
    }

    /// Whether any entry that [`Self::find_missing`] found is still retained, and neither copied nor known to be lost in both copies.
    pub fn awaits_missing(&self) -> bool {
        self.oldest_missing().is_some()
    }

    /// Whether the other copy may now be lost: all of this one has been read since the start, and nothing is awaited.
    pub fn is_checked(&self) -> bool {
        // In this order, since a reading adds to what is awaited.
        let is_read = self.state.lock().unchecked.is_empty();
        is_read && !self.awaits_missing()
    }

    /// Fails if a file of the copy was removed, replaced or cut short, which the next start repairs.
    pub fn check_files(&self) -> Result<(), Error> {
        self.history.reader.check_files()?;
        Ok(self.history.patches.reader.check_files()?)
    }

    /// [Checks the files](Self::check_files), reads some more of the log, and stops at the first damage.
    pub fn step(&self) -> Result<(), Error> {
        self.check_files()?;
        if !self.awaits_missing() {
            self.continue_first_reading()?;
        }
        let reads_disk = self.continue_pass()?;
        let end = self.history.next().0;
        let written = end.saturating_sub(self.state.lock().stepped_at.replace(end).unwrap_or(end));
        let (due, is_checked) = ((written + written / 4).min(FIRST_READING_STEP_ENTRIES), self.is_checked());
        let (mut entries, mut payments) = (0, 0);
        let unread = std::iter::from_fn(|| {
            // Until the first reading is over, a pass would only ask for the same entries again.
            let goes_on = is_checked && (entries < due || entries < STEP_ENTRIES && payments < STEP_PAYMENTS);
            let sequence = goes_on.then(|| self.take_unread())??;
            entries += 1;
            payments += self.history.head(sequence).map_or(0, |head| head.payments);
            Some(sequence)
        });
        for sequence in self.take_noted().into_iter().chain(unread) {
            if reads_disk {
                self.history.reader.uncache_ahead(sequence.0)?;
            }
            let end = self.history.damaged_from(sequence)?.end;
            if sequence < end {
                let mut state = self.state.lock();
                // The pass goes on after the stretch, whether or not that can be repaired.
                if (sequence.0..end.0).contains(&state.unread.start) {
                    state.unread.start = end.0;
                }
                state.damaged = Some(sequence..end);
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
        let (missing, mut state) = (self.oldest_missing(), self.state.lock());
        let Some(missing) = missing else { return state.damaged.take() };
        let same = state.asked.filter(|&(start, _)| start == missing.start);
        let polls = same.map_or(0, |(_, polls)| (polls + 1) % POLLS_BETWEEN_ASKS);
        state.asked = Some((missing.start, polls));
        (polls == 0).then_some(missing)
    }

    /// Durably takes those of the other copy's entries that are damaged here, and counts them.
    pub fn repair(&self, copies: &[Entry]) -> Result<usize, Error> {
        let repaired = self.history.patch(copies)?;
        for sequence in copies.iter().map(Entry::sequence) {
            self.state.lock().settle(sequence..sequence.next());
        }
        if let Some(last) = copies.last().filter(|_| repaired > 0) {
            // A long stretch takes many portions.
            self.state.lock().noted = Some(last.sequence().next());
        }
        Ok(repaired)
    }

    /// Notes which entries the other copy lacks too, if it gave `copies` for those `asked` for. Says whether there are any.
    pub fn note_lost(&self, asked: Range<Sequence>, copies: &[Entry]) -> bool {
        let (end, first) = (copies.first().map_or(asked.end, Entry::sequence), self.history.first());
        let mut state = self.state.lock();
        state.settle(asked.start..end);
        state.lost.retain(|_, end| first < *end);
        let is_any = asked.start.max(first) < end;
        if is_any {
            state.lost.insert(asked.start, end);
        }
        is_any
    }

    /// If a read has failed for an entry that neither copy has, where the log goes on after it.
    pub fn lost_until(&self, error: &Error) -> Option<Sequence> {
        let sequence = error.damaged()?;
        self.state.lock().lost.range(..=sequence).map(|(_, &end)| end).max().filter(|&end| sequence < end)
    }

    fn continue_first_reading(&self) -> Result<(), Error> {
        let unchecked = self.state.lock().unchecked.clone();
        let start = unchecked.start.max(self.history.first().0);
        let end = unchecked.end.min(start + FIRST_READING_STEP_ENTRIES);
        for sequence in (start..end).map(Sequence) {
            self.history.reader.uncache_ahead(sequence.0)?;
            if self.history.is_damaged(sequence)? {
                self.state.lock().await_copy(sequence);
            }
        }
        self.state.lock().unchecked.start = end;
        Ok(())
    }

    /// Begins a pass if the last has ended. Says whether the pass goes past the cache.
    fn continue_pass(&self) -> Result<bool, Error> {
        let mut state = self.state.lock();
        state.steps_since_disk_pass += 1;
        if !state.unread.is_empty() {
            return Ok(state.reads_disk);
        }
        state.unread = 0..self.history.next().0;
        state.reads_disk = state.steps_since_disk_pass >= STEPS_BETWEEN_DISK_PASSES;
        if !state.reads_disk {
            return Ok(false);
        }
        state.steps_since_disk_pass = 0;
        drop(state);
        // Patches are not read in the order of their files.
        let patches = &self.history.patches.reader;
        (patches.first()..patches.next()).try_for_each(|number| patches.uncache_ahead(number))?;
        Ok(true)
    }

    fn oldest_missing(&self) -> Option<Range<Sequence>> {
        let (first, mut state) = (self.history.first(), self.state.lock());
        state.settle(Sequence(0)..first);
        let oldest = state.missing.front()?;
        Some(oldest.start..oldest.end.min(Sequence(oldest.start.0 + PORTION_ENTRIES as u64)))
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

//! Recalling the gaps in a skipped stretch of a log, from archives.
//!
//! A validator prunes only what the archives hold, so they have the seals that a reader came too late for. The stretch
//! is walked backwards from the verified seal that follows it, and each header must hash to the link in the one after.
//! So an archive can neither invent a gap nor leave one out. It can keep silent, and then the stretch stays as it was
//! reported: skipped, with nothing claimed about it.
//!
//! Each stretch keeps to an archive for as long as that gives all that it is asked for, and otherwise tries the next.
//! So one archive that has the stretch is enough, whatever the others do, and whatever other stretches there are.

use std::collections::VecDeque;
use std::time::Duration;

use tallyline_protocol::{Gap, Network, SealHeader, Sequence, Timestamp, ValidatorIndex};

use super::View;
use crate::Event;

/// The most seals asked for at once. An archive's page holds twice as many at peak, but fewer if they are large.
const MAX_STEP: u64 = 512;
const RETRY_AFTER: Duration = Duration::from_millis(250);
/// A minute of questions that bring nothing.
const MAX_TRIES: u32 = 240;
/// For each validator, so that a liar's jumps cannot crowd out the others'.
const MAX_STRETCHES: usize = 8;

/// A page of a log to ask an archive for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recollection {
    /// Whose log.
    pub validator: ValidatorIndex,
    /// Where the page begins.
    pub from: Sequence,
    /// Which archive to ask, counting round and round them.
    pub turn: usize,
}

#[derive(Debug)]
pub(super) struct Recall {
    /// For each validator, the sequence number after the last seal shown.
    next: Vec<Sequence>,
    /// They take turns.
    stretches: VecDeque<Stretch>,
}

#[derive(Debug)]
struct Stretch {
    /// The earliest seal known after the part that is still unseen.
    after: SealHeader,
    first: Sequence,
    /// If it reaches back to the start of the log, only the part above this horizon matters.
    horizon: Option<Timestamp>,
    /// Where the last page that was asked for begins, and whose turn that was.
    asked_from: Sequence,
    turn: usize,
    step: u64,
    tries: u32,
    due: Timestamp,
}

impl Recall {
    pub(super) fn new(validators: usize) -> Self {
        Self { next: vec![Sequence(0); validators], stretches: VecDeque::new() }
    }

    /// To be called with every verified seal of the logs, whether taken or passed.
    pub(super) fn handle_seal(&mut self, &after: &SealHeader) {
        let first = std::mem::replace(&mut self.next[after.validator.as_usize()], after.sequence.next());
        let own = self.stretches.iter().filter(|stretch| stretch.after.validator == after.validator);
        if first < after.sequence && own.count() < MAX_STRETCHES {
            self.stretches.push_back(Stretch::new(first, after));
        }
    }
}

impl Stretch {
    fn new(first: Sequence, after: SealHeader) -> Self {
        let (asked_from, turn) = (after.sequence, after.validator.as_usize());
        Self { after, first, horizon: None, asked_from, turn, step: MAX_STEP, tries: 0, due: Timestamp::ZERO }
    }

    fn ask(&mut self, now: Timestamp) -> Recollection {
        let from = Sequence(self.after.sequence.0.saturating_sub(self.step)).max(self.first);
        let last_fell_short = self.after.sequence > self.asked_from;
        (self.turn, self.asked_from) = (self.turn + usize::from(last_fell_short), from);
        // If this brings nothing, the page may have been too short to reach the known seal.
        (self.step, self.tries, self.due) = (self.step.div_ceil(2), self.tries + 1, now + RETRY_AFTER);
        Recollection { validator: self.after.validator, from, turn: self.turn }
    }

    /// Walks back through a page for as long as the links hold, and returns the gaps passed, latest first.
    fn walk(&mut self, network: &Network, page: &[SealHeader]) -> Vec<Gap> {
        let (validator, known) = (self.after.validator, self.after.sequence);
        let mut gaps: Vec<Gap> = Vec::new();
        for header in page.iter().rev().skip_while(|header| header.sequence >= known) {
            let is_next = header.validator == validator && header.sequence.next() == self.after.sequence;
            if self.is_over() || !is_next || header.hash(network) != self.after.previous {
                break;
            }
            // A validator with no clients declares a gap in every heartbeat. No stamp may end up inside one.
            let is_idle = header.stamps == SealHeader::stamps_root(&[]);
            match (header.gap, gaps.last_mut()) {
                (Some(gap), Some(later)) if is_idle && gap.to == later.from => later.from = gap.from,
                (gap, _) => gaps.extend(gap),
            }
            self.after = *header;
        }
        if self.after.sequence < known {
            (self.step, self.tries, self.due) = (MAX_STEP.min(4 * self.step), 0, Timestamp::ZERO);
        }
        gaps
    }

    fn is_over(&self) -> bool {
        self.after.sequence <= self.first
            || self.horizon.is_some_and(|horizon| self.after.timestamp <= horizon)
            || self.tries >= MAX_TRIES
    }
}

impl View {
    /// Where to ask an archive for a page of a log, for [`Self::handle_recalled`]. No answer is owed.
    pub fn poll_recall(&mut self, now: Timestamp) -> Option<Recollection> {
        // The horizon says where the reader began only once enough logs have.
        if self.heads.reachable() == Timestamp::ZERO {
            return None;
        }
        let stretches = &mut self.recall.stretches;
        for stretch in stretches.iter_mut().filter(|stretch| stretch.first == Sequence(0)) {
            stretch.horizon.get_or_insert(self.heads.horizon());
        }
        stretches.retain(|stretch| !stretch.is_over());
        let mut stretch = stretches.remove(stretches.iter().position(|stretch| stretch.due <= now)?)?;
        let recollection = stretch.ask(now);
        stretches.push_back(stretch);
        Some(recollection)
    }

    /// Takes the headers of a page of a log, which may be forged, and reports the skipped gaps that they prove.
    pub fn handle_recalled(&mut self, page: &[SealHeader]) {
        for stretch in &mut self.recall.stretches {
            for gap in stretch.walk(&self.network, page).into_iter().rev() {
                self.report.push(Event::Gap(stretch.after.validator, gap));
            }
        }
    }

    /// Whether gaps in a skipped stretch may yet be reported.
    pub fn is_recalling(&self) -> bool {
        self.recall.stretches.iter().any(|stretch| !stretch.is_over())
    }
}

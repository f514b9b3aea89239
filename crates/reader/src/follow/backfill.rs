//! Getting from archives the records that a validator does not supply: because it has pruned them, cannot be reached, or
//! holds them back.
//!
//! An archive's records are signed and chained like any others, and meet the same checks. Archives take turns, and one
//! that owes a page of a log is not asked for another. So one honest archive is enough, whatever the others do.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tallyline_protocol::wire::{Start, ToArchive};
use tallyline_protocol::{
    Network, PaymentId, Quorum, Record, Seal, Sequence, Term, Timestamp, ValidatorIndex,
};

use super::checks::Rejection;
use crate::timing::{CONFIRMATION_DEADLINE, REQUEST_TIMEOUT};

/// The most pages that one archive owes. That is 16 MB, and bodies wait behind it.
const WINDOW: usize = 32;

#[derive(Debug)]
pub(super) struct Backfill {
    archives: Vec<Archive>,
    logs: Vec<Log>,
    /// When archives are next asked how far they have got. A validator has until then to show that it is catching up.
    poll_at: Timestamp,
    /// The last that was asked for receipts.
    turn: usize,
    /// The log that is looked at first, so that each gets its turn at a full window.
    next_log: usize,
    pub(super) transmits: VecDeque<(usize, ToArchive)>,
}

#[derive(Debug, Default)]
struct Archive {
    is_up: bool,
    /// It has sent a forged record, which holds up a log for seconds.
    has_forged: bool,
    /// The logs of which it has sent a record of an unknown term. It is not asked for one again until that term is known.
    unknown_terms: BTreeMap<ValidatorIndex, Term>,
    /// For each log, the first record that it says it lacks.
    ends: Vec<Sequence>,
    /// How far it says that it holds a quorum of them.
    caught_up_to: Timestamp,
    owes_heads: bool,
    owes_receipts: bool,
    owes_deaths: bool,
    /// The logs of which it owes a page, in order, and since when.
    owed: VecDeque<(ValidatorIndex, Timestamp)>,
    /// How long its last page took.
    latency: Duration,
}

#[derive(Debug, Default)]
struct Log {
    /// Records that wait for room, and the archive that they came from or were last asked of.
    page: VecDeque<Record>,
    archive: usize,
    /// When the next records were first asked for, if they have yet to come.
    awaited_since: Option<Timestamp>,
    /// No page is asked for before this.
    ask_at: Timestamp,
    /// As of the last poll, the farthest that any archive had got; and how many records the validator has supplied since.
    end: Sequence,
    supplied: u64,
    /// Whether the validator has failed to gain on the archives since the poll before.
    is_trailing: bool,
}

/// Where a log stands.
#[derive(Clone, Copy, Debug)]
pub(super) struct Need {
    pub(super) next: Start,
    pub(super) has_room: bool,
    /// The validator is away, or no longer has the next record.
    pub(super) is_cut_off: bool,
}

impl Archive {
    fn owes(&self, log: ValidatorIndex) -> bool {
        self.owed.iter().any(|&(owed, _)| owed == log)
    }
}

impl Backfill {
    pub(super) fn new(archives: usize, validators: usize) -> Self {
        Self {
            archives: (0..archives).map(|_| Archive::default()).collect(),
            logs: (0..validators).map(|_| Log::default()).collect(),
            poll_at: Timestamp::ZERO,
            turn: 0,
            next_log: 0,
            transmits: VecDeque::new(),
        }
    }

    pub(super) fn seat_archives(&mut self, count: usize) {
        self.archives.resize_with(count.max(self.archives.len()), Archive::default);
    }

    pub(super) fn set_link(&mut self, archive: usize, is_up: bool) {
        let Archive { has_forged, unknown_terms, .. } = std::mem::take(&mut self.archives[archive]);
        self.archives[archive] = Archive { is_up, has_forged, unknown_terms, ..Archive::default() };
        self.transmits.retain(|(to, _)| *to != archive);
    }

    /// Says whether they were asked for.
    pub(super) fn handle_heads(&mut self, archive: usize, heads: &[Option<Seal>], quorum: Quorum) -> bool {
        let mut times =
            Vec::from_iter(heads.iter().take(self.logs.len()).flatten().map(|it| it.header.timestamp));
        times.sort_unstable();
        self.archives[archive].caught_up_to =
            times.into_iter().nth_back(quorum.size() - 1).unwrap_or_default();
        let ends = heads.iter().map(|head| head.map_or(Sequence(0), |seal| seal.header.sequence.next()));
        self.archives[archive].ends = ends.take(self.logs.len()).collect();
        std::mem::take(&mut self.archives[archive].owes_heads)
    }

    pub(super) fn caught_up_to(&self, archive: usize) -> Timestamp {
        self.archives[archive].caught_up_to
    }

    pub(super) fn handle_page(&mut self, archive: usize, records: Vec<Record>, now: Timestamp) {
        let Some((validator, asked_at)) = self.archives[archive].owed.pop_front() else { return };
        self.archives[archive].latency = now.since(asked_at);
        let log = &mut self.logs[validator.as_usize()];
        if log.page.is_empty() {
            (log.page, log.archive, log.ask_at) = (records.into(), archive, now + CONFIRMATION_DEADLINE);
        }
    }

    pub(super) fn handle_rejection(&mut self, archive: usize, log: ValidatorIndex, rejection: Rejection) {
        match rejection {
            Rejection::Forged => self.archives[archive].has_forged = true,
            Rejection::UnknownTerm(term) => _ = self.archives[archive].unknown_terms.insert(log, term),
        }
    }

    /// Notes that the validator itself has supplied its next record.
    pub(super) fn handle_supplied(&mut self, validator: ValidatorIndex) {
        self.logs[validator.as_usize()].supplied += 1;
    }

    /// The next record that was fetched, and where it came from.
    pub(super) fn poll_record(&mut self, validator: ValidatorIndex) -> Option<(Record, usize)> {
        let log = &mut self.logs[validator.as_usize()];
        Some((log.page.pop_front()?, log.archive))
    }

    /// Notes that a fetched record was the one needed, so the next page need not wait.
    pub(super) fn handle_useful(&mut self, validator: ValidatorIndex) {
        let log = &mut self.logs[validator.as_usize()];
        (log.ask_at, log.awaited_since) = (Timestamp::ZERO, None);
    }

    pub(super) fn ask_for_receipts(&mut self, ids: Vec<PaymentId>) {
        if let Some(archive) = self.next_archive(self.turn, |archive| archive.is_up && !archive.owes_receipts)
        {
            (self.turn, self.archives[archive].owes_receipts) = (archive, true);
            self.transmits.push_back((archive, ToArchive::Receipts(ids)));
        }
    }

    /// Says whether they were asked for.
    pub(super) fn handle_receipts(&mut self, archive: usize) -> bool {
        std::mem::take(&mut self.archives[archive].owes_receipts)
    }

    pub(super) fn ask_for_deaths(&mut self, ids: &[PaymentId]) {
        for (index, archive) in self.archives.iter_mut().enumerate() {
            if archive.is_up && !std::mem::replace(&mut archive.owes_deaths, true) {
                self.transmits.push_back((index, ToArchive::Deaths(ids.to_vec())));
            }
        }
    }

    /// Says whether they were asked for.
    pub(super) fn handle_deaths(&mut self, archive: usize) -> bool {
        std::mem::take(&mut self.archives[archive].owes_deaths)
    }

    pub(super) fn handle_timeout(
        &mut self,
        network: &Network,
        need: impl Fn(ValidatorIndex) -> Need,
        now: Timestamp,
    ) {
        if now >= self.poll_at {
            self.poll_at = now + CONFIRMATION_DEADLINE;
            self.poll(&need);
            for archive in &mut self.archives {
                archive.unknown_terms.retain(|&log, &mut term| network.validator_key(log, term).is_err());
            }
        }
        for index in (self.next_log..self.logs.len()).chain(0..self.next_log) {
            let (validator, log) = (ValidatorIndex(index as u16), &self.logs[index]);
            let Need { next, has_room, is_cut_off } = need(validator);
            if !(has_room && (is_cut_off || log.is_trailing) && log.page.is_empty() && log.ask_at <= now) {
                continue;
            }
            let (first, question) = match next {
                Start::At(sequence) => (sequence, ToArchive::Records(validator, sequence)),
                Start::Before(time) => (Sequence(0), ToArchive::RecordsSince(validator, time)),
                Start::Newest => continue,
            };
            // A page that is on its way is asked of another only if that one should do much better.
            let is_owed = self.archives.iter().any(|archive| archive.owes(validator));
            let waited =
                log.awaited_since.filter(|_| is_owed).map_or(Duration::MAX, |since| now.since(since));
            let can_serve = |archive: &Archive| {
                let is_free = archive.owed.len() < WINDOW && !archive.owes(validator);
                !archive.has_forged
                    && !archive.unknown_terms.contains_key(&validator)
                    && is_free
                    && 2 * archive.latency <= waited
                    && archive.ends.get(index) > Some(&first)
            };
            if let Some(archive) = self.next_archive(log.archive, can_serve) {
                (self.logs[index].archive, self.logs[index].ask_at) = (archive, now + REQUEST_TIMEOUT);
                self.logs[index].awaited_since.get_or_insert(now);
                self.archives[archive].owed.push_back((validator, now));
                self.transmits.push_back((archive, question));
                self.next_log = (index + 1) % self.logs.len();
            }
        }
    }

    fn poll(&mut self, need: impl Fn(ValidatorIndex) -> Need) {
        for (validator, log) in (0..).map(ValidatorIndex).zip(&mut self.logs) {
            let ends = self.archives.iter().filter_map(|archive| archive.ends.get(validator.as_usize()));
            let end = ends.max().copied().unwrap_or_default();
            let next = if let Start::At(next) = need(validator).next { next } else { Sequence(0) };
            log.is_trailing = next < end && log.supplied <= end.0.saturating_sub(log.end.0);
            (log.end, log.supplied) = (end, 0);
        }
        for (index, archive) in self.archives.iter_mut().enumerate() {
            if archive.is_up && !std::mem::replace(&mut archive.owes_heads, true) {
                self.transmits.push_back((index, ToArchive::Heads));
            }
        }
    }

    /// The first that fits, going round from the one after `last`.
    fn next_archive(&self, last: usize, fits: impl Fn(&Archive) -> bool) -> Option<usize> {
        let count = self.archives.len();
        (1..=count).map(|step| (last + step) % count).find(|&archive| fits(&self.archives[archive]))
    }
}

//! One validator's log, on its way from the link to the consumer.
//!
//! A record is *received* if it is next in sequence, *accepted* once its signature holds, and *taken* once
//! the consumer has every body that it names. Anything out of sequence is dropped, and a stream that stops
//! making sense is asked for again, so nothing here relies on the link being reliable.

use std::collections::VecDeque;
use std::sync::Arc;

use tallyline_protocol::wire::Start;
use tallyline_protocol::{
    BundleRoot, Evidence, Record, Seal, SealHash, SealOrVote, Sequence, Timestamp, ValidatorIndex,
    VerifiedRecord,
};

use super::bodies::Bodies;
use super::checks::{Origin, Ticket};
use super::followed::Progress;
use crate::timing::{REQUEST_TIMEOUT, SKIP_TIMEOUT};
use crate::token_bucket::TokenBucket;

/// The most that waits for bodies, in the units of [`weight`]: about five seconds of a log at peak.
const MAX_WEIGHT: usize = 1536;
/// How much faster than the logs that a quorum needs any log is read. An honest one grows by a third of that at the peak.
const EXTRA_BYTES_PER_S: u64 = 256 << 10;
/// A queue this heavy means that the reader has fallen behind the validator.
const BACKLOG_WEIGHT: usize = 192;

#[derive(Debug)]
pub(super) struct Chain {
    pub(super) validator: ValidatorIndex,
    pub(super) link: Link,
    /// What must be received next, and what must be accepted next.
    to_receive: Sequence,
    to_accept: Sequence,
    /// What follows the last record that was received from the validator itself.
    supplied_until: Sequence,
    /// Counts the times that received records were dropped, so that those still being checked are too.
    stream: u64,
    /// The sequence number that the validator had reached when it was last greeted.
    backlog_end: Sequence,
    /// The oldest record that the validator says it retains.
    pub(super) retained_from: Sequence,
    /// Whether it has been asked for its log on this link, and has not ended that stream by pruning.
    pub(super) has_stream: bool,
    /// The reader's start. Records up to then may be jumped over, and neither their votes nor their bodies are needed.
    start: Option<Timestamp>,
    /// Whether the validator, asked for its log from the start on, has offered only a later part.
    is_late: bool,
    /// Whether it has yet to answer a bundle that was submitted to it.
    pub(super) owes_answer: bool,
    pub(super) accepted: Option<(Seal, SealHash)>,
    pub(super) taken: Option<Seal>,
    queue: VecDeque<(Arc<VerifiedRecord>, Timestamp)>,
    /// Of all that is received and not yet taken.
    weight: usize,
    /// How many queued records have had their bodies asked for, and how many stamps those have.
    looked_at: (usize, usize),
    /// How many stamps of the first queued record were found to have their bodies.
    stamps_ready: usize,
    /// Whether the first queued record waits for a lone bundle.
    waits_alone: bool,
    /// When the validator first denied having a body that the first queued record names.
    denied_at: Option<Timestamp>,
    /// The weight that it may be sent in this turn, and has been. See [`super::pace`].
    pub(super) credit: isize,
    pub(super) spent: isize,
    /// The same in bytes, which are also given by the second.
    pub(super) byte_budget: TokenBucket,
    pub(super) spent_bytes: usize,
    heard_at: Timestamp,
    moved_at: Timestamp,
    /// A bad signature spoils a whole batch of checks, so its sender is ignored for a while.
    held_down_until: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Link {
    Down,
    Greeted(Timestamp),
    Up,
}

/// Hashing a kilobyte of stamps costs about as much as checking one signature.
fn weight(record: &Record) -> usize {
    1 + stamp_bytes(record) / 1024
}

fn stamp_bytes(record: &Record) -> usize {
    record.stamps.iter().map(|stamp| size_of::<BundleRoot>() + stamp.ballot.bytes()).sum()
}

impl Chain {
    pub(super) fn new(
        validator: ValidatorIndex,
        credit: isize,
        start: Option<Timestamp>,
        now: Timestamp,
    ) -> Self {
        Self {
            validator,
            link: Link::Down,
            to_receive: Sequence(0),
            to_accept: Sequence(0),
            supplied_until: Sequence(0),
            stream: 0,
            backlog_end: Sequence(u64::MAX),
            retained_from: Sequence(0),
            has_stream: false,
            start,
            is_late: false,
            owes_answer: false,
            accepted: None,
            taken: None,
            queue: VecDeque::new(),
            weight: 0,
            looked_at: (0, 0),
            stamps_ready: 0,
            waits_alone: false,
            denied_at: None,
            credit,
            spent: 0,
            byte_budget: TokenBucket::new(EXTRA_BYTES_PER_S, 8 * EXTRA_BYTES_PER_S),
            spent_bytes: 0,
            heard_at: now,
            moved_at: now,
            held_down_until: Timestamp::ZERO,
        }
    }

    /// Drops all that is received and not taken, and goes on from `sequence`.
    pub(super) fn jump_to(&mut self, sequence: Sequence) {
        (self.to_receive, self.to_accept, self.supplied_until) = (sequence, sequence, Sequence(0));
        self.stream += 1;
        (self.weight, self.looked_at, self.stamps_ready) = (0, (0, 0), 0);
        (self.heard_at, self.denied_at) = (Timestamp::ZERO, None);
        self.queue.clear();
    }

    pub(super) fn welcomed(&mut self, next: Sequence, now: Timestamp) {
        (self.link, self.backlog_end, self.heard_at, self.moved_at) = (Link::Up, next, now, now);
        (self.owes_answer, self.has_stream) = (false, false);
    }

    /// Whether the validator has pruned the record that is needed next.
    pub(super) fn is_pruned(&self) -> bool {
        self.to_receive < self.retained_from
    }

    /// Whether the validator is away, or cannot answer [`Self::request`].
    pub(super) fn is_cut_off(&self) -> bool {
        self.link != Link::Up || if self.seeking().is_some() { self.is_late } else { self.is_pruned() }
    }

    pub(super) fn progress(&self) -> Progress {
        let pruned = self.taken.map_or(Sequence(0), |seal| seal.header.sequence.next()) < self.retained_from;
        let connected = self.link == Link::Up;
        let welcomed_at = connected.then_some(self.backlog_end);
        Progress { connected, behind: self.is_behind(), pruned, taken: self.taken, welcomed_at }
    }

    /// What to ask any source for. Until the log has passed the start it is asked for from there, so that a source which
    /// gives an older record cannot make the reader go through all that lies between.
    pub(super) fn request(&self) -> Start {
        self.seeking().map_or(Start::At(self.to_receive), Start::Before)
    }

    /// The start, if no record after it has been accepted.
    fn seeking(&self) -> Option<Timestamp> {
        self.start.filter(|&start| self.accepted.is_none_or(|(seal, _)| seal.header.timestamp <= start))
    }

    /// Notes a record of the validator's own that could not be received. If its stream begins too late, asking again would
    /// bring the same one. If it is a repeat, the stream was asked for while it was only held up, and asking again would
    /// bring more repeats.
    pub(super) fn handle_unwanted(&mut self, record: &Record, now: Timestamp) {
        if record.seal.header.sequence < self.supplied_until.min(self.to_receive) {
            self.heard_at = now;
        }
        let is_ahead = record.seal.header.sequence > self.to_receive && self.needs_votes_of(record);
        if self.seeking().is_some() && self.is_pruned() && is_ahead {
            (self.is_late, self.heard_at) = (true, now);
        }
    }

    fn needs_votes_of(&self, record: &Record) -> bool {
        Some(record.seal.header.timestamp) > self.start
    }

    /// Notes that the record just received was the validator's own, so its stream is alive.
    pub(super) fn heard(&mut self, now: Timestamp) {
        (self.heard_at, self.supplied_until) = (now, self.to_receive);
    }

    pub(super) fn has_room(&self) -> bool {
        self.weight < MAX_WEIGHT && self.spent < self.credit && !self.byte_budget.is_spent()
    }

    /// If `record` is the next one, and so worth checking, returns what it must show when it has been checked.
    pub(super) fn receive(&mut self, record: &Record, origin: Origin, now: Timestamp) -> Option<Ticket> {
        let header = &record.seal.header;
        let next = self.to_receive;
        let in_sequence = next == header.sequence || (next < header.sequence && !self.needs_votes_of(record));
        let welcome = self.has_room() && (now >= self.held_down_until || origin != Origin::Validator);
        if !(in_sequence && welcome && header.validator == self.validator) {
            return None;
        }
        self.to_receive = header.sequence.next();
        self.weight += weight(record);
        self.spent += weight(record) as isize;
        let bytes = size_of::<Seal>() + stamp_bytes(record);
        self.byte_budget.spend(bytes);
        self.spent_bytes += bytes;
        Some(Ticket { validator: self.validator, stream: self.stream, origin })
    }

    /// Queues a received record, and returns what it proves against its signer, if anything.
    ///
    /// A record that breaks the chain is queued all the same. Its signer is then one of the β, whose votes
    /// the bounds allow for whatever they say, and they may be needed for a quorum.
    pub(super) fn accept(&mut self, stream: u64, record: VerifiedRecord, now: Timestamp) -> Vec<Evidence> {
        let mut evidence = Vec::new();
        if stream != self.stream {
            return evidence;
        }
        let seal = record.seal;
        if let Some((last, hash)) = self.accepted.replace((seal, record.hash())) {
            let consecutive = last.header.sequence.0.checked_add(1) == Some(seal.header.sequence.0);
            if consecutive && seal.header.previous != hash {
                evidence.push(Evidence::BrokenLink(last, seal));
            }
            if last.header.sequence < seal.header.sequence && last.header.timestamp > seal.header.timestamp {
                evidence.push(Evidence::TimeReversed(SealOrVote::Seal(last), SealOrVote::Seal(seal)));
            }
        }
        self.to_accept = seal.header.sequence.next();
        self.queue.push_back((Arc::new(record), now));
        evidence
    }

    /// Drops a received record that failed its check, and those received after it.
    pub(super) fn reject(&mut self, origin: Origin, now: Timestamp) {
        self.to_receive = self.to_accept;
        if origin == Origin::Validator {
            self.held_down_until = now + REQUEST_TIMEOUT;
        }
        self.stream += 1;
        self.weight = self.queue.iter().map(|(record, _)| weight(record)).sum();
    }

    /// Asks for the bodies of queued records made no later than `until`.
    pub(super) fn look_ahead(&mut self, bodies: &mut Bodies, until: Timestamp, now: Timestamp) {
        while let Some((record, _)) = self.queue.get(self.looked_at.0)
            && self.looked_at.1 < bodies.lookahead_stamps()
            && record.header().timestamp <= until
        {
            for stamp in record.stamps.iter().filter(|_| self.needs_votes_of(record)) {
                bodies.want(stamp.bundle, self.validator, record.header().sequence, now);
            }
            self.looked_at = (self.looked_at.0 + 1, self.looked_at.1 + record.stamps.len());
        }
    }

    /// The next record, if it was made no later than `until` and the consumer has all its bodies.
    pub(super) fn take(
        &mut self,
        bodies: &mut Bodies,
        until: Timestamp,
        now: Timestamp,
    ) -> Option<Arc<VerifiedRecord>> {
        self.waits_alone = false;
        let (record, _) = self
            .queue
            .front()
            .filter(|(record, _)| self.looked_at.0 > 0 && record.header().timestamp <= until)?;
        let stamper = (self.validator, record.header().sequence);
        let stamps = if self.needs_votes_of(record) { &record.stamps[..] } else { &[] };
        // The consumer may have dropped a body that it held a moment ago, so the last pass covers them all.
        for from in [self.stamps_ready].into_iter().chain((self.stamps_ready > 0).then_some(0)) {
            if let Some(missing) =
                stamps[from..].iter().position(|stamp| !bodies.may_pass(stamper, stamp.bundle, now))
            {
                self.stamps_ready = from + missing;
                let root = record.stamps[self.stamps_ready].bundle;
                if !bodies.is_wanted_by(&root, self.validator) {
                    for stamp in &stamps[self.stamps_ready..] {
                        bodies.want(stamp.bundle, self.validator, record.header().sequence, now);
                    }
                }
                self.waits_alone = bodies.is_lone(&root);
                return None;
            }
        }
        let (record, _) = self.queue.pop_front()?;
        self.looked_at = (self.looked_at.0 - 1, self.looked_at.1 - record.stamps.len());
        self.weight -= weight(&record);
        self.denied_at = None;
        (self.taken, self.stamps_ready, self.moved_at) = (Some(record.seal), 0, now);
        Some(record)
    }

    /// Where to ask for the stream, if it has gone quiet, or there is none and the validator has what is needed next.
    pub(super) fn handle_timeout(&mut self, now: Timestamp) -> Option<Start> {
        if self.link != Link::Up || !self.has_room() || now < self.held_down_until {
            self.heard_at = now;
        }
        let may_have_it = self.seeking().is_some() || !self.is_pruned();
        let can_start = !self.has_stream && may_have_it && self.link == Link::Up;
        (can_start || now.since(self.heard_at) >= REQUEST_TIMEOUT).then(|| {
            (self.heard_at, self.has_stream) = (now, may_have_it);
            self.request()
        })
    }

    /// The validator says that it does not have this body, as an honest one does once it has pruned it.
    pub(super) fn denied(&mut self, root: &BundleRoot, now: Timestamp) {
        if self
            .queue
            .front()
            .is_some_and(|(record, _)| record.stamps.iter().any(|stamp| stamp.bundle == *root))
        {
            self.denied_at.get_or_insert(now);
        }
    }

    /// The newest point known to exist, if the queue has been stuck for so long that it is better left. Once its
    /// validator has denied having a body only another source can help, so that wait is short.
    pub(super) fn skip_target(&self, now: Timestamp) -> Option<Sequence> {
        let ((first, queued_at), (last, _)) = (self.queue.front()?, self.queue.back()?);
        let pruned_at = (first.header().sequence < self.retained_from).then_some(*queued_at);
        let is_denied = self.denied_at.or(pruned_at).is_some_and(|since| now.since(since) >= REQUEST_TIMEOUT);
        (is_denied || now.since(*queued_at) >= SKIP_TIMEOUT)
            .then(|| self.backlog_end.max(last.header().sequence.next()))
    }

    /// Whether the validator is known to have a good deal more than has been taken.
    pub(super) fn is_behind(&self) -> bool {
        let next = self.queue.front().map_or(self.to_accept, |(record, _)| record.header().sequence);
        next < self.backlog_end.max(self.retained_from) || self.weight >= BACKLOG_WEIGHT
    }

    /// The time up to which the log has been read.
    pub(super) fn reached(&self) -> Timestamp {
        let next = self.queue.front().map(|(record, _)| record.seal);
        next.or(self.taken).map_or(Timestamp::ZERO, |seal| seal.header.timestamp)
    }

    /// How far the log has been read, for keeping the logs in step: unbounded if it is current, and `None`
    /// if it is not worth waiting for.
    ///
    /// A log that waits for a bundle which the others have yet to show is ahead of them, whatever a slow clock
    /// makes its timestamps say. If they waited for it, each would be waiting for the other.
    pub(super) fn position(&self, until: Timestamp, now: Timestamp) -> Option<Timestamp> {
        let next = self.queue.front().map(|(record, _)| record.header().timestamp);
        let held_back = next.is_some_and(|next| next > until);
        if now.since(self.moved_at) >= REQUEST_TIMEOUT && !held_back {
            None
        } else if self.is_behind() && !self.waits_alone {
            Some(self.reached())
        } else {
            (self.link == Link::Up).then_some(Timestamp(u64::MAX))
        }
    }
}

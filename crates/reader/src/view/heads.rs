//! Heads and the past-perfect point.
//!
//! A head stands in for a missing vote: "any vote still to come is no earlier than this". That is true of a payment
//! that is first stamped after the reader's **start**, if the reader has the log from then on with no hole. Any other
//! head counts as zero.
//!
//! The reader cannot see when a payment was first stamped. But no honest validator stamps one more than 30 s before its
//! `issued_at`, so heads narrow the ranges only of payments issued more than 30 s after the start.

use tallyline_protocol::{MAX_ISSUED_AHEAD, Quorum, SealHeader, Sequence, Timestamp, ValidatorIndex};

#[derive(Debug)]
pub(super) struct Heads {
    quorum: Quorum,
    logs: Vec<Log>,
    start: Option<Timestamp>,
    /// As of the last refresh, so that no head is used before the votes below it have been merged.
    usable: Vec<Timestamp>,
    reachable: Timestamp,
    clock: Timestamp,
}

#[derive(Clone, Copy, Debug, Default)]
struct Log {
    head: Timestamp,
    next: Sequence,
    /// Votes up to this time were not read.
    unread_until: Option<Timestamp>,
    /// Its votes for payments issued up to this time were forgotten without a trace.
    untraced_until: Option<Timestamp>,
}

impl Heads {
    pub(super) fn new(quorum: Quorum) -> Self {
        let (count, zero) = (quorum.validators(), Timestamp::ZERO);
        let (logs, usable) = (vec![Log::default(); count], vec![zero; count]);
        Self { quorum, logs, start: None, usable, reachable: zero, clock: zero }
    }

    pub(super) fn handle_start(&mut self, start: Timestamp) {
        self.start = Some(start);
    }

    pub(super) fn handle_seal(&mut self, header: &SealHeader) {
        let log = &mut self.logs[header.validator.as_usize()];
        if header.sequence != log.next {
            log.unread_until = log.unread_until.max(Some(header.timestamp));
        }
        // Only a liar's time goes back, and a liar's head may be anything.
        (log.head, log.next) = (log.head.max(header.timestamp), header.sequence.next());
    }

    /// Sets a head aside until the horizon has passed a payment that its validator voted for.
    pub(super) fn set_aside(&mut self, validator: ValidatorIndex, issued_at: Timestamp) {
        let log = &mut self.logs[validator.as_usize()];
        log.untraced_until = log.untraced_until.max(Some(issued_at));
        self.usable[validator.as_usize()] = Timestamp::ZERO;
    }

    /// Works out what follows from the seals taken so far.
    pub(super) fn refresh(&mut self, horizon: Option<Timestamp>) {
        let mut heads: Vec<_> = self.logs.iter().map(|log| log.head).collect();
        self.clock = *heads.select_nth_unstable(self.logs.len() - 1 - self.quorum.byzantine()).1;
        for (usable, log) in self.usable.iter_mut().zip(&self.logs) {
            let is_whole = log.unread_until <= self.start && log.untraced_until <= horizon;
            *usable = if is_whole { log.head } else { Timestamp::ZERO };
        }
        // A point once reached stays true: it speaks of payments that were unseen then, and they still are.
        self.reachable = self.reachable.max(self.quorum.past_perfect(&self.usable));
    }

    pub(super) fn start(&self) -> Option<Timestamp> {
        self.start
    }

    /// A payment issued at or before this time may have votes from before the start.
    pub(super) fn horizon(&self) -> Option<Timestamp> {
        self.start.map(|start| start + MAX_ISSUED_AHEAD)
    }

    /// The heads for a payment issued above the horizon.
    pub(super) fn usable(&self) -> &[Timestamp] {
        &self.usable
    }

    /// The past-perfect point, once every payment with a vote has been listed.
    pub(super) fn reachable(&self) -> Timestamp {
        self.reachable
    }

    /// No validator whose clock is within 30 s of [`Self::clock`] has stamped a payment issued after this.
    pub(super) fn far_ahead(&self) -> Timestamp {
        self.clock + 2 * MAX_ISSUED_AHEAD
    }

    /// A time that β + 1 logs have reached, and so at least one honest one.
    pub(super) fn clock(&self) -> Timestamp {
        self.clock
    }
}

//! Turns checked bundles into entries, and decides when a signature may be published.
//!
//! [`Stamper::poll_publication`] is the only place where a new seal or vote is signed, and it waits for both the
//! local disk and the witness. So whatever anyone has seen signed survives the loss of either, a restarted
//! validator continues after it, and the ranges that it took are still taken. Noes that go into no log wait for an entry
//! too: their reasons are its time and the yeses up to it, which must outlast a lost disk as well.
//!
//! The witness gets the whole entry, bodies and all, so a vote can be proved from either disk. The two disks save it at the
//! same time. After a crash either may be ahead, and the start copies the longer log to the shorter.

use std::collections::VecDeque;
use std::time::Duration;

use tallyline_chain::{Entry, Head, Kept, MAX_UNSIGNED, WitnessStatus};
use tallyline_protocol::wire::Answer;
use tallyline_protocol::{
    BundleRoot, Gap, MAX_SEAL_STAMPS, PublicKey, Record, Round, SealHeader, Sequence, Timestamp, Vote,
};

use super::absence::Absence;
use super::checking::{Checked, Purpose};
use super::log_budget::LogBudget;
use super::memory::{Memory, Outcome};
use super::timekeeper::Timekeeper;
use super::{Client, HEARTBEAT, Identity, Moment, Pace};

/// An entry takes no more bundles once it has this many payments, which bounds its size and its delay.
const MAX_ENTRY_PAYMENTS: usize = 8192;

/// A seal that is late by more than this many of the usual heartbeats means that the validator was not running.
const MISSED_HEARTBEATS: u32 = 4;

/// An entry that both copies hold, signed, with the answers that waited for it.
#[derive(Debug)]
pub struct Publication {
    /// The entry.
    pub entry: Entry,
    /// Its seal and stamps, for readers.
    pub record: Record,
    /// One for each bundle that was decided with it in round 0.
    pub answers: Vec<(Client, Answer)>,
    /// One for each proposal.
    pub voted: Vec<(Client, Round, Answer)>,
}

struct Unsigned {
    entry: Entry,
    made_at: Duration,
    outcomes: Vec<(Client, BundleRoot, Round, Outcome)>,
}

/// A running validator's state machine.
pub struct Stamper {
    identity: Identity,
    pace: Pace,
    memory: Memory,
    timekeeper: Timekeeper,
    budget: LogBudget,
    waiting: VecDeque<(Client, Checked)>,
    waiting_payments: usize,
    unsigned: VecDeque<Unsigned>,
    /// The sequence numbers after the newest entry that each copy has synced.
    synced: Sequence,
    witnessed: Sequence,
    /// The sequence number after the newest entry that was sent to the witness.
    sent: Sequence,
    witness_in_step: bool,
    has_room: bool,
    last_entry_at: Option<Duration>,
    /// Seals are limited to one for each interval on average, and two in a row. So a batch that is checked sooner than
    /// the one before it does not wait.
    may_seal_at: Duration,
    receiving: bool,
    absence: Absence,
    /// The time of the newest entry when the witness last gave its own.
    sealed_when_witnessed: Timestamp,
    /// The archives that each entry excuses, and whether they have changed since the last one.
    excused: Vec<PublicKey>,
    has_new_excuses: bool,
}

impl Stamper {
    /// Continues a log that has just been reconciled and replayed. `witness` was reported at `uptime`.
    pub fn new(
        identity: Identity,
        pace: Pace,
        memory: Memory,
        witness: WitnessStatus,
        uptime: Duration,
    ) -> Self {
        let next = memory.tip.sequence.next();
        Self {
            timekeeper: Timekeeper::new(memory.tip.timestamp, witness.clock, uptime),
            pace: Pace { seals_in_flight: pace.seals_in_flight.clamp(1, MAX_UNSIGNED as usize), ..pace },
            budget: LogBudget::new(pace.archive_log_bytes),
            absence: Absence::since(memory.accounted_to, uptime),
            sealed_when_witnessed: memory.tip.timestamp,
            identity,
            memory,
            waiting: VecDeque::new(),
            waiting_payments: 0,
            unsigned: VecDeque::new(),
            synced: next,
            witnessed: next,
            sent: next,
            witness_in_step: true,
            has_room: true,
            last_entry_at: None,
            may_seal_at: Duration::ZERO,
            receiving: false,
            excused: Vec::new(),
            has_new_excuses: false,
        }
    }

    /// Queues a bundle for the next entry. The caller bounds the queue by [`Self::waiting_payments`].
    pub fn handle_bundle(&mut self, client: Client, checked: impl Into<Checked>) {
        let checked = checked.into();
        self.waiting_payments += checked.bundle.ids().len();
        self.waiting.push_back((client, checked));
    }

    /// Says whether payments can reach the validator: some client that submits is connected, and what it
    /// sends is stamped. Any other time is declared as a gap.
    pub fn handle_receiving(&mut self, receiving: bool) {
        self.receiving = receiving;
        self.absence.handle_away(!receiving);
    }

    /// A bundle has arrived, or the word of a client that it has none to send. An open link alone does not show that one could.
    pub fn handle_heard(&mut self, uptime: Duration) {
        self.absence.handle_heard(uptime);
    }

    /// Says whether both disks have their reserve. Without it no entry is made, not even a heartbeat: a validator that filled
    /// its disk could not start, and so could never serve the archives that pruning waits for.
    pub fn handle_room(&mut self, has_room: bool) {
        self.has_room = has_room;
    }

    /// Says which archives the entries excuse from now on: at first those of [`excused_by`](super::excused_by), and then those of
    /// [`Attendance`](super::Attendance). A change is written at once.
    pub fn handle_excused(&mut self, excused: Vec<PublicKey>) {
        self.has_new_excuses |= excused != self.excused;
        self.excused = excused;
    }

    /// The archives that the next entry excuses.
    pub fn excused(&self) -> &[PublicKey] {
        &self.excused
    }

    /// The local disk has synced every entry below `next`.
    pub fn handle_synced(&mut self, next: Sequence) {
        self.synced = self.synced.max(next);
    }

    /// The witness has synced every entry below `next`. After a lost link, this says that it is reconciled.
    pub fn handle_witnessed(&mut self, next: Sequence, witness: WitnessStatus, uptime: Duration) {
        self.witnessed = self.witnessed.max(next);
        self.witness_in_step = true;
        if self.timekeeper.handle_witness_clock(witness.clock, uptime) {
            self.absence.handle_away_since(self.sealed_when_witnessed);
        }
        self.sealed_when_witnessed = self.memory.tip.timestamp;
    }

    /// The log now starts at `first`.
    pub fn handle_pruned(&mut self, first: Sequence) {
        self.memory.recent.first = first;
    }

    /// The link to the witness has ended. No entry is made until the two have been reconciled.
    pub fn handle_witness_lost(&mut self) {
        self.witness_in_step = false;
    }

    /// The uptime at which [`Self::poll_entry`] will next have an entry, if no other input comes first.
    pub fn deadline(&self) -> Option<Duration> {
        let heartbeat = self.last_entry_at.map_or(Duration::ZERO, |last| last + self.pace.heartbeat);
        let may_seal =
            self.witness_in_step && self.has_room && self.unsigned.len() < self.pace.seals_in_flight;
        may_seal.then_some(if self.waiting.is_empty() && !self.has_new_excuses {
            heartbeat
        } else {
            self.may_seal_at.max(self.spread())
        })
    }

    /// When the next entry would be evenly spaced, among as many as may be in flight but two. Behind a slow disk or witness they would
    /// otherwise all leave at once, and the next bundle would wait for the rest of a round trip before its own began.
    fn spread(&self) -> Duration {
        let Some((oldest, newest)) = self.unsigned.front().zip(self.unsigned.back()) else {
            return Duration::ZERO;
        };
        newest.made_at
            + (newest.made_at - oldest.made_at) / self.pace.seals_in_flight.saturating_sub(2).max(1) as u32
    }

    /// The next entry, if one is due. The caller writes it to the disk.
    ///
    /// A crash before either disk has it forgets the entry and its ranges together. After that, the restart copies it to the
    /// other disk and signs it; its senders retry and get their votes as duplicates.
    pub fn poll_entry(&mut self, now: Moment) -> Option<Entry> {
        if self.deadline()? > now.uptime {
            return None;
        }
        let tip = self.memory.tip;
        let (sequence, timestamp) = (tip.sequence.next(), self.timekeeper.read(now).max(tip.timestamp));
        let (mut stamps, mut casts, mut bodies, mut outcomes) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let mut payments = 0;
        self.budget.handle_uptime(now.uptime);
        for (client, checked) in self.take_bundles() {
            let mut outcome = self.memory.vote(&checked, &mut self.budget, sequence, timestamp);
            if let Some(logged) = &outcome.stamp {
                stamps.push(logged.stamp.clone());
                let votes = std::mem::take(&mut outcome.casts);
                payments += votes.iter().filter(|cast| matches!(cast.vote, Kept::Yes(_))).count() as u32;
                casts.push(self.memory.encode(&checked, &votes));
                bodies.push(checked.bundle.body().clone());
            }
            let round =
                if let Purpose::LaterRound { round, .. } = checked.purpose { round } else { Round::FIRST };
            outcomes.push((client, checked.bundle.root(), round, outcome));
        }
        let header = SealHeader {
            validator: self.identity.index,
            term: self.identity.term(),
            sequence,
            timestamp,
            previous: tip.hash(&self.identity.network),
            stamps: SealHeader::stamps_root(&stamps),
            gap: self.take_gap(timestamp, now.uptime, !stamps.is_empty()),
        };
        let (payload, replay_from) = self.memory.payload(sequence, &casts, &self.excused);
        self.has_new_excuses = false;
        let entry = Entry { head: Head { header, stamps, payments, replay_from }, payload, bodies };
        self.memory.tip = header;
        self.last_entry_at = Some(now.uptime);
        self.may_seal_at = now.uptime.max(self.may_seal_at + self.pace.seal_interval);
        self.unsigned.push_back(Unsigned { entry: entry.clone(), made_at: now.uptime, outcomes });
        Some(entry)
    }

    /// The next entry that the witness has not been sent.
    pub fn poll_witness(&mut self) -> Option<Entry> {
        let due = self.sent.max(self.witnessed);
        let mut entries = self.unsigned.iter().map(|unsigned| &unsigned.entry);
        let entry = entries.find(|entry| entry.sequence() >= due).filter(|_| self.witness_in_step)?;
        self.sent = entry.sequence().next();
        Some(entry.clone())
    }

    /// Signs the oldest unsigned entry, if both copies hold it.
    pub fn poll_publication(&mut self) -> Option<Publication> {
        let durable = self.synced.min(self.witnessed);
        let Unsigned { entry, outcomes, .. } =
            self.unsigned.pop_front_if(|oldest| oldest.entry.sequence() < durable)?;
        // The earlier stamps that an answer cites are in this entry or before it, so they are durable too.
        let Identity { network, index, key, .. } = &self.identity;
        let (mut answers, mut voted) = (Vec::new(), Vec::new());
        for (client, bundle, round, outcome) in outcomes {
            let sign_noes =
                |stamp| Vote::sign_unlogged(network, key, *index, entry.head.header.timestamp, &stamp);
            let vote =
                outcome.stamp.map(|logged| logged.vote(&self.identity)).or(outcome.unlogged.map(sign_noes));
            let earlier =
                outcome.earlier.iter().map(|logged| (logged.stamp.bundle, logged.vote(&self.identity)));
            let answer = Answer { bundle, vote, earlier: earlier.collect(), refusals: outcome.refusals };
            if round == Round::FIRST {
                answers.push((client, answer))
            } else {
                voted.push((client, round, answer))
            }
        }
        Some(Publication { record: entry.head.sign(network, key), entry, answers, voted })
    }

    /// The sequence number after the newest seal that may be signed and served.
    pub fn published(&self) -> Sequence {
        self.unsigned.front().map_or(self.memory.tip.sequence.next(), |oldest| oldest.entry.sequence())
    }

    /// The payments that are checked and not yet in an entry.
    pub fn waiting_payments(&self) -> usize {
        self.waiting_payments
    }

    /// Whether the wall clock disagrees with the witness's, or with the log.
    pub fn clock_alarm(&self) -> bool {
        self.timekeeper.disagrees() || self.is_ahead_of_clock()
    }

    /// Whether the log has a time that is still to come, as after a leap was corrected. Payments are judged by that time.
    pub fn is_ahead_of_clock(&self) -> bool {
        self.timekeeper.is_far_ahead(self.memory.tip.timestamp)
    }

    /// What the validator remembers.
    pub fn memory(&self) -> &Memory {
        &self.memory
    }

    fn take_bundles(&mut self) -> Vec<(Client, Checked)> {
        let mut payments = 0;
        let fits = |(_, Checked { bundle, .. }): &&(Client, Checked)| {
            let before = payments;
            payments += bundle.ids().len();
            before < MAX_ENTRY_PAYMENTS
        };
        let count = self.waiting.iter().take(MAX_SEAL_STAMPS).take_while(fits).count();
        self.waiting
            .drain(..count)
            .inspect(|(_, Checked { bundle, .. })| self.waiting_payments -= bundle.ids().len())
            .collect()
    }

    fn take_gap(&mut self, timestamp: Timestamp, uptime: Duration, has_stamps: bool) -> Option<Gap> {
        let last = self.memory.tip.timestamp;
        let pause = self.last_entry_at.map_or(Duration::MAX, |at| uptime.saturating_sub(at));
        let was_paused =
            pause.max(timestamp.since(last)) > self.pace.heartbeat + MISSED_HEARTBEATS * HEARTBEAT;
        self.absence.handle_away(was_paused || self.timekeeper.doubts_after(last));
        let gap = self.absence.take_gap(timestamp, uptime, has_stamps);
        self.absence.handle_away(!self.receiving || self.timekeeper.doubts_after(timestamp));
        gap
    }
}

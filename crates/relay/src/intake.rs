//! Payments waiting for a bundle: whose go first, and whose are shed.
//!
//! Each origin has its own lane, and a cut takes from the lanes in turn, so a busy client's queue delays only
//! itself. Every bottleneck further on shows here as waiting, and waiting has one limit.
//!
//! One forgery makes a whole batch of signatures several times dearer to check. So an origin earns its share
//! of a batch with valid payments, and one that sends forgeries moves to a line of its own, with small
//! batches, one worker, and a rest for each forgery. Its valid payments are still served.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tallyline_protocol::{Payment, PaymentId, Timestamp};

use crate::cadence::Cadence;
use crate::options::{Options, ms};
use crate::window::RATION_PAYMENTS;

/// An origin stays trusted while fewer than one of this many of its payments is forged.
const FORGERY_COST: i32 = 64;
const MAX_TRUST: i32 = 4096;
const MAX_ORIGINS: usize = 1 << 16;
/// What an origin of which nothing is known may put in one batch, and may queue however long the line is.
const STRANGER_SHARE: usize = 16;
const SUSPECT_BATCH: usize = 128;
const SUSPECT_WAITING: usize = 4096;
/// About three times what finding a forgery costs, which holds forgers to a quarter of a core.
const REST_PER_FORGERY: Duration = Duration::from_micros(200);

/// Who takes turns, and who is blamed for forgeries: a link, or an address that HTTP requests come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Origin(pub u64);

/// Which line an origin is served in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Standing {
    Good,
    Suspect,
}

/// A payment that has not been checked.
#[derive(Debug)]
pub(crate) struct Waiting {
    pub id: PaymentId,
    pub payment: Payment,
    pub origin: Origin,
    pub since: Timestamp,
}

#[derive(Debug)]
struct Line {
    lanes: BTreeMap<Origin, VecDeque<Waiting>>,
    /// The lanes' origins, next to be served first. No lane is empty.
    turns: VecDeque<Origin>,
    waiting: usize,
    cadence: Cadence,
    resting_until: Timestamp,
}

#[derive(Debug)]
pub(crate) struct Intake {
    options: Options,
    lines: [Line; 2],
    trust: BTreeMap<Origin, i32>,
}

impl Intake {
    pub fn new(options: Options) -> Self {
        Self { lines: [Line::new(&options), Line::new(&options)], options, trust: BTreeMap::new() }
    }

    pub fn is_empty(&self) -> bool {
        self.lines.iter().all(|line| line.waiting == 0)
    }

    /// Queues a payment, unless its line is full and its origin has more than an equal share of it.
    pub fn admit(&mut self, waiting: Waiting) -> bool {
        let standing = self.standing(waiting.origin);
        let limit = [self.options.max_waiting, SUSPECT_WAITING][standing as usize];
        let line = &mut self.lines[standing as usize];
        if line.waiting >= limit {
            let queued = line.lanes.get(&waiting.origin).map_or(0, VecDeque::len);
            if queued >= limit / line.lanes.len() || line.waiting >= limit.saturating_mul(2) {
                return false;
            }
        }
        line.push(waiting);
        true
    }

    /// When the next bundle of a line should be cut, if anything waits in it.
    pub fn due(&self, standing: Standing) -> Option<Timestamp> {
        let line = &self.lines[standing as usize];
        let oldest = line.next_since()?;
        let is_full = line.waiting >= self.full(standing);
        let due = if is_full { oldest } else { line.cadence.due(line.waiting, oldest) };
        Some(due.max(line.resting_until))
    }

    /// Whether a line has gathered all that a rationed relay can wait for, without having to shed it.
    pub fn is_worth_a_ration(&self, now: Timestamp, standing: Standing) -> bool {
        let (line, patience) = (&self.lines[standing as usize], ms(self.options.max_wait_ms) * 2 / 3);
        line.waiting >= RATION_PAYMENTS.min(self.full(standing))
            || line.next_since().is_some_and(|since| now.since(since) >= patience)
    }

    /// Whether a line has waited enough for a relay whose bundles are queueing. That limits how often it is cut, so a
    /// lone payment still leaves at once.
    pub fn is_worth_queueing(&self, now: Timestamp, standing: Standing) -> bool {
        let (line, interval) = (&self.lines[standing as usize], ms(self.options.max_wait_ms) * 2 / 3);
        self.is_worth_a_ration(now, standing) || now.since(line.cadence.last_cut()) >= interval
    }

    /// Takes the payments of the next bundle from a line that has some, with one turn for each lane.
    pub fn cut(&mut self, now: Timestamp, standing: Standing, at_most: usize) -> Vec<Waiting> {
        let full = self.full(standing).min(at_most);
        let line = &mut self.lines[standing as usize];
        let mut batch = Vec::with_capacity(full.min(line.waiting));
        let mut unserved = line.waiting;
        for lanes_left in (1..=line.turns.len()).rev() {
            let room = full - batch.len();
            if room == 0 {
                break;
            }
            let origin = line.turns.pop_front().expect("each lane has a turn");
            let lane = line.lanes.get_mut(&origin).expect("each turn has a lane");
            unserved -= lane.len();
            let fair = room.div_ceil(lanes_left).max(room.saturating_sub(unserved));
            let earned = match (standing, self.trust.get(&origin)) {
                (Standing::Good, trust) => STRANGER_SHARE + 8 * trust.map_or(0, |&trust| trust as usize),
                (Standing::Suspect, _) => full,
            };
            batch.extend(lane.drain(..lane.len().min(fair).min(earned)));
            if lane.is_empty() {
                line.lanes.remove(&origin);
            } else {
                line.turns.push_back(origin);
            }
        }
        line.waiting -= batch.len();
        let oldest = batch.iter().map(|waiting| waiting.since).fold(now, Timestamp::min);
        line.cadence.note_cut(now, batch.len(), oldest);
        batch
    }

    /// Removes the payments that have waited too long.
    pub fn expire(&mut self, now: Timestamp) -> Vec<Waiting> {
        let limit = ms(self.options.max_wait_ms);
        let mut expired = Vec::new();
        for line in &mut self.lines {
            line.lanes.retain(|_, lane| {
                let count = lane.partition_point(|waiting| now.since(waiting.since) > limit);
                line.waiting -= count;
                expired.extend(lane.drain(..count));
                !lane.is_empty()
            });
            line.turns.retain(|origin| line.lanes.contains_key(origin));
        }
        expired
    }

    /// Learns how some of an origin's payments turned out.
    pub fn judge(&mut self, now: Timestamp, origin: Origin, valid: usize, forged: usize) {
        let before = self.standing(origin);
        if self.trust.len() >= MAX_ORIGINS && !self.trust.contains_key(&origin) {
            self.trust.pop_first();
        }
        let trust = self.trust.entry(origin).or_default();
        *trust = (*trust + valid as i32 - FORGERY_COST * forged as i32).clamp(-MAX_TRUST, MAX_TRUST);
        if before == Standing::Suspect {
            let line = &mut self.lines[Standing::Suspect as usize];
            line.resting_until = line.resting_until.max(now) + REST_PER_FORGERY * forged as u32;
        }
        let after = self.standing(origin);
        if after != before {
            let moved = self.lines[before as usize].remove(origin);
            moved.into_iter().for_each(|waiting| self.lines[after as usize].push(waiting));
        }
    }

    fn standing(&self, origin: Origin) -> Standing {
        if self.trust.get(&origin).is_some_and(|&trust| trust < 0) {
            Standing::Suspect
        } else {
            Standing::Good
        }
    }

    fn full(&self, standing: Standing) -> usize {
        match standing {
            Standing::Good => self.options.full_payments,
            Standing::Suspect => self.options.full_payments.min(SUSPECT_BATCH),
        }
    }
}

impl Line {
    fn new(options: &Options) -> Self {
        let (lanes, turns, waiting, resting_until) = Default::default();
        Self { lanes, turns, waiting, cadence: Cadence::new(options), resting_until }
    }

    /// When the payment that is next to be served came.
    fn next_since(&self) -> Option<Timestamp> {
        Some(self.lanes[self.turns.front()?][0].since)
    }

    fn push(&mut self, waiting: Waiting) {
        let lane = self.lanes.entry(waiting.origin).or_default();
        if lane.is_empty() {
            self.turns.push_back(waiting.origin);
        }
        self.cadence.note_payment(waiting.since);
        lane.push_back(waiting);
        self.waiting += 1;
    }

    fn remove(&mut self, origin: Origin) -> VecDeque<Waiting> {
        let lane = self.lanes.remove(&origin).unwrap_or_default();
        self.turns.retain(|&other| other != origin);
        self.waiting -= lane.len();
        lane
    }
}

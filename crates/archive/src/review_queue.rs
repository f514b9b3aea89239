//! The review queue: bundles with a payment whose fate is open, and when each is next to be reviewed.
//!
//! Nearly every bundle gets its quorum and leaves before it is due. One that stays has votes in other bundles, or
//! rivals, or is stuck. A new stamp always brings its bundle back and makes it due soon, so no vote goes
//! uncounted. Between stamps a bundle waits as long as it has been open, since rivals' votes can kill it meanwhile, or
//! until the proposer wants to see it again.
//!
//! Those that are due take [`Turns`], so what liars stamp delays no other bundle for long.
//!
//! An outage can leave any number open. They are the *backlog*, and come up in a queue of their own, so that no new payment
//! waits behind them. The review queue is bounded. What does not fit is *parked* on disk, and
//! reviewed in passes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallyline_protocol::{PROMISED, Timestamp};

use crate::address::Address;
use crate::turns::{Sponsors, Turns};

/// Some twenty megabytes.
const ROOM: usize = 1 << 16;
/// Longer than a healthy bundle takes to gather its stamps.
const SHORTEST_WAIT: Duration = Duration::from_millis(200);
/// Between two reviews of a bundle, and between two passes over the parked.
const LONGEST_WAIT: Duration = Duration::from_secs(50);
/// The time allowed for each parked bundle of a pass, and how many may be made up for at once.
const PASS_STEP: Duration = Duration::from_millis(1);
const PASS_BURST: u32 = 50;
/// Ordinary reviews end a backlog of so many bundles sooner than lots, which may wait for a turn.
const SMALL_BACKLOG: usize = 32;

/// Times are on any steady clock.
pub(crate) struct ReviewQueue {
    /// How many bundles make it crowded.
    pub room: usize,
    /// When the pass over the parked bundles goes on, and from where.
    pass: (Duration, Address),
    /// The bundles that were open when a quorum came back, and have not been looked at since, the oldest last.
    sweep: Vec<Address>,
    /// When that was, and the same by the logs. Bundles of payments from before are of the backlog.
    quorum_since: Option<(Duration, Timestamp)>,
    is_backlog_large: bool,
    /// Those of them that are due, and the other bundles that are.
    backlog: Turns<Address>,
    due: Turns<Address>,
    schedules: BTreeMap<Address, Schedule>,
    /// The bundles that are in neither, by when they are due.
    queue: BTreeSet<(Duration, Address)>,
}

#[derive(Clone, Copy)]
struct Schedule {
    due: Duration,
    since: Duration,
    issued_at: Timestamp,
    sponsors: Sponsors,
    /// Whether it has had a stamp since it last came up, and since a quorum came back, or has a lot under way.
    has_news: bool,
}

impl ReviewQueue {
    pub fn new() -> Self {
        Self {
            room: ROOM,
            pass: Default::default(),
            sweep: Vec::new(),
            quorum_since: None,
            is_backlog_large: false,
            backlog: Turns::default(),
            due: Turns::default(),
            schedules: BTreeMap::new(),
            queue: BTreeSet::new(),
        }
    }

    pub fn holds(&self, bundle: Address) -> bool {
        self.schedules.contains_key(&bundle)
    }

    pub fn len(&self) -> usize {
        self.schedules.len()
    }

    /// Whether reviewing must now come before taking more records.
    pub fn is_full(&self) -> bool {
        self.len() > self.room.saturating_mul(2)
    }

    /// How long the first bundle in the common queue has been due.
    pub fn lag(&self, now: Duration) -> Duration {
        let first = self.due.first_common().map(|bundle| self.schedules[&bundle].due);
        first
            .or(self.queue.first().map(|&(due, _)| due))
            .map_or(Duration::ZERO, |due| now.saturating_sub(due))
    }

    pub fn bundles(&self) -> Vec<Address> {
        self.schedules.keys().copied().collect()
    }

    /// The first bundle that it holds from this address on.
    pub fn first_from(&self, address: Address) -> Option<Address> {
        self.schedules.range(address..).next().map(|(&bundle, _)| bundle)
    }

    /// A bundle with open payments, the newest `issued_at` this time, got a stamp.
    pub fn handle_stamp(&mut self, bundle: Address, issued_at: Timestamp, sponsors: Sponsors, now: Duration) {
        let due = now + SHORTEST_WAIT;
        let Some(schedule) = self.schedules.get_mut(&bundle) else {
            return self.schedule(bundle, Schedule { due, since: now, issued_at, sponsors, has_news: false });
        };
        (schedule.sponsors, schedule.has_news) = (sponsors, true);
        if self.due.holds(bundle) || self.backlog.holds(bundle) {
            self.backlog.remove(bundle);
            self.due.push(bundle, sponsors);
        }
        self.bring_forward(bundle, due);
    }

    /// Has a bundle come up by `due`, if it is held.
    pub fn bring_forward(&mut self, bundle: Address, due: Duration) {
        if let Some(&schedule) = self.schedules.get(&bundle).filter(|schedule| schedule.due > due)
            && self.queue.contains(&(schedule.due, bundle))
        {
            self.close(bundle);
            self.schedule(bundle, Schedule { due, ..schedule });
        }
    }

    /// The same for a lot that is under way. It goes before the rest of the backlog, while validators still know its payments.
    pub fn continue_at(&mut self, bundle: Address, due: Duration) {
        self.schedules.entry(bundle).and_modify(|schedule| schedule.has_news = true);
        self.bring_forward(bundle, due);
    }

    /// Since when a bundle has been open. One that is not held is old.
    pub fn since(&self, bundle: Address) -> Duration {
        self.schedules.get(&bundle).map_or(Duration::ZERO, |schedule| schedule.since)
    }

    /// A quorum is back. Every bundle comes up once more, through [`Self::poll_sweep`] or as a parked one. Each of
    /// the `archives` starts at another point, so that they share the work.
    pub fn begin_sweep(&mut self, now: Duration, me: usize, archives: usize) {
        (self.quorum_since, self.pass) = (Some((now, Timestamp::ZERO)), Default::default());
        self.sweep = self.schedules.keys().rev().copied().collect();
        self.schedules.values_mut().for_each(|schedule| schedule.has_news = false);
        self.is_backlog_large = self.sweep.len() > SMALL_BACKLOG;
        self.sweep.rotate_right(self.schedules.len() * me / archives.max(1));
    }

    /// Takes the time that a quorum of the logs has passed. It lags at first, since their records are still on the way.
    pub fn handle_log_time(&mut self, time: Timestamp, now: Duration) {
        if let Some((back_at, since)) = &mut self.quorum_since {
            *since = (time - now.saturating_sub(*back_at)).max(*since);
        }
    }

    /// Whether a bundle with this newest payment is one of many that the last outage left.
    pub fn is_of_a_large_backlog(&self, issued_at: Timestamp) -> bool {
        self.is_backlog_large && self.is_of_the_backlog(issued_at)
    }

    fn is_of_the_backlog(&self, issued_at: Timestamp) -> bool {
        self.quorum_since.is_some_and(|(_, since)| issued_at + PROMISED < since)
    }

    /// The next bundle of the backlog that is due.
    pub fn poll_backlog(&mut self, now: Duration) -> Option<Address> {
        let bundle = self.backlog.pop(|_| true)?;
        Some(self.come_up(bundle, now))
    }

    pub fn poll_sweep(&mut self) -> Option<Address> {
        std::iter::from_fn(|| self.sweep.pop()).find(|bundle| self.schedules.contains_key(bundle))
    }

    /// A bundle has no open payments left.
    pub fn close(&mut self, bundle: Address) {
        if let Some(schedule) = self.schedules.remove(&bundle) {
            self.queue.remove(&(schedule.due, bundle));
            self.due.remove(bundle);
            self.backlog.remove(bundle);
        }
    }

    /// The next bundle that is due, and need not wait with the backlog.
    pub fn poll_due(&mut self, now: Duration) -> Option<Address> {
        while let Some(&(_, bundle)) = self.queue.first().filter(|&&(due, _)| due <= now) {
            self.queue.pop_first();
            self.due.push(bundle, self.schedules[&bundle].sponsors);
        }
        loop {
            let bundle = self.due.pop(|_| true)?;
            let Schedule { issued_at, sponsors, has_news, .. } = self.schedules[&bundle];
            // A bundle with new votes may have ended. Finding that out sends nothing, so it need not wait behind the backlog.
            if !self.is_of_the_backlog(issued_at) || (has_news && self.is_backlog_large) {
                return Some(self.come_up(bundle, now));
            }
            self.backlog.push(bundle, sponsors);
        }
    }

    /// It comes up again unless it is closed; if it is no longer held, park it. None is parked before its payments are due to
    /// be sent again.
    fn come_up(&mut self, bundle: Address, now: Duration) -> Address {
        let schedule = self.schedules[&bundle];
        let age = now.saturating_sub(schedule.since);
        self.close(bundle);
        if self.len() < self.room || age < PROMISED {
            self.schedule(
                bundle,
                Schedule { due: now + age.clamp(SHORTEST_WAIT, LONGEST_WAIT), has_news: false, ..schedule },
            );
        }
        bundle
    }

    /// Where to look for the next parked bundle, if that is due.
    pub fn poll_parked(&self, now: Duration) -> Option<Address> {
        let (due, from) = self.pass;
        (due <= now).then_some(from)
    }

    /// The parked bundle that was found there. Without one, the pass is over.
    pub fn handle_parked(&mut self, bundle: Option<Address>, now: Duration) {
        let due = self.pass.0.max(now.saturating_sub(PASS_STEP * PASS_BURST)) + PASS_STEP;
        self.pass = bundle.map_or((now + LONGEST_WAIT, Address(0)), |bundle| (due, Address(bundle.0 + 1)));
    }

    fn schedule(&mut self, bundle: Address, schedule: Schedule) {
        self.schedules.insert(bundle, schedule);
        self.queue.insert((schedule.due, bundle));
    }
}

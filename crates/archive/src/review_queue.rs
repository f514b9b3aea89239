//! The review queue: bundles with a payment whose fate is open, and when each is next to be reviewed.
//!
//! Nearly every bundle gets its quorum and leaves before it is due. One that stays has votes in other bundles, or
//! rivals, or is stuck. A new stamp always brings its bundle back and makes it due soon, so no vote goes
//! uncounted. Between stamps a bundle waits as long as it has been open, since rivals' votes can kill it meanwhile, or
//! until its pending payments are due to be sent again.
//!
//! Contested payments stay open for ever, so the review queue is bounded. What does not fit is *parked* on disk, and
//! reviewed in rounds.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallyline_protocol::Timestamp;
use tallyline_reader::Backoff;

use crate::address::Address;

/// Some ten megabytes.
const ROOM: usize = 1 << 16;
/// Longer than a healthy bundle takes to gather its stamps.
const SHORTEST_WAIT: Duration = Duration::from_millis(200);
/// Between two reviews of a bundle, and between two rounds of the parked.
const LONGEST_WAIT: Duration = Duration::from_secs(50);
/// The time allowed for each parked bundle of a round, and how many may be made up for at once.
const ROUND_STEP: Duration = Duration::from_millis(1);
const ROUND_BURST: u32 = 50;

/// Times are on any steady clock.
pub(crate) struct ReviewQueue {
    /// How many bundles make it crowded.
    pub room: usize,
    /// When the round of the parked bundles goes on, and from where.
    round: (Duration, Address),
    schedules: BTreeMap<Address, Schedule>,
    queue: BTreeSet<(Duration, Address)>,
}

#[derive(Clone, Copy)]
struct Schedule {
    due: Duration,
    backoff: Backoff,
}

impl ReviewQueue {
    pub fn new() -> Self {
        Self { room: ROOM, round: Default::default(), schedules: BTreeMap::new(), queue: BTreeSet::new() }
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

    /// How long the first bundle in line has been due.
    pub fn lag(&self, now: Duration) -> Duration {
        self.queue.first().map_or(Duration::ZERO, |&(due, _)| now.saturating_sub(due))
    }

    pub fn bundles(&self) -> Vec<Address> {
        self.schedules.keys().copied().collect()
    }

    /// A bundle with open payments got a stamp.
    pub fn handle_stamp(&mut self, bundle: Address, now: Duration) {
        let schedule = self.schedules.get(&bundle).copied();
        if schedule.is_none_or(|schedule| schedule.due > now + SHORTEST_WAIT) {
            self.close(bundle);
            let backoff = schedule.map_or(Backoff::new(Timestamp::ZERO + now), |schedule| schedule.backoff);
            self.schedule(bundle, Schedule { due: now + SHORTEST_WAIT, backoff });
        }
    }

    /// A bundle has payments that more validators could vote for.
    pub fn handle_pending(&mut self, bundle: Address) {
        if let Some(&Schedule { due, backoff }) = self.schedules.get(&bundle) {
            self.close(bundle);
            self.schedule(bundle, Schedule { due: due.min(backoff.due().since(Timestamp::ZERO)), backoff });
        }
    }

    /// A bundle has no open payments left.
    pub fn close(&mut self, bundle: Address) {
        if let Some(schedule) = self.schedules.remove(&bundle) {
            self.queue.remove(&(schedule.due, bundle));
        }
    }

    /// The next bundle to review, and whether its pending payments are due to be sent again. It comes up again unless
    /// it is closed; if it is no longer held, park it. None is parked before it has been due to be sent.
    pub fn poll_due(&mut self, now: Duration) -> Option<(Address, bool)> {
        let &(_, bundle) = self.queue.first().filter(|&&(due, _)| due <= now)?;
        let (mut backoff, time) = (self.schedules[&bundle].backoff, Timestamp::ZERO + now);
        let resend = backoff.due() <= time;
        if resend {
            backoff.handle_sent(time);
        }
        self.close(bundle);
        if self.len() < self.room || !resend {
            self.schedule(
                bundle,
                Schedule { due: now + backoff.age(time).clamp(SHORTEST_WAIT, LONGEST_WAIT), backoff },
            );
        }
        Some((bundle, resend))
    }

    /// Where to look for the next parked bundle, if that is due.
    pub fn poll_round(&self, now: Duration) -> Option<Address> {
        let (due, from) = self.round;
        (due <= now).then_some(from)
    }

    /// The parked bundle that was found there. Without one, the round is over.
    pub fn handle_parked(&mut self, bundle: Option<Address>, now: Duration) {
        let due = self.round.0.max(now.saturating_sub(ROUND_STEP * ROUND_BURST)) + ROUND_STEP;
        self.round = bundle.map_or((now + LONGEST_WAIT, Address(0)), |bundle| (due, Address(bundle.0 + 1)));
    }

    fn schedule(&mut self, bundle: Address, schedule: Schedule) {
        self.schedules.insert(bundle, schedule);
        self.queue.insert((schedule.due, bundle));
    }
}

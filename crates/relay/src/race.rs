//! Choosing among ways to the validators, for a sender of many payments: a courier among its gateways, or an edge among its bundlers.
//!
//! A late way may be crowded, cut off or lying. Or the validators are slow, and then moving would gain nothing and copies would
//! multiply the load. Only a comparison can tell. So while a way is late, single new payments go by the others as *trials*.
//!
//! A way that one of those overtakes gets a limit on its unproved payments, which keeps it about as quick as the winner. Only what exceeds
//! the limit goes to the winner, so senders do not move in herds. A way that has meanwhile proved nothing has *stopped*: its payments are
//! sent again, and it starts over with one.

use std::collections::VecDeque;
use std::time::Duration;

use tallyline_protocol::{PROMISED, Timestamp};

use crate::cadence::Cadence;
use crate::timing::{LATE, OUTAGE, PROBE, Quickest, ROUND, SLACK};

/// Ways that differ by no more than this are equally good.
pub(crate) const MARGIN: Duration = Duration::from_millis(30);

/// The ways are numbered from zero. Only first attempts count, since a gateway may rightly keep others waiting.
#[derive(Debug)]
pub struct Race {
    ways: Vec<Way>,
    /// How long a payment may wait for its bundle on any of them.
    wait: Duration,
    spare: Option<usize>,
    quickest: Quickest,
    next_trial_at: Timestamp,
}

#[derive(Clone, Debug, Default)]
struct Way {
    /// Those that left after the newest that has a proof. Oldest first.
    unproved: VecDeque<Departure>,
    load: usize,
    /// When it last proved anything, and how long the newest first attempt took.
    proved_at: Timestamp,
    took: Duration,
    /// When it last showed that it has no room to spare.
    slow_at: Timestamp,
    detour: Option<Detour>,
}

#[derive(Clone, Copy, Debug)]
struct Departure {
    at: Timestamp,
    payments: usize,
    /// How many were unproved then, these included.
    load: usize,
}

#[derive(Clone, Copy, Debug)]
struct Detour {
    by: usize,
    /// Payments take it while the way has so many unproved, and in any case until `rests_until`.
    limit: usize,
    rests_until: Timestamp,
    taken_at: Timestamp,
}

impl Way {
    fn waited(&self, now: Timestamp) -> Duration {
        self.unproved.front().map_or(Duration::ZERO, |oldest| now.since(oldest.at))
    }

    /// What a payment takes here at least, not counting its `wait` for a bundle.
    fn delay(&self, now: Timestamp, wait: Duration) -> Duration {
        self.took.clamp(self.waited(now).saturating_sub(wait), self.waited(now))
    }

    fn is_full(&self, now: Timestamp) -> bool {
        self.detour.is_some_and(|detour| self.load >= detour.limit || now < detour.rests_until)
    }
}

impl Race {
    /// Among so many `ways`, each of which leads to one of so many `bundlers`.
    pub fn new(ways: usize, bundlers: usize) -> Self {
        Self {
            ways: vec![Way::default(); ways],
            wait: Cadence::new(bundlers).longest_wait(),
            spare: None,
            quickest: Quickest::default(),
            next_trial_at: Timestamp::ZERO,
        }
    }

    /// Makes one way the spare. It is tried only when all the others are overdue and none keeps the promise, and must beat them by a whole round trip.
    pub(crate) fn with_spare(self, way: usize) -> Self {
        Self { spare: Some(way), ..self }
    }

    /// Chooses the way for a first attempt that is meant for `home`, which is usually that one, and notes its departure.
    pub fn send(&mut self, now: Timestamp, home: usize, is_usable: impl Fn(usize) -> bool) -> usize {
        let mut way = self.follow(now, home, &is_usable);
        if now >= self.next_trial_at && self.is_late(now, way) {
            self.next_trial_at = now + SLACK;
            way = self.trial(now, home, is_usable).unwrap_or(way);
        }
        let Way { unproved, load, .. } = &mut self.ways[way];
        *load += 1;
        let earlier = unproved.pop_back_if(|newest| newest.at == now).map_or(0, |newest| newest.payments);
        unproved.push_back(Departure { at: now, payments: earlier + 1, load: *load });
        way
    }

    /// The way that takes payments in place of `home` now.
    pub(crate) fn follow(&mut self, now: Timestamp, home: usize, is_usable: impl Fn(usize) -> bool) -> usize {
        let (ways, mut way) = (self.ways.len(), home);
        for _ in 1..ways {
            let is_full = self.ways[way].is_full(now);
            // Do not follow a detour that has become slower than the way it avoids. That shows that the validators are full, so
            // moving gains nothing.
            let delay = |way: usize| self.ways[way].delay(now, self.wait);
            let is_worse = |it: Detour| it.limit > 1 && delay(it.by) > delay(way).max(self.late());
            if self.ways[way].detour.is_some_and(is_worse) {
                break;
            }
            let detour = &mut self.ways[way].detour;
            detour.take_if(|it| {
                !is_usable(it.by) || !is_full && it.limit > 1 && now.since(it.taken_at) > OUTAGE
            });
            let Some(detour) = detour.as_mut().filter(|it| is_full && it.by != home) else { break };
            (way, detour.taken_at) = (detour.by, now);
        }
        way
    }

    /// Whether any way takes so long that wallets send second copies.
    pub(crate) fn is_slow(&self, now: Timestamp) -> bool {
        self.ways.iter().any(|way| way.delay(now, self.wait) > self.late() + LATE / 2)
    }

    /// Whether no way has kept a payment for so long that it may have parked it.
    pub(crate) fn keeps_promise(&self, now: Timestamp) -> bool {
        self.ways.iter().all(|way| way.waited(now) < PROMISED - LATE)
    }

    /// Whether a way has been short of room or of a quorum at any time `since`. A copy there would not help a payment that left then.
    pub fn has_been_slow(&self, now: Timestamp, way: usize, since: Timestamp) -> bool {
        self.ways[way].slow_at >= since || self.ways[way].waited(now) > self.late()
    }

    /// A first attempt that left at `sent` is no longer expected from there.
    pub fn handle_closed(&mut self, way: usize, sent: Timestamp) {
        let Way { unproved, load, .. } = &mut self.ways[way];
        let Ok(at) = unproved.binary_search_by_key(&sent, |it| it.at) else { return };
        (unproved[at].payments, *load) = (unproved[at].payments - 1, *load - 1);
        if unproved[at].payments == 0 {
            unproved.remove(at);
        }
    }

    /// A way has turned a payment away for want of room.
    pub fn handle_busy(&mut self, now: Timestamp, way: usize) {
        self.ways[way].slow_at = now;
    }

    /// A way's link has begun or ended, so nothing is known of it.
    pub fn forget(&mut self, way: usize) {
        self.ways[way] = Way::default();
    }

    /// The `winner` has proved payments, of which the newest first attempt was `sent` then. Returns the ways that this shows to have stopped.
    pub fn handle_proof(&mut self, now: Timestamp, winner: usize, sent: Option<Timestamp>) -> Vec<usize> {
        let way = &mut self.ways[winner];
        way.proved_at = now;
        let Some((sent, took)) = sent.map(|sent| (sent, now.since(sent))) else { return Vec::new() };
        let proved = way.unproved.drain(..way.unproved.partition_point(|it| it.at <= sent));
        let Some(newest) = proved.inspect(|it| way.load -= it.payments).last() else { return Vec::new() };
        let counted = if self.spare == Some(winner) { took + ROUND } else { took };
        way.took = counted;
        if took > self.late() {
            self.ways[winner].slow_at = now;
        }
        if let Some(detour) = self.ways[winner].detour {
            let limit =
                detour.limit.max(1 + scaled(newest.load, self.ways[detour.by].took + MARGIN, counted));
            self.ways[winner].detour = Some(Detour { limit, rests_until: now, ..detour });
        }
        self.quickest.add(now, counted, OUTAGE);
        // Move nothing if even the winner was late. That shows a slow network more than a better way.
        if took > self.late() {
            return Vec::new();
        }
        // A loser's delay counts only for as long as the winner has been well, since the way that is back first after a stall is
        // no better than the rest.
        let (well_for, mut stopped) = (now.since(self.ways[winner].slow_at), Vec::new());
        for (loser, way) in self.ways.iter_mut().enumerate().filter(|&(it, _)| it != winner) {
            let delay = way.delay(now, self.wait).min(well_for);
            let Some(oldest) = way.unproved.front().filter(|_| delay > counted + MARGIN) else { continue };
            let limit = scaled(oldest.load, counted + MARGIN, delay).max(1);
            let detour = way.detour.insert(Detour { by: winner, limit, rests_until: now, taken_at: now });
            if way.proved_at < sent && delay > 2 * counted {
                (detour.limit, detour.rests_until) = (1, now + PROBE);
                (way.unproved, way.load) = Default::default();
                stopped.push(loser);
            }
        }
        stopped
    }

    /// The next way after `home` that has nothing to show yet.
    fn trial(&self, now: Timestamp, home: usize, is_usable: impl Fn(usize) -> bool) -> Option<usize> {
        let in_turn = (1..self.ways.len()).map(|step| (home + step) % self.ways.len());
        let mut open = in_turn.filter(|&it| is_usable(it) && !self.ways[it].is_full(now));
        let is_overdue = |it: usize| self.spare == Some(it) || self.ways[it].delay(now, self.wait) > LATE;
        // Do not try the spare while any other way serves. In an overload validators serve a new sender first, so the spare would
        // win, and every edge would cut bundles.
        let serves = |(it, way): (usize, &Way)| {
            self.spare != Some(it) && now.since(way.proved_at) < LATE && way.took < PROMISED
        };
        let needs_spare = !self.ways.iter().enumerate().any(serves)
            && open.clone().all(is_overdue)
            && (is_overdue(home) || self.ways[home].is_full(now));
        open.find(|&it| self.ways[it].load == 0 && (needs_spare || self.spare != Some(it)))
    }

    fn is_late(&self, now: Timestamp, way: usize) -> bool {
        self.ways[way].delay(now, self.wait) > (self.usual() + MARGIN).min(2 * ROUND)
    }

    fn late(&self) -> Duration {
        LATE.max(self.usual() * 3 / 2)
    }

    fn usual(&self) -> Duration {
        self.quickest.get().unwrap_or(2 * ROUND)
    }
}

/// The load that would take the time that is `aimed` for, if this `load` `took` so long.
fn scaled(load: usize, aimed: Duration, took: Duration) -> usize {
    (load as f64 * aimed.div_duration_f64(took.max(MARGIN))) as usize
}

//! Which route a payment takes: any that is connected, and has not fallen silent.
//!
//! Payments that travel together stay together, for they then share a frame, a bundle and a quorum of votes. If copies
//! scattered, the courier would have to verify the votes on nearly every bundle of every gateway.
//!
//! A lone payment has nothing to compare its gateway with, so the next one makes the comparison, at no cost in copies.

use std::time::Duration;

use tallyline_protocol::wire::LONGEST_BACKOFF;
use tallyline_protocol::{LEAST_COST, Timestamp};

use crate::delivery::CourierOptions;
use crate::retry;

/// A route that brings a lone payment's proof within this time is as good as any.
const PROMPT: Duration = Duration::from_millis(300);
/// For how long a route that took longer is passed over.
const REMEMBERED: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy, Debug, Default)]
struct Link {
    connected: bool,
    /// When it counts as silent, unless it is heard from first.
    heard_by: Option<Timestamp>,
    silent: bool,
    /// By how much the last lone payment that began here missed [`PROMPT`], and when.
    late_by: Duration,
    timed_at: Timestamp,
}

#[derive(Debug)]
pub(crate) struct Routes {
    /// The last resort has none, and is never chosen here.
    links: Vec<Link>,
    prefer: Vec<usize>,
    /// Whose turn it is. It moves with time and not with each payment, to keep payments together.
    turn: usize,
    turned_at: Timestamp,
    /// Whether the last word by any route was a refusal that is no [reason to wait](retry::is_reason_to_wait).
    is_turned_away: bool,
}

impl Routes {
    pub fn new(routes: usize, options: &CourierOptions) -> Self {
        let prefer = options.prefer.iter().copied().filter(|&route| route < routes).collect();
        let turn = (options.seed % routes.max(1) as u64) as usize;
        Self {
            links: vec![Link::default(); routes],
            prefer,
            turn,
            turned_at: Timestamp::ZERO,
            is_turned_away: false,
        }
    }

    pub fn connected(&self) -> usize {
        self.links.iter().filter(|link| link.connected).count()
    }

    pub fn is_connected(&self, route: usize) -> bool {
        self.links.get(route).is_some_and(|link| link.connected)
    }

    pub fn set_connected(&mut self, route: usize, connected: bool) {
        self.links[route] = Link { connected, ..Link::default() };
    }

    pub fn handle_sent(&mut self, now: Timestamp, route: usize) {
        self.links[route].heard_by.get_or_insert(now + retry::SILENCE);
    }

    pub fn handle_heard(&mut self, route: usize, is_reason_to_wait: bool) {
        if let Some(link) = self.links.get_mut(route) {
            (link.heard_by, link.silent, self.is_turned_away) = (None, false, !is_reason_to_wait);
        }
    }

    pub fn gives_reason_to_wait(&self, route: usize) -> bool {
        self.is_usable(route) && !self.is_turned_away
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.links.iter().filter(|link| !link.silent).filter_map(|link| link.heard_by).min()
    }

    /// A route that has just fallen silent.
    pub fn poll_silent(&mut self, now: Timestamp) -> Option<usize> {
        let route =
            self.links.iter().position(|link| !link.silent && link.heard_by.is_some_and(|by| by <= now))?;
        self.links[route].silent = true;
        Some(route)
    }

    /// The route for a new payment, which may name one.
    pub fn first(&mut self, now: Timestamp, named: Option<usize>) -> Option<usize> {
        let turn = self.turn(now);
        let preferred = (0..self.prefer.len()).map(|step| self.prefer[(turn + step) % self.prefer.len()]);
        let usable = named.into_iter().chain(preferred).find(|&route| self.is_usable(route));
        usable.or_else(|| self.spread(0, turn))
    }

    /// A lone payment that began at `first` has its proof from `route`, and `took` so long.
    ///
    /// A route that another has beaten is the slowest. But a copy that took a whole second has met an outage, which shows no route to be slow.
    pub fn handle_timed(&mut self, now: Timestamp, first: usize, route: usize, took: Duration) {
        let own = if route == first && took < retry::PROMISED { took } else { Duration::ZERO };
        let beaten = (took < retry::FIRST_DEADLINE + retry::PROMISED).then_some((first, Duration::MAX));
        for (route, took) in beaten.into_iter().chain([(route, own)]) {
            if let Some(link) = self.links.get_mut(route) {
                (link.late_by, link.timed_at) = (took.saturating_sub(PROMPT), now);
            }
        }
    }

    /// The route for a lone payment: from the `first` on, the next that has not been slow, or else the quickest.
    pub fn for_lone(&self, now: Timestamp, first: usize) -> usize {
        let in_turn = self.in_turn(first);
        let late_by =
            |it: Link| if now.since(it.timed_at) < REMEMBERED { it.late_by } else { Duration::ZERO };
        in_turn.filter(|&it| self.is_usable(it)).min_by_key(|&it| late_by(self.links[it])).unwrap_or(first)
    }

    /// The route after the one that a copy was `meant_for`. It is the one that the copy `took` only if there is no other.
    pub fn after(&self, meant_for: usize, took: usize) -> Option<usize> {
        self.starting_at(meant_for + 1, Some(took))
    }

    /// The route for one of so many `lost` first attempts, by its `rank` in age. Those that have probably shared a bundle go on together.
    pub fn instead_of(&self, dead: usize, rank: usize, lost: usize) -> Option<usize> {
        let usable = (0..self.links.len()).filter(|&route| self.is_usable(route)).count();
        self.spread(dead + 1, rank * usable.min(lost.div_ceil(LEAST_COST)) / lost)
    }

    /// The route for refused backlog whose first copies went by the route `first`. It changes with the clock and not with a
    /// payment's age, so such payments keep together.
    pub fn for_backlog(&self, now: Timestamp, first: usize) -> Option<usize> {
        self.starting_at(first + (now.0 / LONGEST_BACKOFF.as_micros() as u64) as usize, None)
    }

    /// The usable routes take equal turns. If a dead one's payments all went to its neighbour, that one would fall behind, since
    /// validators that are short of time give every gateway the same share.
    fn spread(&self, start: usize, turn: usize) -> Option<usize> {
        let mut usable = self.in_turn(start).filter(|&route| self.is_usable(route));
        let place = turn.checked_rem(usable.clone().count());
        place.and_then(|place| usable.nth(place)).or_else(|| self.starting_at(start + turn, None))
    }

    fn starting_at(&self, start: usize, last: Option<usize>) -> Option<usize> {
        let mut others = self.in_turn(start).filter(|&route| Some(route) != last && self.is_connected(route));
        let usable = others.clone().find(|&route| self.is_usable(route));
        usable.or_else(|| others.next()).or(last.filter(|&last| self.is_connected(last)))
    }

    fn in_turn(&self, start: usize) -> impl Iterator<Item = usize> + Clone + use<> {
        let routes = self.links.len();
        (0..routes).map(move |step| (start + step) % routes)
    }

    pub fn is_usable(&self, route: usize) -> bool {
        self.is_connected(route) && !self.links[route].silent
    }

    fn turn(&mut self, now: Timestamp) -> usize {
        let last = std::mem::replace(&mut self.turned_at, now);
        self.turn += usize::from(last != Timestamp::ZERO && last.0 / 1000 != now.0 / 1000);
        self.turn
    }
}

//! Which route a payment takes: any that is connected or can be dialled, and has not fallen silent.
//!
//! Payments that travel together stay together, for they then share a frame, a bundle and a quorum of votes. If copies
//! scattered, the courier would have to verify the votes on nearly every bundle of every gateway.
//!
//! A lone payment has nothing to compare its gateway with, so the next one makes the comparison, at no cost in copies.

use std::time::Duration;

use tallyline_protocol::wire::{Attempt, LONGEST_BACKOFF};
use tallyline_protocol::{LEAST_COST, Timestamp};

use tallyline_relay::ROUND;

use crate::delivery::{CourierOptions, Dialling};
use crate::dialler::{Dialler, LinkOrder};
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
    /// Absent if every route is kept connected.
    dialler: Option<Dialler>,
    /// Whose turn it is. It moves with time and not with each payment, to keep payments together. With a dialler it moves only to a route that works.
    turn: usize,
    /// How many routes to skip after one that is out of reach, so that its neighbour does not get all its payers.
    leap: usize,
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
            dialler: match options.dialling {
                Dialling::Always => None,
                Dialling::OnDemand { handshake } => Some(Dialler::new(handshake)),
            },
            turn,
            leap: (options.seed / routes.max(1) as u64) as usize,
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

    pub fn is_on_demand(&self) -> bool {
        self.dialler.is_some()
    }

    pub fn known_handshake(&self) -> Option<Duration> {
        self.dialler.as_ref()?.known_handshake()
    }

    /// How long a copy would wait for its link, if that had to be dialled.
    pub fn handshake(&self) -> Duration {
        self.dialler.as_ref().map_or(Duration::ZERO, Dialler::handshake)
    }

    /// By how much the round trip to a gateway exceeds the one that the retry rule allows for.
    pub fn distance(&self) -> Duration {
        (self.handshake() / 2).saturating_sub(ROUND)
    }

    pub fn handle_connected(&mut self, now: Timestamp, route: usize) {
        let Some(dialler) = &mut self.dialler else {
            return self.links[route] = Link { connected: true, ..Link::default() };
        };
        dialler.handle_connected(now, route);
        self.links[route] = Link { connected: true, heard_by: None, silent: false, ..self.links[route] };
        if !self.is_live(self.turn) {
            self.turn = route;
        }
    }

    pub fn handle_disconnected(&mut self, now: Timestamp, route: usize) {
        let Some(dialler) = &mut self.dialler else { return self.links[route] = Link::default() };
        self.links[route] = Link { connected: false, heard_by: None, silent: true, ..self.links[route] };
        if dialler.handle_disconnected(route) {
            self.dial_instead_of(now, route);
        }
    }

    /// A link that has been silent for seconds is replaced, since a gateway that was paused has had its kernel drop our bytes.
    pub fn needs_dialling(&self, route: usize, attempt: Attempt) -> bool {
        let Link { connected, silent, .. } = self.links[route];
        self.is_on_demand() && (!connected || silent && attempt == Attempt::Backlog)
    }

    /// Connects a route, unless that is under way.
    pub fn dial(&mut self, now: Timestamp, route: usize) {
        if self.dialler.as_mut().is_some_and(|it| it.dial(now, route)) {
            self.await_link(now, route);
        }
    }

    /// Payments that the `failed` route never saw share no bundle, so their wallets scatter.
    fn dial_instead_of(&mut self, now: Timestamp, failed: usize) {
        let is_free = |&it: &usize| it != failed && !self.is_connected(it) && !self.is_dialling(it);
        let free = self.in_turn(failed).filter(is_free);
        let untried = free.clone().filter(|&it| self.is_usable(it));
        let next = untried.clone().nth(self.leap % untried.count().max(1));
        let turn = next.or(free.clone().next()).filter(|_| self.turn == failed);
        self.turn = turn.unwrap_or(self.turn);
        if let Some(next) =
            next.filter(|&it| self.dialler.as_mut().is_some_and(|by| by.dial_instead(now, it)))
        {
            self.await_link(now, next);
        }
    }

    fn await_link(&mut self, now: Timestamp, route: usize) {
        let heard_by = Some(now + self.handshake() + self.distance() + retry::SILENCE);
        self.links[route] = Link { connected: false, heard_by, silent: false, ..self.links[route] };
    }

    fn is_dialling(&self, route: usize) -> bool {
        self.dialler.as_ref().is_some_and(|it| it.is_dialling(route))
    }

    /// Gives up the attempts to connect that are under way.
    pub fn stop_dialling(&mut self) {
        let ended = self.dialler.as_mut().map(|it| it.hang_up(|route| self.links[route].connected));
        ended.into_iter().flatten().for_each(|route| self.links[route].heard_by = None);
    }

    /// Hangs up on every other route, and gives each a new chance. By default it keeps the one that new payments take.
    pub fn keep_only(&mut self, kept: Option<usize>) {
        if self.is_on_demand() {
            self.turn = kept.filter(|&it| it < self.links.len()).unwrap_or(self.turn);
            self.hang_up(Some(self.turn));
        }
    }

    /// The same, but it may keep none.
    pub fn hang_up(&mut self, kept: Option<usize>) {
        let Some(dialler) = &mut self.dialler else { return };
        dialler.hang_up(|route| Some(route) == kept);
        for (_, link) in self.links.iter_mut().enumerate().filter(|&(route, _)| Some(route) != kept) {
            *link = Link { connected: false, heard_by: None, silent: false, ..*link };
        }
    }

    pub fn poll_order(&mut self) -> Option<LinkOrder> {
        self.dialler.as_mut()?.poll_order()
    }

    pub fn handle_sent(&mut self, now: Timestamp, route: usize) {
        let heard_by = now + self.handshake() / 2 + retry::SILENCE;
        self.links[route].heard_by.get_or_insert(heard_by);
    }

    pub fn handle_heard(&mut self, route: usize, is_reason_to_wait: bool) {
        if let Some(link) = self.links.get_mut(route) {
            (link.heard_by, link.silent, self.is_turned_away) = (None, false, !is_reason_to_wait);
        }
    }

    pub fn gives_reason_to_wait(&self, route: usize) -> bool {
        // A route that has yet to be dialled says nothing, so the others are asked.
        let is_live = match self.is_connected(route) {
            true => self.is_live(route),
            false => self.in_turn(route).any(|it| self.is_live(it)),
        };
        is_live && !self.is_turned_away
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        self.links.iter().filter(|link| !link.silent).filter_map(|link| link.heard_by).min()
    }

    /// A route that has just fallen silent. If it was being dialled and no other works, another is dialled beside it.
    pub fn poll_silent(&mut self, now: Timestamp) -> Option<usize> {
        let route =
            self.links.iter().position(|link| !link.silent && link.heard_by.is_some_and(|by| by <= now))?;
        self.links[route].silent = true;
        if self.is_dialling(route) && !self.in_turn(route).any(|it| self.is_live(it)) {
            self.dial_instead_of(now, route);
        }
        Some(route)
    }

    /// The route for a new payment, which may name one.
    pub fn first(&mut self, now: Timestamp, named: Option<usize>) -> Option<usize> {
        if self.is_on_demand() {
            let begun = self.in_turn(self.turn).filter(|&it| self.is_connected(it) || self.is_dialling(it));
            let usable = named.into_iter().chain(begun).find(|&route| self.is_usable(route));
            return usable.or_else(|| self.starting_at(self.turn, None));
        }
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
        let mut others = self.in_turn(start).filter(|&route| Some(route) != last && self.is_open(route));
        let usable = others.clone().find(|&route| self.is_usable(route));
        usable.or_else(|| others.next()).or(last.filter(|&last| self.is_open(last)))
    }

    fn in_turn(&self, start: usize) -> impl Iterator<Item = usize> + Clone + use<> {
        let routes = self.links.len();
        (0..routes).map(move |step| (start + step) % routes)
    }

    /// Whether a route is connected, or can be.
    fn is_open(&self, route: usize) -> bool {
        self.links.get(route).is_some_and(|link| link.connected || self.is_on_demand())
    }

    pub fn is_usable(&self, route: usize) -> bool {
        self.is_open(route) && !self.links[route].silent
    }

    /// Whether a route is usable without being dialled.
    pub fn is_live(&self, route: usize) -> bool {
        self.is_connected(route) && !self.links[route].silent
    }

    fn turn(&mut self, now: Timestamp) -> usize {
        let last = std::mem::replace(&mut self.turned_at, now);
        self.turn += usize::from(last != Timestamp::ZERO && last.0 / 1000 != now.0 / 1000);
        self.turn
    }
}

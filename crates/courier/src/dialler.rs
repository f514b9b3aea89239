//! Which links a courier has, if it dials only on demand.
//!
//! A handshake costs a gateway and a phone more than the payment does. So such a courier has one link, dials another only for a copy
//! that must go elsewhere, and hangs up on the losers. How many gateways the network lists makes no difference.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tallyline_protocol::{PROMISED, Timestamp};
use tallyline_relay::{ROUND, SLACK};

use crate::retry::COPIES_IN_TIME;

/// What the courier's shell is to do about a route.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkOrder {
    /// Make one attempt to connect, in place of any earlier link or attempt.
    Dial(usize),
    /// End the link or the attempt, and report nothing more of it.
    HangUp(usize),
}

#[derive(Debug)]
pub(crate) struct Dialler {
    /// The routes that have been dialled and not hung up on, each with the start of its attempt while that is under way.
    lines: BTreeMap<usize, Option<Timestamp>>,
    /// How many more routes may be dialled in place of those that fail, before a copy asks again.
    spare: usize,
    handshake: Option<Duration>,
    orders: VecDeque<LinkOrder>,
}

impl Dialler {
    pub fn new(handshake: Option<Duration>) -> Self {
        Self { lines: BTreeMap::new(), spare: 0, handshake, orders: VecDeque::new() }
    }

    /// What it has measured or was told, if anything.
    pub fn known_handshake(&self) -> Option<Duration> {
        self.handshake
    }

    /// How long a new link takes, which is two round trips.
    pub fn handshake(&self) -> Duration {
        self.handshake.unwrap_or(2 * ROUND).min(PROMISED)
    }

    /// Dials a route that a copy needs. Says whether an attempt has begun.
    pub fn dial(&mut self, now: Timestamp, route: usize) -> bool {
        let under_way = self.lines.values().flatten().count();
        if self.is_dialling(route) || under_way == COPIES_IN_TIME {
            return false;
        }
        self.lines.insert(route, Some(now));
        self.orders.push_back(LinkOrder::Dial(route));
        self.spare = COPIES_IN_TIME - 1;
        true
    }

    /// The same in place of a route that has failed. So few are tried that a dead network is not dialled from end to end.
    pub fn dial_instead(&mut self, now: Timestamp, route: usize) -> bool {
        let Some(spare) = self.spare.checked_sub(1) else { return false };
        let has_begun = self.dial(now, route);
        self.spare = spare;
        has_begun
    }

    pub fn is_dialling(&self, route: usize) -> bool {
        self.lines.get(&route).is_some_and(Option::is_some)
    }

    /// The estimate falls at once and rises in steps, so that one slow or lying gateway cannot make later hedges late.
    pub fn handle_connected(&mut self, now: Timestamp, route: usize) {
        if let Some(took) = self.lines.insert(route, None).flatten().map(|began| now.since(began)) {
            self.handshake = Some(self.handshake.map_or(took, |usual| took.min(2 * usual + SLACK)));
        }
    }

    /// A link or an attempt has ended. Says whether it was an attempt.
    pub fn handle_disconnected(&mut self, route: usize) -> bool {
        self.lines.get_mut(&route).and_then(Option::take).is_some()
    }

    /// Hangs up on the routes that are not `kept`, and returns them.
    pub fn hang_up(&mut self, kept: impl Fn(usize) -> bool) -> Vec<usize> {
        let ended = Vec::from_iter(self.lines.extract_if(.., |&route, _| !kept(route)).map(|line| line.0));
        self.orders.extend(ended.iter().copied().map(LinkOrder::HangUp));
        ended
    }

    pub fn poll_order(&mut self) -> Option<LinkOrder> {
        self.orders.pop_front()
    }
}

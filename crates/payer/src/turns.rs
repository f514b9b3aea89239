//! Taking turns with another device of the same key.
//!
//! A payment must know all that lies below it, so a device that pays without a pause beats a slower one every time. The loser
//! gets no yes, and the winner never hears of it. A cancel needs no such knowledge. So the loser *knocks*: it cancels one point
//! that the winner has yet to reach, and the winner pauses when it gets there. Nothing here bears on safety, and none of it is saved.

use std::time::Duration;

use tallyline_protocol::{Offset, Reference, Terms, Timestamp};

/// A knock's reference is this byte, and the number of seconds that it asks for.
const KNOCK: u8 = 0xfb;
const SHORTEST_TURN_S: u8 = 2;
const LONGEST_TURN_S: u8 = 10;
/// A device knocks once it has lost so many claims in a row.
const LOSSES: u32 = 4;
/// So many are enough after a knock, or if they have taken [`SLOW`]. One loss shows only that the device was out of date.
const FEWEST_LOSSES: u32 = 2;
const SLOW: Duration = Duration::from_secs(3);
/// After so long with no turn wanted, its losses say nothing of who is paying now. Nor does a knock after so long with nothing paid.
const LATELY: Duration = Duration::from_secs(30);
/// A knock lies so many of the other device's strides ahead.
const STRIDES: u64 = 2;

/// Times are steady.
#[derive(Clone, Debug, Default)]
pub(crate) struct Turns {
    /// Until when it leaves the line to a device that has knocked.
    pub given_until: Option<Timestamp>,
    /// When it last wanted a turn.
    wanted_at: Timestamp,
    streak: Option<Streak>,
    /// Where the highest knock that it has seen or signed ends.
    heard_to: Offset,
    approach: Option<Approach>,
}

/// The claims since its last win. A claim is a run, a note or a restore's probe.
#[derive(Clone, Copy, Debug)]
struct Streak {
    claims: u32,
    /// From when [`FEWEST_LOSSES`] are enough.
    slow_from: Timestamp,
    /// When it made the last, and what the account had spent by then.
    at: Timestamp,
    spent: u64,
}

/// The other device is on its way to this one's knock.
#[derive(Clone, Copy, Debug)]
struct Approach {
    first: Knock,
    /// The point of the newest knock, which is the first or lies below it.
    newest: Offset,
    /// How many strides ahead a nearer knock would lie.
    strides: u64,
    /// What the account had spent at the last list, and how much of that since the list before.
    spent: u64,
    stride: u64,
}

/// A point to cancel.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Knock {
    pub point: Offset,
    pub reference: Reference,
}

/// The length of the turn that these terms ask for, if they are a knock's.
pub(crate) fn seconds_asked(terms: &Terms) -> Option<u8> {
    let &[KNOCK, seconds] = terms.reference.as_bytes() else { return None };
    terms.is_self_payment().then_some(seconds)
}

impl Turns {
    /// Some task waits for its turn.
    pub fn handle_want(&mut self, now: Timestamp) {
        if now.since(std::mem::replace(&mut self.wanted_at, now)) >= LATELY {
            (self.streak, self.approach) = (None, None);
        }
    }

    /// It is about to claim the points from `known`. Returns the knock to sign instead, if one is due. The points below that may
    /// have to be cancelled, so they take at most half of the `room` that the allowance has beyond the claim.
    pub fn handle_claim(&mut self, now: Timestamp, known: Offset, spent: u64, room: u64) -> Option<Knock> {
        let new = Streak { claims: 0, slow_from: now + SLOW, at: now, spent };
        let lost = self.streak.filter(|it| it.spent < spent).unwrap_or(new);
        if room == 0 || lost.claims < if now < lost.slow_from { LOSSES } else { FEWEST_LOSSES } {
            self.streak = Some(Streak { claims: lost.claims + 1, slow_from: lost.slow_from, ..new });
            return None;
        }
        self.streak = Some(Streak { claims: 0, slow_from: now, ..lost });
        // A turn must hold the end of a lost try, a sweep and a run.
        let took = now.since(lost.at);
        let seconds = (3 * took).as_secs() + u64::from(SHORTEST_TURN_S);
        let reference = [KNOCK, seconds.min(LONGEST_TURN_S.into()) as u8];
        // A try that lasted through an outage counts only for its last part.
        let stride =
            (u128::from(spent - lost.spent) * LATELY.as_millis() / took.max(LATELY).as_millis()) as u64;
        let point = Offset(known.0 + stride.saturating_mul(STRIDES).min(room / 2));
        let first = Knock { point, reference: Reference::new(&reference).expect("it has two bytes") };
        self.approach = Some(Approach { first, newest: point, strides: STRIDES, spent, stride: 0 });
        self.heard_to = Offset(point.0 + 1);
        Some(first)
    }

    /// A payment that was signed here is confirmed. A sweep or a knock is no claim.
    pub fn handle_confirmed(&mut self, terms: &Terms) {
        if !terms.is_self_payment() || (terms.reference != Reference::EMPTY && seconds_asked(terms).is_none())
        {
            self.handle_win();
        }
    }

    /// A claim that was made here has succeeded.
    pub fn handle_win(&mut self) {
        self.streak = None;
    }

    /// After each list: whether the other device still nears this one's knock. A sweep would only lose to it.
    pub fn poll_approach(&mut self, known: Offset, spent: u64) -> bool {
        let going_on = self.approach.filter(|it| known < it.first.point);
        self.approach = going_on.map(|it| Approach { spent, stride: spent.saturating_sub(it.spent), ..it });
        self.approach.is_some_and(|it| it.stride > 0)
    }

    /// A nearer knock, if the other device has slowed so much that it would take long to reach those that there are.
    pub fn poll_nearer(&mut self, known: Offset) -> Option<Knock> {
        let it = self.approach.as_mut()?;
        // A knock that the other device has passed came too late, so the next goes further ahead.
        let (next, strides) = if known <= it.newest {
            (it.newest, it.strides)
        } else {
            (it.first.point, it.strides.saturating_mul(2))
        };
        let lead = std::mem::take(&mut it.stride).saturating_mul(strides);
        if lead == 0 || lead >= next.0.saturating_sub(known.0) / 8 {
            return None;
        }
        (it.newest, it.strides) = (Offset(known.0 + lead), strides);
        Some(Knock { point: it.newest, ..it.first })
    }

    /// A gateway or an archive has shown this payment of the account's. It and the newest transfer are at least `idle` old.
    pub fn handle_seen(&mut self, now: Timestamp, terms: &Terms, idle: Duration) {
        if let Some(seconds) = seconds_asked(terms)
            && terms.offset >= self.heard_to
        {
            self.heard_to = terms.range().end;
            if idle < LATELY {
                self.given_until = Some(now + Duration::from_secs(seconds.min(LONGEST_TURN_S).into()));
            }
        } else if !terms.is_self_payment() && terms.known >= self.heard_to {
            // Somebody has had the turn.
            self.given_until = None;
        }
    }
}

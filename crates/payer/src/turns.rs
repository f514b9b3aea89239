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
/// A device knocks once it has lost so many runs in a row, and then after every second one.
const LOSSES: u32 = 4;
/// A run that is older than this says nothing of who is paying now.
const LATELY: Duration = Duration::from_secs(30);

/// Times are steady.
#[derive(Clone, Debug, Default)]
pub(crate) struct Turns {
    /// Until when it leaves the line to a device that has knocked.
    pub given_until: Option<Timestamp>,
    /// When it signed its last run, unless that was confirmed, and what the account had spent by then.
    last_run: Option<(Timestamp, u64)>,
    /// How many runs in a row it had lost before that one.
    losses: u32,
    /// Where the highest knock that it has seen or signed ends.
    heard_to: Offset,
    /// Its own knock's point while the other device is on its way there, and what the account had spent at the last list.
    approach: Option<(Offset, u64)>,
}

impl Turns {
    pub fn handle_run(&mut self, now: Timestamp, spent: u64) {
        self.losses = if self.overtaken(now, spent).is_some() { self.losses + 1 } else { 0 };
        self.last_run = Some((now, spent));
    }

    /// A transfer that was signed here is confirmed.
    pub fn handle_win(&mut self) {
        self.last_run = None;
    }

    /// If a knock is due: how far above the first unsettled point to put it, and its reference. The points in between may have to
    /// be cancelled, so they take at most half of the `room` that the allowance has beyond the bills.
    pub fn poll_knock(&mut self, now: Timestamp, spent: u64, room: u64) -> Option<(u64, Reference)> {
        let (took, stride) = self.overtaken(now, spent).filter(|_| self.losses + 1 >= LOSSES && room > 0)?;
        self.losses = LOSSES - 3;
        // A turn must hold the end of a lost try, a sweep and a run.
        let seconds = ((3 * took).as_secs() + u64::from(SHORTEST_TURN_S)).min(LONGEST_TURN_S.into()) as u8;
        Some((
            stride.saturating_mul(2).min(room / 2),
            Reference::new(&[KNOCK, seconds]).expect("it has two bytes"),
        ))
    }

    pub fn handle_knock(&mut self, point: Offset, spent: u64) {
        (self.approach, self.heard_to) = (Some((point, spent)), Offset(point.0 + 1));
    }

    /// After each list: whether the other device still nears this one's knock. A sweep would only lose to it.
    pub fn poll_approach(&mut self, known: Offset, spent: u64) -> bool {
        let going_on = self.approach.filter(|&(point, before)| known < point && before < spent);
        self.approach = going_on.map(|(point, _)| (point, spent));
        self.approach.is_some()
    }

    /// A gateway or an archive has shown this payment of the account's.
    pub fn handle_seen(&mut self, now: Timestamp, terms: &Terms) {
        if let &[KNOCK, seconds] = terms.reference.as_bytes()
            && terms.is_self_payment()
            && terms.offset >= self.heard_to
        {
            self.heard_to = terms.range().end;
            self.given_until = Some(now + Duration::from_secs(seconds.min(LONGEST_TURN_S).into()));
        } else if !terms.is_self_payment() && terms.known >= self.heard_to {
            // Somebody has had the turn.
            self.given_until = None;
        }
    }

    /// If others have paid since its last run: how long ago that run was, and how much they have spent.
    fn overtaken(&self, now: Timestamp, spent: u64) -> Option<(Duration, u64)> {
        let (at, before) = self.last_run.filter(|&(at, before)| now.since(at) < LATELY && before < spent)?;
        Some((now.since(at), spent - before))
    }
}

//! Listing payments, confirming them, and narrowing their ranges.
//!
//! Every range worked out here is true for good, so a payment's range is the intersection of all that it has
//! been given, and only ever narrows. The first of them is "no earlier than the past-perfect point when it
//! was listed": until then it had no vote, or the point was being held back for it.

use tallyline_protocol::{Sway, Timestamp};

use super::View;
use super::entry::Phase;
use super::heads::Heads;
use super::memory::{EntryKey, Memory, TallyKey};
use crate::Event;

/// What the votes held say: the confirmed timestamp if they are a quorum, and the range.
pub(super) type Bounds = (Option<Timestamp>, Sway);

/// Works out bounds for the residents of one bundle, once for all those whose votes are the same.
#[derive(Default)]
pub(super) struct Reckoner {
    /// The horizon that `heads` and `typical` are for.
    horizon: Option<Option<Timestamp>>,
    heads: Vec<Timestamp>,
    typical: Option<Bounds>,
}

impl Reckoner {
    pub(super) fn bounds(&mut self, memory: &Memory, heads: &Heads, key: EntryKey) -> Bounds {
        let (entry, quorum) = (&memory[key], memory.network.quorum());
        if self.horizon.replace(entry.horizon) != Some(entry.horizon) {
            let none = || vec![Timestamp::ZERO; quorum.validators()];
            (self.heads, self.typical) = (entry.horizon.map_or_else(none, |above| heads.usable(above)), None);
        }
        let reckon = || {
            let votes = memory.votes(key);
            (quorum.confirmed(&votes), quorum.sway(&votes, &self.heads))
        };
        let (timestamp, sway) =
            if memory.is_typical(key) { *self.typical.get_or_insert_with(reckon) } else { reckon() };
        (timestamp, entry.sway.narrowed_by(&sway))
    }
}

impl View {
    /// Goes through every bundle whose payments have gained votes.
    pub(super) fn list_and_confirm(&mut self, now: Timestamp) {
        self.heads.state_horizon(&mut self.report);
        for key in std::mem::take(&mut self.changed) {
            let mut reckoner = Reckoner::default();
            let mut open = std::mem::take(&mut self.memory[key].open);
            open.retain(|&position| {
                let entry =
                    self.memory[key].residents[usize::from(position)].expect("only residents are open");
                self.advance(entry, &mut reckoner);
                !self.memory[entry].phase.is_decided()
            });
            let tally = &mut self.memory[key];
            (tally.open, tally.changed) = (open, false);
            if tally.stampers > 0 {
                tally.stamped_at.get_or_insert(self.heads.clock());
            }
            if !std::mem::replace(&mut tally.in_review, true) {
                self.reviews.push_back((now + self.options.review_after, tally.root));
            }
        }
    }

    fn advance(&mut self, key: EntryKey, reckoner: &mut Reckoner) {
        let votes = self.memory.votes_at_most(key);
        if self.memory[key].phase == Phase::Unlisted && votes > 0 {
            self.list(key);
        }
        if self.memory[key].phase.is_waiting()
            && votes >= self.network.quorum().size()
            && let (Some(timestamp), sway) = reckoner.bounds(&self.memory, &self.heads, key)
        {
            let entry = &mut self.memory[key];
            (entry.phase, entry.timestamp, entry.sway) = (Phase::Confirmed, timestamp, sway);
            self.report.push(Event::Confirmed(self.memory.seen(key), self.memory[key].timing()));
        }
    }

    fn list(&mut self, key: EntryKey) {
        let (seen, horizon) = (self.memory.seen(key), self.heads.horizon());
        let entry = &mut self.memory[key];
        entry.phase = Phase::Pending;
        // A horizon of zero means that nothing was missed, even for a payment dated zero.
        let is_above = seen.payment().terms.issued_at > horizon || horizon == Timestamp::ZERO;
        if is_above && !self.forgetting.has_forgotten(&entry.id) {
            (entry.horizon, entry.sway.min) = (Some(horizon), self.heads.reported());
            self.report.push(Event::Pending(seen));
        }
    }

    /// Reports the confirmed residents whose ranges have narrowed.
    pub(super) fn narrow(&mut self, key: TallyKey) {
        let mut reckoner = Reckoner::default();
        for index in 0..self.memory[key].residents.len() {
            let Some(resident) = self.memory[key].residents[index] else { continue };
            if self.memory[resident].phase == Phase::Confirmed
                && let (Some(timestamp), sway) = reckoner.bounds(&self.memory, &self.heads, resident)
                && sway != self.memory[resident].sway
            {
                let entry = &mut self.memory[resident];
                (entry.timestamp, entry.sway) = (timestamp, sway);
                self.report.push(Event::Narrowed(self.memory.seen(resident), self.memory[resident].timing()));
            }
        }
    }
}

//! Listing payments, confirming them, and narrowing their ranges.
//!
//! Every range worked out here is true for good, so a payment's range is the intersection of all that it has
//! been given, and only ever narrows. The first of them is "no earlier than the past-perfect point when it
//! was listed": until then it had no vote, or the point was being held back for it.

use tallyline_protocol::Timestamp;

use super::View;
use super::entry::Phase;
use super::memory::{EntryKey, TallyKey};
use super::ranking::{Bounds, Ranking};
use crate::{Event, Seen, Timing};

impl View {
    /// Goes through every bundle whose payments have gained votes.
    pub(super) fn list_and_confirm(&mut self, now: Timestamp) {
        self.heads.state_horizon(&mut self.report);
        for at in 0..self.changed.len() {
            self.pass_on_to_guests(self.changed[at]);
        }
        for key in std::mem::take(&mut self.changed) {
            self.accuse_repeat_voters(key);
            self.advance(key);
            let tally = &mut self.memory[key];
            tally.changed = false;
            if tally.stampers > 0 {
                tally.stamped_at.get_or_insert(self.heads.clock());
            }
            self.plan_review(key, now);
        }
    }

    /// A stamp on a bundle may be news for the homes of its guests.
    fn pass_on_to_guests(&mut self, key: TallyKey) {
        for at in 0..self.memory[key].guests.len() {
            let (position, guest) = self.memory[key].guests[at];
            if self.memory[key].votes_for(usize::from(position)) > 0 {
                self.mark_changed(self.memory[guest].home);
            }
        }
    }

    /// Reports the confirmed residents whose ranges have narrowed.
    pub(super) fn narrow(&mut self, key: TallyKey) {
        let residents = self.memory[key].residents.iter().flatten().copied();
        let confirmed: Vec<_> =
            residents.filter(|&entry| self.memory[entry].phase == Phase::Confirmed).collect();
        for (&entry, bounds) in confirmed.iter().zip(self.reckon(key, &confirmed)) {
            if bounds.1 != self.memory[entry].sway {
                self.report_bounds(entry, bounds, Event::Narrowed);
            }
        }
    }

    /// The bounds that the votes and heads now give for some residents of one bundle.
    pub(super) fn reckon(&self, key: TallyKey, residents: &[EntryKey]) -> Vec<Bounds> {
        let (quorum, mut all) = (self.network.quorum(), Vec::with_capacity(residents.len()));
        let mut rankings: Vec<(Option<Timestamp>, Vec<Timestamp>, Ranking)> = Vec::new();
        // Neighbours mostly have the same votes, even when they were sent again, so the last answer often serves.
        let (mut last, mut pattern, mut last_pattern) = (None, Vec::new(), Vec::new());
        for &resident in residents {
            let entry = &self.memory[resident];
            let known =
                rankings.iter().position(|(horizon, ..)| *horizon == entry.horizon).unwrap_or_else(|| {
                    let none = || vec![Timestamp::ZERO; quorum.validators()];
                    let heads = entry.horizon.map_or_else(none, |horizon| self.heads.usable(horizon));
                    let ranking = Ranking::new(quorum, &self.memory[key], &heads);
                    rankings.push((entry.horizon, heads, ranking));
                    rankings.len() - 1
                });
            let (_, heads, ranking) = &rankings[known];
            self.memory.write_pattern(resident, &mut pattern);
            let is_plain = entry.rare().ballots.is_empty();
            let (timestamp, sway) = match last {
                Some((used, bounds)) if is_plain && used == known && pattern == last_pattern => bounds,
                _ if !self.memory.has_votes_elsewhere(resident) => ranking.bounds(entry.index()),
                _ => {
                    let votes = self.memory.votes(resident);
                    (quorum.confirmed(&votes), quorum.sway(&votes, heads))
                }
            };
            last = is_plain.then_some((known, (timestamp, sway)));
            std::mem::swap(&mut pattern, &mut last_pattern);
            all.push((timestamp, entry.sway.narrowed_by(&sway)));
        }
        all
    }

    fn advance(&mut self, key: TallyKey) {
        let tally = &self.memory[key];
        // Most turns bring a bundle some more stamps that neither are its first nor complete a quorum.
        let is_plain = tally.watched.is_empty() && tally.copied.is_empty();
        if tally.all_listed && is_plain && tally.stampers < self.network.quorum().size() {
            return;
        }
        let (mut open, mut all_listed, mut ripe) =
            (std::mem::take(&mut self.memory[key].open), true, Vec::new());
        open.retain(|&entry| !self.memory[entry].phase.is_decided());
        for &entry in &open {
            let votes = self.memory.votes_at_most(entry);
            if self.memory[entry].phase == Phase::Unlisted && votes > 0 {
                self.list(entry);
            }
            let is_listed = self.memory[entry].phase.is_waiting();
            all_listed &= is_listed;
            if is_listed && votes >= self.network.quorum().size() {
                ripe.push(entry);
            }
        }
        (self.memory[key].open, self.memory[key].all_listed) = (open, all_listed);
        for (&entry, bounds) in ripe.iter().zip(self.reckon(key, &ripe)) {
            self.resending.haste.handle_confirmed(usize::from(bounds.0.is_some()));
            self.report_bounds(entry, bounds, Event::Confirmed);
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

    /// Does nothing unless the votes are a quorum.
    fn report_bounds(&mut self, key: EntryKey, bounds: Bounds, event: fn(Seen, Timing) -> Event) {
        if let (Some(timestamp), sway) = bounds {
            let entry = &mut self.memory[key];
            (entry.phase, entry.timestamp, entry.sway) = (Phase::Confirmed, timestamp, sway);
            self.report.push(event(self.memory.seen(key), self.memory[key].timing()));
        }
    }
}

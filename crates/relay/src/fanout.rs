//! Getting each bundle to each validator, once for each link.
//!
//! Bytes in a socket cannot be taken back, so a validator that falls behind has its queue kept here. A new bundle goes to
//! the quorum that should answer soonest, and to all the others that keep up or have room. So when several validators are slow and
//! only some are needed, they take turns. A trickle of the smallest bundles goes to all that answer, however late.
//!
//! The rest skip it for now. As each answers, it is sent what it has skipped:
//!
//! 1. whether or not it has room, an unfinished bundle that is overdue or has lost a voter, since some may be liars;
//! 2. if it has room, other unfinished bundles;
//! 3. and then finished ones, while they are recent, so that readers get a quorum of honest votes even if every liar hides.
//!    One that has been down is not sent those: it has a hole anyway.
//!
//! The first holds only until a stall counts as an outage. After that a bundle is stale, and only a few of those go without room, or restarted
//! validators would work through all that the outage held before they saw a new payment.
//!
//! So a frozen validator wakes to a fraction of a second of traffic, and to a probe for each second that it slept.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use tallyline_protocol::{BundleRoot, LEAST_COST, Quorum, Timestamp, ValidatorIndex};

use crate::flight::FlightId;
use crate::link::Link;
use crate::output::{Measure, Output};
use crate::timing::{LATE, OUTAGE, SLACK};

#[derive(Debug)]
struct Outgoing {
    root: BundleRoot,
    frame: Bytes,
    cost: usize,
    payments: usize,
    made_at: Timestamp,
    /// When the chosen quorum should have answered.
    due: Timestamp,
    /// How many validators have voted on it, or still may.
    voters: usize,
    rejected_by: Vec<ValidatorIndex>,
}

#[derive(Debug)]
struct Peer {
    index: ValidatorIndex,
    link: Option<Link>,
    skipped: BTreeSet<FlightId>,
}

#[derive(Debug)]
pub(crate) struct FanOut {
    quorum: Quorum,
    peers: Vec<Peer>,
    unfinished: BTreeMap<FlightId, Outgoing>,
    finished: BTreeMap<FlightId, Outgoing>,
    /// Only then are stalled validators told from the rest. Under a heavy load, one that has just woken has a true queue, and needs the sparing.
    is_load_light: bool,
    /// The most payments that make a light load.
    light: usize,
    outputs: VecDeque<Output>,
}

impl FanOut {
    pub fn new(quorum: Quorum) -> Self {
        let peer = |index| Peer { index, link: None, skipped: BTreeSet::new() };
        let peers = (0..quorum.validators() as u16).map(ValidatorIndex).map(peer).collect();
        Self {
            quorum,
            peers,
            unfinished: BTreeMap::new(),
            finished: BTreeMap::new(),
            is_load_light: true,
            light: 0,
            outputs: VecDeque::new(),
        }
    }

    pub fn connected(&self) -> usize {
        self.peers.iter().filter(|peer| peer.link.is_some()).count()
    }

    pub fn is_connected(&self, validator: ValidatorIndex) -> bool {
        self.peers[validator.as_usize()].link.is_some()
    }

    /// Whether it has no link, or has owed an answer for longer than a stall while some bundle is unfinished. Nothing is sent
    /// again for a finished one, so an idle relay would never be rid of that debt.
    pub fn is_silent(&self, now: Timestamp, validator: ValidatorIndex) -> bool {
        let link = self.peers[validator.as_usize()].link.as_ref();
        link.is_none_or(|link| !self.unfinished.is_empty() && link.is_silent(now))
    }

    /// Whether there is no reason to expect an answer soon.
    pub fn is_away(&self, now: Timestamp, validator: usize) -> bool {
        self.peers[validator].link.as_ref().is_none_or(|link| link.is_behind(now))
    }

    /// Whether there is reason to expect a quorum's answers soon.
    pub fn has_quorum(&self, now: Timestamp) -> bool {
        (0..self.peers.len()).filter(|&validator| !self.is_away(now, validator)).count() >= self.quorum.size()
    }

    /// Whether all validators are taking longer than this to answer, but for as many as a quorum can do without.
    pub fn all_take_over(&self, now: Timestamp, delay: Duration) -> bool {
        let is_slow = |peer: &&Peer| peer.link.as_ref().is_none_or(|link| link.delay(now) > delay);
        self.peers.iter().filter(is_slow).count() >= self.quorum.size()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// A link has begun or ended. Either way, what is unanswered on the last one is lost.
    pub fn handle_link(&mut self, now: Timestamp, validator: ValidatorIndex, connected: bool) {
        self.take_back(validator.as_usize(), Timestamp(u64::MAX));
        self.peers[validator.as_usize()].link = connected.then(|| Link::new(now));
        self.catch_up(now, validator.as_usize());
    }

    /// Sends a new bundle. Writing it out takes milliseconds, so the slowest validators get it first.
    pub fn handle_bundle(
        &mut self,
        now: Timestamp,
        id: FlightId,
        root: BundleRoot,
        frame: Bytes,
        (cost, payments): (usize, usize),
    ) {
        let mut ranked: Vec<_> =
            self.peers.iter_mut().map(|peer| (peer.forecast(now).unwrap_or(Duration::MAX), peer)).collect();
        // Validators that are down rank last, after those that are stalled. The forecast of a validator that has just woken is swollen by
        // its sleep, but it is more likely to answer than they are.
        ranked.sort_by_key(|(forecast, peer)| {
            (
                *forecast == Duration::MAX || peer.is_down(now),
                self.is_load_light && peer.is_stalled(now),
                *forecast,
            )
        });
        // Allow half the forecast again, since a long forecast errs by more. Overdue bundles go to every validator, so if all
        // slow bundles were overdue, none would be spared just when sparing adds capacity.
        let expected = ranked[self.quorum.size() - 1].0.min(2 * LATE);
        let due = now + expected + SLACK.max(expected / 2);
        let mut bundle =
            Outgoing { root, frame, cost, payments, made_at: now, due, voters: 0, rejected_by: Vec::new() };
        let mut skipped = 0;
        for (rank, (forecast, peer)) in ranked.into_iter().enumerate().rev() {
            let is_trickle = || {
                cost <= LEAST_COST
                    && peer.link.as_ref().is_some_and(|link| link.owes_less_than(now, self.light))
            };
            if rank < self.quorum.size() && forecast < Duration::MAX
                || peer.has_room(now, SLACK)
                || is_trickle()
            {
                self.outputs.push_back(peer.send(now, &mut bundle));
            } else {
                peer.skipped.insert(id);
                skipped += 1;
            }
        }
        self.outputs.extend((skipped > 0).then_some(Output::Measure(Measure::Skipped(skipped))));
        self.unfinished.insert(id, bundle);
    }

    /// A validator has answered a bundle.
    pub fn handle_answer(
        &mut self,
        now: Timestamp,
        validator: ValidatorIndex,
        root: BundleRoot,
        has_votes: bool,
    ) {
        let peer = &mut self.peers[validator.as_usize()];
        let Some(link) = &mut peer.link else { return };
        if link.is_down(now) {
            peer.skipped.retain(|id| self.unfinished.contains_key(id));
        }
        let Some(sent_at) = link.handle_answered(now, root) else { return };
        // Answers come nearly in order, so the bundles that were sent over `LATE` before the one now answered are taken to be
        // lost.
        self.take_back(validator.as_usize(), sent_at - LATE);
        if !has_votes && let Some(bundle) = self.unfinished.values_mut().find(|bundle| bundle.root == root) {
            bundle.voters = bundle.voters.saturating_sub(1);
        }
        self.catch_up(now, validator.as_usize());
    }

    /// A validator has called a bundle bad. It is treated as if it had said nothing, except that nobody waits for its vote.
    /// Once a quorum has said so, it returns those whose word now counts as their answer.
    pub fn handle_rejected(&mut self, validator: ValidatorIndex, root: BundleRoot) -> Vec<ValidatorIndex> {
        let Some(bundle) = self.unfinished.values_mut().find(|bundle| bundle.root == root) else {
            return Vec::new();
        };
        if bundle.rejected_by.len() == self.quorum.size() {
            return vec![validator];
        }
        if !bundle.rejected_by.contains(&validator) {
            bundle.rejected_by.push(validator);
            bundle.voters = bundle.voters.saturating_sub(1);
        }
        let is_bad = bundle.rejected_by.len() == self.quorum.size();
        if is_bad { bundle.rejected_by.clone() } else { Vec::new() }
    }

    /// No payment of this bundle needs more votes.
    pub fn handle_finished(&mut self, id: FlightId) {
        let bundle = self.unfinished.remove(&id).expect("a flight ends once");
        if self.peers.iter().any(|peer| peer.skipped.contains(&id)) {
            self.finished.insert(id, bundle);
        }
    }

    /// Forgets finished bundles that are no longer recent, and probes silent validators.
    pub fn handle_timeout(&mut self, now: Timestamp, load: usize, light: usize) {
        (self.is_load_light, self.light) = (load <= light, light);
        while let Some(oldest) =
            self.finished.first_entry().filter(|oldest| oldest.get().made_at < now - OUTAGE)
        {
            let (id, _) = oldest.remove_entry();
            self.peers.iter_mut().for_each(|peer| _ = peer.skipped.remove(&id));
        }
        for validator in 0..self.peers.len() {
            if let Some(root) = self.peers[validator].link.as_mut().and_then(|link| link.poll_probe(now)) {
                self.count_as_skipped(validator, root);
                self.catch_up(now, validator);
            }
        }
        self.call_on_stalled(now);
    }

    /// If a quorum needs a stalled validator, none of those is spared. Nothing tells which have only become slower, and which have stopped.
    fn call_on_stalled(&mut self, now: Timestamp) {
        let answering = self.peers.iter().filter(|peer| peer.link.is_some() && !peer.is_stalled(now));
        if !self.is_load_light || answering.count() >= self.quorum.size() {
            return;
        }
        for peer in self.peers.iter_mut().filter(|peer| peer.is_stalled(now) && !peer.is_down(now)) {
            for (id, bundle) in self.unfinished.iter_mut().filter(|(_, it)| now.since(it.made_at) < LATE) {
                if peer.forecast(now).is_some() && peer.skipped.remove(id) {
                    self.outputs.extend([peer.send(now, bundle), Output::Measure(Measure::SentLate)]);
                }
            }
        }
    }

    /// Gives up on what left before `cutoff` and is unanswered.
    fn take_back(&mut self, validator: usize, cutoff: Timestamp) {
        while let Some(root) = self.peers[validator].link.as_mut().and_then(|link| link.poll_lost(cutoff)) {
            self.count_as_skipped(validator, root);
        }
    }

    fn count_as_skipped(&mut self, validator: usize, root: BundleRoot) {
        if let Some((&id, bundle)) = self.unfinished.iter_mut().find(|(_, bundle)| bundle.root == root) {
            self.peers[validator].skipped.insert(id);
            bundle.voters = bundle.voters.saturating_sub(1);
        }
    }

    /// Catching up may use only half the slack, or a slow validator would always be too full for new bundles. Finished ones
    /// go two for each answer, which gathers speed no faster than the forecast learns of it.
    fn catch_up(&mut self, now: Timestamp, validator: usize) {
        let peer = &mut self.peers[validator];
        if peer.skipped.is_empty() {
            return;
        }
        for (id, bundle) in &mut self.unfinished {
            if !peer.skipped.contains(id) {
                continue;
            }
            let is_needed = bundle.voters < self.quorum.size() || now > bundle.due;
            let may_send = match &peer.link {
                Some(link) if bundle.is_stale(now) => link.has_room_for_stale(now),
                _ => peer.has_room(now, SLACK / 2) || is_needed && peer.forecast(now).is_some(),
            };
            if may_send {
                peer.skipped.remove(id);
                self.outputs.extend([peer.send(now, bundle), Output::Measure(Measure::SentLate)]);
            }
        }
        for _ in 0..2 {
            if peer.has_room(now, SLACK / 2)
                && let Some(id) = peer.skipped.iter().copied().find(|id| self.finished.contains_key(id))
            {
                peer.skipped.remove(&id);
                let bundle = self.finished.get_mut(&id).expect("it was just found");
                self.outputs.extend([peer.send(now, bundle), Output::Measure(Measure::SentLate)]);
            }
        }
    }
}

impl Outgoing {
    /// Whether an outage has held it, so that its payments have long lost their second.
    fn is_stale(&self, now: Timestamp) -> bool {
        now.since(self.made_at) > OUTAGE
    }
}

impl Peer {
    /// One that has been behind is held to `slack` until it has caught up.
    fn has_room(&self, now: Timestamp, slack: Duration) -> bool {
        let Some(link) = &self.link else { return false };
        let keeps_up = self.skipped.is_empty() && !link.is_behind(now);
        keeps_up && link.forecast(now).is_some() || link.has_room(now, slack)
    }

    fn is_stalled(&self, now: Timestamp) -> bool {
        self.link.as_ref().is_some_and(|link| link.is_stalled(now))
    }

    fn is_down(&self, now: Timestamp) -> bool {
        self.link.as_ref().is_none_or(|link| link.is_down(now))
    }

    fn forecast(&self, now: Timestamp) -> Option<Duration> {
        self.link.as_ref()?.forecast(now)
    }

    fn send(&mut self, now: Timestamp, bundle: &mut Outgoing) -> Output {
        self.link.as_mut().expect("only a link has room").handle_sent(
            now,
            bundle.root,
            (bundle.cost, bundle.payments),
            bundle.is_stale(now),
        );
        bundle.voters += 1;
        Output::Send(self.index, bundle.frame.clone())
    }
}

#[cfg(test)]
mod tests {
    use tallyline_protocol::sample::Sample;

    use super::*;

    #[test]
    fn an_answer_that_never_comes_counts_only_while_some_bundle_is_unfinished() {
        let (mut fanout, now) = (FanOut::new(Sample::new(1, 6).network.quorum()), Sample::EPOCH);
        let all = || (0..6).map(ValidatorIndex);
        let silent = |fanout: &FanOut| all().filter(|&it| fanout.is_silent(now + 10 * OUTAGE, it)).count();
        all().for_each(|validator| fanout.handle_link(now, validator, true));
        // Each bundle is rejected by another validator, and gets its quorum from the rest.
        for number in 0..2 {
            let (root, rejecter) = (BundleRoot([number; 32]), ValidatorIndex(number.into()));
            fanout.handle_bundle(now, FlightId(number.into()), root, Bytes::new(), (1, 1));
            assert_eq!(silent(&fanout), 6);
            fanout.handle_rejected(rejecter, root);
            all().filter(|&it| it != rejecter).for_each(|it| fanout.handle_answer(now, it, root, true));
            fanout.handle_finished(FlightId(number.into()));
        }
        assert_eq!(silent(&fanout), 0);
    }
}

//! Filing votes, and deciding each payment's fate from them.
//!
//! Votes are filed at once, even from a bundle whose signatures nobody has checked yet: the record moves a head, and
//! that head must not stand in for a vote that the record holds.
//!
//! Every range worked out here is true for good, so a payment's range is the intersection of all that it has been given.
//! The first is "no earlier than the past-perfect point when it was first listed", unless it may have had votes before the start.

use std::collections::BTreeSet;
use std::sync::Arc;

use tallyline_protocol::{
    Bundle, DeathProof, Evidence, Fate, MAX_ISSUED_AHEAD, Network, PaymentId, Place, Round, Standing,
    Timestamp, ValidatorSet,
};

use super::cast::Cast;
use super::coverage::Coverage;
use super::disputes::Dispute;
use super::index::{BundleKey, Key};
use super::past::Past;
use super::report::Report;
use super::rounds::Filing;
use super::store::Store;
use super::validity::{self, Unchecked};
use super::{accuse, disputes, proofs};
use crate::event::{Death, Event, Timing};

/// About 7 ms of work. More in one turn would delay the stamps that make checking needless.
const CHECKS_PER_TURN: usize = 512;

#[derive(Debug)]
pub(super) struct Counter {
    pub(super) store: Store,
    pub(super) coverage: Coverage,
    pub(super) report: Report,
    /// The bundles that have come, and those whose new votes have been counted, until the view takes them.
    pub(super) arrived: Vec<BundleKey>,
    pub(super) counted: Vec<BundleKey>,
    network: Arc<Network>,
    /// Bundles whose payments have gained votes since the last count.
    changed: Vec<BundleKey>,
    unchecked: Unchecked,
}

impl Counter {
    pub(super) fn new(network: Arc<Network>, past: Past) -> Self {
        let (store, coverage) = (Store::new(network.quorum(), past), Coverage::new(network.quorum()));
        let (report, (arrived, counted, changed)) = (Report::new(network.clone()), Default::default());
        Self { store, coverage, report, arrived, counted, network, changed, unchecked: Unchecked::new() }
    }

    /// See [`Store::insert`].
    pub(super) fn handle_bundle(&mut self, bundle: &Arc<Bundle>, shown_place: Option<Place>) -> BundleKey {
        *self.arrived.push_mut(self.store.insert(bundle, shown_place))
    }

    pub(super) fn handle_stamp(&mut self, bundle: BundleKey, cast: &Cast, now: Timestamp) {
        let (quorum, validator, remembered) = (self.store.quorum, cast.validator, &mut self.store[bundle]);
        let (stampers, later_votes) = (remembered.stamps.stampers(), remembered.stamps.later_votes());
        let second_vote = remembered.stamps.add(cast);
        let filing = (!cast.plain).then(|| remembered.stamps.add_to_rounds(quorum, cast));
        if filing == Some(Filing::NoRoom) && cast.ballot().round() != Round::FIRST {
            // The stamp was dropped, so in a sway range its validator's head must not stand in for its yeses.
            self.coverage.heads.set_aside(validator, cast.timestamp + MAX_ISSUED_AHEAD);
        }
        if !std::mem::replace(&mut remembered.is_changed, true) {
            self.changed.push(bundle);
        }
        let more_later_votes =
            remembered.stamps.later_votes() - later_votes + usize::from(filing == Some(Filing::Kept));
        let is_kept = more_later_votes > 0 || remembered.stamps.stampers() > stampers;
        match &remembered.invalid {
            None if remembered.stamps.stampers() > quorum.byzantine() => {
                remembered.invalid = Some(Vec::new());
                self.unchecked.remove(bundle);
            }
            None => self.unchecked.handle_stamp(bundle, stampers == 0, self.coverage.heads.reachable(), now),
            Some(invalid) if !invalid.is_empty() => {
                accuse::if_invalid(&self.store, &mut self.report, bundle, cast)
            }
            _ => {}
        }
        if is_kept {
            self.store.charge(bundle, cast.logged_bytes() + more_later_votes * 2 * size_of::<Cast>());
        }
        if let Some((position, first)) = second_vote
            && self.store[bundle].stamps.bundle.shown().is_some()
            && !self.report.convicted("double_vote").contains(validator)
        {
            let quote = |cast| disputes::quote(&self.store, Key { bundle, position: position as u16 }, cast);
            self.report.accuse(Evidence::DoubleVote(quote(&first), quote(cast)));
        }
    }

    /// Does the first two steps of a turn, in the order that [`super`] gives, and returns the time for the third. It has `backlog`
    /// turns' input too much.
    pub(super) fn handle_timeout(&mut self, backlog: u32, now: Timestamp) -> Timestamp {
        let horizon = self.horizon();
        self.coverage.heads.refresh(horizon);
        self.coverage.lost_votes.handle_horizon(horizon);
        self.report.raise_horizon(horizon);
        let mut checked = 0;
        while checked < CHECKS_PER_TURN
            && let Some(bundle) = self.unchecked.poll(&self.store, self.forgers(), backlog, now)
        {
            checked += self.check(bundle);
        }
        self.count();
        self.coverage.heads.reachable().min(self.unchecked.limit(&self.store, self.forgers()))
    }

    pub(super) fn horizon(&self) -> Option<Timestamp> {
        self.coverage.heads.horizon().max(self.store.index().horizon())
    }

    /// Where a payment has its entry, if it has been listed or found dead.
    pub(super) fn reported(&self, id: &PaymentId) -> Option<Key> {
        self.store.search(id).filter(|&key| self.store.entry(key).fate.is_some())
    }

    /// The same, if it is listed and has not ended.
    pub(super) fn waiting(&self, id: &PaymentId) -> Option<Key> {
        self.store.search(id).filter(|&key| self.store.entry(key).is_waiting() && self.store.id(key) == *id)
    }

    /// Reports an undecided payment as dead by someone else's proof, which has been verified. One that was forgotten is remembered
    /// again, like any that has ended.
    pub(super) fn handle_death(&mut self, id: &PaymentId, proof: DeathProof) {
        let key = self.waiting(id).unwrap_or_else(|| {
            let alone = Arc::new(Bundle::new(&self.network, vec![proof.payment]));
            let copy = Key { bundle: self.handle_bundle(&alone, Some(alone.place(0))), position: 0 };
            self.store[copy.bundle].invalid = Some(Vec::new());
            let first = self.store.first_copy(copy).expect("it is undecided");
            self.store.merge_copy(first, copy);
            first
        });
        self.store.entry_mut(key).fate = Some(Fate::Dead);
        self.report.push(Event::Dead(self.store.seen(key), Death(Arc::new(move || proof.clone()))));
    }

    /// Reports what the votes against a payment show.
    pub(super) fn judge(&mut self, dispute @ &Dispute { key, .. }: &Dispute) {
        let evidence = dispute.evidence(&self.store, self.report.convicted("overlapping_votes"));
        evidence.into_iter().for_each(|evidence| self.report.accuse(evidence));
        let (store, reported) = (&self.store, self.store.entry(key).fate);
        let Standing { fate, round } = dispute.tally.standing(store.quorum, store.kind(key));
        let event = match fate {
            Fate::Dead if reported != Some(fate) => {
                Event::Dead(store.seen(key), proofs::death(store, dispute, round))
            }
            Fate::Contested if reported == Some(Fate::Pending) => Event::Contested(store.seen(key)),
            _ => return,
        };
        self.store.entry_mut(key).fate = Some(fate);
        self.report.push(event);
    }

    /// Lists all that a bundle carries. No vote may be forgotten before that, or the past-perfect point would pass its
    /// payment unseen.
    pub(super) fn list_all(&mut self, bundle: BundleKey) {
        self.store.resolve_copies(bundle);
        if self.store[bundle].open.is_empty() && self.store[bundle].copies.is_empty() {
            return;
        }
        let places = self.store.open(bundle).flat_map(|key| self.store.places(key).map(|copy| copy.bundle));
        for place in places.chain([bundle]).collect::<BTreeSet<_>>() {
            if self.store[place].invalid.is_none()
                && validity::is_vouched_for(&self.store[place], self.forgers())
            {
                self.check(place);
            }
        }
        self.mark_changed(bundle);
        self.count();
    }

    /// Forgets a bundle, after [`Self::list_all`]. Should one of its payments be seen again, no head must stand in for the
    /// votes that go with it. So the index keeps a row for each that had any, until the horizon has passed it.
    pub(super) fn forget(&mut self, bundle: BundleKey) {
        let (store, heads) = (&self.store, &mut self.coverage.heads);
        // Payers choose `issued_at`, and rows from the far future never expire, so only a few are kept. Only a liar, or a
        // validator whose clock is far ahead, votes for such a payment. Beyond those few, its head is set aside instead.
        let has_room = store.index().has_room_after(heads.far_ahead());
        let far_ahead = if has_room { Timestamp(u64::MAX) } else { heads.far_ahead() };
        for key in store.keys(bundle).filter(|&key| !has_room && store.first_copy(key) == Some(key)) {
            let issued_at = store.issued_at(key);
            if issued_at > far_ahead {
                store.voters(key).iter().for_each(|voter| heads.set_aside(voter, issued_at));
            }
        }
        let listings: Vec<_> =
            store.waiting(bundle).map(|key| (store.id(key), store.entry(key).listed_at)).collect();
        // The votes on later copies of its undecided payments still count.
        let copies = store.waiting(bundle).flat_map(|key| store.places(key)).map(|copy| copy.bundle);
        let others: Vec<_> = copies.filter(|&other| other != bundle).collect();
        listings.iter().for_each(|(id, listed_at)| self.store.past.add_listed(id, *listed_at));
        self.store.remove(bundle, far_ahead);
        self.unchecked.remove(bundle);
        others.into_iter().for_each(|other| self.mark_changed(other));
        self.count();
    }

    /// Checks a bundle's signatures, and returns how many payments that took. The other payments of a bad bundle are
    /// valid all the same, and a receipt would count their votes.
    fn check(&mut self, bundle: BundleKey) -> usize {
        let (invalid, checked) = validity::check(&self.network, &self.store[bundle]);
        let stamps = &self.store[bundle].stamps;
        let casts: Vec<_> = invalid
            .iter()
            .flat_map(|&position| stamps.yeses(position.into()))
            .map(|yes| yes.0.clone())
            .collect();
        self.store[bundle].invalid = Some(invalid);
        self.unchecked.remove(bundle);
        casts.iter().for_each(|cast| accuse::if_invalid(&self.store, &mut self.report, bundle, cast));
        self.mark_changed(bundle);
        checked
    }

    fn forgers(&self) -> ValidatorSet {
        self.report.convicted("invalid_vote")
    }

    fn mark_changed(&mut self, bundle: BundleKey) {
        if !std::mem::replace(&mut self.store[bundle].is_changed, true) {
            self.changed.push(bundle);
        }
    }

    /// Goes through every bundle whose payments have gained votes.
    fn count(&mut self) {
        for at in 0..self.changed.len() {
            self.merge_copies(self.changed[at]);
        }
        for bundle in std::mem::take(&mut self.changed) {
            self.store[bundle].is_changed = false;
            self.list_and_confirm(bundle);
            self.counted.push(bundle);
        }
    }

    /// A stamp on a later copy of a payment is news for the bundle that has its entry.
    fn merge_copies(&mut self, bundle: BundleKey) {
        if self.store[bundle].copies.is_empty() {
            return;
        }
        self.store.resolve_copies(bundle);
        for at in 0..self.store[bundle].copies.len() {
            let copy = Key { bundle, position: self.store[bundle].copies[at] };
            let first = self.store.first_copy(copy).expect("it was just resolved");
            if self.store.merge_copy(first, copy) {
                self.mark_changed(first.bundle);
            }
        }
    }

    fn list_and_confirm(&mut self, bundle: BundleKey) {
        let remembered = &self.store[bundle];
        // Most turns bring a bundle some more stamps that neither make it valid nor complete a quorum.
        let has_no_news = !remembered.is_copied
            && remembered.stamps.stampers() < self.store.quorum.size()
            && (remembered.is_listed || remembered.invalid.is_none());
        if has_no_news || remembered.open.is_empty() {
            return;
        }
        let (mut is_listed, mut with_quorum) = (true, Vec::new());
        for at in 0..remembered.open.len() {
            let key = Key { bundle, position: self.store[bundle].open[at] };
            let votes = self.store.votes_at_most(key);
            if self.store.entry(key).fate.is_none() {
                if votes == 0 || !self.store.is_valid(key) {
                    is_listed = false;
                    continue;
                }
                self.list(key);
            }
            if votes >= self.store.quorum.size() && self.store.entry(key).is_waiting() {
                with_quorum.push(key.position);
            }
        }
        self.store[bundle].is_listed = is_listed;
        if !with_quorum.is_empty() {
            self.report_bounds(bundle, with_quorum);
            self.store[bundle].close_confirmed();
        }
    }

    fn list(&mut self, key: Key) {
        let (historical, seen) = (self.coverage.is_historical(&self.store, key), self.store.seen(key));
        let by_notice = self.coverage.lost_votes.get(&seen.id()).map(|lost| lost.listed_at);
        let forgotten = historical.then(|| self.store.past.first_listed(&seen.id())).flatten();
        let listed_at =
            by_notice.into_iter().chain(forgotten).fold(self.report.past_perfect(), Timestamp::min);
        let may_be_from_before = Some(seen.issued_at()) <= self.coverage.heads.horizon();
        let entry = self.store.entry_mut(key);
        (entry.fate, entry.listed_at) = (Some(Fate::Pending), listed_at);
        entry.sway.min = if may_be_from_before { Timestamp::ZERO } else { listed_at };
        self.report.push(Event::Pending { seen, historical });
    }

    /// Reports those of some listed payments that have just got a quorum, or a narrower range.
    pub(super) fn report_bounds(&mut self, bundle: BundleKey, positions: Vec<u16>) {
        for (key, (timestamp, sway)) in self.coverage.bounds(&self.store, bundle, positions) {
            let (Some(timestamp), historical) = (timestamp, self.coverage.is_historical(&self.store, key))
            else {
                continue;
            };
            let is_earlier = self.is_from_before_the_start(key, timestamp);
            let (timing, entry) = (Timing { timestamp, sway, historical }, self.store.entry_mut(key));
            debug_assert!(entry.fate.is_some(), "a payment is listed before it is confirmed");
            let was_wider = std::mem::replace(&mut entry.sway, sway) != sway;
            if entry.fate.replace(Fate::Confirmed) != Some(Fate::Confirmed) {
                entry.is_earlier = is_earlier;
                let event = if is_earlier { Event::Earlier } else { Event::Confirmed };
                self.report.push(event(self.store.seen(key), timing));
            } else if was_wider && !is_earlier && !entry.is_earlier {
                self.report.push(Event::Narrowed(self.store.seen(key), timing));
            }
        }
    }

    /// A payment that is first stamped after the start is listed before the past-perfect point passes any timestamp that it
    /// can get. So one that was not had votes before the start. That rests on what was reported, which no liar can change.
    fn is_from_before_the_start(&self, key: Key, timestamp: Timestamp) -> bool {
        timestamp < self.store.entry(key).listed_at
            && Some(self.store.issued_at(key)) <= self.coverage.heads.horizon()
    }
}

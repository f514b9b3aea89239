//! One bundle, from when it is sent until each of its payments has a proof or is given up.
//!
//! There are two tallies. Votes enter `claimed` as they arrive, and are checked in two batches: most of a quorum while the
//! farthest validators are still answering, and the rest once they could complete it. They enter `checked` only
//! after that, and proofs come from `checked` alone.
//!
//! A payment that a validator has stamped before has its vote on an earlier bundle. Such votes wait in `cited`
//! until that bundle's body, or their validator's Merkle paths, say which of our payments they are for. Nothing else in the flight waits for them.

mod positions;
mod proofs;
mod refusals;
mod source;
mod tally;

use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
pub(crate) use positions::Positions;
use proofs::Proofs;
pub(crate) use refusals::MAX_HOLES;
use refusals::{Refusals, Turnout};
pub(crate) use source::HeldVote;
use source::Source;
pub(crate) use tally::Ended;
use tally::Tally;
use tallyline_protocol::wire::{Answer, Failure, PlacesWanted};
use tallyline_protocol::{
    Bundle, BundleRoot, Choice, PaymentId, Place, Quorum, Round, Sequence, Stamp, Timestamp, ValidatorIndex,
    ValidatorSet, Vote,
};

use crate::budget::{Budget, Budgets, Loan};
use crate::intake::{Key, Origin};
use crate::shelf::Shelf;
use crate::timing::ROUND;
use crate::window::Sent;

/// The source that is the flight's own bundle.
pub(crate) const OWN: usize = 0;

/// A quorum's last so many votes are checked apart, so that payments wait only for those.
const LAST_VOTES: usize = 24;

/// Counts up, so flights sort by age.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct FlightId(pub u64);

#[derive(Debug)]
pub(crate) struct Flight {
    /// When its oldest payment was submitted.
    pub submitted_at: Timestamp,
    pub sent: Sent,
    /// When a quorum had answered, with votes or without.
    pub answered_at: Option<Timestamp>,
    quorum: Quorum,
    bundle: Arc<Bundle>,
    /// By position.
    origins: Vec<Origin>,
    open: Positions,
    /// By validator.
    has_answered: Vec<bool>,
    was_asked_for_places: Vec<bool>,
    honest_lone: usize,
    /// The room for each reply with places that is still to come.
    awaited_places: BTreeMap<ValidatorIndex, Loan>,
    answers: usize,
    sources: Vec<Source>,
    source_numbers: BTreeMap<BundleRoot, usize>,
    /// The sources that are known only by places. One validator's may be incomplete, so they settle no other's votes.
    placed_numbers: BTreeMap<BundleRoot, usize>,
    cited: BTreeMap<BundleRoot, Vec<Vote>>,
    /// Our payments' positions. Empty until an earlier bundle needs them.
    positions: HashMap<PaymentId, usize>,
    claimed: Tally,
    checked: Tally,
    refusals: Refusals,
    /// For each validator's earlier votes that it holds.
    vote_loans: BTreeMap<ValidatorIndex, Loan>,
    /// For the places that it holds.
    loans: Vec<Loan>,
}

impl Flight {
    pub fn new(
        quorum: Quorum,
        bundle: Arc<Bundle>,
        origins: Vec<Origin>,
        submitted_at: Timestamp,
        sent: Sent,
    ) -> Self {
        let (validators, payments) = (quorum.validators(), bundle.ids().len());
        Self {
            submitted_at,
            sent,
            answered_at: None,
            quorum,
            origins,
            open: Positions::all(payments),
            has_answered: vec![false; validators],
            was_asked_for_places: vec![false; validators],
            honest_lone: 0,
            awaited_places: BTreeMap::new(),
            answers: 0,
            source_numbers: BTreeMap::from([(bundle.root(), OWN)]),
            placed_numbers: BTreeMap::new(),
            sources: vec![Source::own(bundle.clone(), validators)],
            bundle,
            cited: BTreeMap::new(),
            positions: HashMap::default(),
            claimed: Tally::new(quorum, payments),
            checked: Tally::new(quorum, payments),
            refusals: Refusals::default(),
            vote_loans: BTreeMap::new(),
            loans: Vec::new(),
        }
    }

    pub fn bundle(&self) -> &Arc<Bundle> {
        &self.bundle
    }

    pub fn len(&self) -> usize {
        self.bundle().ids().len()
    }

    /// The memory that it holds besides its loans, in payments. A vote and its tallies take about as much as a payment does.
    pub fn weight(&self) -> usize {
        self.len() + self.quorum.validators()
    }

    pub fn key(&self, position: usize) -> Key {
        (self.bundle().ids()[position], self.bundle().payments()[position].signature)
    }

    /// The payments that have had no reply yet.
    pub fn open(&self) -> Positions {
        self.open
    }

    /// Who submitted each of those.
    pub fn open_origins(&self) -> impl Iterator<Item = Origin> {
        self.open.iter().map(|position| self.origins[position])
    }

    pub fn has_answer_of(&self, validator: ValidatorIndex) -> bool {
        self.has_answered[validator.as_usize()]
    }

    /// How much of a validator's budget for votes it holds.
    pub fn earlier_votes(&self, validator: ValidatorIndex) -> usize {
        self.vote_loans.get(&validator).map_or(0, Loan::amount)
    }

    /// Whether a quorum has answered, and yet some payment would have no proof even if every vote held.
    pub fn is_short_of_votes(&self) -> bool {
        self.answered_at.is_some() && self.claimed.ended(self.open).all() != self.open
    }

    /// The votes on bundles whose bodies are not known.
    pub fn cited(&self) -> &BTreeMap<BundleRoot, Vec<Vote>> {
        &self.cited
    }

    /// Takes a validator's one answer. Returns the unknown bundles that β + 1 validators have now cited.
    pub fn take_answer(
        &mut self,
        now: Timestamp,
        from: ValidatorIndex,
        answer: Answer,
        shelf: &Shelf,
        budgets: &Budgets,
    ) -> Vec<BundleRoot> {
        self.has_answered[from.as_usize()] = true;
        self.answers += 1;
        if self.answers == self.quorum.size() {
            self.answered_at = Some(now);
        }
        let budget = &budgets.votes[from.as_usize()];
        let earlier = answer.earlier.into_iter().take(if budget.has_room() { self.len() } else { 0 });
        self.vote_loans.extend((earlier.len() > 0).then(|| (from, budget.lend(earlier.len()))));
        let places = &budgets.lone_places[from.as_usize()];
        let votes = answer.vote.map(|vote| (answer.bundle, vote)).into_iter().chain(earlier);
        let mut real = Vec::new();
        for (root, vote) in votes.filter(|(_, vote)| vote.validator == from && vote.round() == Round::FIRST) {
            let known = self.source_numbers.get(&root).copied();
            let shelved = || shelf.get(&root).filter(|_| places.has_room());
            if let Some(source) = known.or_else(|| shelved().map(|bundle| self.add_source(bundle, places))) {
                self.take_vote(source, vote);
                continue;
            }
            let votes = self.cited.entry(root).or_default();
            let is_new_voter = votes.last().is_none_or(|last| last.validator != from);
            votes.push(vote);
            if is_new_voter && voters(votes) == self.quorum.byzantine() + 1 {
                real.push(root);
            }
        }
        self.refusals.add(answer.refusals, self.claimed.noes_of(from), self.open);
        real
    }

    /// Counts the votes that were waiting for this body, if there is room, and returns whether it did.
    pub fn take_body(&mut self, bundle: &Bundle, budgets: &Budgets) -> bool {
        let Some(votes) = self.cited.get(&bundle.root()) else { return false };
        let is_real = voters(votes) > self.quorum.byzantine();
        let budget =
            if is_real { &budgets.real_places } else { &budgets.lone_places[votes[0].validator.as_usize()] };
        budget.has_room().then(|| self.add_source(bundle, budget)).is_some()
    }

    /// The stamps on bundles that too few cite to be fetched, of each validator that is still to be asked about its own.
    pub fn lone_stamps(&self) -> BTreeMap<ValidatorIndex, Vec<(Sequence, Stamp)>> {
        let mut stamps = BTreeMap::<_, Vec<_>>::new();
        let may_ask = |validator: ValidatorIndex| {
            !self.was_asked_for_places[validator.as_usize()] && !self.awaited_places.contains_key(&validator)
        };
        for (&bundle, votes) in
            self.cited.iter().filter(|(_, votes)| voters(votes) <= self.quorum.byzantine())
        {
            for vote in votes.iter().filter(|vote| may_ask(vote.validator)) {
                let stamp = Stamp { bundle, ballot: vote.ballot.clone() };
                stamps.entry(vote.validator).or_default().push((vote.sequence, stamp));
            }
        }
        stamps
    }

    /// The most such bundles that some honest validator is known to cite, if no more than so many of those that do are `liars`.
    pub fn honest_lone_stamps(&mut self, liars: usize) -> usize {
        let mut counts = vec![0; self.quorum.validators()];
        let lone = self.cited.values().filter(|votes| voters(votes) <= self.quorum.byzantine());
        lone.flatten().for_each(|vote| counts[vote.validator.as_usize()] += 1);
        self.honest_lone = self.honest_lone.max(*counts.select_nth_unstable_by(liars, |a, b| b.cmp(a)).1);
        self.honest_lone
    }

    pub fn ask_for_places(
        &mut self,
        validator: ValidatorIndex,
        stamps: Vec<(Sequence, Stamp)>,
        budget: &Budget,
    ) -> PlacesWanted {
        self.awaited_places.insert(validator, budget.lend(self.len()));
        self.was_asked_for_places[validator.as_usize()] = true;
        PlacesWanted { bundle: self.bundle.root(), ids: self.bundle.ids().to_vec(), stamps }
    }

    /// A link has ended, so its validator may be asked again on the next one.
    pub fn forget_request_to(&mut self, validator: ValidatorIndex) {
        self.was_asked_for_places[validator.as_usize()] = false;
        self.awaited_places.remove(&validator);
    }

    /// Counts a validator's cited votes, for the payments that it has placed in their bundles.
    pub fn take_places(&mut self, from: ValidatorIndex, places: Vec<(u16, Place)>) {
        let Some(loan) = self.awaited_places.remove(&from) else { return };
        self.loans.push(loan.shrink(places.len()));
        let mut shown = BTreeMap::<_, Vec<_>>::new();
        for (position, place) in places.into_iter().take(self.len()) {
            if let Some(Ok(root)) = self.bundle.ids().get(usize::from(position)).map(|id| place.bundle(id)) {
                shown.entry(root).or_default().push((usize::from(position), place));
            }
        }
        for (root, places) in shown {
            // A bundle that is being fetched keeps its voters, since the others are not asked for their places in it.
            let is_lone = |votes: &&mut Vec<Vote>| voters(votes) <= self.quorum.byzantine();
            let Some(cited) = self.cited.get_mut(&root).filter(is_lone) else { continue };
            let votes: Vec<_> = cited.extract_if(.., |vote| vote.validator == from).collect();
            if cited.is_empty() {
                self.cited.remove(&root);
            }
            let number = *self.placed_numbers.entry(root).or_insert_with(|| {
                self.sources.push(Source::unseen(root, self.quorum.validators()));
                self.sources.len() - 1
            });
            self.sources[number].show(places);
            votes.into_iter().for_each(|vote| self.take_vote(number, vote));
        }
    }

    /// The sources whose unchecked votes could now complete a quorum, or most of one. Each is named once for each check.
    pub fn sources_to_check(&mut self) -> Vec<usize> {
        let (own, early) = (&mut self.sources[OWN], self.quorum.size().saturating_sub(LAST_VOTES));
        let in_reach = self.claimed.ended(self.open).all();
        if in_reach.is_empty() {
            let is_due = early >= LAST_VOTES && !own.checking && own.unchecked.len() >= early;
            own.checking |= is_due;
            return Vec::from_iter(is_due.then_some(OWN));
        }
        let mut due = Vec::new();
        for (number, source) in self.sources.iter_mut().enumerate() {
            if !source.checking
                && !(source.holds & in_reach).is_empty()
                && source.unchecked.iter().any(|held| held.concerns(in_reach))
            {
                source.checking = true;
                due.push(number);
            }
        }
        due
    }

    pub fn begin_check(&mut self, source: usize) -> (BundleRoot, Vec<HeldVote>) {
        let (source, needed) = (&mut self.sources[source], self.quorum.size());
        // Votes that came while the check was queued are left out, if the earlier ones would confirm everything.
        let confirms_all = |held: &&HeldVote| (self.open - held.says(Choice::Yes)).is_empty();
        let missing = needed.saturating_sub(source.good.iter().filter(confirms_all).count());
        let suffices = source.unchecked.iter().take(missing).filter(confirms_all).count() == missing;
        let taken = if suffices && missing > 0 { missing } else { source.unchecked.len() };
        (source.root, source.unchecked.drain(..taken).filter(|held| held.concerns(self.open)).collect())
    }

    /// Whether these are the first of its payments to get a proof.
    pub fn are_first(&self, ended: Ended) -> bool {
        self.checked.ended(Positions::all(self.len())) == ended
    }

    /// Counts votes that hold, and closes and returns the payments that now have a quorum.
    pub fn end_check(&mut self, source: usize, good: Vec<HeldVote>) -> Ended {
        for held in &good {
            // Add the vote to `claimed` again, since its validator may have been taken out while the check ran.
            self.claimed.add(held);
            self.checked.add(held);
        }
        self.sources[source].checking = false;
        self.sources[source].good.extend(good);
        let ended = self.checked.ended(self.open);
        self.open = self.open - ended.all();
        ended
    }

    /// Forgets a liar's unchecked votes, so that they spoil no more batches.
    pub fn disregard(&mut self, liar: ValidatorIndex) {
        self.claimed.remove(liar);
        for source in &mut self.sources {
            source.unchecked.retain(|held| held.vote.validator != liar);
        }
        self.forget_cited(liar);
    }

    /// Gives back the room that a validator's votes on earlier bundles take. Its votes on this one still count.
    pub fn give_up_earlier_votes(&mut self, validator: ValidatorIndex) {
        self.vote_loans.remove(&validator);
        self.forget_cited(validator);
        let (own, earlier) = self.sources.split_first_mut().expect("the first is its own");
        for votes in earlier.iter_mut().flat_map(|source| [&mut source.unchecked, &mut source.good]) {
            votes.retain(|held| held.vote.validator != validator);
            votes.shrink_to(2 * votes.len());
        }
        let is_its = |held: &&HeldVote| held.vote.validator == validator;
        self.claimed.remove(validator);
        self.checked.remove(validator);
        own.unchecked.iter().chain(&own.good).filter(is_its).for_each(|it| self.claimed.add(it));
        own.good.iter().filter(is_its).for_each(|it| self.checked.add(it));
    }

    fn forget_cited(&mut self, validator: ValidatorIndex) {
        self.cited.retain(|_, votes| {
            let was_fetched = voters(votes) > self.quorum.byzantine();
            votes.retain(|vote| vote.validator != validator);
            votes.shrink_to(2 * votes.len());
            // Too few now cite this bundle for its body to be fetched. So its remaining voters must be asked for places after
            // all.
            if was_fetched && voters(votes) <= self.quorum.byzantine() {
                votes.iter().for_each(|vote| self.was_asked_for_places[vote.validator.as_usize()] = false);
            }
            !votes.is_empty()
        });
    }

    /// Closes and returns the payments that can get no proof here, unless a validator that `is_gone` answers after all.
    pub fn close_hopeless(
        &mut self,
        now: Timestamp,
        is_gone: impl Fn(ValidatorIndex) -> bool,
        is_away: impl Fn(ValidatorIndex) -> bool,
    ) -> Vec<(Key, Failure)> {
        if !self.refusals.concern(self.open) {
            return Vec::new();
        }
        let awaited =
            (0..self.quorum.validators() as u16).map(ValidatorIndex).filter(|&it| !self.has_answer_of(it));
        let turnout = Turnout {
            answers: self.answers,
            gone: awaited.clone().filter(|&it| is_gone(it)).count(),
            away: awaited.filter(|&it| is_away(it)).count(),
            awaits_cited_votes: self.awaits_cited_votes(now, is_gone),
        };
        let is_cancel = |position: usize| self.bundle.payments()[position].terms.is_self_payment();
        let hopeless = self.refusals.hopeless(self.quorum, turnout, &self.claimed, self.open, is_cancel);
        self.open = self.open - hopeless.iter().map(|&(position, _)| position).collect();
        hopeless.into_iter().map(|(position, why)| (self.key(position), why)).collect()
    }

    /// Whether votes that cannot be counted yet are still worth waiting for. If no more than β validators cite any, all may be invented.
    /// Those get one more round trip, and some to spare, to show their places.
    fn awaits_cited_votes(&self, now: Timestamp, is_gone: impl Fn(ValidatorIndex) -> bool) -> bool {
        let citing: ValidatorSet = self.cited.values().flatten().map(|vote| vote.validator).collect();
        let is_overdue = self.answered_at.is_some_and(|at| now > at + at.since(self.sent.at) + 2 * ROUND);
        let may_all_lie = if is_overdue { self.quorum.byzantine() } else { 0 };
        citing.iter().filter(|&it| !is_gone(it)).count() > may_all_lie
    }

    /// The proofs of payments that [`Self::end_check`] has returned, all of which ended by `choice`.
    pub fn proofs(&self, choice: Choice, ended: Positions) -> Proofs<'_> {
        Proofs::new(self.quorum, self.bundle.ids(), &self.sources, choice, ended)
    }

    fn take_vote(&mut self, source: usize, vote: Vote) {
        if let Some(held) = self.sources[source].take(vote, self.open) {
            self.claimed.add(held);
        }
    }

    fn add_source(&mut self, bundle: &Bundle, budget: &Budget) -> usize {
        if self.positions.is_empty() {
            self.positions = self.bundle().ids().iter().copied().zip(0..).collect();
        }
        let shared =
            bundle.ids().iter().zip(0..).filter_map(|(id, there)| Some((*self.positions.get(id)?, there)));
        let open = shared.filter(|&(ours, _)| self.open.contains(ours));
        let (number, mut source) =
            (self.sources.len(), Source::unseen(bundle.root(), self.quorum.validators()));
        source.show(open.map(|(ours, there)| (ours, bundle.place(there))).collect());
        self.loans.push(budget.lend(source.holds.len()));
        self.sources.push(source);
        self.source_numbers.insert(bundle.root(), number);
        for vote in self.cited.remove(&bundle.root()).unwrap_or_default() {
            self.take_vote(number, vote);
        }
        number
    }
}

/// How many validators these cited votes come from. Each answers once, so its votes lie side by side.
pub(crate) fn voters(votes: &[Vote]) -> usize {
    votes.chunk_by(|one, next| one.validator == next.validator).count()
}

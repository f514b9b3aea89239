//! What the logs say about each payment.
//!
//! Each turn goes through the same steps, whose order is what keeps the promises:
//!
//! 1. Bundles that too few validators vouch for are checked.
//! 2. Every valid payment with a vote is listed, however old it is, and those with a quorum are confirmed.
//! 3. Only then is a past-perfect time reported, and never one above the minimum of a payment that awaits step 1.
//! 4. Then comes the work that can wait: narrower ranges, disputes, stuck payments, and forgetting.
//!
//! Every range worked out here is true for good, so a payment's range is the intersection of all that it has been given.
//! The first is "no earlier than the past-perfect point when it was listed", unless it may have had votes before.

mod accuse;
mod crosscheck;
mod disputes;
mod heads;
mod index;
mod inquiries;
mod lost_votes;
mod pending;
mod proofs;
mod ranking;
mod report;
mod retention;
mod reviews;
mod rivals;
mod store;
mod tally;
mod validity;

use std::sync::Arc;

use tallyline_protocol::{
    Body, Bundle, BundleRoot, Confirmation, DeathProof, Evidence, Fate, LostBody, Network, Order, PaymentId,
    Place, ProofError, Quorum, Receipt, Seal, SealOrVote, Sway, Timestamp, ValidatorIndex, ValidatorSet,
    VerifiedRecord,
};

use self::crosscheck::Crosscheck;
use self::disputes::Dispute;
use self::heads::Heads;
use self::index::{BundleKey, Key};
use self::inquiries::Inquiries;
use self::lost_votes::LostVotes;
use self::proofs::Backing;
use self::ranking::Bounds;
use self::report::Report;
use self::retention::Retention;
use self::reviews::Reviews;
use self::store::{Slot, Store};
use self::tally::Cast;
use self::validity::Unchecked;
use crate::event::{Event, Timing};
use crate::follow::Followed;
use crate::options::Options;
use crate::resend::{Resend, Resender};

/// About 7 ms of work. More in one turn would delay the stamps that make checking needless.
const CHECKS_PER_TURN: usize = 512;
/// In payments: a few milliseconds of work, and nearly three times what falls due in one round at the peak.
const REVIEWS_PER_ROUND: usize = 32_768;

/// A reader's knowledge of payments, with no I/O. Feed it with `handle_*`, then call
/// [`Self::handle_timeout`], which does the work in batches, then drain every `poll_*`.
#[derive(Debug)]
pub struct View {
    network: Arc<Network>,
    quorum: Quorum,
    catching_up: bool,
    heads: Heads,
    store: Store,
    lost_votes: LostVotes,
    /// Bundles that have come, or whose payments have gained votes, since the last turn.
    changed: Vec<BundleKey>,
    unchecked: Unchecked,
    reviews: Reviews,
    /// Unless re-sending is turned off.
    resender: Option<Resender<Key>>,
    inquiries: Inquiries,
    retention: Retention,
    released: Vec<BundleRoot>,
    crosscheck: Crosscheck,
    report: Report,
}

/// All that a reader can say of a payment at this moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// As last reported.
    pub fate: Fate,
    /// The median of the votes held, if they are a quorum.
    pub timestamp: Option<Timestamp>,
    /// Where its timestamp lies, or would if it were confirmed.
    pub sway: Sway,
    /// How many validators have voted for it.
    pub votes: usize,
}

/// Inputs and outputs.
impl View {
    /// A view that has seen nothing yet.
    pub fn new(network: Arc<Network>, options: &Options) -> Self {
        let quorum = network.quorum();
        Self {
            quorum,
            catching_up: false,
            heads: Heads::new(quorum),
            store: Store::new(quorum),
            lost_votes: LostVotes::default(),
            changed: Vec::new(),
            unchecked: Unchecked::default(),
            reviews: Reviews::default(),
            resender: options.resend.then(Resender::default),
            inquiries: Inquiries::default(),
            retention: Retention::new(options),
            released: Vec::new(),
            crosscheck: Crosscheck::new(network.clone()),
            report: Report::new(network.clone()),
            network,
        }
    }

    /// Takes what a [`crate::Follower`] yields.
    ///
    /// Every bundle must come before the records that name it, and again after [`Self::poll_released`] has
    /// named it. A stamp on any other bundle is taken to concern only payments that are long decided.
    pub fn handle_followed(&mut self, followed: Followed, now: Timestamp) {
        match followed {
            Followed::Start(start) => {
                self.heads.handle_start(start);
                self.report.push(Event::Start(start));
            }
            Followed::Bundle(bundle) if self.store.key_of(&bundle.root()).is_none() => {
                let key = self.take_bundle(&bundle, None, now);
                for (record, index) in self.lost_votes.take_passed(bundle.root()) {
                    self.store.charge(key, size_of::<VerifiedRecord>() + size_of_val(&record.stamps[..]));
                    self.take_stamp(key, record.header().validator, &Cast::logged(&record, index), now);
                }
            }
            Followed::Lost(notice) => self.take_loss(&notice.lost, now),
            Followed::Record(record) => self.take_record(&record, now),
            Followed::Evidence(evidence) => self.report.accuse(*evidence),
            Followed::Answer(validator, answer) => {
                self.resender.iter_mut().for_each(|resender| resender.handle_answer(validator, &answer));
            }
            Followed::Heads(seals) => seals.into_iter().for_each(|seal| self.handle_seal(seal)),
            Followed::Receipts(receipts, bodies) => self.handle_inquiry_answer(&receipts, bodies, now),
            Followed::Bundle(_) | Followed::Pruned(..) => {}
        }
    }

    /// Counts a receipt's votes, if it holds. They move no head. Events follow at the next turn.
    pub fn handle_receipt(&mut self, receipt: &Receipt, now: Timestamp) -> Result<Confirmation, ProofError> {
        let confirmation = receipt.verify(&self.network)?;
        self.take_receipt(receipt, confirmation.id(), now);
        Ok(confirmation)
    }

    /// Takes an archive's answer to [`Self::poll_inquiry`], which may be forged. With its bundles, one receipt's votes
    /// count for every payment in them.
    fn handle_inquiry_answer(&mut self, receipts: &[Receipt], bodies: Vec<Body>, now: Timestamp) {
        let (receipts, bundles) = self.inquiries.check_answer(&self.network, receipts, bodies);
        for bundle in bundles {
            self.handle_followed(Followed::Bundle(Arc::new(bundle)), now);
        }
        for &(receipt, id) in &receipts {
            self.take_receipt(receipt, id, now);
            self.inquiries.handle_decided(&id);
        }
        self.inquiries.handle_answer(!receipts.is_empty(), self.network.file().archives.len(), now);
    }

    /// Compares a seal that someone else was shown with the log that this reader is shown. It may be forged.
    pub fn handle_seal(&mut self, seal: Seal) {
        if !self.crosscheck.has_taken(&seal) && seal.verify(&self.network).is_ok() {
            self.crosscheck.handle_seal_or_vote(SealOrVote::Seal(seal), &mut self.report);
        }
    }

    /// Says whether the logs have a backlog. Missing votes are then likely to be in it, so the view is slower
    /// to check signatures itself, and asks nobody for anything.
    pub fn set_catching_up(&mut self, catching_up: bool) {
        self.catching_up = catching_up;
    }

    /// Does all the work that is due. `now` need only be steady, not right.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.heads.refresh(self.horizon());
        self.lost_votes.handle_horizon(self.horizon());
        self.report.raise_horizon(self.horizon());
        let mut checked = 0;
        while checked < CHECKS_PER_TURN
            && let Some(bundle) = self.unchecked.poll(&self.store, self.catching_up, now)
        {
            checked += self.check(bundle);
        }
        self.count(now);
        self.report.raise_past_perfect(self.heads.reachable().min(self.unchecked.limit(&self.store)));

        self.review(now);
        if let Some(resender) = &mut self.resender {
            let Ok(()) = resender.handle_timeout(&self.network, &mut &self.store, now);
        }
        while let Some(bundle) = self.retention.poll(&self.store, now) {
            self.forget(bundle, now);
        }
        self.retention.trim_index(&mut self.store, self.heads.clock(), self.heads.far_ahead());
        self.report.raise_horizon(self.horizon());
    }

    /// The next event.
    pub fn poll_event(&mut self) -> Option<Event> {
        self.report.poll()
    }

    /// A bundle that the view has dropped, and must be given again before another record that names it.
    pub fn poll_released(&mut self) -> Option<BundleRoot> {
        self.released.pop()
    }

    /// Stuck payments, and the validators to submit them to.
    pub fn poll_resend(&mut self) -> Option<Resend> {
        self.resender.as_mut()?.poll()
    }

    /// Payments whose receipts to ask an archive for.
    pub fn poll_inquiry(&mut self, now: Timestamp) -> Option<Vec<PaymentId>> {
        if self.catching_up { None } else { self.inquiries.poll(now) }
    }

    /// Whether so many payments are waiting that logs should not be read ahead of a quorum.
    pub fn is_short_of_memory(&self) -> bool {
        self.retention.is_short_of_memory()
    }
}

/// Questions about remembered payments. `None` means only that this reader cannot say, never that a payment does not exist.
impl View {
    /// The status of a payment that has a vote or is dead.
    pub fn status(&self, id: &PaymentId) -> Option<Status> {
        let key = self.store.search(id)?;
        let (fate, votes) = (self.store.entry(key).fate?, self.store.voters(key).len());
        let (_, (timestamp, sway)) = self.bounds(key.bundle, vec![key.position])[0];
        Some(Status { fate, timestamp, sway, votes })
    }

    /// How `first` stands to `second`.
    pub fn order(&self, first: &PaymentId, second: &PaymentId) -> Option<Order> {
        Some(self.status(first)?.sway.order(&self.status(second)?.sway))
    }

    /// The time of each validator's first vote for a payment.
    pub fn votes(&self, id: &PaymentId) -> Option<Vec<Option<Timestamp>>> {
        self.reported(id).map(|key| self.store.votes(key))
    }

    /// The receipt of a confirmed payment.
    pub fn receipt(&self, id: &PaymentId) -> Option<Receipt> {
        let key = self.reported(id)?;
        let voters: ValidatorSet = self.store.voters(key).iter().take(self.quorum.size()).collect();
        let backing =
            (voters.len() == self.quorum.size()).then(|| Backing::new(&self.store, self.quorum, key, voters));
        backing.map(|backing| Receipt(backing.endorsement()))
    }

    /// The proof that a payment is dead.
    pub fn death_proof(&self, id: &PaymentId) -> Option<DeathProof> {
        let dispute =
            disputes::examine(&self.store, &[self.reported(id)?], ValidatorSet::default()).0.remove(0);
        let death = || proofs::death(&self.store, self.quorum, dispute.key, &dispute.rivals).proof();
        dispute.opposition.is_fatal(self.quorum).then(death)
    }

    /// The last past-perfect time reported.
    pub fn past_perfect(&self) -> Timestamp {
        self.report.past_perfect()
    }

    /// The time at or below which a newly seen payment is historical, if there is one.
    pub fn horizon(&self) -> Option<Timestamp> {
        self.heads.horizon().max(self.store.index().horizon())
    }

    /// About how much memory the remembered payments and votes take.
    pub fn memory_bytes(&self) -> usize {
        self.store.bytes() + self.store.index().forgotten_bytes()
    }

    fn reported(&self, id: &PaymentId) -> Option<Key> {
        self.store.search(id).filter(|&key| self.store.entry(key).fate.is_some())
    }
}

/// Taking votes. They are filed at once, even from a bundle whose signatures nobody has checked yet: the record moves a
/// head, and that head must not stand in for a vote that the record holds.
impl View {
    fn take_bundle(&mut self, bundle: &Arc<Bundle>, shown_place: Option<Place>, now: Timestamp) -> BundleKey {
        let key = self.store.insert(bundle, shown_place);
        self.retention.handle_arrival(key, now);
        key
    }

    fn take_record(&mut self, record: &Arc<VerifiedRecord>, now: Timestamp) {
        let header = record.header();
        // The whole record stays for as long as any of its stamps does, so one of them pays for it.
        let mut bytes = Some(size_of::<VerifiedRecord>() + size_of_val(&record.stamps[..]));
        for (index, stamp) in record.stamps.iter().enumerate() {
            if let Some(bundle) = self.store.key_of(&stamp.bundle) {
                bytes.take().into_iter().for_each(|bytes| self.store.charge(bundle, bytes));
                self.take_stamp(bundle, header.validator, &Cast::logged(record, index), now);
            } else {
                self.lost_votes.handle_passed(record, index);
            }
        }
        self.heads.handle_seal(header);
        self.crosscheck.handle_record(record, &mut self.report);
        self.report.handle_gap(header.validator, header.gap, !record.stamps.is_empty());
    }

    /// A payment that only notices name is in no bundle, so no review will find it stuck. Archives are asked for it from
    /// here, though never on the word of liars alone, whose ids cost them nothing.
    fn take_loss(&mut self, lost: &LostBody, now: Timestamp) {
        if let Err(issued_by) = self.lost_votes.insert(lost, self.report.past_perfect()) {
            self.heads.set_aside(lost.validator, issued_by);
        }
        for &id in &lost.ids {
            if self.reported(&id).is_none() {
                self.report.push(Event::Lost(id, lost.validator));
                if self.has_archives() && self.is_quorum_with_liars(self.lost_votes.possible_voters(&id)) {
                    self.inquiries.add(id, now);
                }
            }
        }
    }

    fn take_receipt(&mut self, receipt: &Receipt, id: PaymentId, now: Timestamp) {
        let alone = Arc::new(Bundle::new(&self.network, vec![*receipt.payment()]));
        for part in &receipt.0.parts {
            let root = part.place.bundle(&id).expect("the receipt was verified");
            let whole = self.store.key_of(&root);
            let bundle = whole.unwrap_or_else(|| self.take_bundle(&alone, Some(part.place.clone()), now));
            if whole.is_none() {
                self.store[bundle].invalid = Some(Vec::new());
            }
            self.store.charge(bundle, part.votes.len() * Cast::SHOWN_BYTES);
            for vote in &part.votes {
                self.take_stamp(bundle, vote.validator, &Cast::shown(vote, whole.is_none()), now);
                self.crosscheck.handle_seal_or_vote(SealOrVote::Vote(root, vote.clone()), &mut self.report);
            }
        }
    }

    fn take_stamp(&mut self, bundle: BundleKey, validator: ValidatorIndex, cast: &Cast, now: Timestamp) {
        let remembered = &mut self.store[bundle];
        let (stampers, later_votes) = (remembered.tally.stampers(), remembered.tally.later_votes());
        let second_vote = remembered.tally.add(validator, cast);
        if !std::mem::replace(&mut remembered.is_changed, true) {
            self.changed.push(bundle);
        }
        if stampers == 0 {
            self.retention.handle_first_stamp(bundle, now);
        }
        let more_later_votes = remembered.tally.later_votes() - later_votes;
        match &remembered.invalid {
            None if remembered.tally.stampers() > self.quorum.byzantine() => {
                remembered.invalid = Some(Vec::new())
            }
            None if stampers == 0 => self.unchecked.push(bundle, self.heads.reachable(), now),
            Some(invalid) if !invalid.is_empty() => {
                accuse::if_invalid(&self.store, &mut self.report, bundle, cast)
            }
            _ => {}
        }
        if more_later_votes > 0 {
            self.store.charge(bundle, more_later_votes * 2 * size_of::<Cast>());
        }
        if let Some((position, first)) = second_vote
            && !self.report.convicted("double_vote").contains(validator)
        {
            let quote = |cast| proofs::quote(&self.store, Key { bundle, position: position as u16 }, cast);
            self.report.accuse(Evidence::DoubleVote(quote(&first), quote(cast)));
        }
    }

    /// Checks a bundle's signatures, and returns how many payments that took. The other payments of a bad bundle are
    /// valid all the same, and a receipt would count their votes.
    fn check(&mut self, bundle: BundleKey) -> usize {
        let (invalid, checked) = validity::check(&self.network, &self.store[bundle]);
        let tally = &self.store[bundle].tally;
        let casts: Vec<_> =
            invalid.iter().flat_map(|&position| tally.casts(position.into())).cloned().collect();
        self.store[bundle].invalid = Some(invalid);
        casts.iter().for_each(|cast| accuse::if_invalid(&self.store, &mut self.report, bundle, cast));
        self.mark_changed(bundle);
        checked
    }

    fn mark_changed(&mut self, bundle: BundleKey) {
        if !std::mem::replace(&mut self.store[bundle].is_changed, true) {
            self.changed.push(bundle);
        }
    }
}

/// Listing and confirming.
impl View {
    /// Goes through every bundle whose payments have gained votes.
    fn count(&mut self, now: Timestamp) {
        for at in 0..self.changed.len() {
            self.merge_copies(self.changed[at]);
        }
        for bundle in std::mem::take(&mut self.changed) {
            self.store[bundle].is_changed = false;
            self.list_and_confirm(bundle);
            self.reviews.handle_votes(bundle, now);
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
            && remembered.tally.stampers() < self.quorum.size()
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
            if votes >= self.quorum.size() && self.store.entry(key).is_waiting() {
                with_quorum.push(key.position);
            }
        }
        self.store[bundle].is_listed = is_listed;
        if !with_quorum.is_empty() {
            self.report_bounds(bundle, with_quorum);
            self.store.close_confirmed(bundle);
        }
    }

    fn list(&mut self, key: Key) {
        let (historical, seen) = (self.is_historical(key), self.store.seen(key));
        let listed_at =
            self.lost_votes.get(&seen.id()).map_or(self.report.past_perfect(), |lost| lost.listed_at);
        let entry = self.store.entry_mut(key);
        entry.fate = Some(Fate::Pending);
        entry.sway.min = if historical { Timestamp::ZERO } else { listed_at };
        self.report.push(Event::Pending { seen, historical });
    }

    /// Reports those of some listed payments that have just got a quorum, or a narrower range.
    fn report_bounds(&mut self, bundle: BundleKey, positions: Vec<u16>) {
        for (key, (timestamp, sway)) in self.bounds(bundle, positions) {
            let (Some(timestamp), historical) = (timestamp, self.is_historical(key)) else { continue };
            let (timing, entry) = (Timing { timestamp, sway, historical }, self.store.entry_mut(key));
            let was_wider = std::mem::replace(&mut entry.sway, sway) != sway;
            if entry.fate.replace(Fate::Confirmed) != Some(Fate::Confirmed) {
                let seen = self.store.seen(key);
                self.inquiries.handle_decided(&seen.id());
                self.report.push(Event::Confirmed(seen, timing));
            } else if was_wider {
                self.report.push(Event::Narrowed(self.store.seen(key), timing));
            }
        }
    }

    /// The bounds that the votes and heads now give for some entries of one bundle.
    fn bounds(&self, bundle: BundleKey, positions: Vec<u16>) -> Vec<(Key, Bounds)> {
        let mut all = Vec::with_capacity(positions.len());
        let (historical, recent): (Vec<_>, _) =
            positions.into_iter().partition(|&position| self.is_historical(Key { bundle, position }));
        let zeros = vec![Timestamp::ZERO; if historical.is_empty() { 0 } else { self.quorum.validators() }];
        let (mut recent, mut with_lost_votes): (Vec<_>, Vec<_>) = (recent, Vec::new());
        recent.retain(|&position| {
            let Some(lost) = self.lost_votes.get(&self.store.id(Key { bundle, position })) else {
                return true;
            };
            let mut heads = self.heads.usable().to_vec();
            lost.voters.iter().for_each(|voter| heads[voter.as_usize()] = Timestamp::ZERO);
            with_lost_votes.push((position, heads));
            false
        });
        let alone = with_lost_votes.iter().map(|(position, heads)| (vec![*position], &heads[..]));
        for (positions, heads) in
            [(historical, &zeros[..]), (recent, self.heads.usable())].into_iter().chain(alone)
        {
            for (&position, (timestamp, sway)) in
                positions.iter().zip(self.store.bounds(bundle, &positions, heads))
            {
                let key = Key { bundle, position };
                all.push((key, (timestamp, self.store.entry(key).sway.narrowed_by(&sway))));
            }
        }
        all
    }

    /// Whether the payment may have votes that the reader does not hold, although it has read past them.
    fn is_historical(&self, key: Key) -> bool {
        let horizon = self.heads.horizon().max(self.lost_votes.forgotten_until());
        self.store.entry(key).is_partial || Some(self.store.terms(key).issued_at) <= horizon
    }

    /// Those who seem to have ruled out a payment may have voted for it first, unseen. A notice casts that doubt on its signer alone.
    fn is_surely_contested(&self, Dispute { key, voters, opposition, .. }: &Dispute) -> bool {
        let voters = self.lost_votes.get(&self.store.id(*key)).map_or(*voters, |lost| lost.voters | *voters);
        !self.is_historical(*key) && Fate::of(self.quorum, voters, opposition) == Fate::Contested
    }

    /// Whether someone else may hold a receipt, with votes that liars hide or that the reader has missed.
    fn may_be_final(&self, key: Key) -> bool {
        let voters = || self.store.voters(key) | self.lost_votes.possible_voters(&self.store.id(key));
        self.has_archives() && (self.is_historical(key) || self.is_quorum_with_liars(voters()))
    }

    fn is_quorum_with_liars(&self, voters: ValidatorSet) -> bool {
        voters.len() + self.quorum.byzantine() >= self.quorum.size()
    }

    fn has_archives(&self) -> bool {
        !self.network.file().archives.is_empty()
    }
}

/// The work that can wait.
impl View {
    /// Looks at the bundles whose late votes have had time to gather.
    fn review(&mut self, now: Timestamp) {
        let (mut reviews, mut open, mut payments) = (Vec::new(), Vec::new(), 0);
        while payments < REVIEWS_PER_ROUND
            && let Some(review) = self.reviews.poll(now)
        {
            if review.has_new_votes {
                accuse::double_voters(&self.store, &mut self.report, review.bundle);
                payments += self.narrow(review.bundle);
            }
            let before = open.len();
            open.extend(self.store.open(review.bundle).filter(|&key| self.store.is_valid(key)));
            payments += open.len() - before;
            reviews.push(review);
        }
        if reviews.is_empty() {
            return;
        }
        let (mut disputes, claims) = disputes::examine(&self.store, &open, self.heads.whole_logs());
        self.reviews.end_round(claims, now);
        disputes.iter().for_each(|dispute| self.judge(dispute));
        disputes.retain(|dispute| self.store.entry(dispute.key).is_waiting());
        disputes.sort_by_key(|dispute| dispute.key.bundle);
        for review in reviews {
            let own = &disputes[disputes.partition_point(|dispute| dispute.key.bundle < review.bundle)..];
            let own = &own[..own.partition_point(|dispute| dispute.key.bundle == review.bundle)];
            if review.is_stuck && !self.catching_up {
                self.handle_stuck(own, now);
                self.reviews.handle_resent(review.bundle, now);
            }
            let is_held_over = self.retention.is_held_over(review.bundle);
            if is_held_over && !self.store.is_waiting(review.bundle) {
                self.retention.release(review.bundle);
                self.forget(review.bundle, now);
            } else if is_held_over || !self.store[review.bundle].open.is_empty() {
                self.reviews.plan(review.bundle, now);
            }
        }
    }

    /// Reports narrower ranges, and returns how many payments it looked at. A reader with a backlog has better to do:
    /// the wider ranges stay true.
    fn narrow(&mut self, bundle: BundleKey) -> usize {
        let confirmed = if self.catching_up { Vec::new() } else { self.store.confirmed(bundle) };
        let count = confirmed.len();
        self.report_bounds(bundle, confirmed);
        count
    }

    fn judge(&mut self, dispute @ &Dispute { key, .. }: &Dispute) {
        let evidence = dispute.evidence(&self.store, self.report.convicted("overlapping_votes"));
        evidence.into_iter().for_each(|evidence| self.report.accuse(evidence));
        let (reported, fate) = (self.store.entry(key).fate, dispute.fate(self.quorum));
        let event = match fate {
            Fate::Dead if reported != Some(fate) => {
                self.inquiries.handle_decided(&self.store.id(key));
                Event::Dead(
                    self.store.seen(key),
                    proofs::death(&self.store, self.quorum, key, &dispute.rivals),
                )
            }
            Fate::Contested if reported == Some(Fate::Pending) && self.is_surely_contested(dispute) => {
                Event::Contested(self.store.seen(key))
            }
            _ => return,
        };
        self.store.entry_mut(key).fate = Some(fate);
        self.report.push(event);
    }

    /// Sends stuck payments to the validators that have not spoken, and asks archives for those that may be final.
    fn handle_stuck(&mut self, stuck: &[Dispute], now: Timestamp) {
        for Dispute { key, voters, opposition, .. } in stuck {
            let undecided = opposition.undecided(self.quorum, *voters);
            self.resender.iter_mut().for_each(|resender| resender.add(*key, undecided));
            if self.may_be_final(*key) {
                self.inquiries.add(self.store.id(*key), now);
            }
        }
    }

    /// Forgets a bundle. Should one of its payments be seen again, no head must stand in for the votes that go with it.
    /// So the index keeps a row for each that had any, until the horizon has passed it.
    fn forget(&mut self, bundle: BundleKey, now: Timestamp) {
        self.list_before_forgetting(bundle, now);
        // Payers choose `issued_at`, and rows from the far future never expire, so only a few are kept. Only a liar, or a
        // validator whose clock is far ahead, votes for such a payment. Beyond those few, its head is set aside instead.
        let far_ahead = self.heads.far_ahead();
        let far_ahead =
            if self.store.index().has_room_after(far_ahead) { Timestamp(u64::MAX) } else { far_ahead };
        let remembered = &self.store[bundle];
        let (mut is_finished, mut others) = (true, Vec::new());
        for (position, slot) in (0..).zip(&remembered.slots) {
            let key = Key { bundle, position };
            match slot {
                Slot::Entry(entry) => {
                    is_finished &= entry.is_decided();
                    if entry.is_waiting() {
                        others.extend(
                            self.store.places(key).map(|copy| copy.bundle).filter(|&other| other != bundle),
                        );
                    }
                    if entry.is_waiting() && self.may_be_final(key) {
                        self.inquiries.add(self.store.id(key), now);
                    }
                    let issued_at = remembered.tally.bundle.payments()[key.index()].terms.issued_at;
                    if issued_at > far_ahead {
                        self.store
                            .voters(key)
                            .iter()
                            .for_each(|voter| self.heads.set_aside(voter, issued_at));
                    }
                }
                Slot::CopyOf(_) => {
                    is_finished &=
                        self.store.first_copy(key).is_some_and(|first| self.store.entry(first).is_decided());
                }
                Slot::Decided => {}
            }
        }
        // Later stamps on it can be ignored only if they can change nothing.
        self.released.extend((!is_finished).then(|| remembered.tally.bundle.root()));
        self.store.remove(bundle, far_ahead);
        self.reviews.remove(bundle);
        // The votes on later copies of its undecided payments still count.
        others.into_iter().for_each(|other| self.mark_changed(other));
        self.count(now);
    }

    /// No vote may be forgotten before its payment is listed, or the past-perfect point would pass it unseen.
    fn list_before_forgetting(&mut self, bundle: BundleKey, now: Timestamp) {
        self.store.resolve_copies(bundle);
        let remembered = &self.store[bundle];
        if remembered.open.is_empty() && remembered.copies.is_empty() {
            return;
        }
        let places = self.store.open(bundle).flat_map(|key| self.store.places(key).map(|copy| copy.bundle));
        let mut places: Vec<_> = places.chain([bundle]).collect();
        places.sort_unstable();
        places.dedup();
        for place in places {
            if self.store[place].invalid.is_none() && self.store[place].tally.stampers() > 0 {
                self.check(place);
            }
        }
        self.mark_changed(bundle);
        self.count(now);
    }
}

//! What the logs say about each payment.
//!
//! Each turn goes through the same steps, whose order is what keeps the promises:
//!
//! 1. Bundles that too few validators vouch for are checked.
//! 2. Every valid payment with a yes is listed, however old it is, and those with a quorum are confirmed.
//! 3. Only then is a past-perfect time reported, and never one above the minimum of a payment that awaits step 1,
//!    or one that could not be [resumed from](resumption).
//! 4. Then comes the work that can wait: narrower ranges, disputes, stuck payments, and forgetting.
//!
//! The [`Counter`] does the first three, and decides every fate. [`Reviews`], [`Recovery`] and [`Retention`] plan the fourth.

mod accuse;
mod cast;
mod claims;
mod counter;
mod coverage;
mod crosscheck;
mod disputes;
mod heads;
mod index;
mod inquests;
mod inquiries;
mod kept;
mod lost_votes;
mod offered;
mod past;
mod proofs;
mod ranking;
mod records;
mod recovery;
mod remembered;
mod report;
mod resumption;
mod retention;
mod reviews;
mod rivals;
mod rounds;
mod stamps;
mod store;
mod validity;

use std::collections::BTreeSet;
use std::sync::Arc;

use tallyline_protocol::{
    Body, Bundle, BundleRoot, Choice, Confirmation, DeathProof, Fate, LostBody, Network, PaymentId,
    ProofError, Receipt, Seal, SealOrVote, Sight, Standing, Sway, Tally, Timestamp, VerifiedRecord,
};

use self::cast::Cast;
use self::counter::Counter;
use self::crosscheck::Crosscheck;
use self::disputes::Dispute;
use self::index::BundleKey;
use self::offered::Offered;
pub use self::past::ScratchError;
use self::past::{Past, Question};
use self::proofs::Backing;
use self::records::Records;
use self::recovery::Recovery;
use self::retention::Retention;
use self::reviews::{Review, Reviews};
use crate::event::Event;
use crate::follow::{Followed, Respondent};
use crate::options::Options;
use crate::resend::Resend;

/// What a reader that keeps up takes in a turn: at the peak, they come in 12 ms. A turn with fewer makes up the number
/// by narrowing ranges. One with more narrows none, and puts off checking signatures.
const BUNDLES_PER_TURN: usize = 24;

/// A reader's knowledge of payments, with no I/O but for [`Options::scratch`]. Feed it with `handle_*`, then call
/// [`Self::handle_timeout`], which does the work in batches, then drain every `poll_*`.
#[derive(Debug)]
pub struct View {
    network: Arc<Network>,
    /// Every bundle that it holds is of this sight.
    sight: Sight,
    catching_up: bool,
    counter: Counter,
    crosscheck: Crosscheck,
    records: Records,
    reviews: Reviews,
    /// Bundles whose late votes may give narrower ranges.
    to_narrow: BTreeSet<BundleKey>,
    recovery: Recovery,
    retention: Retention,
    dropped: Vec<BundleRoot>,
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
    /// How many validators have voted yes for it, in any round.
    pub votes: usize,
}

/// Inputs and outputs.
impl View {
    /// A view that has seen nothing yet.
    pub fn new(network: Arc<Network>, options: &Options) -> Self {
        Self {
            sight: options.sight(&network),
            catching_up: false,
            counter: Counter::new(network.clone(), Past::new(options.scratch.clone())),
            crosscheck: Crosscheck::new(network.clone()),
            records: Records::new(network.quorum(), options.memory_bytes),
            reviews: Reviews::default(),
            to_narrow: BTreeSet::new(),
            recovery: Recovery::new(&network, options),
            retention: Retention::new(options),
            dropped: Vec::new(),
            network,
        }
    }

    /// Takes what a [`crate::Follower`] yields.
    ///
    /// Every bundle must come before the records that name it, and again after [`Self::poll_dropped`] has
    /// named it. A stamp on any other bundle is taken to concern only payments that are long decided.
    pub fn handle_followed(&mut self, followed: Followed, now: Timestamp) {
        match followed {
            Followed::Start(start) => {
                self.counter.coverage.heads.handle_start(start);
                self.counter.report.push(Event::Start(start));
            }
            Followed::Bundle(bundle) => self.take_bundle(&bundle, now),
            Followed::Lost(notice) => self.take_loss(&notice.lost, now),
            Followed::Record(record) => self.take_record(&record, now),
            Followed::Evidence(evidence) => self.counter.report.accuse(*evidence),
            Followed::Heads(seals) => seals.into_iter().for_each(|seal| self.handle_seal(seal)),
            Followed::Receipts(archive, receipts, bodies) => {
                self.take_inquiry_answer(archive, &receipts, bodies, now)
            }
            Followed::VeiledReceipts(archive, receipts, bodies) => {
                self.take_inquiry_answer(archive, &receipts, bodies, now)
            }
            Followed::Deaths(proofs) => self.take_deaths(proofs),
            Followed::Pruned(..) | Followed::Answer(..) => {}
        }
    }

    /// Counts a receipt's votes, if it holds. They move no head. Events follow at the next turn.
    pub fn handle_receipt(&mut self, receipt: &Receipt, now: Timestamp) -> Result<Confirmation, ProofError> {
        let confirmation = receipt.verify(&self.network)?;
        self.take_receipt(receipt, confirmation.id(), now);
        Ok(confirmation)
    }

    /// Compares a seal that someone else was shown with the log that this reader is shown. It may be forged.
    pub fn handle_seal(&mut self, seal: Seal) {
        if !self.crosscheck.has_taken(&seal) && seal.verify(&self.network).is_ok() {
            self.crosscheck.handle_seal_or_vote(SealOrVote::Seal(seal), &mut self.counter.report);
        }
    }

    /// Says whether the logs have a backlog. Missing votes are then likely to be in it, so the view is slower
    /// to check signatures itself, and asks nobody for anything.
    pub fn set_catching_up(&mut self, catching_up: bool) {
        self.catching_up = catching_up;
    }

    /// From now on only these archives' denials count.
    pub(crate) fn set_archives(&mut self, archives: BTreeSet<usize>) {
        self.recovery.inquiries.archives = archives;
    }

    /// Does all the work that is due. `now` need only be steady, not right.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        let input = if self.catching_up { usize::MAX } else { self.counter.arrived.len() };
        let point =
            self.counter.handle_timeout((input / BUNDLES_PER_TURN).try_into().unwrap_or(u32::MAX), now);
        let point = self.recovery.allow_past_perfect(&mut self.counter, point);
        self.counter.report.raise_past_perfect(point);
        self.counter.arrived.drain(..).for_each(|bundle| self.retention.handle_arrival(bundle, now));
        for bundle in self.counter.counted.drain(..) {
            let Some(remembered) = self.counter.store.get(bundle) else { continue };
            if remembered.stamps.stampers() > 0 {
                self.retention.handle_first_stamp(bundle, now);
            }
            self.reviews.handle_votes(bundle, now);
        }
        if let Some(round) = self.reviews.poll(&self.counter.store, !self.catching_up, now) {
            self.review(&round, now);
        }
        for bundle in
            std::iter::from_fn(|| self.to_narrow.pop_first()).take(BUNDLES_PER_TURN.saturating_sub(input))
        {
            self.counter.report_bounds(bundle, self.counter.store[bundle].confirmed());
        }
        self.recovery.handle_timeout(&self.network, &self.counter, now);
        while let Some(bundle) = self.retention.poll(&self.counter.store, now) {
            self.forget(bundle, now);
        }
        self.counter.report.decided().for_each(|id| self.recovery.inquiries.handle_decided(&id));
        let heads = &self.counter.coverage.heads;
        self.retention.trim_index(&mut self.counter.store, heads.clock(), heads.far_ahead());
        self.counter.report.raise_horizon(self.horizon());
    }

    /// The next event. There is none after a [`Self::failure`].
    pub fn poll_event(&mut self) -> Option<Event> {
        if self.failure().is_some() { None } else { self.counter.report.poll() }
    }

    /// Why the view has stopped for good, if it has.
    pub fn failure(&self) -> Option<&ScratchError> {
        self.counter.store.past.failure()
    }

    /// Finds out now whether [`Options::scratch`] can be used, and not when it is first needed.
    pub(crate) fn open_scratch(&mut self) {
        self.counter.store.past.open();
    }

    /// A bundle that the view has dropped, and must be given again before another record that names it.
    pub fn poll_dropped(&mut self) -> Option<BundleRoot> {
        self.dropped.pop()
    }

    /// Stuck payments, and the validators to submit them to.
    pub fn poll_resend(&mut self) -> Option<Resend> {
        self.recovery.resender.as_mut()?.poll()
    }

    /// Payments whose receipts to ask an archive for.
    pub fn poll_inquiry(&mut self, now: Timestamp) -> Option<Vec<PaymentId>> {
        self.recovery.poll_inquiry(&mut self.counter, self.catching_up, now)
    }

    /// Payments whose proofs of death to ask the archives for.
    pub fn poll_inquest(&mut self, now: Timestamp) -> Option<Vec<PaymentId>> {
        let inquests = self.recovery.inquests.as_mut().filter(|_| !self.catching_up)?;
        inquests.poll(&mut self.counter, now)
    }

    /// Whether so many payments are waiting that logs should not be read ahead of a quorum.
    pub fn is_short_of_memory(&self) -> bool {
        self.retention.is_short_of_memory()
    }
}

/// Questions about remembered payments. `None` means only that this reader cannot say, never that a payment does not exist.
impl View {
    /// The status of a payment that has a yes or is dead.
    pub fn status(&self, id: &PaymentId) -> Option<Status> {
        let (Counter { store, coverage, .. }, key) = (&self.counter, self.counter.reported(id)?);
        let (_, (timestamp, sway)) = coverage.bounds(store, key.bundle, vec![key.position])[0];
        Some(Status { fate: store.entry(key).fate?, timestamp, sway, votes: store.voters(key).len() })
    }

    /// The time of each validator's first yes for a payment.
    pub fn votes(&self, id: &PaymentId) -> Option<Vec<Option<Timestamp>>> {
        self.counter.reported(id).map(|key| self.counter.store.votes(key))
    }

    /// A payment's own votes by round, without the yeses for its rivals.
    pub fn tally(&self, id: &PaymentId) -> Option<Tally> {
        self.counter.reported(id).map(|key| self.counter.store.tally(key))
    }

    /// The receipt of a confirmed payment that is not veiled.
    pub fn receipt(&self, id: &PaymentId) -> Option<Receipt> {
        let (store, key) = (&self.counter.store, self.counter.reported(id)?);
        let tally = store.tally(key);
        let Standing { fate, round } = tally.standing(store.quorum, store.kind(key));
        let voters = tally.voters(round, Choice::Yes).iter().take(store.quorum.size()).collect();
        (fate == Fate::Confirmed && self.sight.is_whole())
            .then(|| Receipt(Backing::new(store, key, round, voters).endorsement()))
    }

    /// The proof that a payment is dead, if the logs that were read give one.
    #[doc(hidden)]
    pub fn death_proof(&self, id: &PaymentId) -> Option<DeathProof> {
        let (store, key) = (&self.counter.store, self.counter.reported(id)?);
        let dispute = disputes::examine(store, &[key]).0.remove(0);
        let Standing { fate, round } = dispute.tally.standing(store.quorum, store.kind(key));
        (fate == Fate::Dead && self.sight.is_whole()).then(|| proofs::death(store, &dispute, round).proof())
    }

    /// The last past-perfect time reported.
    #[doc(hidden)]
    pub fn past_perfect(&self) -> Timestamp {
        self.counter.report.past_perfect()
    }

    /// The time at or below which a newly seen payment is historical, if there is one.
    pub fn horizon(&self) -> Option<Timestamp> {
        self.counter.horizon()
    }

    /// About how much memory the remembered payments and votes take.
    #[doc(hidden)]
    pub fn memory_bytes(&self) -> usize {
        self.counter.store.bytes() + self.counter.store.index().forgotten_bytes()
    }
}

impl View {
    fn take_bundle(&mut self, bundle: &Arc<Bundle>, now: Timestamp) {
        if self.counter.store.key_of(&bundle.root()).is_some() {
            return;
        }
        let key = self.counter.handle_bundle(bundle, None);
        for (record, index) in self.counter.coverage.lost_votes.take_passed(bundle.root()) {
            self.counter.handle_stamp(key, &self.records.casts(&record)(index), now);
        }
    }

    fn take_record(&mut self, record: &Arc<VerifiedRecord>, now: Timestamp) {
        let (counter, header) = (&mut self.counter, record.header());
        let cast = self.records.casts(record);
        for (index, stamp) in record.stamps.iter().enumerate() {
            if let Some(bundle) = counter.store.key_of(&stamp.bundle) {
                counter.handle_stamp(bundle, &cast(index), now);
                self.recovery.last_stamped[header.validator.as_usize()] = bundle;
            } else {
                counter.coverage.lost_votes.handle_passed(record, index);
            }
        }
        counter.coverage.heads.handle_seal(header);
        self.crosscheck.handle_record(record, &mut counter.report);
        counter.report.handle_gap(header, !record.stamps.is_empty());
    }

    fn take_loss(&mut self, lost: &LostBody, now: Timestamp) {
        self.counter.coverage.handle_loss(lost, self.past_perfect());
        for &id in &lost.ids {
            if self.counter.reported(&id).is_none() {
                self.counter.report.push(Event::Lost(id, lost.validator));
                self.counter.store.past.add_listed(&id, self.counter.report.past_perfect());
                self.recovery.handle_lost(&mut self.counter, id, now);
            }
        }
    }

    fn take_receipt(&mut self, receipt: &impl Offered, id: PaymentId, now: Timestamp) {
        // A stranger can make no use of a receipt of format 1.
        let Ok(alone) = self.sight.decode(&self.network, receipt.alone(&self.network).body().clone()) else {
            return;
        };
        let (counter, alone) = (&mut self.counter, Arc::new(alone));
        for part in receipt.parts() {
            let root = part.place.bundle(&id).expect("the receipt was verified");
            let whole = counter.store.key_of(&root);
            let bundle = whole.unwrap_or_else(|| counter.handle_bundle(&alone, Some(part.place.clone())));
            if whole.is_none() {
                counter.store[bundle].invalid = Some(Vec::new());
            }
            counter.store.charge(bundle, part.votes.len() * Cast::SHOWN_BYTES);
            for vote in &part.votes {
                counter.handle_stamp(bundle, &Cast::shown(vote, whole.is_none()), now);
                self.crosscheck
                    .handle_seal_or_vote(SealOrVote::Vote(root, vote.clone()), &mut counter.report);
            }
        }
    }

    /// Takes an archive's answer to [`Self::poll_inquiry`], which may be forged. With its bundles, one receipt's votes
    /// count for every payment in them.
    fn take_inquiry_answer(
        &mut self,
        archive: Respondent,
        receipts: &[impl Offered],
        bodies: Vec<Body>,
        now: Timestamp,
    ) {
        let (receipts, bundles) =
            self.recovery.inquiries.check_answer((&self.network, self.sight), receipts, bodies);
        bundles.into_iter().for_each(|bundle| self.take_bundle(&Arc::new(bundle), now));
        for &(receipt, id) in &receipts {
            self.take_receipt(receipt, id, now);
            self.recovery.inquiries.handle_decided(&id);
        }
        self.recovery.inquiries.handle_answer(
            archive,
            !receipts.is_empty(),
            &mut self.counter.store.past,
            now,
        );
    }

    /// Takes an archive's answer to [`Self::poll_inquest`], up to the first proof that is false.
    fn take_deaths(&mut self, proofs: Vec<DeathProof>) {
        let Some(inquests) = &mut self.recovery.inquests else { return };
        for proof in proofs {
            let (id, issued_at) = (proof.payment.id(&self.network), proof.payment.terms.issued_at);
            let was_listed =
                self.counter.waiting(&id).is_some() || self.counter.store.past.first_listed(&id).is_some();
            if !was_listed || self.counter.store.is_decided(&Question { id, issued_at }) {
                continue;
            }
            if proof.verify(&self.network).is_err() {
                return;
            }
            self.counter.handle_death(&id, proof);
            inquests.handle_proof();
        }
    }

    fn review(&mut self, round: &[Review], now: Timestamp) {
        let Counter { store, report, .. } = &mut self.counter;
        for review in round.iter().filter(|review| review.has_new_votes) {
            accuse::contradictions(store, report, review.bundle);
            self.to_narrow.insert(review.bundle);
        }
        let open = round.iter().flat_map(|review| store.disputable(review.bundle));
        let open: Vec<_> = open.filter(|&key| store.is_valid(key)).collect();
        let (mut disputes, claims) = disputes::examine(store, &open);
        self.reviews.end_batch(claims, now);
        disputes.iter().for_each(|dispute| self.counter.judge(dispute));

        disputes.retain(|dispute| self.counter.store.entry(dispute.key).is_waiting());
        disputes.sort_by_key(|dispute| dispute.key.bundle);
        let pending_in = |review: &Review| {
            let (bundle, of) = (review.bundle, |dispute: &Dispute| dispute.key.bundle);
            disputes[disputes.partition_point(|it| of(it) < bundle)..]
                .iter()
                .take_while(move |it| of(it) == bundle)
        };
        let first = round.iter().filter(|review| review.is_first && !self.catching_up);
        self.recovery.handle_late(first.flat_map(pending_in), now);
        for news in round.iter().filter(|review| review.has_new_votes).flat_map(pending_in) {
            self.recovery.handle_new_votes(&mut self.counter, news.key);
        }
        for stuck in round.iter().filter(|review| review.is_stuck).flat_map(pending_in) {
            self.recovery.handle_stuck(&self.counter, stuck, now);
        }
        for &Review { bundle, .. } in round {
            if !self.counter.store.is_waiting(bundle) && self.retention.let_go(bundle) {
                self.forget(bundle, now);
            }
        }
    }

    fn forget(&mut self, bundle: BundleKey, now: Timestamp) {
        self.counter.list_all(bundle);
        let waiting: Vec<_> = self.counter.store.waiting(bundle).collect();
        waiting.into_iter().for_each(|key| self.recovery.handle_forgotten(&mut self.counter, key, now));
        let store = &self.counter.store;
        // Later stamps on it can be ignored only if they can change nothing.
        self.dropped.extend(store.undecided(bundle).next().map(|_| store[bundle].stamps.bundle.root()));
        self.counter.forget(bundle);
        self.reviews.remove(bundle);
        self.to_narrow.remove(&bundle);
    }
}

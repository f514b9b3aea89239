//! Whom to ask for a body, and how long to wait for the answer.
//!
//! The first validator to show a stamp is usually a near one, so it is asked at once, and the body is here
//! before the far validators' votes are. If it takes half as long again as usual, another is asked, which is
//! still in time, and the first is passed over until it has answered.
//!
//! Asking another, or *hedging*, only adds to the delay if the cause is the reader's own connection. So a hedge goes only to a
//! source whose own answers have been much quicker, and a source whose answers come late and second is asked for fewer at a time.
//!
//! Liars can make themselves the quickest, and then fail one after another. So in a backlog, where each failure is dear, the
//! next stamper is drawn by lot, and is given only about as long as it usually takes.
//!
//! An archive is asked when the stampers are away or have pruned the body, and when a few of them have been tried in vain.
//!
//! A bundle is *lone* while no more than β validators have shown a stamp for it. Liars can invent any number
//! of those, so they are paid for from a budget for each validator. A validator that overspends holds up only
//! its own log. An honest one keeps strangers within that budget, but cannot tell to whom else a gateway sends a bundle. So
//! the budgets never hold up more than β logs, or one that a quorum needs: every log in debt is then forgiven as much as one
//! that must be honest or is needed. Liars get no more than that, and cannot bring it about. Nor can they bring
//! about an outage, in which the logs in debt share [one more budget](crate::Options::outage_bytes).

use std::hash::BuildHasher;
use std::time::Duration;

use foldhash::quality::FixedState;
use tallyline_protocol::{BundleRoot, Quorum, Sequence, Timestamp, ValidatorIndex};

use super::losses::Losses;
use super::source::{Peer, Source};
use super::wanted::Wanted;
use crate::options::Options;
use crate::timing::{HEARTBEAT, MAX_ROUND_TRIP, TICK};
use crate::token_bucket::TokenBucket;

/// After so many tries the archives join in.
const STAMPER_TRIES: u32 = 3;

/// The longest wait between two tries, and the time that everyone is given while the reader catches up.
pub(super) const SLOW_ANSWER: Duration = MAX_ROUND_TRIP.saturating_mul(2);

#[derive(Debug)]
pub(super) struct Sources {
    byzantine: usize,
    validators: Vec<Source>,
    archives: Vec<Source>,
    lone_bytes_per_s: u64,
    outage_budget: TokenBucket,
    /// How far the logs that a quorum needs had been read, when they last had a backlog.
    backlog_at: Timestamp,
    /// A time for an answer that β + 1 validators match, so that liars cannot shorten it on their own. They can
    /// lengthen it only to what the honest ones take.
    near: Duration,
    /// The queueing that 2β + 1 validators' answers have met. More than β of them are honest, so it is the reader's own.
    own_queueing: Duration,
    catching_up: bool,
    upkeep_at: Timestamp,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Offer {
    pub(super) peer: Peer,
    sequence: Sequence,
    latency: Duration,
}

impl Sources {
    pub(super) fn new(
        quorum: Quorum,
        archives: usize,
        &Options { lone_bytes_per_s, outage_bytes, .. }: &Options,
    ) -> Self {
        let validators = (0..).map(ValidatorIndex).take(quorum.validators());
        Self {
            byzantine: quorum.byzantine(),
            validators: validators.map(|at| Source::new(Peer::Validator(at), lone_bytes_per_s)).collect(),
            archives: (0..archives).map(|at| Source::new(Peer::Archive(at), lone_bytes_per_s)).collect(),
            lone_bytes_per_s,
            outage_budget: TokenBucket::new(lone_bytes_per_s, outage_bytes),
            backlog_at: Timestamp::ZERO,
            near: Duration::ZERO,
            own_queueing: Duration::ZERO,
            catching_up: true,
            upkeep_at: Timestamp::ZERO,
        }
    }

    pub(super) fn seat_archives(&mut self, count: usize) {
        let new = self.archives.len()..count;
        self.archives.extend(new.map(|at| Source::new(Peer::Archive(at), self.lone_bytes_per_s)));
    }

    pub(super) fn get(&mut self, peer: Peer) -> &mut Source {
        match peer {
            Peer::Validator(validator) => &mut self.validators[validator.as_usize()],
            Peer::Archive(archive) => &mut self.archives[archive],
        }
    }

    /// The requests that have yet to leave.
    pub(super) fn take_requests(&mut self) -> impl Iterator<Item = (Peer, Vec<(Sequence, BundleRoot)>)> {
        let validators = (0..).map(ValidatorIndex).map(Peer::Validator).zip(&mut self.validators);
        let all = validators.chain((0..).map(Peer::Archive).zip(&mut self.archives));
        all.filter(|(_, source)| !source.unsent.is_empty())
            .map(|(peer, source)| (peer, std::mem::take(&mut source.unsent)))
    }

    pub(super) fn is_in_debt(&self, validator: ValidatorIndex) -> bool {
        self.validators[validator.as_usize()].is_in_debt()
    }

    pub(super) fn is_lone(&self, wanted: &Wanted) -> bool {
        wanted.stampers.len() <= self.byzantine
    }

    pub(super) fn solvent_stamper(&self, wanted: &Wanted) -> Option<ValidatorIndex> {
        let mut stampers = wanted.stampers.iter().map(|&(stamper, _)| stamper);
        stampers.find(|stamper| !self.validators[stamper.as_usize()].lone_budget.is_spent())
    }

    /// `backlog_at` is how far the logs that a quorum needs have been read, if they have a backlog. Their lone bundles then come
    /// faster than they were made, so the budgets grow with the logs' time too.
    pub(super) fn handle_timeout(
        &mut self,
        backlog_at: Option<Timestamp>,
        needed_debtors: usize,
        now: Timestamp,
    ) {
        self.catching_up = backlog_at.is_some();
        if now < self.upkeep_at {
            return;
        }
        self.upkeep_at = now + HEARTBEAT;
        let reached = backlog_at.unwrap_or_default().min(now).max(self.backlog_at);
        let read = reached.since(std::mem::replace(&mut self.backlog_at, reached));
        for source in self.validators.iter_mut().chain(&mut self.archives) {
            source.handle_timeout(now);
            source.lone_budget.earn(read);
        }
        self.forgive(needed_debtors);
        let mut trips: Vec<_> = self.validators.iter().filter_map(Source::smoothed_latency).collect();
        trips.sort_unstable();
        self.near = trips.get(self.byzantine).or(trips.last()).copied().unwrap_or_default();
        let mut queueing: Vec<_> = self.validators.iter().map(|source| source.queueing).collect();
        queueing.sort_unstable();
        self.own_queueing = queueing.into_iter().nth_back(2 * self.byzantine).unwrap_or_default();
    }

    /// Fills the budgets of the `needed` logs that owe least, and of all but the β that owe most. The rest get as much.
    fn forgive(&mut self, needed: usize) {
        let mut debtors: Vec<_> = self.validators.iter_mut().filter(|it| it.is_in_debt()).collect();
        debtors.sort_by_key(|debtor| debtor.lone_budget.shortfall());
        let filled = needed.max(debtors.len().saturating_sub(self.byzantine));
        if let Some(last) = debtors.iter().take(filled).next_back() {
            let bytes = last.lone_budget.shortfall();
            debtors.into_iter().for_each(|debtor| debtor.lone_budget.refund(bytes));
        }
    }

    /// Too few logs for a quorum are arriving.
    pub(super) fn handle_outage(&mut self, now: Timestamp) {
        self.outage_budget.advance(now);
        if self.outage_budget.is_spent() {
            return;
        }
        for debtor in self.validators.iter_mut().filter(|it| it.is_in_debt()) {
            let bytes = debtor.lone_budget.shortfall();
            self.outage_budget.spend(bytes);
            debtor.lone_budget.refund(bytes);
        }
    }

    /// Who is quick enough to be asked at once, now that a body has one more stamper.
    pub(super) fn first_offer(
        &self,
        root: &BundleRoot,
        wanted: &Wanted,
        losses: &Losses,
        now: Timestamp,
    ) -> Option<Offer> {
        // The stamp that ends a bundle's loneness lifts the budgets of the earlier stampers, who are nearer.
        let skipped = if wanted.stampers.len() == self.byzantine + 1 { 0 } else { wanted.stampers.len() - 1 };
        self.best_offer(root, wanted, losses, skipped, self.waited(root, wanted, now))
            .filter(|offer| offer.latency <= self.prompt_latency())
    }

    /// The quickest stamper that does not already owe the body. There are too many to try them all, so once they have
    /// failed, every other try goes to an archive. In a backlog one failure is enough, since it takes half a second.
    pub(super) fn next_offer(
        &self,
        root: &BundleRoot,
        wanted: &Wanted,
        losses: &Losses,
        now: Timestamp,
    ) -> Option<Offer> {
        let waited = self.waited(root, wanted, now);
        if self.catching_up && waited.is_some_and(|waited| waited < 2 * self.own_queueing) {
            return None;
        }
        let (stamper, archive) =
            (self.best_offer(root, wanted, losses, 0, waited), self.archive_offer(root, wanted, waited));
        let have_failed = wanted.tries >= STAMPER_TRIES
            || (self.catching_up && (wanted.is_denied || waited.is_some()))
            || stamper.is_some_and(|offer| offer.latency > SLOW_ANSWER);
        let is_archives_turn = have_failed && !matches!(wanted.last, Some((Peer::Archive(_), _)));
        if is_archives_turn { archive.or(stamper) } else { stamper.or(archive) }
    }

    /// Queues a request, and says how long to wait before another is asked. That grows slowly with each try, so that a
    /// reader that is itself the bottleneck does not fetch everything many times.
    pub(super) fn ask(&mut self, root: BundleRoot, offer: Offer, tries: u32, now: Timestamp) -> Duration {
        self.get(offer.peer).ask(offer.sequence, root, now);
        let expected = match (self.catching_up, tries) {
            (false, _) => self.prompt_latency().min(offer.latency * 3 / 2),
            (true, 0) => SLOW_ANSWER,
            (true, _) => SLOW_ANSWER.min(2 * offer.latency),
        };
        expected + TICK * (2 * tries.clamp(1, 25) - 1)
    }

    /// For how long the last to be asked for a body has owed it, if it still does.
    fn waited(&self, root: &BundleRoot, wanted: &Wanted, now: Timestamp) -> Option<Duration> {
        let (peer, asked_at) = wanted.last?;
        let source = match peer {
            Peer::Validator(validator) => &self.validators[validator.as_usize()],
            Peer::Archive(archive) => &self.archives[archive],
        };
        source.owes(root).then(|| now.since(asked_at))
    }

    /// The quickest that can be asked, of a wanted bundle's stampers but the first `skipped`. When many fall silent
    /// together, trying them in turn would take long. So after a failure, those that are still answering go first.
    fn best_offer(
        &self,
        root: &BundleRoot,
        wanted: &Wanted,
        losses: &Losses,
        skipped: usize,
        waited: Option<Duration>,
    ) -> Option<Offer> {
        let (Wanted { stampers, last, .. }, lone) = (wanted, self.is_lone(wanted));
        let offers = stampers[skipped..].iter().filter_map(|&(stamper, sequence)| {
            let source = &self.validators[stamper.as_usize()];
            let offer = Offer { peer: Peer::Validator(stamper), sequence, latency: source.latency() };
            let may_have_it =
                sequence >= source.retained_from && !losses.contains((stamper, sequence), *root);
            let is_answering = last
                .is_some_and(|(_, asked_at)| source.answered_at > asked_at + self.near / 2)
                && offer.latency < SLOW_ANSWER;
            (may_have_it && source.can_be_asked(root, lone, waited)).then_some((is_answering, offer))
        });
        if let Some((_, asked_at)) = last.filter(|_| self.catching_up) {
            // Whoever makes a bundle cannot know when it will be asked for, and so cannot choose who is drawn.
            let lot = |offer: &Offer| FixedState::with_seed(asked_at.0).hash_one((root, offer.peer));
            return offers
                .map(|(_, offer)| offer)
                .min_by_key(|offer| (offer.latency > SLOW_ANSWER, lot(offer)));
        }
        offers.min_by_key(|&(is_answering, offer)| (!is_answering, offer.latency)).map(|(_, offer)| offer)
    }

    /// The quickest archive goes first. Then those that are answering take turns, since a denial can be quick too. They serve
    /// many readers, so they are given the longest wait.
    fn archive_offer(&self, root: &BundleRoot, wanted: &Wanted, waited: Option<Duration>) -> Option<Offer> {
        let count = self.archives.len();
        let (lone, turn) = (self.is_lone(wanted), wanted.last_archive.map_or(0, |last| last + 1));
        if lone && self.solvent_stamper(wanted).is_none() {
            return None;
        }
        let in_turn = (turn..count)
            .chain(0..turn)
            .filter(|&archive| self.archives[archive].can_be_asked(root, lone, waited));
        let latency = |archive: &usize| self.archives[*archive].latency();
        let archive = match wanted.last_archive {
            None => in_turn.min_by_key(latency),
            Some(_) => in_turn.min_by_key(|archive| latency(archive) > SLOW_ANSWER),
        }?;
        Some(Offer { peer: Peer::Archive(archive), sequence: Sequence(0), latency: SLOW_ANSWER })
    }

    /// The latency up to which a validator is asked at first sight. In a backlog, to show a stamp first is no sign of being near.
    fn prompt_latency(&self) -> Duration {
        if self.catching_up { self.near + TICK } else { 2 * (self.near + TICK) }
    }
}

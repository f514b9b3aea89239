//! Fetching each bundle's body once, soon, and at a cost that no validator or gateway can choose.
//!
//! The first validator to show a stamp is usually a near one, so it is asked at once, and the body is here
//! before the far validators' votes are. If it takes half as long again as usual, another is asked, which is
//! still in time, and the first is passed over until it has answered.
//!
//! An archive is asked when the stampers are away or have pruned the body, and when a few of them have been tried in vain.
//!
//! A bundle is *lone* while no more than β validators have shown a stamp for it. Liars can invent any number
//! of those, so they are paid for from a budget for each validator. A validator that overspends holds up only
//! its own log. Honest ones overspend too, when payments that the others had already are sent to them again. So
//! while a quorum cannot do without the logs that are in debt, those share a reserve.
//!
//! A validator that has lost its disk sends a notice in place of a body. If nobody else gives the body either, its log
//! goes on without it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::collections::hash_map::Entry;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use tallyline_protocol::{
    Bundle, BundleRoot, LossNotice, LostBody, Network, Quorum, Sequence, Timestamp, ValidatorIndex,
    ValidatorSet,
};

use super::charges::{Charge, Charges};
use super::held::Held;
use super::losses::Losses;
use super::source::{Peer, Source};
use crate::timing::{HEARTBEAT, MAX_ROUND_TRIP, TICK};

/// After so many tries the archives join in.
const STAMPER_TRIES: u32 = 3;
/// The reserve is this many validators' budgets: by default, twice the most that one wallet sends to fill holes.
const RESERVE: f64 = 32.0;

#[derive(Debug)]
pub(super) struct Bodies {
    byzantine: usize,
    sources: Vec<Source>,
    archives: Vec<Source>,
    /// Bounded by each chain's lookahead.
    wanted: HashMap<BundleRoot, Wanted>,
    /// Those that fall due together go in the order in which they were wanted, which is the order of the logs.
    timers: BinaryHeap<Reverse<(Timestamp, u64, BundleRoot)>>,
    ever_wanted: u64,
    held: Held,
    losses: Losses,
    charges: Charges,
    /// What the reserve gives at each upkeep.
    reserve_bytes: usize,
    /// A time for an answer that β + 1 validators match, so that liars cannot shorten it on their own. They can
    /// lengthen it only to what the honest ones take.
    near: Duration,
    catching_up: bool,
    upkeep_at: Timestamp,
}

#[derive(Debug)]
struct Wanted {
    number: u64,
    since: Timestamp,
    stampers: Vec<(ValidatorIndex, Sequence)>,
    /// The same, for a quick test.
    stamped_by: ValidatorSet,
    /// Whose answer is being waited for.
    asked: Option<Peer>,
    /// Who was asked last and when, and how many requests there have been.
    last: Option<(Peer, Timestamp)>,
    tries: u32,
    /// Whether a stamper has denied having it. In a backlog, the others are likely to have pruned it too.
    is_denied: bool,
    due: Timestamp,
}

#[derive(Clone, Copy, Debug)]
struct Offer {
    peer: Peer,
    sequence: Sequence,
    latency: Duration,
}

/// The longest wait between two tries, and the time that everyone is given while the reader catches up.
fn slow_answer() -> Duration {
    2 * MAX_ROUND_TRIP
}

impl Wanted {
    /// Forgets one stamper, and says whether any is left.
    fn withdraw(&mut self, validator: ValidatorIndex) -> bool {
        if self.stamped_by.contains(validator) {
            self.stampers.retain(|&(stamper, _)| stamper != validator);
            self.stamped_by = self.stampers.iter().map(|&(stamper, _)| stamper).collect();
        }
        !self.stampers.is_empty()
    }
}

impl Bodies {
    pub(super) fn new(quorum: Quorum, archives: usize, lone_bytes_per_s: u64) -> Self {
        let validators = (0..).map(ValidatorIndex).take(quorum.validators());
        Self {
            byzantine: quorum.byzantine(),
            sources: validators.map(|at| Source::new(Peer::Validator(at), lone_bytes_per_s)).collect(),
            archives: (0..archives).map(|at| Source::new(Peer::Archive(at), lone_bytes_per_s)).collect(),
            wanted: HashMap::default(),
            timers: BinaryHeap::new(),
            ever_wanted: 0,
            held: Held::new(),
            losses: Losses::default(),
            charges: Charges::default(),
            reserve_bytes: (RESERVE * lone_bytes_per_s as f64 * HEARTBEAT.as_secs_f64()) as usize,
            near: Duration::ZERO,
            catching_up: true,
            upkeep_at: Timestamp::ZERO,
        }
    }

    pub(super) fn source(&mut self, peer: Peer) -> &mut Source {
        match peer {
            Peer::Validator(validator) => &mut self.sources[validator.as_usize()],
            Peer::Archive(archive) => &mut self.archives[archive],
        }
    }

    /// The requests that have yet to leave.
    pub(super) fn take_requests(&mut self) -> impl Iterator<Item = (Peer, Vec<(Sequence, BundleRoot)>)> {
        let validators = (0..).map(ValidatorIndex).map(Peer::Validator).zip(&mut self.sources);
        let all = validators.chain((0..).map(Peer::Archive).zip(&mut self.archives));
        all.filter(|(_, source)| !source.unsent.is_empty())
            .map(|(peer, source)| (peer, std::mem::take(&mut source.unsent)))
    }

    pub(super) fn holds(&self, root: &BundleRoot) -> bool {
        self.held.contains(root)
    }

    pub(super) fn is_wanted_by(&self, root: &BundleRoot, validator: ValidatorIndex) -> bool {
        self.wanted.get(root).is_some_and(|wanted| wanted.stamped_by.contains(validator))
    }

    /// Whether a log may go on past its stamp on `root`. It does not wait for stampers that may all be liars.
    pub(super) fn may_pass(
        &self,
        stamper: (ValidatorIndex, Sequence),
        root: BundleRoot,
        now: Timestamp,
    ) -> bool {
        let holders =
            |wanted: &Wanted| wanted.stampers.iter().filter(|&&it| !self.losses.contains(it, root)).count();
        self.holds(&root)
            || (self.losses.has_timed_out(stamper, root, now)
                && self.wanted.get(&root).map_or(0, holders) <= self.byzantine)
    }

    /// Takes a notice if `peer` owes its body. A forger gets one signature checked for each request.
    pub(super) fn handle_loss(&mut self, network: &Network, peer: Peer, notice: LossNotice, now: Timestamp) {
        let root = notice.lost.bundle;
        if self.source(peer).owes(&root) && !self.add_loss(network, notice, now) {
            self.source(peer).answered(&root, now);
            self.source(peer).penalize();
        }
    }

    /// Keeps a notice if its body is wanted for that very stamp. Returns false if it proves to be forged.
    fn add_loss(&mut self, network: &Network, notice: LossNotice, now: Timestamp) -> bool {
        let LostBody { validator, sequence, bundle, .. } = notice.lost;
        let (stamper, stampers) =
            ((validator, sequence), self.wanted.get(&bundle).map_or(&[][..], |it| &it.stampers));
        if !stampers.contains(&stamper) || self.losses.contains(stamper, bundle) {
            return true;
        }
        if notice.verify(network).is_err() {
            return false;
        }
        if stampers.len() <= self.byzantine {
            self.sources[validator.as_usize()].lone_budget.spend(size_of_val(&notice.lost.ids[..]));
        }
        self.losses.insert(notice, now);
        true
    }

    /// The notices that stand in for bodies of a record that has just been taken.
    pub(super) fn take_losses(
        &mut self,
        validator: ValidatorIndex,
        sequence: Sequence,
    ) -> Vec<Arc<LossNotice>> {
        let mut notices = self.losses.remove(validator, sequence);
        notices.retain(|notice| !self.holds(&notice.lost.bundle));
        for root in notices.iter().map(|notice| notice.lost.bundle) {
            let Entry::Occupied(mut wanted) = self.wanted.entry(root) else { continue };
            if !wanted.get_mut().withdraw(validator) {
                wanted.remove();
            }
        }
        notices
    }

    pub(super) fn is_lone(&self, root: &BundleRoot) -> bool {
        self.wanted.get(root).is_some_and(|wanted| wanted.stampers.len() <= self.byzantine)
    }

    /// Notes that the consumer has this body, and says whether that is news.
    pub(super) fn hold(&mut self, root: BundleRoot) -> bool {
        self.wanted.remove(&root);
        self.held.insert(root)
    }

    pub(super) fn release(&mut self, root: &BundleRoot) {
        self.held.remove(root);
    }

    /// Notes that `validator`'s seal `sequence` stamps `root`.
    pub(super) fn want(
        &mut self,
        root: BundleRoot,
        validator: ValidatorIndex,
        sequence: Sequence,
        now: Timestamp,
    ) {
        if self.holds(&root) {
            if let Some(Charge { source, bytes, .. }) =
                self.charges.handle_stamp(&root, validator, self.byzantine)
            {
                self.sources[source.as_usize()].lone_budget.refund(bytes);
            }
            return;
        }
        // If the first to show it is slow, a quicker one has a tick to show it too.
        let wanted = self.wanted.entry(root).or_insert_with(|| {
            self.ever_wanted += 1;
            self.timers.push(Reverse((now + TICK, self.ever_wanted, root)));
            Wanted {
                number: self.ever_wanted,
                since: now,
                last: None,
                stampers: Vec::new(),
                stamped_by: ValidatorSet::default(),
                asked: None,
                tries: 0,
                is_denied: false,
                due: now + TICK,
            }
        });
        if !wanted.stamped_by.insert(validator) {
            return;
        }
        wanted.stampers.push((validator, sequence));
        if wanted.asked.is_some() {
            return;
        }
        // The stamp that ends a bundle's loneness lifts the budgets of the earlier stampers, who are nearer.
        let from = if wanted.stampers.len() == self.byzantine + 1 { 0 } else { wanted.stampers.len() - 1 };
        if let Some(offer) = self.best_offer(&root, from)
            && offer.latency <= self.prompt_latency()
        {
            self.ask(root, offer, now);
        }
    }

    /// Forgets all that `validator` made the reader want.
    pub(super) fn withdraw(&mut self, validator: ValidatorIndex) {
        self.losses.remove(validator, Sequence(u64::MAX));
        self.wanted.retain(|_, wanted| wanted.withdraw(validator));
    }

    /// The wanted bundles that one request has not brought, or that nobody can be asked for, in order of root.
    pub(super) fn overdue(&self) -> Vec<BundleRoot> {
        let overdue = self.wanted.iter().filter(|(_, wanted)| wanted.tries > 1 || wanted.asked.is_none());
        let mut roots: Vec<_> = overdue.map(|(root, _)| *root).collect();
        roots.sort_unstable();
        roots
    }

    /// The bundle, if this answer is the first good one. It is decoded only if it is still wanted.
    pub(super) fn handle_body(
        &mut self,
        peer: Peer,
        (root, bytes): (BundleRoot, usize),
        decode: impl FnOnce() -> Option<Arc<Bundle>>,
        now: Timestamp,
    ) -> Option<Arc<Bundle>> {
        let wanted = self.source(peer).answered(&root, now).then(|| self.wanted.get(&root))??;
        let payer = (wanted.stampers.len() <= self.byzantine).then(|| match peer {
            Peer::Validator(validator) => validator,
            Peer::Archive(_) => self.solvent_stamper(wanted).unwrap_or(wanted.stampers[0].0),
        });
        let stampers =
            wanted.stampers.iter().filter(|_| payer.is_some()).map(|&(stamper, _)| stamper).collect();
        let is_awaited = wanted.asked == Some(peer);
        let Some(bundle) = decode() else {
            self.source(peer).lone_budget.spend(payer.map_or(0, |_| bytes));
            // An archive lacks whatever a liar has invented, which says nothing against it.
            let is_stamper = matches!(peer, Peer::Validator(_));
            if is_stamper {
                self.source(peer).penalize();
            }
            self.wanted.entry(root).and_modify(|wanted| wanted.is_denied |= is_stamper);
            if is_awaited {
                self.back_off(root, now);
            }
            return None;
        };
        if let Some(source) = payer {
            self.sources[source.as_usize()].lone_budget.spend(bytes);
            self.charges.insert(root, Charge { source, bytes, stampers });
        }
        self.hold(root);
        Some(bundle)
    }

    fn solvent_stamper(&self, wanted: &Wanted) -> Option<ValidatorIndex> {
        let mut stampers = wanted.stampers.iter().map(|&(stamper, _)| stamper);
        stampers.find(|stamper| !self.sources[stamper.as_usize()].lone_budget.is_spent())
    }

    pub(super) fn is_in_debt(&self, validator: ValidatorIndex) -> bool {
        self.sources[validator.as_usize()].is_in_debt()
    }

    pub(super) fn handle_timeout(&mut self, catching_up: bool, needs_debtors: bool, now: Timestamp) {
        self.catching_up = catching_up;
        if now >= self.upkeep_at {
            self.upkeep_at = now + HEARTBEAT;
            self.sources.iter_mut().chain(&mut self.archives).for_each(|source| source.handle_timeout(now));
            if needs_debtors {
                self.share_reserve();
            }
            let mut trips: Vec<_> = self.sources.iter().filter_map(Source::smoothed_latency).collect();
            trips.sort_unstable();
            self.near = trips.get(self.byzantine).or(trips.last()).copied().unwrap_or_default();
        }
        while let Some(&Reverse((due, _, root))) = self.timers.peek()
            && due <= now
        {
            self.timers.pop();
            if self.wanted.get(&root).is_some_and(|wanted| wanted.due == due) {
                self.try_again(root, now);
            }
        }
    }

    fn share_reserve(&mut self) {
        let debtors: Vec<_> = self.sources.iter_mut().filter(|source| source.is_in_debt()).collect();
        let share = self.reserve_bytes / debtors.len().max(1);
        debtors.into_iter().for_each(|debtor| debtor.lone_budget.refund(share));
    }

    /// Asks the quickest stamper that does not already owe the body. There are too many to try them all, so once they have
    /// failed, every other try goes to an archive.
    fn try_again(&mut self, root: BundleRoot, now: Timestamp) {
        let Wanted { asked, last, tries, is_denied, .. } = self.wanted[&root];
        if let Some(late) = asked {
            self.source(late).handle_overdue(root);
        }
        let (stamper, archive) = (self.best_offer(&root, 0), self.archive_offer(&root));
        let have_failed = tries >= STAMPER_TRIES
            || (is_denied && self.catching_up)
            || stamper.is_some_and(|offer| offer.latency > slow_answer());
        let is_archives_turn = have_failed && !matches!(last, Some((Peer::Archive(_), _)));
        match if is_archives_turn { archive.or(stamper) } else { stamper.or(archive) } {
            Some(offer) => self.ask(root, offer, now),
            None => self.back_off(root, now),
        }
    }

    /// The quickest that can be asked, of a wanted bundle's stampers but the first `skipped`. When many fall silent
    /// together, trying them in turn would take long. So after a failure, those that are still answering go first.
    fn best_offer(&self, root: &BundleRoot, skipped: usize) -> Option<Offer> {
        let Wanted { stampers, last, .. } = &self.wanted[root];
        let lone = stampers.len() <= self.byzantine;
        let offers = stampers[skipped..].iter().filter_map(|&(stamper, sequence)| {
            let source = &self.sources[stamper.as_usize()];
            let offer = Offer { peer: Peer::Validator(stamper), sequence, latency: source.latency() };
            let may_have_it =
                sequence >= source.retained_from && !self.losses.contains((stamper, sequence), *root);
            let is_answering = last
                .is_some_and(|(_, asked_at)| source.answered_at > asked_at + self.near / 2)
                && offer.latency < slow_answer();
            (may_have_it && source.can_be_asked(root, lone)).then_some((is_answering, offer))
        });
        offers.min_by_key(|&(is_answering, offer)| (!is_answering, offer.latency)).map(|(_, offer)| offer)
    }

    /// The archives that are answering take turns. They serve many readers, so they are given the longest wait.
    fn archive_offer(&self, root: &BundleRoot) -> Option<Offer> {
        let (wanted, count) = (&self.wanted[root], self.archives.len());
        let (lone, turn) =
            (wanted.stampers.len() <= self.byzantine, wanted.tries as usize / 2 % count.max(1));
        if lone && self.solvent_stamper(wanted).is_none() {
            return None;
        }
        let in_turn =
            (turn..count).chain(0..turn).filter(|&archive| self.archives[archive].can_be_asked(root, lone));
        let archive = in_turn.min_by_key(|&archive| self.archives[archive].latency() > slow_answer())?;
        Some(Offer { peer: Peer::Archive(archive), sequence: Sequence(0), latency: slow_answer() })
    }

    fn ask(&mut self, root: BundleRoot, Offer { peer, sequence, latency }: Offer, now: Timestamp) {
        let timeout = self.timeout(latency, self.wanted[&root].tries);
        self.wanted
            .entry(root)
            .and_modify(|it| (it.last, it.tries) = (Some((peer, now)), it.tries.saturating_add(1)));
        self.source(peer).ask(sequence, root, now);
        self.wait(root, Some(peer), now + timeout);
    }

    /// Waits for a quarter of the time that the body has been wanted.
    fn back_off(&mut self, root: BundleRoot, now: Timestamp) {
        let wait = (now.since(self.wanted[&root].since) / 4).clamp(TICK, slow_answer());
        self.wait(root, None, now + wait);
    }

    fn wait(&mut self, root: BundleRoot, asked: Option<Peer>, due: Timestamp) {
        let wanted = self.wanted.get_mut(&root).expect("only a wanted body is waited for");
        (wanted.asked, wanted.due) = (asked, due);
        self.timers.push(Reverse((due, wanted.number, root)));
    }

    /// The latency up to which a validator is asked at first sight.
    fn prompt_latency(&self) -> Duration {
        if self.catching_up { slow_answer() } else { 2 * (self.near + TICK) }
    }

    /// How long one validator is given before another is asked. It grows slowly with each try, so that a
    /// reader that is itself the bottleneck does not fetch everything many times.
    fn timeout(&self, latency: Duration, tries: u32) -> Duration {
        let expected =
            if self.catching_up { slow_answer() } else { self.prompt_latency().min(latency * 3 / 2) };
        expected + TICK * (2 * tries.clamp(1, 25) - 1)
    }
}

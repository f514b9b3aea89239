//! Fetching each bundle's body once, soon, and at a cost that no validator or gateway can choose.
//!
//! A validator that has lost its disk sends a notice in place of a body. If nobody else gives the body either, its log
//! goes on without it.

use std::collections::hash_map::Entry;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tallyline_protocol::{
    Bundle, BundleRoot, LossNotice, LostBody, Network, Quorum, Sequence, Timestamp, ValidatorIndex,
};

use super::charges::{Charge, Charges};
use super::held::Held;
use super::losses::Losses;
use super::source::Peer;
use super::sources::{Offer, SLOW_ANSWER, Sources};
use super::wanted::{WantList, Wanted};
use crate::footprint::bundle_bytes;
use crate::options::Options;
use crate::timing::TICK;

/// How many stamps ahead of its head a validator can make the reader look for bodies, as memory allows.
const LOOKAHEAD_STAMPS: RangeInclusive<usize> = 32..=2048;
/// Those bodies may take about this part of [`Options::memory_bytes`].
const LOOKAHEAD_DIVISOR: usize = 4;
/// A bundle's usual size is an average over about so many. It starts at about that of a full one.
const AVERAGED_BUNDLES: usize = 16;
const FULL_BUNDLE_BYTES: usize = 512 << 10;

#[derive(Debug)]
pub(super) struct Bodies {
    pub(super) sources: Sources,
    byzantine: usize,
    wanted: WantList,
    held: Held,
    losses: Losses,
    charges: Charges,
    /// When a wanted body last came.
    gained_at: Timestamp,
    lookahead_bytes: usize,
    /// What a bundle has lately taken in memory.
    usual_bytes: usize,
}

impl Bodies {
    pub(super) fn new(quorum: Quorum, archives: usize, options: &Options) -> Self {
        let (sources, (wanted, losses, charges, gained_at)) =
            (Sources::new(quorum, archives, options), Default::default());
        Self {
            sources,
            byzantine: quorum.byzantine(),
            wanted,
            held: Held::new(),
            losses,
            charges,
            gained_at,
            lookahead_bytes: options.memory_bytes / LOOKAHEAD_DIVISOR,
            usual_bytes: FULL_BUNDLE_BYTES,
        }
    }

    /// See [`LOOKAHEAD_STAMPS`].
    pub(super) fn lookahead_stamps(&self) -> usize {
        (self.lookahead_bytes / self.usual_bytes).clamp(*LOOKAHEAD_STAMPS.start(), *LOOKAHEAD_STAMPS.end())
    }

    pub(super) fn holds(&self, root: &BundleRoot) -> bool {
        self.held.contains(root)
    }

    pub(super) fn is_wanted_by(&self, root: &BundleRoot, validator: ValidatorIndex) -> bool {
        self.wanted.bodies.get(root).is_some_and(|wanted| wanted.stamped_by.contains(validator))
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
                && self.wanted.bodies.get(&root).map_or(0, holders) <= self.byzantine)
    }

    /// Takes a notice if `peer` owes its body. A forger gets one signature checked for each request.
    pub(super) fn handle_loss(&mut self, network: &Network, peer: Peer, notice: LossNotice, now: Timestamp) {
        let root = notice.lost.bundle;
        if self.sources.get(peer).owes(&root) && !self.add_loss(network, notice, now) {
            self.sources.get(peer).answered(&root, now);
            self.sources.get(peer).penalize();
        }
    }

    /// Keeps a notice if its body is wanted for that very stamp. Returns false if it proves to be forged.
    fn add_loss(&mut self, network: &Network, notice: LossNotice, now: Timestamp) -> bool {
        let LostBody { validator, sequence, bundle, .. } = notice.lost;
        let (stamper, stampers) =
            ((validator, sequence), self.wanted.bodies.get(&bundle).map_or(&[][..], |it| &it.stampers));
        if !stampers.contains(&stamper) || self.losses.contains(stamper, bundle) {
            return true;
        }
        if notice.verify(network).is_err() {
            return false;
        }
        if stampers.len() <= self.byzantine {
            self.sources.get(Peer::Validator(validator)).lone_budget.spend(size_of_val(&notice.lost.ids[..]));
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
            let Entry::Occupied(mut wanted) = self.wanted.bodies.entry(root) else { continue };
            if !wanted.get_mut().withdraw(validator) {
                wanted.remove();
            }
        }
        notices
    }

    pub(super) fn is_lone(&self, root: &BundleRoot) -> bool {
        self.wanted.bodies.get(root).is_some_and(|wanted| self.sources.is_lone(wanted))
    }

    /// Notes that the consumer has this body, and says whether that is news.
    pub(super) fn hold(&mut self, root: BundleRoot) -> bool {
        self.wanted.bodies.remove(&root);
        self.held.insert(root)
    }

    pub(super) fn let_go(&mut self, root: &BundleRoot) {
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
                self.sources.get(Peer::Validator(source)).lone_budget.refund(bytes);
            }
            return;
        }
        let wanted = self.wanted.entry(root, now);
        if !wanted.stamped_by.insert(validator) {
            return;
        }
        wanted.stampers.push((validator, sequence));
        if wanted.asked.is_none()
            && let Some(offer) = self.sources.first_offer(&root, wanted, &self.losses, now)
        {
            self.ask(root, offer, now);
        }
    }

    /// Forgets all that `validator` made the reader want.
    pub(super) fn withdraw(&mut self, validator: ValidatorIndex) {
        self.losses.remove(validator, Sequence(u64::MAX));
        self.wanted.bodies.retain(|_, wanted| wanted.withdraw(validator));
    }

    /// The wanted bundles that one request has not brought, or that nobody can be asked for, in order of root.
    pub(super) fn overdue(&self) -> Vec<BundleRoot> {
        let overdue =
            self.wanted.bodies.iter().filter(|(_, wanted)| wanted.tries > 1 || wanted.asked.is_none());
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
        let source = self.sources.get(peer);
        let wanted = source.answered(&root, now).then(|| self.wanted.bodies.get(&root))?;
        if bytes > 0 {
            source.handle_body(wanted.is_some());
        }
        let wanted = wanted?;
        let payer = (self.sources.is_lone(wanted)).then(|| match peer {
            Peer::Validator(validator) => validator,
            Peer::Archive(_) => self.sources.solvent_stamper(wanted).unwrap_or(wanted.stampers[0].0),
        });
        let stampers =
            wanted.stampers.iter().filter(|_| payer.is_some()).map(|&(stamper, _)| stamper).collect();
        let is_awaited = wanted.asked == Some(peer);
        let Some(bundle) = decode() else {
            self.sources.get(peer).lone_budget.spend(payer.map_or(0, |_| bytes));
            // An archive lacks whatever a liar has invented, which says nothing against it.
            let is_stamper = matches!(peer, Peer::Validator(_));
            if is_stamper {
                self.sources.get(peer).penalize();
            }
            self.wanted.bodies.entry(root).and_modify(|wanted| wanted.is_denied |= is_stamper);
            if is_awaited {
                self.back_off(root, now);
            }
            return None;
        };
        self.usual_bytes =
            ((AVERAGED_BUNDLES - 1) * self.usual_bytes + bundle_bytes(&bundle)) / AVERAGED_BUNDLES;
        if let Some(source) = payer {
            self.sources.get(Peer::Validator(source)).lone_budget.spend(bytes);
            self.charges.insert(root, Charge { source, bytes, stampers });
        }
        self.gained_at = now;
        self.hold(root);
        Some(bundle)
    }

    pub(super) fn handle_timeout(
        &mut self,
        backlog_at: Option<Timestamp>,
        needed_debtors: usize,
        now: Timestamp,
    ) {
        self.sources.handle_timeout(backlog_at, needed_debtors, now);
        while let Some(root) = self.wanted.poll(now) {
            let wanted = &self.wanted.bodies[&root];
            if let Some(late) = wanted.asked {
                self.sources.get(late).handle_overdue(root);
            }
            match self.sources.next_offer(&root, wanted, &self.losses, now) {
                Some(offer) => self.ask(root, offer, now),
                // Bodies that wait only for room in a window all fall due together, so that the oldest get it.
                None if wanted.tries == 0
                    && !self.sources.is_lone(wanted)
                    && now.since(self.gained_at) < SLOW_ANSWER =>
                {
                    let next_tick = Timestamp((now.0 + 1).next_multiple_of(TICK.as_micros() as u64));
                    self.wanted.wait(root, None, next_tick, now);
                }
                None => self.back_off(root, now),
            }
        }
    }

    fn ask(&mut self, root: BundleRoot, offer: Offer, now: Timestamp) {
        let timeout = self.sources.ask(root, offer, self.wanted.bodies[&root].tries, now);
        self.wanted.wait(root, Some(offer.peer), now + timeout, now);
    }

    /// Waits for a quarter of the time that the body has been wanted.
    fn back_off(&mut self, root: BundleRoot, now: Timestamp) {
        let wait = (now.since(self.wanted.bodies[&root].since) / 4).clamp(TICK, SLOW_ANSWER);
        self.wanted.wait(root, None, now + wait, now);
    }
}

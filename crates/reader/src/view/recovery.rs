//! Getting the votes that a pending payment lacks: from validators, by sending it again, and from archives, as a receipt.

use std::convert::Infallible;

use tallyline_protocol::{
    Account, Fate, Network, Payment, PaymentId, Quorum, Range, Timestamp, ValidatorIndex, ValidatorSet,
};

use super::counter::Counter;
use super::coverage::is_quorum_with_liars;
use super::disputes::Dispute;
use super::index::{BundleKey, Key};
use super::inquiries::Inquiries;
use super::store::Store;
use crate::resend::{PaymentStore, Resender};
use crate::timing::CONFIRMATION_DEADLINE;

#[derive(Debug)]
pub(super) struct Recovery {
    /// Unless re-sending is turned off.
    pub(super) resender: Option<Resender<Key>>,
    pub(super) inquiries: Inquiries,
    /// The bundle that each validator stamped last.
    pub(super) last_stamped: Vec<BundleKey>,
    quorum: Quorum,
    /// When a payment was last found to be late.
    late_at: Timestamp,
}

impl Recovery {
    pub(super) fn new(network: &Network, resend: bool) -> Self {
        Self {
            resender: resend.then(Resender::default),
            inquiries: Inquiries::new(network.file().archives.len()),
            last_stamped: vec![BundleKey::default(); network.quorum().validators()],
            quorum: network.quorum(),
            late_at: Timestamp::ZERO,
        }
    }

    /// Takes the payments that are pending at their first review. One that liars' hidden votes could have made final
    /// will not be sent again by its payer, so it goes at once to the validators that have gone on to later bundles. In an
    /// overload every payment looks like that, so this is done only if no other has for a second.
    pub(super) fn handle_late<'a>(&mut self, pending: impl Iterator<Item = &'a Dispute>, now: Timestamp) {
        let (quorum, is_isolated) = (self.quorum, now.since(self.late_at) >= CONFIRMATION_DEADLINE);
        for late in pending.filter(|it| is_quorum_with_liars(quorum, it.voters)) {
            self.late_at = now;
            if is_isolated {
                let has_passed = |it: &ValidatorIndex| self.last_stamped[it.as_usize()] > late.key.bundle;
                self.resend(late, ValidatorSet::all(quorum).iter().filter(has_passed).collect());
            }
        }
    }

    /// Sends a stuck payment to the validators that have not spoken.
    pub(super) fn handle_stuck(&mut self, counter: &Counter, stuck: &Dispute, now: Timestamp) {
        self.resend(stuck, ValidatorSet::all(self.quorum));
        self.inquire(counter, stuck.key, now);
    }

    /// Asks archives for a pending payment, if it may be final.
    pub(super) fn inquire(&mut self, Counter { store, coverage, .. }: &Counter, key: Key, now: Timestamp) {
        if coverage.may_be_final(store, key) {
            self.inquiries.add(store.id(key), now);
        }
    }

    /// A payment that only notices name is in no bundle, so no review will find it stuck. Archives are asked for it from
    /// here, though never on the word of liars alone, whose ids cost them nothing.
    pub(super) fn handle_lost(&mut self, id: PaymentId, voters: ValidatorSet, now: Timestamp) {
        if is_quorum_with_liars(self.quorum, voters) {
            self.inquiries.add(id, now);
        }
    }

    fn resend(&mut self, Dispute { key, voters, opposition, .. }: &Dispute, among: ValidatorSet) {
        if let Some(resender) = &mut self.resender {
            resender.add(*key, opposition.undecided(self.quorum, *voters) & among);
        }
    }
}

impl PaymentStore for &Store {
    type Key = Key;
    type Error = Infallible;

    fn pending(&mut self, key: Key) -> Result<Option<Payment>, Infallible> {
        let is_pending = self.get(key.bundle).is_some() && self.entry(key).is_waiting();
        Ok(is_pending.then(|| *self.seen(key).payment()))
    }

    fn confirmed_in(
        &mut self,
        payer: &Account,
        holes: &[Range],
        limit: usize,
    ) -> Result<Vec<Payment>, Infallible> {
        let starts = holes.iter().map(|hole| hole.start).min();
        let Some((start, end)) = starts.zip(holes.iter().map(|hole| hole.end).max()) else {
            return Ok(Vec::new());
        };
        let mut found = self.claims_on(&[(*payer, Range { start, end })]).remove(0);
        found.retain(|&(key, claim)| {
            holes.iter().any(|hole| (hole.start..hole.end).contains(&claim.range.start))
                && self.entry(key).fate == Some(Fate::Confirmed)
        });
        found.sort_by_key(|(_, claim)| claim.range.start);
        Ok(found.iter().take(limit).map(|&(key, _)| *self.seen(key).payment()).collect())
    }
}

//! Getting the votes that a pending payment lacks: from validators, by sending it again, and from archives, as a proof.

use tallyline_protocol::{
    Choice, Network, Payment, PaymentId, Quorum, Round, Timestamp, ValidatorIndex, ValidatorSet,
};

use super::counter::Counter;
use super::coverage::is_quorum_with_liars;
use super::disputes::Dispute;
use super::index::{BundleKey, Key};
use super::inquests::Inquests;
use super::inquiries::Inquiries;
use super::past::{Priority, Queue};
use super::resumption::Resumption;
use crate::options::Options;
use crate::resend::Resender;
use crate::timing::CONFIRMATION_DEADLINE;

#[derive(Debug)]
pub(super) struct Recovery {
    /// Unless re-sending is turned off.
    pub(super) resender: Option<Resender<Key>>,
    pub(super) inquiries: Inquiries,
    /// A stranger has none, since a proof of death shows terms.
    pub(super) inquests: Option<Inquests>,
    resumption: Resumption,
    /// The bundle that each validator stamped last.
    pub(super) last_stamped: Vec<BundleKey>,
    quorum: Quorum,
    /// When a payment was last found to be late.
    late_at: Timestamp,
}

impl Recovery {
    pub(super) fn new(network: &Network, options: &Options) -> Self {
        Self {
            resender: (options.resend && options.sight(network).is_whole()).then(Resender::default),
            inquiries: Inquiries::new(network.file().archives.len(), options.memory_bytes),
            inquests: options.sight(network).is_whole().then(Inquests::default),
            resumption: Resumption::new(options),
            last_stamped: vec![BundleKey::default(); network.quorum().validators()],
            quorum: network.quorum(),
            late_at: Timestamp::ZERO,
        }
    }

    /// With no archive in the network there is nobody to ask, and nothing to wait for.
    fn has_archives(&self) -> bool {
        !self.inquiries.archives.is_empty()
    }

    /// Takes the payments that are pending at their first review. One that liars' hidden votes could have made final
    /// will not be sent again by its payer, so it goes at once to the validators that have gone on to later bundles. In an
    /// overload every payment looks like that, so this is done only if no other has for a second.
    pub(super) fn handle_late<'a>(&mut self, pending: impl Iterator<Item = &'a Dispute>, now: Timestamp) {
        let (quorum, is_isolated) = (self.quorum, now.since(self.late_at) >= CONFIRMATION_DEADLINE);
        for late in pending.filter(|it| is_quorum_with_liars(quorum, it.first_voters())) {
            self.late_at = now;
            if is_isolated {
                let has_passed = |it: &ValidatorIndex| self.last_stamped[it.as_usize()] > late.key.bundle;
                self.resend(late, ValidatorSet::all(quorum).iter().filter(has_passed).collect());
            }
        }
    }

    /// Sends a stuck payment to the validators that have not spoken, and has the archives asked how it has ended.
    pub(super) fn handle_stuck(&mut self, counter: &Counter, stuck: &Dispute, now: Timestamp) {
        self.resend(stuck, ValidatorSet::all(self.quorum));
        let id = counter.store.id(stuck.key);
        self.inquests.iter_mut().for_each(|inquests| inquests.add(id));
        if counter.coverage.may_be_final(&counter.store, stuck.key) {
            let _else_at_its_next_review =
                self.inquiries.add(id, self.priority(counter, &id, counter.store.voters(stuck.key)), now);
        }
    }

    /// A pending payment is about to be forgotten. Archives go on being asked how it has ended.
    pub(super) fn handle_forgotten(&mut self, counter: &mut Counter, key: Key, now: Timestamp) {
        let id = counter.store.id(key);
        if self.inquests.is_some() {
            counter.store.push_question(Queue::Deaths, key);
        }
        if self.has_archives() {
            Resumption::ask_if_missed(
                counter,
                key,
                counter.coverage.heads.reachable() - CONFIRMATION_DEADLINE,
            );
        }
        if counter.coverage.may_be_final(&counter.store, key) {
            let priority = self.priority(counter, &id, counter.store.voters(key));
            self.inquiries.keep(id, priority, &mut counter.store.past, now);
        }
    }

    /// A waiting payment has new votes. If its earlier ones are forgotten, only an archive can tell whether that makes it final.
    pub(super) fn handle_new_votes(&mut self, counter: &mut Counter, key: Key) {
        if self.has_archives() && counter.store.entry(key).is_partial {
            counter.store.push_question(Queue::Once, key);
        }
    }

    /// See [`Resumption::allow`].
    pub(super) fn allow_past_perfect(&mut self, counter: &mut Counter, point: Timestamp) -> Timestamp {
        if self.has_archives() { self.resumption.allow(counter, point) } else { point }
    }

    /// Payments whose receipts to ask for. While the logs have a backlog, that waits unless the past-perfect time depends on it.
    pub(super) fn poll_inquiry(
        &mut self,
        counter: &mut Counter,
        catching_up: bool,
        now: Timestamp,
    ) -> Option<Vec<PaymentId>> {
        let is_due = self.has_archives() && (!catching_up || self.resumption.is_sweeping());
        let resumption = is_due.then_some(&mut self.resumption)?;
        self.inquiries.add_once(
            resumption.time_in_question(),
            |most| resumption.poll(&mut counter.store, most),
            now,
        );
        self.inquiries.poll(&mut counter.store.past, now)
    }

    /// A payment that only notices name is in no bundle, so no review will find it stuck. Archives are asked for it from
    /// here, though never on the word of liars alone, whose ids cost them nothing.
    pub(super) fn handle_lost(&mut self, counter: &mut Counter, id: PaymentId, now: Timestamp) {
        if is_quorum_with_liars(self.quorum, counter.coverage.lost_votes.possible_voters(&id)) {
            let priority = self.priority(counter, &id, ValidatorSet::default());
            self.inquiries.keep(id, priority, &mut counter.store.past, now);
        }
    }

    /// Votes that the reader may merely have forgotten do not count.
    fn priority(&self, counter: &Counter, id: &PaymentId, voters: ValidatorSet) -> Priority {
        let lost = counter.coverage.lost_votes.get(id).map(|lost| lost.voters).unwrap_or_default();
        if (voters | lost).len() > self.quorum.byzantine() { Priority::Vouched } else { Priority::Doubtful }
    }

    fn resend(&mut self, dispute: &Dispute, among: ValidatorSet) {
        let Some(resender) = &mut self.resender else { return };
        let voters = dispute.first_voters();
        let against = dispute.tally.voters(Round::FIRST, Choice::No);
        // Not even liars' hidden votes can give it a receipt in round 0, so it is for the archives to end.
        if against.len() >= self.quorum.support() {
            return;
        }
        let to = among - voters - against;
        if voters.len() > self.quorum.byzantine() {
            resender.add(dispute.key, to);
        } else {
            resender.add_doubtful(dispute.key, to, voters);
        }
    }

    /// Makes the next bundle to send, if its time has come. A payment past its deadline would only get noes, which are logged
    /// for an archive alone. One of format 1 would have its whole bundle rejected.
    pub(super) fn handle_timeout(&mut self, network: &Network, counter: &Counter, now: Timestamp) {
        let (store, clock) = (&counter.store, counter.coverage.heads.reachable());
        let pending = |key: Key| -> Option<Payment> {
            let is_pending = store.get(key.bundle).is_some() && store.entry(key).is_waiting();
            is_pending
                .then(|| *store.seen(key).payment())
                .filter(|it| clock <= it.terms.deadline && it.terms.check_current().is_ok())
        };
        self.resender.iter_mut().for_each(|resender| resender.handle_timeout(network, pending, now));
    }
}

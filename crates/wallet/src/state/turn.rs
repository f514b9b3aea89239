//! When a bill may be signed, so that no copy of a wallet pays it twice.
//!
//! A wallet cannot tell that it is on an old disk, and neither a clock nor an archive's silence can tell it. Validators'
//! votes can. A point of the line is *taken* once the wallet has verified a fatal number of votes for known payments that
//! cover it: any other payment that covers the point is then dead. A wallet signs a bill only when every point below it is
//! taken. So of two confirmed payments, whoever signed the higher knew the lower, and they are not for one bill.
//!
//! That allows one bill at a time, or one [batch](super::batch). An open permission would be copied with the process that holds it.
//!
//! Payments with no reference name no bill, and need only be found again. A payment's *reach* is a point above it that anyone
//! can work out from its terms. The process that signed it and holds its receipt may sign many of those at once, up to that
//! point. Another copy of the wallet either adopts that payment, or finds [`Entry::Busy`] in its own log, and in both cases it
//! skips to the reach. It then cancels what it has skipped, a *sweep*, and so kills or meets whatever was signed there.

use std::collections::BTreeSet;

use tallyline_protocol::{MAX_ISSUED_AHEAD, Offset, Payment, PaymentId, Range, RangeSet, Terms, Timestamp};

use super::{Declined, Entry, OutgoingPayment, PaymentState, WalletState};

/// A sweep uses up the points that it covers. This bound lets a line last for millions of sweeps, however rich the account.
const MAX_REACH: u64 = 1 << 40;

/// What must happen before a wallet signs another bill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Wait {
    #[error("the wallet may be an old copy, and waits for an archive to list what its key has paid")]
    History,
    #[error(
        "the wallet waits for the validators' votes on its payment {0}, which can be resumed or cancelled; if a suspension of this account's bank bars it, cancel it or wait for the bank's resumption"
    )]
    Payment(PaymentId),
    #[error(
        "the wallet's payment {0} is dated ahead of this clock, and validators refuse a payment until its date; cancel it if the clock was fast"
    )]
    Postdated(PaymentId),
    #[error("the wallet has yet to cancel what it skipped, or what dead payments left behind")]
    Sweep,
    #[error(
        "the wallet waits for an archive to show what became of the money from {} to {} of its line; list one that has the whole history",
        .0.start.0, .0.end.0
    )]
    Proofs(Range),
    #[error("the wallet waits for its bank to give back money that it has cancelled")]
    Release,
}

pub(super) fn reach(terms: &Terms) -> Offset {
    terms.allowance.limit.min(Offset(terms.range().end.0.saturating_add(MAX_REACH)))
}

/// A cancel that validators refuse for its date holds no range: a fresh one may race it, since their votes add up.
pub(super) fn is_postdated_cancel(outgoing: &OutgoingPayment, now: Timestamp) -> bool {
    outgoing.payment.terms.is_self_payment() && is_postdated(outgoing, now)
}

fn is_postdated(outgoing: &OutgoingPayment, now: Timestamp) -> bool {
    outgoing.payment.terms.issued_at > now + MAX_ISSUED_AHEAD
}

impl WalletState {
    /// Every saved entry has been replayed. If the wallet was busy, it may have signed more than this copy of its log shows.
    pub fn handle_opened(&mut self) {
        if let Some(reach) = self.busy {
            self.record(Entry::Skipped(reach), None);
            self.record(Entry::Quiet, None);
        }
    }

    /// Its owner says that it may be an old copy.
    pub fn handle_restored(&mut self) {
        (self.is_listed, self.leader) = (false, None);
        if self.complete {
            self.record(Entry::Complete(false), None);
        }
    }

    /// Valid payments that archives have listed. `is_whole` if one of them came to the end of its list, which may be a lie.
    pub fn handle_history(&mut self, mut payments: Vec<Payment>, is_whole: bool) {
        payments.sort_by_key(|payment| payment.terms.offset);
        payments.into_iter().for_each(|payment| self.adopt(payment));
        if is_whole && !self.complete && !self.is_listed {
            self.is_listed = true;
            // Nothing can have been confirmed above a free point, so a cancel of just one shows that the list was not short.
            let above = self.limit().min(Offset(self.end.0.saturating_add(1)));
            if above > self.next {
                self.record(Entry::Skipped(above), None);
            }
        }
        self.end_what_is_over();
    }

    /// A caller has begun to ask for a payment with no reference to be signed.
    pub fn handle_queued(&mut self) {
        self.queued += 1;
    }

    /// It has had its answer, or has given up.
    pub fn handle_dequeued(&mut self) {
        self.queued -= 1;
        self.end_what_is_over();
    }

    /// Whether the wallet knows of every payment that its key has made, as far as it can tell.
    pub fn is_complete(&self) -> bool {
        self.complete
    }

    /// No payment that the wallet does not know can be confirmed below this point.
    pub fn known_up_to(&self) -> Offset {
        self.lowest_untaken().map_or(self.next, |hole| hole.start)
    }

    /// What stands between the wallet and knowing that every point below its next bill is taken.
    pub fn wait(&self, now: Timestamp) -> Option<Wait> {
        if !self.complete && !self.is_listed {
            return Some(Wait::History);
        }
        if let Some(leader) = self.awaited_leader() {
            return Some(Wait::Payment(leader));
        }
        let Some(hole) = self.lowest_untaken() else {
            return (self.unsure().next().is_some() && !self.unclaimed(now).is_empty())
                .then_some(Wait::Sweep);
        };
        let point = Range { start: hole.start, end: Offset(hole.start.0 + 1) };
        // Below a floor a cancel gets no more votes. If its own are too few, the rest are other payments'.
        let is_stalled = |it: &OutgoingPayment| {
            hole.start < self.highest_floor && it.payment.terms.is_self_payment() && self.votes(it.id) > 0
        };
        let holds = |it: &&OutgoingPayment| {
            let is_coming = it.state.is_open() && !is_postdated_cancel(it, now) && !is_stalled(it);
            is_coming && it.payment.terms.range().overlaps(&point)
        };
        // Nearly always it starts there, and the others need not be searched.
        let mut all = self.payments_around(point).chain(self.open.keys().map(|id| &self.outgoing[id]));
        Some(match all.find(holds) {
            // It gets no rival unasked: it is valid once its date comes, and whoever has seen both can then split the vote.
            Some(outgoing) if is_postdated(outgoing, now) => Wait::Postdated(outgoing.id),
            Some(outgoing) => Wait::Payment(outgoing.id),
            None if hole.start < self.highest_floor => {
                Wait::Proofs(Range { start: hole.start, end: hole.end.min(self.highest_floor) })
            }
            None => Wait::Sweep,
        })
    }

    /// Cancels what [`super::Balance::unclaimed`] counts, and returns the cancels. None touches a payment that is alive.
    ///
    /// Each is cut at the edges of the dead ones. So if known payments kill it, their votes take the whole of its range.
    pub fn sweep(&mut self, now: Timestamp) -> Result<Vec<PaymentId>, Declined> {
        self.batch = None;
        let ranges = self.outgoing.values().map(|outgoing| outgoing.payment.terms.range());
        let edges: BTreeSet<_> = ranges.flat_map(|range| [range.start, range.end]).collect();
        let above_floor = Range { start: self.highest_floor, end: self.next };
        let mut pieces = Vec::new();
        for hole in self.unclaimed(now).iter().filter_map(|hole| hole.intersection(&above_floor)) {
            let mut start = hole.start;
            for end in edges.range(Offset(hole.start.0 + 1)..hole.end).copied().chain([hole.end]) {
                pieces.push(Range { start: std::mem::replace(&mut start, end), end });
            }
        }
        self.cancel_each(now, pieces)
    }

    /// The dead payments that cover some of `range`. Their own votes may be what takes it.
    pub fn dead_in(&self, range: Range) -> Vec<PaymentId> {
        let dead = self.outgoing.values().filter(|it| it.state == PaymentState::Dead);
        dead.filter(|it| it.payment.terms.range().overlaps(&range)).map(|it| it.id).collect()
    }

    /// The points that are not taken, or not surely released, and that no payment is on its way to take.
    pub(super) fn unclaimed(&self, now: Timestamp) -> Vec<Range> {
        let open = self.open.iter().filter(|(id, _)| !is_postdated_cancel(&self.outgoing[id], now));
        let open = RangeSet::from(open.map(|(_, range)| *range).collect::<Vec<_>>());
        let wanted: Vec<_> = self.taken.missing(Range::below(self.next)).chain(self.unsure()).collect();
        RangeSet::from(wanted).ranges().iter().flat_map(|range| open.missing(*range)).collect()
    }

    /// The released points that the bank may never release, and that a cancel can still get more votes for.
    fn unsure(&self) -> impl Iterator<Item = Range> {
        let above_floor = Range { start: self.highest_floor, end: self.next };
        let released =
            self.released.ranges().iter().filter_map(move |range| range.intersection(&above_floor));
        released.flat_map(|range| self.closed.missing(range))
    }

    /// Whether a payment with no reference that ends at `end` may be signed beside others.
    pub(super) fn is_within_reach(&self, end: u64) -> bool {
        let has_receipt = self.leader.is_some_and(|id| self.outgoing[&id].state == PaymentState::Confirmed);
        has_receipt && self.busy.is_some_and(|reach| end <= reach.0)
    }

    /// Saves a bill that has every point below it taken. If others wait behind it, its receipt will let them all go.
    pub(super) fn add_in_turn(&mut self, payment: Payment) {
        if self.queued > 1 {
            self.record(Entry::Busy(reach(&payment.terms)), None);
            self.leader = Some(payment.id(&self.network));
        }
        self.record(Entry::Added(Box::new(payment)), None);
    }

    /// Takes on a payment that this key signed elsewhere, unless it has it.
    pub(super) fn adopt(&mut self, payment: Payment) {
        if payment.terms.payer == self.account() && !self.outgoing.contains_key(&payment.id(&self.network)) {
            (self.is_listed, self.leader, self.batch) = (false, None, None);
            self.record(Entry::Adopted(Box::new(payment)), None);
        }
    }

    /// Once every point is taken, the wallet has caught up, and it is no longer busy unless a bill is waiting.
    pub(super) fn end_what_is_over(&mut self) {
        if self.lowest_untaken().is_some() {
            return;
        }
        if !self.complete && self.is_listed {
            self.record(Entry::Complete(true), None);
        }
        if self.busy.is_some() && self.queued == 0 {
            self.leader = None;
            self.record(Entry::Quiet, None);
        }
    }

    fn lowest_untaken(&self) -> Option<Range> {
        self.taken.missing(Range::below(self.next)).next()
    }
}

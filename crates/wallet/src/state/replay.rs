//! What each entry does to a wallet.
//!
//! Nothing else changes one, and nothing here reads a clock or a proof. So a wallet that replays its log is the
//! wallet that wrote it.

use std::collections::BTreeSet;

use tallyline_protocol::{Allowance, Payment, PaymentId, Range, Terms, Timestamp, ValidatorSet};

use super::{Bill, Entry, OutgoingPayment, PaymentState, WalletState, covers, turn};

/// An entry that cannot have followed those before it: the log is damaged, or is another account's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InvalidEntry;

impl WalletState {
    /// Takes the next entry that was saved earlier.
    pub fn replay(&mut self, entry: &Entry) -> Result<(), InvalidEntry> {
        let fits = match entry {
            Entry::Complete(_) | Entry::Allowed(_) | Entry::Quiet => true,
            Entry::Busy(point) | Entry::Skipped(point) => *point <= self.limit(),
            Entry::Added(payment) | Entry::Adopted(payment) => {
                let terms = &payment.terms;
                terms.payer == self.account()
                    && terms.offset.0.checked_add(terms.amount.0).is_some_and(|end| end <= terms.ceiling().0)
                    && !self.outgoing.contains_key(&payment.id(&self.network))
            }
            Entry::Contested(id, _) => self.open.contains_key(id),
            Entry::Voted(id, ..) => self.outgoing.contains_key(id),
            Entry::Confirmed(id, _) | Entry::Dead(id, _) | Entry::Released(id, _) => self.is_unsettled(*id),
        };
        fits.then(|| self.apply(entry)).ok_or(InvalidEntry)
    }

    pub(super) fn apply(&mut self, entry: &Entry) {
        match entry {
            Entry::Complete(complete) => self.complete = *complete,
            Entry::Allowed(allowance) => self.allow(*allowance),
            Entry::Added(payment) => self.add(**payment, false),
            Entry::Adopted(payment) => {
                self.add(**payment, true);
                self.complete = false;
                if !payment.terms.is_self_payment() {
                    self.next = self.next.max(turn::reach(&payment.terms));
                }
            }
            Entry::Contested(id, is_contested) => {
                let state = if *is_contested { PaymentState::Contested } else { PaymentState::Pending };
                self.outgoing.get_mut(id).expect("only known payments change state").state = state;
            }
            Entry::Voted(id, at, voters) => {
                let range = self.outgoing[id].payment.terms.range();
                self.voters.entry(*id).or_insert((range, ValidatorSet::default())).1 |= **voters;
                self.releases.saved.insert(self.entries, *id);
                self.recount(range);
                self.note_floor(*at);
            }
            Entry::Confirmed(id, at) => self.settle(*id, PaymentState::Confirmed, *at),
            Entry::Dead(id, at) => self.settle(*id, PaymentState::Dead, *at),
            Entry::Released(id, at) => self.settle(*id, PaymentState::Released, *at),
            Entry::Busy(reach) => self.busy = Some(*reach),
            Entry::Quiet => self.busy = None,
            Entry::Skipped(point) => self.next = self.next.max(*point),
        }
        self.entries += 1;
    }

    fn allow(&mut self, allowance: Allowance) {
        self.allowance =
            self.allowance.filter(|outgoing| outgoing.limit >= allowance.limit).or(Some(allowance));
    }

    fn add(&mut self, payment: Payment, is_adopted: bool) {
        let (id, terms, range) = (payment.id(&self.network), payment.terms, payment.terms.range());
        if range.start < self.end {
            let overlapping = self.open.iter().filter(|(_, open)| open.overlaps(&range)).map(|(id, _)| *id);
            self.contending.extend(overlapping.chain([id]));
        }
        self.open.insert(id, range);
        self.cancels.extend(terms.is_self_payment().then_some((terms.offset, id)));
        (self.next, self.end) = (self.next.max(range.end), self.end.max(range.end));
        self.highest_floor = self.highest_floor.max(terms.allowance.floor);
        self.allow(terms.allowance);
        let (state, entry) = (PaymentState::Pending, self.entries);
        self.outgoing.insert(id, OutgoingPayment { id, payment, state, entry, is_adopted });
        self.line.insert((terms.offset, terms.issued_at, id));
        if let Some(bill) = bill(&terms) {
            self.bills.entry(bill).or_default().push(id);
        }
    }

    fn settle(&mut self, id: PaymentId, state: PaymentState, at: Timestamp) {
        let outgoing = self.outgoing.get_mut(&id).expect("only known payments change state");
        (outgoing.state, outgoing.entry) = (state, self.entries);
        let terms = outgoing.payment.terms;
        self.open.remove(&id);
        self.contending.remove(&id);
        self.cancels.remove(&(terms.offset, id));
        if state == PaymentState::Confirmed && terms.is_self_payment() {
            self.releases.saved.insert(self.entries, id);
        }
        if state == PaymentState::Released {
            self.closed.missing(terms.range()).for_each(|hole| self.unproved.insert(hole));
        }
        if state != PaymentState::Dead {
            self.voters.remove(&id);
            self.close(terms.range(), terms.is_self_payment());
        }
        if state == PaymentState::Dead {
            // The bill may be paid again, unless another payment for it is alive.
            if let Some(alive) = bill(&terms).and_then(|bill| self.bills.get_mut(&bill)) {
                alive.retain(|other| *other != id);
            }
            if self.voters.contains_key(&id) {
                self.recount(terms.range());
            }
        }
        self.note_floor(at);
    }

    /// Finds the points of `within` that the votes for known payments take, and those that the votes for void ones release.
    fn recount(&mut self, within: Range) {
        let is_void =
            |it: &OutgoingPayment| it.state == PaymentState::Dead || it.payment.terms.is_self_payment();
        let near = self.voters.iter().filter(|(_, (range, _))| range.overlaps(&within));
        let near: Vec<_> =
            near.map(|(id, &(range, voters))| (range, voters, is_void(&self.outgoing[id]))).collect();
        let quorum = self.network.quorum();
        // Between two neighbouring edges, every point is covered by the same payments.
        let edges: BTreeSet<_> = near.iter().flat_map(|(range, ..)| [range.start, range.end]).collect();
        for piece in edges.iter().zip(edges.iter().skip(1)).map(|(&start, &end)| Range { start, end }) {
            let (mut all, mut void) = (ValidatorSet::default(), ValidatorSet::default());
            for &(_, voters, is_void) in near.iter().filter(|(range, ..)| range.overlaps(&piece)) {
                all |= voters;
                void |= if is_void { voters } else { ValidatorSet::default() };
            }
            for (points, is_enough) in [
                (&mut self.taken, all.len() >= quorum.fatal()),
                (&mut self.released, void.len() >= quorum.fatal()),
                (&mut self.closed, void.len() >= quorum.fatal() + quorum.byzantine()),
            ] {
                if is_enough {
                    points.insert(piece);
                }
            }
        }
        self.voters.retain(|_, (range, _)| !(range.overlaps(&within) && covers(&self.closed, *range)));
    }

    fn close(&mut self, range: Range, is_released: bool) {
        self.taken.insert(range);
        self.closed.insert(range);
        if is_released {
            self.released.insert(range);
        }
    }

    /// Validators refuse everything below a floor, so it passes only what is proved to be spent or released, and no
    /// cancel that is still being sent.
    fn note_floor(&mut self, at: Timestamp) {
        let is_past = |hole: &Range| hole.end <= self.highest_floor && covers(&self.released, *hole);
        let lowest = self.closed.missing(Range::below(self.next)).find(|hole| !is_past(hole));
        let lowest = lowest.map_or(self.next, |hole| hole.start);
        let unproved = self.unproved.ranges().iter().find(|range| range.end > self.highest_floor);
        let lowest = unproved.map_or(lowest, |range| lowest.min(range.start));
        self.floor.note(at, self.cancels.first().map_or(lowest, |&(start, _)| lowest.min(start)));
    }
}

fn bill(terms: &Terms) -> Option<Bill> {
    let reference = terms.reference.as_bytes();
    (!reference.is_empty()).then(|| (terms.payee, reference.to_vec()))
}

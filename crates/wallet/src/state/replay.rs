//! What each entry does to a wallet.
//!
//! Nothing else changes one, and nothing here reads a clock or a proof. So a wallet that replays its log is the
//! wallet that wrote it.

use super::{Bill, Entry, OutgoingPayment, PaymentState, WalletState};
use tallyline_protocol::{
    Allowance, MAX_RELEASE_PAYMENTS, Offset, Payment, PaymentId, Range, Stamped, Terms, Timestamp, releasable,
};

/// An entry that cannot have followed those before it: the log is damaged, or is another account's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct InvalidEntry;

impl WalletState {
    /// Takes the next entry that was saved earlier.
    pub fn replay(&mut self, entry: &Entry) -> Result<(), InvalidEntry> {
        let fits = match entry {
            Entry::Complete(_) | Entry::Allowed(_) | Entry::Unchecked(_) | Entry::Floor(_) => true,
            Entry::Added(payment) => {
                let terms = &payment.terms;
                terms.payer == self.account()
                    && terms
                        .offset
                        .0
                        .checked_add(terms.amount.0)
                        .is_some_and(|end| end <= terms.allowance.limit.0)
                    && !self.outgoing.contains_key(&payment.id(&self.network))
            }
            Entry::Contested(id, _) => self.open.contains_key(id),
            Entry::Confirmed(id, _) | Entry::Dead(id, ..) => self.is_unsettled(*id),
        };
        fits.then(|| self.apply(entry)).ok_or(InvalidEntry)
    }

    pub(super) fn apply(&mut self, entry: &Entry) {
        match entry {
            Entry::Complete(complete) => self.complete = *complete,
            Entry::Unchecked(from) => self.unchecked = *from,
            Entry::Floor(floor) => self.raise_floor(*floor),
            Entry::Allowed(allowance) => self.allow(*allowance),
            Entry::Added(payment) => self.add(**payment),
            Entry::Contested(id, at) => self.set_state(*id, PaymentState::Contested, *at),
            Entry::Confirmed(id, at) => {
                self.closed.insert(self.outgoing[id].payment.terms.range());
                self.set_state(*id, PaymentState::Confirmed, *at);
            }
            Entry::Dead(id, at, rivals) => {
                self.close_releasable(rivals);
                self.set_state(*id, PaymentState::Dead, *at);
            }
        }
        self.entries += 1;
    }

    fn allow(&mut self, allowance: Allowance) {
        self.allowance =
            self.allowance.filter(|outgoing| outgoing.limit >= allowance.limit).or(Some(allowance));
    }

    fn raise_floor(&mut self, floor: Offset) {
        self.closed.insert(Range::below(floor));
        self.floor.raise(floor);
    }

    fn add(&mut self, payment: Payment) {
        let (id, terms, range) = (payment.id(&self.network), payment.terms, payment.terms.range());
        let state =
            if range.end <= self.floor.reached() { PaymentState::Past } else { PaymentState::Pending };
        if state.is_open() {
            if range.start < self.next {
                let overlapping =
                    self.open.iter().filter(|(_, open)| open.overlaps(&range)).map(|(id, _)| *id);
                self.contending.extend(overlapping.chain([id]));
            }
            self.open.insert(id, range);
        }
        self.next = self.next.max(range.end);
        self.allow(terms.allowance);
        self.raise_floor(terms.floor);
        self.outgoing.insert(id, OutgoingPayment { id, payment, state, entry: self.entries });
        self.line.insert((terms.offset, terms.issued_at, id));
        if let Some(bill) = bill(&terms) {
            self.bills.entry(bill).or_default().push(id);
        }
    }

    fn close_releasable(&mut self, rivals: &[Stamped]) {
        self.stamped.extend_from_slice(rivals);
        self.stamped.drain(..self.stamped.len().saturating_sub(MAX_RELEASE_PAYMENTS));
        let points = releasable(self.network.quorum(), &self.account(), &self.stamped);
        points.ranges().iter().for_each(|&range| self.closed.insert(range));
    }

    fn set_state(&mut self, id: PaymentId, state: PaymentState, at: Timestamp) {
        let outgoing = self.outgoing.get_mut(&id).expect("only known payments change state");
        outgoing.state = state;
        if state.is_settled() {
            outgoing.entry = self.entries;
            self.open.remove(&id);
            self.contending.remove(&id);
        } else {
            self.contending.insert(id);
        }
        // The bill may be paid again, unless another payment for it is alive.
        if state == PaymentState::Dead
            && let Some(alive) = bill(&outgoing.payment.terms).and_then(|bill| self.bills.get_mut(&bill))
        {
            alive.retain(|other| *other != id);
        }
        self.floor.note(at, self.lowest_unfinished());
    }

    /// The lowest point that is neither spent, released nor contested.
    fn lowest_unfinished(&self) -> Offset {
        let mut finished = std::borrow::Cow::Borrowed(&self.closed);
        for id in self.contending.iter().filter(|id| self.outgoing[id].state == PaymentState::Contested) {
            finished.to_mut().insert(self.open[id]);
        }
        finished.missing(Range::below(self.next)).next().map_or(self.next, |hole| hole.start)
    }
}

fn bill(terms: &Terms) -> Option<Bill> {
    let reference = terms.reference.as_bytes();
    (!reference.is_empty()).then(|| (terms.payee, reference.to_vec()))
}

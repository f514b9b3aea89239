//! What each entry does to a purse.
//!
//! Nothing else changes one, and nothing here reads a clock or a proof. So a purse that replays its log is the
//! purse that wrote it.

use super::{Bill, Entry, Held, Purse, State};
use tallyline_protocol::{
    Allowance, MAX_RELEASE_PAYMENTS, Offset, Payment, PaymentId, Range, Stamped, Terms, Timestamp, releasable,
};

/// An entry that cannot have followed those before it: the log is damaged, or is another account's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Misfit;

impl Purse {
    /// Takes the next entry that was saved earlier.
    pub fn replay(&mut self, entry: &Entry) -> Result<(), Misfit> {
        let fits = match entry {
            Entry::Whole(_) | Entry::Allowed(_) | Entry::Unchecked(_) | Entry::Floor(_) => true,
            Entry::Added(payment) => {
                let terms = &payment.terms;
                terms.payer == self.account()
                    && terms
                        .offset
                        .0
                        .checked_add(terms.amount.0)
                        .is_some_and(|end| end <= terms.allowance.limit.0)
                    && !self.held.contains_key(&payment.id(&self.network))
            }
            Entry::Contested(id, _) => self.open.contains_key(id),
            Entry::Confirmed(id, _) | Entry::Dead(id, ..) => self.is_unsettled(*id),
        };
        fits.then(|| self.apply(entry)).ok_or(Misfit)
    }

    pub(super) fn apply(&mut self, entry: &Entry) {
        match entry {
            Entry::Whole(whole) => self.whole = *whole,
            Entry::Unchecked(from) => self.unchecked = *from,
            Entry::Floor(floor) => self.raise_floor(*floor),
            Entry::Allowed(allowance) => self.allow(*allowance),
            Entry::Added(payment) => self.add(**payment),
            Entry::Contested(id, at) => self.set_state(*id, State::Contested, *at),
            Entry::Confirmed(id, at) => {
                self.closed.insert(self.held[id].payment.terms.range());
                self.set_state(*id, State::Confirmed, *at);
            }
            Entry::Dead(id, at, rivals) => {
                self.close_releasable(rivals);
                self.set_state(*id, State::Dead, *at);
            }
        }
        self.entries += 1;
    }

    fn allow(&mut self, allowance: Allowance) {
        self.allowance = self.allowance.filter(|held| held.limit >= allowance.limit).or(Some(allowance));
    }

    fn raise_floor(&mut self, floor: Offset) {
        self.closed.insert(Range::below(floor));
        self.floor.raise(floor);
    }

    fn add(&mut self, payment: Payment) {
        let (id, terms, range) = (payment.id(&self.network), payment.terms, payment.terms.range());
        let state = if range.end <= self.floor.reached() { State::Past } else { State::Pending };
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
        self.held.insert(id, Held { id, payment, state, entry: self.entries });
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

    fn set_state(&mut self, id: PaymentId, state: State, at: Timestamp) {
        let held = self.held.get_mut(&id).expect("only known payments change state");
        held.state = state;
        if state.is_settled() {
            held.entry = self.entries;
            self.open.remove(&id);
            self.contending.remove(&id);
        } else {
            self.contending.insert(id);
        }
        // The bill may be paid again, unless another payment for it is alive.
        if state == State::Dead
            && let Some(alive) = bill(&held.payment.terms).and_then(|bill| self.bills.get_mut(&bill))
        {
            alive.retain(|other| *other != id);
        }
        self.floor.note(at, self.lowest_unfinished());
    }

    /// The lowest point that is neither spent, released nor contested.
    fn lowest_unfinished(&self) -> Offset {
        let mut finished = std::borrow::Cow::Borrowed(&self.closed);
        for id in self.contending.iter().filter(|id| self.held[id].state == State::Contested) {
            finished.to_mut().insert(self.open[id]);
        }
        finished.missing(Range::below(self.next)).next().map_or(self.next, |hole| hole.start)
    }
}

fn bill(terms: &Terms) -> Option<Bill> {
    let reference = terms.reference.as_bytes();
    (!reference.is_empty()).then(|| (terms.payee, reference.to_vec()))
}

//! What each entry does to a purse.
//!
//! Nothing else changes one, and nothing here reads a clock or a proof. So a purse that replays its log is the
//! purse that wrote it.

use super::{Bill, Entry, Held, MAX_SETTLED, Purse, State};
use tallyline_protocol::{
    Allowance, MAX_REFUND_PAYMENTS, Offset, Payment, PaymentId, Range, Stamped, Terms, Timestamp, refundable,
};

/// An entry that cannot have followed those before it: the log is damaged, or is another account's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Misfit;

impl Purse {
    /// Takes the next entry that was saved earlier.
    pub fn replay(&mut self, entry: &Entry) -> Result<(), Misfit> {
        let fits = match entry {
            Entry::Whole(_) | Entry::Allowed(_) => true,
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
            Entry::Contested(id, _) | Entry::Confirmed(id, _) | Entry::Dead(id, ..) => {
                self.open.contains_key(id)
            }
        };
        fits.then(|| self.apply(entry)).ok_or(Misfit)
    }

    pub(super) fn apply(&mut self, entry: &Entry) {
        match entry {
            Entry::Whole(whole) => self.whole = *whole,
            Entry::Allowed(allowance) => self.allow(*allowance),
            Entry::Added(payment) => self.add(**payment),
            Entry::Contested(id, at) => self.set_state(*id, State::Contested, *at),
            Entry::Confirmed(id, at) => {
                self.closed.insert(self.open[id]);
                self.set_state(*id, State::Confirmed, *at);
            }
            Entry::Dead(id, at, rivals) => {
                self.close_refundable(rivals);
                self.set_state(*id, State::Dead, *at);
            }
        }
        self.entries += 1;
    }

    fn allow(&mut self, allowance: Allowance) {
        self.allowance = self.allowance.filter(|held| held.limit >= allowance.limit).or(Some(allowance));
    }

    fn add(&mut self, payment: Payment) {
        let (id, terms, range) = (payment.id(&self.network), payment.terms, payment.terms.range());
        if range.start < self.next {
            let overlapping = self.open.iter().filter(|(_, open)| open.overlaps(&range)).map(|(id, _)| *id);
            self.contending.extend(overlapping.chain([id]));
        }
        self.next = self.next.max(range.end);
        self.allow(terms.allowance);
        self.closed.insert(Range::below(terms.floor));
        self.floor.raise(terms.floor);
        self.open.insert(id, range);
        self.held.insert(id, Held { id, payment, state: State::Pending, entry: self.entries });
        if let Some(bill) = bill(&terms) {
            self.bills.entry(bill).or_insert(id);
        }
    }

    fn close_refundable(&mut self, rivals: &[Stamped]) {
        self.stamped.extend_from_slice(rivals);
        self.stamped.drain(..self.stamped.len().saturating_sub(MAX_REFUND_PAYMENTS));
        let points = refundable(self.network.quorum(), &self.account(), &self.stamped);
        points.ranges().iter().for_each(|&range| self.closed.insert(range));
    }

    fn set_state(&mut self, id: PaymentId, state: State, at: Timestamp) {
        let held = self.held.get_mut(&id).expect("only open payments change state");
        held.state = state;
        if state.is_settled() {
            held.entry = self.entries;
            self.open.remove(&id);
            self.contending.remove(&id);
            self.settled.push_back(id);
        } else {
            self.contending.insert(id);
        }
        if state == State::Dead {
            self.release_bill(id);
        }
        if self.settled.len() > MAX_SETTLED
            && let Some(oldest) = self.settled.pop_front()
        {
            self.release_bill(oldest);
            self.held.remove(&oldest);
        }
        self.floor.note(at, self.lowest_unfinished());
    }

    /// Lets the bill be paid again, unless another payment for it is still alive.
    fn release_bill(&mut self, id: PaymentId) {
        let Some(paid) = bill(&self.held[&id].payment.terms).filter(|bill| self.bills.get(bill) == Some(&id))
        else {
            return;
        };
        self.bills.remove(&paid);
        if self.held[&id].state == State::Dead {
            let alive = |other: &&Held| {
                other.state != State::Dead && bill(&other.payment.terms).as_ref() == Some(&paid)
            };
            if let Some(other) = self.held.values().find(alive) {
                self.bills.insert(paid, other.id);
            }
        }
    }

    /// The lowest point that is neither spent, refunded nor contested.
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

//! Keeps: how a till that may be on an old disk makes sure that a payment has not gone back, and never will.
//!
//! A keep is signed in its turn, as a pay-back is. So of a confirmed keep and a confirmed pay-back, whoever signed the higher
//! knew the lower. A wallet signs neither if it knows the other, so at most one is confirmed, whatever is held on its way.

use tallyline_protocol::{Keep, Offset, PayBack, PaymentId, Range, Reference, Terms, Timestamp};

use super::{Declined, Entry, OutgoingPayment, PaymentState, Wait, WalletState};

impl WalletState {
    /// The keep for the request that `original` names: the one that the wallet has, perhaps of another payment, or else a new
    /// one. It shows that `original` stays only if it is that payment's, and has a receipt.
    pub fn keep(&mut self, now: Timestamp, original: &Terms) -> Result<PaymentId, Declined> {
        let is_ours = original.payee == self.account() && original.can_be_paid_back();
        let keep = Keep::of(original.id(&self.network), &original.reference);
        let keep = keep.filter(|_| is_ours).ok_or(Declined::NotRefundable)?;
        if let Some(&(PayBack::AUTOMATIC, pay_back)) = self.pay_backs(original).first() {
            return Err(once_settled(pay_back, Declined::Returned));
        }
        // One that was released with no receipt proves nothing, so it is signed again. Another payment's may yet get a
        // receipt, unless that payment has gone back.
        let is_void = |it: Keep| it == keep || self.has_returned(it, &original.reference);
        let is_it = |(it, outgoing): &(Keep, OutgoingPayment)| {
            it.shares_request(keep) && !(outgoing.state == PaymentState::Released && is_void(*it))
        };
        if let Some((_, outgoing)) = self.keeps().find(is_it) {
            return if outgoing.state.is_open() { Err(waiting_for(outgoing)) } else { Ok(outgoing.id) };
        }
        if let Some(wait) = self.wait(now) {
            return Err(Declined::Waiting(wait));
        }
        self.require_money(1)?;
        let range = Range { start: self.next, end: Offset(self.next.0 + 1) };
        let payment = self.sign(now, self.account(), range, keep.reference())?;
        self.record(Entry::Added(Box::new(payment)), None);
        Ok(payment.id(&self.network))
    }

    /// Fails if `original` has a keep that is not dead.
    pub(super) fn require_no_keep(&self, original: &Terms) -> Result<(), Declined> {
        let keep = Keep::of(original.id(&self.network), &original.reference);
        let found = self.keeps().find(|(it, _)| Some(*it) == keep);
        found.map_or(Ok(()), |(_, outgoing)| Err(once_settled(outgoing, Declined::Kept)))
    }

    /// Whether pay-back 0 of the payment that `keep` names is confirmed.
    fn has_returned(&self, keep: Keep, request: &Reference) -> bool {
        let confirmed = self.outgoing.values().filter(|it| it.state == PaymentState::Confirmed);
        confirmed
            .filter_map(|it| PayBack::from_reference(&it.payment.terms.reference))
            .any(|it| it.number == PayBack::AUTOMATIC && Keep::of(it.original, request) == Some(keep))
    }

    fn keeps(&self) -> impl Iterator<Item = (Keep, OutgoingPayment)> {
        let alive = self.outgoing.values().filter(|it| it.state != PaymentState::Dead);
        alive.filter_map(|it| Some((Keep::from_terms(&it.payment.terms)?, *it)))
    }
}

/// A payment that may yet die is no reason to refuse.
fn once_settled(outgoing: OutgoingPayment, refusal: fn(PaymentId) -> Declined) -> Declined {
    if outgoing.state.is_open() { waiting_for(outgoing) } else { refusal(outgoing.id) }
}

fn waiting_for(outgoing: OutgoingPayment) -> Declined {
    Declined::Waiting(Wait::Payment(outgoing.id))
}

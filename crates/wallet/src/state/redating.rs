//! Payments that were signed under a fast clock. Validators refuse one until its date, and every later bill would wait for it.
//!
//! The wallet's clock only raises the suspicion, since it may be slow now and have been right then. So the wallet cancels one
//! free point, a *probe*. Its receipt gives the validators' own time, at a moment after the payment was signed. If the payment is
//! dated well after that, next to no validator can have stamped it, and a rival cannot split the vote.
//!
//! That rival is the same payment with a right date, so the money goes to the same place whichever is confirmed. A payment with
//! no reference is left for its payer to cancel: nothing would tell him that another had paid in its place.

use std::time::Duration;

use tallyline_protocol::{Offset, PaymentId, Range, Terms, Timestamp};

use super::turn::is_postdated_cancel;
use super::{Declined, Entry, OutgoingPayment, PaymentState, Wait, WalletState};

/// Twice what validators allow, so that the date does not come while the rival is on its way.
const FAR_AHEAD: Duration = Duration::from_secs(60);

/// Whether `rival` is the payment `terms` again, with a right date.
pub(super) fn redates(rival: &Terms, terms: &Terms) -> bool {
    terms.issued_at > rival.issued_at + FAR_AHEAD && *rival == Terms { issued_at: rival.issued_at, ..*terms }
}

impl WalletState {
    /// What a bill waits for that has `holder` in its way.
    pub(super) fn wait_behind(&self, now: Timestamp, holder: &OutgoingPayment) -> Wait {
        if !self.is_suspect(now, holder) {
            return Wait::Payment(holder.id);
        }
        if !self.may_replace(holder) {
            return Wait::Postdated(holder.id);
        }
        let probe = self.probe.map(|id| &self.outgoing[&id]);
        match probe.filter(|it| is_above(it, holder) && !is_postdated_cancel(it, now)) {
            Some(probe) if probe.state.is_open() => Wait::Payment(probe.id),
            // The validators did not find it early.
            Some(probe) if probe.state == PaymentState::Confirmed => Wait::Payment(holder.id),
            _ if self.next > self.limit() => Wait::Release,
            _ => Wait::Sweep,
        }
    }

    /// Signs a probe, if that is what the next bill waits for.
    pub(super) fn sign_probe(&mut self, now: Timestamp) -> Result<Vec<PaymentId>, Declined> {
        if self.holder(now).is_none_or(|holder| self.wait_behind(now, holder) != Wait::Sweep) {
            return Ok(Vec::new());
        }
        let point = Range { start: self.next, end: Offset(self.next.0.saturating_add(1)) };
        let probe = self.cancel_each(now, vec![point])?;
        self.probe = probe.first().copied();
        Ok(probe)
    }

    /// If this confirmed payment is the probe, gives a rival to each payment that its timestamp shows to be early.
    pub(super) fn redate(&mut self, now: Timestamp, confirmed: PaymentId, timestamp: Timestamp) {
        let Some(probe) = self.probe.filter(|id| *id == confirmed).map(|id| self.outgoing[&id]) else {
            return;
        };
        // The receipt may have been long in coming.
        let latest = now.max(timestamp + now.since(probe.payment.terms.issued_at));
        let open = self.open().into_iter().map(|id| self.outgoing[&id]);
        let early: Vec<_> = open.filter(|it| is_above(&probe, it) && self.is_suspect(latest, it)).collect();
        for early @ OutgoingPayment { id, payment, .. } in early {
            let terms = Terms { issued_at: now, ..payment.terms };
            let again = terms.sign(&self.network, &self.identity.key);
            // Its payer may have called it off, by a cancel with the same wrong date.
            if self.rivals(id).next().is_some() {
                let _or_it_goes_on_waiting = self.cancel(now, id);
            } else if self.may_replace(&early) && !self.outgoing.contains_key(&again.id(&self.network)) {
                self.record(Entry::Added(Box::new(again)), None);
            }
        }
    }

    fn may_replace(&self, suspect: &OutgoingPayment) -> bool {
        !suspect.payment.terms.reference.as_bytes().is_empty() || self.rivals(suspect.id).next().is_some()
    }

    fn is_suspect(&self, now: Timestamp, it: &OutgoingPayment) -> bool {
        let terms = &it.payment.terms;
        !terms.is_self_payment()
            && terms.issued_at > now + FAR_AHEAD
            && self.rivals(it.id).all(|rival| is_postdated_cancel(rival, now))
    }
}

fn is_above(probe: &OutgoingPayment, payment: &OutgoingPayment) -> bool {
    probe.payment.terms.offset >= payment.payment.terms.range().end
}

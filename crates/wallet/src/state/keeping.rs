//! Keeps: how a request comes to one end, whatever disks are put back and whatever archives say.
//!
//! A keep is signed in its turn, so its signer knows every keep below it that could be confirmed. If it knows any, the new keep
//! repeats the highest. So once a keep is confirmed, every keep of that request above it says the same, and by the same
//! argument no confirmed one below it differs.

use std::time::Duration;

use tallyline_protocol::{Keep, Offset, PayBack, PaymentId, Range, Timestamp};

use super::turn::is_postdated_cancel;
use super::{Declined, Entry, OutgoingPayment, PaymentState, Wait, WalletState};

/// How long a request's first keep waits for its receipt before it may be repeated.
const FIRST_PATIENCE: Duration = Duration::from_secs(5);

impl WalletState {
    /// The confirmed keep of the request that `proposal` is for, or else a new one, which is `proposal` only if no earlier one
    /// could have a receipt. `dead` are released keeps whose proofs of death the caller has verified.
    pub fn keep(
        &mut self,
        now: Timestamp,
        proposal: Keep,
        dead: &[PaymentId],
    ) -> Result<PaymentId, Declined> {
        let alive =
            self.outgoing.values().filter(|it| it.state != PaymentState::Dead && !dead.contains(&it.id));
        let mut keeps: Vec<(Keep, &OutgoingPayment)> = alive
            .filter_map(|it| Some((Keep::from_terms(&it.payment.terms)?, it)))
            .filter(|(keep, _)| keep.shares_request(proposal))
            .collect();
        if let Some((_, confirmed)) = keeps.iter().find(|(_, it)| it.state == PaymentState::Confirmed) {
            return Ok(confirmed.id);
        }
        let open = keeps.iter().find(|(_, it)| it.state.is_open()).map(|(_, it)| Wait::Payment(it.id));
        if let Some(wait) = self.wait(now).or(open) {
            // Or a burst could go on being signed, and its turn never come.
            self.leader = None;
            return Err(Declined::Waiting(wait));
        }
        // The rest were released with no receipt here, but a lost copy of the wallet may have had one.
        keeps.sort_by_key(|(_, it)| it.payment.terms.offset);
        let keep = match keeps.pop() {
            Some((keep, highest)) => {
                let is_rival = |it: &OutgoingPayment| it.payment.terms.overlaps(&highest.payment.terms);
                if let Some((_, rival)) = keeps.iter().find(|(other, it)| *other != keep && is_rival(it)) {
                    return Err(Declined::Tied(highest.id, rival.id));
                }
                keep
            }
            None => self.require_not_returned(proposal).map(|()| proposal)?,
        };
        // It needs no money, since a cancel may take the first point above the limit.
        if self.allowance.is_none() || self.next > self.limit() {
            self.require_money(1)?;
        }
        let range = Range { start: self.next, end: Offset(self.next.0.saturating_add(1)) };
        let payment = self.sign(now, self.account(), range, keep.reference())?;
        self.record(Entry::Added(Box::new(payment)), None);
        Ok(payment.id(&self.network))
    }

    /// Whether `cancel` is a keep that goes on being sent, though its unit is released. Only its receipt ends a request, and that takes
    /// more votes. They may never come, so in the end it is repeated, which is always safe. Each repeat waits twice as long, so that
    /// no quorum is too slow. One that has a rival does not wait, since the vote may be split.
    pub(super) fn awaits_receipt(&self, now: Timestamp, cancel: &OutgoingPayment) -> bool {
        let terms = &cancel.payment.terms;
        let Some(keep) = Keep::from_terms(terms) else { return false };
        let others = || self.outgoing.values().filter(|it| it.id != cancel.id).map(|it| &it.payment.terms);
        let repeats = others().filter_map(Keep::from_terms).filter(|it| it.shares_request(keep)).count();
        now < terms.issued_at + FIRST_PATIENCE * (1 << repeats.min(16))
            && !is_postdated_cancel(cancel, now)
            && !others().any(|other| other.overlaps(terms))
    }

    /// Money that the merchant has refunded before its request ended pays nothing.
    fn require_not_returned(&self, proposal: Keep) -> Result<(), Declined> {
        let returns = |it: &&OutgoingPayment| {
            let pay_back = PayBack::from_reference(&it.payment.terms.reference);
            it.state != PaymentState::Dead && pay_back.is_some_and(|it| proposal.names(Some(it.original)))
        };
        match self.outgoing.values().find(returns) {
            Some(it) if it.state.is_open() => Err(Declined::Waiting(Wait::Payment(it.id))),
            Some(it) => Err(Declined::Returned(it.id)),
            None => Ok(()),
        }
    }

    /// See [`tallyline_protocol::PaymentRequest::secret`].
    pub(crate) fn request_secret(&self) -> [u8; 32] {
        tallyline_protocol::PaymentRequest::secret(&self.identity.key)
    }
}

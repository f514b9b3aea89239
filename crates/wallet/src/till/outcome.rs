//! How a payment request ends, and what each payment that names it is. No I/O, and time is an argument.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{PaymentId, PaymentRequest, Timestamp};

use crate::Paid;

/// Where a payment request stands. Once it is not open, that never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestState {
    /// It can still be paid.
    Open,
    /// The till had saved this payment of the right amount before the expiry.
    Paid(PaymentId),
    /// It had saved none.
    Expired,
}

/// What a payment is to a till.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Disposition {
    /// It names no request.
    Unrequested,
    /// It pays the request that it names.
    Paid,
    /// Its request had expired.
    Late,
    /// Its request was paid by another.
    Duplicate,
    /// Its request was for another amount.
    WrongAmount,
}

impl Disposition {
    /// Whether the till pays such a payment back.
    pub fn is_paid_back(self) -> bool {
        !matches!(self, Self::Unrequested | Self::Paid)
    }
}

/// Why a payment cannot pay a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Returned {
    /// The till has paid it back.
    Unwanted,
    /// The merchant had refunded some of it before the request was opened.
    Refunded,
}

/// A request that a till has opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Opened {
    pub request: PaymentRequest,
    pub opened_at: Timestamp,
    pub state: RequestState,
    /// It may have had an outcome that was lost when a backup was put back.
    pub is_in_doubt: bool,
    /// The payment from before the request was opened, if one is what raised that doubt, and its timestamp.
    pub early: Option<(PaymentId, Timestamp)>,
}

impl Opened {
    /// It is `now`.
    pub fn handle_time(&mut self, now: Timestamp) {
        if self.state == RequestState::Open && !self.is_in_doubt && now >= self.request.expires_at {
            self.state = RequestState::Expired;
        }
    }

    /// A payment with the request's reference has been saved by `now`. There is no answer while that depends on a doubt.
    pub fn handle_payment(&mut self, now: Timestamp, paid: &Paid) -> Option<Disposition> {
        if paid.receipt.payment().terms.amount != self.request.amount {
            return Some(Disposition::WrongAmount);
        }
        self.handle_time(now);
        let id = paid.confirmation.id();
        if self.state == RequestState::Open {
            // Either the till's clock is ahead, or the request was lost with a backup and has been opened again.
            match (self.is_in_doubt, self.is_early(paid)) {
                (false, false) => self.state = RequestState::Paid(id),
                (false, true) => {
                    (self.is_in_doubt, self.early) = (true, Some((id, paid.confirmation.timestamp())))
                }
                (true, _) => {}
            }
        }
        match self.state {
            RequestState::Open => None,
            RequestState::Paid(by) if by == id => Some(Disposition::Paid),
            RequestState::Paid(_) => Some(Disposition::Duplicate),
            RequestState::Expired => Some(Disposition::Late),
        }
    }

    /// Ends a doubt, given the payments with the request's reference and amount. If the till had called the request paid,
    /// that was by the first that it has kept, and the customer may have left with the goods. If one has gone back and none
    /// is kept, it had called the request expired.
    ///
    /// A customer can guess a reference and use it beforehand for something else. So an early payment that raised the doubt
    /// pays the request itself, unless it has gone back. If it was refunded, only a later one can. Otherwise early ones come last.
    pub fn handle_history(&mut self, kept: &[Paid], returned: &BTreeMap<PaymentId, Returned>) {
        if !std::mem::take(&mut self.is_in_doubt) {
            return;
        }
        let early = self.early.take().map(|(id, at)| (id, at, returned.get(&id)));
        let from = if let Some((_, at, Some(Returned::Refunded))) = early { at } else { Timestamp::ZERO };
        let in_time = kept.iter().filter(|Paid { confirmation, .. }| {
            from <= confirmation.timestamp() && confirmation.sway().min < self.request.expires_at
        });
        let first = in_time.min_by_key(|paid| (self.is_early(paid), paid.confirmation.timestamp()));
        self.state = match (early, first) {
            (Some((id, _, None)), _) => RequestState::Paid(id),
            (_, Some(first)) => RequestState::Paid(first.confirmation.id()),
            (_, None) if returned.is_empty() => RequestState::Open,
            (_, None) => RequestState::Expired,
        };
    }

    fn is_early(&self, paid: &Paid) -> bool {
        paid.confirmation.sway().max.is_some_and(|max| max < self.opened_at)
    }
}

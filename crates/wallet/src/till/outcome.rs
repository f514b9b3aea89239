//! How a payment request ends, and what each payment that names it is. No I/O, and time is an argument.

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

/// A request that a till has opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Opened {
    pub request: PaymentRequest,
    pub opened_at: Timestamp,
    pub state: RequestState,
    /// It may have had an outcome that was lost when a backup was put back.
    pub is_in_doubt: bool,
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
            self.is_in_doubt |= paid.confirmation.sway().max.is_some_and(|max| max < self.opened_at);
            if !self.is_in_doubt {
                self.state = RequestState::Paid(id);
            }
        }
        match self.state {
            RequestState::Open => None,
            RequestState::Paid(by) if by == id => Some(Disposition::Paid),
            RequestState::Paid(_) => Some(Disposition::Duplicate),
            RequestState::Expired => Some(Disposition::Late),
        }
    }

    /// Ends a doubt, given the payments with the request's reference and amount that the till has not paid back. If it
    /// had called the request paid, that was by the first of them, and the customer may have left with the goods. If it has
    /// paid one back and kept none, it had called the request expired.
    pub fn handle_history(&mut self, kept: &[Paid], has_paid_back: bool) {
        let is_in_time = |paid: &&Paid| paid.confirmation.sway().min < self.request.expires_at;
        let first =
            kept.iter().filter(is_in_time).map(|paid| paid.confirmation).min_by_key(|it| it.timestamp());
        if std::mem::take(&mut self.is_in_doubt) {
            let otherwise = if has_paid_back { RequestState::Expired } else { RequestState::Open };
            self.state = first.map_or(otherwise, |first| RequestState::Paid(first.id()));
        }
    }
}

//! How a payment request ends, and what each payment that names it is. No I/O, and time is an argument.
//!
//! A till cannot tell a restart from an old disk, so nothing that it remembers, hears or reads from its clock ends a request.
//! All that only makes a *proposal*. The request ends as its confirmed keep says, and a request's confirmed keeps all say the
//! same. No right payment goes back before then. So every run of a till gives one answer, and a sale never goes back.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Amount, Keep, PaymentId, Quorum, Reference, Timeliness, Timestamp};

use crate::Paid;

/// A payment that has its first votes at the expiry has the rest this much later.
const IN_FLIGHT: Duration = Duration::from_secs(1);

/// Where a payment request stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestState {
    /// The till has no answer yet: the request can still be paid, or the network has yet to show how it ended.
    Open,
    /// By this payment, for good.
    Paid(PaymentId),
    /// For good.
    Expired,
}

/// What a payment is to a till.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Disposition {
    /// It names no request, and the bank does not pay it back.
    Unrequested,
    /// It names no request, and the bank has not ruled out that it went back for coming before the account was opened.
    /// Deliver nothing for it. It gives way to `Unrequested` if the bank does so later.
    Doubtful,
    /// It pays the request that it names.
    Paid,
    /// Its request has not ended. It gives way to another disposition when that has.
    Undecided,
    /// Its request has expired.
    Late,
    /// Its request was paid by another.
    Duplicate,
    /// Its request was for another amount.
    WrongAmount,
}

impl Disposition {
    /// Whether the till pays such a payment back.
    pub fn is_paid_back(self) -> bool {
        matches!(self, Self::Late | Self::Duplicate | Self::WrongAmount)
    }
}

/// Why a request that has been paid, or whose time is up, is still open, and what its owner can do.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Holdup {
    #[error("no archive has shown all the payments that bear on it; see that one is up and has caught up")]
    Archives,
    #[error(
        "a payment of its price lacks only a few votes, and its payer may have the receipt. It ends when that is handed over, the payer cancels, validators that are away return, or the payer's bank is resumed. Meanwhile any other payment for it can be refunded by hand"
    )]
    Payment,
    #[error(
        "the account has no unit left to record its end with, and needs its bank: {0}. Money that is left in the account avoids this wait, at one unit for each request"
    )]
    Bank(String),
    #[error("the validators have not recorded its end: {0}")]
    Keep(String),
}

/// A payment with a request's reference and amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Candidate {
    id: PaymentId,
    /// It is not proposed, since its first receipt was late or it has been refunded.
    is_out: bool,
}

/// What one archive has shown of a request.
#[derive(Debug, Default)]
pub(super) struct Findings {
    /// The right payments that the request lacks.
    pub payments: Vec<Paid>,
    /// Whether the account has signed a keep which says that it has expired.
    pub was_expired: bool,
    /// The time up to which it says that it has shown everything. Zero if it has not answered in full.
    pub caught_up_to: Timestamp,
    /// Whether it may lack history from the request's time.
    pub has_horizon: bool,
    /// Whether it has caught up as far as was asked, but for a right payment that is pending. That only explains a wait.
    pub is_held: bool,
}

/// A request that a till has opened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Opened {
    pub reference: Reference,
    pub amount: Amount,
    pub opened_at: Timestamp,
    pub expires_at: Timestamp,
    pub candidates: Vec<Candidate>,
    /// Its confirmed keep.
    pub keep: Option<Keep>,
}

impl Opened {
    /// A keep has room for only part of an id, so the request stays open until the till has heard of the sale itself.
    pub fn state(&self) -> RequestState {
        let Some(keep) = self.keep else { return RequestState::Open };
        match self.candidates.iter().find(|it| keep.names(Some(it.id))) {
            Some(sale) => RequestState::Paid(sale.id),
            None if keep.names(None) => RequestState::Expired,
            None => RequestState::Open,
        }
    }

    /// Joins two records of one label. They may be of two openings, and a customer may have been shown either's expiry.
    pub fn merge(self, other: Self) -> Self {
        let (mut further, other) =
            if self.progress() > other.progress() { (self, other) } else { (other, self) };
        if further.reference != other.reference || further.state() != RequestState::Open {
            return further;
        }
        further.opened_at = further.opened_at.min(other.opened_at);
        further.expires_at = further.expires_at.max(other.expires_at);
        for candidate in other.candidates {
            match further.candidates.iter_mut().find(|it| it.id == candidate.id) {
                // If it was refunded, the wallet says so again.
                Some(known) => known.is_out &= candidate.is_out,
                None => further.candidates.push(candidate),
            }
        }
        further
    }

    /// Orders two records of one request: the greater is the later.
    fn progress(&self) -> impl Ord + use<> {
        (self.state() != RequestState::Open, self.keep.is_some(), self.candidates.len())
    }

    /// How far an archive must have caught up to show that nothing came in time.
    pub fn end(&self) -> Timestamp {
        self.expires_at + IN_FLIGHT
    }

    /// Whether the till has had this payment's receipt, and needs no other.
    pub fn has_candidate(&self, id: PaymentId) -> bool {
        self.candidates.iter().any(|it| it.id == id)
    }

    /// The till has a payment with the request's reference.
    pub fn handle_payment(&mut self, quorum: Quorum, paid: &Paid) -> Disposition {
        let id = paid.confirmation.id();
        if paid.receipt.payment().terms.amount != self.amount {
            return Disposition::WrongAmount;
        }
        if self.state() == RequestState::Open && !self.has_candidate(id) {
            let is_out = paid.receipt.timeliness(quorum, self.expires_at) == Timeliness::Late;
            self.candidates.push(Candidate { id, is_out });
        }
        match self.keep {
            None => Disposition::Undecided,
            Some(keep) if keep.names(Some(id)) => Disposition::Paid,
            Some(keep) if keep.names(None) => Disposition::Late,
            Some(_) => Disposition::Duplicate,
        }
    }

    /// Takes in the payments that the archives have shown, the earliest first.
    pub fn handle_findings(&mut self, quorum: Quorum, findings: &[Findings]) {
        let mut payments = Vec::from_iter(findings.iter().flat_map(|it| &it.payments));
        payments.sort_by_key(|it| (it.confirmation.timestamp(), it.confirmation.id()));
        payments.into_iter().for_each(|paid| _ = self.handle_payment(quorum, paid));
    }

    /// The end that the till asks its wallet to record, if it has grounds for one.
    pub fn proposal(&self, now: Timestamp, findings: &[Findings]) -> Option<Keep> {
        let sale = self.candidates.iter().find(|it| !it.is_out).map(|it| it.id);
        let has_passed = |it: &Findings| now >= self.expires_at && it.caught_up_to >= self.end();
        // An archive that has lost history cannot show that nothing came, but if all have, nobody ever will.
        let is_over = findings.iter().any(|it| it.was_expired || (has_passed(it) && !it.has_horizon))
            || (!findings.is_empty() && findings.iter().all(has_passed));
        Keep::of(sale, &self.reference).filter(|_| self.keep.is_none() && (sale.is_some() || is_over))
    }

    /// What it waits for, if these findings have led to no proposal.
    pub fn holdup(&self, now: Timestamp, findings: &[Findings]) -> Option<Holdup> {
        let is_held = self.keep.is_none() && findings.iter().any(|it| it.is_held);
        let is_due = now >= self.end() || self.keep.is_some();
        is_due.then_some(if is_held { Holdup::Payment } else { Holdup::Archives })
    }

    /// The wallet refuses `proposal`, since it has paid that payment back.
    pub fn handle_returned(&mut self, proposal: Keep) {
        self.candidates.iter_mut().for_each(|it| it.is_out |= proposal.names(Some(it.id)));
    }
}

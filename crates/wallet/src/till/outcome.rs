//! How a payment request ends, and what each payment that names it is. No I/O, and time is an argument.
//!
//! A till that has run ever since a request was opened knows all that it has said of it, and ends it alone. Any other may be
//! on an old disk, and may already have told the merchant either outcome. It ends the request only where the payments
//! leave one answer, and otherwise leaves it undecided, which moves no money.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Amount, PaymentId, Quorum, Reference, Timeliness, Timestamp};

use crate::Paid;

/// Where a payment request stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestState {
    /// It can still be paid, or no archive has yet shown that it was not.
    Open,
    /// The till may have ended it either way on a disk that is lost. Its payments stay where they are until the archives
    /// leave one answer, or the merchant [settles](super::Requests::settle) it.
    Undecided,
    /// By this payment, for good.
    Paid(PaymentId),
    /// For good.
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
    /// It may pay its request, or go back. This is the only disposition that gives way to another.
    Undecided,
    /// It came after its request's expiry.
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

/// Names one unbroken run of a till.
pub(super) type Run = u128;

/// A payment with a request's reference and amount.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Candidate {
    pub id: PaymentId,
    timestamp: Timestamp,
    is_timely: bool,
    /// The till saved a timely receipt before the expiry, so no later copy of this disk has called the request expired.
    was_saved_in_time: bool,
    /// The account has signed its pay-back number 0, or will, since it has a late receipt.
    is_returned: bool,
}

/// What the archives have shown of a request.
#[derive(Debug, Default)]
pub(super) struct Findings {
    /// Payments to the account with its reference.
    pub payments: Vec<Paid>,
    /// Those candidates that have a pay-back number 0.
    pub returned: Vec<PaymentId>,
    /// For each archive, the time up to which it says that it has shown everything. Zero if it has not answered in full.
    pub caught_up_to: Vec<Timestamp>,
}

/// A request that a till has opened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Opened {
    pub reference: Reference,
    pub amount: Amount,
    pub opened_at: Timestamp,
    pub expires_at: Timestamp,
    pub state: RequestState,
    /// The run of the till in which it was opened.
    pub run: Option<Run>,
    /// It had not ended in a backup that was put back.
    pub is_copy: bool,
    /// It expired on an archive's word, so a payment that turns up may be one that had paid it.
    pub has_expired_unwatched: bool,
    pub candidates: Vec<Candidate>,
    /// How often the payment that paid it has turned out to have gone back.
    pub replacements: u32,
}

impl Opened {
    /// Whether it has an outcome.
    pub fn has_ended(&self) -> bool {
        matches!(self.state, RequestState::Paid(_) | RequestState::Expired)
    }

    /// Whether the till has run ever since it was opened, if `run` is the present run.
    pub fn is_watched(&self, run: Option<Run>) -> bool {
        run.is_some() && self.run == run && !self.is_copy && self.state == RequestState::Open
    }

    /// Orders two records of one request: the greater is the later.
    pub fn progress(&self) -> impl Ord + use<> {
        let known = |it: &Candidate| 1 + usize::from(it.is_timely) + usize::from(it.is_returned);
        let known: usize = self.candidates.iter().map(known).sum();
        (
            self.has_ended(),
            !self.has_expired_unwatched,
            self.replacements,
            self.state != RequestState::Open,
            known,
        )
    }

    /// The payments that may have paid it, oldest first.
    pub fn kept(&self) -> Vec<Candidate> {
        let mut kept: Vec<_> = self.candidates.iter().filter(|it| !it.is_returned).copied().collect();
        kept.sort_by_key(|it| (it.timestamp, it.id));
        kept
    }

    /// It is `now`.
    pub fn handle_time(&mut self, now: Timestamp, run: Option<Run>) {
        if self.is_watched(run) && now >= self.expires_at {
            self.state = RequestState::Expired;
        }
    }

    /// The till has a payment with the request's reference by `now`.
    pub fn handle_payment(
        &mut self,
        quorum: Quorum,
        now: Timestamp,
        run: Option<Run>,
        paid: &Paid,
    ) -> Disposition {
        if paid.receipt.payment().terms.amount != self.amount {
            return Disposition::WrongAmount;
        }
        self.handle_time(now, run);
        let (id, timeliness) = (paid.confirmation.id(), paid.receipt.timeliness(quorum, self.expires_at));
        if self.is_watched(run) && timeliness == Timeliness::Timely {
            self.state = RequestState::Paid(id);
        }
        let is_in_time = now < self.expires_at;
        let candidate = self.note(quorum, paid).map(|it| {
            it.was_saved_in_time |= is_in_time && it.is_timely;
            *it
        });
        match self.state {
            RequestState::Paid(by) if by == id => Disposition::Paid,
            _ if timeliness == Timeliness::Late => Disposition::Late,
            RequestState::Paid(_) => Disposition::Duplicate,
            RequestState::Expired if candidate.is_none_or(|it| it.is_returned) => Disposition::Late,
            _ => Disposition::Undecided,
        }
    }

    /// Takes in what the archives have shown, and decides nothing.
    pub fn handle_findings(&mut self, quorum: Quorum, findings: &Findings) {
        findings.payments.iter().for_each(|paid| _ = self.note(quorum, paid));
        self.candidates.iter_mut().for_each(|it| it.is_returned |= findings.returned.contains(&it.id));
    }

    /// Ends a request that is not watched, if it can. The archives were asked at `asked_at` about the candidates `asked`,
    /// and whatever an old disk lacks happened before `started_at`.
    pub fn decide(
        &mut self,
        started_at: Timestamp,
        asked_at: Timestamp,
        asked: &[PaymentId],
        caught_up_to: &[Timestamp],
    ) {
        let kept = self.kept();
        if self.has_ended() {
            return;
        }
        let (is_over, cannot_have_expired) =
            (asked_at >= self.expires_at, self.cannot_have_expired(asked_at));
        let wanted = if is_over { started_at.max(self.expires_at) } else { started_at };
        let all_answered = !caught_up_to.is_empty() && caught_up_to.iter().all(|&at| at >= wanted);
        let one_saw_the_end = caught_up_to.iter().any(|&at| at >= self.expires_at);
        self.state = match kept.iter().find(|it| it.is_timely && asked.contains(&it.id)) {
            // A run that called it expired has returned the payment, and no archive can show a pay-back that is on its way.
            Some(_) if !cannot_have_expired => RequestState::Undecided,
            Some(_) if self.is_copy && !(all_answered && kept.len() == 1) => RequestState::Undecided,
            Some(first) => RequestState::Paid(first.id),
            None if !is_over || kept.iter().any(|it| !asked.contains(&it.id)) => self.state,
            None if !kept.is_empty() || cannot_have_expired => RequestState::Undecided,
            None if !one_saw_the_end => self.state,
            None if self.is_copy && !all_answered => RequestState::Undecided,
            None => RequestState::Expired,
        };
        self.has_expired_unwatched = self.state == RequestState::Expired;
    }

    /// Whether no earlier run of the till can have called it expired.
    pub fn cannot_have_expired(&self, now: Timestamp) -> bool {
        now < self.expires_at || self.candidates.iter().any(|it| it.was_saved_in_time)
    }

    /// The merchant says which payment paid it, if any. False if that contradicts what the till knows.
    pub fn handle_settlement(&mut self, now: Timestamp, paid_by: Option<PaymentId>) -> bool {
        let state = paid_by.map_or(RequestState::Expired, RequestState::Paid);
        let is_undecided = match self.state {
            RequestState::Open => now >= self.expires_at,
            RequestState::Undecided => paid_by.is_some() || now >= self.expires_at,
            _ => self.has_expired_unwatched,
        };
        if is_undecided && paid_by.is_none_or(|id| self.kept().iter().any(|it| it.id == id)) {
            (self.state, self.has_expired_unwatched) = (state, false);
        }
        self.state == state
    }

    /// Remembers a candidate for as long as it could matter.
    fn note(&mut self, quorum: Quorum, paid: &Paid) -> Option<&mut Candidate> {
        let (id, timeliness) = (paid.confirmation.id(), paid.receipt.timeliness(quorum, self.expires_at));
        let is_right = paid.receipt.payment().terms.amount == self.amount;
        if !is_right || (self.has_ended() && !self.has_expired_unwatched) {
            return None;
        }
        if !self.candidates.iter().any(|it| it.id == id) {
            let timestamp = paid.confirmation.timestamp();
            self.candidates.push(Candidate {
                id,
                timestamp,
                is_timely: false,
                was_saved_in_time: false,
                is_returned: false,
            });
        }
        let candidate = self.candidates.iter_mut().find(|it| it.id == id)?;
        candidate.is_returned |= timeliness == Timeliness::Late;
        candidate.is_timely |= timeliness == Timeliness::Timely;
        Some(candidate)
    }
}

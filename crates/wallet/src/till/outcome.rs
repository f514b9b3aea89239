//! How a payment request ends, and what each payment that names it is. No I/O, and time is an argument.
//!
//! The first right payment that is not late pays a request, whenever the till hears of it, and a request expires only once an
//! archive has shown that there was none. So the validators' votes decide, and every run of a till comes to the same answer.
//!
//! An earlier run, on a disk that is lost, may all the same have paid that payment back. Wherever that could be, the till
//! says "paid" only once its wallet has a receipt for the payment's keep, which rules it out.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Amount, Keep, PaymentId, Quorum, Reference, Timeliness, Timestamp};

use crate::Paid;

/// A payment that has its first votes at the expiry has the rest this much later.
const IN_FLIGHT: Duration = Duration::from_secs(1);

/// Where a payment request stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestState {
    /// It can still be paid, or no archive has yet shown that it was not.
    Open,
    /// The till is from a backup that cannot tell how it ended, or needs its wallet and has none. Its payments stay where they
    /// are until there is one answer, or the merchant [settles](super::Requests::settle) it.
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
    is_timely: bool,
    /// The till saved a timely receipt before the expiry, so no later copy of this disk has called the request expired.
    was_saved_in_time: bool,
    /// The account has signed its pay-back number 0, or will, since its first receipt was late.
    is_returned: bool,
    /// The account has signed its keep, or is about to.
    is_claimed: bool,
}

/// What the archives have shown of a request.
#[derive(Debug, Default)]
pub(super) struct Findings {
    /// Payments to the account with its reference.
    pub payments: Vec<Paid>,
    /// Those candidates that have a pay-back number 0.
    pub returned: Vec<PaymentId>,
    /// Those that have a keep.
    pub claimed: Vec<PaymentId>,
    /// Those of which both were asked.
    pub asked: Vec<PaymentId>,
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
    /// It expired while it was not watched, so a payment that turns up may be one that had paid it.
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
        run.is_some() && self.run == run && !self.is_copy
    }

    /// Orders two records of one request: the greater is the later.
    pub fn progress(&self) -> impl Ord + use<> {
        let known = |it: &Candidate| {
            [true, it.is_timely, it.is_returned, it.is_claimed].into_iter().map(usize::from).sum::<usize>()
        };
        let known: usize = self.candidates.iter().map(known).sum();
        (
            self.has_ended(),
            !self.has_expired_unwatched,
            self.replacements,
            self.state != RequestState::Open,
            known,
        )
    }

    /// The payments that may have paid it. The first is the sale, unless it has gone back.
    pub fn kept(&self) -> Vec<Candidate> {
        let mut kept: Vec<_> = self.candidates.iter().filter(|it| !it.is_returned).copied().collect();
        kept.sort_by_key(|it| !it.is_claimed);
        kept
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
        let (id, timeliness) = (paid.confirmation.id(), paid.receipt.timeliness(quorum, self.expires_at));
        let is_in_time = now < self.expires_at;
        let is_kept = self.note(quorum, paid).is_some_and(|it| {
            it.was_saved_in_time |= is_in_time && it.is_timely;
            !it.is_returned
        });
        if let Some(first) = self.kept().first().filter(|it| it.is_timely && self.is_watched(run))
            && !self.has_ended()
        {
            self.state = RequestState::Paid(first.id);
        }
        match self.state {
            RequestState::Paid(by) if by == id => Disposition::Paid,
            _ if timeliness == Timeliness::Late && !is_kept => Disposition::Late,
            RequestState::Paid(_) => Disposition::Duplicate,
            RequestState::Expired if !is_kept => Disposition::Late,
            _ => Disposition::Undecided,
        }
    }

    /// Takes in what the archives have shown, and decides nothing.
    pub fn handle_findings(&mut self, quorum: Quorum, findings: &Findings) {
        let mut payments = Vec::from_iter(&findings.payments);
        payments.sort_by_key(|it| (it.confirmation.timestamp(), it.confirmation.id()));
        payments.into_iter().for_each(|paid| _ = self.note(quorum, paid));
        for it in &mut self.candidates {
            it.is_returned |= findings.returned.contains(&it.id);
            it.is_claimed |= findings.claimed.contains(&it.id);
        }
    }

    /// How far the archives must have caught up for a question at `now`. Whatever an old disk lacks happened before `started_at`.
    pub fn wants_up_to(&self, started_at: Timestamp, now: Timestamp) -> Timestamp {
        let needs_the_end = now >= self.expires_at && (self.is_copy || self.kept().is_empty());
        let end = if needs_the_end { self.expires_at + IN_FLIGHT } else { Timestamp::ZERO };
        if self.is_copy { end.max(started_at) } else { end }
    }

    /// Ends the request if it can, once it has the findings of a question at `asked_at`. Otherwise it may return the payment
    /// that would pay it, given a keep.
    pub fn decide(
        &mut self,
        run: Option<Run>,
        started_at: Timestamp,
        asked_at: Timestamp,
        Findings { asked, caught_up_to, .. }: &Findings,
    ) -> Option<PaymentId> {
        if self.has_ended() {
            return None;
        }
        let (kept, is_watched, is_over) = (self.kept(), self.is_watched(run), asked_at >= self.expires_at);
        let wanted = self.wants_up_to(started_at, asked_at);
        let all_answered = !caught_up_to.is_empty() && caught_up_to.iter().all(|&at| at >= wanted);
        // No earlier run has called the request expired, and none is known to have had another payment to prefer.
        let is_plain = |it: &Candidate| it.is_timely && (it.was_saved_in_time || !is_over) && kept.len() == 1;
        self.state = match kept.first() {
            Some(first) if first.is_timely && is_watched => RequestState::Paid(first.id),
            Some(first) if !asked.contains(&first.id) => self.state,
            Some(first) if first.is_claimed => return Some(first.id),
            Some(first) if self.is_copy && !(is_plain(first) && all_answered) => RequestState::Undecided,
            Some(first) if is_plain(first) && !self.is_copy => RequestState::Paid(first.id),
            Some(first) => return Some(first.id),
            None if !is_over => self.state,
            // That one went back as a duplicate, so the sale is hidden.
            None if self.candidates.iter().any(|it| it.was_saved_in_time) => RequestState::Undecided,
            None if caught_up_to.iter().all(|&at| at < self.expires_at + IN_FLIGHT) => self.state,
            None if self.is_copy && !all_answered => RequestState::Undecided,
            None => RequestState::Expired,
        };
        self.has_expired_unwatched = self.state == RequestState::Expired && !is_watched;
        None
    }

    /// The wallet is to be asked for a keep of this payment, and of no other.
    pub fn handle_claim(&mut self, id: PaymentId) {
        self.candidates.iter_mut().for_each(|it| it.is_claimed = it.id == id);
    }

    /// The wallet's answer about the payment `id`: the request's keep, or none if the payment has gone back.
    pub fn handle_keep(&mut self, id: PaymentId, keep: Option<Keep>) {
        let names = |it: &&Candidate| Keep::of(it.id, &self.reference) == keep;
        match (keep, self.candidates.iter().find(names).map(|it| it.id)) {
            (None, _) => self.candidates.iter_mut().for_each(|it| it.is_returned |= it.id == id),
            (_, Some(sale)) if sale != id => self.handle_claim(sale),
            (_, Some(_)) if !self.has_ended() => self.state = RequestState::Paid(id),
            _ => {}
        }
    }

    /// The merchant says which payment paid it, if any. False if that contradicts what the till knows.
    pub fn handle_settlement(&mut self, now: Timestamp, paid_by: Option<PaymentId>) -> bool {
        let (state, kept) = (paid_by.map_or(RequestState::Expired, RequestState::Paid), self.kept());
        let is_undecided = match self.state {
            RequestState::Open => now >= self.expires_at,
            RequestState::Undecided => paid_by.is_some() || now >= self.expires_at,
            _ => self.has_expired_unwatched,
        };
        // Another copy of this disk would call that one the sale unasked.
        let fits = match kept.first().filter(|it| it.is_claimed || (it.was_saved_in_time && !self.is_copy)) {
            Some(sale) => paid_by == Some(sale.id),
            None => paid_by.is_none_or(|id| kept.iter().any(|it| it.id == id)),
        };
        if is_undecided && fits {
            (self.state, self.has_expired_unwatched) = (state, false);
        }
        self.state == state
    }

    /// Remembers a candidate for as long as it could matter. Its first receipt says for good whether it is late.
    fn note(&mut self, quorum: Quorum, paid: &Paid) -> Option<&mut Candidate> {
        let (id, timeliness) = (paid.confirmation.id(), paid.receipt.timeliness(quorum, self.expires_at));
        let is_right = paid.receipt.payment().terms.amount == self.amount;
        if !is_right || (self.has_ended() && !self.has_expired_unwatched) {
            return None;
        }
        if !self.candidates.iter().any(|it| it.id == id) {
            self.candidates.push(Candidate {
                id,
                is_timely: false,
                was_saved_in_time: false,
                is_returned: timeliness == Timeliness::Late,
                is_claimed: false,
            });
        }
        let candidate = self.candidates.iter_mut().find(|it| it.id == id)?;
        candidate.is_timely |= timeliness == Timeliness::Timely;
        Some(candidate)
    }
}

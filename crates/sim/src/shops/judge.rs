//! The rules of [`tallyline_wallet::sale`], held against the ledger alone.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallyline_protocol::{Amount, PayBack, PaymentId, PaymentRequest, Timestamp};
use tallyline_wallet::sale::{Ruling, Verdict};
use tallyline_wallet::{Disposition, RequestState};

use super::PRICE;
use super::ledger::{Entry, Ledger};
use crate::{Promise, Run, Violation};

/// How old a till's word on what has gone back may be.
const STALENESS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Judge {
    is_delivered: bool,
    going_back: BTreeSet<PaymentId>,
    /// By each request's reference: the endings that tills have told, each with the memory that it came from.
    endings: BTreeMap<Vec<u8>, BTreeSet<(&'static str, u64)>>,
    counts: BTreeMap<&'static str, u64>,
    broken: Option<String>,
}

fn is_right(Entry { terms, .. }: &Entry) -> bool {
    PaymentRequest::named(terms.payee, PRICE, terms.reference).is_some_and(|it| it.is_paid_by(terms))
}

impl Judge {
    /// Notes that this happened in the run.
    pub fn count(&mut self, what: &'static str) {
        self.counts.insert(what, 1);
    }

    pub fn require(&mut self, holds: bool, otherwise: impl ToString) {
        if !holds {
            self.broken.get_or_insert_with(|| otherwise.to_string());
        }
    }

    pub fn told_state(
        &mut self,
        memory: u64,
        request: &PaymentRequest,
        state: RequestState,
        ledger: &Ledger,
    ) {
        let ending = match state {
            RequestState::Open | RequestState::Unknown => return,
            RequestState::Paid => "paid",
            RequestState::Expired => "expired",
            RequestState::GivenUp => "given up",
        };
        let endings = self.endings.entry(request.reference.as_bytes().to_vec()).or_default();
        if !endings.insert((ending, memory)) {
            return;
        }
        ledger.note(format_args!("till {memory:x} calls {:?} {ending}", request.reference));
        for (earlier, _) in endings.clone() {
            self.require(earlier == ending, format_args!("rule 3: it was {earlier}, and is {ending}"));
        }
        self.is_delivered |= ending == "paid";
        self.count(ending);
    }

    /// The till has told how the sale stands, by the archives' answers to a question at this time.
    pub fn told_sale(
        &mut self,
        verdict: &Verdict,
        to_refund: Option<PaymentId>,
        asked_at: Timestamp,
        ledger: &Ledger,
    ) {
        self.require(
            to_refund.is_some() == (verdict.sale == RequestState::Paid),
            "just a paid sale can be refunded",
        );
        let Some(id) = to_refund else { return };
        self.is_delivered = true;
        let Some(returned) = verdict.returned else { return self.count("sales whose refunds are not known") };
        let before = || ledger.pay_backs(id).filter(|(_, it)| it.confirmed_at < asked_at);
        let was_turned_down = before().any(|(number, _)| number == PayBack::AUTOMATIC);
        self.require(!was_turned_down, "rule 4: a sale goes by a payment that was turned down");
        let sum = before().map(|(_, it)| it.terms.amount.0).sum();
        self.require(returned.0 >= sum, "rule 4: a sale overlooks a refund");
    }

    /// The till has said, with no question to an archive, that nothing had gone back when its caller asked.
    pub fn told_unasked(&mut self, id: PaymentId, asked_at: Timestamp, ledger: &Ledger) {
        self.count("sales that asked nothing");
        let had_gone_back = ledger.pay_backs(id).any(|(_, it)| it.confirmed_at <= asked_at);
        self.require(!had_gone_back, "rule 4: a till that asks nothing overlooks a pay-back");
    }

    pub fn told_ruling(&mut self, id: PaymentId, ruling: Ruling, asked_at: Timestamp, ledger: &Ledger) {
        self.is_delivered |= ruling.disposition == Ok(Disposition::Paid);
        self.going_back.extend(ruling.disposition.is_ok_and(Disposition::is_paid_back).then_some(id));
        match ruling.disposition {
            Ok(Disposition::Duplicate) => self.count("duplicates"),
            Ok(Disposition::GivenUp) => self.count("payments for what was given up"),
            _ => {}
        }
        let had_gone_back = ledger.pay_backs(id).any(|(_, it)| it.confirmed_at + STALENESS < asked_at);
        self.require(
            !had_gone_back || ruling.returned != Some(Amount(0)),
            "rule 4: a till overlooks a pay-back",
        );
    }

    pub fn conclude(mut self, ledger: &Ledger) -> Result<Run, Violation> {
        let takings = ledger.takings();
        let is_kept = |it: &Entry| is_right(it) && !ledger.is_turned_down(it.id);
        self.require(
            !self.is_delivered || takings.iter().any(is_kept),
            "rule 1: the shop delivered, and kept nothing",
        );
        self.require(
            self.going_back.iter().all(|&id| ledger.left(id).0 == 0),
            "rule 2: what was to go back has stayed",
        );
        let left = Vec::from_iter(takings.into_iter().filter(|it| ledger.left(it.id).0 > 0));
        self.require(
            left.len() <= self.is_delivered.into() && left.iter().all(is_right),
            "the shop keeps too much",
        );
        let fingerprint =
            ledger.entries.iter().fold(0, |all: u64, it| all.rotate_left(7) ^ it.confirmed_at.0);
        match self.broken {
            Some(detail) => Err(Violation { promise: Promise::SaleEnds, detail }),
            None => Ok(Run { fingerprint, counts: self.counts }),
        }
    }
}

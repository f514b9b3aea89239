//! A shop's request ends once, as paid or expired. The shop keeps one right payment for it, and pays back every other.

use std::collections::{BTreeMap, BTreeSet};

use tallyline_protocol::{PayBack, PaymentId, PaymentRequest, Terms};

use super::{Judge, Promise};
use crate::holders::REQUEST_LIFETIME;

#[derive(Default)]
pub(super) struct Sales {
    /// The requests that each till has yet to end, by their numbers.
    open: BTreeMap<usize, BTreeSet<usize>>,
    /// Those that a till or an honest archive has called expired.
    expired: BTreeSet<usize>,
}

fn is_right(request: &PaymentRequest, terms: &Terms) -> bool {
    let is_timely =
        terms.issued_at + REQUEST_LIFETIME >= request.expires_at && terms.deadline <= request.expires_at;
    is_timely && terms.amount == request.amount
}

impl Judge {
    pub fn till_started(&mut self, device: usize) {
        self.sales.open.insert(device, (0..self.scenario.requests.len()).collect());
    }

    pub fn called_paid(&mut self, device: usize, number: usize, sale: PaymentId) {
        let request = &self.scenario.clone().requests[number];
        let is_true = self.takings(request).any(|(id, terms)| id == sale && is_right(request, terms));
        self.require(is_true, Promise::SaleEnds, || {
            format!("till {device} says that {sale:?} paid {request:?}")
        });
        self.close_sale(device, number, "requests paid");
    }

    pub fn called_expired(&mut self, device: usize, number: usize) {
        self.signed_expiry(number);
        self.close_sale(device, number, "requests expired");
    }

    pub fn signed_expiry(&mut self, number: usize) {
        self.sales.expired.insert(number);
    }

    fn close_sale(&mut self, device: usize, number: usize, what: &'static str) {
        if self.sales.open.entry(device).or_default().remove(&number) {
            self.count(what);
        }
    }

    pub(super) fn check_sales(&mut self) {
        for (number, request) in self.scenario.clone().requests.iter().enumerate() {
            let takings: Vec<_> =
                self.takings(request).map(|(id, terms)| (id, *terms, self.paid_back(id))).collect();
            for (id, terms, paid_back) in &takings {
                (*paid_back > 0).then(|| self.count("payments paid back"));
                self.require(*paid_back <= terms.amount.0, Promise::SaleEnds, || {
                    format!("{id:?} went back twice")
                });
            }
            let right: Vec<_> = takings.iter().filter(|(_, terms, _)| is_right(request, terms)).collect();
            if let Some((id, ..)) = right.first() {
                self.require(!self.sales.expired.contains(&number), Promise::SaleEnds, || {
                    format!("{id:?} pays {request:?}, which was called expired")
                });
                self.require(right.iter().any(|(.., paid_back)| *paid_back == 0), Promise::SaleEnds, || {
                    format!("every payment for {request:?} went back")
                });
            }
        }
    }

    pub(super) fn outstanding_sale(&self) -> Option<String> {
        if let Some((device, number)) =
            self.sales.open.iter().find_map(|(device, open)| Some((device, open.first()?)))
        {
            return Some(format!("till {device} has not ended {:?}", self.scenario.requests[*number]));
        }
        self.scenario.requests.iter().find_map(|request| {
            let kept: Vec<_> =
                self.takings(request).filter(|&(id, terms)| self.paid_back(id) < terms.amount.0).collect();
            let is_settled = kept.len() <= 1 && kept.iter().all(|(_, terms)| is_right(request, terms));
            (!is_settled).then(|| {
                format!("the shop keeps {:?} for {request:?}", Vec::from_iter(kept.iter().map(|it| it.0)))
            })
        })
    }

    fn takings(&self, request: &PaymentRequest) -> impl Iterator<Item = (PaymentId, &Terms)> {
        self.paid().filter(|(_, terms)| (terms.payee, terms.reference) == (request.payee, request.reference))
    }

    fn paid_back(&self, original: PaymentId) -> u64 {
        let returns = |terms: &Terms| {
            PayBack::from_reference(&terms.reference).is_some_and(|it| it.original == original)
        };
        self.paid().filter(|(_, terms)| returns(terms)).map(|(_, terms)| terms.amount.0).sum()
    }
}

//! Every honest vote, and what liars could make of them.

use std::collections::BTreeMap;

use tallyline_protocol::{BundleRoot, Payment, PaymentId, Sequence, Terms, Timestamp, ValidatorIndex};

use super::logs::Position;
use crate::Scenario;

pub(super) struct Votes {
    quorum: usize,
    liars: usize,
    terms: BTreeMap<PaymentId, Terms>,
    /// The payments that were signed during the run.
    met: Vec<Payment>,
    cast: BTreeMap<PaymentId, BTreeMap<ValidatorIndex, (Sequence, Timestamp, BundleRoot)>>,
}

impl Votes {
    pub fn new(scenario: &Scenario) -> Self {
        let (file, setting) = (scenario.network.file(), &scenario.setting);
        Self {
            quorum: file.validators.len() - file.byzantine - file.omission,
            liars: setting.indexes().filter(|&index| !setting.is_honest(index)).count(),
            terms: scenario.payments.iter().map(|planned| (planned.id, planned.payment.terms)).collect(),
            met: Vec::new(),
            cast: BTreeMap::new(),
        }
    }

    pub fn meet(&mut self, id: PaymentId, payment: Payment) {
        self.terms.insert(id, payment.terms);
        self.met.push(payment);
    }

    pub fn has_met(&self, payment: &Payment) -> bool {
        self.met.contains(payment)
    }

    pub fn payments(&self) -> impl Iterator<Item = (PaymentId, &Terms)> {
        self.terms.iter().map(|(&id, terms)| (id, terms))
    }

    pub fn terms(&self, id: &PaymentId) -> &Terms {
        &self.terms[id]
    }

    /// Fails with the payment for the same money that this validator has another vote for.
    pub fn add(&mut self, id: PaymentId, position: Position, bundle: BundleRoot) -> Result<(), PaymentId> {
        let (validator, sequence, timestamp) = position;
        let vote = (sequence, timestamp, bundle);
        for (&other, votes) in
            self.cast.iter().filter(|(other, _)| self.terms[other].overlaps(&self.terms[&id]))
        {
            if votes.get(&validator).is_some_and(|cast| (other, cast) != (id, &vote)) {
                return Err(other);
            }
        }
        self.cast.entry(id).or_default().insert(validator, vote);
        Ok(())
    }

    /// Each vote's validator and seal.
    pub fn seals(&self) -> impl Iterator<Item = Position> {
        self.cast.values().flatten().map(|(&validator, &(sequence, at, _))| (validator, sequence, at))
    }

    /// When the payment had its first honest vote.
    pub fn first(&self, id: &PaymentId) -> Option<Timestamp> {
        self.cast.get(id)?.values().map(|&(_, timestamp, _)| timestamp).min()
    }

    pub fn honest(&self, id: &PaymentId) -> usize {
        self.cast.get(id).map_or(0, BTreeMap::len)
    }

    /// Whether the honest votes so far make a quorum with the liars' help.
    pub fn is_confirmable(&self, id: &PaymentId) -> bool {
        self.honest(id) + self.liars >= self.quorum
    }

    /// The earliest and the latest timestamp at which anyone could be made to confirm the payment: all the liars
    /// at one extreme, and only as many honest votes as are needed, from that end.
    pub fn reach(&self, id: &PaymentId) -> Option<(Timestamp, Timestamp)> {
        let mut honest: Vec<_> = self.cast.get(id)?.values().map(|&(_, timestamp, _)| timestamp).collect();
        honest.sort();
        let unneeded = honest.len().checked_sub(self.quorum - self.liars)?;
        Some((honest[self.quorum / 2 - self.liars], honest[unneeded + self.quorum / 2]))
    }
}

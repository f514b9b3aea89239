//! Checking records: the largest part of a reader's work, and one that needs none of its state.

use std::collections::VecDeque;

use tallyline_protocol::{Network, ProofError, Record, Term, ValidatorIndex, VerifiedRecord};

/// Which stream of which log a record came in. A log gets a new stream whenever what it had received is dropped.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ticket {
    pub(super) validator: ValidatorIndex,
    pub(super) stream: u64,
    pub(super) origin: Origin,
}

/// Who is to blame if a record is forged.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    Validator,
    Archive(usize),
}

/// Records to be checked together, on any thread.
#[derive(Debug)]
pub(crate) struct Checks(pub(super) Vec<(Ticket, Record)>);

/// The verdicts on some [`Checks`], in their order.
#[derive(Debug)]
pub(crate) struct Verdicts(pub(super) Vec<(Ticket, Result<VerifiedRecord, Rejection>)>);

/// Why a record is not taken.
#[derive(Clone, Copy, Debug)]
pub(super) enum Rejection {
    Forged,
    /// It may well be sound, and the reader has yet to hear of that key.
    UnknownTerm(Term),
}

/// The records that await a verdict.
#[derive(Debug, Default)]
pub(super) struct CheckQueue {
    pub(super) waiting: VecDeque<(Ticket, Record)>,
    /// How many batches are being checked.
    pub(super) out: usize,
}

impl CheckQueue {
    pub(super) fn poll(&mut self, limit: usize) -> Option<Checks> {
        let count = self.waiting.len().min(limit);
        self.out += usize::from(count > 0);
        (count > 0).then(|| Checks(self.waiting.drain(..count).collect()))
    }
}

impl Checks {
    pub(crate) fn run(self, network: &Network) -> Verdicts {
        let (tickets, records): (Vec<_>, Vec<Record>) = self.0.into_iter().unzip();
        let terms = Vec::from_iter(records.iter().map(|record| record.seal.header.term));
        let verdicts = Record::verify_each(network, records).into_iter().zip(terms).map(|(verdict, term)| {
            verdict.map_err(|error| match error {
                ProofError::UnknownTerm(_) => Rejection::UnknownTerm(term),
                _ => Rejection::Forged,
            })
        });
        Verdicts(tickets.into_iter().zip(verdicts).collect())
    }
}

//! Checking seals on several threads. It is two fifths of a reader's work, and the only part that splits.

use std::thread;

use tallyline_protocol::{Network, ProofError, Record, VerifiedRecord};

/// About 4 ms of seals at peak, so a reader that keeps up never starts a thread.
const SHARE: usize = 128;
const MAX_THREADS: usize = 4;

/// [`Record::verify_each`], sooner if there are many records.
pub(super) fn verify_each(
    network: &Network,
    mut records: Vec<Record>,
) -> Vec<Result<VerifiedRecord, ProofError>> {
    let threads = (records.len() / SHARE).clamp(1, MAX_THREADS);
    let share = records.len() / threads;
    thread::scope(|scope| {
        let start = |_| {
            let last = records.split_off(records.len() - share);
            scope.spawn(|| Record::verify_each(network, last))
        };
        let others: Vec<_> = (1..threads).map(start).collect();
        let mut verdicts = Record::verify_each(network, records);
        verdicts
            .extend(others.into_iter().rev().flat_map(|other| other.join().expect("checking never panics")));
        verdicts
    })
}

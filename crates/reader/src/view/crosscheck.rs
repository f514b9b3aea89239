//! Comparing the logs that this reader is shown with what their validators told others.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};

use tallyline_protocol::{
    Evidence, Network, Seal, SealOrVote, Sequence, Timestamp, ValidatorIndex, VerifiedRecord, VoteProof,
};

use super::report::Report;

/// Five seconds of a log at peak, and well over a minute of heartbeats.
const RECENT_SEALS: usize = 1024;
const MAX_AWAITED: usize = 16;

#[derive(Debug)]
pub(super) struct Crosscheck {
    network: Arc<Network>,
    logs: Vec<Log>,
}

#[derive(Debug, Default)]
struct Log {
    /// By ascending sequence. A record with stamps is there for as long as the view has a use for it.
    recent: VecDeque<(Seal, Weak<VerifiedRecord>)>,
    /// Seals, and votes from seals, that the log has not reached, by ascending sequence.
    awaited: VecDeque<SealOrVote>,
}

fn position(shown: &SealOrVote) -> (ValidatorIndex, Sequence, Timestamp) {
    match shown {
        SealOrVote::Seal(Seal { header, .. }) => (header.validator, header.sequence, header.timestamp),
        SealOrVote::Vote(_, vote) => (vote.validator, vote.sequence, vote.timestamp),
    }
}

impl Crosscheck {
    pub(super) fn new(network: Arc<Network>) -> Self {
        Self { logs: network.validators().map(|_| Log::default()).collect(), network }
    }

    pub(super) fn handle_record(&mut self, record: &Arc<VerifiedRecord>, report: &mut Report) {
        let header = record.header();
        let log = &mut self.logs[header.validator.as_usize()];
        if log.recent.len() == RECENT_SEALS {
            log.recent.pop_front();
        }
        log.recent.push_back((record.seal, Arc::downgrade(record)));
        while let Some(shown) = log.awaited.pop_front_if(|next| position(next).1 <= header.sequence) {
            compare(&self.network, &record.seal, Some(record), &shown, report);
        }
    }

    /// Whether this very seal was taken lately.
    pub(super) fn has_taken(&self, seal: &Seal) -> bool {
        self.logs.get(seal.header.validator.as_usize()).is_some_and(|Log { recent, .. }| {
            let at = recent.partition_point(|(taken, _)| taken.header.sequence < seal.header.sequence);
            recent.get(at).is_some_and(|(taken, _)| taken == seal)
        })
    }

    /// `shown` must have been verified.
    pub(super) fn handle_seal_or_vote(&mut self, shown: SealOrVote, report: &mut Report) {
        let (validator, sequence, _) = position(&shown);
        let log = &mut self.logs[validator.as_usize()];
        let at = log.recent.partition_point(|(seal, _)| seal.header.sequence < sequence);
        if let Some((seal, record)) = log.recent.get(at).or(log.recent.back()) {
            compare(&self.network, seal, record.upgrade().as_deref(), &shown, report);
        }
        if at == log.recent.len() && !log.awaited.contains(&shown) {
            // Two others may have been shown different seals that this reader is never shown at all.
            for other in &log.awaited {
                if let SealOrVote::Seal(seal) = other {
                    compare(&self.network, seal, None, &shown, report);
                }
            }
            let at = log.awaited.partition_point(|other| position(other).1 <= sequence);
            log.awaited.insert(at, shown);
            log.awaited.truncate(MAX_AWAITED);
        }
    }
}

fn compare(
    network: &Network,
    seal: &Seal,
    record: Option<&VerifiedRecord>,
    other: &SealOrVote,
    report: &mut Report,
) {
    let (header, own) = (&seal.header, SealOrVote::Seal(*seal));
    let (_, sequence, timestamp) = position(other);
    let evidence = if sequence < header.sequence && timestamp > header.timestamp {
        Evidence::TimeReversed(other.clone(), own)
    } else if sequence > header.sequence && timestamp < header.timestamp {
        Evidence::TimeReversed(own, other.clone())
    } else if sequence != header.sequence {
        return;
    } else if timestamp != header.timestamp || is_another_seal(network, seal, other) {
        Evidence::Fork(own, other.clone())
    } else if let (Some(record), SealOrVote::Vote(root, vote)) = (record, other)
        && !record.stamps.iter().any(|stamp| stamp.bundle == *root && stamp.ballot == vote.ballot)
    {
        Evidence::UnloggedVote((**record).clone(), *root, vote.clone())
    } else {
        return;
    };
    report.accuse(evidence);
}

fn is_another_seal(network: &Network, seal: &Seal, other: &SealOrVote) -> bool {
    match other {
        SealOrVote::Seal(other) => !other.header.is_same_seal(&seal.header),
        SealOrVote::Vote(root, vote) => {
            matches!(vote.proof, VoteProof::Sealed { .. })
                && vote
                    .signature_check(network, root)
                    .is_ok_and(|check| check.digest.0 != seal.header.hash(network).0)
        }
    }
}

//! What a lying validator tells one client, given what the honest validator inside it would have said.
//!
//! Every lie is properly signed and, while it lasts, properly chained, so a client has to beat it by the protocol's
//! own means. When the fault ends the true log comes back, which no longer links to the false one.

use std::collections::VecDeque;
use std::sync::Arc;

use tallyline_protocol::wire::{Answer, FromValidator};
use tallyline_protocol::{
    BundleRoot, Exclusions, Network, Record, SealHash, SecretKey, Sequence, Stamp, Timestamp, ValidatorIndex,
    Vote,
};

use super::schedule::Conditions;

/// The most that is held back from one client. After that its link is dropped.
const MAX_WITHHELD: usize = 1 << 16;

/// The face that a liar shows to one client.
pub struct Face {
    network: Arc<Network>,
    key: SecretKey,
    /// Clients are numbered from one as they connect.
    client: u64,
    /// The last record shown, if it was false.
    forged: Option<(Sequence, SealHash)>,
    /// The last seal heard of, which a vote that was never made can claim to be in.
    latest: Option<(ValidatorIndex, Sequence, Timestamp)>,
    unsent: VecDeque<FromValidator>,
}

impl Face {
    pub fn new(network: Arc<Network>, key: SecretKey, client: u64) -> Self {
        Self { network, key, client, forged: None, latest: None, unsent: VecDeque::new() }
    }

    /// Takes the honest validator's next message. Returns false if too much is being held back.
    pub fn handle(&mut self, conditions: Conditions, message: FromValidator) -> bool {
        let shift_us = conditions.shift_us + if conditions.equivocates { self.client as i64 } else { 0 };
        let told = match message {
            FromValidator::Body(..) if conditions.withholds => return true,
            FromValidator::Record(record) => FromValidator::Record(self.record(record, shift_us)),
            FromValidator::Answer(answer) => {
                FromValidator::Answer(self.answer(answer, shift_us, conditions.equivocates))
            }
            other => other,
        };
        self.unsent.push_back(told);
        self.unsent.len() <= MAX_WITHHELD
    }

    /// The next message for the client.
    pub fn poll(&mut self, conditions: Conditions) -> Option<FromValidator> {
        self.unsent.pop_front_if(|_| !conditions.withholds || self.client.is_multiple_of(2))
    }

    fn record(&mut self, mut record: Box<Record>, shift_us: i64) -> Box<Record> {
        let (mut header, forged) = (record.seal.header, self.forged.take());
        if shift_us != 0 {
            header.timestamp = shifted(header.timestamp, shift_us);
            header.gap = None;
            if let Some((_, previous)) = forged.filter(|(sequence, _)| sequence.next() == header.sequence) {
                header.previous = previous;
            }
            self.forged = Some((header.sequence, header.hash(&self.network)));
            record.seal = header.sign(&self.network, &self.key);
        }
        record
    }

    fn answer(&mut self, mut answer: Box<Answer>, shift_us: i64, votes_for_all: bool) -> Box<Answer> {
        let seal_of = |vote: &Vote| (vote.validator, vote.sequence, vote.timestamp);
        self.latest = answer.vote.as_ref().map(seal_of).or(self.latest);
        if let Some(seal) = self.latest.filter(|_| votes_for_all) {
            let vote = Some(self.vote(seal, shift_us, answer.bundle, Exclusions::default()));
            *answer = Answer { bundle: answer.bundle, vote, earlier: Vec::new(), refusals: Vec::new() };
        } else if shift_us != 0 {
            let Answer { bundle, vote, earlier, .. } = &mut *answer;
            let earlier = earlier.iter_mut().map(|(bundle, vote)| (*bundle, vote));
            for (bundle, vote) in vote.iter_mut().map(|vote| (*bundle, vote)).chain(earlier) {
                *vote = self.vote(seal_of(vote), shift_us, bundle, vote.exclusions.clone());
            }
        }
        answer
    }

    fn vote(
        &self,
        (validator, sequence, timestamp): (ValidatorIndex, Sequence, Timestamp),
        shift_us: i64,
        bundle: BundleRoot,
        exclusions: Exclusions,
    ) -> Vote {
        let seal = (validator, sequence, shifted(timestamp, shift_us));
        Vote::sign(&self.network, &self.key, seal, &Stamp { bundle, exclusions })
    }
}

pub fn shifted(timestamp: Timestamp, by_us: i64) -> Timestamp {
    Timestamp(timestamp.0.saturating_add_signed(by_us))
}

//! A validator that stamps whatever it is told to, so that any split, fork or loss can be staged.

use tallyline_protocol::wire::{FromValidator, Start, ToValidator};
use tallyline_protocol::{
    Body, BundleRoot, Gap, LossNotice, LostBody, Proposal, Record, SealHash, SealHeader, Sequence, Stamp,
    Term, Timestamp,
};

use crate::Signer;

/// The next record to send to a client, once it follows the log.
pub type Cursor = Option<usize>;

/// A signed log with chosen contents, and a note of what clients have asked.
#[derive(Clone, Debug)]
pub struct Validator {
    signer: Signer,
    /// Every record, which a test may also damage.
    pub log: Vec<Record>,
    /// The oldest record that it still serves.
    pub first: usize,
    /// What it sends in place of those bodies.
    pub losses: Vec<LossNotice>,
    /// It answers none of these.
    pub submitted: Vec<BundleRoot>,
    /// Nor any of these.
    pub proposed: Vec<Proposal>,
    /// How many bodies it has been asked for.
    pub bodies_asked: usize,
    /// The highest acknowledgement from any archive.
    pub archived: u64,
}

impl Validator {
    /// One with an empty log.
    pub fn new(signer: Signer) -> Self {
        let (log, first, losses, submitted, proposed, bodies_asked, archived) = Default::default();
        Self { signer, log, first, losses, submitted, proposed, bodies_asked, archived }
    }

    /// The sequence number of its next record.
    pub fn next(&self) -> u64 {
        self.log.len() as u64
    }

    /// The time of its last seal, or zero.
    pub fn time(&self) -> Timestamp {
        self.log.last().map_or(Timestamp::ZERO, |last| last.seal.header.timestamp)
    }

    /// Adds a record.
    pub fn seal(&mut self, timestamp: Timestamp, stamps: Vec<Stamp>) {
        self.seal_with(timestamp, stamps, |_| {});
    }

    /// Adds a heartbeat that declares all the time since the last seal a gap.
    pub fn wake(&mut self, to: Timestamp) -> Gap {
        let gap = Gap { from: self.time(), to };
        self.seal_with(to, Vec::new(), |header| header.gap = Some(gap));
        gap
    }

    /// Adds a record whose header is changed before it is signed.
    pub fn seal_with(
        &mut self,
        timestamp: Timestamp,
        stamps: Vec<Stamp>,
        change: impl FnOnce(&mut SealHeader),
    ) {
        let Signer { network, index, key } = &self.signer;
        let mut header = SealHeader {
            validator: *index,
            term: Term::FIRST,
            sequence: Sequence(self.next()),
            timestamp,
            previous: self.log.last().map_or(SealHash::GENESIS, |last| last.seal.header.hash(network)),
            stamps: SealHeader::stamps_root(&stamps),
            gap: None,
        };
        change(&mut header);
        self.log.push(Record { seal: header.sign(network, key), stamps });
    }

    /// Signs this notice, and sends it from now on in place of the body.
    pub fn lose(&mut self, lost: LostBody) {
        self.losses.push(lost.sign(&self.signer.network, &self.signer.key));
    }

    /// Stops serving what has been acknowledged, and frees its stamps.
    pub fn prune(&mut self) {
        let first = std::mem::replace(&mut self.first, self.archived as usize);
        self.log[first..self.first].iter_mut().for_each(|record| record.stamps = Vec::new());
    }

    /// The position of the last record made before `time`, or else of the first.
    pub fn before(&self, time: Timestamp) -> usize {
        self.log.partition_point(|record| record.seal.header.timestamp < time).saturating_sub(1)
    }

    /// Its answers to a request from the client with this cursor.
    pub fn answer(
        &mut self,
        request: ToValidator,
        cursor: &mut Cursor,
        body: impl Fn(&BundleRoot) -> Option<Body>,
    ) -> Vec<FromValidator> {
        let (first, mut answers) = (Sequence(self.first as u64), Vec::new());
        match request {
            ToValidator::Greeting(_) => {
                answers.push(FromValidator::Welcome { first, next: Sequence(self.next()) })
            }
            ToValidator::Follow(Start::At(from)) if from < first => {
                answers.push(FromValidator::Pruned(first))
            }
            ToValidator::Follow(Start::At(from)) => *cursor = Some(from.0 as usize),
            ToValidator::Follow(Start::Before(time)) => *cursor = Some(self.before(time).max(self.first)),
            ToValidator::GetBodies(wanted) => {
                self.bodies_asked += wanted.len();
                for stamp @ (sequence, root) in wanted {
                    let notice = self.losses.iter().find(|it| (it.lost.sequence, it.lost.bundle) == stamp);
                    answers.extend(notice.map(|notice| FromValidator::Lost(Box::new(notice.clone()))));
                    let is_held = notice.is_none() && sequence >= first;
                    answers.push(FromValidator::Body(root, body(&root).filter(|_| is_held)));
                }
            }
            ToValidator::Submit(root, _) => self.submitted.push(root),
            ToValidator::Propose(proposal) => self.proposed.push(*proposal),
            ToValidator::Archived(next) => self.archived = self.archived.max(next.0),
            ToValidator::Follow(Start::Newest)
            | ToValidator::Describe
            | ToValidator::Amend(_)
            | ToValidator::GetAmendments(_)
            | ToValidator::Ratify(..)
            | ToValidator::GetUnfinished
            | ToValidator::GetPlaces(_) => {}
        }
        answers
    }

    /// The next message of the log for the client with this cursor.
    pub fn poll(&self, cursor: &mut Cursor) -> Option<FromValidator> {
        if cursor.take_if(|next| *next < self.first).is_some() {
            return Some(FromValidator::Pruned(Sequence(self.first as u64)));
        }
        let next = cursor.as_mut()?;
        let record = self.log.get(*next)?.clone();
        *next += 1;
        Some(FromValidator::Record(Box::new(record)))
    }
}

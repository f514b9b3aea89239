//! One group commit: a seal's header, its stamps, their bundles, and a slice of the range checkpoint.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Body, Network, Record, SealHash, SealHeader, SecretKey, Sequence, Stamp, Timestamp, ValidatorIndex, wire,
};
use tallyline_store::Log;

/// How much of an entry's payload one bundle takes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The length of its body.
    pub bytes: u32,
    /// The number of its payments.
    pub payments: u16,
}

/// The small part of an entry: all that a reader's stream needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The seal, but for its signature.
    pub header: SealHeader,
    /// The stamps.
    pub stamps: Vec<Stamp>,
    /// One for each stamp.
    pub spans: Vec<Span>,
    /// Replaying from this entry up to the present one rebuilds every range. It never goes down.
    pub replay_from: Sequence,
}

/// A head and its payload.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The seal and stamps.
    pub head: Head,
    /// The stamps' bodies, end to end, then the checkpoint's slices.
    pub payload: Bytes,
}

impl Head {
    /// Signs the seal. The caller answers for both copies holding it.
    pub fn sign(&self, network: &Network, key: &SecretKey) -> Record {
        Record { seal: self.header.sign(network, key), stamps: self.stamps.clone() }
    }

    /// The number of payments in the stamped bundles, those left out included.
    pub fn payments(&self) -> usize {
        self.spans.iter().map(|span| usize::from(span.payments)).sum()
    }

    fn body_bytes(&self) -> usize {
        self.spans.iter().map(|span| span.bytes as usize).sum()
    }
}

impl Entry {
    /// The entry that every log starts with. Both copies can write it without meeting, and a folder without
    /// it is then known to be a lost log, never a new one.
    pub fn genesis(validator: ValidatorIndex) -> Self {
        let header = SealHeader {
            validator,
            sequence: Sequence(0),
            timestamp: Timestamp::ZERO,
            previous: SealHash::GENESIS,
            stamps: SealHeader::stamps_root(&[]),
            gap: None,
        };
        let head = Head { header, stamps: Vec::new(), spans: Vec::new(), replay_from: Sequence(0) };
        Self { head, payload: Bytes::new() }
    }

    /// The entry's place in the log.
    pub fn sequence(&self) -> Sequence {
        self.head.header.sequence
    }

    pub(crate) fn append_to(&self, log: &mut Log) -> tallyline_store::Result<u64> {
        log.append(&wire::encode(&self.head), &[&self.payload])
    }

    /// Whether the spans fit the stamps and the payload, which the methods below rely on.
    pub fn is_well_formed(&self) -> bool {
        self.head.spans.len() == self.head.stamps.len() && self.head.body_bytes() <= self.payload.len()
    }

    /// Each stamp with its bundle's body.
    pub fn bodies(&self) -> impl Iterator<Item = (&Stamp, Body)> {
        let mut rest = self.payload.clone();
        let bodies = self.head.spans.iter().map(move |span| Body(rest.split_to(span.bytes as usize)));
        self.head.stamps.iter().zip(bodies)
    }

    /// The checkpoint's slices, which only the validator can read.
    pub fn slices(&self) -> &[u8] {
        &self.payload[self.head.body_bytes()..]
    }
}

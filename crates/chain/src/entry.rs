//! One group commit: a seal's header, its stamps and their bodies, the ranges that they take, and a slice of the range checkpoint.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Body, Digest, Domain, Network, Record, SealHash, SealHeader, SecretKey, Sequence, Stamp, Timestamp,
    ValidatorIndex, wire,
};
use tallyline_store::Log;

/// The small part of an entry: all that a reader's stream needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// The seal, but for its signature.
    pub header: SealHeader,
    /// The stamps.
    pub stamps: Vec<Stamp>,
    /// How many payments they vote for.
    pub payments: u32,
    /// Replaying from this entry up to the present one rebuilds every range. It never goes down.
    pub replay_from: Sequence,
}

/// A head, its payload and its bodies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The seal and stamps.
    pub head: Head,
    /// What rebuilds the validator's ranges. See [`Payload`](crate::Payload).
    pub payload: Bytes,
    /// Each stamp's body, or none if the copy that the entry was read from has lost them.
    pub bodies: Vec<Body>,
}

/// What two copies compare of an entry.
///
/// The seal is not enough. Two runs of a validator whose clock is behind its log can make the same seal, with different
/// shares of the checkpoint, and the entries that follow rest on one of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryHash {
    pub(crate) seal: SealHash,
    /// `None` if the payload is damaged.
    pub(crate) unsealed: Option<Digest>,
}

impl EntryHash {
    /// Whether these are known to be of different entries.
    pub fn differs_from(&self, other: &Self) -> bool {
        self.seal != other.seal
            || self.unsealed.zip(other.unsealed).is_some_and(|(ours, theirs)| ours != theirs)
    }
}

impl Head {
    /// Signs the seal. The caller answers for both copies holding it.
    pub fn sign(&self, network: &Network, key: &SecretKey) -> Record {
        Record { seal: self.header.sign(network, key), stamps: self.stamps.clone() }
    }
}

impl Entry {
    /// The entry that every log starts with. Both copies can write it without meeting, and a folder without
    /// it is then known to be a lost log, never a new one.
    pub fn genesis(validator: ValidatorIndex) -> Self {
        let header = SealHeader {
            validator,
            term: tallyline_protocol::Term::FIRST,
            sequence: Sequence(0),
            timestamp: Timestamp::ZERO,
            previous: SealHash::GENESIS,
            stamps: SealHeader::stamps_root(&[]),
            gap: None,
        };
        let head = Head { header, stamps: Vec::new(), payments: 0, replay_from: Sequence(0) };
        Self { head, payload: Bytes::new(), bodies: Vec::new() }
    }

    /// The entry's place in the log.
    pub fn sequence(&self) -> Sequence {
        self.head.header.sequence
    }

    /// Of what a replay reads and the seal does not cover.
    pub(crate) fn unsealed_hash(&self) -> Digest {
        Domain::Seal.hash_bytes(&[b"unsealed", &self.head.replay_from.0.to_le_bytes(), &self.payload])
    }

    pub(crate) fn append_to(&self, log: &mut Log) -> tallyline_store::Result<u64> {
        let lengths = wire::encode(&self.bodies.iter().map(|body| body.0.len()).collect::<Vec<_>>());
        let bodies = self.bodies.iter().map(|body| &body.0[..]);
        let attachment: Vec<_> = [&lengths[..]].into_iter().chain(bodies).collect();
        log.append_with_attachment(&wire::encode(&self.head), &[&self.payload], &attachment)
    }
}

/// The bodies that [`Entry::append_to`] attached.
pub(crate) fn split_bodies(attachment: &Bytes) -> Option<Vec<Body>> {
    let (lengths, rest): (Vec<usize>, _) = postcard::take_from_bytes(attachment).ok()?;
    let mut rest = attachment.slice_ref(rest);
    lengths.into_iter().map(|length| (length <= rest.len()).then(|| Body(rest.split_to(length)))).collect()
}

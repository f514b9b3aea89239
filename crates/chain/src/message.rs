//! The link between a validator and its witness. Each request gets one reply, in order.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Network, NetworkId, Sequence, Shorthand, Timestamp};

use crate::{Abridged, Entry, EntryHash, Extent, Salt};

/// No frame on this link is longer. The largest entry has a shard that is crowded with both holes and later votes.
pub const MAX_FRAME_BYTES: usize = 72 << 20;

/// A validator never has more entries than this written but not yet signed. So only that many at the end of
/// its log can honestly differ from its witness's. At a seal every 5 ms, it covers a disk and a witness that take 80 ms.
pub const MAX_UNSIGNED: u64 = 16;

/// From the validator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToWitness {
    /// Starts a session and ends every earlier one. Answered by [`FromWitness::Holds`].
    Hello {
        /// The validator's network.
        network: NetworkId,
        /// The end of the validator's log.
        next: Sequence,
    },
    /// Asks for [`FromWitness::Entries`] from here on.
    Fetch(Sequence),
    /// Says that the witness is far behind and is about to be resynced from a log with this extent.
    Resync(Extent),
    /// Asks the witness to save consecutive entries.
    Append(Vec<Entry>),
    /// Allows the witness to drop the entries before this. It may answer with [`FromWitness::Damaged`].
    Prune(Sequence),
    /// Says that the copies are equal, and asks the witness to enter this term. The validator does so second.
    Agree(u64),
    /// Says that the witness is on a disk from an earlier term, whose last entries never became part of the log.
    Discard {
        /// The first of those entries.
        from: Sequence,
        /// The validator's term.
        term: u64,
    },
    /// Asks for a [`FromWitness::Copy`] of entries that are damaged on the validator's disk.
    Copy(Range<Sequence>),
    /// Entries that the witness said were damaged on its disk.
    Repair(Vec<Entry>),
    /// Opens a link that is only about amendments. The two ends exchange those in effect. Then, as often as the validator
    /// likes, it sends a bare [`Drafts`](tallyline_protocol::Drafts), and the witness answers with a `Result`: that merged into its own, or why it cannot keep them.
    Amendments,
    /// The same, from the command that signs a draft. That saves no amendment in effect, so it shows nothing about the validator's disk.
    Signing,
    /// Entries that the witness said were damaged on its disk, and that the validator has pruned or cannot read either.
    Lacks(Range<Sequence>),
    /// [`Self::Append`] of one entry, in fewer bytes.
    AppendAbridged(Box<Abridged>),
    /// The same with its bodies in the link's [`Shorthand`], and the checksum of those that they stand for.
    AppendShortened(Box<Abridged>, u32),
    /// Opens a link that is only about the file `handover`. Each end sends its copy's checksum, if it has a whole one. If they differ,
    /// the validator gives its copy, and the witness answers with a `Result`. If the validator has none, the witness gives its own.
    Handover,
}

impl ToWitness {
    /// The same request, without what the witness can work out.
    #[must_use]
    pub fn abridged(self, salt: Salt) -> Self {
        let Self::Append(entries) = &self else { return self };
        let [entry] = &entries[..] else { return self };
        Abridged::new(entry, salt).map_or(self, |entry| Self::AppendAbridged(Box::new(entry)))
    }

    /// The same request, without what the witness remembers of this link's earlier ones.
    #[must_use]
    pub fn shortened(self, link: &mut Shorthand) -> Self {
        let Self::AppendAbridged(entry) = &self else { return self };
        let (short, checksum) = (entry.with_bodies(|body| link.shorten(body)), entry.checksum_of_bodies());
        short.map_or(self, |short| Self::AppendShortened(Box::new(short), checksum))
    }

    /// Undoes [`Self::shortened`], for each request of a link in order. One that does not come out as it was stays shortened, and the
    /// witness refuses it.
    #[must_use]
    pub fn expanded(self, link: &mut Shorthand) -> Self {
        let Self::AppendShortened(short, checksum) = &self else { return self };
        let entry =
            short.with_bodies(|body| link.expand(body)).filter(|it| it.checksum_of_bodies() == *checksum);
        entry.map_or(self, |entry| Self::AppendAbridged(Box::new(entry)))
    }

    /// Undoes [`Self::abridged`]. A request that does not come out as it was stays abridged, and the witness refuses it.
    #[must_use]
    pub fn restored(self, network: &Network) -> Self {
        let Self::AppendAbridged(entry) = &self else { return self };
        entry.restore(network).map_or(self, |entry| Self::Append(vec![entry]))
    }
}

/// What every acknowledgement says about the witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessStatus {
    /// Its wall clock: a second opinion on the time.
    pub clock: Timestamp,
    /// Whether its disk is nearly full.
    pub short_of_room: bool,
    /// Whether it has saved a running validator's entry since it started, has run without a break since then, and has not been shown a
    /// seal that it lacks. If so, its disk has not gone back.
    pub is_current: bool,
}

/// From the witness.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromWitness {
    /// What the witness has.
    Holds {
        /// Its log's extent.
        extent: Extent,
        /// Its hashes of the last few entries that both logs reach, ascending, but for any that are damaged.
        hashes: Vec<(Sequence, EntryHash)>,
        /// How it is.
        status: WitnessStatus,
        /// The version of its program.
        version: String,
    },
    /// Some consecutive entries, from the first that the witness can read of those asked for.
    Entries(Vec<Entry>),
    /// The request is carried out, and every entry of it is on disk.
    Saved {
        /// The sequence number after the request's last entry, if it had entries.
        through: Option<Sequence>,
        /// How the witness is.
        status: WitnessStatus,
    },
    /// The witness holds a different seal here, or before here. Another copy of the validator got in first.
    Rejected(Sequence),
    /// The session is over, or the request does not fit the log. Say hello again.
    OutOfStep,
    /// The witness serves another network.
    WrongNetwork,
    /// The entries asked for, and a portion of them from the first that the witness can read.
    Copy(Range<Sequence>, Vec<Entry>),
    /// These entries are damaged on the witness's disk.
    Damaged(Range<Sequence>),
}

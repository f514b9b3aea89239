//! A checkpoint that never stops the world: shards of the range table ride in the log, one after another.
//!
//! Once every shard has appeared since some entry, replaying from that entry rebuilds the whole table, and
//! everything older may be pruned. The witness gets the checkpoint by keeping the log, with the same
//! durability and no second mechanism.

use tallyline_protocol::Sequence;

use super::ranges::{Ranges, Slice};

/// After a slice, this many bytes of votes are logged for each account in it before the next. That is nearly four times the size of an
/// account with no holes. Lower means faster starts and less disk held, but more bytes to the witness. See
/// journal/validators/bytes-to-the-witness.md.
const SPACING_AN_ACCOUNT: usize = 112;

/// At least this many bytes of votes are logged for each byte of a slice. Holes make slices larger, and this keeps them to half
/// of the log.
const LEAST_SPACING_A_BYTE: usize = 1;

/// What an entry counts for besides its votes. A start reads whole pages of each, so many small entries would make a long replay.
const ENTRY_WEIGHT: u64 = 4096;

/// No entry takes on more slices after reaching this many bytes of them.
const MAX_SLICE_BYTES: usize = 1 << 20;

pub(super) struct Checkpoint {
    /// The entry in which each shard last appeared. One that has not yet done so was empty where the replay started.
    written_at: Vec<Sequence>,
    /// The shard that has waited longest.
    cursor: usize,
    /// Log bytes written and not yet paid for with a slice. Negative after a slice.
    owed_bytes: i64,
    least_spacing: u64,
}

impl Checkpoint {
    pub(super) fn new(shards: usize, cycle_bytes: u64, start: Sequence) -> Self {
        let least_spacing = cycle_bytes / shards as u64;
        Self { written_at: vec![start; shards], cursor: 0, owed_bytes: 0, least_spacing }
    }

    pub(super) fn replay_from(&self) -> Sequence {
        self.written_at[self.cursor]
    }

    /// Whether the first shard is in the entry `sequence`. No replay starts after the last such entry.
    pub(super) fn begins_cycle(&self, sequence: Sequence) -> bool {
        self.written_at[0] == sequence
    }

    /// The slices that are due in the entry `sequence`, whose votes take `vote_bytes` and are in `ranges` already.
    pub(super) fn slices_due(&mut self, ranges: &Ranges, sequence: Sequence, vote_bytes: usize) -> Vec<u8> {
        self.owed_bytes += (vote_bytes as u64 + ENTRY_WEIGHT) as i64;
        let (mut slices, mut bytes) = (Vec::new(), 0);
        while self.owed_bytes > 0 && bytes < MAX_SLICE_BYTES && slices.len() < self.written_at.len() {
            let slice = ranges.save_shard(self.cursor);
            let spacing = (SPACING_AN_ACCOUNT * ranges.accounts_in(self.cursor))
                .max(LEAST_SPACING_A_BYTE * slice.len());
            self.owed_bytes -= (spacing as u64).max(self.least_spacing) as i64;
            bytes += slice.len();
            slices.push(slice);
            self.mark(self.cursor, sequence);
        }
        self.owed_bytes = self.owed_bytes.min(0);
        Slice::join(&slices)
    }

    /// Notes that a shard's slice is in the entry `sequence`.
    pub(super) fn mark(&mut self, shard: usize, sequence: Sequence) {
        self.written_at[shard] = sequence;
        self.cursor = (shard + 1) % self.written_at.len();
    }
}

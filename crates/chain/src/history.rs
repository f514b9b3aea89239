//! Reading a copy while it is being written.

use crate::Error;
use crate::entry::{Entry, Head};
use std::sync::Arc;
use tallyline_protocol::{Network, SealHash, Sequence, Timestamp, ValidatorIndex, wire};
use tallyline_store::LogReader;

/// Enough in one read to keep a link busy during a refill.
const RUN_BYTES: usize = 8 << 20;
const RUN_ENTRIES: usize = 4096;
/// About what a stamp adds to its entry's head.
const STAMP_BYTES: usize = 192;

/// Reads a copy's synced entries from any thread.
#[derive(Clone)]
pub struct History {
    pub(crate) reader: LogReader,
    pub(crate) network: Arc<Network>,
    pub(crate) validator: ValidatorIndex,
}

impl History {
    /// The network that the log belongs to.
    pub fn network(&self) -> &Network {
        &self.network
    }

    /// The oldest entry retained.
    pub fn first(&self) -> Sequence {
        Sequence(self.reader.first())
    }

    /// The sequence number after the newest synced entry.
    pub fn next(&self) -> Sequence {
        Sequence(self.reader.next())
    }

    /// The newest synced head, unless the copy is empty.
    pub fn newest(&self) -> Result<Option<Head>, Error> {
        let next = self.next();
        (self.first() < next).then(|| self.head(Sequence(next.0 - 1))).transpose()
    }

    /// One head, read without its payload.
    pub fn head(&self, sequence: Sequence) -> Result<Head, Error> {
        self.decode(sequence, &self.reader.head(sequence.0)?)
    }

    /// The hash of one seal.
    pub fn hash(&self, sequence: Sequence) -> Result<SealHash, Error> {
        Ok(self.head(sequence)?.header.hash(&self.network))
    }

    /// One entry.
    pub fn entry(&self, sequence: Sequence) -> Result<Entry, Error> {
        let record = self.reader.read(sequence.0)?;
        let entry = Entry { head: self.decode(sequence, &record.head)?, payload: record.payload };
        if entry.is_well_formed() { Ok(entry) } else { Err(Error::Foreign(sequence)) }
    }

    /// Writes the other copy's entry over a damaged one. It fails unless that is the entry that was there.
    pub fn mend(&self, entry: &Entry) -> Result<(), Error> {
        Ok(self.reader.mend(entry.sequence().0, &wire::encode(&entry.head), &entry.payload)?)
    }

    /// A few megabytes of consecutive entries, starting at `from`.
    pub fn run(&self, from: Sequence) -> Result<Vec<Entry>, Error> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for sequence in (from.0..self.next().0).take(RUN_ENTRIES) {
            let entry = self.entry(Sequence(sequence))?;
            bytes += entry.payload.len() + STAMP_BYTES * entry.head.stamps.len();
            entries.push(entry);
            if bytes >= RUN_BYTES {
                break;
            }
        }
        Ok(entries)
    }

    /// The last entry below `end` that was made before `time`, or the oldest retained if there is none.
    pub fn last_before(&self, time: Timestamp, end: Sequence) -> Result<Sequence, Error> {
        let (mut low, mut high) = (self.first().0, end.min(self.next()).0);
        while low + 1 < high {
            let middle = low.midpoint(high);
            match self.head(Sequence(middle)) {
                Ok(head) if head.header.timestamp >= time => high = middle,
                Ok(_) | Err(Error::Store(tallyline_store::Error::Pruned { .. })) => low = middle,
                Err(error) => return Err(error),
            }
        }
        Ok(Sequence(low).max(self.first()))
    }

    fn decode(&self, sequence: Sequence, bytes: &[u8]) -> Result<Head, Error> {
        let ours = |head: &Head| head.header.sequence == sequence && head.header.validator == self.validator;
        wire::decode(bytes).ok().filter(ours).ok_or(Error::Foreign(sequence))
    }
}

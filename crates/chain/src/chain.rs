//! Entries on disk, each linked to the one before it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Network, SealHash, Sequence, Timestamp, ValidatorIndex, wire};
use tallyline_store::{Disk, Log, LogReader, Options, Pruner};

use crate::entry::{Entry, Head};

/// Enough in one read to keep a link busy during a refill.
const RUN_BYTES: usize = 8 << 20;
const RUN_ENTRIES: usize = 4096;

/// Why the log could not be read or extended.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Store(#[from] tallyline_store::Error),
    #[error("entry {0} is not one of this validator's; is this the right data folder?")]
    Foreign(Sequence),
    #[error("entry {0} does not follow from the one before it")]
    Unlinked(Sequence),
    #[error("the data folder already holds a log")]
    Exists,
}

/// Which entries a copy holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// The oldest.
    pub first: Sequence,
    /// The one after the newest.
    pub next: Sequence,
    /// The log is known to have reached this once. A copy that ends sooner is only partly refilled.
    pub owed: Sequence,
    /// Rises each time that the two copies are found equal, and before any new entry is made. Where they
    /// differ, it says which of them has gone back in time.
    pub term: u64,
}

impl Extent {
    /// Whether the copy holds nothing.
    pub fn is_empty(&self) -> bool {
        self.first == self.next
    }

    /// The sequence number after the newest entry, or zero if there is none.
    pub fn reach(&self) -> Sequence {
        if self.is_empty() { Sequence(0) } else { self.next }
    }
}

/// One copy of a validator's log, open for writing.
pub struct Chain {
    log: Log,
    history: History,
    /// The newest entry's hash and timestamp, which the next must build on.
    tip: Option<(SealHash, Timestamp)>,
}

/// Reads a copy's synced entries from any thread.
#[derive(Clone)]
pub struct History {
    reader: LogReader,
    network: Arc<Network>,
    validator: ValidatorIndex,
}

impl Chain {
    /// Opens a copy, which may be empty. A torn last write is dropped.
    pub fn open(
        disk: Arc<dyn Disk>,
        options: Options,
        network: Arc<Network>,
        validator: ValidatorIndex,
    ) -> Result<Self, Error> {
        let log = Log::open(disk, options)?;
        let history = History { reader: log.reader(), network, validator };
        let mut chain = Self { log, history, tip: None };
        chain.find_tip()?;
        Ok(chain)
    }

    /// Starts the log of a validator that has never signed.
    pub fn create(&mut self) -> Result<(), Error> {
        if self.log.next() != 0 || self.log.owed() != 0 {
            return Err(Error::Exists);
        }
        self.append(&Entry::genesis(self.history.validator))?;
        self.sync()
    }

    /// What the copy holds, synced or not.
    pub fn extent(&self) -> Extent {
        Extent {
            first: Sequence(self.log.first()),
            next: Sequence(self.log.next()),
            owed: Sequence(self.log.owed()),
            term: self.log.term(),
        }
    }

    /// A handle for reading.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// A handle for dropping old entries.
    pub fn pruner(&self) -> Pruner {
        self.log.pruner()
    }

    /// The room left on the disk.
    pub fn free_bytes(&self) -> Result<u64, Error> {
        Ok(self.log.free_bytes()?)
    }

    /// Adds the next entry, which is not durable before [`Self::sync`]. A refused entry leaves the log as it was.
    pub fn append(&mut self, entry: &Entry) -> Result<(), Error> {
        let header = &entry.head.header;
        if header.validator != self.history.validator || !entry.is_well_formed() {
            return Err(Error::Foreign(header.sequence));
        }
        let follows = |(hash, timestamp)| header.previous == hash && header.timestamp >= timestamp;
        if header.sequence.0 != self.log.next() || !self.tip.is_none_or(follows) {
            return Err(Error::Unlinked(header.sequence));
        }
        self.log.append(&wire::encode(&entry.head), &[&entry.payload])?;
        self.tip = Some((header.hash(&self.history.network), header.timestamp));
        Ok(())
    }

    /// Makes every appended entry durable.
    pub fn sync(&mut self) -> Result<(), Error> {
        Ok(self.log.sync()?)
    }

    /// Drops the entries from `next` on. The caller answers for none of them having been signed.
    pub fn truncate(&mut self, next: Sequence) -> Result<(), Error> {
        self.log.truncate(next.0)?;
        self.find_tip()
    }

    /// Durably raises [`Extent::term`].
    pub fn enter_term(&mut self, term: u64) -> Result<(), Error> {
        Ok(self.log.enter_term(term)?)
    }

    /// Gets ready to be refilled from the longer copy `source`.
    pub fn prepare_refill(&mut self, source: Extent) -> Result<(), Error> {
        // Noted first: a crash part-way must not leave a prefix that passes for the whole log.
        self.log.owe(source.next.0)?;
        if self.extent().reach() <= source.first {
            // The source has pruned whatever would join the two.
            self.log.reset(source.first.0)?;
            self.tip = None;
        }
        Ok(())
    }

    fn find_tip(&mut self) -> Result<(), Error> {
        self.tip = self
            .history
            .newest()?
            .map(|head| (head.header.hash(&self.history.network), head.header.timestamp));
        Ok(())
    }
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
            bytes += entry.payload.len() + 192 * entry.head.stamps.len();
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

impl Error {
    /// The entry that no longer reads back, if that is what went wrong.
    pub fn damaged(&self) -> Option<Sequence> {
        match self {
            Self::Store(tallyline_store::Error::Corrupt { number }) => Some(Sequence(*number)),
            _ => None,
        }
    }

    /// Whether the entry asked for has been pruned, which is no fault.
    pub fn is_pruned(&self) -> bool {
        matches!(self, Self::Store(tallyline_store::Error::Pruned { .. }))
    }
}

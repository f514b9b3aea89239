//! Entries on disk, each linked to the one before it.

use std::sync::Arc;

use tallyline_protocol::{Network, SealHash, Sequence, Timestamp, ValidatorIndex, wire};
use tallyline_store::{Disk, Log, Options, Pruner};

use crate::{Entry, Error, Extent, History};

/// One copy of a validator's log, open for writing.
pub struct Chain {
    log: Log,
    history: History,
    /// The newest entry's hash and timestamp, which the next must build on.
    tip: Option<(SealHash, Timestamp)>,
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

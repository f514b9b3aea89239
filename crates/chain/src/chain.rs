//! Entries on disk, each linked to the one before it.

use std::sync::Arc;

use tallyline_protocol::{Network, SealHash, Sequence, Timestamp, ValidatorIndex};
use tallyline_store::{Disk, Log, Options};

use crate::patches::Patches;
use crate::{Entry, EntryHash, Error, Extent, Head, History, MAX_UNSIGNED, Pruner, Scrubber, owner};

/// One copy of a validator's log, open for writing.
pub struct Chain {
    log: Log,
    history: History,
    scrubber: Arc<Scrubber>,
    tip: Option<Tip>,
}

/// The newest entry, which the next must build on.
#[derive(Clone, Copy)]
struct Tip {
    hash: SealHash,
    timestamp: Timestamp,
    replay_from: Sequence,
}

impl Chain {
    /// Opens a copy, which may be empty, unless the folder is another's. A torn last write is dropped.
    pub fn open(
        disk: Arc<dyn Disk>,
        options: Options,
        network: Arc<Network>,
        validator: ValidatorIndex,
    ) -> Result<Self, Error> {
        owner::claim(&*disk, &network, validator)?;
        let log = Log::open_past_damage(disk.clone(), options)?;
        let patches = Arc::new(Patches::open(disk, options)?);
        let history = History { reader: log.reader(), patches, network, validator };
        let mut chain = Self { log, scrubber: Arc::new(Scrubber::new(history.clone())), history, tip: None };
        match chain.find_tip() {
            Err(error) if error.damaged().is_some() => chain.set_damaged_end_aside()?,
            found => found?,
        }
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

    /// The oldest entry that is needed to rebuild the ranges, and to compare the copies.
    pub fn needed(&self) -> Sequence {
        let Extent { first, next, .. } = self.extent();
        // A later comparison may drop a tail, and must find an entry before it.
        let compared = Sequence(next.0.saturating_sub(MAX_UNSIGNED + 1));
        self.tip.map_or(first, |tip| tip.replay_from.min(compared).max(first))
    }

    /// A handle for reading.
    pub fn history(&self) -> &History {
        &self.history
    }

    /// A handle for dropping old entries.
    pub fn pruner(&self) -> Pruner {
        Pruner { log: self.log.pruner(), history: self.history.clone() }
    }

    /// A handle for finding and repairing damage.
    pub fn scrubber(&self) -> &Arc<Scrubber> {
        &self.scrubber
    }

    /// The hash of a synced entry, unless its head is pruned or damaged. The newest seal's is always known.
    pub fn hash(&self, sequence: Sequence) -> Result<Option<EntryHash>, Error> {
        let Some(seal) = self.seal_hash(sequence)? else { return Ok(None) };
        let unsealed = match self.history.entry(sequence) {
            Err(error) if error.is_pruned() || error.damaged().is_some() => None,
            entry => Some(entry?.unsealed_hash()),
        };
        Ok(Some(EntryHash { seal, unsealed }))
    }

    fn seal_hash(&self, sequence: Sequence) -> Result<Option<SealHash>, Error> {
        if sequence.next().0 == self.log.next() {
            return Ok(self.tip.map(|tip| tip.hash));
        }
        Ok(self.history.head_if_whole(sequence)?.map(|head| head.header.hash(&self.history.network)))
    }

    /// The room left on the disk.
    pub fn free_bytes(&self) -> Result<u64, Error> {
        Ok(self.log.free_bytes()?)
    }

    /// Adds the next entry, which is not durable before [`Self::sync`]. A refused entry leaves the log as it was.
    pub fn append(&mut self, entry: &Entry) -> Result<(), Error> {
        let header = &entry.head.header;
        if header.validator != self.history.validator {
            return Err(Error::Foreign(header.sequence));
        }
        let follows = |tip: Tip| header.previous == tip.hash && header.timestamp >= tip.timestamp;
        if header.sequence.0 != self.log.next() || !self.tip.is_none_or(follows) {
            return Err(Error::Unlinked(header.sequence));
        }
        self.discard_patches_aside()?;
        entry.append_to(&mut self.log)?;
        self.tip = Some(self.tip_at(&entry.head));
        Ok(())
    }

    /// [`Self::append`], for an entry from the other copy. A resync passes over what that copy cannot read, since the rest
    /// is still worth having. Those entries read as damaged here too.
    pub fn append_copy(&mut self, entry: &Entry) -> Result<(), Error> {
        let (Extent { next, owed, .. }, sequence) = (self.extent(), entry.sequence());
        if next < sequence && sequence < owed && entry.head.header.validator == self.history.validator {
            self.discard_patches_aside()?;
            self.log.skip_to(sequence.0)?;
            self.tip = None;
        }
        self.append(entry)
    }

    /// Makes every appended entry durable.
    pub fn sync(&mut self) -> Result<(), Error> {
        Ok(self.log.sync()?)
    }

    /// Drops the entries from `next` on. The caller answers for none of them having been signed.
    /// A partly resynced copy that would then end in a skipped entry starts afresh.
    pub fn truncate(&mut self, next: Sequence) -> Result<(), Error> {
        let Extent { first, owed, .. } = self.extent();
        if first < next && next < owed && self.history.head_if_whole(Sequence(next.0 - 1))?.is_none() {
            return self.reset(first);
        }
        self.history.patches.discard_from(next)?;
        self.log.truncate(next.0)?;
        self.find_tip()
    }

    /// Durably raises [`Extent::term`].
    pub fn enter_term(&mut self, term: u64) -> Result<(), Error> {
        Ok(self.log.enter_term(term)?)
    }

    /// Gets ready to be resynced from the longer copy `source`. A copy that ends before all that the source
    /// retains starts afresh there. Any other drops what the source has pruned, since its disk may have no room for both.
    pub fn prepare_resync(&mut self, source: Extent) -> Result<(), Error> {
        // Noted first: a crash part-way must not leave a prefix that passes for the whole log.
        self.log.owe(source.next.0)?;
        if self.extent().reach() <= source.first {
            return self.reset(source.first);
        }
        self.pruner().prune(source.first.0)
    }

    /// Goes back to the newest entry that the next can build on. The rest is owed, so this copy alone no longer passes for whole.
    fn set_damaged_end_aside(&mut self) -> Result<(), Error> {
        let (first, mut next) = (self.log.first(), self.log.next());
        while next > first {
            match self.history.reader.head(next - 1) {
                Err(tallyline_store::Error::Corrupt { .. }) => next -= 1,
                Err(error) => return Err(error.into()),
                Ok(_) => break,
            }
        }
        self.log.set_aside_from(next)?;
        self.find_tip()
    }

    /// The patches of an end that was set aside are kept for as long as it is.
    fn discard_patches_aside(&self) -> Result<(), Error> {
        if self.log.has_end_aside() {
            self.history.patches.discard_from(Sequence(self.log.next()))?;
        }
        Ok(())
    }

    fn reset(&mut self, first: Sequence) -> Result<(), Error> {
        self.history.patches.discard_from(Sequence(0))?;
        self.tip = None;
        Ok(self.log.reset(first.0)?)
    }

    fn find_tip(&mut self) -> Result<(), Error> {
        self.tip = self.history.newest()?.map(|head| self.tip_at(&head));
        Ok(())
    }

    fn tip_at(&self, Head { header, replay_from, .. }: &Head) -> Tip {
        Tip {
            hash: header.hash(&self.history.network),
            timestamp: header.timestamp,
            replay_from: *replay_from,
        }
    }
}

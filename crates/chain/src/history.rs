//! Reading a copy while it is being written.

use std::ops::Range;
use std::sync::Arc;

use tallyline_protocol::{Body, Network, SealHash, Sequence, Timestamp, ValidatorIndex, wire};
use tallyline_store::{self as store, LogReader};

use crate::entry::split_bodies;
use crate::patches::Patches;
use crate::{Entry, Error, Head};

/// Enough in one read to keep a link busy during a resync.
const PORTION_BYTES: usize = 8 << 20;
pub(crate) const PORTION_ENTRIES: usize = 4096;
/// About what a stamp adds to its entry's head.
const STAMP_BYTES: usize = 192;

/// Reads a copy's synced entries from any thread.
#[derive(Clone)]
pub struct History {
    pub(crate) reader: LogReader,
    pub(crate) patches: Arc<Patches>,
    pub(crate) network: Arc<Network>,
    pub(crate) validator: ValidatorIndex,
}

/// Drops a copy's oldest entries from any thread.
pub struct Pruner {
    pub(crate) log: store::Pruner,
    pub(crate) history: History,
}

impl Pruner {
    /// Drops the files whose entries are all below `before`.
    pub fn prune(&self, before: u64) -> Result<(), Error> {
        self.log.prune(before)?;
        Ok(self.history.patches.prune(self.history.first())?)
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
        self.decode(sequence, &self.read(sequence, LogReader::head)?)
    }

    /// One head, unless it is pruned or damaged.
    pub fn head_if_whole(&self, sequence: Sequence) -> Result<Option<Head>, Error> {
        match self.head(sequence) {
            Err(error) if error.is_pruned() || error.damaged().is_some() => Ok(None),
            head => head.map(Some),
        }
    }

    /// The hash of one seal.
    pub fn hash(&self, sequence: Sequence) -> Result<SealHash, Error> {
        Ok(self.head(sequence)?.header.hash(&self.network))
    }

    /// One entry, without its bodies.
    pub fn entry(&self, sequence: Sequence) -> Result<Entry, Error> {
        let record = self.read(sequence, LogReader::read)?;
        Ok(Entry { head: self.decode(sequence, &record.head)?, payload: record.payload, bodies: Vec::new() })
    }

    /// The bodies of an entry's stamps, in order. There are none only if the other copy was found to have lost them too.
    pub fn bodies(&self, sequence: Sequence) -> Result<Vec<Body>, Error> {
        split_bodies(&self.read(sequence, LogReader::attachment)?).ok_or(Error::Foreign(sequence))
    }

    /// An entry for the other copy. Damaged bodies are left out, since its seal and its ranges are still worth having.
    fn copy(&self, sequence: Sequence) -> Result<Entry, Error> {
        let entry = self.entry(sequence)?;
        match self.bodies(sequence) {
            Err(error) if error.damaged().is_some() => Ok(entry),
            bodies => Ok(Entry { bodies: bodies?, ..entry }),
        }
    }

    /// A few megabytes of consecutive entries from the first of `wanted` that reads back. It fails if that is pruned.
    pub fn portion(&self, wanted: Range<Sequence>) -> Result<Vec<Entry>, Error> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        for sequence in wanted.start.0..wanted.end.min(self.next()).0 {
            let entry = match self.copy(Sequence(sequence)) {
                Err(error) if error.damaged().is_some() && entries.is_empty() => continue,
                Err(error) if error.damaged().is_some() => break,
                entry => entry?,
            };
            bytes += entry.payload.len() + STAMP_BYTES * entry.head.stamps.len();
            bytes += entry.bodies.iter().map(|body| body.0.len()).sum::<usize>();
            entries.push(entry);
            if bytes >= PORTION_BYTES || entries.len() == PORTION_ENTRIES {
                break;
            }
        }
        Ok(entries)
    }

    /// What this copy can give the other of the entries that are `damaged` there. The other takes what is left out for lost,
    /// so a disk that fails a read is an error.
    pub fn copies(&self, damaged: Range<Sequence>) -> Result<Vec<Entry>, Error> {
        loop {
            match self.portion(damaged.start.max(self.first())..damaged.end) {
                Err(error) if error.is_pruned() => {}
                copies => return copies,
            }
        }
    }

    /// The damaged entries from `start` on, as many as one portion can repair. It is empty if `start` is whole.
    pub fn damaged_from(&self, start: Sequence) -> Result<Range<Sequence>, Error> {
        let mut end = start;
        while end.0 - start.0 < PORTION_ENTRIES as u64 && self.is_damaged(end)? {
            end = end.next();
        }
        Ok(start..end)
    }

    /// The first damaged entry from `start` on. It reads all before that one.
    pub fn first_damaged(&self, start: Sequence) -> Result<Option<Sequence>, Error> {
        for sequence in (start.0..self.next().0).map(Sequence) {
            if self.is_damaged(sequence)? {
                return Ok(Some(sequence));
            }
        }
        Ok(None)
    }

    /// The last entry below `end` that was made before `time`, or the oldest retained if there is none. Damage
    /// can make the answer earlier, but never later.
    pub fn last_before(&self, time: Timestamp, end: Sequence) -> Result<Sequence, Error> {
        let (mut low, mut high) = (self.first().0, end.min(self.next()).0);
        while low + 1 < high {
            let middle = low.midpoint(high);
            match self.first_whole_probe(middle..high)? {
                Some(head) if head.header.timestamp < time => low = head.header.sequence.0,
                _ => high = middle,
            }
        }
        Ok(Sequence(low).max(self.first()))
    }

    /// Whether a retained entry, or any of its bodies, does not read back.
    pub fn is_damaged(&self, sequence: Sequence) -> Result<bool, Error> {
        match self.entry(sequence).and_then(|_| self.bodies(sequence)) {
            Err(error) if error.damaged().is_some() => Ok(true),
            Ok(_) | Err(Error::Store(store::Error::Pruned { .. } | store::Error::NotYet { .. })) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Saves those of `copies` that are damaged here. It fails if one does not fit the seals on either side of it.
    pub(crate) fn patch(&self, copies: &[Entry]) -> Result<usize, Error> {
        let mut wanted = Vec::new();
        for entry in copies {
            if self.is_damaged(entry.sequence())? {
                self.check_fits(entry)?;
                wanted.push(entry);
            }
        }
        self.patches.add(&wanted)?;
        Ok(wanted.len())
    }

    fn check_fits(&self, entry: &Entry) -> Result<(), Error> {
        let (header, hash) = (&entry.head.header, |head: &Head| head.header.hash(&self.network));
        let whole = |sequence: Option<u64>| match sequence.map(Sequence).filter(|&it| it < self.next()) {
            Some(sequence) => self.head_if_whole(sequence),
            None => Ok(None),
        };
        let fits = header.validator == self.validator
            && whole(header.sequence.0.checked_sub(1))?.is_none_or(|before| hash(&before) == header.previous)
            && whole(header.sequence.0.checked_add(1))?
                .is_none_or(|after| after.header.previous == hash(&entry.head));
        if fits { Ok(()) } else { Err(Error::Unlinked(header.sequence)) }
    }

    /// The head at the start of `within`, or else a later one, found in steps that double.
    fn first_whole_probe(&self, within: Range<u64>) -> Result<Option<Head>, Error> {
        let probes = (0..u64::BITS).map(|doublings| within.start.saturating_add((1 << doublings) - 1));
        let mut heads = probes.take_while(|probe| within.contains(probe)).map(Sequence);
        heads.find_map(|sequence| self.head_if_whole(sequence).transpose()).transpose()
    }

    fn read<T>(&self, sequence: Sequence, read: fn(&LogReader, u64) -> store::Result<T>) -> store::Result<T> {
        match read(&self.reader, sequence.0) {
            Err(damaged @ store::Error::Corrupt { .. }) => {
                match self.patches.place_of(sequence).map(|place| read(&self.patches.reader, place)) {
                    None | Some(Err(store::Error::Corrupt { .. } | store::Error::Pruned { .. })) => {
                        Err(damaged)
                    }
                    Some(patch) => patch,
                }
            }
            outcome => outcome,
        }
    }

    fn decode(&self, sequence: Sequence, bytes: &[u8]) -> Result<Head, Error> {
        let ours = |head: &Head| head.header.sequence == sequence && head.header.validator == self.validator;
        wire::decode(bytes).ok().filter(ours).ok_or(Error::Foreign(sequence))
    }
}

//! A forker's log has several branches. An archive holds one, and of the others the records that have more votes.

use tallyline_protocol::wire::{self, FromArchive};
use tallyline_protocol::{Evidence, Record, Seal, SealOrVote, Sequence, Stamp, ValidatorIndex};

use super::log::{MAX_PAGE_RECORDS, PAGE_BYTES};
use crate::address::Address;
use crate::cursor::Cursor;
use crate::disk::Direction;
use crate::error::{Error, Result};
use crate::store::Store;

impl Store {
    /// The fork that another archive's seal shows, if it is genuine.
    pub fn fork_with(&self, theirs: Seal) -> Result<Option<Evidence>> {
        let ours = match self.records(theirs.header.validator, theirs.header.sequence, 1) {
            // Leave the damage for the scrubber to find and mend. If the log has stopped, this record is asked for again at every
            // start.
            Err(Error::DamagedJournal(_)) => None,
            read => read?.pop(),
        };
        let other = ours.filter(|ours| !ours.seal.header.is_same_seal(&theirs.header));
        Ok(other.map(|ours| Evidence::Fork(SealOrVote::Seal(ours.seal), SealOrVote::Seal(theirs))))
    }

    /// Whether a record has a vote that is not counted yet, in a bundle that is held, on a payment that is not confirmed.
    pub fn adds_a_vote(&self, record: &Record) -> Result<bool> {
        for Stamp { bundle, ballot } in &record.stamps {
            if let Some(bundle) = self.index.bundle(bundle)?
                && self.index.tally(bundle, |tally| tally.would_gain(record.seal.header.validator, ballot))?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The next page of a validator's records of every branch, in the journal's order.
    pub fn branches(&self, validator: ValidatorIndex, cursor: Cursor) -> Result<FromArchive> {
        let (from, end) = self.unread(cursor);
        let (tag, from, end) = (u64::from(validator.0), from.address(), end.address());
        let others = self.index.branches.scan(
            [tag, from.0]..=[tag, u64::MAX],
            Direction::Ascending,
            MAX_PAGE_RECORDS + 1,
        )?;
        let mut all = Vec::from_iter(others.into_iter().map(|([_, address], ())| Address(address)));
        let is_known = validator.as_usize() < self.network.quorum().validators();
        let first = is_known.then(|| self.first_at(validator, Sequence(0), from)).transpose()?.flatten();
        if let Some((first, _)) = first {
            all.extend(self.index.records_from(validator, first, MAX_PAGE_RECORDS + 1)?);
        }
        all.retain(|&address| address < end);
        all.sort_unstable();
        let (mut records, mut bytes) = (Vec::new(), 0);
        while let Some(&address) = all.get(records.len())
            && records.len() < MAX_PAGE_RECORDS
            && bytes <= PAGE_BYTES
        {
            let record = self.record(address)?;
            bytes += wire::encode(&record).len();
            records.push(record);
        }
        let next = all.get(records.len());
        let cursor = self.cursor(next.unwrap_or(&end).location(0)).to_string();
        Ok(FromArchive::Branches { records, cursor, more: next.is_some() })
    }
}

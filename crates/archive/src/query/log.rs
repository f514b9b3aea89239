//! Giving back what the validators signed: records, bodies and evidence.

use tallyline_api::archive::Accusation;
use tallyline_api::text::Base64;
use tallyline_protocol::{Body, BundleRoot, LossNotice, ProofFile, Record, Sequence, ValidatorIndex, wire};

use crate::address::Address;
use crate::disk::Entry;
use crate::error::{Error, Result};
use crate::store::Store;

pub(super) const MAX_PAGE_RECORDS: usize = 2048;
/// With the largest possible record on top, a page still fits in a frame.
pub(super) const PAGE_BYTES: usize = wire::MAX_FRAME_BYTES / 2;
/// A page from cold storage ends with such a stretch of the journal. All logs lie interleaved there, so the page is soon read, and
/// whoever reads every log in turn finds the others' part of it in the cache.
const COLD_WINDOW_BYTES: u64 = 32 << 20;

impl Store {
    pub fn record(&self, address: Address) -> Result<Record> {
        let (Entry::Record(record) | Entry::Branch(record)) = self.journal.read(address)? else {
            return Err(Error::DamagedIndex);
        };
        Ok(record.into_owned())
    }

    /// Consecutive records, as many as `limit` and one frame allow. They stop short of damage, since whoever asks may
    /// be an archive that has lost one of those before it.
    pub fn records(&self, validator: ValidatorIndex, from: Sequence, limit: usize) -> Result<Vec<Record>> {
        let (mut records, mut bytes) = (Vec::new(), 0);
        let mut addresses = self.index.log(validator, from, limit.min(MAX_PAGE_RECORDS))?;
        if let Some(&first) = addresses.first().filter(|&&first| self.journal.cold_period_at(first).is_some())
        {
            addresses.retain(|address| address.0 / COLD_WINDOW_BYTES == first.0 / COLD_WINDOW_BYTES);
        }
        for address in addresses {
            let record = match self.record(address) {
                Err(Error::DamagedJournal(_)) if !records.is_empty() => break,
                read => read?,
            };
            bytes += wire::encode(&record).len();
            records.push(record);
            if bytes > PAGE_BYTES {
                break;
            }
        }
        Ok(records)
    }

    /// A log's first record from `low` on that lies at `address` or later. A log's addresses rise with its numbers.
    pub fn first_at(
        &self,
        validator: ValidatorIndex,
        mut low: Sequence,
        address: Address,
    ) -> Result<Option<(Sequence, Address)>> {
        let (mut high, mut found) = (self.summary.read().validators[validator.as_usize()].next(), None);
        while low < high {
            let middle = Sequence(low.0.midpoint(high.0));
            match self.index.record_from(validator, middle)? {
                Some((sequence, at)) if at < address => low = sequence.next(),
                record => (high, found) = (middle, record.or(found)),
            }
        }
        Ok(found)
    }

    /// The first record from `from` on that reads back.
    pub fn first_whole(&self, validator: ValidatorIndex, mut from: Sequence) -> Result<Option<Sequence>> {
        while let Some(held) = self.index.first_held(validator, from)? {
            match self.records(validator, held, 1) {
                Err(Error::DamagedJournal(_)) => from = held.next(),
                read => return read.map(|_| Some(held)),
            }
        }
        Ok(None)
    }

    /// The bundles that must come before `record` can be taken.
    pub fn missing_bodies(&self, record: &Record) -> Result<Vec<BundleRoot>> {
        let (header, mut missing) = (record.seal.header, Vec::new());
        for stamp in &record.stamps {
            if self.index.bundle(&stamp.bundle)?.is_none()
                && !self.index.losses.contains(header.validator, header.sequence, &stamp.bundle)?
            {
                missing.push(stamp.bundle);
            }
        }
        Ok(missing)
    }

    /// The loss notices about a bundle. An honest validator stamps one again only for payments that it refused for a while.
    pub fn losses(&self, root: &BundleRoot) -> Result<Vec<LossNotice>> {
        const MOST_FOR_A_VALIDATOR: usize = 4;
        let (seals, mut notices) = (self.index.losses.seals(root)?, Vec::new());
        let of_each = seals.chunk_by(|one, other| one.0 == other.0);
        for &(validator, sequence) in of_each.flat_map(|seals| seals.iter().take(MOST_FOR_A_VALIDATOR)) {
            let address = self.index.losses.notice(validator, sequence, root)?.ok_or(Error::DamagedIndex)?;
            let Entry::Lost(notice) = self.journal.read(address)? else { return Err(Error::DamagedIndex) };
            notices.push(notice.into_owned());
        }
        Ok(notices)
    }

    pub fn body(&self, root: &BundleRoot) -> Result<Option<Body>> {
        let Some(address) = self.index.bundle(root)? else { return Ok(None) };
        let Entry::Bundle(body) = self.journal.read(address)? else { return Err(Error::DamagedIndex) };
        Ok(Some(body))
    }

    pub fn accusations(&self) -> Result<Vec<Accusation>> {
        let held: Vec<_> =
            self.summary.read().validators.iter().flat_map(|held| held.evidence.clone()).collect();
        let accusation = |(kind, address)| {
            let Entry::Evidence(evidence) = self.journal.read(address)? else {
                return Err(Error::DamagedIndex);
            };
            let validator = evidence.accused();
            let proof = ProofFile::Evidence(evidence).encode(&self.network);
            Ok(Accusation { validator, kind, proof: Base64(proof) })
        };
        held.into_iter().map(accusation).collect()
    }
}

//! Giving back what the validators signed: records, bodies and evidence.

use tallyline_protocol::{Body, BundleRoot, LossNotice, ProofFile, Record, Sequence, ValidatorIndex, wire};
use tallyline_service::api::archive::Accusation;
use tallyline_service::api::text::Base64;

use crate::address::Address;
use crate::disk::Entry;
use crate::error::{Error, Result};
use crate::holdings::Holdings;

const MAX_PAGE_RECORDS: usize = 2048;
/// With the largest possible record on top, a page still fits in a frame.
const PAGE_BYTES: usize = wire::MAX_FRAME_BYTES / 2;

impl Holdings {
    pub fn record(&self, address: Address) -> Result<Record> {
        let Entry::Record(record) = self.journal.read(address)? else { return Err(Error::DamagedIndex) };
        Ok(record.into_owned())
    }

    /// Consecutive records, as many as `limit` and one frame allow. They stop short of damage, since whoever asks may
    /// be an archive that has lost one of those before it.
    pub fn records(&self, validator: ValidatorIndex, from: Sequence, limit: usize) -> Result<Vec<Record>> {
        let (mut records, mut bytes) = (Vec::new(), 0);
        for address in self.index.log(validator, from, limit.min(MAX_PAGE_RECORDS))? {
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

    /// A validator's loss notices from a seal on, as many as one frame allows.
    pub fn losses(&self, validator: ValidatorIndex, from: Sequence) -> Result<Vec<LossNotice>> {
        let (mut notices, mut bytes) = (Vec::new(), 0);
        for address in self.index.losses.from(validator, from) {
            let Entry::Lost(notice) = self.journal.read(address?)? else { return Err(Error::DamagedIndex) };
            bytes += wire::encode(&notice).len();
            notices.push(notice.into_owned());
            if bytes > PAGE_BYTES {
                break;
            }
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

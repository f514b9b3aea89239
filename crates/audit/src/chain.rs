//! Walking one validator's log: each record signed, in its place, and linked to the one before.

use tallyline_protocol::{
    Evidence, Network, Record, Seal, SealHash, Sequence, ValidatorIndex, VerifiedRecord,
};

use crate::cut::after;
use crate::error::{Fault, Flaw};
use crate::source::{Records, Source};

/// Enough signatures for a batch to be as cheap as it gets.
const BATCH_RECORDS: usize = 256;

pub(crate) struct Chain<'a> {
    network: &'a Network,
    validator: ValidatorIndex,
    head: Option<Seal>,
    link: SealHash,
    unchecked: Records<'a>,
    checked: std::vec::IntoIter<Result<VerifiedRecord, Fault>>,
}

impl<'a> Chain<'a> {
    /// Starts just past `head`, or at the beginning.
    pub(crate) fn open(
        network: &'a Network,
        source: &'a dyn Source,
        validator: ValidatorIndex,
        head: Option<Seal>,
    ) -> Result<Self, Flaw> {
        let from = after(head.as_ref());
        let unchecked = source.records(validator, from).map_err(|fault| fault.at(validator, from))?;
        let link = head.map_or(SealHash::GENESIS, |head| head.header.hash(network));
        Ok(Self { network, validator, head, link, unchecked, checked: Vec::new().into_iter() })
    }

    /// The next record, or `None` where the source has no more. After a flaw the chain is of no more use.
    pub(crate) fn take(&mut self) -> Result<Option<VerifiedRecord>, Flaw> {
        if self.checked.len() == 0 {
            self.check_batch();
        }
        let Some(record) = self.checked.next() else { return Ok(None) };
        let record = record.and_then(|record| self.follows(record)).map_err(|fault| self.flaw(fault))?;
        (self.head, self.link) = (Some(record.seal), record.hash());
        Ok(Some(record))
    }

    /// The next record on the way to `target`, or `None` once that very seal has been taken.
    pub(crate) fn take_until(&mut self, target: Option<&Seal>) -> Result<Option<VerifiedRecord>, Flaw> {
        let Some(target) = target else { return Ok(None) };
        if self.next_sequence() <= target.header.sequence {
            return self.take()?.map(Some).ok_or_else(|| self.flaw(Fault::Missing));
        }
        if self.link == target.header.hash(self.network) {
            Ok(None)
        } else {
            Err(Fault::OffTheCut.at(self.validator, target.header.sequence))
        }
    }

    /// Blames the record that comes next.
    fn flaw(&self, fault: Fault) -> Flaw {
        fault.at(self.validator, self.next_sequence())
    }

    fn next_sequence(&self) -> Sequence {
        after(self.head.as_ref())
    }

    fn check_batch(&mut self) {
        let mut fault = None;
        let read = self.unchecked.by_ref().take(BATCH_RECORDS);
        let records = read.map_while(|record| record.map_err(|found| fault = Some(found)).ok()).collect();
        let verdicts = Record::verify_each(self.network, records).into_iter();
        let verdicts = verdicts.map(|verdict| verdict.map_err(Fault::Changed));
        self.checked = verdicts.chain(fault.map(Err)).collect::<Vec<_>>().into_iter();
    }

    fn follows(&self, record: VerifiedRecord) -> Result<VerifiedRecord, Fault> {
        let header = record.header();
        if (header.validator, header.sequence) != (self.validator, self.next_sequence()) {
            return Err(Fault::OutOfPlace(header.validator, header.sequence));
        }
        if header.previous != self.link {
            let evidence = self.head.map(|head| Box::new(Evidence::BrokenLink(head, record.seal)));
            return Err(Fault::BrokenLink(evidence));
        }
        Ok(record)
    }
}

//! Walking one validator's log: each record signed, in its place, and linked to the one before.
//!
//! A seal's hash names all that is before it, but no signature. So the last signature of a run shows what the whole run says, while the others
//! may be spoiled. Evidence and cuts quote those, so each is checked once, on its way into an export.

use tallyline_protocol::{
    Evidence, MAX_SEAL_STAMPS, Network, Record, Seal, SealHash, SealHeader, Sequence, ValidatorIndex,
    VerifiedRecord,
};

use crate::cut::{Cut, after};
use crate::error::{Fault, Flaw};
use crate::source::{Records, Source};

/// Enough signatures for a batch to be as cheap as it gets.
const BATCH_RECORDS: u64 = 256;

/// A record that its validator has signed, and its seal's hash.
type Checked = (Record, SealHash);

pub(crate) struct Chain<'a> {
    network: &'a Network,
    source: &'a dyn Source,
    validator: ValidatorIndex,
    head: Option<Seal>,
    next: Sequence,
    /// What the next record must name as its predecessor, unless it comes after a hole or is the first. No evidence can show
    /// that a first record names one, so readers and archives count its log, and an audit must too.
    link: Option<SealHash>,
    unchecked: Option<Records<'a>>,
    checked: std::vec::IntoIter<Result<Checked, Fault>>,
}

impl<'a> Chain<'a> {
    /// Starts just past `head`, or at the beginning. The source is not asked before a record is needed.
    pub(crate) fn new(
        network: &'a Network,
        source: &'a dyn Source,
        validator: ValidatorIndex,
        head: Option<Seal>,
    ) -> Self {
        let link = head.map(|head| head.header.hash(network));
        let next = after(head.as_ref());
        Self {
            network,
            source,
            validator,
            head,
            next,
            link,
            unchecked: None,
            checked: Vec::new().into_iter(),
        }
    }

    /// The next record, or `None` where the source has no more. After a flaw the chain is of no more use.
    pub(crate) fn take(&mut self) -> Result<Option<Record>, Flaw> {
        self.take_of(BATCH_RECORDS)
    }

    /// Goes on from the far side of a hole.
    pub(crate) fn skip_to(&mut self, next: Sequence) {
        (self.head, self.next, self.link) = (None, next, None);
        (self.unchecked, self.checked) = (None, Vec::new().into_iter());
    }

    /// The next record that counts under `cut`, or `None` once its head has been taken.
    pub(crate) fn take_under(&mut self, cut: &Cut) -> Result<Option<Record>, Flaw> {
        if let Some(hole) = cut.holes_of(self.validator).find(|hole| self.next < hole.sequences().end) {
            if self.next <= hole.sequences().start
                && let Some(record) = self.take_until(hole.before.as_ref())?
            {
                return Ok(Some(record));
            }
            self.skip_to(hole.sequences().end);
            return self.take_under(cut);
        }
        self.take_until(cut.head(self.validator))
    }

    /// The next record on the way to `target`, or `None` once that very seal has been taken.
    fn take_until(&mut self, target: Option<&Seal>) -> Result<Option<Record>, Flaw> {
        let Some(target) = target else { return Ok(None) };
        if let Some(beyond) = target.header.sequence.0.checked_sub(self.next.0) {
            let record = self.take_of(BATCH_RECORDS.min(beyond.saturating_add(1)))?;
            return record.map(Some).ok_or_else(|| self.flaw(Fault::Missing));
        }
        if self.link == Some(target.header.hash(self.network)) {
            Ok(None)
        } else {
            Err(Fault::OtherBranch.at(self.validator, target.header.sequence))
        }
    }

    /// The next record, reading `batch` of them if none is waiting.
    fn take_of(&mut self, batch: u64) -> Result<Option<Record>, Flaw> {
        if self.checked.len() == 0 {
            self.check_batch(batch).map_err(|fault| self.flaw(fault))?;
        }
        let Some(record) = self.checked.next() else { return Ok(None) };
        let (record, hash) =
            record.and_then(|record| self.follows(record)).map_err(|fault| self.flaw(fault))?;
        (self.head, self.next, self.link) = (Some(record.seal), self.next.next(), Some(hash));
        Ok(Some(record))
    }

    /// Blames the record that comes next.
    fn flaw(&self, fault: Fault) -> Flaw {
        fault.at(self.validator, self.next)
    }

    fn check_batch(&mut self, batch: u64) -> Result<(), Fault> {
        let (source, from, mut fault) = (self.source, self.next, None);
        let unchecked = self.unchecked.take().map_or_else(|| source.records(self.validator, from), Ok)?;
        let read = self.unchecked.insert(unchecked).take(batch as usize);
        let records: Vec<_> =
            read.map_while(|record| record.map_err(|found| fault = Some(found)).ok()).collect();
        let hashes =
            source.has_checked(self.validator, from).then(|| hashes_of_a_run(self.network, &records));
        let mut verdicts: Vec<_> = if let Some(hashes) = hashes.flatten() {
            records.into_iter().zip(hashes).map(Ok).collect()
        } else {
            let checked = |record: VerifiedRecord| {
                let hash = record.hash();
                (record.into_record(), hash)
            };
            let verdicts = Record::verify_each(self.network, records).into_iter();
            verdicts.map(|verdict| verdict.map(checked).map_err(Fault::Changed)).collect()
        };
        verdicts.extend(fault.map(Err));
        self.checked = verdicts.into_iter();
        Ok(())
    }

    fn follows(&self, (record, hash): Checked) -> Result<Checked, Fault> {
        let header = &record.seal.header;
        if (header.validator, header.sequence) != (self.validator, self.next) {
            return Err(Fault::OutOfPlace(header.validator, header.sequence));
        }
        if let Some(head) = self.head.filter(|_| self.link != Some(header.previous)) {
            return Err(Fault::BrokenLink(Box::new(Evidence::BrokenLink(head, record.seal))));
        }
        Ok((record, hash))
    }
}

/// The seals' hashes, if each record has its stamps and is named by the next, and the last is signed.
fn hashes_of_a_run(network: &Network, records: &[Record]) -> Option<Vec<SealHash>> {
    let mut hashes = Vec::with_capacity(records.len());
    for Record { seal: Seal { header, .. }, stamps } in records {
        let is_linked = hashes.last().is_none_or(|&previous| previous == header.previous);
        if !is_linked || stamps.len() > MAX_SEAL_STAMPS || SealHeader::stamps_root(stamps) != header.stamps {
            return None;
        }
        hashes.push(header.hash(network));
    }
    records.last()?.seal.verify(network).is_ok().then_some(hashes)
}

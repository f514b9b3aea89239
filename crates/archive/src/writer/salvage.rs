//! Copying into a new journal all that can still be read of a damaged one, which is never changed.
//!
//! Entries point at one another by address, so a journal cannot be repaired in place. But bundles, records, receipts and
//! evidence stand by themselves, and outcomes follow from them. Every bundle is copied, so that other archives can have
//! it at once. Each log is copied up to the first thing that it lacks. That is then fetched like any other missing history,
//! and the next pass goes on from there. A pass skips what is held, so it may be cut short and repeated.
//!
//! All that is copied is checked as if a stranger had sent it. The journal may be another archive's backup, and what is
//! found after damage may be something that a payer hid in a payment. What names a key that is not known yet is neither
//! copied nor given up: it waits for a pass after the next amendment.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use tallyline_protocol::{
    Bundle, BundleRoot, ProofError, Record, Seal, SealHeader, Sequence, ValidatorIndex,
};
use tallyline_reader::Followed;

use super::Writer;
use crate::address::Address;
use crate::cold::Mover;
use crate::disk::{Entry, Journal};
use crate::error::Result;
use crate::query::QueryContext;

/// A log of which a damaged journal has more than could be copied.
#[derive(Clone, Debug)]
pub(crate) struct Stall {
    pub validator: ValidatorIndex,
    /// The first record that was not copied.
    pub next: Sequence,
    /// A bundle that this record lacks, if the record itself is whole.
    pub body: Option<BundleRoot>,
    /// The last record that waits.
    pub last: Sequence,
    /// The records that wait with all their bundles.
    pub whole: Vec<Range<Sequence>>,
    /// The records that wait and lack bundles, with those. Somebody else may have them, and lack the record.
    pub incomplete: Vec<(Record, Vec<BundleRoot>)>,
}

impl Stall {
    /// The incomplete records of `validator` from `from` on, in the order of their journals.
    pub fn incomplete_from(
        stalls: &[Self],
        validator: ValidatorIndex,
        from: Sequence,
    ) -> impl Iterator<Item = &Record> {
        let all = stalls.iter().filter(move |it| it.validator == validator).flat_map(|it| &it.incomplete);
        all.map(|(record, _)| record).filter(move |record| record.seal.header.sequence >= from)
    }
}

/// What a pass has left in a damaged journal.
pub(crate) struct Remainder {
    pub stalls: Vec<Stall>,
    /// Whether some entry could not be checked, for lack of a key.
    pub lacks_keys: bool,
}

/// How far a pass has got with one log.
#[derive(Clone)]
struct Strand {
    /// Whether nothing lies between the log's head and here. A hole or a broken link is then one that we had accepted.
    unbroken: bool,
    stall: Option<Stall>,
    /// Where its last record so far ends.
    end: Address,
}

impl Writer {
    /// One pass over `damaged`. A log may skip to any record up to its entry in `skip_until`, and so have a hole.
    pub fn salvage(
        &mut self,
        damaged: &Journal,
        skip_until: &BTreeMap<ValidatorIndex, Sequence>,
    ) -> Result<Remainder> {
        let until = |validator| skip_until.get(&validator).copied().unwrap_or_default();
        let heads = self.store.summary.read().heads();
        let mut strands: Vec<_> = heads
            .iter()
            .map(|head| Strand { unbroken: head.is_none(), stall: None, end: Address(0) })
            .collect();
        let (mut end, mut lacks_keys, mut files) = (Address(0), false, 0);
        let (mut tried, mut mover) = (BTreeSet::new(), Mover::default());
        while let Some((address, entry, next)) = damaged.find_whole(end)? {
            if address != end {
                tracing::warn!(from = end.0, to = address.0, "passing over damaged bytes of the old journal");
                strands.iter_mut().for_each(|strand| strand.unbroken = false);
            }
            end = next;
            let (misses, written) = (self.store.network.key_misses(), self.appender.end());
            match &entry {
                Entry::Record(record) => {
                    if let Some(strand) = strands.get_mut(record.seal.header.validator.as_usize()) {
                        strand.end = end;
                        self.salvage_record(record, strand, until(record.seal.header.validator))?;
                    }
                }
                other => self.salvage_unordered(other)?,
            }
            lacks_keys |= self.store.network.key_misses() > misses && self.appender.end() == written;
            self.checkpoint_if_due()?;
            // The disk need have room only for a copy that is packed and moved like the original.
            if std::mem::replace(&mut files, self.store.journal.file_count()) != files {
                let packing = self.store.journal.pack(&self.store.network, &mut tried, async || {});
                packing.now_or_never().expect("it has nothing to wait for")?;
                while mover.take_turn(&self.store).is_ok_and(|has_more| has_more) {}
            }
        }
        self.store.journal.sync()?;
        let last_unread = damaged.unread().pop();
        for ((validator, _), strand) in self.store.network.validators().zip(&strands) {
            if last_unread >= Some(strand.end) {
                self.store.salvaged_seals.lock().may_go_on.insert(validator);
            }
        }
        let stalls = strands.into_iter().filter_map(|strand| strand.stall);
        Ok(Remainder {
            stalls: stalls.filter(|stall| stall.last >= until(stall.validator)).collect(),
            lacks_keys,
        })
    }

    fn salvage_record(&mut self, record: &Record, strand: &mut Strand, skip_until: Sequence) -> Result<()> {
        let SealHeader { validator, sequence, previous, .. } = record.seal.header;
        let (head, next) = {
            let summary = self.store.summary.read();
            (summary.head(validator), summary.validators[validator.as_usize()].next())
        };
        if sequence < next {
            strand.unbroken = head.is_some_and(|head| head.header.is_same_seal(&record.seal.header));
            return Ok(());
        }
        let verdict = record.clone().verify(&self.store.network);
        self.note_salvaged_seal(record.seal, verdict.as_ref().err());
        // Anyone can name an unknown key, so only a record that is next in its log makes that log wait.
        let awaits_key = matches!(verdict, Err(ProofError::UnknownTerm(_)))
            && sequence == strand.stall.as_ref().map_or(next, |stall| stall.last.next());
        if verdict.is_err() && !awaits_key {
            strand.unbroken = false;
            return Ok(());
        }
        let is_linked = || head.is_none_or(|head| head.header.hash(&self.store.network) == previous);
        let follows = strand.unbroken || if sequence == next { is_linked() } else { sequence <= skip_until };
        let missing = self.store.missing_bodies(record)?;
        let body = missing.first().copied().filter(|_| follows);
        strand.unbroken = follows && body.is_none() && !awaits_key;
        if !strand.unbroken {
            let stall = strand.stall.get_or_insert(Stall {
                validator,
                next,
                body,
                last: sequence,
                whole: Vec::new(),
                incomplete: Vec::new(),
            });
            stall.last = sequence;
            if !missing.is_empty() {
                stall.incomplete.push((record.clone(), missing));
            } else if sequence > next || awaits_key {
                let run = stall.whole.pop_if(|run| run.end == sequence);
                stall.whole.push(run.map_or(sequence, |run| run.start)..sequence.next());
            }
            return Ok(());
        }
        strand.stall = None;
        self.commit(&[Entry::Record(Cow::Borrowed(record))])?;
        self.announce_quorums(Duration::ZERO)
    }

    fn note_salvaged_seal(&self, seal: Seal, flaw: Option<&ProofError>) {
        let mut salvaged = self.store.salvaged_seals.lock();
        match flaw {
            None => salvaged.note(seal),
            Some(ProofError::UnknownTerm(_)) => _ = salvaged.may_go_on.insert(seal.header.validator),
            Some(_) => {}
        }
    }

    fn salvage_unordered(&mut self, entry: &Entry) -> Result<()> {
        let network = &self.store.network;
        match entry {
            Entry::Bundle(body) if let Ok(bundle) = Bundle::decode(network, body.clone()) => {
                self.take(&[Followed::Bundle(Arc::new(bundle))], Duration::ZERO)
            }
            Entry::Receipt(receipt) if receipt.verify(network).is_ok() => self.import_copy(receipt),
            Entry::Lost(notice)
                if let Ok(lost) = notice.verify(network)
                    && !self.store.index.losses.contains(lost.validator, lost.sequence, &lost.bundle)? =>
            {
                self.commit(std::slice::from_ref(entry))
            }
            Entry::Release(proof, _)
                if let Ok(release) = proof.verify(network)
                    && !QueryContext::new(&self.store).holds(&release)? =>
            {
                self.import_release(proof, &release)
            }
            Entry::Branch(record) if record.as_ref().clone().verify(network).is_ok() => {
                self.take_branch(record)
            }
            Entry::Evidence(evidence) => self.accuse(evidence),
            Entry::Awaited(votes) if votes.verify(network).is_ok() => self.compare_or_keep(votes),
            _ => Ok(()),
        }
    }
}

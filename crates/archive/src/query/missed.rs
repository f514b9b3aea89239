//! Answers for a reader or another archive that lacks something: where a log stood at some time, receipts, and evidence.

use std::collections::HashSet;

use tallyline_protocol::{
    Body, DeathProof, Endorsement, Fate, PaymentId, ProofFile, Receipt, Sequence, Timestamp, ValidatorIndex,
    Vote, wire,
};

use super::QueryContext;
use crate::address::Address;
use crate::cursor::Cursor;
use crate::disk::{Direction, Entry};
use crate::error::{Error, Result};
use crate::store::Store;

/// A receipt takes a reader a millisecond to check, on the thread that confirms payments.
const MAX_RECEIPTS: usize = 16;
/// With the largest possible receipt or body on top, an answer still fits in a frame.
const ANSWER_BYTES: usize = wire::MAX_FRAME_BYTES / 2;

/// An answer to [`wire::ToArchive::Receipts`] in the making.
#[derive(Default)]
pub(crate) struct Receipts {
    receipts: Vec<Receipt>,
    bodies: Vec<Body>,
    bytes: usize,
    /// The payments in those bodies.
    covered: HashSet<PaymentId>,
}

impl Store {
    /// The last record made before `time`, or the first. Records that were skipped count as earlier. It steps back from the head, so that a
    /// recent time costs no read of cold storage.
    pub fn sequence_before(&self, validator: ValidatorIndex, time: Timestamp) -> Result<Sequence> {
        let head = self.summary.read().head(validator);
        let (mut low, mut high) = (0, head.map_or(0, |head| head.header.sequence.0));
        let mut step = 1_u64;
        while low < high {
            let middle = high - step.min((high - low) / 2);
            step = step.saturating_mul(2);
            let record = self.records(validator, Sequence(middle), 1)?.pop();
            if record.is_none_or(|record| record.seal.header.timestamp < time) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        Ok(Sequence(low))
    }
}

impl QueryContext<'_> {
    /// The next page of what is held here and no log may show.
    pub fn imported(&mut self, mut cursor: Cursor) -> Result<wire::FromArchive> {
        let (store, mut bytes) = (self.store, 0);
        let (from, end) = store.unread(cursor);
        let (mut receipts, mut awaited, mut evidence, mut proofs) =
            (Vec::new(), Vec::new(), Vec::new(), Vec::new());
        let range = [from.address().0]..=[end.address().0 - 1];
        for ([address], ()) in store.index.imported.scan(range, Direction::Ascending, wire::MAX_IMPORTED)? {
            let entry = store.journal.read(Address(address))?;
            let receipt = if let Entry::Awaited(votes) = &entry { self.receipt_beside(votes)? } else { None };
            let size = wire::encode(&(&entry, &receipt)).len();
            if bytes > 0 && bytes + size > ANSWER_BYTES {
                break;
            }
            match entry {
                Entry::Receipt(receipt) => receipts.push(receipt.into_owned()),
                Entry::Awaited(votes) => awaited.extend(receipt.is_some().then_some(*votes)),
                Entry::Evidence(found) => evidence.push(*found),
                Entry::Release(proof, _) => proofs.push(ProofFile::Release(proof.into_owned())),
                _ => return Err(Error::DamagedIndex),
            }
            receipts.extend(receipt);
            (bytes, cursor) = (bytes + size, store.cursor(Address(address + 1).location(0)));
        }
        Ok(wire::FromArchive::Imported { receipts, awaited, evidence, proofs, cursor: cursor.to_string() })
    }

    /// Proofs of death for the first few of these payments that are dead.
    pub fn deaths(&mut self, ids: &[PaymentId]) -> Result<Vec<DeathProof>> {
        let (mut proofs, mut bytes) = (Vec::new(), 0);
        for &id in ids {
            let Some(known) = self.find(id)? else { continue };
            let judged = self.judge(&known)?;
            if judged.fate == Fate::Dead {
                let proof = self.death_proof(&known, &judged)?;
                bytes += wire::encode(&proof).len();
                if proofs.len() == MAX_RECEIPTS || bytes > ANSWER_BYTES {
                    break;
                }
                proofs.push(proof);
            }
        }
        Ok(proofs)
    }

    /// A receipt for the payment of votes that were kept, unless the logs have passed them all. By then each has proved true, or
    /// has become evidence.
    fn receipt_beside(&mut self, votes: &Endorsement) -> Result<Option<Receipt>> {
        let is_ahead = |vote: &Vote| {
            self.store
                .summary
                .read()
                .head(vote.validator)
                .is_none_or(|head| vote.sequence > head.header.sequence)
        };
        if !votes.votes().any(is_ahead) {
            return Ok(None);
        }
        let known = self.with_votes(votes.payment)?;
        known.is_confirmed(self.quorum).then(|| self.plain_receipt(&known)).transpose()
    }
}

impl Receipts {
    fn is_full(&self) -> bool {
        self.receipts.len() == MAX_RECEIPTS || self.bytes > ANSWER_BYTES
    }

    pub fn add(&mut self, context: &mut QueryContext, ids: &[PaymentId]) -> Result<()> {
        let store = context.store;
        for id in ids {
            if self.is_full() || self.covered.contains(id) {
                continue;
            }
            let Some(known) = context.find(*id)?.filter(|it| it.is_confirmed(context.quorum)) else {
                continue;
            };
            let receipt = context.plain_receipt(&known)?;
            self.bytes += wire::encode(&receipt).len();
            for root in receipt.0.parts.iter().filter_map(|part| part.place.bundle(id).ok()) {
                if let Some(address) = store.index.bundle(&root)?.filter(|_| self.bytes <= ANSWER_BYTES) {
                    let bundle = context.bundle(address)?;
                    self.covered.extend(bundle.ids());
                    self.bytes += bundle.body().0.len();
                    self.bodies.push(bundle.body().clone());
                }
            }
            self.receipts.push(receipt);
        }
        Ok(())
    }

    pub fn into_answer(self) -> wire::FromArchive {
        wire::FromArchive::Receipts(self.receipts, self.bodies)
    }
}

//! Answers for a reader or another archive that lacks something: where a log stood at some time, and receipts.

use std::collections::HashSet;

use tallyline_protocol::{Body, PaymentId, Receipt, Sequence, Timestamp, ValidatorIndex, wire};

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
    /// The last record made before `time`, or the first. Records that were skipped count as earlier.
    pub fn sequence_before(&self, validator: ValidatorIndex, time: Timestamp) -> Result<Sequence> {
        let head = self.summary.read().head(validator);
        let (mut low, mut high) = (0, head.map_or(0, |head| head.header.sequence.0));
        while low < high {
            let middle = high - (high - low) / 2;
            let record = self.records(validator, Sequence(middle), 1)?.pop();
            if record.is_none_or(|record| record.seal.header.timestamp < time) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        Ok(Sequence(low))
    }

    /// The next page of the receipts that were imported here, and the cursor after it.
    pub fn imported(&self, cursor: Cursor) -> Result<(Vec<Receipt>, Cursor)> {
        let ((from, end), mut next) = (self.unread(cursor), cursor);
        let (mut receipts, mut bytes) = (Vec::new(), 0);
        let range = [from.address().0]..=[end.address().0 - 1];
        for ([address], ()) in self.index.imported.scan(range, Direction::Ascending, MAX_RECEIPTS)? {
            let Entry::Receipt(receipt) = self.journal.read(Address(address))? else {
                return Err(Error::DamagedIndex);
            };
            bytes += wire::encode(&receipt).len();
            receipts.push(receipt.into_owned());
            next = self.cursor(Address(address + 1).location(0));
            if bytes > ANSWER_BYTES {
                break;
            }
        }
        Ok((receipts, next))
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

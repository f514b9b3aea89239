//! Answers for a reader that lacks something: where a log stood at some time, and receipts.

use std::collections::HashSet;

use tallyline_protocol::{Body, PaymentId, Receipt, Sequence, Timestamp, ValidatorIndex, wire};

use super::QueryContext;
use crate::error::Result;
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
}

impl Receipts {
    fn is_full(&self) -> bool {
        self.receipts.len() == MAX_RECEIPTS || self.bytes > ANSWER_BYTES
    }

    pub fn add(&mut self, store: &Store, ids: &[PaymentId]) -> Result<()> {
        let mut context = QueryContext::new(store);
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

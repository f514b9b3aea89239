//! A bundle's receipts, for whoever follows all that a relay confirms.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use tallyline_protocol::{Bundle, Parcel, ReceiptBatch, wire};

/// The payments of one bundle that have just been confirmed.
#[derive(Debug)]
pub struct Certified {
    bundle: Arc<Bundle>,
    /// The position in the bundle of each entry of the batches, in order.
    positions: Vec<usize>,
    batches: Vec<ReceiptBatch>,
    frames: OnceLock<Vec<Bytes>>,
}

impl Certified {
    pub(crate) fn new(bundle: Arc<Bundle>, positions: Vec<usize>, batches: Vec<ReceiptBatch>) -> Self {
        Self { bundle, positions, batches, frames: OnceLock::new() }
    }

    /// The frames for delivery nodes, each an encoded list of one [`Parcel`]. The first caller encodes them, so the relay's own
    /// thread never does.
    pub fn frames(&self) -> &[Bytes] {
        self.frames.get_or_init(|| {
            let mut payments = self.positions.iter().map(|&position| &self.bundle.payments()[position]);
            self.batches.iter().map(|batch| wire::encode(&[Parcel::new(batch, &mut payments)][..])).collect()
        })
    }
}

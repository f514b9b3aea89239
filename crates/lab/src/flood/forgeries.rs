//! Forgeries in the names of the fleet's own payers.
//!
//! Their signatures are well formed, so only the mathematics refuses them. The first time round, each has the very id
//! of a payment that the fleet sends, which would poison any verdict cached by id. After that each id is new.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tallyline_protocol::{Payment, Timestamp};

use crate::workload::{Signer, Workload};

const STOCK: usize = 16_384;

/// An endless supply.
pub struct Forgeries {
    stock: Vec<Payment>,
    start: Timestamp,
    taken: AtomicUsize,
}

impl Forgeries {
    /// Signs the first payments of `workload` for the wrong time.
    pub fn new(workload: Workload, mut signer: Signer) -> Self {
        let mut signed = Vec::new();
        workload.orders.take(STOCK).for_each(|order| signer.sign(&order, Timestamp::ZERO, &mut signed));
        let stock = signed.into_iter().map(|signed| signed.payment).collect();
        Self { stock, start: Timestamp::ZERO, taken: AtomicUsize::new(0) }
    }

    /// Dates them for a load that begins at `start`, which breaks their signatures.
    pub fn dated(self, start: Timestamp) -> Self {
        Self { start, ..self }
    }

    /// The next `count`.
    pub fn take(&self, count: usize) -> Vec<Payment> {
        let first = self.taken.fetch_add(count, Relaxed);
        let forge = |number: usize| {
            let mut payment = *self.stock.get(number.checked_rem(self.stock.len())?)?;
            let round = (number / self.stock.len()) as u64;
            payment.terms.issued_at = self.start + Duration::from_micros(payment.terms.issued_at.0 + round);
            Some(payment)
        };
        (first..first + count).filter_map(forge).collect()
    }
}

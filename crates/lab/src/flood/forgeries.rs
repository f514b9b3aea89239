//! Forgeries in the names of the fleet's own payers.
//!
//! Their signatures are well formed, so only the mathematics refuses them. The first time round, each has the very id
//! of a payment that the fleet sends, which would poison any verdict cached by id. After that each id is new.
//! The genuine payments are here too, since anyone can copy them out of the log and send them again.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tallyline_protocol::{Account, BankIndex, MAX_BANKS, Network, Payment, SecretKey, Terms, Timestamp};

use crate::clock;
use crate::workload::{Order, Signer, Workload};

const STOCK: usize = 16_384;
/// A payment is copied only once it has had this long to be confirmed.
const REPLAY_AFTER: Duration = Duration::from_millis(500);

/// An endless supply.
pub struct Forgeries {
    orders: Vec<Order>,
    signer: Signer,
    stock: Vec<Payment>,
    genuine: OnceLock<Vec<Payment>>,
    bankless: OnceLock<Vec<Payment>>,
    start: Timestamp,
    taken: AtomicUsize,
}

impl Forgeries {
    /// Signs the first payments of `workload` for the wrong time.
    pub fn new(workload: Workload, signer: Signer) -> Self {
        let orders: Vec<_> = workload.orders.take(STOCK).collect();
        let stock = sign(&orders, signer.clone(), Timestamp::ZERO);
        Self {
            orders,
            signer,
            stock,
            genuine: OnceLock::new(),
            bankless: OnceLock::new(),
            start: Timestamp::ZERO,
            taken: AtomicUsize::new(0),
        }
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
            payment.terms.deadline = self.start + Duration::from_micros(payment.terms.deadline.0 + round);
            Some(payment)
        };
        (first..first + count).filter_map(forge).collect()
    }

    /// Up to `count` genuine payments that the fleet has sent already.
    pub fn replays(&self, count: usize) -> Vec<Payment> {
        let genuine = self.genuine.get_or_init(|| sign(&self.orders, self.signer.clone(), self.start));
        let sent_before = clock::now() - REPLAY_AFTER;
        let sent = &genuine[..genuine.partition_point(|payment| payment.terms.issued_at < sent_before)];
        let first = self.taken.fetch_add(count, Relaxed);
        (first..first + count).filter_map(|number| Some(sent[number.checked_rem(sent.len())?])).collect()
    }

    /// The next `count` of some payments that are valid, and that no validator stamps.
    pub fn of_unknown_bank(&self, network: &Network, count: usize) -> Vec<Payment> {
        let all = self.bankless.get_or_init(|| {
            let key = SecretKey::generate();
            let payer = Account { bank: BankIndex(MAX_BANKS as u16 - 1), key: key.public() };
            self.stock.iter().map(|payment| Terms { payer, ..payment.terms }.sign(network, &key)).collect()
        });
        let first = self.taken.fetch_add(count, Relaxed);
        (first..first + count).filter_map(|number| Some(all[number.checked_rem(all.len())?])).collect()
    }
}

fn sign(orders: &[Order], mut signer: Signer, start: Timestamp) -> Vec<Payment> {
    let mut signed = Vec::new();
    orders.iter().for_each(|order| signer.sign(order, start, &mut signed));
    signed.into_iter().map(|signed| signed.payment).collect()
}

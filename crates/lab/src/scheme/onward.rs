//! Merchants spend what they have received, as soon as their banks allow it. The wait for that is the credit's latency.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tallyline_passes::Passes;
use tallyline_protocol::{Account, Network, Offset, Payment, PaymentId, Range, SecretKey, Timestamp};
use tallyline_wallet::{Courier, CourierOptions, Deliveries, Outcome, Route};
use tokio::sync::OwnedMutexGuard;

use super::banks::Banks;
use crate::clock;
use crate::report::Spent;
use crate::workload::{Shard, Signer, scatter};

/// A merchant asks its bank again after a tenth of its wait so far, within these bounds.
const ASK_AGAIN: (Duration, Duration) = (Duration::from_millis(10), Duration::from_millis(500));
const RESEND_AFTER: Duration = Duration::from_secs(1);

/// One merchant's line. What it receives lies above what it was funded with, which its own rows in the load spend.
pub struct Takings {
    pub number: u64,
    pub account: Account,
    pub key: SecretKey,
    pub passes: Passes,
    pub funds: u64,
    /// How much of what it has received it has spent.
    pub spent: u64,
}

/// The paying side of all of a shard's merchants.
pub struct Onward {
    network: Arc<Network>,
    banks: Arc<Banks>,
    signer: Signer,
    suppliers: Vec<Account>,
    courier: Courier,
    unconfirmed: Mutex<HashMap<PaymentId, Payment>>,
    spent: Mutex<Spent>,
}

impl Onward {
    /// Needs a Tokio runtime, with which it ends.
    pub fn start(
        network: Arc<Network>,
        banks: Arc<Banks>,
        signer: Signer,
        suppliers: &[u64],
        shard: Shard,
    ) -> Arc<Self> {
        let prefer = shard.gateways(network.file().gateways.len());
        let options = CourierOptions { prefer, seed: shard.index, ..Default::default() };
        let (courier, deliveries) = Courier::start(network.clone(), Route::gateways(&network), options);
        let suppliers = suppliers.iter().map(|&number| signer.wallet(number).0).collect();
        let (unconfirmed, spent) = Default::default();
        let onward = Arc::new(Self { network, banks, signer, suppliers, courier, unconfirmed, spent });
        tokio::spawn(onward.clone().take_receipts(deliveries));
        onward
    }

    /// What has been measured so far.
    pub fn spent(&self) -> Spent {
        self.spent.lock().clone()
    }

    /// Waits until the bank has credited `received` in all, the last of which was `due` then, and pays it to a supplier.
    pub fn spend(self: &Arc<Self>, mut takings: OwnedMutexGuard<Takings>, received: u64, due: Timestamp) {
        self.spent.lock().begun += 1;
        let this = self.clone();
        tokio::spawn(async move {
            let [start, end] = [takings.spent, received].map(|cents| Offset(takings.funds + cents));
            let allowance = loop {
                match this.banks.allowance(&takings.account, Some(&takings.passes)).await {
                    Ok(allowance) if allowance.limit >= end => break allowance,
                    _ => {
                        tokio::time::sleep((clock::now().since(due) / 10).clamp(ASK_AGAIN.0, ASK_AGAIN.1))
                            .await
                    }
                }
            };
            this.spent.lock().waits.entry(clock::second_of(due)).or_default().record(clock::now().since(due));
            takings.spent = received;
            let supplier = this.suppliers[scatter(takings.number ^ received) as usize % this.suppliers.len()];
            let payment = this.signer.sign_onward(
                takings.number,
                supplier,
                Range { start, end },
                allowance,
                clock::now(),
            );
            this.unconfirmed.lock().insert(payment.id(&this.network), payment);
            this.send(payment);
        });
    }

    fn send(&self, payment: Payment) {
        let _stays_unconfirmed_if_full = self.courier.submit([payment.into()]);
    }

    async fn take_receipts(self: Arc<Self>, mut deliveries: Deliveries) {
        while let Some(batch) = deliveries.next().await {
            for delivery in batch.into_iter().filter(|delivery| delivery.outcome.is_final()) {
                let Some(payment) = self.unconfirmed.lock().get(&delivery.id).copied() else { continue };
                if let Outcome::Confirmed(_) = delivery.outcome {
                    self.unconfirmed.lock().remove(&delivery.id);
                    let mut spent = self.spent.lock();
                    spent.confirmed += 1;
                    spent.books.transfer(&payment.terms);
                } else {
                    let this = self.clone();
                    tokio::spawn(async move {
                        tokio::time::sleep(RESEND_AFTER).await;
                        this.send(payment);
                    });
                }
            }
        }
    }
}

//! Paying back what comes late, twice or in the wrong amount.
//!
//! Nothing here remembers what was paid back. The wallet does, as it does any bill, and learns from the archives what an
//! old copy of it lacks. So the work can be repeated after any crash or restore.

use std::sync::{Arc, Weak};

use futures_util::future::BoxFuture;
use tallyline_protocol::PayBack;
use tokio::sync::Mutex;

use super::Requests;
use super::store::Saved;
use crate::inquiry::PATIENCE;
use crate::{Declined, Error, Inquirer, Refund, Wallet};

pub(super) struct PayBacks {
    pub requests: Requests,
    pub inquirer: Arc<Inquirer>,
    pub open_wallet: Box<dyn Fn() -> BoxFuture<'static, Result<Wallet, Error>> + Send + Sync>,
    /// Shared by the pay-backs that are under way, and closed after the last.
    pub wallet: Mutex<Weak<Wallet>>,
}

impl PayBacks {
    /// Succeeds once nothing of the payment is owed to its payer.
    pub async fn settle(&self, saved: Saved) -> Result<(), Error> {
        if !self.requests.disposition(&saved).await?.is_paid_back() {
            return Ok(());
        }
        let paid = saved.paid;
        // The wallet checks this too, but need not be opened for it.
        self.inquirer.credit(&paid).await?;
        let outcome = async {
            let wallet = self.wallet().await?;
            match wallet.begin_refund(&paid, Refund { amount: None, number: Some(PayBack::AUTOMATIC) }).await
            {
                // The merchant has refunded all of it already.
                Err(Error::Declined(Declined::TooMuch { .. })) => Ok(()),
                id => wallet.receipt_within(id?, PATIENCE).await.map(drop),
            }
        };
        let id = paid.confirmation.id();
        outcome.await.inspect_err(|error| tracing::warn!(%id, %error, "a payment is not paid back yet"))
    }

    async fn wallet(&self) -> Result<Arc<Wallet>, Error> {
        let mut shared = self.wallet.lock().await;
        if let Some(wallet) = shared.upgrade() {
            return Ok(wallet);
        }
        let wallet = Arc::new((self.open_wallet)().await?);
        *shared = Arc::downgrade(&wallet);
        Ok(wallet)
    }
}

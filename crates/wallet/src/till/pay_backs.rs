//! Paying back what comes late, twice or in the wrong amount.
//!
//! Nothing here remembers what was paid back. The wallet does, as it does any bill, even
//! from an old copy. So the work can be repeated after any crash or restore.

use std::sync::Arc;

use tallyline_protocol::{PayBack, Terms};
use tallyline_service::api::client::CallError;

use super::Requests;
use super::store::Saved;
use crate::inquiry::PATIENCE;
use crate::{Declined, Error, Inquirer, OutgoingPayment, Paid, Refund};

pub(super) struct PayBacks {
    pub requests: Requests,
    pub inquirer: Arc<Inquirer>,
}

impl PayBacks {
    /// Succeeds once nothing of the payment is owed to its payer.
    pub async fn settle(&self, saved: Saved) -> Result<(), Error> {
        let (paid, id) = (&saved.paid, saved.paid.confirmation.id());
        // This ends its request, if that can be done.
        self.requests.disposition(paid).await?;
        let Some(refund) = self.requests.pay_back(paid).await? else { return Ok(()) };
        // The wallet checks these too, but need not be opened for them.
        self.inquirer.credit(paid).await?;
        let Terms { payer, payee, .. } = paid.receipt.payment().terms;
        if payer.bank != payee.bank {
            // Any stranger can cause a pay-back, so the network file is not trusted to know of a suspension.
            if !self.inquirer.learn_amendments().await {
                return Err(Error::Archive(CallError::Malformed("none lists its amendments".to_owned())));
            }
            self.inquirer.clears(payee.bank, payer.bank).await.map_err(Error::BankRefused)?;
        }
        let outcome = self.pay_back(paid, refund).await;
        outcome.inspect_err(|error| tracing::warn!(%id, %error, "a payment is not paid back yet"))
    }

    async fn pay_back(&self, paid: &Paid, refund: Refund) -> Result<(), Error> {
        let wallet = self.requests.wallet.get().await?;
        // A merchant's refund counts against the pay-back, and may yet die.
        let unfinished = || {
            let is_for_it = |it: &OutgoingPayment| {
                PayBack::from_reference(&it.payment.terms.reference)
                    .is_some_and(|it| it.original == paid.confirmation.id())
            };
            wallet.payments().into_iter().find(|it| !it.state.is_settled() && is_for_it(it))
        };
        while let Some(earlier) = unfinished() {
            wallet.fate_within(earlier.id, PATIENCE).await?;
        }
        match wallet.begin_refund(paid, refund).await {
            // The merchant has refunded all of it already.
            Err(Error::Declined(Declined::TooMuch { .. })) if unfinished().is_none() => Ok(()),
            id => wallet.receipt_within(id?, PATIENCE).await.map(drop),
        }
    }
}

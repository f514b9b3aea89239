//! Paying back what comes late, twice or in the wrong amount.
//!
//! Nothing here remembers what was paid back. The wallet does, as it does any bill, even
//! from an old copy. So the work can be repeated after any crash or restore.

use std::sync::Arc;

use tallyline_protocol::{PayBack, PaymentId, Terms};
use tallyline_service::api::client::CallError;

use super::Requests;
use super::judging::Judgement;
use crate::disk::Proven;
use crate::inquiry::PATIENCE;
use crate::retry::PROMISED;
use crate::{Declined, Error, Inquirer, Paid, Refund, Wallet};

pub(super) struct PayBacks {
    pub requests: Requests,
    pub inquirer: Arc<Inquirer>,
}

impl PayBacks {
    /// Succeeds once nothing of the payment is owed to its payer. Its receipt is read only if something is.
    pub async fn settle(
        &self,
        id: PaymentId,
        terms: Terms,
        receipt: impl FnOnce() -> Result<Proven, Error>,
    ) -> Result<(), Error> {
        let Terms { payer, payee, amount, .. } = terms;
        if self.requests.judge(id, terms, Vec::new(), false).await?.owed.is_none() {
            return Ok(());
        }
        // Another till may have returned this payment, or the one that this till takes for the sale.
        let returns = self.requests.archives.returns(id, PROMISED).await.found;
        let mut judgement = self.requests.judge(id, terms, returns, false).await?;
        // No archive need answer, since the wallet checks what is kept before it signs.
        self.requests.check_kept(&mut judgement, id, terms, PROMISED).await?;
        let Judgement { owed, returned, .. } = judgement;
        let Some(while_kept) = owed.filter(|_| returned < Some(amount)) else { return Ok(()) };
        let paid = &receipt()?.paid(self.inquirer.network());
        // Check the credit and the banks first. The wallet would do so too, but need not be opened if they fail.
        self.inquirer.credit(paid).await?;
        if payer.bank != payee.bank {
            // Any stranger can cause a pay-back, so the network file is not trusted to know of a suspension.
            if !self.inquirer.await_amendments().await {
                tracing::warn!(%id, "a payment is not paid back yet, since no archive lists its amendments");
                return Err(Error::Archive(CallError::Malformed("none lists its amendments".to_owned())));
            }
            self.inquirer.clears(payee.bank, payer.bank).await?;
        }
        let outcome = self.requests.wallet.with(|wallet| self.pay_back(wallet, paid, while_kept)).await;
        outcome.inspect_err(|error| tracing::warn!(%id, %error, "a payment is not paid back yet"))
    }

    async fn pay_back(&self, wallet: Wallet, paid: &Paid, while_kept: Vec<Terms>) -> Result<(), Error> {
        let refund = Refund { amount: None, number: Some(PayBack::AUTOMATIC) };
        let pending = wallet.start_pay_back(paid, refund, while_kept).await?;
        let paying = async {
            pending.signed().await?;
            pending.paid_within(PATIENCE).await
        };
        match paying.await {
            // The merchant has refunded all of it already.
            Err(Error::Declined(Declined::TooMuch { .. })) => Ok(()),
            paid => paid.map(drop),
        }
    }
}

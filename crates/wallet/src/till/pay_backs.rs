//! Paying back what comes late, twice or in the wrong amount.
//!
//! Nothing here remembers what was paid back. The wallet does, as it does any bill, even
//! from an old copy. So the work can be repeated after any crash or restore.

use std::sync::Arc;

use tallyline_protocol::{Amount, PROMISED, PayBack, PaymentId, Terms, Timestamp};
use tallyline_service::client::CallError;

use super::sale::{Debt, Ruling, Sight};
use super::{Requests, VoteTimes};
use crate::disk::Proven;
use crate::inquiry::PATIENCE;
use crate::{Declined, Error, Inquirer, Paid, Wallet};

/// How long the archives have, if a payment cannot be judged without them.
const SLOWEST_ARCHIVE: std::time::Duration = std::time::Duration::from_secs(20);

pub(super) struct PayBacks {
    pub requests: Requests,
    pub inquirer: Arc<Inquirer>,
}

impl PayBacks {
    /// Succeeds once nothing of the payment is owed to its payer. Its receipt is read only if it is needed.
    pub async fn settle(
        &self,
        id: PaymentId,
        terms: Terms,
        receipt: impl Fn() -> Result<Proven, Error>,
    ) -> Result<(), Error> {
        let network = self.inquirer.network();
        let votes = || Ok(VoteTimes::of(network, &receipt()?.paid(network)));
        let is_settled = |it: Ruling| match it.debt {
            Debt::Nothing => true,
            Debt::Displaces(_) => false,
            _ => it.returned >= Some(terms.amount),
        };
        let mut returned = None;
        loop {
            let mut case = self.requests.case(id, terms, None, votes).await?;
            // Each sale of the account's other tills may have been given up, so one question must answer for many.
            if case.ruling(Sight::Disk).debt == Debt::Unknown {
                Box::pin(self.requests.survey(&mut case, Timestamp::ZERO)).await?;
            }
            if is_settled(case.ruling(Sight::Disk)) {
                return Ok(());
            }
            // Another till may have returned this payment, or the one that this till takes for the sale. No archive need answer for
            // that, since the wallet checks what is kept before it signs.
            let is_unknown = case.ruling(Sight::Disk).debt == Debt::Unknown;
            self.requests.inquire(&mut case, if is_unknown { SLOWEST_ARCHIVE } else { PROMISED }).await?;
            let while_kept = match case.ruling(Sight::Disk) {
                ruling if is_settled(ruling) => return Ok(()),
                Ruling { debt: Debt::All, .. } => Vec::new(),
                Ruling { debt: Debt::WhileKept(sale), .. } => {
                    vec![case.order.terms(sale).expect("it holds its sale")]
                }
                // If the merchant had refunded it, only the archives can show that to the order.
                Ruling { debt: Debt::Displaces(other), .. } if returned.replace(other) != Some(other) => {
                    let other = self.inquirer.receipt(other).await?.ok_or(Error::NoReceipt(other))?;
                    self.turn_down(&other, vec![terms]).await?;
                    continue;
                }
                _ => return Err(Error::MayBePaid),
            };
            return self.turn_down(&receipt()?.paid(network), while_kept).await;
        }
    }

    pub async fn turn_down(&self, paid: &Paid, while_kept: Vec<Terms>) -> Result<(), Error> {
        let (id, Terms { payer, payee, .. }) = (paid.confirmation.id(), paid.receipt.payment().terms);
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

    /// Succeeds once all of the payment has gone back. If no day's limit is enough for that, it pays back a part, and fails.
    async fn pay_back(&self, wallet: Wallet, paid: &Paid, while_kept: Vec<Terms>) -> Result<(), Error> {
        let pay = async |amount| {
            let pending = wallet.turn_down(paid, amount, while_kept.clone()).await?;
            pending.signed().await?;
            let reference = pending.paid_within(PATIENCE).await?.receipt.payment().terms.reference;
            let PayBack { number, .. } = PayBack::from_reference(&reference).expect("it is a pay-back");
            self.requests.note_pay_back(&wallet, paid, number).await
        };
        let outcome = pay(None).await;
        // Half of each day's limit is left for other customers.
        if let Err(Error::DailyLimit { spendable, daily_limit }) = outcome
            && let part @ 1.. = spendable.0.saturating_sub(daily_limit.0 / 2)
            && paid.receipt.payment().terms.amount > daily_limit
        {
            pay(Some(Amount(part))).await?;
        }
        match outcome {
            // The merchant has refunded all of it already.
            Err(Error::Declined(Declined::TooMuch { .. })) => Ok(()),
            outcome => outcome,
        }
    }
}

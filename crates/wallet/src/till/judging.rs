//! Finding out what one received payment is to a till, and how much of it has gone back.

use std::time::Duration;

use tallyline_protocol::{Amount, Fit, PayBack, RequestReference, Terms};
use tallyline_service::{Clock, SystemClock};

use super::Requests;
use super::order::{Disposition, Order, Returned};
use super::order_files::OrderFiles;
use crate::retry::PROMISED;
use crate::{Error, Paid, Refund};

/// For this long after a payment that a running till hears of, the till does not ask what has gone back. So a sale takes no
/// second round trip.
const FRESH: Duration = Duration::from_secs(2);

pub(super) struct Judgement {
    pub disposition: Disposition,
    /// How much has gone back, unless none is known to have and too few archives answered.
    pub returned: Option<Amount>,
    /// See [`Order::owed`].
    pub owed: Option<Vec<Terms>>,
}

impl Requests {
    /// What a payment is to the till. This may ask the archives and, if it names no request, the bank.
    pub async fn disposition(&self, paid: &Paid) -> Result<Disposition, Error> {
        Ok(self.judge_for_delivery(paid).await?.disposition)
    }

    /// The pay-back that the till makes of a payment, if any. Whoever makes it by hand answers for the order's other payments.
    pub async fn pay_back(&self, paid: &Paid) -> Result<Option<Refund>, Error> {
        let is_owed = self.judge(paid, Vec::new(), false).await?.owed.is_some();
        Ok(is_owed.then_some(Refund { amount: None, number: Some(PayBack::AUTOMATIC) }))
    }

    pub(super) async fn judge_for_delivery(&self, paid: &Paid) -> Result<Judgement, Error> {
        let confirmed_at = paid.confirmation.timestamp();
        let is_fresh = confirmed_at >= self.started_at
            && SystemClock.now().0.abs_diff(confirmed_at.0) < FRESH.as_micros() as u64;
        let (returns, is_whole) = if is_fresh || !paid.receipt.payment().terms.can_be_paid_back() {
            (Vec::new(), true)
        } else {
            self.archives.returns(paid.confirmation.id(), PROMISED).await
        };
        let mut judgement = self.judge(paid, returns, is_whole).await?;
        if judgement.disposition == Disposition::Unrequested && !self.stays(paid).await {
            judgement.disposition = Disposition::Doubtful;
        }
        Ok(judgement)
    }

    /// Judges a payment by its order and these pay-backs, which are all that it has if `is_whole`. It asks nobody.
    pub(super) async fn judge(
        &self,
        paid: &Paid,
        returns: Vec<Returned>,
        is_whole: bool,
    ) -> Result<Judgement, Error> {
        let (id, terms) = (paid.confirmation.id(), paid.receipt.payment().terms);
        let known = |returned: Amount| Some(returned).filter(|it| is_whole || it.0 > 0);
        let unrequested = Judgement {
            disposition: Disposition::Unrequested,
            returned: known(Returned::total(&returns, id)),
            owed: None,
        };
        let is_ours = terms.payee == self.account && !terms.is_self_payment();
        if !is_ours || RequestReference::parse(&terms.reference).is_none() {
            return Ok(unrequested);
        }
        let fit = match self.secret().await {
            Err(Error::NoWallet) => return Ok(unrequested),
            secret => Fit::of(&secret?, &self.account, &terms),
        };
        let paid = paid.clone();
        let order = self.on_disk(move |files| record(files, &paid, fit, returns)).await?;
        Ok(Judgement {
            disposition: order.disposition(id, &terms, fit),
            returned: known(order.returned(id)),
            owed: order.owed(id, &terms, fit),
        })
    }

    /// Adds a right payment to its order. It blocks.
    pub(super) fn take(&self, paid: &Paid) -> Result<(), Error> {
        let terms = &paid.receipt.payment().terms;
        let secret = RequestReference::parse(&terms.reference).and_then(|_| self.files.secret());
        match secret.map(|secret| Fit::of(&secret, &self.account, terms)) {
            Some(Fit::Right) => record(&self.files, paid, Fit::Right, Vec::new()).map(drop),
            _ => Ok(()),
        }
    }

    /// Whether the bank has ruled out that it pays this payment back. Both times that are compared are some payment's own
    /// `issued_at`, so it does not matter whose clock is wrong.
    async fn stays(&self, paid: &Paid) -> bool {
        let Ok(until) = self.paid_back_until().await else { return false };
        Some(paid.receipt.payment().terms.issued_at) > until || self.inquirer.credit(paid).await.is_ok()
    }
}

fn record(files: &OrderFiles, paid: &Paid, fit: Fit, returns: Vec<Returned>) -> Result<Order, Error> {
    let terms = &paid.receipt.payment().terms;
    let named = RequestReference::parse(&terms.reference).expect("only a request's reference has an order");
    files.update(named.stem, |order| {
        order.handle_payment(paid.confirmation.id(), terms, fit);
        returns.into_iter().for_each(|returned| order.handle_return(returned));
        Ok(())
    })
}

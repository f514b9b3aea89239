//! Finding out what one received payment is to a till, and how much of it has gone back.

use std::collections::BTreeMap;
use std::sync::{Arc, Once};
use std::time::Duration;

use futures_util::future::OptionFuture;
use tallyline_link::Backoff;
use tallyline_protocol::{Amount, Fit, PayBack, PaymentId, RequestReference, Terms};
use tallyline_service::{Clock, SystemClock};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::Requests;
use super::archives::Returns;
use super::order::{Disposition, Order, Returned};
use super::order_files::is_damage;
use super::store::Saved;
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

/// What the takings that are judged together have in common.
pub(super) struct Company {
    /// Whether they are part of a backlog.
    pub is_large: bool,
    /// Bounds the questions to the archives.
    pub questions: Arc<Semaphore>,
}

impl Requests {
    /// What a payment is to the till. This may ask the archives and, if it names no request, the bank.
    pub async fn disposition(&self, paid: &Paid) -> Result<Disposition, Error> {
        Ok(self
            .try_to_judge(paid, None, None, PROMISED)
            .await?
            .map_or(Disposition::Doubtful, |it| it.disposition))
    }

    /// The pay-back that the till makes of a payment, if any. Whoever makes it by hand answers for the order's other payments.
    pub async fn pay_back(&self, paid: &Paid) -> Result<Option<Refund>, Error> {
        let (id, terms) = (paid.confirmation.id(), paid.receipt.payment().terms);
        let is_owed = self.judge(id, terms, Vec::new(), false).await?.owed.is_some();
        Ok(is_owed.then_some(Refund { amount: None, number: Some(PayBack::AUTOMATIC) }))
    }

    /// Waits for an archive if it needs one. The payment's `order` may have just been read.
    pub(super) async fn judge_for_delivery(
        &self,
        paid: &Paid,
        mut order: Option<Order>,
        company: &Company,
    ) -> Result<Judgement, Error> {
        let (mut backoff, mut patience, warning) = (Backoff::new(), PROMISED, Once::new());
        loop {
            let asked_at = Instant::now();
            if let Some(judgement) = self.try_to_judge(paid, order.take(), Some(company), patience).await? {
                return Ok(judgement);
            }
            let id = paid.confirmation.id();
            warning.call_once(
                || tracing::warn!(%id, "the till waits for an archive to say whether a sale has gone back"),
            );
            if asked_at.elapsed() >= patience {
                patience *= 2;
            }
            backoff.wait().await;
        }
    }

    /// A till cannot tell a restart from an old disk, which may have forgotten that an earlier payment went back as a duplicate.
    /// So there is no judgement of what looks like such a sale until an archive answers.
    async fn try_to_judge(
        &self,
        paid: &Paid,
        order: Option<Order>,
        company: Option<&Company>,
        patience: Duration,
    ) -> Result<Option<Judgement>, Error> {
        let (id, terms) = (paid.confirmation.id(), paid.receipt.payment().terms);
        let (confirmed_at, now) = (paid.confirmation.timestamp(), SystemClock.now());
        let is_since_start = (self.started_at..now + FRESH).contains(&confirmed_at);
        let has_none = (is_since_start && now.since(confirmed_at) < FRESH)
            || !terms.can_be_paid_back()
            || (company.is_some_and(|it| it.is_large)
                && self.archives.has_no_returns(id, confirmed_at).await);
        let Returns { found, is_whole, is_heard } = if has_none {
            Returns { found: Vec::new(), is_whole: true, is_heard: true }
        } else {
            let _turn = OptionFuture::from(company.map(|it| it.questions.acquire())).await;
            Box::pin(self.archives.returns(id, patience)).await
        };
        let mut judgement = self.judge_by(order.filter(|_| has_none), id, terms, found, is_whole).await?;
        if judgement.disposition == Disposition::Duplicate {
            let _turn = OptionFuture::from(company.map(|it| it.questions.acquire())).await;
            let is_checked = Box::pin(self.check_kept(&mut judgement, id, terms, patience)).await?;
            if !is_checked && judgement.returned < Some(terms.amount) {
                return Ok(None);
            }
        }
        if judgement.disposition == Disposition::Paid && !is_since_start && !is_heard {
            return Ok(None);
        }
        if judgement.disposition == Disposition::Unrequested && !Box::pin(self.stays(paid)).await {
            judgement.disposition = Disposition::Doubtful;
        }
        Ok(Some(judgement))
    }

    /// A payment is a duplicate only of one that the shop has kept, and a refund or another till may have returned that. This asks,
    /// and judges again, until the judgement rests on a payment that was asked about. Returns false if no archive answered for it.
    pub(super) async fn check_kept(
        &self,
        judgement: &mut Judgement,
        id: PaymentId,
        terms: Terms,
        patience: Duration,
    ) -> Result<bool, Error> {
        let mut asked = BTreeMap::new();
        while let Some(kept) = judgement.owed.as_ref().and_then(|it| it.first()) {
            let kept = kept.id(self.inquirer.network());
            if let Some(&is_heard) = asked.get(&kept) {
                return Ok(is_heard);
            }
            let Returns { found, is_heard, .. } = self.archives.returns(kept, patience).await;
            asked.insert(kept, is_heard);
            *judgement = self.judge(id, terms, found, judgement.returned.is_some()).await?;
        }
        Ok(true)
    }

    /// Judges a payment by its order and these pay-backs, which are all that it has if `is_whole`. It asks nobody.
    pub(super) async fn judge(
        &self,
        id: PaymentId,
        terms: Terms,
        returns: Vec<Returned>,
        is_whole: bool,
    ) -> Result<Judgement, Error> {
        self.judge_by(None, id, terms, returns, is_whole).await
    }

    /// The same, with the payment's order if that has just been read.
    async fn judge_by(
        &self,
        order: Option<Order>,
        id: PaymentId,
        terms: Terms,
        returns: Vec<Returned>,
        is_whole: bool,
    ) -> Result<Judgement, Error> {
        let known = |returned: Amount| Some(returned).filter(|it| is_whole || it.0 > 0);
        let unrequested = Judgement {
            disposition: Disposition::Unrequested,
            returned: known(Returned::total(&returns, id)),
            owed: None,
        };
        let is_ours = terms.payee == self.account && !terms.is_self_payment();
        let Some(mut key) = Order::key_of(&terms.reference).filter(|_| is_ours) else {
            return Ok(unrequested);
        };
        let fit = match self.secret().await {
            Err(Error::NoWallet) => return Ok(unrequested),
            secret => Fit::of(&secret?, &self.account, &terms),
        };
        let mut order = match order {
            Some(order) => order,
            None => self.files.orders.read(&key).await?,
        };
        // Another till may have asked anew for an order of format 1. If this till holds that order, judge the payment by it.
        if fit == Fit::Right && order.latest().is_none() {
            for old_key in Vec::from_iter(Order::old_keys(&key)) {
                let old = self.files.orders.read(&old_key).await?;
                if old.is_old_for(terms.amount) {
                    (key, order) = (old_key.into(), old);
                }
            }
        }
        let fit = order.old_fit(id, &terms).unwrap_or(fit);
        if (fit == Fit::Right && !order.holds(id)) || returns.iter().any(|it| !order.holds(it.id)) {
            let learn = move |order: &mut Order| {
                order.handle_payment(id, &terms, fit);
                returns.into_iter().for_each(|returned| order.handle_return(returned));
                Ok(())
            };
            order = self.files.orders.update(&key, learn).await?;
        }
        let fit = order.old_fit(id, &terms).unwrap_or(fit);
        Ok(Judgement {
            disposition: order.disposition(id, &terms, fit),
            returned: known(order.returned(id)),
            owed: order.owed(id, &terms, fit),
        })
    }

    /// Adds the right payments to their orders. An order that is damaged says so when it is used, and not here. It blocks.
    pub(super) fn take(&self, payments: &[Saved]) -> Result<(), Error> {
        let Some(secret) = self.files.secret() else { return Ok(()) };
        let mut changes = Vec::new();
        for Saved { proven, .. } in payments {
            let terms = &proven.payment().terms;
            let fit = Fit::of(&secret, &self.account, terms);
            if (fit == Fit::Right || RequestReference::parse_old(&terms.reference).is_some())
                && let Some(key) = Order::key_of(&terms.reference)
            {
                changes.push((key, move |order: &mut Order| {
                    order.handle_payment(
                        proven.id(),
                        terms,
                        order.old_fit(proven.id(), terms).unwrap_or(fit),
                    );
                    Ok(())
                }));
            }
        }
        if changes.is_empty() {
            return Ok(());
        }
        let orders = self.files.orders.update_all(changes).unwrap_or_else(|error| vec![Err(error)]);
        orders.into_iter().filter_map(Result::err).find(|error| !is_damage(error)).map_or(Ok(()), Err)
    }

    /// Whether the bank has ruled out that it pays this payment back. Both times that are compared are some payment's own
    /// `issued_at`, so it does not matter whose clock is wrong.
    async fn stays(&self, paid: &Paid) -> bool {
        let Ok(until) = self.paid_back_until().await else { return false };
        Some(paid.receipt.payment().terms.issued_at) > until || self.inquirer.credit(paid).await.is_ok()
    }
}

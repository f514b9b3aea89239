//! Paying back what comes late, twice or in the wrong amount.
//!
//! Nothing here remembers what was paid back. The wallet does, as it does any bill, even
//! from an old copy. So the work can be repeated after any crash or restore.

use std::sync::Arc;

use tallyline_protocol::{PayBack, PaymentId, RequestReference, Terms};
use tallyline_service::api::client::CallError;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::judging::Judgement;
use super::order_files::OrderFiles;
use super::{Disposition, Requests};
use crate::disk::Proven;
use crate::inquiry::PATIENCE;
use crate::queue::WorkQueue;
use crate::retry::PROMISED;
use crate::{Declined, Error, Inquirer, Paid, Refund, Wallet};

/// The queue of pay-backs. It starts from the first taking again when any process gives the till a request that an earlier payment may
/// have named.
pub(super) struct PayBackQueue {
    files: Arc<OrderFiles>,
    /// The queue, and the [mark](OrderFiles::reopened_mark) that it was started with.
    current: watch::Receiver<(String, Arc<WorkQueue>)>,
    _task: AbortOnDropHandle<()>,
}

impl PayBackQueue {
    /// `start` is given the mark, which it must make part of the queue's seal.
    pub fn start(files: Arc<OrderFiles>, start: impl Fn(String) -> WorkQueue + Send + 'static) -> Self {
        let start = move |mark: String| (mark.clone(), Arc::new(start(mark)));
        let ((replace, current), watched) = (watch::channel(start(files.reopened_mark())), files.clone());
        let task = tokio::spawn(async move {
            loop {
                tokio::time::sleep(PROMISED).await;
                let mark = watched.reopened_mark();
                if mark != replace.borrow().0 {
                    replace.send_replace(start(mark));
                }
            }
        });
        Self { files, current, _task: AbortOnDropHandle::new(task) }
    }

    /// Waits until it has done all its items so far.
    pub async fn finish(&self) {
        let mut current = self.current.clone();
        loop {
            let (mark, queue) = current.borrow_and_update().clone();
            tokio::select! {
                () = WorkQueue::finish_one(std::slice::from_ref(&queue)), if mark == self.files.reopened_mark() => return,
                _ = current.changed() => {}
            }
        }
    }
}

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
        let Terms { payer, payee, amount, reference, .. } = terms;
        let mut judgement = self.requests.judge(id, terms, Vec::new(), false).await?;
        if judgement.disposition == Disposition::Unrequested
            && let Some(named) = RequestReference::parse(&reference)
        {
            self.requests.files.note_unrequested(named.stem, reference).await?;
            judgement = self.requests.judge(id, terms, Vec::new(), false).await?;
        }
        let Some(kept) = judgement.owed else { return Ok(()) };
        // Another till may have returned this payment, or the one that this till takes for the sale.
        let mut returns = Vec::new();
        for id in kept.iter().map(|terms| terms.id(self.inquirer.network())).chain([id]).collect::<Vec<_>>() {
            returns.extend(self.requests.archives.returns(id, PROMISED).await.0);
        }
        let Judgement { owed, returned, .. } = self.requests.judge(id, terms, returns, false).await?;
        let Some(while_kept) = owed.filter(|_| returned < Some(amount)) else { return Ok(()) };
        let paid = &receipt()?.paid(self.inquirer.network());
        // The wallet checks these too, but need not be opened for them.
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

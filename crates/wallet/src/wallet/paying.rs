//! Paying bills and pay-backs, and learning how a payment ends.

use std::time::Duration;

use tallyline_payer::{Return, Task};
use tallyline_protocol::{Account, Amount, PaymentId, PaymentRequest, Range, Reference, ReleaseProof, Terms};
use tokio::time::timeout;

use super::{Pending, Wallet, storage};
use crate::inquiry::patiently;
use crate::{Bill, Declined, Error, Fate, Paid, PaymentState, Refund};

impl Wallet {
    /// Pays, and waits for the receipt for as long as it takes. See [`Self::start`].
    pub async fn pay(&self, payee: Account, amount: Amount, reference: Reference) -> Result<Paid, Error> {
        self.start(Bill::new(payee, amount, reference)).await.paid().await
    }

    /// Starts paying a bill. It is signed once the wallet's earlier payments have ended, together with the others that wait. If
    /// that payment dies, as when another device has paid meanwhile, the wallet catches up and signs the bill again.
    ///
    /// Give each bill a reference. Paying the same payee and reference again then gives the first payment and makes no second.
    pub async fn start(&self, bill: Bill) -> Pending {
        let earlier = self.shared.state.lock().payer.payments_for(bill.payee, bill.reference);
        if earlier.iter().all(|it| it.state.is_settled() && it.payment.terms.amount != bill.amount) {
            for wrong in earlier {
                if self.shared.inquirer.is_returned(&wrong.payment.terms).await {
                    self.shared.tell(|state, _| state.payer.handle_returned(wrong.id));
                }
            }
        }
        self.start_task(bill.payee, Task::Pay(bill)).await
    }

    /// Signs and saves one payment for a bill, and starts sending it. Unlike [`Self::pay`], it signs no other if that dies. An
    /// error other than [`Error::Stopped`] means that it was not signed.
    pub async fn begin(
        &self,
        payee: Account,
        amount: Amount,
        reference: Reference,
    ) -> Result<PaymentId, Error> {
        self.start(Bill::new(payee, amount, reference)).await.signed().await
    }

    /// As [`Self::begin`], for a till's request. It is refused once that has expired, unless it had begun before.
    pub async fn begin_request(&self, request: &PaymentRequest) -> Result<PaymentId, Error> {
        self.start(request.into()).await.signed().await
    }

    /// As [`Self::begin`], for paying back all or part of a payment to this account.
    pub async fn begin_refund(&self, original: &Paid, refund: Refund) -> Result<PaymentId, Error> {
        self.start_pay_back(original, refund, Vec::new()).await?.signed().await
    }

    /// As [`Self::pay`], for a pay-back. See [`Self::start_pay_back`].
    pub async fn pay_back(
        &self,
        original: &Paid,
        refund: Refund,
        while_kept: Vec<Terms>,
    ) -> Result<Paid, Error> {
        self.start_pay_back(original, refund, while_kept).await?.paid().await
    }

    /// As [`Self::start`], for paying back all or part of a payment to this account, once the bank has credited it. If
    /// `while_kept` has any payments, it is signed only while one of those has not gone back in full.
    pub async fn start_pay_back(
        &self,
        paid: &Paid,
        refund: Refund,
        while_kept: Vec<Terms>,
    ) -> Result<Pending, Error> {
        let original = paid.receipt.payment().terms;
        if original.payee != self.account() || !original.can_be_paid_back() {
            return Err(Declined::NotRefundable.into());
        }
        let credit = || self.shared.inquirer.credit(paid);
        let allowance = patiently(credit, |error| matches!(error, Error::NotCredited(_))).await?;
        self.shared.tell(|state, _| state.payer.handle_allowance(allowance));
        Ok(self
            .start_task(original.payer, Task::PayBack(Box::new(Return { original, refund, while_kept })))
            .await)
    }

    async fn start_task(&self, payee: Account, task: Task) -> Pending {
        // This asks the archives for newer amendments only if the known ones bar the way.
        let barred = self.shared.inquirer.clears(self.account().bank, payee.bank).await.err();
        self.shared.state.lock().payer.handle_amendments(self.shared.inquirer.amended());
        let mut pending = Pending::new(self, task);
        pending.is_unchecked = barred.is_some_and(|it| it.is_unchecked);
        pending
    }

    /// [`Self::receipt`], or [`Error::TimedOut`].
    pub async fn receipt_within(&self, id: PaymentId, patience: Duration) -> Result<Paid, Error> {
        timeout(patience, self.receipt(id))
            .await
            .map_err(|_| Error::TimedOut { id, state: PaymentState::Pending })?
    }

    /// [`Self::fate`], or [`Error::TimedOut`].
    pub async fn fate_within(&self, id: PaymentId, patience: Duration) -> Result<Fate, Error> {
        timeout(patience, self.fate(id))
            .await
            .map_err(|_| Error::TimedOut { id, state: PaymentState::Pending })?
    }

    /// Waits until the bill of the payment `id` is paid, or fails with [`Error::Dead`]. It signs no other payment for the bill.
    /// But another device may have paid it, and the receipt is then that payment's.
    pub async fn receipt(&self, mut id: PaymentId) -> Result<Paid, Error> {
        loop {
            let proof = match self.fate(id).await? {
                Fate::Paid(paid) => return Ok(paid),
                Fate::Dead(proof) => Box::new(proof),
            };
            let Terms { payee, amount, reference, .. } = proof.payment.terms;
            if self.is_behind() && !reference.as_bytes().is_empty() {
                self.look().await?;
            }
            let others = self.shared.state.lock().payer.payments_for(payee, reference);
            match (others.iter().find(|other| other.payment.terms.amount == amount), others.first()) {
                (Some(same), _) => id = same.id,
                (None, Some(other)) => return Err(Declined::ReferenceTaken(other.id).into()),
                (None, None) => return Err(Error::Dead(proof)),
            }
        }
    }

    /// Waits until the payment `id` is confirmed or dead, and its proof is saved. A cancel may instead end in
    /// [`Error::Released`].
    pub async fn fate(&self, id: PaymentId) -> Result<Fate, Error> {
        let end = self.shared.tell(|state, now| {
            state.payer.outgoing(id).filter(|it| it.state.is_open())?;
            state.payer.handle_awaited(now, id);
            Some(state.callers.as_mut()?.ends.entry(id).or_default().subscribe())
        });
        if let Some(mut end) = end {
            let _closed = end.changed().await;
        }
        let outgoing = self.payment(id).ok_or(Declined::Unknown(id))?;
        if outgoing.state.is_open() {
            return Err(Error::Stopped);
        }
        self.save().await?;
        Ok(storage::fate(&self.shared.log, self.network(), id, outgoing.proof.ok_or(Error::Released(id))?)?)
    }

    /// Tries to call off the payment `id`, and returns the cancels that race it. [`Self::fate`] tells who won.
    pub async fn cancel(&self, id: PaymentId) -> Result<Vec<PaymentId>, Error> {
        let cancels = self.shared.tell(|state, now| {
            state.payer.handle_cancel(now, id)?;
            state.payer.advance(now, tallyline_protocol::random::value());
            Ok::<_, Declined>(state.payer.cancels_of(id))
        })?;
        self.save().await.map(|()| cancels)
    }

    /// The saved votes that release points of `range`, and perhaps others. It does not verify if there are none.
    pub async fn release_proof(&self, range: Range) -> Result<ReleaseProof, Error> {
        let (entries, mut voids) = (self.shared.state.lock().payer.releases_in(range), Vec::new());
        self.save().await?;
        for entry in entries {
            voids.extend(storage::void_votes(&self.shared.log, self.network(), entry)?);
        }
        Ok(ReleaseProof { voids })
    }
}

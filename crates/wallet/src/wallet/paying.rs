//! Paying bills and pay-backs, and learning how a payment ends.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use futures_util::{StreamExt, stream};
use tallyline_payer::{Dossier, Return, Task};
use tallyline_protocol::{
    Account, Amount, BankIndex, PayBack, PaymentId, PaymentRequest, Range, Reference, ReleaseProof, Terms,
    Timestamp,
};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::driver::ask_returned;
use super::storage::Wanted;
use super::{Pending, Wallet};
use crate::inquiry::patiently;
use crate::{Bill, BillState, Declined, Error, Fate, OutgoingPayment, Paid, PaymentState, Refund, Wait};

/// A file of a million wrong amounts is refused after so many questions to the archives.
const MOST_REFUSALS: usize = 100;
const ASKED_AT_ONCE: usize = 4;

/// The payment that a bill has so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are those of an `OutgoingPayment`")]
pub struct Foreseen {
    pub id: PaymentId,
    pub state: PaymentState,
    pub issued_at: Timestamp,
}

impl Foreseen {
    fn of(outgoing: &OutgoingPayment) -> Self {
        Self { id: outgoing.id, state: outgoing.state, issued_at: outgoing.payment.terms.issued_at }
    }
}

impl Wallet {
    /// Pays, and waits for the receipt for as long as it takes. See [`Self::start`].
    pub async fn pay(&self, payee: Account, amount: Amount, reference: Reference) -> Result<Paid, Error> {
        self.start(Bill::new(payee, amount, reference)).await.paid().await
    }

    /// Starts paying a bill. It is signed once the wallet's earlier payments have ended, together with the others that wait. If
    /// that payment dies, as when another device has paid meanwhile, the wallet catches up and signs the bill again.
    ///
    /// Give each bill a reference. Paying the same payee and reference again then gives the first payment and makes no second.
    /// If that has been paid back in full, it fails with [`Declined::Returned`].
    pub async fn start(&self, bill: Bill) -> Pending {
        self.start_task(bill.payee, Task::Pay(bill)).await
    }

    /// [`Self::start`] for thousands of bills at once, which are signed in this order.
    pub async fn start_all(&self, bills: &[Bill]) -> Vec<Pending> {
        let unchecked = self.learn_amendments(bills.iter().map(|bill| bill.payee.bank).collect()).await;
        let (wallet, tasks) = (self.clone(), bills.iter().copied().map(Task::Pay).collect());
        let Ok(mut all) = spawn_blocking(move || Pending::each(&wallet, tasks)).await else {
            // The runtime is shutting down.
            return std::future::pending().await;
        };
        all.iter_mut()
            .zip(bills)
            .for_each(|(pending, bill)| pending.is_unchecked = unchecked[&bill.payee.bank]);
        all
    }

    /// For each of some thousands of bills: the payment that it has so far, if any, or why [`Self::start_all`] would decline it.
    /// It signs nothing, and several calls can read the disk at once. After a hundred refusals, it no longer asks whether
    /// the payment that a bill resembles has been paid back.
    pub async fn foresee(&self, bills: &[Bill]) -> Result<Vec<Result<Option<Foreseen>, Declined>>, Error> {
        self.learn_amendments(bills.iter().map(|bill| bill.payee.bank).collect()).await;
        let mut kept = BTreeSet::new();
        loop {
            let foreseen = self.foresee_as_known(bills).await?;
            let resembled = foreseen.iter().filter_map(|it| it.as_ref().err()?.resembled());
            let unasked = Vec::from_iter(resembled.filter(|id| !kept.contains(id)));
            if unasked.is_empty() || kept.len() >= MOST_REFUSALS {
                return Ok(foreseen);
            }
            let mut answers =
                stream::iter(unasked).map(|id| self.unless_returned(id)).buffered(ASKED_AT_ONCE);
            while kept.len() < MOST_REFUSALS
                && let Some(answer) = answers.next().await
            {
                kept.extend(answer?);
            }
        }
    }

    /// See [`Bill::compared_with`].
    pub fn learned(&self) -> crate::Knowledge {
        self.shared.state.lock().payer.learned()
    }

    async fn unless_returned(&self, id: PaymentId) -> Result<Option<PaymentId>, Error> {
        let OutgoingPayment { state, payment, .. } = self.payment(id)?;
        let is_returned = state.is_settled()
            && ask_returned(self.shared.clone(), payment.terms)
                .await
                .ok_or(Declined::Waiting(Wait::PayBacks(id)))?
                == crate::history::Return::Whole;
        Ok((!is_returned).then_some(id))
    }

    async fn foresee_as_known(
        &self,
        bills: &[Bill],
    ) -> Result<Vec<Result<Option<Foreseen>, Declined>>, Error> {
        let (shared, bills) = (self.shared.clone(), bills.to_vec());
        let foresee = move || {
            let dossiers =
                Vec::from_iter(bills.iter().filter_map(|bill| Dossier::of(bill.payee, &bill.reference)));
            shared.recalling(Wanted::Dossiers(&dossiers), |state, now| {
                let with_state = |id: Option<_>| state.payer.outgoing(id?).map(Foreseen::of);
                bills.iter().map(|bill| state.payer.foresee(now, bill).map(with_state)).collect()
            })
        };
        spawn_blocking(foresee).await.map_err(|_| Error::Stopped)?
    }

    /// The payments with just this payee and reference that are not dead. An empty reference has none.
    pub fn payments_for(&self, payee: Account, reference: Reference) -> Result<Vec<OutgoingPayment>, Error> {
        let dossier = Dossier::of(payee, &reference);
        self.shared.recalling(Wanted::Dossiers(dossier.as_slice()), |state, _| {
            state.payer.payments_for(payee, reference)
        })
    }

    /// The confirmed pay-backs of a payment by `payer`.
    pub(crate) fn pay_backs_of(&self, payer: Account, id: PaymentId) -> Result<Vec<OutgoingPayment>, Error> {
        let dossier = Dossier::pay_backs(payer, id);
        self.shared.recalling(Wanted::Dossiers(&[dossier]), |state, _| {
            let all = state.payer.payments_in(Some(dossier)).into_iter();
            all.filter(|it| it.state == PaymentState::Confirmed).collect()
        })
    }

    /// Signs and saves one payment for a bill, and starts sending it. Unlike [`Self::pay`], it signs no other if that dies. It
    /// fails as [`Pending::paid_within`] does.
    pub async fn begin(
        &self,
        payee: Account,
        amount: Amount,
        reference: Reference,
    ) -> Result<PaymentId, Error> {
        self.begin_bill(Bill::new(payee, amount, reference)).await
    }

    /// As [`Self::begin`], for a till's request. It is refused once that has expired, unless it had begun before.
    pub async fn begin_request(&self, request: &PaymentRequest) -> Result<PaymentId, Error> {
        self.begin_bill(request.into()).await
    }

    async fn begin_bill(&self, bill: Bill) -> Result<PaymentId, Error> {
        let pending = self.start(bill).await;
        pending.unless_returned(pending.signed().await?).await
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
    /// `while_kept` has any payments, it is signed only while one of those has not gone back in full, and has had no less refunded.
    pub async fn start_pay_back(
        &self,
        paid: &Paid,
        refund: Refund,
        while_kept: Vec<Terms>,
    ) -> Result<Pending, Error> {
        if refund.number == Some(PayBack::AUTOMATIC) {
            // A retry of one that has been signed must not be told that it was refused.
            let reference =
                PayBack { original: paid.confirmation.id(), number: PayBack::AUTOMATIC }.reference();
            if self.payments_for(paid.receipt.payment().terms.payer, reference)?.is_empty() {
                return Err(Declined::ReservedNumber.into());
            }
        }
        self.start_return(paid, refund, while_kept).await
    }

    /// The same for a till's own pay-back of all that is left, or else of `amount`. No till takes the payment for a sale after
    /// that. If some is still left, calling this again pays back more.
    pub async fn turn_down(
        &self,
        paid: &Paid,
        amount: Option<Amount>,
        while_kept: Vec<Terms>,
    ) -> Result<Pending, Error> {
        self.start_return(paid, Refund { amount, number: Some(PayBack::AUTOMATIC) }, while_kept).await
    }

    async fn start_return(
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
        let task = Task::PayBack(Box::new(Return { original, refund, while_kept }));
        match patiently(credit, |error| matches!(error, Error::NotCredited(_))).await {
            // Pass on only a later allowance. The payer must ask for its first itself, to get the bank's word on format 1 with it.
            Ok(it) => {
                _ = self
                    .shared
                    .tell(|state, _| state.payer.allowance().map(|_| state.payer.handle_allowance(it)))
            }
            Err(error) => {
                match self.standings_of(std::slice::from_ref(&task), Instant::now()).await?.remove(0)? {
                    // Whoever signed it had seen the credit.
                    BillState::Paid(_) | BillState::Pending(_) => {}
                    BillState::Unknown(rival) => return Err(Error::Unknown { rival, cause: error.into() }),
                    BillState::Unpaid => return Err(error),
                }
            }
        }
        Ok(self.start_task(original.payer, task).await)
    }

    /// Has a cancel with this reference confirmed, by the deadline or never, for the account's other tills to find.
    pub(crate) async fn put_in_log(&self, reference: Reference, deadline: Timestamp) -> Result<Paid, Error> {
        loop {
            let id = Pending::new(self, Task::Note(reference, deadline)).confirmed().await?;
            match self.fate(id).await {
                Ok(Fate::Paid(paid)) => return Ok(paid),
                // Another device has used that point.
                Ok(Fate::Dead(_)) | Err(Error::Released(_)) => {}
                Err(error) => return Err(error),
            }
        }
    }

    async fn start_task(&self, payee: Account, task: Task) -> Pending {
        let unchecked = self.learn_amendments([payee.bank].into()).await;
        let mut pending = Pending::new(self, task);
        pending.is_unchecked = unchecked[&payee.bank];
        pending
    }

    /// Asks the archives for newer amendments if the known ones bar the way to any of these banks. For each, it returns whether
    /// that was needed and no archive answered.
    async fn learn_amendments(&self, banks: BTreeSet<BankIndex>) -> BTreeMap<BankIndex, bool> {
        let ask = async |bank| {
            (
                bank,
                self.shared.inquirer.clears(self.account().bank, bank).await.is_err_and(|it| it.is_unchecked),
            )
        };
        let unchecked = join_all(Vec::from_iter(banks.into_iter().map(ask))).await;
        self.shared.state.lock().payer.handle_amendments(self.shared.inquirer.amended());
        unchecked.into_iter().collect()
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
        let began = Instant::now();
        loop {
            let proof = match self.fate(id).await? {
                Fate::Paid(paid) => return Ok(paid),
                Fate::Dead(proof) => Box::new(proof),
            };
            let Terms { payee, amount, reference, .. } = proof.payment.terms;
            let bill = Bill::new(payee, amount, reference);
            id = match Box::pin(self.standings(&[bill], began)).await?.remove(0)? {
                BillState::Paid(same) | BillState::Pending(same) => same,
                BillState::Unknown(Some(other)) => return Err(Declined::ReferenceTaken(other).into()),
                BillState::Unknown(rival) => {
                    return Err(Error::Unknown { rival, cause: Error::Dead(proof).into() });
                }
                BillState::Unpaid => return Err(Error::Dead(proof)),
            };
        }
    }

    /// Waits until the payment `id` is confirmed or dead, and its proof is saved. A cancel may instead end in
    /// [`Error::Released`].
    pub async fn fate(&self, id: PaymentId) -> Result<Fate, Error> {
        let end = self.shared.tell(|state, now| {
            state.payer.outgoing(id).filter(|it| it.state.is_open() && !it.is_inherited())?;
            state.payer.handle_awaited(now, id);
            Some(state.callers.as_mut()?.ends.entry(id).or_default().subscribe())
        });
        if let Some(mut end) = end {
            let _closed = end.changed().await;
        }
        let outgoing = self.payment(id)?;
        if outgoing.state.is_open() {
            return Err(if outgoing.is_inherited() { Declined::HeldBack(id).into() } else { Error::Stopped });
        }
        self.save().await?;
        self.shared.storage.fate(&outgoing)
    }

    /// Tries to call off the payment `id`, and returns the cancels that race it. [`Self::fate`] tells who won.
    pub async fn cancel(&self, id: PaymentId) -> Result<Vec<PaymentId>, Error> {
        let cancels = self.shared.recalling(Wanted::Payment(id), |state, now| {
            state.payer.handle_cancel(now, id)?;
            state.payer.advance(now, tallyline_protocol::random::value());
            Ok::<_, Declined>(state.payer.cancels_of(id))
        })??;
        self.save().await.map(|()| cancels)
    }

    /// The saved votes that release points of `range`, and perhaps others. If there are none, the proof is empty and will not
    /// verify.
    pub async fn release_proof(&self, range: Range) -> Result<ReleaseProof, Error> {
        let (entries, mut voids) = (self.shared.state.lock().payer.releases_in(range), Vec::new());
        self.save().await?;
        for entry in entries {
            voids.extend(self.shared.storage.void_votes(entry)?);
        }
        Ok(ReleaseProof { voids })
    }
}

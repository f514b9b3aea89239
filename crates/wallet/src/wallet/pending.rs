//! A caller's hold on a task. While it lasts, a bill whose payment dies is signed again.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyline_payer::{PreparedTask, Task, Ticket};
use tallyline_protocol::{PaymentId, Reference};
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::Wallet;
use super::progress::{Progress, Reporter, Reports};
use super::shared::State;
use super::storage::Wanted;
use crate::disk::Proven;
use crate::inquiry::PATIENCE;
use crate::{BillState, Declined, Error, Fate, POLL, Paid, PaymentState, Wait};

/// A bill that is being paid. Dropping it calls nothing off, but nothing more is signed for it.
pub struct Pending {
    wallet: Wallet,
    task: Task,
    ticket: Ticket,
    began: Instant,
    /// How many entries the wallet had when this began.
    entries: u64,
    progress: Arc<Reports>,
    /// Whether no archive could say if the amendment that bars it is the newest.
    pub(super) is_unchecked: bool,
    /// Why the payer was never given the task, if it was not.
    failure: Option<Arc<Error>>,
    /// Set once the archives have shown that the payment which it repeats has not gone back.
    is_kept: OnceCell<()>,
}

impl Pending {
    pub(super) fn new(wallet: &Wallet, task: Task) -> Self {
        Self::each(wallet, vec![task]).remove(0)
    }

    /// Gives the payer all these tasks at once, with the filed payments that they are judged by. It reads the disk.
    pub(super) fn each(wallet: &Wallet, tasks: Vec<Task>) -> Vec<Self> {
        let prepared =
            Vec::from_iter(tasks.iter().map(|task| PreparedTask::new(wallet.network(), task.clone())));
        let dossiers: Vec<_> = prepared.iter().flat_map(PreparedTask::dossiers).copied().collect();
        let is_paying = tasks.iter().any(|task| matches!(task, Task::Pay(_) | Task::PayBack(_)));
        let (began, ticket) = (Instant::now(), Ticket(0));
        let unstarted = |task| {
            let (wallet, progress) = (wallet.clone(), Arc::<Reports>::default());
            let reporter = Reporter(progress.clone());
            (
                Self {
                    wallet,
                    task,
                    ticket,
                    began,
                    entries: 0,
                    progress,
                    is_unchecked: false,
                    failure: None,
                    is_kept: OnceCell::new(),
                },
                reporter,
            )
        };
        let (mut all, reporters): (Vec<_>, Vec<_>) = tasks.into_iter().map(unstarted).unzip();
        let is_checkup_due = is_paying && wallet.shared.handing_in.is_checkup_due();
        let started = wallet.shared.recalling(Wanted::Dossiers(&dossiers), |state, now| {
            if is_checkup_due {
                state.payer.handle_checkup();
            }
            for ((pending, reporter), task) in all.iter_mut().zip(reporters).zip(prepared) {
                (pending.ticket, pending.entries) =
                    (state.payer.handle_prepared_task(now, task), state.payer.entries());
                state.callers.as_mut().map(|callers| callers.tasks.insert(pending.ticket, reporter));
            }
        });
        wallet.shared.changed.notify_one();
        let failure = started.err().map(Arc::new);
        all.iter_mut().for_each(|pending| pending.failure.clone_from(&failure));
        all
    }

    /// Waits until the bill has a saved payment. It fails as [`Self::paid_within`] does.
    pub async fn signed(&self) -> Result<PaymentId, Error> {
        let progress = |it: &Progress| it.payment.map(Ok).or_else(|| it.end.as_ref()?.0.clone().transpose());
        match self.until(progress).await {
            Ok(Ok(id)) => Ok(id),
            Ok(Err(declined)) => self.conclude(declined.into()).await,
            Err(error) => self.conclude(error).await,
        }
    }

    /// Waits until the bill is paid. It gives up only after [`crate::WalletOptions::patience`] without a payment. A repeated
    /// bill whose payment has gone back fails as [`Wallet::not_kept`] says.
    pub async fn paid(&self) -> Result<Paid, Error> {
        let (id, proven) = self.end().await?;
        let id = self.unless_returned(id.expect("a bill is answered with its payment")).await?;
        match proven {
            Some(proven) => Ok(proven.paid(self.wallet.network())),
            None => self.wallet.receipt(id).await,
        }
    }

    /// [`Self::paid`] for a caller who needs only the payment's id. Its receipt is saved, and [`Wallet::receipt`] gives it.
    pub async fn confirmed(&self) -> Result<PaymentId, Error> {
        self.unless_returned(self.final_payment().await?).await
    }

    /// Passes on the bill's payment, unless it is final, is not this call's own, and has or may have gone back.
    pub(super) async fn unless_returned(&self, id: PaymentId) -> Result<PaymentId, Error> {
        let names_a_bill = matches!(self.task, Task::Pay(bill) if bill.reference != Reference::EMPTY);
        if names_a_bill && !self.has_signed(id) {
            // It is boxed to keep the future of a bill that is simply paid small.
            Box::pin(self.check_kept(id)).await?;
        }
        Ok(id)
    }

    async fn check_kept(&self, id: PaymentId) -> Result<(), Error> {
        let unread = |error| Error::History(Arc::new(error));
        if self.wallet.payment(id).map_err(unread)?.state != PaymentState::Confirmed {
            return Ok(());
        }
        let ask = async || {
            self.wallet.not_kept(&[id].into()).await.map_err(unread)?.remove(&id).map_or(Ok(()), Err)
        };
        self.is_kept.get_or_try_init(ask).await.copied()
    }

    async fn final_payment(&self) -> Result<PaymentId, Error> {
        Ok(self.end().await?.0.expect("a bill is answered with its payment"))
    }

    /// [`Self::paid`], or else [`Error::TimedOut`] if the bill has a payment that goes on, [`Error::Unknown`] if it may have, and
    /// [`Declined::Waiting`] if it has none. A failure of the disk says nothing either way. After an error, ask the wallet for the bill anew.
    pub async fn paid_within(&self, patience: Duration) -> Result<Paid, Error> {
        self.confirmed_within(patience).await?;
        self.paid().await
    }

    /// [`Self::signed`], and then [`Self::paid_within`]. Until the bill is signed again, the time starts anew with each proof that the
    /// wallet takes in. So it outlasts reading any number of another device's receipts, but not losing to that device again and again.
    pub async fn paid_unless_stalled(&self, patience: Duration) -> Result<Paid, Error> {
        let (shared, first, mut left) = (&self.wallet.shared, self.signed().await?, patience);
        let has_moved_on = |it: &Progress| (it.end.is_some() || it.payment != Some(first)).then_some(());
        while !left.is_zero() {
            if let Ok(moved_on) = timeout(left, self.until(has_moved_on)).await {
                if let Err(error) = moved_on {
                    self.conclude(error).await?;
                }
                return self.paid_within(patience).await;
            }
            left = patience.saturating_sub(shared.state.lock().payer.stalled_for(shared.now()));
        }
        self.paid_within(left).await
    }

    /// [`Self::confirmed`], with the errors of [`Self::paid_within`].
    pub async fn confirmed_within(&self, patience: Duration) -> Result<PaymentId, Error> {
        self.unless_returned(self.final_within(patience).await?).await
    }

    /// The same for a caller with thousands of bills, which must then ask [`Wallet::not_kept`] about all their payments together.
    pub async fn final_within(&self, patience: Duration) -> Result<PaymentId, Error> {
        // A timer takes a millisecond even for no time at all, and a caller may give up on thousands of bills in turn.
        let id = if patience.is_zero() { None } else { timeout(patience, self.final_payment()).await.ok() };
        match id {
            Some(id) => id,
            None => {
                let has_ended = self.give_up(&mut self.wallet.shared.state.lock());
                match self.wallet.save().await.and(has_ended) {
                    Ok(()) => self.final_payment().await,
                    Err(error) => self.conclude(error).await,
                }
            }
        }
    }

    /// What it is waiting for, unless it has ended.
    pub fn wait(&self) -> Option<Wait> {
        self.wallet.shared.state.lock().payer.wait(self.ticket)
    }

    /// Whether the payment `id` was signed here since this began, and so is not one that the bill already had.
    pub fn has_signed(&self, id: PaymentId) -> bool {
        let remembered = self.wallet.shared.state.lock().payer.outgoing(id).copied();
        remembered
            .or_else(|| self.wallet.payment(id).ok())
            .is_some_and(|it| !it.is_adopted && it.entry >= self.entries)
    }

    /// Its open payment, if it has one.
    pub fn payment(&self) -> Option<PaymentId> {
        self.wallet.shared.state.lock().payer.following(self.ticket)
    }

    pub(super) async fn end(&self) -> Result<(Option<PaymentId>, Option<Proven>), Error> {
        let error = match self.until(|progress| progress.end.clone()).await {
            Ok((Ok(id), paid)) => return Ok((id, paid)),
            Ok((Err(declined), _)) => declined.into(),
            Err(error) => error,
        };
        Ok((Some(self.conclude(error).await?), None))
    }

    /// Waits until nothing more will be reported.
    pub(super) async fn closed(&self) {
        loop {
            let changed = self.progress.changed.notified();
            if self.progress.latest.lock().is_closed {
                return;
            }
            changed.await;
        }
    }

    /// Every failure leaves by this way. A refusal is passed on only if the bill is [unpaid](BillState::Unpaid), and a bill that
    /// turns out to be paid is no failure.
    async fn conclude(&self, error: Error) -> Result<PaymentId, Error> {
        let declined = match error {
            Error::Declined(declined) if declined.implies_unpaid() => declined,
            error => return Err(error),
        };
        // It is boxed to keep the future of a bill that is simply paid small.
        let standings = Box::pin(self.wallet.standings_of(std::slice::from_ref(&self.task), self.began));
        match standings.await?.remove(0)? {
            BillState::Paid(id) => {
                self.progress.latest.lock().end = Some((Ok(Some(id)), None));
                Ok(id)
            }
            BillState::Pending(id) => Err(Error::TimedOut { id, state: PaymentState::Pending }),
            BillState::Unknown(None) if self.wallet.shared.inquirer.passes.is_shut_out() => {
                Err(Error::ShutOut)
            }
            BillState::Unknown(rival) => {
                Err(Error::Unknown { rival, cause: self.explain(declined).await.into() })
            }
            BillState::Unpaid => Err(self.explain(declined).await),
        }
    }

    async fn until<T>(&self, reached: impl Fn(&Progress) -> Option<T>) -> Result<T, Error> {
        if let Some(failure) = &self.failure {
            return Err(Error::History(failure.clone()));
        }
        let mut left = self.wallet.patience;
        loop {
            let changed = self.progress.changed.notified();
            let look =
                |it: &Progress| reached(it).map(Ok).or_else(|| it.is_closed.then_some(Err(Error::Stopped)));
            if let Some(outcome) = look(&self.progress.latest.lock()) {
                return outcome;
            }
            if timeout(left.max(POLL), changed).await.is_err() {
                left = self.patience_left()?;
            }
        }
    }

    /// How much longer to wait. It gives the task up if no time is left, but a server that has been asked always gets its time to
    /// answer.
    fn patience_left(&self) -> Result<Duration, Error> {
        let (mut state, patience) = (self.wallet.shared.state.lock(), self.wallet.patience);
        let payer = &state.payer;
        let Some(waited) = payer.waited_in_vain(self.wallet.shared.now(), self.ticket) else {
            return Ok(patience);
        };
        let is_asking = matches!(payer.wait(self.ticket), Some(Wait::Bank | Wait::History));
        if waited >= patience && !(is_asking && waited < 2 * PATIENCE) {
            self.give_up(&mut state)?;
        }
        Ok(patience.saturating_sub(waited))
    }

    /// Withdraws the task and fails with what it was waiting for, unless it has just ended.
    fn give_up(&self, state: &mut State) -> Result<(), Error> {
        let Some(wait) = state.payer.wait(self.ticket) else { return Ok(()) };
        let payment = state.payer.following(self.ticket);
        // Whoever waits next gets the same answer, since this caller may be dropped before it has concluded.
        if payment.is_none() {
            self.progress.latest.lock().end = Some((Err(Declined::Waiting(wait)), None));
        }
        self.withdraw(state);
        Err(payment.map_or(Declined::Waiting(wait).into(), |id| Error::TimedOut {
            id,
            state: PaymentState::Pending,
        }))
    }

    fn withdraw(&self, state: &mut State) {
        state.payer.handle_withdrawn(self.ticket);
        state.callers.as_mut().map(|callers| callers.tasks.remove(&self.ticket));
    }

    async fn explain(&self, declined: Declined) -> Error {
        let state = || self.wallet.shared.state.lock();
        let cause = match declined {
            Declined::Dead(id) => match self.wallet.fate(id).await {
                Ok(Fate::Dead(proof)) => Some(Error::Dead(Box::new(proof))),
                fate => fate.err(),
            },
            Declined::Insufficient { spendable } | Declined::BankBehind { spendable } => {
                Some(self.wallet.shortfall(spendable))
            }
            Declined::NoAllowance => state().bank_failure.take(),
            Declined::NoList => state().list_failure.take(),
            Declined::Barred(reason) => {
                Some(crate::Barred { reason, is_unchecked: self.is_unchecked }.into())
            }
            _ => None,
        };
        cause.unwrap_or(declined.into())
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        let has_ended = self.progress.latest.lock().end.is_some();
        if !has_ended {
            self.withdraw(&mut self.wallet.shared.state.lock());
        }
    }
}

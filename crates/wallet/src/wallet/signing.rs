//! What a wallet does while it may not sign: it finishes its earlier payments, catches up, and asks its bank for money.
//!
//! [`WalletState`] decides what to wait for. Time decides only when to stop waiting, and then no bill has been signed.

use std::time::Duration;

use tallyline_protocol::{Amount, PaymentId, Retry, Timestamp};
use tallyline_service::{Clock, SystemClock};
use tokio::time::{Instant, sleep, timeout_at};

use super::Wallet;
use crate::inquiry::{PATIENCE, patiently};
use crate::retry::PROMISED;
use crate::{Balance, Declined, Error, POLL, Wait, WaitingBill, WalletState};

/// Counts a caller among those whose payments are not yet signed, with its ticket if it has a bill.
struct Queued<'a>(&'a Wallet, Option<u64>);

impl<'a> Queued<'a> {
    fn new(wallet: &'a Wallet, bill: WaitingBill) -> Self {
        let mut state = wallet.shared.state.lock();
        if bill.reference.as_bytes().is_empty() {
            state.handle_queued();
            return Self(wallet, None);
        }
        Self(wallet, Some(state.handle_waiting(bill)))
    }
}

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        match self.1 {
            Some(ticket) => self.0.shared.state.lock().handle_withdrawn(ticket),
            None => self.0.shared.state.lock().handle_dequeued(),
        }
        self.0.shared.changed.notify_one();
    }
}

impl Wallet {
    /// For a wallet that may be an old copy. It takes on every payment of this key that the archives know, has the
    /// validators prove that there is no other, and waits for the bank to give back what it cancelled for that.
    pub async fn restore(&self) -> Result<(), Error> {
        if self.shared.inquirer.archives().is_empty() {
            return Err(Error::NoArchive);
        }
        self.shared.state.lock().handle_restored();
        self.save().await?;
        self.reclaim().await
    }

    /// Sees that every earlier payment has its votes, cancels what dead or lost ones left behind, and waits for the bank to
    /// give that back. The next bill would do the same.
    pub async fn reclaim(&self) -> Result<(), Error> {
        patiently(|| self.ask_bank(), |error| error.retry() != Retry::No).await?;
        self.catch_up(|_| false).await?;
        self.ask_bank().await?;
        // Not what is cancelled later, or a wallet that keeps cancelling would wait for ever.
        let released = self.shared.state.lock().released();
        let is_back = |state: &mut WalletState, _| match state.unreturned(released).0 {
            0 => Ok(()),
            _ => Err(Declined::Waiting(Wait::Release)),
        };
        self.when_ready(is_back).await?;
        self.save().await
    }

    /// Asks the bank for the allowance and the archives for unknown payments, and returns the balance. It signs nothing, since
    /// a cancel could kill what another device is paying. So what is unclaimed counts as spendable: the next bill reclaims it.
    pub async fn refresh(&self) -> Result<Balance, Error> {
        self.ask_bank().await?;
        let listed = if self.is_behind() {
            Ok(patiently(|| self.ask_archives(PATIENCE), |error| error.retry() != Retry::No).await?)
        } else {
            self.ask_archives(PROMISED).await
        };
        self.save().await?;
        let balance = self.balance();
        let spendable = Amount(balance.spendable.0.saturating_add(balance.unclaimed.0));
        Ok(Balance { spendable, unchecked: listed.is_err(), ..balance })
    }

    pub(super) async fn begin_bill(
        &self,
        bill @ WaitingBill { payee, amount, reference, .. }: WaitingBill,
        decide: impl Fn(&mut WalletState, Timestamp) -> Result<PaymentId, Declined>,
    ) -> Result<PaymentId, Error> {
        // A new payment that no validator will stamp would hold its money until it was cancelled.
        if self.shared.state.lock().payment_for(payee, reference).is_none() {
            self.shared.inquirer.clears(self.account().bank, payee.bank).await?;
        }
        let queued = Queued::new(self, bill);
        let signed = self.when_ready(decide).await;
        drop(queued);
        // A batch may have signed it just as the wait ended.
        let signed = signed.or_else(|error| {
            let state = self.shared.state.lock();
            state
                .payment_for(payee, reference)
                .filter(|it| it.payment.terms.amount == amount)
                .map(|it| it.id)
                .ok_or(error)
        });
        self.save().await.and(signed)
    }

    /// Saves what `decide` signs, once it is that bill's turn.
    pub(super) async fn sign<T>(
        &self,
        decide: impl Fn(&mut WalletState, Timestamp) -> Result<T, Declined>,
    ) -> Result<T, Error> {
        let signed = self.when_ready(decide).await;
        self.save().await.and(signed)
    }

    /// Works until every point below the next bill is taken, or the wallet has learned what `is_enough`.
    pub(super) async fn catch_up(&self, is_enough: impl Fn(&WalletState) -> bool) -> Result<(), Error> {
        self.when_ready(|state, now| match state.wait(now) {
            Some(wait) if !is_enough(state) => Err(Declined::Waiting(wait)),
            _ => Ok(()),
        })
        .await
    }

    /// Takes on what the archives that answer promptly know and the wallet does not. No signing depends on it.
    pub(super) async fn look_for_news(&self) {
        if self.shared.state.lock().is_complete() {
            let _a_wallet_needs_no_archive = self.ask_archives(PROMISED).await;
        }
    }

    /// Asks `decide` until it no longer lacks its turn or money, and meanwhile works for what it lacks.
    async fn when_ready<T>(
        &self,
        decide: impl Fn(&mut WalletState, Timestamp) -> Result<T, Declined>,
    ) -> Result<T, Error> {
        let started = Instant::now();
        let (deadline, servers_deadline) = (started + self.patience, started + PATIENCE);
        let (mut asking, mut has_asked_bank, mut failure) = (None, false, None::<Error>);
        let mut listing = PROMISED;
        loop {
            let mut saved = self.saved.clone();
            saved.mark_unchanged();
            let decision = decide(&mut self.shared.state.lock(), SystemClock.now());
            let lack = match decision {
                Err(lack @ (Declined::Insufficient { .. } | Declined::Waiting(_))) => lack,
                decided => return Ok(decided?),
            };
            let now = Instant::now();
            if let Some(error) =
                failure.take_if(|error| now >= servers_deadline || error.retry() == Retry::No)
            {
                return Err(error);
            }
            let wait = match lack {
                Declined::Waiting(wait) => Some(wait),
                _ => None,
            };
            let is_late =
                if wait.is_some() { now >= deadline } else { has_asked_bank && now >= servers_deadline };
            if is_late {
                return Err(failure.unwrap_or(lack.into()));
            }
            // Whoever was asking meanwhile may have got what this lacks.
            if asking.is_none() {
                if has_asked_bank && matches!(wait, None | Some(Wait::Release)) {
                    sleep(POLL).await;
                }
                asking = match wait {
                    Some(_) => timeout_at(deadline, self.asking.lock()).await.ok(),
                    None => Some(self.asking.lock().await),
                };
                continue;
            }
            if failure.is_some() {
                sleep(POLL).await;
            }
            if matches!(wait, Some(Wait::Release | Wait::Proofs(_))) {
                self.resume_cancels();
            }
            failure = match wait {
                None | Some(Wait::Release) => {
                    let asked = self.ask_bank().await;
                    // A smaller bill need not wait for this one's money.
                    (asking, has_asked_bank) = (None, true);
                    asked
                }
                // An archive that is frozen costs a second. If the others' lists turn out short, it is given longer.
                Some(Wait::History) => self.ask_archives(std::mem::replace(&mut listing, PATIENCE)).await,
                Some(Wait::Sweep) => {
                    self.shared.state.lock().sweep(SystemClock.now())?;
                    self.save().await
                }
                Some(Wait::Payment(id) | Wait::Postdated(id)) => {
                    self.resume(id);
                    let changed = timeout_at(deadline, saved.changed()).await;
                    changed.unwrap_or(Ok(())).map_err(|_| Error::Stopped)
                }
                Some(Wait::Proofs(range)) => {
                    let listed = self.ask_archives(PATIENCE).await;
                    let dead = self.shared.state.lock().dead_in(range);
                    for id in dead {
                        for votes in self.shared.inquirer.endorsements(id).await {
                            self.shared.state.lock().handle_votes(SystemClock.now(), &votes);
                        }
                    }
                    self.shared.changed.notify_one();
                    let _either_way =
                        timeout_at(deadline.min(Instant::now() + PROMISED), saved.changed()).await;
                    listed
                }
            }
            .err();
        }
    }

    /// Has the driver take up the payment `id`, and the first time every other open one, since they are all in the way.
    fn resume(&self, id: PaymentId) {
        let state = self.shared.state.lock();
        let mut resumed = self.shared.resumed.lock();
        if !self.has_resumed.swap(true, std::sync::atomic::Ordering::Relaxed) {
            resumed.extend(state.open());
        }
        resumed.push(id);
        self.shared.changed.notify_one();
    }

    /// Has the driver take up the cancels, whose votes may be what the bank or the wallet lacks.
    fn resume_cancels(&self) {
        let state = self.shared.state.lock();
        self.shared.resumed.lock().extend(state.open_cancels());
        self.shared.changed.notify_one();
    }

    pub(super) async fn ask_bank(&self) -> Result<(), Error> {
        let (allowance, answer) = self.shared.inquirer.ask_bank(&self.account(), "").await?;
        let mut state = self.shared.state.lock();
        state.handle_allowance(allowance);
        state.handle_horizon(answer.horizon);
        state.handle_released_by_bank(SystemClock.now(), answer.released);
        self.shared.changed.notify_one();
        Ok(())
    }

    async fn ask_archives(&self, patience: Duration) -> Result<(), Error> {
        let from = self.shared.state.lock().known_up_to();
        let (payments, outcome) = self.shared.inquirer.outgoing(self.account(), from, patience).await;
        self.shared.state.lock().handle_history(payments, outcome.is_ok());
        self.shared.changed.notify_one();
        outcome
    }
}

//! What a wallet finds out before it signs: whether it is an old copy, and whether it has the money.
//!
//! A wallet that knows itself to be old signs nothing until every archive has answered. A snapshot of a whole disk gives no
//! such sign, so two things stand between it and a bill that has been paid since. The archives are asked, but only for as
//! long as the promise of one second allows. And validators refuse its first payment, whose range has normally been spent, so
//! no bill passes that payment.

use std::mem::discriminant;
use std::time::{Duration, Instant};

use tallyline_protocol::{Account, PaymentId, Reference, Retry, Timestamp};
use tallyline_service::{Clock, SystemClock};
use tokio::sync::{Mutex, MutexGuard};

use super::Wallet;
use crate::inquiry::{PATIENCE, Search, patiently};
use crate::retry::PROMISED;
use crate::{Declined, Error, POLL, WalletState};

/// What the archives have been asked since the wallet was opened. A lock is held while they are, so many bills share one question.
pub(super) struct Check {
    /// When the last brief question went unanswered, or the wallet was opened. `None` once no more are needed.
    unanswered_at: Mutex<Option<Instant>>,
    /// Whether bills may still be held back. That ends once the archives have had the time that any request gets.
    holds_back: Mutex<bool>,
}

impl Check {
    pub fn new(is_wanted: bool) -> Self {
        Self { unanswered_at: Mutex::new(is_wanted.then(Instant::now)), holds_back: Mutex::new(is_wanted) }
    }
}

impl Wallet {
    /// Takes on every payment of this key that the archives know, and sees each to its end.
    /// The wallet signs no new payment until all of them have answered.
    pub async fn restore(&self) -> Result<(), Error> {
        if self.shared.inquirer.archives().is_empty() {
            return Err(Error::NoArchive);
        }
        self.shared.state.lock().handle_restored();
        let outcome = self.catch_up().await;
        self.save().await.and(outcome)
    }

    /// Fails unless every archive lists the payments that the wallet may lack.
    pub(super) async fn catch_up(&self) -> Result<(), Error> {
        self.ask_archives(PATIENCE).await.1
    }

    pub(super) async fn begin_bill(
        &self,
        payee: Account,
        reference: Reference,
        decide: impl Fn(&mut WalletState, Timestamp) -> Result<PaymentId, Declined>,
    ) -> Result<PaymentId, Error> {
        let is_new = || self.shared.state.lock().payment_for(payee, reference).is_none();
        let is_new_bill = || !reference.as_bytes().is_empty() && is_new();
        if is_new_bill() {
            self.check().await;
        }
        // A new payment that no validator will stamp would hold its money until it was cancelled.
        if is_new() {
            self.shared.inquirer.clears(self.account().bank, payee.bank).await.map_err(Error::BankRefused)?;
        }
        self.sign(is_new_bill(), decide).await
    }

    /// Saves what `decide` signs. If that lacks money or history, it asks for them until patience runs out.
    pub(super) async fn sign(
        &self,
        is_new_bill: bool,
        decide: impl Fn(&mut WalletState, Timestamp) -> Result<PaymentId, Declined>,
    ) -> Result<PaymentId, Error> {
        let deadline = Instant::now() + PATIENCE;
        let (mut asking, mut asked_for, mut answer) = (None, None, Ok(()));
        let id = loop {
            let turn = if is_new_bill { Some(self.wait_for_turn().await?) } else { None };
            let decision = decide(&mut self.shared.state.lock(), SystemClock.now());
            drop(turn);
            let lack = match decision {
                Err(lack @ (Declined::Insufficient { .. } | Declined::NeedsRestore)) => lack,
                signed => break signed?,
            };
            if asking.is_none() {
                // Whoever was asking meanwhile may have got what this lacks.
                asking = Some(self.asking.lock().await);
                continue;
            }
            let is_late = Instant::now() >= deadline;
            match answer {
                Err(error) if is_late || Error::retry(&error) == Retry::No => return Err(error),
                Ok(()) if is_late && asked_for == Some(discriminant(&lack)) => return Err(lack.into()),
                _ if asked_for.is_some() => tokio::time::sleep(POLL).await,
                _ => {}
            }
            asked_for = Some(discriminant(&lack));
            answer = match lack {
                Declined::NeedsRestore => self.catch_up().await,
                _ => self.refresh().await.map(drop),
            };
        };
        drop(asking);
        self.save().await.map(|()| id)
    }

    /// Takes on any bills that this key has paid and the wallet does not know. It leaves a quarter of the promised time to pay in.
    async fn check(&self) {
        let wanted = Instant::now();
        let mut unanswered_at = self.check.unanswered_at.lock().await;
        if unanswered_at.is_some_and(|at| at <= wanted) && !self.shared.state.lock().is_checked() {
            let (answered, _) = self.ask_archives(PROMISED * 3 / 4).await;
            *unanswered_at = (answered == 0).then(Instant::now);
        }
    }

    /// Waits until [`WalletState::must_not_pass`] has ended, or the archives have had their full time. It fails if none of
    /// them answers, and validators say that that payment's range is taken. Sign before letting go.
    async fn wait_for_turn(&self) -> Result<MutexGuard<'_, bool>, Error> {
        let mut holds_back = self.check.holds_back.lock().await;
        let ahead = || self.shared.state.lock().must_not_pass();
        let hear_from_one = || async {
            match self.ask_archives(PATIENCE).await {
                (0, Err(error @ Error::Archive(_))) => Err(error),
                _ => Ok(()),
            }
        };
        while *holds_back && let Some(id) = ahead() {
            tokio::select! {
                fate = self.fate(id) => drop(fate?),
                heard = patiently(hear_from_one, |_| !self.courier.overlaps(id)) => match heard {
                    Err(error) if self.courier.overlaps(id) => return Err(error),
                    _ => *holds_back = false,
                },
            }
        }
        Ok(holds_back)
    }

    /// Also says how many archives answered.
    async fn ask_archives(&self, patience: Duration) -> (usize, Result<(), Error>) {
        let from = self.shared.state.lock().known_up_to();
        let search = Search::Above(self.account(), from);
        let (history, outcome) = self.shared.inquirer.history(search, Timestamp::ZERO, patience).await;
        let answered = history.answered;
        self.shared.state.lock().handle_history(from, history);
        (answered, outcome)
    }
}

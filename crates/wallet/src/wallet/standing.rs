//! Asking the archives before a bill is called unpaid, a repeated one paid, or a list whole. Any wallet may be an old copy, or one of several devices.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use tallyline_payer::{Dossier, PreparedTask, Task};
use tallyline_poll::Basis;
use tallyline_protocol::{PaymentId, Terms};
use tokio::time::{sleep, timeout};

use super::Wallet;
use super::driver::ask_returned;
use super::storage::Wanted;
use crate::history::Return;
use crate::inquiry::PATIENCE;
use crate::{Bill, BillState, Declined, Error, OutgoingPayment, Wait};

const ASK_AGAIN: Duration = Duration::from_millis(500);

/// One such question. Thousands of bills may fail together, and they share it.
#[derive(Clone, Copy)]
pub(super) struct Glance {
    began: Instant,
    ended: Instant,
    basis: Option<Basis>,
}

impl Wallet {
    /// Learns all that the account has paid, or fails with [`Error::Unchecked`]. Call it before giving a list or a sum as whole.
    pub async fn catch_up(&self) -> Result<(), Error> {
        let is_checked = self.shared.inquirer.archives().is_empty() || self.look().await?;
        self.save().await?;
        (is_checked && !self.is_behind()).then_some(()).ok_or(Error::Unchecked)
    }

    /// [`Self::payment`], but it catches up before it says that there is no such payment.
    pub async fn find(&self, id: PaymentId) -> Result<OutgoingPayment, Error> {
        if let Some(outgoing) = self.shared.payment(id)? {
            return Ok(outgoing);
        }
        let caught_up = self.catch_up().await;
        self.payment(id).or_else(|error| caught_up.and(Err(error)))
    }

    /// For confirmed payments that earlier calls or other devices have made: why each that does not count as paying its bill does
    /// not. That is [`Declined::Returned`]; or [`Declined::ReferenceTaken`] if the bill has since been paid in another amount; or
    /// [`Error::Unknown`] if too few archives can say. Every answer to a repeated bill passes through here.
    pub async fn not_kept(&self, ids: &BTreeSet<PaymentId>) -> Result<BTreeMap<PaymentId, Error>, Error> {
        if ids.is_empty() {
            return Ok(BTreeMap::new());
        }
        // Whoever repeats a bill may have heard from its payee that the money has not come.
        self.shared.hand_in().await;
        let (began, _turn) = (Instant::now(), self.questions.acquire().await.expect("it is never closed"));
        // Archives that have just started cannot say yet, so they are asked for as long as a bill waits for anything else.
        let (returned, basis) = loop {
            let (returned, basis) = self.ask_which_returned(ids).await?;
            if basis.is_some()
                || returned.len() == ids.len()
                || began.elapsed() >= self.patience
                || self.shared.inquirer.passes.is_shut_out()
            {
                break (returned, basis);
            }
            sleep(ASK_AGAIN).await;
        };
        let doubt = |id| match self.shared.inquirer.passes.is_shut_out() {
            true => Error::ShutOut,
            false => Error::Unknown {
                rival: Some(id),
                cause: Box::new(Declined::Waiting(Wait::PayBacks(id)).into()),
            },
        };
        let mut not_kept =
            BTreeMap::from_iter(ids.iter().filter(|_| basis.is_none()).map(|&id| (id, doubt(id))));
        // Whoever hears that a bill went back may pay it anew, so no other device must have done that already.
        let is_informed =
            !returned.is_empty() && self.glance(Instant::now()).await.is_some() && !self.is_behind();
        for id in returned {
            let why = match self.replacement(id).await? {
                Some(other) => Declined::ReferenceTaken(other).into(),
                None if is_informed => Declined::Returned(id).into(),
                None => doubt(id),
            };
            not_kept.insert(id, why);
        }
        Ok(not_kept)
    }

    /// As [`Self::returned`], but one payment needs only one question.
    async fn ask_which_returned(
        &self,
        ids: &BTreeSet<PaymentId>,
    ) -> Result<(BTreeSet<PaymentId>, Option<Basis>), Error> {
        let Some(&id) = ids.first().filter(|_| ids.len() == 1) else { return self.returned(ids).await };
        Ok(match ask_returned(self.shared.clone(), self.payment(id)?.payment.terms).await {
            Some(Return::Whole) => ([id].into(), None),
            Some(Return::NotWhole(basis)) => ([].into(), Some(basis)),
            None => Default::default(),
        })
    }

    /// Another payment for the same bill that is not dead, and is not known to have gone back.
    async fn replacement(&self, id: PaymentId) -> Result<Option<PaymentId>, Error> {
        let Terms { payee, reference, .. } = self.payment(id)?.payment.terms;
        let dossier = Dossier::of(payee, &reference);
        let alive = self
            .shared
            .recalling(Wanted::Dossiers(dossier.as_slice()), |state, _| state.payer.payments_in(dossier))?;
        for other in alive.into_iter().filter(|it| it.id != id) {
            if other.state.is_open()
                || ask_returned(self.shared.clone(), other.payment.terms).await != Some(Return::Whole)
            {
                return Ok(Some(other.id));
            }
        }
        Ok(None)
    }

    /// Where each of some thousands of bills stands, by what the archives have said `since` then. It signs nothing, and leaves it to
    /// [`Self::not_kept`] whether a payment has gone back.
    pub async fn standings(
        &self,
        bills: &[Bill],
        since: Instant,
    ) -> Result<Vec<Result<BillState, Declined>>, Error> {
        self.standings_of(&Vec::from_iter(bills.iter().copied().map(Task::Pay)), since).await
    }

    pub(super) async fn standings_of(
        &self,
        tasks: &[Task],
        since: Instant,
    ) -> Result<Vec<Result<BillState, Declined>>, Error> {
        let prepared =
            Vec::from_iter(tasks.iter().map(|task| PreparedTask::new(self.network(), task.clone())));
        let dossiers = Vec::from_iter(prepared.iter().flat_map(PreparedTask::dossiers).copied());
        let judge = |basis| {
            self.shared.recalling(Wanted::Dossiers(&dossiers), |state, now| {
                Vec::from_iter(tasks.iter().map(|task| state.payer.standing(now, task, basis)))
            })
        };
        let mut standings = judge(None)?;
        if standings.contains(&Ok(BillState::Unknown(None))) {
            standings = judge(self.glance(since).await)?;
        }
        self.save().await.map(|()| standings)
    }

    /// Given if a majority of the archives have listed the account's payments, lately and `since` then.
    async fn glance(&self, since: Instant) -> Option<Basis> {
        if let basis @ Some(_) = Basis::without_archives(&self.shared.inquirer.archives()) {
            return basis;
        }
        let mut last = self.shared.glance.lock().await;
        if let Some(glance) = last.filter(|it| it.began >= since && it.ended.elapsed() < PATIENCE) {
            return glance.basis;
        }
        let began = self.shared.state.lock().begin_look();
        let look = super::Pending::new(self, Task::Look);
        let _ended = timeout(PATIENCE, look.closed()).await;
        let basis = self.shared.state.lock().basis_since(began);
        *last = Some(Glance { began, ended: Instant::now(), basis });
        basis
    }
}

//! Opening payment requests, and learning how they end.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tallyline_link::Backoff;
use tallyline_protocol::{
    Account, Allowance, Amount, Network, PayBack, PaymentRequest, Reference, Timestamp,
};
use tallyline_service::api::client::CallError;
use tallyline_service::{Clock, SystemClock};
use tokio::task::spawn_blocking;

use super::history::Archives;
use super::outcome::{Disposition, Holdup, Opened, RequestState};
use super::request_files::RequestFiles;
use super::shared_wallet::SharedWallet;
use crate::inquiry::PATIENCE;
use crate::retry::PROMISED;
use crate::{Declined, Error, Inquirer, POLL, Paid, Refund, Wait, Wallet};

/// A till's payment requests. Any number of processes may use them at once.
///
/// A request ends only when the validators have confirmed its keep, so it needs the account's [wallet](Self::use_wallet).
#[derive(Clone)]
pub struct Requests {
    network: Arc<Network>,
    account: Account,
    pub(super) files: Arc<RequestFiles>,
    pub(super) wallet: Arc<SharedWallet>,
    archives: Arc<Archives>,
    inquirer: Arc<Inquirer>,
    /// By the references of the requests that are held up.
    holdups: Arc<Mutex<BTreeMap<Vec<u8>, Holdup>>>,
    /// Requests that are opened from then on are fresh.
    started_at: Timestamp,
}

impl Requests {
    /// The requests of the till of `account` under `folder`.
    pub fn new(folder: impl AsRef<Path>, network: Arc<Network>, account: Account) -> Self {
        let files = Arc::new(RequestFiles::new(super::home(folder.as_ref(), &network, account)));
        let archives = Arc::new(Archives::new(network.clone(), account));
        let inquirer = Arc::new(Inquirer::new(network.clone()));
        Self {
            network,
            account,
            files,
            wallet: Arc::default(),
            archives,
            inquirer,
            holdups: Arc::default(),
            started_at: SystemClock.now(),
        }
    }

    /// `open` gives the account's wallet, which is kept only while it is needed. Only the first call counts.
    pub fn use_wallet<F>(&self, open: impl Fn() -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<Wallet, Error>> + Send + 'static,
    {
        self.wallet.open.get_or_init(|| Box::new(move || Box::pin(open())));
    }

    /// From now on, writes each request under `folder` too, which should be on another disk. Then either folder can be
    /// lost or put back from a backup, and no request is forgotten. Only the till's own folder remembers this, so say it
    /// again after that is lost. It blocks.
    pub fn mirror_to(&self, folder: &Path) -> Result<(), Error> {
        self.files.set_mirror(folder)
    }

    /// Opens a request, durably. Opening the same `label` again gives the first. Its reference is the label and an ending that
    /// no payer can guess. The bank must have said, now or before, that the account is open.
    ///
    /// A label and an amount name one sale for as long as the account lasts. A till that has lost the request opens it with the
    /// same reference, and comes to the same outcome.
    pub async fn open(
        &self,
        amount: Amount,
        label: &str,
        expires_in: Duration,
    ) -> Result<PaymentRequest, Error> {
        let first = match self.find(label).await {
            Err(Error::UnknownRequest) => {
                let nonce = PaymentRequest::nonce(&self.secret().await?, amount, label);
                let (reference, opened_at) =
                    (PaymentRequest::reference_for(label, nonce)?, SystemClock.now());
                let expires_at = opened_at + expires_in;
                PaymentRequest { payee: self.account, amount, reference, expires_at }.checked()?;
                let new =
                    Opened { reference, amount, opened_at, expires_at, candidates: Vec::new(), keep: None };
                let stem = PaymentRequest::stem(&reference).expect("it was just made").to_vec();
                self.request(&self.on_disk(move |it| it.files.insert(&stem, new)).await?)
            }
            first => first?,
        };
        if first.amount == amount { Ok(first) } else { Err(Error::RequestTaken(first.amount)) }
    }

    /// The request that has this label, or this very reference.
    pub async fn find(&self, label: &str) -> Result<PaymentRequest, Error> {
        let (whole, like) = (Reference::new(label.as_bytes()), PaymentRequest::reference_for(label, [0; _])?);
        let found = self.on_disk(move |it| {
            let stem = PaymentRequest::stem(&like).expect("it was just made");
            match whole.map(|reference| it.change(reference, |opened| opened.clone())).transpose()?.flatten()
            {
                None if it.files.has(stem)? => it.files.update(stem, |opened| opened.clone()),
                found => Ok(found),
            }
        });
        Ok(self.request(&found.await?.ok_or(Error::UnknownRequest)?))
    }

    /// Where a request stands now. This may ask the archives and the wallet.
    pub async fn state(&self, reference: Reference) -> Result<RequestState, Error> {
        Ok(self.advance(reference, true).await?.0)
    }

    /// What kept a request from ending when this till last tried. Each new reason is also logged as a warning.
    pub fn holdup(&self, reference: Reference) -> Option<Holdup> {
        self.holdups.lock().get(reference.as_bytes()).cloned()
    }

    /// Waits until a request is no longer open.
    pub async fn outcome(&self, reference: Reference) -> Result<RequestState, Error> {
        let (mut backoff, mut is_first) = (Backoff::new(), true);
        loop {
            match self.advance(reference, std::mem::take(&mut is_first)).await? {
                (RequestState::Open, true) => backoff.wait().await,
                (RequestState::Open, false) => tokio::time::sleep(POLL).await,
                (outcome, _) => return Ok(outcome),
            }
        }
    }

    /// What a payment is to the till. If its request has not ended, this tries to end it. If it names none, this may ask the bank.
    pub async fn disposition(&self, paid: &Paid) -> Result<Disposition, Error> {
        Ok(match self.decide(paid).await? {
            Disposition::Unrequested if !self.stays(paid).await => Disposition::Doubtful,
            disposition => disposition,
        })
    }

    /// Whether the bank has ruled out that it pays this payment back. Both times that are compared are some payment's own
    /// `issued_at`, so it does not matter whose clock is wrong.
    async fn stays(&self, paid: &Paid) -> bool {
        let Ok(until) = self.paid_back_until().await else { return false };
        Some(paid.receipt.payment().terms.issued_at) > until || self.inquirer.credit(paid).await.is_ok()
    }

    /// The latest `issued_at` of a payment that can have gone back. The bank is asked only until it has once answered.
    pub(super) async fn paid_back_until(&self) -> Result<Option<Timestamp>, Error> {
        match self.on_disk(|it| Ok(it.files.paid_back_until())).await? {
            Some(until) => Ok(until),
            None => Ok(self.ask_bank().await?.1),
        }
    }

    async fn ask_bank(&self) -> Result<(Allowance, Option<Timestamp>), Error> {
        let (allowance, state) = self.inquirer.ask_bank(&self.account, "").await?;
        let until = state.paid_back_until;
        // If it cannot be saved, the bank is asked again.
        _ = self.on_disk(move |it| it.files.set_paid_back_until(until)).await;
        Ok((allowance, until))
    }

    /// What a payment is to the request that it names, if any, which this tries to end.
    pub(super) async fn decide(&self, paid: &Paid) -> Result<Disposition, Error> {
        if self.look(paid).await? == Disposition::Undecided {
            self.state(paid.receipt.payment().terms.reference).await?;
        }
        self.look(paid).await
    }

    /// The pay-back that a payment is owed, if any. It fails while that is undecided.
    pub async fn pay_back(&self, paid: &Paid) -> Result<Option<Refund>, Error> {
        match self.look(paid).await? {
            Disposition::Undecided => Err(Error::Undecided(paid.confirmation.id())),
            it => Ok(it.is_paid_back().then_some(Refund { amount: None, number: Some(PayBack::AUTOMATIC) })),
        }
    }

    /// The till has no request that `paid` names, but may have lost it, and be given it again.
    pub(super) async fn note_unrequested(&self, paid: &Paid) -> Result<(), Error> {
        let reference = paid.receipt.payment().terms.reference;
        if PaymentRequest::stem(&reference).is_none() {
            return Ok(());
        }
        self.on_disk(move |it| it.files.note_unrequested(reference)).await
    }

    /// Shows a payment to the request that it names, if any. It blocks.
    pub(super) fn take(&self, paid: &Paid) -> Result<Disposition, Error> {
        let terms = paid.receipt.payment().terms;
        let take = |opened: &mut Opened| {
            // Another process may have ended it.
            if opened.state() != RequestState::Open {
                self.archives.forget(opened);
            }
            opened.handle_payment(self.network.quorum(), paid)
        };
        let is_ours = terms.payee == self.account && !terms.is_self_payment();
        let taken = if is_ours { self.change(terms.reference, take)? } else { None };
        Ok(taken.unwrap_or(Disposition::Unrequested))
    }

    async fn look(&self, paid: &Paid) -> Result<Disposition, Error> {
        let paid = paid.clone();
        self.on_disk(move |it| it.take(&paid)).await
    }

    /// Also says whether it asked the network. Before the expiry it asks about an unpaid request only if `is_curious`.
    async fn advance(&self, reference: Reference, is_curious: bool) -> Result<(RequestState, bool), Error> {
        let (mut findings, mut has_asked) = (Vec::new(), false);
        loop {
            let opened = self.with(reference, |opened| opened.clone()).await?;
            let now = SystemClock.now();
            let is_over = now >= opened.expires_at;
            if opened.state() != RequestState::Open {
                self.holdups.lock().remove(reference.as_bytes());
                self.archives.forget(&opened);
                return Ok((opened.state(), false));
            } else if let Some(proposal) = opened.proposal(now, &findings) {
                // The wallet has saved its keep. After a crash here, it gives the same one again.
                match self.wallet.with(async move |wallet| wallet.keep(proposal).await).await {
                    Ok(keep) => self.with(reference, move |opened| opened.keep = Some(keep)).await?,
                    Err(Error::Declined(Declined::Returned(_))) => {
                        self.with(reference, move |opened| opened.handle_returned(proposal)).await?
                    }
                    Err(error) => {
                        let holdup = match error {
                            Error::Bank(_)
                            | Error::NoBank
                            | Error::Declined(
                                Declined::Waiting(Wait::Release) | Declined::Insufficient { .. },
                            ) => Holdup::Bank,
                            _ => Holdup::Keep,
                        };
                        self.report(reference, holdup(error.to_string()));
                        return Ok((self.with(reference, |opened| opened.state()).await?, true));
                    }
                }
            } else if !has_asked && (is_curious || is_over || opened.keep.is_some()) {
                let up_to = if is_over && opened.keep.is_none() { opened.end() } else { Timestamp::ZERO };
                // A fresh request is nearly always new, and a customer is waiting to see it.
                let is_fresh = !is_over && opened.opened_at >= self.started_at;
                let shown =
                    self.archives.ask(&opened, up_to, if is_fresh { PROMISED } else { PATIENCE }).await;
                let quorum = self.network.quorum();
                let take = move |opened: &mut Opened| {
                    opened.handle_findings(quorum, &shown);
                    shown
                };
                (findings, has_asked) = (self.with(reference, take).await?, true);
            } else {
                opened.holdup(now, &findings).into_iter().for_each(|it| self.report(reference, it));
                return Ok((RequestState::Open, has_asked));
            }
        }
    }

    fn report(&self, reference: Reference, holdup: Holdup) {
        if self.holdups.lock().insert(reference.as_bytes().to_vec(), holdup.clone()).as_ref() != Some(&holdup)
        {
            tracing::warn!("the request {reference:?} is still open: {holdup}");
        }
    }

    /// What nonces are made from, once the bank has said that the account is open. It would pay back whatever came before.
    async fn secret(&self) -> Result<[u8; 32], Error> {
        if let Some(secret) = self.on_disk(|it| Ok(it.files.secret())).await? {
            return Ok(secret);
        }
        match self.ask_bank().await {
            Ok((allowance, _)) => {
                let secret =
                    self.wallet.with(async move |it| it.prepare_for_requests(allowance).await).await?;
                self.on_disk(move |it| it.files.set_secret(secret)).await.map(|()| secret)
            }
            Err(Error::Bank(CallError::Refused(problem))) if problem.code == "unknown_account" => {
                Err(Error::NotOpened)
            }
            Err(Error::Bank(error)) => Err(Error::NotKnownOpen(error)),
            Err(error) => Err(error),
        }
    }

    fn request(&self, &Opened { amount, reference, expires_at, .. }: &Opened) -> PaymentRequest {
        PaymentRequest { payee: self.account, amount, reference, expires_at }
    }

    /// Changes the request with just this reference, if there is one. It blocks.
    fn change<T>(
        &self,
        reference: Reference,
        change: impl FnOnce(&mut Opened) -> T,
    ) -> Result<Option<T>, Error> {
        match PaymentRequest::stem(&reference) {
            Some(stem) if self.files.has(stem)? => self
                .files
                .update(stem, |opened| opened.as_mut().filter(|it| it.reference == reference).map(change)),
            _ => Ok(None),
        }
    }

    async fn with<T: Send + 'static>(
        &self,
        reference: Reference,
        change: impl FnOnce(&mut Opened) -> T + Send + 'static,
    ) -> Result<T, Error> {
        self.on_disk(move |it| it.change(reference, change)).await?.ok_or(Error::UnknownRequest)
    }

    async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Self) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let requests = self.clone();
        spawn_blocking(move || work(&requests)).await.map_err(|_| Error::TillStopped)?
    }
}

//! Opening payment requests, and learning how they end.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use tallyline_link::Backoff;
use tallyline_protocol::{
    Account, Amount, Network, PayBack, PaymentId, PaymentRequest, Reference, Timestamp,
};
use tallyline_service::api::client::CallError;
use tallyline_service::{Clock, SystemClock};
use tokio::task::spawn_blocking;

use super::history::Archives;
use super::outcome::{Disposition, Opened, RequestState, Run};
use super::request_files::RequestFiles;
use super::shared_wallet::SharedWallet;
use crate::{Declined, Error, Inquirer, POLL, Paid, Refund, Wallet};

/// A till's payment requests. Any number of processes may use them at once.
///
/// While the [`super::Till`] has run ever since a request was opened, a timely receipt alone pays it. Any other end needs the
/// archives, and some need the [wallet](Self::use_wallet).
#[derive(Clone)]
pub struct Requests {
    network: Arc<Network>,
    account: Account,
    pub(super) files: Arc<RequestFiles>,
    pub(super) wallet: Arc<SharedWallet>,
    archives: Arc<Archives>,
    /// Whatever an old disk lacks happened before this.
    started_at: Timestamp,
}

impl Requests {
    /// The requests of the till of `account` under `folder`.
    pub fn new(folder: impl AsRef<Path>, network: Arc<Network>, account: Account) -> Self {
        let files = Arc::new(RequestFiles { home: super::home(folder.as_ref(), &network, account) });
        let archives = Arc::new(Archives { network: network.clone(), account, http: Default::default() });
        Self { network, account, files, wallet: Arc::default(), archives, started_at: SystemClock.now() }
    }

    /// `open` gives the account's wallet, which is kept only while it is needed. Without it, a request is undecided wherever a
    /// run on a lost disk may have paid back its payment. Only the first call counts.
    pub fn use_wallet<F>(&self, open: impl Fn() -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<Wallet, Error>> + Send + 'static,
    {
        self.wallet.open.get_or_init(|| Box::new(move || Box::pin(open())));
    }

    /// From now on, writes each request under `folder` too, which should be on another disk. Then either folder can be
    /// lost or put back from a backup, and no outcome changes. Only the till's own folder remembers this, so say it
    /// again after that is lost. It blocks.
    pub fn mirror_to(&self, folder: &Path) -> Result<(), Error> {
        self.files.set_mirror(folder)
    }

    /// Opens a request, durably. Opening the same `label` again gives the first. Its reference is the label and a random
    /// ending, so that no earlier payment can name it. The bank must have said, now or before, that the account is open.
    pub async fn open(
        &self,
        amount: Amount,
        label: &str,
        expires_in: Duration,
    ) -> Result<PaymentRequest, Error> {
        let reference = PaymentRequest::reference_for(label, rand::random())?;
        let first = match self.find(label).await {
            Err(Error::UnknownRequest) => {
                self.require_open_account().await?;
                let opened_at = SystemClock.now();
                let expires_at = opened_at + expires_in;
                PaymentRequest { payee: self.account, amount, reference, expires_at }.checked()?;
                let new = move |run| Opened {
                    reference,
                    amount,
                    opened_at,
                    expires_at,
                    state: RequestState::Open,
                    run,
                    is_copy: false,
                    has_expired_unwatched: false,
                    candidates: Vec::new(),
                    replacements: 0,
                };
                let stem = PaymentRequest::stem(&reference).expect("it was just made").to_vec();
                let insert =
                    move |opened: &mut Option<Opened>, run| opened.get_or_insert_with(|| new(run)).clone();
                self.request(&self.on_disk(move |it| it.files.update(&stem, insert)).await?)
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
            match whole
                .map(|reference| it.change(reference, |opened, _| opened.clone()))
                .transpose()?
                .flatten()
            {
                None if it.files.has(stem)? => it.files.update(stem, |opened, _| opened.clone()),
                found => Ok(found),
            }
        });
        Ok(self.request(&found.await?.ok_or(Error::UnknownRequest)?))
    }

    /// Where a request stands now. This may ask the archives and the wallet.
    pub async fn state(&self, reference: Reference) -> Result<RequestState, Error> {
        Ok(self.advance(reference, true).await?.0)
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

    /// The payments that may have paid a request, and wait for it to be [settled](Self::settle).
    pub async fn undecided_payments(&self, reference: Reference) -> Result<Vec<PaymentId>, Error> {
        let opened = self.with(reference, |opened, _| opened.clone()).await?;
        let waits = !opened.has_ended() || opened.has_expired_unwatched;
        Ok(opened.kept().iter().filter(|_| waits).map(|it| it.id).collect())
    }

    /// Ends what is undecided, on the merchant's word: the sale was made for the payment `paid_by`, or there was none.
    /// The till then pays back the request's other payments.
    pub async fn settle(
        &self,
        reference: Reference,
        paid_by: Option<PaymentId>,
    ) -> Result<RequestState, Error> {
        let opened = self.with(reference, |opened, _| opened.clone()).await?;
        let findings = self.archives.ask(&opened, Timestamp::ZERO).await;
        let (quorum, now) = (self.network.quorum(), SystemClock.now());
        let settle = move |opened: &mut Opened, _| {
            opened.handle_findings(quorum, &findings);
            opened.handle_settlement(now, paid_by).then_some(opened.state).ok_or(Error::CannotSettle)
        };
        self.with(reference, settle).await?
    }

    /// What a payment is to the till. It asks the archives only if its request is open and has to.
    pub async fn disposition(&self, paid: &Paid) -> Result<Disposition, Error> {
        let look = async || {
            let paid = paid.clone();
            self.on_disk(move |it| it.take(&paid)).await
        };
        match look().await? {
            (Disposition::Undecided, Some(RequestState::Open)) => {
                self.state(paid.receipt.payment().terms.reference).await?;
                Ok(look().await?.0)
            }
            (disposition, _) => Ok(disposition),
        }
    }

    /// The pay-back that a payment is owed, if any. It fails while that is undecided.
    pub async fn pay_back(&self, paid: &Paid) -> Result<Option<Refund>, Error> {
        let (id, paid) = (paid.confirmation.id(), paid.clone());
        let unless_returned = match self.on_disk(move |it| it.take(&paid)).await? {
            (Disposition::Undecided, _) => return Err(Error::Undecided(id)),
            (Disposition::Duplicate, Some(RequestState::Paid(kept))) => Some(kept),
            (disposition, _) if disposition.is_paid_back() => None,
            _ => return Ok(None),
        };
        Ok(Some(Refund { amount: None, number: Some(PayBack::AUTOMATIC), unless_returned }))
    }

    /// Says that the till's folder is from a backup. A till notices copied files by itself, but not a snapshot of a whole
    /// disk. It blocks.
    pub fn mark_restored(&self) -> Result<(), Error> {
        self.files.mark_copies()
    }

    /// Shows a payment to the request that it names, if any, and gives that request's state too. It blocks.
    pub(super) fn take(&self, paid: &Paid) -> Result<(Disposition, Option<RequestState>), Error> {
        let terms = paid.receipt.payment().terms;
        let take = |opened: &mut Opened, run| {
            (opened.handle_payment(self.network.quorum(), SystemClock.now(), run, paid), Some(opened.state))
        };
        let is_ours = terms.payee == self.account && !terms.is_self_payment();
        let taken = if is_ours { self.change(terms.reference, take)? } else { None };
        Ok(taken.unwrap_or((Disposition::Unrequested, None)))
    }

    /// The wallet shows that an earlier run of the till made `paid` the sale: it has that payment's keep, or else has paid back
    /// the one that this run took for it, `returned`.
    pub(super) async fn replace(&self, returned: Option<PaymentId>, paid: &Paid) -> Result<(), Error> {
        let state = RequestState::Paid(paid.confirmation.id());
        let replace = move |opened: &mut Opened, _| {
            if opened.state != state && returned.is_none_or(|id| opened.state == RequestState::Paid(id)) {
                (opened.state, opened.has_expired_unwatched) = (state, false);
                opened.replacements += 1;
            }
        };
        self.with(paid.receipt.payment().terms.reference, replace).await
    }

    /// Also says whether it asked the archives. Before the expiry it asks about an unpaid request only if `is_curious`.
    async fn advance(&self, reference: Reference, is_curious: bool) -> Result<(RequestState, bool), Error> {
        let (opened, is_watched) =
            self.with(reference, |opened, run| (opened.clone(), opened.is_watched(run))).await?;
        let (started_at, asked_at) = (self.started_at, SystemClock.now());
        let may_have_news = is_curious && !is_watched && opened.opened_at < started_at;
        if opened.has_ended()
            || !(asked_at >= opened.expires_at || may_have_news || !opened.kept().is_empty())
        {
            return Ok((opened.state, false));
        }
        let findings = self.archives.ask(&opened, opened.wants_up_to(started_at, asked_at)).await;
        let (quorum, has_wallet) = (self.network.quorum(), self.wallet.open.get().is_some());
        let decide = move |opened: &mut Opened, run| {
            opened.handle_findings(quorum, &findings);
            let claim = opened.decide(run, started_at, asked_at, &findings);
            match claim {
                Some(id) if has_wallet => opened.handle_claim(id),
                Some(_) => opened.state = RequestState::Undecided,
                None => {}
            }
            let listed = findings.payments.into_iter().find(|it| Some(it.confirmation.id()) == claim);
            (opened.state, claim.filter(|_| has_wallet), listed)
        };
        let (state, claim, listed) = self.with(reference, decide).await?;
        let Some(id) = claim else { return Ok((state, true)) };
        // A bank credits only what an archive lists, so until then the wallet could not act on it.
        let Some(paid) = listed else { return Ok((state, true)) };
        let keep = match async { self.wallet.get().await?.keep(&paid).await }.await {
            Ok(keep) => Some(keep),
            Err(Error::Declined(Declined::Returned(_))) => None,
            Err(error) => {
                tracing::warn!(%id, %error, "a payment is not recorded as a sale yet");
                return Ok((state, true));
            }
        };
        let finish = move |opened: &mut Opened, _| {
            opened.handle_keep(id, keep);
            (opened.state, true)
        };
        self.with(reference, finish).await
    }

    /// A bank pays back whatever comes to an account that it has not opened.
    async fn require_open_account(&self) -> Result<(), Error> {
        if self.on_disk(|it| Ok(it.files.is_account_open())).await? {
            return Ok(());
        }
        match Inquirer::new(self.network.clone()).allowance(&self.account).await {
            Ok(_) => self.on_disk(|it| it.files.set_account_open()).await,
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
        change: impl FnOnce(&mut Opened, Option<Run>) -> T,
    ) -> Result<Option<T>, Error> {
        match PaymentRequest::stem(&reference) {
            Some(stem) if self.files.has(stem)? => self.files.update(stem, |opened, run| {
                opened.as_mut().filter(|it| it.reference == reference).map(|it| change(it, run))
            }),
            _ => Ok(None),
        }
    }

    async fn with<T: Send + 'static>(
        &self,
        reference: Reference,
        change: impl FnOnce(&mut Opened, Option<Run>) -> T + Send + 'static,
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

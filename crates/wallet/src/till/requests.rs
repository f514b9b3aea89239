//! Opening payment requests, and learning how they end.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use tallyline_link::Backoff;
use tallyline_protocol::{
    Account, Amount, Applicant, Fit, Network, PaymentRequest, Reference, RequestError, RequestReference,
    Timestamp, pasted,
};
use tallyline_service::amendments::Amendments;
use tallyline_service::api::client::CallError;
use tallyline_service::{Clock, Passes, SystemClock};
use tokio::sync::{Notify, OnceCell};
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::Terminal;
use super::archives::{Archives, Findings, Holdup, Question};
use super::order::{Order, RequestState, Returned};
use super::order_files::OrderFiles;
use super::shared_wallet::SharedWallet;
use crate::inquiry::PATIENCE;
use crate::retry::PROMISED;
use crate::{Error, Inquirer, PASS_FILE, POLL, Wallet};

/// A till's payment requests. Any number of processes may use them at once, and any number of tills may share an account.
///
/// They need the account's request secret, from its [wallet](Self::use_wallet) or as a [terminal](Self::use_secret).
#[derive(Clone)]
pub struct Requests {
    pub(super) account: Account,
    pub(super) files: Arc<OrderFiles>,
    pub(super) wallet: Arc<SharedWallet>,
    pub(super) archives: Arc<Archives>,
    pub(super) inquirer: Arc<Inquirer>,
    pub(super) started_at: Timestamp,
    secret: Arc<OnceCell<[u8; 32]>>,
    /// The secret, once it has been found on the disk, which shows that the account is open.
    saved_secret: Arc<Mutex<Option<[u8; 32]>>>,
    /// See [`Self::paid_back_until`]. Each taking that names no request needs it, so it is read from the disk only once.
    paid_back_until: Arc<OnceLock<Option<Timestamp>>>,
    /// Wakes those who wait for outcomes when a till in this process has taken payments.
    pub(super) taken: Arc<Notify>,
    /// By the references of the requests that are held up.
    holdups: Arc<Mutex<BTreeMap<Vec<u8>, Holdup>>>,
}

impl Requests {
    /// The requests of the till of `account` under `folder`.
    pub fn new(folder: impl AsRef<Path>, network: Arc<Network>, account: Account) -> Self {
        Self::knowing(&folder, Amendments::open(&network, folder.as_ref()), account)
    }

    /// The same, given the amendments that are saved in `folder`.
    pub(super) fn knowing(folder: impl AsRef<Path>, amendments: Amendments, account: Account) -> Self {
        let network = amendments.network();
        let (home, wallet) =
            (super::home(folder.as_ref(), &network, account), Arc::<SharedWallet>::default());
        let (file, own) = (Some(home.join(PASS_FILE)), wallet.clone());
        let passes =
            Passes::of_account_later(network.clone(), account, file, move || own.clone().applicant())
                .shunning_removed(amendments.clone());
        Self {
            account,
            files: Arc::new(OrderFiles::new(home)),
            wallet,
            archives: Arc::new(Archives::new(network.clone(), account, passes.clone())),
            inquirer: Arc::new(Inquirer::knowing(amendments).showing(passes)),
            started_at: SystemClock.now(),
            secret: Arc::default(),
            saved_secret: Arc::default(),
            paid_back_until: Arc::default(),
            taken: Arc::default(),
            holdups: Arc::default(),
        }
    }

    /// `open` gives the account's wallet, which is kept only while it is needed. Only the first call counts.
    pub fn use_wallet<F>(&self, open: impl Fn() -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<Wallet, Error>> + Send + 'static,
    {
        self.wallet.open.get_or_init(|| Box::new(move || Box::pin(open())));
    }

    /// Makes this till a terminal, which needs no wallet and no bank, with the secret from [`Self::terminal`]. It blocks.
    pub fn use_secret(&self, request_secret: [u8; 32]) -> Result<(), Error> {
        if self.files.secret() != Some(request_secret) {
            self.files.set_secret(request_secret)?;
        }
        *self.saved_secret.lock() = Some(request_secret);
        Ok(())
    }

    /// Has the till get its passes to a closed network without the wallet, as a [terminal](Terminal::applicant) must. Only the
    /// first call counts.
    pub fn use_applicant(&self, applicant: Applicant) {
        self.wallet.applicant.get_or_init(|| applicant);
    }

    /// Makes this till that terminal, with its secret, its warrant and its first pass. It blocks.
    pub fn use_terminal(&self, terminal: &Terminal) -> Result<(), Error> {
        self.use_applicant(terminal.applicant());
        terminal.pass.into_iter().for_each(|pass| self.inquirer.passes.adopt(pass));
        self.use_secret(terminal.request_secret)
    }

    /// What a terminal of this account needs. The bank must have said, now or before, that the account is open, since it
    /// pays back whatever comes earlier.
    pub async fn terminal(&self) -> Result<Terminal, Error> {
        let (account, request_secret) = (self.account, self.secret_once_open().await?);
        let warrant = match self.wallet.applicant.get().filter(|_| self.wallet.open.get().is_none()) {
            Some(terminal) => terminal.warrant(),
            None => self.wallet.with(async |wallet| Ok(wallet.appoint(&request_secret).warrant())).await?,
        };
        let issue = async { self.inquirer.passes.issue(self.inquirer.http().await?).await };
        let pass = if self.inquirer.network().is_closed() { issue.await.map_err(Error::Bank)? } else { None };
        Ok(Terminal { account, request_secret, warrant, pass })
    }

    async fn secret_once_open(&self) -> Result<[u8; 32], Error> {
        let mut saved = *self.saved_secret.lock();
        if saved.is_none() {
            saved = self.on_disk(|files| Ok(files.secret())).await?;
        }
        if let Some(request_secret) = saved {
            self.saved_secret.lock().get_or_insert(request_secret);
            return Ok(request_secret);
        }
        self.paid_back_until().await.map_err(|error| match error {
            Error::Bank(CallError::Refused(problem)) if problem.code == "unknown_account" => Error::NotOpened,
            Error::Bank(error) => Error::NotKnownOpen(error),
            error => error,
        })?;
        let request_secret = self.secret().await?;
        self.on_disk(move |files| files.set_secret(request_secret)).await?;
        Ok(request_secret)
    }

    /// Opens a request, durably. Opening the same `label` again gives the same request. A label and an amount name one
    /// order for as long as the account lasts, at all of its tills.
    pub async fn open(
        &self,
        amount: Amount,
        label: &str,
        expires_in: Duration,
    ) -> Result<PaymentRequest, Error> {
        self.open_as(amount, label, SystemClock.now() + expires_in, expires_in, false).await
    }

    /// Opens the request that can be paid in the `lifetime` before `expires_at`. The same arguments give the same request at
    /// any till, even one that has lost its disk. Another expiry asks anew for the same order.
    pub async fn open_until(
        &self,
        amount: Amount,
        label: &str,
        expires_at: Timestamp,
        lifetime: Duration,
    ) -> Result<PaymentRequest, Error> {
        let left = expires_at.since(SystemClock.now());
        if left > lifetime {
            return Err(Error::LifetimeTooShort(left.as_secs() + 1));
        }
        self.open_as(amount, label, expires_at, lifetime, true).await
    }

    /// The request with this very reference, or else the latest one with this label.
    pub async fn find(&self, label: &str) -> Result<PaymentRequest, Error> {
        if let Some((request, _)) = self.find_old(label).await? {
            return Ok(request);
        }
        let label = pasted::label(label);
        if let Some(reference) = Reference::new(label.as_bytes()) {
            match self.read(reference).await {
                Err(Error::UnknownRequest) => {}
                found => return Ok(found?.0),
            }
        }
        let stem = RequestReference::stem_of(&label);
        let latest = self.files.orders.read(&stem).await?.latest();
        Ok(self.read(latest.ok_or(Error::UnknownRequest)?).await?.0)
    }

    /// Gives up a request's sale, durably, and returns [`RequestState::GivenUp`]. If it has ended otherwise, it returns
    /// how, and changes nothing. Only this till knows, so ask no other about the same label.
    ///
    /// A till cannot tell a restart from an old disk, which may have forgotten a payment. So this fails with
    /// [`Error::MayBePaid`] unless a majority of the archives answers, and has caught up to when the till started.
    pub async fn give_up(&self, reference: Reference) -> Result<RequestState, Error> {
        let (request, order) = self.read(reference).await?;
        let (state, verdict) = match order.state(&request) {
            RequestState::Open => self.learn(request, &order, false, self.started_at, PATIENCE).await?,
            ended => return Ok(ended),
        };
        if state != RequestState::Open {
            return Ok(state);
        }
        verdict.map_err(|_| Error::MayBePaid)?;
        let give_up = |order: &mut Order| {
            order.give_up();
            Ok(())
        };
        Ok(self.files.orders.update(&key(&reference)?, give_up).await?.state(&request))
    }

    /// Where a request stands by what the till has heard so far. It asks nobody.
    pub async fn known_state(&self, reference: Reference) -> Result<RequestState, Error> {
        self.read(reference).await.map(|(request, order)| order.state(&request))
    }

    /// Where a request stands now. This asks the archives, so it needs no till to be running.
    pub async fn state(&self, reference: Reference) -> Result<RequestState, Error> {
        self.ask(reference, PATIENCE).await
    }

    /// How much of the payment that paid a request has gone back, as of the last [`Self::state`].
    pub async fn returned(&self, reference: Reference) -> Result<Amount, Error> {
        let (request, order) = self.read(reference).await?;
        Ok(if let RequestState::Paid(id) = order.state(&request) { order.returned(id) } else { Amount(0) })
    }

    /// What kept a request from ending when this till last tried. Each new reason is also logged as a warning.
    pub fn holdup(&self, reference: Reference) -> Option<Holdup> {
        self.holdups.lock().get(reference.as_bytes()).copied()
    }

    /// Waits until a request is no longer open. Before its expiry, only a running till brings news of a payment.
    pub async fn outcome(&self, reference: Reference) -> Result<RequestState, Error> {
        let (request, order) = self.read(reference).await?;
        let mut state = order.state(&request);
        let from_the_till = async {
            while state == RequestState::Open {
                let _or_another_process_runs_the_till = timeout(POLL, self.taken.notified()).await;
                state = self.read(reference).await?.1.state(&request);
            }
            Ok(state)
        };
        let outcome = tokio::select! {
            biased;
            outcome = from_the_till => outcome,
            outcome = self.ask_until_ended(&request) => outcome,
        };
        self.holdups.lock().remove(reference.as_bytes());
        outcome
    }

    /// What nonces are made from. It is enough to judge payments by, even before the bank has answered.
    pub(super) async fn secret(&self) -> Result<[u8; 32], Error> {
        let fetch = async || match self.on_disk(|files| Ok(files.secret())).await? {
            Some(secret) => Ok(secret),
            None => self.wallet.with(async |wallet| Ok(wallet.request_secret())).await,
        };
        self.secret.get_or_try_init(fetch).await.copied()
    }

    /// The latest `issued_at` of a payment that the bank can have paid back. The bank is asked only until it has once answered.
    pub(super) async fn paid_back_until(&self) -> Result<Option<Timestamp>, Error> {
        if let Some(&until) = self.paid_back_until.get() {
            return Ok(until);
        }
        if let Some(until) = self.on_disk(|files| Ok(files.paid_back_until())).await? {
            return Ok(*self.paid_back_until.get_or_init(|| until));
        }
        let until = self.inquirer.ask_bank(&self.account, "").await?.1.paid_back_until;
        // If it cannot be saved, the bank is asked again.
        _ = self.on_disk(move |files| files.set_paid_back_until(until)).await;
        Ok(until)
    }

    pub(super) async fn on_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&OrderFiles) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let files = self.files.clone();
        spawn_blocking(move || work(&files)).await.map_err(|_| Error::TillStopped)?
    }

    async fn open_as(
        &self,
        amount: Amount,
        label: &str,
        expires_at: Timestamp,
        lifetime: Duration,
        is_exact: bool,
    ) -> Result<PaymentRequest, Error> {
        let held = self.find_old(label).await?;
        if let Some((old, ref order)) = held {
            if old.amount != amount {
                return Err(Error::RequestTaken(old.amount));
            }
            if !is_exact || order.state(&old) != RequestState::Expired {
                return Ok(old);
            }
        }
        let secret = self.secret_once_open().await?;
        let former =
            held.map_or_else(|| RequestReference::old(&secret, amount, label), |(old, _)| old.reference);
        let label = pasted::label(label);
        let lifetime_s = u32::try_from(lifetime.as_micros().div_ceil(1_000_000).max(1))
            .map_err(|_| RequestError::Malformed("expires_at"))?;
        let new = PaymentRequest::new(&secret, self.account, amount, &label, expires_at, lifetime_s)?;
        let stem = RequestReference::stem_of(&label);
        let reference = self.files.open(&stem, new, is_exact, former).await?;
        Ok(PaymentRequest::named(self.account, amount, reference).expect("a till made the reference"))
    }

    /// The request of format 1 with this label, unless the label has been opened anew. That format took a label just as it was given.
    async fn find_old(&self, given: &str) -> Result<Option<(PaymentRequest, Order)>, Error> {
        let (label, orders) = (pasted::label(given), &self.files.orders);
        let mut old = orders.read(&Order::old_key(given)).await?.latest();
        if old.is_none() && label != given {
            old = orders.read(&Order::old_key(&label)).await?.latest();
        }
        match old {
            Some(old) if orders.read(&RequestReference::stem_of(&label)).await?.latest().is_none() => {
                self.read(old).await.map(Some)
            }
            _ => Ok(None),
        }
    }

    async fn ask_until_ended(&self, request: &PaymentRequest) -> Result<RequestState, Error> {
        let (mut backoff, mut patience) = (Backoff::new(), PATIENCE);
        loop {
            let asked_at = Instant::now();
            match self.ask(request.reference, patience).await? {
                RequestState::Open => {}
                outcome => return Ok(outcome),
            }
            // Wait twice as long next time, so that slow archives cannot keep a request open for good.
            if asked_at.elapsed() >= patience {
                patience *= 2;
            }
            backoff.wait().await;
            while SystemClock.now() < request.expires_at {
                sleep(POLL).await;
            }
        }
    }

    async fn ask(&self, reference: Reference, patience: Duration) -> Result<RequestState, Error> {
        let (request, order) = self.read(reference).await?;
        let is_over = order.state(&request) == RequestState::Open && SystemClock.now() >= request.expires_at;
        // Before the expiry, wait only briefly: there is nearly always no news, and a customer is waiting.
        let patience = if is_over { patience } else { PROMISED };
        let (state, verdict) = self.learn(request, &order, is_over, Timestamp(0), patience).await?;
        self.report(reference, verdict.err().filter(|_| is_over && state == RequestState::Open));
        Ok(state)
    }

    /// Puts a [`Question`] to the archives, and saves what they show. Returns the new state and their [verdict](Findings::verdict).
    async fn learn(
        &self,
        request: PaymentRequest,
        order: &Order,
        is_over: bool,
        up_to: Timestamp,
        patience: Duration,
    ) -> Result<(RequestState, Result<bool, Holdup>), Error> {
        let (reference, secret) = (request.reference, self.secret().await?);
        let question = Question { request: &request, order, secret: &secret, is_over, up_to, patience };
        let Findings { payments, verdict } = self.archives.ask(&question).await;
        let learn = move |order: &mut Order| {
            let shown =
                Vec::from_iter(payments.iter().map(|it| (it.confirmation.id(), it.receipt.payment().terms)));
            for &(id, ref terms) in &shown {
                match Returned::of(id, terms) {
                    Some(returned) => order.handle_return(returned),
                    None => {
                        let fit = order
                            .old_fit(id, terms)
                            .unwrap_or_else(|| Fit::of(&secret, &request.payee, terms));
                        order.handle_payment(id, terms, fit);
                    }
                }
            }
            if verdict.is_ok() {
                order.handle_history(&shown);
            }
            if verdict == Ok(true) {
                order.handle_expired(&reference);
            }
            Ok(())
        };
        Ok((self.files.orders.update(&key(&reference)?, learn).await?.state(&request), verdict))
    }

    fn report(&self, reference: Reference, holdup: Option<Holdup>) {
        let mut holdups = self.holdups.lock();
        let Some(holdup) = holdup else {
            holdups.remove(reference.as_bytes());
            return;
        };
        if holdups.insert(reference.as_bytes().to_vec(), holdup) != Some(holdup) {
            tracing::warn!("the request {reference:?} is still open: {holdup}");
        }
    }

    /// A request that this till has opened, and its order.
    async fn read(&self, reference: Reference) -> Result<(PaymentRequest, Order), Error> {
        let order = self.files.orders.read(&key(&reference)?).await?;
        let expires_at = RequestReference::parse(&reference).map(|it| it.expires_at).or(order.old_expiry());
        let request = order.amount_of(&reference).zip(expires_at);
        let request = request.map(|(amount, expires_at)| PaymentRequest {
            payee: self.account,
            amount,
            reference,
            expires_at,
        });
        Ok((request.ok_or(Error::UnknownRequest)?, order))
    }
}

fn key(reference: &Reference) -> Result<Cow<'_, str>, Error> {
    Order::key_of(reference).ok_or(Error::UnknownRequest)
}

//! A key, its log and a courier, behind one handle. The [`Payer`] inside makes every decision.

mod driver;
mod handing_in;
mod history;
mod paying;
mod pending;
mod progress;
mod returns;
mod shared;
mod sieve;
mod standing;
pub(crate) mod storage;
mod turnstile;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use driver::Driver;
use handing_in::HandingIn;
use parking_lot::Mutex;
pub use paying::Foreseen;
pub use pending::Pending;
use shared::{Shared, State};
use storage::{Storage, Wanted};
use tallyline_passes::Passes;
use tallyline_payer::{Dossier, Entry, Payer, Task};
use tallyline_protocol::{
    Account, Amount, Applicant, BankIndex, BankRefusal, Network, PaymentId, PaymentRequest, SecretKey, Terms,
    Timestamp, random, wire,
};
use tallyline_service::amendments::Amendments;
use tallyline_store::Log;
use tokio::sync::{Notify, Semaphore, watch};
use tokio::time::timeout_at;
use tokio_util::task::AbortOnDropHandle;

use crate::inquiry::{Inquirer, patiently};
use crate::queue::WorkQueue;
use crate::{
    Balance, Courier, CourierOptions, Declined, Error, Identity, OutgoingPayment, PASS_FILE, Paid, Route,
};

const MAX_QUESTIONS: usize = 16;

/// An account's wallet. Its clones share one state, and may have many payments in flight.
///
/// Dropping a future, or the wallet, or killing the process never loses a payment: what was saved is sent
/// again, as the same bytes, when the wallet is next opened.
#[derive(Clone)]
pub struct Wallet {
    shared: Arc<Shared>,
    patience: Duration,
    key: Arc<SecretKey>,
    /// Limits how many repeated bills ask the archives at once, so that each gets its whole patience.
    questions: Arc<Semaphore>,
    _driver: Arc<AbortOnDropHandle<()>>,
    _refreshing: Arc<AbortOnDropHandle<()>>,
    courier: Courier,
}

/// How a wallet reaches the network.
#[derive(Clone)]
pub struct WalletOptions {
    /// The ways to the validators, which are all kept connected and share the payments. Without any, one of the network file's gateways at a
    /// time, and an archive or the validators themselves while none of those answers.
    pub routes: Vec<Route>,
    /// Whether to send unsettled payments again on opening. Turn it off to cancel one.
    pub resume: bool,
    /// How long a bill waits for its turn: for earlier payments to end, or for the wallet to catch up. After that it
    /// fails, with [`Declined::Waiting`] if it is unpaid. The time starts anew with each receipt, so a history of any length is read.
    pub patience: Duration,
}

impl Default for WalletOptions {
    fn default() -> Self {
        Self { routes: Vec::new(), resume: true, patience: Duration::from_secs(30) }
    }
}

impl Wallet {
    /// Makes a wallet in `folder` for a key that has never paid. For any other key, put its key file in an
    /// empty folder and open that: the wallet restores itself.
    pub fn create(folder: impl AsRef<Path>, bank: BankIndex, key: &SecretKey) -> Result<Account, Error> {
        let identity = Identity { bank, key: key.clone(), address: None };
        identity.save(folder.as_ref())?;
        Self::create_in(&mut storage::open(folder.as_ref())?).map(|()| identity.account())
    }

    /// Makes an empty log that of a key which has never paid, for [`Self::open_with`].
    pub fn create_in(log: &mut Log) -> Result<(), Error> {
        Ok(crate::disk::write(log, [(wire::encode(&Entry::Behind(false)), [])].into_iter())?)
    }

    /// Makes a wallet in `folder` for a new key of an existing account. It can spend once the bank has installed that key, and
    /// first learns from the archives what the account has paid.
    pub fn create_for(folder: impl AsRef<Path>, account: Account, key: &SecretKey) -> Result<(), Error> {
        Ok(Identity { bank: account.bank, key: key.clone(), address: Some(account) }.save(folder.as_ref())?)
    }

    /// The account of the wallet in `folder`, which may be in use.
    pub fn account_in(folder: impl AsRef<Path>) -> Result<Account, Error> {
        Ok(Identity::load(folder.as_ref())?.account())
    }

    /// Opens the wallet in `folder`, and keeps every other process out of it. It waits a moment for one that has it open.
    pub async fn open(
        folder: impl AsRef<Path>,
        network: Arc<Network>,
        options: WalletOptions,
    ) -> Result<Self, Error> {
        let identity = Identity::load(folder.as_ref())?;
        tallyline_store::DataFolder::Wallet.claim(folder.as_ref()).map_err(Error::Folder)?;
        let log = turnstile::enter(folder.as_ref()).await?;
        Self::open_with(folder, (identity, log), network, options)
    }

    /// Opens a wallet whose key and log the caller keeps, with only its notes in `folder`, which must exist. The caller answers for what
    /// [`Self::open`] checks: that nobody else has the log open, and that it is no old copy. Needs a Tokio runtime.
    pub fn open_with(
        folder: impl AsRef<Path>,
        (identity, log): (Identity, Log),
        network: Arc<Network>,
        options: WalletOptions,
    ) -> Result<Self, Error> {
        let amendments = Amendments::of_client(&network, folder.as_ref());
        let network = amendments.network();
        let (account, key) = (identity.account(), Arc::new(identity.key.clone()));
        let mut payer = Payer::new(network.clone(), account, identity.key);
        let folder = std::path::absolute(folder).map_err(tallyline_store::Error::from)?;
        let storage = Storage::load(&folder, network.clone(), log.reader(), &mut payer)?;
        if log.next() == 0 {
            payer.handle_doubt();
        }
        let bypasses_gateways = options.routes.iter().any(|route| matches!(route, Route::Direct(_)));
        let (progress, saved) = watch::channel(log.next());
        let last_resort = options.routes.is_empty();
        let routes = if last_resort { Route::gateways(&network) } else { options.routes };
        // The payer bounds the payments in flight.
        let (seed, max_in_flight) = (random::value(), usize::MAX);
        let delivery = CourierOptions {
            seed,
            max_in_flight,
            stop_on_overlaps: false,
            last_resort,
            tells_overdue: true,
            ..Default::default()
        };
        let courier = match last_resort {
            true => Courier::remembering(network.clone(), routes, delivery, folder.join("handshake-ms")),
            false => Courier::start(network.clone(), routes, delivery),
        };
        courier.0.shun_removed(amendments.clone());
        let connecting = courier.0.clone();
        let signer = key.clone();
        let applicant = move || std::future::ready(Ok(Applicant::of_signer(account, &signer)));
        let passes =
            Passes::of_account_later(network.clone(), account, Some(folder.join(PASS_FILE)), applicant)
                .shunning_removed(amendments.clone());
        let handing_in = HandingIn::open(&folder, &payer, bypasses_gateways);
        if !handing_in.is_checkup_due() {
            passes.handle_checkup();
        }
        let shared = Arc::new(Shared {
            filed: watch::Sender::new(storage.filed()?),
            inquirer: Arc::new(Inquirer::knowing(amendments.clone()).showing(passes)),
            handing_in,
            saved,
            is_asking_bank: watch::Sender::new(false),
            network,
            account,
            folder,
            storage,
            state: Mutex::new(State::new(payer)),
            changed: Notify::new(),
            glance: Default::default(),
            started: Instant::now(),
        });
        if options.resume {
            shared.tell(|state, now| state.payer.handle_resume(now));
        }
        shared.resume_handing_in(log.next());
        let driver = tokio::spawn(Driver::new(shared.clone(), courier, progress).run(log));
        Ok(Self {
            shared,
            patience: options.patience,
            key,
            questions: Arc::new(Semaphore::new(MAX_QUESTIONS)),
            _refreshing: AbortOnDropHandle::new(tokio::spawn(amendments.refresh())).into(),
            _driver: AbortOnDropHandle::new(driver).into(),
            courier: connecting,
        })
    }

    /// Asks the bank for the allowance and the archives for other devices' payments, and returns the balance. It signs nothing.
    pub async fn refresh(&self) -> Result<Balance, Error> {
        match self.read_balance().await? {
            (balance, true) => Ok(balance),
            _ => Ok(self.read_balance().await?.0),
        }
    }

    /// Counts the money that had come in before the archives were asked, less all that they show to have gone out. A later limit may
    /// rest on a cancel or follow a payment that they did not show, and would give a balance that the account never had.
    /// It also says whether there is no sign that the bank has raised the limit meanwhile.
    async fn read_balance(&self) -> Result<(Balance, bool), Error> {
        let limit = |payer: &Payer| payer.allowance().map_or(0, |it| it.limit.0);
        let asked = self.hear_bank(true).await;
        let earlier = limit(&self.shared.state.lock().payer);
        let is_checked = self.look().await?;
        asked?;
        self.refusal_by_bank().map_or(Ok(()), Err)?;
        let balance = {
            let payer = &self.shared.state.lock().payer;
            if !is_checked && payer.is_history_lost() {
                return Err(Declined::HistoryLost.into());
            }
            let (balance, rise) = (payer.balance(), limit(payer).saturating_sub(earlier));
            let spendable = Amount(balance.spendable.0.saturating_sub(rise));
            let unchecked = !is_checked || payer.is_behind();
            let is_current = rise == 0 && balance.returning.0 == 0;
            (
                Balance { spendable, unclaimed: balance.unclaimed.min(spendable), unchecked, ..balance },
                is_current,
            )
        };
        self.save().await.map(|()| balance)
    }

    /// Asks only the bank for the allowance. That may lack the latest credits, so use [`Self::refresh`] to show a balance.
    pub async fn ask_bank(&self) -> Result<(), Error> {
        self.hear_bank(false).await
    }

    async fn hear_bank(&self, fresh: bool) -> Result<(), Error> {
        let answer = driver::account(&self.shared, fresh).await?;
        self.shared.tell(|state, _| state.payer.handle_account(answer, fresh));
        Ok(())
    }

    /// Asks the archives for the time, which corrects [`Self::date`] if the machine's clock is fast.
    pub async fn ask_the_time(&self) {
        if let Some(time) = self.shared.inquirer.time().await {
            self.shared.tell(|state, now| state.payer.handle_time(now, time));
        }
    }

    /// The time by which it dates payments: the machine's, unless the network has shown that to be wrong.
    pub fn date(&self) -> Timestamp {
        self.shared.state.lock().payer.date(self.shared.now())
    }

    /// Learns what the archives know of the account's payments, and says whether a majority showed all that was paid before the call.
    /// It signs nothing.
    pub async fn look(&self) -> Result<bool, Error> {
        let began = self.shared.state.lock().begin_look();
        // Set no time limit: the task ends by itself, and a long history may take any time to read.
        Pending::new(&Self { patience: Duration::MAX, ..self.clone() }, Task::Look).end().await?;
        Ok(self.shared.state.lock().basis_since(began).is_some())
    }

    /// For a wallet that may be an old copy. It takes on every payment of this key that the archives know, has the
    /// validators show that there is no later one, and waits for the bank to give back what it cancelled for that.
    pub async fn restore(&self) -> Result<(), Error> {
        if self.shared.inquirer.archives().is_empty() {
            return Err(Error::NoArchive);
        }
        self.shared.tell(|state, _| state.payer.handle_doubt());
        self.look().await?;
        Pending::new(self, Task::Restore).end().await.map(drop)
    }

    /// Sees every payment to its end, cancels what dead or lost ones left behind, and waits for the bank to give that back.
    /// The next bill would do the same.
    pub async fn reclaim(&self) -> Result<(), Error> {
        Pending::new(self, Task::Reclaim).end().await.map(drop)
    }

    /// The receipt of anyone's payment, from the archives.
    pub async fn fetch_receipt(&self, id: PaymentId) -> Result<Paid, Error> {
        let fetch = || async { self.shared.inquirer.receipt(id).await?.ok_or(Error::NoReceipt(id)) };
        patiently(fetch, |error| matches!(error, Error::NoReceipt(_) | Error::Archive(_))).await
    }

    /// Asks the archives whether the payment `id` is waiting because of an amendment, such as its bank's suspension.
    pub async fn bank_refusal(&self, id: PaymentId) -> Option<BankRefusal> {
        let Terms { payer, payee, .. } = self.payment(id).ok()?.payment.terms;
        self.shared.inquirer.learn_amendments().await;
        self.shared
            .inquirer
            .clears(payer.bank, payee.bank)
            .await
            .err()
            .map(|it| it.reason)
            .or_else(|| self.reported_refusal(id))
    }

    /// Why a gateway last said that validators refuse an open payment, such as that its bank is at its limit on outflow. That is no
    /// proof: the payment may still be confirmed, or have been already. Only [`Self::cancel`] or its deadline ends it otherwise.
    pub fn reported_refusal(&self, id: PaymentId) -> Option<BankRefusal> {
        self.shared.state.lock().barred.get(&id).copied()
    }

    /// Offers every archive the receipts and releases that it lacks, and says whether each had them within `patience`. Call it when a payee
    /// says that a final payment has not arrived. What is left goes at the next opening. Before an ordinary exit, [`Self::linger`] is enough.
    pub async fn hand_over_receipts(&self, patience: Duration) -> bool {
        self.shared.hand_in().await;
        self.finish_errands(patience, patience).await
    }

    /// Waits for the question to the bank, the proofs that are owed, and the canvass, if there are any. It leaves after `hurry` if the bank
    /// has answered and some archive has the proofs, and else after `patience`. For proofs that only an earlier launch came to owe,
    /// it waits for a second archive only once a day. Says whether every archive has what it is owed.
    pub async fn finish_errands(&self, patience: Duration, hurry: Duration) -> bool {
        let (shared, began) = (&self.shared, tokio::time::Instant::now());
        let [leave_at, give_up_at] =
            [hurry, patience].map(|it| began + it.min(Duration::from_secs(u32::MAX.into())));
        let hand_in = async || {
            let Some((entries, queues)) = shared.handing_in.queues() else { return true };
            let leave_at = if shared.handing_in.is_pressing() { leave_at } else { began };
            let is_done = timeout_at(give_up_at, WorkQueue::try_each(&queues, leave_at)).await == Ok(true);
            if is_done {
                shared.blocking(move |it| it.note_paid(entries)).await;
            }
            is_done
        };
        // The bank's answer may show that more is owed.
        let hear_bank = async {
            let mut is_asking = shared.is_asking_bank.subscribe();
            let was_asking = *is_asking.borrow();
            let answered = async { is_asking.wait_for(|it| !it).await.is_ok() && self.save().await.is_ok() };
            was_asking && timeout_at(give_up_at, answered).await == Ok(true)
        };
        let (is_done, has_heard) = tokio::join!(hand_in(), hear_bank);
        let is_done = if has_heard { hand_in().await } else { is_done };
        _ = timeout_at(leave_at, shared.inquirer.amendments.canvassed()).await;
        is_done
    }

    /// The balance as of the last word from the bank.
    pub fn balance(&self) -> Balance {
        self.shared.state.lock().payer.balance()
    }

    /// Whether the wallet knows that it may lack payments of its key, as an old copy does until it is [restored](Self::restore).
    pub fn is_behind(&self) -> bool {
        self.shared.state.lock().payer.is_behind()
    }

    /// All of [`Self::history`], in the order of the line.
    pub fn payments(&self) -> Result<Vec<OutgoingPayment>, Error> {
        let mut payments = self.history().collect::<Result<Vec<_>, _>>()?;
        payments.sort_by_cached_key(|it| {
            (!it.is_inherited(), it.payment.terms.offset, it.payment.terms.issued_at)
        });
        Ok(payments)
    }

    /// The payments that validators have yet to end, in the order of the line.
    pub fn open_payments(&self) -> Vec<OutgoingPayment> {
        let mut payments = self.shared.state.lock().payer.payments();
        payments.retain(|it| it.state.is_open() && !it.is_inherited());
        payments
    }

    /// One payment of any age, or [`Declined::Unknown`].
    pub fn payment(&self, id: PaymentId) -> Result<OutgoingPayment, Error> {
        Ok(self.shared.payment(id)?.ok_or(Declined::Unknown(id))?)
    }

    /// The error for a bill of more than `spendable`, by the bank's last answer. It names the daily limit only if that is what
    /// stands in the way, and says that the money is lacking only if the bank lacks no credit.
    pub fn shortfall(&self, spendable: Amount) -> Error {
        let state = self.shared.state.lock();
        match (state.daily_limit, state.payer.balance().horizon) {
            (Some(daily_limit), _) => Error::DailyLimit { spendable, daily_limit },
            (None, Some(_)) => Declined::BankBehind { spendable }.into(),
            (None, None) => Declined::Insufficient { spendable }.into(),
        }
    }

    /// Why the bank, when it last answered, let this key spend nothing.
    pub fn refusal_by_bank(&self) -> Option<Declined> {
        self.shared.state.lock().payer.refusal_by_bank()
    }

    /// The wallet's network.
    pub fn network(&self) -> &Network {
        &self.shared.network
    }

    /// The wallet's account.
    pub fn account(&self) -> Account {
        self.shared.account
    }

    /// The sum of the confirmed pay-backs of a payment to this account. Call [`Self::look`] first to learn other devices'.
    pub fn paid_back(&self, original: &Terms) -> Result<Amount, Error> {
        let dossier = Dossier::pay_backs(original.payer, original.id(self.network()));
        self.shared.recalling(Wanted::Dossiers(&[dossier]), |state, _| state.payer.paid_back(original))
    }

    /// Drops this handle, and waits until every other has gone and the folder can be opened again. Dropping is as safe, but a
    /// program that exits at once after many payments may leave work for the next opening.
    pub async fn close(self) {
        let (entries, mut filed, mut saved) =
            (*self.shared.saved.borrow(), self.shared.filed.subscribe(), self.shared.saved.clone());
        tokio::select! {
            _ = filed.wait_for(|&filed| filed + driver::MAX_UNFILED_AT_REST > entries) => {}
            _stopped = saved.wait_for(|_| false) => {}
        }
        drop(self);
        while filed.changed().await.is_ok() {}
    }

    /// Waits until the wallet must be opened again, since it can save no more or its index is damaged.
    pub async fn failure(&self) -> Error {
        let mut saved = self.shared.saved.clone();
        tokio::select! {
            _closed = saved.wait_for(|_| false) => Error::Stopped,
            damage = self.shared.storage.index.damage() => damage,
        }
    }

    /// Connects to a gateway, so that the next payment waits for one round trip and not for three. Opening the wallet begins that too, so call this
    /// when the payer opens the scanner in an app that has been running. It says whether there is a link, after two seconds at most.
    pub async fn connect(&self) -> bool {
        self.courier.connect().await
    }

    /// What a till makes its requests' references from. It cannot spend.
    pub fn request_secret(&self) -> [u8; 32] {
        PaymentRequest::secret(&self.key)
    }

    /// What gets the account's passes for a till that has this request secret.
    pub(crate) fn appoint(&self, request_secret: &[u8; 32]) -> Applicant {
        Applicant::appointed(self.account(), &self.key, request_secret)
    }

    /// Whether anybody waits to open it.
    pub(crate) fn is_awaited(&self) -> bool {
        turnstile::is_awaited(&self.shared.folder)
    }

    pub(crate) fn folder(&self) -> &Path {
        &self.shared.folder
    }

    /// Waits until all that the wallet has decided so far is durable.
    async fn save(&self) -> Result<(), Error> {
        let entries = self.shared.tell(|state, _| state.payer.entries());
        self.shared
            .saved
            .clone()
            .wait_for(|&saved| saved >= entries)
            .await
            .map(drop)
            .map_err(|_| Error::Stopped)
    }
}

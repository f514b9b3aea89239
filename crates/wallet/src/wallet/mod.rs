//! A key, its durable state and a courier, behind one handle.

mod driver;
mod signing;
mod storage;
mod turnstile;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use driver::{Driver, Shared};
use parking_lot::Mutex;
use tallyline_protocol::{
    Account, Amount, BankIndex, BankRefusal, Keep, Network, PaymentId, PaymentRequest, Reference, SecretKey,
    Terms, wire,
};
use tallyline_service::{Clock, SystemClock};
use tallyline_store::LogReader;
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::inquiry::{Finding, Inquirer, patiently};
use crate::queue::{Source, WorkQueue};
use crate::state::Planned;
use crate::{
    Balance, Courier, CourierOptions, Declined, Entry, Error, Fate, Identity, OutgoingPayment, Paid,
    PaymentState, Refund, Route, Wait, WaitingBill, WalletState,
};

/// An account's wallet. Its clones share one state, and may have many payments in flight.
///
/// Dropping a future, or the wallet, or killing the process never loses a payment: what was saved is sent
/// again, as the same bytes, when the wallet is next opened.
#[derive(Clone)]
pub struct Wallet {
    shared: Arc<Shared>,
    log: LogReader,
    saved: watch::Receiver<u64>,
    patience: Duration,
    /// Whether the driver has been given the payments that were open when the wallet was opened.
    has_resumed: Arc<AtomicBool>,
    forwarding: Arc<Vec<WorkQueue>>,
    /// Held by the first of the callers that wait, so that they go in order and share its questions.
    asking: Arc<tokio::sync::Mutex<()>>,
    _driver: Arc<AbortOnDropHandle<()>>,
}

/// How a wallet reaches the network.
#[derive(Clone)]
pub struct WalletOptions {
    /// The ways to the validators. Without any, the network file's gateways, and the validators themselves while none of those answers.
    pub routes: Vec<Route>,
    /// Whether to send unsettled payments again on opening. Turn it off to cancel one.
    pub resume: bool,
    /// How long a bill waits for its turn: for the votes of earlier payments, or for the wallet to catch up. After that it
    /// fails with [`Declined::Waiting`], and has not been signed.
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
        let identity = Identity { bank, key: key.clone() };
        identity.save(folder.as_ref())?;
        let mut log = storage::open(folder.as_ref())?;
        log.append(&wire::encode(&Entry::Complete(true)), &[])?;
        log.sync()?;
        Ok(identity.account())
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
        let mut state = WalletState::new(network.clone(), Identity::load(folder.as_ref())?);
        let log = turnstile::enter(folder.as_ref()).await?;
        storage::replay(&log.reader(), &network, &mut state)?;
        state.handle_opened();
        let last_resort = options.routes.is_empty();
        let routes = if last_resort { Route::gateways(&network) } else { options.routes };
        // The state bounds the payments in flight.
        let (seed, max_in_flight) = (tallyline_protocol::random::value(), usize::MAX);
        let delivery = CourierOptions {
            seed,
            max_in_flight,
            stop_on_overlaps: false,
            last_resort,
            ..Default::default()
        };
        let courier = Courier::start(network.clone(), routes, delivery);
        let shared = Arc::new(Shared {
            inquirer: Arc::new(Inquirer::remembering(network.clone(), folder.as_ref())),
            network,
            folder: std::path::absolute(folder).map_err(tallyline_store::Error::from)?,
            resumed: Mutex::new(if options.resume { state.open() } else { Vec::new() }),
            state: Mutex::new(state),
            waiting: Mutex::new(Some(Default::default())),
            changed: Notify::new(),
        });
        let (progress, saved) = watch::channel(log.next());
        let forwarding = {
            let (log, network) = (log.reader(), shared.network.clone());
            let receipt =
                move |number| Ok(storage::receipt(&log, &network, number)?.map(|it| (it, Source::Network)));
            WorkQueue::forwarding(
                &shared.folder,
                &shared.inquirer,
                &saved,
                |done| Some(done.to_string()),
                receipt,
            )
        };
        Ok(Self {
            forwarding: Arc::new(forwarding),
            log: log.reader(),
            saved,
            patience: options.patience,
            has_resumed: Arc::new(options.resume.into()),
            asking: Arc::default(),
            _driver: AbortOnDropHandle::new(tokio::spawn(
                Driver::new(shared.clone(), courier, progress).run(log),
            ))
            .into(),
            shared,
        })
    }

    /// Pays, and waits for the receipt for as long as it takes. See [`Self::begin`].
    pub async fn pay(&self, payee: Account, amount: Amount, reference: Reference) -> Result<Paid, Error> {
        self.receipt(self.begin(payee, amount, reference).await?).await
    }

    /// Signs and saves a payment, and starts sending it. An error other than [`Error::Stopped`] means that
    /// it was not signed. It first waits for the votes of earlier payments, for [`WalletOptions::patience`] at most.
    ///
    /// Give each bill a reference. Paying the same payee and reference again then gives the first payment and
    /// makes no second, unless the first is dead. Bills that wait together go together, once the first of them
    /// has its receipt.
    pub async fn begin(
        &self,
        payee: Account,
        amount: Amount,
        reference: Reference,
    ) -> Result<PaymentId, Error> {
        let bill = WaitingBill { payee, amount, reference, expires_at: None };
        self.begin_bill(bill, |state, now| state.pay(now, payee, amount, reference)).await
    }

    /// As [`Self::begin`], for a till's request. It is refused once that has expired, unless it had begun before.
    pub async fn begin_request(&self, request: &PaymentRequest) -> Result<PaymentId, Error> {
        // An old copy would say that nothing was paid.
        if SystemClock.now() >= request.expires_at {
            self.look_for_news().await;
        }
        let &PaymentRequest { payee, amount, reference, expires_at, .. } = request;
        let bill = WaitingBill { payee, amount, reference, expires_at: Some(expires_at) };
        self.begin_bill(bill, |state, now| state.pay_request(now, request)).await
    }

    /// As [`Self::begin`], for paying back all or part of a payment to this account, once the bank has credited it.
    /// It does not wait for money that it lacks.
    pub async fn begin_refund(&self, original: &Paid, refund: Refund) -> Result<PaymentId, Error> {
        let terms = original.receipt.payment().terms;
        if terms.payee != self.account() || !terms.can_be_paid_back() {
            return Err(Declined::NotRefundable.into());
        }
        self.await_credit(original).await?;
        // An old copy would give it the number of a refund that it has lost, and take that one for this.
        if refund.number.is_none() {
            self.look_for_news().await;
        }
        // Every later bill and keep would wait for the votes of a payment that no validator will stamp.
        let clears = self.shared.inquirer.clears(terms.payee.bank, terms.payer.bank).await;
        let decide = |state: &mut WalletState, now| {
            if let (Err(refusal), Planned::New(..)) = (clears, state.plan_pay_back(now, &terms, refund)?) {
                return Ok(Err(Error::from(refusal)));
            }
            match state.pay_back(now, &terms, refund) {
                // A till that waited here would keep other programs out of the wallet.
                Err(lack @ Declined::Insufficient { .. }) => Ok(Err(lack.into())),
                signed => signed.map(Ok),
            }
        };
        // The allowance may lack what the wallet has cancelled. One answer says what the bank still owes, and the next
        // brings that if it was given back meanwhile.
        for _ in 0..2 {
            match self.sign(decide).await? {
                Err(Error::Declined(Declined::Insufficient { .. }))
                    if self.shared.state.lock().released().0 > 0 => {}
                decided => return decided,
            }
            self.ask_bank().await?;
        }
        self.sign(decide).await?
    }

    /// Has the validators record how a request ends, and returns its confirmed keep. That is `proposal`, unless some copy of the
    /// wallet came first. It fails with [`Declined::Returned`] if the proposed sale has been paid back.
    pub(crate) async fn keep(&self, proposal: Keep) -> Result<Keep, Error> {
        let mut dead = Vec::new();
        loop {
            let confirm = |state: &mut WalletState, now| {
                let id = state.keep(now, proposal, &dead)?;
                let is_confirmed = state.outgoing(id).is_some_and(|it| it.state == PaymentState::Confirmed);
                if is_confirmed { Ok(id) } else { Err(Declined::Waiting(Wait::Payment(id))) }
            };
            let payment = |id| self.payment(id).expect("a wallet forgets no payment").payment;
            let (first, second) = match self.sign(confirm).await {
                Err(Error::Declined(Declined::Tied(first, second))) => (first, second),
                id => return Ok(Keep::from_terms(&payment(id?).terms).expect("it is a keep")),
            };
            let before = dead.len();
            for id in [first, second] {
                let finding = self.shared.inquirer.look_up(&payment(id)).await;
                dead.extend(
                    matches!(finding, Finding::Settled(fate) if matches!(*fate, Fate::Dead(_))).then_some(id),
                );
            }
            if dead.len() == before {
                return Err(Declined::Tied(first, second).into());
            }
        }
    }

    /// Saves the bank's allowance, so that a keep need not wait for the bank, and returns what requests' nonces are made from.
    pub fn request_secret(&self) -> [u8; 32] {
        self.shared.state.lock().request_secret()
    }

    async fn await_credit(&self, original: &Paid) -> Result<(), Error> {
        let credit = || self.shared.inquirer.credit(original);
        let allowance = patiently(credit, |error| matches!(error, Error::NotCredited(_))).await?;
        self.shared.state.lock().handle_allowance(allowance);
        Ok(())
    }

    /// The receipt of anyone's payment, from the archives.
    pub async fn fetch_receipt(&self, id: PaymentId) -> Result<Paid, Error> {
        let fetch = || async { self.shared.inquirer.receipt(id).await?.ok_or(Error::NoReceipt(id)) };
        patiently(fetch, |error| matches!(error, Error::NoReceipt(_) | Error::Archive(_))).await
    }

    /// [`Self::receipt`], or [`Error::TimedOut`].
    pub async fn receipt_within(&self, id: PaymentId, patience: Duration) -> Result<Paid, Error> {
        timeout(patience, self.receipt(id)).await.map_err(|_| self.timed_out(id))?
    }

    /// [`Self::fate`], or [`Error::TimedOut`].
    pub async fn fate_within(&self, id: PaymentId, patience: Duration) -> Result<Fate, Error> {
        timeout(patience, self.fate(id)).await.map_err(|_| self.timed_out(id))?
    }

    /// Waits until the bill of the payment `id` is paid, or fails with [`Error::Dead`]. It may stay contested for ever.
    ///
    /// A payment that dies of a rival which the wallet did not know shows that the wallet is old. Its bill may have been
    /// paid since, and the receipt is then that payment's.
    pub async fn receipt(&self, mut id: PaymentId) -> Result<Paid, Error> {
        loop {
            let proof = match self.fate(id).await? {
                Fate::Paid(paid) => return Ok(paid),
                Fate::Dead(proof) => Box::new(proof),
            };
            let Terms { payee, amount, reference, .. } = proof.payment.terms;
            let alive = || self.shared.state.lock().payment_for(payee, reference).copied();
            if !reference.as_bytes().is_empty() {
                let is_same = |other: &OutgoingPayment| other.payment.terms.amount == amount;
                self.catch_up(|it| it.is_complete() || it.payment_for(payee, reference).is_some_and(is_same))
                    .await?;
            }
            let other = alive().ok_or(Error::Dead(proof))?;
            if other.payment.terms.amount != amount {
                return Err(Declined::ReferenceTaken(other.id).into());
            }
            id = other.id;
        }
    }

    /// Asks the archives whether the payment `id` is waiting because of an amendment, such as its bank's suspension.
    pub async fn bank_refusal(&self, id: PaymentId) -> Option<BankRefusal> {
        let Terms { payer, payee, .. } = self.payment(id)?.payment.terms;
        self.shared.inquirer.learn_amendments().await;
        self.shared.inquirer.clears(payer.bank, payee.bank).await.err().map(|it| it.reason)
    }

    /// Waits until the payment `id` is confirmed or dead, and its proof is saved. A cancel may instead end in
    /// [`Error::Released`].
    pub async fn fate(&self, id: PaymentId) -> Result<Fate, Error> {
        let (waiter, fate) = oneshot::channel();
        let outgoing = {
            let state = self.shared.state.lock();
            let outgoing = *state.outgoing(id).ok_or(Declined::Unknown(id))?;
            if !outgoing.state.is_settled() {
                let mut waiting = self.shared.waiting.lock();
                let waiters = waiting.as_mut().ok_or(Error::Stopped)?.entry(id).or_default();
                waiters.retain(|waiter| !waiter.is_closed());
                waiters.push(waiter);
                self.shared.resumed.lock().push(id);
            }
            outgoing
        };
        self.save().await?;
        if outgoing.state == PaymentState::Released {
            return Err(Error::Released(id));
        }
        if outgoing.state.is_settled() {
            return Ok(storage::fate(&self.log, &self.shared.network, id, outgoing.entry)?);
        }
        fate.await.map_err(|_| Error::Stopped)?.ok_or(Error::Released(id))
    }

    /// Tries to call off the payment `id`, and returns the cancels that race it. [`Self::fate`] tells who won.
    /// A cancel can split the vote where waiting would have brought a receipt.
    pub async fn cancel(&self, id: PaymentId) -> Result<Vec<PaymentId>, Error> {
        let cancels = self.shared.state.lock().cancel(SystemClock.now(), id)?;
        self.shared.resumed.lock().extend(&cancels);
        self.save().await.map(|()| cancels)
    }

    /// Offers every archive the receipts that it lacks, and says whether each had them within `patience`. Call it before exiting: a
    /// liar's vote in a receipt may be in no log, and the payee's bank then needs that receipt. What is left goes at the next opening.
    pub async fn hand_over_receipts(&self, patience: Duration) -> bool {
        self.hand_over_receipts_in_a_hurry(patience, patience).await
    }

    /// The same for a caller who would like to leave after `hurry`, and does if some archive has the receipts by then.
    pub async fn hand_over_receipts_in_a_hurry(&self, patience: Duration, hurry: Duration) -> bool {
        let leave_at = tokio::time::Instant::now() + hurry.min(Duration::from_secs(u32::MAX.into()));
        timeout(patience, WorkQueue::try_each(&self.forwarding, leave_at)).await.unwrap_or(false)
    }

    /// The balance as of the last word from the bank.
    pub fn balance(&self) -> Balance {
        self.shared.state.lock().balance(SystemClock.now())
    }

    /// Whether the wallet knows that it may lack payments of its key, as an old copy does until it is [restored](Self::restore).
    pub fn is_behind(&self) -> bool {
        !self.shared.state.lock().is_complete()
    }

    /// Every payment that it knows, in the order of the line. See [`Self::is_behind`].
    pub fn payments(&self) -> Vec<OutgoingPayment> {
        self.shared.state.lock().payments()
    }

    /// One of [`Self::payments`].
    pub fn payment(&self, id: PaymentId) -> Option<OutgoingPayment> {
        self.shared.state.lock().outgoing(id).copied()
    }

    /// The wallet's network.
    pub fn network(&self) -> &Network {
        &self.shared.network
    }

    /// The wallet's account.
    pub fn account(&self) -> Account {
        self.shared.state.lock().account()
    }

    /// Whether anybody waits to open it.
    pub(crate) fn is_awaited(&self) -> bool {
        turnstile::is_awaited(&self.shared.folder)
    }

    pub(crate) fn folder(&self) -> &Path {
        &self.shared.folder
    }

    fn timed_out(&self, id: PaymentId) -> Error {
        let state = self.shared.state.lock();
        let Some(outgoing) = state.outgoing(id) else { return Declined::Unknown(id).into() };
        // If it is dead, the wait was for another payment of the same bill, or to learn whether there is one.
        let Terms { payee, reference, .. } = outgoing.payment.terms;
        let outgoing = if outgoing.state == PaymentState::Dead {
            state.payment_for(payee, reference).unwrap_or(outgoing)
        } else {
            outgoing
        };
        let state = if outgoing.state.is_open() { outgoing.state } else { PaymentState::Pending };
        Error::TimedOut { id: outgoing.id, state }
    }

    /// Waits until all that the wallet has decided so far is durable.
    async fn save(&self) -> Result<(), Error> {
        let entries = self.shared.state.lock().entries();
        self.shared.changed.notify_one();
        self.saved.clone().wait_for(|&saved| saved >= entries).await.map(drop).map_err(|_| Error::Stopped)
    }
}

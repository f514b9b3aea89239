//! Opening payment requests, and finding them again.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use tallyline_passes::Passes;
use tallyline_protocol::{
    Account, Amount, Network, PaymentRequest, Reference, RequestError, RequestReference, Timestamp, pasted,
    random,
};
use tallyline_service::amendments::Amendments;
use tallyline_service::{Clock, SystemClock};
use tokio::task::spawn_blocking;

use super::RequestState;
use super::archives::{Archives, Holdup};
use super::checkup::Checkup;
use super::hearing::Hearing;
use super::order::{Opener, Order};
use super::order_files::OrderFiles;
use super::secrets::Secrets;
use super::shared_wallet::SharedWallet;
use super::survey::Surveyor;
use crate::{Declined, Error, Inquirer, PASS_FILE, Wallet};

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
    pub(super) surveyor: Arc<Surveyor>,
    pub(super) started_at: Timestamp,
    /// See [`Opener`].
    pub(super) run: u128,
    pub(super) secrets: Arc<Secrets>,
    /// See [`Self::paid_back_until`]. Each taking that names no request needs it, so it is read from the disk only once.
    paid_back_until: Arc<OnceLock<Option<Timestamp>>>,
    pub(super) checkup: Arc<Checkup>,
    pub(super) hearing: Arc<Hearing>,
    /// By the references of the requests that are held up.
    pub(super) holdups: Arc<Mutex<BTreeMap<Vec<u8>, Holdup>>>,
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
        let inquirer = Arc::new(Inquirer::knowing(amendments).showing(passes));
        let files = Arc::new(OrderFiles::new(home));
        Self {
            account,
            wallet,
            archives: Arc::new(Archives::new(inquirer.clone(), account)),
            checkup: Arc::new(Checkup::new(inquirer.clone(), account, files.is_closed())),
            files,
            inquirer,
            surveyor: Arc::default(),
            started_at: SystemClock.now(),
            run: u128::from_be_bytes(random::value()),
            secrets: Arc::default(),
            paid_back_until: Arc::default(),
            hearing: Arc::default(),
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

    /// Opens a request, durably. Opening the same `label` again gives the same request. A label and an amount name one
    /// order for as long as the account lasts, at all of its tills. It fails with [`Error::DoubtfulPayment`] for a label that may
    /// have been paid under a lost secret.
    pub async fn open(
        &self,
        amount: Amount,
        label: &str,
        expires_in: Duration,
    ) -> Result<PaymentRequest, Error> {
        let expires_at = RequestReference::expiry_near(SystemClock.now() + expires_in, false);
        self.open_as(amount, label, expires_at, expires_in, false).await
    }

    /// The same for a request that can be [given up](Self::give_up), if this till has the wallet. Any other till, and this one
    /// after a restart, then needs a majority of the archives to call it paid.
    pub async fn open_revocable(
        &self,
        amount: Amount,
        label: &str,
        expires_in: Duration,
    ) -> Result<PaymentRequest, Error> {
        if self.wallet.open.get().is_none() {
            return self.open(amount, label, expires_in).await;
        }
        let random = u64::from_be_bytes(random::value());
        let (expires_at, lifetime) = Opener::dates(SystemClock.now() + expires_in, expires_in, random);
        self.open_as(amount, label, expires_at, lifetime, false).await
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

    /// Whether the bank has refused this till a pass, since the account has another key now. It then hears of no payment.
    pub fn is_shut_out(&self) -> bool {
        self.inquirer.passes.is_shut_out()
    }

    /// The request with this very reference, or else the latest one with this label.
    pub async fn find(&self, label: &str) -> Result<PaymentRequest, Error> {
        let (given, label) = (label, pasted::label(label));
        let order = self.files.orders.read(&RequestReference::stem_of(&label)).await?;
        if let Some((request, _)) = self.find_old(given, &order).await? {
            return Ok(request);
        }
        if let Some(reference) = Reference::new(label.as_bytes()) {
            match self.read(reference).await {
                Err(Error::UnknownRequest) => {}
                found => return Ok(found?.0),
            }
        }
        order.latest().and_then(|it| self.request_in(&order, it)).ok_or(Error::UnknownRequest)
    }

    /// The latest `issued_at` of a payment that the bank can have paid back. The bank is asked only until it has once answered.
    pub(super) async fn paid_back_until(&self) -> Result<Option<Timestamp>, Error> {
        if let Some(&until) = self.paid_back_until.get() {
            return Ok(until);
        }
        if let Some(until) = self.on_disk(|files| Ok(files.paid_back_until())).await? {
            return Ok(*self.paid_back_until.get_or_init(|| until));
        }
        Ok(self.ask_bank(false).await?.1)
    }

    /// Whether the account has had another key than its first. The bank is asked only until it has once said so.
    pub(super) async fn has_later_key(&self) -> Result<bool, Error> {
        Ok(self.on_disk(|files| Ok(files.has_later_key())).await? || self.ask_bank(true).await?.0)
    }

    /// Both of those.
    async fn ask_bank(&self, fresh: bool) -> Result<(bool, Option<Timestamp>), Error> {
        let (allowance, state) = self.inquirer.ask_bank(&self.account, fresh).await?;
        let (has_later_key, until) = (allowance.signer.is_some(), state.paid_back_until);
        // If they cannot be saved, the bank is asked again.
        if has_later_key {
            _ = self.on_disk(OrderFiles::set_later_key).await;
        }
        _ = self.on_disk(move |files| files.set_paid_back_until(until)).await;
        Ok((has_later_key, until))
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
        let stem = RequestReference::stem_of(&pasted::label(label)).to_string();
        let order = self.files.orders.read(&stem).await?;
        let held = self.find_old(label, &order).await?;
        if let Some((old, ref order)) = held {
            if old.amount != amount {
                return Err(Error::RequestTaken(old.amount));
            }
            if !is_exact || order.state(&old) != RequestState::Expired {
                return Ok(old);
            }
        }
        let secret = self.secret_once_open().await?;
        let first = self.secrets().await?[0];
        let former =
            held.map_or_else(|| RequestReference::old(&first, amount, label), |(old, _)| old.reference);
        let label = pasted::label(label);
        let lifetime_s = u32::try_from(lifetime.as_micros().div_ceil(1_000_000).max(1))
            .map_err(|_| RequestError::Malformed("expires_at"))?;
        let new = PaymentRequest::new(&secret, self.account, amount, &label, expires_at, lifetime_s)?;
        let is_new = order.latest().is_none() || (is_exact && order.twin_of(&new.reference).is_none());
        if is_new && self.checkup.is_closed().await {
            let _or_the_bank_is_asked_again = self.on_disk(OrderFiles::set_closed).await;
            return Err(Declined::Closed.into());
        }
        if is_new && self.is_shut_out() {
            return Err(Declined::OtherKey.into());
        }
        if is_new {
            self.refuse_if_doubtful(&order.strays).await?;
        }
        let reference =
            self.files.open(&stem, new, is_exact, former, (!is_exact).then_some(self.run)).await?;
        Ok(PaymentRequest::named(self.account, amount, reference).expect("a till made the reference"))
    }

    /// The request of format 1 with this label, unless the label's `new` order has one. That format took a label just as it was given.
    async fn find_old(&self, given: &str, new: &Order) -> Result<Option<(PaymentRequest, Order)>, Error> {
        if new.latest().is_some() {
            return Ok(None);
        }
        let (label, orders) = (pasted::label(given), &self.files.orders);
        let mut old = orders.read(&Order::old_key(given)).await?.latest();
        if old.is_none() && label != given {
            old = orders.read(&Order::old_key(&label)).await?.latest();
        }
        OptionFuture::from(old.map(|old| self.read(old))).await.transpose()
    }

    /// A request that this till has opened, and its order.
    pub(super) async fn read(&self, reference: Reference) -> Result<(PaymentRequest, Order), Error> {
        let order = self.files.orders.read(&key(&reference)?).await?;
        Ok((self.request_in(&order, reference).ok_or(Error::UnknownRequest)?, order))
    }

    fn request_in(&self, order: &Order, reference: Reference) -> Option<PaymentRequest> {
        let expires_at = RequestReference::parse(&reference).map(|it| it.expires_at).or(order.old_expiry())?;
        Some(PaymentRequest {
            payee: self.account,
            amount: order.amount_of(&reference)?,
            reference,
            expires_at,
        })
    }
}

pub(super) fn key(reference: &Reference) -> Result<Cow<'_, str>, Error> {
    Order::key_of(reference).ok_or(Error::UnknownRequest)
}

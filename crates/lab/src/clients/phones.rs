//! Phones. Each is a folder with the product's wallet, which is opened for one payment and then closed, as `tallyline pay` does.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tallyline_protocol::{Account, Network, Offset, Payment, PaymentId, SecretKey};
use tallyline_wallet::{Bill, Error, Fate, Wallet, WalletOptions};
use tokio::sync::{Mutex, MutexGuard, Semaphore, SemaphorePermit};

/// The default of `pay --timeout-s`.
const PATIENCE: Duration = Duration::from_secs(30);

/// A waiting phone has about four open, its link included. Those that do more are few at any moment.
const FILES_A_PHONE: usize = 5;

/// A process's phones.
pub struct Phones {
    network: Arc<Network>,
    folder: PathBuf,
    /// The limit under which each made its last payment. It is locked while the phone is open.
    limits: Vec<Mutex<Offset>>,
    /// How many more may be open, for want of file descriptors.
    room: Semaphore,
}

/// A phone whose app is open.
pub struct Launched<'a> {
    pub wallet: Wallet,
    limit: MutexGuard<'a, Offset>,
    _room: SemaphorePermit<'a>,
}

struct OnDrop<F: Fn()>(F);

impl<F: Fn()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        self.0();
    }
}

impl Phones {
    pub fn new(network: Arc<Network>, folder: PathBuf, count: usize, open_files: usize) -> Self {
        let room = Semaphore::new((open_files / FILES_A_PHONE).max(1));
        Self { folder, limits: (0..count).map(|_| Mutex::default()).collect(), room, network }
    }

    /// Installs the wallet on a phone.
    pub fn create(&self, phone: usize, account: Account, key: &SecretKey) -> Result<()> {
        Ok(Wallet::create(self.folder.join(phone.to_string()), account.bank, key).map(drop)?)
    }

    /// Opens a phone's wallet, once its last launch has ended.
    pub async fn launch(&self, phone: usize) -> Result<Launched<'_>, Error> {
        let limit = self.limits[phone].lock().await;
        let room = self.room.acquire().await.expect("it is never closed");
        let options = WalletOptions { resume: false, patience: PATIENCE, ..WalletOptions::default() };
        let wallet = Wallet::open(self.folder.join(phone.to_string()), self.network.clone(), options).await?;
        Ok(Launched { wallet, limit, _room: room })
    }
}

impl Launched<'_> {
    /// Pays a bill, and tells `signed` of its payments, perhaps more than once. Paying the same bill again makes no second payment.
    pub async fn pay(&self, bill: Bill, signed: impl Fn(PaymentId, &Payment)) -> Result<Fate, Error> {
        // The run may give up at any point, and a payment that is missing from its history would count as one that nobody sent.
        let _in_any_case = OnDrop(|| {
            let payments = self.wallet.payments_for(bill.payee, bill.reference);
            payments.iter().flatten().for_each(|it| signed(it.id, &it.payment));
        });
        let pending = self.wallet.start(bill).await;
        let id = pending.signed().await?;
        signed(id, &self.wallet.payment(id)?.payment);
        match pending.paid_unless_stalled(PATIENCE).await {
            Err(Error::Dead(proof)) => Ok(Fate::Dead(*proof)),
            paid => paid.map(Fate::Paid),
        }
    }

    /// Whether this payment is under a higher limit than the phone's last was.
    pub fn has_new_allowance(&mut self, payment: &Payment) -> bool {
        std::mem::replace(&mut *self.limit, payment.terms.allowance.limit) < payment.terms.allowance.limit
    }

    /// Stays open for as long as the product does after a payment that `began` then, and closes the wallet with all its connections.
    pub async fn leave(self, began: Instant) {
        self.wallet.linger(began).await;
        self.wallet.close().await;
    }
}

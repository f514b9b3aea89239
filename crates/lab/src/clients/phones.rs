//! Phones. Each has the product's wallet, which is opened for one payment and then closed, as `tallyline pay` does. Its key and its log
//! stay in memory between launches, and its notes in a folder.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use tallyline_protocol::{Account, Network, Offset, Payment, PaymentId, SecretKey};
use tallyline_store::{Log, Options};
use tallyline_wallet::{Bill, Error, Fate, Identity, POLL, Wallet, WalletOptions};
use tokio::sync::{MappedMutexGuard, Mutex, MutexGuard, Semaphore, SemaphorePermit};

use super::flash::Flash;

/// The default of `pay --timeout-s`.
const PATIENCE: Duration = Duration::from_secs(30);

/// A waiting phone has its link open, and may be trying a second gateway. Those that do more are few at any moment.
const FILES_A_PHONE: usize = 3;

/// A process's phones.
pub struct Phones {
    network: Arc<Network>,
    folder: PathBuf,
    /// Each is locked while it is open.
    phones: Vec<Mutex<Option<Phone>>>,
    /// How many more may be open, for want of file descriptors.
    room: Semaphore,
}

struct Phone {
    identity: Identity,
    log: Arc<Flash>,
    /// The limit under which it made its last payment.
    limit: Offset,
}

/// A phone whose app is open.
pub struct Launched<'a> {
    pub wallet: Wallet,
    phone: MappedMutexGuard<'a, Phone>,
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
        Self { folder, phones: (0..count).map(|_| Mutex::default()).collect(), room, network }
    }

    /// Installs the wallet on a phone.
    pub async fn create(&self, phone: usize, account: Account, key: SecretKey) -> Result<()> {
        let (identity, log) = (Identity { bank: account.bank, key, address: None }, Arc::<Flash>::default());
        std::fs::create_dir(self.folder.join(phone.to_string()))?;
        Wallet::create_in(&mut open(&log).await?)?;
        *self.phones[phone].lock().await = Some(Phone { identity, log, limit: Offset(0) });
        Ok(())
    }

    /// Opens a phone's wallet, once its last launch has ended.
    pub async fn launch(&self, phone: usize) -> Result<Launched<'_>, Error> {
        let folder = self.folder.join(phone.to_string());
        let phone =
            MutexGuard::map(self.phones[phone].lock().await, |it| it.as_mut().expect("it has been created"));
        let room = self.room.acquire().await.expect("it is never closed");
        let options = WalletOptions { resume: false, patience: PATIENCE, ..WalletOptions::default() };
        let wallet = Wallet::open_with(
            folder,
            (phone.identity.clone(), open(&phone.log).await?),
            self.network.clone(),
            options,
        )?;
        Ok(Launched { wallet, phone, _room: room })
    }
}

/// Waits until the last launch has let go of the log, which after an error takes a moment. It stays one file, as a real phone's does for long.
async fn open(log: &Arc<Flash>) -> tallyline_store::Result<Log> {
    while Arc::strong_count(log) > 1 {
        tokio::time::sleep(POLL).await;
    }
    Log::open(log.clone(), Options { segment_bytes: u64::MAX })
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
        std::mem::replace(&mut self.phone.limit, payment.terms.allowance.limit)
            < payment.terms.allowance.limit
    }

    /// Stays open for as long as the product does after a payment that `began` then, and closes the wallet with all its connections.
    pub async fn leave(self, began: Instant) {
        self.wallet.linger(began).await;
        self.wallet.close().await;
    }
}

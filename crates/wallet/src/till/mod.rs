//! A payee's verified record of the payments made to it. Only pay-backs need the spending key.
//!
//! A till hears of payments through a [`Watch`](crate::Watch). Anyone can show an old receipt again at any time, so the till
//! counts each payment once, from permanent state. A taking is durable before it is reported, and no later than any cursor
//! that moves past it.
//!
//! A payer may also hand over a receipt. However a receipt came, the till sees it into every archive.

mod archives;
mod catching_up;
mod checked_files;
mod checkup;
mod expiries;
mod findings;
mod giving_up;
mod hearing;
mod inbox;
mod judging;
mod mending;
mod order;
mod order_files;
pub(crate) mod order_table;
mod pay_backs;
mod recorder;
mod refunds;
mod requests;
pub mod sale;
mod secrets;
mod selling;
mod shared_wallet;
mod standing;
pub(crate) mod store;
mod survey;
mod takings;
mod terminal;
#[cfg(test)]
mod tests;
mod vote_times;

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

pub use archives::Holdup;
pub use catching_up::CaughtUp;
pub use findings::{Findings, Learned, Reach, is_news};
pub use inbox::Inbox;
pub use order::{OldEnd, Opener, Order, Returned, SalePayment};
use pay_backs::PayBacks;
use recorder::{MAX_UNSAVED, Recorder};
pub use requests::Requests;
pub use sale::{Disposition, RequestState};
pub use standing::Standing;
use store::TillStore;
pub use takings::{Taking, Takings};
use tallyline_protocol::{Account, Network};
use tallyline_service::amendments::Amendments;
pub use terminal::Terminal;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::{JoinSet, spawn_blocking};
pub use vote_times::VoteTimes;

use crate::disk::{Stored, is_in_use};
use crate::queue::{Forwarding, Owed, Source, WorkQueue};
use crate::{Error, Inquirer, Listed, Mark, Paid, Wallet, Watcher};

/// The note of how many takings owe their payers nothing.
const PAID_BACK: &str = "paid-back";

/// Watches for payments to one account.
pub struct Till {
    store: Arc<TillStore>,
    inbox: Inbox,
    takings: Takings,
    failure: oneshot::Receiver<Error>,
    /// Has the recorder look in the inbox, and say when it has saved what was there.
    look: mpsc::Sender<oneshot::Sender<()>>,
    home: PathBuf,
    requests: Requests,
    inquirer: Arc<Inquirer>,
    reachable: watch::Receiver<usize>,
    listed: Listed,
    forwarding: Forwarding,
    paying_back: Option<WorkQueue>,
    _tasks: JoinSet<()>,
}

impl Till {
    /// Opens or makes the till of `account` under `folder`. It reports the takings after `from`, first
    /// those that it has and then those that it missed while closed. Needs a Tokio runtime.
    pub fn open(
        folder: impl AsRef<Path>,
        network: Arc<Network>,
        account: Account,
        from: Mark,
    ) -> Result<Self, Error> {
        let amendments = Amendments::of_client(&network, folder.as_ref());
        let network = amendments.network();
        let watcher = Watcher::new(network.clone())?.following(amendments.clone());
        let (home, store) = open_store(folder.as_ref(), &network, account, true)?;
        let (store, requests) = (Arc::new(store), Requests::knowing(&folder, amendments, account));
        let (counted, count) = watch::channel(store.count());
        let takings = Takings::new(Arc::downgrade(&store), requests.clone(), count.clone(), from)?;
        let (arrived, arrivals) = mpsc::channel(MAX_UNSAVED);
        let (mut tasks, cursors) = (JoinSet::new(), store.cursors()?);
        // This comes first, so that the watch's first requests begin no canvass.
        tasks.spawn(requests.checkup.clone().keep_asking());
        let watch = watcher.watch_beside(&requests.inquirer, account, cursors.clone());
        let (reachable, listed) = (watch.reachable(), watch.listed());
        tasks.spawn(async { _ = recorder::pass_on(watch, arrived).await });
        let inbox = Inbox::new(folder, network.clone(), account);
        let ((failed, failure), (look, looks)) = (oneshot::channel(), mpsc::channel(1));
        let recorder = Recorder::new(Arc::downgrade(&store), inbox.clone(), requests.clone(), counted);
        tasks.spawn(recorder.run(cursors, arrivals, looks, failed));
        // Asked now, so that the first payment need not wait for the bank.
        let early = requests.clone();
        tasks.spawn(async move { _ = early.paid_back_until().await });
        let (saved, inquirer) = (Arc::downgrade(&store), requests.inquirer.clone());
        let receipt = move |number| {
            let (store, saved) = (held(&saved)?, saved.clone());
            let proof = store.proof(number)?;
            let source =
                if matches!(proof, Stored::File(_)) { store.head(number)?.source } else { Source::Network };
            let payment = move |at, _| Ok(held(&saved)?.head(number + at as u64)?.payment);
            Ok(Owed { proof, source, payment: Box::new(payment) })
        };
        let saved = Arc::downgrade(&store);
        let lone_id = Arc::new(move |number| {
            let head = saved.upgrade()?.head(number).ok()?;
            (head.source == Source::Network && head.is_last()).then_some(head.id)
        });
        let forwarding =
            WorkQueue::forwarding(&home, &inquirer, Some((&listed, lone_id)), &count, seal(&store), receipt);
        Ok(Self {
            store,
            inbox,
            takings,
            failure,
            look,
            home,
            requests,
            inquirer,
            reachable,
            listed,
            forwarding,
            paying_back: None,
            _tasks: tasks,
        })
    }

    /// Has the till pay back what comes late, twice or in the wrong amount, including what came before. Each is paid back
    /// once, after the bank has credited it. `open` gives the account's wallet, which is kept only while it is needed.
    pub fn pay_back_with<F>(&mut self, open: impl Fn() -> F + Send + Sync + 'static)
    where
        F: Future<Output = Result<Wallet, Error>> + Send + 'static,
    {
        self.requests.use_wallet(open);
        let pay_backs =
            Arc::new(PayBacks { requests: self.requests.clone(), inquirer: self.inquirer.clone() });
        let saved = Arc::downgrade(&self.store);
        let settle = move |number| {
            let (pay_backs, saved) = (pay_backs.clone(), saved.clone());
            async move {
                let head = held(&saved)?.head(number)?;
                pay_backs.settle(head.id, head.payment.terms, || held(&saved)?.taking(number)).await
            }
        };
        let (note, count) = (self.home.join(PAID_BACK), self.takings.count.clone());
        // Orders that are new, or a copy, may lack a payment that the note has passed. So the note counts only for these.
        let (takings, orders) = (seal(&self.store), Arc::downgrade(&self.requests.files.orders));
        // A till that lacked a secret has passed that secret's payments as owing nothing.
        let secrets = self.requests.secrets_digest();
        let saved = Arc::downgrade(&self.store);
        let payer = move |number| Some(saved.upgrade()?.head(number).ok()?.payment.terms.payer);
        let seal = move |done| {
            Some(format!("{} {} {secrets}", takings(done)?, orders.upgrade()?.identity().unwrap_or(0)))
        };
        self.paying_back = Some(WorkQueue::in_lanes(note, count, seal, payer, settle));
    }

    /// Its requests, which share its wallet.
    pub fn requests(&self) -> &Requests {
        &self.requests
    }

    /// How many delivery nodes and archives the till can reach. With none, it hears of a payment only if its payer hands over the receipt.
    pub fn reachable_sources(&self) -> watch::Receiver<usize> {
        self.reachable.clone()
    }

    /// The [next](Takings::next) payment from someone else. Cancel-safe.
    pub async fn next(&mut self) -> Result<Taking, Error> {
        match self.takings.next().await {
            Err(Error::TillStopped) => Err(self.why_stopped()),
            // The recorder has the write's own error, which says why.
            Err(Error::Till(tallyline_store::Error::Poisoned)) => Err(self.failure().await),
            taking => taking,
        }
    }

    /// Its takings, from which a caller can read at [other marks](Takings::after) too.
    pub fn takings(&self) -> &Takings {
        &self.takings
    }

    /// Takes a receipt that a payer hands over, as a proof file. It needs no archive to be up.
    ///
    /// The same receipt is accepted any number of times, so act on [`Self::next`], which gives each payment once.
    pub async fn accept(&mut self, file: &[u8]) -> Result<Paid, Error> {
        let (inbox, file) = (self.inbox.clone(), file.to_vec());
        let paid = spawn_blocking(move || inbox.put(&file)).await.map_err(|_| Error::TillStopped)??;
        // The network may lack this receipt, so it must not wait behind those that the archives have yet to list.
        self.listed.hurry();
        let (done, saved) = oneshot::channel();
        // A failure must not be kept: it holds `done`, whose dropping ends the wait below.
        drop(self.look.send(done).await);
        saved.await.map(|()| paid).map_err(|_| self.why_stopped())
    }

    /// Waits until the archives have the receipt of every taking so far. The till hands them over by itself while it is open.
    pub async fn forwarded(&self) {
        self.listed.hurry();
        WorkQueue::finish_one(&self.forwarding.queues()).await;
    }

    /// Waits until all that is to be paid back so far has been, if the till [pays back](Self::pay_back_with).
    pub async fn paid_back(&self) {
        if let Some(paying_back) = &self.paying_back {
            WorkQueue::finish_one(std::slice::from_ref(paying_back)).await;
        }
    }

    /// Waits until the till can save no more, for a caller that does not read its takings.
    pub async fn failure(&mut self) -> Error {
        while self.takings.count.changed().await.is_ok() {}
        self.why_stopped()
    }

    /// Waits until the folder can be opened again. Dropping the till is as safe, but frees it a moment later.
    pub async fn close(self) {
        let closed = self.store.closed();
        drop(self);
        closed.await;
    }

    fn why_stopped(&mut self) -> Error {
        self.failure.try_recv().unwrap_or(Error::TillStopped)
    }
}

/// The till's own folder, and its takings.
pub(crate) fn open_store(
    folder: &Path,
    network: &Arc<Network>,
    account: Account,
    may_mend: bool,
) -> Result<(PathBuf, TillStore), Error> {
    let home = home(folder, network, account);
    tallyline_store::DataFolder::Till.claim(&home).map_err(Error::Folder)?;
    // No other process may open the takings while they are being mended.
    let lock = std::fs::File::open(&home).map_err(checked_files::at(&home))?;
    lock.lock().map_err(checked_files::at(&home))?;
    let takings = home.join("takings");
    mending::finish(&takings)?;
    let opened = match TillStore::open(&takings, network.clone()) {
        Err(Error::DamagedTill(..)) if may_mend => {
            mending::mend(&takings, network).and_then(|()| TillStore::open(&takings, network.clone()))
        }
        opened => opened,
    };
    match opened {
        Err(Error::Till(error)) if is_in_use(&error) => Err(Error::InUse(folder.to_owned())),
        store => Ok((home, store?)),
    }
}

/// Tasks hold the store weakly, so that dropping the till frees its folder.
fn held(store: &Weak<TillStore>) -> Result<Arc<TillStore>, Error> {
    store.upgrade().ok_or(Error::TillStopped)
}

/// A queue's note holds a mark, so that it counts for no other run of takings.
fn seal(store: &Arc<TillStore>) -> impl Fn(u64) -> Option<String> + Clone + use<> {
    let store = Arc::downgrade(store);
    move |done| Some(store.upgrade()?.mark(done).ok()??.to_string())
}

/// One folder may hold the tills of several accounts and networks.
pub(crate) fn home(folder: &Path, network: &Network, account: Account) -> PathBuf {
    folder.join(format!("{:.8}-{}-{}", network.id(), account.bank, account.key))
}

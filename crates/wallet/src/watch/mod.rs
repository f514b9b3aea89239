//! Hearing of an account's payments, with no disk. A [`Till`](crate::Till) is a [`Watch`] and a store.
//!
//! A watch takes proofs from one delivery node and ids from another, which also sends the proofs with which the first is late. So a
//! node that dies or stalls costs some milliseconds. If the second names a payment that has still not come 200 ms later, the watch
//! fetches it there, and the two change places. So a node that hides a payment costs under a second.
//!
//! No node is believed about what is missing. At the start the watch reads the ids that each archive has for the account, and
//! fetches what it lacks. It then reads one archive every minute, in turn. Only an archive's own word moves a saved cursor, so one honest archive is enough
//! for every payment to arrive. While no delivery node answers, the archives take the nodes' place.

mod heard;
mod roles;
mod sources;
mod stream;

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tallyline_api::delivery::{Audience, Checker};
use tallyline_passes::Passes;
use tallyline_protocol::{Account, Network, PROMISED, PaymentId, PublicKey, VerifiedParcel, random};
use tallyline_service::amendments::Amendments;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::Instant;

use self::heard::HeardIds;
use self::roles::{Roles, Seat};
use crate::lazy_client::LazyClient;
use crate::lines::Lines;
use crate::{Error, Inquirer};

/// How many parcels may wait for the caller. Beyond that the streams are not read.
const MAX_UNTAKEN: usize = 256;
/// How many fetches may be under way at once. A process with thousands of watches that is short of time finds every node late. If
/// they all fetched, it would never catch up.
const MAX_FETCHES: usize = 128;

/// Where each archive's list resumes, by the archive's base URL.
pub type Cursors = BTreeMap<String, String>;

/// What a [`Watch`] yields.
#[derive(Clone, Debug)]
pub enum Heard {
    /// Verified payments from others to the account.
    Payments(VerifiedParcel),
    /// Save this only together with every payment that came before it, or after them.
    Cursor {
        /// The archive's base URL.
        archive: String,
        /// Where its list resumes.
        cursor: String,
    },
}

/// Starts watches. Those of one watcher share an HTTP client, and check the signatures of the same votes only once.
#[derive(Clone)]
pub struct Watcher {
    /// For delivery nodes.
    http: Arc<LazyClient>,
    /// Each watch has lines of its own beside these.
    lines: Arc<Lines>,
    checker: Arc<Checker>,
    fetches: Arc<Semaphore>,
    passes: Passes,
    amendments: Amendments,
}

/// Follows one account until it is dropped.
///
/// It yields each payment once for as long as it remembers the id, which is until a while after every archive has listed it.
/// A server can show an older one again, and a new watch repeats what came after its cursors. A till filters those out.
pub struct Watch {
    account: Account,
    heard: mpsc::Receiver<Heard>,
    /// Those that have been yielded.
    cursors: Cursors,
    /// It and the tasks are replaced when the lists of nodes change.
    shared: watch::Sender<Arc<Shared>>,
    tasks: JoinSet<()>,
}

/// Tells which payments the archives have listed, and so have no need to be handed.
#[derive(Clone)]
pub(crate) struct Listed(watch::Receiver<Arc<Shared>>);

/// What the streams of one watch have in common.
struct Shared {
    watcher: Watcher,
    /// Whose nodes the streams follow.
    network: Arc<Network>,
    audience: Audience,
    ids: Mutex<HeardIds>,
    roles: watch::Sender<Roles>,
    signals: Signals,
    /// Held for a fetch or a check, so that several sources that name the same payments do not all send them.
    fetching: tokio::sync::Mutex<()>,
    heard: mpsc::Sender<Heard>,
}

/// What a watch tells of its sources. These outlast a change in the lists of nodes.
#[derive(Clone, Default)]
struct Signals {
    reachable: watch::Sender<usize>,
    is_abreast: watch::Sender<bool>,
}

impl Signals {
    fn show(&self, roles: &Roles) {
        self.reachable.send_if_modified(|it| std::mem::replace(it, roles.reachable()) != *it);
        self.is_abreast.send_if_modified(|it| std::mem::replace(it, roles.is_abreast()) != *it);
    }
}

impl Watcher {
    /// It fails if the network lists no archive.
    pub fn new(network: Arc<Network>) -> Result<Self, Error> {
        if network.file().archives.is_empty() {
            return Err(Error::NoArchive);
        }
        Ok(Self {
            http: Arc::default(),
            lines: Arc::default(),
            amendments: Amendments::new(network.clone()),
            checker: Arc::new(Checker::new(network)),
            fetches: Arc::new(Semaphore::new(MAX_FETCHES)),
            passes: Passes::default(),
        })
    }

    /// A watcher with the same HTTP client, whose watches share no checks with this one's.
    pub fn checking_alone(&self) -> Self {
        Self { checker: Arc::new(Checker::new(self.checker.network.clone())), ..self.clone() }
    }

    /// What verifies its watches' parcels.
    pub fn checker(&self) -> &Arc<Checker> {
        &self.checker
    }

    /// The same watcher with an account's passes, which its watches need on a closed network.
    #[must_use]
    pub fn showing(self, passes: Passes) -> Self {
        Self { passes, ..self }
    }

    /// The same watcher, whose watches follow the nodes that these amendments list, as those change.
    #[must_use]
    pub fn following(self, amendments: Amendments) -> Self {
        Self { amendments, ..self }
    }

    /// Follows `account` from `cursors`. With none it starts at the account's first payment. Needs a Tokio runtime.
    pub fn watch(&self, account: Account, cursors: Cursors) -> Watch {
        Self { lines: Arc::new(self.lines.beside()), ..self.clone() }.watch_on_own_lines(account, cursors)
    }

    /// The same for a till, whose watch has the passes and the connections of its questions.
    pub(crate) fn watch_beside(self, inquirer: &Inquirer, account: Account, cursors: Cursors) -> Watch {
        let (http, lines, passes) = (inquirer.http.clone(), inquirer.lines.clone(), inquirer.passes.clone());
        Self { http, lines, passes, ..self }.watch_on_own_lines(account, cursors)
    }

    fn watch_on_own_lines(&self, account: Account, cursors: Cursors) -> Watch {
        let (sender, heard) = mpsc::channel(MAX_UNTAKEN);
        let (shared, tasks) = self.start(account, &cursors, sender, Signals::default());
        Watch { account, heard, cursors, shared: watch::Sender::new(shared), tasks }
    }

    /// Starts the streams of one watch, for the nodes that are listed now.
    fn start(
        &self,
        account: Account,
        cursors: &Cursors,
        heard: mpsc::Sender<Heard>,
        signals: Signals,
    ) -> (Arc<Shared>, JoinSet<()>) {
        let network = self.amendments.network();
        let file = network.file();
        let mut roles = Roles::new(file.delivery.len(), file.archives.len(), account.key.0[0].into());
        // Tills that start together must not come back together.
        let phase = random::within(PROMISED..sources::VISIT_EVERY);
        roles.patience = phase;
        let seats = Vec::from_iter(roles.seats());
        signals.show(&roles);
        let shared = Arc::new(Shared {
            watcher: self.clone(),
            network: network.clone(),
            audience: Audience::Account(account),
            ids: Mutex::new(HeardIds::new(file.archives.len())),
            signals,
            roles: watch::Sender::new(roles),
            fetching: tokio::sync::Mutex::default(),
            heard,
        });
        let (mut tasks, first_visit) = (JoinSet::new(), Instant::now() + phase);
        for seat in seats {
            match seat {
                Seat::Node(lane) => tasks.spawn(sources::follow_nodes(shared.clone(), lane)),
                Seat::Archive(index) => {
                    let cursor = cursors.get(&file.archives[index].http).cloned();
                    tasks.spawn(sources::follow_archive(shared.clone(), index, cursor, first_visit))
                }
            };
        }
        (shared, tasks)
    }
}

impl Watch {
    /// The next payments or cursor. Cancel-safe.
    pub async fn next(&mut self) -> Heard {
        loop {
            let shared = self.shared.borrow().clone();
            let Shared { watcher, network, heard: sender, signals, .. } = &*shared;
            tokio::select! {
                Some(heard) = self.heard.recv() => {
                    if let Heard::Cursor { archive, cursor } = &heard {
                        self.cursors.insert(archive.clone(), cursor.clone());
                    }
                    return heard;
                }
                () = watcher.amendments.relisted(network) => {
                    self.listed().hurry();
                    let (shared, tasks) = watcher.start(self.account, &self.cursors, sender.clone(), signals.clone());
                    self.tasks = tasks;
                    self.shared.send_replace(shared);
                }
            }
        }
    }

    /// The next payments, for a caller that saves no cursors. Cancel-safe.
    pub async fn next_payments(&mut self) -> VerifiedParcel {
        loop {
            if let Heard::Payments(parcel) = self.next().await {
                return parcel;
            }
        }
    }

    /// How many of its delivery nodes and archives have not failed since they last answered.
    pub fn reachable(&self) -> watch::Receiver<usize> {
        self.shared.borrow().signals.reachable.subscribe()
    }

    /// Whether it [is abreast](Roles::is_abreast), once the payments that are [waiting](Self::waiting) have been taken.
    pub(crate) fn abreast(&self) -> watch::Receiver<bool> {
        self.shared.borrow().signals.is_abreast.subscribe()
    }

    /// How often [`Self::next`] would answer at once.
    pub(crate) fn waiting(&self) -> usize {
        self.heard.len()
    }

    /// Ends once each delivery node and archive has been read to its end or has failed, and not all have failed. Payments must be
    /// taken meanwhile if there are more than a few hundred.
    pub fn caught_up(&self) -> impl Future<Output = ()> + use<> {
        let mut roles = self.shared.borrow().roles.subscribe();
        async move { drop(roles.wait_for(Roles::is_caught_up).await) }
    }

    /// What the archives have listed of its payments.
    pub(crate) fn listed(&self) -> Listed {
        Listed(self.shared.subscribe())
    }
}

impl Listed {
    /// Whether the archive with this link key has listed the payment. If it has just been heard, this waits until that archive has
    /// next been read, or until [`Self::hurry`].
    pub async fn by(&self, archive: &PublicKey, id: PaymentId) -> bool {
        let shared = self.0.borrow().clone();
        let Some(archive) = shared.network.archive_index(archive) else { return false };
        let Some((heard_at, false)) = shared.ids.lock().standing(&id, archive) else {
            return shared.ids.lock().standing(&id, archive).is_some();
        };
        drop(shared.roles.subscribe().wait_for(|roles| roles.has_read_since(archive, heard_at)).await);
        shared.ids.lock().standing(&id, archive).is_some_and(|(_, is_listed)| is_listed)
    }

    /// Ends the waits for every payment so far.
    pub fn hurry(&self) {
        self.0.borrow().change(|roles| roles.handle_hurry(Instant::now()));
    }
}

impl Shared {
    /// Wakes the other streams only if something has changed.
    fn change(&self, change: impl FnOnce(&mut Roles)) {
        self.roles.send_if_modified(|roles| {
            let before = roles.clone();
            change(roles);
            self.signals.show(roles);
            *roles != before
        });
    }
}

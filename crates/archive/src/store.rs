//! All that an archive holds, as its one writer and its many readers share it.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tallyline_protocol::{Account, Network, Seal, Sequence, Term, Timestamp, ValidatorIndex, ValidatorSet};
use tokio::sync::watch;

use crate::address::Address;
use crate::caches::{Announcements, Certificates, KnownConfirmed};
use crate::cold::Cold;
use crate::dates::Vouched;
use crate::disk::summary::Summary;
use crate::disk::{Index, Journal, account_tag};
use crate::recent::Recent;
use crate::undecided::{OpenPayments, Register};
use crate::unheard::Recall;

/// The writer changes the journal, then the index, then the summary. A reader that looks at the summary first
/// therefore finds all that it speaks of: in particular, every vote below a head.
pub(crate) struct Store {
    pub network: Arc<Network>,
    /// The archives as they are listed now. `network` has those of the start.
    pub listing: watch::Sender<Arc<Network>>,
    pub journal: Arc<Journal>,
    /// The damaged journals of which the disk could not read everything in the last pass.
    pub partly_read: Mutex<Vec<Arc<Journal>>>,
    pub salvaged_seals: Mutex<SalvagedSeals>,
    pub index: Index,
    pub cold: Arc<Cold>,
    pub summary: RwLock<Summary>,
    /// How far it had caught up when it last announced the quorums in its logs. The summary's heads move a moment before that.
    pub announced_up_to: Mutex<Timestamp>,
    pub open_payments: Mutex<OpenPayments>,
    pub register: Mutex<Register>,
    pub vouched: RwLock<Vouched>,
    pub recent: RwLock<Recent>,
    pub recall: RwLock<Recall>,
    pub needed: Mutex<Needed>,
    pub announcements: Mutex<Announcements>,
    pub certificates: Mutex<Certificates>,
    pub known_confirmed: Mutex<KnownConfirmed>,
    /// By account tag. There is at most one entry for each open stream.
    subscribers: Mutex<HashMap<u64, watch::Sender<()>>>,
}

/// What the damaged journals have of each log, beyond what could be copied.
#[derive(Default)]
pub(crate) struct SalvagedSeals {
    newest: BTreeMap<ValidatorIndex, Seal>,
    /// The logs that may go on in a part that cannot be read, or under a key that is not known yet.
    pub may_go_on: ValidatorSet,
}

impl SalvagedSeals {
    /// Takes a genuine seal.
    pub fn note(&mut self, seal: Seal) {
        let newest = self.newest.entry(seal.header.validator).or_insert(seal);
        *newest = std::cmp::max_by_key(*newest, seal, recency);
    }
}

/// The key counts first, since a retired one may have leaked, and can sign any number.
fn recency(seal: &Seal) -> (Term, Sequence) {
    (seal.header.term, seal.header.sequence)
}

/// A damaged journal may have a newer seal than any that the archive can show.
#[derive(Debug, thiserror::Error)]
#[error("the newest seal may be in a part of a damaged journal that cannot be read or checked yet")]
pub(crate) struct NewestUnknown;

/// What validators must keep because of some damage.
#[derive(Default)]
pub(crate) struct Needed {
    pub stretches: Vec<(Address, Address)>,
    /// For each log, the first such record.
    pub from: Vec<Option<Sequence>>,
}

/// Wakes a stream when its account may have been paid.
pub(crate) struct Subscription {
    store: Arc<Store>,
    tag: u64,
    changes: watch::Receiver<()>,
}

impl Store {
    pub fn new(
        network: Arc<Network>,
        journal: Arc<Journal>,
        index: Index,
        summary: Summary,
        cold: Arc<Cold>,
    ) -> Self {
        Self {
            announced_up_to: Mutex::new(summary.caught_up_to(network.quorum())),
            listing: watch::Sender::new(network.clone()),
            network,
            journal,
            partly_read: Mutex::default(),
            salvaged_seals: Mutex::default(),
            index,
            cold,
            summary: RwLock::new(summary),
            open_payments: Mutex::default(),
            register: Mutex::new(Register::new()),
            vouched: RwLock::default(),
            recent: RwLock::default(),
            recall: RwLock::default(),
            needed: Mutex::default(),
            announcements: Mutex::default(),
            certificates: Mutex::default(),
            known_confirmed: Mutex::default(),
            subscribers: Mutex::default(),
        }
    }

    /// Whether something that it has acknowledged may lie in a part of a damaged journal that cannot be read.
    pub fn has_unread(&self) -> bool {
        !self.partly_read.lock().is_empty()
    }

    /// The newest seal of `validator` in any of its journals. The validator signs on from there, so an older one must not stand in.
    pub fn newest_seal(&self, validator: ValidatorIndex) -> Result<Option<Seal>, NewestUnknown> {
        let head = self.summary.read().head(validator);
        let salvaged = self.salvaged_seals.lock();
        if salvaged.may_go_on.iter().any(|it| it == validator) {
            return Err(NewestUnknown);
        }
        Ok(salvaged.newest.get(&validator).copied().into_iter().chain(head).max_by_key(recency))
    }

    /// Why it may lack a receipt or some history that it once had, and so must not be taken for a whole copy.
    pub fn why_not_whole(&self) -> Option<String> {
        const ADVICE: &str = "replace no other disk (if that archive is gone for good, take it out of the network file, or \
                              remove it by amendment)";
        let awaited = self.recall.read().awaited_archives.clone();
        if self.has_unread() {
            Some(
                "it answers questions, but cannot read part of a damaged journal; replace no other disk (if that part is \
                 lost for good, stop the archive and move its `damaged-` folder away)".to_owned(),
            )
        } else if self.journal.is_refilling() {
            Some(format!("refilling: it answers questions, but has yet to copy another archive; {ADVICE}"))
        } else if !awaited.is_empty() {
            Some(format!(
                "it answers questions, but has yet to copy the receipts of {}; {ADVICE}",
                awaited.join(", ")
            ))
        } else if self.recall.read().may_lack_archives {
            Some("it answers questions, but too few validators have told it which archives there are; replace no other disk".to_owned())
        } else {
            let is_damaged = !self.journal.damage.lock().is_empty();
            self.why_cold_is_not_whole()
                .or(is_damaged.then_some("part of its journal is damaged, and has yet to be mended"))
                .map(|why| format!("it answers questions, but {why}; replace no other disk"))
        }
    }

    pub fn subscribe(self: &Arc<Self>, account: &Account) -> Subscription {
        let tag = account_tag(account);
        Subscription {
            store: self.clone(),
            tag,
            changes: self.subscribers.lock().entry(tag).or_default().subscribe(),
        }
    }

    pub fn notify(&self, tags: &[u64]) {
        let subscribers = self.subscribers.lock();
        tags.iter().filter_map(|tag| subscribers.get(tag)).for_each(|subscriber| subscriber.send_replace(()));
    }
}

impl Subscription {
    /// Returns at once if there has been a notification since the last call.
    pub async fn wait(&mut self) {
        self.changes.changed().await.expect("the sender lives as long as any receiver");
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let mut subscribers = self.store.subscribers.lock();
        // Our receiver goes while the lock is held, so that of two subscriptions dropped at once one is the last.
        self.changes = watch::channel(()).1;
        if subscribers.get(&self.tag).is_some_and(watch::Sender::is_closed) {
            subscribers.remove(&self.tag);
        }
    }
}

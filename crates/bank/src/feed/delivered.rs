//! Taking the bank's payments from a delivery node, so that the archives need only name them.
//!
//! The node is not relied on. A cursor in an archive's feed is saved only once every payment that it names is on the bank's
//! disks, whoever proved it. If an archive proves one that the node has not brought, the bank turns to the next node.

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tallyline_link::Backoff;
use tallyline_protocol::{Parcel, PaymentId, VerifiedParcel};
use tallyline_service::api::archive::Feed;
use tallyline_service::api::client::CallError;
use tallyline_service::api::delivery::{ARCHIVE_GRACE, Audience, Checker, MAX_WANTED, Source, StreamQuery};
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use crate::Error;
use crate::bank::Bank;

/// How many parcels may wait for the disk.
const MAX_UNSAVED: usize = 1024;
/// At least so many ids are remembered, which is 15 s of the largest bank's peak. An archive that is further behind sends whole pages.
const REMEMBERED: usize = 900_000;
/// A node is kept for at least this long, so that no archive can have the bank connect again without end.
const LEAST_TURN: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(20);

pub struct Delivered {
    bank: Arc<Bank>,
    http: reqwest::Client,
    checker: Arc<Checker>,
    /// The payments that are saved, or in `unsaved`.
    taken: Mutex<RecentIds>,
    unsaved: mpsc::Sender<Unsaved>,
    is_live: AtomicBool,
    overtaken: Notify,
}

enum Unsaved {
    Parcel(VerifiedParcel),
    /// It is answered once all before it has been saved.
    Question(oneshot::Sender<()>),
}

#[derive(Default)]
struct RecentIds {
    newer: HashSet<PaymentId>,
    older: HashSet<PaymentId>,
}

impl Delivered {
    /// Each task goes on until the bank's own disk fails.
    pub fn start(
        bank: Arc<Bank>,
        http: reqwest::Client,
        tasks: &mut JoinSet<Result<Infallible, Error>>,
    ) -> Arc<Self> {
        let (checker, (unsaved, queue)) =
            (Arc::new(Checker::new(bank.network.clone())), mpsc::channel(MAX_UNSAVED));
        let (taken, is_live, overtaken) = Default::default();
        let delivered = Arc::new(Self { bank, http, checker, taken, unsaved, is_live, overtaken });
        tasks.spawn(delivered.clone().save(queue));
        tasks.spawn(delivered.clone().listen());
        delivered
    }

    /// Whether a node's stream is open.
    pub fn is_live(&self) -> bool {
        self.is_live.load(Ordering::Relaxed)
    }

    /// Notes the payments of a whole page that has been saved.
    pub fn handle_saved(&self, feed: &Feed) {
        if !self.bank.network.file().delivery.is_empty() {
            let mut taken = self.taken.lock();
            feed.confirmed.iter().for_each(|(confirmation, _)| _ = taken.insert(confirmation.id()));
        }
    }

    /// Sees to it that the payments which an archive has named are on the bank's disks. It says no if many are missing, since a
    /// whole page is then far cheaper, or if the archive does not prove them. Only `are_new` ones may be on their way from the node.
    pub async fn secure(&self, archive: &str, mut ids: Vec<PaymentId>, are_new: bool) -> bool {
        let due = Instant::now() + ARCHIVE_GRACE;
        while self.keep_lacking(&mut ids) > 0 && are_new && Instant::now() < due {
            sleep(POLL).await;
        }
        if are_new && !ids.is_empty() {
            self.overtaken.notify_waiters();
        }
        if ids.len() > MAX_WANTED / 4 || self.fetch(archive, &mut ids).await.is_err() || !ids.is_empty() {
            return false;
        }
        let (question, answer) = oneshot::channel();
        self.unsaved.send(Unsaved::Question(question)).await.is_ok() && answer.await.is_ok()
    }

    async fn save(self: Arc<Self>, mut queue: mpsc::Receiver<Unsaved>) -> Result<Infallible, Error> {
        loop {
            let (mut items, mut feed, mut questions) = (Vec::new(), Feed::default(), Vec::new());
            queue.recv_many(&mut items, MAX_UNSAVED).await;
            for item in items {
                match item {
                    Unsaved::Parcel(parcel) => {
                        feed.confirmed.extend(parcel.iter().map(|(proved, payment)| (proved, *payment)))
                    }
                    Unsaved::Question(question) => questions.push(question),
                }
            }
            if !feed.confirmed.is_empty() {
                self.bank.take_feed(&feed, None).await?;
            }
            questions.into_iter().for_each(|question| _ = question.send(()));
        }
    }

    async fn listen(self: Arc<Self>) -> Result<Infallible, Error> {
        let mut backoff = Backoff::new();
        for node in self.audience().nodes(&self.bank.network).into_iter().cycle() {
            let overtaken = async {
                sleep(LEAST_TURN).await;
                backoff.reset();
                self.overtaken.notified().await;
            };
            tokio::select! {
                Err(error) = self.follow(&node.http) => match error {
                    CallError::Malformed(_) => tracing::warn!(node = node.name, %error, "a delivery node lies"),
                    _ => tracing::debug!(node = node.name, %error, "cannot follow a delivery node"),
                },
                () = overtaken => tracing::debug!(node = node.name, "a delivery node is late with a payment"),
            }
            self.is_live.store(false, Ordering::Relaxed);
            backoff.wait().await;
        }
        std::future::pending().await
    }

    async fn follow(&self, node: &str) -> Result<Infallible, CallError> {
        let mut pages = self.source(node).open(&StreamQuery::default()).await?;
        loop {
            let mut page = pages.next().await?;
            self.is_live.store(true, Ordering::Relaxed);
            self.take(&page.parcels).await?;
            self.fetch(node, &mut page.ids).await?;
        }
    }

    /// Asks until the server gives no more, and leaves in `ids` what is still missing.
    async fn fetch(&self, server: &str, ids: &mut Vec<PaymentId>) -> Result<(), CallError> {
        let mut asked = usize::MAX;
        while (1..asked).contains(&self.keep_lacking(ids)) {
            asked = ids.len();
            self.take(&self.source(server).fetch(ids).await?).await?;
        }
        Ok(())
    }

    /// Verifies the payments that are new, and queues them for the disk.
    async fn take(&self, parcels: &[Parcel]) -> Result<(), CallError> {
        let mut opened = Vec::new();
        for parcel in parcels {
            let (parcel, taken) = (opened.push_mut(parcel.open(&self.bank.network)?), self.taken.lock());
            parcel.retain(|id, payment| self.audience().gets(&payment.terms) && !taken.contains(&id));
        }
        for mut parcel in self.checker.verify_all(opened).await? {
            // An id is noted and its payment queued in one step, so no question can get ahead of the payment.
            let place = self.unsaved.reserve().await.or(Err(CallError::Silent))?;
            let mut taken = self.taken.lock();
            parcel.retain(|id| taken.insert(id));
            place.send(Unsaved::Parcel(parcel));
        }
        Ok(())
    }

    /// Returns how many are left.
    fn keep_lacking(&self, ids: &mut Vec<PaymentId>) -> usize {
        let taken = self.taken.lock();
        ids.retain(|id| !taken.contains(id));
        ids.len()
    }

    fn audience(&self) -> Audience {
        Audience::Bank(self.bank.index)
    }

    fn source<'a>(&'a self, url: &'a str) -> Source<'a> {
        Source { http: &self.http, passes: &self.bank.passes, url, audience: self.audience() }
    }
}

impl RecentIds {
    fn contains(&self, id: &PaymentId) -> bool {
        self.newer.contains(id) || self.older.contains(id)
    }

    /// Says whether the id is new.
    fn insert(&mut self, id: PaymentId) -> bool {
        if self.newer.len() == REMEMBERED {
            std::mem::swap(&mut self.newer, &mut self.older);
            self.newer.clear();
        }
        !self.older.contains(&id) && self.newer.insert(id)
    }
}

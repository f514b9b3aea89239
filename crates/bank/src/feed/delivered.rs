//! Taking each of the bank's payments from one source, so that the archives need only name them. That is a delivery node, or else an
//! archive that is a [`Prover`].
//!
//! No source is relied on. A cursor in an archive's feed is saved only once every payment that it names is on the bank's disks,
//! whoever proved it. What the node does not bring is asked of the next node, and only then of the archive, which all banks share.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use foldhash::HashSet;
use futures_util::future::try_join_all;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tallyline_api::archive::Feed;
use tallyline_api::delivery::{Audience, Checker, GRACE, MAX_WANTED, RecentIds, Source, StreamQuery};
use tallyline_link::Backoff;
use tallyline_protocol::{OpenParcel, Parcel, PaymentId, VerifiedParcel};
use tallyline_service::client::CallError;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::provers::{Prover, Provers};
use super::stopwatch::{Start, Stopwatch};
use crate::Error;
use crate::bank::Bank;

/// How many of a node's pages may wait to be checked.
const MAX_UNCHECKED: usize = 8;
/// How many of the lists with which a stream begins may wait to be fetched.
const MAX_UNFETCHED: usize = 64;
/// A node is asked for so many parts of a list at once, if each has at least so many ids.
const FETCHES_AT_ONCE: usize = 4;
const LEAST_PART: usize = 64;
/// How many parcels may wait for the disk.
const MAX_UNSAVED: usize = 1024;
/// At least so many ids are remembered, which is 15 s of the largest bank's peak. An archive that is further behind sends whole pages.
const REMEMBERED: usize = 900_000;
/// A node is kept for at least this long, so that no archive can have the bank connect again without end.
const LEAST_TURN: Duration = Duration::from_secs(2);
/// How long the payments that an archive names may take to come from elsewhere. That lets a node wait for the gateway and fetch them
/// for all banks, and still leaves time to credit them within the second.
const WHOLE_GRACE: Duration = Duration::from_millis(600);
/// The time in which the bank is checking a node's proofs does not count, up to this. Another source would only add to its work.
const LONGEST_WAIT: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(20);

pub struct Delivered {
    bank: Arc<Bank>,
    http: reqwest::Client,
    checker: Arc<Checker>,
    /// The payments that are saved, or in `unsaved`.
    taken: Mutex<RecentIds<REMEMBERED>>,
    unsaved: mpsc::Sender<Unsaved>,
    is_live: AtomicBool,
    /// The payments that the node's stream has brought, and that wait for their check.
    arrived: Mutex<HashSet<PaymentId>>,
    /// Times the node. It stands still while the checks of `arrived` payments hold up the stream. Payments that the bank has
    /// already do not stop it, or a liar could.
    pub stopwatch: Stopwatch,
    /// How many nodes the bank has left.
    turn: AtomicUsize,
    /// Held while the next node is asked.
    asking: tokio::sync::Mutex<()>,
    provers: Provers,
    overtaken: Notify,
}

enum Unsaved {
    Parcel(VerifiedParcel),
    /// It is answered once all before it has been saved.
    Question(oneshot::Sender<()>),
}

impl Delivered {
    /// Each task goes on until the bank's own disk fails.
    pub fn start(
        bank: Arc<Bank>,
        http: reqwest::Client,
        node_changes: Counter,
        tasks: &mut JoinSet<Result<Infallible, Error>>,
    ) -> Arc<Self> {
        let (checker, (unsaved, queue)) =
            (Arc::new(Checker::new(bank.network.clone())), mpsc::channel(MAX_UNSAVED));
        let (taken, is_live, arrived, stopwatch, turn, asking, provers, overtaken) = Default::default();
        let delivered = Arc::new(Self {
            bank,
            http,
            checker,
            taken,
            unsaved,
            is_live,
            arrived,
            stopwatch,
            turn,
            asking,
            provers,
            overtaken,
        });
        tasks.spawn(delivered.clone().save(queue));
        tasks.spawn(delivered.clone().listen(node_changes));
        delivered
    }

    /// Whether a node's stream is open, or the next node has yet to fail too.
    pub fn is_live(&self) -> bool {
        self.is_live.load(Ordering::Relaxed)
    }

    /// A turn as the prover, if there is no source of proofs.
    pub fn volunteer(&self) -> Option<Prover> {
        if self.is_live() { None } else { self.provers.join_first() }
    }

    /// Notes the payments of a page that has been saved, and says whether its prover is spare.
    pub fn handle_saved(&self, feed: &Feed, prover: Option<&mut Prover>) -> bool {
        let new = {
            let mut taken = self.taken.lock();
            feed.confirmed.iter().filter(|(confirmation, _)| taken.insert(confirmation.id())).count()
        };
        prover.is_some_and(|prover| {
            self.keep_lacking(&mut prover.owed);
            prover.is_spare(new, feed.confirmed.len())
        })
    }

    /// Sees to it that the payments which an archive has named are on the bank's disks. If many are missing, or the archive does not
    /// prove them, it is to send whole pages, which are then far cheaper. Only `are_new` ones may be on their way from the node.
    pub async fn secure(
        &self,
        archive: &str,
        mut ids: Vec<PaymentId>,
        are_new: bool,
        named_at: Start,
    ) -> Result<(), Prover> {
        let (named, began, from_node) = (ids.len(), named_at.at, are_new && self.is_live());
        if from_node {
            self.wait_for(&mut ids, GRACE, named_at).await;
            if began.elapsed() < LONGEST_WAIT {
                self.ask_next_node(self.not_arrived(&ids), named, named_at).await;
            }
            self.wait_for(&mut ids, WHOLE_GRACE, named_at).await;
            // The archive is not asked for what only waits for its check.
            let absent = HashSet::from_iter(self.not_arrived(&ids));
            let mut unchecked = ids.iter().copied().filter(|id| !absent.contains(id)).collect();
            self.wait_for(&mut unchecked, Duration::ZERO, named_at).await;
            self.keep_lacking(&mut ids);
        } else {
            let patience = if are_new { GRACE } else { WHOLE_GRACE };
            while self.keep_lacking(&mut ids) > 0 && self.provers.exist() && began.elapsed() < patience {
                sleep(POLL).await;
            }
        }
        // A bank that is itself behind would gain nothing at another node.
        if from_node && !self.not_arrived(&ids).is_empty() && began.elapsed() < LONGEST_WAIT {
            self.overtaken.notify_waiters();
        }
        let are_few = self.is_live() && ids.len() <= MAX_WANTED / 4;
        if are_few {
            let _those_that_it_lacks_stay = self.fetch(archive, &mut ids).await;
        }
        if ids.is_empty() && self.flush().await.is_ok() { Ok(()) } else { Err(self.provers.join(ids)) }
    }

    /// Returns once these payments are on the bank's disks, whichever source brings them. It asks none for them.
    pub async fn until_saved(&self, mut ids: Vec<PaymentId>) -> Result<(), Error> {
        while self.keep_lacking(&mut ids) > 0 {
            sleep(POLL).await;
        }
        self.flush().await
    }

    /// Returns once all that has been taken so far is saved.
    async fn flush(&self) -> Result<(), Error> {
        let (question, answer) = oneshot::channel();
        self.unsaved.send(Unsaved::Question(question)).await.or(Err(Error::Stopping))?;
        answer.await.or(Err(Error::Stopping))
    }

    /// Gives the node's stream so much time to bring these payments, and leaves in `ids` what it has not.
    async fn wait_for(&self, ids: &mut Vec<PaymentId>, patience: Duration, named_at: Start) {
        while self.keep_lacking(ids) > 0
            && (self.stopwatch.since(named_at) < patience || self.not_arrived(ids).is_empty())
            && named_at.at.elapsed() < LONGEST_WAIT
        {
            sleep(POLL).await;
        }
    }

    /// A few payments that are late at one node say little, since a slow gateway is late at all of them. So the bank turns to the
    /// next only if that has half of all that were `named`.
    async fn ask_next_node(&self, mut ids: Vec<PaymentId>, named: usize, named_at: Start) {
        let network = self.bank.amendments.network();
        let nodes = self.audience().nodes(&network);
        if ids.is_empty() || nodes.len() < 2 {
            return;
        }
        let (next, lacking) = (nodes[(self.turn.load(Ordering::Relaxed) + 1) % nodes.len()], ids.len());
        let ask = async {
            let _one_at_a_time = self.asking.lock().await;
            self.fetch_in_parts(&next.http, ids.clone()).await
        };
        let patience = WHOLE_GRACE.saturating_sub(self.stopwatch.since(named_at));
        let _the_archive_has_the_rest = timeout(patience, ask).await;
        if 2 * (lacking - self.keep_lacking(&mut ids)) >= named {
            self.overtaken.notify_waiters();
        }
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

    async fn listen(self: Arc<Self>, changes: Counter) -> Result<Infallible, Error> {
        let mut backoff = Backoff::new();
        loop {
            let network = self.bank.amendments.network();
            let (nodes, relisted) =
                (self.audience().nodes(&network), self.bank.amendments.relisted(&network));
            let Some(node) = nodes.get(self.turn.load(Ordering::Relaxed) % nodes.len().max(1)) else {
                self.is_live.store(false, Ordering::Relaxed);
                relisted.await;
                continue;
            };
            let mut has_answered = false;
            let overtaken = async {
                sleep(LEAST_TURN).await;
                backoff.reset();
                self.overtaken.notified().await;
            };
            tokio::select! {
                Err(error) = self.follow(&node.http, &mut has_answered) => match error {
                    CallError::Malformed(_) => tracing::warn!(node = node.name, %error, "a delivery node lies"),
                    _ => tracing::debug!(node = node.name, %error, "cannot follow a delivery node"),
                },
                () = overtaken => tracing::debug!(node = node.name, "a delivery node is late with a payment"),
                () = relisted => {}
            }
            self.is_live.fetch_and(has_answered, Ordering::Relaxed);
            self.stopwatch.set_stopped(false);
            self.arrived.lock().clear();
            self.turn.fetch_add(1, Ordering::Relaxed);
            changes.inc_by(has_answered.into());
            backoff.wait().await;
        }
    }

    /// Pages are read while earlier ones are checked, and all that wait are checked together. So each costs less when time is short.
    async fn follow(&self, node: &str, has_answered: &mut bool) -> Result<Infallible, CallError> {
        let mut pages = self.source(node).open(&StreamQuery::default()).await?;
        let (read, mut unchecked) = mpsc::channel(MAX_UNCHECKED);
        let (named, mut unfetched) = mpsc::channel::<Vec<PaymentId>>(MAX_UNFETCHED);
        // An error ends the stream only after the pages before it.
        let reading = async {
            loop {
                self.stopwatch.set_stopped(read.capacity() == 0 && !self.arrived.lock().is_empty());
                let Ok(place) = read.reserve().await else { break };
                self.stopwatch.set_stopped(false);
                let page = pages.next().await.and_then(|page| Ok((self.open(&page.parcels)?, page.ids)));
                self.arrived.lock().extend(page.iter().flat_map(|(parcels, _)| ids_of(parcels)));
                let has_failed = page.is_err();
                place.send(page);
                if has_failed {
                    break;
                }
            }
            std::future::pending().await
        };
        let checking = async {
            loop {
                let (mut waiting, mut parcels, mut ids, mut end) =
                    (Vec::new(), Vec::new(), Vec::new(), Ok(()));
                unchecked.recv_many(&mut waiting, MAX_UNCHECKED).await;
                for page in waiting {
                    end = page.map(|(opened, named)| {
                        *has_answered = true;
                        parcels.extend(opened);
                        ids.extend(named);
                    });
                }
                self.is_live.fetch_or(*has_answered, Ordering::Relaxed);
                let checked = Vec::from_iter(ids_of(&parcels));
                self.take(parcels).await?;
                checked.iter().for_each(|id| _ = self.arrived.lock().remove(id));
                end?;
                if self.keep_lacking(&mut ids) > 0 {
                    let _the_archives_name_them_too = named.try_send(ids);
                }
            }
        };
        // This runs beside the checks, or a node could hold up what has arrived by stalling a fetch.
        let fetching = async {
            loop {
                let mut lists = Vec::new();
                unfetched.recv_many(&mut lists, MAX_UNFETCHED).await;
                self.fetch_in_parts(node, lists.concat()).await?;
            }
        };
        tokio::select! { ended = checking => ended, ended = fetching => ended, never = reading => never }
    }

    /// One answer holds only some fifty bundles, which is less than the peak brings while it is checked.
    async fn fetch_in_parts(&self, node: &str, mut ids: Vec<PaymentId>) -> Result<(), CallError> {
        let part = self.keep_lacking(&mut ids).div_ceil(FETCHES_AT_ONCE).max(LEAST_PART);
        let mut parts = Vec::from_iter(ids.chunks(part).map(<[_]>::to_vec));
        try_join_all(parts.iter_mut().map(|ids| self.fetch(node, ids))).await.map(drop)
    }

    fn not_arrived(&self, ids: &[PaymentId]) -> Vec<PaymentId> {
        let (arrived, taken) = (self.arrived.lock(), self.taken.lock());
        ids.iter().copied().filter(|id| !arrived.contains(id) && !taken.contains(id)).collect()
    }

    /// Asks until the server gives no more, and leaves in `ids` what is still missing.
    async fn fetch(&self, server: &str, ids: &mut Vec<PaymentId>) -> Result<(), CallError> {
        let mut asked = usize::MAX;
        while (1..asked).contains(&self.keep_lacking(ids)) {
            asked = ids.len();
            self.take(self.open(&self.source(server).fetch(ids).await?)?).await?;
        }
        Ok(())
    }

    /// The parcels that have new payments of this bank's, with only those.
    fn open(&self, parcels: &[Parcel]) -> Result<Vec<OpenParcel>, CallError> {
        let mut opened = Vec::new();
        for parcel in parcels {
            let (parcel, taken) = (opened.push_mut(parcel.open(&self.bank.network)?), self.taken.lock());
            parcel.retain(|id, payment| self.audience().gets(&payment.terms) && !taken.contains(&id));
        }
        opened.retain(|parcel| parcel.payments().len() > 0);
        Ok(opened)
    }

    /// Verifies them, and queues them for the disk.
    async fn take(&self, opened: Vec<OpenParcel>) -> Result<(), CallError> {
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

fn ids_of(parcels: &[OpenParcel]) -> impl Iterator<Item = PaymentId> {
    parcels.iter().flat_map(OpenParcel::payments).map(|(id, _)| id)
}

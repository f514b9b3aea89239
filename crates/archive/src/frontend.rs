//! What every request handler shares, and where clients' queries wait for the disk.
//!
//! Reads block, so each takes a thread. They are in separate pools, each with a quarter as many as there are cores, so that no flood of one kind of
//! question starves another kind, or the writer. In each pool's queue an address has only as many places as there are
//! threads, so that no flood from one client starves another.
//!
//! A read stays on the thread that took the request, and the runtime moves its other work away. Sending it to
//! another thread and back would wait for a core twice more, and on busy cores those waits outweigh the read.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures_util::future::OptionFuture;
use tallyline_cold::in_a_hurry;
use tallyline_protocol::ServiceInfo;
use tallyline_service::{Problem, Shutdown};
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::timeout;

use crate::address::Address;
use crate::completeness::Finding;
use crate::error::{Error, Result};
use crate::metrics::Metrics;
use crate::query::QueryContext;
use crate::roll_call::RollCall;
use crate::shares::Shares;
use crate::store::Store;
use crate::writer::{Input, Stall};

static THREADS_PER_POOL: LazyLock<usize> = LazyLock::new(|| (crate::threads() / 4).max(2));
/// How many reads may wait for cold storage at once. Any more are refused.
const COLD_READS: usize = 64;
/// About a millisecond.
const SHORT_SEARCH_ROWS: usize = 1024;
pub(crate) const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long an answer is held back while the validators are asked. It is less than a wallet waits for a page.
pub(crate) const FRESH_WAIT: Duration = Duration::from_secs(2);

tokio::task_local! {
    /// Whose request is being answered. A link or a stream has none, and makes only one read at a time.
    pub(crate) static CLIENT: IpAddr;
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) enum Pool {
    /// Where one payment stands.
    Status,
    /// Receipts, streams and histories.
    Proofs,
    /// Tills' lists of ids, and their receipts by the bundle.
    Streams,
    /// The same for delivery nodes.
    Delivery,
    /// The passes of their streams.
    Passes,
    /// The expiries of their tills' requests.
    Expiries,
    /// The proofs of accounts' lines.
    Lines,
    /// Banks' surveys of their accounts' lines.
    Surveys,
    /// Banks' feeds.
    Feeds,
    /// Logs and bodies.
    Bulk,
    /// Banks' exceptions.
    Exceptions,
    /// Whatever needs a long search through one account's payments.
    Searches,
    /// Waiting for the journal to be durable.
    Syncs,
    /// Checking the signatures of amendments.
    Amendments,
}

#[derive(Clone)]
pub(crate) struct Frontend {
    pub store: Arc<Store>,
    pub metrics: Arc<Metrics>,
    pub writer: SyncSender<Input>,
    /// The other archives.
    pub others: Arc<[ServiceInfo]>,
    /// What is still only in a damaged journal.
    pub stalls: Arc<[Stall]>,
    /// Triggered when a read finds a block of the index that fails its checksum.
    pub index_damaged: Shutdown,
    pub roll_call: Arc<RollCall>,
    /// Whether enough validators have given their amendments, since the start, for the archive to know whether it has been removed.
    pub knows_listing: watch::Sender<bool>,
    pools: Arc<[Arc<Semaphore>; 14]>,
    /// A read that must wait for cold storage trades its place in a pool for one of these.
    cold_pool: Arc<Semaphore>,
    places: Shares<(IpAddr, Pool)>,
}

impl Frontend {
    pub fn new(
        store: Arc<Store>,
        metrics: Arc<Metrics>,
        writer: SyncSender<Input>,
        others: Arc<[ServiceInfo]>,
        stalls: Vec<Stall>,
    ) -> Self {
        let pools = Arc::new(std::array::from_fn(|_| Arc::new(Semaphore::new(*THREADS_PER_POOL))));
        let roll_call = Arc::new(RollCall::new(store.network.quorum()));
        Self {
            store,
            metrics,
            writer,
            others,
            stalls: stalls.into(),
            index_damaged: Shutdown::new(),
            roll_call,
            knows_listing: watch::Sender::new(false),
            pools,
            cold_pool: Arc::new(Semaphore::new(COLD_READS)),
            places: Shares::default(),
        }
    }

    pub async fn read<T>(
        &self,
        pool: Pool,
        read: impl FnOnce(&Store) -> Result<T>,
    ) -> std::result::Result<Finding<T>, Problem> {
        let turn = async {
            let place =
                CLIENT.try_get().ok().map(|client| self.places.enter((client, pool), *THREADS_PER_POOL));
            (OptionFuture::from(place).await, self.pools[pool as usize].clone().acquire_owned().await)
        };
        let (_place, turn) = timeout(QUEUE_TIMEOUT, turn).await.map_err(|_| Self::busy())?;
        let (mut turn, mut cold_pool) = (turn.ok(), Some(self.cold_pool.clone()));
        let may_wait = move || {
            if let Some(pool) = cold_pool.take() {
                turn = pool.try_acquire_owned().ok();
            }
            turn.is_some()
        };
        let find = || self.metrics.completeness.find(|| read(&self.store));
        tokio::task::block_in_place(|| in_a_hurry(QUEUE_TIMEOUT, may_wait, find)).map_err(|error| {
            tracing::error!(%error, "cannot read the archive's own disk or its cold storage");
            // Only what the store reports counts: no cursor that a client makes up may cost a rebuild.
            if matches!(error, Error::Index(_)) && error.is_damage_to_index() {
                self.index_damaged.trigger();
            }
            Problem::unavailable(
                "damaged",
                "this archive cannot read its disk or its cold storage; ask another",
            )
        })
    }

    /// For an answer that rests on votes, which is held back until they are durable. Whoever hears that a payment is
    /// confirmed may stop offering its receipt, and a liar need not show its vote again after a power cut.
    pub async fn read_votes<T>(
        &self,
        pool: Pool,
        ask: impl FnOnce(&mut QueryContext) -> Result<T>,
    ) -> std::result::Result<Finding<T>, Problem> {
        let mut end = Address(0);
        let read = |store: &Store| {
            let mut context = QueryContext::new(store);
            ask(&mut context).inspect(|_| end = context.read_up_to)
        };
        let answer = self.read(pool, read).await?;
        self.sync_up_to(end).await.map(|()| answer)
    }

    /// Returns once a client may be told that the proof which it has handed in is kept. Nobody copies from an archive that has been
    /// removed, and an old disk may not show the removal.
    pub async fn acknowledge(&self) -> std::result::Result<(), Problem> {
        self.sync_up_to(self.store.journal.written()).await?;
        if timeout(FRESH_WAIT, self.knows_listing.subscribe().wait_for(|&knows| knows)).await.is_err() {
            let detail = "too few validators have answered since this archive started, so it cannot tell whether it is still listed";
            return Err(Problem::unavailable("catching_up", detail));
        }
        self.metrics.completeness.check_listed()
    }

    /// Whether a read that begins after this returns sees every payment that had a receipt before it was called.
    pub async fn become_fresh(&self) -> bool {
        self.roll_call.catch_up(&self.store, FRESH_WAIT).await
    }

    /// Passes on any `answer` but a denial, which is a 404 that later votes could change. For that it first asks the validators where
    /// their logs end, and then looks `again`. So an archive that has just been cut off denies nothing, and no other answer costs more.
    pub async fn deny_only_when_fresh<T>(
        &self,
        answer: std::result::Result<T, Problem>,
        again: impl Future<Output = std::result::Result<T, Problem>>,
    ) -> std::result::Result<T, Problem> {
        if !matches!(answer, Err(Problem { status: 404, retry: true, .. })) {
            return answer;
        }
        if self.become_fresh().await {
            return again.await;
        }
        let detail = "this archive does not hold that, but cannot show that it is level with the validators";
        Err(Problem::unavailable("catching_up", detail))
    }

    pub async fn sync_up_to(&self, end: Address) -> std::result::Result<(), Problem> {
        if self.store.journal.is_durable(end) {
            return Ok(());
        }
        self.read(Pool::Syncs, |store| store.journal.sync_up_to(end)).await.map(Finding::held)
    }

    /// For a question that judges payments. If that takes a long search, it is asked again in the pool for those.
    pub async fn query<T>(
        &self,
        pool: Pool,
        ask: impl Fn(&mut QueryContext) -> Result<T>,
    ) -> std::result::Result<Finding<T>, Problem> {
        let briefly = |context: &mut QueryContext| {
            context.max_rows = SHORT_SEARCH_ROWS;
            match ask(context) {
                Err(Error::LongSearch) => Ok(None),
                answer => answer.map(Some),
            }
        };
        match self.read_votes(pool, briefly).await?.transpose() {
            Some(answer) => Ok(answer),
            None => self.read_votes(Pool::Searches, ask).await,
        }
    }

    /// Has the writer journal something, if it has room.
    pub async fn write(
        &self,
        input: impl FnOnce(oneshot::Sender<()>) -> Input,
    ) -> std::result::Result<(), Problem> {
        let (reply, written) = oneshot::channel();
        self.writer.try_send(input(reply)).map_err(|_| Self::busy())?;
        written.await.map_err(|_| Self::busy())
    }

    /// For an answer that comes from memory.
    pub fn recollect<T>(&self, read: impl FnOnce(&Store) -> T) -> Finding<T> {
        let Ok(found) = self.metrics.completeness.find(|| Ok::<_, Infallible>(read(&self.store)));
        found
    }

    pub fn busy() -> Problem {
        Problem::unavailable("busy", "the archive is at capacity; retry later")
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use parking_lot::Mutex;
    use tallyline_protocol::sample::Sample;
    use tallyline_store::FaultyDisk;

    use super::*;
    use crate::writer::Writer;

    #[tokio::test(flavor = "multi_thread")]
    async fn a_client_does_not_wait_for_all_that_another_has_queued() {
        let (network, folder) = (Arc::new(Sample::new(1, 6).network), tempfile::tempdir().unwrap());
        let writer = Writer::open(network.clone(), Arc::new(FaultyDisk::new()), folder.path(), 64).unwrap();
        let (metrics, (inputs, _)) = (Arc::new(Metrics::new(&network)), std::sync::mpsc::sync_channel(1));
        let frontend = Frontend::new(writer.store.clone(), metrics, inputs, Arc::new([]), Vec::new());
        let served = &Mutex::new(Vec::new());
        let ask = |host| {
            let note = move |_: &Store| {
                served.lock().push(host);
                Ok(())
            };
            CLIENT.scope([10, 0, 0, host].into(), frontend.read(Pool::Proofs, note))
        };
        // Once all are queued, one thread comes free.
        let mut busy =
            frontend.pools[Pool::Proofs as usize].acquire_many(*THREADS_PER_POOL as u32).await.unwrap();
        let all = tokio::task::unconstrained(join_all([1; 40].into_iter().chain([2]).map(ask)));
        tokio::join!(biased; all, async { drop(busy.split(1)) });
        assert_eq!(served.lock().iter().position(|&host| host == 2), Some(*THREADS_PER_POOL));
    }
}

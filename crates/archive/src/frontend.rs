//! What every request handler shares, and where clients' queries wait for the disk.
//!
//! Reads block, so each takes a thread. There are few, in separate pools, so that no flood of one kind of
//! question starves another kind, or the writer.
//!
//! A read stays on the thread that took the request, and the runtime moves its other work away. Sending it to
//! another thread and back would wait for a core twice more, and on busy cores those waits outweigh the read.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use tallyline_protocol::ServiceInfo;
use tallyline_service::{Problem, Shutdown};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use crate::address::Address;
use crate::completeness::Finding;
use crate::error::{Error, Result};
use crate::metrics::Metrics;
use crate::query::QueryContext;
use crate::roll_call::RollCall;
use crate::store::Store;
use crate::writer::{Input, Stall};

const THREADS_PER_POOL: usize = 2;
/// About a millisecond.
const SHORT_SEARCH_ROWS: usize = 1024;
pub(crate) const QUEUE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(crate) enum Pool {
    /// Where one payment stands.
    Status,
    /// Receipts, streams and histories.
    Proofs,
    /// Tills' lists of ids, and their receipts by the bundle.
    Streams,
    /// The same for delivery nodes.
    Delivery,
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
    pools: Arc<[Semaphore; 12]>,
}

impl Frontend {
    pub fn new(
        store: Arc<Store>,
        metrics: Arc<Metrics>,
        writer: SyncSender<Input>,
        others: Arc<[ServiceInfo]>,
        stalls: Vec<Stall>,
    ) -> Self {
        let pools = Arc::new(std::array::from_fn(|_| Semaphore::new(THREADS_PER_POOL)));
        let roll_call = Arc::new(RollCall::new(store.network.quorum()));
        Self {
            store,
            metrics,
            writer,
            others,
            stalls: stalls.into(),
            index_damaged: Shutdown::new(),
            roll_call,
            pools,
        }
    }

    pub async fn read<T>(
        &self,
        pool: Pool,
        read: impl FnOnce(&Store) -> Result<T>,
    ) -> std::result::Result<Finding<T>, Problem> {
        let turn = timeout(QUEUE_TIMEOUT, self.pools[pool as usize].acquire()).await;
        let _turn = turn.map_err(|_| Self::busy())?;
        tokio::task::block_in_place(|| self.metrics.completeness.find(|| read(&self.store))).map_err(
            |error| {
                tracing::error!(%error, "cannot read the archive's own disk");
                // Only what the store reports counts: no cursor that a client makes up may cost a rebuild.
                if matches!(error, Error::Index(_)) && error.is_damage_to_index() {
                    self.index_damaged.trigger();
                }
                Problem::unavailable("damaged", "this archive cannot read its disk; ask another")
            },
        )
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

//! The desk at which clients' questions queue for the disk.
//!
//! Reads block, so each takes a thread. There are few, in separate lanes, so that no flood of one kind of
//! question starves another kind, or the writer.
//!
//! A read stays on the thread that took the request, and the runtime moves its other work away. Sending it to
//! another thread and back would wait for a core twice more, and on busy cores those waits outweigh the read.

use std::sync::Arc;
use std::sync::mpsc::SyncSender;
use std::time::Duration;

use tallyline_service::{Problem, Shutdown};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::error::{Error, Result};
use crate::holdings::Holdings;
use crate::query::Inquiry;
use crate::vitals::Vitals;
use crate::writer::Input;

const THREADS_PER_LANE: usize = 2;
/// About a millisecond.
const SHORT_SEARCH_ROWS: usize = 1024;
const QUEUE_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy)]
pub(crate) enum Lane {
    /// Where one payment stands.
    Status,
    /// Receipts, streams and histories.
    Proofs,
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
}

#[derive(Clone)]
pub(crate) struct Desk {
    pub holdings: Arc<Holdings>,
    pub vitals: Arc<Vitals>,
    pub writer: SyncSender<Input>,
    /// Triggered when a read finds a block of the index that fails its checksum.
    pub rot: Shutdown,
    lanes: Arc<[Semaphore; 7]>,
}

impl Desk {
    pub fn new(holdings: Arc<Holdings>, vitals: Arc<Vitals>, writer: SyncSender<Input>) -> Self {
        let lanes = Arc::new(std::array::from_fn(|_| Semaphore::new(THREADS_PER_LANE)));
        Self { holdings, vitals, writer, rot: Shutdown::new(), lanes }
    }

    pub async fn read<T>(
        &self,
        lane: Lane,
        read: impl FnOnce(&Holdings) -> Result<T>,
    ) -> std::result::Result<T, Problem> {
        let turn = timeout(QUEUE_PATIENCE, self.lanes[lane as usize].acquire()).await;
        let _turn = turn.map_err(|_| Self::busy())?;
        tokio::task::block_in_place(|| read(&self.holdings)).map_err(|error| {
            tracing::error!(%error, "cannot read the archive's own disk");
            // Only what the store reports counts: no cursor that a client makes up may cost a rebuild.
            if matches!(error, Error::Index(_)) && error.is_damage_to_index() {
                self.rot.trigger();
            }
            Problem::unavailable("damaged", "this archive cannot read its disk; ask another")
        })
    }

    /// For a question that judges payments. If that takes a long search, it is asked again in the lane for those.
    pub async fn inquire<T>(
        &self,
        lane: Lane,
        ask: impl Fn(&mut Inquiry) -> Result<T>,
    ) -> std::result::Result<T, Problem> {
        let briefly = |holdings: &Holdings| {
            let mut inquiry = Inquiry::new(holdings);
            inquiry.max_rows = SHORT_SEARCH_ROWS;
            match ask(&mut inquiry) {
                Err(Error::LongSearch) => Ok(None),
                answer => answer.map(Some),
            }
        };
        match self.read(lane, briefly).await? {
            Some(answer) => Ok(answer),
            None => self.read(Lane::Searches, |holdings| ask(&mut Inquiry::new(holdings))).await,
        }
    }

    /// Guards every answer that says what the archive has *not* seen.
    pub fn require_ready(&self) -> std::result::Result<(), Problem> {
        self.vitals.monitor.readiness().map_err(|reason| Problem::unavailable("catching_up", reason))
    }

    pub fn busy() -> Problem {
        Problem::unavailable("busy", "the archive is at capacity; retry later")
    }
}

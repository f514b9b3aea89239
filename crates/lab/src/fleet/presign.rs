//! Signing ahead of time. A payment's `issued_at` is its due time, so the start is fixed before signing begins.
//!
//! Signers run as far ahead as a memory bound allows, at a low priority. A short run is all signed before it
//! starts; in a long one they go on in the background. If they fall behind, payments are late and count as slow.

use std::num::NonZero;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::time::{Duration, Instant};

use anyhow::Result;
use rayon::prelude::*;
use tallyline_protocol::Timestamp;

use crate::clock;
use crate::workload::{Kind, Order, Row, Signed, Signer, Workload};

const CHUNK_ORDERS: usize = 1024;
const SIGNER_NICENESS: i32 = 10;
/// Cores that share a machine with others, or with each other, are slower than the one that was timed.
const CAUTION: f64 = 2.0;

/// Signed payments, by due time.
pub struct Presigned {
    start: Timestamp,
    chunks: Receiver<Vec<Signed>>,
    chunk: Vec<Signed>,
    taken: usize,
    finished: bool,
}

impl Presigned {
    /// Starts signing, at most `ahead` payments ahead. With no `start`, it picks one that leaves time to do so.
    pub fn sign(workload: Workload, signer: Signer, start: Option<Timestamp>, ahead: u64) -> Result<Self> {
        let threads = std::thread::available_parallelism().map_or(1, NonZero::get);
        let start = start.unwrap_or_else(|| {
            let orders = workload.expected_orders.min(ahead) as f64;
            let lead = time_one(signer.clone()).mul_f64(orders * CAUTION / threads as f64);
            clock::next_second(clock::now() + lead + Duration::from_millis(200))
        });
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "signer".into());
        // On Linux this sets the calling thread's priority alone.
        let lower_priority = |_| _ = rustix::process::setpriority_process(None, SIGNER_NICENESS);
        let (sender, chunks) = sync_channel(ahead as usize / CHUNK_ORDERS + 1);
        let pool = pool.start_handler(lower_priority).build()?;
        pool.spawn(move || sign_all(workload.orders, vec![signer; threads], start, &sender));
        Ok(Self { start, chunks, chunk: Vec::new(), taken: 0, finished: false })
    }

    /// When the load begins.
    pub fn start(&self) -> Timestamp {
        self.start
    }

    /// Hands over the payments that are due by `now`: a chunk's worth at most, so that receipts get their turn.
    pub fn take_due(&mut self, now: Timestamp, take: impl FnMut(&Signed)) {
        if self.next_due().is_some() {
            let rest = &self.chunk[self.taken..];
            let due = rest.partition_point(|signed| signed.due() <= now);
            rest[..due].iter().for_each(take);
            self.taken += due;
        }
    }

    /// When the next payment is due, if it has been signed.
    pub fn next_due(&mut self) -> Option<Timestamp> {
        if self.taken == self.chunk.len() {
            match self.chunks.try_recv() {
                Ok(chunk) => (self.chunk, self.taken) = (chunk, 0),
                Err(error) => self.finished = error == TryRecvError::Disconnected,
            }
        }
        self.chunk.get(self.taken).map(Signed::due)
    }

    /// Whether every payment has been taken.
    pub fn is_finished(&self) -> bool {
        self.finished
    }
}

fn sign_all(
    mut orders: impl Iterator<Item = Order>,
    mut signers: Vec<Signer>,
    start: Timestamp,
    chunks: &SyncSender<Vec<Signed>>,
) {
    loop {
        let round: Vec<_> = orders.by_ref().take(CHUNK_ORDERS * signers.len()).collect();
        let sign = |(signer, orders): (&mut Signer, &[Order])| {
            let mut signed = Vec::with_capacity(orders.len());
            orders.iter().for_each(|order| signer.sign(order, start, &mut signed));
            signed
        };
        let signed: Vec<_> = signers.par_iter_mut().zip(round.par_chunks(CHUNK_ORDERS)).map(sign).collect();
        if round.is_empty() || signed.into_iter().try_for_each(|chunk| chunks.send(chunk)).is_err() {
            return;
        }
    }
}

fn time_one(mut signer: Signer) -> Duration {
    const TRIALS: u32 = 200;
    let began = Instant::now();
    for payer in 0..u64::from(TRIALS) {
        let row = Row { at_us: 0, payer, payee: 0, amount: 1, kind: Kind::Pay, gateway: None };
        signer.sign(&Order { row, number: 0, offset: 0, limit: 1 }, Timestamp::ZERO, &mut Vec::new());
    }
    began.elapsed() / TRIALS
}

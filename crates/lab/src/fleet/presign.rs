//! Signing ahead of time. A payment's `issued_at` is its due time, so the start is fixed before signing begins.
//!
//! Signers run as far ahead as a memory bound allows. A short run is all signed before it starts; in a long one,
//! just enough of them go on in the background. If they fall behind, payments are late and count as slow.

use std::num::NonZero;
use std::sync::mpsc::{Receiver, SyncSender, TryRecvError, sync_channel};
use std::time::{Duration, Instant};

use anyhow::Result;
use rayon::prelude::*;
use tallyline_protocol::Timestamp;

use crate::clock;
use crate::workload::{Kind, Order, Row, Signed, Signer, Workload};

const CHUNK_ORDERS: usize = 1024;
/// The most orders that each thread signs to find out how fast this machine is just now.
const TRIAL_ORDERS: u64 = 4096;
/// The machine may get busier than it was when it was timed.
const CAUTION: f64 = 2.0;

/// Signed payments, by due time.
pub struct Presigned {
    /// The mean number of orders a second.
    pub rate: f64,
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
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).thread_name(|_| "signer".into());
        let (pool, mut signers) = (pool.build()?, vec![signer; threads]);
        let early = workload.expected_orders.min(ahead);
        let trial = (early / 8 / threads as u64).clamp(8, TRIAL_ORDERS);
        let a_second = pool.install(|| orders_a_second(&mut signers, trial)) / CAUTION;
        let lead = Duration::from_secs_f64(early as f64 / a_second + 0.2);
        let start = start.unwrap_or_else(|| clock::next_second(clock::now() + lead));
        let rate = workload.rate();
        let needed = (rate / a_second * threads as f64).ceil().max(1.0) as usize;
        let (sender, chunks) = sync_channel(ahead as usize / CHUNK_ORDERS + 1);
        pool.spawn(move || sign_all(workload.orders, signers, (start, needed), &sender));
        Ok(Self { rate, start, chunks, chunk: Vec::new(), taken: 0, finished: false })
    }

    /// When the load begins.
    pub fn start(&self) -> Timestamp {
        self.start
    }

    /// Hands over the payments that are due by `now`, but no more than about `most`.
    pub fn take_due(&mut self, now: Timestamp, most: usize, mut take: impl FnMut(&Signed)) {
        let mut count = 0;
        while count < most && self.next_due().is_some_and(|due| due <= now) {
            let rest = &self.chunk[self.taken..];
            let due = rest.partition_point(|signed| signed.due() <= now);
            rest[..due].iter().for_each(&mut take);
            (self.taken, count) = (self.taken + due, count + due);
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
    (start, needed): (Timestamp, usize),
    chunks: &SyncSender<Vec<Signed>>,
) {
    loop {
        // Taking every core for a moment would show in the latencies of whatever else runs here.
        if clock::now() > start {
            signers.truncate(needed);
        }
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

fn orders_a_second(signers: &mut [Signer], each: u64) -> f64 {
    let began = Instant::now();
    signers.par_iter_mut().for_each(|signer| {
        for payer in 0..each {
            let row = Row { at_us: 0, payer, payee: payer / 4, amount: 1, kind: Kind::Pay, gateway: None };
            signer.sign(
                &Order { row, number: 0, offset: 0, limit: 1, earlier: 0 },
                Timestamp::ZERO,
                &mut Vec::new(),
            );
        }
    });
    (each * signers.len() as u64) as f64 / began.elapsed().as_secs_f64()
}

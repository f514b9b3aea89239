//! Work that costs less in batches. What arrives during one batch shares the next, so each item is cheaper when time is short.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::task::spawn_blocking;

/// The most items in a batch. More would gain little, and all would be as late as the last.
const BATCH: usize = 16;
const MAX_THREADS: usize = 4;
/// Another thread starts once so many items wait for each that is running.
const WAITING_FOR_A_THREAD: usize = 3;
/// So many items at once keep every thread's batches full.
pub const BATCHED_AT_ONCE: usize = BATCH * MAX_THREADS;

/// Threads that take items from one queue until it is empty. None waits for a task between two batches.
pub struct Batches<Item, Outcome> {
    work: Box<dyn Fn(Vec<Item>) -> Vec<Outcome> + Send + Sync>,
    queue: Mutex<Queue<Item, Outcome>>,
    threads: Threads,
}

/// Where the work is done.
#[derive(Clone, Copy)]
pub enum Threads {
    /// On the runtime's blocking threads.
    Blocking,
    /// On the caller's single-threaded runtime, once its other tasks have had their turn. That wakes no other thread.
    Own,
}

struct Queue<Item, Outcome> {
    items: VecDeque<(Item, oneshot::Sender<Outcome>)>,
    threads: usize,
}

impl<Item: Send + 'static, Outcome: Send + 'static> Batches<Item, Outcome> {
    /// `work` gives each item's outcome, in order.
    pub fn new(
        threads: Threads,
        work: impl Fn(Vec<Item>) -> Vec<Outcome> + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            work: Box::new(work),
            threads,
            queue: Mutex::new(Queue { items: VecDeque::new(), threads: 0 }),
        })
    }

    /// Waits for an item's outcome. Once it is queued, the work is done even if this is dropped.
    pub async fn run(self: &Arc<Self>, item: Item) -> Outcome {
        let (reply, outcome) = oneshot::channel();
        {
            let Queue { items, threads } = &mut *self.queue.lock();
            items.push_back((item, reply));
            if *threads < MAX_THREADS.min(items.len().div_ceil(WAITING_FOR_A_THREAD)) {
                *threads += 1;
                let batches = self.clone();
                match self.threads {
                    Threads::Blocking => spawn_blocking(move || batches.empty_the_queue()),
                    Threads::Own => tokio::spawn(async move { batches.empty_the_queue() }),
                };
            }
        }
        outcome.await.expect("the work does not panic")
    }

    fn empty_the_queue(&self) {
        loop {
            let (batch, replies): (Vec<_>, Vec<_>) = {
                let Queue { items, threads } = &mut *self.queue.lock();
                if items.is_empty() {
                    *threads -= 1;
                    return;
                }
                items.drain(..items.len().min(BATCH)).unzip()
            };
            for (reply, outcome) in replies.into_iter().zip((self.work)(batch)) {
                let _nobody_waits_any_more = reply.send(outcome);
            }
        }
    }
}

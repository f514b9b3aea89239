//! A queue of frames for one link, bounded in bytes, so that a slow peer holds up nobody else.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Semaphore, TryAcquireError, mpsc};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval_at};

use crate::{Result, Sender};

/// What a short frame really takes, with its allocation and its place in the queue.
const LEAST_FRAME_BYTES: usize = 256;

/// Makes a queue that holds up to `max_bytes` of frames. A frame larger than that fits only an empty queue.
pub fn outbox(max_bytes: usize) -> (Outbox, Drain) {
    let max_bytes = u32::try_from(max_bytes).unwrap_or(u32::MAX).max(1);
    let room = Arc::new(Semaphore::new(max_bytes as usize));
    // The semaphore is this channel's bound: every frame in it has paid for its bytes.
    let (frames, queued) = mpsc::unbounded_channel();
    (Outbox { frames, room: room.clone(), max_bytes }, Drain { queued, room, repeated: None })
}

/// Why a frame was not queued.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum PushError {
    /// The peer is not keeping up.
    #[error("the link's queue is full")]
    Full,
    /// The drain has ended.
    #[error("the link has closed")]
    Closed,
}

/// The end of the queue that takes frames.
#[derive(Debug, Clone)]
pub struct Outbox {
    frames: mpsc::UnboundedSender<(Bytes, u32)>,
    room: Arc<Semaphore>,
    max_bytes: u32,
}

impl Outbox {
    /// Queues a frame if there is room now.
    pub fn try_push(&self, frame: Bytes) -> Result<(), PushError> {
        let cost = self.cost(&frame);
        match self.room.try_acquire_many(cost) {
            Ok(room) => room.forget(),
            Err(TryAcquireError::NoPermits) => return Err(PushError::Full),
            Err(TryAcquireError::Closed) => return Err(PushError::Closed),
        }
        self.frames.send((frame, cost)).map_err(|_| PushError::Closed)
    }

    /// Waits for room and queues a frame. Fails only with [`PushError::Closed`]. If cancelled, queues nothing.
    pub async fn push(&self, frame: Bytes) -> Result<(), PushError> {
        let cost = self.cost(&frame);
        self.room.acquire_many(cost).await.map_err(|_| PushError::Closed)?.forget();
        self.frames.send((frame, cost)).map_err(|_| PushError::Closed)
    }

    /// The bytes waiting to be written.
    pub fn queued_bytes(&self) -> usize {
        self.max_bytes as usize - self.room.available_permits()
    }

    /// Waits until the drain has ended.
    pub async fn closed(&self) {
        self.frames.closed().await;
    }

    fn cost(&self, frame: &Bytes) -> u32 {
        let least = LEAST_FRAME_BYTES.min(self.max_bytes as usize / 1024).max(1);
        frame.len().clamp(least, self.max_bytes as usize) as u32
    }
}

/// The end of the queue that writes frames. Dropping it closes the queue.
#[derive(Debug)]
pub struct Drain {
    queued: mpsc::UnboundedReceiver<(Bytes, u32)>,
    room: Arc<Semaphore>,
    repeated: Option<(Bytes, Interval)>,
}

impl Drain {
    /// Also writes `frame` once in each `period`, for as long as the queue is open.
    pub fn repeating(mut self, frame: Bytes, period: Duration) -> Self {
        let mut ticks = interval_at(Instant::now() + period, period);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        self.repeated = Some((frame, ticks));
        self
    }

    async fn next(&mut self) -> Option<(Bytes, u32)> {
        let Some((frame, ticks)) = &mut self.repeated else { return self.queued.recv().await };
        tokio::select! {
            biased;
            queued = self.queued.recv() => queued,
            _ = ticks.tick() => Some((frame.clone(), 0)),
        }
    }

    /// Writes frames in order, flushing whenever the queue runs dry, until the link fails or every
    /// [`Outbox`] is dropped.
    pub async fn run(self, mut sender: Sender) -> Result<()> {
        self.run_on(&mut sender).await?;
        sender.close().await
    }

    /// [`Self::run`], leaving the sender open for a last word.
    pub async fn run_on(mut self, sender: &mut Sender) -> Result<()> {
        while let Some((frame, cost)) = self.next().await {
            if self.queued.is_empty() {
                sender.send_frame(&frame).await?;
            } else {
                sender.feed(&frame).await?;
            }
            self.room.add_permits(cost as usize);
        }
        Ok(())
    }
}

impl Drop for Drain {
    fn drop(&mut self) {
        self.room.close();
    }
}

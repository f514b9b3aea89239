//! A queue of what a link has brought. The peer chooses how large each message is, so the queue is bounded in bytes too.

use std::sync::Arc;

use tallyline_protocol::wire::MAX_FRAME_BYTES;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

#[derive(Debug)]
pub(super) struct Inbox<T>(mpsc::Receiver<(T, OwnedSemaphorePermit)>);

#[derive(Debug)]
pub(super) struct Sender<T> {
    queue: mpsc::Sender<(T, OwnedSemaphorePermit)>,
    room: Arc<Semaphore>,
}

/// It holds so many messages, from no more bytes than so many of the largest frames.
pub(super) fn inbox<T>(messages: usize, full_frames: usize) -> (Sender<T>, Inbox<T>) {
    let (queue, inbox) = mpsc::channel(messages);
    (Sender { queue, room: Arc::new(Semaphore::new(full_frames * MAX_FRAME_BYTES)) }, Inbox(inbox))
}

impl<T> Sender<T> {
    /// Waits for room for a frame, and only then decodes it. Says whether anyone is still there to take it.
    pub(super) async fn send<E>(
        &self,
        bytes: usize,
        decode: impl FnOnce() -> Result<T, E>,
    ) -> Result<bool, E> {
        let room = self.room.clone().acquire_many_owned(bytes as u32).await.expect("it is never closed");
        let Ok(place) = self.queue.reserve().await else { return Ok(false) };
        place.send((decode()?, room));
        Ok(true)
    }
}

impl<T> Inbox<T> {
    pub(super) fn poll(&mut self) -> Option<T> {
        self.0.try_recv().ok().map(|(message, _)| message)
    }

    pub(super) fn is_closed(&self) -> bool {
        self.0.is_closed()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_frame_is_not_decoded_until_there_is_room_for_its_bytes() {
        let (sender, mut inbox) = inbox(64, 1);
        let is_queued = async || {
            let sending = sender.send(MAX_FRAME_BYTES / 2, || Ok::<_, ()>(()));
            tokio::time::timeout(Duration::ZERO, sending).await.is_ok()
        };
        assert_eq!([is_queued().await, is_queued().await, is_queued().await], [true, true, false]);
        inbox.poll().unwrap();
        assert!(is_queued().await);
    }
}

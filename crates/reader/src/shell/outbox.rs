//! The events that wait for the user. Each keeps a whole bundle in memory, so they are counted in bytes.

use std::sync::Arc;

use foldhash::HashMap;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::footprint::bundle_bytes;
use crate::{Event, ScratchError};

/// They may take this part of [`crate::Options::memory_bytes`] on top of it. By default, that is a second or two at the peak.
const MEMORY_DIVISOR: usize = 8;

pub(super) type Batch = Result<Vec<Event>, ScratchError>;

pub(super) struct Outbox {
    batches: mpsc::UnboundedSender<(Batch, Room)>,
    room: Arc<Semaphore>,
    most_bytes: u32,
}

/// The place of one batch, until it is dropped.
pub(super) type Room = OwnedSemaphorePermit;

impl Outbox {
    pub(super) fn new(memory_bytes: usize) -> (Self, mpsc::UnboundedReceiver<(Batch, Room)>) {
        let (batches, taken) = mpsc::unbounded_channel();
        let most_bytes = u32::try_from(memory_bytes / MEMORY_DIVISOR).unwrap_or(u32::MAX).max(1);
        (Self { batches, room: Arc::new(Semaphore::new(most_bytes as usize)), most_bytes }, taken)
    }

    /// Waits until there is room for `batch`. One that is too large, or is an error, waits to be the only one. Cancel-safe.
    pub(super) async fn reserve(&self, batch: &Batch) -> Room {
        let bytes = batch.as_deref().map_or(usize::MAX, bytes_of).min(self.most_bytes as usize);
        self.room.clone().acquire_many_owned(bytes as u32).await.expect("it is never closed")
    }

    pub(super) fn send(&self, batch: Batch, room: Room) {
        let _the_task_ends_with_the_reader = self.batches.send((batch, room));
    }
}

fn bytes_of(events: &[Event]) -> usize {
    let bundles: HashMap<_, _> =
        events.iter().filter_map(Event::seen).map(|it| (Arc::as_ptr(&it.bundle), &it.bundle)).collect();
    size_of_val(events) + bundles.into_values().map(|bundle| bundle_bytes(bundle)).sum::<usize>()
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::task::{Context, Poll, Waker};

    use tallyline_protocol::sample::Sample;
    use tallyline_protocol::{Bundle, Payment};

    use super::*;
    use crate::Seen;

    #[test]
    fn events_that_nobody_takes_keep_few_bundles_in_memory() {
        let (sample, memory_bytes) = (Sample::new(1, 6), 16 << 20);
        let (outbox, mut taken) = Outbox::new(memory_bytes);
        let offer = || {
            let bundle = Arc::new(Bundle::new(&sample.network, vec![sample.payment(0, 1, 0, 1); 1024]));
            let batch = Ok(vec![Event::Pending { seen: Seen { bundle, index: 0 }, historical: false }]);
            let room = pin!(outbox.reserve(&batch)).poll(&mut Context::from_waker(Waker::noop()));
            room.map(|room| outbox.send(batch, room))
        };
        let queued = (0..100).take_while(|_| offer().is_ready()).count();
        assert!(queued > 0 && queued * 1024 * size_of::<Payment>() <= memory_bytes / 4, "{queued}");
        drop(taken.try_recv().unwrap());
        assert_eq!([offer(), offer()], [Poll::Ready(()), Poll::Pending]);
    }
}

//! A shop's counter, across which a process of tills and the process of its customers tell each other one thing about each sale.
//!
//! The till shows its request, and the customer says which payment it made, so that the shop's answer can be checked. Neither is part of a
//! measured wait, so they travel in batches.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyline_protocol::{PaymentId, Reference, Timestamp};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::UnixStream;
use tokio::net::unix::{OwnedReadHalf, OwnedWriteHalf};
use tokio::sync::{mpsc, oneshot};
use tokio::time::sleep;

const BETWEEN_BATCHES: Duration = Duration::from_millis(20);

/// What a customer cannot know of a request: its reference and its expiry.
pub type Shown = (Reference, Timestamp);
/// A customer's payment, unless it died.
pub type Made = Option<PaymentId>;

/// One side, which says `Said` and hears `Heard`. A sale is named by its row.
pub struct Counter<Said, Heard> {
    said: mpsc::UnboundedSender<(u64, Said)>,
    heard: Arc<Mutex<HashMap<u64, Slot<Heard>>>>,
}

enum Slot<T> {
    Awaited(oneshot::Sender<T>),
    Arrived(T),
}

impl<Said: Serialize + Send + 'static, Heard: DeserializeOwned + Send + 'static> Counter<Said, Heard> {
    pub fn over(stream: UnixStream) -> Self {
        let ((from, to), (said, saying), heard) =
            (stream.into_split(), mpsc::unbounded_channel(), Arc::default());
        tokio::spawn(Self::write(saying, to));
        tokio::spawn(Self::read(from, Arc::clone(&heard)));
        Self { said, heard }
    }

    pub fn say(&self, row: u64, what: Said) {
        let _the_other_side_has_ended = self.said.send((row, what));
    }

    /// Waits for what the other side says of a sale. Call it once for each.
    pub async fn hear(&self, row: u64) -> Heard {
        let (sender, arrival) = oneshot::channel();
        {
            let mut heard = self.heard.lock();
            match heard.remove(&row) {
                Some(Slot::Arrived(what)) => return what,
                _ => heard.insert(row, Slot::Awaited(sender)),
            };
        }
        arrival.await.expect("one task waits for a sale")
    }

    async fn write(mut saying: mpsc::UnboundedReceiver<(u64, Said)>, mut to: OwnedWriteHalf) {
        let mut batch = Vec::new();
        while saying.recv_many(&mut batch, usize::MAX).await > 0 {
            let line = serde_json::to_string(&batch).expect("it is plain data") + "\n";
            batch.clear();
            let _the_other_side_has_ended = to.write_all(line.as_bytes()).await;
            sleep(BETWEEN_BATCHES).await;
        }
    }

    async fn read(from: OwnedReadHalf, heard: Arc<Mutex<HashMap<u64, Slot<Heard>>>>) {
        let mut lines = BufReader::new(from).lines();
        while let Ok(Some(line)) = lines.next_line().await {
            // A process that ends may leave half a line.
            let Ok(batch) = serde_json::from_str::<Vec<(u64, Heard)>>(&line) else { return };
            for (row, what) in batch {
                let mut heard = heard.lock();
                match heard.remove(&row) {
                    Some(Slot::Awaited(waiter)) => _ = waiter.send(what),
                    _ => _ = heard.insert(row, Slot::Arrived(what)),
                }
            }
        }
    }
}

//! The validator's requests, in order. They are read while the disk syncs. Entries that have queued up behind one fsync are
//! joined, and share the next.

use tallyline_chain::{MAX_UNSIGNED, ToWitness};
use tallyline_link::Receiver;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

/// Every entry that can be in flight, and as many other requests.
const QUEUED: usize = 2 * MAX_UNSIGNED as usize;

pub(crate) struct Requests {
    queued: mpsc::Receiver<tallyline_link::Result<ToWitness>>,
    read_ahead: Option<tallyline_link::Result<ToWitness>>,
    _reading: JoinSet<()>,
}

impl Requests {
    /// For a link whose first message has been read.
    pub fn after(first: ToWitness, mut receiver: Receiver) -> Self {
        let ((read, queued), mut reading) = (mpsc::channel(QUEUED), JoinSet::new());
        reading.spawn(async move {
            let mut request = Ok(first);
            while request.is_ok() & read.send(request).await.is_ok() {
                request = receiver.next().await;
            }
        });
        Self { queued, read_ahead: None, _reading: reading }
    }

    /// Cancel-safe.
    pub async fn next(&mut self) -> tallyline_link::Result<ToWitness> {
        let mut request = match self.read_ahead.take() {
            Some(request) => request?,
            None => self.queued.recv().await.unwrap_or(Err(tallyline_link::Error::Closed))?,
        };
        while let ToWitness::Append(entries) = &mut request
            && entries.len() < MAX_UNSIGNED as usize
            && self.read_ahead.is_none()
        {
            match self.queued.try_recv() {
                Ok(Ok(ToWitness::Append(more))) => entries.extend(more),
                Ok(other) => self.read_ahead = Some(other),
                Err(_) => break,
            }
        }
        Ok(request)
    }
}

#[cfg(test)]
mod tests;

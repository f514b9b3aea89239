//! The validator's requests, in order. They are read and restored while the disk syncs. Entries that have queued up behind one fsync are
//! joined, and share the next.

use std::sync::Arc;

use tallyline_chain::{MAX_UNSIGNED, ToWitness};
use tallyline_link::Receiver;
use tallyline_protocol::{Network, Shorthand};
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
    pub fn after(first: ToWitness, mut receiver: Receiver, network: Arc<Network>) -> Self {
        let ((read, mut restoring), (restored, queued)) = (mpsc::channel(QUEUED), mpsc::channel(QUEUED));
        let mut reading = JoinSet::new();
        // Each request is restored by a task of its own, so that an idle thread can take it while this task goes on reading.
        let restore = move |request: tallyline_link::Result<ToWitness>| {
            let network = network.clone();
            tokio::spawn(async move { request.map(|request| request.restored(&network)) })
        };
        reading.spawn(async move {
            let (mut request, mut shorthand) = (Ok(first), Shorthand::default());
            while request.is_ok() & read.send(restore(request)).await.is_ok() {
                request = receiver.next().await.map(|request: ToWitness| request.expanded(&mut shorthand));
            }
        });
        reading.spawn(async move {
            while let Some(task) = restoring.recv().await
                && let Ok(request) = task.await
                && restored.send(request).await.is_ok()
            {}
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

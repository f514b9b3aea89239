//! The validator's requests, in order. Entries that have queued up behind one fsync are joined, and share the next.

use futures_util::FutureExt;
use tallyline_chain::{MAX_UNSIGNED, ToWitness};
use tallyline_link::Receiver;

pub(crate) struct Requests {
    receiver: Receiver,
    read_ahead: Option<tallyline_link::Result<ToWitness>>,
}

impl Requests {
    /// For a link whose first message has been read.
    pub fn after(first: ToWitness, receiver: Receiver) -> Self {
        Self { receiver, read_ahead: Some(Ok(first)) }
    }

    /// Cancel-safe.
    pub async fn next(&mut self) -> tallyline_link::Result<ToWitness> {
        let mut request = match self.read_ahead.take() {
            Some(request) => request?,
            None => self.receiver.next().await?,
        };
        while let ToWitness::Append(entries) = &mut request
            && entries.len() < MAX_UNSIGNED as usize
            && self.read_ahead.is_none()
        {
            match self.receiver.next().now_or_never() {
                Some(Ok(ToWitness::Append(more))) => entries.extend(more),
                Some(other) => self.read_ahead = Some(other),
                None => break,
            }
        }
        Ok(request)
    }
}

#[cfg(test)]
mod tests;

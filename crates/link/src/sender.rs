//! Writing frames. Small ones are gathered, since a system call costs far more than copying them.

use std::sync::Arc;
use std::time::Duration;

use bytes::Buf;
use serde::Serialize;
use tallyline_protocol::wire;
use tokio::io::{AsyncWriteExt, WriteHalf};

use crate::dial::Activity;
use crate::tls::Stream;
use crate::{Error, Result, Slot, farewell};

/// How much is gathered before it is written without waiting for a flush.
pub(crate) const GATHER_BYTES: usize = 64 << 10;

/// A peer that is not reading is not worth waiting for, only to say goodbye.
const FAREWELL_PATIENCE: Duration = Duration::from_millis(100);

/// The outgoing half of a link.
///
/// Writing is not cancel-safe. A cancelled write may have sent half a frame, so every later one fails with
/// [`Error::Truncated`] and the peer never sees a spliced frame.
#[derive(Debug)]
pub struct Sender {
    pub(crate) stream: WriteHalf<Stream>,
    gathered: Vec<u8>,
    torn: bool,
    pub(crate) slot: Option<Arc<Slot>>,
    activity: Arc<Activity>,
}

impl Sender {
    pub(crate) fn new(stream: WriteHalf<Stream>, activity: Arc<Activity>) -> Self {
        Self { stream, gathered: Vec::new(), torn: false, slot: None, activity }
    }

    /// Adds a frame, which may not leave until [`Sender::flush`].
    pub async fn feed(&mut self, frame: &[u8]) -> Result<()> {
        self.announce(frame)?;
        // Only the start of a large frame is copied; the rest is encrypted from where it lies.
        let (start, rest) = frame.split_at(frame.len().min(GATHER_BYTES));
        self.gathered.extend_from_slice(start);
        if self.gathered.len() >= GATHER_BYTES { self.write(rest).await } else { Ok(()) }
    }

    /// Hands everything fed so far to the kernel.
    pub async fn flush(&mut self) -> Result<()> {
        self.write(&[]).await?;
        Ok(self.stream.flush().await?)
    }

    /// Feeds a frame and flushes, without copying the frame.
    pub(crate) async fn send_frame(&mut self, frame: &[u8]) -> Result<()> {
        self.announce(frame)?;
        self.write(frame).await?;
        Ok(self.stream.flush().await?)
    }

    /// Encodes one message, feeds it and flushes.
    pub async fn send<T: Serialize>(&mut self, message: &T) -> Result<()> {
        self.send_frame(&wire::encode(message)).await
    }

    /// Flushes, and tells the peer that nothing more will come. The other direction stays open.
    pub async fn close(mut self) -> Result<()> {
        self.flush().await?;
        Ok(self.stream.shutdown().await?)
    }

    /// Tells the peer what ended the link, if it can still be told and is reading.
    pub async fn hang_up(mut self, reason: &Error) {
        if let Some(farewell) = farewell::encode(reason) {
            self.gathered.extend_from_slice(&farewell);
            let _best_effort = tokio::time::timeout(FAREWELL_PATIENCE, self.close()).await;
        }
    }

    fn announce(&mut self, frame: &[u8]) -> Result<()> {
        let (bytes, max_bytes) = (frame.len(), farewell::FLAG as usize - 1);
        if bytes > max_bytes {
            return Err(Error::Oversized { bytes, max_bytes });
        }
        self.gathered.extend_from_slice(&(bytes as u32).to_be_bytes());
        Ok(())
    }

    async fn write(&mut self, rest: &[u8]) -> Result<()> {
        if std::mem::replace(&mut self.torn, true) {
            self.gathered.clear();
            return Err(Error::Truncated);
        }
        self.activity.handle_write();
        self.stream.write_all_buf(&mut self.gathered.chain(rest)).await?;
        self.gathered.clear();
        self.torn = false;
        self.slot.iter().for_each(|slot| slot.touch());
        Ok(())
    }
}

//! Writing frames. Small ones are gathered, since a system call costs far more than copying them.

use std::sync::Arc;

use serde::Serialize;
use tallyline_protocol::wire;
use tokio::io::{AsyncWriteExt, WriteHalf};

use crate::link::Stream;
use crate::{Error, Result, Seat};

/// How much is gathered before it is written without waiting for a flush.
pub(crate) const GATHER_BYTES: usize = 64 << 10;

/// The outgoing half of a link.
///
/// Writing is not cancel-safe. A cancelled write may have sent half a frame, so every later one fails with
/// [`Error::Truncated`] and the peer never sees a spliced frame.
#[derive(Debug)]
pub struct Sender {
    stream: WriteHalf<Stream>,
    gathered: Vec<u8>,
    torn: bool,
    _seat: Option<Arc<Seat>>,
}

impl Sender {
    pub(crate) fn new(stream: WriteHalf<Stream>, seat: Option<Arc<Seat>>) -> Self {
        Self { stream, gathered: Vec::new(), torn: false, _seat: seat }
    }

    /// Adds a frame, which may not leave until [`Sender::flush`].
    pub async fn feed(&mut self, frame: &[u8]) -> Result<()> {
        let oversized = |_| Error::Oversized { bytes: frame.len(), max_bytes: u32::MAX as usize };
        let prefix = u32::try_from(frame.len()).map_err(oversized)?.to_be_bytes();
        // Only the start of a large frame is copied; the rest is encrypted from where it lies.
        let (start, rest) = frame.split_at(frame.len().min(GATHER_BYTES));
        self.gathered.extend_from_slice(&prefix);
        self.gathered.extend_from_slice(start);
        if self.gathered.len() >= GATHER_BYTES { self.write(rest).await } else { Ok(()) }
    }

    /// Hands everything fed so far to the kernel.
    pub async fn flush(&mut self) -> Result<()> {
        self.write(&[]).await?;
        Ok(self.stream.flush().await?)
    }

    /// Encodes one message, feeds it and flushes.
    pub async fn send<T: Serialize>(&mut self, message: &T) -> Result<()> {
        self.feed(&wire::encode(message)).await?;
        self.flush().await
    }

    /// Flushes, and tells the peer that nothing more will come. The other direction stays open.
    pub async fn close(mut self) -> Result<()> {
        self.flush().await?;
        Ok(self.stream.shutdown().await?)
    }

    async fn write(&mut self, rest: &[u8]) -> Result<()> {
        if std::mem::replace(&mut self.torn, true) {
            self.gathered.clear();
            return Err(Error::Truncated);
        }
        self.stream.write_all(&self.gathered).await?;
        self.stream.write_all(rest).await?;
        self.gathered.clear();
        self.torn = false;
        Ok(())
    }
}

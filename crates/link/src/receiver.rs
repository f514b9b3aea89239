//! Reading frames.
//!
//! A length prefix is only a claim, so memory grows with the bytes that really arrive. Each frame gets an
//! allocation of its own size: keeping one never pins its neighbours.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{BufMut, Bytes};
use serde::de::DeserializeOwned;
use tallyline_protocol::wire;
use tokio::io::{AsyncRead, AsyncReadExt, ReadHalf};

use crate::dial::Activity;
use crate::tls::Stream;
use crate::{Error, Result, Slot, farewell};

/// The most that a length prefix alone makes us allocate.
const FIRST_ALLOCATION_BYTES: usize = 64 << 10;

/// The incoming half of a link.
#[derive(Debug)]
pub struct Receiver<S = ReadHalf<Stream>> {
    pub(crate) stream: S,
    max_frame: usize,
    // The frame in progress lives here and not in a future, which is what makes reading cancel-safe.
    prefix: [u8; 4],
    prefix_bytes: usize,
    body: Vec<u8>,
    pub(crate) slot: Option<Arc<Slot>>,
    pub(crate) activity: Arc<Activity>,
}

impl<S: AsyncRead + Unpin> Receiver<S> {
    /// Reads frames of up to `max_frame` bytes from any stream. A [`crate::Link`] makes its own.
    pub fn new(stream: S, max_frame: usize) -> Self {
        Self {
            stream,
            max_frame,
            prefix: [0; 4],
            prefix_bytes: 0,
            body: Vec::new(),
            slot: None,
            activity: Arc::default(),
        }
    }

    /// Changes the largest frame taken, for instance once the peer has said who it is.
    pub fn set_max_frame(&mut self, max_frame: usize) {
        self.max_frame = max_frame;
    }

    /// Says whether the peer owes heartbeats that are being read. Its silence then counts for [`crate::Link::stranded`] as a
    /// missing answer does.
    pub fn set_listening(&self, is_listening: bool) {
        self.activity.set_listening(is_listening);
    }

    /// The next frame. Cancel-safe.
    pub async fn frame(&mut self) -> Result<Bytes> {
        let bytes = self.length().await?;
        while self.body.len() < bytes {
            let missing = bytes - self.body.len();
            if self.body.len() == self.body.capacity() {
                self.body.reserve_exact(missing.min(FIRST_ALLOCATION_BYTES.max(3 * self.body.len())));
            }
            let read = self.stream.read_buf(&mut (&mut self.body).limit(missing)).await;
            self.progress(read)?;
        }
        if self.is_farewell() {
            return Err(farewell::decode(&self.body));
        }
        self.slot.iter().for_each(|slot| slot.touch());
        self.prefix_bytes = 0;
        Ok(std::mem::take(&mut self.body).into())
    }

    /// [`Self::frame`], unless a whole `patience` passes in which nothing arrives. On a narrow line a frame may take far longer.
    ///
    /// So may one from a peer that lies. It is for callers that trust the peer, or that do not wait for it alone.
    pub async fn frame_unless_silent(&mut self, patience: Duration) -> Result<Bytes> {
        loop {
            let reads = self.activity.reads();
            match tokio::time::timeout(patience, self.frame()).await {
                Ok(frame) => return frame,
                Err(_) if self.activity.reads() == reads => return Err(Error::TimedOut),
                Err(_) => {}
            }
        }
    }

    /// The next frame, decoded. Cancel-safe.
    pub async fn next<T: DeserializeOwned>(&mut self) -> Result<T> {
        decode(&self.frame().await?)
    }

    /// [`Self::frame_unless_silent`], decoded.
    pub async fn next_unless_silent<T: DeserializeOwned>(&mut self, patience: Duration) -> Result<T> {
        decode(&self.frame_unless_silent(patience).await?)
    }

    async fn length(&mut self) -> Result<usize> {
        while self.prefix_bytes < self.prefix.len() {
            let read = self.stream.read(&mut self.prefix[self.prefix_bytes..]).await;
            self.prefix_bytes += self.progress(read)?;
        }
        let bytes = u32::from_be_bytes(self.prefix);
        if self.is_farewell() {
            return Ok((bytes - farewell::FLAG) as usize);
        }
        let bytes = bytes as usize;
        if bytes > self.max_frame {
            return Err(Error::Oversized { bytes, max_bytes: self.max_frame });
        }
        Ok(bytes)
    }

    fn is_farewell(&self) -> bool {
        let length = u32::from_be_bytes(self.prefix).checked_sub(farewell::FLAG);
        length.is_some_and(|length| length as usize <= farewell::MAX_BYTES)
    }

    /// Frames delimit themselves, so a peer that dies without TLS's farewell has simply closed.
    fn progress(&self, read: io::Result<usize>) -> Result<usize> {
        match read {
            Ok(bytes) if bytes > 0 => {
                self.activity.handle_read();
                Ok(bytes)
            }
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => Err(error.into()),
            _ if self.prefix_bytes == 0 => Err(Error::Closed),
            _ => Err(Error::Truncated),
        }
    }
}

fn decode<T: DeserializeOwned>(frame: &[u8]) -> Result<T> {
    wire::decode(frame).map_err(|error| Error::Malformed(error.to_string()))
}

//! Telling a client that waits for the server from one that is idle.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::body::{Body, Bytes, HttpBody};
use hyper::body::{Frame, SizeHint};
use tallyline_link::{InUse, Slot};

/// An answer's body, which keeps its connection's slot in use while it has nothing to send, as between the events of a stream.
/// A client that stops reading stops the body from being polled, and so does become idle.
pub(super) struct AwaitedBody {
    body: Body,
    slot: Arc<Slot>,
    _waiting: Option<InUse>,
    /// The place that a proxy's client holds until it has the whole answer.
    _share: Option<Slot>,
}

impl AwaitedBody {
    pub fn new(body: Body, slot: Arc<Slot>, share: Option<Slot>) -> Self {
        Self { body, slot, _waiting: None, _share: share }
    }
}

impl HttpBody for AwaitedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = Pin::new(&mut self.body).poll_frame(context);
        self.slot.touch();
        self._waiting = frame.is_pending().then(|| self.slot.in_use());
        frame
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

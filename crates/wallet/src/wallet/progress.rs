//! How the driver tells a caller what has become of its task. There is one of these for each bill, and a `watch` channel
//! would take eight locks for each change.

use std::sync::Arc;

use parking_lot::Mutex;
use tallyline_protocol::PaymentId;
use tokio::sync::Notify;

use crate::Declined;
use crate::disk::Proven;

/// What has been saved of a task.
#[derive(Default)]
pub(super) struct Progress {
    pub payment: Option<PaymentId>,
    /// Its answer, with the receipt if the driver had that at hand.
    pub end: Option<End>,
    /// Whether nothing more will be reported.
    pub is_closed: bool,
}

pub(super) type End = (Result<Option<PaymentId>, Declined>, Option<Proven>);

/// The caller's side.
#[derive(Default)]
pub(super) struct Reports {
    pub latest: Mutex<Progress>,
    pub changed: Notify,
}

/// The driver's side. Dropping it closes the reports.
pub(super) struct Reporter(pub Arc<Reports>);

impl Reporter {
    pub fn signed(&self, id: PaymentId) {
        self.0.latest.lock().payment = Some(id);
        self.0.changed.notify_waiters();
    }

    pub fn end(self, end: End) {
        self.0.latest.lock().end = Some(end);
    }
}

impl Drop for Reporter {
    fn drop(&mut self) {
        self.0.latest.lock().is_closed = true;
        self.0.changed.notify_waiters();
    }
}

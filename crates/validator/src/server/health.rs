//! What a validator tells anyone who asks how it is.

use std::sync::Arc;

use parking_lot::Mutex;
use tallyline_protocol::wire::Description;
use tallyline_service::{Monitor, VERSION};
use tokio::sync::watch;

#[derive(Clone)]
pub(super) struct Health {
    pub(super) monitor: Monitor,
    /// The witness's version, while it is connected.
    witness: Arc<Mutex<Option<String>>>,
    can_sign: watch::Sender<bool>,
}

impl Health {
    pub(super) fn new(monitor: Monitor) -> Self {
        Self { monitor, witness: Arc::default(), can_sign: watch::Sender::new(false) }
    }

    pub(super) fn set_witness(&self, version: Option<String>) {
        *self.witness.lock() = version;
    }

    pub(super) fn set_can_sign(&self, can_sign: bool) {
        self.can_sign.send_replace(can_sign);
    }

    pub(super) async fn wait_until_it_can_sign(&self) {
        self.can_sign.subscribe().wait_for(|&can_sign| can_sign).await.expect("`self` has the sender");
    }

    /// It leaves out why the validator is not ready, since the reason may name the member's own machines.
    pub(super) fn describe(&self) -> Description {
        let (ready, witness) = (self.monitor.readiness().is_ok(), self.witness.lock().clone());
        Description { version: VERSION.to_owned(), ready, witness }
    }
}

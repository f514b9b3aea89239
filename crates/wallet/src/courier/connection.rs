//! What every kind of route shares: its queue, telling the dispatcher that it is connected, and verifying its replies.

use std::sync::Arc;

use tallyline_protocol::wire::{Attempt, FromGateway};
use tallyline_protocol::{Payment, ProofError};
use tokio::sync::mpsc;

use super::{Shared, VerifiedDeaths};

pub(super) type Queue = mpsc::Receiver<(Attempt, Vec<Payment>)>;

/// Tells the dispatcher that a route is connected, until it is dropped.
pub(super) struct Connected<'a> {
    index: usize,
    shared: &'a Shared,
}

impl<'a> Connected<'a> {
    pub fn new(index: usize, queue: &mut Queue, shared: &'a Shared) -> Self {
        // What was queued for an earlier connection has taken another route by now.
        while queue.try_recv().is_ok() {}
        shared.set_connected(index, true);
        Self { index, shared }
    }
}

impl Drop for Connected<'_> {
    fn drop(&mut self) {
        self.shared.set_connected(self.index, false);
    }
}

pub(super) fn take_reply(reply: FromGateway, index: usize, shared: &Shared) -> Result<(), ProofError> {
    match reply {
        FromGateway::Receipts(batch) if shared.dispatcher.lock().awaits(&batch) => {
            let batch = Arc::new(batch.verify(&shared.network)?);
            shared.decide(|dispatcher, now| dispatcher.handle_receipts(now, index, &batch));
        }
        FromGateway::Deaths(batch) if shared.dispatcher.lock().awaits(&batch.0) => {
            let deaths = Arc::new(VerifiedDeaths::new(&shared.network, batch)?);
            shared.decide(|dispatcher, now| dispatcher.handle_deaths(now, index, &deaths));
        }
        FromGateway::Receipts(_) | FromGateway::Alive | FromGateway::Deaths(_) => {
            shared.decide(|dispatcher, _| dispatcher.handle_alive(index))
        }
        FromGateway::Failed(failures) => {
            shared.decide(|dispatcher, now| dispatcher.handle_failures(now, index, failures));
        }
    }
    Ok(())
}

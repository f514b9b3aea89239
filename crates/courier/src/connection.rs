//! What every kind of route shares: its task and queue, telling the dispatcher that it is connected, and verifying its replies.

use std::sync::Arc;

use tallyline_protocol::wire::{Attempt, FromGateway};
use tallyline_protocol::{Payment, ProofError};
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{Shared, VerifiedDeaths, last_resort};

/// How many frames may wait for one route.
const MAX_QUEUED_FRAMES: usize = 4096;

pub(crate) type Queue = mpsc::Receiver<(Attempt, Vec<Payment>)>;

/// The way to a route's task, which ends when this is dropped.
#[derive(Debug)]
pub(crate) struct Frames {
    pub queue: mpsc::Sender<(Attempt, Vec<Payment>)>,
    _running: DropGuard,
}

/// A route, as its task sees it.
pub(crate) struct Line {
    pub index: usize,
    pub shared: Arc<Shared>,
    hung_up: CancellationToken,
}

/// Tells the dispatcher that a route is connected, until it is dropped.
pub(crate) struct Connected<'a>(&'a Line);

impl Line {
    pub fn start(index: usize, shared: &Shared) -> Frames {
        let ((frames, queue), hung_up) = (mpsc::channel(MAX_QUEUED_FRAMES), shared.stopped.child_token());
        let itself = shared.itself.upgrade().expect("the caller has it");
        let line = Self { index, shared: itself, hung_up: hung_up.clone() };
        shared.runtime.spawn(hung_up.clone().run_until_cancelled_owned(async move {
            match line.shared.routes.get(index) {
                Some(route) => route.run(&line, queue).await,
                None => Box::pin(last_resort::run(&line, queue)).await,
            }
        }));
        Frames { queue: frames, _running: hung_up.drop_guard() }
    }

    pub fn connected(&self, queue: &mut Queue) -> Connected<'_> {
        // What was queued for an earlier connection has taken another route by now.
        while queue.try_recv().is_ok() {}
        self.report(true);
        self.shared.remember_handshake();
        Connected(self)
    }

    /// A line that has been hung up on says nothing, since its route may have another by now.
    pub fn report(&self, is_connected: bool) {
        self.shared.decide(|dispatcher, now| {
            match is_connected {
                _ if self.hung_up.is_cancelled() => {}
                true => dispatcher.handle_connected(now, self.index),
                false => dispatcher.handle_disconnected(now, self.index),
            }
            self.shared.connected.send_replace(dispatcher.connected());
        });
    }
}

impl Drop for Connected<'_> {
    fn drop(&mut self) {
        self.0.report(false);
    }
}

pub(crate) fn take_reply(reply: FromGateway, line: &Line) -> Result<(), ProofError> {
    let (index, shared) = (line.index, &line.shared);
    match reply {
        FromGateway::Receipts(batch) if shared.state.lock().dispatcher.awaits(&batch) => {
            let batch = Arc::new(batch.verify(&shared.network)?);
            shared.decide(|dispatcher, now| dispatcher.handle_receipts(now, index, &batch));
        }
        FromGateway::Deaths(batch) if shared.state.lock().dispatcher.awaits(&batch.0) => {
            let deaths = Arc::new(VerifiedDeaths::new(&shared.network, batch)?);
            shared.decide(|dispatcher, now| dispatcher.handle_deaths(now, index, &deaths));
        }
        FromGateway::Receipts(_) | FromGateway::Alive | FromGateway::Deaths(_) => {
            shared.decide(|dispatcher, _| dispatcher.handle_alive(index))
        }
        FromGateway::Outage(notice) => {
            // One that does not hold may only name an archive that is newer than this wallet's list.
            let network = shared.amendments.get().map_or_else(|| shared.network.clone(), |it| it.network());
            if let Some(outage) = shared.is_on_demand.then(|| notice.verify(&network)).flatten() {
                shared.decide(|dispatcher, now| dispatcher.handle_outage(now, index, outage));
            }
        }
        FromGateway::Failed(failures) => {
            shared.decide(|dispatcher, now| dispatcher.handle_failures(now, index, failures));
        }
    }
    Ok(())
}

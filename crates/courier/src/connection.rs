//! What every kind of route shares: its task and queue, telling the decider that it is connected, and verifying its replies.

use std::sync::Arc;

use tallyline_link::Call;
use tallyline_protocol::wire::{Attempt, FromGateway};
use tallyline_protocol::{Payment, ProofError};
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{Setback, Shared, VerifiedDeaths, last_resort};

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
    /// What it says of itself at a gateway's gate.
    pub call: Call,
    pub shared: Arc<Shared>,
    pub hung_up: CancellationToken,
}

/// Tells the decider that a route is connected, until it is dropped.
pub(crate) struct Connected<'a> {
    line: &'a Line,
    pub ends_by: Setback,
}

impl Line {
    pub fn new(index: usize, call: Call, shared: &Shared) -> Self {
        let itself = shared.itself.upgrade().expect("the caller has it");
        Self { index, call, shared: itself, hung_up: shared.stopped.child_token() }
    }

    pub fn start(index: usize, call: Call, shared: &Shared) -> Frames {
        let (line, (frames, queue)) = (Self::new(index, call, shared), mpsc::channel(MAX_QUEUED_FRAMES));
        let hung_up = line.hung_up.clone();
        shared.runtime.spawn(hung_up.clone().run_until_cancelled_owned(async move {
            match line.shared.routes.get(index) {
                Some(route) => route.run(&line, queue).await,
                None => Box::pin(last_resort::straight(&line, queue)).await,
            }
        }));
        Frames { queue: frames, _running: hung_up.drop_guard() }
    }

    pub fn connected(&self, queue: &mut Queue) -> Connected<'_> {
        // What was queued for an earlier connection has taken another route by now.
        while queue.try_recv().is_ok() {}
        self.report(Ok(()));
        self.shared.remember_handshake();
        Connected { line: self, ends_by: Setback::Unreachable }
    }

    /// A line that has been hung up on says nothing, since its route may have another by now.
    pub fn report(&self, state: Result<(), Setback>) {
        self.shared.decide(|decider, now| {
            match state {
                _ if self.hung_up.is_cancelled() => {}
                Ok(()) => decider.handle_connected(now, self.index),
                Err(setback) => decider.handle_disconnected(now, self.index, setback),
            }
            self.shared.connected.send_replace(decider.connected());
        });
    }
}

impl Drop for Connected<'_> {
    fn drop(&mut self) {
        self.line.report(Err(self.ends_by));
    }
}

pub(crate) fn take_reply(reply: FromGateway, line: &Line) -> Result<(), ProofError> {
    let (index, shared) = (line.index, &line.shared);
    match reply {
        FromGateway::Receipts(batch) if shared.state.lock().decider.awaits(&batch) => {
            let batch = Arc::new(batch.verify(&shared.network)?);
            shared.decide(|decider, now| decider.handle_receipts(now, index, &batch));
        }
        FromGateway::Deaths(batch) if shared.state.lock().decider.awaits(&batch.0) => {
            let deaths = Arc::new(VerifiedDeaths::new(&shared.network, batch)?);
            shared.decide(|decider, now| decider.handle_deaths(now, index, &deaths));
        }
        FromGateway::Receipts(_) | FromGateway::Alive | FromGateway::Deaths(_) => {
            shared.decide(|decider, _| decider.handle_alive(index))
        }
        FromGateway::Outage(notice) => {
            // One that does not hold may only name an archive that is newer than this wallet's list.
            let network = shared.amendments.get().map_or_else(|| shared.network.clone(), |it| it.network());
            if let Some(outage) = shared.is_on_demand.then(|| notice.verify(&network)).flatten() {
                shared.decide(|decider, now| {
                    decider.wallet().into_iter().for_each(|it| it.handle_outage(now, index, outage))
                });
            }
        }
        FromGateway::Failed(failures) => {
            shared.decide(|decider, now| decider.handle_failures(now, index, failures));
        }
    }
    Ok(())
}

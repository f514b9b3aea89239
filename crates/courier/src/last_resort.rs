//! The ways past the gateways: through an archive, or straight to the validators.
//!
//! Going straight takes a link to every validator, which is too much for each phone of a crowd. So a wallet's single payments go through
//! the archives, and straight only when those fail them too.

use tallyline_link::is_refusal_at_gate;
use tallyline_protocol::wire::{Attempt, LONGEST_BACKOFF, LONGEST_RETRY_AFTER};
use tallyline_protocol::{PROMISED, Payment};
use tallyline_relay::Relay;
use tallyline_service::client::CallError;
use tokio::time::timeout;

use crate::connection::{Line, Queue};
use crate::route::{pass_on_amendments, take_replies};
use crate::{Setback, Shared, http};

/// Posts a frame's payments to the archive that the line's number stands for.
pub(crate) fn post(line: Line, (attempt, payments): (Attempt, Vec<Payment>)) {
    let runtime = line.shared.runtime.clone();
    runtime.spawn(line.hung_up.clone().run_until_cancelled_owned(async move {
        for payment in payments {
            if let Err(setback) = post_one(&line, attempt, &payment).await {
                let id = payment.id(&line.shared.network);
                line.shared.decide(|decider, now| {
                    decider
                        .wallet()
                        .into_iter()
                        .for_each(|it| it.handle_unanswered(now, line.index, id, setback));
                });
            }
        }
    }));
}

async fn post_one(line: &Line, attempt: Attempt, payment: &Payment) -> Result<(), Setback> {
    let shared = &line.shared;
    look_for_other_gateways(shared, payment);
    let network = shared.amendments.get().map_or_else(|| shared.network.clone(), |it| it.network());
    let (archives, number) = (&network.file().archives, line.index - shared.routes.len() - 1);
    let archive = &archives[number.checked_rem(archives.len()).ok_or(Setback::Unreachable)?];
    http::post(archive, attempt, payment, line).await.map_err(|error| {
        tracing::debug!(archive = archive.name, %error, "cannot pay through an archive");
        match error {
            CallError::Unreachable(error) if is_refusal_at_gate(&error) => Setback::Overloaded,
            _ => Setback::Unreachable,
        }
    })
}

/// If no gateway has helped two payments, the list may have changed. One is not enough, or each phone of a crowd would ask.
fn look_for_other_gateways(shared: &Shared, payment: &Payment) {
    let id = payment.id(&shared.network);
    if shared.unserved.lock().replace(id).is_some_and(|earlier| earlier != id) {
        shared.amendments.get().inspect(|it| it.canvass(LONGEST_RETRY_AFTER));
    }
}

/// Links to the validators take their seats for strangers, so these last only while copies keep coming.
pub(crate) async fn straight(line: &Line, mut queue: Queue) {
    let shared = &line.shared;
    while let mut next @ Some(_) = queue.recv().await {
        tracing::info!("no gateway helps, so payments go straight to the validators");
        let relay = Relay::start(shared.network.clone(), None);
        let (submitter, replies) = relay.session();
        let send = async {
            // Until it has a quorum of links, a relay refuses payments whose deadlines are near.
            let quorum = shared.network.quorum().size();
            _ = timeout(PROMISED, relay.watch_connected().wait_for(|&links| links >= quorum)).await;
            while let Some((attempt, payments)) = next {
                submitter.submit(attempt, payments).await;
                next = timeout(2 * LONGEST_BACKOFF, queue.recv()).await.unwrap_or(None);
            }
        };
        // A validator with a new link key cannot be dialled until that is known.
        let learn = async {
            shared.amendments.wait().await.catch_up().await;
            std::future::pending().await
        };
        tokio::select! {
            () = send => {},
            () = take_replies(replies, line) => {},
            () = learn => {},
            () = pass_on_amendments(&relay, shared) => {},
        }
    }
}

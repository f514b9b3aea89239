//! The ways past the gateways: through an archive, or straight to the validators.
//!
//! Going straight takes a link to every validator, which is too much for each phone of a crowd. So a wallet's single payments go through
//! one archive at a time, and straight only when archives fail them too.

use std::pin::pin;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tallyline_protocol::wire::{Attempt, LONGEST_BACKOFF};
use tallyline_protocol::{PROMISED, Payment, random};
use tallyline_relay::{OUTAGE, Relay};
use tokio::sync::{Semaphore, mpsc};
use tokio::time::timeout;

use crate::connection::{Line, Queue};
use crate::http;
use crate::retry::COPIES_IN_TIME;
use crate::route::{pass_on_amendments, take_replies};

/// How many archives may have a new payment at once. One may hang.
const ARCHIVES_AT_ONCE: usize = 2;

/// How the dispatcher marks a [check](crate::retry::Lease). No other copy for the last resort has this mark.
pub(crate) const CHECK: Attempt = Attempt::Retry;

struct Way<'a> {
    line: &'a Line,
    first_archive: usize,
    posts: Semaphore,
    to_validators: mpsc::Sender<(Attempt, Vec<Payment>)>,
}

pub(crate) async fn run(line: &Line, mut queue: Queue) {
    if !line.shared.is_on_demand {
        return straight(line, queue).await;
    }
    let (to_validators, for_validators) = mpsc::channel(1);
    let posts = Semaphore::new(ARCHIVES_AT_ONCE);
    let way = Way { line, first_archive: random::value::<u8>().into(), posts, to_validators };
    let carry_all = async {
        let (mut number, mut copies, mut carried) = (0, 0, FuturesUnordered::new());
        loop {
            tokio::select! {
                Some((attempt, payments)) = queue.recv() => {
                    number += 1;
                    copies += usize::from(attempt != CHECK);
                    carried.push(way.carry(number, copies, attempt, payments));
                }
                Some(()) = carried.next() => {}
                else => return,
            }
        }
    };
    tokio::join!(carry_all, straight(line, for_validators));
}

impl Way<'_> {
    /// Carries the frame with this number. So many `copies` have been no checks.
    async fn carry(&self, number: usize, copies: usize, attempt: Attempt, payments: Vec<Payment>) {
        let archive = self.first_archive + number;
        if attempt == CHECK {
            // Every waiting wallet sends these, so they never go straight.
            for payment in &payments {
                through_an_archive(self.line, archive, attempt, payment).await;
            }
            return;
        }
        let alone = payments.first().copied().filter(|_| payments.len() == 1);
        let go_straight = async { _ = self.to_validators.send((attempt, payments)).await };
        let Some(payment) = alone else { return go_straight.await };
        let mut posted = pin!(through_an_archive(self.line, archive, attempt, &payment));
        let is_answered = if attempt == Attempt::Backlog {
            // Archives may be cut off or lie, as gateways may, so the validators have their turn too.
            posted.await && !copies.is_multiple_of(COPIES_IN_TIME)
        } else {
            let Ok(_post) = self.posts.try_acquire() else { return };
            // A sound archive answers within this time, even in an outage.
            match timeout(OUTAGE + PROMISED, &mut posted).await {
                Ok(is_answered) => is_answered,
                Err(_) => return tokio::join!(go_straight, posted).0,
            }
        };
        if !is_answered {
            go_straight.await;
        }
    }
}

/// Posts a copy to the archive with this number, or to the next if that one is out of reach. Says whether any has answered.
async fn through_an_archive(line: &Line, number: usize, attempt: Attempt, payment: &Payment) -> bool {
    let network = line.shared.amendments.get().map_or_else(|| line.shared.network.clone(), |it| it.network());
    let archives = &network.file().archives;
    // An archive holds nothing. But if it is told to, it asks the others for the proof even while it has no quorum, which is too much for a check.
    let (attempt, hold) = if attempt == CHECK { (Attempt::Backlog, false) } else { (attempt, true) };
    for step in 0..archives.len().min(COPIES_IN_TIME) {
        let archive = &archives[(number + step) % archives.len()];
        match http::post(archive, attempt, hold, payment, line).await {
            Ok(()) => return true,
            Err(error) => tracing::debug!(archive = archive.name, %error, "cannot pay through an archive"),
        }
    }
    false
}

/// Links to the validators take their seats for strangers, so these last only while copies keep coming.
async fn straight(line: &Line, mut queue: Queue) {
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

//! Wallets' links. Each is one session of the relay, so a wallet that floods, forges or never reads harms only
//! its own payments.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tallyline_link::{Error, Link, Listener, Receiver, Sender, Toll};
use tallyline_protocol::wire::{self, Failure, FromGateway, ToGateway};
use tallyline_protocol::{MAX_BODY_BYTES, MAX_BUNDLE_PAYMENTS, Payment};
use tallyline_relay::{Relay, Replies, Submitter};
use tallyline_service::Monitor;
use tokio::task::JoinSet;
use tokio::time::timeout;

use crate::credit::{Alarm, Credit};

/// The largest submission, with its variant number.
pub(crate) const MAX_FRAME_BYTES: usize = MAX_BODY_BYTES + 1;
/// Replies pile up while one cannot be written, so this bounds the memory that a deaf wallet holds.
const WRITE_PATIENCE: Duration = Duration::from_secs(5);
/// What links without credit may submit together during a flood. Finding as many forgeries takes a sixth of a core.
const DOUBTED_PAYMENTS_PER_S: u32 = 2000;
/// The same for links that have been blamed. It is enough to keep the alarm raised while they go on.
const BLAMED_PAYMENTS_PER_S: u32 = 1000;

#[derive(Clone)]
struct Tolls {
    doubted: Toll,
    blamed: Toll,
}

struct Wallet {
    alarm: Arc<Mutex<Alarm>>,
    credit: Mutex<Credit>,
}

/// Serves links until it is dropped.
pub(crate) async fn serve(listener: Listener, relay: &Relay, monitor: &Monitor) {
    let open = monitor.gauge("gateway_client_links", "Wallets' links that are open");
    let alarm = Arc::new(Mutex::new(Alarm::new(Instant::now())));
    let tolls =
        Tolls { doubted: Toll::new(DOUBTED_PAYMENTS_PER_S), blamed: Toll::new(BLAMED_PAYMENTS_PER_S) };
    let mut links = JoinSet::new();
    loop {
        tokio::select! {
            link = listener.accept() => {
                let wallet = Wallet { alarm: alarm.clone(), credit: Mutex::default() };
                links.spawn(wallet.serve(link, relay.session(), tolls.clone()));
            }
            Some(_ended) = links.join_next() => {}
        }
        open.set(links.len() as i64);
    }
}

impl Wallet {
    async fn serve(self, link: Link, (submitter, replies): (Submitter, Replies), tolls: Tolls) {
        let (client, unseated) = (link.peer_address(), link.unseated());
        let (mut receiver, mut sender) = link.split();
        let error = tokio::select! {
            Err(error) = self.read(&mut receiver, submitter, tolls) => error,
            Err(error) = self.write(&mut sender, replies) => error,
            error = unseated => error,
        };
        tracing::debug!(%client, %error, "a wallet's link ended");
        sender.hang_up(&error).await;
    }

    async fn read(&self, receiver: &mut Receiver, submitter: Submitter, tolls: Tolls) -> Result<(), Error> {
        loop {
            // What has been read is decoded and held, so in a flood a link is read no further ahead than its credit.
            let in_flood = self.alarm.lock().is_raised(Instant::now());
            let enough = if in_flood { self.credit.lock().left() } else { usize::MAX };
            let payments = arrived(receiver, enough.min(MAX_BUNDLE_PAYMENTS)).await?;
            let mut rest = &payments[..];
            while !rest.is_empty() && self.alarm.lock().is_raised(Instant::now()) {
                let covered = self.credit.lock().spend(rest.len());
                if covered == 0 {
                    let toll = if self.credit.lock().is_blamed() { &tolls.blamed } else { &tolls.doubted };
                    toll.pay(1).await;
                }
                let admitted;
                (admitted, rest) = rest.split_at(covered.max(1));
                submitter.submit(admitted.to_vec()).await;
            }
            submitter.submit(if rest.len() == payments.len() { payments } else { rest.to_vec() }).await;
        }
    }

    async fn write(&self, sender: &mut Sender, mut replies: Replies) -> Result<(), Error> {
        loop {
            let reply = match replies.try_next() {
                Some(reply) => reply,
                None => {
                    timeout(WRITE_PATIENCE, sender.flush()).await.map_err(|_| Error::TimedOut)??;
                    replies.next().await.ok_or(Error::TimedOut)?
                }
            };
            self.judge(&reply);
            timeout(WRITE_PATIENCE, sender.feed(&wire::encode(&reply)))
                .await
                .map_err(|_| Error::TimedOut)??;
        }
    }

    fn judge(&self, reply: &FromGateway) {
        match reply {
            FromGateway::Receipts(batch) => {
                let new = self.alarm.lock().handle_receipts(Instant::now(), batch);
                self.credit.lock().handle_receipts(new);
            }
            FromGateway::Failed(failed) => {
                let invalid = failed.iter().filter(|(_, why)| matches!(why, Failure::Invalid(_))).count();
                self.credit.lock().handle_invalid(invalid);
                // A replay that the validators no longer remember ends so.
                let overlapping = failed.iter().filter(|(_, why)| *why == Failure::Overlaps).count();
                self.alarm.lock().handle_waste(Instant::now(), invalid + overlapping);
            }
        }
    }
}

/// The next submission and any that are already behind it. Links take turns at the relay, and a turn should be
/// worth as much to one that sends many small frames as to one that sends a large one.
async fn arrived(receiver: &mut Receiver, enough: usize) -> Result<Vec<Payment>, Error> {
    let ToGateway::Submit(mut payments) = receiver.next().await?;
    while payments.len() < enough {
        tokio::select! {
            biased;
            next = receiver.next() => match next {
                Ok(ToGateway::Submit(more)) => payments.extend(more),
                // The next read reports the link's end again, after these payments have been handed over.
                Err(Error::Closed) => break,
                Err(error) => return Err(error),
            },
            () = std::future::ready(()) => break,
        }
    }
    Ok(payments)
}

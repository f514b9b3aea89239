//! Wallets' links. Each is one session of the relay, so a wallet that floods, forges or never reads harms only
//! its own payments.
//!
//! If the relay has no room or no quorum for a payment that came alone, the link has it [held](crate::parking), and the wallet hears of
//! no refusal. A link has one such payment at most, and ending the link withdraws it. While it waits in an outage, the wallet is sent
//! [notices](crate::outage), at times that double.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Fuse, FusedFuture};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use tallyline_link::{Awaited, Error, Link, Listener, Receiver, Sender, SharedRate};
use tallyline_protocol::wire::{self, Attempt, Failure, FromGateway, LONGEST_BACKOFF, ToGateway};
use tallyline_protocol::{MAX_BODY_BYTES, MAX_BUNDLE_PAYMENTS, Network, OutageNotice, Payment, Timestamp};
use tallyline_relay::{Ending, OUTAGE, Origin, Relay, Replies, SLACK, Submitter, TIMEOUT};
use tallyline_service::amendments::Amendments;
use tallyline_service::{Clock, Monitor, SystemClock};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::parking::Parking;
use crate::reputation::{Alarm, POINTS, Reputation, is_waste, price, repeats};
use crate::{edges, followers};

/// The largest submission, with its variant number.
pub(crate) const MAX_FRAME_BYTES: usize = MAX_BODY_BYTES + 1;
/// What links with no reputation may submit together during a flood. Finding as many forgeries takes a sixth of a core.
const DOUBTED_PAYMENTS_PER_S: u32 = 2000;
/// The same for links that have been blamed. It is enough to keep the alarm raised while they go on.
const BLAMED_PAYMENTS_PER_S: u32 = 1000;

#[derive(Clone)]
struct Rates {
    doubted: SharedRate,
    blamed: SharedRate,
    throttled: Counter,
    read: Counter,
}

struct Wallet {
    alarm: Arc<Mutex<Alarm>>,
    reputation: Mutex<Reputation>,
    submitted: Notify,
    judged: Notify,
    awaited: Awaited,
    lone: Mutex<Lone>,
    network: Arc<Network>,
    parking: Arc<Parking>,
}

/// What a link's reading and writing halves both know of its *lone* payments: those that came one at a time, and were no hedges.
#[derive(Default)]
struct Lone {
    newest: Option<Payment>,
    /// The newest lone payment's date, until the wallet has had any answer.
    issued_at: Option<Timestamp>,
    /// Whether the link has a payment held, or is about to.
    is_holding: bool,
    /// The payment that the link is about to have held.
    to_hold: Option<Payment>,
}

/// The delivery nodes and the edges.
pub(crate) fn listed(network: &Network) -> Vec<tallyline_protocol::PublicKey> {
    let (followers, edges) = (network.file().delivery.iter(), network.file().gateways.iter());
    followers.map(|node| node.link_key).chain(edges.map(|edge| edge.link_key)).collect()
}

/// Serves links until it is dropped.
pub(crate) async fn serve(
    listener: &Listener,
    amendments: &Amendments,
    relay: &Relay,
    monitor: &Monitor,
    parking: Arc<Parking>,
) {
    let network = amendments.network();
    let open = monitor.gauge("gateway_client_links", "Wallets' links that are open");
    let alarm = Arc::new(Mutex::new(Alarm::new(Instant::now())));
    let rates = Rates {
        doubted: SharedRate::new(DOUBTED_PAYMENTS_PER_S),
        blamed: SharedRate::new(BLAMED_PAYMENTS_PER_S),
        throttled: monitor
            .counter("gateway_throttled_reads", "Times that a wallet's link was made to wait during a flood"),
        read: monitor
            .counter("gateway_link_payments", "Payments and their copies that came on wallets' links"),
    };
    let (mut links, mut listed) = (JoinSet::new(), JoinSet::new());
    loop {
        tokio::select! {
            link = listener.accept() => if link.peer().is_some_and(|key| amendments.network().is_delivery_node(&key)) {
                listed.spawn(followers::serve(link, relay.certified()));
            } else if let Some(edge) = link.peer().and_then(|key| amendments.network().gateway_place(&key)) {
                listed.spawn(edges::serve(link, edge, relay.session()));
            } else {
                let (reputation, submitted, judged, lone) = Default::default();
                let (alarm, network, parking, awaited) = (alarm.clone(), network.clone(), parking.clone(), link.awaited());
                let wallet = Wallet { alarm, reputation, submitted, judged, awaited, lone, network, parking };
                links.spawn(wallet.serve(link, relay.clone(), rates.clone()));
            },
            Some(_ended) = listed.join_next() => {}
            Some(_ended) = links.join_next() => {}
        }
        open.set(links.len() as i64);
    }
}

impl Wallet {
    async fn serve(self, link: Link, relay: Relay, rates: Rates) {
        let (submitter, replies) = relay.session();
        let origin = submitter.origin();
        let (client, evicted) = (link.peer_address(), link.evicted());
        let (mut receiver, mut sender) = link.split();
        let error = tokio::select! {
            Err(error) = self.read(&mut receiver, &relay, submitter, rates) => error,
            Err(error) = self.write(&mut sender, replies, &relay, (client.ip(), origin)) => error,
            error = evicted => error,
        };
        tracing::debug!(%client, %error, "a wallet's link ended");
        sender.hang_up(&error).await;
    }

    async fn read(
        &self,
        receiver: &mut Receiver,
        relay: &Relay,
        submitter: Submitter,
        rates: Rates,
    ) -> Result<(), Error> {
        loop {
            // What has been read is decoded and held, so in a flood a link is read no further ahead than it has earned.
            let in_flood = self.alarm.lock().is_raised(Instant::now());
            let enough = if in_flood { self.reputation.lock().left() } else { usize::MAX };
            for (attempt, payments) in arrived(receiver, enough.min(MAX_BUNDLE_PAYMENTS)).await? {
                let is_held = attempt != Attempt::Retry && self.note_lone(&payments, relay);
                self.submitted.notify_one();
                if attempt == Attempt::First {
                    self.parking.pace.handle_new(payments.len());
                }
                rates.read.inc_by(payments.len() as u64);
                let repeats = repeats(&payments);
                self.awaited.add(payments.len() - repeats);
                self.handle_waste(repeats, 0);
                self.reputation.lock().handle_submitted(attempt, payments.len() - repeats);
                if !is_held {
                    self.submit(&submitter, &rates, attempt, payments).await;
                }
            }
        }
    }

    /// Notes whether `payments` is a single payment, and says whether that payment is held without being offered to the relay.
    fn note_lone(&self, payments: &[Payment], relay: &Relay) -> bool {
        let (mut lone, alone) = (self.lone.lock(), payments.first().copied().filter(|_| payments.len() == 1));
        (lone.newest, lone.issued_at) = (alone, alone.map(|it| it.terms.issued_at));
        let is_held = alone.is_some() && !lone.is_holding && self.parking.holds_at_once(relay.has_quorum());
        if is_held {
            (lone.is_holding, lone.to_hold) = (true, lone.newest.take());
        }
        is_held
    }

    async fn submit(&self, submitter: &Submitter, rates: &Rates, attempt: Attempt, payments: Vec<Payment>) {
        let mut rest = &payments[..];
        while !rest.is_empty() && self.alarm.lock().is_raised(Instant::now()) {
            let judged = self.judged.notified();
            let covered = self.reputation.lock().spend(attempt, rest.len());
            if covered == 0 {
                let rate = if self.reputation.lock().is_blamed() { &rates.blamed } else { &rates.doubted };
                rates.throttled.inc();
                tokio::select! {
                    () = rate.spend(1) => {}
                    () = judged => continue,
                }
            }
            let admitted;
            (admitted, rest) =
                rest.split_at(if covered > 0 { covered } else { rest.len().min(POINTS / price(attempt)) });
            submitter.submit(attempt, admitted.to_vec()).await;
        }
        submitter.submit(attempt, if rest.len() == payments.len() { payments } else { rest.to_vec() }).await;
    }

    async fn write(
        &self,
        sender: &mut Sender,
        mut replies: Replies,
        relay: &Relay,
        client: (IpAddr, Origin),
    ) -> Result<(), Error> {
        let mut held: Fuse<BoxFuture<FromGateway>> = Fuse::terminated();
        let mut notice: Fuse<BoxFuture<(OutageNotice, Instant)>> = Fuse::terminated();
        let mut silence = pin!(Fuse::terminated());
        loop {
            if let Some(payment) = self.lone.lock().to_hold.take() {
                held = self.hold(relay, client, payment).boxed().fuse();
            }
            let (mut reply, was_held) = match replies.try_next() {
                Some(reply) => (reply, false),
                None => {
                    timeout(TIMEOUT, sender.flush()).await.map_err(|_| Error::TimedOut)??;
                    let is_holding = !held.is_terminated();
                    tokio::select! {
                        reply = replies.next() => (reply.ok_or(Error::TimedOut)?, false),
                        reply = &mut held => {
                            self.lone.lock().is_holding = false;
                            (reply, true)
                        }
                        () = self.submitted.notified() => {
                            if silence.is_terminated() {
                                silence.set(sleep(SLACK).fuse());
                            }
                            continue;
                        }
                        () = &mut silence => {
                            notice = self.notice(Instant::now(), Duration::ZERO).boxed().fuse();
                            // A sign of life keeps a wallet from other ways to the validators, which it needs while this one is cut.
                            match relay.has_quorum() || self.parking.is_outage() {
                                true => (FromGateway::Alive, false),
                                false => continue,
                            }
                        }
                        (shown, since) = &mut notice => {
                            notice = self.notice(since, since.elapsed() + OUTAGE).boxed().fuse();
                            (FromGateway::Outage(shown), false)
                        }
                        // After so long a silence, count the link as awaiting nothing. The count can be too high, since copies of
                        // one payment may share an answer, and a wallet that still waits has sent another copy by now.
                        () = sleep(2 * LONGEST_BACKOFF), if !is_holding => {
                            self.awaited.remove(usize::MAX);
                            continue;
                        }
                    }
                }
            };
            if let (FromGateway::Failed(failed), false) = (&mut reply, was_held) {
                let is_shortage = |failure: &Failure| self.parking.is_shortage(failure, relay.has_quorum());
                let mut lone = self.lone.lock();
                if let [(id, failure)] = &failed[..]
                    && is_shortage(failure)
                    && !lone.is_holding
                    && let Some(payment) = lone.newest.take_if(|it| it.id(&self.network) == *id)
                {
                    (lone.is_holding, lone.to_hold) = (true, Some(payment));
                    continue;
                }
                let excused = failed.iter_mut().map(|(_, failure)| failure).filter(|it| is_shortage(it));
                excused.for_each(|failure| *failure = self.parking.excuse(failure.clone()));
            }
            if !matches!(reply, FromGateway::Alive | FromGateway::Outage(_)) {
                silence.set(Fuse::terminated());
                // A refusal of a hedge leaves the held payment as it was.
                if held.is_terminated() {
                    (notice, self.lone.lock().issued_at) = (Fuse::terminated(), None);
                }
            }
            self.judge(&reply);
            timeout(TIMEOUT, sender.feed(&wire::encode(&reply))).await.map_err(|_| Error::TimedOut)??;
        }
    }

    /// Waits for the next notice of an outage for the lone payment, and returns it with `since`. With no such payment it never returns.
    async fn notice(&self, since: Instant, at_least: Duration) -> (OutageNotice, Instant) {
        let Some(issued_at) = ({ self.lone.lock().issued_at }) else { return std::future::pending().await };
        (self.parking.notices.next(issued_at, at_least).await, since)
    }

    async fn hold(
        &self,
        relay: &Relay,
        (address, origin): (IpAddr, Origin),
        payment: Payment,
    ) -> FromGateway {
        let is_expired = || payment.terms.deadline < SystemClock.now();
        let ask = || relay.confirm_from(origin, Attempt::Backlog, payment);
        match self.parking.hold(address, is_expired, || relay.has_quorum(), ask).await {
            Ok(Ending::Confirmed(batch)) => FromGateway::Receipts(batch),
            Ok(Ending::Dead(batch)) => FromGateway::Deaths(batch),
            Err(failure) => FromGateway::Failed(vec![(payment.id(&self.network), failure)]),
        }
    }

    fn judge(&self, reply: &FromGateway) {
        match reply {
            FromGateway::Alive | FromGateway::Outage(_) => return,
            FromGateway::Deaths(batch) => {
                self.awaited.remove(batch.0.entries.len());
                let waste = self.reputation.lock().handle_deaths(batch.0.entries.len());
                self.handle_waste(waste, 0);
            }
            FromGateway::Receipts(batch) => {
                self.awaited.remove(batch.entries.len());
                let new = self.alarm.lock().handle_receipts(Instant::now(), SystemClock.now(), batch);
                self.reputation.lock().handle_receipts(new);
            }
            FromGateway::Failed(failed) => {
                self.awaited.remove(failed.len());
                let count =
                    |is_one: fn(&Failure) -> bool| failed.iter().filter(|(_, why)| is_one(why)).count();
                self.handle_waste(count(is_waste), count(|why| matches!(why, Failure::Invalid(_))));
            }
        }
        self.judged.notify_waiters();
    }

    fn handle_waste(&self, waste: usize, invalid: usize) {
        self.reputation.lock().handle_failures(waste, invalid);
        self.alarm.lock().handle_waste(Instant::now(), waste);
    }
}

/// The next submission and any that are already behind it. Links take turns at the relay, and a turn should be
/// worth as much to one that sends many small frames as to one that sends a large one.
async fn arrived(receiver: &mut Receiver, enough: usize) -> Result<BTreeMap<Attempt, Vec<Payment>>, Error> {
    let ToGateway::Submit(attempt, payments) = receiver.next().await?;
    let (mut count, mut arrived) = (payments.len(), BTreeMap::from([(attempt, payments)]));
    while count < enough {
        match receiver.next().now_or_never() {
            Some(Ok(ToGateway::Submit(attempt, more))) => {
                count += more.len().max(1);
                arrived.entry(attempt).or_default().extend(more);
            }
            // The next read reports the link's end again, after these payments have been handed over.
            None | Some(Err(Error::Closed)) => break,
            Some(Err(error)) => return Err(error),
        }
    }
    // Move first attempts that are past their deadlines to the backlog. Reading a link slowly can make them so, and if their
    // deaths counted against the link, it would stay slow.
    let now = SystemClock.now();
    let first = arrived.get_mut(&Attempt::First).into_iter();
    let expired: Vec<_> =
        first.flat_map(|it| it.extract_if(.., |payment| payment.terms.deadline < now)).collect();
    if !expired.is_empty() {
        arrived.entry(Attempt::Backlog).or_default().extend(expired);
    }
    Ok(arrived)
}

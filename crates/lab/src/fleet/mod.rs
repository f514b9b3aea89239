//! The simulated wallets: they pay on schedule, whatever the network is doing, and verify every receipt.
//!
//! The load is open loop, and latency runs from when a payment was due, not from when it was sent. So a fleet that
//! falls behind makes the figures worse, never better, and the report says by how much it did.
//!
//! Most payments go through the product's own [`Courier`], which checks a bundle's votes once for all its payments.
//! The rest are [`standalone`] wallets. Both make [`inquiries`] of the archives when gateways bring no proof.

mod connections;
mod dialing;
mod holes;
mod inquiries;
mod news;
mod presign;
mod sockets;
mod splitter;
mod standalone;
#[cfg(test)]
mod tests;
mod tracker;
mod votes;

use std::num::NonZero;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel, sync_channel};
use std::time::Duration;

use anyhow::{Context, Result};
use foldhash::HashSet;
use tallyline_passes::Passes;
use tallyline_protocol::{Network, PublicKey, Timestamp};
use tallyline_wallet::{Courier, CourierOptions, Route, Submission};

use crate::clock;
use crate::history::Writer;
use crate::nodes::Metered;
use crate::payee::Goal;
use crate::report::Paid;
use crate::workload::Shard;
pub use connections::Connect;
pub use news::News;
use news::{Holes, Rivals, stamp_deliveries};
pub use presign::Presigned;
use splitter::Splitter;
use standalone::Standalone;
use tracker::{Tracker, Transport};

/// Payments that fall due within this long of each other share a frame. Their wait for it counts.
const TICK: Duration = Duration::from_millis(1);
const IDLE_TICK: Duration = Duration::from_millis(20);
/// Sending and taking receipts have turns of this many, so that a backlog of one does not hold up the other.
const TURN: usize = 16_384;
/// The courier takes no receipts while it takes submissions, so it gets only so many at once.
const SLICE: usize = 256;
const MAX_COMPLAINTS: usize = 256;
const CONNECT_PATIENCE: Duration = Duration::from_secs(5);
/// With a fixed start, so much time is kept for signing, even if some gateways have not answered.
const SIGNING_TIME: Duration = Duration::from_millis(1500);
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

/// How the wallets behave, and what is recorded of them.
#[derive(Clone, Debug)]
pub struct FleetOptions {
    /// The share of payments that go alone.
    pub standalone_share: f64,
    /// When those get their connections.
    pub connect: Connect,
    /// Whether some of the shard's gateways are tried first far more often than others.
    pub uneven_gateways: bool,
    /// Wallets that choose a gateway use those of so many shards, starting with their own.
    pub spread: NonZero<u64>,
    /// How long after the first payment of a double spend its rival is sent.
    pub rival_after: Duration,
    /// The shares in which the votes on double spends are split. With none, their payments race through two gateways.
    pub split_percents: Vec<u8>,
    /// The history holds one account in this many.
    pub sample: NonZero<u64>,
    /// What the wallets show to a closed network's archives.
    pub passes: Passes,
    /// For the whole scheme, the keys of the merchants that have tills.
    pub with_tills: Option<Arc<HashSet<PublicKey>>>,
}

/// Wallets that are connected and ready to pay.
pub struct Fleet {
    shard: Shard,
    courier: Courier,
    /// Cheats have links of their own, as they would in life. A gateway slows down a link that brings it forgeries.
    cheats: Courier,
    splitter: Option<Splitter>,
    standalone: Standalone,
    /// Bounded by the submissions in flight, each of which has one outcome.
    news: Receiver<Vec<News>>,
    complaints: Receiver<Holes>,
    tracker: Tracker,
    rivals: Rivals,
}

impl Fleet {
    /// Connects to the gateways. A shard prefers its own share of them. One that is silent does not delay `start`.
    pub async fn connect(
        network: &Arc<Network>,
        shard: Shard,
        fleet_options: FleetOptions,
        start: Option<Timestamp>,
    ) -> Result<Self> {
        let gateways = network.file().gateways.len();
        let options = CourierOptions {
            prefer: shard.gateways(gateways),
            seed: shard.index,
            last_resort: true,
            ..Default::default()
        };
        let ((sender, news), rivals) = (channel(), Rivals::default());
        let (complain, complaints) = sync_channel(MAX_COMPLAINTS);
        let [courier, cheats] = [options.clone(), options].map(|options| {
            let (courier, deliveries) = Courier::start(network.clone(), Route::gateways(network), options);
            let senders = (sender.clone(), complain.clone());
            tokio::spawn(stamp_deliveries(network.clone(), deliveries, senders, rivals.clone()));
            courier
        });
        let spare = start.map_or(Duration::MAX, |start| start.since(clock::now() + SIGNING_TIME));
        if tokio::time::timeout(CONNECT_PATIENCE.min(spare), courier.wait_connected(gateways)).await.is_err()
        {
            let one = tokio::time::timeout(CONNECT_PATIENCE, courier.wait_connected(1)).await;
            one.ok().context("no gateway of the network answers")?;
            eprintln!("some gateways do not answer; going on without them");
        }
        let standalone = Standalone::start(network.clone(), &fleet_options, sender)?;
        let splitter = (!fleet_options.split_percents.is_empty()).then(|| Splitter::start(network));
        let neighbours = (1..fleet_options.spread.get().min(shard.count))
            .map(|step| Shard { index: (shard.index + step) % shard.count, ..shard }.gateways(gateways));
        let tracker = Tracker::new(gateways, shard.gateways(gateways), fleet_options).sharing(neighbours);
        Ok(Self { shard, courier, cheats, splitter, standalone, news, complaints, tracker, rivals })
    }

    /// Sends every payment when it is due, and waits for receipts until `patience` after the start.
    pub async fn pay(self, load: Presigned, patience: Duration, history: Writer) -> Result<(Paid, Goal)> {
        eprintln!("the load starts in {:.1} s", load.start().since(clock::now()).as_secs_f64());
        let (meter, shard, give_up_at) =
            (Metered::start(std::process::id()), self.shard, load.start() + patience);
        let rivals = self.rivals.clone();
        self.standalone.warm_up(self.tracker.standalone_rates(load.rate));
        // A thread of its own keeps time more finely than the runtime's timers, and no task can delay it.
        let (done, paid) = tokio::sync::oneshot::channel();
        let pacer = std::thread::Builder::new().name("pacer".into());
        pacer.spawn(move || _ = done.send(self.pace(load, give_up_at, history)))?;
        let paid = paid.await??;
        let goal =
            Goal { rivals: std::mem::take(&mut rivals.lock()), ..Goal::honest(paid.tally.honest_confirmed) };
        Ok((Paid { shard, process: meter.samples(), ..paid }, goal))
    }

    fn pace(mut self, mut load: Presigned, give_up_at: Timestamp, mut history: Writer) -> Result<Paid> {
        let mut progress_at = load.start() + PROGRESS_EVERY;
        loop {
            let now = clock::now();
            load.take_due(now, TURN, |signed| self.tracker.handle_due(now, signed));
            self.tracker.handle_timeout(now);
            for (id, route, holes) in self.complaints.try_iter().take(MAX_COMPLAINTS) {
                self.courier.resend(route, self.tracker.handle_holes(now, id, &holes));
            }
            self.send();
            let has_more_news = self.take_news() >= TURN;
            self.tracker.poll_events().for_each(|event| history.record(event));
            if !has_more_news {
                let wake = load.next_due().unwrap_or(now).clamp(now + TICK, now + IDLE_TICK);
                std::thread::sleep(wake.since(clock::now()));
            }
            if load.is_finished() && !has_more_news && (self.tracker.is_settled(now) || now > give_up_at) {
                break;
            }
            if now >= progress_at {
                progress_at = now + PROGRESS_EVERY;
                eprintln!("{:>4} s: {}", now.since(load.start()).as_secs(), self.tracker.progress());
            }
        }
        self.tracker.take_census().for_each(|line| history.record(line));
        history.finish()?;
        let counts = self.courier.counts();
        let mut paid = self.tracker.finish(load.start());
        (paid.tally.hedges, paid.tally.retries, paid.tally.busy) =
            (counts.hedges, counts.retries, counts.busy);
        paid.tally = paid.tally + self.standalone.tally();
        Ok(paid)
    }

    fn send(&mut self) {
        let (mut honest, mut dishonest) = (Vec::new(), Vec::new());
        for (payment, transport) in self.tracker.poll_sends() {
            match transport {
                Transport::Courier(via) => honest.push(Submission { via, ..payment.into() }),
                Transport::Again(via) => {
                    let age = clock::now().since(payment.terms.issued_at);
                    honest.push(Submission { via: Some(via), age, ..payment.into() });
                }
                Transport::Cheat(via) => dishonest.push(Submission { via: Some(via), ..payment.into() }),
                Transport::Straight(side) => self.splitter.iter().for_each(|it| it.send(payment, side)),
                Transport::Standalone(gateway) => self.standalone.pay(payment, gateway),
                Transport::Archives => self.standalone.inquire(payment),
            }
        }
        for id in self.tracker.poll_withdrawals() {
            self.courier.withdraw(id);
            self.cheats.withdraw(id);
        }
        for (courier, submissions) in [(&self.courier, honest), (&self.cheats, dishonest)] {
            for slice in submissions.chunks(SLICE) {
                // With millions already unanswered, these stay unanswered too, and count as infinitely slow.
                let _full = courier.submit(slice.iter().copied());
            }
        }
    }

    fn take_news(&mut self) -> usize {
        let mut taken = 0;
        while taken < TURN
            && let Ok(batch) = self.news.try_recv()
        {
            taken += batch.len();
            batch.into_iter().for_each(|news| self.tracker.handle_news(news));
        }
        taken
    }
}

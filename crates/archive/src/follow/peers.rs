//! Fetching records and bodies from the other archives, one order at a time.

use std::sync::Arc;
use std::time::Duration;

use tallyline_link::{Error, Receiver, Result, Sender, connect};
use tallyline_protocol::wire::{self, FromArchive, MAX_FRAME_BYTES, ToArchive};
use tallyline_protocol::{
    Bundle, BundleRoot, LossNotice, Network, Record, SecretKey, Sequence, ServiceInfo, ValidatorIndex,
};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout};

const PATIENCE: Duration = Duration::from_secs(20);
/// Each archive is asked for this long at most, so that one which lies or dawdles costs only its turn.
const TURN: Duration = Duration::from_secs(10);
const PAUSE: Duration = Duration::from_millis(200);
/// The rest come with a later order.
const MOST_LOSSES: usize = 1024;

pub(super) struct Order {
    pub records: Vec<(ValidatorIndex, Sequence)>,
    pub bodies: Vec<BundleRoot>,
}

/// The records and notices are unchecked. The bundles have the roots that were asked for.
#[derive(Default)]
pub(super) struct Delivery {
    pub records: Vec<(ValidatorIndex, Vec<Record>)>,
    pub bundles: Vec<Arc<Bundle>>,
    pub losses: Vec<LossNotice>,
}

pub(super) struct Peers {
    orders: mpsc::Sender<Order>,
    deliveries: mpsc::Receiver<Delivery>,
    waiting: bool,
    _task: JoinSet<()>,
}

struct Fetcher {
    network: Arc<Network>,
    identity: SecretKey,
    link: Option<(Receiver, Sender)>,
}

impl Peers {
    pub fn start(network: &Arc<Network>, identity: &SecretKey) -> Self {
        let ((orders, ordered), (delivered, deliveries)) = (mpsc::channel(1), mpsc::channel(1));
        let mut task = JoinSet::new();
        task.spawn(
            Fetcher { network: network.clone(), identity: identity.clone(), link: None }
                .run(ordered, delivered),
        );
        Self { orders, deliveries, waiting: false, _task: task }
    }

    /// Does nothing while the last order is out.
    pub fn order(&mut self, order: Order) {
        self.waiting = self.waiting || self.orders.try_send(order).is_ok();
    }

    pub fn poll(&mut self) -> Option<Delivery> {
        self.deliveries.try_recv().ok().inspect(|_| self.waiting = false)
    }
}

impl Fetcher {
    async fn run(mut self, mut orders: mpsc::Receiver<Order>, deliveries: mpsc::Sender<Delivery>) {
        let (network, own_key) = (self.network.clone(), self.identity.public());
        for archive in network.file().archives.iter().filter(|archive| archive.link_key != own_key).cycle() {
            let began = Instant::now();
            while began.elapsed() < TURN {
                let Some(order) = orders.recv().await else { return };
                let fetched =
                    timeout(PATIENCE, self.fetch(archive, order)).await.unwrap_or(Err(Error::TimedOut));
                let delivery = fetched
                    .inspect_err(|error| tracing::debug!(archive = archive.name, %error, "cannot refill"))
                    .unwrap_or_default();
                let useless = delivery.records.is_empty() && delivery.bundles.is_empty();
                _ = deliveries.send(delivery).await;
                if useless {
                    sleep(PAUSE).await;
                    break;
                }
            }
            self.link = None;
        }
    }

    async fn fetch(&mut self, archive: &ServiceInfo, order: Order) -> Result<Delivery> {
        let (mut answers, mut questions) = match self.link.take() {
            Some(link) => link,
            None => connect(&archive.address, &archive.link_key, Some(&self.identity), MAX_FRAME_BYTES)
                .await?
                .split(),
        };
        for &(validator, from) in &order.records {
            questions.feed(&wire::encode(&ToArchive::Records(validator, from))).await?;
        }
        questions.send(&ToArchive::Bodies(order.bodies.clone())).await?;

        let mut delivery = Delivery::default();
        for (validator, _) in order.records {
            if let FromArchive::Records(records) = answers.next().await? {
                delivery.records.extend((!records.is_empty()).then_some((validator, records)));
            }
        }
        for root in order.bodies {
            let mut answer = answers.next().await?;
            while let FromArchive::Lost(notice) = answer {
                delivery.losses.extend((delivery.losses.len() < MOST_LOSSES).then_some(*notice));
                answer = answers.next().await?;
            }
            if let FromArchive::Body(_, Some(body)) = answer {
                delivery.bundles.extend(Bundle::decode_as(&self.network, root, body).ok().map(Arc::new));
            }
        }
        self.link = Some((answers, questions));
        Ok(delivery)
    }
}

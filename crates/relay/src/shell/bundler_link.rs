//! Keeping an edge's link to one bundler.

use std::convert::Infallible;
use std::sync::Arc;

use tallyline_link::{Backoff, Error, Outbox, Receiver, SharedRate, connect, outbox};
use tallyline_protocol::wire::{self, Forwarded, FromGateway, MAX_FRAME_BYTES};
use tallyline_protocol::{Network, SecretKey, ServiceInfo};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use super::validator_link::{BYTES_PER_FRAME, LIARS_BYTES_PER_S, OUTBOX_BYTES};
use crate::timing::{OUTAGE, PROBE};

pub(super) enum Event {
    Up(Outbox),
    Message(FromGateway),
    Down,
}

pub(super) struct BundlerLink {
    /// Its place in the network file.
    pub gateway: usize,
    pub info: ServiceInfo,
    pub identity: SecretKey,
    pub events: mpsc::Sender<(usize, Event)>,
}

impl BundlerLink {
    /// It ends only if a closed network removes the bundler, which may then see no more payments.
    pub async fn run(self, mut amended: watch::Receiver<Arc<Network>>) {
        let is_shut_out = |network: &Arc<Network>| !network.sight_of(Some(self.info.link_key)).is_whole();
        tokio::select! {
            true = async { amended.wait_for(is_shut_out).await.is_ok() } => self.report(Event::Down).await,
            () = self.redial() => {}
        }
    }

    async fn redial(&self) {
        let (mut backoff, rate) = (Backoff::new(), SharedRate::new(LIARS_BYTES_PER_S));
        loop {
            let Err(error) = self.connect_and_serve(&rate).await;
            tracing::debug!(bundler = self.info.name, %error, "no link to a bundler");
            backoff.wait().await;
        }
    }

    async fn connect_and_serve(&self, rate: &SharedRate) -> Result<Infallible, Error> {
        let link =
            connect(&self.info.address, &self.info.link_key, Some(&self.identity), MAX_FRAME_BYTES).await?;
        let (mut receiver, mut sender) = link.split();
        let question = Vec::<Forwarded>::new();
        sender.send(&question).await?;
        timeout(OUTAGE, receiver.frame()).await.map_err(|_| Error::TimedOut)??;
        let (outbox, drain) = outbox(OUTBOX_BYTES);
        self.report(Event::Up(outbox)).await;
        let ended = tokio::select! {
            written = drain.repeating(wire::encode(&question), PROBE).run(sender) => written.and(Err(Error::Closed)),
            ended = self.read(receiver, rate) => ended,
        };
        self.report(Event::Down).await;
        ended
    }

    async fn read(&self, mut receiver: Receiver, rate: &SharedRate) -> Result<Infallible, Error> {
        loop {
            let frame = timeout(OUTAGE, receiver.frame()).await.map_err(|_| Error::TimedOut)??;
            let message = wire::decode(&frame).map_err(|error| Error::Malformed(error.to_string()))?;
            self.report(Event::Message(message)).await;
            rate.spend(BYTES_PER_FRAME + frame.len()).await;
        }
    }

    async fn report(&self, event: Event) {
        let _relay_has_stopped = self.events.send((self.gateway, event)).await;
    }
}

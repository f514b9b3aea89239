//! Splitting the vote on a double spend in chosen proportions, as a cheat who talks to the validators directly can.

use std::sync::Arc;

use tallyline_link::{Backoff, Result, connect};
use tallyline_protocol::wire::{self, Greeting, MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{Bundle, Network, Payment, ValidatorInfo};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::workload::scatter;

/// A validator that is further behind than this misses its side of a split.
const MAX_QUEUED: usize = 1024;

/// Which validators get one payment of a double spend first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Side {
    /// The share that the first payment goes to.
    pub percent: u8,
    /// Whether this is the second, which goes to the rest.
    pub is_rival: bool,
}

/// A link to each validator.
pub struct Splitter {
    network: Arc<Network>,
    queues: Vec<mpsc::Sender<Arc<[u8]>>>,
    _links: JoinSet<()>,
}

impl Splitter {
    pub fn start(network: &Arc<Network>) -> Self {
        let (mut queues, mut links) = (Vec::new(), JoinSet::new());
        for (_, validator) in network.validators() {
            let (queue, mut queued) = mpsc::channel(MAX_QUEUED);
            let (network, validator) = (network.clone(), validator.clone());
            queues.push(queue);
            links.spawn(async move {
                while carry(&network, &validator, &mut queued).await.is_err() {
                    tokio::time::sleep(Backoff::LONGEST).await;
                }
            });
        }
        Self { network: network.clone(), queues, _links: links }
    }

    /// Sends a payment to its side. The sides begin at another validator for each double spend.
    pub fn send(&self, payment: Payment, side: Side) {
        let (bundle, validators) = (Bundle::new(&self.network, vec![payment]), self.queues.len());
        let frame: Arc<[u8]> =
            wire::encode(&ToValidator::Submit(bundle.root(), bundle.body().clone()))[..].into();
        let start = scatter(payment.terms.issued_at.0) as usize % validators;
        let of_first = (validators * usize::from(side.percent) + 50) / 100;
        for place in if side.is_rival { of_first..validators } else { 0..of_first } {
            let _missed = self.queues[(start + place) % validators].try_send(frame.clone());
        }
    }
}

async fn carry(
    network: &Network,
    validator: &ValidatorInfo,
    queued: &mut mpsc::Receiver<Arc<[u8]>>,
) -> Result<()> {
    let (mut receiver, mut sender) =
        connect(&validator.address, &validator.link_key, None, MAX_FRAME_BYTES).await?.split();
    let greeting = Greeting { network: network.id(), newest_seal: None, newest_vote: None, submits: false };
    sender.send(&ToValidator::Greeting(Box::new(greeting))).await?;
    receiver.frame().await?;
    loop {
        tokio::select! {
            Some(frame) = queued.recv() => {
                sender.feed(&frame).await?;
                sender.flush().await?;
            }
            answer = receiver.frame() => drop(answer?),
        }
    }
}

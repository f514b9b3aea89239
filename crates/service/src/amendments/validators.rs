//! Asking the validators for amendments. A quorum of them holds each one that was published, so whenever payments can be confirmed,
//! amendments can be learned.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tallyline_link::{Backoff, connect_to_anyone};
use tallyline_protocol::wire::{MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{SignedAmendment, random};

use super::Amendments;
use super::asking::INTERVAL;
use super::patience::Wait;

/// A validator that must be heard gets more time at each try, up to this, since the line to it may be slow.
const MOST_PATIENCE: Duration = Duration::from_secs(8);

impl Amendments {
    /// Asks up to `count` validators at once, chosen at random. A validator has no address of another, so it asks gateways, which ask
    /// the validators for themselves.
    pub(super) async fn ask_validators(&self, count: usize) {
        let network = self.network();
        let mut all =
            Vec::from_iter(network.validators().map(|(_, it)| it).filter(|it| !it.address.is_empty()));
        if all.is_empty() {
            self.ask_gateways(count).await;
            return;
        }
        let chosen =
            Vec::from_iter((0..count.min(all.len())).map(|_| all.swap_remove(random::within(0..all.len()))));
        join_all(chosen.iter().map(|validator| self.ask_validator(&validator.address, INTERVAL))).await;
    }

    /// Asks every validator, again and again, until `count` of them have given all the amendments that they hold.
    pub async fn hear_validators(&self, count: usize) {
        let network = &self.network();
        let hear = |(index, _)| async move {
            let (mut backoff, address) =
                (Backoff::new(), || &network.validator(index).expect("it is listed").address);
            let mut patience = INTERVAL;
            while self.ask_validator(address(), patience).await.is_none() {
                patience = (2 * patience).min(MOST_PATIENCE);
                backoff.wait().await;
            }
        };
        let all = FuturesUnordered::from_iter(network.validators().map(hear));
        all.take(count).count().await;
    }

    /// Returns `Some` once the validator has nothing more to give. It goes on only while every answer is news, so a liar costs one check.
    async fn ask_validator(&self, address: &str, patience: Duration) -> Option<()> {
        loop {
            let known = self.network();
            let ask = async {
                // Its link key may be the very thing to be learned. The question is no secret, and the answer proves itself.
                let (mut receiver, mut sender) = connect_to_anyone(address, MAX_FRAME_BYTES).await?.split();
                sender.send(&ToValidator::GetAmendments(known.versions())).await?;
                receiver.next::<Vec<SignedAmendment>>().await
            };
            let news = Wait::new(patience).on(address, ask).await?.ok()?;
            if news.is_empty() {
                return Some(());
            }
            for signed in news {
                let (topic, version) = (signed.amendment.topic(), signed.amendment.version);
                if let Err(error) = self.take(signed).await {
                    tracing::warn!(address, %error, "a validator's amendment was not taken");
                }
                if version <= known.version_of(topic) || self.network().version_of(topic) < version {
                    return None;
                }
            }
        }
    }
}

//! Keeping one link to one validator for ever.

use std::sync::Arc;

use tallyline_link::{Backoff, Error, Outbox, Receiver, connect, outbox};
use tallyline_protocol::wire::{FromValidator, Greeting, LISTED_CREDIT, MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{BundleRoot, MAX_PAYMENT_BYTES, Network, SecretKey, ValidatorIndex, Vote};
use tokio::sync::mpsc;

/// The window keeps the queue to half of this, unless the validator answers without reading.
const OUTBOX_BYTES: usize = 2 * LISTED_CREDIT * MAX_PAYMENT_BYTES;

pub(super) enum Event {
    Up(Outbox),
    Message(FromValidator),
    Down,
}

pub(super) struct ValidatorLink {
    network: Arc<Network>,
    validator: ValidatorIndex,
    identity: Option<SecretKey>,
    events: mpsc::Sender<(ValidatorIndex, Event)>,
    /// Shown in each greeting, so that a validator whose disks have both gone back finds out.
    newest_vote: Option<(BundleRoot, Vote)>,
}

impl ValidatorLink {
    pub fn new(
        network: Arc<Network>,
        validator: ValidatorIndex,
        identity: Option<SecretKey>,
        events: mpsc::Sender<(ValidatorIndex, Event)>,
    ) -> Self {
        Self { network, validator, identity, events, newest_vote: None }
    }

    pub async fn run(mut self) {
        let mut backoff = Backoff::new();
        loop {
            if let Err(error) = self.connect_and_serve(&mut backoff).await {
                tracing::debug!(validator = %self.validator, %error, "cannot reach a validator");
            }
            backoff.wait().await;
        }
    }

    async fn connect_and_serve(&mut self, backoff: &mut Backoff) -> Result<(), Error> {
        let info =
            self.network.validator(self.validator).expect("links are made for the network's validators");
        let link = connect(&info.address, &info.link_key, self.identity.as_ref(), MAX_FRAME_BYTES).await?;
        let (mut receiver, mut sender) = link.split();
        let newest_vote = self.newest_vote.clone();
        let greeting = Greeting { network: self.network.id(), newest_seal: None, newest_vote, submits: true };
        sender.send(&ToValidator::Greeting(Box::new(greeting))).await?;
        if !matches!(receiver.next().await?, FromValidator::Welcome { .. }) {
            return Err(Error::Malformed("a validator must begin with its welcome".to_owned()));
        }

        let (outbox, drain) = outbox(OUTBOX_BYTES);
        self.report(Event::Up(outbox)).await;
        let ended = tokio::select! {
            written = drain.run(sender) => written.err().unwrap_or(Error::Closed),
            error = self.read(receiver, backoff) => error,
        };
        self.report(Event::Down).await;
        tracing::info!(validator = %self.validator, reason = %ended, "lost the link to a validator");
        Ok(())
    }

    async fn read(&mut self, mut receiver: Receiver, backoff: &mut Backoff) -> Error {
        loop {
            let message = match receiver.next().await {
                Ok(message) => message,
                Err(error) => return error,
            };
            if let FromValidator::Answer(answer) = &message
                && let Some(vote) = &answer.vote
                && self.newest_vote.as_ref().is_none_or(|(_, newest)| newest.sequence < vote.sequence)
            {
                backoff.reset();
                self.newest_vote = Some((answer.bundle, vote.clone()));
            }
            self.report(Event::Message(message)).await;
        }
    }

    async fn report(&self, event: Event) {
        let _relay_has_stopped = self.events.send((self.validator, event)).await;
    }
}

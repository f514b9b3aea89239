//! Keeping one link to one validator for ever.
//!
//! All links are read on one thread, and a liar may send whatever it likes. So each link is read at a bounded rate, such that all the
//! liars together take only a part of the thread. That never holds back an honest validator: a quorum has over four times as many
//! links, and at that rate they would be more than the thread can read.

use std::io::ErrorKind;
use std::sync::Arc;
use std::time::Duration;

use tallyline_link::{Backoff, Error, Outbox, Receiver, SharedRate, connect, outbox};
use tallyline_protocol::wire::{
    self, FromValidator, Greeting, LISTED_ALLOTMENT, MAX_FRAME_BYTES, ToValidator,
};
use tallyline_protocol::{
    BundleRoot, MAX_BUNDLE_PAYMENTS, MAX_PAYMENT_BYTES, Network, STILL_HERE, SecretKey, ValidatorIndex, Vote,
};
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

use super::telling::Telling;
use crate::timing::SLACK;

/// The window keeps the queue to half of this, unless the validator answers without reading.
pub(super) const OUTBOX_BYTES: usize = 2 * LISTED_ALLOTMENT * MAX_PAYMENT_BYTES;

/// What all the liars together may send. The dearest bytes take about 10 ns each to decode.
pub(super) const LIARS_BYTES_PER_S: u32 = 40_000_000;
/// What a frame costs besides its bytes.
pub(super) const BYTES_PER_FRAME: usize = 256;
/// And what a connection does. It is within what the rate lets through at once.
const BYTES_PER_HANDSHAKE: usize = 25_000;
/// A body is only copied, so its bytes cost this many times less.
const BODY_DISCOUNT: usize = 8;
/// A larger frame is decoded on another thread. An answer is usually some 150 bytes.
const LARGE_FRAME_BYTES: usize = 16 << 10;

pub(super) enum Event {
    Up(Outbox),
    Message(FromValidator),
    Down,
}

pub(super) struct ValidatorLink {
    network: watch::Receiver<Arc<Network>>,
    validator: ValidatorIndex,
    identity: Option<SecretKey>,
    /// The runtime that writes to the link, if not the thread that reads it.
    pub writers: Option<Handle>,
    /// Whether the validator is to be told that the link works. Bundlers do that for their edges.
    pub reassures: bool,
    /// Whether the validator is to take this link as a way by which payments come.
    pub submits: bool,
    events: mpsc::Sender<(ValidatorIndex, Event)>,
    /// Shown in each greeting, so that a validator whose disks have both gone back finds out.
    newest_vote: Option<(BundleRoot, Vote)>,
    /// In bytes. It outlasts each connection.
    rate: SharedRate,
}

impl ValidatorLink {
    pub fn new(
        network: watch::Receiver<Arc<Network>>,
        validator: ValidatorIndex,
        identity: Option<SecretKey>,
        events: mpsc::Sender<(ValidatorIndex, Event)>,
    ) -> Self {
        let rate = SharedRate::new(LIARS_BYTES_PER_S / network.borrow().quorum().byzantine().max(1) as u32);
        Self {
            network,
            validator,
            identity,
            writers: None,
            reassures: true,
            submits: true,
            events,
            newest_vote: None,
            rate,
        }
    }

    /// `connected` is how many links the relay has.
    pub async fn run(mut self, connected: watch::Receiver<usize>) {
        let mut backoff = Backoff::new();
        loop {
            let ended = self.connect_and_serve(&mut backoff).await;
            if let Err(error) = &ended {
                tracing::debug!(validator = %self.validator, %error, "cannot reach a validator");
            }
            let wait = self.wait_after(&ended, *connected.borrow(), &mut backoff);
            sleep(wait).await;
        }
    }

    /// How long to wait before dialling again. A gateway with too few links for a quorum redials quickly if nothing listens at
    /// the address, since new payments do not wait long at its door. It backs off as usual from a validator that turns it away.
    /// Wallets' own relays always back off, since there are so many.
    fn wait_after(&self, ended: &Result<(), Error>, connected: usize, backoff: &mut Backoff) -> Duration {
        let is_refused =
            matches!(ended, Err(Error::Io(error)) if error.kind() == ErrorKind::ConnectionRefused);
        let is_urgent =
            is_refused && self.identity.is_some() && connected < self.network.borrow().quorum().size();
        // Half the usual wait, since any validator may be needed before the door's patience ends.
        if is_urgent { SLACK / 2 } else { backoff.next_delay() / 2 }
    }

    async fn connect_and_serve(&mut self, backoff: &mut Backoff) -> Result<(), Error> {
        let network = self.network.borrow().clone();
        let (has_left, mut amended) = (network.departure_from(self.validator), self.network.clone());
        let info = network.validator(self.validator).expect("links are made for the network's validators");
        let link = connect(&info.address, &info.link_key, self.identity.as_ref(), MAX_FRAME_BYTES).await?;
        let link = if self.reassures { link } else { link.probing_seldom() };
        self.rate.spend(BYTES_PER_HANDSHAKE).await;
        let (stranded, (mut receiver, mut sender)) = (link.stranded(), link.split());
        let newest_vote = self.newest_vote.clone();
        let greeting =
            Greeting { network: network.id(), newest_seal: None, newest_vote, submits: self.submits };
        sender.send(&ToValidator::Greeting(Box::new(greeting))).await?;
        if !matches!(self.next(&mut receiver).await?, FromValidator::Welcome { .. }) {
            return Err(Error::Malformed("a validator must begin with its welcome".to_owned()));
        }

        let (outbox, mut drain) = outbox(OUTBOX_BYTES);
        if self.reassures && self.submits {
            // It lets the validator tell a quiet network from a line that has stalled.
            drain = drain.repeating(wire::encode(&ToValidator::STILL_HERE), STILL_HERE);
        }
        let mut writing = JoinSet::new();
        writing.spawn_on(drain.run(sender), &self.writers.clone().unwrap_or_else(Handle::current));
        self.report(Event::Up(outbox)).await;
        let ended = tokio::select! {
            Some(written) = writing.join_next() => written.ok().and_then(Result::err).unwrap_or(Error::Closed),
            error = self.read(receiver, backoff) => error,
            error = stranded => error,
            true = async { amended.wait_for(|_| has_left()).await.is_ok() } => Error::Closed,
        };
        self.report(Event::Down).await;
        tracing::info!(validator = %self.validator, reason = %ended, "lost the link to a validator");
        Ok(())
    }

    async fn read(&mut self, mut receiver: Receiver, backoff: &mut Backoff) -> Error {
        let telling = Telling::start(self.network.clone(), self.validator);
        loop {
            let message = match self.next(&mut receiver).await {
                Ok(message) => message,
                Err(error) => return error,
            };
            if let FromValidator::Answer(answer) = &message {
                telling.handle_answer(answer);
            }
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

    /// The next message, once it has been paid for.
    async fn next(&self, receiver: &mut Receiver) -> Result<FromValidator, Error> {
        let frame = receiver.frame().await?;
        let bytes = frame.len();
        let message = match bytes {
            ..LARGE_FRAME_BYTES => decode(&frame),
            _ => spawn_blocking(move || decode(&frame)).await.map_err(|_| Error::Closed)?,
        };
        let discount = if matches!(message, Ok(FromValidator::Body(..))) { BODY_DISCOUNT } else { 1 };
        self.rate.spend(BYTES_PER_FRAME + bytes / discount).await;
        message
    }

    async fn report(&self, event: Event) {
        let _relay_has_stopped = self.events.send((self.validator, event)).await;
    }
}

/// Refuses what no honest validator sends to a relay, since even dropping it could take the relay's thread milliseconds.
fn decode(frame: &[u8]) -> Result<FromValidator, Error> {
    match wire::decode(frame).map_err(|error| Error::Malformed(error.to_string()))? {
        FromValidator::Answer(answer)
            if answer.earlier.len().max(answer.refusals.len()) > MAX_BUNDLE_PAYMENTS =>
        {
            Err(Error::Malformed("an answer is for more payments than a bundle holds".to_owned()))
        }
        FromValidator::Record(_) => Err(Error::Malformed("a relay follows no log".to_owned())),
        message => Ok(message),
    }
}

#[cfg(test)]
mod tests;

//! Hearing receipts from a gateway, which is how nearly all of them come. A gateway knows a listed node by its key, and sends unasked.

use std::convert::Infallible;

use futures_util::stream::{FuturesUnordered, StreamExt};
use tallyline_api::delivery::PATIENCE;
use tallyline_link::{Error, Receiver, Sender};
use tallyline_protocol::ServiceInfo;

use crate::intake::{Conversation, Intake};
use crate::metrics::Counted;

/// A link is read no further while so many of its frames are being checked.
const CHECKS_AT_ONCE: usize = 16;

struct Listening<'a>(&'a Intake);

pub(crate) async fn follow(intake: Intake, gateway: ServiceInfo) {
    intake.keep_linked(&gateway, Listening(&intake)).await;
}

impl Conversation for Listening<'_> {
    async fn hold(&mut self, (mut receiver, _open): (Receiver, Sender)) -> Result<Infallible, Error> {
        let (Intake { metrics, .. }, mut checks) = (self.0, FuturesUnordered::new());
        checks.push(self.0.take(receiver.next_unless_silent(PATIENCE).await?));
        let _heard = Counted::new(&metrics.gateways);
        loop {
            tokio::select! {
                parcels = receiver.next_unless_silent(PATIENCE), if checks.len() < CHECKS_AT_ONCE => checks.push(self.0.take(parcels?)),
                Some(added) = checks.next() => { metrics.from_gateways.inc_by(added?); }
            }
        }
    }
}

//! Hearing receipts from a gateway, which is how nearly all of them come. A gateway knows a listed node by its key, and sends unasked.

use std::convert::Infallible;

use tallyline_link::{Error, Receiver, Sender};
use tallyline_protocol::ServiceInfo;
use tallyline_service::api::delivery::PATIENCE;

use crate::intake::{Conversation, Intake};
use crate::metrics::Counted;

struct Listening<'a>(&'a Intake);

pub(crate) async fn follow(intake: Intake, gateway: ServiceInfo) {
    intake.keep_linked(&gateway, Listening(&intake)).await;
}

impl Conversation for Listening<'_> {
    async fn hold(&mut self, (mut receiver, _open): (Receiver, Sender)) -> Result<Infallible, Error> {
        let (Intake { metrics, .. }, mut heard) = (self.0, None);
        loop {
            let parcels = receiver.next_unless_silent(PATIENCE).await?;
            metrics.from_gateways.inc_by(self.0.take(parcels).await?);
            heard.get_or_insert_with(|| Counted::new(&metrics.gateways));
        }
    }
}

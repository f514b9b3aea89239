//! Getting the archives' signed word on an expiry by way of a delivery node, which asks them for all of its tills at once.

use std::time::Duration;

use parking_lot::Mutex;
use reqwest::header::CONNECTION;
use tallyline_api::delivery::{Audience, Expiries, ExpiriesQuery};
use tallyline_protocol::{PROMISED, PaymentRequest, SignedExpiry, majority, wire};
use tokio::time::{Instant, timeout};

use crate::Inquirer;

/// A node waits for the archives for half of this.
const PATIENCE: Duration = PROMISED.saturating_mul(2);

#[derive(Default)]
pub(super) struct Errands {
    last_at: Mutex<Option<Instant>>,
}

impl Errands {
    /// Brief statements that hold, each beside its archive's URL, if the till's first node has brought a majority's. Whatever else the
    /// node says or does counts for nothing, and the till then asks the archives itself.
    pub async fn statements(
        &self,
        inquirer: &Inquirer,
        request: &PaymentRequest,
    ) -> Option<Vec<(String, SignedExpiry)>> {
        let (network, &PaymentRequest { payee, amount, reference, .. }) = (inquirer.amended(), request);
        let url =
            format!("{}/v1/accounts/{payee}/expiry", Audience::Account(payee).nodes(&network).first()?.http);
        let mut call = inquirer.http().await.ok()?.get(url).query(&ExpiriesQuery { amount, reference });
        // Only a busy till keeps the connection, since tens of thousands of idle ones would fill a node.
        if self.last_at.lock().replace(Instant::now()).is_none_or(|it| it.elapsed() > PATIENCE) {
            call = call.header(CONNECTION, "close");
        }
        let Expiries { statements } =
            timeout(PATIENCE, inquirer.passes.call(call, PATIENCE)).await.ok()?.ok()?;
        let (archives, mut held) = (&network.file().archives, Vec::new());
        for statement in statements.iter().take(archives.len()) {
            let statement =
                wire::decode::<SignedExpiry>(&statement.0).ok().filter(|it| it.expiry.is_brief())?;
            let signer = &archives[statement.verify(&network, request).ok()?].http;
            if held.iter().all(|(url, _)| url != signer) {
                held.push((signer.clone(), statement));
            }
        }
        (held.len() >= majority(archives.len())).then_some(held)
    }
}

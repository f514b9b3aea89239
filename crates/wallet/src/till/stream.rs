//! Following one archive's stream of an account's incoming payments.

use std::sync::Arc;
use std::time::Duration;

use tallyline_link::Backoff;
use tallyline_protocol::{Account, Network};
use tallyline_service::api::archive::CursorQuery;
use tallyline_service::api::client::{self, CallError};
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::Events;
use crate::Paid;

/// An archive sends a comment more often than this, so a longer silence is a dead connection.
const PATIENCE: Duration = Duration::from_secs(40);

/// A verified payment to the account, and where its archive's stream resumes after it.
#[derive(Debug)]
pub(super) struct Arrival {
    pub archive: String,
    pub cursor: String,
    pub paid: Paid,
}

pub(super) struct Stream {
    pub network: Arc<Network>,
    pub account: Account,
    pub http: reqwest::Client,
    /// The archive's base URL.
    pub archive: String,
    pub cursor: Option<String>,
    pub arrivals: mpsc::Sender<Arrival>,
}

impl Stream {
    pub async fn run(mut self) {
        let mut backoff = Backoff::new();
        loop {
            match self.follow(&mut backoff).await {
                Err(error @ CallError::Malformed(_)) => {
                    tracing::warn!(self.archive, %error, "an archive lies")
                }
                Err(error) => {
                    tracing::debug!(self.archive, %error, "cannot follow an archive");
                    self.cursor.take_if(|_| error.is_bad_request());
                }
                Ok(()) => {}
            }
            backoff.wait().await;
        }
    }

    async fn follow(&mut self, backoff: &mut Backoff) -> Result<(), CallError> {
        let request = self.http.get(format!("{}/v1/accounts/{}/incoming", self.archive, self.account));
        let request = request.query(&CursorQuery { cursor: self.cursor.clone() });
        let Ok(opened) = timeout(PATIENCE, client::open(request)).await else { return Ok(()) };
        let (mut response, mut events) = (opened?, Events::new(self.network.clone(), self.account));
        while let Some(chunk) = timeout(PATIENCE, response.chunk()).await.unwrap_or(Ok(None))? {
            for event in events.handle_bytes(&chunk) {
                let (cursor, paid) = event?;
                self.cursor = Some(cursor.clone());
                let _the_till_has_closed =
                    self.arrivals.send(Arrival { archive: self.archive.clone(), cursor, paid }).await;
                backoff.reset();
            }
        }
        Ok(())
    }
}

//! Following one archive's stream of an account's incoming payments.

use std::sync::Arc;

use tallyline_link::Backoff;
use tallyline_protocol::{Account, Network};
use tallyline_service::api::archive::{CursorQuery, KEEP_ALIVE, MAX_CURSOR_BYTES};
use tallyline_service::api::client::{self, CallError};
use tokio::sync::{mpsc, watch};
use tokio::time::timeout;

use super::Events;
use super::recorder::Arrival;
use crate::inquiry::PATIENCE;

pub(super) struct Stream {
    pub network: Arc<Network>,
    pub account: Account,
    pub http: reqwest::Client,
    /// The archive's base URL.
    pub archive: String,
    pub cursor: Option<String>,
    pub arrivals: mpsc::Sender<Arrival>,
    /// The till's count of its streams that are reachable.
    pub reachable: watch::Sender<usize>,
    pub is_reachable: bool,
}

impl Stream {
    pub async fn run(mut self) {
        self.cursor.take_if(|saved| saved.len() > MAX_CURSOR_BYTES);
        let mut backoff = Backoff::new();
        loop {
            let ending = self.follow(&mut backoff).await;
            self.set_reachable(false);
            match ending {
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

    fn set_reachable(&mut self, is_reachable: bool) {
        if std::mem::replace(&mut self.is_reachable, is_reachable) != is_reachable {
            self.reachable.send_modify(|count| *count = if is_reachable { *count + 1 } else { *count - 1 });
        }
    }

    async fn follow(&mut self, backoff: &mut Backoff) -> Result<(), CallError> {
        let request = self.http.get(format!("{}/v1/accounts/{}/incoming", self.archive, self.account));
        let request = request.query(&CursorQuery { cursor: self.cursor.clone() });
        let Ok(opened) = timeout(PATIENCE, client::open(request)).await else { return Ok(()) };
        let (mut response, mut events) = (opened?, Events::new(self.network.clone(), self.account));
        self.set_reachable(true);
        while let Some(chunk) = timeout(KEEP_ALIVE + PATIENCE, response.chunk()).await.unwrap_or(Ok(None))? {
            for event in events.handle_bytes(&chunk) {
                let (cursor, paid) = event?;
                self.cursor = Some(cursor.clone());
                for arrival in [
                    Arrival::Payments(vec![paid.into()]),
                    Arrival::Cursor { archive: self.archive.clone(), cursor },
                ] {
                    let _the_till_has_closed = self.arrivals.send(arrival).await;
                }
                backoff.reset();
            }
        }
        Ok(())
    }
}

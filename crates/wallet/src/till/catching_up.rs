//! Learning that a till has taken all that the archives have for it. Only then is a sum of its takings whole.

use futures_util::stream::{FuturesUnordered, StreamExt};
use tallyline_link::Backoff;
use tallyline_protocol::Timestamp;
use tallyline_service::api::archive::Status;
use tallyline_service::api::client::call;
use tallyline_service::api::delivery::{Audience, Source, StreamQuery};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::{Takings, held};
use crate::Error;
use crate::inquiry::PATIENCE;

impl Takings {
    /// Waits until the till has every payment that a majority of the archives list now, or fails with [`Error::TillBehind`].
    /// Only archives that have lost no history from `since` on count. If too few are left, it waits for all, and returns their
    /// horizon: the till may still lack payments that were issued by then.
    pub async fn catch_up(&self, since: Timestamp) -> Result<Option<Timestamp>, Error> {
        let archives = self.requests.inquirer.archives();
        let mut visits = FuturesUnordered::from_iter(archives.iter().map(|it| self.draw_level(&it.http)));
        let majority = async {
            let (mut whole, mut latest) = (0, None);
            while let Some(horizon) = visits.next().await.transpose()? {
                whole += usize::from(horizon < Some(since));
                if whole > archives.len() / 2 {
                    return Ok(None);
                }
                latest = latest.max(horizon);
            }
            latest.map(Some).ok_or(Error::NoArchive)
        };
        timeout(2 * PATIENCE, majority).await.unwrap_or(Err(Error::TillBehind))
    }

    async fn draw_level(&self, archive: &str) -> Result<Option<Timestamp>, Error> {
        let (mut cursor, mut backoff) = (held(&self.store)?.cursors()?.remove(archive), Backoff::new());
        loop {
            match self.read_list(archive, cursor.clone()).await {
                Err(Error::Archive(error)) => drop(cursor.take_if(|_| error.is_bad_request())),
                outcome => return outcome,
            }
            backoff.wait().await;
        }
    }

    /// Reads an archive's ids to their end, waits for the till to take each, and returns the archive's horizon.
    async fn read_list(&self, url: &str, cursor: Option<String>) -> Result<Option<Timestamp>, Error> {
        let (inquirer, mut count) = (&self.requests.inquirer, self.count.clone());
        let (http, audience) =
            (inquirer.http().await.map_err(Error::Archive)?, Audience::Account(self.requests.account));
        let source = Source { http, passes: &inquirer.passes, url, audience };
        let mut pages =
            source.open(&StreamQuery { cursor, ids: true, lead: None }).await.map_err(Error::Archive)?;
        loop {
            let page = pages.next().await.map_err(Error::Archive)?;
            let mut lacking = page.ids;
            count.mark_changed();
            while !lacking.is_empty() {
                count.changed().await.map_err(|_| Error::TillStopped)?;
                let store = held(&self.store)?;
                lacking = spawn_blocking(move || store.lacking(lacking))
                    .await
                    .map_err(|_| Error::TillStopped)??;
            }
            if !page.more {
                let status = call::<Status>(http.get(format!("{url}/v1/status")), PATIENCE).await;
                return Ok(status.map_err(Error::Archive)?.horizon);
            }
        }
    }
}

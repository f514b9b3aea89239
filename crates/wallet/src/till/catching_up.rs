//! Learning that a till has taken all that the archives have for it. Only then is a sum of its takings whole.

use reqwest::Client;
use tallyline_api::archives;
use tallyline_api::delivery::{Audience, Source, StreamQuery};
use tallyline_link::Backoff;
use tallyline_poll::{Answer, Coverage, Need, Unknown, Verdict, Why};
use tallyline_protocol::{MAX_LIFETIME, Timestamp};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::{Takings, held};
use crate::Error;
use crate::inquiry::PATIENCE;

/// How much a till has, once it has caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CaughtUp {
    /// Present if most archives have lost history. The till may then lack payments that were issued by this time.
    pub horizon: Option<Timestamp>,
    /// Every payment that was issued before this time has passed its deadline in the validators' logs, so no other will come.
    pub final_until: Timestamp,
}

impl CaughtUp {
    fn by(lists: Coverage, horizon: Option<Timestamp>) -> Self {
        Self {
            horizon,
            final_until: Timestamp(lists.complete_until.0.saturating_sub(MAX_LIFETIME.as_micros() as u64)),
        }
    }
}

impl Takings {
    /// Waits until the till has every payment that a majority of the archives list now, or fails with [`Error::TillBehind`].
    /// Only archives that have lost no history from `since` on count. If too few are left, it waits for all.
    pub async fn catch_up(&self, since: Timestamp) -> Result<CaughtUp, Error> {
        let listed = self.requests.inquirer.archives();
        let visits = listed.iter().map(|it| self.draw_level(&it.http));
        match archives::ask(Need::since(since), visits, sleep(2 * PATIENCE)).await {
            Verdict::Absent(most) => Ok(CaughtUp::by(most.coverage(), None)),
            Verdict::Unknown(Unknown { of_all: Some(all), .. }) => Ok(CaughtUp::by(all, all.horizon())),
            Verdict::Unknown(Unknown { why: Why::NoArchive, .. }) => Err(Error::NoArchive),
            Verdict::Unknown(Unknown { failure, .. }) => Err(failure.unwrap_or(Error::TillBehind)),
        }
    }

    /// Asks again after each failure of the archive's, so it fails only by the till's own fault.
    async fn draw_level(&self, archive: &str) -> Result<Answer, Error> {
        let (mut cursor, mut backoff) = (held(&self.store)?.cursors()?.remove(archive), Backoff::new());
        loop {
            match self.read_list(archive, cursor.clone()).await {
                Err(Error::Archive(error)) => drop(cursor.take_if(|_| error.is_bad_request())),
                outcome => return outcome.map(Answer::Nothing),
            }
            backoff.wait().await;
        }
    }

    /// Reads an archive's ids to their end, waits for the till to take each, and returns what the archive covers.
    async fn read_list(&self, url: &str, cursor: Option<String>) -> Result<Coverage, Error> {
        let (inquirer, mut count) = (&self.requests.inquirer, self.count.clone());
        let (audience, query) =
            (Audience::Account(self.requests.account), StreamQuery { cursor, ids: true, lead: None });
        let open =
            |http: &Client| Source { http, passes: &inquirer.passes, url, audience }.open_patiently(&query);
        // The list is sure to reach only as far as the archive had come before it.
        let reach = inquirer.status(url).await.map_err(Error::Archive)?.caught_up_to;
        let mut pages = inquirer.lines.call(url, PATIENCE, open).await.map_err(Error::Archive)?;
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
                let status = inquirer.status(url).await;
                return status.map(|it| Coverage::new(it.horizon, reach, false)).map_err(Error::Archive);
            }
        }
    }
}

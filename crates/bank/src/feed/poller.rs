//! Asking one archive for the rest of its feeds whenever a read is waiting. [`Polls`](super::polls::Polls) judges the answers.
//!
//! The feeds are followed all the time, but by requests that the archive holds for seconds, and that began before the read did. So
//! a poll makes requests of its own, from the saved cursors. It moves no cursor, and crediting never waits for it.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tallyline_api::archive::{FeedQuery, NamedAccounts, Undecided};
use tallyline_poll::Coverage;
use tallyline_protocol::{ServiceInfo, Timestamp};
use tokio::time::{Instant, sleep, timeout};

use super::Follower;
use super::catch_up::Kind;
use super::delivered::Delivered;
use super::pages::{Checked, Pages};
use super::polls::{Covered, Outcome};
use crate::{Error, Result};

/// How long a read waits for the archives. It is less than a wallet waits for its allowance. Running out only ever adds a horizon.
pub const PATIENCE: Duration = Duration::from_secs(2);
/// How long an archive is given, and so how long a read waits that would otherwise be refused. Such a read is the operator's, whose
/// orders may take longer still.
pub const LONG_PATIENCE: Duration = Duration::from_secs(7);
/// However many reads come, an archive is asked no sooner than this after its last answer, or after its last failure.
const AFTER_AN_ANSWER: Duration = Duration::from_millis(5);
const AFTER_A_FAILURE: Duration = Duration::from_millis(100);

pub struct Poller {
    pub follower: Follower,
    pub delivered: Arc<Delivered>,
    pub archive: ServiceInfo,
    pub credits: Pages,
    pub exceptions: Pages,
}

impl Poller {
    /// Runs until the bank's own disk fails.
    pub async fn run(self) -> Result<Infallible> {
        let (mut questions, mut question, mut is_slow) = (self.follower.questions.subscribe(), 0, false);
        loop {
            // Few reads wait for a slow archive, and none for a silent one, so it is asked again unprompted.
            let is_due = questions.wait_for(|&latest| is_slow || latest > question);
            question = *is_due.await.or(Err(Error::Stopping))?;
            let (polls, archive) = (&self.follower.polls, self.archive.link_key);
            let mut asking = pin!(timeout(LONG_PATIENCE, self.ask()));
            let in_time = timeout(PATIENCE, &mut asking).await;
            is_slow = in_time.is_err();
            polls.send_modify(|it| it.handle_pace(archive, is_slow));
            let ended = if let Ok(ended) = in_time { ended } else { asking.await };
            let outcome = ended.unwrap_or(Ok(Outcome::Silent))?;
            let rest =
                if matches!(outcome, Outcome::Answered(..)) { AFTER_AN_ANSWER } else { AFTER_A_FAILURE };
            polls.send_modify(|it| it.handle_outcome(archive, question, outcome));
            sleep(rest).await;
        }
    }

    /// An archive that fails only after a long wait may itself have run out of patience with its validators, so it is asked again.
    async fn ask(&self) -> Result<Outcome> {
        loop {
            let began = Instant::now();
            match self.read_both().await? {
                Some(answer) => return Ok(answer),
                None if began.elapsed() < PATIENCE => return Ok(Outcome::Failed),
                None => {}
            }
        }
    }

    async fn read_both(&self) -> Result<Option<Outcome>> {
        let named = self.follower.polls.borrow().to_name(&self.archive.link_key);
        let Some((credits, undecided)) =
            self.read(&self.credits, Some(&named)).await?.filter(|it| it.0.is_fresh)
        else {
            return Ok(None);
        };
        // This request comes after the archive has shown itself level with the validators, so it need not show that again.
        let Some((mut exceptions, _)) = self.read(&self.exceptions, None).await? else { return Ok(None) };
        exceptions.is_fresh = true;
        if self.follower.health.lock().has_had_all_exceptions(&self.archive) {
            exceptions.whole_since = Timestamp::ZERO;
        }
        Ok(Some(Outcome::Answered(Covered { credits, exceptions }, named, undecided)))
    }

    /// What a feed covers, once all that it lists is on the bank's disks, and what its first page calls undecided. Only with `named` is that
    /// page asked to be fresh.
    async fn read(
        &self,
        pages: &Pages,
        named: Option<&NamedAccounts>,
    ) -> Result<Option<(Coverage, Vec<Undecided>)>> {
        let (bank, mut first) = (&self.follower.bank, None);
        let cursor = bank.cursor(pages.name()).await?;
        let (fresh, accounts) = (named.is_some(), named.cloned().unwrap_or_default());
        let mut query = FeedQuery { cursor, wait_ms: Some(0), ids: true, fresh, accounts, exceptions: None };
        loop {
            let Ok(page) = pages.fetch(&query).await else { return Ok(None) };
            // Ids cost little. But a backlog of exceptions would be verified twice, so that is left to the feed's follower.
            let goes_on = pages.kind == Kind::Credits && query.cursor.as_ref() != Some(&page.cursor);
            let Some(ids) = page.names().ok().filter(|_| goes_on || !page.more) else { return Ok(None) };
            let Checked { page, feed, errors } =
                pages.check(page).await.await.map_err(std::io::Error::other)?;
            if !errors.is_empty() {
                return Ok(None);
            }
            if !(feed.confirmed.is_empty() && feed.void.is_empty()) {
                bank.take_feed(&feed, None).await?;
            }
            self.delivered.until_saved(ids).await?;
            let (is_fresh, undecided) = first.unwrap_or_else(|| (page.fresh, page.undecided.clone()));
            if !page.more {
                return Ok(Some((Coverage { is_fresh, ..page.coverage() }, undecided)));
            }
            first = Some((is_fresh, undecided));
            query = FeedQuery {
                cursor: Some(page.cursor),
                fresh: false,
                accounts: NamedAccounts::default(),
                ..query
            };
        }
    }
}

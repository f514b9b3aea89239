//! Where the bank is in one archive's feed: what it asks for next, and what it makes of each answer.

use tallyline_api::archive::{FeedPage, FeedQuery, MAX_CURSOR_BYTES};
use tallyline_protocol::Timestamp;
use tallyline_service::client::CallError;

/// How long the archive may hold a request while it has nothing new.
const WAIT_MS: u32 = 2000;

/// How a feed stands after an answer.
#[derive(Debug, PartialEq, Eq)]
pub enum Progress {
    /// The next page is ready.
    More,
    /// The archive says that there is more, and has not moved the cursor.
    Stalled,
    /// All that the archive has is taken.
    Ended(Reach),
    /// The archive is catching up or busy, and may yet have more than the others.
    Refused,
    /// The archive is down, or has sent no page.
    Failed,
    /// Some of the page proves nothing. The rest has been taken, and the next page is at this cursor.
    Flawed { next: String, more: bool },
}

/// The stretch of time that a feed has covered, by its archive's word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Reach {
    /// It may lack payments issued at or before this.
    pub horizon: Option<Timestamp>,
    pub caught_up_to: Timestamp,
}

#[derive(Clone)]
pub struct Bookmark {
    cursor: Option<String>,
    /// Until the feed has ended once, a held request would only delay the news that the bank has caught up.
    has_ended: bool,
}

impl Bookmark {
    pub fn new(cursor: Option<String>) -> Self {
        Self { cursor: cursor.filter(|saved| saved.len() <= MAX_CURSOR_BYTES), has_ended: false }
    }

    pub fn query(&self) -> FeedQuery {
        FeedQuery {
            cursor: self.cursor.clone(),
            wait_ms: Some(if self.has_ended { WAIT_MS } else { 0 }),
            ..FeedQuery::default()
        }
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    /// A page has been verified and saved.
    pub fn handle_page(&mut self, page: &FeedPage) -> Progress {
        let progress = self.skip_to(page.cursor.clone(), page.more);
        if page.more {
            progress
        } else {
            Progress::Ended(Reach { horizon: page.horizon, caught_up_to: page.caught_up_to })
        }
    }

    /// Moves past a page with a flaw.
    pub fn skip_to(&mut self, cursor: String, more: bool) -> Progress {
        let has_moved = self.cursor.replace(cursor) != self.cursor;
        self.has_ended |= !more;
        if more && has_moved { Progress::More } else { Progress::Stalled }
    }

    /// No page came.
    pub fn handle_error(&mut self, error: &CallError) -> Progress {
        self.cursor.take_if(|_| error.is_bad_request());
        if matches!(error, CallError::Refused(_)) { Progress::Refused } else { Progress::Failed }
    }
}

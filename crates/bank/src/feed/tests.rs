use std::time::{Duration, Instant};

use tallyline_protocol::Timestamp;
use tallyline_protocol::sample::key;
use tallyline_service::Problem;
use tallyline_service::api::archive::FeedPage;
use tallyline_service::api::client::CallError;
use tallyline_service::api::text::Base64;

use super::bookmark::{Bookmark, Progress};
use super::catch_up::CatchUp;

fn page(cursor: &str, more: bool) -> FeedPage {
    let (extract, proofs) = (Base64(Default::default()), Vec::new());
    FeedPage {
        cursor: cursor.to_owned(),
        more,
        caught_up_to: Timestamp::ZERO,
        horizon: None,
        extract,
        proofs,
    }
}

#[test]
fn requests_are_held_only_once_the_feed_has_ended() {
    let mut bookmark = Bookmark::new(None);
    assert_eq!(bookmark.handle_page(&page("a", true)), Progress::More);
    assert_eq!(bookmark.handle_page(&page("a", true)), Progress::Stalled);
    assert_eq!(bookmark.query().wait_ms, Some(0));
    assert_eq!(bookmark.handle_page(&page("b", false)), Progress::Ended);
    assert_eq!(bookmark.handle_page(&page("c", true)), Progress::More);
    assert!(bookmark.query().wait_ms > Some(0));
}

#[test]
fn only_a_cursor_that_the_archive_cannot_read_is_dropped() {
    let mut bookmark = Bookmark::new(Some("a".to_owned()));
    let busy = CallError::Refused(Problem::unavailable("busy", "later"));
    assert_eq!(bookmark.handle_error(&busy), Progress::Refused);
    assert_eq!(bookmark.handle_error(&CallError::Malformed(String::new())), Progress::Failed);
    assert_eq!(bookmark.query().cursor.as_deref(), Some("a"));
    bookmark.handle_error(&CallError::Refused(Problem::bad_request("malformed", "not a cursor")));
    assert_eq!(bookmark.query().cursor, None);
}

#[test]
fn a_feed_that_never_ends_holds_up_readiness_only_for_a_while() {
    let ([honest, endless], now) = ([0, 1].map(|index| key(1, "archive", index).public()), Instant::now());
    let mut catch_up = CatchUp::new([honest, endless].into_iter());
    catch_up.handle_end(&honest, now);
    assert!(!catch_up.is_done(now));
    assert!(catch_up.is_done(now + Duration::from_secs(60)));
}

use std::time::{Duration, Instant};

use tallyline_protocol::Timestamp;
use tallyline_protocol::sample::key;
use tallyline_service::Problem;
use tallyline_service::api::archive::FeedPage;
use tallyline_service::api::client::CallError;
use tallyline_service::api::text::Base64;

use super::bookmark::{Bookmark, Progress, Reach};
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
        void: Vec::new(),
    }
}

fn reach(horizon: Option<Timestamp>) -> Reach {
    Reach { horizon, caught_up_to: Timestamp::ZERO }
}

#[test]
fn a_whole_feed_hides_no_hole_that_ends_after_it_stopped() {
    let ([gone, holed], now) = ([0, 1].map(|index| key(1, "archive", index).public()), Instant::now());
    let at = |seconds| Timestamp::ZERO + Duration::from_secs(seconds);
    let mut catch_up = CatchUp::new([gone, holed].into_iter());
    catch_up.handle_end(&holed, Reach { horizon: Some(at(530)), caught_up_to: at(600) }, now);
    for (caught_up_to, horizon) in [(at(499), Some(at(530))), (at(500), None)] {
        catch_up.handle_end(&gone, Reach { horizon: None, caught_up_to }, now);
        assert_eq!(catch_up.horizon(), horizon);
    }
}

#[test]
fn requests_are_held_only_once_the_feed_has_ended() {
    let mut bookmark = Bookmark::new(None);
    assert_eq!(bookmark.handle_page(&page("a", true)), Progress::More);
    assert_eq!(bookmark.handle_page(&page("a", true)), Progress::Stalled);
    assert_eq!(bookmark.query().wait_ms, Some(0));
    assert_eq!(bookmark.handle_page(&page("b", false)), Progress::Ended(reach(None)));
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
    catch_up.handle_end(&honest, reach(None), now);
    assert!(!catch_up.is_done(now));
    assert!(catch_up.is_done(now + Duration::from_secs(60)));
}

#[test]
fn after_a_feed_with_a_horizon_an_archive_that_answers_is_waited_for_longer_than_one_that_is_down() {
    let ([holed, other], start) = ([0, 1].map(|index| key(1, "archive", index).public()), Instant::now());
    let at = |seconds| start + Duration::from_secs(seconds);
    let mut catch_up = CatchUp::new([holed, other].into_iter());
    catch_up.handle_end(&holed, reach(Some(Timestamp(7))), at(0));
    [0, 9].into_iter().for_each(|second| catch_up.handle_failure(&other, at(second)));
    assert_eq!([9, 10].map(|second| catch_up.is_done(at(second))), [false, true]);
    catch_up.handle_answer(&other);
    assert_eq!([599, 600].map(|second| catch_up.is_done(at(second))), [false, true]);
    for horizon in [Some(Timestamp(5)), None] {
        catch_up.handle_end(&other, reach(horizon), at(11));
        assert_eq!((catch_up.is_done(at(11)), catch_up.horizon()), (true, horizon));
    }
}

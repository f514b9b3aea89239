use std::time::{Duration, Instant};

use tallyline_api::archive::{FeedPage, KeyPrefix, MAX_NAMED_ACCOUNTS, NamedAccounts, Undecided};
use tallyline_api::text::Base64;
use tallyline_poll::Coverage;
use tallyline_protocol::sample::key;
use tallyline_protocol::{PaymentId, PublicKey, Timestamp};
use tallyline_service::Problem;
use tallyline_service::client::CallError;

use super::bookmark::{Bookmark, Progress, Reach};
use super::catch_up::Kind;
use super::catch_up::{CatchUp, FeedName};
use super::polls::{About, Awaited, Covered, Lack, Outcome, Polls};
use super::provers::Provers;

fn page(cursor: &str, more: bool) -> FeedPage {
    let (extract, proofs) = (Base64(Default::default()), Vec::new());
    FeedPage {
        named: None,
        fresh: false,
        undecided: Vec::new(),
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

    let mut behind_a_proxy = Bookmark::new(Some("a".to_owned()));
    let answer = CallError::Intercepted;
    assert_eq!(behind_a_proxy.handle_error(&answer(reqwest::StatusCode::BAD_GATEWAY)), Progress::Failed);
    assert_eq!(behind_a_proxy.query().cursor.as_deref(), Some("a"));
    behind_a_proxy.handle_error(&answer(reqwest::StatusCode::URI_TOO_LONG));
    assert_eq!(behind_a_proxy.query().cursor, None);
    assert_eq!(Bookmark::new(Some("a".repeat(64 << 10))).query().cursor, None);
}

/// Two archives, of which the first has ended both its feeds with this horizon.
fn after_one_archive(horizon: Option<Timestamp>, now: Instant) -> (CatchUp, [FeedName; 2]) {
    let [first, other] = [0, 1].map(|index| key(1, "archive", index).public());
    let (mut catch_up, kinds) =
        (CatchUp::new([first, other].into_iter(), now), [Kind::Credits, Kind::Exceptions]);
    kinds.into_iter().for_each(|kind| catch_up.handle_end((first, kind), reach(horizon), now));
    (catch_up, kinds.map(|kind| (other, kind)))
}

#[test]
fn a_feed_that_claims_to_be_whole_cancels_no_horizon() {
    let (horizon, now) = (Some(Timestamp(7)), Instant::now());
    let (mut catch_up, liars) = after_one_archive(horizon, now);
    let whole = Reach { horizon: None, caught_up_to: Timestamp(1 << 60) };
    liars.into_iter().for_each(|feed| catch_up.handle_end(feed, whole, now));
    assert_eq!((catch_up.is_done(now), catch_up.horizon()), (true, horizon));
}

#[test]
fn a_feed_that_never_ends_holds_up_readiness_for_ten_seconds_whatever_the_others_lack() {
    for horizon in [None, Some(Timestamp(7))] {
        let start = Instant::now();
        let (mut catch_up, endless) = after_one_archive(horizon, start);
        endless.into_iter().for_each(|feed| catch_up.handle_answer(feed, start));
        let is_done = [9, 10].map(|seconds| catch_up.is_done(start + Duration::from_secs(seconds)));
        assert_eq!(is_done, [false, true]);
    }
}

#[test]
fn an_archive_that_is_down_is_waited_for_only_after_a_feed_with_a_horizon() {
    for horizon in [None, Some(Timestamp(7))] {
        let start = Instant::now();
        let (mut catch_up, down) = after_one_archive(horizon, start);
        down.into_iter().for_each(|feed| catch_up.handle_failure(feed));
        let is_done = [9, 10].map(|seconds| catch_up.is_done(start + Duration::from_secs(seconds)));
        assert_eq!(is_done, [horizon.is_none(), true]);
    }
}

#[test]
fn with_no_feed_ended_a_bank_waits_for_ten_seconds_after_the_last_page_however_the_archives_fail() {
    for has_failed in [false, true] {
        let (start, archive) = (Instant::now(), key(1, "archive", 0).public());
        let (mut catch_up, at) =
            (CatchUp::new([archive].into_iter(), start), |it| start + Duration::from_secs(it));
        for second in (5..=50).step_by(9) {
            assert!(!catch_up.is_done(at(second)));
            catch_up.handle_answer((archive, Kind::Credits), at(second));
        }
        for kind in [Kind::Credits, Kind::Exceptions].into_iter().filter(|_| has_failed) {
            catch_up.handle_failure((archive, kind));
        }
        assert_eq!([59, 60].map(|seconds| catch_up.is_done(at(seconds))), [false, true]);
    }
}

#[test]
fn a_bank_that_has_read_a_majority_of_the_archives_whole_waits_for_no_other() {
    for horizon in [None, Some(Timestamp(7))] {
        let (now, archives) = (Instant::now(), [0, 1, 2].map(|index| key(1, "archive", index).public()));
        let mut catch_up = CatchUp::new(archives.into_iter(), now);
        for (archive, horizon) in [(archives[0], None), (archives[1], horizon)] {
            for kind in [Kind::Credits, Kind::Exceptions] {
                assert!(!catch_up.is_done(now));
                catch_up.handle_end((archive, kind), reach(horizon), now);
            }
        }
        assert_eq!(catch_up.is_done(now), horizon.is_none());
    }
}

#[test]
fn a_prover_is_spare_only_if_another_has_brought_its_payments_first() {
    let provers = Provers::default();
    let first = provers.join_first().unwrap();
    assert!(provers.join_first().is_none() && !first.is_spare(0, 10));
    let mut second = provers.join(vec![PaymentId([1; 32])]);
    assert_eq!([first.is_spare(6, 10), first.is_spare(5, 10), second.is_spare(0, 10)], [false, true, false]);
    second.owed.clear();
    assert!(second.is_spare(0, 10));
    drop((first, second));
    assert!(provers.join_first().is_some());
}

/// An answer whose two feeds have these horizons.
fn answered(credits: Option<u64>, exceptions: Option<u64>) -> Option<Outcome> {
    let feed = |horizon: Option<u64>| Coverage::new(horizon.map(Timestamp), Timestamp(100), true);
    Some(Outcome::Answered(
        Covered { credits: feed(credits), exceptions: feed(exceptions) },
        NamedAccounts::default(),
        Vec::new(),
    ))
}

/// Three archives, after each that has an outcome was asked question 1.
fn polled(outcomes: [&Option<Outcome>; 3]) -> Polls {
    let (mut polls, archives) = (Polls::default(), [0, 1, 2].map(|index| key(1, "archive", index).public()));
    polls.handle_listing(&archives);
    for (archive, outcome) in archives.into_iter().zip(outcomes) {
        outcome.iter().for_each(|outcome| polls.handle_outcome(archive, 1, outcome.clone()));
    }
    polls
}

#[test]
fn a_read_is_exact_once_a_majority_with_whole_feeds_have_answered_and_waits_while_they_may() {
    let (whole, lost, failed) = (&answered(None, None), &answered(Some(7), Some(7)), &Some(Outcome::Failed));
    for (outcomes, lack) in [
        ([whole, whole, &None], Some(Lack::Nothing)),
        ([whole, whole, lost], Some(Lack::Nothing)),
        ([whole, failed, &None], None),
        ([whole, lost, &None], None),
        ([whole, lost, failed], Some(Lack::PaymentsUntil(Timestamp(7)))),
        ([whole, &answered(None, Some(9)), failed], Some(Lack::ReleasesUntil(Timestamp(9)))),
        ([&None, failed, failed], Some(Lack::Anything)),
    ] {
        assert_eq!(polled(outcomes).lack(1, Awaited::Quick), lack, "{outcomes:?}");
    }
    assert_eq!(polled([whole, &None, &None]).lack(1, Awaited::None), Some(Lack::Anything));
}

#[test]
fn no_answer_counts_for_a_later_read_and_no_read_waits_for_silent_archives() {
    let (polls, silent) = (polled([&answered(None, None); 3]), &Some(Outcome::Silent));
    assert_eq!([Awaited::Quick, Awaited::None].map(|it| polls.lack(2, it)), [None, Some(Lack::Anything)]);
    assert_eq!(polled([&Some(Outcome::Failed); 3]).lack(2, Awaited::Quick), None);
    for awaited in [Awaited::Quick, Awaited::SlowToo] {
        assert_eq!(polled([&None, silent, silent]).lack(2, awaited), Some(Lack::Anything));
    }
}

/// One archive, with a read about each of these.
fn reading(reads: impl IntoIterator<Item = About>) -> Polls {
    let mut polls = Polls::default();
    polls.handle_listing(&[key(1, "archive", 0).public()]);
    (1..).zip(reads).for_each(|(read, about)| polls.handle_read(read, about));
    polls
}

fn holder(number: u64) -> PublicKey {
    key(1, "holder", number).public()
}

/// The archive is polled, and has an undecided payment at each of these places, for that holder.
fn answer(polls: &mut Polls, question: u64, run: Option<u64>, open: &[(u64, u64)]) {
    let archive = key(1, "archive", 0).public();
    let named = polls.to_name(&archive);
    let item = |prefix: Option<KeyPrefix>| {
        let places = open.iter().filter(|it| prefix.is_none_or(|asked| asked == (&holder(it.1)).into()));
        let places = Vec::from_iter(places.map(|it| it.0));
        Some(Undecided { prefix, run, oldest: *places.first()?, newest: *places.last()? })
    };
    let subjects = named.0.iter().filter(|_| run.is_some()).copied().map(Some).chain([None]);
    let items = subjects.filter_map(item).collect();
    let covered = Covered { credits: Coverage::ALL, exceptions: Coverage::ALL };
    polls.handle_outcome(archive, question, Outcome::Answered(covered, named, items));
}

#[test]
fn an_undecided_payment_holds_up_only_the_reads_of_its_account_that_came_before_it_was_decided() {
    let [payee, other] = [0, 2].map(|it| About::Account(holder(it)));
    let mut polls = reading([payee, other, About::AllAccounts, About::Orders, payee]);
    let mut after = |question, places: &[u64]| {
        answer(&mut polls, question, Some(1), &Vec::from_iter(places.iter().map(|&it| (it, 0))));
        let lacks = [1, 2, 3, 4, 5].map(|read| polls.lack(read, Awaited::Quick));
        (lacks, polls.lack(1, Awaited::None), polls.wants_another(1))
    };
    let (exact, undecided) = (Some(Lack::Nothing), Some(Lack::Undecided));
    assert_eq!(after(4, &[7]), ([None, exact, None, exact, None], undecided, true));
    assert_eq!(after(5, &[7, 8]), ([None, exact, None, exact, None], undecided, true));
    assert_eq!(after(6, &[8]), ([exact, exact, exact, exact, None], exact, false));
    assert_eq!(after(7, &[9]), ([exact; 5], exact, false));
}

#[test]
fn a_place_counts_only_in_its_run_and_an_earlier_release_speaks_only_of_the_whole_bank() {
    let mut polls = reading([About::Account(holder(0))]);
    for (question, run, open) in [(1, None, (0, 2)), (2, Some(1), (7, 0)), (3, Some(2), (8, 0))] {
        answer(&mut polls, question, run, &[open]);
        assert_eq!(polls.lack(1, Awaited::None), Some(Lack::Undecided));
    }
    answer(&mut polls, 4, Some(2), &[(9, 0)]);
    assert_eq!(polls.lack(1, Awaited::None), Some(Lack::Nothing));

    let old = r#"{"id": "00", "account": "tl1", "issued_at": 7}"#;
    assert_eq!(serde_json::from_str::<Undecided>(old).unwrap(), Undecided::default());
}

#[test]
fn reads_that_are_stuck_keep_no_other_account_from_being_named() {
    let last = MAX_NAMED_ACCOUNTS as u64 + 1;
    let mut polls = reading((1..=last).map(|it| About::Account(holder(it))));
    let stuck = Vec::from_iter((1..last).map(|it| (it, it)));
    for (question, lack) in [(last, Lack::Undecided), (last + 1, Lack::Nothing)] {
        answer(&mut polls, question, Some(1), &stuck);
        assert_eq!([1, last].map(|it| polls.lack(it, Awaited::None)), [Some(Lack::Undecided), Some(lack)]);
    }
}

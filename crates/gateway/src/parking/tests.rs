use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::FutureExt;
use futures_util::future::join_all;
use tokio::sync::Semaphore;
use tokio::task::unconstrained;

use super::window::NARROWEST;
use super::*;
use crate::tests::{CROWD, parking};

/// How many of a long backlog reach the relay at once.
fn width(parking: &Parking) -> usize {
    let reached = AtomicUsize::new(0);
    let reach = || async {
        reached.fetch_add(1, Relaxed);
        pending::<Result<(), Failure>>().await
    };
    let mut requests =
        Vec::from_iter((0..1000).map(|_| Box::pin(parking.admit(CROWD, Kind::Backlog, reach()))));
    requests.iter_mut().for_each(|request| assert!(unconstrained(request).now_or_never().is_none()));
    reached.load(Relaxed)
}

/// A thousand requests that get no answer, oldest first.
fn crowd(parking: &Parking, kind: Kind) -> Vec<impl Future> {
    let mut requests =
        Vec::from_iter((0..1000).map(|_| Box::pin(parking.admit::<()>(CROWD, kind, pending()))));
    requests.iter_mut().for_each(|request| assert!(unconstrained(request).now_or_never().is_none()));
    requests
}

async fn hold<F: Future<Output = Result<(), Failure>>>(
    parking: &Parking,
    ask: impl Fn() -> F,
) -> Result<(), Failure> {
    parking.hold(CROWD, || false, || *parking.standing.borrow() == Standing::HasQuorum, ask).await
}

#[tokio::test]
async fn while_the_threads_are_behind_hedges_are_refused() {
    let (parking, _judged) = parking(8000, Standing::HasQuorum);
    parking.lag.get();
    std::thread::sleep(2 * ROUND);
    let answer =
        |attempt| parking.admit(CROWD, Kind::of(attempt, false), async { Ok(()) }).now_or_never().unwrap();
    assert_eq!(Attempt::ALL.map(answer), [Ok(()), Err(Failure::BUSY), Ok(())]);
}

#[tokio::test(start_paused = true)]
async fn while_answers_come_late_the_backlog_narrows() {
    let (parking, _judged) = parking(80_000, Standing::HasQuorum);
    let (began, at_relay) = (Instant::now(), AtomicUsize::new(0));
    let ask = || async {
        at_relay.fetch_add(1, Relaxed);
        sleep(if began.elapsed() < ROUND { Duration::from_millis(20) } else { 2 * ROUND }).await;
        Ok(_ = at_relay.fetch_sub(1, Relaxed))
    };
    let mut backlog = Box::pin(join_all((0..2000).map(|_| hold(&parking, ask))));
    let mut width_after = async |wait| {
        assert!(timeout(wait, &mut backlog).await.is_err());
        at_relay.load(Relaxed)
    };
    assert!(width_after(ROUND + ROUND / 2).await >= NARROWEST + 9);
    assert_eq!(width_after(4 * ROUND).await, NARROWEST);
}

/// The path takes 20 ms and carries so many at once. More queue, as they do when the threads are behind.
#[tokio::test(start_paused = true)]
async fn the_backlog_fills_the_spare_capacity_and_keeps_no_long_queue() {
    for spare in [20, 200] {
        let (parking, _judged) = parking(80_000, Standing::HasQuorum);
        let (path, longest, began) = (Semaphore::new(spare), Mutex::new(Duration::ZERO), Instant::now());
        let ask = || async {
            let (sent, _place) = (Instant::now(), path.acquire().await);
            sleep(Duration::from_millis(20)).await;
            let mut longest = longest.lock();
            *longest = sent.elapsed().max(*longest);
            Ok(())
        };
        assert!(join_all((0..100 * spare).map(|_| hold(&parking, ask))).await.iter().all(Result::is_ok));
        let (took, longest) = (began.elapsed().as_millis(), longest.lock().as_millis());
        assert!(took < 2500 && longest <= 80, "{took} ms in all, and {longest} ms for one");
        assert_eq!(width(&parking), NARROWEST, "the next backlog starts narrow");
    }
}

#[tokio::test(start_paused = true)]
async fn a_held_payment_costs_nothing_however_long_the_outage_and_goes_on_at_its_end() {
    let ((parking, judged), asked) = (parking(8000, Standing::Outage), AtomicUsize::new(0));
    let ask = || async { Ok(_ = asked.fetch_add(1, Relaxed)) };
    let mut held = Box::pin(hold(&parking, ask));
    assert!(timeout(Duration::from_secs(3600), &mut held).await.is_err());
    assert_eq!(asked.load(Relaxed), 0);
    judged.send_replace(Standing::HasQuorum);
    assert_eq!((held.now_or_never(), asked.load(Relaxed)), (Some(Ok(())), 1));
}

#[tokio::test]
async fn a_gateway_that_finds_itself_cut_off_lets_its_payments_go() {
    let (parking, judged) = parking(8000, Standing::Unsure);
    let mut held = Box::pin(hold(&parking, pending));
    assert_eq!((&mut held).now_or_never(), None);
    assert!(parking.is_shortage(&Failure::NoQuorum, false));
    judged.send_replace(Standing::CutOff);
    assert_eq!(held.await, Err(Failure::NoQuorum));
    assert!(!parking.is_shortage(&Failure::NoQuorum, false));
}

#[tokio::test(start_paused = true)]
async fn those_who_find_no_seat_come_back_at_a_steady_pace_and_never_beyond_the_bound() {
    let (parking, _judged) = parking(8, Standing::Unsure);
    let mut held = Vec::from_iter((0..20_004).map(|_| Box::pin(unconstrained(hold(&parking, pending)))));
    let answers = Vec::from_iter(held.iter_mut().filter_map(|request| request.now_or_never()));
    let expected = [4002, 6002, 30_000].map(|retry_after_ms| Err(Failure::Busy { retry_after_ms }));
    assert_eq!((answers.len(), [0, 1000, 19_999].map(|at| answers[at].clone())), (20_000, expected));
}

#[tokio::test(start_paused = true)]
async fn only_a_large_backlog_is_asked_to_wait_long_and_only_while_it_lasts() {
    let (parking, _judged) = parking(8, Standing::HasQuorum);
    let mut asked = Vec::new();
    for (pause_s, refusals) in [(0, 40), (1, 5000), (1, 400_000), (30, 1)] {
        sleep(Duration::from_secs(pause_s)).await;
        asked.extend((0..refusals).map(|_| parking.send_away(Duration::ZERO)).last());
    }
    assert_eq!(asked, [1000, 10_000, 30_000, 1000].map(|retry_after_ms| Failure::Busy { retry_after_ms }));
}

#[tokio::test]
async fn a_full_backlog_turns_away_only_more_backlog() {
    let (parking, _judged) = parking(8, Standing::HasQuorum);
    let is_refused = |attempt| parking.full(CROWD, Kind::of(attempt, false)).now_or_never().is_some();
    {
        let mut parked = [(); 4].map(|()| Box::pin(parking.full(CROWD, Kind::Backlog)));
        assert!(parked.iter_mut().all(|request| request.now_or_never().is_none()));
        assert_eq!(Attempt::ALL.map(is_refused), [false, false, true]);
    }
    assert!(!is_refused(Attempt::Backlog));
}

#[tokio::test]
async fn expired_payments_take_no_room_from_the_rest_of_the_backlog() {
    let (parking, _judged) = parking(8000, Standing::HasQuorum);
    let _expired = crowd(&parking, Kind::of(Attempt::Backlog, true));
    assert_eq!(width(&parking), NARROWEST);
}

#[tokio::test]
async fn a_request_waits_behind_only_one_window_of_another_address_s() {
    let (parking, _judged) = parking(8000, Standing::HasQuorum);
    let mut addresses = (0..=255).map(|last| IpAddr::from([192, 0, 2, last]));
    let other = addresses.find(|&it| parking.lane_of(it) != parking.lane_of(CROWD)).unwrap();
    let mut crowd = crowd(&parking, Kind::Backlog);
    let mut request = Box::pin(parking.admit(other, Kind::Backlog, async { Ok(()) }));
    assert_eq!((&mut request).now_or_never(), None);
    crowd.drain(..2 * NARROWEST);
    assert_eq!(request.now_or_never(), Some(Ok(())));
}

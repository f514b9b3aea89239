//! When a watch opens each stream, and what it does when one ends.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tallyline_api::archive::MAX_CURSOR_BYTES;
use tallyline_link::Backoff;
use tallyline_protocol::{PROMISED, random};
use tallyline_service::client::CallError;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::Shared;
use super::roles::{Roles, Seat};
use super::stream::{Ending, Stream};
use crate::lines::{SELDOM, pause_after, waits_for_others};

/// How often an archive is read. They take turns, so 60,000 tills make 333 connections a second to each of three.
pub(super) const VISIT_EVERY: Duration = Duration::from_secs(60);
/// A lane that has moved tries its own node again after a time in this range, so that restarts leave the load even.
const AWAY_FOR: Range<Duration> = Duration::from_secs(120)..Duration::from_secs(600);

/// The longest that a lane waits before it connects again, while the other lane's node brings the payments.
const SPARED_FOR: Duration = Duration::from_secs(3);

/// The pauses before a stream that keeps failing is opened again.
#[derive(Default)]
struct Retries {
    backoff: Backoff,
    failing_since: Option<Instant>,
}

impl Retries {
    /// They go on growing, unless the try that `began` then found at once that nobody was there. That costs no server anything.
    async fn wait(&mut self, error: Option<&CallError>, began: Instant) {
        self.backoff.wait().await;
        if !(matches!(error, Some(CallError::Unreachable(it)) if it.is_connect())
            && began.elapsed() < PROMISED)
        {
            sleep(pause_after(*self.failing_since.get_or_insert_with(Instant::now))).await;
        }
    }
}

/// Keeps one archive's readings out of turn ever further apart, since delivery nodes can cause any number of them.
#[derive(Default)]
struct Spacing {
    /// When the last began, and how long after that the next may.
    last: Option<(Instant, Duration)>,
}

impl Spacing {
    /// When a reading may begin that is needed `now`. Two quiet minutes make it prompt again.
    fn book(&mut self, now: Instant) -> Instant {
        let next = match self.last.filter(|&(at, _)| now <= at + SELDOM) {
            Some((at, gap)) => (now.max(at + gap), SELDOM.min(2 * gap)),
            None => (now, Backoff::LONGEST),
        };
        self.last.insert(next).0
    }
}

/// Keeps one lane on a delivery node that answers.
pub(super) async fn follow_nodes(shared: Arc<Shared>, lane: usize) {
    let nodes = shared.audience.nodes(&shared.network);
    let (mut retries, mut cursor) = (Retries::default(), None);
    loop {
        let (rank, began) = (shared.roles.borrow().rank(lane), Instant::now());
        let mut stream = Stream::new(&shared, Seat::Node(lane), &nodes[rank].http, &mut cursor).await;
        let stay = if rank < 2 { Duration::MAX } else { random::within(AWAY_FOR) };
        let error = match timeout(stay, Box::pin(stream.follow())).await {
            Ok(Ok(_)) => continue,
            Ok(Err(error)) => error,
            Err(_) => {
                shared.change(|roles| roles.move_lane(lane, 0));
                cursor = None;
                continue;
            }
        };
        // A stream that had served well is resumed, since only its node can tell whether this device has missed anything.
        if stream.has_answered && began.elapsed() > PROMISED && !matches!(error, CallError::Malformed(_)) {
            retries = Retries::default();
            // Pause for a random time, since all the tills of a node that has died get here at once. A node that ends a stream
            // while it has more is saying that the lead is late, and then there is no time to lose.
            let (pause, mut roles) = (random::within(Duration::ZERO..SPARED_FOR), shared.roles.subscribe());
            drop(timeout(pause, roles.wait_for(|roles| stream.has_more || !roles.can_spare(lane))).await);
        } else if !waits_for_others(&error) {
            shared.change(|roles| roles.move_lane(lane, rank + 1));
            cursor = None;
        }
        retries.wait(Some(&error), began).await;
    }
}

/// Reads one archive to its end at the start and at its turns, and without a break while the delivery nodes are not enough. The
/// watch's `first_visit` is to the account's first archive.
pub(super) async fn follow_archive(
    shared: Arc<Shared>,
    index: usize,
    mut cursor: Option<String>,
    first_visit: Instant,
) {
    cursor.take_if(|saved| saved.len() > MAX_CURSOR_BYTES);
    let (archives, mut roles) = (&shared.network.file().archives, shared.roles.subscribe());
    let mut turn_at = first_visit + VISIT_EVERY * roles.borrow().turn_of(index);
    let mut spacing = Spacing::default();
    // A reading that is owed is tried until it succeeds. One that only had its turn is left to the next.
    let (mut owed_since, mut retries) = (Some(Instant::now()), Retries::default());
    loop {
        let ((summons, floods), began) = (roles.borrow().reasons(), Instant::now());
        let mut stream = Stream::new(&shared, Seat::Archive(index), &archives[index].http, &mut cursor).await;
        let ending = Box::pin(stream.follow()).await;
        let is_held = roles.borrow().holds(index);
        match ending {
            Ok(Ending::NewRole) => continue,
            Ok(Ending::Read { is_whole: true }) => (owed_since, retries) = (None, Retries::default()),
            _ if is_held => {
                if stream.has_answered && began.elapsed() > PROMISED {
                    retries = Retries::default();
                }
                owed_since.get_or_insert(began);
                retries.wait(ending.as_ref().err(), began).await;
                continue;
            }
            _ => {}
        }
        let now = Instant::now();
        while turn_at <= now {
            turn_at += VISIT_EVERY * archives.len() as u32;
        }
        let retry = |since| now + Backoff::LONGEST / 2 + random::within(Duration::ZERO..=now - since);
        let due_at = owed_since.map(retry).map_or(turn_at, |it| it.min(turn_at));
        let is_needed = |roles: &Roles| roles.holds(index) || roles.reasons() != (summons, floods);
        if timeout_at(due_at, roles.wait_for(is_needed)).await.is_ok() {
            owed_since.get_or_insert_with(Instant::now);
            let is_flood = roles.borrow().reasons().1 != floods;
            let opens_at = if is_flood { began + Backoff::LONGEST } else { spacing.book(Instant::now()) };
            sleep_until(opens_at.min(due_at)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nodes_that_keep_summoning_get_ever_fewer_readings() {
        let (mut spacing, began) = (Spacing::default(), Instant::now());
        let mut now = began;
        let seconds = [(); 11].map(|()| {
            now = spacing.book(now);
            (now - began).as_secs()
        });
        assert_eq!(seconds, [0, 0, 1, 3, 7, 15, 31, 63, 127, 247, 367]);
        let later = now + SELDOM + PROMISED;
        assert_eq!([(); 2].map(|()| spacing.book(later)), [later, later + Backoff::LONGEST]);
    }
}

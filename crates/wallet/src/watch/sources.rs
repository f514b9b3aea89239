//! When a watch opens each stream, and what it does when one ends.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tallyline_api::archive::MAX_CURSOR_BYTES;
use tallyline_link::Backoff;
use tallyline_protocol::{PROMISED, random};
use tallyline_service::client::CallError;
use tokio::time::{Instant, sleep, timeout};

use super::Shared;
use super::roles::{Roles, Seat};
use super::stream::{Ending, Stream};

/// How often each archive is read. For 60,000 tills that is 1,000 requests a second.
const VISIT_EVERY: Duration = Duration::from_secs(60);
/// A lane that has moved tries its own node again after a time in this range, so that restarts leave the load even.
const AWAY_FOR: Range<Duration> = Duration::from_secs(120)..Duration::from_secs(600);

/// The longest that a lane waits before it connects again, while the other lane's node brings the payments.
const SPARED_FOR: Duration = Duration::from_secs(3);

/// Keeps one lane on a delivery node that answers.
pub(super) async fn follow_nodes(shared: Arc<Shared>, lane: usize) {
    let nodes = shared.audience.nodes(&shared.network);
    let (mut backoff, mut cursor) = (Backoff::new(), None);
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
            backoff.reset();
            // Pause for a random time, since all the tills of a node that has died get here at once. A node that ends a stream
            // while it has more is saying that the lead is late, and then there is no time to lose.
            let (pause, mut roles) = (random::within(Duration::ZERO..SPARED_FOR), shared.roles.subscribe());
            drop(timeout(pause, roles.wait_for(|roles| stream.has_more || !roles.can_spare(lane))).await);
        } else {
            shared.change(|roles| roles.move_lane(lane, rank + 1));
            cursor = None;
        }
        backoff.wait().await;
    }
}

/// Reads one archive to its end now and then, and without a break while the delivery nodes are not enough.
pub(super) async fn follow_archive(shared: Arc<Shared>, index: usize, mut cursor: Option<String>) {
    cursor.take_if(|saved| saved.len() > MAX_CURSOR_BYTES);
    let (url, mut roles) = (&shared.network.file().archives[index].http, shared.roles.subscribe());
    // Tills that start together must not come back together.
    let (mut rest, mut retry_after, mut backoff) =
        (random::within(PROMISED..VISIT_EVERY), Duration::ZERO, Backoff::new());
    loop {
        let (summons, began) = (roles.borrow().summons, Instant::now());
        let mut stream = Stream::new(&shared, Seat::Archive(index), url, &mut cursor).await;
        let pause = match Box::pin(stream.follow()).await {
            Ok(Ending::NewRole) => continue,
            Ok(Ending::Read { is_whole: true }) => {
                (retry_after, backoff) = (Duration::ZERO, Backoff::new());
                std::mem::replace(&mut rest, VISIT_EVERY)
            }
            Ok(Ending::Read { is_whole: false }) | Err(_) => {
                if stream.has_answered && began.elapsed() > PROMISED {
                    backoff.reset();
                }
                backoff.wait().await;
                retry_after = (2 * retry_after).clamp(Backoff::LONGEST, VISIT_EVERY);
                random::within(Duration::ZERO..retry_after)
            }
        };
        let is_needed = |roles: &Roles| roles.holds(index) || roles.summons != summons;
        drop(timeout(pause, roles.wait_for(is_needed)).await);
        // Keep visits some time apart, since a delivery node can cause any number of summonses.
        if !roles.borrow().holds(index) {
            sleep(Backoff::LONGEST.saturating_sub(began.elapsed())).await;
        }
    }
}

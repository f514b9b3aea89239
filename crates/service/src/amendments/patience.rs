//! How long to wait for a server that is asked for amendments.
//!
//! Callers may have to wait for every server, so one that hangs must cost little. But a new connection takes several round trips, and a long answer
//! on a narrow line takes longer still. So the wait is lengthened only by what a hung server cannot show: its distance, and bytes that arrive.

use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tallyline_link::is_in_reach;
use tallyline_poll::is_majority;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

/// The distance is measured with a connection of its own, so only when the answer has taken this long.
const MEASURE_AFTER: Duration = Duration::from_millis(200);
/// The connection, a handshake that may be repeated, and the request.
const ROUND_TRIPS: u32 = 4;
/// What each byte adds to the wait. Sixteen answers at this pace fill a line of 128 kbit/s.
const TIME_A_BYTE: Duration = Duration::from_millis(1);
/// What a liar can add by sending slowly.
const MOST_FOR_BYTES: Duration = Duration::from_secs(20);

/// The answers to `questions`, in the order in which they come. Once most have answered in whole, the others get as long again as that
/// took, and `patience`. So a few that send slowly hold nobody up, and those on a line like the majority's are still heard.
pub(super) async fn gather<T>(
    questions: Vec<impl Future<Output = T>>,
    is_whole: fn(&T) -> bool,
    patience: Duration,
) -> Vec<T> {
    let (mut open, mut answers, began) = (FuturesUnordered::from_iter(questions), Vec::new(), Instant::now());
    let asked = open.len();
    while !is_majority(answers.iter().filter(|it| is_whole(it)).count(), asked) {
        let Some(answer) = open.next().await else { break };
        answers.push(answer);
    }
    let end = Instant::now() + began.elapsed() + patience;
    while let Ok(Some(answer)) = timeout_at(end, open.next()).await {
        answers.push(answer);
    }
    answers
}

/// The wait for one answer.
pub(super) struct Wait {
    patience: Duration,
    began: Instant,
    /// How many bytes have come, and when the last did.
    received: Mutex<(usize, Instant)>,
}

impl Wait {
    /// A near server that says nothing costs `patience`, and so does one that takes no connection.
    pub(super) fn new(patience: Duration) -> Self {
        let began = Instant::now();
        Self { patience, began, received: Mutex::new((0, began)) }
    }

    pub(super) fn handle_bytes(&self, count: usize) {
        let mut received = self.received.lock();
        *received = (received.0 + count, Instant::now());
    }

    /// The outcome of `asking` the server at `host:port`, unless it stalls.
    pub(super) async fn on<T>(&self, address: &str, asking: impl Future<Output = T>) -> Option<T> {
        // The machine of a server that hangs still takes a connection at once.
        self.on_line(is_in_reach(address), asking).await
    }

    async fn on_line<T>(
        &self,
        call: impl Future<Output = bool>,
        asking: impl Future<Output = T>,
    ) -> Option<T> {
        let stalled = pin!(async {
            sleep(MEASURE_AFTER.min(self.patience)).await;
            let called = Instant::now();
            let is_reached = timeout_at(self.began + self.patience, call).await == Ok(true);
            let round_trip = if is_reached { called.elapsed() } else { Duration::ZERO };
            while Instant::now() < self.deadline(round_trip) {
                sleep_until(self.deadline(round_trip)).await;
            }
        });
        tokio::select! {
            biased;
            outcome = asking => Some(outcome),
            () = stalled => None,
        }
    }

    fn deadline(&self, round_trip: Duration) -> Instant {
        let (bytes, last) = *self.received.lock();
        let earned = TIME_A_BYTE.saturating_mul(bytes.try_into().unwrap_or(u32::MAX)).min(MOST_FOR_BYTES);
        last.min(self.began + earned) + self.patience + round_trip * ROUND_TRIPS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEVER: u64 = 1 << 30;

    /// Whether the answer was taken, and after how many milliseconds. It comes in pieces, each of some bytes after a pause.
    async fn outcome(round_trip_ms: u64, pieces: &[(u64, usize)]) -> (bool, u128) {
        let (wait, after) = (Wait::new(Duration::from_secs(1)), |ms| sleep(Duration::from_millis(ms)));
        let call = async {
            after(round_trip_ms).await;
            true
        };
        let answer = async {
            for &(pause_ms, bytes) in pieces {
                after(pause_ms).await;
                wait.handle_bytes(bytes);
            }
        };
        (wait.on_line(call, answer).await.is_some(), wait.began.elapsed().as_millis())
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_server_is_waited_for_only_until_most_have_answered_in_whole() {
        for (servers, expected) in [
            ([(10, true), (20, true), (40_000, true)], (2, 1040)),
            ([(10, true), (20, true), (900, true)], (3, 900)),
            ([(3000, true), (3000, true), (5000, true)], (3, 5000)),
            ([(10, true), (20, false), (9000, true)], (3, 9000)),
        ] {
            let ask = |(ms, is_whole)| async move {
                sleep(Duration::from_millis(ms)).await;
                is_whole
            };
            let began = Instant::now();
            let answers = gather(servers.map(ask).into(), |&it| it, Duration::from_secs(1)).await;
            assert_eq!((answers.len(), began.elapsed().as_millis()), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_far_or_narrow_line_is_waited_for_and_a_hung_server_is_not() {
        assert_eq!(outcome(350, &[(1050, 100)]).await, (true, 1050));
        assert_eq!(outcome(750, &[(3000, 100)]).await, (true, 3000));
        assert_eq!(outcome(0, &[(500, 1000); 20]).await, (true, 10_000));

        assert_eq!(outcome(0, &[(NEVER, 0)]).await, (false, 1000));
        assert_eq!(outcome(NEVER, &[(NEVER, 0)]).await, (false, 1000));
        assert_eq!(outcome(0, &[(100, 50_000), (NEVER, 0)]).await, (false, 1100));
        assert_eq!(outcome(0, &[(300, 1); 100]).await, (false, 1003));
        assert_eq!(outcome(0, &[(400, 1000); 100]).await, (false, 21_000));
    }
}

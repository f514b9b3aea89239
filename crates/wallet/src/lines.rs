//! The one way in which a wallet or a till calls an archive.
//!
//! Every client asks every archive, and a new connection costs an archive far more than a question does. So an archive that is
//! late must get less from each client, and never more. See journal/wallets/sparing-the-archives.md.
//!
//! - A call goes on when its caller has left. Hanging up would lose the connection, and the next call would begin another.
//! - Only a few calls are out at once, however many callers wait. Each prompt answer makes room for one more.
//! - None begins while one is *overdue*, which it is once its caller's patience has run out.
//! - An overdue call is given up after a random pause, which grows to two minutes. Calls then go singly until one is answered.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::Client;
use tallyline_protocol::{PROMISED, random};
use tallyline_service::client::{self, CallError};
use tokio::sync::{oneshot, watch};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout, timeout_at};

use crate::inquiry::PATIENCE;
use crate::lazy_client::LazyClient;

/// What a till does to an archive out of turn, it does this seldom once it has been doing it for a while. For 60,000 tills that is 500
/// times a second.
pub(crate) const SELDOM: Duration = Duration::from_secs(120);

/// The first call that an archive leaves overdue is given up within this time, since its connection may just have been lost.
const FIRST_PAUSE: Duration = Duration::from_secs(20);

/// How many calls may be out at one archive: at first, and after a run of prompt answers.
const ROOM: RangeInclusive<usize> = 8..=64;

/// One client's calls to each archive.
#[derive(Debug)]
pub(crate) struct Lines {
    http: Arc<LazyClient>,
    /// By the archives' base URLs.
    each: Mutex<BTreeMap<String, Arc<Line>>>,
    calls: Mutex<JoinSet<()>>,
}

#[derive(Debug, Default)]
struct Line {
    /// Callers wait for room in their order.
    queue: tokio::sync::Mutex<()>,
    load: watch::Sender<Load>,
}

#[derive(Debug, Default)]
struct Load {
    /// When each call that is out is overdue.
    out: Vec<Instant>,
    /// How many prompt answers have come in a row, and when the last did.
    run: Option<(usize, Instant)>,
    /// Whether the last call to end was overdue, and got no answer.
    is_silent: bool,
}

/// One call's share of a line.
struct Place {
    line: Arc<Line>,
    overdue_at: Instant,
}

impl Load {
    fn prompt_answers(&self, now: Instant) -> usize {
        self.run.filter(|&(_, at)| now < at + PATIENCE).map_or(0, |(count, _)| count)
    }

    fn has_room(&self, now: Instant) -> bool {
        let room =
            if self.is_silent { 1 } else { (ROOM.start() + self.prompt_answers(now)).min(*ROOM.end()) };
        self.out.len() < room && self.out.iter().all(|&overdue_at| now < overdue_at)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.line.load.send_modify(|Load { out, .. }| {
            out.swap_remove(out.iter().position(|&it| it == self.overdue_at).expect("it was put there"));
        });
    }
}

impl Default for Lines {
    fn default() -> Self {
        Self::over(Arc::new(LazyClient::of(client::patient)))
    }
}

impl Lines {
    fn over(http: Arc<LazyClient>) -> Self {
        Self { http, each: Mutex::default(), calls: Mutex::default() }
    }

    /// Those of another client, which shares only the pool of connections.
    pub fn beside(&self) -> Self {
        Self::over(self.http.clone())
    }

    /// Makes a call, and waits for room and for the answer within `patience`. The call itself should set no time-out.
    pub async fn call<T: Send + 'static, F: Future<Output = Result<T, CallError>> + Send + 'static>(
        &self,
        archive: &str,
        patience: Duration,
        call: impl FnOnce(&Client) -> F,
    ) -> Result<T, CallError> {
        // The archive is not to blame for the time that the client takes to make.
        self.http.try_get().await?;
        timeout(patience, self.call_to_the_end(archive, patience, call))
            .await
            .unwrap_or(Err(CallError::Silent))
    }

    /// The same for a caller that has use for a late answer.
    pub async fn call_to_the_end<
        T: Send + 'static,
        F: Future<Output = Result<T, CallError>> + Send + 'static,
    >(
        &self,
        archive: &str,
        patience: Duration,
        call: impl FnOnce(&Client) -> F,
    ) -> Result<T, CallError> {
        let (http, line) =
            (self.http.try_get().await?, self.each.lock().entry(archive.into()).or_default().clone());
        let queue = line.queue.lock().await;
        drop(line.load.subscribe().wait_for(|load| load.has_room(Instant::now())).await);
        let (began, pause) =
            (Instant::now(), if line.load.borrow().is_silent { SELDOM } else { FIRST_PAUSE });
        let place = Place { line: line.clone(), overdue_at: began + patience.max(PATIENCE) };
        line.load.send_modify(|load| load.out.push(place.overdue_at));
        drop(queue);
        let (call, (reply, answer)) = (Box::pin(call(http)), oneshot::channel());
        let see_through = async move {
            let outcome = timeout_at(place.overdue_at + random::within(pause / 2..pause), call)
                .await
                .unwrap_or(Err(CallError::Silent));
            let (now, is_prompt) = (Instant::now(), began.elapsed() < PROMISED);
            place.line.load.send_modify(|load| {
                load.is_silent = now >= place.overdue_at
                    && matches!(outcome, Err(CallError::Silent | CallError::Unreachable(_)));
                if is_prompt && outcome.is_ok() {
                    load.run = Some((load.prompt_answers(now) + 1, now));
                }
            });
            drop(place);
            let _or_the_caller_has_left = reply.send(outcome);
        };
        {
            let mut calls = self.calls.lock();
            while calls.try_join_next().is_some() {}
            calls.spawn(see_through);
        }
        answer.await.unwrap_or(Err(CallError::Silent))
    }
}

/// A random pause before another try at a server that has been failing `since` then. It grows with that time.
pub(crate) fn pause_after(since: Instant) -> Duration {
    random::within(Duration::ZERO..=since.elapsed().min(FIRST_PAUSE) / 2)
}

/// Whether a delivery node refuses only because it waits for the archives, so that going to those would be of no use.
pub(crate) fn waits_for_others(error: &CallError) -> bool {
    matches!(error, CallError::Refused(problem) if problem.extensions.contains_key("waits_for"))
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    /// When each call began, if `callers` keep calling for ten minutes, and each answer `takes` so long.
    async fn calls(callers: usize, takes: Duration) -> Vec<Duration> {
        let (lines, calls) = (Lines::default(), Mutex::new(Vec::new()));
        lines.http.get().await;
        let began = Instant::now();
        let call = |_: &Client| {
            calls.lock().push(began.elapsed());
            async move {
                sleep(takes).await;
                Ok(())
            }
        };
        let keep_calling = async |_| loop {
            _ = lines.call("archive", PROMISED, call).await;
        };
        _ = timeout(5 * SELDOM, join_all((0..callers).map(keep_calling))).await;
        calls.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_archive_gets_a_call_a_minute_at_most_however_many_wait() {
        for (callers, at_first) in [(1, 3), (100, *ROOM.start())] {
            let calls = calls(callers, 10 * SELDOM).await;
            let (first, later) = calls.split_at(at_first);
            assert!(first.iter().all(|&it| it < PATIENCE) && later[0] >= FIRST_PAUSE / 2, "{calls:?}");
            assert!(
                later.len() >= 4 && later.is_sorted_by(|&one, &next| one + SELDOM / 2 <= next),
                "{calls:?}"
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_prompt_answers_make_room_for_more_calls() {
        for (takes, room) in
            [(PROMISED / 2, ROOM.end()), (2 * PROMISED, ROOM.start()), (5 * PROMISED, ROOM.start())]
        {
            let calls = calls(100, takes).await;
            let out_after = |index: usize| calls[index..].partition_point(|&it| it < calls[index] + takes);
            assert_eq!((0..calls.len()).map(out_after).max(), Some(*room), "{takes:?}");
        }
    }
}

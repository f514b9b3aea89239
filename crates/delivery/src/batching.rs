//! Gathering many tills' questions into few requests to the archives.
//!
//! What a node costs an archive must not grow when that archive is late, or a moment's lateness would keep itself going. So a late
//! answer is waited for, which keeps its connection, and the later the archives are, the rarer and fuller the batches get. However
//! often tills ask, an archive has at most [`MAX_OPEN`] of a node's requests on each topic.

use std::collections::{HashMap, VecDeque};
use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyline_passes::Passes;
use tallyline_protocol::{Network, PROMISED};
use tallyline_service::amendments::Amendments;
use tallyline_service::client;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, sleep, timeout_at};

use crate::metrics::Metrics;

/// How long an archive's answer is waited for. An open stream's pass is judged again this long before it would lapse.
pub(crate) const PATIENCE: Duration = PROMISED.saturating_mul(10);
/// The pause after a batch that was not full, for each batch that is undecided.
const BETWEEN_BATCHES: Duration = PROMISED.checked_div(50).expect("it is not by zero");
/// The pauses after so many batches add up to [`PATIENCE`], so one that is not full never waits for room.
const MAX_OPEN: usize = 32;
/// About 20 MB of statements.
const MAX_KEPT: usize = 1 << 15;

/// One kind of question that an archive answers in batches.
pub(crate) trait Topic: 'static {
    /// The route that takes a list of questions, and gives a word for each.
    const PATH: &str;
    /// The most questions in one request, and the most bytes in one word.
    const MOST: usize;
    const WORD_BYTES: usize;

    type Question: Clone + Eq + Hash + Serialize + Send + Sync;
    /// What one archive says.
    type Word: Clone + DeserializeOwned + Send;
    /// What stands for the word of an archive that has failed.
    const NO_WORD: Self::Word;
    type Answer: Clone + Send + Sync;

    /// Whether a word is one that the archive of this rank can have given. Any other counts as [`Self::NO_WORD`].
    fn holds(_: &Network, _rank: usize, _: &Self::Question, _: &Self::Word) -> bool {
        true
    }

    /// The answer, unless the archives that have yet to speak could change it. There must be one once all have spoken.
    fn decide(words: &[Option<Self::Word>]) -> Option<Self::Answer>;

    /// Whether the answer is of use to whoever asks the same next. If it `is_awaited`, somebody is getting it now.
    fn keeps(answer: &Self::Answer, is_awaited: bool) -> bool;
}

/// What it takes to ask the archives.
#[derive(Clone)]
pub(crate) struct Caller {
    pub amendments: Amendments,
    pub http: reqwest::Client,
    /// The node's own.
    pub passes: Passes,
    pub metrics: Arc<Metrics>,
}

pub(crate) struct Batches<T: Topic> {
    caller: Caller,
    unsent: Mutex<Unsent<T>>,
    asked: Notify,
    kept: Mutex<HashMap<T::Question, T::Answer>>,
    /// The room for open requests at each archive, by its URL.
    rooms: Mutex<HashMap<String, Arc<Semaphore>>>,
}

type Reply<T> = watch::Sender<Option<<T as Topic>::Answer>>;

struct Unsent<T: Topic> {
    order: VecDeque<T::Question>,
    replies: HashMap<T::Question, Reply<T>>,
}

impl<T: Topic> Batches<T> {
    pub fn start(caller: Caller) -> Arc<Self> {
        let unsent = Mutex::new(Unsent { order: VecDeque::new(), replies: HashMap::new() });
        let (asked, kept, rooms) = Default::default();
        let batches = Arc::new(Self { caller, unsent, asked, kept, rooms });
        tokio::spawn(batches.clone().keep_sending());
        batches
    }

    /// All who ask the same before it is sent share one question. So an answer is never older than the call that gets it.
    pub async fn ask(&self, question: T::Question) -> T::Answer {
        let mut answer = {
            let Unsent { order, replies } = &mut *self.unsent.lock();
            let line_up = |question: &T::Question| {
                order.push_back(question.clone());
                watch::Sender::new(None)
            };
            replies.entry(question).or_insert_with_key(line_up).subscribe()
        };
        self.asked.notify_one();
        let answer = answer.wait_for(Option::is_some).await.ok().and_then(|it| it.clone());
        answer.unwrap_or_else(|| T::decide(&[Some(T::NO_WORD)]).expect("all have spoken"))
    }

    /// The last answer to this question, if the topic [keeps](Topic::keeps) it.
    pub fn kept(&self, question: &T::Question) -> Option<T::Answer> {
        self.kept.lock().get(question).cloned()
    }

    async fn keep_sending(self: Arc<Self>) {
        let undecided = Arc::new(Semaphore::new(MAX_OPEN));
        loop {
            let Ok(place) = undecided.clone().acquire_owned().await else { return };
            let batch = self.next_batch();
            if batch.is_empty() {
                drop(place);
                self.asked.notified().await;
                continue;
            }
            let (is_full, open) = (batch.len() == T::MOST, MAX_OPEN - undecided.available_permits());
            tokio::spawn(self.clone().send(batch, place));
            if !is_full {
                sleep(BETWEEN_BATCHES * open as u32).await;
            }
        }
    }

    /// It leaves out what nobody waits for any more.
    fn next_batch(&self) -> Vec<(T::Question, Reply<T>)> {
        let Unsent { order, replies } = &mut *self.unsent.lock();
        let lined_up = std::iter::from_fn(|| replies.remove_entry(&order.pop_front()?));
        lined_up.filter(|(_, reply)| !reply.is_closed()).take(T::MOST).collect()
    }

    /// Asks every archive at once, so that a dead one costs no time. The slowest one's answer is read too, to keep its connection.
    async fn send(self: Arc<Self>, batch: Vec<(T::Question, Reply<T>)>, place: OwnedSemaphorePermit) {
        let (network, began) = (self.caller.amendments.network(), Instant::now());
        let (archives, metrics) = (&network.file().archives, &self.caller.metrics);
        let questions = Vec::from_iter(batch.iter().map(|(question, _)| question));
        let (is_decided, mut answers) = (watch::Sender::new(false), FuturesUnordered::new());
        for (rank, archive) in archives.iter().enumerate() {
            let call = timeout_at(began + PATIENCE, self.call(&archive.http, &questions, &is_decided));
            answers.push(async move { (rank, call.await.ok().flatten()) });
        }
        let mut hearings = Vec::from_iter((0..batch.len()).map(|index| (index, vec![None; archives.len()])));
        let mut place = Some(place);
        while let Some((rank, said)) = answers.next().await {
            metrics.archive_silences.inc_by((said.is_none() && !hearings.is_empty()).into());
            let said = said.unwrap_or_default();
            hearings.retain_mut(|(index, words)| {
                let (question, reply) = &batch[*index];
                let word = said.get(*index).filter(|word| T::holds(&network, rank, question, word));
                words[rank] = Some(word.cloned().unwrap_or(T::NO_WORD));
                T::decide(words).map(|answer| self.hand_out(question, reply, answer)).is_none()
            });
            if place.take_if(|_| hearings.is_empty()).is_some() {
                metrics.ask.observe(began.elapsed().as_secs_f64());
                is_decided.send_replace(true);
            }
        }
    }

    /// An archive that has no room until the others have decided the batch is spared it.
    async fn call(
        &self,
        archive: &str,
        questions: &[&T::Question],
        is_decided: &watch::Sender<bool>,
    ) -> Option<Vec<T::Word>> {
        let Caller { http, passes, metrics, .. } = &self.caller;
        let new_room = || Arc::new(Semaphore::new(MAX_OPEN));
        let room = self.rooms.lock().entry(archive.to_owned()).or_insert_with(new_room).clone();
        let mut is_decided = is_decided.subscribe();
        let _place = tokio::select! {
            biased;
            place = room.acquire() => place,
            _ = is_decided.wait_for(|&it| it) => return None,
        };
        metrics.archive_requests.inc();
        metrics.archive_questions.inc_by(questions.len() as u64);
        let answer = passes.open(http.post(format!("{archive}{}", T::PATH)).json(questions)).await.ok()?;
        client::read(answer, T::WORD_BYTES * T::MOST).await.ok()
    }

    fn hand_out(&self, question: &T::Question, reply: &Reply<T>, answer: T::Answer) {
        let mut kept = self.kept.lock();
        if !T::keeps(&answer, !reply.is_closed()) {
            kept.remove(question);
        } else {
            if kept.len() >= MAX_KEPT {
                kept.clear();
            }
            kept.insert(question.clone(), answer.clone());
        }
        reply.send_replace(Some(answer));
    }
}

#[cfg(test)]
mod tests {
    use axum::Json;
    use futures_util::FutureExt;
    use futures_util::future::join_all;
    use tallyline_protocol::sample::Sample;
    use tokio::sync::{mpsc, oneshot};

    use super::*;

    /// One archive's word is the answer.
    struct Numbers;

    impl Topic for Numbers {
        const PATH: &str = "/numbers";
        const MOST: usize = 2;
        const WORD_BYTES: usize = 16;
        const NO_WORD: u32 = 0;

        type Question = u32;
        type Word = u32;
        type Answer = u32;

        fn holds(_: &Network, _: usize, _: &u32, word: &u32) -> bool {
            *word != u32::MAX
        }

        fn decide(words: &[Option<u32>]) -> Option<u32> {
            words.iter().flatten().next().copied()
        }

        fn keeps(_: &u32, is_awaited: bool) -> bool {
            !is_awaited
        }
    }

    /// The questions that an archive has got, and how the test answers them.
    type Inbox = mpsc::UnboundedReceiver<(Vec<u32>, oneshot::Sender<Vec<u32>>)>;

    async fn start<const N: usize>() -> (Arc<Batches<Numbers>>, [Inbox; N]) {
        let mut file = Sample::new(1, 6).with_archives(N as u64).network.file().clone();
        let mut inboxes = Vec::new();
        for archive in &mut file.archives {
            let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
            archive.http = format!("http://{}", listener.local_addr().unwrap());
            let (tell, inbox) = mpsc::unbounded_channel();
            let answer = axum::routing::post(async move |Json(questions): Json<Vec<u32>>| {
                let (reply, words) = oneshot::channel();
                _ = tell.send((questions, reply));
                Json(words.await.unwrap_or_default())
            });
            tokio::spawn(axum::serve(listener, axum::Router::new().route("/numbers", answer)).into_future());
            inboxes.push(inbox);
        }
        let amendments = Amendments::new(Arc::new(Network::new(file).unwrap()));
        let (http, metrics) = (client::patient().unwrap(), Metrics::new().into());
        (
            Batches::start(Caller { amendments, http, passes: Passes::NONE, metrics }),
            inboxes.try_into().unwrap(),
        )
    }

    /// Time stands still while this lives, unless the test moves it, so no patience ends however slow the machine is.
    fn stop_the_clock() -> oneshot::Sender<()> {
        let (guard, dropped) = oneshot::channel::<()>();
        tokio::task::spawn_blocking(|| dropped.blocking_recv());
        guard
    }

    fn ask(batches: &Arc<Batches<Numbers>>, question: u32) -> tokio::task::JoinHandle<u32> {
        let batches = batches.clone();
        tokio::spawn(async move { batches.ask(question).await })
    }

    #[tokio::test(start_paused = true)]
    async fn a_word_that_does_not_hold_counts_as_none() {
        let (_clock, (batches, [mut inbox])) = (stop_the_clock(), start().await);
        let answer = ask(&batches, 1);
        inbox.recv().await.unwrap().1.send(vec![u32::MAX]).unwrap();
        assert_eq!(answer.await.unwrap(), Numbers::NO_WORD);
    }

    #[tokio::test(start_paused = true)]
    async fn a_late_answer_is_used_and_kept_but_does_not_answer_a_later_question() {
        let (_clock, (batches, [mut inbox])) = (stop_the_clock(), start().await);
        let (crowd, leaver) = (join_all((0..100).map(|_| ask(&batches, 1))), ask(&batches, 2));
        let (questions, reply) = inbox.recv().await.unwrap();
        assert_eq!(questions, [1, 2]);
        leaver.abort();
        let later = ask(&batches, 1);
        tokio::time::advance(9 * PROMISED).await;
        let (questions, later_reply) = inbox.recv().await.unwrap();
        assert_eq!(questions, [1]);
        reply.send(vec![10, 20]).unwrap();
        assert!(crowd.await.into_iter().all(|it| it.unwrap() == 10));
        assert_eq!((batches.kept(&1), batches.kept(&2)), (None, Some(20)));
        later_reply.send(vec![11]).unwrap();
        assert_eq!(later.await.unwrap(), 11);
    }

    #[tokio::test(start_paused = true)]
    async fn an_archive_that_hangs_gets_only_so_many_requests_however_often_tills_ask() {
        let (_clock, (batches, [mut inbox, _hung])) = (stop_the_clock(), start().await);
        let (count, metrics) = (4 * MAX_OPEN, &batches.caller.metrics);
        let asked = join_all((1..=2 * count as u32).map(|question| ask(&batches, question)));
        let mut open = Vec::new();
        while open.len() < MAX_OPEN {
            open.push(inbox.recv().await.unwrap());
        }
        assert_eq!(metrics.archive_requests.get(), 2 * MAX_OPEN as u64);
        assert!(batches.ask(0).now_or_never().is_none());
        for _ in 0..count {
            let (questions, reply) = if let Some(it) = open.pop() { it } else { inbox.recv().await.unwrap() };
            reply.send(questions).unwrap();
        }
        assert!(asked.await.into_iter().map(Result::unwrap).eq(1..=2 * count as u32));
        assert_eq!(metrics.archive_requests.get(), (count + MAX_OPEN) as u64);
    }
}

//! The task behind a wallet: it saves what its state has decided, and only then acts on it.
//!
//! Whatever is decided during one write goes into the next, so many payments share one fsync.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use parking_lot::Mutex;
use tallyline_protocol::{Network, PaymentId, Range, Retry, Timestamp};
use tallyline_service::{Clock, SystemClock};
use tallyline_store::{Log, LogReader};
use tokio::sync::{Notify, oneshot, watch};
use tokio::task::{JoinSet, spawn_blocking};

use super::storage;
use crate::history::Answer;
use crate::inquiry::Inquirer;
use crate::tracker::{Step, Tracker};
use crate::{
    Courier, Deliveries, Delivery, Entry, Fate, Grounds, Outcome, Paid, SavedVotes, Submission, WalletState,
};

/// Is told how a payment ended, which for a released cancel is with no proof.
type Waiter = oneshot::Sender<Option<Fate>>;

/// What a wallet's handles and its driver share.
#[derive(Debug)]
pub(super) struct Shared {
    pub network: Arc<Network>,
    pub folder: PathBuf,
    pub inquirer: Arc<Inquirer>,
    pub state: Mutex<WalletState>,
    /// Who waits for each payment's end; `None` once the driver has stopped. Locked after the state.
    pub waiting: Mutex<Option<HashMap<PaymentId, Vec<Waiter>>>>,
    /// Open payments to take up, though the driver has not just saved them. Locked after the state.
    pub resumed: Mutex<Vec<PaymentId>>,
    pub changed: Notify,
}

pub(super) struct Driver {
    shared: Arc<Shared>,
    courier: Courier,
    deliveries: Deliveries,
    /// How many entries are durable.
    saved: watch::Sender<u64>,
    tracker: Tracker,
    inquiries: JoinSet<(PaymentId, Answer)>,
    /// At most one task, which hands votes to the bank.
    handing: JoinSet<()>,
    started: Instant,
}

impl Driver {
    pub fn new(
        shared: Arc<Shared>,
        (courier, deliveries): (Courier, Deliveries),
        saved: watch::Sender<u64>,
    ) -> Self {
        let (tracker, inquiries, handing) = (Tracker::default(), JoinSet::new(), JoinSet::new());
        Self { shared, courier, deliveries, saved, tracker, inquiries, handing, started: Instant::now() }
    }

    pub async fn run(mut self, log: Log) {
        let Err(error) = self.keep(log).await;
        tracing::error!(%error, "the wallet has stopped");
        self.shared.waiting.lock().take();
    }

    async fn keep(&mut self, mut log: Log) -> Result<std::convert::Infallible, tallyline_store::Error> {
        loop {
            // Taken together, so that every payment resumed, and every vote for the bank, is durable after this write.
            let (unsaved, resumed, votes) = {
                let mut state = self.shared.state.lock();
                let votes = if self.handing.is_empty() { state.poll_votes_for_bank() } else { Vec::new() };
                (state.poll_unsaved(), std::mem::take(&mut *self.shared.resumed.lock()), votes)
            };
            if !unsaved.is_empty() {
                let (folder, network) = (self.shared.folder.clone(), self.shared.network.clone());
                // A crash here loses only payments that nobody has seen, and proofs that can be had again.
                let write =
                    move || storage::save(&mut log, &folder, &network, &unsaved).map(|()| (log, unsaved));
                let saved;
                (log, saved) = spawn_blocking(write).await.map_err(std::io::Error::other)??;
                self.saved.send_replace(log.next());
                saved.into_iter().for_each(|(entry, grounds)| self.act_on(entry, grounds));
            }
            for id in resumed {
                self.tracker.handle_saved(self.uptime(), &self.shared.state.lock(), id);
            }
            if !votes.is_empty() {
                self.handing.spawn(hand_to_bank(self.shared.clone(), log.reader(), votes));
            }
            self.take_steps();
            self.wait().await;
        }
    }

    fn act_on(&mut self, entry: Entry, grounds: Option<Grounds>) {
        let fate = if let Some(Grounds::Fate(fate)) = grounds { Some(fate) } else { None };
        match (entry, fate) {
            (Entry::Added(payment) | Entry::Adopted(payment), _) => {
                let id = payment.id(&self.shared.network);
                self.tracker.handle_saved(self.uptime(), &self.shared.state.lock(), id);
            }
            (Entry::Confirmed(id, _) | Entry::Dead(id, _) | Entry::Released(id, _), fate) => {
                self.tracker.handle_settled(id);
                let waiting = self.shared.waiting.lock().as_mut().and_then(|waiting| waiting.remove(&id));
                waiting.into_iter().flatten().for_each(|waiter| _ = waiter.send(fate.clone()));
            }
            _ => {}
        }
    }

    fn take_steps(&mut self) {
        let steps = self.tracker.poll_steps(self.uptime(), &self.shared.state.lock());
        let mut sends = Vec::new();
        for step in steps {
            match step {
                Step::Send(payment) => sends.push(Submission::from(payment)),
                Step::Withdraw(id) => self.courier.withdraw(id),
                Step::Inquire(question) => {
                    let inquirer = self.shared.inquirer.clone();
                    self.inquiries.spawn(async move { (question.id, inquirer.inquire(question).await) });
                }
            }
        }
        self.courier.submit(sends).expect("a wallet's courier has no limit of its own");
    }

    async fn wait(&mut self) {
        let timeout = self.tracker.poll_timeout().map_or(Duration::MAX, |due| due.since(self.uptime()));
        tokio::select! {
            () = self.shared.changed.notified() => {}
            () = tokio::time::sleep(timeout) => {}
            Some(news) = self.deliveries.next() => self.take_news(news),
            Some(Ok((id, answer))) = self.inquiries.join_next() => self.take_answer(id, answer),
            Some(_) = self.handing.join_next() => {}
        }
        while let Some(Some(news)) = self.deliveries.next().now_or_never() {
            self.take_news(news);
        }
    }

    fn take_news(&mut self, news: Vec<Delivery>) {
        for Delivery { outcome, .. } in news {
            match outcome {
                Outcome::Confirmed(confirmed) => {
                    let receipt = confirmed.receipt(&self.shared.network);
                    let paid = Paid { receipt, confirmation: confirmed.confirmation() };
                    self.shared.state.lock().handle_fate(SystemClock.now(), Fate::Paid(paid));
                }
                Outcome::Holes { route, holes } => self.resend(route, &holes),
                // A wallet holds only valid payments, and its courier does not stop on "overlaps".
                Outcome::Invalid(_) | Outcome::Overlaps | Outcome::Dead(_) | Outcome::Contested => {}
            }
        }
    }

    fn take_answer(&mut self, id: PaymentId, answer: Answer) {
        let Answer { fate, votes, is_contested, released_by_bank } = answer;
        let (mut state, now) = (self.shared.state.lock(), SystemClock.now());
        fate.into_iter().for_each(|fate| state.handle_fate(now, fate));
        votes.iter().for_each(|votes| state.handle_votes(now, votes));
        released_by_bank.into_iter().for_each(|total| state.handle_released_by_bank(now, total));
        is_contested.into_iter().for_each(|is_contested| state.handle_contested(id, is_contested));
        self.tracker.handle_inquired(self.uptime(), &state, id);
    }

    fn resend(&mut self, route: usize, holes: &[Range]) {
        let payments = self.tracker.fill(self.uptime(), &self.shared.state.lock(), holes);
        if !payments.is_empty() {
            self.courier.resend(route, payments);
        }
    }

    fn uptime(&self) -> Timestamp {
        Timestamp::ZERO + self.started.elapsed()
    }
}

/// It stops once the bank has caught up, or cannot answer. Whoever waits for the money asks the bank again, and so brings more.
async fn hand_to_bank(shared: Arc<Shared>, log: LogReader, votes: Vec<SavedVotes>) {
    let expected = u128::from(shared.state.lock().released().0);
    for saved in votes {
        let answer = match storage::void_votes(&log, &shared.network, saved) {
            Ok(votes) => shared.inquirer.hand_to_bank(&votes).await,
            Err(error) => Err(error.into()),
        };
        match answer {
            Ok(released) if released < expected => {}
            Err(error) if error.retry() == Retry::No => {
                tracing::warn!(%error, "the bank cannot count saved votes")
            }
            _ => return,
        }
    }
}

//! Showing that the archive has seen every payment that was confirmed before a question came. No clock is involved.
//!
//! A record that arrives after the question may have been on its way for any time. So the archive asks each validator where its
//! log ends, and waits until it holds 2β + 1 logs that far. A validator publishes a record before it shows anyone a vote in it, and
//! so many logs include an honest voter's of any receipt.
//!
//! Each call is a greeting on a link of its own, since the follower's may have a backlog. Questions that come together share it.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tallyline_link::connect;
use tallyline_protocol::wire::{FromValidator, Greeting, ToValidator};
use tallyline_protocol::{Network, Quorum, SecretKey, Sequence, ValidatorIndex, ValidatorSet};
use tallyline_service::amendments::Amendments;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::completeness::logs_that_see_all;
use crate::store::Store;

const CALL_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_WELCOME_BYTES: usize = 1024;
/// All the validators together are called no more often than this, however many clients ask.
const BETWEEN_CALLS: Duration = Duration::from_millis(2);
const POLL: Duration = Duration::from_millis(10);

pub(crate) struct RollCall {
    quorum: Quorum,
    /// How many questions have come.
    questions: watch::Sender<u64>,
    /// Each validator's last.
    calls: Mutex<Vec<Call>>,
}

#[derive(Clone, Copy, Default)]
struct Call {
    /// How many questions had come when it began.
    questions: u64,
    /// Where the validator said that its log ended, if it answered.
    end: Option<Sequence>,
}

impl RollCall {
    pub fn new(quorum: Quorum) -> Self {
        let calls = Mutex::new(vec![Call::default(); quorum.validators()]);
        Self { quorum, questions: watch::Sender::new(0), calls }
    }

    /// Whether a read that begins after this returns sees every payment that was confirmed before it was called.
    pub async fn catch_up(&self, store: &Store, patience: Duration) -> bool {
        let needed = logs_that_see_all(self.quorum);
        self.catch_up_until(store, |level| level.len() >= needed, patience).await.is_some()
    }

    /// Waits until the logs with which the archive is level are `enough`, and returns the other logs.
    pub async fn catch_up_until(
        &self,
        store: &Store,
        enough: impl Fn(ValidatorSet) -> bool,
        patience: Duration,
    ) -> Option<ValidatorSet> {
        let held = || store.summary.read().validators.iter().map(|log| log.next()).collect();
        self.hold_logs(enough, held, patience).await
    }

    /// Waits until the archive's [open payments](crate::undecided) are level with a whole quorum of the logs, and returns the other logs.
    pub async fn catch_up_with_a_quorum(&self, store: &Store, patience: Duration) -> Option<ValidatorSet> {
        let is_a_quorum = |level: ValidatorSet| level.len() >= self.quorum.size();
        self.hold_logs(is_a_quorum, || store.open_payments.lock().next.clone(), patience).await
    }

    /// `held` says how far each log is held. Returns the logs that are not level.
    async fn hold_logs(
        &self,
        enough: impl Fn(ValidatorSet) -> bool,
        held: impl Fn() -> Vec<Sequence>,
        patience: Duration,
    ) -> Option<ValidatorSet> {
        self.questions.send_modify(|count| *count += 1);
        let (question, began) = (*self.questions.borrow(), Instant::now());
        let mut ends = vec![None; self.quorum.validators()];
        while began.elapsed() < patience {
            sleep(POLL).await;
            let (calls, mut level, mut away) =
                (self.calls.lock().clone(), ValidatorSet::default(), ValidatorSet::default());
            for (((call, end), next), index) in calls.iter().zip(&mut ends).zip(held()).zip(0..) {
                if call.questions >= question {
                    *end = end.or(call.end);
                    if end.is_none() {
                        away.insert(ValidatorIndex(index));
                    }
                    if end.is_some_and(|end| end <= next) {
                        level.insert(ValidatorIndex(index));
                    }
                }
            }
            let all = ValidatorSet::all(self.quorum);
            if enough(level) || !enough(all - away) {
                return enough(level).then(|| all - level);
            }
        }
        None
    }

    /// Calls the validators whenever a question has come.
    pub async fn run(&self, amendments: &Amendments, identity: &SecretKey) {
        let keep_calling = async |validator: ValidatorIndex| {
            let (mut asked, mut questions) = (self.questions.subscribe(), 0);
            while let Ok(count) = asked.wait_for(|&count| count > questions).await.map(|count| *count) {
                questions = count;
                let end = timeout(CALL_TIMEOUT, end_of_log(&amendments.network(), validator, identity)).await;
                self.calls.lock()[validator.as_usize()] = Call { questions, end: end.ok().flatten() };
                sleep(BETWEEN_CALLS * self.quorum.validators() as u32).await;
            }
        };
        join_all(amendments.network().validators().map(|(validator, _)| keep_calling(validator))).await;
    }
}

async fn end_of_log(network: &Network, validator: ValidatorIndex, identity: &SecretKey) -> Option<Sequence> {
    let info = network.validator(validator)?;
    let link = connect(&info.address, &info.link_key, Some(identity), MAX_WELCOME_BYTES).await.ok()?;
    let (mut answers, mut questions) = link.split();
    questions.send(&ToValidator::Greeting(Box::new(Greeting::to_read(network.id())))).await.ok()?;
    let FromValidator::Welcome { next, .. } = answers.next().await.ok()? else { return None };
    Some(next)
}

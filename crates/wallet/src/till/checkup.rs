//! A till's one question to its bank. The answer says whether the account is closed, and whether the nodes have changed.
//!
//! A closed shop can pay nothing back, so it must open no more sales. A node that has been removed may go on answering.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tallyline_protocol::Account;
use tallyline_service::client::CallError;
use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use crate::{Error, Inquirer};

const ASK_EVERY: Duration = Duration::from_secs(60);
/// For so long the bank's word that the account is open counts for new sales.
const TRUSTED_FOR: Duration = Duration::from_secs(5);
/// A till sells while its bank is down, so it waits no longer, and not at all if the last question failed.
const WAIT: Duration = Duration::from_secs(2);

pub(super) struct Checkup {
    inquirer: Arc<Inquirer>,
    account: Account,
    word: watch::Sender<Word>,
    question: Mutex<Option<(Instant, AbortOnDropHandle<()>)>>,
}

/// What the questions have come to.
#[derive(Clone, Copy, Default)]
struct Word {
    /// That is for good.
    is_closed: bool,
    /// When the latest that has ended was asked.
    asked_at: Option<Instant>,
    has_failed: bool,
}

impl Checkup {
    /// It `is_closed` if the bank has said so before.
    pub fn new(inquirer: Arc<Inquirer>, account: Account, is_closed: bool) -> Self {
        let word = watch::Sender::new(Word { is_closed, ..Word::default() });
        Self { inquirer, account, word, question: Mutex::default() }
    }

    /// Whether the bank has said that the account is closed. It is asked, unless it has just been.
    pub async fn is_closed(&self) -> bool {
        let asked_at = match &mut *self.question.lock() {
            Some((asked_at, _)) if asked_at.elapsed() < TRUSTED_FOR => *asked_at,
            question => {
                let now = Instant::now();
                question.insert((now, AbortOnDropHandle::new(tokio::spawn(self.ask(now, false))))).0
            }
        };
        let mut word = self.word.subscribe();
        let will_do = |it: &Word| it.is_closed || it.has_failed || it.asked_at >= Some(asked_at);
        drop(timeout_at(asked_at + WAIT, word.wait_for(will_do)).await);
        self.word.borrow().is_closed
    }

    /// Asks every minute. It also asks in place of each canvass, which would be a new connection to every
    /// archive from each till that starts, or whose node fails.
    pub fn keep_asking(self: Arc<Self>) -> impl Future<Output = ()> {
        let mut canvasses = self.inquirer.amendments.take_over_canvasses();
        async move {
            loop {
                let canvass = timeout(ASK_EVERY, canvasses.recv()).await;
                self.ask(Instant::now(), true).await;
                drop(canvass);
            }
        }
    }

    /// If it `follows_nodes`, it also learns any amendments, unless the bank knows of no change that the till lacks.
    fn ask(&self, asked_at: Instant, follows_nodes: bool) -> impl Future<Output = ()> + use<> {
        let (inquirer, account, word) = (self.inquirer.clone(), self.account, self.word.clone());
        async move {
            let answer = inquirer.ask_bank(&account, false).await;
            let says_so =
                matches!(&answer, Err(Error::Bank(CallError::Refused(it))) if it.code == "account_closed");
            word.send_modify(|it| {
                it.is_closed |= says_so;
                it.asked_at = it.asked_at.max(Some(asked_at));
                it.has_failed = answer.as_ref().is_err_and(|it| !is_an_answer(it));
            });
            let changes = answer.ok().map(|(_, it)| it.node_changes);
            let has_all = || changes.is_some_and(|it| it <= inquirer.amendments.node_changes());
            if follows_nodes && !has_all() {
                // There are many gateways, and every till may be asking. With the bank away, one's word must do until the next time.
                let is_told = inquirer.amendments.ask_gateways(1).await;
                if !(has_all() || is_told && changes.is_none()) {
                    inquirer.learn_amendments().await;
                }
            }
        }
    }
}

/// A bank that refuses is up, so the next sale waits for it. A frozen account is the likeliest to be closed next.
fn is_an_answer(error: &Error) -> bool {
    matches!(error, Error::Bank(CallError::Refused(it)) if it.code == "account_frozen" || !it.retry)
}

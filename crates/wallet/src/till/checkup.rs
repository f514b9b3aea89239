//! A till's one question a minute to its bank. The answer says whether the account is closed, and whether the nodes have changed.
//!
//! A closed shop can pay nothing back, so it must open no more sales. A node that has been removed may go on answering.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tallyline_protocol::Account;
use tallyline_service::client::CallError;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::inquiry::PATIENCE;
use crate::{Error, Inquirer};

const ASK_EVERY: Duration = Duration::from_secs(60);
/// A till sells while its bank is down, so it waits no longer. A later answer counts for the next sale.
const WAIT: Duration = Duration::from_millis(250);

pub(super) struct Checkup {
    inquirer: Arc<Inquirer>,
    account: Account,
    is_closed: watch::Sender<bool>,
    question: Mutex<Option<(Instant, Option<AbortOnDropHandle<()>>)>>,
}

impl Checkup {
    pub fn new(inquirer: Arc<Inquirer>, account: Account) -> Self {
        Self { inquirer, account, is_closed: watch::Sender::default(), question: Mutex::default() }
    }

    /// Whether the bank has said that the account is closed. It is asked, unless it has been lately.
    pub async fn is_closed(&self) -> bool {
        let mut answer = self.is_closed.subscribe();
        match &mut *self.question.lock() {
            Some((asked_at, _)) if asked_at.elapsed() < ASK_EVERY + PATIENCE => return *answer.borrow(),
            question => {
                *question =
                    Some((Instant::now(), Some(AbortOnDropHandle::new(tokio::spawn(self.ask(false))))))
            }
        }
        let _or_the_bank_is_slow = timeout(WAIT, answer.changed()).await;
        *answer.borrow()
    }

    /// Asks every minute, so that no sale has to. It also asks in place of each canvass, which would be a new connection to every
    /// archive from each till that starts, or whose node fails.
    pub fn keep_asking(self: Arc<Self>) -> impl Future<Output = ()> {
        let mut canvasses = self.inquirer.amendments.take_over_canvasses();
        async move {
            loop {
                let canvass = timeout(ASK_EVERY, canvasses.recv()).await;
                let began = Instant::now();
                self.ask(true).await;
                drop(canvass);
                *self.question.lock() = Some((began, None));
            }
        }
    }

    /// If it `follows_nodes`, it also learns any amendments, unless the bank knows of no change that the till lacks.
    fn ask(&self, follows_nodes: bool) -> impl Future<Output = ()> + use<> {
        let (inquirer, account, is_closed) = (self.inquirer.clone(), self.account, self.is_closed.clone());
        async move {
            let answer = inquirer.ask_bank(&account, false).await;
            let says_so =
                matches!(&answer, Err(Error::Bank(CallError::Refused(it))) if it.code == "account_closed");
            is_closed.send_modify(|it| *it |= says_so);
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

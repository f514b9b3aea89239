//! A till's one question a minute to its bank. The answer says whether the account is closed, and whether the nodes have changed.
//!
//! A closed shop can pay nothing back, so it must open no more sales. A node that has been removed may go on answering.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tallyline_protocol::Account;
use tallyline_service::client::CallError;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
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
    question: Mutex<Option<(Instant, AbortOnDropHandle<()>)>>,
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
            question => *question = Some(self.ask(false)),
        }
        let _or_the_bank_is_slow = timeout(WAIT, answer.changed()).await;
        *answer.borrow()
    }

    /// Asks every minute, so that no sale has to.
    pub async fn keep_asking(self: Arc<Self>) {
        loop {
            sleep(ASK_EVERY).await;
            *self.question.lock() = Some(self.ask(true));
        }
    }

    /// If it `follows_nodes`, the archives are asked for amendments too, unless the bank knows of no change that the till lacks.
    fn ask(&self, follows_nodes: bool) -> (Instant, AbortOnDropHandle<()>) {
        let (inquirer, account, is_closed) = (self.inquirer.clone(), self.account, self.is_closed.clone());
        let ask = async move {
            let answer = inquirer.ask_bank(&account, false).await;
            let says_so =
                matches!(&answer, Err(Error::Bank(CallError::Refused(it))) if it.code == "account_closed");
            is_closed.send_modify(|it| *it |= says_so);
            if follows_nodes
                && !answer.is_ok_and(|(_, it)| it.node_changes <= inquirer.amendments.node_changes())
            {
                inquirer.learn_amendments().await;
            }
        };
        (Instant::now(), AbortOnDropHandle::new(tokio::spawn(ask)))
    }
}

//! Learning that the bank has closed the account. Such a shop can pay nothing back, so it must open no more sales.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tallyline_protocol::Account;
use tallyline_service::api::client::CallError;
use tokio::sync::watch;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use crate::{Error, Inquirer};

const ASK_EVERY: Duration = Duration::from_secs(60);
/// A till sells while its bank is down, so it waits no longer. A later answer counts for the next sale.
const WAIT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Closure {
    is_closed: watch::Sender<bool>,
    question: Mutex<Option<(Instant, AbortOnDropHandle<()>)>>,
}

impl Closure {
    /// Whether the bank has said so. It is asked, unless it has been lately.
    pub async fn is_known(&self, inquirer: &Arc<Inquirer>, account: Account) -> bool {
        let (mut answer, is_closed, inquirer) =
            (self.is_closed.subscribe(), self.is_closed.clone(), inquirer.clone());
        let ask = async move {
            let refusal = inquirer.ask_bank(&account, false).await.err();
            let says_so =
                matches!(refusal, Some(Error::Bank(CallError::Refused(it))) if it.code == "account_closed");
            is_closed.send_modify(|it| *it |= says_so);
        };
        match &mut *self.question.lock() {
            Some((asked_at, _)) if asked_at.elapsed() < ASK_EVERY => return *answer.borrow(),
            question => *question = Some((Instant::now(), AbortOnDropHandle::new(tokio::spawn(ask)))),
        }
        let _or_the_bank_is_slow = timeout(WAIT, answer.changed()).await;
        *answer.borrow()
    }
}

//! Gathering many tills' questions into few requests to the archives.

use std::time::Duration;

use tallyline_protocol::PROMISED;
use tokio::sync::mpsc;

/// The pause after a batch that was not full.
const BETWEEN_BATCHES: Duration = PROMISED.checked_div(50).expect("it is not by zero");

/// Returns where to send questions. Each batch of at `most` so many is asked in a task of its own, so a slow one holds up no other.
pub(crate) fn start<Question: Send + 'static, Asking: Future<Output = ()> + Send + 'static>(
    most: usize,
    ask: impl Fn(Vec<Question>) -> Asking + Send + 'static,
) -> mpsc::UnboundedSender<Question> {
    let (questions, mut asked) = mpsc::unbounded_channel();
    tokio::spawn(async move {
        let mut batch = Vec::new();
        while asked.recv_many(&mut batch, most).await > 0 {
            tokio::spawn(ask(std::mem::take(&mut batch)));
            if asked.len() < most {
                tokio::time::sleep(BETWEEN_BATCHES).await;
            }
        }
    });
    questions
}

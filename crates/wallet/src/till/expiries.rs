//! Getting the archives' signed word on an expiry by way of a delivery node, which asks them for all of its tills at once.
//!
//! A node that keeps a question is waiting for the archives or the validators, and all tills find that at the same time. So a till then
//! stays with its nodes, and goes to the archives only at a moment of its own in every two minutes.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use reqwest::header::CONNECTION;
use tallyline_api::delivery::{Audience, Expiries, ExpiriesQuery};
use tallyline_api::text::Base64;
use tallyline_protocol::{Network, PROMISED, PaymentRequest, SignedExpiry, majority, random, wire};
use tallyline_service::client::CallError;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::Inquirer;
use crate::lines::{SELDOM, pause_after, waits_for_others};

/// After this time the second node is asked too, and a caller that wants an answer now goes to the archives.
const PATIENCE: Duration = PROMISED.saturating_mul(2);
/// A node keeps a question for less than this.
const KEPT: Duration = Duration::from_secs(25);

/// Brief statements that hold, each beside its archive's URL.
type Statements = Vec<(String, SignedExpiry)>;

pub(super) struct Errands {
    last_at: Mutex<Option<Instant>>,
    /// One of the till's moments for going to the archives.
    turn_at: Instant,
}

impl Default for Errands {
    fn default() -> Self {
        Self { last_at: Mutex::default(), turn_at: Instant::now() + random::within(Duration::ZERO..SELDOM) }
    }
}

impl Errands {
    /// A majority's statements, if one of the till's first two nodes brings them. Whatever else a node says or does counts for
    /// nothing, and the till then asks the archives itself. It does so at once if both nodes have failed at once.
    pub async fn statements(
        &self,
        inquirer: &Inquirer,
        request: &PaymentRequest,
        can_wait: bool,
    ) -> Option<Statements> {
        let network = inquirer.amended();
        let nodes = Audience::Account(request.payee).nodes(&network);
        let ask = async |rank: usize| match nodes.get(rank) {
            Some(node) => self.ask(inquirer, &network, &node.http, request).await,
            None => Ok(None),
        };
        self.persist(ask, can_wait).await
    }

    /// `ask` asks the node of a rank.
    async fn persist<T, F: Future<Output = Result<Option<T>, CallError>>>(
        &self,
        ask: impl Fn(usize) -> F,
        can_wait: bool,
    ) -> Option<T> {
        let began = Instant::now();
        let mut leave_at = began + PATIENCE;
        if can_wait {
            let turns =
                leave_at.saturating_duration_since(self.turn_at).as_nanos().div_ceil(SELDOM.as_nanos());
            leave_at = self.turn_at + SELDOM * turns as u32;
        }
        let keep_asking = async |rank| loop {
            let asked_at = Instant::now();
            match ask(rank).await {
                Ok(Some(answer)) => return Some(answer),
                Err(error) if waits_for_others(&error) => sleep(PROMISED).await,
                _ if asked_at.elapsed() < PROMISED => return None,
                _ => {}
            }
            sleep(pause_after(began)).await;
        };
        let from_either = async {
            let (mut first, mut second) = (pin!(keep_asking(0)), pin!(keep_asking(1)));
            let (answer, other) = match timeout(PATIENCE, &mut first).await {
                Ok(answer) => (answer, second),
                Err(_) => tokio::select! {
                    answer = &mut first => (answer, second),
                    answer = &mut second => (answer, first),
                },
            };
            if answer.is_some() { answer } else { other.await }
        };
        timeout_at(leave_at, from_either).await.ok()?
    }

    async fn ask(
        &self,
        inquirer: &Inquirer,
        network: &Network,
        node: &str,
        request: &PaymentRequest,
    ) -> Result<Option<Statements>, CallError> {
        let &PaymentRequest { payee, amount, reference, .. } = request;
        let url = format!("{node}/v1/accounts/{payee}/expiry");
        let mut call = inquirer.http().await?.get(url).query(&ExpiriesQuery { amount, reference });
        // Only a busy till keeps the connection, since tens of thousands of idle ones would fill a node.
        if self.last_at.lock().replace(Instant::now()).is_none_or(|it| it.elapsed() > PATIENCE) {
            call = call.header(CONNECTION, "close");
        }
        let Expiries { statements } = inquirer.passes.call(call, KEPT).await?;
        Ok(Self::check(network, request, &statements))
    }

    fn check(network: &Network, request: &PaymentRequest, statements: &[Base64]) -> Option<Statements> {
        let (archives, mut held) = (&network.file().archives, Vec::new());
        for statement in statements.iter().take(archives.len()) {
            let statement =
                wire::decode::<SignedExpiry>(&statement.0).ok().filter(|it| it.expiry.is_brief())?;
            let signer = &archives[statement.verify(network, request).ok()?].http;
            if held.iter().all(|(url, _)| url != signer) {
                held.push((signer.clone(), statement));
            }
        }
        (held.len() >= majority(archives.len())).then_some(held)
    }
}

#[cfg(test)]
mod tests {
    use tallyline_service::Problem;

    use super::*;

    #[derive(Clone, Copy)]
    enum Node {
        /// It brings the statements after so many seconds.
        Signs(u32),
        /// It brings none.
        Lacks(u32),
        Refuses,
    }

    /// Whether the nodes brought the statements, after how many seconds that was known, and how often each was asked. The till's
    /// turn is in 100 s.
    async fn errand(nodes: [Node; 2], can_wait: bool) -> (bool, u64, [usize; 2]) {
        let (began, asked) = (Instant::now(), Mutex::new([0; 2]));
        let ask = async |rank: usize| {
            asked.lock()[rank] += 1;
            let (Node::Signs(takes) | Node::Lacks(takes)) = nodes[rank] else {
                let mut problem = Problem::unavailable("not_ready", "later");
                problem.extensions.insert("waits_for".into(), "archives".into());
                return Err(CallError::Refused(problem));
            };
            sleep(takes * PROMISED).await;
            Ok(matches!(nodes[rank], Node::Signs(_)).then_some(()))
        };
        let errands = Errands { turn_at: began + 100 * PROMISED, ..Errands::default() };
        let is_brought = errands.persist(ask, can_wait).await.is_some();
        (is_brought, began.elapsed().as_secs(), asked.into_inner())
    }

    #[tokio::test(start_paused = true)]
    async fn a_till_asks_its_second_node_before_any_archive_and_keeps_a_late_question_open() {
        assert_eq!(errand([Node::Signs(0), Node::Signs(0)], true).await, (true, 0, [1, 0]));
        assert_eq!(errand([Node::Lacks(0), Node::Signs(0)], true).await, (true, 0, [1, 1]));
        assert_eq!(errand([Node::Lacks(20), Node::Signs(0)], true).await, (true, 2, [1, 1]));
        assert_eq!(errand([Node::Signs(9), Node::Signs(9)], true).await, (true, 9, [1, 1]));
        assert_eq!(errand([Node::Lacks(0), Node::Lacks(0)], true).await, (false, 0, [1, 1]));
    }

    #[tokio::test(start_paused = true)]
    async fn a_till_whose_nodes_wait_goes_to_the_archives_only_at_its_turn() {
        for nodes in [[Node::Lacks(1); 2], [Node::Refuses; 2], [Node::Lacks(0), Node::Refuses]] {
            let (is_brought, seconds, asked) = errand(nodes, true).await;
            assert!(!is_brought && seconds == 100 && (9..50).contains(&asked[1]), "{seconds} s, {asked:?}");
            assert_eq!(errand(nodes, false).await.1, 2);
        }
    }
}

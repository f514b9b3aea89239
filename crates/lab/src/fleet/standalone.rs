//! Wallets on their own: each posts one payment to the public HTTP API, and verifies its receipt.
//!
//! They share idle connections, and no knowledge of the gateways. One payment in a hundred has its whole receipt verified
//! alone, which takes a millisecond or two at 150 validators, and any more share their [checks of votes](super::votes).

use std::num::NonZero;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::{Result, bail};
use bytes::Bytes;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use reqwest::Url;
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use tallyline_protocol::wire::{self, Attempt};
use tallyline_protocol::{Network, Payment, ProofFile, Timestamp, Verdict};
use tallyline_service::api::BINARY;
use tallyline_service::api::client::{self, CallError};
use tallyline_service::api::gateway::SubmitQuery;
use tallyline_wallet::{Fate, Finding, Inquirer, retry};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use super::news::Finality;
use super::votes::CheckedVotes;
use super::{News, inquiries};
use crate::clock;
use crate::report::Tally;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
/// The most requests under way for payments in their first second, and for the backlog. Real wallets have sockets of their
/// own, so the backlog of an outage must neither use up this machine's nor keep a new payment waiting for one.
const MAX_NEW_REQUESTS: usize = 6000;
const MAX_BACKLOG_REQUESTS: usize = 3000;
/// The share of all payments whose receipts are verified with no help.
const UNAIDED_SHARE: f64 = 0.01;
const MAX_INQUIRIES: usize = 2;
const MAX_THREADS: usize = 8;

pub struct Standalone {
    runtime: Option<Runtime>,
    wallets: Arc<Wallets>,
}

struct Wallets {
    network: Arc<Network>,
    client: reqwest::Client,
    /// Where each gateway takes payments.
    urls: Vec<Url>,
    new_requests: Arc<Semaphore>,
    backlog_requests: Arc<Semaphore>,
    checked: CheckedVotes,
    /// The share of these wallets that do without `checked`.
    unaided_share: f64,
    inquirer: Inquirer,
    inquiries: Semaphore,
    news: Sender<Vec<News>>,
    counts: Counts,
}

/// As in a [`Tally`].
#[derive(Default)]
struct Counts {
    hedges: AtomicU64,
    retries: AtomicU64,
    busy: AtomicU64,
}

impl Standalone {
    /// Starts wallets that are to make `share` of all payments.
    pub fn start(network: Arc<Network>, share: f64, news: Sender<Vec<News>>) -> Result<Self> {
        let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS);
        let runtime = Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("standalone")
            .enable_all()
            .build()?;
        let urls = network.file().gateways.iter().map(|it| format!("{}/v1/payments", it.http).parse());
        let wallets = Arc::new(Wallets {
            client: client::new()?,
            urls: urls.collect::<Result<_, _>>()?,
            new_requests: Semaphore::new(MAX_NEW_REQUESTS).into(),
            backlog_requests: Semaphore::new(MAX_BACKLOG_REQUESTS).into(),
            checked: CheckedVotes::default(),
            unaided_share: UNAIDED_SHARE / share,
            inquirer: Inquirer::new(network.clone()),
            inquiries: Semaphore::new(MAX_INQUIRIES),
            counts: Counts::default(),
            network,
            news,
        });
        Ok(Self { runtime: Some(runtime), wallets })
    }

    /// Keeps trying until the payment has a receipt, starting with `gateway`.
    pub fn pay(&self, payment: Payment, gateway: usize) {
        let wallets = self.wallets.clone();
        self.report(async move {
            tokio::select! {
                news = wallets.deliver(&payment, gateway) => news,
                news = wallets.pursue(&payment) => news,
            }
        });
    }

    /// Asks the archives once about a payment that the courier carries.
    pub fn inquire(&self, payment: Payment) {
        let wallets = self.wallets.clone();
        self.report(async move { wallets.look_up(&payment).await });
    }

    /// The copies that they have sent, and the refusals that they have had.
    pub fn tally(&self) -> Tally {
        let Counts { hedges, retries, busy } = &self.wallets.counts;
        let [hedges, retries, busy] = [hedges, retries, busy].map(|count| count.load(Relaxed));
        Tally { hedges, retries, busy, ..Tally::default() }
    }

    fn report(&self, outcome: impl Future<Output = News> + Send + 'static) {
        let news = self.wallets.news.clone();
        self.runtime.as_ref().expect("it is there until the drop").spawn(async move {
            let _fleet_has_finished = news.send(vec![outcome.await]);
        });
    }
}

impl Drop for Standalone {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

impl Wallets {
    /// Follows the [`retry`] rule.
    async fn deliver(&self, payment: &Payment, mut gateway: usize) -> News {
        let age = || clock::now().since(payment.terms.issued_at);
        let (mut copies, mut unrefused) = (FuturesUnordered::new(), Vec::<Timestamp>::new());
        // The newest copy: when it left, and as what.
        let mut newest = None;
        let mut was_lost = false;
        let mut next_copy = pin!(self.turn(payment, Duration::ZERO));
        loop {
            let (sent, answer) = tokio::select! {
                // On a busy machine both may be ready, and a wallet that has its answer sends no copy.
                biased;
                Some(answered) = copies.next() => answered,
                turn = &mut next_copy => {
                    let attempt = match newest {
                        None => retry::first_attempt(age()),
                        Some((sent, _)) => {
                            let is_hedge = unrefused.contains(&sent);
                            if is_hedge { &self.counts.hedges } else { &self.counts.retries }.fetch_add(1, Relaxed);
                            retry::attempt(age(), was_lost)
                        }
                    };
                    let (sent, attempt) = *newest.insert((clock::now(), attempt));
                    unrefused.push(sent);
                    copies.push(self.post(payment, gateway, attempt, turn).map(move |answer| (sent, answer)));
                    gateway += 1;
                    next_copy.set(self.turn(payment, retry::patience(age())));
                    continue;
                }
            };
            let error = match self.accept(payment, answer).await {
                Ok(news) => {
                    // Dropping a request would close its connection, and keep that port from use for a minute.
                    if !copies.is_empty() {
                        tokio::spawn(copies.count());
                    }
                    return News { admitted_at: unrefused.into_iter().min(), ..news };
                }
                Err(error) => error,
            };
            tracing::debug!("a stand-alone wallet has no receipt yet: {error}");
            was_lost |= matches!(&error, CallError::Unreachable(error) if !error.is_connect());
            let (is_timeout, asked_ms) = match error {
                CallError::Unreachable(error) => (error.is_timeout() && !error.is_connect(), None),
                CallError::Refused(problem) => {
                    self.counts.busy.fetch_add(u64::from(problem.code == "busy"), Relaxed);
                    (false, problem.extensions.get("retry_after_ms").and_then(|ms| ms.as_u64()))
                }
                CallError::Malformed(_) => (false, None),
            };
            unrefused.retain(|&other| is_timeout || other != sent);
            if let Some((_, attempt)) = newest.filter(|&(newest, _)| newest == sent) {
                let asked = Duration::from_millis(asked_ms.unwrap_or(0));
                next_copy.set(self.turn(payment, retry::pause(attempt, age(), asked, rand::random())));
            }
        }
    }

    /// Waits for `delay`, and then for room for one more request.
    async fn turn(&self, payment: &Payment, delay: Duration) -> OwnedSemaphorePermit {
        if !delay.is_zero() {
            sleep(delay).await;
        }
        if retry::first_attempt(clock::now().since(payment.terms.issued_at)) != Attempt::Backlog
            && let Ok(turn) = self.new_requests.clone().try_acquire_owned()
        {
            return turn;
        }
        self.backlog_requests.clone().acquire_owned().await.expect("it is never closed")
    }

    /// After the gateways' head start, asks the archives until one has the receipt.
    async fn pursue(&self, payment: &Payment) -> News {
        sleep(inquiries::HEAD_START).await;
        loop {
            let turn = self.inquiries.acquire().await;
            let news = self.look_up(payment).await;
            drop(turn);
            if news.confirmation.is_some() {
                return news;
            }
            sleep(inquiries::pause(news.at.since(payment.terms.issued_at))).await;
        }
    }

    async fn look_up(&self, payment: &Payment) -> News {
        let confirmation = match self.inquirer.look_up(payment).await {
            Finding::Settled(fate) => match *fate {
                Fate::Paid(paid) => Some(paid.confirmation.into()),
                Fate::Dead(_) => None,
            },
            Finding::Contested | Finding::Nothing => None,
        };
        let id = payment.id(&self.network);
        News { from_archives: true, ..News::new(id, clock::now(), confirmation) }
    }

    fn post(
        &self,
        payment: &Payment,
        gateway: usize,
        attempt: Attempt,
        turn: OwnedSemaphorePermit,
    ) -> impl Future<Output = Result<Bytes, CallError>> + use<> {
        let request = (self.client.post(self.urls[gateway % self.urls.len()].clone()))
            .query(&SubmitQuery { attempt })
            .header(CONTENT_TYPE, BINARY)
            .header(ACCEPT, BINARY)
            .body(wire::encode(payment))
            .timeout(REQUEST_TIMEOUT);
        async move {
            let _turn = turn;
            Ok(client::open(request).await?.bytes().await?)
        }
    }

    async fn accept(&self, payment: &Payment, answer: Result<Bytes, CallError>) -> Result<News, CallError> {
        let bytes = answer?;
        let finality =
            self.verify(payment, &bytes).await.map_err(|error| CallError::Malformed(error.to_string()))?;
        let news = News::new(payment.id(&self.network), clock::now(), Some(finality));
        Ok(News { receipt_bytes: Some(bytes.len()), ..news })
    }

    async fn verify(&self, payment: &Payment, file: &[u8]) -> Result<Finality> {
        match &ProofFile::decode(&self.network, file)? {
            ProofFile::Receipt(receipt) if rand::random::<f64>() >= self.unaided_share => {
                self.checked.verify(&self.network, payment, receipt).await
            }
            proof => match proof.verify(&self.network)? {
                Verdict::Confirmed(it) if it.id() == payment.id(&self.network) => Ok(it.into()),
                _ => bail!("the answer is not a receipt for this payment"),
            },
        }
    }
}

//! Wallets on their own: each posts one payment to the public HTTP API, and verifies its receipt.
//!
//! They share idle connections, and no knowledge of the gateways. One payment in a hundred has its whole receipt verified
//! alone, which takes a millisecond or two at 150 validators, and any more share their [checks of votes](super::votes).

use std::num::NonZero;
use std::pin::pin;
use std::sync::Arc;
use std::sync::mpsc::Sender;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use tallyline_protocol::wire::{self, Attempt};
use tallyline_protocol::{Network, Payment, ProofFile, Timestamp, Verdict};
use tallyline_service::api::BINARY;
use tallyline_service::api::gateway::SubmitQuery;
use tallyline_wallet::{Fate, Finding, Inquirer, retry};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio::time::sleep;

use super::news::Finality;
use super::votes::CheckedVotes;
use super::{News, inquiries};
use crate::clock;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
/// In an outage the rest wait their turn, so that they do not use up the machine's ports.
const MAX_REQUESTS: usize = 12_000;
/// The share of all payments whose receipts are verified with no help.
const UNAIDED_SHARE: f64 = 0.01;
const MAX_INQUIRIES: usize = 2;
const MAX_THREADS: usize = 8;

/// The part of a gateway's problem document that a wallet acts on.
#[derive(Debug, serde::Deserialize)]
struct Refused {
    code: String,
    retry_after_ms: Option<u64>,
}

impl std::fmt::Display for Refused {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.code)
    }
}

pub struct Standalone {
    runtime: Option<Runtime>,
    wallets: Arc<Wallets>,
}

struct Wallets {
    network: Arc<Network>,
    client: reqwest::Client,
    requests: Semaphore,
    checked: CheckedVotes,
    /// The share of these wallets that do without `checked`.
    unaided_share: f64,
    inquirer: Inquirer,
    inquiries: Semaphore,
    news: Sender<Vec<News>>,
}

impl Standalone {
    /// Starts wallets that are to make `share` of all payments.
    pub fn start(network: Arc<Network>, share: f64, news: Sender<Vec<News>>) -> Result<Self> {
        let threads = std::thread::available_parallelism().map_or(1, NonZero::get).min(MAX_THREADS);
        let client = reqwest::Client::builder().no_proxy().timeout(REQUEST_TIMEOUT).build()?;
        let runtime = Builder::new_multi_thread()
            .worker_threads(threads)
            .thread_name("standalone")
            .enable_all()
            .build()?;
        let (requests, inquiries) = (Semaphore::new(MAX_REQUESTS), Semaphore::new(MAX_INQUIRIES));
        let inquirer = Inquirer::new(network.clone());
        let (checked, unaided_share) = (CheckedVotes::default(), UNAIDED_SHARE / share);
        let wallets = Arc::new(Wallets {
            network,
            client,
            requests,
            checked,
            unaided_share,
            inquirer,
            inquiries,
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
    async fn deliver(&self, payment: &Payment, first: usize) -> News {
        let gateways = self.network.file().gateways.len();
        let age = || clock::now().since(payment.terms.issued_at);
        let (mut copies, mut unrefused) = (FuturesUnordered::new(), Vec::<Timestamp>::new());
        let (mut gateway, mut attempt) = (first, retry::first_attempt(age()));
        loop {
            let newest = clock::now();
            unrefused.push(newest);
            copies.push(self.submit(payment, gateway, attempt).map(move |outcome| (newest, outcome)));
            let mut next_copy = pin!(sleep(retry::patience(age())));
            loop {
                let (sent, error) = tokio::select! {
                    Some((sent, outcome)) = copies.next() => match outcome {
                        Ok(news) => return News { admitted_at: unrefused.into_iter().min(), ..news },
                        Err(error) => (sent, error),
                    },
                    () = &mut next_copy => break,
                };
                tracing::debug!("a stand-alone wallet has no receipt yet: {error:#}");
                if !error.downcast_ref().is_some_and(reqwest::Error::is_timeout) {
                    unrefused.retain(|&other| other != sent);
                }
                if sent == newest {
                    let asked = error.downcast_ref().and_then(|problem: &Refused| problem.retry_after_ms);
                    next_copy.set(sleep(retry::pause(
                        attempt,
                        age(),
                        Duration::from_millis(asked.unwrap_or(0)),
                        rand::random(),
                    )));
                }
            }
            (gateway, attempt) = (gateway + rand::random_range(1..gateways.max(2)), retry::attempt(age()));
        }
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

    async fn submit(&self, payment: &Payment, gateway: usize, attempt: Attempt) -> Result<News> {
        let _request = self.requests.acquire().await?;
        let gateways = &self.network.file().gateways;
        let url = format!("{}/v1/payments", gateways[gateway % gateways.len()].http);
        let request = self.client.post(url).query(&SubmitQuery { attempt }).body(wire::encode(payment));
        let response = request.header(CONTENT_TYPE, BINARY).header(ACCEPT, BINARY).send().await?;
        let (status, bytes) = (response.status(), response.bytes().await?);
        ensure!(status.is_success(), serde_json::from_slice::<Refused>(&bytes)?);
        let finality = self.verify(payment, &ProofFile::decode(&self.network, &bytes)?).await?;
        let news = News::new(payment.id(&self.network), clock::now(), Some(finality));
        Ok(News { receipt_bytes: Some(bytes.len()), ..news })
    }

    async fn verify(&self, payment: &Payment, proof: &ProofFile) -> Result<Finality> {
        match proof {
            ProofFile::Receipt(receipt) if rand::random::<f64>() >= self.unaided_share => {
                self.checked.verify(&self.network, payment, receipt).await
            }
            _ => match proof.verify(&self.network)? {
                Verdict::Confirmed(it) if it.id() == payment.id(&self.network) => Ok(it.into()),
                _ => bail!("the answer is not a receipt for this payment"),
            },
        }
    }
}

//! Sending markers, one at a time, and learning their fates. [`crate::ledger::Signer`] decides; this file does the I/O.
//!
//! Only votes that have been verified count. A time-out leads to nothing but asking again, or to another marker.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, join_all, select_all};
use futures_util::{FutureExt, StreamExt, stream};
use reqwest::Client;
use tallyline_link::Backoff;
use tallyline_protocol::{PROMISED, Payment, ProofFile, ServiceInfo, wire};
use tallyline_service::Monitor;
use tallyline_service::api::archive::{Endorsed, Lookup, PaymentStatus, Proof};
use tallyline_service::api::client::call;
use tallyline_service::api::gateway::{Confirmed, Submission};
use tallyline_service::api::text::Base64;
use tallyline_wallet::{Courier, CourierOptions, Outcome, Route};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Error;
use crate::bank::Bank;
use crate::ledger::{Finding, Marker, Purpose};

/// Validators remember an account for each pay-back, and anyone can cause one for free. So there are at most 16 a second.
const BETWEEN_PAY_BACKS: Duration = Duration::from_micros(62_500);
/// Longer than a receipt usually takes. Then the archives are asked, and the next gateway too.
const HEDGE: Duration = Duration::from_millis(300);
/// How long a receipt or a proof of death is waited for, before the bank makes do with a split vote.
const PATIENCE: Duration = Duration::from_secs(3);
/// A vote that is merely slow looks split. So the patience doubles each time, up to this, until a receipt comes.
const LONGEST_PATIENCE: Duration = Duration::from_secs(96);
/// How many receipts may be on their way to the archives, and how often each is offered.
const HAND_OVERS: (usize, usize) = (64, 5);

#[derive(Clone)]
struct Messenger {
    bank: Arc<Bank>,
    http: Client,
}

/// A finding, and the receipt behind it if no archive may have that.
type Answer = (Finding, Option<Base64>);

/// Each task goes on until the bank's own disk fails.
pub fn start(
    bank: &Arc<Bank>,
    http: &Client,
    monitor: &Monitor,
    tasks: &mut JoinSet<Result<Infallible, Error>>,
) {
    let messenger = Messenger { bank: bank.clone(), http: http.clone() };
    let (receipts, to_hand_over) = mpsc::channel(HAND_OVERS.0);
    tasks.spawn(messenger.clone().send_markers(receipts));
    tasks.spawn(messenger.clone().hand_over(to_hand_over));
    tasks.spawn(messenger.watch(monitor.clone()));
}

impl Messenger {
    async fn send_markers(self, receipts: mpsc::Sender<Base64>) -> Result<Infallible, Error> {
        let (mut finding, mut first_gateway, mut previous) =
            (None, tallyline_protocol::random::value::<u16>().into(), None);
        let mut patience = PATIENCE;
        loop {
            let began = Instant::now();
            let Some(marker) = self.at_disk(move |bank| bank.next_marker(finding)).await? else {
                finding = None;
                let _there_may_be_work = timeout(BETWEEN_PAY_BACKS, self.bank.has_work.notified()).await;
                continue;
            };
            if previous.replace(marker) == Some(marker) {
                tracing::info!(offset = %marker.offset, "a marker has neither a receipt nor a proof of death yet");
            }
            let payment = self.bank.sign(&marker);
            finding = match timeout(patience, self.deliver(payment, &mut first_gateway)).await {
                Ok((finding, receipt)) => {
                    receipt.map(|receipt| receipts.try_send(receipt));
                    patience = PATIENCE;
                    Some(finding)
                }
                Err(_) => {
                    self.own_votes(&payment).await.inspect(|_| patience = LONGEST_PATIENCE.min(2 * patience))
                }
            };
            if marker.purpose == Purpose::Back {
                sleep_until(began + BETWEEN_PAY_BACKS).await;
            }
        }
    }

    /// Ends with the first receipt or proof of death. The gateway that gave it goes first next time.
    async fn deliver(&self, marker: Payment, first_gateway: &mut usize) -> Answer {
        let file = self.bank.network.file();
        let mut ways: Vec<BoxFuture<Answer>> = Vec::new();
        for turn in 0..file.gateways.len() {
            let gateway = &file.gateways[(*first_gateway + turn) % file.gateways.len()];
            ways.push(persist(HEDGE * turn.min(3) as u32, move || self.submit(gateway, marker)).boxed());
        }
        ways.extend(file.archives.iter().map(|it| persist(HEDGE, move || self.look_up(it, marker)).boxed()));
        ways.push(persist(PROMISED, move || self.submit_directly(marker)).boxed());
        let (answer, way, _) = select_all(ways).await;
        if way < file.gateways.len() {
            *first_gateway = (*first_gateway + way) % file.gateways.len();
        }
        answer
    }

    async fn submit(&self, gateway: &ServiceInfo, marker: Payment) -> Option<Answer> {
        let request =
            self.http.post(format!("{}/v1/payments", gateway.http)).json(&Submission::from(&marker));
        let Confirmed { receipt, .. } = call(request, LONGEST_PATIENCE).await.ok()?;
        Some((self.verify(&marker, &receipt)?, Some(receipt)))
    }

    /// As its own gateway, so that a bank can start whenever a wallet can pay.
    async fn submit_directly(&self, marker: Payment) -> Option<Answer> {
        let network = &self.bank.network;
        let (routes, options) = (
            vec![Route::direct(network.clone())],
            CourierOptions { stop_on_overlaps: false, ..Default::default() },
        );
        let (courier, mut deliveries) = Courier::start(network.clone(), routes, options);
        courier.submit([marker.into()]).ok()?;
        loop {
            for delivery in deliveries.next().await? {
                if let Outcome::Confirmed(confirmed) = delivery.outcome {
                    let receipt = Base64(ProofFile::Receipt(confirmed.receipt(network)).encode(network));
                    return Some((self.verify(&marker, &receipt)?, Some(receipt)));
                }
            }
        }
    }

    async fn look_up(&self, archive: &ServiceInfo, marker: Payment) -> Option<Answer> {
        let lookup = Lookup { payment: Base64(wire::encode(&marker)) };
        let request = self.http.post(format!("{}/v1/payments/lookup", archive.http)).json(&lookup);
        let status: PaymentStatus = call(request, PATIENCE).await.ok()?;
        Some((self.verify(&marker, &status.proof?)?, None))
    }

    /// What the first archive shows that has enough votes for a marker.
    async fn own_votes(&self, marker: &Payment) -> Option<Finding> {
        let network = &self.bank.network;
        let ask = async |archive: &ServiceInfo| {
            let request =
                self.http.get(format!("{}/v1/payments/{}/endorsement", archive.http, marker.id(network)));
            let Endorsed { endorsement } = call(request, PATIENCE).await.ok()?;
            Finding::from_votes(network, marker, &wire::decode(&endorsement.0).ok()?)
        };
        join_all(network.file().archives.iter().map(ask).collect::<Vec<_>>())
            .await
            .into_iter()
            .flatten()
            .next()
    }

    fn verify(&self, marker: &Payment, proof: &Base64) -> Option<Finding> {
        let network = &self.bank.network;
        Finding::from_proof(network, marker, ProofFile::decode(network, &proof.0).ok()?)
            .filter(Finding::is_final)
    }

    /// A liar's vote in a receipt may be in no log. An archive that lacks the receipt still shows that the offset is taken, so
    /// failing here costs a restored bank only time.
    async fn hand_over(self, mut receipts: mpsc::Receiver<Base64>) -> Result<Infallible, Error> {
        let offer = async |archive: &ServiceInfo, proof: &Proof| {
            for _ in 0..HAND_OVERS.1 {
                let request = self.http.post(format!("{}/v1/receipts", archive.http)).json(proof);
                if call::<PaymentStatus>(request, PATIENCE).await.is_ok() {
                    return;
                }
                sleep(HEDGE).await;
            }
        };
        let (offer, archives) = (&offer, &self.bank.network.file().archives);
        let to_all = |proof| async move {
            let proof = Proof { proof };
            join_all(archives.iter().map(|archive| offer(archive, &proof)).collect::<Vec<_>>()).await;
        };
        stream::poll_fn(|context| receipts.poll_recv(context))
            .for_each_concurrent(HAND_OVERS.0, to_all)
            .await;
        std::future::pending().await
    }

    /// Tells the operator what waits, and goes on asking about the markers that the line has passed undecided.
    async fn watch(self, monitor: Monitor) -> Result<Infallible, Error> {
        let incomplete =
            monitor.gauge("bank_incomplete", "1 while a restored bank waits for the operator's `complete`");
        let orders = monitor.gauge("bank_waiting_orders", "Orders that wait for a marker's receipt");
        let markers =
            monitor.gauge("bank_undecided_markers", "Markers that keep a payment from being credited");
        loop {
            sleep(PROMISED).await;
            let undecided = self.at_disk(Bank::undecided_markers).await?;
            let status = *self.bank.status.borrow();
            if incomplete.set(status.is_incomplete.into()) == 0 && status.is_incomplete {
                tracing::warn!(
                    "the journal lacks orders that this bank once took: GET /v1/recovery, open every account and repeat every deposit, then POST /v1/recovery/complete"
                );
            }
            orders.set(status.waiting_orders as i64);
            markers.set(undecided.len() as i64);
            for marker in undecided {
                if let Some(finding) = self.fate_of(marker).await {
                    self.at_disk(|bank| bank.take_finding(finding)).await?;
                }
            }
        }
    }

    async fn fate_of(&self, marker: Marker) -> Option<Finding> {
        let (payment, archives) = (self.bank.sign(&marker), &self.bank.network.file().archives);
        let answers = join_all(archives.iter().map(|it| self.look_up(it, payment)).collect::<Vec<_>>()).await;
        answers.into_iter().flatten().next().map(|(finding, _)| finding)
    }

    async fn at_disk<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Bank) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let bank = self.bank.clone();
        spawn_blocking(move || work(&bank)).await.map_err(std::io::Error::other)?
    }
}

/// After a delay, asks until there is an answer.
async fn persist<F: Future<Output = Option<Answer>>>(delay: Duration, ask: impl Fn() -> F) -> Answer {
    let mut backoff = Backoff::new();
    sleep(delay).await;
    loop {
        match ask().await {
            Some(answer) => return answer,
            None => backoff.wait().await,
        }
    }
}

//! Sending markers, one at a time, and learning their fates. [`crate::ledger::Signer`] decides; this file does the I/O.
//!
//! Only votes that have been verified count. A time-out leads to nothing but asking again, or to another marker.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, join_all, select_all};
use futures_util::{FutureExt, StreamExt, stream};
use tallyline_link::Backoff;
use tallyline_protocol::{PROMISED, Payment, ProofFile, ServiceInfo};
use tallyline_service::Monitor;
use tallyline_service::api::text::Base64;
use tallyline_wallet::{Courier, CourierOptions, Outcome, Route};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::Error;
use crate::bank::Bank;
use crate::ledger::{Finding, Marker, Purpose};
use crate::peers::Peers;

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
    peers: Peers,
}

/// A marker, and the copy of it that is being sent.
type Sent = (Marker, Payment);

enum Answer {
    /// A final finding, and the receipt behind it if no archive may have that.
    Found(Finding, Option<Base64>),
    /// The copy's deadline has passed, and the bank has learned the time for the next.
    Expired,
}

/// Each task goes on until the bank's own disk fails.
pub fn start(
    bank: &Arc<Bank>,
    peers: &Peers,
    monitor: &Monitor,
    tasks: &mut JoinSet<Result<Infallible, Error>>,
) {
    let messenger = Messenger { bank: bank.clone(), peers: peers.clone() };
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
            let sent = (marker, self.bank.sign(&marker));
            if previous.replace(sent) == Some(sent) {
                tracing::info!(offset = %marker.offset, "a marker has neither a receipt nor a proof of death yet");
            }
            finding = match timeout(patience, self.deliver(sent, &mut first_gateway)).await {
                Ok(Answer::Expired) => None,
                Ok(Answer::Found(finding, receipt)) => {
                    receipt.map(|receipt| receipts.try_send(receipt));
                    patience = PATIENCE;
                    Some(finding)
                }
                Err(_) => {
                    self.split_vote(sent).await.inspect(|_| patience = LONGEST_PATIENCE.min(2 * patience))
                }
            };
            if marker.purpose == Purpose::Back {
                sleep_until(began + BETWEEN_PAY_BACKS).await;
            }
        }
    }

    /// Ends with the first receipt or proof of death. The gateway that gave it goes first next time.
    async fn deliver(&self, marker: Sent, first_gateway: &mut usize) -> Answer {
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

    async fn submit(&self, gateway: &ServiceInfo, sent: Sent) -> Option<Answer> {
        self.verify(sent, self.peers.submit(gateway, &sent.1, LONGEST_PATIENCE).await?, true)
    }

    /// As its own gateway, so that a bank can start whenever a wallet can pay.
    async fn submit_directly(&self, sent: Sent) -> Option<Answer> {
        let network = &self.bank.network;
        let (routes, options) = (
            vec![Route::direct(network.clone())],
            CourierOptions { stop_on_overlaps: false, ..Default::default() },
        );
        let (courier, mut deliveries) = Courier::start(network.clone(), routes, options);
        courier.submit([sent.1.into()]).ok()?;
        loop {
            for delivery in deliveries.next().await? {
                let proof = match delivery.outcome {
                    Outcome::Confirmed(confirmed) => ProofFile::Receipt(confirmed.receipt(network)),
                    Outcome::Dead(dead) => ProofFile::Death(dead.proof(network)),
                    _ => continue,
                };
                return self.verify(sent, Base64(proof.encode(network)), true);
            }
        }
    }

    async fn look_up(&self, archive: &ServiceInfo, sent: Sent) -> Option<Answer> {
        self.verify(sent, self.peers.look_up(archive, &sent.1).await?, false)
    }

    /// What the archives show of an offset where no marker has a receipt. Once a quorum has voted there, its release has their yeses.
    async fn split_vote(&self, (marker, copy): Sent) -> Option<Finding> {
        let (network, anchor) = (&self.bank.network, copy.terms.payer);
        let ask = async |archive: &ServiceInfo| {
            let settled = self.peers.settled(archive, anchor, marker.offset, false).await;
            let proof = settled.and_then(|page| ProofFile::decode(network, &page.proofs.first()?.0).ok());
            if let Some(finding) = proof.and_then(|proof| Finding::from_proof(network, anchor, marker, proof))
            {
                return Some(finding);
            }
            Finding::from_votes(
                network,
                anchor,
                marker,
                &[self.peers.yeses(archive, copy.id(network)).await?],
            )
        };
        let findings = join_all(network.file().archives.iter().map(ask).collect::<Vec<_>>()).await;
        findings.into_iter().flatten().max_by_key(Finding::is_final)
    }

    fn verify(&self, (marker, copy): Sent, file: Base64, hands_over: bool) -> Option<Answer> {
        let network = &self.bank.network;
        let proof = ProofFile::decode(network, &file.0).ok()?;
        let has_expired = self.bank.learn_time(&copy, &proof);
        let receipt = (hands_over && !matches!(proof, ProofFile::Death(_))).then_some(file);
        match Finding::from_proof(network, copy.terms.payer, marker, proof).filter(Finding::is_final) {
            Some(finding) => Some(Answer::Found(finding, receipt)),
            None => has_expired.then_some(Answer::Expired),
        }
    }

    /// A liar's vote in a receipt may be in no log. An archive that lacks the receipt still shows that the offset is taken, so
    /// failing here costs a restored bank only time.
    async fn hand_over(self, mut receipts: mpsc::Receiver<Base64>) -> Result<Infallible, Error> {
        let offer = async |archive: &ServiceInfo, proof: &Base64| {
            for _ in 0..HAND_OVERS.1 {
                if self.peers.hand_in(archive, proof).await {
                    return;
                }
                sleep(HEDGE).await;
            }
        };
        let (offer, archives) = (&offer, &self.bank.network.file().archives);
        let to_all = |proof| async move {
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
        let (sent, archives) = ((marker, self.bank.sign(&marker)), &self.bank.network.file().archives);
        for answer in join_all(archives.iter().map(|it| self.look_up(it, sent)).collect::<Vec<_>>()).await {
            if let Some(Answer::Found(finding, _)) = answer {
                return Some(finding);
            }
        }
        self.split_vote(sent).await.filter(Finding::is_final)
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

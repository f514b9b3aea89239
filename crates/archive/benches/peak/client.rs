//! The clients' side. Each answer is compared with what the validators really stamped.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use tallyline_api::archive::{FeedPage, Incoming, PaymentStatus, Proof, State, Status};
use tallyline_protocol::{Network, PaymentId, ProofFile, Timestamp, Verdict, wire};
use tokio::time::{interval, sleep};

use crate::load::{Load, Offer};

/// A tenth of a second at peak, so that some are unseen, some pending and some confirmed.
const RECENT_BUNDLES: usize = 240;
const RECEIPTS_WEIGHED: u32 = 300;

/// Which payments a client asks about.
#[derive(Clone, Copy, Debug)]
pub enum Age {
    Any,
    Recent,
    Unknown,
}

pub struct Client {
    http: reqwest::Client,
    load: Arc<Load>,
    /// In microseconds.
    latencies: Mutex<BTreeMap<String, Histogram<u64>>>,
    /// Statuses asked for, and not yet answered rightly or wrongly.
    waiting: AtomicU64,
    wrong: AtomicU64,
}

impl Client {
    pub fn new(load: Arc<Load>) -> Arc<Self> {
        let (http, (latencies, waiting, wrong)) =
            (reqwest::Client::builder().no_proxy().build().unwrap(), Default::default());
        Arc::new(Self { http, load, latencies, waiting, wrong })
    }

    pub async fn wait_until(&self, mut done: impl FnMut(&Status) -> bool) {
        while !self.get("/v1/status").await.is_ok_and(|status| done(&status)) {
            sleep(Duration::from_millis(100)).await;
        }
    }

    pub async fn wait_for_answers(&self) {
        while self.waiting.load(Relaxed) > 0 {
            sleep(Duration::from_millis(10)).await;
        }
    }

    /// The time runs from when a query was due, so a stall counts against every query that it delays.
    pub async fn ask_for_statuses(self: Arc<Self>, age: Age, per_second: u32) {
        self.wait_until(|status| status.confirmed > 100_000).await;
        let mut ticks = interval(Duration::from_secs(1) / per_second);
        loop {
            let (due, client) = (ticks.tick().await, self.clone());
            self.waiting.fetch_add(1, Relaxed);
            tokio::spawn(async move {
                client.record("the benchmark's own delay in asking", due.elapsed());
                if let Err(wrong) = client.check_status(client.draw(age).as_deref()).await {
                    eprintln!("a wrong answer: {wrong}");
                    client.wrong.fetch_add(1, Relaxed);
                }
                client.record("status", due.elapsed());
                client.record(&format!("status, {age:?}").to_lowercase(), due.elapsed());
                client.waiting.fetch_sub(1, Relaxed);
            });
        }
    }

    /// A till. Its time runs from the seal that made a payment final.
    pub async fn listen(self: Arc<Self>, merchant: u64) {
        let account = self.load.committee.sample.account(merchant);
        let mut response = self.request(&format!("/v1/accounts/{account}/incoming")).await.unwrap();
        let mut unread = String::new();
        while let Some(chunk) = response.chunk().await.unwrap() {
            unread += std::str::from_utf8(&chunk).unwrap();
            while let Some((line, rest)) = unread.split_once('\n') {
                if let Some(json) = line.strip_prefix("data: ") {
                    self.hear(serde_json::from_str(json).unwrap()).await;
                }
                unread = rest.to_owned();
            }
        }
    }

    pub async fn read_feed(self: Arc<Self>) {
        let mut cursor = String::new();
        loop {
            let response = self.request(&format!("/v1/banks/0/feed?cursor={cursor}")).await.unwrap();
            let json = response.bytes().await.unwrap();
            // Megabytes of JSON would hold up this program's own queries.
            let parse = move || serde_json::from_slice::<FeedPage>(&json).unwrap();
            let page = tokio::task::spawn_blocking(parse).await.unwrap();
            cursor = page.cursor;
            if !page.more {
                sleep(Duration::from_millis(50)).await;
            }
        }
    }

    /// Fetches and checks some receipts, in each form.
    pub async fn weigh_receipts(&self) {
        for packed in [false, true] {
            let (mut sizes, mut checking) = (Vec::new(), Duration::ZERO);
            for id in (0..RECEIPTS_WEIGHED)
                .filter_map(|_| self.draw(Age::Any))
                .map(|it| it.payment.id(self.network()))
            {
                let Proof { proof } =
                    self.get(&format!("/v1/payments/{id}/receipt?packed={packed}")).await.unwrap();
                let began = Instant::now();
                self.check_receipt(id, &proof.0);
                checking += began.elapsed();
                sizes.push(proof.0.len());
            }
            sizes.sort_unstable();
            let [p50, p99] = [50, 99].map(|percent| sizes[sizes.len() * percent / 100]);
            println!(
                "receipt, packed {packed}: p50 {p50} bytes, p99 {p99}, checked in {:.1?}",
                checking / RECEIPTS_WEIGHED
            );
        }
    }

    pub fn report(&self) {
        for (name, latencies) in &*self.latencies.lock() {
            let [p50, p99, max] = [0.5, 0.99, 1.0].map(|it| latencies.value_at_quantile(it) as f64 / 1e3);
            println!("{name}: p50 {p50:.1} ms, p99 {p99:.1} ms, max {max:.1} ms, of {}", latencies.len());
        }
        assert_eq!(self.wrong.load(Relaxed), 0, "there were wrong answers");
    }

    fn network(&self) -> &Network {
        &self.load.committee.sample.network
    }

    async fn request(&self, path: &str) -> reqwest::Result<reqwest::Response> {
        self.http.get(format!("{}{path}", self.load.committee.url(0))).send().await
    }

    async fn get<T: DeserializeOwned>(&self, path: &str) -> reqwest::Result<T> {
        self.request(path).await?.error_for_status()?.json().await
    }

    fn record(&self, name: &str, latency: Duration) {
        let mut latencies = self.latencies.lock();
        let latencies = latencies.entry(name.to_owned()).or_insert_with(|| Histogram::new(3).unwrap());
        latencies.record(latency.as_micros() as u64).unwrap();
    }

    fn draw(&self, age: Age) -> Option<Arc<Offer>> {
        let offers = self.load.offers.read();
        let oldest = match age {
            Age::Any => 0,
            Age::Recent => offers.len().saturating_sub(RECENT_BUNDLES),
            Age::Unknown => return None,
        };
        Some(offers[tallyline_protocol::random::within(oldest..offers.len())].clone())
    }

    /// Anything short of "confirmed" must be explained by how far the archive says that it has caught up.
    async fn check_status(&self, offer: Option<&Offer>) -> Result<(), Box<dyn std::error::Error>> {
        let id = offer.map_or_else(
            || PaymentId(tallyline_protocol::random::value()),
            |offer| offer.payment.id(self.network()),
        );
        let may_be_unconfirmed = |time| offer.is_none_or(|offer| !offer.is_final_by(time));
        let response = self.request(&format!("/v1/payments/{id}")).await?;
        if response.status() != 200 {
            let problem: serde_json::Value = response.json().await?;
            let caught_up_to = problem["caught_up_to"].as_u64().map(Timestamp);
            let is_right =
                problem["code"] == "unknown_payment" && caught_up_to.is_some_and(may_be_unconfirmed);
            return is_right.then_some(()).ok_or_else(|| problem.to_string().into());
        }
        let status: PaymentStatus = response.json().await?;
        let is_right = offer.is_some_and(|offer| {
            let has_quorum = status.votes >= self.network().quorum().size();
            let state_fits = match status.state {
                State::Confirmed => has_quorum && offer.final_at.get().is_some(),
                State::Pending => !has_quorum && may_be_unconfirmed(status.caught_up_to),
                State::Contested | State::Dead | State::Lapsed => false,
            };
            state_fits && status.id == id && status.payment.0 == wire::encode(&offer.payment)
        });
        is_right.then_some(()).ok_or_else(|| format!("{status:?}").into())
    }

    async fn hear(self: &Arc<Self>, Incoming { id, proof, .. }: Incoming) {
        let offer = self.load.unheard.lock().remove(&id).expect("a till hears each of its payments once");
        self.record("till", offer.final_at.get().expect("it is final").elapsed());
        let client = self.clone();
        // This takes milliseconds too.
        tokio::task::spawn_blocking(move || client.check_receipt(id, &proof.0)).await.unwrap();
    }

    fn check_receipt(&self, id: PaymentId, proof: &[u8]) {
        let verdict = ProofFile::decode(self.network(), proof).unwrap().verify(self.network());
        assert!(matches!(verdict, Ok(Verdict::Confirmed(confirmation)) if confirmation.id() == id));
    }
}

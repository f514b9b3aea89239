//! A process of tills, or of banks.

use std::collections::{BTreeMap, HashSet};
use std::fmt;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use tallyline_api::archive::{FeedPage, FeedQuery};
use tallyline_api::delivery::{ARCHIVE_GRACE, Audience, Checker, GRACE, Page, Source, StreamQuery};
use tallyline_protocol::{BankIndex, Network, Parcel, Payment, PaymentId, Timestamp, VerifiedParcel, wire};
use tallyline_service::client::{self, CallError};
use tallyline_service::{Clock, SystemClock, load_network};
use tallyline_wallet::{Cursors, Watcher};
use tokio::sync::Notify;

use crate::load::{BANKS, PAYERS_WAIT, shop};
use crate::{Options, TILLS_IN_A_PROCESS, VOTES, loopback};

/// The payments that have been heard.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    pub count: u64,
    pub sum_of_ids: u64,
    /// How many took each number of milliseconds, rounded up.
    delays: BTreeMap<u64, u64>,
}

/// Does what a bank's feed does, and keeps no books.
struct Bank {
    index: BankIndex,
    http: reqwest::Client,
    checker: Arc<Checker>,
    taken: Mutex<HashSet<PaymentId>>,
    tally: Arc<Mutex<Tally>>,
    overtaken: Notify,
}

pub async fn run(dir: &Path, options: &Options) {
    let mut file = load_network(dir.join("network.toml")).unwrap().file().clone();
    let own = loopback(options.first_till.unwrap_or(0) / TILLS_IN_A_PROCESS);
    file.delivery.iter_mut().for_each(|node| node.http = node.http.replace(&loopback(0), &own));
    if options.fault.as_deref() == Some("hide") {
        file.delivery[0].http = hiding_node();
    }
    let (network, mut tallies) = (Arc::new(Network::new(file).unwrap()), Vec::<Arc<Mutex<Tally>>>::new());
    let watcher = Watcher::new(network.clone()).unwrap();
    if let Some(first) = options.first_till {
        let start = |number| {
            let (mut watch, tally) =
                (watcher.watch(shop(number), Cursors::new()), tallies.push_mut(Arc::default()).clone());
            let caught_up = watch.caught_up();
            tokio::spawn(async move {
                loop {
                    let parcel = watch.next_payments().await;
                    tally.lock().unwrap().hear_all(&parcel);
                }
            });
            caught_up
        };
        stream::iter(first..options.tills.min(first + TILLS_IN_A_PROCESS))
            .for_each_concurrent(64, start)
            .await;
    } else {
        let (http, checker) = (client::new().unwrap(), watcher.checker());
        for index in (0..BANKS).map(BankIndex) {
            let (http, checker, tally) =
                (http.clone(), checker.clone(), tallies.push_mut(Arc::default()).clone());
            let bank = Arc::new(Bank {
                index,
                http,
                checker,
                taken: Mutex::default(),
                tally,
                overtaken: Notify::new(),
            });
            network
                .file()
                .archives
                .iter()
                .for_each(|it| drop(tokio::spawn(bank.clone().check(it.http.clone()))));
            tokio::spawn(bank.listen());
        }
    }
    for line in std::io::stdin().lines() {
        if line.unwrap() == VOTES {
            for some in
                wire::decode::<Vec<Parcel>>(&std::fs::read(dir.join(VOTES)).unwrap()).unwrap().chunks(256)
            {
                watcher
                    .checker()
                    .verify_all(some.iter().map(|it| it.open(&network).unwrap()).collect())
                    .await
                    .unwrap();
            }
            continue;
        }
        let all = tallies.iter().map(|it| it.lock().unwrap().clone()).fold(Tally::default(), Tally::add);
        println!("{}", serde_json::to_string(&all).unwrap());
    }
}

/// The URL of a server whose streams have one empty page.
fn hiding_node() -> String {
    let listener = tallyline_link::tcp::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let answer = async || Page::stream(stream::iter([Page::default()]).chain(stream::pending()));
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer)).into_future());
    url
}

impl Bank {
    fn source<'a>(&'a self, url: &'a str) -> Source<'a> {
        Source {
            http: &self.http,
            passes: &tallyline_passes::Passes::NONE,
            url,
            audience: Audience::Bank(self.index),
        }
    }

    async fn listen(self: Arc<Self>) {
        for node in Audience::Bank(self.index).nodes(&self.checker.network).into_iter().cycle() {
            let follow = async {
                let mut pages = self.source(&node.http).open(&StreamQuery::default()).await?;
                loop {
                    let page = pages.next().await?;
                    self.take(&page.parcels).await;
                    self.fetch(&node.http, page.ids).await?;
                }
            };
            let _: Result<(), CallError> = tokio::select! {
                failed = follow => failed,
                () = async { tokio::time::sleep(Duration::from_secs(2)).await; self.overtaken.notified().await } => Ok(()),
            };
        }
    }

    async fn check(self: Arc<Self>, archive: String) {
        let mut query = FeedQuery { ids: true, wait_ms: Some(2000), ..FeedQuery::default() };
        loop {
            let request = self.http.get(format!("{archive}/v1/banks/{}/feed", self.index)).query(&query);
            let Ok(page) = client::call::<FeedPage>(request, Duration::from_secs(20)).await else { continue };
            let ids = page.names().unwrap();
            tokio::time::sleep(GRACE).await;
            if 2 * self.lacking(ids.clone()).len() > ids.len() {
                self.overtaken.notify_waiters();
            }
            let began = Instant::now();
            while !self.lacking(ids.clone()).is_empty() && began.elapsed() < ARCHIVE_GRACE / 2 {
                tokio::time::sleep(GRACE / 10).await;
            }
            let ids = self.lacking(ids);
            if !ids.is_empty() {
                self.overtaken.notify_waiters();
            }
            if self.fetch(&archive, ids).await.is_ok() {
                query.cursor = Some(page.cursor);
            }
        }
    }

    async fn fetch(&self, url: &str, mut ids: Vec<PaymentId>) -> Result<(), CallError> {
        loop {
            ids = self.lacking(ids);
            if ids.is_empty() {
                return Ok(());
            }
            self.take(&self.source(url).fetch(&ids).await?).await;
        }
    }

    fn lacking(&self, mut ids: Vec<PaymentId>) -> Vec<PaymentId> {
        let taken = self.taken.lock().unwrap();
        ids.retain(|id| !taken.contains(id));
        ids
    }

    async fn take(&self, parcels: &[Parcel]) {
        let opened = parcels.iter().map(|parcel| parcel.open(&self.checker.network).unwrap()).collect();
        for mut parcel in self.checker.verify_all(opened).await.unwrap() {
            let mut taken = self.taken.lock().unwrap();
            parcel.retain(|id| taken.insert(id));
            self.tally.lock().unwrap().hear_all(&parcel);
        }
    }
}

impl Tally {
    pub fn hear(&mut self, id: PaymentId, payment: &Payment, now: Timestamp) {
        let delay = now.since(payment.terms.issued_at + PAYERS_WAIT);
        *self.delays.entry(delay.as_micros().div_ceil(1000) as u64).or_default() += 1;
        self.sum_of_ids = self.sum_of_ids.wrapping_add(u64::from_le_bytes(*id.0.first_chunk().unwrap()));
        self.count += 1;
    }

    fn hear_all(&mut self, parcel: &VerifiedParcel) {
        let now = SystemClock.now();
        parcel.iter().for_each(|(confirmation, payment)| self.hear(confirmation.id(), payment, now));
    }

    pub fn add(mut self, other: Self) -> Self {
        other.delays.into_iter().for_each(|(delay, count)| *self.delays.entry(delay).or_default() += count);
        Self {
            count: self.count + other.count,
            sum_of_ids: self.sum_of_ids.wrapping_add(other.sum_of_ids),
            ..self
        }
    }

    fn quantile_ms(&self, share: f64) -> u64 {
        let mut below = 0;
        let reached = self.delays.iter().find(|&(_, count)| {
            below += count;
            below as f64 >= share * self.count as f64
        });
        reached.map_or(0, |(&delay, _)| delay)
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [median, p99, p999, most] = [0.5, 0.99, 0.999, 1.0].map(|share| self.quantile_ms(share));
        write!(f, "p50 {median} ms, p99 {p99} ms, p99.9 {p999} ms, slowest {most} ms")
    }
}

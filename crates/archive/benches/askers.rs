//! What each of an archive's askers costs it at the peak: `SIGN_ALL=0 BANKS=150 BUNDLE_PAYMENTS=120 cargo bench -p tallyline-archive --bench askers`.
//! Linux only.
//!
//! A real archive of a closed network, with TLS, follows the scripted validators of the `peak` benchmark. Meanwhile each kind of asker has
//! a turn, at the pace that 150 banks, 12 delivery nodes and 60,000 tills have together. `RATE` is the payments a second, and `ASKERS`
//! names the kinds, with commas between them. `PACE` multiplies their questions.

#![allow(dead_code, reason = "the other benchmark uses the rest of the files that they share")]

#[path = "../tests/archive/committee.rs"]
mod committee;
#[path = "peak/load.rs"]
mod load;
#[path = "../tests/archive/process.rs"]
mod process;

use std::collections::HashMap;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use committee::Committee;
use futures_util::future::OptionFuture;
use load::{BANKS, Load, VALIDATORS};
use process::Process;
use reqwest::{Method, RequestBuilder};
use tallyline_api::archive::{FeedPage, FeedQuery, Survey, SurveyedLine, Unpaid};
use tallyline_api::delivery::{MAX_PAGE_BYTES, PageDecoder};
use tallyline_archive::{Config, DEFAULT_CHECKPOINT_KIB};
use tallyline_link::{Receiver, Sender, connect};
use tallyline_protocol::wire::{FromArchive, ToArchive};
use tallyline_protocol::{
    Account, Amount, BankIndex, DeliveryInfo, Generation, Holder, Network, NetworkFile, Pass, PaymentRequest,
    SecretKey, random,
};
use tallyline_service::http::TlsFiles;
use tallyline_service::{Clock, SystemClock, config};
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TURN: Duration = Duration::from_secs(3);
/// So many of the tills ask here, each the more often.
const TILLS: u64 = 1000;

/// Each kind, how many connections it has, and how many questions they ask together in a second.
const ASKERS: [(&str, u64, u32); 11] = [
    ("nobody", 0, 0),
    // Each bank reads its ids five times a second, and waits for its exceptions.
    ("feeds", 150, 750),
    ("exceptions", 150, 75),
    // Each till reads its account once a minute, for which its bank asks for a fresh page.
    ("polls", 150, 450),
    // Each of 14 million accounts once in 70 minutes, and each bank's once a second.
    ("surveys", 150, 150),
    ("ids", 12, 300),
    // Two streams for each till, each judged every 18 s.
    ("passes", 12, 600),
    ("passes-singly", 96, 4400),
    ("visits", 100, 1000),
    // One request in twenty is not paid. The nodes ask about 40 at once, and a till that asks for itself needs two archives of three.
    ("expiries", 12, 150),
    ("expiries-singly", 200, 4000),
];

struct Scene {
    load: Arc<Load>,
    network: Network,
    certificate: reqwest::Certificate,
    nodes: Vec<SecretKey>,
    member: String,
    tills: Vec<(Account, String)>,
    answers: AtomicU64,
}

fn setting<T: std::str::FromStr>(name: &str, default: T) -> T {
    std::env::var(name).ok().and_then(|text| text.parse().ok()).unwrap_or(default)
}

fn main() {
    process::become_archive_if_asked();
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(6)
        .enable_all()
        .build()
        .unwrap()
        .block_on(run());
}

async fn run() {
    let folder = tempfile::tempdir().unwrap();
    let committee = Committee::start(folder.path(), VALIDATORS.into(), 1, DEFAULT_CHECKPOINT_KIB).await;
    let scene =
        Arc::new(Scene::new(Load::start(committee.clone(), Duration::from_millis(10), false), folder.path()));
    let archive = Process::start(&mut Command::new(std::env::current_exe().unwrap()), &committee.configs[0]);
    let http = scene.client();
    while !scene.request(&http, Method::GET, "/ready").send().await.is_ok_and(|it| it.status().is_success()) {
        sleep(Duration::from_millis(100)).await;
    }
    let rate = setting("RATE", 120_000);
    scene.load.start_paying(rate, u64::MAX, 0);
    sleep(TURN).await;
    let wanted = setting("ASKERS", String::new());
    for (kind, askers, per_second) in ASKERS {
        if !wanted.is_empty() && !wanted.split(',').any(|it| it == kind) {
            continue;
        }
        let per_second = per_second * setting("PACE", 1);
        let ((mut answers, mut questions), mut tasks) = (scene.link(0).await, JoinSet::new());
        questions.send(&ToArchive::End).await.unwrap();
        let FromArchive::End(end) = answers.next().await.unwrap() else { panic!("a wrong answer") };
        for asker in 0..askers {
            let pause = Duration::from_secs(askers) / per_second;
            tasks.spawn(scene.clone().keep_asking(kind, asker, pause, end.clone()));
        }
        sleep(TURN / 2).await;
        let (began, before, asked) = (Instant::now(), cpu(archive.0.id()), scene.answers.load(Relaxed));
        sleep(TURN).await;
        let (seconds, answers) =
            (began.elapsed().as_secs_f64(), (scene.answers.load(Relaxed) - asked) as f64);
        let mut cores = [0.0; 2];
        for (thread, (is_serving, used)) in cpu(archive.0.id()) {
            cores[usize::from(is_serving)] += (used - before.get(&thread).map_or(0.0, |it| it.1)) / seconds;
        }
        assert!(tasks.try_join_next().is_none(), "an asker was refused");
        tasks.shutdown().await;
        let ([following, serving], each) = (cores, 1e6 * seconds / answers);
        println!(
            "{kind}: {:.0} answers a second of {per_second}, {:.0} µs each, {serving:.2} cores; following {rate} a second, {following:.2}",
            answers / seconds,
            serving * each
        );
    }
}

impl Scene {
    /// Closes the network, adds the banks and the delivery nodes, and gives the archive a certificate.
    fn new(load: Arc<Load>, folder: &Path) -> Self {
        let Committee { sample, configs, .. } = &*load.committee;
        let nodes = Vec::from_iter((0..12).map(|_| SecretKey::generate()));
        let add = |bank| sample.signed(sample.amendment(BankIndex(bank as u16), 1, false));
        let list = |(place, key): (usize, &SecretKey)| DeliveryInfo {
            name: format!("node-{place}"),
            link_key: key.public(),
            http: format!("http://node-{place}.invalid"),
        };
        let delivery = nodes.iter().enumerate().map(list).collect();
        let amendments = (sample.banks.len() as u64..*BANKS).map(add).collect();
        let file = NetworkFile { closed: true, delivery, amendments, ..sample.network.file().clone() };
        let network = Network::new(file).unwrap();
        std::fs::write(folder.join("network.toml"), network.to_toml()).unwrap();

        let mut config: Config = config::load(&configs[0]).unwrap();
        let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256).unwrap();
        let issued = rcgen::CertificateParams::new([config.http.listen.ip().to_string()])
            .unwrap()
            .self_signed(&key)
            .unwrap();
        let tls = config
            .http
            .tls
            .insert(TlsFiles { certificate: folder.join("chain.pem"), key: folder.join("key.pem") });
        std::fs::write(&tls.certificate, issued.pem()).unwrap();
        tallyline_service::write_private(&tls.key, key.serialize_pem()).unwrap();
        std::fs::write(&configs[0], toml::to_string(&config).unwrap()).unwrap();

        let pass = |key: &SecretKey, holder| Pass::issue(&network, key, holder, SystemClock.now()).to_text();
        let till = |number| {
            let account = load::merchant(sample, number * 60_000 / TILLS + 1);
            (account, pass(&sample.bank_key(account.bank), Holder::Account(account, Generation::default())))
        };
        let (tills, member) =
            ((0..TILLS).map(till).collect(), pass(&nodes[0], Holder::Member(nodes[0].public())));
        let certificate = reqwest::Certificate::from_der(issued.der()).unwrap();
        Self { load, network, certificate, nodes, member, tills, answers: 0.into() }
    }

    fn client(&self) -> reqwest::Client {
        reqwest::Client::builder().no_proxy().tls_certs_only([self.certificate.clone()]).build().unwrap()
    }

    async fn link(&self, node: u64) -> (Receiver, Sender) {
        let archive = &self.network.file().archives[0];
        connect(&archive.address, &archive.link_key, Some(&self.nodes[node as usize]), MAX_PAGE_BYTES)
            .await
            .unwrap()
            .split()
    }

    fn request(&self, http: &reqwest::Client, method: Method, path: &str) -> RequestBuilder {
        http.request(method, format!("{}{path}", self.load.committee.url(0).replace("http:", "https:")))
    }

    async fn keep_asking(self: Arc<Self>, kind: &str, asker: u64, pause: Duration, mut cursor: String) {
        let http = self.client();
        let get = |path: &str| self.request(&http, Method::GET, path);
        let post = |path: &str| self.request(&http, Method::POST, path).bearer_auth(&self.member);
        let answer =
            async |request: RequestBuilder| request.send().await.unwrap().error_for_status().unwrap();
        let (mut link, bank) =
            (OptionFuture::from((kind == "ids").then(|| self.link(asker))).await, asker % *BANKS);
        sleep(pause.min(TURN / 3).mul_f64(random::value())).await;
        let mut ticks = interval(pause);
        loop {
            ticks.tick().await;
            let (account, pass) = &self.tills[random::within(0..self.tills.len())];
            match kind {
                "feeds" | "exceptions" | "polls" => {
                    let (route, fresh) = (if kind == "exceptions" { kind } else { "feed" }, kind == "polls");
                    let query = FeedQuery {
                        cursor: Some(cursor),
                        wait_ms: Some(2000),
                        ids: true,
                        fresh,
                        ..FeedQuery::default()
                    };
                    let request =
                        get(&format!("/v1/banks/{bank}/{route}")).query(&query).bearer_auth(&self.member);
                    cursor = answer(request).await.json::<FeedPage>().await.unwrap().cursor;
                }
                "surveys" => {
                    let line = |offer: &Arc<load::Offer>| {
                        let (payer, range) = (offer.payment.terms.payer, offer.payment.terms.range());
                        (payer.bank.0 == 0).then_some(SurveyedLine {
                            key: payer.key,
                            from: range.start.0,
                            until: range.end.0,
                        })
                    };
                    let paid = Vec::from_iter(self.load.offers.read().iter().filter_map(line));
                    let lines = (0..22).map(|_| paid[random::within(0..paid.len())]).collect();
                    answer(post("/v1/banks/0/survey").json(&Survey { lines })).await.bytes().await.unwrap();
                }
                "ids" => {
                    let (answers, questions) = link.as_mut().unwrap();
                    questions.send(&ToArchive::Confirmed { cursor, since: SystemClock.now() }).await.unwrap();
                    let FromArchive::Confirmed { cursor: next, .. } = answers.next().await.unwrap() else {
                        panic!("a wrong answer")
                    };
                    cursor = next;
                }
                "passes" => {
                    let passes =
                        Vec::from_iter((0..11).map(|_| &self.tills[random::within(0..self.tills.len())].1));
                    answer(post("/v1/passes").json(&passes)).await.bytes().await.unwrap();
                }
                "passes-singly" => drop(answer(get("/v1/pass").bearer_auth(pass)).await),
                "visits" => {
                    let request = get(&format!("/v1/accounts/{account}/receipts?ids=true&cursor={cursor}"));
                    let (mut stream, mut pages) =
                        (answer(request.bearer_auth(pass)).await, PageDecoder::default());
                    while pages.poll_page().unwrap().is_none() {
                        pages.handle_bytes(stream.chunk().await.unwrap().unwrap());
                    }
                }
                "expiries" => {
                    let any = |_| unpaid(self.tills[random::within(0..self.tills.len())].0);
                    let asked = answer(post("/v1/expiries").json(&Vec::from_iter((0..40).map(any)))).await;
                    assert!(asked.json::<Vec<Option<String>>>().await.unwrap().iter().all(Option::is_some));
                }
                _ => {
                    let query = serde_json::json!({"payee": account, "amount": "1", "reference": unpaid(*account).reference, "brief": true});
                    answer(get("/v1/expiry").query(&query).bearer_auth(pass)).await.bytes().await.unwrap();
                }
            }
            self.answers.fetch_add(1, Relaxed);
        }
    }
}

fn unpaid(payee: Account) -> Unpaid {
    let (label, expires_at) =
        (random::value::<u64>().to_string(), SystemClock.now() - Duration::from_secs(2));
    let request = PaymentRequest::new(&random::value(), payee, Amount(1), &label, expires_at, 1).unwrap();
    Unpaid { payee, amount: request.amount, reference: request.reference }
}

/// Each thread's CPU seconds, and whether it works for askers.
fn cpu(pid: u32) -> HashMap<std::ffi::OsString, (bool, f64)> {
    let of_one = |thread: std::fs::DirEntry| {
        let read = |file| std::fs::read_to_string(thread.path().join(file)).ok();
        let is_serving = ["tokio-rt-worker\n", "roll-call\n"].contains(&&*read("comm")?);
        Some((
            thread.file_name(),
            (is_serving, read("schedstat")?.split(' ').next()?.parse::<f64>().ok()? / 1e9),
        ))
    };
    std::fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().filter_map(of_one).collect()
}

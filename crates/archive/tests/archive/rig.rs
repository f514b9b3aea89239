//! Six scripted validators, real archives, and a client that verifies all that it is served.
//!
//! With six, β is 1, a quorum is 5, and support is 3.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::Serialize;
use serde::de::DeserializeOwned;
use tallyline_api::archive::{FeedPage, Incoming, PaymentStatus, Proof, State, Status};
use tallyline_api::text::Base64;
use tallyline_protocol::{
    Account, Bundle, Endorsement, Network, NetworkFile, Part, Payment, PaymentId, ProofFile, Receipt, Stamp,
    Verdict,
};
use tallyline_service::{Clock, Problem, SystemClock};
use tallyline_store::{Disk, RealDisk, Watermark};
use tempfile::TempDir;
use tokio::task::AbortHandle;

use crate::committee::Committee;
use crate::process::{Process, become_archive_if_asked};

const VALIDATORS: u16 = 6;
/// Small, so that every test has rows on disk.
const CHECKPOINT_KIB: u64 = 16;
const PATIENCE: Duration = Duration::from_secs(90);

/// Not a test: the way into the child process.
#[test]
fn archive_process() {
    become_archive_if_asked();
}

pub struct Rig {
    pub committee: Arc<Committee>,
    pub http: reqwest::Client,
    folder: TempDir,
}

/// One bank's place in its feed, and all that the feed has proved to it.
#[derive(Clone, Default)]
pub struct Bank {
    pub index: u16,
    pub cursor: String,
    pub exceptions_cursor: String,
    pub confirmed: Vec<PaymentId>,
    pub cancels: Vec<PaymentId>,
    /// Dead payments, and cancels that had votes and no quorum.
    pub void: BTreeSet<PaymentId>,
}

pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(result) = attempt().await {
            return result;
        }
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

impl Rig {
    /// Checkpoints are tiny, so that most answers come from the tables on disk.
    pub async fn new() -> Self {
        let rig = Self::silent().await;
        rig.start_heartbeats(0..VALIDATORS);
        rig
    }

    pub async fn silent() -> Self {
        Self::silent_with_archives(2).await
    }

    pub async fn silent_with_archives(archives: usize) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let committee = Committee::start(folder.path(), VALIDATORS.into(), archives, CHECKPOINT_KIB).await;
        Self { committee, http: reqwest::Client::builder().no_proxy().build().unwrap(), folder }
    }

    pub fn start_heartbeats(&self, validators: std::ops::Range<u16>) -> AbortHandle {
        let committee = self.committee.clone();
        tokio::spawn(async move {
            loop {
                validators.clone().for_each(|validator| committee.seal(validator, Vec::new()));
                tokio::time::sleep(Duration::from_millis(100)).await;
            }
        })
        .abort_handle()
    }

    pub fn network(&self) -> &Network {
        &self.committee.sample.network
    }

    pub fn payment(&self, payer: u64, payee: u64, offset: u64, amount: u64) -> Payment {
        self.committee.sample.payment(payer, payee, offset, amount)
    }

    /// One that is dated now. Archives send validators nothing that is dated far ahead.
    pub fn fresh_payment(&self, payer: u64, payee: u64, offset: u64, amount: u64) -> Payment {
        let sample = &self.committee.sample;
        sample
            .terms(payer, payee, offset, amount)
            .dated(SystemClock.now())
            .sign(self.network(), &sample.wallet(payer))
    }

    pub fn account(&self, number: u64) -> Account {
        self.committee.sample.account(number)
    }

    pub fn id(&self, payment: &Payment) -> PaymentId {
        payment.id(self.network())
    }

    pub fn stamp(
        &self,
        payments: &[Payment],
        voters: impl IntoIterator<Item = u16>,
        excluded: &[usize],
    ) -> Bundle {
        let bundle = self.committee.bundle(payments.to_vec());
        let stamp = Stamp { bundle: bundle.root(), ballot: excluded.iter().copied().collect() };
        voters.into_iter().for_each(|voter| self.committee.seal(voter, vec![stamp.clone()]));
        bundle
    }

    pub fn data(&self, archive: usize) -> PathBuf {
        self.folder.path().join(format!("archive-{archive}"))
    }

    /// From its next start on.
    pub fn allow_skipping(&self, archive: usize) {
        self.skip_lost_history(archive, "true");
    }

    pub fn skip_lost_history(&self, archive: usize, value: &str) {
        self.configure(archive, "skip_lost_history", value);
    }

    /// From its next start on.
    pub fn configure(&self, archive: usize, key: &str, value: &str) {
        let path = &self.committee.configs[archive];
        let mut config: toml::Table = std::fs::read_to_string(path).unwrap().parse().unwrap();
        config.insert(key.to_owned(), value.parse().unwrap());
        std::fs::write(path, config.to_string()).unwrap();
    }

    /// Takes an archive out of the network file, from the others' next start on.
    pub fn write_off(&self, archive: usize) {
        self.edit_network_file(|file| drop(file.archives.remove(archive)));
    }

    /// It holds from each archive's next start on.
    pub fn edit_network_file(&self, edit: impl FnOnce(&mut NetworkFile)) {
        let mut file = self.network().file().clone();
        edit(&mut file);
        std::fs::write(self.folder.path().join("network.toml"), Network::new(file).unwrap().to_toml())
            .unwrap();
    }

    /// Waits until the first archive gives this as its reason for not being ready.
    pub async fn waits_because(&self, reason: &str) {
        eventually("it says why it waits", async || {
            self.request("/ready").send().await.ok()?.text().await.ok()?.contains(reason).then_some(())
        })
        .await;
    }

    /// The power goes at a killed archive: all that no sync had covered is lost.
    pub fn lose_unsynced(&self, archive: usize) {
        let disk = RealDisk::open(self.data(archive).join("journal")).unwrap();
        let synced = Watermark::recover(&disk, &disk.list().unwrap(), "synced").unwrap().value;
        disk.open("0000000000000000.journal").unwrap().truncate(synced).unwrap();
    }

    /// Kills an archive, and starts it on an empty disk. Returns as soon as it says that it has caught up.
    pub async fn replace_disk(&self, archive: usize, process: Process) -> Process {
        drop(process);
        std::fs::remove_dir_all(self.data(archive)).unwrap();
        let process = self.spawn(archive);
        self.answers(archive).await;
        process
    }

    /// Returns as soon as it says that it has caught up, and so answers every kind of question.
    pub async fn answers(&self, archive: usize) -> Status {
        let url = format!("{}/v1/status", self.committee.url(archive));
        eventually("it has caught up", async || {
            self.http.get(&url).send().await.ok()?.json::<Status>().await.ok().filter(|it| it.ready)
        })
        .await
    }

    /// Posts to the first archive a receipt for a payment of which no log shows anything.
    pub async fn post_unlogged_receipt(&self, payment: Payment) -> Receipt {
        let bundle = Bundle::new(self.network(), vec![payment]);
        let stamp = Stamp { bundle: bundle.root(), ballot: Default::default() };
        let votes =
            (0..5).map(|voter| self.committee.sample.vote(voter, 0, SystemClock.now(), &stamp)).collect();
        let receipt = Receipt(Endorsement { payment, parts: vec![Part { place: bundle.place(0), votes }] });
        let proof = Base64(ProofFile::Receipt(receipt.clone()).encode(self.network()));
        self.post::<PaymentStatus>("/v1/receipts", &Proof { proof }).await.unwrap();
        receipt
    }

    pub fn spawn(&self, archive: usize) -> Process {
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["--exact", "rig::archive_process", "--nocapture"]);
        Process::start(&mut command, &self.committee.configs[archive])
    }

    pub async fn start(&self, archive: usize) -> Process {
        let process = self.spawn(archive);
        self.catch_up(archive).await;
        process
    }

    /// Waits until the archive is ready and holds all that has been sealed so far.
    pub async fn catch_up(&self, archive: usize) -> Status {
        let sealed: Vec<_> = self.committee.logs.iter().map(|log| log.lock().next()).collect();
        eventually("the archive has caught up", async || {
            let response = self.http.get(format!("{}/v1/status", self.committee.url(archive))).send().await;
            let status: Status = response.ok()?.json().await.ok()?;
            let whole = status.validators.iter().zip(&sealed).all(|(held, &sealed)| held.next.0 >= sealed);
            (status.ready && whole).then_some(status)
        })
        .await
    }

    pub fn request(&self, path: &str) -> reqwest::RequestBuilder {
        self.http.get(format!("{}{path}", self.committee.url(0)))
    }

    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Problem> {
        read(self.request(path).send().await.unwrap()).await
    }

    /// Waits until the archive denies an id that no test uses. One that is ready may still lack the last validator's log.
    pub async fn has_every_log(&self) {
        let path = format!("/v1/payments/{}", "f".repeat(64));
        eventually("it has every log", async || {
            (self.problem(&path).await.code != "catching_up").then_some(())
        })
        .await;
    }

    pub async fn problem(&self, path: &str) -> Problem {
        self.get::<PaymentStatus>(path).await.unwrap_err()
    }

    /// Posts again while the writer's queue is full, as the API asks.
    pub async fn post<T: DeserializeOwned>(&self, path: &str, body: &impl Serialize) -> Result<T, Problem> {
        let url = format!("{}{path}", self.committee.url(0));
        eventually("it has room", async || {
            let answer = read(self.http.post(&url).json(body).send().await.unwrap()).await;
            Some(answer).filter(|answer| !matches!(answer, Err(problem) if problem.code == "busy"))
        })
        .await
    }

    pub fn verify(&self, proof: &Base64) -> Verdict {
        ProofFile::decode(self.network(), &proof.0).unwrap().verify(self.network()).unwrap()
    }

    /// A payment's state once the archive has caught up. If that is final, its proof has been checked.
    pub async fn state(&self, payment: &Payment) -> State {
        self.catch_up(0).await;
        let id = self.id(payment);
        let status: PaymentStatus = self.get(&format!("/v1/payments/{id}")).await.unwrap();
        let proof = async |kind| {
            self.get::<Proof>(&format!("/v1/payments/{id}/{kind}")).await.map(|it| self.verify(&it.proof))
        };
        match (status.state, proof("receipt").await, proof("death").await) {
            (State::Confirmed, Ok(Verdict::Confirmed(confirmation)), Err(_)) => {
                assert_eq!(confirmation.id(), id);
                assert!(
                    matches!(proof("receipt?packed=true").await, Ok(Verdict::Confirmed(it)) if it.id() == id)
                );
                assert!(
                    matches!(proof("receipt?packed=false").await, Ok(Verdict::Confirmed(it)) if it.id() == id)
                );
                assert!((status.min..=status.max.unwrap()).contains(&confirmation.timestamp()));
            }
            (State::Dead, Err(_), Ok(Verdict::Dead(death))) => assert_eq!(death.id(), id),
            (State::Pending | State::Contested | State::Lapsed, Err(receipt), Err(death)) => {
                assert!(receipt.retry && death.retry)
            }
            other => panic!("the status and the proofs disagree: {other:?}"),
        }
        status.state
    }

    /// Takes one page of each feed, if the archive gives them.
    pub async fn poll_feed(&self, bank: &mut Bank) -> Option<bool> {
        let mut more = false;
        for (name, cursor) in [("feed", &mut bank.cursor), ("exceptions", &mut bank.exceptions_cursor)] {
            let request = self.request(&format!("/v1/banks/{}/{name}?wait_ms=0&cursor={cursor}", bank.index));
            let page: FeedPage = request.send().await.ok()?.error_for_status().ok()?.json().await.ok()?;
            let mut feed = page.verify(self.network()).unwrap();
            let debits = feed.confirmed.extract_if(.., |(_, it)| it.terms.payee.bank.0 != bank.index);
            assert!(debits.into_iter().all(|(_, payment)| payment.terms.payer.bank.0 == bank.index));
            assert!(feed.void.iter().all(|void| void.payer.bank.0 == bank.index && name == "exceptions"));
            bank.confirmed.extend(feed.confirmed.iter().map(|(confirmation, _)| confirmation.id()));
            let cancels = feed.confirmed.iter().filter(|(_, payment)| payment.terms.is_self_payment());
            bank.cancels.extend(cancels.map(|(confirmation, _)| confirmation.id()));
            bank.void.extend(feed.void.iter().map(|void| void.id));
            (*cursor, more) = (page.cursor, more || page.more);
        }
        Some(more)
    }

    /// Reads on until `done` and the feed's end.
    pub async fn follow_feed(&self, bank: &mut Bank, done: impl Fn(&Bank) -> bool) {
        eventually("the feed has it all", async || {
            (!self.poll_feed(bank).await? && done(bank)).then_some(())
        })
        .await;
    }

    pub async fn stream(&self, payee: u64, cursor: &str) -> Stream<'_> {
        let request = self.request(&format!("/v1/accounts/{}/incoming", self.account(payee)));
        let response =
            request.header("last-event-id", cursor).send().await.unwrap().error_for_status().unwrap();
        Stream { rig: self, response, unread: String::new() }
    }
}

pub struct Stream<'a> {
    rig: &'a Rig,
    response: reqwest::Response,
    unread: String,
}

impl Stream<'_> {
    /// The id with which the stream opens, before any payment or keep-alive.
    pub async fn opening_id(&mut self) -> String {
        while !self.unread.contains("\n\n") {
            self.unread += std::str::from_utf8(&self.response.chunk().await.unwrap().unwrap()).unwrap();
        }
        let (opening, _) = self.unread.split_once("\n\n").unwrap();
        opening.strip_prefix("id: ").expect("a stream opens with an id").to_owned()
    }

    pub async fn next(&mut self) -> Incoming {
        let began = Instant::now();
        loop {
            while let Some((line, rest)) = self.unread.split_once('\n') {
                let incoming =
                    line.strip_prefix("data: ").map(|json| serde_json::from_str::<Incoming>(json).unwrap());
                self.unread = rest.to_owned();
                if let Some(incoming) = incoming {
                    assert!(
                        matches!(self.rig.verify(&incoming.proof), Verdict::Confirmed(it) if it.id() == incoming.id)
                    );
                    return incoming;
                }
            }
            // Keep-alives bring the loop round.
            assert!(began.elapsed() < PATIENCE, "gave up waiting for a payment");
            self.unread += std::str::from_utf8(&self.response.chunk().await.unwrap().unwrap()).unwrap();
        }
    }
}

async fn read<T: DeserializeOwned>(response: reqwest::Response) -> Result<T, Problem> {
    if response.status().is_success() {
        Ok(response.json().await.unwrap())
    } else {
        Err(response.json().await.unwrap())
    }
}

//! The bank on a real disk and real sockets, with archives and a gateway that the test plays.

mod backup;
mod behind;
mod lost_record;
mod old_skips;
mod orders;
mod tokens;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::Query;
use axum::http::StatusCode;
use axum::routing::{get, post};
use parking_lot::Mutex;
use tallyline_api::archive::{FeedPage, FeedQuery};
use tallyline_api::bank::{AccountState, CreditQuery, Release, Sum};
use tallyline_api::text::Base64;
use tallyline_bank::books::{Entry, Fact};
use tallyline_bank::teller::MAX_DEPOSIT;
use tallyline_bank::{Config, Error, OpeningDeposit};
use tallyline_protocol::sample::{Sample, key};
use tallyline_protocol::{
    Account, Allowance, Amendment, Amount, BankIndex, Bundle, Extract, Network, Offset, Payment, ProofFile,
    REVOKING_FROM, Receipt, Retry, Round, ServiceInfo, Terms, Timestamp, VoidVotes, wire,
};
use tallyline_service::client::{self, CallError, call};
use tallyline_service::{HttpConfig, NodeConfig, NodeKeys, Problem, Shutdown, write_private};
use tallyline_store::drill::Snapshot;
use tallyline_store::{Log, Options, RealDisk};
use tokio::net::TcpListener;
use tokio::task::JoinHandle;

const TOKEN: &str = "a token that is long enough";
const PATIENCE: Duration = Duration::from_secs(60);

/// An archive that ignores cursors, and repeats all that it has in every page. The second is the slower.
type Archive = Arc<Mutex<Holdings>>;

#[derive(Clone, Default)]
struct Holdings {
    proofs: Vec<Base64>,
    horizon: Option<Timestamp>,
    /// What it says of any payment.
    status: Option<serde_json::Value>,
    /// Its answers are no pages.
    is_broken: bool,
    /// Its logs stop before the bank started.
    is_behind: bool,
    /// By how much its logs trail the validators'.
    lag: Duration,
    /// It takes requests, and answers none.
    is_silent: bool,
    /// It takes so long over its next answer to a poll, and says that it is fresh only if this says so.
    stall: Option<(Duration, bool)>,
    /// How often it has been asked for a `fresh` page.
    polls: usize,
    /// What it names on a `fresh` page.
    undecided: Vec<tallyline_api::archive::Undecided>,
    /// What it has in its feed of exceptions, if that differs.
    exceptions: Option<Box<Holdings>>,
}

/// Bank 0, where wallet 0 starts with 1,000 and wallet 3 has no account yet.
struct Rig {
    sample: Sample,
    config: Config,
    archives: [Archive; 2],
    lines: Lines,
    http: reqwest::Client,
    running: Option<(Shutdown, JoinHandle<Result<(), Error>>)>,
    _folder: tempfile::TempDir,
}

/// It runs on from the date of the samples' votes, whatever the machine's clock says.
fn archives_time(began: Instant) -> Timestamp {
    Sample::EPOCH + Duration::from_secs(1) + began.elapsed()
}

async fn serve_archive(index: usize, archive: Archive) -> ServiceInfo {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let http = format!("http://{}", listener.local_addr().unwrap());
    let (began, holdings) = (Instant::now(), archive.clone());
    let status = async move || {
        holdings.lock().status.clone().map(Json).ok_or_else(|| Problem::not_found("unknown_payment", ""))
    };
    let feed = async move |axum::extract::Path(route): axum::extract::Path<String>,
                           query: Query<FeedQuery>| {
        archive.lock().polls += usize::from(query.fresh);
        while archive.lock().is_silent {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        let (stall, is_level) =
            archive.lock().stall.take_if(|_| query.fresh).unwrap_or((Duration::ZERO, true));
        tokio::time::sleep(stall + Duration::from_millis(200 * index as u64)).await;
        let mut holdings = archive.lock().clone();
        if route == "exceptions" {
            holdings =
                holdings.exceptions.clone().map_or(Holdings { proofs: Vec::new(), ..holdings }, |it| *it);
        }
        let Holdings { proofs, horizon, is_broken, is_behind, lag, undecided, .. } = holdings;
        Json((!is_broken).then(|| FeedPage {
            named: None,
            undecided,
            fresh: query.fresh && is_level && !is_behind && lag.is_zero(),
            cursor: "end".to_owned(),
            more: false,
            caught_up_to: if is_behind { Timestamp::ZERO } else { archives_time(began) - lag },
            horizon,
            extract: Base64(wire::encode(&Extract::default())),
            proofs,
            void: Vec::new(),
        }))
    };
    let routes =
        axum::Router::new().route("/v1/banks/0/{route}", get(feed)).route("/v1/payments/{id}", get(status));
    tokio::spawn(async { axum::serve(listener, routes).await });
    let link_key = key(1, "archive", index as u64).public();
    ServiceInfo { name: format!("archive-{index}"), link_key, address: String::new(), http }
}

/// The payment that is confirmed at each offset of each account.
type Lines = Arc<Mutex<BTreeMap<(Account, Offset), Payment>>>;

/// It has the first payment at each offset confirmed that is not past its deadline. Its time stands still at the samples' date.
async fn serve_gateway(sample: Sample, line: Lines) -> ServiceInfo {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let http = format!("http://{}", listener.local_addr().unwrap());
    let submit = async move |payment: axum::body::Bytes| {
        let (network, payment) = (&sample.network, wire::decode::<Payment>(&payment).unwrap());
        if payment.terms.deadline < Sample::EPOCH {
            let proof = ProofFile::Death(sample.death(&Bundle::new(network, vec![payment]), 0, Round::FIRST));
            let dead = Problem::new(StatusCode::CONFLICT, "dead", Retry::No, "it is too late");
            return Err(dead.with("proof", Base64(proof.encode(network))));
        }
        let first = *line.lock().entry((payment.terms.payer, payment.terms.offset)).or_insert(payment);
        if first != payment {
            return Err(Problem::new(StatusCode::CONFLICT, "overlaps", Retry::Later, "its range is taken"));
        }
        let receipt = ProofFile::Receipt(sample.receipt(&Bundle::new(network, vec![first]), 0));
        Ok(receipt.encode(network))
    };
    tokio::spawn(async {
        axum::serve(
            listener,
            axum::Router::new().route("/v1/payments", post(submit)).route("/v1/network", get("")),
        )
        .await
    });
    ServiceInfo {
        name: "gateway".to_owned(),
        link_key: key(1, "gateway", 0).public(),
        address: String::new(),
        http,
    }
}

impl Rig {
    async fn start() -> Self {
        let (sample, folder, archives) =
            (Sample::new(1, 6), tempfile::tempdir().unwrap(), <[Archive; 2]>::default());
        let mut file = sample.network.file().clone();
        for (index, archive) in archives.iter().enumerate() {
            file.archives.push(serve_archive(index, archive.clone()).await);
        }
        let lines = Lines::default();
        file.gateways.push(serve_gateway(sample.clone(), lines.clone()).await);
        // A loopback address of its own keeps the port free across restarts.
        let [a, b, c, ..] = NodeKeys::generate().link.public().0;
        let http = HttpConfig::new(([127, a | 1, b, c | 1], 7600).into());
        let mut config = Config {
            network: "network.toml".into(),
            keys: "bank.key".into(),
            index: None,
            data: "data".into(),
            mirror: "mirror".into(),
            one_disk: true,
            operator_token: "token".into(),
            http,
            pay_back: false,
            opening_deposits: vec![OpeningDeposit { account: sample.account(0), amount: Amount(1000) }],
            opening_orders: None,
            read_token: None,
            money_token: None,
            control_token: None,
            backup: None,
            backup_every_s: None,
        };
        config.resolve_paths(&folder.path().join("bank.toml"));
        std::fs::write(&config.network, Network::new(file).unwrap().to_toml()).unwrap();
        NodeKeys { signing: sample.banks[0].clone(), ..NodeKeys::generate() }.save(&config.keys).unwrap();
        write_private(&config.operator_token, TOKEN).unwrap();
        let mut rig = Self {
            sample,
            config,
            archives,
            lines,
            http: client::new().unwrap(),
            running: None,
            _folder: folder,
        };
        rig.restart_without(&[]).await;
        rig
    }

    async fn stop(&mut self) {
        if let Some((shutdown, running)) = self.running.take() {
            shutdown.trigger();
            running.await.unwrap().unwrap();
        }
    }

    async fn restart_without(&mut self, lost: &[&Path]) {
        self.stop().await;
        lost.iter().for_each(|folder| std::fs::remove_dir_all(folder).unwrap());
        self.launch().await;
        self.until(0, |_| true).await;
    }

    /// Starts the bank, and waits only until it listens.
    async fn launch(&mut self) {
        let shutdown = Shutdown::new();
        let running = tokio::spawn(tallyline_bank::run(self.config.clone(), shutdown.clone()));
        while matches!(self.state(0).await, Err(CallError::Unreachable(_))) {
            assert!(!running.is_finished(), "{:?}", running.await);
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
        self.running = Some((shutdown, running));
    }

    fn url(&self, wallet: u64) -> String {
        format!("http://{}/v1/accounts/{}", self.config.http.listen, self.sample.account(wallet))
    }

    async fn state(&self, wallet: u64) -> Result<AccountState, CallError> {
        call(self.http.get(self.url(wallet)), PATIENCE).await
    }

    async fn page(&self, path: &str) -> String {
        let answer = self.http.get(format!("http://{}/{path}", self.config.http.listen)).send().await;
        answer.unwrap().text().await.unwrap()
    }

    async fn credit(&self, wallet: u64, payment: &Payment) -> Result<AccountState, CallError> {
        let url = format!("{}/credits/{}", self.url(wallet), payment.id(&self.sample.network));
        call(self.http.get(url).query(&CreditQuery { issued_at: payment.terms.issued_at }), PATIENCE).await
    }

    async fn until(&self, wallet: u64, holds: impl Fn(&AccountState) -> bool) -> AccountState {
        let started = Instant::now();
        loop {
            match self.state(wallet).await {
                Ok(state) if holds(&state) => return state,
                other => assert!(started.elapsed() < PATIENCE, "{other:?}"),
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    }

    async fn open(&self, wallet: u64, token: &str) -> Result<AccountState, CallError> {
        call(self.http.put(self.url(wallet)).bearer_auth(token), PATIENCE).await
    }

    async fn deposit(
        &self,
        wallet: u64,
        name: &str,
        amount: u64,
        token: &str,
    ) -> Result<AccountState, CallError> {
        let request = self.http.put(format!("{}/deposits/{name}", self.url(wallet))).json(&Sum { amount });
        call(request.bearer_auth(token), PATIENCE).await
    }

    async fn hand_in(&self, wallet: u64, votes: VoidVotes) -> Result<AccountState, CallError> {
        let release = Release { votes: Base64(wire::encode(&votes)) };
        call(self.http.post(format!("{}/releases", self.url(wallet))).json(&release), PATIENCE).await
    }

    /// Has an archive show a receipt with so many votes. Five confirm.
    fn publish(&self, archive: usize, (payer, payee, offset, amount): (u64, u64, u64, u64), votes: u16) {
        self.publish_payment(archive, self.sample.payment(payer, payee, offset, amount), votes);
    }

    fn unlimited_payment(&self, payer: u64, payee: u64, amount: u64) -> Payment {
        let (sample, account) = (&self.sample, self.sample.account(payer));
        let allowance =
            Allowance::issue(&sample.network, &sample.bank_key(account.bank), &account, Offset(u64::MAX));
        Terms { allowance, ..sample.terms(payer, payee, 0, amount) }
            .sign(&sample.network, &sample.wallet(payer))
    }

    /// The amounts that the bank has paid to other banks.
    fn paid_back(&self) -> Vec<u64> {
        self.lines
            .lock()
            .values()
            .filter(|it| it.terms.payee.bank.0 != 0)
            .map(|it| it.terms.amount.0)
            .collect()
    }

    /// Has an archive show every payment of the bank's own that has been confirmed.
    fn publish_the_banks(&self, archive: usize) {
        self.lines.lock().values().for_each(|&payment| self.publish_payment(archive, payment, 5));
    }

    fn publish_payment(&self, archive: usize, payment: Payment, votes: u16) {
        let bundle = Bundle::new(&self.sample.network, vec![payment]);
        let proof = ProofFile::Receipt(Receipt(self.sample.endorsement(&bundle, 0, 0..votes)));
        self.archives[archive].lock().proofs.push(Base64(proof.encode(&self.sample.network)));
    }
}

fn code(answer: Result<AccountState, CallError>) -> String {
    let Err(CallError::Refused(problem)) = answer else { panic!("{answer:?}") };
    problem.code
}

#[tokio::test]
async fn only_the_operator_gives_orders_and_repeating_one_changes_nothing() {
    let rig = Rig::start().await;
    assert_eq!(code(rig.open(3, "a guess").await), "unauthorized");
    assert_eq!(code(rig.deposit(0, "cash", 5, "").await), "unauthorized");
    assert_eq!(code(rig.deposit(3, "cash", 5, TOKEN).await), "unknown_account");
    assert_eq!(code(rig.open(1, TOKEN).await), "unknown_account", "it is another bank's");
    assert_eq!(code(rig.deposit(0, "cash", 0, TOKEN).await), "malformed");
    for _ in 0..2 {
        rig.open(3, TOKEN).await.unwrap();
        let state = rig.deposit(3, "cash", 5, TOKEN).await.unwrap();
        assert_eq!(state.allowance(&rig.sample.network, &rig.sample.account(3)).unwrap().limit.0, 5);
    }
    assert_eq!(code(rig.deposit(3, "cash", 6, TOKEN).await), "deposit_conflict");
}

#[tokio::test]
async fn an_order_with_a_field_that_the_bank_does_not_know_is_refused_and_does_nothing() {
    let rig = Rig::start().await;
    let put = |rest: &str| rig.http.put(rig.url(3) + rest).bearer_auth(TOKEN);
    let deposit = put("/deposits/cash?currency=SEK").json(&Sum { amount: 5 });
    for request in [put("").body(r#"{"frozen":true}"#), put("").body("frozen"), put("?frozen=true"), deposit]
    {
        assert_eq!(code(call::<AccountState>(request, PATIENCE).await), "malformed");
    }
    assert_eq!(code(rig.state(3).await), "unknown_account");
    call::<AccountState>(put("").body("{}"), PATIENCE).await.unwrap();
}

#[tokio::test]
async fn a_lying_archive_adds_nothing_and_money_waits_for_its_account() {
    let rig = Rig::start().await;
    rig.publish(0, (1, 0, 0, 500), 4);
    rig.publish(1, (2, 3, 0, 7), 5);
    rig.publish(1, (2, 0, 7, 20), 5);
    assert_eq!(rig.until(0, |state| state.received > 0).await.limit, 1020);
    assert_eq!(code(rig.state(3).await), "catching_up", "one archive of two is no majority");
    rig.archives[0].lock().proofs.clear();
    assert_eq!(code(rig.state(3).await), "unknown_account");
    assert_eq!(rig.open(3, TOKEN).await.unwrap().limit, 7);
}

#[tokio::test]
async fn votes_that_no_archive_has_release_their_points_once_and_only_if_they_prove_it() {
    let mut rig = Rig::start().await;
    let sample = rig.sample.clone();
    let votes = |payment, voters| sample.endorsement(&Bundle::new(&sample.network, vec![payment]), 0, voters);
    let alone = |payment, voters| VoidVotes::of_cancel(votes(payment, voters));
    let [cancel, rent, tea] =
        [(0, 0, 40), (1, 40, 100), (2, 40, 10)].map(|(to, at, amount)| sample.payment(0, to, at, amount));
    let dead = |against| VoidVotes { rivals: vec![votes(tea, against)], ..alone(rent, 0..1) };
    let mut forged = alone(cancel, 0..3);
    forged.endorsement.parts[0].votes[2].timestamp.0 += 1;
    for lie in [forged, alone(rent, 0..5), dead(1..5)] {
        assert_eq!(code(rig.hand_in(0, lie).await), "invalid_proof");
    }
    let anothers = alone(sample.payment(3, 3, 0, 5), 0..5);
    assert_eq!(code(rig.hand_in(0, anothers.clone()).await), "malformed");
    assert_eq!(code(rig.hand_in(3, anothers).await), "unknown_account");

    for (voters, released) in [(0..4, 0), (0..4, 0), (4..5, 40), (0..5, 40)] {
        assert_eq!(rig.hand_in(0, alone(cancel, voters)).await.unwrap().released, released);
    }
    assert_eq!(rig.hand_in(0, alone(sample.payment(0, 0, 50, 90), 1..5)).await.unwrap().limit, 1040);
    assert_eq!(rig.hand_in(0, dead(1..6)).await.unwrap().limit, 1130);
    let data = rig.config.data.clone();
    rig.restart_without(&[&data]).await;
    rig.publish_payment(0, cancel, 5);
    rig.publish(0, (1, 0, 0, 1), 5);
    assert_eq!(rig.until(0, |state| state.received == 1).await.limit, 1131);
}

#[tokio::test]
async fn a_deposit_under_the_id_of_a_payment_counts_once_with_it() {
    let mut rig = Rig::start().await;
    let [first, second] = [(0, 30), (30, 5)].map(|(offset, amount)| rig.sample.payment(1, 0, offset, amount));
    let [credited, lost] = [first, second].map(|it| it.id(&rig.sample.network).to_string());
    rig.publish_payment(0, first, 5);
    rig.until(0, |state| state.received == 30).await;
    assert_eq!(rig.deposit(0, &credited, 30, TOKEN).await.unwrap().limit, 1030);
    assert_eq!(rig.deposit(0, &lost.to_uppercase(), 5, TOKEN).await.unwrap().limit, 1035);
    rig.publish_payment(0, second, 5);
    rig.publish(0, (1, 0, 35, 100), 5);
    assert_eq!(rig.until(0, |state| state.received >= 130).await.limit, 1135);
    rig.restart_without(&[&rig.config.data.clone()]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1135);
}

#[tokio::test]
async fn a_bad_item_holds_up_no_credit_and_is_asked_for_again() {
    let rig = Rig::start().await;
    rig.publish(0, (1, 0, 0, 500), 4);
    rig.publish(0, (2, 0, 0, 20), 5);
    rig.until(0, |state| state.received == 20).await;
    rig.archives[0].lock().proofs.clear();
    rig.publish(0, (1, 0, 0, 500), 5);
    rig.until(0, |state| state.received == 520).await;
}

#[tokio::test]
async fn the_books_come_back_the_same_after_a_restart_or_the_loss_of_either_disk() {
    let mut rig = Rig::start().await;
    rig.deposit(0, "cash", 200, TOKEN).await.unwrap();
    for archive in 0..2 {
        [(1, 0, 0, 30), (0, 0, 10, 3), (0, 0, 0, 1)].into_iter().for_each(|row| rig.publish(archive, row, 5));
    }
    let before = rig.until(0, |state| state.released >= 4).await;
    assert_eq!(before.limit, 1234);

    let (data, mirror) = (rig.config.data.clone(), rig.config.mirror.clone());
    for lost in [&[][..], &[&*data], &[&*mirror], &[&*data]] {
        rig.restart_without(lost).await;
        assert_eq!(rig.state(0).await.unwrap(), before, "without {lost:?}");
    }
}

#[tokio::test]
async fn a_bank_that_has_lost_part_of_its_books_rebuilds_them() {
    let mut rig = Rig::start().await;
    (0..2).for_each(|archive| rig.publish(archive, (1, 0, 0, 30), 5));
    let before = rig.until(0, |state| state.received == 30).await;
    let books = rig.config.data.join("books");
    let file = |is_run: bool| {
        let paths = std::fs::read_dir(&books).unwrap().map(|entry| entry.unwrap().path());
        let mut parts = paths.filter(|path| path.metadata().unwrap().len() > 0);
        parts.find(|path| path.extension().is_some_and(|it| it == "run") == is_run).unwrap()
    };
    for part in 0..4 {
        rig.stop().await;
        match part {
            0 => std::fs::remove_file(file(true)).unwrap(),
            1 => std::fs::write(file(true), [0; 8]).unwrap(),
            2 => std::fs::remove_file(file(false)).unwrap(),
            _ => std::fs::write(file(false), [0; 8]).unwrap(),
        }
        rig.restart_without(&[]).await;
        std::fs::remove_dir_all(rig.config.data.join("books-damaged")).expect("the damage is noticed");
        assert_eq!(rig.state(0).await.unwrap(), before);
    }
}

#[tokio::test]
async fn a_bank_whose_books_are_ahead_of_its_journal_says_what_to_do_and_keeps_them() {
    let mut rig = Rig::start().await;
    rig.stop().await;
    let (mirror, orders) = (rig.config.mirror.clone(), rig.config.data.join("orders"));
    let backups = [&mirror, &orders].map(|folder| Snapshot::take(folder));
    rig.restart_without(&[]).await;
    rig.deposit(0, "cash", 5, TOKEN).await.unwrap();
    rig.stop().await;
    let newer = Snapshot::take(&mirror);
    backups.iter().for_each(|backup| backup.restore(&[]));
    let refusal = tallyline_bank::run(rig.config.clone(), Shutdown::new()).await.unwrap_err().to_string();
    assert!(refusal.contains("move the `books` folder aside"), "{refusal}");
    newer.restore(&[]);
    rig.restart_without(&[]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1005);
}

#[tokio::test]
async fn a_bank_refuses_the_shorter_books_of_another_journal() {
    let mut rig = Rig::start().await;
    for name in 0..10 {
        rig.deposit(0, &format!("cash-{name}"), 5, TOKEN).await.unwrap();
    }
    rig.stop().await;
    let (mirror, data) = (rig.config.mirror.clone(), rig.config.data.clone());
    let backups = [&mirror, &data.join("orders")].map(|folder| Snapshot::take(folder));
    for folder in [&mirror, &data] {
        std::fs::remove_dir_all(folder).unwrap();
    }
    // It writes what an archive shows to a new journal and new books, and stops.
    rig.publish_the_banks(0);
    rig.restart_without(&[]).await;
    rig.stop().await;
    let stopped = Shutdown::new();
    stopped.trigger();
    backups.iter().for_each(|backup| backup.restore(&[]));
    let outcome = tallyline_bank::run(rig.config.clone(), stopped).await;
    assert!(matches!(outcome, Err(Error::BooksAhead)), "{outcome:?}");
    rig.publish_the_banks(0);
    rig.restart_without(&[&data.join("books")]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1050);
}

#[tokio::test]
async fn a_bank_refuses_books_from_before_a_restore_beside_a_whole_mirror() {
    let mut rig = Rig::start().await;
    rig.stop().await;
    let (mirror, data) = (rig.config.mirror.clone(), rig.config.data.clone());
    let old = data.with_extension("old");
    std::fs::rename(&data, &old).unwrap();
    std::fs::remove_dir_all(&mirror).unwrap();
    // The journal that begins here grows longer than the one that the old books were built from.
    rig.publish_the_banks(0);
    rig.restart_without(&[]).await;
    for name in 0..12 {
        rig.deposit(0, &format!("cash-{name}"), 7, TOKEN).await.unwrap();
    }
    rig.stop().await;
    let stopped = Shutdown::new();
    stopped.trigger();
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(&old, &data).unwrap();
    std::fs::remove_dir_all(data.join("orders")).unwrap();
    let outcome = tallyline_bank::run(rig.config.clone(), stopped).await;
    assert!(matches!(outcome, Err(Error::BooksAhead)), "{outcome:?}");
}

#[tokio::test]
async fn a_bank_whose_key_has_two_indexes_takes_the_one_in_use_or_asks() {
    let mut rig = Rig::start().await;
    rig.stop().await;
    let (abandoned, ours) = (BankIndex(4), BankIndex(5));
    let key = rig.sample.amendment(ours, 1, true).key;
    let mut network = rig.sample.network.clone();
    let mut amend = |bank, version, suspended| {
        let amendment = Amendment { key, ..rig.sample.amendment(bank, version, suspended) };
        network.amend(&rig.sample.signed(amendment)).unwrap();
        let index_with = |index| Config { index, ..rig.config.clone() }.index_in(&network, &key).ok();
        [None, Some(ours.0), Some(0)].map(index_with)
    };
    assert_eq!(amend(ours, 1, true), [Some(ours), Some(ours), None]);
    assert_eq!(amend(abandoned, 1, true), [None, Some(ours), None]);
    assert_eq!(amend(ours, 2, false), [Some(ours), Some(ours), None]);
    assert_eq!(amend(abandoned, 2, false), [None, Some(ours), None]);
}

/// The last entry cannot be read, so a rebuild that comes to its end fails.
#[tokio::test]
async fn a_bank_that_is_told_to_stop_does_not_finish_rebuilding_its_books() {
    let mut rig = Rig::start().await;
    rig.stop().await;
    std::fs::remove_dir_all(&rig.config.data).unwrap();
    let disk = Arc::new(RealDisk::open(&rig.config.mirror).unwrap());
    let mut mirror = Log::open(disk, Options { segment_bytes: 16 << 20 }).unwrap();
    mirror.append(&[], &[b"?"]).unwrap();
    mirror.sync().unwrap();
    drop(mirror);
    let stopped = Shutdown::new();
    stopped.trigger();
    tallyline_bank::run(rig.config.clone(), stopped).await.unwrap();
    let outcome = tallyline_bank::run(rig.config.clone(), Shutdown::new()).await;
    assert!(matches!(outcome, Err(Error::Inconsistent(_))), "{outcome:?}");
}

#[tokio::test]
async fn a_bank_rebuilds_books_with_a_damaged_write_or_manifest() {
    let mut rig = Rig::start().await;
    (0..2).for_each(|archive| rig.publish(archive, (1, 0, 0, 30), 5));
    let before = rig.until(0, |state| state.received == 30).await;
    let books = rig.config.data.join("books");
    // The start of each run, and the length of a list, which must not be allocated.
    type Harm = fn(&mut [u8]);
    let harm: [(_, Harm); 2] = [
        ("run", |run| run.iter_mut().take(8).for_each(|byte| *byte ^= 1)),
        ("manifest", |manifest| manifest[6..].fill(0xff)),
    ];
    for (ending, harm) in harm {
        rig.stop().await;
        let paths = std::fs::read_dir(&books).unwrap().map(|entry| entry.unwrap().path());
        for path in paths.filter(|path| path.extension().is_some_and(|it| it == ending)) {
            let mut bytes = std::fs::read(&path).unwrap();
            harm(&mut bytes);
            std::fs::write(path, bytes).unwrap();
        }
        rig.restart_without(&[]).await;
        std::fs::remove_dir_all(rig.config.data.join("books-damaged")).expect("the damage is noticed");
        assert_eq!(rig.state(0).await.unwrap(), before);
    }
}

#[tokio::test]
async fn books_that_cannot_be_rebuilt_outlast_damage_that_passes() {
    let mut rig = Rig::start().await;
    rig.stop().await;
    let (books, copies) =
        (rig.config.data.join("books"), [rig.config.mirror.clone(), rig.config.data.join("orders")]);
    // An entry with no facts closes the first file.
    for copy in &copies {
        let mut log =
            Log::open(Arc::new(RealDisk::open(copy).unwrap()), Options { segment_bytes: 1 }).unwrap();
        log.append(&[], &[&wire::encode(&([1u8; 16], Vec::<Fact>::new()))]).unwrap();
        log.sync().unwrap();
    }
    rig.restart_without(&[]).await;
    rig.deposit(0, "cash", 5, TOKEN).await.unwrap();
    rig.stop().await;
    copies.iter().for_each(|copy| flip(copy, |len| len - 1));
    let paths = std::fs::read_dir(&books).unwrap().map(|entry| entry.unwrap().path());
    let runs = paths.filter(|path| path.extension().is_some_and(|it| it == "run"));
    let runs = Vec::from_iter(runs.map(|path| (std::fs::read(&path).unwrap(), path)));
    runs.iter().for_each(|(_, path)| std::fs::write(path, [0; 8]).unwrap());
    let refusal = tallyline_bank::run(rig.config.clone(), Shutdown::new()).await.unwrap_err().to_string();
    for (bytes, path) in runs {
        assert_eq!(std::fs::read(&path).expect("the books are in place"), [0; 8]);
        std::fs::write(path, bytes).unwrap();
    }
    assert!(refusal.contains("left in place"), "{refusal}");
    rig.restart_without(&[]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1005);
}

#[tokio::test]
async fn a_running_bank_rebuilds_its_books_as_often_as_they_are_damaged() {
    let mut rig = Rig::start().await;
    let (books, aside) = (rig.config.data.join("books"), rig.config.data.join("books-damaged"));
    // A small table would be read only once.
    let named =
        |number: u32| Fact::DepositedBefore(rig.sample.account(0).key, format!("cash-{number}"), Amount(5));
    let (facts, mut names) =
        (Vec::from_iter((0..2000).map(named)), (0..2000).cycle().map(|it| format!("cash-{it}")));
    rig.stop().await;
    let copies = [rig.config.mirror.clone(), rig.config.data.join("orders")];
    tallyline_bank::Journal::open(copies, (rig.sample.network.id(), BankIndex(0)))
        .unwrap()
        .append(&facts)
        .unwrap();
    rig.restart_without(&[]).await;
    for round in 1..=2 {
        rig.restart_without(&[]).await;
        std::fs::write(books.join(round.to_string()), "").unwrap();
        let paths = std::fs::read_dir(&books).unwrap().map(|entry| entry.unwrap().path());
        for path in paths.filter(|path| path.extension().is_some_and(|it| it == "run")) {
            let _may_be_aside_already =
                std::fs::read(&path).and_then(|it| std::fs::write(path, vec![7; it.len()]));
        }
        let started = Instant::now();
        while rig.deposit(0, &names.next().unwrap(), 5, TOKEN).await.is_err()
            || !aside.join(round.to_string()).exists()
        {
            assert!(started.elapsed() < PATIENCE && !rig.running.as_ref().unwrap().1.is_finished());
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        assert_eq!(rig.until(0, |_| true).await.limit, 1000);
    }
}

#[tokio::test]
async fn a_bank_that_crashed_before_it_journaled_a_receipt_of_its_own_starts_with_no_archive() {
    let mut rig = Rig::start().await;
    rig.stop().await;
    let backups = [&rig.config.mirror, &rig.config.data.join("orders")].map(|folder| Snapshot::take(folder));
    // The journal will lack the payment with which this process starts.
    rig.restart_without(&[]).await;
    rig.stop().await;
    backups.iter().for_each(|backup| backup.restore(&[]));
    rig.archives.iter().for_each(|archive| archive.lock().is_broken = true);
    rig.restart_without(&[&rig.config.data.join("books")]).await;
    assert_eq!(rig.deposit(0, "cash", 5, TOKEN).await.unwrap().limit, 1005);
}

#[tokio::test]
async fn a_bank_shows_the_room_on_its_fuller_disk() {
    let (rig, started) = (Rig::start().await, Instant::now());
    let shows = |line: &str| line.strip_prefix("tallyline_bank_disk_free_bytes ").is_some_and(|it| it != "0");
    while !rig.page("metrics").await.lines().any(shows) {
        assert!(started.elapsed() < PATIENCE);
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

fn first_file(folder: &Path) -> PathBuf {
    folder.join("000000-00000000000000000000.log")
}

fn flip(folder: &Path, at: impl Fn(usize) -> usize) {
    let mut log = std::fs::read(first_file(folder)).unwrap();
    let at = at(log.len());
    log[at] ^= 1;
    std::fs::write(first_file(folder), log).unwrap();
}

#[tokio::test]
async fn damage_to_either_copy_of_the_journal_is_repaired_before_the_other_is_lost() {
    let mut rig = Rig::start().await;
    for number in 0..9 {
        rig.deposit(0, &format!("cash-{number}"), 1, TOKEN).await.unwrap();
    }
    let (before, data, mirror) =
        (rig.state(0).await.unwrap(), rig.config.data.clone(), rig.config.mirror.clone());
    // In the first record, and then in headers and contents further on.
    for at in (41..700).step_by(67) {
        for (damaged, other) in [(&mirror, &data), (&data.join("orders"), &mirror)] {
            rig.stop().await;
            flip(damaged, |_| at);
            rig.restart_without(&[]).await;
            rig.restart_without(&[other]).await;
            assert_eq!(rig.state(0).await.unwrap(), before, "byte {at} of {damaged:?}");
        }
    }
}

#[tokio::test]
async fn a_repair_at_the_start_is_counted_unless_a_crash_explains_it() {
    let mut rig = Rig::start().await;
    rig.stop().await;
    let mirror = Arc::new(RealDisk::open(&rig.config.mirror).unwrap());
    let mut mirror = Log::open(mirror, Options { segment_bytes: 16 << 20 }).unwrap();
    mirror.append(&[], &[&wire::encode(&([0u8; 16], Vec::<Fact>::new()))]).unwrap();
    mirror.sync().unwrap();
    drop(mirror);
    rig.restart_without(&[]).await;
    assert!(rig.page("metrics").await.contains("bank_repaired_files_total 0"));

    rig.stop().await;
    flip(&rig.config.mirror, |length| length / 2);
    rig.restart_without(&[]).await;
    assert!(rig.page("metrics").await.contains("bank_repaired_files_total 1"));
}

/// A start reads only the newest file, so this fills one, with credits and padding. The bank is left stopped.
async fn bank_with_an_old_file() -> Rig {
    let mut rig = Rig::start().await;
    rig.stop().await;
    let disk = Arc::new(RealDisk::open(&rig.config.mirror).unwrap());
    let mut mirror = Log::open(disk, Options { segment_bytes: 16 << 20 }).unwrap();
    let (sample, network) = (&rig.sample, &rig.sample.network);
    let receipt = sample.receipt(&Bundle::new(network, vec![sample.payment(1, 0, 0, 1)]), 0);
    let paid = Entry::new(network, &receipt.verify(network).unwrap(), &receipt.payment().terms);
    for number in 0..300 {
        let padding = Fact::DepositedBefore(paid.payee.key, format!("{number:60000}"), Amount(1));
        let entry =
            ([0u8; 16], vec![Fact::Confirmed(Entry { issued_at: Timestamp(number), ..paid }), padding]);
        mirror.append(&[], &[&wire::encode(&entry)]).unwrap();
    }
    mirror.sync().unwrap();
    drop(mirror);
    rig.restart_without(&[]).await;
    rig.stop().await;
    rig
}

#[tokio::test]
async fn a_bank_with_an_old_file_damaged_in_both_copies_outlives_either_disk_if_it_has_its_books() {
    let mut rig = bank_with_an_old_file().await;
    let (orders, mirror) = (rig.config.data.join("orders"), rig.config.mirror.clone());
    let whole = std::fs::read(first_file(&mirror)).unwrap();
    [&orders, &mirror].into_iter().for_each(|folder| flip(folder, |length| length / 2));
    for lost in [&mirror, &orders] {
        rig.restart_without(&[lost]).await;
        assert_eq!(rig.state(0).await.unwrap().limit, 1300);
    }
    rig.stop().await;
    std::fs::remove_dir_all(&rig.config.data).unwrap();
    let refusal = tallyline_bank::run(rig.config.clone(), Shutdown::new()).await.unwrap_err().to_string();
    assert!(refusal.contains("in both copies"), "{refusal}");
    std::fs::write(first_file(&mirror), whole).unwrap();
    rig.restart_without(&[]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1300);
}

#[tokio::test]
async fn a_bank_whose_oldest_file_is_gone_from_both_copies_goes_on_only_if_it_has_its_books() {
    let mut rig = bank_with_an_old_file().await;
    let oldest = [first_file(&rig.config.data.join("orders")), first_file(&rig.config.mirror)];
    let whole = std::fs::read(&oldest[0]).unwrap();
    oldest.iter().for_each(|file| std::fs::remove_file(file).unwrap());
    rig.restart_without(&[]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1300);
    rig.stop().await;
    std::fs::remove_dir_all(rig.config.data.join("books")).unwrap();
    let refusal = tallyline_bank::run(rig.config.clone(), Shutdown::new()).await.unwrap_err().to_string();
    assert!(refusal.contains("in both copies"), "{refusal}");
    std::fs::write(&oldest[1], whole).unwrap();
    rig.restart_without(&[]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1300);
}

#[tokio::test]
async fn a_running_bank_finds_and_repairs_damage_to_an_old_file_of_its_mirror() {
    let mut rig = bank_with_an_old_file().await;
    let (whole, started) = (std::fs::read(first_file(&rig.config.mirror)).unwrap(), Instant::now());
    flip(&rig.config.mirror, |length| length / 2);
    rig.restart_without(&[]).await;
    while std::fs::read(first_file(&rig.config.mirror)).unwrap() != whole {
        assert!(started.elapsed() < PATIENCE, "it is still damaged");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
    rig.restart_without(&[&rig.config.data.clone()]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1300);
}

/// Emptying that copy would lose every deposit, and so would taking its damage for a torn write.
#[tokio::test]
async fn a_bank_whose_only_copy_is_damaged_refuses_to_start_and_leaves_it_alone() {
    let mut rig = Rig::start().await;
    rig.deposit(0, "cash", 1, TOKEN).await.unwrap();
    rig.stop().await;
    std::fs::remove_dir_all(&rig.config.data).unwrap();
    let mirror =
        Log::open(Arc::new(RealDisk::open(&rig.config.mirror).unwrap()), Options { segment_bytes: 16 << 20 });
    let last = mirror.map(|log| log.reader().read(log.next() - 1).unwrap().payload.len()).unwrap();
    // In the last record's header.
    flip(&rig.config.mirror, |length| length - last - 10);
    let damaged = std::fs::read(first_file(&rig.config.mirror)).unwrap();
    let outcome =
        tokio::time::timeout(PATIENCE / 4, tallyline_bank::run(rig.config.clone(), Shutdown::new())).await;
    let refusal = outcome.expect("it started without the deposit").unwrap_err().to_string();
    assert!(refusal.contains("in both copies") && !refusal.contains("empty"), "{refusal}");
    assert_eq!(std::fs::read(first_file(&rig.config.mirror)).unwrap(), damaged);
}

/// Emptying the other copy would lose every deposit.
#[tokio::test]
async fn a_bank_names_the_copy_that_its_disk_cannot_read() {
    let mut rig = Rig::start().await;
    let copies = [rig.config.data.join("orders"), rig.config.mirror.clone()];
    for (failing, sound) in [(&copies[0], &copies[1]), (&copies[1], &copies[0])] {
        rig.stop().await;
        std::fs::remove_file(first_file(failing))
            .and_then(|()| std::fs::create_dir(first_file(failing)))
            .unwrap();
        let refusal = tallyline_bank::run(rig.config.clone(), Shutdown::new()).await.unwrap_err().to_string();
        let names = |folder: &Path| refusal.contains(folder.to_str().unwrap());
        assert!(names(failing) && !names(sound) && !refusal.contains("empty"), "{refusal}");
        rig.restart_without(&[failing]).await;
    }
}

#[tokio::test]
async fn a_bank_takes_nothing_back_though_its_disk_and_every_archives_history_are_lost() {
    let mut rig = Rig::start().await;
    let news = [(1, 0, 0, 30), (0, 0, 10, 3)];
    news.into_iter().for_each(|row| rig.publish(0, row, 5));
    let before = rig.until(0, |state| state.limit == 1033).await;
    rig.stop().await;
    for archive in &rig.archives {
        *archive.lock() = Holdings { horizon: Some(Timestamp(7)), ..Holdings::default() };
    }
    rig.restart_without(&[&rig.config.data.clone()]).await;
    assert_eq!(rig.state(0).await.unwrap(), AccountState { horizon: Some(Timestamp(7)), ..before });

    // Posted again, they are not counted again.
    news.into_iter().chain([(1, 0, 30, 100)]).for_each(|row| rig.publish(0, row, 5));
    assert_eq!(rig.until(0, |state| state.limit > 1033).await.limit, 1133);
}

#[tokio::test]
async fn a_bank_refuses_another_banks_disk() {
    let mut rig = Rig::start().await;
    rig.stop().await;
    let config = Config { keys: rig.config.keys.with_extension("other"), ..rig.config.clone() };
    NodeKeys { signing: rig.sample.banks[1].clone(), ..NodeKeys::generate() }.save(&config.keys).unwrap();
    assert!(matches!(tallyline_bank::run(config, Shutdown::new()).await, Err(Error::Inconsistent(_))));
}

#[tokio::test]
async fn a_bank_refuses_another_banks_books_beside_its_own_journal() {
    let mut rig = Rig::start().await;
    rig.stop().await;
    let (keys, opening_deposits) = (rig.config.keys.with_extension("other"), Vec::new());
    NodeKeys { signing: rig.sample.banks[1].clone(), ..NodeKeys::generate() }.save(&keys).unwrap();
    let [data, mirror] = [&rig.config.data, &rig.config.mirror].map(|path| path.with_extension("other"));
    let (other, stopped) =
        (Config { keys, data, mirror, opening_deposits, ..rig.config.clone() }, Shutdown::new());
    stopped.trigger();
    tallyline_bank::run(other.clone(), stopped.clone()).await.unwrap();
    std::fs::remove_dir_all(rig.config.data.join("books")).unwrap();
    std::fs::rename(other.data.join("books"), rig.config.data.join("books")).unwrap();
    assert!(matches!(tallyline_bank::run(rig.config.clone(), stopped).await, Err(Error::ForeignBooks)));
}

#[tokio::test]
async fn an_archive_that_ends_its_feed_early_does_not_make_a_bank_answer_from_an_empty_disk() {
    let mut rig = Rig::start().await;
    rig.publish(1, (1, 0, 0, 30), 5);
    rig.until(0, |state| state.received > 0).await;
    rig.stop().await;
    rig.publish(1, (1, 0, 30, 5), 5);
    rig.restart_without(&[&rig.config.data.clone()]).await;
    assert_eq!(rig.state(0).await.unwrap().limit, 1035);
}

#[tokio::test]
async fn a_bank_with_an_empty_disk_waits_for_the_archive_whose_history_is_whole() {
    let mut rig = Rig::start().await;
    rig.publish(1, (1, 0, 0, 30), 5);
    let before = rig.until(0, |state| state.received > 0).await;
    rig.archives[0].lock().horizon = Some(Timestamp(7));
    rig.archives[1].lock().is_broken = true;
    rig.stop().await;
    rig.publish(1, (1, 0, 30, 5), 5);
    let whole = rig.archives[1].clone();
    tokio::spawn(async move {
        tokio::time::sleep(Duration::from_secs(2)).await;
        whole.lock().is_broken = false;
    });
    rig.restart_without(&[&rig.config.data.clone()]).await;
    let after = rig.state(0).await.unwrap();
    assert_eq!((after.limit, after.horizon.is_some()), (before.limit + 5, true));
    // It is later than that until the feed of exceptions has been tried again too.
    rig.until(0, |state| state.horizon == Some(Timestamp(7))).await;
}

#[tokio::test]
async fn a_bank_that_restarts_with_no_archive_answers_with_a_horizon_and_is_not_ready() {
    let mut rig = Rig::start().await;
    rig.publish(0, (1, 0, 0, 30), 5);
    rig.until(0, |state| state.limit == 1030).await;
    rig.archives.iter().for_each(|archive| archive.lock().is_broken = true);
    rig.restart_without(&[]).await;
    let state = rig.deposit(0, "cash", 5, TOKEN).await.unwrap();
    assert!(state.limit == 1035 && state.horizon.is_some(), "{state:?}");
    assert!(rig.page("ready").await.contains("not crediting"));

    rig.publish(0, (1, 0, 30, 5), 5);
    rig.archives.iter().for_each(|archive| archive.lock().is_broken = false);
    rig.until(0, |state| state.limit == 1040 && state.horizon.is_none()).await;
}

#[tokio::test]
async fn a_bank_denies_no_credit_without_a_horizon_while_it_may_lack_some() {
    let mut rig = Rig::start().await;
    let denial = async |rig: &Rig, payment| match rig.credit(0, &payment).await {
        Err(CallError::Refused(problem)) if problem.code == "not_credited" => {
            problem.extensions.get("horizon").map(|it| Timestamp(it.as_u64().unwrap()))
        }
        answer => panic!("{answer:?}"),
    };
    let [paid, unpaid] = [0, 30].map(|offset| rig.sample.payment(1, 0, offset, 30));
    rig.stop().await;
    rig.archives.iter().for_each(|archive| archive.lock().is_broken = true);
    rig.publish_payment(0, paid, 5);
    rig.restart_without(&[]).await;
    assert!(denial(&rig, paid).await >= Some(paid.terms.issued_at));

    rig.archives.iter().for_each(|archive| archive.lock().is_broken = false);
    rig.until(0, |state| state.limit == 1030 && state.horizon.is_none()).await;
    assert_eq!(denial(&rig, unpaid).await, None);
}

#[tokio::test]
async fn a_bank_says_that_credits_may_be_missing_until_every_archive_has_them_all() {
    let mut rig = Rig::start().await;
    rig.archives.iter().for_each(|archive| archive.lock().horizon = Some(Timestamp(7)));
    rig.restart_without(&[&rig.config.data.clone()]).await;
    assert_eq!(rig.state(0).await.unwrap().horizon, Some(Timestamp(7)));
    rig.publish(1, (1, 0, 0, 30), 5);
    rig.archives[1].lock().horizon = None;
    rig.until(0, |state| state.limit == 1030).await;
    // Once it has taken a later page, it has seen that one end.
    rig.publish(1, (1, 0, 30, 5), 5);
    rig.until(0, |state| state.limit == 1035).await;
    assert_eq!(rig.state(0).await.unwrap().horizon, Some(Timestamp(7)), "that archive may be lying");
    rig.archives[0].lock().horizon = None;
    rig.until(0, |state| state.horizon.is_none()).await;
}

#[tokio::test]
async fn a_bank_says_that_credits_may_be_missing_while_a_feed_of_exceptions_is_unread_or_not_whole() {
    let mut rig = Rig::start().await;
    for (is_broken, horizon) in [(true, None), (false, Some(Timestamp(7)))] {
        rig.archives[0].lock().exceptions =
            Some(Holdings { is_broken, horizon, ..Holdings::default() }.into());
        rig.restart_without(&[]).await;
        assert!(rig.state(0).await.unwrap().horizon.is_some());
        rig.archives[0].lock().exceptions = None;
        rig.until(0, |state| state.horizon.is_none()).await;
    }
}

#[tokio::test]
async fn a_horizon_spares_credits_only_while_every_feed_is_read_and_those_of_credits_are_whole() {
    let (mut rig, horizon) = (Rig::start().await, Some(Timestamp(7)));
    rig.archives[0].lock().exceptions = Some(Holdings { horizon, ..Holdings::default() }.into());
    rig.archives[1].lock().exceptions = Some(Holdings { is_broken: true, ..Holdings::default() }.into());
    rig.restart_without(&[]).await;
    assert!(!rig.state(0).await.unwrap().horizon_spares_credits);
    rig.archives[1].lock().exceptions = Some(Holdings::default().into());
    assert_eq!(rig.until(0, |state| state.horizon_spares_credits).await.horizon, horizon);
    rig.archives[1].lock().horizon = Some(Timestamp(8));
    assert!(!rig.until(0, |state| state.horizon == Some(Timestamp(8))).await.horizon_spares_credits);
}

#[tokio::test]
async fn a_bank_that_has_read_a_whole_feed_of_exceptions_passes_on_no_later_horizon_of_that_feed() {
    let rig = Rig::start().await;
    rig.until(0, |state| state.horizon.is_none()).await;
    // Once it has taken the second page, it has seen the first end.
    for (offset, limit) in [(0, 1030), (30, 1060)] {
        rig.publish(0, (1, 0, offset, 30), 5);
        {
            let mut archive = rig.archives[0].lock();
            let proofs = std::mem::take(&mut archive.proofs);
            archive.exceptions =
                Some(Holdings { proofs, horizon: Some(Timestamp(7)), ..Holdings::default() }.into());
        }
        assert_eq!(rig.until(0, |state| state.limit == limit).await.horizon, None);
    }
}

#[tokio::test]
async fn a_deposit_that_was_acknowledged_is_never_refused_whatever_has_filled_the_line_since() {
    let (mut rig, most) = (Rig::start().await, MAX_DEPOSIT.0);
    for amount in [u64::MAX, most + 1] {
        assert_eq!(code(rig.deposit(0, "cash", amount, TOKEN).await), "deposit_too_large");
    }
    rig.publish(0, (1, 0, 0, 30), 5);
    rig.until(0, |state| state.limit == 1030).await;
    assert_eq!(rig.deposit(0, "cash", most, TOKEN).await.unwrap().limit, most + 1030);
    // A restored bank counts this cancel, of nearly the whole line, before the deposit.
    rig.publish_payment(0, rig.unlimited_payment(0, 0, REVOKING_FROM.0 - 10), 5);
    let before = rig.until(0, |state| state.released > 0).await;
    let (data, mirror) = (rig.config.data.clone(), rig.config.mirror.clone());
    for lost in [&[&*data][..], &[&data, &mirror]] {
        rig.publish_the_banks(0);
        rig.restart_without(lost).await;
        assert_eq!(rig.deposit(0, "cash", most, TOKEN).await.unwrap(), before);
        assert_eq!(code(rig.deposit(0, "more", 1, TOKEN).await), "deposit_too_large");
    }
}

#[tokio::test]
async fn a_payment_that_fills_the_line_stays_in_the_balance_and_later_ones_are_credited() {
    let mut rig = Rig::start().await;
    let sample = rig.sample.clone();
    let (huge, small) = (rig.unlimited_payment(1, 0, u64::MAX), sample.payment(2, 0, 0, 30));
    [huge, small].into_iter().for_each(|payment| rig.publish_payment(0, payment, 5));
    let before = rig.until(0, |state| state.balance == Some(u128::from(u64::MAX) + 1030)).await;
    assert_eq!(
        (before.limit, before.held + u128::from(before.limit)),
        (REVOKING_FROM.0 - 2, before.balance.unwrap())
    );
    rig.restart_without(&[&rig.config.data.clone()]).await;

    assert_eq!(rig.credit(0, &small).await.unwrap(), before);
    rig.open(3, TOKEN).await.unwrap();
    for (wallet, payment) in [(3, small), (0, sample.payment(2, 0, 30, 1))] {
        assert_eq!(code(rig.credit(wallet, &payment).await), "not_credited");
    }
    assert_eq!(rig.state(0).await.unwrap(), before);
}

#[tokio::test]
async fn a_bank_refuses_a_mirror_that_would_be_lost_with_its_data() {
    let mut rig = Rig::start().await;
    rig.stop().await;
    let config = Config { mirror: rig.config.data.join("mirror"), ..rig.config.clone() };
    assert!(matches!(tallyline_bank::run(config, Shutdown::new()).await, Err(Error::Config(_))));
    let config = Config { one_disk: false, ..rig.config.clone() };
    assert!(config.check_apart().unwrap_err().to_string().contains("same disk"));
    assert!(matches!(tallyline_bank::run(config, Shutdown::new()).await, Err(Error::Config(_))));
}

/// These archives have no treasury payment, like any that have lost that part of their history.
#[tokio::test]
async fn a_bank_whose_orders_are_lost_refuses_everyone_until_an_archive_has_them_again() {
    let mut rig = Rig::start().await;
    rig.stop().await;
    [&rig.config.data, &rig.config.mirror].iter().for_each(|it| std::fs::remove_dir_all(it).unwrap());
    rig.publish(0, (1, 0, 0, 7), 5);
    rig.config.pay_back = true;
    rig.launch().await;
    assert_eq!([rig.open(3, TOKEN).await, rig.state(0).await].map(code), ["catching_up"; 2]);
    assert!(rig.page("ready").await.contains("When a bank's history is lost"));
    let skip = rig.http.post(format!("http://{}/v1/recovery/skip", rig.config.http.listen));
    assert_eq!(skip.bearer_auth(TOKEN).send().await.unwrap().status(), 404);

    rig.publish_the_banks(0);
    assert_eq!((rig.until(0, |_| true).await.limit, rig.paid_back()), (1007, vec![]));
}

#[tokio::test]
async fn a_bank_that_has_heard_only_an_archive_which_hides_payments_says_that_credits_may_be_missing() {
    let mut rig = Rig::start().await;
    rig.stop().await;
    rig.publish(1, (1, 0, 0, 30), 5);
    rig.archives[1].lock().is_broken = true;
    rig.restart_without(&[]).await;
    let early = rig.state(0).await.unwrap();
    assert_eq!((early.limit, early.horizon.is_some()), (1000, true));
    rig.archives[1].lock().is_broken = false;
    assert_eq!(rig.until(0, |state| state.horizon.is_none()).await.limit, 1030);
}

#[tokio::test]
async fn a_bank_says_that_credits_may_be_missing_while_a_feed_ends_before_its_start() {
    let mut rig = Rig::start().await;
    rig.stop().await;
    rig.archives[1].lock().is_behind = true;
    rig.restart_without(&[]).await;
    assert!(rig.state(0).await.unwrap().horizon.is_some(), "it takes an old feed for a whole one");
    rig.publish(1, (1, 0, 0, 30), 5);
    rig.archives[1].lock().is_behind = false;
    assert_eq!(rig.until(0, |state| state.horizon.is_none()).await.limit, 1030);
}

#[tokio::test]
async fn a_page_with_more_items_or_bytes_than_an_honest_one_is_not_read() {
    let rig = Rig::start().await;
    let receipt =
        rig.sample.receipt(&Bundle::new(&rig.sample.network, vec![rig.sample.payment(1, 0, 0, 500)]), 0);
    let hidden = Base64(ProofFile::Receipt(receipt).encode(&rig.sample.network));
    for (turn, padding) in
        (0..).zip([vec![Base64(Default::default()); 1 << 16], vec![Base64(vec![0; 20 << 20].into())]])
    {
        rig.archives[0].lock().proofs = [padding, vec![hidden.clone()]].concat();
        // The other archive is the slower, and three of its pages go by.
        for number in 3 * turn..3 * turn + 3 {
            rig.publish(1, (2, 0, number, 1), 5);
            let received = rig.until(0, |state| state.received > u128::from(number)).await.received;
            assert_eq!(received, u128::from(number) + 1);
        }
    }
}

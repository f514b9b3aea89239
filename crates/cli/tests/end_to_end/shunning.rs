//! On a closed network, a node that an amendment has removed is shown no more passes, receipts or payments.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, Method, StatusCode};
use axum::{Json, Router};
use serde_json::json;
use tallyline_devnet::Role::{Archive, Delivery, Gateway};
use tallyline_devnet::{Plan, Role};
use tallyline_protocol::{Amount, Holder, Pass, Reference};
use tallyline_wallet::{Wallet, WalletOptions};
use tokio::runtime::{Builder, Runtime};

use crate::amending::enact;
use crate::program::{Background, eventually};
use crate::rig::Rig;

/// Longer than any pause between a node's calls to a server that fails.
const QUIET: Duration = Duration::from_secs(3);

/// Answers in the place of a role's first node, and notes whose passes it is shown, and how often something is posted to it.
struct Recorder {
    role: Role,
    holders: Arc<Mutex<Vec<Holder>>>,
    posts: Arc<AtomicUsize>,
    _runtime: Runtime,
}

impl Recorder {
    fn replace(rig: &mut Rig, role: Role) -> Self {
        let holders = Arc::<Mutex<Vec<Holder>>>::default();
        let posts = Arc::<AtomicUsize>::default();
        let (seen, posted) = (holders.clone(), posts.clone());
        let note = async move |method: Method, headers: HeaderMap| {
            posted.fetch_add(usize::from(method == Method::POST), Relaxed);
            let text = headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()?.strip_prefix("Bearer "));
            seen.lock().unwrap().extend(text.map(|text| text.parse::<Pass>().unwrap().holder));
            let problem =
                json!({"code": "pass_needed", "retry": true, "status": 401, "title": "", "detail": ""});
            // A courier tries a gateway with HEAD.
            (if method == Method::HEAD { StatusCode::OK } else { StatusCode::UNAUTHORIZED }, Json(problem))
        };
        rig.kill(role, 0..1);
        let address = rig.node(role.node(0)).http.strip_prefix("http://").unwrap();
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind(address)).unwrap();
        runtime.spawn(axum::serve(listener, Router::new().fallback(note)).into_future());
        Self { role, holders, posts, _runtime: runtime }
    }

    fn remove(&self, rig: &Rig) {
        let key = rig.devnet.keys(self.role.node(0)).unwrap().link.public();
        enact(rig, &format!("--remove {key}")).expect(0);
    }

    /// Those since the last call.
    fn take(&self) -> Vec<Holder> {
        std::mem::take(&mut self.holders.lock().unwrap())
    }

    fn take_accounts(&self) -> usize {
        self.take().iter().filter(|it| matches!(it, Holder::Account(..))).count()
    }
}

#[test]
fn short_commands_learn_that_an_archive_is_removed() {
    let mut rig = Rig::start(&Plan { closed: true, ..Plan::default() });
    let archive = Recorder::replace(&mut rig, Archive);
    let mut bills = 0..;
    let mut shown = || {
        let bill = bills.next().unwrap();
        rig.run(&format!("pay --dir . --from alice --to bob --amount 1 --reference bill-{bill}")).expect(0);
        for command in ["balance", "list"] {
            rig.run(&format!("wallet {command} --dir . --name alice")).expect(0);
        }
        archive.take_accounts()
    };
    eventually("a listed archive sees the pass", || (shown() > 0).then_some(()));
    archive.remove(&rig);
    // A command does not stay long for the answer, which a busy machine can miss.
    let saved = rig.devnet.dir().join("wallets/alice/amendments");
    let is_saved = || {
        let mut files = saved.read_dir().into_iter().flatten().flatten();
        files.any(|file| file.path().extension().is_some_and(|it| it == "json"))
    };
    assert!((0..5).map(|_| shown()).any(|_| is_saved()), "the wallet has not learned of the removal");
    assert_eq!([shown(), shown(), shown()], [0; 3]);
}

#[test]
fn banks_delivery_nodes_and_tills_stop_calling_removed_nodes() {
    let mut rig = Rig::start(&Plan { closed: true, ..Plan::default() });
    let nodes = [Archive, Delivery].map(|role| Recorder::replace(&mut rig, role));
    let await_pass = |what, node: &Recorder, is_wanted: fn(&Holder) -> bool| {
        eventually(what, || node.take().iter().any(is_wanted).then_some(()));
    };
    let await_quiet = |who| {
        let is_quiet = |_| {
            std::thread::sleep(QUIET);
            nodes.iter().flat_map(Recorder::take).count() == 0
        };
        assert!((0..10).any(is_quiet), "passes keep coming from {who}");
    };
    await_pass("a bank calls a listed archive", &nodes[0], |it| matches!(it, Holder::Bank(..)));
    await_pass("a delivery node calls a listed one", &nodes[1], |it| matches!(it, Holder::Member(..)));
    nodes.iter().for_each(|node| node.remove(&rig));
    await_quiet("a bank or a delivery node");

    let mut till = Background::start(rig.devnet.dir(), "wallet watch --dir . --name bob --json");
    let paid = rig.run("pay --dir . --from alice --to bob --amount 7 --json").json();
    assert!(till.events().any(|taking| taking["id"] == paid["id"]));
    await_quiet("a till with the founding file");
    assert!(till.is_running());
}

#[test]
fn a_removed_archive_is_handed_no_receipt() {
    let mut rig = Rig::start(&Plan { closed: true, ..Plan::default() });
    let archive = Recorder::replace(&mut rig, Archive);
    let posts_in_a_sale = || {
        rig.run("pay --dir . --from alice --to bob --amount 1 --receipt paid").expect(0);
        rig.run("wallet accept --dir . --name bob paid").expect(0);
        archive.posts.swap(0, Relaxed)
    };
    eventually("a listed archive is handed one", || (posts_in_a_sale() > 0).then_some(()));
    archive.remove(&rig);
    let mut till = Background::start(rig.devnet.dir(), "wallet watch --dir . --name bob --json");
    let mut takings = till.events();
    takings.next();
    assert!((0..5).any(|_| (0..5).map(|_| posts_in_a_sale()).sum::<usize>() == 0));
}

#[test]
fn an_open_wallet_and_a_bank_leave_a_removed_gateway() {
    let mut rig = Rig::start(&Plan { closed: true, ..Plan::default() });
    let gateway = Recorder::replace(&mut rig, Gateway);
    gateway.remove(&rig);
    rig.kill(Gateway, 1..2);
    let (wallets, runtime) = (rig.devnet.dir().join("wallets"), Runtime::new().unwrap());
    let bob = Wallet::account_in(wallets.join("bob")).unwrap();
    let alice = Wallet::open(wallets.join("alice"), rig.devnet.network().clone(), WalletOptions::default());
    let alice = runtime.block_on(alice).unwrap();
    let token = std::fs::read_to_string(rig.devnet.dir().join("keys/bank-1.token")).unwrap();
    let posts_in_a_round = |round| {
        runtime.block_on(alice.pay(bob, Amount(1), Reference::EMPTY)).unwrap();
        let url = format!("{}/v1/accounts/{bob}/deposits/{round}", rig.node(Role::Bank.node(1)).http);
        let deposit = async || {
            let order = rig.http().put(&url).bearer_auth(token.trim()).json(&json!({"amount": "1"}));
            order.send().await?.error_for_status()
        };
        eventually("the deposit is made", || runtime.block_on(deposit()).ok());
        gateway.posts.swap(0, Relaxed)
    };
    assert!((0..5).map(posts_in_a_round).any(|posts| posts == 0));
}

//! On a closed network, a node that an amendment has removed is shown no more passes.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::http::header::AUTHORIZATION;
use axum::http::{HeaderMap, StatusCode};
use axum::{Json, Router};
use serde_json::json;
use tallyline_devnet::Role::{Archive, Delivery};
use tallyline_devnet::{Plan, Role};
use tallyline_protocol::{Holder, Pass};
use tokio::runtime::{Builder, Runtime};

use crate::amending::enact;
use crate::program::{Background, eventually};
use crate::rig::Rig;

/// Longer than any pause between a node's calls to a server that fails.
const QUIET: Duration = Duration::from_secs(3);

/// Answers in the place of a role's first node, and notes whose passes it is shown.
struct Recorder {
    role: Role,
    holders: Arc<Mutex<Vec<Holder>>>,
    _runtime: Runtime,
}

impl Recorder {
    fn replace(rig: &mut Rig, role: Role) -> Self {
        let holders = Arc::<Mutex<Vec<Holder>>>::default();
        let seen = holders.clone();
        let note = async move |headers: HeaderMap| {
            let text = headers.get(AUTHORIZATION).and_then(|it| it.to_str().ok()?.strip_prefix("Bearer "));
            seen.lock().unwrap().extend(text.map(|text| text.parse::<Pass>().unwrap().holder));
            let problem =
                json!({"code": "pass_needed", "retry": true, "status": 401, "title": "", "detail": ""});
            (StatusCode::UNAUTHORIZED, Json(problem))
        };
        rig.kill(role, 0..1);
        let address = rig.node(role.node(0)).http.strip_prefix("http://").unwrap();
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let listener = runtime.block_on(tokio::net::TcpListener::bind(address)).unwrap();
        runtime.spawn(axum::serve(listener, Router::new().fallback(note)).into_future());
        Self { role, holders, _runtime: runtime }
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

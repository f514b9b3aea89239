//! A closed network: what its customers can still do, and what a stranger can and cannot learn.

mod doors;
mod links;

use std::fs;
use std::process::Stdio;

use reqwest::Method;
use serde_json::{Value, json};
use tallyline_api::bank::AccountState;
use tallyline_devnet::{NodeId, Plan, Role};
use tallyline_protocol::{Account, BundleRoot, Payment, PaymentId, ProofFile, SecretKey};
use tallyline_wallet::Wallet;

use crate::program::{Background, PATIENCE, Ran, command, eventually, finish};
use crate::rig::Rig;

const ARCHIVE: NodeId = NodeId { role: Role::Archive, index: 0 };
const REFERENCE: &str = "salary-of-may";
const AMOUNT: u64 = 731_953;

/// A closed network on which Alice has paid Bob.
struct Scene {
    rig: Rig,
    alice: Account,
    bob: Account,
    id: PaymentId,
    payment: Payment,
    bundle: BundleRoot,
}

/// An HTTP answer. A stream's body is its first piece.
#[derive(Debug, PartialEq)]
struct Answer {
    status: u16,
    body: Vec<u8>,
}

/// All that a delivery node sends while the archives are late with a pass.
fn waiting_page() -> Vec<u8> {
    tallyline_api::delivery::Page { more: true, ..Default::default() }.encode().into()
}

impl Answer {
    fn json(&self) -> Value {
        serde_json::from_slice(&self.body).unwrap_or_default()
    }
}

impl Scene {
    fn new() -> Self {
        let rig = Rig::start(&Plan { closed: true, ..Plan::default() });
        let pay = format!("pay --dir . --from alice --to bob --amount {AMOUNT} --reference {REFERENCE}");
        rig.run(&format!("{pay} --receipt salary.receipt")).expect(0);
        let (network, file) =
            (rig.devnet.network(), fs::read(rig.devnet.dir().join("salary.receipt")).unwrap());
        let receipt = ProofFile::decode(network, &file).unwrap().into_receipt(network).unwrap();
        let (payment, id) = (*receipt.payment(), receipt.payment().id(network));
        let bundle = receipt.0.parts[0].place.bundle(&id).unwrap();
        let scene = Self { alice: payment.terms.payer, bob: payment.terms.payee, id, payment, bundle, rig };
        eventually("the archive has it", || {
            let is_confirmed =
                scene.get(ARCHIVE, &format!("/v1/payments/{id}"), None).json()["state"] == "confirmed";
            (is_confirmed && scene.get(ARCHIVE, &format!("/v1/bundles/{bundle}"), None).status == 200)
                .then_some(())
        });
        scene
    }

    fn pass(&self, whose: &str) -> String {
        self.rig.run(&format!("pass {whose}")).expect(0).stdout.trim().to_owned()
    }

    fn pass_of(&self, name: &str) -> String {
        self.pass(&format!("--dir . --name {name}"))
    }

    /// A wallet whose key has nothing to do with the payment. Anyone can make one, and get its pass.
    fn mallory(&self) -> String {
        self.rig.run("wallet create --dir . --name mallory --bank 0").expect(0);
        self.pass_of("mallory")
    }

    fn as_stranger(&self, line: &str) -> Ran {
        let mut command = command(self.rig.devnet.dir(), line);
        command.env_remove("TALLYLINE_KEYS");
        finish(command)
    }

    fn get(&self, node: NodeId, path: &str, pass: Option<&str>) -> Answer {
        self.ask(node, Method::GET, path, pass, None)
    }

    /// It asks again while the server is catching up, or has yet to judge the pass.
    fn ask(
        &self,
        node: NodeId,
        method: Method,
        path: &str,
        pass: Option<&str>,
        body: Option<&Value>,
    ) -> Answer {
        let client =
            reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(PATIENCE).build().unwrap();
        let ask = async || {
            let request = client.request(method.clone(), format!("{}{path}", self.rig.node(node).http));
            let request = pass.iter().fold(request, |request, pass| request.bearer_auth(pass));
            let mut response =
                body.iter().fold(request, |request, body| request.json(body)).send().await.unwrap();
            let status = response.status().as_u16();
            let body = match response.content_length() {
                Some(_) => response.bytes().await.unwrap(),
                None => response.chunk().await.unwrap().unwrap_or_default(),
            };
            Answer { status, body: body.into() }
        };
        eventually("the server answers", || {
            Some(self.rig.runtime.block_on(ask()))
                .filter(|it| it.status != 503 && (it.status, &it.body) != (202, &waiting_page()))
        })
    }

    fn order(&self, account: Account, path: &str, body: Value) {
        self.order_over(&self.rig.account(account), account, path, body);
    }

    fn order_over(&self, state: &AccountState, account: Account, path: &str, body: Value) {
        let (bank, path) = (account.bank.as_usize(), format!("/v1/accounts/{account}{path}"));
        let path = format!("{path}?replaces={}", state.generation);
        let token = self.rig.devnet.operator_token(bank).unwrap();
        let answer = self.ask(Role::Bank.node(bank), Method::PUT, &path, Some(token.trim()), Some(&body));
        assert_eq!(answer.status, 200, "{}", answer.json());
    }

    /// Which of the payment's secrets some bytes hold: raw, as text, in hex, or in any base64 within them.
    fn leak_in(&self, bytes: &[u8]) -> Option<&'static str> {
        let Payment { terms, signature } = &self.payment;
        let secrets: [(_, &[u8]); 6] = [
            ("the payer", &self.alice.key.0),
            ("the payee", &self.bob.key.0),
            ("the reference", REFERENCE.as_bytes()),
            ("the salt", &terms.salt.0),
            ("the allowance", &terms.allowance.signature.0),
            ("the signature", &signature.0),
        ];
        let text = String::from_utf8_lossy(bytes);
        let holds = |secret: &[u8]| {
            bytes.windows(secret.len()).any(|it| it == secret) || text.contains(&hex::encode(secret))
        };
        let is_named = [self.alice, self.bob].iter().any(|account| text.contains(&account.to_string()));
        let has_amount =
            text.split(|it: char| !it.is_alphanumeric() && it != '.').any(|it| it == AMOUNT.to_string());
        let within = || {
            let decode = |word| serde_json::from_value::<tallyline_api::text::Base64>(json!(word)).ok();
            text.split('"')
                .filter(|word| word.len() >= 16)
                .filter_map(decode)
                .find_map(|inner| self.leak_in(&inner.0))
        };
        let found = secrets.into_iter().find(|(_, secret)| holds(secret)).map(|(what, _)| what);
        found.or(is_named.then_some("an address")).or(has_amount.then_some("the amount")).or_else(within)
    }
}

#[test]
fn a_stranger_rebuilds_the_auditors_order_and_sees_no_terms() {
    let scene = Scene::new();
    let (rig, id) = (&scene.rig, scene.id);
    let later = rig.run("pay --dir . --from bob --to alice --amount 5 --direct --json").json();
    let order = format!("--order {id} {}", later["id"].as_str().unwrap());
    let audit = format!("audit --network network.toml --json {order}");
    let auditors = eventually("the cut has both", || {
        Some(rig.run(&format!("{audit} --save-cut cut.json --jsonl whole.jsonl")))
            .filter(|ran| ran.code == Some(0))
    });
    let (auditors, read) = (auditors.json(), |name: &str| fs::read(rig.devnet.dir().join(name)).unwrap());
    assert!(scene.leak_in(&read("whole.jsonl")).is_some(), "an auditor sees everything");
    let rows = |name| {
        let rows = serde_json::Deserializer::from_slice(&read(name))
            .into_iter()
            .map(Result::unwrap)
            .collect::<Vec<Value>>();
        let confirmed = rows.into_iter().filter(|row| row["state"] == "confirmed");
        Vec::from_iter(
            confirmed.map(|row| ["id", "timestamp", "min", "max"].map(|column| row[column].clone())),
        )
    };
    for from in ["validators --export veiled", "archive-1", "veiled"] {
        let line = format!("{audit} --cut cut.json --jsonl public.jsonl --from {from}");
        let strangers =
            eventually("it has the cut", || Some(scene.as_stranger(&line)).filter(|ran| ran.code == Some(0)))
                .json();
        for field in ["public_digest", "confirmed", "past_perfect", "order"] {
            assert!(
                strangers[field] == auditors[field] && !strangers[field].is_null(),
                "{strangers}\n{auditors}"
            );
        }
        assert_eq!(rows("public.jsonl"), rows("whole.jsonl"));
    }
    assert_eq!(["public.jsonl", "veiled/bodies.bin"].map(|name| scene.leak_in(&read(name))), [None; 2]);
    rig.run("pay --dir . --from bob --to alice --amount 6 --direct").expect(0);
    let since = "audit --network network.toml --json --since cut.json";
    let strangers = scene.as_stranger(&format!("{since} --from validators --save-cut next.json")).json();
    let period = rig.run(&format!("{since} --cut next.json")).json();
    assert_eq!(period["confirmed_before"], auditors["confirmed"]);
    assert!(
        period["confirmed"] != 0
            && ["public_digest", "confirmed"].iter().all(|it| strangers[it] == period[it])
    );
    assert!(
        rig.run("audit --network network.toml --export veiled").expect(1).stderr.contains("cannot hold both")
    );
    for line in ["settle --statements books".to_owned(), format!("follow --payee {}", scene.bob)] {
        assert!(
            scene.as_stranger(&format!("{line} --network network.toml")).expect(2).stderr.contains("--keys")
        );
    }

    let elsewhere = tempfile::tempdir().unwrap();
    fs::copy(rig.devnet.network_file(), elsewhere.path().join("network.toml")).unwrap();
    let mut follow = Background::start(elsewhere.path(), "follow --network network.toml --json");
    let seen =
        follow.events().find(|event| event["event"] == "confirmed" && event["id"] == id.to_string()).unwrap();
    let audited = rows("whole.jsonl").into_iter().find(|row| row[0] == id.to_string()).unwrap()[1].as_u64();
    assert!(seen["min"].as_u64() <= audited && seen["max"].as_u64().is_none_or(|max| audited <= Some(max)));
}

#[test]
fn a_new_key_voids_the_old_passes_and_their_streams_and_no_pass_is_logged() {
    let scene = Scene::new();
    let (rig, bob, old) = (&scene.rig, scene.bob, scene.pass_of("bob"));
    rig.run("wallet terminal --dir . --name bob --out wallets/counter").expect(0);
    let (terminals, receipts) = (scene.pass_of("counter"), format!("/v1/accounts/{bob}/receipts"));
    let doors = [
        (ARCHIVE, &receipts),
        (Role::Delivery.node(0), &receipts),
        (Role::Bank.node(1), &format!("/v1/accounts/{bob}")),
    ];
    for (node, path) in doors {
        assert_eq!(scene.get(node, &format!("{path}?pass={terminals}"), None).status, 200, "{node}");
    }
    let open = |node| {
        let request = reqwest::Client::builder()
            .no_proxy()
            .build()
            .unwrap()
            .get(format!("{}{receipts}", rig.node(node).http));
        rig.runtime
            .block_on(async { request.bearer_auth(&old).send().await })
            .unwrap()
            .error_for_status()
            .unwrap()
    };
    let streams = [ARCHIVE, Role::Delivery.node(0)].map(open);

    let key = SecretKey::generate();
    Wallet::create_for(rig.devnet.wallet("new"), bob, &key).unwrap();
    scene.order(bob, "/signer", json!({"key": key.public()}));
    let new = scene.pass_of("new");
    for (node, path) in doors {
        for pass in [&old, &terminals] {
            eventually("it is void", || {
                (scene.get(node, path, Some(pass)).json()["reason"] == "revoked").then_some(())
            });
        }
        assert_eq!(scene.get(node, path, Some(&new)).status, 200, "{node}");
    }
    for name in ["bob", "counter"] {
        assert!(rig.run(&format!("pass --dir . --name {name}")).expect(1).stderr.contains("not_the_signer"));
    }
    let shop = crate::serving::Shop::start(rig, "bob");
    let (status, problem) = shop.ask(rig, reqwest::Method::GET, "/v1/balance", json!(null));
    assert_eq!((status, &problem["code"]), (403, &json!("other_key")));
    drop(shop);
    rig.run("pay --dir . --from new --to alice --amount 5").expect(0);
    for stream in streams {
        rig.runtime
            .block_on(async { tokio::time::timeout(PATIENCE, stream.bytes()).await })
            .expect("it ends")
            .unwrap();
    }
    for node in rig.devnet.nodes() {
        let said = [fs::read(&node.log).unwrap(), scene.get(node.id, "/metrics", None).body];
        assert!(said.iter().all(|it| !String::from_utf8_lossy(it).contains("tlpass.")), "{}", node.id);
    }
}

#[test]
fn a_terminal_of_a_replaced_key_opens_no_sale() {
    let scene = Scene::new();
    let rig = &scene.rig;
    rig.run("wallet terminal --dir . --name bob --out wallets/counter").expect(0);
    rig.run("request --dir . --name counter --amount 5 --reference tea").expect(0);
    scene.order(scene.bob, "/signer", json!({"key": SecretKey::generate().public()}));
    let (counter, mut labels) = (crate::serving::Shop::start(rig, "counter"), 0..);
    eventually("it refuses", || {
        let path = format!("/v1/sales/{}", labels.next()?);
        (counter.ask(rig, Method::PUT, &path, json!({"amount": 5})).1["code"] == "other_key").then_some(())
    });
    assert_eq!(counter.ask(rig, Method::GET, "/ready", Value::Null).0, 503);
    eventually("it says why", || counter.get(rig, "/v1/sales/tea")["holdup"].as_str()?.find("key"));
}

/// Whether Bob's stream from a delivery node ends in the promised time, if every archive dies and `change` follows.
fn ends_with_no_archive(scene: &mut Scene, change: impl FnOnce(&mut Scene)) -> bool {
    let (bob, http) = (scene.bob, reqwest::Client::builder().no_proxy().build().unwrap());
    let url = format!("{}/v1/accounts/{bob}/receipts", scene.rig.node(Role::Delivery.node(0)).http);
    let stream = eventually("it is open", || {
        let request = http.get(&url).bearer_auth(scene.pass_of("bob"));
        scene.rig.runtime.block_on(async { request.send().await }).ok()?.error_for_status().ok()
    });
    scene.rig.kill(Role::Archive, 0..3);
    change(scene);
    let promised = std::time::Duration::from_secs(30);
    scene.rig.runtime.block_on(async { tokio::time::timeout(promised, stream.bytes()).await }).is_ok()
}

/// The archives are down, so the bank can show only what its books have so far.
fn give_bob_a_new_key(scene: &mut Scene) {
    let state = scene.rig.order(Method::GET, scene.bob, "?fresh=false", json!({})).unwrap();
    scene.order_over(&state, scene.bob, "/signer", json!({"key": SecretKey::generate().public()}));
}

#[test]
fn a_new_key_ends_a_delivery_nodes_stream_though_the_archives_are_down() {
    assert!(ends_with_no_archive(&mut Scene::new(), give_bob_a_new_key));
}

#[test]
fn a_new_key_ends_a_delivery_nodes_stream_though_the_bank_dies_too() {
    assert!(ends_with_no_archive(&mut Scene::new(), |scene| {
        give_bob_a_new_key(scene);
        scene.rig.kill(Role::Bank, 1..2);
    }));
}

/// The bank's process would say that the pass holds, even if another had taken over and voided it.
#[test]
fn a_banks_word_keeps_no_stream_and_the_till_and_status_say_that_it_is_cut_off() {
    let (mut scene, said) = (Scene::new(), tempfile::NamedTempFile::new().unwrap());
    let mut watch = command(scene.rig.devnet.dir(), "wallet watch --dir . --name bob --start 0 --json");
    let mut till = Background(watch.stdout(Stdio::piped()).stderr(said.reopen().unwrap()).spawn().unwrap());
    let mut events = till.events();
    events.next();
    assert!(ends_with_no_archive(&mut scene, |_| {}));
    assert!(scene.rig.run("status --network network.toml").stdout.contains("so tills hear of no payments"));
    eventually("the till says so", || {
        fs::read_to_string(&said).unwrap().contains("can reach no").then_some(())
    });
    let paid = scene.rig.run("pay --dir . --from alice --to bob --amount 5 --json").json();
    scene.rig.restart(Role::Archive, 0..3);
    assert!(events.any(|event| event["id"] == paid["id"]));
}

#[test]
fn a_banks_word_alone_opens_no_stream() {
    let mut scene = Scene::new();
    let (node, pass) = (Role::Delivery.node(0), scene.pass_of("bob"));
    let path = format!("/v1/accounts/{}/receipts", scene.bob);
    assert_eq!(scene.get(node, &path, Some(&pass)).status, 200);
    scene.rig.kill(Role::Archive, 0..3);
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let request = http.get(format!("{}{path}", scene.rig.node(node).http)).bearer_auth(pass);
    let answer = scene.rig.runtime.block_on(async { request.send().await }).unwrap();
    let (status, body) = (answer.status(), scene.rig.runtime.block_on(answer.bytes()).unwrap());
    assert!(status == 503 || (status == 202 && body == waiting_page()), "{status}: {body:?}");
}

#[test]
fn a_wallet_renews_a_void_pass_and_a_terminal_works_while_its_bank_is_down() {
    let mut scene = Scene::new();
    let saved = || fs::read_to_string(scene.rig.devnet.wallet("alice").join("pass")).unwrap();
    let first = saved();
    scene.order(scene.alice, "/daily-limit", json!({"amount": "900000"}));
    scene.rig.run("wallet balance --dir . --name alice").expect(0);
    assert_ne!(saved(), first);

    let rig = &mut scene.rig;
    rig.run("wallet terminal --dir . --name bob --out wallets/counter").expect(0);
    rig.run("wallet watch --dir . --name counter --start 0 --count 1").expect(0);
    rig.kill(Role::Bank, 1..2);
    let paid = rig.run("pay --dir . --from alice --to bob --amount 5 --json").json();
    assert_eq!(
        rig.run("wallet watch --dir . --name counter --start 0 --count 2 --json").json()["id"],
        paid["id"]
    );
}

/// The bank's own cancel on a closed account's line must not void the passes that it gives afterwards.
#[test]
fn the_holder_of_a_closed_account_can_still_read_its_payments() {
    let scene = Scene::new();
    let (path, before) = (format!("/v1/accounts/{}/payments", scene.bob), scene.pass_of("bob"));
    let status = |pass: &str| scene.get(Role::Archive.node(0), &path, Some(pass)).status;
    scene.rig.order(Method::DELETE, scene.bob, "", json!({})).unwrap();
    eventually("the closing voids the pass", || (status(&before) == 401).then_some(()));
    let after = scene.pass_of("bob");
    eventually("the new pass holds", || (status(&after) == 200).then_some(()));
}
